//! Finishes the moves that have released something: the target confirms, the homes confirm, and
//! then the move is closed.
//!
//! Queries gain nothing from any of this, so it is done for all moves at once, at a slow tick. It
//! is never given up while the target exists, and a new leader resumes it from the state alone.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_state::{Outgoing, State, Step};
use huddle_wire::{CellStage, MoveId};

use super::releases::send_decision;
use super::repoint::Repointing;
use crate::log::context::Context;
use crate::log::proposal::Requester;
use crate::log::round::Pace;
use crate::moves::retry::Retry;

/// Guessed. A longer tick puts more items in each frame to a home, and keeps more moves open.
const TICK: Duration = Duration::from_millis(500);
/// A drain ends only when its moves have closed, so a draining cell doesn't wait as long. Guessed.
const DRAINING_TICK: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(in crate::moves) struct Closing {
    /// Moves that the target has not confirmed, each with the operator who waits for it.
    unsettled: BTreeMap<MoveId, (Retry, Option<Requester>)>,
    pub repointing: Repointing,
    tick_at: Time,
    orders_settled: Vec<Requester>,
}

impl Closing {
    pub fn resume(state: &State) -> Self {
        let unsettled = state.outgoing.keys().map(|&id| {
            probe::hit("cell: a new leader resumed a move");
            (id, (Retry::default(), None))
        });
        Self { unsettled: unsettled.collect(), ..Self::default() }
    }

    /// The decision of a move has just been sent for the first time.
    pub(super) fn add(
        &mut self,
        now: Time,
        context: &Context,
        id: MoveId,
        order: Option<Requester>,
    ) {
        let mut retry = Retry::default();
        note_sent(now, context, id, &mut retry);
        if self.poll_timeout() == Time::NEVER {
            self.tick_at = now + tick(context);
        }
        self.unsettled.insert(id, (retry, order));
    }

    /// The target has confirmed the decision.
    pub fn settled(&mut self, now: Time, context: &mut Context, id: MoveId) {
        // It may be confirming a later leader's cancellation.
        if context.state.doubts.releases.contains_key(&id) {
            return;
        }
        let Some((_, order)) = self.unsettled.remove(&id) else { return };
        self.orders_settled.extend(order);
        if context.state.outgoing[&id].is_handover() {
            // The next handover waits for this one to close.
            context.add_step(now, Step::Close(vec![id]), Pace::Now);
        } else {
            self.repointing.add(&context.state, id);
        }
    }

    /// For each ordered move that has ended since the last call, the operator who waits for it.
    pub fn take_orders_settled(&mut self) -> Vec<Requester> {
        std::mem::take(&mut self.orders_settled)
    }

    pub fn advance(&mut self, now: Time, context: &mut Context) {
        if now < self.poll_timeout() {
            return;
        }
        self.tick_at = now + tick(context);
        self.repeat_decisions(now, context);
        self.repointing.send(now, context);
        let finished = self.repointing.take_finished();
        if !finished.is_empty() {
            context.add_step(now, Step::Close(finished), context.cleanup_pace(context.state.id));
        }
    }

    fn repeat_decisions(&mut self, now: Time, context: &mut Context) {
        let mut without_target = Vec::new();
        for (&id, (retry, _)) in self.unsettled.iter_mut().filter(|(_, it)| it.0.at <= now) {
            // A cell is removed only once it has sealed itself with nothing staged.
            if context.stage_of(id.target) == Some(CellStage::Removed) {
                without_target.push(id);
                note_sent(now, context, id, retry);
                continue;
            }
            context.outbox.try_next_seat(&context.map, id.target, retry.sent);
            if context.state.outgoing[&id].is_handover() {
                context.outbox.add_detour(id.target);
            }
            send_decision(context, id, context.state.outgoing[&id].decision.clone());
            note_sent(now, context, id, retry);
        }
        without_target.into_iter().for_each(|id| self.settled(now, context, id));
    }

    pub fn poll_timeout(&self) -> Time {
        let is_idle = self.unsettled.is_empty() && self.repointing.is_idle();
        if is_idle { Time::NEVER } else { self.tick_at }
    }
}

/// A handover's slots have no home until its decision has arrived.
fn note_sent(now: Time, context: &Context, id: MoveId, retry: &mut Retry) {
    if context.state.outgoing.get(&id).is_some_and(Outgoing::is_handover) {
        retry.note_sent(now);
    } else {
        retry.note_sent_lazily(now);
    }
}

fn tick(context: &Context) -> Duration {
    if context.is_draining() { DRAINING_TICK } else { TICK }
}
