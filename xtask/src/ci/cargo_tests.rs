//! Puts each test of `cargo test --workspace` in the queue.
//!
//! Cargo runs test programs one after another, and most of them leave most cores idle. So CI names
//! this program as Cargo's *runner*. Cargo then starts it in place of each test program, in that
//! one's folder and environment, and it lists the program's tests as cases.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::Context;

use super::job::{Job, Lane};
use crate::shell;

/// The crates whose tests have no real timeouts. Any other crate's are taken to have some.
const IN_VIRTUAL_TIME: [&str; 10] = [
    "cell",
    "coordinator",
    "fault-sim",
    "history",
    "node",
    "placement",
    "placement-sim",
    "replica",
    "router",
    "workload",
];

/// The variable that makes Cargo call [`list`].
pub(super) fn runner_variable(xtask: &Path) -> anyhow::Result<(String, String)> {
    let host = shell::read(&mut shell::command("rustc --print host-tuple"))?;
    let name = format!("CARGO_TARGET_{}_RUNNER", host.trim().to_uppercase().replace('-', "_"));
    Ok((name, format!("{} list-tests", xtask.display())))
}

pub fn list(program: &Path) -> anyhow::Result<()> {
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
    for test in tests_of(program, &[])?.into_iter().filter(|test| !ignored.contains(test)) {
        let case = Job {
            name: format!("{package}/{target}/{test}"),
            command: vec![program.display().to_string(), "--exact".into(), test],
            folder: Some(std::env::current_dir()?),
            environment: environment.clone(),
            lane: if IN_VIRTUAL_TIME.contains(&package) { Lane::Idle } else { Lane::Timed },
            ..Job::default()
        };
        println!("case {}", serde_json::to_string(&case)?);
    }
    Ok(())
}

fn tests_of(program: &Path, filter: &[&str]) -> anyhow::Result<Vec<String>> {
    let list = shell::read(Command::new(program).args(["--list", "--format=terse"]).args(filter))?;
    Ok(list.lines().filter_map(|line| line.strip_suffix(": test")).map(String::from).collect())
}
