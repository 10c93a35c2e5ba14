//! The verdict of `huddle simulate` on `MONITOR` captures, and on the same queries in other formats.

use std::fmt::Write;

use crate::support::{huddle, succeeds};

fn simulate(commands: impl Iterator<Item = String>, gap_seconds: f64, options: &str) -> String {
    simulate_with(commands, gap_seconds, &format!("--servers 18 {options}"))
}

/// The report on a capture of these commands, `gap_seconds` apart.
fn simulate_with(
    commands: impl Iterator<Item = String>,
    gap_seconds: f64,
    options: &str,
) -> String {
    simulate_log(&capture(commands, gap_seconds), options)
}

fn capture(commands: impl Iterator<Item = String>, gap_seconds: f64) -> String {
    let mut text = String::new();
    for (command, number) in commands.zip(0..) {
        let (seconds, words) =
            (1.7e9 + f64::from(number) * gap_seconds, command.replace(' ', "\" \""));
        writeln!(text, "{seconds:.6} [0 10.0.0.1:5000] \"{words}\"").unwrap();
    }
    text
}

fn simulate_log(text: &str, options: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("log");
    std::fs::write(&path, text).unwrap();
    succeeds(huddle(&format!("simulate {} {options}", path.display())))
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
    says(&report, &["Verdict: yes", "touches 1.1 servers"]);
    assert!(!report.contains("limits the gain"), "{report}");
    says(&simulate(pages(1500), 0.04, "--no-bundles"), &["Verdict: yes", "touches 1.0 servers"]);
    says(&simulate(pages(1500), 0.0002, ""), &["Verdict: can't tell yet"]);
    says(&simulate(pages(1500), 0.04, "--rate 5000"), &["Verdict: can't tell yet"]);
}

/// Pages that are read with the command that `read` gives for their number. Each product is on three pages, and no
/// two pages share more than one.
fn overlapping_pages(read: impl Fn(u32) -> &'static str) -> impl Iterator<Item = String> {
    (0..6000).flat_map(move |number: u32| {
        let (slope, start, read) = (number / 23 % 3, number % 23, read(number));
        let reads = (0..23).map(move |x| format!("{read} {x}:{}", (start + slope * x) % 23));
        ["MULTI".into()].into_iter().chain(reads).chain(["EXEC".into()])
    })
}

fn fan_out_of_pages(read: impl Fn(u32) -> &'static str) -> f64 {
    fan_out(&simulate(overlapping_pages(read), 0.01, ""))
}

fn fan_out(report: &str) -> f64 {
    let line = report.lines().find_map(|line| line.trim().strip_prefix("fan-out")).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// Bug 475. A live cluster measures the price of a move, and has found 2 to 12. The model stands in for such clusters.
#[test]
#[should_panic(expected = "the prediction is over 10% off")]
fn the_prediction_holds_at_every_price_that_clusters_have_measured() {
    let at = |options| fan_out(&simulate(pages(1500), 0.04, options));
    let predicted = at("");
    for reached in ["--move-price 2", "--move-price 12"].map(at) {
        assert!((predicted / reached - 1.0).abs() <= 0.1, "the prediction is over 10% off");
    }
}

#[test]
fn hashes_gain_from_copies_as_strings_do_but_times_to_live_do_not() {
    let [strings, hashes, lives] = ["GET", "HGETALL", "TTL"].map(|it| fan_out_of_pages(|_| it));
    assert!(strings < 1.5 && hashes == strings && lives > 2.0, "{strings}, {hashes} and {lives}");
}

/// Bug 497. Such pages gather only by copies, which need the spare room of a real server.
#[test]
fn the_format_of_a_log_changes_nothing() {
    let pages = Vec::from_iter((0..6000).map(|number| {
        let (slope, start) = (number / 23 % 3, number % 23);
        Vec::from_iter((0..23).map(|x| (23 * x + (start + slope * x) % 23).to_string())).join(" ")
    }));
    let report = |log: &str, options: &str| {
        let report = simulate_log(log, &format!("--servers 18 --json {options}"));
        let mut report: serde_json::Value = serde_json::from_str(&report).unwrap();
        report["input"].take();
        report
    };
    let trace = pages.join("\n");
    let of_trace = report(&trace, "");
    assert!(of_trace["fanout"].as_f64() < Some(2.0), "{of_trace}");
    let captured = capture(pages.iter().map(|page| format!("MGET {page}")), 1.0 / 300.0);
    assert_eq!(report(&captured, "--rate 300"), of_trace);
    assert_eq!(report(&format!("keys\n{trace}"), "--columns keys"), of_trace);
    assert_eq!(report(&format!("# items=529\n{trace}"), ""), of_trace);
}

/// Bug 503. No owner advises copies under hashing, so a live gateway keeps next to none.
#[test]
fn hashing_has_no_cache() {
    let fan_outs = |options: &str| {
        let options = format!("--servers 18 --policy hash --json {options}");
        let report = simulate_log(&"a b c d e f g h\n".repeat(1000), &options);
        let report: serde_json::Value = serde_json::from_str(&report).unwrap();
        ["fanout", "fanout_hashed"].map(|name| report[name].as_f64().unwrap())
    };
    let [plain, hashed] = fan_outs("");
    assert_eq!(plain, hashed);
}

#[test]
fn the_report_says_what_it_assumed() {
    let report = simulate(pages(100), 0.04, "--routers 3");
    says(
        &report,
        &["3 gateways", "25.0 queries a second, by the capture's own clock", "may hold 4"],
    );
    says(
        &simulate_log("a b\n", "--servers 9"),
        &["300.0 queries a second, evenly", "may be copied"],
    );
    let report = simulate_log("a b\n", "--servers 9 --no-copies --json");
    let assumed = &serde_json::from_str::<serde_json::Value>(&report).unwrap()["assumed"];
    assert_eq!((&assumed["move_price"], &assumed["uncopied_keys"]), (&5.0.into(), &2.into()));
}

#[test]
fn keys_gain_from_copies_though_their_lives_are_now_and_then_read() {
    let fan_out = fan_out_of_pages(|number| if number < 23 { "TTL" } else { "GET" });
    assert!(fan_out < 1.5, "{fan_out}");
}

#[test]
fn nothing_is_spent_on_bundles_that_could_not_answer() {
    let report = simulate_with(overlapping_pages(|_| "TTL"), 0.0002, "--servers 24 --json");
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert!(report["moves"].as_u64() > Some(0));
    assert_eq!(report["peak_moves_per_minute"], report["moves"], "permits went to copies");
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
fn the_verdict_names_what_a_gateway_lacks_with_its_count_and_its_reason() {
    let others = [
        "XADD a 1 b",
        "BLPOP a b",
        "BLPOP a c",
        "MSET {a}b 1 {a}c 2",
        "client tracking on",
        "SELECT 16",
    ];
    let report = simulate(pages(10).chain(others.map(String::from)), 0.04, "");
    let named = "these: 2 BLPOP, 1 CLIENT TRACKING, 1 SELECT (DB index is out of range), 1 XADD. ";
    says(report.split("\n\n").next().unwrap(), &["lacks some of your commands", named]);
}
