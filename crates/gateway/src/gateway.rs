//! What a gateway's threads share, and what each has to itself.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use huddle_base::Time;
use huddle_client::{Client, DATABASES, Error, KeyCount, Load};
use huddle_net::clock;
use huddle_redis::cluster_mode::{Node, Standbys};
use huddle_redis::{Bounds, Connection, Host};
use huddle_script::{Note, Scripts};
use tokio::sync::{Mutex, SetOnce, watch};

use crate::args::Args;
use crate::backlog::Overload;
use crate::budget::{Budget, Holding};
use crate::channels::Channels;
use crate::fullness::Fullness;
use crate::join_lanes::JoinLanes;
use crate::passwords::Passwords;
use crate::records::{Connections, Metrics, Monitors, Record, Sharing, SlowLog, ThreadCounters};
use crate::spool::SpoolRoom;
use crate::turns::Turns;

/// Strangers' budget is this part of the clients'. Guessed: a thousand may be logging in at once.
const STRANGERS_MEMORY_DIVISOR: usize = 8;

/// The state of the whole process.
pub struct Gateway {
    pub args: Args,
    pub passwords: Arc<Passwords>,
    pub budget: Budget,
    /// For connections that haven't logged in, so that they can take nothing from the others.
    strangers_budget: Budget,
    pub spool_room: SpoolRoom,
    pub overload: Overload,
    /// Each thread's.
    pub fullness: Vec<Fullness>,
    pub metrics: Arc<Metrics>,
    pub connections: Connections,
    pub monitors: Monitors,
    pub channels: Arc<Channels>,
    pub turns: Arc<Turns<Worker>>,
    pub scripts: Scripts,
    pub joins: JoinLanes,
    pub sharing: Sharing,
    pub standbys: Standbys,
    pub move_counts: huddle_admin::MoveCounts,
    pub slow_log: SlowLog,
    /// The router that does all the threads' background work, and takes no query.
    pub first_client: SetOnce<Client>,
    /// Each thread's router, once it has reached the cluster.
    pub clients: Vec<SetOnce<Client>>,
    /// Each thread's counts.
    pub thread_counters: Vec<ThreadCounters>,
    /// Why the last attempt to reach the cluster failed.
    pub seed_problem: watch::Sender<String>,
    pub last_key_counts: LastAnswer<[KeyCount; DATABASES]>,
    pub last_totals: LastAnswer<Totals>,
    pub started_at: Instant,
    is_stopping: AtomicBool,
    batches_running: AtomicUsize,
}

/// When the cluster was last asked something for `INFO`, and its answer if that came in time. Requests that wait
/// together share one answer.
pub type LastAnswer<T> = Mutex<Option<(tokio::time::Instant, Option<T>)>>;

/// What the coordinator knows of the whole cluster, counting each cell once.
#[derive(Clone, Copy)]
pub struct Totals {
    pub held_bytes: u64,
    pub capacity_bytes: u64,
    pub moves: u64,
    pub removed: huddle_wire::coordination::Removed,
}

/// One thread's view of the gateway.
#[derive(Clone)]
pub struct Worker {
    pub gateway: Arc<Gateway>,
    pub index: usize,
}

/// Counts a batch as running, until it is dropped.
pub struct Running<'a>(&'a AtomicUsize);

impl Gateway {
    /// The counters of the router that keeps all threads' hints and signs.
    pub fn background_counters(&self) -> huddle_client::Counters {
        self.first_client.get().map(Client::counters).unwrap_or_default()
    }

    pub fn new(args: Args, passwords: Passwords) -> Self {
        // Half of what strangers may take is then for TLS.
        let halves = if args.tls_certificate.is_some() { 2 } else { 1 };
        let metrics = Arc::new(Metrics::default());
        let counts = metrics.clone();
        let observe = move |note| match note {
            Note::Conflict => _ = counts.script_conflicts.inc(),
            Note::Lack { name, digest } => counts.count_unsupported_in_script(&name, &digest),
        };
        Self {
            passwords: Arc::new(passwords),
            budget: Budget::new(args.buffer_bytes),
            strangers_budget: Budget::new(args.buffer_bytes / STRANGERS_MEMORY_DIVISOR / halves),
            overload: Overload::default(),
            fullness: (0..args.thread_count()).map(|_| Fullness::default()).collect(),
            spool_room: SpoolRoom::default(),
            standbys: Standbys::default(),
            move_counts: Default::default(),
            metrics,
            connections: Connections::default(),
            monitors: Monitors::default(),
            channels: Arc::default(),
            turns: Arc::default(),
            scripts: Scripts::new(args.buffer_bytes / 2, observe),
            joins: JoinLanes::default(),
            sharing: Sharing::default(),
            slow_log: SlowLog::default(),
            first_client: SetOnce::new(),
            clients: (0..args.thread_count()).map(|_| SetOnce::new()).collect(),
            thread_counters: (0..args.thread_count()).map(|_| ThreadCounters::default()).collect(),
            seed_problem: watch::Sender::new("no seed has answered yet".into()),
            last_key_counts: Mutex::default(),
            last_totals: Mutex::default(),
            started_at: Instant::now(),
            is_stopping: AtomicBool::new(false),
            batches_running: AtomicUsize::new(0),
            args,
        }
    }

