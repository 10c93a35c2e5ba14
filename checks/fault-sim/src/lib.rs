//! Deterministic simulation testing, as in FoundationDB: the production servers and routers run in
//! one thread, on a simulated network, disks and clocks.
//!
//! One seed picks the cluster, the load and the faults (`scenario`), and replays exactly. A run has
//! two phases (`world`):
//!
//! 1. In the *fault phase*, clients and an operator work while faults are injected (`faults`). The
//!    `checks` test safety after every step.
//! 2. In the *recovery phase* faults stop, which tests liveness: within a bound, every move and
//!    drain must end, and every key must be readable. Then each key's history is checked for
//!    linearizability.
//!
//! Some runs then end with more load than the network or the servers can take (`surge`). The `wide`
//! mode aims long sequences of faults at one group.
//!
//! The durations and odds in this crate are guessed. `tests/seeds.rs` requires that they reach the
//! rare paths and catch every planted bug.
//!
//! It leaves out sockets, the storage engines and the Redis protocol: the audit covers those.

mod ambushes;
mod bundles;
mod checks;
mod clients;
mod commands;
mod daily;
mod death;
mod faults;
mod flushes;
mod folder;
mod foreign;
mod founding;
mod freezes;
mod hot_keys;
mod looks;
mod network;
mod operator;
mod peer_ambushes;
mod races;
mod reading_threads;
mod recording;
mod rollbacks;
mod rolling;
mod routers;
mod scenario;
mod seat_moves;
mod servers;
mod siblings;
mod stale_exclusion;
mod stalls;
mod stamps;
mod surge;
mod trace;
mod transactions;
mod wholeness;
mod wide;
mod witnesses;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use huddle_base::planted::{self, Bug};
use huddle_base::probe;

pub use checks::{Promise, Violation};
pub use recording::Recording;

/// What one or more runs did.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tally {
    /// Runs.
    pub seeds: u64,
    /// Events handled.
    pub steps: u64,
    /// Faults injected.
    pub faults: u64,
    /// Answers for single keys that were checked for linearizability.
    pub operations: u64,
    /// Items moved.
    pub moves: u64,
    /// A digest of every step and answer. The same seeds give the same digest.
    pub digest: u64,
    /// How often each rare path ran.
    pub probes: BTreeMap<&'static str, u64>,
    /// The seeds that broke a promise.
    pub violations: BTreeMap<u64, Violation>,
}

impl Tally {
    fn add(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.steps += other.steps;
        self.faults += other.faults;
        self.operations += other.operations;
        self.moves += other.moves;
        self.digest ^= other.digest;
        self.violations.extend(other.violations);
        for (name, hits) in other.probes {
            *self.probes.entry(name).or_default() += hits;
        }
    }
}

/// What the clients do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// They get, set, compare and delete plain strings.
    #[default]
    Strings,
    /// They also use hashes, counters, expiries, databases and scans, while clocks jump.
    Commands,
    /// They also take locks and add to counters by scripts, and run watched transactions.
    Scripts,
    /// As for commands, but mostly on lists and sorted sets that are large enough for pages.
    Collections,
    /// They commit on keys of any cells, and each query must be a snapshot.
    Transactions,
    /// Each transaction also has short-lived keys, and cells' clocks differ.
    Expiries,
    /// The same, with one server's time of day wrong, and each life judged by the true time.
    Clocks,
    /// Most transactions only overwrite their keys, or change nothing.
    Overwrites,
    /// They append to keys of any cells, and flush databases.
    Flushes,
    /// Transactions race an expiry beside a cell that is a little ahead, or a key that comes and goes.
    Races,
}

