//! The way of a change into the log. It is judged, and answered, when it is applied.
//!
//! A share of a commit is admitted, waits until its copies are given up (`copies`), until the log has
//! room (`backlog`) and until its keys are free (`committing`), and is proposed. Its keys are then
//! `pending`. One that depends on the time of day first waits for a peer's (`dating`).
//!
//! Invariant: at most one entry runs a request, and a refusal means that it has had no effect.

pub(crate) mod backlog;
mod commits;
pub(crate) mod committing;
mod dating;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_commands::only_reads;
use huddle_state::{Command, Header, ItemKey, Phase, State};
use huddle_wire::KeyHash;
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::SHARE_KEYS_MAX;
use huddle_wire::data::Refusal;
use huddle_wire::policy::Summary;

use crate::copies::{Change, Copies};
use crate::log::context::Context;
use crate::log::pending::Pending;
use crate::log::proposal::Role;
use crate::moves::Leader;
use crate::write::backlog::{Backlog, Weighed};
use crate::write::committing::Committing;

/// The parts of a cell that a change passes on its way into the log, borrowed for one call.
pub(crate) struct Writing<'a> {
    pub context: &'a mut Context,
    pub copies: &'a mut Copies,
    pub backlog: &'a mut Backlog,
    pub eviction: &'a mut crate::upkeep::eviction::Eviction,
    pub pending: &'a mut Pending,
    pub leader: Option<&'a mut Leader>,
    pub committing: Option<&'a mut Committing>,
}

impl Writing<'_> {
    fn admit(&self, now: Time) -> Result<(), Refusal> {
        self.leader.as_ref().ok_or(Refusal::NotLeader)?;
        // A leader without a lease is probably cut off. Refusing leaves the writer sure of the
        // outcome, where proposing would leave it unknown.
        let is_ready = self.context.state.totals.phase != Phase::Unfounded
            && self.context.replica.may_read(now);
        is_ready.then_some(()).ok_or(Refusal::NotReady)
    }

    fn admit_items(&mut self, now: Time, items: &[KeyHash]) -> Result<(), Refusal> {
        let leader = self.leader.as_mut().ok_or(Refusal::NotLeader)?;
        if leader.in_flight.is_any_frozen(now, items) {
            probe::hit("cell: a write was refused so that a drain could move its item");
            return Err(Refusal::Blocked);
        }
        items.iter().for_each(|&item| leader.ledger.written(item));
        Ok(())
    }

    /// Shows the ledger the items that a share reads. Only their owners can run it, so they pay for moves, not for copies.
    fn observe_reads(&mut self, now: Time, summary: Option<&Summary>, commit: &Commit) {
        let Some((leader, summary)) = self.leader.as_mut().zip(summary) else { return };
        let table = self.context.replica.table();
        let is_here = |&key: &ItemKey<'_>| {
            State::header(table, key).and_then(Header::owned).is_some_and(|it| it.exists)
        };
        let read = commit.steps.iter().take(SHARE_KEYS_MAX).filter(|it| only_reads(it));
        let mut items =
            Vec::from_iter(read.map(|it| ItemKey::new(&it.key)).filter(is_here).map(|it| it.hash));
        items.sort_unstable();
        items.dedup();
        leader.ledger.observe(now, summary, &items);
    }

    /// Sends on the changes that need wait no longer.
    pub fn advance(&mut self, now: Time) {
        for (items, change) in self.copies.take_changes_to_recheck(now, self.context) {
            if let Some(change) = self.copies.recheck(items, change) {
                self.propose_change(now, change);
            }
        }
    }

    /// Proposes the writes for which the log now has room.
    pub fn propose_backlog(&mut self, now: Time) {
        self.advance_undated(now);
        self.backlog.advance(now, self.context);
        self.propose_settles();
        // Without a lease they stay here, where their outcome is still certain.
        while self.context.replica.may_read(now)
            && let Some(request) = self.backlog.take_next(now, self.context)
        {
            self.propose_writes(now, request);
        }
        self.context.replica.set_backed_up(now, self.backlog.is_backed_up());
    }

    /// Proposes the Settles for which the log now has room, and tells the backlog what they take.
    fn propose_settles(&mut self) {
        if let Some(committing) = self.committing.as_deref_mut() {
            committing.propose_waiting_settles(self.context);
            self.backlog.settling_bytes = committing.settles.logged_work_bytes();
        }
    }

    /// This replica's time as leader has ended.
    pub fn refuse_waiting(&mut self) {
        self.copies.stop_leading(self.context);
        self.backlog.undated.refuse_waiting(self.context);
        self.backlog.refuse_waiting(self.context);
    }

    /// Revokes the copies of `items`, and proposes the change to them as soon as none is left.
    pub fn change_after_revoking(&mut self, now: Time, items: Vec<KeyHash>, change: Change) {
        if let Some(change) = self.copies.revoke_for(now, self.context, items, change) {
            self.propose_change(now, change);
        }
    }

    fn propose_change(&mut self, now: Time, change: Change) {
        match change {
            Change::Writes(requester, writes) => {
                if let Some(request) = self.backlog.enter(now, self.context, requester, writes) {
                    self.propose_writes(now, request);
                }
            }
            Change::Release(step, pace, _) if planted::is_on(Bug::GrantBesideRound) => {
                self.context.add_step(now, step, pace)
            }
            Change::Release(step, pace, claim) => {
                self.context.add_release(now, (step, claim), pace)
            }
        }
    }

    fn propose_writes(&mut self, now: Time, request: Weighed) {
        let requester = request.requester;
        // It may have been admitted before its item was frozen.
        if self.leader.as_ref().is_some_and(|it| it.in_flight.is_any_frozen(now, &request.items)) {
            return self.context.refuse(requester, Refusal::Blocked);
        }
        // A mark may come at any later time, and would delete what is confirmed now. A share that has others is
        // turned down when it is applied, which ends those too.
        let is_lone =
            matches!(&request.write.role, Role::Decide { prepared, .. } if prepared.is_empty());
        if is_lone
            && self.context.state.flushes.hold_keys_of(&request.write.share.commit)
            && !planted::is_on(Bug::WriteUnderOldHold)
        {
            return self.context.refuse(requester, Refusal::Blocked);
        }
        // Its results may be large, and could no longer be refused.
        if self.context.backed_up_routers.contains(&requester.connection) {
            probe::hit("cell: a write was refused because its router's replies are backed up");
            return self.context.refuse(requester, Refusal::Blocked);
        }
        self.propose_share(now, request);
    }

    /// Marks the keys of new entries as pending, after which no copy of them is granted.
    pub fn track_new_entries(&mut self) {
        let table = self.context.replica.table();
        let prepare =
            |index, command: &Command| self.context.fetching.prepare_entry(table, index, command);
        self.pending.track(&self.context.replica, &self.context.state, prepare);
        self.context.floor = self.pending.floor(&self.context.state);
    }
}
