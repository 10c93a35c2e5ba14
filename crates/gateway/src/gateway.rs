//! What a gateway's threads share, and what each has to itself.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use huddle_client::{Client, Error};
use tokio::sync::{SetOnce, watch};

use crate::Args;
use crate::connection::{Overload, Turnstile};
use crate::info::LastClusterStats;
use crate::memory_budget::Memory;
use crate::observe::{Connections, Metrics, Monitors, Sharing, ThreadCounters};
use crate::script::Scripts;
use crate::session::Passwords;
use crate::slow_log::SlowLog;
use crate::work::Work;

/// Strangers' budget is this part of the clients'. Guessed: a thousand may be logging in at once.
const STRANGERS_MEMORY_DIVISOR: usize = 8;

/// The state of the whole process.
pub struct Gateway {
    pub args: Args,
    pub passwords: Passwords,
    pub memory: Memory,
    /// For connections that haven't logged in, so that they can take nothing from the others.
    pub strangers_memory: Memory,
    pub work: Work,
    pub overload: Overload,
    pub metrics: Metrics,
    pub connections: Connections,
    pub monitors: Monitors,
    pub scripts: Scripts,
    pub sharing: Sharing,
    pub move_counts: huddle_admin::MoveCounts,
    pub slow_log: SlowLog,
    /// The router that does all the threads' background work, and takes no query.
    pub first_client: SetOnce<Client>,
    /// Each thread's router, once it has reached the cluster.
    pub clients: Vec<SetOnce<Client>>,
    /// Each thread's counts.
    pub thread_counters: Vec<ThreadCounters>,
    turnstiles: Vec<Turnstile>,
    /// Why the last attempt to reach the cluster failed.
    pub seed_problem: watch::Sender<String>,
    pub last_cluster_stats: LastClusterStats,
    pub started_at: Instant,
    is_stopping: AtomicBool,
    chunks_running: AtomicUsize,
}

/// One thread's view of the gateway.
#[derive(Clone)]
pub struct Worker {
    pub gateway: Arc<Gateway>,
    pub index: usize,
}

/// Counts a chunk as running, until it is dropped.
pub struct Running<'a>(&'a AtomicUsize);

impl Gateway {
    pub fn new(args: Args, passwords: Passwords) -> Self {
        // Half of what strangers may take is then for TLS.
        let halves = if args.tls_certificate.is_some() { 2 } else { 1 };
        Self {
            passwords,
            memory: Memory::new(args.buffer_bytes),
            strangers_memory: Memory::new(args.buffer_bytes / STRANGERS_MEMORY_DIVISOR / halves),
            work: Work::new(args.buffer_bytes / 2, Duration::from_millis(args.deadline_ms)),
            overload: Overload::default(),
            move_counts: Default::default(),
            metrics: Metrics::default(),
            connections: Connections::default(),
            monitors: Monitors::default(),
            scripts: Scripts::new(args.buffer_bytes / 2),
            sharing: Sharing::default(),
            slow_log: SlowLog::default(),
            first_client: SetOnce::new(),
            clients: (0..args.thread_count()).map(|_| SetOnce::new()).collect(),
            thread_counters: (0..args.thread_count()).map(|_| ThreadCounters::default()).collect(),
            turnstiles: (0..args.thread_count()).map(|_| Turnstile::default()).collect(),
            seed_problem: watch::Sender::new("no seed has answered yet".into()),
            last_cluster_stats: LastClusterStats::default(),
            started_at: Instant::now(),
            is_stopping: AtomicBool::new(false),
            chunks_running: AtomicUsize::new(0),
            args,
        }
    }

    /// A gateway with the default options, which never reaches a cluster.
    #[cfg(test)]
    pub fn without_cluster() -> Self {
        use clap::{Args as _, Command, FromArgMatches};
        let options =
            Args::augment_args(Command::new("")).get_matches_from(["", "--seeds=nowhere"]);
        Self::new(Args::from_arg_matches(&options).unwrap(), Passwords::default())
    }

    /// What TLS may keep for connections that haven't logged in.
    pub fn strangers_tls_bytes(&self) -> usize {
        self.args.buffer_bytes / STRANGERS_MEMORY_DIVISOR
    }

    /// Whether every thread has reached the cluster, and the gateway isn't stopping.
    pub fn is_ready(&self) -> bool {
        !self.is_stopping() && self.clients.iter().all(SetOnce::initialized)
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(SeqCst)
    }

    /// The sum of one count over all threads.
    pub fn total(&self, count: impl Fn(&ThreadCounters) -> &AtomicU64) -> u64 {
        self.thread_counters.iter().map(|counters| count(counters).load(Relaxed)).sum()
    }

    /// How long a read or a write may take.
    pub fn deadline(&self) -> Duration {
        Duration::from_millis(self.args.deadline_ms)
    }

    /// How many clients are connected, logged in or not.
    pub fn connection_count(&self) -> usize {
        self.memory.holders() + self.strangers_memory.holders()
    }

    /// An even part of `whole`, among the chunks that are running on an average thread.
    pub fn part_for_one_chunk(&self, whole: usize) -> usize {
        whole / (self.chunks_running.load(Relaxed) / self.clients.len()).max(1)
    }

    pub fn begin_chunk(&self) -> Running<'_> {
        self.chunks_running.fetch_add(1, Relaxed);
        Running(&self.chunks_running)
    }

    /// Begins no more commands, and waits until each connection has answered those that have begun.
    pub async fn finish_connections(&self) {
        self.is_stopping.store(true, SeqCst);
        self.connections.all().iter().for_each(|record| record.wake());
        while !self.connections.is_empty() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Worker {
    pub fn counters(&self) -> &ThreadCounters {
        &self.gateway.thread_counters[self.index]
    }

    pub fn turnstile(&self) -> &Turnstile {
        &self.gateway.turnstiles[self.index]
    }

    pub fn observe_query(&self, fanout: u32, took: Duration) {
        self.gateway.metrics.observe_query(fanout, took);
        self.counters().time_query(took);
    }

    pub fn observe_write(&self, took: Duration) {
        self.gateway.metrics.observe_write(took);
        self.counters().time_write(took);
    }

    /// This thread's router. A command that comes before it is connected waits, up to its deadline.
    pub async fn client(&self) -> Result<&Client, Error> {
        let client = &self.gateway.clients[self.index];
        if let Some(client) = client.get() {
            return Ok(client);
        }
        let connected = Box::pin(tokio::time::timeout(self.gateway.deadline(), client.wait()));
        connected.await.map_err(|_| Error::Unavailable(self.gateway.seed_problem.borrow().clone()))
    }
}
