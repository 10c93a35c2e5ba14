//! One item's evidence: how often it is read, and its rent toward a few cells.

use huddle_wire::CellId;

use super::visit::Visit;
use crate::PRICE_VISITS;
use crate::price::Bar;

pub(super) const SLOTS: usize = 3;

/// The rent toward one cell, since it was last zero. It is free while its rent is zero.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Slot {
    pub cell: CellId,
    pub reads: u16,
    pub rent: f32,
    /// The sum of the squares of its gains and losses, which tells how much of it may be luck.
    pub squares: f32,
}

impl Slot {
    pub fn gain_per_read(&self) -> f32 {
        self.rent / f32::from(self.reads.max(1))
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
    /// When the `reads` that are counted began, and when the last was.
    since_millis: u32,
    last_millis: u32,
    reads: u8,
    /// How many queries in a row had `anchor`.
    streak: u8,
    anchor: CellId,
    /// What it has paid that no one cell would have saved.
    unclaimed: f32,
    /// None until the item's mark has been looked up.
    pub past: Option<Past>,
    /// Whether it is in a plan.
    pub is_leaving: bool,
    /// Whether it has had its chance of a trial.
    pub was_tried: bool,
    pub slots: [Slot; SLOTS],
}

impl Entry {
    pub fn new(millis: u32) -> Self {
        Self { since_millis: millis, last_millis: millis, ..Self::default() }
    }

    #[inline]
    pub fn read(&mut self, visit: &Visit<'_>) {
        let seconds = self.count_read(visit.millis);
        let leak = visit.cost * knob!("LEAK", 0.02);
        let (mut leading_rent, mut leading_gain) = (0.0, 0.0);
        let slots = knob!("SLOTS", 3.0) as usize;
        for slot in self.slots[..slots].iter_mut().filter(|slot| slot.rent > 0.0) {
            let gain = visit.gain(slot.cell, seconds) - leak;
            if slot.rent > leading_rent {
                (leading_rent, leading_gain) = (slot.rent, gain);
            }
            slot.rent = (slot.rent + gain).max(0.0);
            slot.squares += gain * gain;
            slot.reads += 1;
            if slot.reads == u16::MAX {
                slot.halve();
            }
        }
        if leading_rent > 64.0 * f32::from(1u8 << self.strikes()) {
            self.slots.iter_mut().for_each(Slot::halve);
        }
        // An item is shared if its best cell would save it less than half of what it pays.
        let claimed = if visit.is_at_anchor { visit.cost } else { leading_gain.max(0.0) };
        self.unclaimed = (self.unclaimed + visit.cost / 2.0 - claimed).clamp(0.0, 8.0);

        if let Some(anchor) = visit.anchor {
            self.streak = if anchor == self.anchor { self.streak.saturating_add(1) } else { 1 };
            self.anchor = anchor;
            self.nominate(anchor, visit, seconds, leak);
        } else {
            self.streak = 0;
        }
        if let Some(nominee) = visit.nominee {
            self.nominate(nominee, visit, seconds, leak);
        }
    }

    /// Returns the seconds since the last read.
    #[inline]
    fn count_read(&mut self, millis: u32) -> f32 {
        let idle_millis = millis.wrapping_sub(self.last_millis);
        if self.reads >= 8 && self.missed_reads(millis) > 16.0 {
            (self.reads, self.since_millis) = (0, millis);
        } else if self.reads >= 128 {
            self.reads /= 2;
            self.since_millis =
                self.since_millis.wrapping_add(millis.wrapping_sub(self.since_millis) / 2);
        }
        self.reads += 1;
        self.last_millis = millis;
        idle_millis as f32 / 1000.0
    }

    /// Gives `cell` the weakest slot, with odds of its gain to that slot's rent.
    #[inline]
    fn nominate(&mut self, cell: CellId, visit: &Visit<'_>, seconds: f32, leak: f32) {
        let mut weakest = 0;
        for (index, slot) in self.slots[..knob!("SLOTS", 3.0) as usize].iter().enumerate() {
            if slot.cell == cell && slot.rent > 0.0 {
                return;
            }
            if slot.rent < self.slots[weakest].rent {
                weakest = index;
            }
        }
        let gain = visit.gain(cell, seconds) - leak;
        let is_anchor = visit.anchor == Some(cell);
        let odds = if is_anchor { f32::from(self.streak).powi(2) } else { knob!("ODDS", 1.0) };
        if gain > 0.0 && visit.luck * (gain * odds + self.slots[weakest].rent) <= gain * odds {
            self.slots[weakest] = Slot { cell, reads: 1, rent: gain, squares: gain * gain };
        }
    }

    /// Whether the latest queries agree that the item belongs at this slot's cell. An item that many sets
    /// share sees two agree by chance all the time, so it needs more.
    #[inline]
    pub fn is_anchored(&self, slot: &Slot) -> bool {
        let is_suspect = self.is_shared() || self.past.is_some_and(|past| past.strayed);
        slot.cell == self.anchor && self.streak >= if is_suspect { 5 } else { 2 }
    }

