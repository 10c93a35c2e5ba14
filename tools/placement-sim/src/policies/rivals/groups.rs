//! A different online design: evidence is kept for each group of items, by the cell that wants them.
//!
//! Huddle asks of each item where it should be. Here a *group* is founded when a query's first keys
//! come up again, and takes the quietest cell. Items carry their group's label, and a query belongs
//! to the group that labels most of it. The group earns what its regular items waste elsewhere, and
//! spends that on pulling them in, all of a query's at once. It outbids another group for an item if
//! it is read more often.
//!
//! Groups live in `--evidence-bytes`, pooled over all cells. A live version would also have to send
//! every key of a query to its group's cell, and to write labels without moving their items.

use huddle_wire::{CellId, KeyHash, Time};

use super::shape::Read;
use super::{Mover, Rule, Shape};
use crate::cluster::Cluster;

/// What a group must have earned for each item that it pulls in.
const THRESHOLD_VISITS: f32 = 1.0;
/// A group's memory of strangers, each a fingerprint and a count in two bytes.
const STRANGERS: usize = 256;
const REGULAR_SIGHTINGS: u16 = 2;
const OUTBID_TIMES: f32 = 2.0;
/// How many groups are compared when one must give way.
const SAMPLE: usize = 8;

/// Never reused. Its remainder by the number of groups is its group's position; zero is none.
type Label = u32;

#[derive(Clone)]
struct Group {
    label: Label,
    cell: CellId,
    credit_visits: f32,
    last_seconds: f32,
    gap_seconds: f32,
    queries: u8,
    strangers: [u16; STRANGERS],
}

impl Group {
    fn new(label: Label, cell: CellId, seconds: f32) -> Self {
        let (last_seconds, gap_seconds, strangers) = (seconds, 10.0, [0; STRANGERS]);
        Self { label, cell, credit_visits: 0.0, last_seconds, gap_seconds, queries: 0, strangers }
    }

    fn count_query(&mut self, seconds: f32) {
        let gap = seconds - std::mem::replace(&mut self.last_seconds, seconds);
        self.queries = (self.queries + 1).min(16);
        self.gap_seconds += (gap - self.gap_seconds) / f32::from(self.queries);
    }

    fn queries_per_second(&self, seconds: f32) -> f32 {
        let missed = (seconds - self.last_seconds) / self.gap_seconds.max(1e-3);
        if self.label == 0 {
            0.0
        } else {
            1.0 / self.gap_seconds.max(1e-3) / (1.0 + (missed / 4.0).powi(4))
        }
    }

    /// Notes a sighting of a stranger, and says whether it has become a regular.
    fn sight(&mut self, hash: KeyHash) -> bool {
        let fingerprint = (hash.0 >> 8) as u16 & !3;
        let pair = &mut self.strangers[(hash.0 as usize % STRANGERS) & !1..][..2];
        if let Some(slot) = pair.iter_mut().find(|slot| **slot & !3 == fingerprint) {
            let sightings = *slot & 3;
            *slot = fingerprint | (sightings + 1).min(3);
            return sightings >= REGULAR_SIGHTINGS;
        }
        let weaker = &mut pair[usize::from(pair[1] & 3 < pair[0] & 3)];
        *weaker = if *weaker & 3 > 1 { *weaker - 1 } else { fingerprint | 1 };
        false
    }

    fn forget(&mut self, hash: KeyHash) {
        let fingerprint = (hash.0 >> 8) as u16 & !3;
        let pair = &mut self.strangers[(hash.0 as usize % STRANGERS) & !1..][..2];
        pair.iter_mut().filter(|slot| **slot & !3 == fingerprint).for_each(|slot| *slot = 0);
    }
}

pub struct Groups {
    labels: Vec<Label>,
    groups: Vec<Group>,
    /// Pairs of first keys seen lately, each with the group that it founded, if any.
    signatures: Vec<(u32, Label)>,
    founded: usize,
}

impl Groups {
    pub fn new(cluster: &Cluster) -> Self {
        let bytes =
            (cluster.settings.evidence_bytes as usize * cluster.cell_ids().len()).min(1 << 28);
        let group_count = (bytes * 3 / 4 / size_of::<Group>()).max(SAMPLE);
        Self {
            labels: vec![0; cluster.item_count()],
            groups: vec![Group::new(0, CellId(0), 0.0); group_count],
            signatures: vec![(0, 0); (bytes / 4 / size_of::<(u32, Label)>()).max(1)],
            founded: 0,
        }
    }

    fn position(&self, label: Label) -> Option<usize> {
        let position = label as usize % self.groups.len();
        (label != 0 && self.groups[position].label == label).then_some(position)
    }

