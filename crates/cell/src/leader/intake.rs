//! Answers other cells' moves, as their target or as their items' home.
//!
//! The target admits: however many cells aim at it, it takes in only what its ledger accepts, at
//! a bounded rate. It answers from applied state only, so what it says survives its crash.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use huddle_placement::room_bytes;
use huddle_wire::limits::{FRAME_BYTES_MAX, QUALIFIED_KEY_BYTES_MAX, VALUE_BYTES_MAX};
use huddle_wire::moves::{Cargo, MoveMessage, Parcel, Pointer, Size, Verdict};
use huddle_wire::policy::Reason;
use huddle_wire::{CellId, KeyHash, MoveId, Time, probe};

use super::invitations::Invitations;
use super::{BACKLOG_ENTRIES_MAX, Leader};
use crate::base::Base;
use crate::item::HEAD_BYTES_MAX;
use crate::purpose::Errand;
use crate::state::{Applied, Step, charge_bytes};

/// No real epoch comes near this. One above it is refused, so that the next can't overflow.
const EPOCH_MAX: u64 = u64::MAX / 2;

/// The inbound rate may be passed by this much of it at once, and by one move.
const BURST: Duration = Duration::from_millis(100);
/// Invitations are put off by this much at a time while the log is backed up.
const BACKLOG_WAIT: Duration = Duration::from_millis(2);

/// One source's share of what any cell admits at once.
pub(super) fn share_bytes(base: &Base) -> u64 {
    let rate = base.map.settings.inbound_bytes_per_second;
    let burst_bytes = rate.saturating_mul(BURST.as_millis() as u64) / 1000;
    burst_bytes / base.map.live_cells().count().max(1) as u64
}

/// How long so many bytes take at the inbound rate.
fn span_of(base: &Base, bytes: u64) -> Duration {
    let rate = base.map.settings.inbound_bytes_per_second.max(1);
    Duration::from_micros(bytes.min(FRAME_BYTES_MAX as u64) * 1_000_000 / rate)
}

/// Whether anything of a move could be staged now. It spares the log what would only be refused.
fn has_room(base: &Base, reason: Reason, size: Size) -> bool {
    let room_bytes = room_bytes(base.capacity_bytes(), Some(reason));
    !base.is_draining() && base.state.totals.bytes.saturating_add(size.least_bytes) <= room_bytes
}

fn decline(base: &mut Base, id: MoveId) {
    probe::hit("cell: an offer was declined");
    base.send_move(id.source, MoveMessage::Declined { id });
}

#[derive(Debug, Default)]
pub(super) struct Intake {
    /// Moves with a Stage in the log, and with a Settle. A repeated message adds no second one.
    staging: BTreeSet<MoveId>,
    settling: BTreeSet<MoveId>,
    /// When the bytes admitted so far will have been earned, at the inbound rate.
    earned_at: Time,
    invitations: Invitations,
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
        if self.intake.answer_repeat(base, id) || !is_well_formed(&cargo) {
            return;
        }
        let size = match &cargo {
            Cargo::Slots { reserve_bytes } => Size::of([*reserve_bytes]),
            Cargo::Items(parcels) => {
                Size::of(parcels.iter().map(|it| charge_bytes(&it.key, it.value.as_deref())))
            }
        };
        if self.intake.earned_at > now + BURST || base.proposals.len() >= BACKLOG_ENTRIES_MAX {
            return turn_away(base, id, reason);
        }
        let is_welcome = match &cargo {
            Cargo::Slots { .. } => true,
            Cargo::Items(parcels) => size.bytes > 0 && self.admits(now, reason, parcels),
        };
        if !is_welcome || !has_room(base, reason, size) {
            return decline(base, id);
        }
        let room_bytes = room_bytes(base.capacity_bytes(), Some(reason));
        if base.add_step(Step::Stage { id, cargo, room_bytes }, Errand::Stage(id)) {
            self.intake.earned_at = self.intake.earned_at.max(now) + span_of(base, size.bytes);
            self.intake.staging.insert(id);
        }
    }
}

