//! A server's own `--capacity` and `--move-budget`, when the cluster's are higher.
//!
//! A cluster has one figure for each, so a server can't keep to a lower one. It refuses to take
//! part, unless an operator's order may have replaced the figure that it was given.

use serde::{Deserialize, Serialize};

use crate::{CellEntry, CellStage, Map, MoveBudget, ServerId};

/// The options that were given.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnLimits {
    /// The server.
    pub server: ServerId,
    /// Its `--capacity`.
    pub capacity_bytes: Option<u64>,
    /// Its `--move-budget`.
    pub move_budget: Option<MoveBudget>,
}

/// A limit of this server's that the cluster may pass, in words for the operator.
#[derive(Debug, PartialEq, Eq)]
pub enum Conflict {
    /// The server must not use the map.
    Refused(String),
    /// An order counts instead.
    Overruled(String),
}

impl OwnLimits {
    /// `is_first` says that the folder has no map yet.
    pub fn conflicts(&self, map: &Map, is_first: bool) -> Vec<Conflict> {
        // The coordinator lists no server that has yet to take a map, founders apart.
        let is_new = is_first && map.server(self.server).is_none();
        let capacity = map.promised.capacity_bytes.max(map.settings.capacity_bytes);
        let lower_capacity = self
            .capacity_bytes
            .filter(|&own| own < capacity)
            .map(|own| conflict("capacity", own, capacity, is_new || map.has_founding_capacity()));
        let budget = map.settings.move_budget;
        let lower_budget = self.move_budget.and_then(|own| {
            let MoveBudget::Items(own) = own else { return None };
            // An order from before format 8 doesn't show, so a member may assume one.
            let is_member = !is_first || map.cells.iter().any(|it| self.has_served_in(it));
            let is_lower = budget == MoveBudget::Auto || own < budget.items(0);
            is_lower.then(|| {
                conflict(
                    "move-budget",
                    own,
                    budget,
                    is_new || !(map.is_budget_ordered || is_member),
                )
            })
        });
        lower_capacity.into_iter().chain(lower_budget).collect()
    }

    /// Whether the cell shows that this server took a map before it lost its folder. A cell starts only
    /// with all three of its servers, but a successor may have its seat before it has any map.
    fn has_served_in(&self, cell: &CellEntry) -> bool {
        matches!(cell.stage, CellStage::Active | CellStage::Draining)
            && cell.seats.seat_of(self.server).is_some()
            && cell.seats.change.is_none_or(|change| change.successor != self.server)
    }
}

fn conflict(option: &str, own: u64, theirs: impl ToString, is_refused: bool) -> Conflict {
    let facts =
        format!("this server has --{option} {own}, and its cluster has {}", theirs.to_string());
    if is_refused {
        Conflict::Refused(format!(
            "{facts}. Start it without that option. To keep to the lower figure, first order it with \
             `huddle admin`, or found the cluster again, on empty folders, with it on every server"
        ))
    } else {
        Conflict::Overruled(format!("{facts}, which counts instead. `huddle admin` changes it"))
    }
}
