//! Ends the holds whose caller sends no mark: the deciding cell gives its own up, and the others ask that one.
//!
//! Invariants: a cell that doesn't decide gives a hold up unasked only after [`HOLD_SPAN`] of unanswered questions. It
//! takes a write only within [`CALLER_SILENCE_MAX`] of a time at which no mark was in any log.

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_state::{FlushCommand, State};
use huddle_wire::CellId;
use huddle_wire::commit::Commit;
use huddle_wire::flush::{CALLER_SILENCE_MAX, FlushId, FlushMessage, HOLD_SPAN};
use huddle_wire::keyspace::Database;
use huddle_wire::moves::MoveMessage;

use crate::log::context::Context;

/// Guessed: a caller's mark has mostly come by then.
const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// Any more are attended to later. Derived: twice what a cell holds.
const HOLDS_MAX: usize = 2048;

#[derive(Default)]
pub(super) struct Holds(BTreeMap<FlushId, Hold>);

struct Hold {
    /// When this leader came upon it.
    since: Time,
    /// When the deciding cell last heard the caller. In another, the latest time at which the flush was undecided.
    heard_at: Option<Time>,
    asked_at: Time,
    /// The questions since then. They are counted, so that a cell which was paused asks too.
    unanswered: u32,
}

impl Hold {
    fn has_silent_caller(&self, now: Time) -> bool {
        now - self.heard_at.unwrap_or(self.since) >= CALLER_SILENCE_MAX
    }
}

impl Holds {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn note(&mut self, now: Time, id: FlushId) -> Option<&mut Hold> {
        let new = Hold { since: now, heard_at: None, asked_at: now, unanswered: 0 };
        (self.0.len() < HOLDS_MAX || self.0.contains_key(&id))
            .then(|| self.0.entry(id).or_insert(new))
    }

    /// A cell that holds already learns nothing from a request, which may be late, unless it decides.
    pub fn hear_caller(&mut self, now: Time, state: &State, id: FlushId) {
        let is_news = state.flushes.deciders().get(&id).is_none_or(|&it| it == state.id)
            || planted::is_on(Bug::TrustLateNewsOfHold);
        if is_news && let Some(hold) = self.note(now, id) {
            (hold.heard_at, hold.unanswered) = (Some(now), 0);
        }
    }

    /// Whether another cell may have marked a flush of the commit's keys long ago. This one would then follow, and
    /// delete what was written long after the flush.
    pub fn may_be_overdue(&self, now: Time, state: &State, commit: &Commit) -> bool {
        state.flushes.deciders().iter().any(|(id, &decider)| {
            let heard_at = self.0.get(id).and_then(|it| it.heard_at);
            decider != state.id
                && heard_at.is_none_or(|at| now - at > CALLER_SILENCE_MAX)
                && commit.keys().any(|key| state.flushes.open[id].covers(Database::of(key)))
                && !planted::is_on(Bug::WriteUnderOldHold)
        })
    }

    /// Gives the entry that the message calls for. `is_in_log` says whether one for this flush is yet to be applied.
    pub fn handle(
        &mut self,
        now: Time,
        context: &mut Context,
        from: CellId,
        (id, message): (FlushId, FlushMessage),
        is_in_log: bool,
    ) -> Option<FlushCommand> {
        let flushes = &context.state.flushes;
        let answer = match message {
            FlushMessage::Ask(_) if flushes.is_marked(id) => FlushMessage::Marked,
            FlushMessage::Ask(_) if flushes.has_lapsed(id) => FlushMessage::Lapsed,
            FlushMessage::Ask(asked_at) => {
                // Its own hold may never come.
                let is_ending = self.note(now, id)?.has_silent_caller(now)
                    || is_in_log && flushes.open.contains_key(&id);
                let is_undecided = context.replica.may_read(now)
                    && (!is_ending || planted::is_on(Bug::UndecidedBesideMark));
                is_undecided.then_some(FlushMessage::Undecided(asked_at))?
            }
            _ if flushes.deciders().get(&id) != Some(&from) => return None,
            FlushMessage::Marked if !planted::is_on(Bug::IgnoreDecidingMark) => {
                return Some(FlushCommand::Mark { id, held_at: flushes.open[&id].held_at });
            }
            FlushMessage::Marked | FlushMessage::Lapsed => return Some(FlushCommand::Lapse(id)),
            FlushMessage::Undecided(asked_at) => {
                // The question may have been an earlier leader's.
                let is_own = |it: &&mut Hold| (it.since..=it.asked_at).contains(&asked_at);
                let hold = self.0.get_mut(&id).filter(is_own)?;
                let at = if planted::is_on(Bug::TrustLateNewsOfHold) { now } else { asked_at };
                (hold.heard_at, hold.unanswered) = (hold.heard_at.max(Some(at)), 0);
                return None;
            }
        };
        context.outbox.send(from, MoveMessage::Flush(id, answer));
        None
    }

    /// Asks the deciding cells, and gives the flushes that are to be given up.
    pub fn advance(&mut self, now: Time, context: &mut Context) -> Vec<FlushId> {
        let (flushes, mut lapsing) = (&context.state.flushes, Vec::new());
        for &id in flushes.open.keys() {
            self.note(now, id);
        }
        self.0.retain(|&id, _| !flushes.is_marked(id) && !flushes.has_lapsed(id));
        for (&id, hold) in &mut self.0 {
            match flushes.deciders().get(&id).filter(|&&it| it != context.state.id) {
                None if hold.has_silent_caller(now) => lapsing.push(id),
                Some(_) if ASK_INTERVAL * hold.unanswered >= HOLD_SPAN => lapsing.push(id),
                Some(&decider) if now - hold.asked_at >= ASK_INTERVAL => {
                    // The link between the two leaders may be broken.
                    if hold.unanswered > 0 {
                        context.outbox.add_detour(decider);
                    }
                    context.outbox.send(decider, MoveMessage::Flush(id, FlushMessage::Ask(now)));
                    (hold.asked_at, hold.unanswered) = (now, hold.unanswered + 1);
                }
                _ => {}
            }
        }
        lapsing
    }
}
