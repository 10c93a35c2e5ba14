//! `cargo xtask fuzz`: runs the targets in `checks/fuzz-targets` under libFuzzer.
//!
//! Each target's corpus grows in `target/fuzz/corpus`, so a run continues from the last one.
//! An input that fails is saved in `target/fuzz/failures`. There is no sanitizer, since those need
//! a nightly compiler: panics, arithmetic overflow, crashes, hangs and large allocations are found.

use anyhow::ensure;

use crate::shell;

const TARGETS: [&str; 4] = ["resp", "frames", "table", "store"];
const CORPUS: &str = "target/fuzz/corpus";
const FAILURES: &str = "target/fuzz/failures";
const OPTIONS: &str = "--fuzz-dir checks/fuzz-targets --target-dir target/fuzz \
    --features libfuzzer --sanitizer none --debug-assertions --release";
/// Guessed: far more than any input of a few kilobytes may cost.
const LIMITS: &str = "-timeout=20 -rss_limit_mb=2048";

#[derive(clap::Args)]
pub struct Args {
    /// The targets to run; by default, all.
    #[arg(value_parser = TARGETS)]
    targets: Vec<String>,
    /// How long to run each one.
    #[arg(long, default_value_t = 180)]
    seconds: u32,
    /// How many processes fuzz at once.
    #[arg(long, default_value_t = 2)]
    jobs: u32,
}

pub fn run(Args { targets, seconds, jobs }: &Args) -> anyhow::Result<()> {
    ensure!(shell::is_installed("cargo-fuzz"), "run `cargo install --locked cargo-fuzz` first");
    std::fs::create_dir_all(FAILURES)?;
    for target in TARGETS {
        std::fs::create_dir_all(format!("{CORPUS}/{target}"))?;
    }

    let mut failed = Vec::new();
    for target in TARGETS {
        if !targets.is_empty() && !targets.iter().any(|wanted| wanted == target) {
            continue;
        }
        // `store` takes the same inputs as `table`, and is too slow to discover them itself.
        let borrowed = if target == "store" { format!("{CORPUS}/table") } else { String::new() };
        let mut command = shell::command(&format!(
            "cargo fuzz run {OPTIONS} --jobs {jobs} {target} {CORPUS}/{target} {borrowed} -- \
             {LIMITS} -ignore_timeouts=0 -ignore_ooms=0 -max_total_time={seconds} \
             -artifact_prefix={FAILURES}/{target}-"
        ));
        // LTO would take longer than a short run.
        let status = command.env("CARGO_PROFILE_RELEASE_LTO", "off").status()?;
        // If an input from the corpus fails, libFuzzer saves it but doesn't stop.
        if !status.success() || has_saved_failure(target)? {
            failed.push(target);
        }
    }
    ensure!(
        failed.is_empty(),
        "{failed:?} failed. Replay each input in {FAILURES}, and delete it once it passes:\n    \
         cargo fuzz run {OPTIONS} TARGET FILE"
    );
    Ok(())
}

fn has_saved_failure(target: &str) -> std::io::Result<bool> {
    let names = std::fs::read_dir(FAILURES)?.flatten().map(|entry| entry.file_name());
    let mut names = names.map(|name| name.to_string_lossy().into_owned());
    Ok(names.any(|name| name.starts_with(target) && !name.contains("slow-unit")))
}
