//! One page of a scan: it is asked of the leader of the cursor's home, wherever that has gone.
//!
//! Listing changes nothing, so it is asked again after any failure, until the deadline.

use huddle_base::Time;
use huddle_wire::data::{Reply, ReplyBody, RequestBody};
use huddle_wire::keyspace::{Cursor, List, Page};
use huddle_wire::{KeyHash, RequestId};

use super::key_search::{KeySearch, Stage};
use super::search::{Search, SubRequest};
use crate::health::in_flight::{Purpose, SentRequest};
use crate::health::outages::Service;
use crate::health::server::Need;
use crate::shared::Shared;
use crate::{Output, Ticket};

pub(crate) struct Listing {
    /// It searches for one hash, to find the home.
    pub(super) search: Search,
    list: List,
    page: Option<Page>,
}

impl Listing {
    pub fn new(now: Time, ticket: Ticket, list: List, shared: &Shared) -> Self {
        let hash = list.from.first_hash();
        let page =
            hash.is_none().then(|| Page { keys: Vec::new(), next: Cursor::END, after: None });
        let hash = hash.unwrap_or(KeyHash(0));
        let per_key = vec![KeySearch::new(hash, shared.cluster.home(hash))];
        Self { search: Search::from_key_searches(now, ticket, per_key, shared), list, page }
    }

    pub fn has_ended(&self, now: Time) -> bool {
        self.page.is_some()
            || self.search.per_key[0].stage == Stage::Done
            || self.search.deadline <= now
    }

    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        self.search.give_up(now, Service::Writes, shared);
        for (cell, position) in self.search.ready(now, shared) {
            let Some(server) = shared.cluster.pick(now, cell, Need::Leader, None) else { continue };
            let part = SubRequest { cell, server, positions: vec![position] };
            self.search.send(
                now,
                part,
                Purpose::List,
                RequestBody::List(self.list.clone()),
                shared,
            );
        }
    }

    pub fn handle_reply(
        &mut self,
        now: Time,
        sent: SentRequest,
        reply: Reply,
        shared: &mut Shared,
    ) {
        let key_search = &mut self.search.per_key[0];
        match reply.body {
            ReplyBody::List(Ok(page)) if self.list.is_advanced_by(&page) => self.page = Some(page),
            ReplyBody::List(Err(redirect)) if key_search.stage == Stage::Sent(reply.id) => {
                key_search.follow(now, redirect, shared);
            }
            _ => self.handle_failure(now, reply.id, &sent),
        }
    }

    /// A request that is only late is asked again too, in case the cell has a new leader.
    pub fn handle_failure(&mut self, now: Time, id: RequestId, sent: &SentRequest) {
        self.search.for_awaiting(id, sent, |key_search| key_search.retry(now));
    }

    pub fn withhold(&mut self) {
        self.page = None;
    }

    pub fn end(self, now: Time, shared: &mut Shared) -> Output {
        self.search.note_misses(now, Service::Writes, shared);
        Output::Listed(self.search.ticket, self.page)
    }
}
