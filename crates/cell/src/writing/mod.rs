//! Taking a router's writes into the log. They are judged, and answered, when they are applied.
//!
//! A write is admitted, waits for a script's turn (`turns`), waits until its copies are given up
//! (`copies`) and until the log has room (`backlog`), and is proposed. Its keys are then `pending`.
//!
//! Invariant: a write is proposed at most once, and a refusal means that it was not proposed.

mod commits;

use std::collections::VecDeque;

use huddle_base::{Time, WallClock, probe};
use huddle_wire::data::{Edit, Outcome, Refusal, ReplyBody, Write, Writer};
use huddle_wire::keyspace;
use huddle_wire::limits::{REQUEST_KEYS_MAX, WRITE_BYTES_MAX};
use huddle_wire::{KeyHash, RequestId};

use self::commits::refusal_of;
use crate::backlog::{Backlog, Weighed};
use crate::committing::Committing;
use crate::context::Context;
use crate::copies::{Change, Copies};
use crate::leader::Leader;
use crate::pending::Pending;
use crate::proposal::{Purpose, Requester, Writes};
use crate::state::{Command, Phase, Touched};
use crate::turns::{Admitted, Turns};

/// The parts of a cell that a change passes on its way into the log, borrowed for one call.
pub(crate) struct Writing<'a> {
    pub context: &'a mut Context,
    pub turns: &'a mut Turns,
    pub copies: &'a mut Copies,
    pub backlog: &'a mut Backlog,
    pub pending: &'a mut Pending,
    pub leader: Option<&'a mut Leader>,
    pub committing: Option<&'a mut Committing>,
    pub wall_clock: WallClock,
}

