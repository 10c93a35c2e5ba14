//! What the user of a router may choose.

use std::time::Duration;

/// How a router behaves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// How long a query or a write may take, retries included.
    pub deadline: Duration,
    /// Which servers answer reads, and on what grounds.
    pub reads: Reads,
    // Gains fewer bytes between zones; how many wasn't measured. Off because only the operator
    // knows the zone. Set it where that traffic is slow or paid for. See
    // journal/choosing-a-replica.md.
    /// The domain, such as a zone, that the router is in. A read that any replica may answer goes
    /// to one in this domain, unless it is failing, slow or far behind.
    pub domain: Option<String>,
    /// The most memory for hints. Zero is off: items are then found by sampling alone.
    pub hint_bytes_max: usize,
    /// The most memory for signs: the few keys by which a set is found. With zero, it uses no bundle.
    pub sign_bytes_max: usize,
    /// In a large cluster, signs may take more than that, up to this. The cluster's size counts as of the router's start.
    pub large_cluster_sign_bytes_max: usize,
    /// The most keys in all unfinished queries and writes. Beyond it, new ones are refused.
    pub keys_in_flight_max: usize,
    /// The most bytes in all unfinished writes, likewise.
    pub write_bytes_max: usize,
    /// The most bytes of values that unfinished queries may hold. A query that passes it fails.
    pub value_bytes_max: usize,
    /// Whether to refuse the oldest waiting queries while new ones keep coming faster than they
    /// end. Turn it off if your own callers wait for their answers. A query is then refused only
    /// after waiting for two thirds of its deadline.
    pub sheds_backlog: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            deadline: Duration::from_secs(3),
            reads: Reads::AnyReplica,
            domain: None,
            hint_bytes_max: 64 << 20,
            sign_bytes_max: 128 << 20,
            large_cluster_sign_bytes_max: 0,
            keys_in_flight_max: 1 << 18,
            write_bytes_max: 512 << 20,
            value_bytes_max: 512 << 20,
            sheds_backlog: true,
        }
    }
}

impl Options {
    /// A byte of signs serves so many bytes of servers' capacity. Measured with values of 2 KB: `journal/real-proportions.md`.
    const CAPACITY_PER_SIGN_BYTE: u64 = 16_384;

    /// The most memory for signs, in a cluster of that many cells and that capacity.
    pub fn sign_bytes(&self, cells: usize, capacity_bytes: u64) -> usize {
        let needed =
            (capacity_bytes / Self::CAPACITY_PER_SIGN_BYTE).saturating_mul(3 * cells as u64);
        self.sign_bytes_max.max(needed.min(self.large_cluster_sign_bytes_max as u64) as usize)
    }
}

/// Which servers answer reads. Each way returns the latest saved value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reads {
    /// Each cell's leader.
    Leader,
    /// Whichever replica is least loaded.
    AnyReplica,
}
