//! The project's own automation, which runs as `cargo xtask`.
//!
//! Every task works in the repository's root, and leaves what it makes under `target/`.
//! None installs a tool, except `ci --install`, which is what `.ci/run` calls.

mod ci;
mod dist;
mod fuzz;
mod lint;
mod shell;
mod sim;
mod tidy;
mod train;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;

/// Checks and packages Huddle.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Run everything that must pass before a change is merged.
    Ci(ci::Args),
    /// Check the layering of the crates, the documents' links and paths, and the indexes.
    Tidy,
    /// Run the linters and type checkers of the languages other than Rust.
    Lint,
    /// Run the fault simulation, with every workload in every mode.
    Sim(sim::Args),
    /// Fuzz RESP, frames and table files, guided by coverage. It needs cargo-fuzz.
    Fuzz(fuzz::Args),
    /// Make the release archive and the Debian package, in target/dist.
    Dist {
        /// Package the program that `train` builds, which is faster.
        #[arg(long)]
        trained: bool,
    },
    /// Build a faster program, guided by a profile of a local cluster. It needs llvm-profdata.
    Train,
    /// List a test program's tests for `ci`, which has Cargo call this.
    #[command(hide = true)]
    ListTests { part: ci::cargo_tests::Part, program: PathBuf },
}

fn run(task: Task) -> anyhow::Result<()> {
    if let Task::ListTests { part, program } = &task {
        return ci::cargo_tests::list(*part, program);
    }
    // Read at run time, so that a copied build folder doesn't point at another checkout.
    let manifest = std::env::var_os("CARGO_MANIFEST_DIR").context("run this as `cargo xtask`")?;
    std::env::set_current_dir(PathBuf::from(manifest).join(".."))?;
    match task {
        Task::Ci(args) => ci::run(&args),
        Task::Tidy => tidy::run(),
        Task::Lint => lint::run(),
        Task::Sim(args) => sim::run(&args),
        Task::Fuzz(args) => fuzz::run(&args),
        Task::Dist { trained } => dist::run(trained),
        Task::Train => train::run(),
        Task::ListTests { .. } => unreachable!("it works in the folder that Cargo chose"),
    }
}

fn main() -> ExitCode {
    match run(Task::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
