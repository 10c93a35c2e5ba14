//! Hands slots over to their new homes, and sends items to their homes (*homing*).
//!
//! Tombstones go home to be dropped. Items of slots that were handed over follow them. A draining
//! cell sends everything. What doesn't fit in its home goes to the other cells, in proportion to
//! the room that the coordinator says they have.
//!
//! Invariant: each pass looks at a bounded number of keys, and reads no value. Moves that bring
//! co-accessed items together are in `placing`.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, backoff};
use huddle_state::{
    Command, CrowdedSlot, Header, NoHandover, Outgoing, Section, State, plan_handover,
    scan_keys_after,
};
use huddle_wire::coordination::Drain;
use huddle_wire::moves::{Handover, Request};
use huddle_wire::policy::Reason;
use huddle_wire::{CellId, CellStage, KeyHash, Slot, SlotRange};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Leader;
use super::outgoing::{Route, may_begin};
use crate::log::context::Context;

/// At most this many items are on their way at once, so that homing never floods a target. Guessed.
const IN_FLIGHT_ITEMS_MAX: usize = 512;
/// A pass ends once its items add up to this, because offering them reads their values. Derived: at
/// 20 passes a second it is over twice the default inbound rate.
const PASS_BYTES_MAX: u64 = 2 << 20;
/// It also ends after so many keys whose hash is in flight. Derived: only keys that share a hash
/// come to more than the items in flight.
const PASS_SKIPPED_MAX: usize = 8192;
/// The wait after the first failure. Guessed.
const BACKOFF_FIRST: Duration = Duration::from_millis(200);
/// The wait after many failures. Guessed.
const BACKOFF_MAX: Duration = Duration::from_secs(25);
/// While no cell has room, one try in this many goes to any cell rather than the roomiest. Guessed.
const TRIES_PER_DRAW: u32 = 3;
/// A slot for which no cell has room is offered so often to one. Derived: that takes over a minute.
const TRIES_FOR_ROOM: u32 = 10;

#[derive(Debug)]
pub(super) struct Homing {
    /// The last key that the sweep has passed. It wraps around, so that one full home doesn't block
    /// the rest.
    sweep: Option<Bytes>,
    items: Backoff,
    slots: Backoff,
    /// The last slot that was crowded. The next handover starts after it, since it may find no
    /// room.
    oversized: Option<Slot>,
    crowded: Option<CrowdedSlot>,
    /// The coordinator's latest instructions for this cell's drain, less the bytes sent since.
    pub drain: Drain,
    is_offering_slots: bool,
    /// How many moves in a row have outlasted their freeze, and found their items changed.
    pub short_freezes: u32,
    random: SmallRng,
}

/// Exponential backoff after moves that moved nothing.
#[derive(Debug, Default)]
struct Backoff {
    failures: u32,
    until: Time,
}

impl Backoff {
    fn note(&mut self, now: Time, has_succeeded: bool) {
        if has_succeeded { *self = Self::default() } else { self.begin(now) }
    }

    fn begin(&mut self, now: Time) {
        self.failures += 1;
        self.until = now + backoff(BACKOFF_FIRST, BACKOFF_MAX, self.failures);
    }
}

