//! Logs the changes in a server's status that an operator would want to know of: its cluster, its
//! cell, its readiness, its leadership, what it waits for, and whether its disk has room.
//!
//! The status is sampled at intervals, so a change that is undone at once may not be logged.

use huddle_base::Time;
use huddle_node::Node;
use huddle_wire::control::ServerStatus;
use huddle_wire::founding::Affiliation;
use huddle_wire::waits::Wait;

/// What was last logged.
#[derive(Default)]
pub struct StatusLog {
    affiliation: Option<Affiliation>,
    waits: Vec<Wait>,
    is_short_of_space: bool,
    dropped_writes: u64,
    /// Whether one of its groups was crowded, and in which version of the map.
    crowding: (bool, u64),
    status: Status,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Status {
    cell: Option<u16>,
    ready: bool,
    leads: bool,
    leads_coordinator: bool,
}

impl StatusLog {
    /// Logs one event if anything has changed since the last call.
    pub fn update(&mut self, node: &Node, now: Time) {
        let affiliation = node.affiliation();
        if self.affiliation.replace(affiliation) != Some(affiliation) {
            log_affiliation(affiliation);
        }
        let waits = node.waits(now);
        for wait in waits.iter().filter(|wait| !self.waits.contains(wait)) {
            tracing::warn!("{wait}; see docs/recovery.md");
        }
        self.waits = waits;
        let is_short = node.cell().is_some_and(|cell| cell.replica().table().is_short_of_space());
        if std::mem::replace(&mut self.is_short_of_space, is_short) && !is_short {
            tracing::info!("the disk has room for growth again");
        }
        let dropped = node.cell().map_or(0, |cell| cell.dropped_writes());
        let count = dropped.saturating_sub(std::mem::replace(&mut self.dropped_writes, dropped));
        if count > 0 {
            tracing::error!(
                count,
                "committed writes were lost, since this cell no longer has their keys"
            );
        }
        let ServerStatus { id, map_version, cell: status, .. } = node.status(now);
        if let Some(map) = node.map().filter(|_| map_version != self.crowding.1) {
            let mut crowded = map.groups_at_risk().filter_map(|group| map.seats(group));
            let is_crowded = crowded.any(|seats| seats.servers.contains(&id));
            if !std::mem::replace(&mut self.crowding, (is_crowded, map_version)).0 && is_crowded {
                tracing::warn!(
                    "two servers of one of its groups share a domain: see `huddle status`"
                );
            }
        }
        let latest = Status {
            cell: status.as_ref().map(|cell| cell.id.0),
            ready: node.is_ready(now),
            leads: status.as_ref().is_some_and(|cell| cell.leads),
            leads_coordinator: node.coordinator().is_some_and(|it| it.replica().leads()),
        };
        if std::mem::replace(&mut self.status, latest) != latest {
            let Status { cell, ready, leads, leads_coordinator } = latest;
            let (term, applied) = status.map(|cell| (cell.term, cell.applied)).unzip();
            tracing::info!(cell, ready, leads, leads_coordinator, term, applied, "status changed");
        }
    }
}

fn log_affiliation(affiliation: Affiliation) {
    match affiliation {
        Affiliation::Empty => tracing::info!(
            "the data folder is empty: waiting to hear from the cluster, or for `huddle init` if it is new"
        ),
        Affiliation::Founding(id) => tracing::info!(cluster_id = %id, "founding the cluster"),
        Affiliation::Member(id) => tracing::info!(cluster_id = %id, "a member of the cluster"),
    }
}
