//! Promise 5: an observer that sees only the traffic counts the fan-out that each query reports.
//!
//! Queries share looks, so the traffic doesn't show which look served which. A query may report a server that it didn't reach
//! itself only if that was sent a look for one of its keys meanwhile. The node's `hot_fanout.rs` has the exact count.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_router::{Answered, Ticket};
use huddle_wire::ServerId;
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::data::{Request, RequestBody};
use huddle_wire::looks::{LookBody, LookMessage};

use super::{Checked, Promise, Violation, ensure};

#[derive(Default)]
pub(crate) struct Observer {
    /// The open query that asks each router for each key.
    asked: BTreeMap<(usize, Bytes), Ticket>,
    reached: BTreeMap<(usize, Ticket), BTreeSet<ServerId>>,
    looked_at: BTreeMap<(usize, Ticket), BTreeSet<ServerId>>,
}

impl Observer {
    pub fn is_asked(&self, router: usize, key: &Bytes) -> bool {
        self.asked.contains_key(&(router, key.clone()))
    }

    pub fn began(&mut self, router: usize, ticket: Ticket, keys: Vec<Bytes>) {
        self.asked.extend(keys.into_iter().map(|key| ((router, key), ticket)));
    }

    pub fn saw(&mut self, router: usize, server: ServerId, request: &Request) -> Checked {
        let first_key = match &request.body {
            // If a query counted a ping, `ended` would find one too many.
            RequestBody::Read(read) if read.keys.is_empty() => return Ok(()),
            RequestBody::Read(read) => read.keys.iter().next(),
            RequestBody::Commit(request) => match &**request {
                CommitRequest::Lock { keys, is_shared: true, .. } if !keys.is_empty() => {
                    keys.first().map(|it| &it.0[..])
                }
                _ => return Ok(()),
            },
            RequestBody::List(_) => return Ok(()),
        };
        let ticket =
            first_key.and_then(|key| self.asked.get(&(router, Bytes::copy_from_slice(key))));
        let stray = || Violation::new(Promise::Fanout, format!("{request:?} serves no open query"));
        self.reached.entry((router, *ticket.ok_or_else(stray)?)).or_default().insert(server);
        Ok(())
    }

    pub fn saw_look(&mut self, server: ServerId, look: &LookMessage) {
        let (LookBody::Forward(sought) | LookBody::Read(sought)) = &look.body else { return };
        for ((router, key), &ticket) in &self.asked {
            if sought.iter().any(|it| it.key == key) {
                self.looked_at.entry((*router, ticket)).or_default().insert(server);
            }
        }
    }

    /// `answered` is none if the query was refused.
    pub fn ended(&mut self, router: usize, ticket: Ticket, answered: Option<&Answered>) -> Checked {
        self.asked.retain(|(at, _), asker| (*at, *asker) != (router, ticket));
        let mut reached = self.reached.remove(&(router, ticket)).unwrap_or_default();
        let looked_at = self.looked_at.remove(&(router, ticket)).unwrap_or_default();
        let (reported, servers) = answered.map_or((0, &[][..]), |it| (it.fanout, &it.servers));
        reached.extend(servers.iter().filter(|it| looked_at.contains(it)));
        let is_right = reached.len() == reported as usize && reached.iter().eq(servers);
        // These name the servers of another query's look. Their runs must go on to a wrong answer.
        let takes_other_looks =
            [Bug::JoinEarlierLook, Bug::TakeOtherLook].into_iter().any(planted::is_on);
        ensure(is_right || takes_other_looks, Promise::Fanout, || {
            format!("router {router} reported {reported} for {ticket:?}, but reached {reached:?}")
        })
    }

    pub fn forget(&mut self, router: usize) {
        self.asked.retain(|(at, _), _| *at != router);
        self.reached.retain(|(at, _), _| *at != router);
        self.looked_at.retain(|(at, _), _| *at != router);
    }
}
