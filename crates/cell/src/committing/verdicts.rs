//! Ends commits without their routers, and forgets old outcomes.
//!
//! A router normally settles its own shares. If it is silent, or its share is in the way of an older
//! commit, the share's cell asks the deciding cell, which cancels the commit if it is still open. And
//! before the deciding cell forgets a verdict, or closes after a drain, it makes sure that each
//! share's cell has had it.
//!
//! A share whose deciding cell is gone is dropped. A drained cell had passed on all its verdicts. A
//! lost one takes with it those that neither it nor their router had passed on.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_replica::ProposeError;
use huddle_wire::commit::shares::{MARK_LIFETIME, ShareId, ShareMessage, Verdict};
use huddle_wire::data::Refusal;
use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellId, CellStage};

use super::Committing;
use crate::context::Context;
use crate::proposal::{Asker, Purpose};
use crate::state::{Command, CommitCommand};

/// How long an outcome is kept. Derived: a router may begin an attempt at the end of its mark's life.
const KEPT: Duration = MARK_LIFETIME.saturating_mul(2);
/// The same while there are many. Derived: a few of a router's deadlines.
const KEPT_AMONG_MANY: Duration = Duration::from_secs(10);
/// How often old outcomes are looked for. Guessed.
const TIDY_INTERVAL: Duration = Duration::from_secs(5);
/// The same while a drain waits for that, or there are many. Guessed.
const URGENT_TIDY_INTERVAL: Duration = Duration::from_millis(250);
/// The most verdicts that are passed on at one time. Guessed.
const VERDICTS_AT_ONCE: usize = 1024;

#[derive(Default)]
pub(super) struct Verdicts {
    /// The shares whose question is in the log.
    cancelling: BTreeSet<ShareId>,
    /// The shares that their cells have settled, for the next entry.
    settled: Vec<ShareId>,
    /// What had been applied at some times, oldest first.
    marks: VecDeque<(Time, u64)>,
    /// None while there are no outcomes.
    tidy_at: Option<Time>,
    tidyings: u32,
}

impl Verdicts {
    pub fn poll_timeout(&self) -> Time {
        self.tidy_at.unwrap_or(Time::NEVER)
    }
}

impl Committing {
    /// Puts a share's Settle in the log as soon as that has room. Its keys are then free for the next in line.
    pub fn settle(
        &mut self,
        context: &mut Context,
        (id, verdict): (ShareId, Verdict),
        asker: Asker,
    ) -> Result<(), ProposeError> {
        let share = context.state.shares.prepared().get(&id).filter(|_| verdict != Verdict::Abort);
        let work_bytes = share.map_or(0, |share| share.work_bytes());
        if !self.settles.has_room(work_bytes) {
            return self.settles.wait(id, verdict, asker).then_some(()).ok_or(ProposeError::Busy);
        }
        let command = Command::Commit(CommitCommand::Settle { id, verdict });
        context.propose(&command, Purpose::Commit(asker))?;
        self.settles.note_proposed(context.replica.last_index(), work_bytes);
        self.holders.remove(id);
        if verdict == Verdict::Abort {
            self.holders.note_aborted(id);
            self.gate.note_cancelled();
        }
        Ok(())
    }

