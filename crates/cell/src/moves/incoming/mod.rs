//! The target's side of moves, and the home's.
//!
//! `admission` decides which offers are staged. From its Stage on, a move is this cell's to finish:
//! it asks the source for a Release until it has the decision, and then settles. The offers of all
//! sources share rounds, so a set that comes from 75 cells is staged and adopted in a few entries.
//!
//! Invariant: every message that it sends follows from applied state. So the message stays true
//! after a crash, and a new leader resumes from the state alone.

mod admission;
mod clocks;
mod invitations;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_commands::is_sought_placeholder;
use huddle_state::{PART_KEYS_MAX, Staged, State, Step, expiry_behind, offered_bytes};
use huddle_wire::commit::UsedTimes;
use huddle_wire::limits::QUALIFIED_KEY_BYTES_MAX;
use huddle_wire::moves::{Decision, Handover, MoveMessage, OfferId, OfferedItem, Pointer};
use huddle_wire::{CellId, CellStage, KeyHash, SlotRange};

use super::retry::{Retry, RetryTimer};
use crate::log::context::Context;
use crate::log::round::Pace;
pub(super) use admission::{Admission, share_bytes};

/// No real epoch comes near this. One above it is refused, so that the next can't overflow.
const EPOCH_MAX: u64 = u64::MAX / 2;
/// A rest lasts this many times as long as the part took to come. Derived: that is about half of the part's time,
/// and the rest includes the other half, in which this cell applies it.
const REST_FACTOR: u32 = 3;
/// The longest rest between two parts of a directory. Guessed: dozens of commits take as long.
const REST_MAX: Duration = Duration::from_millis(250);

/// The moves to this cell, from their admission to their Settle.
#[derive(Debug)]
pub(super) struct Arrivals {
    /// Offers whose Stage is on its way through the log, each with its [`sought_bytes`].
    staging: BTreeMap<(CellId, OfferId), (Pace, Time, u64)>,
    /// Moves that are staged, by number.
    staged: BTreeMap<u64, Arrival>,
    /// The offers of those moves.
    staged_offers: BTreeSet<(CellId, OfferId)>,
    retry_timer: RetryTimer,
}

#[derive(Debug)]
struct Arrival {
    source: CellId,
    offer: OfferId,
    pace: Pace,
    /// When to ask for the decision again. None while a part or the Settle is on its way through the log.
    retry: Option<Retry>,
    /// When its `clocks` let it settle, or keep a part. The first word of that says, since other keys go on expiring.
    settles_at: Option<Time>,
    /// When the last rest between two parts ends.
    rested_at: Option<Time>,
}

impl Arrival {
    /// Whether the entry that makes its next keys this cell's own is to be proposed now.
    fn takes_keys(
        &mut self,
        now: Time,
        context: &mut Context,
        used: UsedTimes,
        timer: &mut RetryTimer,
    ) -> bool {
        let at = *self
            .settles_at
            .get_or_insert_with(|| clocks::passed_for_slots_at(now, context, used.latest()));
        if now < at {
            self.retry.insert(Retry::default()).put_off(at);
            timer.fire_by(at);
        } else if context.inherit_with_slots(now, used).is_ok() {
            (self.retry, self.settles_at) = (None, None);
        }
        self.retry.is_none()
    }
}

impl Arrivals {
    pub fn resume(now: Time, state: &State) -> Self {
        let (staging, staged, staged_offers) = Default::default();
        let mut arrivals = Self { staging, staged, staged_offers, retry_timer: RetryTimer::OFF };
        for (&number, incoming) in &state.incoming {
            probe::hit("cell: a new leader resumed a staged move");
            let (source, offer, retry) = (incoming.source, incoming.offer, Some(Retry::default()));
            arrivals.insert(
                number,
                Arrival {
                    source,
                    offer,
                    pace: Pace::Ordered,
                    retry,
                    settles_at: None,
                    rested_at: None,
                },
            );
            arrivals.retry_timer.fire_by(now);
        }
        arrivals
    }

    fn insert(&mut self, number: u64, arrival: Arrival) {
        self.staged_offers.insert((arrival.source, arrival.offer));
        self.staged.insert(number, arrival);
    }