    /// The living group that labels a quarter of the query or more; the largest, if several do.
    fn by_labels(&self, shape: &Shape) -> Option<usize> {
        let mut labels: Vec<_> =
            shape.reads.iter().map(|read| self.labels[read.item as usize]).collect();
        labels.sort_unstable();
        let large = labels.chunk_by(|a, b| a == b).filter(|run| run.len() * 4 >= labels.len());
        large.filter_map(|run| Some((run.len(), self.position(run[0])?))).max().map(|best| best.1)
    }

    /// The group that this query's first keys lead to. If they have come up before, it founds one.
    fn by_signature(&mut self, seconds: f32, shape: &Shape, mover: &Mover) -> Option<usize> {
        let mut ranks: Vec<_> = shape.reads.iter().map(Read::rank).collect();
        ranks.sort_unstable();
        let pairs = [(0, 1), (0, 2), (1, 2)].into_iter().filter(|pair| pair.1 < ranks.len());
        let hashes = pairs.map(|(a, b)| KeyHash::of(&(ranks[a] ^ ranks[b]).to_le_bytes()).0);
        let slots: Vec<_> = hashes
            .map(|hash| ((hash >> 32) as usize % self.signatures.len(), hash as u32))
            .collect();
        let known = || slots.iter().filter(|slot| self.signatures[slot.0].0 == slot.1);
        let mut position = known().find_map(|slot| self.position(self.signatures[slot.0].1));
        if position.is_none() && known().next().is_some() {
            position = self.found(seconds, shape, mover);
        }
        for (index, fingerprint) in slots {
            self.signatures[index] = (fingerprint, position.map_or(0, |at| self.groups[at].label));
        }
        position
    }

    fn found(&mut self, seconds: f32, shape: &Shape, mover: &Mover) -> Option<usize> {
        let holds_much = |cell: &CellId| shape.count(*cell) as usize * 3 > shape.reads.len();
        let gathered = shape.clear_cells().first().copied().filter(holds_much);
        let cell = gathered.filter(|&cell| mover.is_open(cell)).or_else(|| mover.quietest())?;
        let count = self.groups.len();
        let labels = self.founded + 1..=self.founded + SAMPLE;
        self.founded += SAMPLE;
        let pace = |label: &usize| self.groups[label % count].queries_per_second(seconds).to_bits();
        let label = labels.min_by_key(pace)?;
        self.groups[label % count] = Group::new(label as Label, cell, seconds);
        Some(label % count)
    }

    /// The query's regular strangers that the group can win.
    fn bid(&mut self, seconds: f32, position: usize, shape: &Shape) -> Vec<Read> {
        let group = &self.groups[position];
        let (label, cell, pace) = (group.label, group.cell, group.queries_per_second(seconds));
        let mut won = Vec::new();
        for read in &shape.reads {
            let holder = self.labels[read.item as usize];
            if holder == label && read.cell == cell {
                continue;
            }
            let rival = self.position(holder).filter(|_| holder != label);
            let defence = rival.map_or(0.0, |rival| self.groups[rival].queries_per_second(seconds));
            let is_member = holder == label;
            if is_member || pace > OUTBID_TIMES * defence && self.groups[position].sight(read.hash)
            {
                won.push(*read);
            }
        }
        won
    }
}

impl Rule for Groups {
    fn query(&mut self, now: Time, shape: &Shape, mover: &mut Mover) {
        let seconds = now.micros as f32 / 1e6;
        let known = self.by_labels(shape);
        let Some(position) = known.or_else(|| self.by_signature(seconds, shape, mover)) else {
            return;
        };
        self.groups[position].count_query(seconds);
        let mut won = self.bid(seconds, position, shape);
        let group = &mut self.groups[position];
        // A group whose cell is full or busy overflows to a quiet one, and leaves there what it has.
        let holds_little = shape.count(group.cell) as usize * 4 < shape.reads.len();
        if !won.is_empty() && (!mover.is_open(group.cell) || holds_little) {
            let second = shape.clear_cells().iter().copied().find(|&cell| mover.is_open(cell));
            group.cell = second.or_else(|| mover.quietest()).unwrap_or(group.cell);
        }
        for read in &won {
            self.labels[read.item as usize] = group.label;
            group.forget(read.hash);
        }
        won.retain(|read| read.cell != group.cell && shape.gain(read, group.cell) >= 0.0);
        let wasted: f32 = won.iter().map(|read| 1.0 / shape.count(read.cell) as f32).sum();
        group.credit_visits += wasted;
        let price = THRESHOLD_VISITS * won.len() as f32;
        if group.credit_visits >= price {
            group.credit_visits -= price;
            won.iter().for_each(|read| mover.wish(read.item, group.cell));
        }
    }
}
