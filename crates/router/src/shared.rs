//! The state that all of a router's queries and writes use. It is apart from the table of
//! operations so that one operation can borrow all of it.

use huddle_placement::{MirrorChooser, Planner};
use huddle_wire::{CellId, KeyHash, RouterId};

use crate::cluster::Cluster;
use crate::copies::Copies;
use crate::in_flight::InFlight;
use crate::overload::Budget;
use crate::proofs::Proofs;
use crate::{Counters, Hints, Options, Reads};

pub(crate) struct Shared {
    pub id: RouterId,
    pub options: Options,
    pub cluster: Cluster,
    pub in_flight: InFlight,
    pub hints: Hints,
    pub proofs: Proofs,
    pub copies: Copies,
    pub mirrors: MirrorChooser,
    pub planner: Planner,
    pub counters: Counters,
    pub hedge_budget: Budget,
    /// For asking homes about keys whose hinted cell is silent. It is apart, so that a cell that
    /// stays down leaves the hedges alone.
    pub fallback_budget: Budget,
    /// Bytes of values that unfinished queries hold.
    pub value_bytes: usize,
}

impl Shared {
    /// In a cluster of one cell, a mirror could only be one of the owners.
    pub fn may_use_mirrors(&self) -> bool {
        self.options.mirrors
            && self.options.reads == Reads::AnyReplica
            && self.cluster.map().format_version.is_at_least_0_4()
            && self.cluster.mirror_places() > 3
    }

    /// An item has been seen in `cell`.
    pub fn learn_place(&mut self, hash: KeyHash, cell: CellId) {
        if self.cluster.home(hash) == cell {
            self.hints.remove(hash);
        } else {
            self.hints.insert(hash, cell);
        }
    }
}
