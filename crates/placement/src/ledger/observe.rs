//! Takes in the evidence of one visit. This runs for every read, so it never asks the store and
//! never allocates.

use std::hint::black_box;

use huddle_base::Time;
use huddle_wire::policy::{Bundling, Summary};
use huddle_wire::{KeyHash, ReadLimit};

use super::entry::Stage;
use super::visit::{self, Visit};
use super::{Ledger, gather, millis, survival};
use crate::bundles::Verdict;
use crate::forecast::QueryKind;

/// While space here has a price, the odds that a visit nominates the cell where space is cheapest
/// rather than one of its own cells. Guessed.
const NOMINATE_CHEAPEST_ODDS: f32 = 0.25;
/// An item that was read lately is this many times as likely to be given an entry. Guessed.
const RECENT_ITEM_ADMISSION_FACTOR: f32 = 4.0;
/// A set is hot if it would take this part of the load that its anchor has room for, and at least the
/// second part of a cell's limit. The first is measured (`journal/loud-copies.md`), and the second guessed.
const HOT_PART_OF_HEADROOM: f32 = 0.6;
const HOT_PART_OF_LIMIT_MIN: f32 = 0.4;
/// With fewer known items than this in a visit, an unknown one is probably of the same, new, set.
/// A ledger also forgets items, and among many cells a set that is held back by mistake loses more. So
/// the least rises with the cells. Measured: `journal/small-clusters.md`.
const KNOWN_ITEMS_MIN: usize = 3;
const KNOWN_ITEMS_PER_CELL: f32 = 0.67;

impl Ledger {
    /// Records one query's visit, with those of its items that this cell owned and served.
    pub fn observe(&mut self, now: Time, summary: &Summary, items: &[KeyHash]) {
        if !self.is_adaptive || items.is_empty() {
            return;
        }
        self.count_visit(summary, items);
        if summary.is_skipped {
            return self.note_skipped(items);
        }
        self.room.share.queried(summary.items);
        let [random, nominee_draw, cheapest_draw, admission_draw] = self.rng.draw_four();
        let is_at_anchor = summary.anchor == Some(self.me);
        black_box(items.iter().filter(|&&hash| self.recency.is_cold(hash)).count());
        self.table.prefetch(items);
        let is_needed_anyway = !is_at_anchor && self.is_needed_anyway(items);
        let cheapest = self.cheapest.filter(|_| cheapest_draw < NOMINATE_CHEAPEST_ODDS);
        let visit = Visit {
            millis: millis(now),
            cost: if is_needed_anyway { 0.0 } else { 1.0 / items.len() as f32 },
            anchor: summary.anchor.filter(|_| !is_at_anchor),
            is_at_anchor,
            kind: QueryKind::of(summary),
            extra_streak: visit::extra_streak(&self.prices),
            nominee: cheapest.or_else(|| visit::draw_cell(summary, self.me, nominee_draw)),
            random,
            space_price: visit::space_price(&self.prices, self.me),
            hot_gap_millis: 1000.0 * f32::from(summary.items) / self.hot_load(summary),
            rent_max: self.threshold.rent_max,
            summary,
            prices: &self.prices,
        };
        // An item at its anchor needs no entry, unless other items are waiting for its space.
        let is_settled = is_at_anchor && visit.space_price == 0.0;
        let admission_odds = if is_settled { 0.0 } else { self.table.admission_odds() };
        let items_away = summary.items.saturating_sub(summary.items_at_anchor());
        let watch_odds = survival::ITEMS_PER_SET / f32::from(items_away.max(1));
        let charge = self.buyer.visit(visit.millis, summary, items, &self.prices);

        for &hash in items {
            let factor = if self.recency.touch(hash) { RECENT_ITEM_ADMISSION_FACTOR } else { 1.0 };
            self.survival.read(hash, &visit);
            self.holdout.read(hash, &visit);
            let verdict = charge.as_ref().map(|charge| self.buyer.read(hash, charge));
            let index = match self.table.find(hash) {
                Some(index) if self.table.at(index).stage == Stage::Leaving => index,
                // Its rent has bought a copy, and mustn't buy a move too.
                _ if verdict == Some(Verdict::Bought) => {
                    self.table.remove(hash);
                    continue;
                }
                Some(index) => index,
                None if verdict == Some(Verdict::FirstSight) => continue,
                None if admission_draw < factor * admission_odds => {
                    self.table.insert(hash, visit.millis)
                }
                None => continue,
            };
            let is_due = self.table.is_due(index);
            let entry = self.table.at(index);
            entry.read(&visit);
            entry.note_sharing(verdict == Some(Verdict::Shared));
            if entry.stage == Stage::Leaving {
                continue;
            }
            if sampling_draw(hash) < watch_odds
                && let Some(counter) = entry.anchored_counter()
                && entry.has_enough_rent(counter, &self.threshold)
            {
                self.survival.watch(
                    hash,
                    counter.cell,
                    visit.kind,
                    counter.reads,
                    entry.rate,
                    counter.gain_per_read() * items.len() as f32,
                );
            }
            if !is_due {
                self.holdout.consider(hash, entry, self.threshold, visit.millis);
                if gather::may_move(entry, &self.threshold, &self.prices.forecast) {
                    self.table.set_due(index, true);
                    self.has_bids = true;
                }
            }
        }
    }

