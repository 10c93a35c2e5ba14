//! A leader's part in flushes: it answers requests, proposes their entries, and ends holds.
//!
//! Nothing here is trusted, and a new leader starts from the state (`state::flushes`).

mod holds;
mod pace;
mod sweep;
mod telling;

use std::collections::BTreeMap;
use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_state::{Command, FlushCommand};
use huddle_wire::CellId;
use huddle_wire::control::Notice;
use huddle_wire::flush::{FlushId, FlushMessage, FlushReply, FlushRequest};
use huddle_wire::keyspace::Database;

use self::holds::Holds;
use self::pace::Pace;
use self::sweep::Sweep;
use self::telling::Telling;
use crate::copies::Copies;
use crate::log::context::Context;
use crate::log::proposal::Requester;

/// Any more are told to ask again. Guessed.
const WAITING_MAX: usize = 1024;
/// So is one that has waited for this long. Derived: well within the second that its caller waits.
const WAIT_MAX: Duration = Duration::from_millis(400);
/// How often it looks again while anything is under way. Guessed.
const INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Flushing {
    waiting: Vec<Waiting>,
    holds: Holds,
    telling: Telling,
    pace: Pace,
    /// Each flush's entry that is yet to be applied.
    proposed: BTreeMap<FlushId, u64>,
    sweep: Option<Sweep>,
    due: Option<Time>,
}

struct Waiting {
    requester: Requester,
    id: FlushId,
    request: FlushRequest,
    until: Time,
}

impl Flushing {
    /// This replica's time as leader has ended.
    pub fn refuse_waiting(self, context: &mut Context) {
        for Waiting { requester, .. } in self.waiting {
            context.notify_not_leader(requester.connection, Some(requester.id));
        }
    }

    pub fn handle(
        &mut self,
        now: Time,
        context: &mut Context,
        requester: Requester,
        (id, request): (FlushId, FlushRequest),
    ) {
        if self.waiting.len() == WAITING_MAX {
            return reply(context, requester, FlushReply::NotYet);
        }
        if let FlushRequest::Hold { .. } = request {
            self.holds.hear_caller(now, id);
        }
        self.waiting.push(Waiting { requester, id, request, until: now + WAIT_MAX });
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        context: &mut Context,
        from: CellId,
        (id, message): (FlushId, FlushMessage),
    ) {
        if message == FlushMessage::Heard {
            self.telling.note_heard(id, from);
        }
        if let Some(command) = self.holds.handle(now, context, from, (id, message)) {
            self.propose(context, id, command);
        }
        self.due = Some(now);
    }

    /// Only a leader may call it.
    pub fn advance(&mut self, now: Time, context: &mut Context, copies: &mut Copies) {
        if self.due.is_none() && !self.is_busy(context) {
            return;
        }
        self.proposed.retain(|_, index| *index > context.replica.applied());
        if !context.state.flushes.deciders().is_empty() {
            self.pace.note_hold(now);
        }
        for id in self.holds.advance(now, context) {
            self.propose(context, id, FlushCommand::Lapse(id));
        }
        for id in self.telling.advance(now, context) {
            self.propose(context, id, FlushCommand::Told(id));
        }
        for waiting @ Waiting { requester, id, until, .. } in std::mem::take(&mut self.waiting) {
            match self.answer(now, context, id, &waiting.request) {
                Some(answer) => reply(context, requester, answer),
                None if now < until => self.waiting.push(waiting),
                None if context.replica.may_read(now) => {
                    reply(context, requester, FlushReply::NotYet);
                }
                None => context.notify_not_leader(requester.connection, Some(requester.id)),
            }
        }
        self.sweep.take_if(|sweep| sweep.has_ended(&context.state));
        self.sweep = self.sweep.take().or_else(|| Sweep::begin(&context.state));
        let hurries = self.sweep.as_mut().is_some_and(|it| it.advance(now, context, copies));
        self.due = self.is_busy(context).then_some(if hurries { now } else { now + INTERVAL });
    }

    fn is_busy(&self, context: &Context) -> bool {
        let flushes = &context.state.flushes;
        !self.waiting.is_empty()
            || !self.holds.is_empty()
            || !flushes.open.is_empty()
            || !flushes.untold().is_empty()
    }

    pub fn poll_timeout(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    /// None if the request must wait. What has been applied is true for good, whoever leads.
    fn answer(
        &mut self,
        now: Time,
        context: &mut Context,
        id: FlushId,
        request: &FlushRequest,
    ) -> Option<FlushReply> {
        use FlushRequest::{Begin, End, Hold, Mark, Release};
        let state = &context.state;
        // A leader that lacks a hold's entry has been deposed, unless a salvage has lost that entry.
        let may_have_forgotten = state.totals.recovery.serial > 0 && context.replica.may_read(now);
        let command = match (request, state.flushes.open.get(&id)) {
            (Begin, _) => return self.pace.admit(now).then_some(FlushReply::Begun),
            (Hold { .. }, _)
                if state.totals.recovery.is_under_way() || context.is_reconciling() =>
            {
                return None;
            }
            (_, None) if state.flushes.is_marked(id) => return Some(FlushReply::Swept),
            (_, None) if state.flushes.has_lapsed(id) => return Some(FlushReply::Lapsed),
            (&Hold { database, decider }, None) => {
                state.flushes.has_room().then_some(FlushCommand::Hold { id, database, decider })?
            }
            (Hold { .. }, Some(flush)) => {
                let staged =
                    state.incoming.values().flat_map(|it| it.offered_items()).map(|it| &it.key);
                let prepared = state
                    .shares
                    .prepared()
                    .values()
                    .filter(|_| !planted::is_on(Bug::HoldBesideShares));
                let mut awaited = staged.chain(prepared.flat_map(|it| it.keys()));
                let held = || FlushReply::Held { held_at: flush.held_at, targets: state.targets() };
                return (!awaited.any(|key| flush.covers(Database::of(key)))).then(held);
            }
            (&Mark { held_at, .. } | &End { held_at }, _)
                if context.replica.applied() < held_at && !may_have_forgotten =>
            {
                return None;
            }
            (Mark { .. } | Release, Some(flush)) if flush.marked_at.is_some() => {
                return Some(FlushReply::Marked);
            }
            (End { .. }, Some(flush)) if flush.marked_at.is_some() => {
                let swept_through = self.sweep.as_ref().and_then(|it| it.swept_through(state));
                return (flush.marked_at <= swept_through).then_some(FlushReply::Swept);
            }
            (&Mark { held_at, ref others }, Some(flush)) if flush.held_at == held_at => {
                match state.flushes.deciders().get(&id) == Some(&state.id) {
                    true => {
                        let others = others.iter().copied().filter(|&it| it != state.id).collect();
                        FlushCommand::Decide { id, held_at, others }
                    }
                    false => FlushCommand::Mark { id, held_at },
                }
            }
            // The deciding cell may have marked it.
            (End { .. }, Some(_)) => return None,
            (Release, _) => FlushCommand::Lapse(id),
            _ => return Some(FlushReply::Forgotten),
        };
        self.propose(context, id, command);
        None
    }

    fn propose(&mut self, context: &mut Context, id: FlushId, command: FlushCommand) {
        if !self.proposed.contains_key(&id)
            && let Ok(entry) = context.propose_untracked(&Command::Flush(command))
        {
            self.proposed.insert(id, entry.index);
        }
    }
}

fn reply(context: &mut Context, Requester { connection, id, .. }: Requester, reply: FlushReply) {
    context.notify(connection, Notice::Flush { id, reply });
}