    /// Whether the offer has been admitted already, so that a repeat of it needs no answer.
    fn has_admitted(&self, source: CellId, offer: OfferId) -> bool {
        self.staging.contains_key(&(source, offer)) || self.staged_offers.contains(&(source, offer))
    }

    /// The offer's Stage has been applied. `number` is its move's, unless nothing fitted.
    pub fn staged(
        &mut self,
        now: Time,
        context: &mut Context,
        (source, offer): (CellId, OfferId),
        number: Option<u64>,
    ) {
        let (pace, asks_at, _) =
            self.staging.remove(&(source, offer)).unwrap_or((Pace::Ordered, now, 0));
        let Some(number) = number else { return admission::decline(context, source, offer) };
        let mut retry = Retry::default();
        match now < asks_at {
            true => retry.at = asks_at,
            false => ask_for_release(now, context, number, &mut retry),
        }
        self.retry_timer.fire_by(retry.at);
        self.insert(
            number,
            Arrival { source, offer, pace, retry: Some(retry), settles_at: None, rested_at: None },
        );
    }

    /// Takes a source's decision.
    pub fn settle(
        &mut self,
        now: Time,
        context: &mut Context,
        source: CellId,
        number: u64,
        decision: Decision,
        used: UsedTimes,
    ) {
        let Some(arrival) = self.staged.get_mut(&number) else {
            return confirm_if_settled(context, source, number);
        };
        if arrival.source != source || !is_well_formed(&decision) || arrival.retry.is_none() {
            return;
        }
        if let Decision::SlotsInParts { parts, .. } = decision
            && parts != Some(context.state.parts_kept(number))
        {
            return ask_for_part(context, source, number);
        }
        if arrival.takes_keys(now, context, used, &mut self.retry_timer) {
            context.add_step(now, Step::Settle { number, decision }, arrival.pace);
        }
    }

    /// Takes a part of a directory, if it is the next one.
    pub fn keep_part(
        &mut self,
        now: Time,
        context: &mut Context,
        source: CellId,
        (number, part): (u64, u32),
        pointers: Vec<(Bytes, Pointer)>,
        (epoch_floor, used): (u64, UsedTimes),
    ) {
        let staged = context.state.incoming.get(&number).map(|incoming| &incoming.staged);
        if let Some(&Staged::Slots(Handover { slots, .. })) = staged
            && let Some(arrival) = self.staged.get_mut(&number).filter(|it| it.source == source)
            && pointers.len() <= PART_KEYS_MAX
            && all_belong(slots, &pointers)
            && part == context.state.parts_kept(number)
            && epoch_floor <= EPOCH_MAX
            && arrival.retry.is_some()
            && arrival.takes_keys(now, context, used, &mut self.retry_timer)
        {
            context.add_step(
                now,
                Step::KeepPart { number, part, pointers, epoch_floor },
                Pace::Now,
            );
        }
    }

    /// A part has been applied. The next is asked for after a rest, since a part holds up both
    /// cells. If no answer comes, asking for the decision starts the parts again.
    pub fn part_kept(&mut self, now: Time, number: u64, is_kept: bool) {
        let Some(arrival) = self.staged.get_mut(&number) else { return };
        let retry = arrival.retry.insert(Retry::default());
        if is_kept {
            let rest = arrival
                .rested_at
                .map_or(Duration::ZERO, |at| REST_MAX.min((now - at) * REST_FACTOR));
            retry.put_off(*arrival.rested_at.insert(now + rest));
        } else {
            retry.note_sent(now);
        }
        self.retry_timer.fire_by(retry.at);
    }

    /// The move's Settle has been applied.
    pub fn settled(&mut self, now: Time, context: &mut Context, number: u64) {
        let Some(Arrival { source, offer, pace, .. }) = self.staged.remove(&number) else { return };
        self.staged_offers.remove(&(source, offer));
        context.outbox.confirm(now, source, MoveMessage::Settled { number }, pace);
    }

