//! The command line of the fault simulation.

use std::process::ExitCode;

use clap::Parser;
use huddle_base::planted::Bug;
use huddle_fault_sim::{Options, Workload, run_all};

/// Runs whole clusters under seeded faults, and checks every promise.
///
/// Build it with `--profile checked` to keep the probes and planted bugs.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 2000)]
    seeds: u64,
    /// What the clients do.
    #[arg(long, value_enum, default_value_t)]
    workload: Workload,
    // Each switch from here to `surges` gains one more kind of fault or of code under test; no gain
    // was measured but the bugs that it found. They are off because each changes what a seed means,
    // and some exclude each other. Turn one on after a change to what it names. See
    // journal/simulation.md, and journal/one-death.md for `death`.
    /// Let servers answer reads on other threads, as with `huddle server --threads 2`.
    #[arg(long)]
    reading_threads: bool,
    /// Make some routers threads of one process.
    #[arg(long)]
    siblings: bool,
    /// Turn eviction on and off. Only with a workload of commands.
    #[arg(long)]
    evicts: bool,
    /// Keep ordering bundles, beside the few that ledgers buy.
    #[arg(long)]
    bundles: bool,
    /// Give every three keys one hash.
    #[arg(long, conflicts_with = "workload")]
    colliding_keys: bool,
    /// Have the queries beside transactions ask for whole items, as a script does that only reads.
    #[arg(long)]
    reads_items: bool,
    /// Write keys so often that most queries are overtaken. Only with a workload of transactions.
    #[arg(long, conflicts_with_all = ["death", "wide"])]
    hot_keys: bool,
    /// Have keys that have had copies count as hot, and ambush the forwarders of their looks.
    #[arg(long, requires = "bundles", conflicts_with = "death")]
    looks: bool,
    /// Pause servers and routers with their clocks, alone and together.
    #[arg(long, conflicts_with = "death")]
    freezes: bool,
    /// Aim more freezes and cuts at holders of copies, and at those who grant them.
    #[arg(long, requires = "freezes")]
    ambushes: bool,
    /// Aim cuts, freezes and crashes at the peers of servers with copies.
    #[arg(long, requires = "ambushes")]
    peers: bool,
    /// Keep routers busy, and leave them only a witness that the holder no longer names.
    #[arg(long, requires = "ambushes", conflicts_with = "workload")]
    witnesses: bool,
    /// Stall routers' connections, so that commits' requests come seconds late.
    #[arg(long, conflicts_with = "death")]
    stalls: bool,
    /// Play one drill: a restart, a crash, a slow disk or a power cut, after which all must be put right.
    #[arg(long, conflicts_with_all = ["workload", "death", "wide", "freezes", "bundles"])]
    daily: bool,
    /// Let one server die for good, and require that the others go on without it.
    #[arg(long)]
    death: bool,
    /// Spoil disks beside replacements and drains, and give ids to second machines.
    #[arg(long, conflicts_with = "death")]
    wide: bool,
    /// Also lose disks, cells or the coordinator, and run `huddle recover` as an operator would.
    #[arg(long, requires = "wide", conflicts_with = "workload")]
    recoveries: bool,
    /// Let each disaster salvage a disk that ends in an uncommitted release.
    #[arg(long, requires = "recoveries")]
    tails: bool,
    /// Let each disaster wake a forgotten router beside a cell that was given up.
    #[arg(long, requires = "recoveries", conflicts_with = "tails")]
    wakings: bool,
    /// Let servers seem full now and then, so that their cutoffs fall.
    #[arg(long, conflicts_with = "workload")]
    full_servers: bool,
    /// Roll to a made-up next release, go back, and finalize.
    #[arg(long, conflicts_with = "death")]
    rolling: bool,
    /// End every seed of strings with a surge of load, rather than a few.
    #[arg(long)]
    surges: bool,
    /// How many to run at once; by default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// How many failing seeds to print.
    #[arg(long, default_value_t = 40)]
    shown: usize,
    // Gains a failing seed's story. Off because it is very long. Turn it on to replay one seed. See
    // journal/simulation.md.
    /// Print every step; use it with `--seeds 1`.
    #[arg(long)]
    trace: bool,
    // Gains proof that rare paths ran. Off to keep the report short. Turn it on after adding a rare
    // path or a fault. See journal/simulation.md.
    /// Print how often each rare path ran.
    #[arg(long)]
    probes: bool,
    /// Plant this bug, to see it caught.
    #[arg(long, value_parser = parse_bug)]
    plant: Option<Bug>,
}

fn parse_bug(name: &str) -> Result<Bug, String> {
    Bug::named(name).ok_or_else(|| format!("the bugs are {:?}", Vec::from_iter(Bug::all())))
}

fn main() -> ExitCode {
    let args = Args::parse();
    if args.workload == Workload::Races && (args.wide || args.ambushes) {
        eprintln!("the workload of races can't be combined with --wide or --ambushes");
        return ExitCode::FAILURE;
    }
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let options = Options {
        workload: args.workload,
        reading_threads: args.reading_threads,
        siblings: args.siblings,
        evicts: args.evicts,
        bundles: args.bundles,
        colliding_keys: args.colliding_keys,
        reads_items: args.reads_items,
        hot_keys: args.hot_keys,
        looks: args.looks,
        freezes: args.freezes,
        ambushes: args.ambushes,
        peers: args.peers,
        witnesses: args.witnesses,
        stalls: args.stalls,
        daily: args.daily,
        death: args.death,
        wide: args.wide,
        recoveries: args.recoveries,
        tails: args.tails,
        wakings: args.wakings,
        surges: args.surges,
        full_servers: args.full_servers,
        rolling: args.rolling,
        bug: args.plant,
        trace: args.trace,
        stop_at_first: false,
    };
    let tally =
        run_all(args.first..args.first + args.seeds, args.threads.unwrap_or(cores), options);
    for (name, hits) in tally.probes.iter().filter(|_| args.probes) {
        println!("{hits:>12} {name}");
    }
    for (seed, violation) in tally.violations.iter().take(args.shown) {
        println!("seed {seed}: {violation}");
    }
    println!(
        "{} seeds, {} steps, {} faults, {} operations checked, {} items moved: {} broke a promise",
        tally.seeds,
        tally.steps,
        tally.faults,
        tally.operations,
        tally.moves,
        tally.violations.len()
    );
    if tally.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
