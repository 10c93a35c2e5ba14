//! Carries out a rival's wishes: within the budget and the read limit, and evicting for room.
//!
//! A wish lasts one tick. If it can't be granted it is forgotten, and the next read makes it again,
//! so a short budget goes to what is being read.

use huddle_base::Time;
use huddle_placement::{Holdings, Kind};
use huddle_wire::policy::{PlacementTag, Reason};
use huddle_wire::{CellId, KeyHash};
use huddle_workload::Item;

use super::Shape;
use crate::cluster::{Cluster, Move};

const LOAD_MEMORY_SECONDS: f32 = 90.0;
/// Parts of the read limit: below which a cell is a target, up to which it takes items, and above
/// which it sheds them.
const OPEN_PART_OF_LIMIT: f32 = 0.9;
const ADMIT_PART_OF_LIMIT: f32 = 0.95;
const SHED_PART_OF_LIMIT: f32 = 1.05;
const SHED_INTERVAL_SECONDS: f32 = 2.0;
/// A new set's load isn't known yet, so it starts only on a cell below this part of the limit.
const QUIET_PART_OF_LIMIT: f32 = 0.5;
const COLD_SECONDS: f32 = 60.0;
const EVICTION_SAMPLE: usize = 64;

#[derive(Clone, Copy, Default)]
struct Usage {
    last_seconds: f32,
    gap_seconds: f32,
    reads: u8,
    /// Rises whenever a query of this item has gathered on another cell than the one before.
    changes: u8,
    gathered_at: CellId,
}

#[derive(Clone, Copy, Default)]
struct Cell {
    reads_per_second: f32,
    bytes: u64,
    /// Until when it is known to have neither room nor anything to evict.
    stuck_until: f32,
    shed_at: f32,
}

pub struct Mover {
    usage: Vec<Usage>,
    cells: Vec<Cell>,
    /// Items a second that one cell may serve.
    limit: f32,
    seconds: f32,
    wishes: Vec<(Item, CellId)>,
    /// Where the search for cold items goes on.
    hand: KeyHash,
}

fn seconds(now: Time) -> f32 {
    now.micros as f32 / 1e6
}

