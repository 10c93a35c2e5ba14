//! `cargo xtask ci`: everything that must pass before a change is merged.
//!
//! It has two stages. First come the builds and the checks that only read the source, side by
//! side. Then the checks that run real servers, one at a time, because they have real timeouts.
//! Every check is tried, whatever became of the others.
//!
//! A check that could not run, for want of a tool or of the network, is reported as NOT RUN and
//! never as passed. It fails the run only under `--strict`.

use std::fs::{self, File};
use std::process::Command;
use std::time::Instant;

use anyhow::ensure;

use crate::shell;

const LOGS: &str = "target/ci";
/// The exit code by which a script says that it could not run here, as in Automake.
const COULD_NOT_RUN: i32 = 77;

struct Check {
    name: &'static str,
    line: &'static str,
    /// The programs without which it can't run.
    needs: &'static [&'static str],
    /// A command that fetches what it needs from the network. If that fails, it can't run.
    download: Option<&'static str>,
}

const fn check(name: &'static str, line: &'static str, needs: &'static [&'static str]) -> Check {
    Check { name, line, needs, download: None }
}

/// The rows run side by side, and each row in order. Cargo builds one thing at a time in a profile.
const SIDE_BY_SIDE: [&[Check]; 4] = [
    &[
        check("build", "cargo test --workspace --locked --no-run", &[]),
        // The README starts with a bare `cargo run`, which must choose among several programs.
        check("run", "cargo run --quiet -- --version", &[]),
        check("clippy", "cargo clippy --workspace --all-targets --locked -- -D warnings", &[]),
        check("doc", "cargo doc --workspace --no-deps --document-private-items --keep-going", &[]),
        check("fuzz-targets", "cargo check -p huddle-fuzz-targets --features libfuzzer", &["c++"]),
    ],
    &[check("dist", "xtask dist", &["dpkg-deb", "dpkg-shlibdeps", "strip"])],
    &[
        check("format", "cargo fmt --all --check", &[]),
        check("tidy", "xtask tidy", &["git"]),
        check("ruff", "ruff check --no-cache", &["ruff"]),
        check("lint", "xtask lint", &["git", "mypy", "ruff", "shellcheck"]),
        check("audit-checks", "python3 checks/independent-audit/test_checks.py", &["python3"]),
    ],
    &[
        Check {
            download: Some("cargo fetch --locked"),
            ..check("dependencies", "cargo deny check licenses sources bans", &["cargo-deny"])
        },
        Check {
            download: Some("cargo deny fetch db"),
            ..check("advisories", "cargo deny check advisories", &["cargo-deny"])
        },
    ],
];

const ONE_AT_A_TIME: [Check; 5] = [
    check("test", "cargo test --workspace", &[]),
    // It uses the program that `build` or `test` last made, and itself says what it lacks.
    check("audit", "checks/independent-audit/short.py target/debug/huddle", &["python3"]),
    // It uses the program that `dist` last made.
    check("known-bugs", "checks/faults/known_bugs.py target/release/huddle", &["python3", "git"]),
    check("package", "checks/check_package.sh", PACKAGE_TOOLS),
    Check {
        download: Some(".ci/stock/install"),
        ..check("stock-clients", ".ci/stock/run", STOCK_TOOLS)
    },
];

const PACKAGE_TOOLS: &[&str] =
    &["adduser", "dpkg-deb", "dpkg-shlibdeps", "redis-cli", "setpriv", "strip", "systemd-analyze"];
const STOCK_TOOLS: &[&str] = &[
    "chromium",
    "npm",
    "prometheus-redis-exporter",
    "promtool",
    "python3",
    "redis-cli",
    "redis-server",
    "tclsh",
];

#[derive(clap::Args)]
pub struct Args {
    /// Run only these checks. `package` installs what `dist` last made.
    #[arg(value_parser = all().map(|check| check.name).collect::<Vec<_>>())]
    only: Vec<String>,
    // Gains certainty that every check ran. Off because a machine may lack a tool, root or the
    // network. Turn it on where it has all three. It has no journal entry, and nothing to measure.
    /// Fail if any check could not run.
    #[arg(long)]
    strict: bool,
}

enum Outcome {
    Passed,
    Failed(String),
    NotRun(String),
}

struct Report {
    name: &'static str,
    outcome: Outcome,
    seconds: u64,
}

