//! Joins the ledger to the cell: it shows the ledger what the cell holds, and begins its plans.
//!
//! It makes no decisions: those are in `huddle-placement`. Items that are already on offer are
//! hidden from the ledger, so that it never plans a second move for one.

use bytes::Bytes;
use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_placement::{Held, Holdings, Kind};
use huddle_state::{Header, ItemHeader, ItemKey, Section, State, charge_bytes, scan_keys};
use huddle_wire::moves::OfferedItem;
use huddle_wire::policy::{Demand, Reason};
use huddle_wire::{KeyHash, MoveBudget};

use super::Leader;
use super::outgoing::{InFlight, Route};
use crate::log::context::Context;

/// A sample looks at no more than this many records for each item asked for. Guessed.
const SAMPLE_EFFORT: usize = 8;
/// It may look at this many more, so that a small sample isn't cut short by a few pointers.
/// Guessed.
const SAMPLE_EFFORT_MIN: usize = 64;
/// A write that doesn't fit looks at no more pointers of open moves than this. Guessed: some microseconds' work.
const COUNTED_POINTERS_MAX: usize = 1 << 14;

struct View<'a> {
    context: &'a Context,
    in_flight: &'a InFlight,
}

impl View<'_> {
    fn held(&self, key: ItemKey<'_>, item: ItemHeader) -> Option<Held> {
        let bytes = charge_bytes(key.bytes, None) + item.value_bytes? as u64;
        let held = Held { hash: key.hash, bytes, tag: item.tag, home: self.context.home(key.hash) };
        (!self.in_flight.contains(key.hash)).then_some(held)
    }
}

impl Holdings for View<'_> {
    fn bytes(&self) -> u64 {
        self.context.state.totals.bytes
    }

    fn items(&self) -> u64 {
        self.context.state.totals.items
    }

    fn capacity_bytes(&self) -> u64 {
        self.context.capacity_bytes()
    }

    fn item(&self, hash: KeyHash) -> Option<Held> {
        State::with_owned(self.context.replica.table(), hash, |key, item| self.held(key, item))?
    }

    fn sample(&self, kind: Kind, from: KeyHash, count: usize) -> Vec<Held> {
        let table = self.context.replica.table();
        let section = if kind == Kind::Guest { Section::Displaced } else { Section::Records };
        let (mut sample, mut effort) = (Vec::new(), count * SAMPLE_EFFORT + SAMPLE_EFFORT_MIN);
        for (start, end) in [(from, None), (KeyHash(0), Some(from))] {
            scan_keys(table, section, start, |key, _| {
                if sample.len() >= count || effort == 0 || end.is_some_and(|end| key.hash >= end) {
                    return false;
                }
                effort -= 1;
                let item = State::header(table, key).and_then(Header::owned);
                let held = item.and_then(|item| self.held(key, item));
                let is_native = |held: &Held| held.home == self.context.state.id;
                sample.extend(held.filter(|held| is_native(held) == (kind == Kind::Native)));
                true
            });
        }
        sample
    }
}

impl Leader {
    pub(super) fn spend_on_ledger(&mut self, now: Time, context: &mut Context) {
        let permits =
            u32::try_from(self.allowance_despite_pause(context).items).unwrap_or(u32::MAX);
        if permits == 0 {
            return;
        }
        let view = View { context, in_flight: &self.in_flight };
        let plans = match context.map.settings.moves_paused {
            true => self.ledger.plan_for_writes(now, permits, &view),
            false => self.ledger.plan(now, permits, &view),
        };
        for plan in plans {
            let key_of = |hash| {
                let copy = |key: ItemKey<'_>, _: ItemHeader| Bytes::copy_from_slice(key.bytes);
                State::with_owned(context.replica.table(), hash, copy)
            };
            let items = plan.items.iter().filter_map(|&(hash, tag)| Some((key_of(hash)?, tag)));
            let items = Vec::from_iter(items);
            let (target, reason, rent_per_second) =
                (plan.target, plan.reason, plan.gain_visits_per_second);
            let route = Route { target, reason, rent_per_second, order: None };
            if planted::is_on(Bug::PlanTwice) || planted::is_on(Bug::OfferTwice) {
                self.begin(now, context, route, items.clone());
            }
            self.begin(now, context, route, items);
        }
    }

    pub(super) fn demand(&mut self, now: Time, context: &Context) -> Demand {
        self.ledger.demand(now, &View { context, in_flight: &self.in_flight })
    }

    /// The fill up to which it stages a move made for that reason.
    pub(super) fn room_bytes(&self, context: &Context, reason: Reason) -> u64 {
        self.ledger.room_bytes(&View { context, in_flight: &self.in_flight }, reason)
    }

    /// A write fits only once the cell holds no more than `level_bytes`. Says whether it should try again, because
    /// moves will make that room.
    pub fn make_room_for_write(&mut self, now: Time, context: &Context, level_bytes: u64) -> bool {
        let (settings, state) = (&context.map.settings, &context.state);
        if settings.move_budget == MoveBudget::Items(0) {
            return false;
        }
        // An item that has left has a pointer here until its move is closed.
        let released = state.outgoing.values().flat_map(|it| &it.released);
        let pointer_bytes = released.take(COUNTED_POINTERS_MAX).map(|it| charge_bytes(&it.0, None));
        let staged_bytes = state.incoming.values().map(|it| it.bytes());
        let passing_bytes = self.in_flight.bytes() + pointer_bytes.chain(staged_bytes).sum::<u64>();
        let view = View { context, in_flight: &self.in_flight };
        self.ledger.make_room_for_write(now, (level_bytes, passing_bytes), &view)
    }

    pub(super) fn give_back_for_writes(&mut self, now: Time, context: &Context) {
        if self.ledger.has_waiting_write(now) {
            self.ledger.give_back(now, &View { context, in_flight: &self.in_flight });
        }
    }

    pub(super) fn admits(
        &mut self,
        now: Time,
        reason: Reason,
        offered_items: &[OfferedItem],
    ) -> bool {
        let tags: Vec<_> = offered_items.iter().map(|offered| offered.tag).collect();
        self.ledger.admits(now, reason, &tags)
    }
}
