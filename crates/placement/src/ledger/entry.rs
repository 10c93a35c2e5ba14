//! One item's evidence: its rent toward a few cells, and whether a move to one of them would pay.
//!
//! A move must be expected to save its price. If the item's latest queries agree on an *anchor*,
//! little rent is needed besides. Toward any other cell, rent may have grown by chance, so it must
//! also have reached the price, times the market's noise factor, and be statistically significant.

use huddle_wire::CellId;
use huddle_wire::policy::{Gain, Terms};
use serde::{Deserialize, Serialize};

use super::copying::Copying;
use super::read_rate::ReadRate;
use super::rent_counter::RentCounter;
use super::visit::Visit;
use crate::forecast::{self, QueryKind};
use crate::price::{FORECAST_TRUST, MoveThreshold};

/// Measured: two do as well (`journal/rent-or-buy.md`), and three fit in a cache line.
const COUNTERS: usize = 3;
/// An entry's anchor if its latest query had none, and if that was the item's own cell. No cell has
/// either id.
const NO_CELL: CellId = CellId(u16::MAX);
const HERE: CellId = CellId(u16::MAX - 1);
/// A cell must save at least this part of what the item pays, or the rent toward it falls. Guessed.
const SAVING_MIN: f32 = 0.02;
/// How many standard errors rent must be above zero, how many more for each recent move, and the
/// least that the noise factor may multiply that by. Measured on the real traces.
const SIGMAS: f32 = 2.5;
const SIGMAS_PER_RECENT_MOVE: f32 = 0.25;
const SIGMAS_FACTOR_MIN: f32 = 0.6;
/// A noise factor below one was learned from items that are read often, so it applies only from
/// this many reads. Measured: `journal/rent-or-buy.md`.
const TRUSTED_READS: u16 = 16;
/// How many queries in a row must share an anchor. An item that many sets share often sees two
/// agree by chance, so it needs more. Measured: `journal/rent-or-buy.md`.
const STREAK: i8 = 2;
const STREAK_IF_SHARED: i8 = 5;
/// How many must have the item's own cell as their anchor before it gets no advice. Guessed: a
/// best-seller's cell may hold most of its sets.
const STREAK_HERE: i8 = 16;
/// Each time that this many more queries in a row have had one anchor, rent toward other cells is
/// halved: the set that paid it has probably ended. Guessed.
const STREAK_THAT_HALVES_OTHERS: i8 = 8;
/// A counter of at most this many reads belongs to a set that is new to the item. Guessed.
const NEW_SET_READS: u16 = 4;
/// Without an anchor, this many gaps must have been seen since the item's last long silence. Else
/// one stray read could spend the rent of a set that has ended. Guessed.
const UNANCHORED_GAPS_MIN: f32 = 6.0;
/// A rate must rest on this many gaps before it makes an item count as hot. Guessed.
const HOT_GAPS_MIN: f32 = 8.0;
/// An item is shared once this much that it paid is unclaimed. A write takes as much away.
/// Derived: it is the cost of revoking a copy.
const SHARED_VISITS: f32 = 2.0;
/// Guessed: four writes in a row end the advice to copy.
const UNCLAIMED_MAX_VISITS: f32 = 8.0;
/// A claimed item counts as one of so many that together save a visit, so its target needs the spare load for all. Guessed.
const CLAIMED_SET_ITEMS: f32 = 100.0;

/// What an item's tag says about its next move.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Past {
    pub recent_moves: u8,
    /// Whether its last move was to somewhere other than an anchor, as those of shared items are.
    pub was_unanchored: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    /// It may yet be chosen for the holdout.
    #[default]
    New,
    /// It has had its one chance of that.
    Considered,
    /// Its rent is only a holder's [word](Entry::claim).
    Claimed,
    /// It is in a plan.
    Leaving,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Entry {
    pub counters: [RentCounter; COUNTERS],
    pub rate: ReadRate,
    /// The latest query's anchor, and how many in a row had it, less the visit's extra streak.
    anchor: CellId,
    streak: i8,
    /// The latest query's kind.
    kind: QueryKind,
    pub copying: Copying,
    /// Evidence that no move would help the item, so that routers should copy it instead. Each read
    /// adds half of its cost in visits, and takes away the visits that the best cell for the item
    /// saves on that read. So this grows while no one cell saves half of what the reads cost.
    unclaimed: SmallVisits,
    /// None until the item's tag has been looked up, which is never done while serving a read.
    pub past: Option<Past>,
    pub stage: Stage,
}

// With its hash, an entry is the size of a cache line.
const _: () = assert!(size_of::<Entry>() == 56);

/// From 0 to [`UNCLAIMED_MAX_VISITS`], in two bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct SmallVisits(u16);

impl SmallVisits {
    const UNIT: f32 = UNCLAIMED_MAX_VISITS / 32_768.0;

    #[inline]
    fn get(self) -> f32 {
        f32::from(self.0) * Self::UNIT
    }

