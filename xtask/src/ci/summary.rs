//! What a run prints, and whether it has succeeded.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

use anyhow::ensure;

use super::job::{Outcome, Report};

const LOG_LINES_SHOWN: usize = 40;
/// A test's panic comes before its cluster's logs, which would hide it.
const PANIC_LINES_SHOWN: usize = 6;
/// The summary repeats so many, since it may be all that is kept of a run.
const LAST_LINES_SHOWN: usize = 8;
const LINE_CHARACTERS_SHOWN: usize = 400;

/// Shows every check as it ends, and every case that didn't pass, with the end of a failure's log.
pub fn print_progress(report: &Report) {
    if report.outcome == Outcome::Passed && report.name.contains('/') {
        return;
    }
    println!("{report}");
    if let Outcome::Failed(_) = report.outcome {
        print_end_of_log(report, LOG_LINES_SHOWN);
    }
}

fn print_end_of_log(report: &Report, count: usize) {
    let log = std::fs::read(&report.log).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines = Vec::from_iter(log.lines().filter(|line| !line.starts_with("case {")));
    let (earlier, end) = lines.split_at(lines.len().saturating_sub(count));
    let panic = earlier.iter().skip_while(|line| !line.contains("panicked at"));
    for line in panic.take(PANIC_LINES_SHOWN).chain(end) {
        println!("    | {line:.LINE_CHARACTERS_SHOWN$}");
    }
}

pub fn print(reports: &[Report], began: Instant, program: Option<&Path>) {
    let mut checks = BTreeMap::<_, Vec<_>>::new();
    for report in reports {
        checks.entry(report.name.split('/').next()).or_default().push(report);
    }
    println!("\n== summary, after {} s", began.elapsed().as_secs());
    println!("check              passed  failed  not run  ended at s  CPU s");
    for (check, reports) in checks {
        let [passed, failed, not_run] = count(reports.iter().copied());
        let ended = reports.iter().map(|it| (it.ended - began).as_secs()).max().unwrap_or(0);
        let cpu: f64 = reports.iter().map(|it| it.time.cpu_seconds).sum();
        let check = check.unwrap_or_default();
        println!("{check:<18}{passed:>7}{failed:>8}{not_run:>9}{ended:>12}{cpu:>7.0}");
    }
    let option = program.map_or(String::new(), |path| format!(" --program {}", path.display()));
    for report in reports.iter().filter(|it| it.outcome != Outcome::Passed) {
        println!("\n{report}");
        if report.log.exists() {
            println!("    log: {}", report.log.display());
        }
        if let Outcome::Failed(_) = report.outcome {
            print_end_of_log(report, LAST_LINES_SHOWN);
            println!("    run it alone: .ci/run {}{option}", report.name);
        }
    }
    let [passed, failed, not_run] = count(reports);
    println!("\nci: {passed} passed, {failed} failed, {not_run} skipped");
}

pub fn conclude(reports: &[Report], strict: bool) -> anyhow::Result<()> {
    let [_, failed, not_run] = count(reports);
    ensure!(failed == 0, "a check failed");
    ensure!(not_run == 0 || !strict, "under --strict, every check must run");
    Ok(())
}

fn count<'a>(reports: impl IntoIterator<Item = &'a Report>) -> [usize; 3] {
    let [mut passed, mut failed, mut not_run] = [0; 3];
    for report in reports {
        match report.outcome {
            Outcome::Passed => passed += 1,
            Outcome::Failed(_) => failed += 1,
            Outcome::NotRun(_) => not_run += 1,
        }
    }
    [passed, failed, not_run]
}

impl std::fmt::Display for Report {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (name, seconds) = (&self.name, self.time.wall_seconds);
        match &self.outcome {
            Outcome::Passed => write!(out, "passed  {name}, in {seconds:.0} s"),
            Outcome::Failed(reason) => write!(out, "FAILED  {name}, in {seconds:.0} s: {reason}"),
            Outcome::NotRun(reason) => write!(out, "NOT RUN {name}: {reason}"),
        }
    }
}
