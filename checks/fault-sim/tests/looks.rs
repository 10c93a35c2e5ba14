//! Hot keys, which are read by looks through forwarders that fail: no answer is old or torn, and each rule is needed.

use huddle_base::planted::Bug;
use huddle_fault_sim::{Options, Promise, Workload, run_all};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn usual(workload: Workload) -> Options {
    Options { workload, looks: true, bundles: true, freezes: true, ..Options::default() }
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
fn no_look_gives_an_old_value_beside_moves_and_failing_forwarders() {
    let probes = [
        "sim: a forwarder crashed",
        "sim: a forwarder froze",
        "looks: an owner answered one",
        "looks: one was sent again",
        "looks: one was given up",
        "looks: an item was sought at another cell",
        "looks: hot items were sent to their group",
    ];
    check(100, usual(Workload::Strings), &probes);
}

#[test]
#[ignore = "long"]
fn nor_one_that_has_expired_or_a_part_of_a_transaction() {
    use Workload::{Commands, Expiries, Flushes, Transactions};
    for workload in [Commands, Transactions, Expiries, Flushes] {
        check(40, usual(workload), &["looks: an owner answered one"]);
    }
}

#[test]
#[ignore = "long"]
fn nor_does_one_beside_growth_and_recoveries() {
    let options = Options { wide: true, recoveries: true, ..usual(Workload::Strings) };
    check(40, options, &["looks: an owner answered one"]);
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn a_planted_bug_in_any_rule_for_looks_is_caught() {
    for (bug, workload) in [
        (Bug::JoinEarlierLook, Workload::Transactions),
        (Bug::TakeOtherLook, Workload::Strings),
        (Bug::LookWithoutCheck, Workload::Strings),
        (Bug::TakeAnyVersionForSame, Workload::Strings),
        (Bug::MixLooks, Workload::Transactions),
        (Bug::JoinLookWithLaterItems, Workload::Transactions),
    ] {
        let hot_keys = bug == Bug::JoinEarlierLook;
        let options = Options { bug: Some(bug), hot_keys, stop_at_first: true, ..usual(workload) };
        let found = run_all(0..1000, threads(), options).violations;
        let is_wrong = |promise| matches!(promise, Promise::Latest | Promise::Serializable);
        assert!(found.values().any(|it| is_wrong(it.promise)), "{bug:?}: {found:?}");
    }
}
