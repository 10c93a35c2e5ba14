//! Beginning moves of items, whoever wants them, and booking how each one ended.
//!
//! Invariant: every item that `begin` is given either leaves or is reported as having stayed.

use std::time::Duration;

use bytes::Bytes;
use huddle_wire::moves::Size;
use huddle_wire::policy::{Mark, Reason};
use huddle_wire::{CellId, KeyHash, Time};
use rustc_hash::FxHashSet;

use super::moving::stored_bytes;
use super::{BACKLOG_ENTRIES_MAX, Leader};
use crate::base::Base;
use crate::purpose::{Asker, Departure, Errand};
use crate::state::Step;

/// A move stops growing at either size, because reads wait while one of its entries is applied.
const MOVE_ITEMS_MAX: usize = 128;
const MOVE_BYTES: u64 = 32 << 10;
/// While some cell is down, moves that need it pile up. At this many, no more begin.
const OPEN_MOVES_MAX: usize = 1024;
/// An item that is written all the time never survives a move, and would hold up a drain for ever.
/// So once a draining cell has failed to move items, it turns their writes away for up to this long.
const FREEZE_MAX: Duration = Duration::from_millis(500);

/// How much more may set out.
pub(super) struct Allowance {
    pub items: usize,
    bytes: u64,
}

impl Allowance {
    /// Counts one more item, unless the allowance is used up. The last may be of any size.
    pub fn take(&mut self, bytes: u64) -> bool {
        let is_left = self.items > 0 && self.bytes > 0;
        if is_left {
            self.items -= 1;
            self.bytes = self.bytes.saturating_sub(bytes);
        }
        is_left
    }
}

impl Leader {
    /// What may set out now.
    pub(super) fn allowance(&self, base: &Base) -> Allowance {
        let bytes = self.moving.room_bytes();
        let items = if may_begin(base) && bytes > 0 { self.free_permits(base) } else { 0 };
        let places = BACKLOG_ENTRIES_MAX.saturating_sub(base.proposals.len());
        let items_max = self.round_items_max.min(places * MOVE_ITEMS_MAX);
        Allowance { items: items_max.min(items as usize), bytes }
    }

    /// Begins as many moves as `items` need, and returns how many it began. The items are owned,
    /// not moving, and within the allowance.
    pub(super) fn begin(
        &mut self,
        now: Time,
        base: &mut Base,
        (target, reason, order): (CellId, Reason, Option<Asker>),
        items: Vec<(Bytes, Mark)>,
    ) -> u32 {
        let insists = reason == Reason::Homing && base.is_draining() && self.homing.has_failed();
        let frozen_until = if insists { now + FREEZE_MAX } else { Time::ZERO };
        let mut begun = 0;
        for (items, sizes) in split(base, items) {
            let hashes: Vec<_> = items.iter().map(|(key, _)| KeyHash::of(key)).collect();
            let size = Size::of(sizes.iter().copied());
            let command = Step::Begin { target, reason, items, granted_total: self.granted_total };
            let departure = Departure { target, reason, items: hashes.clone(), size, order };
            let may_go = target != base.state.id && self.moving.room_bytes() > 0;
            if may_go && base.add_step(command, Errand::Begin(departure)) {
                self.permits_proposed += hashes.len() as u64;
                for (hash, bytes) in hashes.into_iter().zip(sizes) {
                    self.moving.insert(hash, bytes, frozen_until);
                }
                self.upkeep.permits_idle_since = None;
                begun += 1;
            } else {
                self.stayed(now, target, reason, &hashes);
            }
        }
        begun
    }

    pub(super) fn begun(&mut self, now: Time, base: &mut Base, index: u64, departure: Departure) {
        let Departure { target, reason, mut items, size, order } = departure;
        self.permits_proposed -= items.len() as u64;
        if let Some(outgoing) = base.state.outgoing.get(&index) {
            let taken: FxHashSet<_> =
                outgoing.items().iter().map(|at| KeyHash::of(&at.key)).collect();
            items.retain(|hash| !taken.contains(hash));
            self.mover.begun(now, base, index, size, order);
        } else if let Some(asker) = order {
            self.orders.move_ended(asker);
        }
        self.stayed(now, target, reason, &items);
    }

    pub(super) fn decided(&mut self, now: Time, base: &mut Base, index: u64) {
        let outgoing = &base.state.outgoing[&index];
        let released: FxHashSet<_> = outgoing.released().map(|(key, _)| KeyHash::of(key)).collect();
        let (left, stayed): (Vec<_>, Vec<_>) = (outgoing.items().iter())
            .map(|item| KeyHash::of(&item.key))
            .partition(|hash| released.contains(hash));
        for hash in &left {
            self.moving.remove(*hash);
            self.ledger.departed(*hash);
        }
        self.stayed(now, outgoing.target, outgoing.reason, &stayed);
        if outgoing.reason == Reason::Homing {
            self.homing.ended(now, outgoing);
        }
        if let Some(asker) = self.mover.decided(now, base, index) {
            self.orders.count_moved(asker, left.len() as u32);
        }
    }

    fn stayed(&mut self, now: Time, target: CellId, reason: Reason, items: &[KeyHash]) {
        for hash in items {
            self.moving.remove(*hash);
        }
        if !items.is_empty() && matches!(reason, Reason::Gather | Reason::Evict) {
            self.ledger.move_failed(now, target, items);
        }
    }
}

pub(super) fn may_begin(base: &Base) -> bool {
    !base.map.settings.moves_paused
        && !base.state.totals.recovery.is_under_way()
        && base.state.outgoing.len() < OPEN_MOVES_MAX
        && base.proposals.len() < BACKLOG_ENTRIES_MAX
}

/// The items of one move, and what each counts toward capacity.
type Slice = (Vec<(Bytes, Mark)>, Vec<u64>);

/// Cuts items into moves of bounded size.
fn split(base: &Base, items: Vec<(Bytes, Mark)>) -> Vec<Slice> {
    let mut moves: Vec<Slice> = Vec::new();
    let mut bytes = 0;
    for (key, mark) in items {
        if bytes >= MOVE_BYTES || moves.last().is_none_or(|(last, _)| last.len() >= MOVE_ITEMS_MAX)
        {
            moves.push(Slice::default());
            bytes = 0;
        }
        let (items, sizes) = moves.last_mut().expect("pushed just above");
        let item_bytes = stored_bytes(base, &key);
        bytes += item_bytes;
        items.push((key, mark));
        sizes.push(item_bytes);
    }
    moves
}
