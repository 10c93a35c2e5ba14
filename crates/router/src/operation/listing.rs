//! One page of a scan: it is asked of the leader of the cursor's home, wherever that has gone.
//!
//! Listing changes nothing, so it is asked again after any failure, until the deadline. A leader
//! lists under its lease. So for quorum reads, which rely on no clock, a witness must vouch for it.

use huddle_base::{Time, probe};
use huddle_wire::data::{Read, Reply, ReplyBody, RequestBody};
use huddle_wire::keyspace::{Cursor, List, Page};
use huddle_wire::{CellId, KeyHash, RequestId, ServerId};

use super::key_search::{KeySearch, Stage};
use super::search::{Search, SubRequest};
use crate::in_flight::{Purpose, SentRequest};
use crate::outages::Service;
use crate::server::Need;
use crate::shared::Shared;
use crate::{Output, Reads, Ticket};

pub(crate) struct Listing {
    /// It searches for one hash, to find the home.
    pub(super) search: Search,
    list: List,
    page: Option<Page>,
    /// It waits until the writes that had ended by then are fenced, whatever their keys.
    follows: Option<Time>,
    unconfirmed: Option<UnconfirmedPage>,
}

/// What a server listed, believing that it led.
struct UnconfirmedPage {
    cell: CellId,
    leader: ServerId,
    stamp: Option<u64>,
    page: Page,
}

impl Listing {
    pub fn new(
        now: Time,
        ticket: Ticket,
        list: List,
        follows: Option<Time>,
        shared: &Shared,
    ) -> Self {
        let hash = list.from.first_hash();
        let page =
            hash.is_none().then(|| Page { keys: Vec::new(), next: Cursor::END, after: None });
        let hash = hash.unwrap_or(KeyHash(0));
        let per_key = vec![KeySearch::new(hash, shared.cluster.home(hash))];
        Self {
            search: Search::from_key_searches(now, ticket, per_key, shared),
            list,
            page,
            follows,
            unconfirmed: None,
        }
    }

    pub fn has_ended(&self, now: Time) -> bool {
        self.page.is_some()
            || self.search.per_key[0].stage == Stage::Done
            || self.search.deadline <= now
    }

    pub fn advance(&mut self, now: Time, shared: &mut Shared) {
        self.search.give_up(now, Service::Writes, shared);
        if self.follows.is_some_and(|ended_by| shared.common.doubts.read().concern(ended_by, None))
        {
            if self.search.is_hasty {
                self.search.per_key[0].stage = Stage::Done;
            }
            return;
        }
        for (cell, position) in self.search.ready(now, shared) {
            self.unconfirmed.take_if(|it| it.cell != cell);
            let leader = self.unconfirmed.as_ref().map(|it| it.leader);
            let (need, purpose, body) = match leader {
                None if shared.format_version().is_at_least_0_5() => {
                    (Need::Leader, Purpose::List, RequestBody::List(self.list.clone()))
                }
                None => (Need::Leader, Purpose::List, RequestBody::WholeList(self.list.whole())),
                Some(_) => {
                    (Need::Any, Purpose::PageWitness, RequestBody::Read(Read::witness(shared.id)))
                }
            };
            let Some(server) = shared.cluster.pick(now, cell, need, leader) else { continue };
            let part = SubRequest { cell, server, positions: vec![position] };
            self.search.send(now, part, purpose, body, shared);
        }
    }

    pub fn handle_reply(
        &mut self,
        now: Time,
        sent: SentRequest,
        mut reply: Reply,
        shared: &mut Shared,
    ) {
        if let ReplyBody::WholeList(answer) = reply.body {
            reply.body = ReplyBody::List(answer.map(|page| self.list.page_of(page)));
        }
        let key_search = &mut self.search.per_key[0];
        match reply.body {
            ReplyBody::Read { .. } if matches!(sent.purpose, Purpose::PageWitness) => {
                self.take_witness(now, &sent, &reply, shared);
            }
            ReplyBody::List(Ok(page)) if self.list.is_advanced_by(&page) => {
                if shared.options.reads != Reads::Quorum {
                    self.page = Some(page);
                } else if self.unconfirmed.is_none() && key_search.cell == sent.cell {
                    let (cell, leader, stamp) = (sent.cell, sent.server, reply.quorum_stamp);
                    self.unconfirmed = Some(UnconfirmedPage { cell, leader, stamp, page });
                    key_search.stage = Stage::NOW;
                } else {
                    self.handle_failure(now, reply.id, &sent);
                }
            }
            ReplyBody::List(Err(redirect)) if key_search.stage == Stage::Sent(reply.id) => {
                key_search.follow(now, redirect, shared);
            }
            _ => self.handle_failure(now, reply.id, &sent),
        }
    }

    fn take_witness(&mut self, now: Time, sent: &SentRequest, reply: &Reply, shared: &mut Shared) {
        let is_about = |it: &mut UnconfirmedPage| it.cell == sent.cell && it.leader != sent.server;
        match self.unconfirmed.take_if(is_about) {
            Some(it) if it.stamp.is_some() && it.stamp == reply.quorum_stamp => {
                self.page = Some(it.page);
            }
            _ => {
                probe::hit("router: a page didn't count");
                shared.cluster.server(sent.server).fail(now);
                self.handle_failure(now, reply.id, sent);
            }
        }
    }

    /// A request that is only late is asked again too, in case the cell has a new leader.
    pub fn handle_failure(&mut self, now: Time, id: RequestId, sent: &SentRequest) {
        self.search.for_awaiting(id, sent, |key_search| key_search.retry(now));
    }

    pub fn end(self, now: Time, shared: &mut Shared) -> Output {
        self.search.note_misses(now, Service::Writes, shared);
        Output::Listed(self.search.ticket, self.page)
    }
}
