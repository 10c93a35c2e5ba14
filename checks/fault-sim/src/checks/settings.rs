//! The judge of settings: a recovery that keeps a whole cell keeps every confirmed change. So would a power cut
//! of all servers, at the instant at which the change is confirmed.
//!
//! Each change adds a user. No cell logs those, so they rest on the servers' maps alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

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
    unjudged: Vec<u64>,
    /// The latest map that each machine has ever had on its disk.
    synced: BTreeMap<usize, Arc<Map>>,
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
            self.unjudged.push(*number);
        }
    }

    pub fn note_synced(&mut self, machine: usize, map: &Arc<Map>) {
        let age = |map: &Map| (map.generation(), map.version);
        if self.synced.get(&machine).is_none_or(|it| age(it) < age(map)) {
            self.synced.insert(machine, map.clone());
        }
    }

    /// Judges the changes that have just been confirmed: there must be two disks for each cell.
    pub fn check_power_cut(&mut self) -> Checked {
        self.unjudged.drain(..).try_for_each(|number| {
            probe::hit("sim: a confirmed user was judged against a power cut");
            let maps = self
                .synced
                .values()
                .filter(|it| it.service.users.contains_key(&number.to_string()));
            let cells = maps.clone().map(|it| it.live_cells().count()).min().unwrap_or(1);
            let disks = maps.count();
            ensure(disks >= 2 * cells, Promise::Durable, || {
                format!(
                    "user {number} was confirmed to {cells} cells while it was on {disks} disks"
                )
            })
        })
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
