//! The state that all of a router's queries and writes use. It is apart from the table of
//! operations so that one operation can borrow all of it.

use huddle_placement::Planner;
use huddle_wire::{CellId, KeyHash, RouterId};

use crate::cluster::Cluster;
use crate::copies::Copies;
use crate::in_flight::InFlight;
use crate::proofs::Proofs;
use crate::{Counters, Hints, Options};

pub(crate) struct Shared {
    pub id: RouterId,
    pub options: Options,
    pub cluster: Cluster,
    pub in_flight: InFlight,
    pub hints: Hints,
    pub proofs: Proofs,
    pub copies: Copies,
    pub planner: Planner,
    pub counters: Counters,
    /// Bytes of values that unfinished queries hold.
    pub value_bytes: usize,
}

impl Shared {
    /// An item has been seen in `cell`.
    pub fn learn_place(&mut self, hash: KeyHash, cell: CellId) {
        if self.cluster.home(hash) == cell {
            self.hints.remove(hash);
        } else {
            self.hints.insert(hash, cell);
        }
    }
}
