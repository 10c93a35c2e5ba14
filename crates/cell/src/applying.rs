//! Applies committed log entries to the state, and answers whoever proposed them.
//!
//! Invariant: an entry is applied only after its keys were noted as `pending`.
//! What an entry does is in `state`.

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};
use huddle_replica::Event;
use huddle_state::{Applied, Command, CommitCommand, State};
use huddle_wire::KeyHash;
use huddle_wire::peer::CellMessage;

use crate::Cell;
use crate::log::context::Context;
use crate::log::pending::Pending;
use crate::log::proposal::Purpose;
use crate::stamps::settled_by;

/// Applying stops after this much in one turn, so that a backlog doesn't hold up reads. A turn is
/// one call of `Cell::advance`. Guessed.
const APPLY_BYTES_PER_TURN: usize = 1 << 20;
/// It also stops after this many writes, however short. Guessed, from a few microseconds each.
const WRITES_PER_TURN: usize = 1024;
/// It also stops once moves have dealt with this many items, which takes about as long as a query.
/// Guessed.
const MOVED_ITEMS_PER_TURN: usize = 16;
/// That limit grows by this for each request since the last turn. A busy server has few turns, and
/// would otherwise fall behind its log. Guessed.
const MOVED_ITEMS_PER_REQUEST: usize = 4;
/// A turn that took this long is followed by one that applies nothing. Guessed: several times what the
/// limits above allow on an idle machine, and little of a lease.
const LONG_TURN: Duration = Duration::from_millis(10);

impl Cell {
    /// Advances the replica, and marks the keys of new entries as pending before any message is
    /// sent. A follower's acknowledgement of an entry promises that it will not answer for the
    /// entry's keys until it has applied it.
    pub(crate) fn advance_replica(&mut self, now: Time) {
        let shares = &self.context.state.shares;
        self.context.replica.note_unsettled(|index| shares.has_any_through(index));
        self.context.replica.advance(now);
        self.take_replicas_events();
    }

    pub(crate) fn take_replicas_events(&mut self) {
        let mut news = None;
        while let Some(event) = self.context.replica.poll_event() {
            match event {
                Event::Send(to, mut message) => {
                    self.context.add_stamp_news(&mut message, &mut news);
                    self.vouch(to, &mut message);
                    self.context.send(to, CellMessage::Replica(message));
                    // It shares that message's write.
                    if self.context.replica.leader() == Some(to) {
                        self.traffic.evidence.send(&mut self.context);
                    }
                }
                Event::Truncated => self.pending = Pending::default(),
                Event::TableReplaced => self.reload(),
            }
        }
        self.writing().track_new_entries();
    }

    fn reload(&mut self) {
        self.context.state = State::load(self.context.state.id, self.context.replica.table());
        self.pending = Pending::default();
        self.context.forget_stamps();
        self.stop_leading();
        self.traffic.gathered.forget_all();
        self.feed.restart(self.context.replica.applied());
        self.context.abandon_proposals();
    }

    /// No later entry may be applied yet.
    pub(crate) fn apply_limit(&mut self) -> u64 {
        let limit_index = self.pending.tracked_through().min(self.context.fetching.apply_limit());
        limit_index.min(self.context.stamps.apply_limit(&self.context.replica))
    }

