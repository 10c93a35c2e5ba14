//! The judge of settings: a recovery that keeps a whole cell keeps every confirmed change.
//!
//! Each change adds a user. No cell logs those, so they rest on the servers' maps alone.

use std::collections::BTreeSet;

use huddle_base::probe;
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::service::Change;
use huddle_wire::{Map, RequestId};

use super::{Checked, Promise, ensure};

/// Above the id of any other order.
const FIRST_NUMBER: u64 = 1 << 50;

#[derive(Default)]
pub(crate) struct Settings {
    given: u64,
    confirmed: BTreeSet<u64>,
}

impl Settings {
    pub fn next_order(&mut self) -> (RequestId, Order) {
        let number = FIRST_NUMBER + self.given;
        self.given += 1;
        let user = Change::User { name: number.to_string(), old: None, new: Some("on".into()) };
        (RequestId(number), Order::Configure(vec![user]))
    }

    pub fn hear(&mut self, answer: &Notice) {
        if let Notice::Ordered {
            id: RequestId(number @ FIRST_NUMBER..),
            result: Ok(Effect::Done),
        } = answer
        {
            self.confirmed.insert(*number);
        }
    }

    /// Judges the first map of a generation.
    pub fn check_recovery(&mut self, map: &Map, has_whole_cell: bool) -> Checked {
        let is_gone = |number: &u64| !map.service.users.contains_key(&number.to_string());
        let gone = Vec::from_iter(self.confirmed.extract_if(.., is_gone));
        if has_whole_cell && !self.confirmed.is_empty() {
            probe::hit("sim: a recovery kept a confirmed user");
        }
        ensure(gone.is_empty() || !has_whole_cell, Promise::Durable, || {
            format!("a recovery has lost the confirmed users {gone:?}")
        })
    }
}
