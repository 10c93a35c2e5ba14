//! Routers' connections that take no request for seconds, or deliver what they took seconds late.
//!
//! A commit's request may so arrive after its router has repeated it, given it up or gone on.

use std::collections::BTreeMap;

use huddle_router::Port;
use huddle_wire::ServerId;
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::data::{Request, RequestBody};
use rand::Rng;

use crate::world::{MILLISECOND, Micros, SECOND, World};

/// The odds that a request finds its connection blocked, and that a write is held up in it.
const BLOCK_ODDS: f64 = 0.004;
const HOLD_ODDS: f64 = 0.03;

#[derive(Default)]
pub(crate) struct Stalls {
    /// Until when each link takes nothing, and until when it delivers nothing.
    blocked_until: BTreeMap<usize, Micros>,
    held_until: BTreeMap<usize, Micros>,
}

impl World {
    pub fn is_blocked(&mut self, router: usize, server: ServerId) -> bool {
        let begins = self.stalls.is_some() && self.should_inject(BLOCK_ODDS);
        let Some(stalls) = self.stalls.as_mut().filter(|_| self.is_fault_phase) else {
            return false;
        };
        let link = self.routers[router].links[&(server, Port::Data)];
        if begins {
            stalls.blocked_until.insert(link, self.now + self.random.random_range(1..4 * SECOND));
        }
        stalls.blocked_until.get(&link).is_some_and(|&until| self.now < until)
    }

    /// When to try again, if `link` delivers nothing to its server now.
    pub fn held_until(&self, link: usize) -> Option<Micros> {
        let until = *self.stalls.as_ref()?.held_until.get(&link)?;
        (self.is_fault_phase && self.now < until).then(|| until.min(self.now + 500 * MILLISECOND))
    }

    /// May hold up a write that is about to be sent. Says whether to break its link.
    pub fn stall_write(&mut self, link: usize, request: &Request) -> bool {
        let is_write =
            matches!(&request.body, RequestBody::Commit(it) if **it != CommitRequest::Mark);
        let is_held = is_write && self.stalls.is_some() && self.should_inject(HOLD_ODDS);
        if let Some(stalls) = self.stalls.as_mut().filter(|_| is_held) {
            let span = self.random.random_range(1..5 * SECOND) >> self.random.random_range(0..6);
            stalls.held_until.insert(link, self.now + span);
        }
        is_held && self.random.random()
    }
}
