//! Sends things where the map wants them: slots to their new homes, and then items after them.
//!
//! Tombstones go home to be dropped. Items of slots that were handed over follow them. A draining
//! cell sends everything, and to any cell if a home has no room.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use huddle_wire::moves::Verdict;
use huddle_wire::policy::Reason;
use huddle_wire::{CellId, CellStage, KeyHash, Time, backoff};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::Leader;
use super::departures::may_begin;
use crate::base::Base;
use crate::purpose::Errand;
use crate::state::{
    Command, NoHandover, Outgoing, Record, Section, Shipment, State, charge_bytes, plan_handover,
    scan_keys,
};

/// At most this many items are on their way at once, so that homing never floods a target.
const IN_FLIGHT_ITEMS_MAX: usize = 512;
const REST_FIRST: Duration = Duration::from_millis(200);
const REST_MAX: Duration = Duration::from_secs(25);

#[derive(Debug)]
pub(super) struct Homing {
    /// Where the sweep has got to. It goes round, so that one full home doesn't block the rest.
    sweep: KeyHash,
    items: Rest,
    slots: Rest,
    pub handover_proposed: bool,
    random: SmallRng,
}

/// A wait after moves that came to nothing.
#[derive(Debug, Default)]
struct Rest {
    failures: u32,
    until: Time,
}

impl Rest {
    fn begin(&mut self, now: Time) {
        self.failures += 1;
        self.until = now + backoff(REST_FIRST, REST_MAX, self.failures);
    }
}

impl Homing {
    pub fn new(seed: u64) -> Self {
        Self {
            sweep: KeyHash(0),
            items: Rest::default(),
            slots: Rest::default(),
            handover_proposed: false,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// How many more items should set out now, beside the `moving` ones.
    pub fn items_waiting(&self, now: Time, base: &Base, moving: usize) -> u64 {
        let totals = &base.state.totals;
        let has_slots = base.state.slots.held().next().is_some();
        let listed = if base.is_draining() && !has_slots { totals.items } else { totals.homing };
        if now < self.items.until || base.map.settings.moves_paused {
            return 0;
        }
        listed.min(IN_FLIGHT_ITEMS_MAX as u64).saturating_sub(moving as u64)
    }

    /// Whether the last move of items that ended moved none.
    pub fn has_failed(&self) -> bool {
        self.items.failures > 0
    }

    pub fn ended(&mut self, now: Time, outgoing: &Outgoing) {
        let rest = match outgoing.shipment {
            Shipment::Items(_) => &mut self.items,
            Shipment::Slots { .. } => &mut self.slots,
        };
        if outgoing.verdict == Some(Verdict::Items(Vec::new())) {
            rest.begin(now);
        } else {
            *rest = Rest::default();
        }
    }

    fn target(&mut self, base: &Base, hash: KeyHash) -> Option<CellId> {
        let is_open =
            |cell| cell != base.state.id && base.stage_of(cell) == Some(CellStage::Active);
        let home = Some(base.home(hash)).filter(|&home| is_open(home));
        if base.is_draining() && (home.is_none() || self.items.failures % 2 == 1) {
            let open = base.map.live_cells().map(|(cell, _)| cell).filter(|&cell| is_open(cell));
            return open.choose(&mut self.random);
        }
        home
    }
}

impl Leader {
    pub(super) fn spend_on_homing(&mut self, now: Time, base: &mut Base) {
        let waiting = self.homing.items_waiting(now, base, self.moving.count());
        let mut allowance = self.allowance(base);
        allowance.items = allowance.items.min(waiting as usize);
        if allowance.items == 0 {
            return;
        }
        let index = if base.is_draining() { Section::Displaced } else { Section::Homing };
        let table = base.replica.table();
        let mut moves: BTreeMap<CellId, Vec<_>> = BTreeMap::new();
        scan_keys(table, index, std::mem::take(&mut self.homing.sweep), |key, _| {
            if self.moving.contains(key.hash) {
                return true;
            }
            let item = State::record(table, key).and_then(Record::owned).expect("it is listed");
            if !allowance.take(charge_bytes(key.bytes, item.value)) {
                self.homing.sweep = key.hash;
                return false;
            }
            if let Some(target) = self.homing.target(base, key.hash) {
                moves
                    .entry(target)
                    .or_default()
                    .push((Bytes::copy_from_slice(key.bytes), item.mark));
            }
            true
        });
        if moves.is_empty() && self.moving.count() == 0 {
            // Their homes are draining. Asking on would keep permits from cells that can use them.
            self.homing.items.begin(now);
        }
        for (target, items) in moves {
            self.begin(now, base, (target, Reason::Homing, None), items);
        }
    }

    /// Hands over the next of the slots that the coordinator asked for, one move at a time.
    pub(super) fn hand_over(&mut self, now: Time, base: &mut Base) {
        let Some((wanted, target)) = self.handover else { return };
        let is_handover = |open: &Outgoing| matches!(open.shipment, Shipment::Slots { .. });
        let is_busy =
            self.homing.handover_proposed || base.state.outgoing.values().any(is_handover);
        if is_busy || now < self.homing.slots.until || target == base.state.id || !may_begin(base) {
            return;
        }
        let (slots, reserve_bytes) = match plan_handover(&base.state, base.replica.table(), wanted)
        {
            Ok(plan) => plan,
            Err(NoHandover::NotHeld) => return self.handover = None,
            Err(NoHandover::TooCrowded) => return self.homing.slots.begin(now),
        };
        let command = Command::BeginHandover { target, slots, reserve_bytes };
        self.homing.handover_proposed = base.propose_errand(&command, Errand::BeginHandover);
    }
}
