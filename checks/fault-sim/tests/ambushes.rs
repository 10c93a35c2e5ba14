//! Freezes and cuts that are aimed at copies: none is ever old or torn, and each rule is needed.

use huddle_base::planted::Bug;
use huddle_fault_sim::{Options, Promise, Workload, run_all};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn usual() -> Options {
    Options { freezes: true, ambushes: true, bundles: true, ..Options::default() }
}

fn with_witnesses() -> Options {
    Options { witnesses: true, ..usual() }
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
        "holder: its session had been fenced",
    ];
    check(100, usual(), &probes);
}

#[test]
#[ignore = "long"]
fn nor_has_one_expired_or_a_part_of_a_transaction() {
    for workload in [Workload::Commands, Workload::Transactions] {
        check(40, Options { workload, ..usual() }, &["holder: its session had been fenced"]);
    }
}

#[test]
#[ignore = "long"]
fn nor_is_one_old_when_a_holders_peers_are_ambushed() {
    let probes = [
        "cell: a holder's peers had fenced it",
        "cell: a holder's process had ended",
        "cell: a session was banned",
        "router: a witness spoke for copies",
        "bundles: a peer was silent to this server too",
        "bundles: a silent peer was no longer named",
        "bundles: a copy's owner hadn't logged the peer that vouched",
    ];
    for (workload, wide) in
        [(Workload::Strings, false), (Workload::Strings, true), (Workload::Transactions, false)]
    {
        check(40, Options { workload, wide, recoveries: wide, peers: true, ..usual() }, &probes);
    }
}

#[test]
#[ignore = "long"]
fn nor_is_one_old_when_busy_routers_hear_only_an_unnamed_witness() {
    let probes = [
        "sim: routers heard only a peer that a holder no longer named",
        "router: a witness spoke for copies",
    ];
    check(40, with_witnesses(), &probes);
}

#[test]
#[ignore = "long"]
fn nor_is_one_old_when_keys_share_a_hash_or_an_item_is_planned_for_two_moves() {
    let options = Options { colliding_keys: true, ..usual() };
    check(40, options, &["bundles: answered from a copy"]);
    let twice = Options { bug: Some(Bug::PlanTwice), ambushes: false, ..options };
    check(20, twice, &["cell: an item was planned for two moves"]);
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn a_second_offer_of_an_item_is_caught() {
    let options = Options { bug: Some(Bug::OfferTwice), stop_at_first: true, ..Options::default() };
    let found = run_all(0..100, threads(), options).violations;
    assert!(
        found.values().any(|it| it.to_string().contains("an item is in two moves")),
        "{found:?}"
    );
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn a_planted_bug_in_any_rule_for_copies_is_caught() {
    for bug in [
        Bug::GrantBeforeRoster,
        Bug::TakeLateGrant,
        Bug::UseCopyOfEndedSession,
        Bug::GrantWhileChanging,
        Bug::ForgetHolders,
        Bug::ListUndoesGrant,
        Bug::ForgetPush,
        Bug::TakeLatePush,
        Bug::TakePushOfEndedSession,
        Bug::TakePageForList,
    ] {
        assert_caught(Options { bug: Some(bug), ..usual() });
    }
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "long"]
fn so_is_one_in_any_rule_for_peers() {
    for bug in [
        Bug::IgnorePeersFence,
        Bug::FenceMissesPeer,
        Bug::DismissWithoutFence,
        Bug::CountUnnamedPeer,
        Bug::CountPeerBeforeLogged,
        Bug::BanWithoutRouters,
        Bug::IgnoreBan,
    ] {
        assert_caught(Options { bug: Some(bug), peers: true, ..usual() });
    }
    assert_caught(Options { bug: Some(Bug::CountUnnamedWitness), ..with_witnesses() });
}

#[cfg(debug_assertions)]
fn assert_caught(options: Options) {
    const SEEDS: u64 = 1000;
    let mut first = 0;
    // A planted bug may break another promise in an earlier seed.
    loop {
        let until_one = Options { stop_at_first: true, ..options };
        let found = run_all(first..SEEDS, threads(), until_one).violations;
        if found.values().any(|it| it.promise == Promise::Latest) {
            return;
        }
        let Some(seed) = found.keys().min() else { panic!("{:?} wasn't caught", options.bug) };
        first = seed + 1;
    }
}
