//! What the client's calls take and return.

use std::time::Duration;

use bytes::Bytes;
use huddle_net::Security;
use huddle_router::Rejected;
use huddle_wire::founding::ClusterId;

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
    /// Deadlines, replicas, hints and bounds.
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
    /// The requests that were sent for it, repeats and pings included.
    pub requests: u32,
    /// The servers of its fan-out, and those that got no keys but had to confirm its answers.
    pub servers_waited_for: u32,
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
