//! `cargo xtask sim`: the same seeds of the fault simulation, in each of its configurations.

use anyhow::ensure;

use crate::shell;

const SIMULATION: &str = "cargo run --quiet --profile checked -p huddle-fault-sim --";
const WORKLOADS: [&str; 10] = [
    "--workload strings",
    "--workload commands",
    "--workload scripts",
    "--workload transactions",
    "--workload expiries",
    "--workload clocks",
    "--workload overwrites",
    "--workload collections",
    "--workload flushes",
    "--workload commands --evicts",
];
const MODES: [&str; 12] = [
    "",
    " --reading-threads",
    " --bundles",
    " --bundles --freezes",
    " --bundles --freezes --ambushes",
    " --bundles --freezes --ambushes --peers",
    " --bundles --reading-threads --siblings --freezes",
    " --siblings --freezes",
    " --stalls",
    " --death",
    " --wide",
    " --rolling",
];
/// Only histories of strings can be judged after a loss.
const RECOVERY_MODES: [&str; 6] = [
    "--wide --recoveries",
    "--wide --recoveries --rolling",
    "--wide --recoveries --tails",
    "--wide --recoveries --freezes",
    "--wide --recoveries --freezes --bundles",
    "--wide --recoveries --freezes --bundles --ambushes --peers",
];
/// Races need their own keys, and cells whose servers stay. Drills bring their own faults.
const RACES: [&str; 4] = [
    "--workload races",
    "--workload races --stalls",
    "--workload races --siblings --freezes",
    "--daily",
];

#[derive(clap::Args)]
pub struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run in each configuration.
    #[arg(long, default_value_t = 2000)]
    seeds: u64,
    /// More options for the simulation, such as `-- --threads 4 --probes`.
    #[arg(last = true)]
    more: Vec<String>,
}

pub fn run(Args { first, seeds, more }: &Args) -> anyhow::Result<()> {
    let mut replays = Vec::new();
    let usual = WORKLOADS.into_iter().flat_map(|it| MODES.map(|mode| format!("{it}{mode}")));
    for options in usual.chain(RECOVERY_MODES.into_iter().chain(RACES).map(String::from)) {
        println!("== {options}");
        let line = format!("{SIMULATION} {options}");
        let mut command = shell::command(&format!("{line} --first {first} --seeds {seeds}"));
        if !command.args(more).status()?.success() {
            replays.push(format!("    {line} --seeds 1 --trace --first SEED"));
        }
    }
    ensure!(replays.is_empty(), "the simulation failed. To replay:\n{}", replays.join("\n"));
    Ok(())
}
