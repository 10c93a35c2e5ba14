//! Finds one group of items that are read together, for a cell that must shed some.
//!
//! The ledger keeps nothing for items that are happy where they are, so a group is found only when
//! it is needed: it starts as one query, and takes in each later query that overlaps it.

use std::collections::BTreeMap;

use huddle_wire::policy::Summary;
use huddle_wire::{CellId, KeyHash};

use crate::planner::SUMMARY_CELLS_MAX;

/// A group is found once this many queries have joined it, or this many have been seen.
/// Guessed, as are the constants below.
const JOINS_WANTED: u32 = 32;
const VISITS_MAX: u32 = 1024;
const ITEMS_MAX: usize = 4096;
/// The first query is drawn, by its load, from those that make up this many item reads.
const DRAW_LOAD: f32 = 512.0;
/// A query joins a group if they share one item in this many.
const OVERLAP_ONE_IN: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Group {
    /// Whether one shared item is enough to join. It finds sets that are read in small parts.
    is_loose: bool,
    /// What a visit costs besides its items, in item reads. Items that are read a few at a time
    /// cause far more load than their reads show.
    visit_load: f32,
    /// Load to pass before the first query is taken, so that hot groups are the likeliest.
    skip_load: f32,
    /// Each of its items, how often that was read, and its part of the load of those visits.
    reads: BTreeMap<KeyHash, (u32, f32)>,
    /// The cells that its queries read at, and how many items.
    cells: BTreeMap<CellId, u32>,
    joins: u32,
    visits: u32,
    load_seen: f32,
}

impl Group {
    /// `random` is a number below one, which chooses the first query.
    pub fn new(random: f32, is_loose: bool, visit_load: f32) -> Self {
        Self { is_loose, visit_load, skip_load: random * DRAW_LOAD, ..Self::default() }
    }

    pub fn is_found(&self) -> bool {
        self.joins >= JOINS_WANTED || self.visits >= VISITS_MAX
    }

    pub fn is_one_query_or_loose(&self) -> bool {
        self.joins <= 1 || self.is_loose
    }

    pub fn visit(&mut self, summary: &Summary, items: &[KeyHash]) {
        let load = self.visit_load + items.len() as f32;
        if self.joins == 0 && self.skip_load >= load {
            self.skip_load -= load;
        } else if !self.is_found() {
            self.visits += 1;
            self.load_seen += load;
            let overlap = items.iter().filter(|hash| self.reads.contains_key(hash)).count();
            let is_close = overlap * OVERLAP_ONE_IN >= items.len().min(self.reads.len());
            if is_close || (self.is_loose && overlap > 0) {
                self.join(summary, items, load);
            }
        }
    }

    fn join(&mut self, summary: &Summary, items: &[KeyHash], load: f32) {
        self.joins += 1;
        for &hash in items {
            if self.reads.len() < ITEMS_MAX || self.reads.contains_key(&hash) {
                let (reads, item_load) = self.reads.entry(hash).or_default();
                *reads += 1;
                *item_load += load / items.len() as f32;
            }
        }
        for &(cell, count) in summary.cells.iter().take(SUMMARY_CELLS_MAX) {
            *self.cells.entry(cell).or_default() += u32::from(count);
        }
    }

    /// Its items, each with its part of the cell's `load`. Those read only once are left out.
    pub fn items(&self, load: f32) -> Vec<(KeyHash, f32)> {
        let scale = load / self.load_seen.max(1.0);
        let regulars = self.reads.iter().filter(|&(_, &(reads, _))| reads > 1);
        regulars.map(|(&hash, &(_, item_load))| (hash, item_load * scale)).collect()
    }

    /// How many items one of its queries reads at `cell`.
    pub fn company_at(&self, cell: CellId) -> u32 {
        self.cells.get(&cell).map_or(0, |count| count / self.joins.max(1))
    }

    /// Whether it is a whole set: nearly all of its items were read again, and at `cell`.
    pub fn is_self_contained(&self, cell: CellId) -> bool {
        let once = self.reads.values().filter(|&&(reads, _)| reads == 1).count();
        self.is_whole_at(cell) && once * 4 <= self.reads.len() && self.reads.len() < ITEMS_MAX
    }

    /// Whether most of what its queries read is at `cell`, so that moving it separates nothing.
    pub fn is_whole_at(&self, cell: CellId) -> bool {
        self.cells.get(&cell).is_some_and(|here| here * 4 >= self.cells.values().sum::<u32>() * 3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_item_that_is_read_alone_bears_the_load_of_its_visits() {
        let set: Vec<_> = (1..=100).map(KeyHash).collect();
        let mut group = Group::new(0.0, false, 9.0);
        for _ in 0..3 {
            (0..10).for_each(|_| group.visit(&Summary::default(), &[KeyHash(0)]));
            group.visit(&Summary::default(), &set);
        }
        // Ten visits of 9 + 1, beside one of 9 + 100. By its reads it would bear an eleventh.
        assert_eq!(group.items(209.0).iter().map(|it| it.1.round()).collect::<Vec<_>>(), [100.0]);
    }
}
