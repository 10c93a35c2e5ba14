//! Decides which offers this cell stages.
//!
//! However many cells send to it, it takes in only what its ledger accepts and what there is room
//! for, at a bounded rate.
//!
//! These checks only spare the log useless entries. Capacity is enforced when the Stage is applied.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, TokenBucket, probe};
use huddle_commands::HEAD_BYTES_MAX;
use huddle_state::{Header, ItemKey, SlotRole, State, Step, expiry_behind, offered_bytes};
use huddle_wire::commit::UsedTimes;
use huddle_wire::limits::{COLLECTION_BYTES_MAX, FRAME_BYTES_MAX, QUALIFIED_KEY_BYTES_MAX};
use huddle_wire::moves::{MoveMessage, OfferId, OfferedItem, Payload, Size};
use huddle_wire::policy::Reason;
use huddle_wire::{CellId, CellStage};

use super::EPOCH_MAX;
use super::invitations::Invitations;
use crate::log::context::Context;
use crate::log::round::Pace;
use crate::moves::Leader;
use crate::moves::homing::is_bulky;
use crate::moves::outgoing::MOVE_ITEMS_MAX;

/// The inbound rate is a token bucket that holds the bytes of this much time, plus one move.
/// Guessed.
const BURST: Duration = Duration::from_millis(100);
/// Invitations are postponed by this much at a time while the log is backed up. Guessed.
const BACKLOG_WAIT: Duration = Duration::from_millis(2);
/// Staged values are held in memory, and stay there while their source is down. Nothing more is
/// staged beyond this. Derived: eight sources' offers at their limit.
const STAGED_BYTES_MAX: u64 = 64 << 20;

/// One source's share of what any cell admits at once.
pub(in crate::moves) fn share_bytes(context: &Context) -> u64 {
    let rate = context.map.settings.inbound_bytes_per_second;
    let burst_bytes = rate.saturating_mul(BURST.as_millis() as u64) / 1000;
    burst_bytes / context.map.live_cells().count().max(1) as u64
}

/// Whether anything of an offer could be staged now. It spares the log what would only be refused.
fn has_room(context: &Context, room_bytes: u64, size: Size) -> bool {
    let totals = &context.state.totals;
    !context.is_draining()
        && totals.bytes.saturating_add(size.least_bytes) <= room_bytes
        && totals.staged_bytes < STAGED_BYTES_MAX
}

/// Whether these are slots that the cell gave away ahead of their items, and gets back as its drain was cancelled. A short
/// disk must take them: they add records only for keys that are newer than the drain, and free the index entries of the items that are still here.
fn gets_slots_back(context: &Context, source: CellId, payload: &Payload) -> bool {
    let Payload::Slots(handover) = payload else { return false };
    matches!(context.state.slots.role(handover.slots.first), Some(SlotRole::GoneTo(_)))
        && context.state.totals.homing > 0
        && context.stage_of(source) == Some(CellStage::Active)
}

pub(super) fn decline(context: &mut Context, source: CellId, offer: OfferId) {
    probe::hit("cell: an offer was declined");
    context.outbox.send(source, MoveMessage::Declined { offer });
}

/// Answers an offer that comes while the cell is too busy.
fn refuse_while_busy(context: &mut Context, source: CellId, offer: OfferId, reason: Reason) {
    // These items can go to no other cell, or writes wait for them, so they aren't declined: the source will repeat the
    // offer.
    if !matches!(reason, Reason::Order | Reason::Homing | Reason::GiveBack) {
        decline(context, source, offer);
    }
}

#[derive(Debug, Default)]
pub(in crate::moves) struct Admission {
    /// Each admitted offer costs the time that its bytes take at the inbound rate.
    inbound: TokenBucket,
    invitations: Invitations,
}

impl Leader {
    /// How long so many bytes take at the inbound rate.
    fn span_of(&self, now: Time, context: &Context, bytes: u64) -> Duration {
        let rate_max = context.map.settings.inbound_bytes_per_second;
        let rate = self.backpressure.inbound_rate(now, rate_max);
        Duration::from_micros(bytes.min(FRAME_BYTES_MAX as u64) * 1_000_000 / rate)
    }

    /// Takes a source's question whether it may send an offer of `size`.
    pub(in crate::moves) fn consider_ask(
        &mut self,
        now: Time,
        context: &mut Context,
        (source, offer): (CellId, OfferId),
        reason: Reason,
        size: Size,
    ) {
        if self.arrivals.has_admitted(source, offer) {
            return;
        }
        let span = self.span_of(now, context, size.bytes);
        if !has_room(context, self.room_bytes(context, reason), size) || !context.may_grow(now) {
            probe::hit("cell: an ask found no room");
            decline(context, source, offer);
        } else if !self.admission.invitations.join(now, (source, offer), span) {
            refuse_while_busy(context, source, offer, reason);
        }
    }