    /// A gateway that knows that there are no users, and never reaches a cluster.
    #[cfg(test)]
    pub fn without_cluster() -> Self {
        let gateway = Self::just_started();
        gateway.passwords.known.set_users(Default::default());
        gateway
    }

    /// A gateway with the default options, which has heard nothing.
    #[cfg(test)]
    pub fn just_started() -> Self {
        use clap::{Args as _, Command, FromArgMatches};
        let options =
            Args::augment_args(Command::new("")).get_matches_from(["", "--seeds=127.0.0.1:1"]);
        Self::new(Args::from_arg_matches(&options).unwrap(), Passwords::default())
    }

    /// The state machine for a client that has just connected.
    pub fn open_connection(&self, record: &Record) -> Connection {
        let Args { cluster_mode, advertise, tls_certificate, .. } = &self.args;
        let host = Host {
            connection_id: record.id,
            logins: self.passwords.clone(),
            cluster_node: cluster_mode.then(|| Node {
                own: advertise.clone().unwrap_or(record.local.into()),
                standbys: self.standbys.clone(),
            }),
            has_tls: tls_certificate.is_some(),
        };
        Connection::new(
            host,
            Bounds {
                deadline: self.deadline(),
                reply_bytes_max: self.reply_bytes_max(),
                run_bytes_max: self.args.buffer_bytes / 4,
            },
        )
    }

    pub fn join_budget(&self, is_stranger: bool) -> Holding<'_> {
        if is_stranger { &self.strangers_budget } else { &self.budget }.join()
    }

    /// The most that one command's reply may take.
    pub fn reply_bytes_max(&self) -> usize {
        self.budget.holding_bytes_max().min(self.args.router_value_bytes(self.clients.len()))
    }

    /// What TLS may keep for connections that haven't logged in.
    pub fn strangers_tls_bytes(&self) -> usize {
        self.args.buffer_bytes / STRANGERS_MEMORY_DIVISOR
    }

    /// Whether every thread has reached the cluster, the users are current, and the gateway isn't stopping.
    pub fn is_ready(&self) -> bool {
        !self.is_stopping()
            && self.passwords.known.are_users_current()
            && self.clients.iter().all(SetOnce::initialized)
    }

    /// The error for what needs the cluster before that has been reached.
    pub fn unreached(&self) -> Error {
        Error::Unavailable(self.seed_problem.borrow().clone())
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
        self.budget.holders() + self.strangers_budget.holders()
    }

    /// An even part of `whole`, among the batches that are running on an average thread.
    pub fn part_for_one_batch(&self, whole: usize) -> usize {
        whole / (self.batches_running.load(Relaxed) / self.clients.len()).max(1)
    }

    pub fn begin_batch(&self) -> Running<'_> {
        self.batches_running.fetch_add(1, Relaxed);
        Running(&self.batches_running)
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

    /// As [`Fullness`] explains.
    pub fn load(&self, is_link_full: bool) -> Load {
        let router = self.gateway.clients[self.index].get().map(Client::counters);
        let others_are_full = self.gateway.budget.is_short() || router.is_some_and(|it| it.is_full);
        let worked = tokio::runtime::Handle::current().metrics().worker_total_busy_duration(0);
        let fullness = &self.gateway.fullness[self.index];
        match fullness.is_full(clock::now(), worked, others_are_full) || is_link_full {
            true => Load::Full,
            false if router.is_some_and(|it| it.meets_queue) => Load::Queued,
            false => Load::Light,
        }
    }

    pub fn observe_query(&self, fanout: u32, took: Duration) {
        self.gateway.metrics.observe_query(fanout, took);
        self.counters().time_query(took);
    }

    pub fn observe_write(&self, took: Duration) {
        self.gateway.metrics.observe_write(took);
        self.counters().time_write(took);
    }

    /// This thread's router, for calls that end by `ends_by`. One that comes before it is connected waits.
    pub async fn client(&self, ends_by: Time) -> Result<Client, Error> {
        let client = &self.gateway.clients[self.index];
        if !client.initialized() {
            let deadline = clock::instant(ends_by.min(clock::now() + self.gateway.deadline()));
            _ = Box::pin(tokio::time::timeout_at(deadline, client.wait())).await;
        }
        let client = client.get().ok_or_else(|| self.gateway.unreached())?.clone();
        Ok(client.ending_by(ends_by))
    }
}
