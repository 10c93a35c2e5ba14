//! Decides which offers this cell stages.
//!
//! However many cells aim at it, it takes in only what its ledger accepts and what there is room
//! for, at a bounded rate.

use std::time::Duration;

use bytes::Bytes;
use huddle_placement::room_bytes;
use huddle_wire::limits::{FRAME_BYTES_MAX, QUALIFIED_KEY_BYTES_MAX, VALUE_BYTES_MAX};
use huddle_wire::moves::{Cargo, MoveMessage, OfferId, Parcel, Size};
use huddle_wire::policy::Reason;
use huddle_wire::{CellId, Time, probe};

use super::EPOCH_MAX;
use super::invitations::Invitations;
use crate::base::Base;
use crate::item::HEAD_BYTES_MAX;
use crate::leader::Leader;
use crate::leader::outgoing::MOVE_ITEMS_MAX;
use crate::round::Pace;
use crate::state::{Step, parcel_bytes};

/// The inbound rate may be passed by this much of it at once, and by one move. Guessed.
const BURST: Duration = Duration::from_millis(100);
/// Invitations are put off by this much at a time while the log is backed up. Guessed.
const BACKLOG_WAIT: Duration = Duration::from_millis(2);
/// Staged values are held in memory, and stay there while their source is down. Nothing more is
/// staged beyond this. Derived: eight sources' offers at their limit.
const STAGED_BYTES_MAX: u64 = 64 << 20;

/// One source's share of what any cell admits at once.
pub(in crate::leader) fn share_bytes(base: &Base) -> u64 {
    let rate = base.map.settings.inbound_bytes_per_second;
    let burst_bytes = rate.saturating_mul(BURST.as_millis() as u64) / 1000;
    burst_bytes / base.map.live_cells().count().max(1) as u64
}

/// Whether anything of an offer could be staged now. It spares the log what would only be refused.
fn has_room(base: &Base, reason: Reason, size: Size) -> bool {
    let (totals, room_bytes) =
        (&base.state.totals, room_bytes(base.capacity_bytes(), Some(reason)));
    !base.is_draining()
        && totals.bytes.saturating_add(size.least_bytes) <= room_bytes
        && totals.staged_bytes < STAGED_BYTES_MAX
}

pub(super) fn decline(base: &mut Base, source: CellId, offer: OfferId) {
    probe::hit("cell: an offer was declined");
    base.mail.send(source, MoveMessage::Declined { offer });
}

/// Answers an offer that comes while the cell is too busy.
fn turn_away(base: &mut Base, source: CellId, offer: OfferId, reason: Reason) {
    // These have nowhere else to go, so the source had best simply try again.
    if !matches!(reason, Reason::Order | Reason::Homing) {
        decline(base, source, offer);
    }
}

#[derive(Debug, Default)]
pub(in crate::leader) struct Admission {
    /// When the bytes admitted so far will have been earned, at the inbound rate.
    earned_at: Time,
    invitations: Invitations,
}

impl Leader {
    /// How long so many bytes take at the inbound rate.
    fn span_of(&self, now: Time, base: &Base, bytes: u64) -> Duration {
        let rate_max = base.map.settings.inbound_bytes_per_second;
        let rate = self.crowding.inbound_rate(now, rate_max, base.load);
        Duration::from_micros(bytes.min(FRAME_BYTES_MAX as u64) * 1_000_000 / rate)
    }

    /// Takes a source's question whether it may send an offer of `size`.
    pub(in crate::leader) fn consider_ask(
        &mut self,
        now: Time,
        base: &mut Base,
        (source, offer): (CellId, OfferId),
        reason: Reason,
        size: Size,
    ) {
        if self.arrivals.has_admitted(source, offer) {
            return;
        }
        let span = self.span_of(now, base, size.bytes);
        if !has_room(base, reason, size) {
            probe::hit("cell: an ask found no room");
            decline(base, source, offer);
        } else if !self.admission.invitations.join(now, (source, offer), span) {
            turn_away(base, source, offer, reason);
        }
    }

    pub(in crate::leader) fn consider_offer(
        &mut self,
        now: Time,
        base: &mut Base,
        (source, offer): (CellId, OfferId),
        (reason, rent_per_second): (Reason, f32),
        cargo: Cargo,
    ) {
        if self.arrivals.has_admitted(source, offer) || !is_well_formed(&cargo) {
            return;
        }
        if self.admission.earned_at > now + BURST || !base.may_add_steps() {
            return turn_away(base, source, offer, reason);
        }
        let (size, pace, is_welcome) = match &cargo {
            Cargo::Slots(handover) => (Size::of([handover.reserve_bytes]), Pace::Now, true),
            Cargo::Items(parcels) => (
                Size::of(parcels.iter().map(parcel_bytes)),
                Pace::of(reason, rent_per_second),
                !parcels.is_empty() && self.admits(now, reason, parcels),
            ),
        };
        if !is_welcome || !has_room(base, reason, size) {
            return decline(base, source, offer);
        }
        let room_bytes = room_bytes(base.capacity_bytes(), Some(reason));
        base.add_step(now, Step::Stage { source, offer, cargo, room_bytes }, pace);
        self.admission.earned_at =
            self.admission.earned_at.max(now) + self.span_of(now, base, size.bytes);
        self.arrivals.staging.insert((source, offer), pace);
    }
}

impl Admission {
    /// Invites the offers whose turn has come, while there is still time and log to admit them.
    pub fn invite(&mut self, now: Time, base: &mut Base) {
        if base.is_log_busy() {
            self.invitations.put_off(now + BACKLOG_WAIT);
        }
        if self.earned_at > now + BURST / 2 {
            self.invitations.put_off(now + (self.earned_at - now - BURST / 2));
        }
        while let Some((source, offer)) = self.invitations.take_due(now) {
            base.mail.send(source, MoveMessage::Invite { offer });
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.invitations.poll_timeout()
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
        Cargo::Items(parcels) => parcels.len() <= MOVE_ITEMS_MAX && parcels.iter().all(fits),
        Cargo::Slots(_) => true,
    }
}
