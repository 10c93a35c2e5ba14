//! What the client's calls take and return.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use huddle_net::Security;
use huddle_router::Rejected;
use huddle_wire::control::CellStatus;
use huddle_wire::coordination::Overview;
use huddle_wire::founding::ClusterId;
use huddle_wire::recovery::OVERRIDE_TERM_GAP;
use huddle_wire::{CellId, Map, ServerId};

use crate::Unsaved;

/// How a client connects and behaves. Start from the default, and change its fields.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Options {
    // TLS gains privacy. It is off because it needs certificates, and cost 37 to 41% of the rate of
    // large reads. Turn it on whenever the servers have it. See journal/server-shell.md.
    /// Plain TCP, or the cluster's mutual TLS.
    pub security: Security,
    /// The name that the cluster must have. Without one, whichever the seeds belong to will do.
    pub cluster: Option<String>,
    /// The id that the cluster must have, as `huddle init` printed it. It is required.
    pub cluster_id: Option<ClusterId>,
    // Gains a start without the id. Off because a seed may belong to an earlier cluster of the same
    // name, whose keys would be served. Turn it on for trials. See journal/cluster-id.md.
    /// Without an id, take whichever cluster the seeds belong to. Even then a client never changes
    /// cluster: if its own is gone, its calls fail.
    pub takes_any_cluster: bool,
    /// Deadlines, replicas, copies, hints and bounds.
    pub router: huddle_router::Options,
    /// How long [`Client::connect`](crate::Client::connect) keeps asking the seeds for the map.
    pub connect_timeout: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            security: Security::Plain,
            cluster: None,
            cluster_id: None,
            takes_any_cluster: false,
            router: huddle_router::Options::default(),
            connect_timeout: Duration::from_secs(10),
        }
    }
}

/// The answer to a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fetched<T = Option<Bytes>> {
    /// One for each key, in order.
    pub values: Vec<T>,
    /// The distinct servers that were sent a request for the query.
    pub fanout: u32,
    /// The least that the query would have cost if no item had ever moved.
    pub hashed_fanout: u32,
}

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The call broke a limit, or the client is overloaded. Nothing was sent.
    #[error(transparent)]
    Rejected(#[from] Rejected),
    /// These keys, and only these, couldn't be reached before the deadline.
    #[error("couldn't reach {}", name_keys(keys))]
    Unreachable {
        /// The keys, each once, in the order given.
        keys: Vec<Bytes>,
        /// The other keys that were found not to exist, likewise.
        absent: Vec<Bytes>,
        /// The distinct servers that were sent a request for the query.
        fanout: u32,
    },
    /// Some of a write's changes weren't saved, or may not have been.
    #[error("{0}")]
    Unsaved(Box<Unsaved>),
    /// These keys hold another kind of value than was asked for, such as a hash and not a string.
    #[error("the wrong kind of value is in {}", name_keys(keys))]
    WrongType {
        /// The keys, each once, in the order given.
        keys: Vec<Bytes>,
        /// The distinct servers that were sent a request for the query.
        fanout: u32,
    },
    /// This query, with the others in flight, held more bytes of values than the client allows.
    #[error("overloaded: the values of the queries in flight are too large")]
    TooLarge {
        /// The distinct servers that were sent a request for the query.
        fanout: u32,
    },
    /// The cluster refused an order or a move, for this reason.
    #[error("{0}")]
    Refused(String),
    /// An order or a move may or may not have been carried out, wholly or in part.
    #[error("{0}")]
    Unknown(String),
    /// The servers that were needed didn't answer, and nothing was changed.
    #[error("{0}")]
    Unavailable(String),
    /// The runtime on which the client was connected has shut down. A write's outcome is unknown.
    #[error("the client has stopped")]
    Stopped,
}

impl Error {
    /// How many servers the failed query contacted.
    pub fn fanout(&self) -> u32 {
        match self {
            Self::Unreachable { fanout, .. }
            | Self::WrongType { fanout, .. }
            | Self::TooLarge { fanout } => *fanout,
            _ => 0,
        }
    }
}

pub(crate) fn name_keys(keys: &[Bytes]) -> String {
    keys.iter().map(|key| key.escape_ascii().to_string()).collect::<Vec<_>>().join(" ")
}