    pub(in crate::moves) fn consider_offer(
        &mut self,
        now: Time,
        context: &mut Context,
        (source, offer): (CellId, OfferId),
        (reason, rent_per_second): (Reason, f32),
        (mut payload, used): (Payload, UsedTimes),
    ) {
        if self.arrivals.has_admitted(source, offer) || !is_well_formed(&payload) {
            return;
        }
        if self.admission.inbound.debt(now) > BURST || !context.may_add_steps() {
            return refuse_while_busy(context, source, offer, reason);
        }
        let mut sought_bytes = 0;
        if let Payload::Items(offered_items) = &mut payload {
            offered_items.retain(|offered| !is_outdone(context, offered));
            sought_bytes = offered_items.iter().map(super::sought_bytes).sum();
            if sought_bytes > 0 && sought_bytes > self.sought_room_bytes(context) {
                // Neither a drain nor a write must wait for placeholders to expire, so those arrive as tombstones.
                if matches!(reason, Reason::Homing | Reason::GiveBack) {
                    let is_spent = |it: &&mut OfferedItem| {
                        let expiry = it.value.as_deref().and_then(expiry_behind);
                        super::sought_bytes(it) > 0
                            && super::clocks::passed_at(now, context, expiry) <= now
                    };
                    offered_items.iter_mut().filter(is_spent).for_each(|it| it.value = None);
                }
                offered_items.retain(|offered| super::sought_bytes(offered) == 0);
                sought_bytes = 0;
            }
        }
        let (size, pace, is_accepted) = match &payload {
            Payload::Slots(handover) => (Size::of([handover.reserve_bytes]), Pace::Now, true),
            Payload::Items(offered_items) => (
                Size::of(offered_items.iter().map(offered_bytes)),
                Pace::of(reason, rent_per_second),
                !offered_items.is_empty() && self.admits(now, reason, offered_items),
            ),
        };
        let room_bytes = self.room_bytes(context, reason);
        let has_disk = context.may_grow(now) || gets_slots_back(context, source, &payload);
        if let Payload::Slots(handover) = payload
            && is_bulky(context, handover)
            && context.stage_of(source) == Some(CellStage::Draining)
        {
            let lacks_room = !has_room(context, room_bytes, size);
            self.ledger.ask_for_room(now, u64::from(lacks_room) * handover.reserve_bytes);
        }
        if !is_accepted || !has_disk || !has_room(context, room_bytes, size) {
            return decline(context, source, offer);
        }
        if let Some(command) = context.inheritance(now, used) {
            context.add_step(now, Step::Time(command), pace);
        }
        context.add_step(now, Step::Stage { source, offer, payload, room_bytes }, pace);
        self.admission.inbound.spend(now, self.span_of(now, context, size.bytes));
        self.arrivals.staging.insert(
            (source, offer),
            (pace, super::clocks::passed_at(now, context, Some(used.latest())), sought_bytes),
        );
    }
}

impl Admission {
    /// Invites the offers whose turn has come, while there is still time and log to admit them.
    pub fn invite(&mut self, now: Time, context: &mut Context) {
        if context.is_log_busy() {
            self.invitations.postpone(now + BACKLOG_WAIT);
        }
        let debt = self.inbound.debt(now);
        if debt > BURST / 2 {
            self.invitations.postpone(now + (debt - BURST / 2));
        }
        while let Some((source, offer)) = self.invitations.take_due(now) {
            context.outbox.send(source, MoveMessage::Invite { offer });
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.invitations.poll_timeout()
    }
}

/// Whether this cell knows that the item has left its source. The offer is then a late one, or the source has
/// gone back to old disks unseen, and its item must not replace later writes.
fn is_outdone(context: &Context, offered: &OfferedItem) -> bool {
    let key = ItemKey::new(&offered.key);
    let is_home = context.state.slots.is_home(key.hash.slot());
    match State::header(context.replica.table(), key) {
        Some(Header::Owned(_)) => true,
        Some(Header::Pointer(pointer)) => is_home && pointer.epoch >= offered.epoch,
        None => is_home,
    }
}

fn is_well_formed(payload: &Payload) -> bool {
    let fits = |offered: &OfferedItem| {
        let value_bytes = offered.value.as_ref().map_or(0, Bytes::len);
        offered.key.len() <= QUALIFIED_KEY_BYTES_MAX
            && value_bytes <= HEAD_BYTES_MAX + COLLECTION_BYTES_MAX
            && offered.epoch <= EPOCH_MAX
    };
    match payload {
        Payload::Items(offered_items) => {
            offered_items.len() <= MOVE_ITEMS_MAX && offered_items.iter().all(fits)
        }
        Payload::Slots(_) => true,
    }
}
