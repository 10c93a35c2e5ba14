//! One write: a batch of changes, each with its own result.
//!
//! A change is in at most one request at a time, and is sent again only when a server has said
//! that it did nothing with it, or it never left this process. Otherwise it ends as unknown: a
//! repeat could undo somebody's later write. A change to a key that comes twice waits for the
//! earlier one, and is dropped if that one ends as unknown, since it could be overtaken by it.
//!
//! The results of a change can't be refused, since it has been applied. So once they have filled
//! the batch's room, the changes that are left are not sent, and end as not applied. And while all
//! operations together hold too much, a batch with large results ends at once, so that its caller takes them.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::data::{Outcome, Reply, ReplyBody, RequestBody, Write};
use huddle_wire::item::Value;
use huddle_wire::limits::{WRITE_BYTES_MAX, WRITE_OVERHEAD_BYTES};
use huddle_wire::{CellId, RequestId};

use super::Failure;
use super::key_search::{KeySearch, Reason, Stage};
use super::search::{Search, SubRequest};
use crate::in_flight::{Purpose, SentRequest};
use crate::outages::Service;
use crate::shared::Shared;
use crate::write_windows::SMALL_WRITE_BYTES_MAX;
use crate::{Change, Output, Ticket, Written};

/// No write is sent in the last one of this many parts of its deadline. Guessed.
const LAST_ATTEMPT_DIVISOR: u32 = 20;
/// Nor, if its cell needs many entries for it, once there is no time for this many of the longest. Guessed.
const LAST_ATTEMPT_ENTRIES: u32 = 3;
/// An entry counts as at most one part in this many of the deadline. Guessed.
const ENTRY_DIVISOR: u32 = 8;
/// A batch's results may take this much, however little the router allows queries. Derived: twice
/// the strings that one batch of a gateway's pipelined writes can yield.
const RESULT_ROOM_BYTES_MIN: usize = 64 << 20;
/// A batch whose results take less than this is never ended for the sake of others. Guessed.
const LARGE_RESULT_BYTES: usize = 16 << 10;
/// A batch that waits for a cell's window looks over its keys only this often. Guessed: it may have
/// 65,536.
const WAITING_SWEEP_INTERVAL: Duration = Duration::from_millis(50);
/// A request becomes one log entry, and a server answers no ping while it applies one. Derived: this
/// many take a few milliseconds, and the most that a server accepts take a tenth of a lease.
const REQUEST_CHANGES_MAX: usize = 512;

pub(crate) struct Batch {
    pub(super) search: Search,
    changes: Vec<Change>,
    written: Vec<Written>,
    /// For each change, the position of the next one to the same key.
    successors: Vec<Option<u32>>,
    unfinished: usize,
    /// What more results may take.
    room_bytes: usize,
    /// The memory of those so far.
    result_bytes: usize,
    has_given_way: bool,
    /// The longest wait for a reply that left changes for the cell's next entry, up to a limit.
    longest_entry: Duration,
    /// The longest that a cell has kept a request, only to refuse it.
    longest_refusal: Duration,
    /// Until then, only a reply or its turn in a window gives it anything to do.
    idle_until: Time,
}

impl Batch {
    pub fn new(
        now: Time,
        ticket: Ticket,
        changes: Vec<Change>,
        follows: Option<Time>,
        shared: &mut Shared,
    ) -> Self {
        let count = changes.len();
        let mut search = Search::new(now, ticket, count, |position| &changes[position].key, shared);
        search.consult_hints(shared);
        search.follow_writes(follows, shared);
        let mut successors = vec![None; count];
        for (position, key_search) in (0..).zip(&search.per_key) {
            if let Stage::DuplicateOf(earlier) = key_search.stage {
                successors[earlier as usize] = Some(position);
            }
        }
        let written = vec![Written::NotApplied; count];
        let room_bytes = result_room_bytes(shared);
        Self {
            search,
            changes,
            written,
            successors,
            unfinished: count,
            room_bytes,
            result_bytes: 0,
            has_given_way: false,
            longest_entry: Duration::ZERO,
            longest_refusal: Duration::ZERO,
            idle_until: Time::ZERO,
        }
    }

    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn has_ended(&self, now: Time) -> bool {
        let is_sent = |key_search: &KeySearch| matches!(key_search.stage, Stage::Sent(_));
        let is_cut_short = self.room_bytes == 0 && !self.search.per_key.iter().any(is_sent);
        self.unfinished == 0 || is_cut_short || self.has_given_way || self.search.deadline <= now
    }

