//! One item's evidence: its rent toward a few cells, and whether that rent is enough to move it.
//!
//! Rent is signed: a read that would have cost more at a cell votes against it. It never goes below
//! zero, so a change of habits shows at once. There are two ways to earn a move. An item whose
//! queries agree on an *anchor* needs only the learned threshold. Any other must reach the price,
//! times the market's doubt, and stand out from its own noise.

use huddle_wire::CellId;

use super::rhythm::Rhythm;
use super::visit::Visit;
use crate::PRICE_VISITS;
use crate::price::Bar;

const SLOTS: usize = 3;
/// A new entry's anchor, which no query names.
const NO_CELL: CellId = CellId(u16::MAX);
/// A cell must save at least this part of what the item pays, or its rent leaks away.
const LEAK: f32 = 0.02;
/// Rent this high is halved, so that a long wait doesn't outweigh the latest reads.
const RENT_MAX_VISITS: f32 = 64.0;
/// How many standard errors rent must stand above zero, how many more for each strike, and how far
/// trust may lower that.
const SIGMAS: f32 = 2.5;
const SIGMAS_PER_STRIKE: f32 = 0.25;
const SIGMAS_DOUBT_MIN: f32 = 0.6;
/// Trust is earned by items that are read often, so it isn't extended to rent of fewer reads.
const TRUSTED_READS: u16 = 16;
/// How many queries in a row must share an anchor. An item that many sets share sees two agree by
/// chance all the time, so it needs more.
const STREAK: u8 = 2;
const STREAK_IF_SHARED: u8 = 5;
/// An item is shared once this much that it paid is unclaimed. A write takes as much away.
const SHARED_VISITS: f32 = 2.0;
const UNCLAIMED_MAX_VISITS: f32 = 8.0;

/// The rent toward one cell, since it was last zero. The slot is free while its rent is zero.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Slot {
    pub cell: CellId,
    reads: u16,
    pub rent: f32,
    /// The sum of the squares of its gains and losses, which tells how much of it may be luck.
    squares: f32,
}

impl Slot {
    pub fn gain_per_read(&self) -> f32 {
        self.rent / f32::from(self.reads.max(1))
    }

    #[inline]
    fn add(&mut self, gain: f32) {
        if self.reads == u16::MAX {
            self.halve();
        }
        self.rent = (self.rent + gain).max(0.0);
        self.squares += gain * gain;
        self.reads += 1;
    }

    fn halve(&mut self) {
        (self.rent, self.squares) = (self.rent / 2.0, self.squares / 2.0);
        self.reads = self.reads.div_ceil(2);
    }
}

/// What an item's mark says about its next move.
#[derive(Clone, Copy, Debug)]
pub(super) struct Past {
    pub strikes: u8,
    /// Whether its last move was to somewhere other than an anchor, as those of shared items are.
    pub strayed: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Entry {
    pub slots: [Slot; SLOTS],
    pub rhythm: Rhythm,
    /// The latest query's anchor, and how many in a row had it.
    anchor: CellId,
    streak: u8,
    /// By how much its best cell has fallen short of saving half of what it paid.
    unclaimed: f32,
    /// None until the item's mark has been looked up, which is never done while serving a read.
    pub past: Option<Past>,
    /// Whether it is in a plan.
    pub is_leaving: bool,
    /// Whether it has had its one chance of a trial.
    pub was_tried: bool,
}

// With its hash, an entry is one cache line's worth.
const _: () = assert!(size_of::<Entry>() == 56);

impl Entry {
    pub fn new(millis: u32) -> Self {
        Self { rhythm: Rhythm::new(millis), anchor: NO_CELL, ..Self::default() }
    }

    #[inline]
    pub fn read(&mut self, visit: &Visit<'_>) {
        let seconds = self.rhythm.read(visit.millis);
        let gain = |cell| visit.gain(cell, seconds) - visit.cost * LEAK;
        let (mut leading_rent, mut leading_gain) = (0.0, 0.0);
        for slot in self.slots.iter_mut().filter(|slot| slot.rent > 0.0) {
            let gain = gain(slot.cell);
            if slot.rent > leading_rent {
                (leading_rent, leading_gain) = (slot.rent, gain);
            }
            slot.add(gain);
        }
        if leading_rent > RENT_MAX_VISITS * self.strike_factor() {
            self.slots.iter_mut().for_each(Slot::halve);
        }
        // Rent that the sets at this cell vote away was never another cell's to claim.
        let voted_away = (-leading_gain).clamp(0.0, leading_rent);
        let claimed =
            if visit.is_at_anchor { visit.cost - voted_away } else { leading_gain.max(0.0) };
        self.unclaimed =
            (self.unclaimed + visit.cost / 2.0 - claimed).clamp(0.0, UNCLAIMED_MAX_VISITS);

        if let Some(anchor) = visit.anchor {
            let first = u8::from(!visit.is_wary);
            self.streak = if anchor == self.anchor { self.streak.saturating_add(1) } else { first };
            self.anchor = anchor;
            self.nominate(anchor, gain, f32::from(self.streak.max(1)).powi(2), visit.luck);
        } else {
            self.streak = 0;
        }
        if let Some(nominee) = visit.nominee {
            self.nominate(nominee, gain, 1.0, visit.luck);
        }
    }