/// Answers a move that comes while the cell is too busy.
fn turn_away(base: &mut Base, id: MoveId, reason: Reason) {
    // These have nowhere else to go, so the source had best simply try again.
    if !matches!(reason, Reason::Order | Reason::Homing) {
        decline(base, id);
    }
}

impl Intake {
    pub fn ask(&mut self, now: Time, base: &mut Base, id: MoveId, reason: Reason, size: Size) {
        if self.answer_repeat(base, id) {
            return;
        }
        if !has_room(base, reason, size) {
            probe::hit("cell: an ask found no room");
            decline(base, id);
        } else if !self.invitations.join(now, id, span_of(base, size.bytes)) {
            turn_away(base, id, reason);
        }
    }

    /// Invites the offers whose turn has come, while there is still time and log to admit them.
    pub fn invite(&mut self, now: Time, base: &mut Base) {
        if base.proposals.len() >= BACKLOG_ENTRIES_MAX / 2 {
            self.invitations.put_off(now + BACKLOG_WAIT);
        }
        if self.earned_at > now + BURST / 2 {
            self.invitations.put_off(now + (self.earned_at - now - BURST / 2));
        }
        while let Some(id) = self.invitations.take_due(now) {
            base.send_move(id.source, MoveMessage::Invite { id });
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.invitations.poll_timeout()
    }

    /// Says whether the move has been taken in already, and if it is staged, tells its source again.
    fn answer_repeat(&self, base: &mut Base, id: MoveId) -> bool {
        let Some(incoming) = base.state.incoming.get(&id) else {
            return self.staging.contains(&id);
        };
        let positions = incoming.positions();
        base.send_move(id.source, MoveMessage::Staged { id, positions });
        true
    }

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
                key.len() <= QUALIFIED_KEY_BYTES_MAX
                    && directory.slots.contains(KeyHash::of(key).slot())
            };
            let is_run = directory.slots.first <= directory.slots.last;
            let can_rise = directory.epoch_floor <= EPOCH_MAX && directory.hands <= u32::MAX / 2;
            if !is_run || !can_rise || !directory.pointers.iter().all(|(key, _)| belongs(key)) {
                return;
            }
        }
        let command = Step::Settle { id, verdict, oldest_open };
        if !self.settling.contains(&id) && base.add_step(command, Errand::Settle(id)) {
            self.settling.insert(id);
        }
    }

    pub fn settled(&mut self, base: &mut Base, id: MoveId) {
        self.settling.remove(&id);
        base.mail.send_lazily(base.now, id.source, MoveMessage::Settled { id });
    }
}

pub(super) fn repoint(base: &mut Base, source: CellId, pointers: Vec<(Bytes, Pointer)>) {
    if pointers.iter().all(|(key, _)| key.len() <= QUALIFIED_KEY_BYTES_MAX) {
        base.add_step(Step::Repoint { pointers }, Errand::Repoint(source));
    }
}

pub(super) fn repointed(base: &mut Base, source: CellId, applied: Applied) {
    let Applied::Repointed { keys, homes } = applied else { return };
    base.mail.send_lazily(base.now, source, MoveMessage::Repointed { keys });
    if !homes.is_empty() {
        base.send_move(source, MoveMessage::HomesMoved { homes });
    }
}

fn is_well_formed(cargo: &Cargo) -> bool {
    let fits = |parcel: &Parcel| {
        let value_bytes = parcel.value.as_ref().map_or(0, Bytes::len);
        parcel.key.len() <= QUALIFIED_KEY_BYTES_MAX
            && value_bytes <= HEAD_BYTES_MAX + VALUE_BYTES_MAX
            && parcel.epoch <= EPOCH_MAX
    };
    match cargo {
        Cargo::Items(parcels) => parcels.iter().all(fits),
        Cargo::Slots { .. } => true,
    }
}