impl Mover {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            usage: vec![Usage::default(); cluster.item_count()],
            cells: vec![Cell::default(); cluster.cell_ids().len()],
            limit: cluster.cell_read_limit,
            seconds: 0.0,
            wishes: Vec::new(),
            hand: KeyHash(0),
        }
    }

    pub fn observe(&mut self, now: Time, shape: &Shape) {
        let is_most = |cell: &&CellId| shape.count(**cell) as usize * 4 > shape.reads.len();
        let gathered_at = shape.clear_cells().first().filter(is_most);
        for read in &shape.reads {
            self.cells[usize::from(read.cell.0)].reads_per_second += 1.0 / LOAD_MEMORY_SECONDS;
            let usage = &mut self.usage[read.item as usize];
            let gap = seconds(now) - std::mem::replace(&mut usage.last_seconds, seconds(now));
            usage.gap_seconds += (gap - usage.gap_seconds) / f32::from(usage.reads.max(1));
            usage.reads = (usage.reads + 1).min(32);
            if let Some(&cell) = gathered_at {
                let is_same = std::mem::replace(&mut usage.gathered_at, cell) == cell;
                usage.changes =
                    if is_same { usage.changes / 2 } else { (usage.changes + 1).min(16) };
            }
        }
        if let Some(&cell) = gathered_at {
            self.shed(cell, shape);
        }
    }

    /// A cell that is too busy sends one query's items to the quietest. The rule moves the rest.
    fn shed(&mut self, cell: CellId, shape: &Shape) {
        let Cell { reads_per_second, shed_at, .. } = self.cell(cell);
        if reads_per_second > SHED_PART_OF_LIMIT * self.limit
            && self.seconds - shed_at > SHED_INTERVAL_SECONDS
            && let Some(target) = self.quietest()
        {
            self.cells[usize::from(cell.0)].shed_at = self.seconds;
            let here = shape.reads.iter().filter(|read| read.cell == cell);
            self.wishes.splice(0..0, here.map(|read| (read.item, target)));
        }
    }

    fn cell(&self, cell: CellId) -> Cell {
        self.cells[usize::from(cell.0)]
    }

    pub fn limit(&self) -> f32 {
        self.limit
    }

    /// Whether a cell could take more of what is read.
    pub fn is_open(&self, cell: CellId) -> bool {
        let Cell { reads_per_second, stuck_until, .. } = self.cell(cell);
        reads_per_second < OPEN_PART_OF_LIMIT * self.limit && stuck_until <= self.seconds
    }

    /// The open cell that serves least.
    pub fn quietest(&self) -> Option<CellId> {
        let open = (0..self.cells.len() as u16).map(CellId).filter(|&cell| self.is_open(cell));
        open.min_by_key(|&cell| self.cell(cell).reads_per_second.to_bits())
    }

    /// The open cell with clearly the most items; failing that, the quiet cell of the first key.
    pub fn anchor(&self, shape: &Shape) -> Option<CellId> {
        let is_quiet = |cell: CellId| {
            self.is_open(cell)
                && self.cell(cell).reads_per_second < QUIET_PART_OF_LIMIT * self.limit
        };
        shape.clear_cells().iter().copied().find(|&cell| self.is_open(cell)).or_else(|| {
            let quiet = shape.reads.iter().filter(|read| is_quiet(read.cell));
            quiet.min_by_key(|read| read.rank()).map(|read| read.cell)
        })
    }

    pub fn wish(&mut self, item: Item, target: CellId) {
        self.wishes.push((item, target));
    }

    pub fn tick(&mut self, now: Time, cluster: &mut Cluster) {
        let kept = ((self.seconds - seconds(now)) / LOAD_MEMORY_SECONDS).exp();
        self.seconds = seconds(now);
        for (id, cell) in cluster.cell_ids().zip(&mut self.cells) {
            cell.reads_per_second *= kept;
            cell.bytes = cluster.holdings(id).bytes();
        }
        for (item, target) in std::mem::take(&mut self.wishes) {
            if cluster.budget.free(now) == 0 {
                break;
            }
            self.gather(now, item, target, cluster);
        }
    }

    /// Begins a move, or an eviction that makes room for it. False if trying again soon is no use.
    pub fn gather(&mut self, now: Time, item: Item, target: CellId, cluster: &mut Cluster) -> bool {
        let Cell { reads_per_second, stuck_until, .. } = self.cell(target);
        if reads_per_second + self.reads_per_second(item) > ADMIT_PART_OF_LIMIT * self.limit
            || stuck_until > self.seconds
        {
            return false;
        }
        let room = cluster.room_bytes(Reason::Gather);
        if cluster.holdings(target).bytes() + cluster.item_bytes(item) <= room {
            self.begin(now, item, target, Reason::Gather, cluster);
        } else if !self.evict(now, target, cluster) {
            self.cells[usize::from(target.0)].stuck_until = self.seconds + 2.0;
            return false;
        }
        true
    }

    /// Zero for an item that seems to be read no more.
    fn reads_per_second(&self, item: Item) -> f32 {
        let Usage { last_seconds, gap_seconds, reads, .. } = self.usage[item as usize];
        let has_stopped = self.seconds - last_seconds > COLD_SECONDS.max(12.0 * gap_seconds);
        if reads < 2 || has_stopped { 0.0 } else { 1.0 / gap_seconds.max(0.01) }
    }

    /// Sends one cold item away: home if there is room, or else to the emptiest cell.
    fn evict(&mut self, now: Time, cell: CellId, cluster: &mut Cluster) -> bool {
        self.hand = KeyHash::of(&self.hand.0.to_le_bytes());
        let holdings = cluster.holdings(cell);
        let sample = |kind| holdings.sample(kind, self.hand, EVICTION_SAMPLE);
        let held = [Kind::Guest, Kind::Native].into_iter().flat_map(sample);
        let mut items = held.filter_map(|held| cluster.item_of(held.hash));
        let Some(item) = items.find(|&item| self.reads_per_second(item) == 0.0) else {
            return false;
        };
        let emptiest = cluster.cell_ids().min_by_key(|&cell| self.cell(cell).bytes);
        let mut targets = [Some(cluster.place(item).home), emptiest].into_iter().flatten();
        targets.any(|target| self.begin(now, item, target, Reason::Evict, cluster))
    }

    fn begin(
        &mut self,
        now: Time,
        item: Item,
        target: CellId,
        reason: Reason,
        cluster: &mut Cluster,
    ) -> bool {
        let source = cluster.place(item).owner;
        let offer = Move { source, target, reason, items: vec![(item, PlacementTag::default())] };
        if !cluster.begin(now, offer).is_empty() {
            return false;
        }
        cluster.budget.take(1);
        let load = self.reads_per_second(item);
        let source = &mut self.cells[usize::from(source.0)];
        source.reads_per_second = (source.reads_per_second - load).max(0.0);
        self.cells[usize::from(target.0)].reads_per_second += load;
        self.cells[usize::from(target.0)].bytes += cluster.item_bytes(item);
        true
    }
}
