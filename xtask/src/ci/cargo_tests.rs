//! Puts each test of `cargo test --workspace` in the queue.
//!
//! Cargo runs test programs one after another, and most of them leave most cores idle. So CI names
//! this program as Cargo's *runner*. Cargo then starts it in place of each test program, in that
//! one's folder and environment, and it lists the program's tests as cases.
//!
//! That command leaves out the tests that are marked `#[ignore = "long"]`. They are listed too.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::Context;
use clap::ValueEnum;

use super::job::{Job, Lane};
use crate::shell;

/// The crates whose tests have no real timeouts. Any other crate's are taken to have some.
const IN_VIRTUAL_TIME: [&str; 12] = [
    "cell",
    "coordinator",
    "fault-sim",
    "history",
    "large-run",
    "node",
    "placement",
    "placement-sim",
    "replica",
    "router",
    "state",
    "workload",
];
/// It judges a bound that moves can pass if they stall for seconds, so no crowd runs beside it. See bug 101.
const CALM: &str = "gathering::a_cell_that_all_sets_are_drawn_to_gathers_less_than_twice_its_share";
/// The crate whose long tests are worth a faster build of their own.
const SIMULATION: &str = "fault-sim";

/// Which tests a check wants. `Usual` and `Simulation` have every test once between them.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Part {
    /// Those that a plain `cargo test` runs.
    Short,
    /// Those, and the long ones outside the fault simulation.
    Usual,
    /// The fault simulation's long ones.
    Simulation,
}

impl Part {
    fn has(self, package: &str, is_long: bool) -> bool {
        let is_simulation = is_long && package == SIMULATION;
        match self {
            Self::Short => !is_long,
            Self::Usual => !is_simulation,
            Self::Simulation => is_simulation,
        }
    }
}

/// The variable that makes Cargo call [`list`].
pub(super) fn runner_variable(xtask: &Path, part: Part) -> anyhow::Result<(String, String)> {
    let host = shell::read(&mut shell::command("rustc --print host-tuple"))?;
    let name = format!("CARGO_TARGET_{}_RUNNER", host.trim().to_uppercase().replace('-', "_"));
    let part = part.to_possible_value().expect("no part is hidden");
    Ok((name, format!("{} list-tests {}", xtask.display(), part.get_name())))
}

pub fn list(part: Part, program: &Path) -> anyhow::Result<()> {
    // A documentation test's program is deleted when this returns, so it runs at once.
    if !program.parent().is_some_and(|folder| folder.ends_with("deps")) {
        return Err(Command::new(program).exec().into());
    }
    let package = std::env::var("CARGO_PKG_NAME")?;
    let package = package.trim_start_matches("huddle-");
    let file = program.file_name().context("no program was named")?.to_string_lossy();
    let target = file.rsplit_once('-').map_or(&*file, |(target, _hash)| target);
    let is_cargos = |name: &str| {
        name.starts_with("CARGO_") && !name.ends_with("_RUNNER") || name == "LD_LIBRARY_PATH"
    };
    let environment = BTreeMap::from_iter(std::env::vars().filter(|(name, _)| is_cargos(name)));
    let ignored = tests_of(program, &["--ignored"])?;
    let long = long_ones_of(program, &ignored)?;
    for test in tests_of(program, &[])? {
        let is_long = long.contains(&test);
        if !part.has(package, is_long) || ignored.contains(&test) && !is_long {
            continue;
        }
        let lane = match (IN_VIRTUAL_TIME.contains(&package), is_long) {
            (true, true) => Lane::Long,
            (true, false) => Lane::Idle,
            (false, _) if test == CALM => Lane::Calm,
            (false, _) => Lane::Timed,
        };
        let file = program.display().to_string();
        let case = Job {
            name: format!("{package}/{target}/{test}"),
            command: vec![file, "--include-ignored".into(), "--exact".into(), test],
            folder: Some(std::env::current_dir()?),
            environment: environment.clone(),
            lane,
            ..Job::default()
        };
        println!("case {}", serde_json::to_string(&case)?);
    }
    Ok(())
}

/// A list doesn't say why a test is ignored, but a run that skips it does.
fn long_ones_of(program: &Path, ignored: &[String]) -> anyhow::Result<Vec<String>> {
    if ignored.is_empty() {
        return Ok(Vec::new());
    }
    let run = shell::read(Command::new(program).args(["--color=never", "--exact"]).args(ignored))?;
    let names = run.lines().filter_map(|line| {
        let name = line.strip_prefix("test ")?.strip_suffix(" ... ignored, long")?;
        name.split(' ').next()
    });
    Ok(names.map(String::from).collect())
}

fn tests_of(program: &Path, filter: &[&str]) -> anyhow::Result<Vec<String>> {
    let list = shell::read(Command::new(program).args(["--list", "--format=terse"]).args(filter))?;
    Ok(list.lines().filter_map(|line| line.strip_suffix(": test")).map(String::from).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It is marked only so that the next test has one to find.
    #[test]
    #[ignore = "long"]
    fn a_whole_run_has_each_test_once() {
        for package in [SIMULATION, "store"] {
            for is_long in [false, true] {
                assert_ne!(
                    Part::Usual.has(package, is_long),
                    Part::Simulation.has(package, is_long)
                );
            }
        }
    }

    #[test]
    fn a_test_that_is_marked_long_is_found() {
        let program = std::env::current_exe().unwrap();
        let long = long_ones_of(&program, &tests_of(&program, &["--ignored"]).unwrap()).unwrap();
        assert_eq!(long, ["ci::cargo_tests::tests::a_whole_run_has_each_test_once"]);
    }
}
