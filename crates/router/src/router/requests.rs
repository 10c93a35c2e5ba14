//! Beginning the caller's queries, writes and scans.
//!
//! Each is checked against the limits, and is then rejected or
//! given a ticket. A lock or a scan begins at once. A query or a commit first waits for `overload` to admit it.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_wire::ask::Ask;
use huddle_wire::commit::{Commit, Lock};
use huddle_wire::cutoff::Rank;
use huddle_wire::keyspace::{self, List};
use huddle_wire::limits::ARGUMENTS_BYTES_MAX;

use super::{Router, SWEEP_INTERVAL};
use crate::health::cluster::Target;
use crate::operation::{Committing, Listing, Locking, Operation, Query};
use crate::overload::{Held, Turn, WaitingQuery};
use crate::{OPERATION_KEYS_MAX, Output, QueryRequest, Rejected, Terms, Ticket, Want};

/// Operations of fewer keys never make way. Guessed: they hold next to no memory.
const WIDE_KEYS_MIN: usize = 16;
/// A router is idle once it has had no operation for this long. Guessed: a client that has another command waiting sends it sooner.
const IDLE_AFTER: Duration = Duration::from_millis(20);

impl Router {
    /// Begins a query.
    pub fn query(&mut self, now: Time, mut request: QueryRequest) -> Result<Ticket, Rejected> {
        assert!([0, request.keys.len()].contains(&request.asks.len()), "each key has its ask");
        if request.want == Want::Values && request.asks.iter().all(|ask| *ask == Ask::String) {
            request.asks.clear();
        }
        if request.asks.iter().map(Ask::size_bytes).sum::<usize>() > ARGUMENTS_BYTES_MAX {
            return Err(Rejected::ValueTooLong);
        }
        let ticket = self.admit(request.keys.iter())?;
        if self.map().places_by_tag {
            keyspace::mark_tags(&mut request.keys);
        }
        let ranking = self.shared.cluster.cutoffs.draw_ranking(now);
        self.admission.push(WaitingQuery { ticket, request, is_hasty: false, ranking });
        self.begin_waiting_queries(now);
        Ok(ticket)
    }

    /// The same, for strings or for presence.
    pub fn read(&mut self, now: Time, keys: Vec<Bytes>, want: Want) -> Result<Ticket, Rejected> {
        self.query(now, QueryRequest::new(keys, want))
    }

    /// Makes an operation that has just begun give up, without waiting, its keys in any cell that has
    /// just let another run out of time. It is for the rest of a pipeline that has met such a cell.
    pub fn hasten(&mut self, ticket: Ticket) {
        if let Some(operation) = self.operations.get_mut(&ticket) {
            operation.hasten();
        } else {
            self.admission.change_newest(ticket, |query| query.is_hasty = true);
        }
    }

    /// Makes the operations of many keys [hasty](Self::hasten), and is quicker to take a cell that answers no
    /// read for down. It is for a caller who has other commands waiting for the memory that those take.
    pub fn make_way(&mut self, now: Time) {
        for operation in self.operations.values_mut().filter(|it| it.len() >= WIDE_KEYS_MIN) {
            operation.make_way(now, &mut self.shared);
        }
    }

    /// Its caller has commands waiting behind the operations under way, so those no longer count as finding it idle.
    pub fn note_waiting_commands(&mut self) {
        self.operations.values_mut().for_each(|it| it.set_router_idle(false));
    }

    /// Makes an operation that has just begun end by `deadline`, if that is sooner than its own. It
    /// is for a caller that has spent part of its time. A write that is sent by then ends as unknown.
    pub fn end_by(&mut self, ticket: Ticket, deadline: Time) {
        if let Some(operation) = self.operations.get_mut(&ticket) {
            operation.end_by(deadline);
        } else {
            self.admission.change_newest(ticket, |query| query.request.ends_by = deadline);
        }
    }

    /// Begins to get one page of a scan. The empty one at its end comes once half of the cells have answered.
    pub fn list(&mut self, now: Time, list: List) -> Result<Ticket, Rejected> {
        let ticket = self.admit([].into_iter())?;
        if list.from.first_hash().is_none() {
            self.shared.guard.insist(ticket);
        }
        let listing = Listing::new(now, ticket, list, &self.shared);
        Ok(self.begin(now, ticket, Operation::Listing(listing)))
    }