    /// Only the automatic limit says how much a cell's CPU can carry.
    fn hot_load(&self, summary: &Summary) -> f32 {
        if self.read_limit != ReadLimit::Auto {
            return f32::INFINITY;
        }
        let anchor = summary.anchor.and_then(|cell| self.prices.cells.get(usize::from(cell.0)));
        let headroom = 1.0 - anchor.map_or(0.0, |cell| f32::from(cell.load_percent) / 100.0);
        (HOT_PART_OF_HEADROOM * headroom).max(HOT_PART_OF_LIMIT_MIN) * self.load.limit
    }

    /// Whether the visit would be made even if all the items that pay rent moved away, because it also
    /// reads one that the ledger doesn't know. Such a visit pays no rent. Among few cells nearly every
    /// visit of noisy traffic is like that, and moves would save nothing.
    #[inline]
    fn is_needed_anyway(&self, items: &[KeyHash]) -> bool {
        let known_min =
            KNOWN_ITEMS_MIN.max((KNOWN_ITEMS_PER_CELL * self.prices.cells.len() as f32) as usize);
        if items.len() <= known_min {
            return false;
        }
        let known = items.iter().filter(|&&hash| self.table.find(hash).is_some()).count();
        (known_min..items.len()).contains(&known)
    }

    /// A cell that may soon evict must still know which items are being read.
    fn note_skipped(&mut self, items: &[KeyHash]) {
        if !self.room.is_ample {
            items.iter().for_each(|&hash| _ = self.recency.touch(hash));
        }
    }

    /// Counts the visit as load, and toward what placement has saved.
    #[inline]
    fn count_visit(&mut self, summary: &Summary, items: &[KeyHash]) {
        self.load.visited(items.len());
        self.shedding.visit(summary, items);
        if matches!(summary.bundling, Bundling::Probe(_)) {
            return;
        }
        // Each cell of the query counts an equal share, so that the shares add up to the whole.
        self.traffic.visits += 1;
        self.traffic.visits_if_hashed +=
            summary.cells_if_hashed / f32::from(summary.cell_count.max(1));
        if summary.anchor != Some(self.me) {
            let scattered_items = &mut self.traffic.scattered_items;
            *scattered_items = scattered_items.saturating_add(items.len() as u32);
        }
    }
}

/// A number below one that is fixed for the item, so that the same items of a set are sampled at
/// every read. The bits used don't choose its home, its anchor or its place in the sample.
#[inline]
fn sampling_draw(hash: KeyHash) -> f32 {
    f32::from(hash.0 as u16 & 0xfff) / 4096.0
}
