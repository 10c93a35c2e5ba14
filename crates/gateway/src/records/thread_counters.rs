//! What one thread counts as it serves clients. Each has its own, so that counting is never contended.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use hdrhistogram::Histogram;
use huddle_redis::failure::WORDS;
use huddle_redis::table::specs;

use super::name_counts::NameCounts;

/// Longer latencies are recorded as this. Derived: the longest deadline that can be set.
const LATENCY_MICROS_MAX: u64 = 600_000_000;

/// Running totals, and the latencies since the dashboard last took them.
#[derive(Debug, Default)]
#[repr(align(128))]
pub struct ThreadCounters {
    pub commands: AtomicU64,
    /// Error replies of every kind.
    pub errors: AtomicU64,
    pub errors_by_word: NameCounts,
    pub by_command: CommandCounters,
    /// The errors that name keys, by their first word.
    pub failures: [AtomicU64; WORDS.len()],
    /// Reads that were refused because they had waited too long in their connections.
    pub reads_shed: AtomicU64,
    /// Each try of a client's query, whatever came of it, and the sums of their costs. Scripts' reads are left out.
    pub tries: AtomicU64,
    pub requests: AtomicU64,
    pub servers_waited_for: AtomicU64,
    /// The queries that got all their values.
    pub answers: AtomicU64,
    pub hits: AtomicU64,
    pub misses: AtomicU64,
    pub input_bytes: AtomicU64,
    pub output_bytes: AtomicU64,
    latencies: Mutex<Latencies>,
}

/// Totals for each command, by its index.
#[derive(Debug)]
pub struct CommandCounters(Box<[CommandCounts]>);

/// Totals for one command.
#[derive(Debug, Default)]
pub struct CommandCounts {
    pub calls: AtomicU64,
    pub nanos: AtomicU64,
    /// Calls without the right, or with a wrong number of arguments.
    pub rejected: AtomicU64,
}

impl Default for CommandCounters {
    fn default() -> Self {
        Self(specs().iter().map(|_| CommandCounts::default()).collect())
    }
}

impl std::ops::Index<usize> for CommandCounters {
    type Output = CommandCounts;

    fn index(&self, index: usize) -> &CommandCounts {
        &self.0[index]
    }
}

/// Microseconds, to two significant digits.
#[derive(Debug)]
pub struct Latencies {
    pub queries: Histogram<u64>,
    pub writes: Histogram<u64>,
}

impl Default for Latencies {
    fn default() -> Self {
        let new = || Histogram::new_with_max(LATENCY_MICROS_MAX, 2).expect("the bounds are valid");
        Self { queries: new(), writes: new() }
    }
}

impl ThreadCounters {
    pub fn count_lookups(&self, hits: usize, misses: usize) {
        self.hits.fetch_add(hits as u64, Relaxed);
        self.misses.fetch_add(misses as u64, Relaxed);
    }

    pub fn count_try(&self, requests: u32, servers_waited_for: u32) {
        self.tries.fetch_add(1, Relaxed);
        self.requests.fetch_add(requests.into(), Relaxed);
        self.servers_waited_for.fetch_add(servers_waited_for.into(), Relaxed);
    }

    pub fn time_query(&self, took: Duration) {
        self.latencies().queries.saturating_record(took.as_micros() as u64);
    }

    pub fn time_write(&self, took: Duration) {
        self.latencies().writes.saturating_record(took.as_micros() as u64);
    }

    /// Moves the latencies so far into `all`.
    pub fn drain_latencies(&self, all: &mut Latencies) {
        let own = std::mem::take(&mut *self.latencies());
        all.queries += own.queries;
        all.writes += own.writes;
    }

    fn latencies(&self) -> MutexGuard<'_, Latencies> {
        self.latencies.lock().expect("no holder of the lock panics")
    }
}
