//! One lock: it asks each key's leader for its record, and to keep other writers away for a moment.
//!
//! It changes nothing that lasts, so any request may be sent again.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_wire::commit::shares::{CommitReply, CommitRequest, Outcome, SHARE_KEYS_MAX};
use huddle_wire::commit::{COMMIT_BYTES_MAX, Lock, Locked, Rank, Seen};
use huddle_wire::data::{Reply, ReplyBody, RequestBody};
use huddle_wire::{RequestId, ServerId};

use super::key_search::{KeySearch, Stage};
use super::search::{Search, SubRequest};
use crate::health::in_flight::{Purpose, SentRequest};
use crate::health::outages::Service;
use crate::health::server::Link;
use crate::shared::Shared;
use crate::{Output, Ticket};

/// A query asks for its locks at most so many times. Guessed: an older commit passes between any two.
const PASSES_MAX: u32 = 16;
/// No commit has passed locks that came this quickly. Derived: a cell's grace for a lock that is in an older commit's way.
const QUICK_PASS: Duration = Duration::from_millis(10);

pub(crate) struct Locking {
    pub(super) search: Search,
    lock: Lock,
    pub(super) rank: Rank,
    /// Whether it is that of a query.
    is_shared: bool,
    seen: Vec<Option<Seen>>,
    /// What their records take. No commit could write more back, so it ends beyond a commit's limit.
    bytes: usize,
    has_failed: bool,
    passes_left: u32,
    pass_began_at: Time,
    /// Whether this pass has found a version that the one before it hadn't.
    has_news: bool,
}

impl Locking {
    pub fn new(now: Time, ticket: Ticket, lock: Lock, shared: &mut Shared) -> Self {
        let mut search = Search::new(now, ticket, lock.keys.len(), |at| &lock.keys[at], shared);
        search.consult_hints(shared);
        search.sent_items = Some(Vec::new());
        let rank = lock.rank.unwrap_or_else(|| shared.lanes.next_rank());
        let seen = vec![None; lock.keys.len()];
        Self {
            search,
            seen,
            lock,
            rank,
            is_shared: false,
            bytes: 0,
            has_failed: false,
            passes_left: PASSES_MAX - 1,
            pass_began_at: now,
            has_news: true,
        }
    }

    /// One that a query shares with other queries.
    pub fn for_query(now: Time, ticket: Ticket, lock: Lock, shared: &mut Shared) -> Self {
        Self { is_shared: true, ..Self::new(now, ticket, lock, shared) }
    }

    pub fn len(&self) -> usize {
        self.lock.keys.len()
    }

    pub fn has_ended(&self, now: Time) -> bool {
        self.has_failed
            || self.search.deadline <= now
            || !self.search.per_key.iter().any(KeySearch::is_under_way)
    }

    /// Older commits may have passed a query's first locks while it waited for its last, and others may follow. So once it has
    /// all, it asks for them again, until it finds nothing written meanwhile.
    pub fn repeat_unless_still(&mut self, now: Time) {
        if self.passes_left == 0 || self.search.deadline <= now || !self.has_ended(now) {
            return;
        }
        let took = now - std::mem::replace(&mut self.pass_began_at, now);
        if !std::mem::take(&mut self.has_news) || took < QUICK_PASS {
            return self.passes_left = 0;
        }
        probe::hit("router: a query asked for its locks again");
        self.passes_left -= 1;
        self.ask_again();
    }

    /// Asks for a query's locks once more, after it has ended them.
    pub fn begin_again(&mut self, now: Time) {
        (self.passes_left, self.pass_began_at, self.has_news) = (PASSES_MAX - 1, now, true);
        self.ask_again();
    }