/// Where an item is, and how near it is to moving.
#[derive(Clone, Debug, PartialEq)]
pub struct Explanation {
    /// Whether the key exists.
    pub exists: bool,
    /// The cell that owns it.
    pub cell: CellId,
    /// The cell that its hash picks.
    pub home: CellId,
    /// The rent that it has paid toward other cells, in visits.
    pub rents: Vec<(CellId, f32)>,
    /// What a move to the cell with the most rent is expected to save, in visits.
    pub expected_gain: f32,
    /// What that must be for it to move. It is above `move_price` if the item has moved lately, or
    /// while the budget is short.
    pub price: f32,
    /// What moving one item costs the cluster, in visits.
    pub move_price: f32,
    /// Who holds leased copies of it.
    pub holders: huddle_wire::mirror::CopyHolders,
}

/// The whole cluster, as far as it answered.
#[derive(Clone, Debug, PartialEq)]
pub struct ClusterStatus {
    /// The newest map seen.
    pub map: Arc<Map>,
    /// Items moved so far. It never falls from one of a client's calls to the next.
    pub moves: u64,
    /// Every server in the map, by id.
    pub servers: Vec<ServerState>,
    /// The coordinator's view; none if it didn't answer.
    pub overview: Option<Overview>,
    /// Whether a server that answered has a newer map, which couldn't be fetched.
    pub is_map_old: bool,
}

impl ClusterStatus {
    /// Whether it shows every write-off and override that has made a key absent. A cell that was
    /// written off would not be ready, or another's server would have a newer map.
    pub fn shows_all_losses(&self) -> bool {
        let cells = self.map.live_cells();
        let mut cells =
            cells.filter(|(_, it)| !it.is_being_added() || self.map.may_have_started(it));
        !self.is_map_old && cells.all(|(cell, _)| self.replicas_of(cell).any(|it| it.ready))
    }

    /// How many overrides all cells have had. The only cell serves before the map has its override,
    /// and the terms of a drained cell are gone, so it takes both.
    pub fn overrides(&self) -> u64 {
        (0..).map(CellId).take(self.map.cells.len()).map(|cell| self.overrides_of(cell)).sum()
    }

    /// Each cell that was overridden, with its history's name if a server that is ready gave one.
    /// Two overrides that never heard of each other can get one number, but not one name.
    pub fn histories(&self) -> impl Iterator<Item = (CellId, Option<u64>)> {
        let counts = self.map.live_cells().map(|(cell, _)| (cell, self.overrides_of(cell)));
        counts.filter(|&(_, count)| count > 0).map(|(cell, count)| {
            let is_current =
                |it: &CellStatus| it.id == cell && it.ready && it.term / OVERRIDE_TERM_GAP == count;
            let mut current = self.servers.iter().filter(|it| it.replica.iter().any(is_current));
            (cell, current.find_map(|server| server.history))
        })
    }

    fn overrides_of(&self, cell: CellId) -> u64 {
        let shown = self.replicas_of(cell).map(|it| it.term / OVERRIDE_TERM_GAP);
        shown.fold(self.map.losses.override_count(cell), u64::max)
    }

    fn replicas_of(&self, cell: CellId) -> impl Iterator<Item = &CellStatus> {
        let seated = self.servers.iter().filter(move |server| server.cell == Some(cell));
        seated.flat_map(|server| &server.replica).filter(move |replica| replica.id == cell)
    }

    /// The capacity that is promised. A server may know of a higher one sooner than the map does.
    pub fn capacity_bytes(&self) -> u64 {
        let replicas = self.servers.iter().flat_map(|server| &server.replica);
        let ahead = replicas.filter(|replica| replica.capacity_serial > self.map.capacity_serial);
        ahead.map(|replica| replica.capacity_bytes).fold(self.map.promised.capacity_bytes, u64::max)
    }
}

/// One server.
#[derive(Clone, Debug, PartialEq)]
pub struct ServerState {
    /// Its id.
    pub id: ServerId,
    /// Its cell in the map; none for a spare.
    pub cell: Option<CellId>,
    /// Whether it answered.
    pub up: bool,
    /// What it said of its replica; none for a spare, or if it didn't answer.
    pub replica: Option<CellStatus>,
    /// Why its replicas take no part, a sentence for each.
    pub waits: Vec<String>,
    /// The random name of the history that its cell's last override began.
    pub history: Option<u64>,
}
