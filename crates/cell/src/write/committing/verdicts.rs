//! Ends commits without their routers, and forgets old outcomes.
//!
//! A router normally settles its own shares. If it is silent, or its share is in the way of an older
//! commit, the share's cell asks the deciding cell, which cancels the commit if it is still open. And
//! before the deciding cell forgets a verdict, or closes after a drain, it makes sure that each
//! share's cell has had it.
//!
//! A drained cell had passed on all its verdicts. Those of a lost or salvaged one are passed on by every cell that
//! has heard them, before the mend's step `Settle` ends. Only then is a share dropped for want of a verdict.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_replica::ProposeError;
use huddle_state::{Command, CommitCommand, HeardVerdict};
use huddle_wire::commit::shares::{MARK_LIFETIME, ShareId, ShareMessage, Verdict};
use huddle_wire::data::Refusal;
use huddle_wire::moves::MoveMessage;
use huddle_wire::recovery::RecoveryStep;
use huddle_wire::{CellId, CellStage};

use super::Committing;
use crate::log::context::Context;
use crate::log::proposal::{Asker, Purpose};
use crate::write::backlog::Settle;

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
    /// All shares of what this cell has decided by this entry are settled, if that is known since it last tidied.
    settled_through: Option<u64>,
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
        (id, verdict, others): Settle,
        asker: Asker,
    ) -> Result<(), ProposeError> {
        let share = context.state.shares.prepared().get(&id).filter(|_| verdict != Verdict::Abort);
        let work_bytes = share.map_or(0, |share| share.work_bytes());
        if !self.settles.has_room(work_bytes) {
            return self
                .settles
                .wait((id, verdict, others), asker)
                .then_some(())
                .ok_or(ProposeError::Busy);
        }
        let is_kept = verdict != Verdict::Abort && id.commit.decider != context.state.id;
        let command = match is_kept && !others.is_empty() {
            true => CommitCommand::SettleFirst { id, verdict, others },
            false => CommitCommand::Settle { id, verdict },
        };
        context.propose(&Command::Commit(command), Purpose::Commit(asker))?;
        self.settles.note_proposed(context.replica.last_index(), work_bytes);
        self.holders.remove(id);
        if verdict == Verdict::Abort {
            self.holders.note_aborted(id);
            self.gate.note_cancelled();
        }
        Ok(())
    }

    pub fn propose_waiting_settles(&mut self, context: &mut Context) {
        while let Some((settle, asker)) = self.settles.take_next(context.replica.applied()) {
            if self.settle(context, settle, asker).is_err()
                && let Some(requester) = asker.requester()
            {
                context.refuse(requester, Refusal::Overloaded);
            }
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, from: CellId, message: ShareMessage) {
        match message {
            ShareMessage::Ask(id)
                if id.commit.decider == context.state.id && !may_have_forgotten(context) =>
            {
                self.answer(context, from, id);
            }
            ShareMessage::Settle(id, verdict, effect, others)
                if id.commit.decider == from || verdict != Verdict::Abort =>
            {
                let prepared_at = match verdict {
                    Verdict::Commit { prepared_at, .. } => Some(prepared_at),
                    Verdict::Abort => None,
                };
                if self.holders.has(id) || prepared_at > Some(context.replica.applied()) {
                    probe::hit("cell: a share was settled without its router");
                    effect.into_iter().for_each(|it| context.stamps.hear_decision(id.commit, it));
                    let asker = prepared_at.map_or(Asker::Nobody, |_| Asker::Teller(from, id));
                    let _it_is_asked_again = self.settle(context, (id, verdict, others), asker);
                } else if prepared_at.is_some()
                    && !context.state.shares.prepared().contains_key(&id)
                {
                    self.send_again(context, from, ShareMessage::Settled(id));
                }
            }
            ShareMessage::Settled(id) if self.verdicts.settled.len() < VERDICTS_AT_ONCE => {
                self.verdicts.settled.push(id);
            }
            ShareMessage::AskSettled if !context.is_reconciling() => {
                let through = *self.verdicts.settled_through.get_or_insert_with(|| {
                    let first = context.state.outcomes.first_unsettled();
                    first.map_or(context.replica.applied(), |index| index - 1)
                });
                // A cell without outcomes doesn't tidy.
                self.verdicts.settled_through.take_if(|_| self.verdicts.tidy_at.is_none());
                self.send_again(context, from, ShareMessage::SettledThrough(through));
            }
            ShareMessage::SettledThrough(through) => forget_heard(context, from, through),
            _ => {}
        }
    }

    /// Gives `cell` the verdict on its share, once there is one.
    fn answer(&mut self, context: &mut Context, cell: CellId, id: ShareId) {
        let hasty = planted::is_on(Bug::AbortWithoutCancelling).then_some(Verdict::Abort);
        if let Some(verdict) = context.state.outcomes.verdict(id).or(hasty) {
            return self.send_again(context, cell, own_verdict(context, id, verdict));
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
            self.send(context, cell, own_verdict(context, id, verdict));
        }
    }

    pub fn send(&mut self, context: &mut Context, to: CellId, message: ShareMessage) {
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
            if is_gone(context, decider) && are_verdicts_on_their_way(context) {
                continue;
            }
            if is_gone(context, decider) || planted::is_on(Bug::AbortShareOnTimeout) {
                probe::hit("cell: a share's deciding cell was gone");
                let _it_is_tried_again =
                    self.settle(context, (id, Verdict::Abort, Vec::new()), Asker::Nobody);
                continue;
            }
            if asks > 1 {
                context.outbox.try_next_seat(&context.map, decider, asks);
                self.send_again(context, decider, ShareMessage::Ask(id));
            } else {
                self.send(context, decider, ShareMessage::Ask(id));
            }
        }
        let (tidy_at, state) = (&mut self.verdicts.tidy_at, &context.state);
        *tidy_at = (state.outcomes.count() + state.heard_verdicts.count() > 0)
            .then(|| tidy_at.unwrap_or(now));
        if tidy_at.is_some_and(|at| at <= now) {
            self.tidy(now, context);
        }
    }

    fn tidy(&mut self, now: Time, context: &mut Context) {
        let (are_many, is_draining) = (context.state.outcomes.are_many(), context.is_draining());
        let verdicts = &mut self.verdicts;
        let is_urgent = are_many || is_draining || are_verdicts_on_their_way(context);
        let interval = if is_urgent { URGENT_TIDY_INTERVAL } else { TIDY_INTERVAL };
        (verdicts.tidy_at, verdicts.tidyings) = (Some(now + interval), verdicts.tidyings + 1);
        verdicts.settled_through = None;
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
        if context.map.losses.step.is_none() {
            self.ask_about_heard_verdicts(context, through);
        }
    }

    /// Finds out which of those that entries up to `through` have brought are no longer needed.
    fn ask_about_heard_verdicts(&mut self, context: &mut Context, through: u64) {
        let old = context.state.heard_verdicts.iter().filter(|it| it.index <= through);
        for decider in BTreeSet::from_iter(old.map(|it| it.id.decider)) {
            if is_gone(context, decider) {
                forget_heard(context, decider, u64::MAX);
            } else {
                context.outbox.try_next_seat(&context.map, decider, self.verdicts.tidyings);
                self.send_again(context, decider, ShareMessage::AskSettled);
            }
        }
    }

    fn pass_on_verdicts(&mut self, context: &mut Context, through: u64) {
        let mut unsettled = Vec::from_iter(context.state.outcomes.unsettled(through));
        unsettled.extend(context.orphaned_verdicts().flat_map(HeardVerdict::verdicts));
        // Those for a cell that is down must not keep the others from their turn.
        let first = (self.verdicts.tidyings as usize * VERDICTS_AT_ONCE) % unsettled.len().max(1);
        unsettled.rotate_left(first);
        for (share, id, verdict) in unsettled.into_iter().take(VERDICTS_AT_ONCE) {
            if is_gone(context, share.cell) {
                self.handle_message(context, share.cell, ShareMessage::Settled(id));
            } else {
                context.outbox.try_next_seat(&context.map, share.cell, self.verdicts.tidyings);
                let message = match id.commit.decider == context.state.id {
                    true => own_verdict(context, id, verdict),
                    false => ShareMessage::Settle(id, verdict, None, Vec::new()),
                };
                self.send_again(context, share.cell, message);
            }
        }
    }
}

