//! The list of checks. `journal/ci.md` says what each is for.

use std::path::Path;

use super::Args;
use super::cargo_tests::{self, Part};
use super::job::{Job, Lane};

/// The checks of `--quick`, in which `test` leaves out the long tests.
pub const QUICK: [&str; 9] =
    ["format", "clippy", "doc", "tidy", "ruff", "lint", "audit-checks", "known-bugs-judge", "test"];

const DEBIAN: &[&str] = &["install-debian"];
const PACKAGE_TOOLS: &[&str] =
    &["adduser", "dpkg-deb", "dpkg-shlibdeps", "redis-cli", "setpriv", "strip", "systemd-analyze"];
const GUIDE_TOOLS: &[&str] = &["curl", "ip", "nft", "promtool", "redis-cli", "unshare"];
const STOCK_TOOLS: &[&str] = &[
    "chromium",
    "npm",
    "prometheus-redis-exporter",
    "promtool",
    "python3",
    "redis-cli",
    "php",
    "redis-server",
    "tclsh",
];

/// Each comes after those that it needs.
pub fn all(xtask: &Path, args: &Args) -> anyhow::Result<Vec<Job>> {
    let mut checks = if args.install { Vec::from(of_tools()) } else { Vec::new() };
    checks.extend(of_builds(xtask));
    checks.extend(of_source(xtask));
    checks.extend(of_tests(xtask, if args.quick { Part::Short } else { Part::Usual })?);
    checks.extend(of_release(args.program.as_deref()));
    Ok(checks)
}

fn of_tools() -> [Job; 4] {
    let install = |part: &str, after| Job {
        lane: Lane::Urgent,
        after,
        ..Job::check(&format!("install-{part}"), &format!(".ci/install {part}"))
    };
    [
        install("debian", &[]),
        install("linters", DEBIAN),
        install("clients", DEBIAN),
        Job { lane: Lane::Background, ..install("cargo-deny", &[]) },
    ]
}

fn of_builds(xtask: &Path) -> [Job; 3] {
    [
        Job {
            lane: Lane::Urgent,
            ..Job::check("build", "cargo test --workspace --locked --no-run")
        },
        Job { needs: &["dpkg-deb", "strip"], ..task(xtask, "dist") },
        // The README starts with this, which must choose among several programs.
        Job { uses: &["dist"], ..Job::check("run", "cargo run --release -- --version") },
    ]
}

/// Cargo does one thing at a time in a profile, so these wait until the tests are in the queue.
fn of_source(xtask: &Path) -> Vec<Job> {
    let cargo = |name, line| Job { after: &["build", "test"], ..Job::check(name, line) };
    let deny = |name, line, download| Job {
        needs: &["cargo-deny"],
        download: Some(download),
        after: &["install-cargo-deny"],
        ..Job::check(name, line)
    };
    let python_tests = |name, folder: &str| Job {
        needs: &["python3"],
        shares_network: false,
        ..Job::check(name, &format!("python3 -B -m unittest discover --start-directory {folder}"))
    };
    let linters = &["install-linters"];
    vec![
        Job::check("format", "cargo fmt --all --check"),
        cargo("clippy", "cargo clippy --workspace --all-targets --locked -- -D warnings"),
        Job {
            environment: [("RUSTDOCFLAGS".into(), "-D warnings".into())].into(),
            ..cargo("doc", "cargo doc --workspace --no-deps --document-private-items --keep-going")
        },
        Job {
            needs: &["c++"],
            after: &["build", "test", "install-debian"],
            ..Job::check("fuzz-targets", "cargo check -p huddle-fuzz-targets --features libfuzzer")
        },
        Job { needs: &["git"], ..task(xtask, "tidy") },
        Job { needs: &["ruff"], after: linters, ..Job::check("ruff", "ruff check --no-cache") },
        Job {
            needs: &["git", "mypy", "ruff", "shellcheck"],
            after: linters,
            ..task(xtask, "lint")
        },
        deny("dependencies", "cargo deny check licenses sources bans", "cargo fetch --locked"),
        deny("advisories", "cargo deny check advisories", "cargo deny fetch db"),
        python_tests("audit-checks", "checks/independent-audit"),
        python_tests("known-bugs-judge", "checks/faults"),
    ]
}

/// These use builds with assertions, which have the planted bugs.
fn of_tests(xtask: &Path, part: Part) -> anyhow::Result<Vec<Job>> {
    let mut planted_loss = Job::check("planted-loss", "checks/check_planted_loss.sh");
    planted_loss.command.push(xtask.display().to_string());
    Ok(vec![
        Job {
            environment: [cargo_tests::runner_variable(xtask, part)?].into(),
            needs: &[],
            ..listing("test", "cargo test --workspace")
        },
        Job {
            environment: [cargo_tests::runner_variable(xtask, Part::Simulation)?].into(),
            needs: &[],
            uses: &[],
            after: &[],
            ..listing(
                "simulation",
                "cargo test --locked --profile checked -p huddle-fault-sim --tests",
            )
        },
        listing("audit", "checks/independent-audit/short.py target/debug/huddle --list"),
        Job { lane: Lane::Timed, uses: &["build"], after: DEBIAN, ..planted_loss },
        Job {
            lane: Lane::Timed,
            needs: &["python3"],
            uses: &["build"],
            shares_network: false,
            ..Job::check("roll", "python3 -B checks/upgrade/roll.py target/debug/huddle")
        },
        Job {
            needs: STOCK_TOOLS,
            download: Some(".ci/stock/install"),
            after: &["install-debian", "install-clients"],
            ..listing("stock-clients", ".ci/stock/run target/debug/huddle --list")
        },
    ])
}

/// `program` stands in for the release build.
fn of_release(program: Option<&Path>) -> [Job; 3] {
    let uses: &[&str] = if program.is_some() { &[] } else { &["dist"] };
    let program = program.unwrap_or(Path::new("target/release/huddle")).display();
    let timed =
        |name, line: &str| Job { lane: Lane::Timed, after: DEBIAN, ..Job::check(name, line) };
    [
        // Some cases drive stock clients, or examples that are built with the tests.
        Job {
            uses: if uses.is_empty() { &["build"] } else { &["build", "dist"] },
            after: &["install-debian", "install-clients"],
            ..listing("known-bugs", &format!("checks/faults/known_bugs.py {program} --list"))
        },
        Job {
            needs: GUIDE_TOOLS,
            uses,
            ..timed("guide", &format!("checks/check_guide.sh {program}"))
        },
        Job {
            needs: PACKAGE_TOOLS,
            uses: &["dist"],
            ..timed("package", "checks/check_package.sh")
        },
    ]
}

fn listing(name: &str, line: &str) -> Job {
    Job {
        lists_cases: true,
        lane: Lane::Urgent,
        needs: &["python3"],
        uses: &["build"],
        after: DEBIAN,
        ..Job::check(name, line)
    }
}

/// Another task of this program.
fn task(xtask: &Path, name: &str) -> Job {
    Job {
        command: vec![xtask.display().to_string(), name.into()],
        environment: [("CARGO_MANIFEST_DIR".into(), "xtask".into())].into(),
        ..Job::check(name, "")
    }
}
