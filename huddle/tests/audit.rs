//! Short runs of `huddle audit`: a sound cluster passes, and planted bugs don't.

use std::process::Command;

use huddle_launch::{Cluster, Options};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_huddle");

fn audit(options: &str, planted_bug: &str) -> Value {
    let scratch = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["audit", "--json", "--seed=1", "--clients=8"]).args(options.split(' '));
    let output = command
        .env("HUDDLE_PLANTED_BUG", planted_bug)
        .env("TMPDIR", scratch.path())
        .output()
        .unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).expect("a report");
    assert_eq!(report["kept"], output.status.success());
    report
}

fn with_verdict<'a>(report: &'a Value, verdict: &str) -> Vec<&'a str> {
    let promises = report["promises"].as_array().unwrap().iter();
    promises
        .filter(|promise| promise["verdict"] == verdict)
        .map(|promise| promise["promise"].as_str().unwrap())
        .collect()
}

fn assert_kept(report: &Value, promises: &[&str]) {
    assert_eq!(report["kept"], true, "{report:#}");
    let kept = with_verdict(report, "kept");
    assert!(promises.iter().all(|promise| kept.contains(promise)), "{report:#}");
}

#[test]
fn every_promise_is_kept_under_faults() {
    let report = audit("--seconds=25 --servers=10", "");
    assert_kept(
        &report,
        &["durable", "latest", "complete", "one_owner", "capacity", "fanout", "comes_back"],
    );
}

#[test]
fn full_cells_and_a_tiny_budget_hold_while_disks_go_bad() {
    let report = audit(
        "--seconds=15 --servers=6 --capacity=100000 --move-budget=60 --faults=wipe,corrupt,roll-back",
        "",
    );
    assert_kept(&report, &["durable", "latest", "capacity", "budget", "comes_back"]);
}

#[test]
fn a_cluster_that_is_already_running_can_be_audited() {
    let scratch = tempfile::tempdir().unwrap();
    let options = Options { program: Some(PROGRAM.into()), ..Options::new(6, scratch.path()) };
    let cluster = Cluster::start(&options).unwrap();
    let report =
        audit(&format!("--seconds=3 --gateway={}", cluster.manifest.gateways[0].address), "");
    assert_kept(&report, &["durable", "latest", "complete", "capacity"]);
    assert!(with_verdict(&report, "not checked").contains(&"fanout"));
}

#[test]
#[cfg(debug_assertions)]
fn an_omitted_key_is_caught() {
    let report = audit("--seconds=5 --servers=6 --faults=two-down", "OmitKey");
    assert!(with_verdict(&report, "broken").contains(&"latest"), "{report:#}");
}

#[test]
#[cfg(debug_assertions)]
fn an_uncounted_redirect_is_caught() {
    // With hints, it is a matter of timing whether any watched query is redirected.
    let report =
        audit("--seconds=12 --servers=9 --faults=cut-feeds --hint-bytes=0", "UncountedRedirect");
    assert_eq!(with_verdict(&report, "broken"), ["fanout"], "{report:#}");
}

#[test]
#[cfg(debug_assertions)]
fn it_is_also_caught_with_default_hints_that_are_stale() {
    let report = audit("--seconds=12 --servers=9 --faults=stale-hints", "UncountedRedirect");
    assert_eq!(with_verdict(&report, "broken"), ["fanout"], "{report:#}");
}
