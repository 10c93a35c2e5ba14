//! Queries and writes in progress. Only `advance` sends, and never for one that has ended.
//!
//! A `query`, a `commit`, a lock (`locking`) and a `listing` each hold a `search`, which has one `key_search`
//! for each key. `sampling`, `redirects`, `asks` and `waits` are parts of a query.

mod asks;
mod commit;
mod key_search;
mod listing;
mod locking;
mod query;
mod redirects;
mod sampling;
mod search;
mod waits;

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::data::Reply;
use huddle_wire::{RequestId, ServerId};

pub(crate) use commit::{Closings, Committing, Lanes};
pub(crate) use listing::Listing;
pub(crate) use locking::Locking;
pub(crate) use query::Query;

use crate::Output;
use crate::health::in_flight::SentRequest;
use crate::shared::Shared;

/// The longest pause before a cell whose clock is behind is asked again. Guessed: the clock may be set
/// meanwhile, or a doubt may end.
const CLOCK_PAUSE_MAX: Duration = Duration::from_millis(200);

/// How a request came to have no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// It never left this process.
    Unsent,
    /// The server did nothing with it.
    Refused,
    /// It is slow, and may yet be answered.
    Late,
    /// The server may have acted on it, and will never say.
    Lost,
}

/// The large ones are boxed, since a B-tree moves its entries about.
pub(crate) enum Operation {
    Query(Box<Query>),
    Listing(Listing),
    Commit(Box<Committing>),
    Lock(Locking),
}

impl Operation {
    /// How many keys it has.
    pub fn len(&self) -> usize {
        match self {
            Self::Query(query) => query.len(),
            Self::Commit(commit) => commit.len(),
            Self::Lock(lock) => lock.len(),
            Self::Listing(_) => 0,
        }
    }

    /// It waits even for a dead cell, as `outages` explains.
    pub fn set_router_idle(&mut self, is_idle: bool) {
        self.search().found_router_idle = is_idle;
    }

    pub fn hasten(&mut self) {
        self.search().is_hasty = true;
    }

    /// As in [`Router::make_way`](crate::Router::make_way).
    pub fn make_way(&mut self, now: Time, shared: &mut Shared) {
        self.hasten();
        let Self::Query(query) = self else { return };
        let search = &mut query.search;
        for key_search in search.per_key.iter().filter(|it| it.is_under_way()) {
            shared.outages.note_holdup(now, search.began_at, key_search.cell);
        }
    }

    pub fn end_by(&mut self, deadline: Time) {
        let search = self.search();
        search.deadline = search.deadline.min(deadline);
    }

    /// Takes a request to `server` out of its fan-out, or puts it back.
    pub fn set_counted(&mut self, server: ServerId, counts: bool) {
        if counts { self.search().recount(server) } else { self.search().uncount(server) }
    }

    fn search(&mut self) -> &mut search::Search {
        match self {
            Self::Query(query) => &mut query.search,
            Self::Commit(commit) => &mut commit.search,
            Self::Lock(lock) => &mut lock.search,
            Self::Listing(listing) => &mut listing.search,
        }
    }

    pub fn has_ended(&self, now: Time) -> bool {
        match self {
            Self::Query(query) => query.has_ended(now),
            Self::Commit(commit) => commit.has_ended(now),
            Self::Lock(lock) => lock.has_ended(now),
            Self::Listing(listing) => listing.has_ended(now),
        }
    }

    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        match self {
            Self::Query(query) => query.advance(now, shared),
            Self::Commit(commit) => commit.advance(now, shared),
            Self::Lock(lock) => lock.advance(now, shared),
            Self::Listing(listing) => listing.advance(now, shared),
        }
    }

    /// Takes any reply but a refusal.
    pub fn handle_reply(
        &mut self,
        now: Time,
        sent: SentRequest,
        reply: Reply,
        shared: &mut Shared,
    ) {
        match self {
            Self::Query(query) => query.handle_reply(now, sent, reply, shared),
            Self::Commit(commit) => commit.handle_reply(now, sent, reply, shared),
            Self::Lock(lock) => lock.handle_reply(now, sent, reply, shared),
            Self::Listing(listing) => listing.handle_reply(now, sent, reply, shared),
        }
    }

    /// Only a leader takes a commit, so that just waits.
    pub fn handle_late(&mut self, now: Time, id: RequestId, sent: &SentRequest) {
        match self {
            Self::Query(query) => query.handle_failure(now, id, sent, Failure::Late),
            Self::Commit(_) | Self::Lock(_) => {}
            Self::Listing(listing) => listing.handle_failure(now, id, sent),
        }
    }

    pub fn handle_failure(
        &mut self,
        now: Time,
        id: RequestId,
        sent: &SentRequest,
        failure: Failure,
        shared: &mut Shared,
    ) {
        match self {
            Self::Query(query) => query.handle_failure(now, id, sent, failure),
            Self::Commit(commit) => commit.handle_failure(now, id, sent, failure, shared),
            Self::Lock(lock) => lock.handle_failure(now, id, sent),
            Self::Listing(listing) => listing.handle_failure(now, id, sent),
        }
    }

    pub fn cut_short(&mut self, now: Time) {
        self.search().deadline = now;
    }

    /// Its deadline, and whether it is hasty.
    pub fn patience(&mut self) -> (Time, bool) {
        let search = self.search();
        (search.deadline, search.is_hasty)
    }

    /// Forgets what cells have told it, since they may have been given up. It is about to end.
    pub fn withhold(&mut self, now: Time, shared: &mut Shared) {
        match self {
            Self::Query(query) => query.withhold(),
            Self::Commit(commit) => commit.withhold(now, shared),
            Self::Lock(lock) => lock.withhold(),
            Self::Listing(listing) => listing.withhold(),
        }
    }

    pub fn end(self, now: Time, shared: &mut Shared) -> Output {
        match self {
            Self::Query(query) => query.end(now, shared),
            Self::Commit(commit) => commit.end(now, shared),
            Self::Lock(lock) => lock.end(now, shared),
            Self::Listing(listing) => listing.end(now, shared),
        }
    }
}
