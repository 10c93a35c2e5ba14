//! The map's seats that are about to change hands, and how well a group is spread over domains.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{CellId, Group, Map, ServerId};

/// What the coordinator intends for the seats. No quorum depends on any of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    /// The cells in which a running server is to give up its seat.
    pub successions: BTreeMap<CellId, Succession>,
    /// The servers whose seats an operator has taken, or that were slow, each with the incarnation that it had then.
    /// That one may be about to be switched off, so it gets no seat that a running server has.
    pub dismissed: BTreeMap<ServerId, u64>,
}

/// A planned change of one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// It keeps the seat until the successor has copied the cell.
    pub leaver: ServerId,
    /// The spare that is copying the cell. None while the one that was chosen has failed, and no other is left.
    pub successor: Option<ServerId>,
    /// Whether an operator asked for it. If not, it spreads a cell over more domains, or rids it of a slow server.
    pub is_ordered: bool,
}

impl Seating {
    /// The spare that is copying `cell`.
    pub fn successor_in(&self, cell: CellId) -> Option<ServerId> {
        self.successions.get(&cell)?.successor
    }

    /// The cell that `spare` is copying.
    pub fn cell_copied_by(&self, spare: ServerId) -> Option<CellId> {
        self.successions.iter().find(|(_, it)| it.successor == Some(spare)).map(|(&cell, _)| cell)
    }
}

impl Map {
    /// The domains that these servers are in.
    pub fn domains_of(&self, servers: impl IntoIterator<Item = ServerId>) -> BTreeSet<&str> {
        servers.into_iter().filter_map(|id| self.server(id)).map(|it| &*it.domain).collect()
    }

    /// The groups that have two seats in one domain, and none in another of the cluster's.
    pub fn crowded_groups(&self) -> impl Iterator<Item = Group> {
        let possible = self.domains_of(self.servers.iter().map(|it| it.id)).len().min(3);
        self.holders().filter(move |it| self.domains_of(it.1).len() < possible).map(|it| it.0)
    }

    /// The groups that the loss of one domain would stop. There are none if no server names its domain.
    pub fn groups_at_risk(&self) -> impl Iterator<Item = Group> {
        let is_named = self.servers.iter().any(|it| !it.domain.is_empty());
        self.holders().filter(move |it| is_named && self.domains_of(it.1).len() < 3).map(|it| it.0)
    }

    /// The holder of every seat, in cells and in the coordinator.
    pub fn seated(&self) -> impl Iterator<Item = ServerId> {
        self.holders().flat_map(|(_, servers)| servers)
    }

    /// Every group, with the holders of its seats.
    pub fn holders(&self) -> impl Iterator<Item = (Group, [ServerId; 3])> {
        let cells = self.live_cells().map(|(id, cell)| (Group::Cell(id), cell.seats.servers));
        cells.chain([(Group::Coordinator, self.coordinator.servers)])
    }
}