    fn ask_again(&mut self) {
        let locked = self.search.per_key.iter_mut().zip(&self.seen).filter(|it| it.1.is_some());
        locked.for_each(|(key_search, _)| key_search.ask_again());
    }

    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        if !self.search.give_up(now, Service::Writes, shared).is_empty() {
            return;
        }
        self.search.fall_back(now, |it| matches!(it.stage, Stage::Ready(_)), shared);
        let ready = self.search.ready(now, shared);
        for keys in ready.chunk_by(|left, right| left.0 == right.0) {
            let cell = keys[0].0;
            let Some(server) = shared.cluster.pick_for_write(now, cell) else { continue };
            for keys in keys.chunks(SHARE_KEYS_MAX) {
                let positions: Vec<u32> = keys.iter().map(|&(_, position)| position).collect();
                let with_proof = |&position: &u32| {
                    (
                        self.lock.keys[position as usize].clone(),
                        self.search.per_key[position as usize].proof,
                    )
                };
                let keys = positions.iter().map(with_proof).collect();
                let Lock { hold, is_bare, .. } = self.lock;
                let &mut Self { rank, is_shared, .. } = self;
                let request = CommitRequest::Lock { keys, rank, hold, is_bare, is_shared };
                let part = SubRequest { cell, server, positions };
                self.search.send(
                    now,
                    part,
                    Purpose::Lock,
                    RequestBody::Commit(request.into()),
                    shared,
                );
            }
        }
    }

    pub fn handle_reply(
        &mut self,
        now: Time,
        sent: SentRequest,
        reply: Reply,
        shared: &mut Shared,
    ) {
        let ReplyBody::Commit(CommitReply { outcome: Outcome::Seen(answers), .. }) = reply.body
        else {
            return self.handle_failure(now, reply.id, &sent);
        };
        let mut answers = answers.into_iter();
        for &position in &sent.positions {
            let key_search = &mut self.search.per_key[position as usize];
            match answers.next() {
                None => key_search.stage = Stage::NOW,
                Some(Err(redirect)) => key_search.follow(now, redirect, shared),
                Some(Ok(seen)) => {
                    key_search.note_answer(sent.cell, shared);
                    key_search.stage = Stage::Done;
                    self.bytes += seen.stored.as_ref().map_or(0, Bytes::len);
                    let (version, before) =
                        (seen.version, self.seen[position as usize].replace(seen));
                    self.has_news |=
                        version.exists && before.is_none_or(|it| it.version != version);
                }
            }
        }
        self.has_failed = self.bytes > COMMIT_BYTES_MAX;
    }

    pub fn handle_failure(&mut self, now: Time, id: RequestId, sent: &SentRequest) {
        self.search.for_awaiting(id, sent, |key_search| key_search.retry(now));
    }

    /// Ends the locks that `server` has given, without waiting.
    pub fn release_at(&self, now: Time, server: ServerId, shared: &mut Shared) {
        let Shared { cluster, in_flight, .. } = shared;
        if let Some(seat) = cluster.seat_of(server)
            && cluster.server(server).link == Link::Open
        {
            let (keys, rank, hold) = (Vec::new(), self.rank, Duration::ZERO);
            let end =
                CommitRequest::Lock { keys, rank, hold, is_bare: true, is_shared: self.is_shared };
            let end = RequestBody::Commit(end.into());
            in_flight.send(now, cluster, (seat.cell(), server), Purpose::Lock, end);
        }
    }

    pub fn withhold(&mut self) {
        self.seen.fill(None);
    }

    pub fn end(mut self, now: Time, shared: &mut Shared) -> Output {
        self.search.note_misses(now, Service::Writes, shared);
        let mut unreachable = Vec::new();
        for (position, key_search) in self.search.per_key.iter().enumerate() {
            match key_search.stage {
                Stage::DuplicateOf(earlier) => {
                    self.seen[position] = self.seen[earlier as usize].clone()
                }
                _ if self.seen[position].is_none() => {
                    unreachable.push(self.lock.keys[position].clone())
                }
                _ => {}
            }
        }
        let seen: Option<_> = self.seen.into_iter().collect();
        let locked = seen.map(|seen| Locked { rank: self.rank, seen });
        let servers = self.search.take_servers();
        Output::Locked(
            self.search.ticket,
            locked.ok_or(unreachable),
            self.search.take_items(&servers),
        )
    }
}
