//! Giving writes back the room that placement took, by sending guests to cells that have some.
//!
//! A cell without guests holds no more than hashing would give it, so only guests leave: cold ones first, and
//! then the largest, since each costs a permit. They leave once writes have used half of the room that gathering left
//! them, and at once if a write doesn't fit. That write is told to try again meanwhile.
//!
//! Invariant: unless a write waits, a guest goes only to a cell that stays below the fill at which gathering stops, and
//! leaves only a cell that is well above it. So no such move sets off another.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::policy::Reason;
use huddle_wire::{CellId, KeyHash};

use super::Ledger;
use crate::{Held, Holdings, Kind, Plan, room_bytes};

/// How long room is made for a write that was told to try again. Guessed: its router has by then.
const WAITS_FOR: Duration = Duration::from_secs(1);
/// This part of the capacity is freed beyond what that write needs, for those behind it. Guessed.
const MARGIN_DIVISOR: u64 = 200;
/// The time from one batch of guests to the next, and until a batch that has got no permits is chosen anew. Guessed.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
const BATCH_LASTS: Duration = Duration::from_secs(1);
/// Derived: half of what a cell may have on offer.
const BATCH_BYTES_MAX: u64 = 4 << 20;
/// It looks at so many guests, and at the larger number if those free too little. Derived: a few milliseconds' work.
const SAMPLE_ITEMS: [usize; 2] = [64, 2048];

#[derive(Debug, Default)]
pub(super) struct GivingBack {
    /// The fill at which the largest waiting write fits, and until when it waits.
    awaited: Option<(u64, Time)>,
    chosen_at: Option<Time>,
}

impl GivingBack {
    fn level_bytes(&self, now: Time) -> Option<u64> {
        self.awaited.filter(|&(_, until)| now < until).map(|it| it.0)
    }
}

impl Ledger {
    /// A write fits only once the cell holds no more than `level_bytes`. Says whether it should try again, because
    /// placement has taken that room and other cells have it. `passing_bytes` are those of moves that haven't ended.
    pub fn make_room_for_write(
        &mut self,
        now: Time,
        (level_bytes, passing_bytes): (u64, u64),
        holdings: &impl Holdings,
    ) -> bool {
        if !self.is_adaptive || planted::is_on(Bug::RefuseBesideGuests) {
            return false;
        }
        let ceiling_bytes = self.room_bytes(holdings, Reason::GiveBack);
        // A new leader has yet to hear of the others, here or in the coordinator.
        let is_unknown = self.prices.cells.is_empty() || self.prices.awaits_reports;
        let (spare_bytes, most_bytes) = match is_unknown {
            true => (u64::MAX, u64::MAX),
            false => (self.other_cells().map(|(held, _)| ceiling_bytes.saturating_sub(held)))
                .fold((0, 0), |(sum, most), it| (it.saturating_add(sum), it.max(most))),
        };
        let lacking_bytes = holdings.bytes().saturating_sub(level_bytes);
        if lacking_bytes > spare_bytes {
            return false;
        }
        let wanted_bytes = lacking_bytes.saturating_sub(passing_bytes);
        let (guests, has_more) = self.guests(wanted_bytes, most_bytes, holdings);
        if !has_more && total_bytes(&guests) < wanted_bytes {
            return false;
        }
        probe::hit("cell: a write waited for guests to leave");
        let giving_back = &mut self.room.giving_back;
        if giving_back.level_bytes(now).is_none_or(|it| level_bytes <= it) {
            giving_back.awaited = Some((level_bytes, now + WAITS_FOR));
        }
        true
    }

    /// Whether a write waits for room. [`Self::give_back`] should then be called in each turn.
    pub fn has_waiting_write(&self, now: Time) -> bool {
        self.room.giving_back.level_bytes(now).is_some()
    }

    /// Whether a write waits for room, and one of these guests has lately stayed because it was written.
    pub fn holds_up_a_write(&self, now: Time, guests: &[KeyHash]) -> bool {
        self.has_waiting_write(now) && guests.iter().any(|&hash| self.conflicts.has(hash))
    }

    /// The permits that such writes wait for.
    pub fn permits_for_writes(&self, now: Time) -> u64 {
        if self.has_waiting_write(now) { self.evictions.guests_chosen() as u64 } else { 0 }
    }

    /// The moves that such writes wait for, and no others.
    pub fn plan_for_writes(
        &mut self,
        now: Time,
        permits: u32,
        holdings: &impl Holdings,
    ) -> Vec<Plan> {
        let count = self.permits_for_writes(now).min(permits.into());
        self.evictions.plan(self.prices.seconds, count as usize, holdings)
    }