    /// Refuses the queries that have waited too long, and begins those for which there is room.
    pub(super) fn begin_waiting_queries(&mut self, now: Time) {
        for query in self.admission.review_held(now, &self.shared.cluster) {
            probe::hit("router: refused a query that stayed over a cutoff");
            self.refuse(query);
        }
        while let Some(query) = self.admission.pop_refused(now) {
            probe::hit("router: refused a query that had waited");
            self.refuse(query);
        }
        while let Some(waiting) = self.admission.pop_admitted(now) {
            self.begin_query(now, waiting);
        }
    }

    /// Only its plan shows which servers a query needs. If it must wait for one, it is planned again later.
    fn begin_query(&mut self, now: Time, waiting: WaitingQuery) {
        let WaitingQuery { ticket, request, is_hasty, ranking } = waiting;
        let (shared, ends_by) = (&mut self.shared, request.ends_by);
        let mut query = Query::new(now, ticket, request, shared);
        query.ranking = ranking;
        if !shared.cluster.cutoffs.are_all_open(now) || self.admission.is_any_overloaded(now) {
            let targets = query.first_targets(now, shared);
            let rank = ranking.rank(now, targets.len());
            let overloaded =
                || Some((Duration::ZERO, self.admission.find_overloaded(now, &targets)?));
            let queued = shared.cluster.longest_wait(now, Rank::LAST, &targets).or_else(overloaded);
            if let Some((wait, awaited)) = queued
                && (rank > Rank::LAST.after(wait) || !self.admission.set_aside(ticket))
            {
                probe::hit("router: a query waits for a cutoff");
                shared.counters.held_by_cutoffs += u64::from(!ranking.has_waited);
                let request = QueryRequest { ends_by, ..query.put_off(shared) };
                let waiting = WaitingQuery { ticket, request, is_hasty, ranking };
                for refused in self.admission.hold(now, waiting, targets, awaited) {
                    self.refuse(refused);
                }
                self.sweep_at = self.sweep_at.min(now + SWEEP_INTERVAL);
                return;
            }
        }
        query.backdate(ranking.arrived_at(), shared);
        self.begin(now, ticket, Operation::Query(query.into()));
        self.end_by(ticket, ends_by);
        if is_hasty {
            self.hasten(ticket);
        }
    }

    fn refuse(&mut self, WaitingQuery { ticket, request, ranking, .. }: WaitingQuery) {
        self.keys_in_flight -= request.keys.len();
        self.admission.note_wait(ranking.has_waited);
        self.shared.counters.overloaded += 1;
        self.shared.cluster.outputs.push_back(Output::Refused(ticket));
    }

    /// Begins a commit, which ends by `ends_by` if that is sooner than its own deadline.
    pub fn commit(&mut self, now: Time, commit: Commit, ends_by: Time) -> Result<Ticket, Rejected> {
        self.commit_on(now, commit, Terms::new(now, ends_by))
    }

    /// Begins a commit on these terms.
    pub fn commit_on(
        &mut self,
        now: Time,
        mut commit: Commit,
        terms: Terms,
    ) -> Result<Ticket, Rejected> {
        if !commit.keys().all(|key| keyspace::is_within_limit(key)) {
            return Err(Rejected::KeyTooLong);
        }
        self.shared.catch_up();
        self.map().mark_tags(commit.keys_mut());
        let holds_locks = commit.rank.is_some();
        let commit =
            Committing::new(now, Ticket(self.last_ticket.0 + 1), commit, terms, &mut self.shared)?;
        let bytes = self.write_bytes + commit.bytes();
        let is_full = self.write_bytes > 0 && bytes > self.shared.options.write_bytes_max;
        let ticket = self.take_ticket(commit.len(), is_full || self.shared.closings.is_full())?;
        self.write_bytes = bytes;
        let (begins_by, cells) = (commit.begins_by(), commit.cells());
        let turn = Turn { ticket, begins_by, cells, operation: Operation::Commit(commit.into()) };
        // While it waited for a cutoff, its locks would stop other writers, and then lapse.
        match holds_locks {
            true => self.seek_turn(now, turn),
            false => self.rank_commit(now, turn),
        }
        Ok(ticket)
    }

