//! Relief for a cell that is over the read limit: it finds a group of items that are read together,
//! and sends all of it to a quieter cell. Only a group too hot for any cell is split.
//!
//! The ledger keeps nothing for items that are happy where they are, so the group is found only
//! when it is needed: it starts as one query, and takes in each query that overlaps it.

use std::collections::BTreeMap;

use huddle_wire::policy::{Outlook, Summary};
use huddle_wire::{CellId, KeyHash};

use super::load::{SHED_ABOVE, SHED_DOWN_TO};

/// A search ends once this many queries have joined the group, or this many have been seen.
const JOINS_WANTED: u32 = 32;
const VISITS_MAX: u32 = 1024;
const GROUP_ITEMS_MAX: usize = 4096;
/// This many groups are tried before a poor one is accepted.
pub(super) const TRIES: u8 = 4;

/// One group, as it is being found.
#[derive(Debug, Default)]
pub(super) struct Search {
    /// Items to pass before the first query is taken, so that hot groups are the likeliest.
    skip_items: usize,
    /// Each item of the group, and how often it was read.
    reads: BTreeMap<KeyHash, u32>,
    /// The cells that its queries read at, and how much.
    partners: BTreeMap<CellId, u32>,
    joins: u32,
    visits: u32,
    items_seen: usize,
}

/// Items to send away, with the items a second that each is read.
pub(super) struct Relief {
    pub target: CellId,
    pub items: Vec<(KeyHash, f32)>,
}

/// What a choice of relief depends on.
pub(super) struct Plight<'a> {
    pub me: CellId,
    pub load: f32,
    pub limit: f32,
    pub outlook: &'a Outlook,
    /// Whether the cell is over the limit, and other groups have been tried in vain.
    pub is_desperate: bool,
}

impl Search {
    pub fn new(luck: f32) -> Self {
        Self { skip_items: (luck * 512.0) as usize, ..Self::default() }
    }

    pub fn is_done(&self) -> bool {
        self.joins >= JOINS_WANTED || self.visits >= VISITS_MAX
    }

    pub fn visit(&mut self, summary: &Summary, items: &[KeyHash]) {
        if self.reads.is_empty() && self.skip_items >= items.len() {
            self.skip_items -= items.len();
            return;
        }
        if self.is_done() {
            return;
        }
        self.visits += 1;
        self.items_seen += items.len();
        let overlap = items.iter().filter(|hash| self.reads.contains_key(hash)).count();
        if overlap * 4 < items.len().min(self.reads.len()).max(usize::from(self.joins > 0)) {
            return;
        }
        self.joins += 1;
        for &hash in items {
            if self.reads.len() < GROUP_ITEMS_MAX || self.reads.contains_key(&hash) {
                *self.reads.entry(hash).or_default() += 1;
            }
        }
        for &(cell, count) in summary.cells.iter().take(16) {
            *self.partners.entry(cell).or_default() += u32::from(count);
        }
    }

    /// What to do with the group that was found; none if another should be tried.
    pub fn relief(&self, plight: &Plight<'_>) -> Option<Relief> {
        let Plight { load, limit, is_desperate, .. } = *plight;
        let load_per_read = load / self.items_seen.max(1) as f32;
        let regulars = self.reads.iter().filter(|&(_, &reads)| reads > 1);
        let items: Vec<_> =
            regulars.map(|(&hash, &reads)| (hash, reads as f32 * load_per_read)).collect();
        let group_load: f32 = items.iter().map(|item| item.1).sum();
        let excess = load - limit * SHED_DOWN_TO;
        let is_worthwhile =
            group_load >= (excess / 3.0).max(limit / 50.0) && self.is_whole(plight.me);
        if !is_worthwhile && !is_desperate {
            return None;
        }
        if let Some((target, _)) = self.target(plight, group_load, items.len()) {
            return Some(Relief { target, items });
        }
        if group_load < limit * SHED_ABOVE && !is_desperate {
            return None;
        }
        let part = (items.len() as f32 * (excess / group_load).min(1.0)) as usize;
        let (target, headroom) = self
            .target(plight, excess, part)
            .or_else(|| self.target(plight, limit / 10.0, part))?;
        let mut left = excess.min(headroom);
        let fitting = items.into_iter().filter(|&(_, load)| {
            let fits = load <= left;
            left -= if fits { load } else { 0.0 };
            fits
        });
        Some(Relief { target, items: fitting.collect() }).filter(|relief| !relief.items.is_empty())
    }

    /// Whether most of what the group's queries read is here, so that moving it parts no company.
    fn is_whole(&self, me: CellId) -> bool {
        let here = self.partners.get(&me).copied().unwrap_or(0);
        here * 4 >= self.partners.values().sum::<u32>() * 3
    }

    /// The cell that holds a good part of the group's queries, or else the quietest, if it has room
    /// for this load and these items. Also the load that it has room for.
    fn target(&self, plight: &Plight<'_>, load: f32, items: usize) -> Option<(CellId, f32)> {
        let cells = (0..).map(CellId).zip(&plight.outlook.cells).filter(|&(id, cell)| {
            id != plight.me
                && cell.open
                && (cell.holds_cold_items || usize::from(cell.room_items) >= items)
        });
        let headrooms = cells.map(|(id, cell)| {
            (id, plight.limit * (SHED_DOWN_TO - f32::from(cell.load_percent) / 100.0))
        });
        let company = |cell| self.partners.get(&cell).map_or(0, |count| count / self.joins.max(1));
        let roomy = headrooms.filter(|&(_, headroom)| headroom >= load);
        roomy.max_by(|a, b| company(a.0).cmp(&company(b.0)).then(a.1.total_cmp(&b.1)))
    }
}
