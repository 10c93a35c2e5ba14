//! A cluster's identity, and what `huddle init` learns from servers.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ServerId;
use crate::generation::Generation;
use crate::version::Versions;

/// Drawn at random when a cluster is founded. It tells apart clusters that have the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for ClusterId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// Which cluster a server's data folder belongs to. It only moves down this list, and the id never
/// changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Affiliation {
    /// None: the folder holds nothing.
    #[default]
    Empty,
    /// `init` has given it this id, and it hasn't yet seen the cluster founded.
    Founding(ClusterId),
    /// It belongs to this cluster, which has been founded.
    Member(ClusterId),
}

impl Affiliation {
    /// The cluster's id, if it has one.
    pub fn cluster_id(self) -> Option<ClusterId> {
        match self {
            Self::Empty => None,
            Self::Founding(id) | Self::Member(id) => Some(id),
        }
    }
}

/// The server that sent a message, as its handshake described it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    /// Its id.
    pub server: ServerId,
    /// Its cluster; none while its folder is empty.
    pub cluster_id: Option<ClusterId>,
    /// The formats that it supports and uses.
    pub versions: Versions,
    /// A hash of its peer address, which tells apart two machines that were given one id.
    pub address_hash: u64,
    /// Its folder's generation.
    pub generation: Generation,
}

/// A server that hosts the coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// Its id.
    pub id: ServerId,
    /// `HOST:PORT` of its peer port.
    pub peer_address: String,
}

/// A caller that an empty server refuses, and that shows that a cluster was founded already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stranger {
    /// A gateway, or a program with the library, that seeks the cluster with this id.
    Router(ClusterId),
    /// A process of an earlier release.
    EarlierRelease,
}

/// What a server tells `init`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundingStatus {
    /// Its id.
    pub server: ServerId,
    /// Drawn at random each time that it starts.
    pub incarnation: u64,
    /// How long ago it started.
    pub uptime: Duration,
    /// Its folder's cluster.
    pub affiliation: Affiliation,
    /// Whether it is in touch with its cluster, and that has got beyond its first map.
    pub is_established: bool,
    /// Whether it found disks in a folder that had lost its identity, and set them aside.
    pub has_unclaimed_disks: bool,
    /// Its `--coordinators`.
    pub hosts: [Host; 3],
    /// How many more servers must start before there are `--founders` of them.
    pub founders_missing: u32,
    /// A member of some cluster that this server hasn't joined, and that has called it lately.
    /// Or, with this server's own id, the member that invited it since it started.
    pub called_by: Option<(ServerId, ClusterId)>,
    /// The last such caller, if that was lately and its folder is still empty.
    pub sought_by: Option<Stranger>,
}
