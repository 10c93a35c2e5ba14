//! A part of the short audit that needs no privileges: a sound cluster passes, and planted bugs don't.
//! `cargo xtask ci audit` runs all of it.

#![cfg(debug_assertions)]

use std::process::Command;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../checks/independent-audit/short.py");
const COULD_NOT_RUN: i32 = 77;

fn audit(scenario: &str) {
    let has_python = Command::new("python3")
        .args(["-c", "import sys; sys.exit(sys.version_info < (3, 11))"])
        .status()
        .is_ok_and(|status| status.success());
    if !has_python {
        return eprintln!("skipped: the audit needs Python 3.11");
    }
    let output = Command::new("python3")
        .args([SCRIPT, env!("CARGO_BIN_EXE_huddle"), "--only", scenario])
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    if output.status.code() == Some(COULD_NOT_RUN) {
        return eprintln!("skipped: {report}");
    }
    assert!(output.status.success(), "{report}");
}

#[test]
#[ignore = "long"]
fn every_promise_is_kept_while_processes_are_killed_and_frozen() {
    audit("brief_crashes");
}

#[test]
#[ignore = "long"]
fn full_cells_and_a_tiny_budget_hold_while_disks_go_bad() {
    audit("brief_bad_disks");
}

#[test]
#[ignore = "long"]
fn an_omitted_key_is_caught() {
    audit("drill_two_down");
}

#[test]
#[ignore = "long"]
fn an_uncounted_redirect_is_caught() {
    audit("drill_socket_writes");
}
