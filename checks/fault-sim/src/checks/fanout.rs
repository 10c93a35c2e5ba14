//! Promise 5: an observer that sees only the traffic counts the fan-out that each query reports.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use huddle_router::Ticket;
use huddle_wire::ServerId;
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::data::{Request, RequestBody};

use super::{Checked, Promise, Violation, ensure};

#[derive(Default)]
pub(crate) struct Observer {
    /// The open query that asks each router for each key.
    asked: BTreeMap<(usize, Bytes), Ticket>,
    reached: BTreeMap<(usize, Ticket), BTreeSet<ServerId>>,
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

    pub fn ended(&mut self, router: usize, ticket: Ticket, reported: u32) -> Checked {
        self.asked.retain(|(at, _), asker| (*at, *asker) != (router, ticket));
        let reached = self.reached.remove(&(router, ticket)).unwrap_or_default();
        ensure(reached.len() == reported as usize, Promise::Fanout, || {
            format!("router {router} reported {reported} for {ticket:?}, but reached {reached:?}")
        })
    }

    pub fn forget(&mut self, router: usize) {
        self.asked.retain(|(at, _), _| *at != router);
        self.reached.retain(|(at, _), _| *at != router);
    }
}