    /// Chooses the next guests to leave, if any should.
    pub fn give_back(&mut self, now: Time, holdings: &impl Holdings) {
        let pause = if self.evictions.guests_chosen() > 0 { BATCH_LASTS } else { BATCH_INTERVAL };
        let giving_back = &mut self.room.giving_back;
        if self.evictions.guests_leaving() > 0
            || giving_back.chosen_at.is_some_and(|at| now - at < pause)
        {
            return;
        }
        giving_back.chosen_at = Some(now);
        let margin_bytes = holdings.capacity_bytes() / MARGIN_DIVISOR;
        let lacking_bytes = (giving_back.level_bytes(now))
            .map_or(0, |level| (holdings.bytes() + margin_bytes).saturating_sub(level));
        let guests = match lacking_bytes.max(self.excess_bytes(holdings)) {
            0 => Vec::new(),
            bytes => self.choose_guests(now, (lacking_bytes, bytes.min(BATCH_BYTES_MAX)), holdings),
        };
        self.evictions.give_back(guests);
    }

    /// What it holds beyond halfway from the end of gathering to the end of writes. The mean is as old as the last
    /// reports, so it goes by its own report too, or a burst of writes to all cells would look like one to this cell.
    fn excess_bytes(&self, holdings: &impl Holdings) -> u64 {
        let gathered_bytes = self.room_bytes(holdings, Reason::Gather);
        let limit_bytes = gathered_bytes.midpoint(room_bytes(holdings.capacity_bytes(), None));
        let reported = self.prices_of(self.me);
        match reported.open && !planted::is_on(Bug::KeepGuestsUntilFull) {
            true => reported.held_bytes.min(holdings.bytes()).saturating_sub(limit_bytes),
            false => 0,
        }
    }

    /// Guests of about `wanted_bytes`, each with its home if that has room, or else with the emptiest cell.
    fn choose_guests(
        &mut self,
        now: Time,
        (lacking_bytes, wanted_bytes): (u64, u64),
        holdings: &impl Holdings,
    ) -> Vec<(KeyHash, CellId)> {
        let [gathered_bytes, ceiling_bytes] =
            [Reason::Gather, Reason::GiveBack].map(|reason| self.room_bytes(holdings, reason));
        let is_willing = |it: &(u64, CellId)| self.declined.get(&it.1).is_none_or(|&at| at <= now);
        let mut by_fill = BTreeSet::from_iter(self.other_cells().filter(is_willing));
        let mut fills = Vec::from_iter(self.prices.cells.iter().map(|cell| cell.held_bytes));
        let most_bytes = by_fill.first().map_or(0, |it| ceiling_bytes.saturating_sub(it.0));
        let (mut guests, _) = self.guests(wanted_bytes, most_bytes, holdings);
        guests.sort_by_cached_key(|it| {
            (self.conflicts.holds(now, it.hash), !self.is_cold(now, it), Reverse(it.bytes))
        });
        let (mut chosen, mut freed_bytes) = (Vec::new(), 0);
        for guest in guests {
            let limit_bytes =
                if freed_bytes < lacking_bytes { ceiling_bytes } else { gathered_bytes };
            let fits = |bytes: u64, limit: u64| bytes.saturating_add(guest.bytes) <= limit;
            let home = fills.get(usize::from(guest.home.0)).map(|&bytes| (bytes, guest.home));
            let home = home.filter(|it| by_fill.contains(it) && fits(it.0, gathered_bytes));
            let emptiest = by_fill.first().copied().filter(|it| fits(it.0, limit_bytes));
            let Some((bytes, target)) = home.or(emptiest) else { continue };
            by_fill.remove(&(bytes, target));
            by_fill.insert((bytes + guest.bytes, target));
            fills[usize::from(target.0)] += guest.bytes;
            chosen.push((guest.hash, target));
            freed_bytes += guest.bytes;
            if freed_bytes >= wanted_bytes {
                break;
            }
        }
        chosen
    }

    /// Guests of up to `most_bytes` each: enough for `wanted_bytes`, if it finds them soon. Also whether there are more.
    fn guests(
        &mut self,
        wanted_bytes: u64,
        most_bytes: u64,
        holdings: &impl Holdings,
    ) -> (Vec<Held>, bool) {
        let from = KeyHash(self.rng.draw_bits());
        let [few, many] = SAMPLE_ITEMS;
        let sample = |count| {
            let mut guests = holdings.sample(Kind::Guest, from, count);
            let is_full = guests.len() == count;
            guests.retain(|guest| guest.bytes <= most_bytes);
            let has_more = is_full && !guests.is_empty();
            (guests, has_more)
        };
        match sample(few) {
            (guests, true) if total_bytes(&guests) < wanted_bytes => sample(many),
            enough => enough,
        }
    }

    /// What each other open cell holds.
    fn other_cells(&self) -> impl Iterator<Item = (u64, CellId)> {
        let cells = (0..=u16::MAX).map(CellId).zip(&self.prices.cells);
        cells.filter(|&(id, cell)| cell.open && id != self.me).map(|(id, it)| (it.held_bytes, id))
    }
}

fn total_bytes(guests: &[Held]) -> u64 {
    guests.iter().map(|guest| guest.bytes).sum()
}
