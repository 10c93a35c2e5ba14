//! Which server's counter a leader asks: the first of the map's candidates that is known to answer.
//!
//! All leaders have the same candidates, so they soon share one. No answer depends on that.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::{Map, ServerEntry, ServerId};

/// Derived: one for each of three failure domains.
const CANDIDATES: usize = 3;
/// A candidate that is preferred and silent is called this often. Guessed.
const CALL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Counters {
    map_version: u64,
    /// In order of preference, each with whether it has answered since a request was last given up.
    candidates: Vec<(ServerId, bool)>,
    call_at: Time,
}

/// Spares come first, since they have nothing else to do. No two are in one domain, or else in one cell, if that can be
/// avoided.
pub fn counter_candidates(map: &Map) -> Vec<ServerId> {
    let mut servers = Vec::from_iter(map.servers.iter().map(|it| (map.cell_of(it.id), it)));
    servers.sort_by_key(|(cell, it)| (cell.is_some(), it.id));
    let mut chosen = Vec::new();
    while chosen.len() < CANDIDATES && !servers.is_empty() {
        let overlap = |&at: &usize| {
            let ((cell, server), mut chosen) = (servers[at], chosen.iter());
            let shares_domain =
                chosen.clone().any(|it: &(_, &ServerEntry)| it.1.domain == server.domain);
            (shares_domain, cell.is_some() && chosen.any(|it| it.0 == cell))
        };
        let next = (0..servers.len()).min_by_key(overlap).expect("some are left");
        chosen.push(servers.remove(next));
    }
    chosen.into_iter().map(|(_, server)| server.id).collect()
}

impl Counters {
    pub fn follow(&mut self, map: &Map) {
        if std::mem::replace(&mut self.map_version, map.version) != map.version {
            let answers = |server| (server, self.candidates.contains(&(server, true)));
            self.candidates = counter_candidates(map).into_iter().map(answers).collect();
        }
    }

    pub fn chosen(&self) -> Option<ServerId> {
        self.candidates.iter().find(|it| it.1).map(|it| it.0)
    }

    pub fn note_answer(&mut self, from: ServerId) {
        self.candidates.iter_mut().for_each(|it| it.1 |= it.0 == from);
    }

    pub fn doubt(&mut self, server: ServerId) {
        self.candidates.iter_mut().for_each(|it| it.1 &= it.0 != server);
    }

    /// The others may have gone with the chosen one, and no write is to wait for a second.
    pub fn doubt_all(&mut self) {
        self.candidates.iter_mut().for_each(|it| it.1 = false);
        self.call_at = Time::ZERO;
    }

    /// Those that are to be asked now whether they answer. A leader is advanced often enough without a timer.
    pub fn take_calls(&mut self, now: Time) -> impl Iterator<Item = ServerId> {
        let is_due = self.call_at <= now;
        if is_due {
            self.call_at = now + CALL_INTERVAL;
        }
        self.candidates.iter().take_while(move |it| is_due && !it.1).map(|it| it.0)
    }
}