impl Homing {
    pub fn new(seed: u64) -> Self {
        Self {
            sweep: None,
            items: Backoff::default(),
            slots: Backoff::default(),
            oversized: None,
            crowded: None,
            drain: Drain::default(),
            is_offering_slots: false,
            short_freezes: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// How many more items should begin to move now, beside the `moving` ones.
    pub fn items_waiting(&self, now: Time, context: &Context, moving: usize) -> u64 {
        let totals = &context.state.totals;
        let has_slots = context.state.slots.held().next().is_some();
        let listed = if context.is_draining() && !has_slots { totals.items } else { totals.homing };
        if now < self.items.until || context.map.settings.moves_paused {
            return 0;
        }
        listed.min(IN_FLIGHT_ITEMS_MAX as u64).saturating_sub(moving as u64)
    }

    /// Whether the last move of items that ended moved none.
    pub fn has_failed(&self) -> bool {
        self.items.failures > 0
    }

    pub fn items_ended(&mut self, now: Time, any_moved: bool) {
        self.items.note(now, any_moved);
    }

    pub fn handover_ended(&mut self, now: Time, was_released: bool) {
        self.is_offering_slots = false;
        self.slots.note(now, was_released);
    }

    /// The entry that gives up the slots of the last handover that was planned.
    pub fn release(&self, request: Request, handover: Handover) -> Command {
        match self.oversized.is_some_and(|slot| handover.slots.contains(slot)) {
            true => Command::ReleaseCrowdedSlot { request, handover },
            false => Command::ReleaseSlots { request, handover },
        }
    }

    /// Where an item that counts for `bytes` should go.
    fn target(&mut self, context: &Context, hash: KeyHash, bytes: u64) -> Option<CellId> {
        let home = Some(context.home(hash)).filter(|&home| is_open(context, home));
        if !context.is_draining() {
            return home;
        }
        let target = self.drain_target(context, home, bytes, self.items.failures)?;
        if let Some((_, room_bytes)) = self.drain.rooms.iter_mut().find(|(it, _)| *it == target) {
            *room_bytes = room_bytes.saturating_sub(bytes);
        }
        Some(target)
    }

    /// The `preferred` cell if it has room, or else one drawn by room. After every second failure
    /// it draws in any case, since the preferred cell may be down, or fuller than it last reported.
    fn drain_target(
        &mut self,
        context: &Context,
        preferred: Option<CellId>,
        bytes: u64,
        failures: u32,
    ) -> Option<CellId> {
        let preferred = preferred.filter(|_| failures.is_multiple_of(2));
        let has_room = |&&(cell, room): &&(CellId, u64)| room >= bytes && is_open(context, cell);
        let roomy = self.drain.rooms.iter().filter(has_room);
        if roomy.clone().any(|&(cell, _)| Some(cell) == preferred) {
            return preferred;
        }
        let roomy: Vec<_> = roomy.collect();
        let drawn = roomy.choose_weighted(&mut self.random, |(_, room)| *room as f64);
        let drawn = drawn.ok().map(|(cell, _)| *cell);
        drawn
            .or(preferred.filter(|_| failures == 0))
            .or_else(|| self.last_resort(context, failures))
    }

    /// Every cell would go past the fill that a drain aims at, but some may still have the capacity.
    /// If any has, the one with the most room has. It may be down, so now and then any is drawn.
    fn last_resort(&mut self, context: &Context, failures: u32) -> Option<CellId> {
        let open = self.drain.rooms.iter().filter(|(cell, _)| is_open(context, *cell));
        let most_bytes = open.clone().map(|&(_, room_bytes)| room_bytes).max();
        if most_bytes.is_some() && !(failures + 1).is_multiple_of(TRIES_PER_DRAW) {
            let roomiest = open.filter(|&&(_, room_bytes)| Some(room_bytes) == most_bytes);
            return roomiest.map(|&(cell, _)| cell).choose(&mut self.random);
        }
        let cells = context.map.live_cells().map(|(cell, _)| cell);
        cells.filter(|&cell| is_open(context, cell)).choose(&mut self.random)
    }

    /// The part of `wanted` that lies after the last slot that had too many keys. Each plan may
    /// look at one such slot, so a run of them is skipped one at a time.
    fn skip_oversized(&mut self, wanted: SlotRange) -> SlotRange {
        self.oversized.take_if(|slot| !wanted.contains(*slot) || *slot == wanted.last);
        SlotRange { first: self.oversized.map_or(wanted.first, |slot| Slot(slot.0 + 1)), ..wanted }
    }
}

/// Whether its directory may fit in no cell, though a drain leaves a tenth of all capacity free.
pub(super) fn is_bulky(context: &Context, handover: Handover) -> bool {
    (context.capacity_bytes() / 10..context.capacity_bytes()).contains(&handover.reserve_bytes)
}

/// Whether `cell` is another cell, and takes things in.
fn is_open(context: &Context, cell: CellId) -> bool {
    cell != context.state.id && context.stage_of(cell) == Some(CellStage::Active)
}

impl Leader {
    pub(super) fn spend_on_homing(&mut self, now: Time, context: &mut Context) {
        let waiting = self.homing.items_waiting(now, context, self.in_flight.count());
        let mut allowance = self.allowance(context);
        allowance.items = allowance.items.min(waiting as usize);
        if allowance.items == 0 {
            return;
        }
        let index = if context.is_draining() { Section::Displaced } else { Section::Homing };
        let table = context.replica.table();
        let mut moves: BTreeMap<CellId, Vec<_>> = BTreeMap::new();
        let (mut pass_bytes, mut skipped) = (0, 0);
        let after = self.homing.sweep.take();
        let mut passed = after.clone();
        scan_keys_after(table, index, KeyHash(0), after.as_deref(), |key, _| {
            if self.in_flight.contains(key.hash) {
                skipped += 1;
                passed = Some(Bytes::copy_from_slice(key.bytes));
                self.homing.sweep = passed.take_if(|_| skipped == PASS_SKIPPED_MAX);
                return skipped < PASS_SKIPPED_MAX;
            }
            let item = State::header(table, key).and_then(Header::owned).expect("it is listed");
            let bytes = Header::Owned(item).charge_bytes(key.bytes);
            if pass_bytes >= PASS_BYTES_MAX || !allowance.take(bytes) {
                self.homing.sweep = passed.take();
                return false;
            }
            pass_bytes += bytes;
            let name = passed.insert(Bytes::copy_from_slice(key.bytes));
            if let Some(target) = self.homing.target(context, key.hash, bytes) {
                moves.entry(target).or_default().push((name.clone(), item.tag));
            }
            true
        });
        if moves.is_empty() && self.in_flight.count() == 0 {
            // Their homes are draining. Asking for more permits would keep them from cells that
            // can use them.
            self.homing.items.begin(now);
        }
        for (target, items) in moves {
            self.begin(now, context, Route::unpriced(target, Reason::Homing, None), items);
        }
    }

    /// Hands over the next of the slots that the coordinator asked for, one move at a time.
    pub(super) fn hand_over(&mut self, now: Time, context: &mut Context) {
        let Some((wanted, target)) = self.handover else { return };
        let is_busy = self.homing.is_offering_slots
            || context.state.outgoing.values().any(Outgoing::is_handover);
        if is_busy
            || now < self.homing.slots.until
            || target == context.state.id
            || !may_begin(self, context)
        {
            return;
        }
        let Some(handover) = self.plan_next_handover(context, wanted) else { return };
        let (failures, reserve_bytes) = (self.homing.slots.failures, handover.reserve_bytes);
        // A draining cell can't wait for one target, so after a failure it tries another. The
        // coordinator later has that cell pass the slots on.
        // If none has the room, that target is making it, and has a while for that.
        let has_choice = failures >= TRIES_FOR_ROOM
            || self.homing.drain.rooms.iter().any(|it| it.1 >= reserve_bytes)
            || !is_bulky(context, handover);
        let other = (context.is_draining() && has_choice && !failures.is_multiple_of(2))
            .then(|| self.homing.drain_target(context, None, reserve_bytes, failures));
        let target = other.flatten().unwrap_or(target);
        self.homing.is_offering_slots = true;
        self.begin_handover(now, context, target, handover);
    }

    fn plan_next_handover(&mut self, context: &Context, wanted: SlotRange) -> Option<Handover> {
        let (homing, state, table) = (&mut self.homing, &context.state, context.replica.table());
        homing.crowded.take_if(|it| !wanted.contains(it.slot) || !state.slots.is_home(it.slot));
        if let Some(crowded) = &mut homing.crowded {
            return crowded.measure(table).inspect(|_| homing.crowded = None);
        }
        match plan_handover(state, table, homing.skip_oversized(wanted), homing.slots.failures) {
            Ok(handover) => return Some(handover),
            Err(NoHandover::NotHeld) => (self.handover, homing.oversized) = (None, None),
            Err(NoHandover::Crowded(slot)) => {
                homing.oversized = Some(slot);
                homing.crowded = Some(CrowdedSlot::new(slot));
            }
        }
        None
    }
}
