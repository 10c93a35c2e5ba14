//! Which server's counter issues the cluster's stamps, and what leaders tell the coordinator of it.
//!
//! All leaders ask the same one, because two counters' stamps can't be compared. No answer depends on that.

use serde::{Deserialize, Serialize};

use crate::{Map, ServerEntry, ServerId};

/// Derived: one for each of three failure domains.
const CANDIDATES: usize = 3;

/// How a leader has fared with the counter since its last report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CounterReport {
    /// Its map's first candidate, and how that has served. None if it has been asked too little to say.
    pub finding: Option<(ServerId, CounterFinding)>,
    /// Whether any entry has gone without a stamp.
    pub has_unstamped: bool,
}

/// How a counter has served one leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CounterFinding {
    /// It answers in time.
    Prompt,
    /// Its answers keep writes waiting. That may be the leader's own fault.
    Slow,
    /// It doesn't answer, so this leader asks another, or none.
    Silent,
}

/// The counter, and the servers that leaders turn to while it is silent. No two are in one domain, or else in one cell, if
/// that can be avoided. Spares come first, since they have nothing else to do, but not those that were dismissed.
pub fn counter_candidates(map: &Map) -> Vec<ServerId> {
    let mut servers = Vec::from_iter(map.servers.iter().map(|it| (map.cell_of(it.id), it)));
    servers.sort_by_key(|(cell, it)| {
        let is_dismissed = map.seating.dismissed.contains_key(&it.id);
        (Some(it.id) != map.ordered.counter, is_dismissed, cell.is_some(), it.id)
    });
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