impl Writing<'_> {
    pub fn write(&mut self, now: Time, requester: Requester, writes: Vec<Write>) {
        let items: Vec<_> = writes.iter().map(|write| KeyHash::of(&write.key)).collect();
        match self.admit_writes(now, &writes, &items) {
            Ok(()) => self.take_turns(now, Admitted::new(now, requester, writes, items)),
            Err(refusal) => self.context.refuse(requester, refusal),
        }
    }

    /// The same, unless the request is from before this term, whose leader knows no earlier fence.
    pub fn write_in_term(
        &mut self,
        now: Time,
        requester: Requester,
        term: u64,
        writes: Vec<Write>,
    ) {
        if self.context.replica.leads() && term < self.context.replica.term() {
            probe::hit("cell: a write was from an earlier term");
            return self.send_back(requester, &writes);
        }
        self.write(now, requester, writes);
    }

    /// Stops `writer`'s writes up to `through`. Those that are in the log already come before the
    /// empty entry whose outcome is the reply.
    pub fn fence(&mut self, now: Time, requester: Requester, writer: Writer, through: RequestId) {
        if let Err(refusal) = self.admit_writes(now, &[], &[]) {
            return self.context.refuse(requester, refusal);
        }
        if self.leader.as_mut().is_some_and(|leader| leader.fences.add(writer, through)) {
            return self.propose_change(now, Change::Writes(requester, Writes::Edits(Vec::new())));
        }
        let (me, seats) = (self.context.config.me, self.context.replica.seats());
        if let Some(peer) = seats.servers.into_iter().find(|&it| it != me) {
            self.context.replica.transfer_leadership(now, peer);
        }
        self.context.refuse(requester, Refusal::NotLeader);
    }

    fn send_back(&mut self, requester: Requester, writes: &[Write]) {
        self.context.reply(requester, ReplyBody::Write(vec![Outcome::Again; writes.len()]));
    }

    fn admit_writes(
        &mut self,
        now: Time,

        writes: &[Write],
        items: &[KeyHash],
    ) -> Result<(), Refusal> {
        if !is_within_limits(writes) {
            return Err(Refusal::Invalid);
        }
        self.admit(now).and_then(|()| self.admit_items(now, items))
    }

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
            return Err(Refusal::Overloaded);
        }
        items.iter().for_each(|&item| leader.ledger.written(item));
        Ok(())
    }

    /// Sends on the changes that need wait no longer.
    pub fn advance(&mut self, now: Time) {
        for request in self.turns.end_overdue(now) {
            self.take_turns(now, request);
        }
        self.copies.revoke_batch(now, self.context);
        for (items, change) in self.copies.take_changes_to_recheck(now) {
            if let Some(change) = self.copies.recheck(items, change) {
                self.propose_change(now, change);
            }
        }
    }

    /// Proposes the writes for which the log now has room.
    pub fn propose_backlog(&mut self, now: Time) {
        self.backlog.advance(now, self.context);
        // Without a lease they stay here, where their outcome is still certain.
        while self.context.replica.may_read(now)
            && let Some(request) = self.backlog.take_next(self.context)
        {
            self.propose_writes(now, request);
        }
        self.context.replica.set_backed_up(now, self.backlog.is_backed_up());
    }

    /// This replica's time as leader has ended.
    pub fn refuse_waiting(&mut self) {
        self.turns.refuse_waiting(self.context);
        self.copies.refuse_waiting(self.context);
        self.backlog.refuse_waiting(self.context);
    }

    /// Sends writes on toward the log, in order, but for those that must wait for a script's turn.
    fn take_turns(&mut self, now: Time, first: Admitted) {
        let (mut next, mut released) = (Some(first), VecDeque::new());
        while let Some(request) = next.take().or_else(|| released.pop_front()) {
            if let Some(request) = self.turns.enter(now, request, &mut released) {
                let (items, change) = request.into_change();
                self.change_after_revoking(now, items, change);
            }
        }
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
            Change::Release(step, pace) => self.context.add_step(now, step, pace),
        }
    }

    fn propose_writes(&mut self, now: Time, mut request: Weighed) {
        let requester = request.requester;
        let writes = std::mem::replace(&mut request.writes, Writes::Edits(Vec::new()));
        // Judged only here, since a fence may have come while the write waited.
        if let Some((leader, writer)) = self.leader.as_ref().zip(requester.writer)
            && let Writes::Edits(writes) = &writes
            && leader.fences.stops(writer, requester.id)
        {
            probe::hit("cell: a write had been fenced");
            return self.send_back(requester, writes);
        }
        // It may have been admitted before its item was frozen.
        if self.leader.as_ref().is_some_and(|it| it.in_flight.is_any_frozen(now, &request.items)) {
            return self.context.refuse(requester, Refusal::Overloaded);
        }
        // Its results may be large, and could no longer be refused.
        if !request.items.is_empty()
            && self.context.backed_up_routers.contains(&requester.connection)
        {
            probe::hit("cell: a write was refused because its router's replies are backed up");
            return self.context.refuse(requester, Refusal::Overloaded);
        }
        let mut writes = match writes {
            Writes::Edits(writes) => writes,
            Writes::Share(write) => return self.propose_share(now, request, write),
        };
        let (room_bytes, wall_time) = (self.room_bytes(now), self.wall_clock.at(now));
        self.track_new_entries(now);
        let Some(Leader { overtaking, .. }) = self.leader.as_deref_mut() else {
            return self.context.refuse(requester, Refusal::NotLeader);
        };
        writes.iter_mut().for_each(|write| overtaking.judge(write));
        let command = Command::Write { writes, room_bytes, wall_time };
        match self.context.propose_writes(&command, request.work_bytes(), Purpose::Write(requester))
        {
            Ok(position) => self.note_proposed(now, position.index, request),
            Err(error) => self.context.refuse(requester, refusal_of(error)),
        }
    }

    fn note_proposed(&mut self, now: Time, index: u64, request: Weighed) {
        self.context.keys_since_sweep += request.items.len();
        self.backlog.note_proposed(index, request);
        self.track_new_entries(now);
    }

    /// Marks the keys of new entries as pending, after which no copy of them is granted.
    pub fn track_new_entries(&mut self, now: Time) {
        let table = self.context.replica.table();
        let prepare = |index, command: &Command| {
            self.context.fetching.prepare_entry(table, index, command);
            if let Some(leader) = &mut self.leader {
                leader.overtaking.note(index, command);
            }
        };
        for (index, touched) in self.pending.track(&self.context.replica, prepare) {
            if let Touched::Items(items) = touched {
                self.copies.hold_entry(now, self.context, index, items);
            }
        }
    }
}

fn is_within_limits(writes: &[Write]) -> bool {
    let mut total_bytes = 0;
    for write in writes {
        if !keyspace::is_within_limit(&write.key) || !write.edit.is_within_limits() {
            return false;
        }
        // A place names an entry, so it couldn't tell the writes of one apart.
        if writes.len() > 1 && matches!(write.edit, Edit::PlacedSwap(_)) {
            return false;
        }
        total_bytes += write.key.len() + write.edit.size_bytes();
    }
    writes.len() == 1 || (writes.len() <= REQUEST_KEYS_MAX && total_bytes <= WRITE_BYTES_MAX)
}
