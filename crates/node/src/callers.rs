//! The routers that call this server, whatever it hosts. A recovery learns from these which routers run, and which
//! have withdrawn (`huddle_wire::enrolment`).

use std::collections::{BTreeMap, BTreeSet};

use huddle_base::Time;
use huddle_wire::control::Notice;
use huddle_wire::enrolment::{CellSays, FromRouter, ROUTERS_MAX, RouterSays, SILENCE, ToRouter};
use huddle_wire::peer::Output;
use huddle_wire::{CellId, ConnectionId, RouterId};

#[derive(Default)]
pub(crate) struct Callers {
    last_calls: BTreeMap<ConnectionId, (RouterId, CellId, Time)>,
    /// Only a locked server keeps these.
    withdrawn: BTreeSet<RouterId>,
}

impl Callers {
    pub fn note(&mut self, now: Time, connection: ConnectionId, message: &FromRouter) {
        self.last_calls.insert(connection, (message.router, message.cell, now));
    }

    /// What a locked server answers.
    pub fn answer_while_locked(&mut self, message: FromRouter) -> Option<Notice> {
        let FromRouter { router, cell, body, .. } = message;
        if body != RouterSays::Withdrawn {
            return Some(withdraw(router, cell));
        }
        self.withdrawn.extend((self.withdrawn.len() < ROUTERS_MAX).then_some(router));
        None
    }

    /// Tells all that are connected to withdraw.
    pub fn recall(&self) -> impl Iterator<Item = Output> {
        let all = self.last_calls.iter();
        all.map(|(&to, &(router, cell, _))| Output::Notice(to, withdraw(router, cell)))
    }

    pub fn handle_closed(&mut self, connection: ConnectionId) {
        self.last_calls.remove(&connection);
    }

    pub fn heard_lately(&self, now: Time) -> BTreeSet<RouterId> {
        self.last_calls.values().filter(|it| now - it.2 < SILENCE).map(|it| it.0).collect()
    }

    pub fn withdrawn(&self) -> BTreeSet<RouterId> {
        self.withdrawn.clone()
    }
}

fn withdraw(router: RouterId, cell: CellId) -> Notice {
    Notice::Enrolment(ToRouter { router, cell, body: CellSays::Withdraw })
}
