//! Answers as of a stamp are strictly serializable, beside moves, expiries, frozen clocks and two counters.

use huddle_base::planted::Bug;
use huddle_fault_sim::{Options, Promise, Workload, run_all};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn usual() -> Options {
    let workload = Workload::Transactions;
    Options { workload, bundles: true, freezes: true, ..Options::default() }
}

fn hot() -> Options {
    Options { hot_keys: true, freezes: false, ..usual() }
}

#[test]
#[ignore = "long"]
fn queries_as_of_a_stamp_are_snapshots_and_no_stamp_contradicts_real_time() {
    let probes = [
        "sim: stamps were compared with real time",
        "stamps: an earlier version was found",
        "stamps: a request was given up",
        "stamps: a collector merged requests",
        "stamps: entries went without, since no counter answered",
    ];
    let expiries = Options { workload: Workload::Expiries, reading_threads: true, ..usual() };
    for (seeds, options) in [(30, usual()), (20, expiries), (30, hot())] {
        let tally = run_all(0..seeds, threads(), options);
        assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
        for probe in probes.into_iter().filter(|_| cfg!(debug_assertions)) {
            assert!(tally.probes.contains_key(probe), "never ran: {probe}");
        }
    }
}

/// The node's tests and those of `history` catch the others, which few seeds or none do.
#[test]
#[ignore = "long"]
#[cfg(debug_assertions)]
fn planted_bugs_in_stamps_are_caught() {
    for bug in [
        Bug::CompareCounters,
        Bug::StampBeforeQuorum,
        Bug::StampWithoutConfirming,
        Bug::ReleaseBeforeIssue,
        Bug::CollectForSentRequest,
        Bug::TakeLateStamp,
        Bug::StampInheritedEntries,
        Bug::ApplyBeforeLeader,
        Bug::LeaderReadsPastStamp,
        Bug::WordOmitsStamp,
        Bug::SettleWithOwnStamp,
        Bug::ReadPastLock,
        Bug::BundleKeepsRevoked,
        Bug::GoBackWithoutCheck,
        Bug::OverlookGap,
        Bug::TakeUnstampedForLater,
        Bug::TakeUnstampedForEarlier,
        Bug::TakePastForLatest,
        Bug::JudgeByLaterStamp,
        Bug::TakeUnstampedForOld,
    ] {
        let needs_faults = matches!(
            bug,
            Bug::StampWithoutConfirming | Bug::TakeLateStamp | Bug::StampInheritedEntries
        );
        let options = if needs_faults { usual() } else { hot() };
        let options = Options { bug: Some(bug), stop_at_first: true, ..options };
        let found = run_all(0..1000, threads(), options).violations;
        assert!(found.values().any(|it| it.promise == Promise::Serializable), "{bug:?}: {found:?}");
        println!("{bug:?}: {:?}", found.keys());
    }
}