    /// It may have something to do.
    pub fn wake(&mut self) {
        self.idle_until = Time::ZERO;
    }

    /// Sends whatever can be sent.
    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        for position in self.search.take_sharing(now) {
            if let Written::Ran(values) = &mut self.written[position as usize] {
                values.iter_mut().for_each(Value::unshare);
            }
        }
        if now < self.idle_until {
            return;
        }
        shared.write_windows.leave(self.search.ticket);
        if self.room_bytes == 0 {
            return probe::hit("router: a batch's results filled its room");
        }
        self.search.release_fenced(shared);
        for position in self.search.give_up(now, Service::Writes, shared) {
            self.fail(position, Written::NotApplied);
        }
        // A last-moment try would more likely turn "not applied" into "unknown" than succeed.
        let margin = self.longest_refusal.max(shared.options.deadline / LAST_ATTEMPT_DIVISOR);
        if self.search.deadline - now < margin.max(self.longest_entry * LAST_ATTEMPT_ENTRIES) {
            return;
        }
        self.search.fall_back(
            now,
            |key_search| matches!(key_search.stage, Stage::Ready(_)),
            shared,
        );
        let ready = self.search.ready(now, shared);
        for mut keys in ready.chunk_by(|left, right| left.0 == right.0) {
            let cell = keys[0].0;
            let Some(server) = shared.cluster.pick_for_write(now, cell) else { continue };
            while !keys.is_empty() {
                let (count, bytes) = self.fitting(keys);
                let is_large = bytes > SMALL_WRITE_BYTES_MAX;
                if is_large && !self.enter_window(now, cell, shared) {
                    break;
                }
                let (request, rest) = keys.split_at(count);
                keys = rest;
                let positions: Vec<u32> = request.iter().map(|&(_, position)| position).collect();
                let writes = positions.iter().map(|&position| self.write(position)).collect();
                let part = SubRequest { cell, server, positions };
                let term = shared.cluster.term_for_writes(cell);
                let body = RequestBody::WriteInTerm(shared.writer, term, writes);
                let id = self.search.send(now, part, Purpose::Write, body, shared);
                if is_large {
                    shared.write_windows.note_sent(cell, id, bytes);
                }
            }
        }
    }

    /// Whether a large request may go to `cell` now.
    fn enter_window(&mut self, now: Time, cell: CellId, shared: &mut Shared) -> bool {
        let windows = &mut shared.write_windows;
        let may_send = self.search.deadline - now >= windows.latency(cell)
            && windows.enter(now, cell, self.search.ticket, self.search.began_at);
        if !may_send {
            probe::hit("router: a large write waited for its turn");
            self.idle_until = now + WAITING_SWEEP_INTERVAL;
        }
        may_send
    }

    /// How many of `keys` fit in one request, and what that weighs.
    fn fitting(&self, keys: &[(CellId, u32)]) -> (usize, usize) {
        let (mut count, mut bytes) = (0, 0);
        for &(_, position) in keys.iter().take(REQUEST_CHANGES_MAX) {
            let Change { key, edit } = &self.changes[position as usize];
            let more_bytes = bytes + key.len() + edit.size_bytes();
            if count > 0 && more_bytes > WRITE_BYTES_MAX {
                break;
            }
            (count, bytes) = (count + 1, more_bytes);
        }
        (count, bytes + count * WRITE_OVERHEAD_BYTES)
    }

    fn write(&self, position: u32) -> Write {
        let Change { key, edit } = self.changes[position as usize].clone();
        Write { key, proof: self.search.per_key[position as usize].proof, edit }
    }

    pub fn handle_reply(
        &mut self,
        now: Time,
        sent: SentRequest,
        reply: Reply,
        shared: &mut Shared,
    ) {
        self.wake();
        let outcomes = match reply.body {
            ReplyBody::Write(outcomes) if outcomes.len() == sent.positions.len() => outcomes,
            _ => return self.handle_failure(now, reply.id, &sent, Failure::Lost, shared),
        };
        for (&position, outcome) in sent.positions.iter().zip(outcomes) {
            let position = position as usize;
            let key_search = &mut self.search.per_key[position];
            assert_eq!(
                key_search.stage,
                Stage::Sent(reply.id),
                "a change is in one request at a time"
            );
            let written = match outcome {
                Outcome::Applied { existed } => Written::Applied { existed },
                Outcome::Ran(values) => {
                    let bytes = values.iter().map(Value::memory_bytes).sum();
                    self.search.sharing.push(position as u32);
                    self.result_bytes += bytes;
                    shared.result_bytes += bytes;
                    self.room_bytes = self.room_bytes.saturating_sub(bytes);
                    Written::Ran(values)
                }
                Outcome::Again => {
                    probe::hit("router: a write waited for the next entry");
                    // One slow entry, as in an election, must leave time for the rest.
                    let waited = (now - sent.sent_at).min(shared.options.deadline / ENTRY_DIVISOR);
                    self.longest_entry = self.longest_entry.max(waited);
                    key_search.stage = Stage::NOW;
                    continue;
                }
                Outcome::ConditionFailed => Written::ConditionFailed,
                Outcome::Full => Written::Full,
                Outcome::Redirect(redirect) => {
                    key_search.follow(now, redirect, shared);
                    continue;
                }
            };
            key_search.note_answer(sent.cell, shared);
            self.finish(position, written);
            if let Some(next) = self.successors[position] {
                self.search.per_key[next as usize].direct_to(sent.cell, Reason::Hint);
            }
        }
        self.has_given_way |= self.must_give_way(shared);
    }

    /// While the others hold little, its own room is its bound.
    fn must_give_way(&self, shared: &Shared) -> bool {
        let (all_bytes, room_bytes) =
            (shared.value_bytes + shared.result_bytes, result_room_bytes(shared));
        let numbers_bytes = self.len() * Value::Integer(0).memory_bytes();
        all_bytes > room_bytes
            && all_bytes - self.result_bytes > room_bytes / 2
            && self.result_bytes > numbers_bytes + LARGE_RESULT_BYTES
    }

    pub fn handle_failure(
        &mut self,
        now: Time,
        id: RequestId,
        sent: &SentRequest,
        failure: Failure,
        shared: &mut Shared,
    ) {
        self.wake();
        if failure == Failure::Refused {
            self.longest_refusal = self.longest_refusal.max(now - sent.sent_at);
        }
        match failure {
            Failure::Late => {}
            Failure::Unsent | Failure::Refused => {
                self.search
                    .for_awaiting(id, sent, |key_search: &mut KeySearch| key_search.retry(now));
            }
            Failure::Lost if planted::is_on(Bug::RepeatUnknownWrite) => {
                self.search
                    .for_awaiting(id, sent, |key_search: &mut KeySearch| key_search.retry(now));
            }
            Failure::Lost => {
                probe::hit("router: a write's outcome is unknown");
                shared.outages.note_lost_write(now, sent.sent_at, sent.cell);
                for &position in &sent.positions {
                    self.doubt(now, position as usize, shared);
                    self.fail(position as usize, Written::Unknown);
                }
            }
        }
    }

    /// Has the change fenced, if it is in a request.
    fn doubt(&self, now: Time, position: usize, shared: &mut Shared) {
        let KeySearch { stage, cell, hash, .. } = self.search.per_key[position];
        let Stage::Sent(id) = stage else { return };
        shared.doubt(now, cell, id, hash);
    }

    /// Ends a change that its cell hasn't judged, and so the later ones to its key too.
    fn fail(&mut self, mut position: usize, written: Written) {
        self.finish(position, written);
        while let Some(next) = self.successors[position] {
            position = next as usize;
            self.finish(position, Written::NotApplied);
        }
    }

    fn finish(&mut self, position: usize, written: Written) {
        self.search.per_key[position].stage = Stage::Done;
        self.written[position] = written;
        self.unfinished -= 1;
    }

    /// What has been saved needs no fence: it can't be applied again.
    pub fn withhold(&mut self) {
        for written in &mut self.written {
            *written = match written {
                Written::Applied { .. } | Written::Ran(_) | Written::Unknown => Written::Unknown,
                Written::ConditionFailed | Written::Full | Written::NotApplied => {
                    Written::NotApplied
                }
            };
        }
    }

    pub fn end(mut self, now: Time, shared: &mut Shared) -> Output {
        shared.write_windows.leave(self.search.ticket);
        self.search.note_misses(now, Service::Writes, shared);
        shared.result_bytes -= self.result_bytes;
        (0..self.len()).for_each(|position| self.doubt(now, position, shared));
        for (key_search, written) in self.search.per_key.iter().zip(&mut self.written) {
            if matches!(key_search.stage, Stage::Sent(_)) {
                *written = Written::Unknown;
            }
            shared.counters.changes += 1;
            shared.counters.changes_unknown += u64::from(*written == Written::Unknown);
        }
        Output::Written(self.search.ticket, self.written)
    }
}

fn result_room_bytes(shared: &Shared) -> usize {
    shared.options.value_bytes_max.max(RESULT_ROOM_BYTES_MIN)
}