    fn rank_commit(&mut self, now: Time, turn: Turn<Operation>) {
        let targets = Vec::from_iter(turn.cells.iter().copied().map(Target::Log));
        let ranking = self.shared.cluster.cutoffs.draw_ranking(now);
        let rank = ranking.rank(now, targets.len());
        let wait = self.shared.cluster.longest_wait(now, rank, &targets);
        self.admission.note_wait(wait.is_some());
        let Some((_, awaited)) = wait else { return self.seek_turn(now, turn) };
        probe::hit("router: a commit waits for a cutoff");
        self.shared.counters.held_by_cutoffs += 1;
        let (ticket, begins_by, keys) = (turn.ticket, turn.begins_by, turn.operation.len());
        let held = Held { ranking, targets, awaited, keys, begins_by, operation: turn };
        for turn in self.unsent.hold(ticket, held) {
            self.end(now, turn.ticket, turn.operation);
        }
        self.sweep_at = self.sweep_at.min(now + SWEEP_INTERVAL);
    }

    fn seek_turn(&mut self, now: Time, turn: Turn<Operation>) {
        match now > turn.begins_by || self.turns.try_begin(now, turn.ticket, &turn.cells) {
            true => self.take_turn(now, turn),
            false => self.turns.line_up(turn),
        }
    }

    pub(super) fn begin_waiting_commits(&mut self, now: Time) {
        for due in self.unsent.take_due(now, &self.shared.cluster) {
            match due {
                Ok(turn) => self.seek_turn(now, turn),
                Err(turn) => self.end(now, turn.ticket, turn.operation),
            }
        }
        while let Some(turn) = self.turns.take_due(now) {
            self.take_turn(now, turn);
        }
    }

    fn take_turn(&mut self, now: Time, turn: Turn<Operation>) {
        match now <= turn.begins_by {
            true => _ = self.begin(now, turn.ticket, turn.operation),
            false => self.end(now, turn.ticket, turn.operation),
        }
    }

    /// Begins a lock, likewise.
    pub fn lock(&mut self, now: Time, mut lock: Lock, ends_by: Time) -> Result<Ticket, Rejected> {
        let ticket = self.admit(lock.keys.iter().map(|key| &key[..]))?;
        self.map().mark_tags(&mut lock.keys);
        let lock = Locking::new(now, ticket, lock, &mut self.shared);
        self.begin(now, ticket, Operation::Lock(lock));
        self.end_by(ticket, ends_by);
        Ok(ticket)
    }

    fn admit<'key>(
        &mut self,
        mut keys: impl ExactSizeIterator<Item = &'key [u8]>,
    ) -> Result<Ticket, Rejected> {
        let count = keys.len();
        if count > OPERATION_KEYS_MAX {
            return Err(Rejected::TooManyKeys);
        }
        if keys.any(|key| !keyspace::is_within_limit(key)) {
            return Err(Rejected::KeyTooLong);
        }
        self.shared.catch_up();
        self.take_ticket(count, false)
    }

    fn take_ticket(&mut self, count: usize, is_full: bool) -> Result<Ticket, Rejected> {
        if is_full
            || self.keys_in_flight > 0
                && self.keys_in_flight + count > self.shared.options.keys_in_flight_max
        {
            self.shared.counters.overloaded += 1;
            return Err(Rejected::Overloaded);
        }
        self.keys_in_flight += count;
        self.last_ticket.0 += 1;
        Ok(self.last_ticket)
    }

    pub(super) fn begin(&mut self, now: Time, ticket: Ticket, mut operation: Operation) -> Ticket {
        if self.operations.is_empty() && now - self.ended_at >= IDLE_AFTER {
            operation.set_router_idle(true);
        }
        self.shared.guard.begin(ticket);
        self.operations.insert(ticket, operation);
        self.to_advance.push(ticket);
        self.sweep_at = self.sweep_at.min(now + SWEEP_INTERVAL);
        ticket
    }
}