    /// Gives `cell` the weakest slot, at odds of its weighted gain to that slot's rent.
    #[inline]
    fn nominate(&mut self, cell: CellId, gain: impl Fn(CellId) -> f32, weight: f32, luck: f32) {
        let mut weakest = 0;
        for (index, slot) in self.slots.iter().enumerate() {
            if slot.cell == cell && slot.rent > 0.0 {
                return;
            }
            if slot.rent < self.slots[weakest].rent {
                weakest = index;
            }
        }
        let gain = gain(cell);
        if gain > 0.0 && luck * (gain * weight + self.slots[weakest].rent) <= gain * weight {
            self.slots[weakest] = Slot { cell, reads: 1, rent: gain, squares: gain * gain };
        }
    }

    /// Whether the latest queries agree that the item belongs at this slot's cell.
    #[inline]
    pub fn is_anchored(&self, slot: &Slot) -> bool {
        let is_shared = self.is_shared() || self.past.is_some_and(|past| past.strayed);
        slot.cell == self.anchor && self.streak >= if is_shared { STREAK_IF_SHARED } else { STREAK }
    }

    /// Whether a slot's rent has earned a move.
    #[inline]
    pub fn can_afford(&self, slot: &Slot, bar: Bar) -> bool {
        if slot.rent < bar.threshold * self.strike_factor() {
            return false;
        }
        let sigmas = SIGMAS + SIGMAS_PER_STRIKE * f32::from(self.strikes());
        let doubt_min = if slot.reads < TRUSTED_READS { 1.0 } else { SIGMAS_DOUBT_MIN };
        let sigmas = sigmas * bar.doubt.max(doubt_min);
        let stands_out = slot.rent * slot.rent >= sigmas * sigmas * slot.squares;
        let price = PRICE_VISITS * bar.doubt * self.strike_factor();
        self.is_anchored(slot) || (slot.rent >= price && stands_out)
    }

    #[inline]
    pub fn can_afford_any(&self, bar: Bar) -> bool {
        self.slots.iter().any(|slot| self.can_afford(slot, bar))
    }

    /// The slot to buy, of those that are `usable`. The anchor's wins unless it is far behind.
    pub fn choice(&self, bar: Bar, usable: impl Fn(&Slot) -> bool) -> Option<Slot> {
        let weight = |slot: &Slot| slot.rent * if self.is_anchored(slot) { 2.0 } else { 1.0 };
        let choices = self.slots.iter().filter(|slot| self.can_afford(slot, bar) && usable(slot));
        choices.max_by(|a, b| weight(a).total_cmp(&weight(b))).copied()
    }

    #[inline]
    pub fn strikes(&self) -> u8 {
        self.past.map_or(0, |past| past.strikes)
    }

    /// Each strike doubles the rent needed.
    #[inline]
    pub fn strike_factor(&self) -> f32 {
        f32::from(1u8 << self.strikes())
    }

    /// How much the entry deserves its place: roughly the visits a millisecond that it may yet
    /// save. One read shows no rate, so it counts for a tenth of the usual rate of others.
    #[inline]
    pub fn merit(&self, millis: u32, usual_gap_millis: f32) -> f32 {
        let rent = self.slots.iter().fold(self.unclaimed, |most, slot| most.max(slot.rent));
        let (gaps, age_millis) = (self.rhythm.gaps(), self.rhythm.age_millis(millis) as f32);
        if gaps == 0.0 {
            return rent.min(1.0) / 10.0 / (age_millis + usual_gap_millis);
        }
        // A long record is surer, and would take long to build again.
        let confidence = gaps / (gaps + 4.0) * (1.0 + gaps.sqrt() / 2.0);
        let silence_millis = self.rhythm.idle_millis(millis) as f32 * gaps / 4.0;
        rent.min(gaps) * confidence / (age_millis + silence_millis + 1.0)
    }

    /// Whether no one cell would save the item even half of what it pays.
    #[inline]
    fn is_shared(&self) -> bool {
        self.unclaimed >= SHARED_VISITS
    }

    /// A copy would hide the item's reads, so one whose queries have begun to agree gets none.
    pub fn deserves_copies(&self) -> bool {
        self.is_shared() && self.streak < STREAK
    }

    /// A write would have revoked a copy, so it counts against advising one.
    pub fn written(&mut self) {
        self.unclaimed = (self.unclaimed - SHARED_VISITS).max(0.0);
    }
}