fn all() -> impl Iterator<Item = &'static Check> {
    SIDE_BY_SIDE.into_iter().flatten().chain(&ONE_AT_A_TIME)
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let is_wanted =
        |check: &&Check| args.only.is_empty() || args.only.iter().any(|name| name == check.name);
    fs::create_dir_all(LOGS)?;
    // A build below replaces this program's file, so the checks that call it use a copy.
    fs::copy(std::env::current_exe()?, format!("{LOGS}/xtask"))?;

    println!("== building and reading the source; the logs are in {LOGS}");
    let mut reports: Vec<Report> = std::thread::scope(|scope| {
        let rows = SIDE_BY_SIDE.map(|row| {
            scope.spawn(move || row.iter().filter(is_wanted).map(run_logged).collect::<Vec<_>>())
        });
        rows.into_iter().flat_map(|row| row.join().expect("a check doesn't panic")).collect()
    });
    for check in ONE_AT_A_TIME.iter().filter(is_wanted) {
        println!("\n== {}: {}", check.name, check.line);
        reports.push(check.run(None));
    }

    println!("\n== summary");
    reports.iter().for_each(|report| println!("{report}"));
    conclude(&reports, args.strict)
}

/// Runs a check beside others, and shows its output only if it didn't pass.
fn run_logged(check: &Check) -> Report {
    let path = format!("{LOGS}/{}.log", check.name);
    let report = check.run(File::create(&path).ok().as_ref());
    let log = match report.outcome {
        Outcome::Passed => Vec::new(),
        _ => fs::read(&path).unwrap_or_default(),
    };
    println!("{}{report}", String::from_utf8_lossy(&log));
    report
}

fn conclude(reports: &[Report], strict: bool) -> anyhow::Result<()> {
    let [mut passed, mut failed, mut not_run] = [0; 3];
    for report in reports {
        match report.outcome {
            Outcome::Passed => passed += 1,
            Outcome::Failed(_) => failed += 1,
            Outcome::NotRun(_) => not_run += 1,
        }
    }
    println!("checks: {passed} passed, {failed} failed, {not_run} NOT RUN");
    ensure!(failed == 0, "a check failed");
    ensure!(not_run == 0 || !strict, "under --strict, every check must run");
    Ok(())
}

impl Check {
    fn run(&self, log: Option<&File>) -> Report {
        let start = Instant::now();
        let outcome = self.try_run(log).unwrap_or_else(|error| Outcome::Failed(error.to_string()));
        Report { name: self.name, outcome, seconds: start.elapsed().as_secs() }
    }

    fn try_run(&self, log: Option<&File>) -> std::io::Result<Outcome> {
        if let Some(missing) = self.needs.iter().find(|program| !shell::is_installed(program)) {
            return Ok(Outcome::NotRun(format!("{missing} isn't installed")));
        }
        if let Some(download) = self.download
            && !command(download, log)?.status()?.success()
        {
            return Ok(Outcome::NotRun(format!("`{download}` could not download what it needs")));
        }
        let status = command(self.line, log)?.status()?;
        Ok(match status.code() {
            Some(0) => Outcome::Passed,
            Some(COULD_NOT_RUN) => Outcome::NotRun("its output says why".into()),
            _ => Outcome::Failed(format!("`{}`: {status}", self.line)),
        })
    }
}

fn command(line: &str, log: Option<&File>) -> std::io::Result<Command> {
    let mut command = match line.strip_prefix("xtask ") {
        Some(task) => {
            let mut command = shell::command(&format!("{LOGS}/xtask {task}"));
            command.env("CARGO_MANIFEST_DIR", "xtask");
            command
        }
        None => shell::command(line),
    };
    if line.starts_with("cargo doc") {
        command.env("RUSTDOCFLAGS", "-D warnings");
    }
    if let Some(log) = log {
        command.stdout(log.try_clone()?).stderr(log.try_clone()?);
    }
    Ok(command)
}

impl std::fmt::Display for Report {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (word, reason) = match &self.outcome {
            Outcome::Passed => ("passed", ""),
            Outcome::Failed(reason) => ("FAILED", reason.as_str()),
            Outcome::NotRun(reason) => ("NOT RUN", reason.as_str()),
        };
        let line = format!("{word:<8}{:<14}{:>5} s  {reason}", self.name, self.seconds);
        out.write_str(line.trim_end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a run of this one check succeeds, without and with `--strict`.
    fn verdicts(check: Check) -> [bool; 2] {
        let reports = [check.run(None)];
        [false, true].map(|strict| conclude(&reports, strict).is_ok())
    }

    #[test]
    fn a_check_that_could_not_run_fails_only_a_strict_run() {
        assert_eq!(verdicts(check("example", "true", &["true"])), [true, true]);
        assert_eq!(verdicts(check("example", "false", &[])), [false, false]);
        assert_eq!(verdicts(check("example", "./no-such-script", &[])), [false, false]);
        assert_eq!(verdicts(check("example", "false", &["no-such-tool"])), [true, false]);
        let offline = Check { download: Some("false"), ..check("example", "false", &[]) };
        assert_eq!(verdicts(offline), [true, false]);
    }
}
