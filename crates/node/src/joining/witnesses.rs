//! Asks the servers outside the coordinator's group whether its seats have changed hands.
//!
//! A host with an empty disk may be a former one, which was given an old map by a host with an old
//! disk. A cell's server asks the coordinator about that, but the coordinator has nobody above it. So
//! while it has no leader, such a host takes no part until every server that is up has been asked for a
//! later map, and one has answered. Any that the map lists could have been given the seat. The hosts
//! that it has heard are asked too, since their maps may list more servers than its own.
//!
//! It leaves out a later map that only unreachable servers have: see `journal/rejoining.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::{Map, Seats, ServerId};

/// How long it waits before each round. Guessed: a leader, if there is one, answers before the first.
const INTERVAL: Duration = Duration::from_millis(250);
/// After so many rounds, the servers that haven't answered count as down. Guessed.
const ROUNDS_MAX: u32 = 6;

#[derive(Default)]
pub(crate) struct Witnesses {
    /// Those that have no later map. At most the servers that were asked.
    answered: BTreeSet<ServerId>,
    asked: BTreeSet<ServerId>,
    rounds: u32,
    first_round: Option<Time>,
    next_round: Option<Time>,
}

impl Witnesses {
    /// A server without a map knows nothing, unless the asker has none either.
    pub fn handle_answer(&mut self, own_version: u64, from: ServerId, map_version: u64) {
        if (own_version.min(1)..=own_version).contains(&map_version) && self.asked.contains(&from) {
            self.answered.insert(from);
        }
    }

    /// Whether a question of `asked_at` was one of these rounds.
    pub fn has_asked_at(&self, asked_at: Time, now: Time) -> bool {
        self.first_round.is_some_and(|first| (first..=now).contains(&asked_at))
    }

    /// Whether none of `servers` that is up has a later map.
    pub fn confirm(&self, servers: &[ServerId]) -> bool {
        let count = servers.iter().filter(|server| self.answered.contains(server)).count();
        count == servers.len() || (count > 0 && self.rounds > ROUNDS_MAX)
    }

    /// One of `servers` that has answered, if they confirm it.
    pub fn confirmed_by(&self, servers: &[ServerId]) -> Option<ServerId> {
        servers
            .iter()
            .copied()
            .find(|it| self.answered.contains(it))
            .filter(|_| self.confirm(servers))
    }

    /// Those of `servers` that are to be asked now.
    pub fn advance(&mut self, now: Time, mut servers: Vec<ServerId>) -> Vec<ServerId> {
        if now < *self.next_round.get_or_insert(now + INTERVAL) {
            return Vec::new();
        }
        probe::hit("node: an empty host asks for a later map");
        (self.rounds, self.next_round) = (self.rounds.saturating_add(1), Some(now + INTERVAL));
        self.first_round.get_or_insert(now);
        self.asked.extend(&servers);
        servers.retain(|server| !self.answered.contains(server));
        servers
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_round
    }
}

/// Whom a host must ask. Without a map, the other hosts: if they have none, no seat has ever moved.
pub(crate) fn servers_to_ask(me: ServerId, hosts: Seats, map: Option<&Map>) -> Vec<ServerId> {
    let Some(map) = map else { return hosts.servers.into_iter().filter(|&it| it != me).collect() };
    let servers = map.servers.iter().map(|server| server.id);
    servers.filter(|server| !hosts.servers.contains(server)).collect()
}
