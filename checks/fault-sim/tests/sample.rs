//! A few seeds of each workload and mode, for a plain `cargo test`. The other files' ranges are long.

use huddle_fault_sim::{Options, Workload, run_all};

const SEEDS: u64 = 8;

fn check(options: Options) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let tally = run_all(0..SEEDS, threads, options);
    assert!(tally.violations.is_empty(), "{options:?}: {:#?}", tally.violations);
}

#[test]
fn each_workload_keeps_every_promise() {
    use Workload::*;
    for workload in [
        Strings,
        Commands,
        Scripts,
        Transactions,
        Expiries,
        Clocks,
        Overwrites,
        Collections,
        Flushes,
        Races,
    ] {
        check(Options { workload, ..Options::default() });
    }
}

#[test]
fn so_does_each_mode() {
    let usual = Options::default();
    for options in [
        Options { reading_threads: true, ..usual },
        Options { bundles: true, freezes: true, ambushes: true, ..usual },
        Options { siblings: true, freezes: true, ..usual },
        Options { stalls: true, ..usual },
        Options { death: true, ..usual },
        Options { wide: true, recoveries: true, ..usual },
    ] {
        check(options);
    }
}
