//! The workload of transactions: the store is strictly serializable, and the check can tell.

use huddle_base::planted::Bug;
use huddle_fault_sim::{Options, Promise, Workload, run_all};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn usual() -> Options {
    Options { workload: Workload::Transactions, ..Options::default() }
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
fn transactions_are_whole_and_queries_are_snapshots() {
    let probes = [
        "router: a query's answers may not have held together",
        "cell: an item was locked for a query",
        "cell: a read waited for a locked key",
        "cell: a locked item stayed",
        "cell: served on a reader's proof",
        "cell: it became the home of more slots",
        "cell: a copy was refilled",
        "sim: a transaction's outcome was learned later",
    ];
    check(200, usual(), &probes);
}

#[test]
#[ignore = "long"]
fn they_are_so_on_reading_threads() {
    check(60, Options { reading_threads: true, ..usual() }, &["cell: a reader answered"]);
}

#[test]
#[ignore = "long"]
fn they_are_so_from_bundles_and_while_machines_are_paused_with_their_clocks() {
    for freezes in [false, true] {
        check(
            60,
            Options { bundles: true, freezes, ..usual() },
            &["bundles: answered from a copy"],
        );
    }
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn planted_bugs_in_commits_and_in_snapshots_are_caught() {
    const SEEDS: u64 = 400;
    for bug in [
        Bug::MixOwnersAnswers,
        Bug::JudgeByLaterNews,
        Bug::OrderByOwnStart,
        Bug::MixBundledCopies,
        Bug::ForgetDelete,
        Bug::ReadPastLock,
        Bug::AbortShareOnTimeout,
        Bug::AbortWithoutCancelling,
    ] {
        let bundles = bug == Bug::MixBundledCopies;
        let freezes = bug == Bug::JudgeByLaterNews;
        let options = Options { bug: Some(bug), bundles, freezes, stop_at_first: true, ..usual() };
        let found = run_all(0..SEEDS, threads(), options).violations;
        assert!(found.values().any(|it| it.promise == Promise::Serializable), "{bug:?}: {found:?}");
    }
}

#[test]
#[ignore = "long"]
fn commands_that_change_nothing_leave_contended_overwrites_whole() {
    let probes = [
        "cell: a share's key had been written by a later one",
        "sim: a command of any row was drawn",
    ];
    check(100, Options { workload: Workload::Overwrites, ..usual() }, &probes);
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn a_refused_overwrite_that_outdoes_a_real_one_is_caught() {
    let (workload, bug) = (Workload::Overwrites, Some(Bug::OutdoWithoutWriting));
    let options = Options { workload, bug, stop_at_first: true, ..usual() };
    let found = run_all(0..400, threads(), options).violations;
    assert!(found.values().any(|it| it.detail.contains("twins differ")), "{found:?}");
}

#[test]
#[ignore = "long"]
fn a_transaction_or_a_query_has_one_time_of_day() {
    let probes = [
        "sim: a transaction found the twins gone",
        "sim: a transaction found the twins alive",
        "cell: a commit's last share came too late",
        "cell: a share was run again as of a later time",
    ];
    check(100, Options { workload: Workload::Expiries, ..usual() }, &probes);
}

#[test]
#[ignore = "long"]
fn so_it_has_while_cells_clocks_differ_by_150_or_800_ms() {
    let options = Options { workload: Workload::Expiries, ..usual() };
    let found = run_all(170..230, threads(), options).violations;
    assert!(found.is_empty(), "{found:#?}");
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn planted_bugs_in_the_time_of_a_commit_or_a_query_are_caught() {
    for bug in [Bug::ExpireInMidCommit, Bug::ExpireInMidQuery, Bug::LiveFromOwnShare] {
        let options = Options {
            workload: Workload::Expiries,
            bug: Some(bug),
            stop_at_first: true,
            ..usual()
        };
        let found = run_all(0..100, threads(), options).violations;
        assert!(found.values().any(|it| it.detail.contains("twins differ")), "{bug:?}: {found:?}");
    }
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn a_key_that_outlives_its_time_is_caught() {
    let (workload, bug) = (Workload::Expiries, Some(Bug::LiveFromForemostTime));
    let options = Options { workload, bug, stop_at_first: true, ..usual() };
    let found = run_all(0..300, threads(), options).violations;
    assert!(found.values().any(|it| it.detail.contains("by the true time")), "{found:?}");
}

#[test]
#[ignore = "long"]
fn one_wrong_clock_makes_no_life_shorter_or_longer() {
    let probes = [
        "sim: a life was judged by the true time",
        "node: its cell overruled a server's time of day",
        "node: the time of day was in doubt",
    ];
    check(100, Options { workload: Workload::Clocks, ..usual() }, &probes);
}

#[test]
#[ignore = "long"]
fn nor_does_it_beside_restarts_late_answers_or_an_absent_server() {
    let options = Options { workload: Workload::Clocks, ..usual() };
    let found = run_all(100..200, threads(), options).violations;
    assert!(found.is_empty(), "{found:#?}");
}

/// These are bugs 255 to 257.
#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn planted_bugs_that_believe_one_wrong_clock_are_caught() {
    for bug in [Bug::TakeEarlierClock, Bug::SharpenLateAnswer, Bug::TakeLaterClock] {
        let options = Options { workload: Workload::Clocks, bug: Some(bug), ..usual() };
        let found = run_all(100..160, threads(), options).violations;
        assert!(found.values().any(|it| it.detail.contains("true time")), "{bug:?}: {found:?}");
    }
}

/// The seed of bug 214.
#[test]
fn no_query_is_torn_when_a_spare_with_a_fast_clock_takes_over() {
    let options = Options { workload: Workload::Expiries, wide: true, ..Options::default() };
    let tally = run_all(67_017_864..67_017_865, 1, options);
    assert!(tally.violations.is_empty(), "{:#?}", tally.violations);
}