/// How to run seeds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// What the clients do.
    pub workload: Workload,
    /// Whether servers answer reads on other threads than their node's.
    pub reading_threads: bool,
    /// Whether operators turn eviction on and off. Only with a workload of commands.
    pub evicts: bool,
    /// Whether some routers are threads of one process.
    pub siblings: bool,
    /// Whether an operator keeps ordering bundles in every run, and not only in two of five.
    pub bundles: bool,
    /// Whether every three keys have one hash. Only with the workload of strings.
    pub colliding_keys: bool,
    /// Whether the queries beside transactions ask for whole items, as a script does that only reads.
    pub reads_items: bool,
    /// Whether keys are written so often that most queries are overtaken. Only with a workload of transactions.
    pub hot_keys: bool,
    /// Whether keys that have had copies count as hot, and forwarders are ambushed. Only with `bundles`.
    pub looks: bool,
    /// Whether machines are paused with their clocks. Not beside `death`.
    pub freezes: bool,
    /// Whether more of them are aimed at holders of copies, and at those who grant them. Only with `freezes`.
    pub ambushes: bool,
    /// Whether others are aimed at the peers of servers with copies. Only with `ambushes`.
    pub peers: bool,
    /// Whether routers are busy, and are left a witness that the holder doesn't name. Only with `ambushes`, and strings.
    pub witnesses: bool,
    /// Whether routers' connections stall, and operations follow unknown writes. Not beside `death`.
    pub stalls: bool,
    /// Whether a drill for a daily fault takes the place of all others. Only with the workload of strings.
    pub daily: bool,
    /// Whether one server dies for good.
    pub death: bool,
    /// Whether disks go bad beside replacements, and plots are played. Not beside `death`.
    pub wide: bool,
    /// Whether a wide run also has disasters, and recovers from them. Only with the workload of strings.
    pub recoveries: bool,
    /// Whether each of those disasters salvages a disk that ends in an uncommitted release.
    pub tails: bool,
    /// Or whether each wakes a forgotten router beside the last cell, which was given up meanwhile.
    pub wakings: bool,
    /// Whether every seed ends with a surge, rather than a few.
    pub surges: bool,
    /// Whether servers seem full now and then while there are faults. Only with the workload of strings.
    pub full_servers: bool,
    /// Whether an operator rolls to a made-up next release, goes back, and finalizes. Not beside `death`.
    pub rolling: bool,
    /// A bug to plant.
    pub bug: Option<Bug>,
    /// Print every step.
    pub trace: bool,
    /// Begin no more seeds once one has broken a promise.
    pub stop_at_first: bool,
}

/// Runs one seed.
pub fn run(seed: u64, options: Options) -> Tally {
    huddle_wire::version::made_up::act(false);
    let mut world = world::World::new(seed, options);
    if !options.wide && !options.daily {
        // No earlier cluster has only one cell.
        world.foreign_folders = foreign::folders(world.scenario.founders.max(6));
    }
    planted::plant(options.bug);
    probe::take();
    let result = catch_unwind(AssertUnwindSafe(|| world.run())).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
        Err(Violation::new(Promise::Invariants, text))
    });
    let with_plots = |violation: Violation| match &world.wide {
        Some(wide) => {
            Violation::new(violation.promise, format!("{:?}: {}", wide.played, violation.detail))
        }
        None => violation,
    };
    let violations =
        result.err().map(|violation| (seed, with_plots(violation))).into_iter().collect();
    Tally { seeds: 1, probes: probe::take(), violations, ..world.tally }
}

/// Runs many seeds, on `threads` threads.
pub fn run_all(seeds: Range<u64>, threads: usize, options: Options) -> Tally {
    let shared = Mutex::new((seeds, Tally::default()));
    let next = |done: Tally| {
        let (seeds, total) = &mut *shared.lock().expect("no run panics outside its guard");
        total.add(done);
        seeds.next().filter(|_| !options.stop_at_first || total.violations.is_empty())
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                let mut done = Tally::default();
                while let Some(seed) = next(done) {
                    done = run(seed, options);
                }
            });
        }
    });
    shared.into_inner().expect("no run panics outside its guard").1
}
