//! The workloads of flushes and of races keep every promise, and their checks can tell.

use huddle_fault_sim::{Options, Workload, run_all};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn check(seeds: u64, options: Options, probes: &[&str]) {
    let tally = run_all(0..seeds, threads(), options);
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
    for probe in probes {
        assert!(tally.probes.contains_key(probe) || !cfg!(debug_assertions), "never ran: {probe}");
    }
}

#[test]
#[ignore = "long"]
fn a_flush_deletes_what_is_older_and_leaves_no_write_in_part() {
    let probes = [
        "sim: a flush was confirmed",
        "sim: a flush was refused",
        "sim: such a flush was settled",
        "sim: a caller died between two marks",
        "sim: a caller paused between two marks",
        "sim: a cell was away for the marks",
        "sim: the deciding cell's disks hung with the mark",
        "sim: a cell was added as a flush began",
        "cell: it became the home of more slots",
    ];
    check(100, Options { workload: Workload::Flushes, ..Options::default() }, &probes);
}

#[test]
#[ignore = "long"]
fn so_it_does_beside_bundles_and_machines_that_are_paused_with_their_clocks() {
    let usual = Options { workload: Workload::Flushes, ..Options::default() };
    check(
        24,
        Options { bundles: true, freezes: true, ..usual },
        &["bundles: answered from a copy"],
    );
}

#[test]
#[ignore = "long"]
fn no_transaction_outruns_an_expiry_or_misses_a_watched_change() {
    let probes = [
        "sim: a purchase found its hold alive",
        "sim: a watch of an absent key held",
        "cell: a watch waited for an entry on its key",
    ];
    check(80, Options { workload: Workload::Races, ..Options::default() }, &probes);
}

#[cfg(debug_assertions)]
mod planted_bugs {
    use huddle_base::planted::Bug::{self, *};
    use huddle_fault_sim::run;

    use super::*;

    /// Every fourth seed from these takes a cell away, or adds one.
    const AWAY: u64 = 1;
    const GROWING: u64 = 2;
    const PLAIN: u64 = 3;

    /// About one of these seeds in twelve catches the rarest bug, so it stops long before the last.
    fn assert_caught(workload: Workload, first_seed: u64, bug: Bug, symptom: &str) {
        let options = Options { workload, bug: Some(bug), ..Options::default() };
        let runs = (first_seed..).step_by(4).take(200).map(|seed| run(seed, options));
        let mut found = runs.flat_map(|it| it.violations.into_values());
        assert!(found.any(|it| it.detail.contains(symptom)), "{bug:?} was never caught");
    }

    #[test]
    #[ignore = "long"]
    fn those_that_leave_a_write_in_part_are_caught() {
        for bug in [CommitAcrossFlush, HoldBesideShares, IgnoreDecidingMark] {
            assert_caught(Workload::Flushes, PLAIN, bug, "a write was left in part");
        }
        assert_caught(Workload::Flushes, GROWING, AskForHoldsOnce, "a write was left in part");
        assert_caught(Workload::Flushes, AWAY, GiveUpHoldUnasked, "a write was left in part");
    }

    #[test]
    #[ignore = "long"]
    fn so_is_one_that_deletes_a_much_later_write() {
        assert_caught(Workload::Flushes, AWAY, WriteUnderOldHold, "no flush may have deleted it");
    }

    #[test]
    #[ignore = "long"]
    fn and_those_in_watches_and_in_the_last_moment_of_a_key() {
        assert_caught(Workload::Races, 0, JudgeWatchEarly, "a watch missed a change");
        for bug in [TrustUnheardCells, ReadPastUnheardLead] {
            assert_caught(Workload::Races, 0, bug, "lacks purchase");
        }
    }
}
