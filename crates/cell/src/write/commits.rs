//! Taking a router's requests for a commit into the log, and answering them once they are applied.
//!
//! A share goes the way of any change, and at its end must pass the gate (`committing`). If it has
//! had to wait there, it goes that way again. What only ends a commit waits for no write, since it
//! frees keys.

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_commands::is_blind;
use huddle_placement::room_bytes;
use huddle_replica::ProposeError;
use huddle_state::{Absences, Command, CommitCommand, Notice, Setting, Sharing, distinct_keys};
use huddle_wire::commit::COMMIT_KEYS_MAX;
use huddle_wire::commit::shares::{
    CommitRequest, Manner, Outcome, Reservation, Room, SHARE_KEYS_MAX, Share, ShareMessage,
};
use huddle_wire::data::Refusal;
use huddle_wire::snapshot::UNHEARD_LEAD_MILLIS;
use huddle_wire::{CellId, KeyHash, keyspace};

use super::Writing;
use crate::copies::Change;
use crate::log::proposal::{Asker, Purpose, Requester, Role, ShareWrite};
use crate::write::backlog::Weighed;
use crate::write::committing::{LockRequest, Wish, pooled, reply, reply_from_log};

impl Writing<'_> {
    pub fn commit(&mut self, now: Time, requester: Requester, request: CommitRequest) {
        if let Err(refusal) = self.admit(now).and_then(|()| self.take(now, requester, request)) {
            self.context.refuse(requester, refusal);
        }
    }

    fn take(
        &mut self,
        now: Time,
        requester: Requester,
        request: CommitRequest,
    ) -> Result<(), Refusal> {
        let (context, asker) = (&mut *self.context, Asker::Router(requester));
        let committing = self.committing.as_deref_mut().ok_or(Refusal::NotLeader)?;
        committing.holders.hear(now, requester.connection);
        // What has been applied is true for good, whoever leads.
        let known = match &request {
            CommitRequest::Mark => Some(Outcome::Noted),
            CommitRequest::Decide { id, .. } | CommitRequest::Cancel(id)
                if id.decider != context.state.id =>
            {
                return Err(Refusal::Invalid);
            }
            CommitRequest::Decide { .. } if planted::is_on(Bug::RepeatUnknownWrite) => None,
            CommitRequest::Decide { id, .. } | CommitRequest::Cancel(id) => {
                match context.state.outcomes.outcome(context.replica.table(), *id) {
                    Some(Outcome::Full { .. }) if id.since < context.cramped_through => {
                        Some(Outcome::Busy)
                    }
                    outcome => outcome,
                }
            }
            _ => None,
        };
        match (known, request) {
            (Some(outcome), _) => reply(now, context, requester, outcome),
            (_, CommitRequest::Decide { id, share, prepared, expiry_seen, manner, summary })
                if prepared.len() <= COMMIT_KEYS_MAX =>
            {
                self.observe_reads(now, summary.as_deref(), &share.commit);
                let role = Role::Decide { id, prepared, expiry_seen };
                self.admit_share(now, requester, ShareWrite::new(role, share, manner))?;
            }
            (_, CommitRequest::Prepare { id, share, patience, is_pooled, manner, summary }) => {
                let mut sharing = sharing(id.commit.decider, &share);
                if is_pooled {
                    sharing =
                        pooled(&context.state, context.replica.table(), &share.commit, sharing);
                }
                self.observe_reads(now, summary.as_deref(), &share.commit);
                let role = Role::Prepare { id, sharing, patience };
                self.admit_share(now, requester, ShareWrite::new(role, share, manner))?;
            }
            (_, CommitRequest::Settle { id, verdict, others, effect })
                if others.len() <= COMMIT_KEYS_MAX =>
            {
                if let Some(effect) = effect {
                    context.stamps.hear_decision(id.commit, effect);
                }
                committing.settle(context, (id, verdict, others), asker).map_err(refusal_of)?;
                self.propose_settles();
            }
            (_, CommitRequest::Reserve(reservation))
                if reservation.shares.is_sorted_by(|left, right| left.number < right.number) =>
            {
                self.reserve(now, requester, reservation)?;
            }
            (_, CommitRequest::Cancel(id)) => {
                let command = Command::Commit(CommitCommand::Cancel(id));
                context.propose(&command, Purpose::Commit(asker)).map_err(refusal_of)?;
            }
            (_, CommitRequest::Lock { keys, rank, hold, is_bare, is_shared })
                if keys.len() <= SHARE_KEYS_MAX
                    && keys.iter().all(|it| keyspace::is_within_limit(&it.0)) =>
            {
                context.rank_clock = context.rank_clock.max(rank.clock);
                if hold.is_zero() {
                    committing.holders.end_turn(rank);
                    if context.read_locks.end(now, Some(rank)) {
                        committing.gate.note_cancelled();
                    }
                }
                self.lock(now, requester, LockRequest { keys, rank, hold, is_bare, is_shared });
            }
            _ => return Err(Refusal::Invalid),
        }
        Ok(())
    }

    fn room_bytes(&mut self, now: Time) -> u64 {
        if self.context.may_grow(now) { room_bytes(self.context.capacity_bytes(), None) } else { 0 }
    }

    /// Whether moves will bring the cell down to the fill at which a write fits.
    fn will_have_room(&mut self, now: Time, level_bytes: Option<u64>) -> bool {
        (self.leader.as_deref_mut().zip(level_bytes))
            .is_some_and(|(leader, bytes)| leader.make_room_for_write(now, self.context, bytes))
    }

    fn reserve(
        &mut self,
        now: Time,
        requester: Requester,
        asked: Reservation,
    ) -> Result<(), Refusal> {
        let room_bytes = self.room_bytes(now);
        let committing = self.committing.as_deref_mut().ok_or(Refusal::NotLeader)?;
        if let Some(mut room) = committing.find_room(now, &self.context.state, &asked, room_bytes) {
            if let Room::Never { .. } = room
                && let Some(pool) = self.context.state.pool(asked.id, &asked.shares)
                && self.will_have_room(now, room_bytes.checked_sub(pool.needed_bytes()))
            {
                room = Room::Lost;
            }
            reply(now, self.context, requester, Outcome::Room(room));
            return Ok(());
        }
        let Reservation { id, shares, .. } = asked;
        let command = Command::Commit(CommitCommand::Reserve { id, shares, room_bytes });
        let purpose = Purpose::Commit(Asker::Router(requester));
        self.context.propose(&command, purpose).map_err(refusal_of)
    }

    fn admit_share(
        &mut self,
        now: Time,
        requester: Requester,
        write: ShareWrite,
    ) -> Result<(), Refusal> {
        let Share { commit, proofs, times } = &write.share;
        let is_one_key = || commit.keys().all(|key| key == commit.key(0));
        if commit.is_empty() && times.is_none()
            || !commit.keys().all(|key| keyspace::is_within_limit(key))
            || commit.len().max(proofs.len()) > SHARE_KEYS_MAX && !is_one_key()
        {
            return Err(Refusal::Invalid);
        }
        self.context.rank_clock = self.context.rank_clock.max(write.rank().own_clock());
        let items = write.items();
        self.admit_items(now, &items)?;
        self.change_after_revoking(now, items, Change::Writes(requester, write));
        Ok(())
    }

    fn lock(&mut self, now: Time, requester: Requester, lock: LockRequest) {
        let Some(committing) = self.committing.as_deref_mut() else { return };
        if self.context.backed_up_routers.contains(&requester.connection) {
            return self.context.refuse(requester, Refusal::Blocked);
        }
        let wish = (requester, Wish::Lock(lock));
        if let Some(Wish::Lock(lock)) =
            committing.gate.enter(now, self.context, &committing.holders, wish)
        {
            let last_change =
                |(key, _): &(bytes::Bytes, _)| match self.context.state.shares.locks().has(key) {
                    true => Some(self.context.replica.last_index()),
                    false => self.pending.index_for(KeyHash::of(key)),
                };
            let index = lock.keys.iter().filter_map(last_change).max().unwrap_or(0);
            committing.grant(now, self.context, (requester, lock), index);
        }
    }

    /// The share has nothing left to wait for but the gate.
    pub(super) fn propose_share(&mut self, now: Time, request: Weighed) {
        let Weighed { requester, write, items, work } = request;
        let spans_keys = write.manner.spans_keys;
        let lead_millis_min = if spans_keys { UNHEARD_LEAD_MILLIS } else { 0 };
        let mut setting = Setting {
            allowance_bytes: Some(work.allowance_bytes()),
            room_bytes: self.room_bytes(now),
            wall_time: self.context.clock.at(now).earliest,
            lead_millis: self.context.clock.lead_millis.max(lead_millis_min),
            notice: Notice::Given,
            era: write.manner.era,
            ..Setting::default()
        };
        let rank = write.rank();
        let Some(committing) = self.committing.as_deref_mut() else {
            return self.context.refuse(requester, Refusal::NotLeader);
        };
        let wish = (requester, Wish::Share(write));
        let Some(Wish::Share(write)) =
            committing.gate.enter(now, self.context, &committing.holders, wish)
        else {
            return;
        };
        let Some((ShareWrite { role, share, claim, .. }, absences)) =
            committing.judge_absences(now, self.context, self.pending, (requester, write))
        else {
            return;
        };
        debug_assert_eq!(claim.items(), items, "a share lost its claim on the way to the log");
        setting.absences = absences;
        let (state, bytes) = (&self.context.state, self.eviction.weigh(&share.commit));
        match role {
            Role::Decide { ref prepared, .. }
                if prepared.is_empty() && self.eviction.holds_back(state, &share.commit, bytes) =>
            {
                return self.context.refuse(requester, Refusal::Blocked);
            }
            Role::Prepare { id, sharing, .. }
                if !sharing.is_pooled()
                    && self.eviction.is_tight(
                        state,
                        bytes,
                        committing.wanted.needed_bytes(state, ..),
                    )
                    && !committing.holders.has(id) =>
            {
                probe::hit("cell: a commit was told to pool its shares, since room is short");
                return reply(now, self.context, requester, Outcome::Full { position: 0 });
            }
            _ => {}
        }
        // A script that only watches a key goes on afterwards.
        let ends_turn = share.commit.len() > share.commit.watched.len();
        let (command, asker, holding) = match role {
            Role::Decide { id, prepared, expiry_seen } => (
                CommitCommand::Decide {
                    id,
                    setting: Setting {
                        expiry_seen,
                        notice: match spans_keys && !self.pending.have_notice(&items) {
                            true => Notice::FollowsLacking,
                            false => state.notice_of(&share.commit, setting.wall_time),
                        },
                        ..setting
                    },
                    share,
                    prepared,
                },
                Asker::Router(requester),
                None,
            ),
            Role::Prepare { id, .. } if committing.holders.is_aborted(id) => {
                probe::hit("cell: a share was overtaken by its abort");
                return reply(now, self.context, requester, Outcome::Cancelled);
            }
            Role::Prepare { .. } if committing.holders.is_silent(now, requester.connection) => {
                probe::hit("cell: a share had waited until its router was silent");
                return self.context.refuse(requester, Refusal::Blocked);
            }
            Role::Prepare { id, sharing, patience } => {
                // If it is run again, its keys must stay locked throughout.
                if committing.holders.has(id) {
                    setting.allowance_bytes = Some(usize::MAX);
                }
                let holding = Some((id, (distinct_keys(&share.commit), rank, sharing), patience));
                (
                    CommitCommand::Prepare { id, share, sharing, setting },
                    Asker::Preparer(requester, id, patience),
                    holding,
                )
            }
        };
        let (command, purpose) = (Command::Commit(command), Purpose::Commit(asker));
        let dated = self.context.log_doubt();
        let index =
            match dated.and_then(|()| self.context.propose_writes(&command, work.bytes, purpose)) {
                Ok(position) => position.index,
                Err(error) => return self.context.refuse(requester, refusal_of(error)),
            };
        if let Command::Commit(command) = &command
            && let Some(share) = command.share()
        {
            committing.watches.note_proposed(self.pending, index, &share.commit);
        }
        if let Some((id, terms, patience)) = holding {
            if ends_turn {
                committing.holders.shorten_turn(rank, &terms.0);
            }
            committing.holders.add(now, (id, index), terms, (requester.connection, patience));
        } else if ends_turn {
            committing.holders.end_turn(rank);
        }
        self.context.keys_since_sweep += items.len();
        self.backlog.note_proposed(index, work);
        self.eviction.note_proposed(index, bytes);
        self.track_new_entries();
    }

    /// Sends on whatever waited for keys that have come free, and does the leader's chores.
    pub fn advance_commits(&mut self, now: Time) {
        let applied = self.context.replica.applied();
        let ready = self.committing.as_deref_mut().map(|it| it.watches.take_ready(applied));
        for (requester, write) in ready.into_iter().flatten() {
            self.change_after_revoking(now, write.items(), Change::Writes(requester, write));
        }
        let Some(committing) = self.committing.as_deref_mut() else { return };
        let mut may_go_on = committing.gate.review(now, self.context, &mut committing.holders);
        let mut after = None;
        while may_go_on && let Some(committing) = self.committing.as_deref_mut() {
            match committing.gate.take_next(now, &mut after, &committing.holders, self.context) {
                Some((requester, Wish::Lock(lock))) => self.lock(now, requester, lock),
                Some((requester, Wish::Share(write))) => {
                    self.change_after_revoking(
                        now,
                        write.items(),
                        Change::Writes(requester, write),
                    );
                }
                None => may_go_on = false,
            }
        }
        if let Some(committing) = self.committing.as_deref_mut() {
            committing.answer_locks(now, self.context);
            committing.advance_verdicts(now, self.context);
        }
    }

    /// The share at `index` was more work than its entry allowed, or lacked notice, and so goes the whole way again.
    pub fn weigh_again(
        &mut self,
        now: Time,
        (asker, index): (Asker, u64),
        command: CommitCommand,
        metered_bytes: usize,
    ) {
        probe::hit("cell: a share was weighed again");
        let (requester, role, share, setting) = match (asker, command) {
            (Asker::Router(requester), CommitCommand::Decide { id, share, prepared, setting }) => (
                requester,
                Role::Decide { id, prepared, expiry_seen: setting.expiry_seen },
                share,
                setting,
            ),
            (
                Asker::Preparer(requester, id, patience),
                CommitCommand::Prepare { share, sharing, setting, .. },
            ) => {
                self.committing.iter_mut().for_each(|it| it.holders.remove_failed(id, index));
                (requester, Role::Prepare { id, sharing, patience }, share, setting)
            }
            _ => unreachable!("only a router's share is weighed"),
        };
        let manner = Manner {
            spans_keys: setting.lead_millis >= UNHEARD_LEAD_MILLIS,
            keeps_places: setting.absences == Absences::Placeholders,
            era: setting.era,
        };
        let write = ShareWrite { metered_bytes, ..ShareWrite::new(role, share, manner) };
        if let Err(refusal) = self.admit(now).and_then(|()| self.admit_share(now, requester, write))
        {
            self.context.refuse(requester, refusal);
        }
    }

    /// The entry at `index`, which this replica proposed for `asker`, has been applied.
    pub fn conclude_commit(
        &mut self,
        now: Time,
        asker: Asker,
        index: u64,
        outcome: Option<Outcome>,
    ) {
        let refused = self.context.state.removals.refused.filter(|it| it.0 == index);
        if matches!(outcome, Some(Outcome::Full { .. }))
            && self.will_have_room(now, refused.map(|it| it.1))
        {
            self.context.cramped_through = self.context.cramped_through.max(index);
        }
        let is_done = matches!(outcome, Some(Outcome::Done { .. }));
        if let Some(committing) = self.committing.as_deref_mut() {
            if outcome == Some(Outcome::Cancelled) {
                committing.gate.note_cancelled();
            }
            match asker {
                Asker::Preparer(_, id, _) if !is_done => {
                    committing.holders.remove_failed(id, index)
                }
                Asker::Router(_) if is_done => self.context.decided_at = now,
                Asker::Cell(cell, id) => committing.cancel_applied(self.context, cell, id),
                Asker::Teller(cell, id) => {
                    committing.send(self.context, cell, ShareMessage::Settled(id))
                }
                _ => {}
            }
        }
        match (asker.requester(), outcome) {
            (Some(requester), Some(outcome)) => {
                reply_from_log(now, self.context, requester, outcome)
            }
            (Some(requester), None) => self.context.refuse(requester, Refusal::Overloaded),
            (None, _) => {}
        }
    }
}

/// A share that only overwrites lets others of its kind hold its keys too.
fn sharing(decider: CellId, Share { commit, .. }: &Share) -> Sharing {
    match commit.len() == commit.steps.len() && commit.steps.iter().all(is_blind) {
        true if planted::is_on(Bug::OutdoWithoutWriting) => Sharing::OldOverwriters(decider),
        true => Sharing::Overwriters(decider),
        false => Sharing::Nobody,
    }
}

fn refusal_of(error: ProposeError) -> Refusal {
    match error {
        ProposeError::NotLeader => Refusal::NotLeader,
        ProposeError::Busy => Refusal::Overloaded,
    }
}
