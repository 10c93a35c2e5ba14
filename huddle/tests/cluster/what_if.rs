//! The verdict of `huddle simulate` on `MONITOR` captures.

use std::fmt::Write;

use crate::support::{TestCluster, huddle, succeeds};

/// The report on a capture of these commands, `gap_seconds` apart.
fn simulate(commands: impl Iterator<Item = String>, gap_seconds: f64, options: &str) -> String {
    let (folder, mut text) = (tempfile::tempdir().unwrap(), String::new());
    for (command, number) in commands.zip(0..) {
        let (seconds, words) =
            (1.7e9 + f64::from(number) * gap_seconds, command.replace(' ', "\" \""));
        writeln!(text, "{seconds:.6} [0 10.0.0.1:5000] \"{words}\"").unwrap();
    }
    let path = folder.path().join("capture");
    std::fs::write(&path, text).unwrap();
    succeeds(huddle(&format!("simulate {} --servers 18 {options}", path.display())))
}

/// Reads of 50 fixed pages of 40 keys.
fn pages(count: u32) -> impl Iterator<Item = String> {
    let page = |page| String::from_iter((0..40).map(|item| format!(" page{page}:{item}")));
    (0..count).map(move |number| format!("MGET{}", page(number % 50)))
}

#[track_caller]
fn says(report: &str, parts: &[&str]) {
    assert!(parts.iter().all(|part| report.contains(part)), "{parts:?} in\n{report}");
}

#[test]
fn a_capture_is_played_by_its_own_clock_with_a_clusters_defaults() {
    let report = simulate(pages(1500), 0.04, "");
    says(&report, &["Verdict: yes", "touches 1.0 servers"]);
    assert!(!report.contains("limits the gain"), "{report}");
    says(&simulate(pages(1500), 0.0002, ""), &["Verdict: can't tell yet"]);
    says(&simulate(pages(1500), 0.04, "--rate 5000"), &["Verdict: can't tell yet"]);
}

#[test]
fn the_verdict_names_what_limits_the_gain() {
    let limited = |options| simulate(pages(1500), 0.04, options);
    says(&limited("--move-budget 200"), &["The move budget limits the gain: with --move-budget"]);
    says(&limited("--slack 0"), &["capacity limits the gain: with --slack"]);
    let one_off = |page| String::from_iter((0..40).map(|item| format!(" page{page}:{item}")));
    let report = simulate((0..1500).map(|page| format!("MGET{}", one_off(page))), 0.04, "");
    says(&report, &["Verdict: no", "The traffic limits the gain"]);
}

#[test]
fn the_verdict_names_the_commands_that_a_gateway_lacks_and_no_others() {
    let others = ["ZADD a 1 b", "LPUSH a b", "LPUSH a c", "MSET {a}b 1 {a}c 2"].map(String::from);
    let report = simulate(pages(10).chain(others), 0.04, "");
    let verdict = report.split("\n\n").next().unwrap();
    says(verdict, &["lacks some of your commands", "2 LPUSH", "1 ZADD"]);
    assert!(!verdict.contains("MSET"), "{verdict}");

    let names: Vec<String> =
        redis::cmd("COMMAND").arg("LIST").query(&mut TestCluster::start(3).redis()).unwrap();
    let commands = names.iter().map(|name| match name.starts_with("eval") {
        true => format!("{name} script 1 key"),
        false => format!("{name} key"),
    });
    let report = simulate(commands, 0.04, "");
    assert!(!report.contains("lacks"), "{report}");
}
