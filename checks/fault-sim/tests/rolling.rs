//! Rolling to a made-up next release, going back and finalizing, beside every kind of fault.

use huddle_base::planted::Bug;
use huddle_fault_sim::{Options, Promise, Tally, Workload, run_all};

fn run(seeds: u64, options: Options) -> Tally {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    run_all(0..seeds, threads, Options { rolling: true, ..options })
}

fn recovering() -> Options {
    Options { wide: true, recoveries: true, ..Options::default() }
}

fn expect(tally: Tally, probes: &[&str]) {
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    for probe in probes {
        assert!(tally.probes.contains_key(probe), "never ran: {probe}");
    }
}

#[test]
#[ignore = "long"]
fn nothing_is_lost_beside_crashes_old_disks_and_moves() {
    let probes = [
        "sim: a wave came back",
        "sim: a server went back to the earlier release",
        "sim: a server that went back too late has stopped",
        "sim: a format became active beside faults",
        "sim: it ended finalized",
        "sim: it ended rolled back",
        "sim: an old disk",
        "sim: a crash at Release",
    ];
    expect(run(200, Options::default()), &probes);
}

#[test]
#[ignore = "long"]
fn nor_beside_replacements_and_recoveries() {
    let active = "sim: a format became active beside faults";
    let wide = run(60, Options { wide: true, ..Options::default() });
    expect(wide, &[active, "node: lost a seat in a cell"]);
    expect(run(60, recovering()), &[active, "node: entered a generation"]);
}

#[test]
#[ignore = "long"]
fn both_releases_get_the_same_results_from_every_workload() {
    use Workload::{Collections, Expiries, Flushes, Scripts, Transactions};
    for workload in [Scripts, Collections, Transactions, Expiries, Flushes] {
        let options = Options { workload, bundles: true, ..Options::default() };
        expect(run(10, options), &["sim: it ended finalized"]);
    }
}

#[test]
#[ignore = "long"]
fn each_forgotten_gate_is_caught() {
    for (bug, promise, options) in [
        (Bug::SendEarly, Promise::WayBack, Options::default()),
        (Bug::ApplyByProgram, Promise::ComingBack, Options::default()),
        (Bug::RaiseFolderAtStart, Promise::WayBack, Options::default()),
        (Bug::ActivateEarly, Promise::WayBack, Options::default()),
        (Bug::AdmitBesideFailure, Promise::Survival, Options::default()),
        (Bug::CharterByProgram, Promise::WayBack, recovering()),
    ] {
        let tally = run(400, Options { bug: Some(bug), stop_at_first: true, ..options });
        let is_caught = tally.violations.values().any(|it| it.promise == promise);
        assert!(is_caught, "{bug:?} was missed: {:#?}", tally.violations);
    }
}