    /// Whether a slot's rent has reached its price. The learned threshold is for items that follow
    /// their anchor. Any other rent must also stand out from its own noise.
    #[inline]
    pub fn can_afford(&self, slot: &Slot, bar: Bar) -> bool {
        let strikes = self.strikes();
        let rent = slot.rent / f32::from(1u8 << strikes);
        if rent < bar.threshold || self.is_anchored(slot) {
            return rent >= bar.threshold;
        }
        let sigmas = (knob!("Z", 2.5) + knob!("ZSTRIKE", 0.25) * f32::from(strikes))
            * bar.doubt.max(knob!("ZMIN", 0.6)).powf(knob!("ZPOW", 1.0));
        rent >= PRICE_VISITS * bar.doubt && slot.rent * slot.rent >= sigmas * sigmas * slot.squares
    }

    #[inline]
    pub fn strikes(&self) -> u8 {
        self.past.map_or(0, |past| past.strikes)
    }

    /// The slot to buy, of those whose cells are `usable`. The anchor's wins unless far behind.
    pub fn choice(&self, bar: Bar, mut usable: impl FnMut(&Slot) -> bool) -> Option<Slot> {
        let weight = |slot: &Slot| {
            slot.rent * if self.is_anchored(slot) { knob!("PREFER", 2.0) } else { 1.0 }
        };
        let affordable = self.slots.iter().filter(|slot| self.can_afford(slot, bar));
        affordable
            .filter(|slot| usable(slot))
            .max_by(|a, b| weight(a).total_cmp(&weight(b)))
            .copied()
    }

    /// Whether the item seems to be read no more.
    pub fn has_stopped(&self, millis: u32) -> bool {
        self.missed_reads(millis) > 12.0 && millis.wrapping_sub(self.last_millis) > 2000
    }

    /// How many reads were to be expected since the last.
    #[inline]
    pub fn missed_reads(&self, millis: u32) -> f32 {
        let span_millis = self.last_millis.wrapping_sub(self.since_millis).max(BURST_MILLIS);
        let idle_millis = millis.wrapping_sub(self.last_millis);
        f32::from(self.reads.saturating_sub(1)) * idle_millis as f32 / span_millis as f32
    }

    /// An estimate that is low by `sigmas` standard errors, and collapses once the reads seem to
    /// have stopped.
    pub fn reads_per_second(&self, millis: u32, sigmas: f32) -> f32 {
        let gaps = f32::from(self.reads.max(2) - 1);
        let seconds = millis.wrapping_sub(self.since_millis).max(BURST_MILLIS) as f32 / 1000.0;
        gaps * (-sigmas / gaps.sqrt()).exp()
            / seconds
            / (1.0 + (self.missed_reads(millis) / 6.0).powi(4))
    }

    /// How much the entry deserves its place: roughly the visits a millisecond that it may yet save.
    /// One read shows no rate, so it counts as a small part of the `usual_gap_millis` of others.
    #[inline]
    pub fn merit(&self, millis: u32, usual_gap_millis: f32) -> f32 {
        let rent = self.slots.iter().fold(self.unclaimed, |most, slot| most.max(slot.rent));
        let age_millis = millis.wrapping_sub(self.since_millis) as f32;
        if self.reads < 2 {
            return rent.min(1.0) * knob!("NEW", 0.1) / (age_millis + usual_gap_millis);
        }
        let gaps = f32::from(self.reads - 1);
        let idle_millis = millis.wrapping_sub(self.last_millis) as f32;
        let confidence = gaps / (gaps + knob!("CONF", 4.0));
        (rent / gaps).min(1.0) * confidence * gaps / (age_millis + idle_millis * gaps / 4.0 + 1.0)
    }

    /// The mean time between its reads, once it has had a few.
    pub fn gap_millis(&self) -> Option<f32> {
        let span_millis = self.last_millis.wrapping_sub(self.since_millis) as f32;
        (self.reads >= 2).then(|| span_millis / f32::from(self.reads - 1))
    }

    pub fn was_read_again(&self) -> bool {
        self.reads > 2
    }

    pub fn is_shared(&self) -> bool {
        self.unclaimed >= knob!("SHARED", 2.0)
    }

    /// A write would have revoked a copy.
    pub fn written(&mut self) {
        self.unclaimed = (self.unclaimed - 2.0).max(0.0);
    }
}

/// Reads closer together than this may be one burst, so they don't show a rate.
const BURST_MILLIS: u32 = 20;

impl Slot {
    pub fn halve(&mut self) {
        (self.rent, self.squares) = (self.rent / 2.0, self.squares / 2.0);
        self.reads = self.reads.div_ceil(2);
    }
}