    #[inline]
    fn add(&mut self, visits: f32) {
        self.0 = ((self.get() + visits).min(UNCLAIMED_MAX_VISITS) / Self::UNIT + 0.5) as u16;
    }
}

impl Entry {
    pub fn new(millis: u32) -> Self {
        Self { rate: ReadRate::new(millis), anchor: NO_CELL, ..Self::default() }
    }

    #[inline]
    pub fn read(&mut self, visit: &Visit<'_>) {
        let gap_millis = self.rate.read(visit.millis);
        let gain = |cell| visit.gain(cell, gap_millis as f32 / 1000.0) - visit.cost * SAVING_MIN;
        self.kind = visit.kind;
        let is_hot = !visit.is_at_anchor
            && self.rate.gaps() >= HOT_GAPS_MIN
            && self.rate.gap_millis() < visit.hot_gap_millis;
        self.copying.read(is_hot, self.rate.gap_millis(), visit.random);
        self.pay_rent(visit, gain);
        let anchor = visit.anchor.unwrap_or(if visit.is_at_anchor { HERE } else { NO_CELL });
        let continues = anchor == self.anchor && anchor != NO_CELL;
        self.streak =
            if continues { self.streak.saturating_add(1) } else { 1 - visit.extra_streak as i8 };
        self.anchor = anchor;
        if visit.anchor.is_some() {
            self.nominate(anchor, gain, f32::from(self.streak.max(1)).powi(2), visit.random);
            self.forget_earlier_sets(gap_millis);
        }
        if let Some(nominee) = visit.nominee {
            self.nominate(nominee, gain, 1.0, visit.random);
        }
    }

    /// Takes the word of a holder in `cell`, which has seen the item's reads, that a move there would save `gain`.
    pub fn claim(&mut self, millis: u32, cell: CellId, gain: f32, terms: Terms) {
        let mut counter = RentCounter::new(cell, gain * FORECAST_TRUST);
        counter.reads = (counter.rent * CLAIMED_SET_ITEMS) as u16;
        self.counters = [counter, RentCounter::default(), RentCounter::default()];
        let reads_per_second = 1000.0 / (terms.gap_millis as f32 + 1.0);
        self.rate = ReadRate::restored(millis, reads_per_second, terms.reads);
        (self.anchor, self.streak) = (cell, STREAK_IF_SHARED);
        (self.stage, self.past) = (Stage::Claimed, None);
    }

    #[inline]
    fn pay_rent(&mut self, visit: &Visit<'_>, gain: impl Fn(CellId) -> f32) {
        let (mut leading_rent, mut leading_gain) = (0.0, 0.0);
        for counter in self.counters.iter_mut().filter(|counter| counter.rent > 0.0) {
            let gain = gain(counter.cell);
            if counter.rent > leading_rent {
                (leading_rent, leading_gain) = (counter.rent, gain);
            }
            counter.add(gain);
        }
        if leading_rent > visit.rent_max * self.price_factor() {
            self.counters.iter_mut().for_each(RentCounter::halve);
        }
        // A query has no anchor while no cell offers room, as just after a start or a bulk load. That
        // doesn't show that the items which it reads together are shared.
        if visit.summary.anchor.is_none() && visit.cost < 1.0 {
            return;
        }
        // A read at the item's own anchor is claimed by this cell, except for the rent that it
        // takes from the leading counter: an item that sets on two cells pull both ways belongs to
        // neither.
        let rent_lost = (-leading_gain).clamp(0.0, leading_rent);
        let claimed =
            if visit.is_at_anchor { visit.cost - rent_lost } else { leading_gain.max(0.0) };
        self.unclaimed.add(visit.cost / 2.0 - claimed);
    }

    /// Gives `cell` the lowest counter, at odds of its weighted gain to that counter's rent.
    #[inline]
    fn nominate(&mut self, cell: CellId, gain: impl Fn(CellId) -> f32, weight: f32, random: f32) {
        let mut lowest = 0;
        for (index, counter) in self.counters.iter().enumerate() {
            if counter.cell == cell && counter.rent > 0.0 {
                return;
            }
            if counter.rent < self.counters[lowest].rent {
                lowest = index;
            }
        }
        let gain = gain(cell);
        if gain > 0.0 && random * (gain * weight + self.counters[lowest].rent) <= gain * weight {
            self.counters[lowest] = RentCounter::new(cell, gain);
        }
    }

    /// The forecast is about the set that reads the item now, so older reads must not blur it.
    #[inline]
    fn forget_earlier_sets(&mut self, latest_gap_millis: u32) {
        let anchor = self.anchor;
        if self.streak == STREAK {
            let is_new =
                |it: &RentCounter| it.cell == anchor && it.rent > 0.0 && it.reads <= NEW_SET_READS;
            if !self.is_shared() && self.counters.iter().any(is_new) {
                self.rate.restart_if_faster(latest_gap_millis);
            }
        } else if self.streak % STREAK_THAT_HALVES_OTHERS == STREAK_THAT_HALVES_OTHERS - 1 {
            let others = self.counters.iter_mut().filter(|counter| counter.cell != anchor);
            others.for_each(RentCounter::halve);
        }
    }

