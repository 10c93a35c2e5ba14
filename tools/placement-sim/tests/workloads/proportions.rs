//! Replays with the memory of a cluster that has a thousand times the items.

use crate::{Run, run};

const REAL: &str = "--stands-for-items 200000000 --routers 400 --evidence-bytes 64MiB";

pub fn real(workload: &str, options: &str) -> Run {
    run(&format!("{workload},hours=1,seed=7"), &format!("{REAL} {options}"))
}

#[test]
fn each_limit_on_memory_shrinks_with_the_catalogue() {
    let ample = real("storefront", "").touches_at_most(2.0).outcome.fanout;
    for limit in ["--evidence-bytes 2MiB", "--bundle-memory 512MiB", "--sign-bytes 2MiB"] {
        let short = real("storefront", limit).outcome.fanout;
        assert!(short > 1.5 * ample, "{limit} gives {short}, and ample memory {ample}");
    }
}

/// A live cluster of 24 servers had 1.3.
#[test]
fn a_quiet_cluster_gathers_as_a_live_one_does() {
    let options =
        "--servers 24 --rate 300 --routers 1 --move-budget auto --slack 100 --evidence-bytes 2MiB";
    let trace = huddle_workload::Trace::open("builtin:tallow,scale=0.03,hours=1,seed=5").unwrap();
    let fanout = crate::run_trace(&trace, options).outcome.fanout;
    assert!((1.15..1.45).contains(&fanout), "{fanout}");
}

#[test]
fn work_counts_visits_items_and_writes() {
    let outcome = real("tallow", "--policy hash").outcome;
    // A tenth of the 30 queries a second are followed by a write, on three of the 39 servers.
    let expected =
        30.0 * (outcome.fanout + 0.1 * 3.0 * 4.0) / 39.0 + outcome.mean_server_reads / 30.0;
    assert!((outcome.mean_server_work / expected - 1.0).abs() < 0.01, "{outcome:?}");
    assert!((1.0..1.5).contains(&(outcome.busiest_server_work / expected)), "{outcome:?}");
}

#[test]
fn a_busy_leader_lets_fewer_servers_hold_what_is_often_written() {
    let revocations = |options| real("contended", options).outcome.revocations_per_query;
    let (quiet, busy) =
        (revocations("--servers 120 --rate 10"), revocations("--servers 120 --rate 300"));
    assert!(busy < 0.8 * quiet, "{busy} and {quiet}");
}

#[test]
fn shared_items_that_are_often_written_make_no_server_busier_than_with_hashing() {
    let hashing = real("contended", "--servers 120 --policy hash").outcome.busiest_server_work;
    let run = real("contended", "--servers 120").touches_at_most(4.0);
    let holds = run.outcome.busiest_server_work <= hashing;
    run.check(holds, "they have gathered");
}

/// Without sampling, the table of rents forgot each set before its second read, and a query touched over 7 servers.
#[test]
fn sets_that_outnumber_the_evidence_gather_in_turn() {
    real("feed", "--servers 60 --evidence-bytes 2MiB --move-price 5").touches_at_most(6.6);
}