    /// Asks again for the decisions that have not come.
    pub fn advance(&mut self, now: Time, context: &mut Context) {
        if now < self.retry_timer.at() {
            return;
        }
        // The recovery from a source's loss drops its moves without a Settle.
        for (_, gone) in
            self.staged.extract_if(.., |it, _| !context.state.incoming.contains_key(it))
        {
            self.staged_offers.remove(&(gone.source, gone.offer));
        }
        for (&number, arrival) in &mut self.staged {
            let Some(retry) = arrival.retry.as_mut().filter(|it| it.at <= now) else { continue };
            // A cell is removed only once all that it released has been confirmed. This wasn't.
            if context.stage_of(arrival.source) == Some(CellStage::Removed) {
                probe::hit("cell: a removed cell's offer was dropped");
                arrival.retry = None;
                let step = Step::Settle { number, decision: Decision::CANCELLED };
                context.add_step(now, step, Pace::Ordered);
            } else if arrival.rested_at == Some(retry.at) {
                retry.note_sent(now);
                ask_for_part(context, arrival.source, number);
            } else {
                if !retry.is_put_off {
                    context.outbox.try_next_seat(&context.map, arrival.source, retry.sent);
                }
                if matches!(context.state.incoming[&number].staged, Staged::Slots(_)) {
                    context.outbox.add_detour(arrival.source);
                }
                ask_for_release(now, context, number, retry);
            }
        }
        self.retry_timer.reset(now, self.staged.values().filter_map(|arrival| arrival.retry));
    }

    pub fn poll_timeout(&self) -> Time {
        if self.staged.is_empty() { Time::NEVER } else { self.retry_timer.at() }
    }
}

fn confirm_if_settled(context: &mut Context, source: CellId, number: u64) {
    // A number that this leader has not reached yet is a later leader's to confirm.
    if number <= context.state.totals.moves_staged && !context.state.incoming.contains_key(&number)
    {
        context.outbox.send(source, MoveMessage::Settled { number });
    }
}

/// Items are served as soon as they are released, so placeholders wait for this cell's `clocks` here.
fn ask_for_release(now: Time, context: &mut Context, number: u64, retry: &mut Retry) {
    let values =
        context.state.incoming[&number].offered_items().filter_map(|it| it.value.as_deref());
    let passed_at = |value| clocks::passed_at(now, context, expiry_behind(value));
    if let Some(at) = values.map(passed_at).max().filter(|&at| now < at) {
        retry.at = at;
        return;
    }
    let (request, contents) = context.state.release_request(number);
    context
        .outbox
        .send(context.state.incoming[&number].source, MoveMessage::Staged { request, contents });
    retry.note_sent(now);
}

impl super::Leader {
    /// What the placeholders of missing keys count that are staged, or about to be.
    pub fn arriving_sought_bytes(&self, state: &State) -> u64 {
        let staged = state.incoming.values().flat_map(|it| it.offered_items()).map(sought_bytes);
        staged.chain(self.arrivals.staging.values().map(|&(.., bytes)| bytes)).sum()
    }
}

/// What the item counts, if it is the placeholder of a key that keeps being read.
fn sought_bytes(offered: &OfferedItem) -> u64 {
    u64::from(offered.value.as_deref().is_some_and(is_sought_placeholder)) * offered_bytes(offered)
}

fn ask_for_part(context: &mut Context, source: CellId, number: u64) {
    let part = context.state.parts_kept(number);
    context.outbox.add_detour(source);
    context.outbox.send(source, MoveMessage::WantPart { number, part });
}

fn is_well_formed(decision: &Decision) -> bool {
    let (Decision::Slots(directory) | Decision::SlotsInParts { directory, .. }) = decision else {
        return true;
    };
    let is_run = directory.slots.first <= directory.slots.last;
    let can_rise = directory.epoch_floor <= EPOCH_MAX && directory.handover_count <= u32::MAX / 2;
    is_run && can_rise && all_belong(directory.slots, &directory.pointers)
}

fn all_belong(slots: SlotRange, pointers: &[(Bytes, Pointer)]) -> bool {
    let belongs = |key: &[u8]| {
        key.len() <= QUALIFIED_KEY_BYTES_MAX && slots.contains(KeyHash::of(key).slot())
    };
    pointers.iter().all(|(key, _)| belongs(key))
}

/// Takes a source's Repoint message, which says where items of this home have gone.
pub(super) fn repoint(
    now: Time,
    context: &mut Context,
    source: CellId,
    pointers: Vec<(Bytes, Pointer)>,
) {
    if context.may_add_steps()
        && pointers.iter().all(|(key, _)| key.len() <= QUALIFIED_KEY_BYTES_MAX)
    {
        context.add_step(now, Step::Repoint { source, pointers }, context.cleanup_pace(source));
    }
}