    pub(crate) fn apply_entries(&mut self, now: Time) -> bool {
        // Nothing is sent before its turn ends. So a long turn is followed by one that only talks, or
        // each ping and each answer would wait for a second long one, and leases would lapse.
        if self.full_turn_began.take().is_some_and(|began| now - began >= LONG_TURN) {
            return false;
        }
        let limit_index = self.apply_limit();
        let requests = std::mem::take(&mut self.requests);
        let items_max = MOVED_ITEMS_PER_TURN + requests * MOVED_ITEMS_PER_REQUEST;
        let (mut applied_any, mut bytes, mut items, mut arrived) = (false, 0, 0, Vec::new());
        let (mut writes, mut frees_readers) = (0, false);
        self.has_backlog = false;
        while !self.has_backlog
            && let Some(entry) = self.context.replica.next_to_apply(now, limit_index)
        {
            self.context.state.doubts.is_in_tail =
                self.context.awaits_mend() && !planted::is_on(Bug::TrustSalvagedRelease);
            let Context { state, replica, .. } = &mut self.context;
            state.begin_events(entry.index, self.announcing.term == Some(entry.term));
            let command = self.pending.take_command(&entry);
            let settled = command.as_ref().and_then(settled_by);
            let applied = command.map_or(Applied::Done, |command| {
                items += command.items_moved();
                if let Command::Commit(command) = &command {
                    writes += command.share().map_or(1, |share| share.commit.len());
                    // The next entry may lock the keys again.
                    frees_readers = matches!(
                        command,
                        CommitCommand::Settle { .. } | CommitCommand::SettleFirst { .. }
                    ) && !self.locked_out.is_empty();
                }
                if let (Command::Roster(change), Some(grantor)) =
                    (&command, &mut self.copies.grantor)
                {
                    grantor.handle_applied(now, *change);
                }
                self.traffic.meter.count_entry(&command);
                state.apply(replica.table_mut(), entry.index, command, &mut arrived)
            });
            state.format.note_applied(entry.index);
            let needed_stamp = self.pending.needs_stamp(entry.index);
            if self.hot.heat.is_watching() {
                let written = self.context.state.written.iter().flatten();
                written.for_each(|(key, _)| self.hot.heat.note_write(KeyHash::of(key)));
            }
            self.context.remember_changes(now, (entry.index, needed_stamp), (settled, &applied));
            self.pending.applied(entry.index);
            self.context
                .reached
                .note_applied(huddle_replica::Position { term: entry.term, index: entry.index });
            if let Applied::Steps(steps) = &applied {
                for step in steps {
                    let Applied::Decided(id) = step else { continue };
                    let released =
                        self.context.state.outgoing.get(id).into_iter().flat_map(|it| &it.released);
                    for hash in released.map(|(key, _)| KeyHash::of(key)) {
                        self.traffic.gathered.forget(hash);
                        self.feed.forget(hash);
                    }
                }
            }
            self.traffic.meter.work.items_arrived += arrived.len() as u64;
            for (hash, tag) in arrived.drain(..) {
                self.feed.record(entry.index, hash);
                if let Some(leader) = &mut self.leader {
                    leader.ledger.arrived(now, hash, tag);
                }
            }
            self.conclude(now, entry.term, entry.index, applied);
            applied_any = true;
            let work_bytes = std::mem::take(&mut self.context.state.work_bytes);
            self.context.replica.note_work(work_bytes);
            bytes += entry.command.len().max(work_bytes);
            self.has_backlog = frees_readers
                || bytes >= APPLY_BYTES_PER_TURN
                || items >= items_max
                || writes >= WRITES_PER_TURN;
        }
        self.full_turn_began = self.has_backlog.then_some(now);
        applied_any
    }

    /// Tells whoever proposed the entry just applied what it did.
    fn conclude(&mut self, now: Time, term: u64, index: u64, applied: Applied) {
        let own = self.context.conclude_proposal(term, index);
        let (context, leader) =
            (&mut self.context, self.leader.as_mut().filter(|it| it.term == term));
        match (own, applied, leader) {
            (Some(Purpose::Commit(asker)), Applied::Commit(outcome), _) => {
                self.writing().conclude_commit(now, asker, index, outcome);
            }
            (Some(Purpose::Commit(asker)), Applied::Underweighed(command, bytes), _) => {
                self.writing().weigh_again(now, (asker, index), *command, bytes);
            }
            (Some(Purpose::Moves), Applied::Steps(steps), Some(leader)) => {
                steps.into_iter().for_each(|step| leader.follow_up(now, context, step));
            }
            (Some(Purpose::Maintenance), _, Some(leader)) => {
                leader.maintenance_applied(now, context)
            }
            (Some(Purpose::Recovery(follow_up)), _, Some(leader)) => {
                leader.recovery_applied(now, context, follow_up)
            }
            _ => {}
        }
    }
}