    /// Whether the latest queries agree that the item belongs at this counter's cell.
    #[inline]
    pub fn is_anchored(&self, counter: &RentCounter) -> bool {
        let is_shared = self.is_shared() || self.past.is_some_and(|past| past.was_unanchored);
        let streak_min = if is_shared { STREAK_IF_SHARED } else { STREAK };
        counter.cell == self.anchor && self.streak >= streak_min
    }

    #[inline]
    pub fn anchored_counter(&self) -> Option<&RentCounter> {
        self.counters.iter().find(|counter| counter.rent > 0.0 && self.is_anchored(counter))
    }

    /// Whether a counter holds enough rent to be believed. It doesn't say that a move would pay.
    #[inline]
    pub fn has_enough_rent(&self, counter: &RentCounter, threshold: &MoveThreshold) -> bool {
        if counter.rent < threshold.rent_min * self.price_factor() || self.copying.should_stay() {
            return false;
        }
        if self.is_anchored(counter) {
            return self.rate.gaps() > 0.0;
        }
        let sigmas = SIGMAS + SIGMAS_PER_RECENT_MOVE * f32::from(self.recent_moves());
        let factor_min = if counter.reads < TRUSTED_READS { 1.0 } else { SIGMAS_FACTOR_MIN };
        counter.rent >= threshold.price * threshold.noise_factor * self.price_factor()
            && counter.is_significant(sigmas * threshold.noise_factor.max(factor_min))
            && self.rate.gaps() >= UNANCHORED_GAPS_MIN
    }

    /// The visits that a move to this counter's cell is expected to save, as of the last read.
    #[inline]
    pub fn expected_gain(&self, counter: &RentCounter, forecast: &[Gain]) -> f32 {
        let gap_millis = self.rate.gap_millis();
        let reads = forecast::reads_to_come(forecast, self.kind, gap_millis, counter.reads);
        (counter.gain_per_read() * reads).max(counter.rent / FORECAST_TRUST)
    }

    /// The expected gain of a move to this counter's cell, if the move is worth its price.
    #[inline]
    pub fn gain_if_worthwhile(
        &self,
        counter: &RentCounter,
        threshold: &MoveThreshold,
        forecast: &[Gain],
    ) -> Option<f32> {
        let gain =
            self.has_enough_rent(counter, threshold).then(|| self.expected_gain(counter, forecast));
        gain.filter(|&gain| gain >= threshold.price * self.price_factor())
    }

    #[inline]
    pub fn recent_moves(&self) -> u8 {
        self.past.map_or(0, |past| past.recent_moves)
    }

    /// Each recent move doubles the price of the next, which stops an item going back and forth.
    #[inline]
    pub fn price_factor(&self) -> f32 {
        f32::from(1u8 << self.recent_moves())
    }

    /// How much the entry deserves its place in the table: roughly the visits a millisecond that it
    /// may yet save. The weights are measured: `journal/rent-or-buy.md`, "A small ledger".
    #[inline]
    pub fn priority(&self, millis: u32, usual_gap_millis: f32) -> f32 {
        /// One read shows no rate, so it counts for this part of the usual rate of other items.
        const FIRST_READ_WEIGHT: f32 = 0.1;
        /// A rate is half believed after this many gaps.
        const HALF_BELIEVED_GAPS: f32 = 4.0;
        let rent = self.counters.iter().fold(self.unclaimed.get(), |most, it| most.max(it.rent));
        let (gaps, age_millis) = (self.rate.gaps(), self.rate.age_millis(millis) as f32);
        if gaps == 0.0 {
            return FIRST_READ_WEIGHT * rent.min(1.0) / (age_millis + usual_gap_millis);
        }
        // A long record is more reliable, and would take long to build again.
        let confidence = gaps / (gaps + HALF_BELIEVED_GAPS) * (1.0 + gaps.sqrt() / 2.0);
        let silence_millis = self.rate.idle_millis(millis) as f32 * gaps / HALF_BELIEVED_GAPS;
        rent.min(gaps) * confidence / (age_millis + silence_millis + 1.0)
    }

    /// Whether no one cell would save the item even half of what it pays.
    #[inline]
    fn is_shared(&self) -> bool {
        self.unclaimed.get() >= SHARED_VISITS
    }

    /// The count of servers that want an item fades once all of them have a rent. So it stays shared until one set
    /// claims it.
    #[inline]
    pub fn note_sharing(&mut self, is_shared: bool) {
        if is_shared || self.streak >= STREAK_HERE {
            self.copying.set_shared(is_shared);
        }
    }

    /// A write would have revoked a copy, so it counts against being shared.
    pub fn written(&mut self) {
        self.unclaimed.add(-SHARED_VISITS);
        self.copying.written();
    }
}