    pub fn propose_waiting_settles(&mut self, context: &mut Context) {
        while let Some((id, verdict, asker)) = self.settles.take_next(context.replica.applied()) {
            if self.settle(context, (id, verdict), asker).is_err()
                && let Some(requester) = asker.requester()
            {
                context.refuse(requester, Refusal::Overloaded);
            }
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, from: CellId, message: ShareMessage) {
        match message {
            ShareMessage::Ask(id) if id.commit.decider == context.state.id => {
                self.answer(context, from, id);
            }
            ShareMessage::Settle(id, verdict) if id.commit.decider == from => {
                let prepared_at = match verdict {
                    Verdict::Commit { prepared_at, .. } => Some(prepared_at),
                    Verdict::Abort => None,
                };
                if self.holders.has(id) || prepared_at > Some(context.replica.applied()) {
                    probe::hit("cell: a share was settled without its router");
                    let asker = prepared_at.map_or(Asker::Nobody, |_| Asker::Decider(id));
                    let _it_is_asked_again = self.settle(context, (id, verdict), asker);
                } else if prepared_at.is_some()
                    && !context.state.shares.prepared().contains_key(&id)
                {
                    self.send_again(context, from, ShareMessage::Settled(id));
                }
            }
            ShareMessage::Settled(id) if self.verdicts.settled.len() < VERDICTS_AT_ONCE => {
                self.verdicts.settled.push(id);
            }
            _ => {}
        }
    }

    /// Gives `cell` the verdict on its share, once there is one.
    fn answer(&mut self, context: &mut Context, cell: CellId, id: ShareId) {
        let hasty = planted::is_on(Bug::AbortWithoutCancelling).then_some(Verdict::Abort);
        if let Some(verdict) = context.state.outcomes.verdict(id).or(hasty) {
            return self.send_again(context, cell, ShareMessage::Settle(id, verdict));
        }
        let cancel = Command::Commit(CommitCommand::Cancel(id.commit));
        if !self.verdicts.cancelling.contains(&id)
            && context.propose(&cancel, Purpose::Commit(Asker::Cell(cell, id))).is_ok()
        {
            self.verdicts.cancelling.insert(id);
        }
    }

    /// The entry that was to cancel the commit of that cell's share has been applied.
    pub fn cancel_applied(&mut self, context: &mut Context, cell: CellId, id: ShareId) {
        self.verdicts.cancelling.remove(&id);
        if let Some(verdict) = context.state.outcomes.verdict(id) {
            self.send(context, cell, ShareMessage::Settle(id, verdict));
        }
    }

    pub fn send(&mut self, context: &mut Context, to: CellId, mut message: ShareMessage) {
        // The stored outcome gives only a bound.
        if let ShareMessage::Settle(_, Verdict::Commit { decided_at, expiry_seen, .. }) =
            &mut message
        {
            *expiry_seen = context.state.expiry_seen_at(*decided_at).min(*expiry_seen);
        }
        match to == context.state.id {
            true => self.handle_message(context, to, message),
            false => context.outbox.send(to, MoveMessage::Share(message)),
        }
    }

    /// Sends what may have been lost before, and so also by way of the followers: the link between the
    /// two leaders may be broken.
    fn send_again(&mut self, context: &mut Context, to: CellId, message: ShareMessage) {
        if to != context.state.id {
            context.outbox.add_detour(to);
        }
        self.send(context, to, message);
    }

    /// Asks about the shares that have waited long enough, and tidies if it is time to.
    pub fn advance_verdicts(&mut self, now: Time, context: &mut Context) {
        for (id, asks) in self.holders.take_due(now) {
            let decider = id.commit.decider;
            if is_gone(context, decider) || planted::is_on(Bug::AbortShareOnTimeout) {
                probe::hit("cell: a share's deciding cell was gone");
                let _it_is_tried_again = self.settle(context, (id, Verdict::Abort), Asker::Nobody);
                continue;
            }
            if asks > 1 {
                context.outbox.try_next_seat(&context.map, decider, asks);
                self.send_again(context, decider, ShareMessage::Ask(id));
            } else {
                self.send(context, decider, ShareMessage::Ask(id));
            }
        }
        let tidy_at = &mut self.verdicts.tidy_at;
        *tidy_at = (context.state.outcomes.count() > 0).then(|| tidy_at.unwrap_or(now));
        if tidy_at.is_some_and(|at| at <= now) {
            self.tidy(now, context);
        }
    }

    fn tidy(&mut self, now: Time, context: &mut Context) {
        let (are_many, is_draining) = (context.state.outcomes.are_many(), context.is_draining());
        let verdicts = &mut self.verdicts;
        let interval = if are_many || is_draining { URGENT_TIDY_INTERVAL } else { TIDY_INTERVAL };
        (verdicts.tidy_at, verdicts.tidyings) = (Some(now + interval), verdicts.tidyings + 1);
        verdicts.marks.push_back((now, context.replica.applied()));
        while verdicts.marks.get(1).is_some_and(|&(at, _)| now - at >= KEPT) {
            verdicts.marks.pop_front();
        }
        let kept = if are_many { KEPT_AMONG_MANY } else { KEPT };
        let through =
            verdicts.marks.iter().rfind(|&&(at, _)| now - at >= kept).map_or(0, |it| it.1);
        // Whatever the log has no room for is found again next time.
        if !verdicts.settled.is_empty() {
            let confirm = CommitCommand::Confirm(std::mem::take(&mut verdicts.settled));
            _ = context.propose_untracked(&Command::Commit(confirm));
        }
        if context.state.outcomes.forgettable(through).next().is_some() {
            _ = context.propose_untracked(&Command::Commit(CommitCommand::Forget { through }));
        }
        self.pass_on_verdicts(context, if is_draining { u64::MAX } else { through });
    }

    fn pass_on_verdicts(&mut self, context: &mut Context, through: u64) {
        let mut unsettled = Vec::from_iter(context.state.outcomes.unsettled(through));
        // Those for a cell that is down must not keep the others from their turn.
        let first = (self.verdicts.tidyings as usize * VERDICTS_AT_ONCE) % unsettled.len().max(1);
        unsettled.rotate_left(first);
        for (share, id, verdict) in unsettled.into_iter().take(VERDICTS_AT_ONCE) {
            if is_gone(context, share.cell) {
                self.handle_message(context, share.cell, ShareMessage::Settled(id));
            } else {
                context.outbox.try_next_seat(&context.map, share.cell, self.verdicts.tidyings);
                self.send_again(context, share.cell, ShareMessage::Settle(id, verdict));
            }
        }
    }
}

fn is_gone(context: &Context, cell: CellId) -> bool {
    context.state.is_lost(cell) || context.stage_of(cell) == Some(CellStage::Removed)
}
