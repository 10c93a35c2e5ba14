//! Freezes and cuts that are aimed at copies: none is ever old or torn, and each rule is needed.

use huddle_base::planted::Bug;
use huddle_fault_sim::{Options, Promise, Workload, run_all};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn usual() -> Options {
    Options { freezes: true, ambushes: true, bundles: true, ..Options::default() }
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
fn no_copy_is_old_when_holders_and_their_grantors_are_ambushed() {
    let probes = [
        "sim: a leader was deposed as it granted",
        "sim: a holder was cut off as its copy was revoked",
        "sim: a holder froze as its copy was revoked",
        "cell: a session was fenced",
        "cell: a holder opened a later session",
        "holder: a grant came too late",
        "cell: a list had another page",
        "bundles: answered from a copy",
        "holder: a copy was granted again by its version",
        "router: a copy's session had been fenced",
    ];
    check(100, usual(), &probes);
}

#[test]
#[ignore = "long"]
fn nor_has_one_expired_or_a_part_of_a_transaction() {
    for workload in [Workload::Commands, Workload::Transactions] {
        check(40, Options { workload, ..usual() }, &["router: a copy's session had been fenced"]);
    }
}

#[test]
#[ignore = "long"]
fn nor_is_one_old_when_panels_speak_for_the_owners() {
    let probes = ["cell: a fence was saved for another cell", "router: a panel spoke for owners"];
    for (workload, bundles) in
        [(Workload::Strings, false), (Workload::Strings, true), (Workload::Transactions, true)]
    {
        check(20, Options { workload, bundles, panels: true, ..usual() }, &probes);
    }
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn a_planted_bug_in_any_rule_for_copies_is_caught() {
    const SEEDS: u64 = 1000;
    for bug in [
        Bug::GrantBeforeRoster,
        Bug::TakeLateGrant,
        Bug::UseCopyOfEndedSession,
        Bug::GrantWhileChanging,
        Bug::ForgetHolders,
        Bug::ListUndoesGrant,
        Bug::DismissWithoutFence,
        Bug::HideUnappliedFence,
        Bug::ForgetPush,
        Bug::TakeLatePush,
        Bug::TakePushOfEndedSession,
        Bug::TakePageForList,
        Bug::FenceMissesPanel,
        Bug::TrustPartOfPanel,
    ] {
        let panels = matches!(bug, Bug::FenceMissesPanel | Bug::TrustPartOfPanel);
        let options =
            Options { bug: Some(bug), panels, bundles: !panels, stop_at_first: true, ..usual() };
        let found = run_all(0..SEEDS, threads(), options).violations;
        assert!(found.values().any(|it| it.promise == Promise::Latest), "{bug:?}: {found:?}");
    }
}
