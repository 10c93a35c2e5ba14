//! Answers other cells' moves, as their target or as their items' home.
//!
//! The target admits: however many cells aim at it, it takes in only what its ledger accepts, at
//! a bounded rate. It answers from applied state only, so what it says survives its crash.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use huddle_placement::room_bytes;
use huddle_wire::limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX};
use huddle_wire::moves::{Cargo, MoveMessage, Parcel, Pointer, Verdict};
use huddle_wire::policy::Reason;
use huddle_wire::{CellId, KeyHash, MoveId, Time, probe};

use super::{BACKLOG_ENTRIES_MAX, Leader};
use crate::base::Base;
use crate::purpose::Errand;
use crate::state::{Applied, Command, charge_bytes};

/// No real epoch comes near this. One above it is refused, so that the next can't overflow.
const EPOCH_MAX: u64 = u64::MAX / 2;

/// The inbound rate may be passed by this much of it at once, and by one move.
const BURST: Duration = Duration::from_millis(100);

/// How much any cell admits at once.
pub(super) fn burst_bytes(base: &Base) -> u64 {
    base.map.settings.inbound_bytes_per_second.saturating_mul(BURST.as_millis() as u64) / 1000
}

#[derive(Debug, Default)]
pub(super) struct Intake {
    /// Moves with a Stage in the log, and with a Settle. A repeated message adds no second one.
    staging: BTreeSet<MoveId>,
    settling: BTreeSet<MoveId>,
    /// When the bytes admitted so far will have been earned, at the inbound rate.
    earned_at: Time,
}

impl Leader {
    pub(super) fn consider(
        &mut self,
        now: Time,
        base: &mut Base,
        id: MoveId,
        reason: Reason,
        cargo: Cargo,
    ) {
        if let Some(incoming) = base.state.incoming.get(&id) {
            let positions = incoming.positions();
            return base.send_move(id.source, MoveMessage::Staged { id, positions });
        }
        if self.intake.staging.contains(&id) || !is_well_formed(&cargo) {
            return;
        }
        let is_rushed = self.intake.earned_at > now + BURST;
        let is_busy = is_rushed || base.proposals.len() >= BACKLOG_ENTRIES_MAX;
        if is_busy && matches!(reason, Reason::Order | Reason::Homing) {
            // These have nowhere else to go, so the source had best simply offer them again.
            return;
        }
        let (bytes, is_welcome) = match &cargo {
            Cargo::Slots { reserve_bytes } => (*reserve_bytes, true),
            Cargo::Items(parcels) => {
                let bytes = parcels.iter().map(|p| charge_bytes(&p.key, p.value.as_deref())).sum();
                (bytes, !is_busy && bytes > 0 && self.admits(now, reason, parcels))
            }
        };
        if !is_welcome || base.is_draining() {
            probe::hit("cell: an offer was declined");
            return base.send_move(id.source, MoveMessage::Declined { id });
        }
        let room_bytes = room_bytes(base.capacity_bytes(), Some(reason));
        if base.propose_errand(&Command::Stage { id, cargo, room_bytes }, Errand::Stage(id)) {
            let rate = base.map.settings.inbound_bytes_per_second.max(1);
            let cost = Duration::from_micros(bytes.saturating_mul(1_000_000) / rate);
            self.intake.earned_at = self.intake.earned_at.max(now) + cost;
            self.intake.staging.insert(id);
        }
    }
}

impl Intake {
    pub fn staged(&mut self, base: &mut Base, id: MoveId, applied: Applied) {
        self.staging.remove(&id);
        let answer = match applied {
            Applied::Staged(positions) => MoveMessage::Staged { id, positions },
            _ => MoveMessage::Declined { id },
        };
        base.send_move(id.source, answer);
    }

    pub fn settle(&mut self, base: &mut Base, id: MoveId, verdict: Verdict, oldest_open: u64) {
        if base.state.has_settled(id) {
            return base.send_move(id.source, MoveMessage::Settled { id });
        }
        if let Verdict::Slots(directory) = &verdict {
            let belongs = |key: &[u8]| {
                key.len() <= KEY_BYTES_MAX && directory.slots.contains(KeyHash::of(key).slot())
            };
            let is_run = directory.slots.first <= directory.slots.last;
            let can_rise = directory.epoch_floor <= EPOCH_MAX && directory.hands <= u32::MAX / 2;
            if !is_run || !can_rise || !directory.pointers.iter().all(|(key, _)| belongs(key)) {
                return;
            }
        }
        let command = Command::Settle { id, verdict, oldest_open };
        if !self.settling.contains(&id) && base.propose_errand(&command, Errand::Settle(id)) {
            self.settling.insert(id);
        }
    }

    pub fn settled(&mut self, base: &mut Base, id: MoveId) {
        self.settling.remove(&id);
        base.send_move(id.source, MoveMessage::Settled { id });
    }
}

pub(super) fn repoint(base: &mut Base, source: CellId, pointers: Vec<(Bytes, Pointer)>) {
    if pointers.iter().all(|(key, _)| key.len() <= KEY_BYTES_MAX) {
        base.propose_errand(&Command::Repoint { pointers }, Errand::Repoint(source));
    }
}

pub(super) fn repointed(base: &mut Base, source: CellId, applied: Applied) {
    let Applied::Repointed { keys, homes } = applied else { return };
    base.send_move(source, MoveMessage::Repointed { keys });
    if !homes.is_empty() {
        base.send_move(source, MoveMessage::HomesMoved { homes });
    }
}

fn is_well_formed(cargo: &Cargo) -> bool {
    let fits = |parcel: &Parcel| {
        let value_bytes = parcel.value.as_ref().map_or(0, Bytes::len);
        parcel.key.len() <= KEY_BYTES_MAX
            && value_bytes <= VALUE_BYTES_MAX
            && parcel.epoch <= EPOCH_MAX
    };
    match cargo {
        Cargo::Items(parcels) => parcels.iter().all(fits),
        Cargo::Slots { .. } => true,
    }
}
