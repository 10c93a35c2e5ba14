//! A cluster puts itself right after restarts, slow disks and power cuts, and each rule for that is needed.

use huddle_fault_sim::{Options, run_all};

/// One for each drill.
const SEEDS_PER_ROUND: u64 = 7;

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
#[ignore = "long"]
fn every_drill_is_passed() {
    let tally =
        run_all(0..10 * SEEDS_PER_ROUND, threads(), Options { daily: true, ..Options::default() });
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn a_planted_bug_in_any_rule_is_caught() {
    use huddle_base::planted::Bug::*;
    for (bug, drill, symptom) in [
        (StopWithBundles, 0, "a stop left"),
        (KeepPeersBundles, 0, "until the bundles return"),
        (KeepLeadFromFirstSeat, 0, "until the lead returns"),
        (HandOverWithoutLedger, 1, "kept their rent"),
        (ReturnLeadWithoutRest, 2, "took no rest"),
        (KeepSlowServer, 3, "SlowDisk of"),
        (ReplaceIntoCrowdedDomain, 4, "SlowDiskWithoutSpare of"),
        (ReplaceBesideSlowPeers, 5, "SlowDiskInOverload of"),
        (TakeFullForSlow, 5, "SlowDiskInOverload of"),
        (AwaitEveryCell, 6, "until the other cells serve"),
    ] {
        let options = Options { daily: true, bug: Some(bug), ..Options::default() };
        let runs =
            (0..10).map(|round| huddle_fault_sim::run(drill + round * SEEDS_PER_ROUND, options));
        let mut found = runs.flat_map(|it| it.violations.into_values());
        assert!(found.any(|it| it.detail.contains(symptom)), "{bug:?} was never caught");
    }
}
