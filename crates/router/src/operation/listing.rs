//! One page of a scan: it is asked of the leader of the cursor's home, wherever that has gone.
//!
//! Listing changes nothing, so it is asked again after any failure, until the deadline.

use huddle_wire::data::{Reply, ReplyBody, RequestBody};
use huddle_wire::keyspace::{Cursor, List, Page};
use huddle_wire::{KeyHash, RequestId, Time};

use super::search::{Search, Share};
use super::trail::{Stage, Trail};
use crate::flights::{Flight, Purpose};
use crate::server::Need;
use crate::shared::Shared;
use crate::{Output, Ticket};

pub(crate) struct Listing {
    /// It has one trail, which looks for the home.
    search: Search,
    list: List,
    page: Option<Page>,
}

impl Listing {
    pub fn new(now: Time, ticket: Ticket, list: List, shared: &Shared) -> Self {
        let hash = list.from.first_hash();
        let page = hash.is_none().then(|| Page { keys: Vec::new(), next: Cursor::END });
        let hash = hash.unwrap_or(KeyHash(0));
        let trails = vec![Trail::new(hash, shared.cluster.home(hash))];
        Self { search: Search::along(now, ticket, trails, shared), list, page }
    }

    pub fn has_ended(&self, now: Time) -> bool {
        self.page.is_some() || self.search.deadline <= now
    }

    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        for (cell, position) in self.search.ready(now, shared) {
            let Some(server) = shared.cluster.pick(now, cell, Need::Leader, None) else { continue };
            let share = Share { cell, server, positions: vec![position] };
            self.search.send(now, share, Purpose::List, RequestBody::List(self.list), shared);
        }
    }

    pub fn handle_reply(&mut self, now: Time, flight: Flight, reply: Reply, shared: &mut Shared) {
        let trail = &mut self.search.trails[0];
        match reply.body {
            ReplyBody::List(Ok(page)) if page.next > self.list.from => self.page = Some(page),
            ReplyBody::List(Err(redirect)) if trail.stage == Stage::Sent(reply.id) => {
                trail.follow(now, redirect, shared);
            }
            _ => self.handle_failure(now, reply.id, &flight),
        }
    }

    /// A request that is only late is asked again too, in case the cell has a new leader.
    pub fn handle_failure(&mut self, now: Time, id: RequestId, flight: &Flight) {
        self.search.for_awaiting(id, flight, |trail| trail.retry(now));
    }

    pub fn end(self) -> Output {
        Output::Listed(self.search.ticket, self.page)
    }
}