fn own_verdict(context: &Context, id: ShareId, mut verdict: Verdict) -> ShareMessage {
    // The stored outcome gives only a bound.
    if let Verdict::Commit { decided_at, expiry_seen, .. } = &mut verdict {
        *expiry_seen = context.state.expiry_seen_at(*decided_at).min(*expiry_seen);
    }
    let outcome = context.state.outcomes.outcome(context.replica.table(), id.commit);
    let effect = outcome.and_then(|it| context.stamps.effect_of(&it));
    ShareMessage::Settle(id, verdict, effect, context.state.outcomes.others(id))
}

fn forget_heard(context: &mut Context, decider: CellId, through: u64) {
    if context.state.heard_verdicts.decided_by(decider, through).next().is_some() {
        let forget = CommitCommand::ForgetHeard { decider, through };
        let _it_is_asked_again = context.propose_untracked(&Command::Commit(forget));
    }
}

fn are_verdicts_on_their_way(context: &Context) -> bool {
    context.map.losses.step.is_some_and(|step| step <= RecoveryStep::Settle)
}

/// Whether another cell may yet pass on a verdict that this one has lost.
fn may_have_forgotten(context: &Context) -> bool {
    context.is_marked() || context.is_reconciling() && are_verdicts_on_their_way(context)
}

fn is_gone(context: &Context, cell: CellId) -> bool {
    context.state.is_lost(cell) || context.stage_of(cell) == Some(CellStage::Removed)
}
