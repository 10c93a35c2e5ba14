//! `cargo xtask train`: a release build that is laid out by a profile of a local cluster at work.
//!
//! The profile is made anew each time, because a stored one would silently stop matching the code.
//! It answers about a tenth more queries (`journal/the-main-jobs-rate.md`). It isn't the default, since Rust's
//! usual toolchain lacks `llvm-profdata`. Use it for what you deploy.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, ensure};

use crate::shell::{self, command};

pub const PROGRAM: &str = "target/trained/release/huddle";
const COUNTING_PROGRAM: &str = "target/counting/release/huddle";
const FOLDER: &str = "target/training";
/// Lasting read groups, passing ones, and short values through the library.
const LOADS: [&str; 3] = [
    "builtin:tallow,scale=0.1,hours=3 --seconds 10",
    "builtin:bazaar,scale=0.1,hours=3 --seconds 10",
    "builtin:steady,scale=0.05 --seconds 3 --value-bytes 100 --direct --clients 4",
];

pub fn run() -> anyhow::Result<()> {
    ensure!(
        shell::is_installed("llvm-profdata"),
        "put llvm-profdata on the PATH, of the LLVM that `rustc -vV` names: \
         `rustup component add llvm-tools` installs it under `rustc --print sysroot`"
    );
    let folder = std::path::absolute(FOLDER)?;
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    let (counts, profile) = (folder.join("counts"), folder.join("huddle.profdata"));
    build("target/counting", &format!("-Cprofile-generate={}", counts.display()))?;
    train(&folder.join("cluster"))?;
    shell::run(command("llvm-profdata merge -o").args([&profile, &counts]))?;
    build("target/trained", &format!("-Cprofile-use={}", profile.display()))?;
    println!("{PROGRAM}");
    Ok(())
}

fn build(target: &str, flag: &str) -> anyhow::Result<()> {
    let mut cargo = command("cargo build --release --locked -p huddle --target-dir");
    shell::run(cargo.arg(target).env("CARGO_ENCODED_RUSTFLAGS", flag))
}

/// Each process writes its counts when it stops.
fn train(folder: &Path) -> anyhow::Result<()> {
    let mut up = command(&format!("{COUNTING_PROGRAM} up --servers 24 --port 0 --dir"));
    let mut up = up.arg(folder).stdout(Stdio::piped()).spawn()?;
    let mut said = BufReader::new(up.stdout.take().context("it was piped")?).lines();
    let played = said.next().context("the cluster didn't start").and_then(|_| play(folder));
    shell::run(&mut command(&format!("kill {}", up.id())))?;
    up.wait()?;
    fs::remove_dir_all(folder)?;
    played
}

fn play(folder: &Path) -> anyhow::Result<()> {
    let cluster: serde_json::Value =
        serde_json::from_slice(&fs::read(folder.join("cluster.json"))?)?;
    let gateway = cluster["gateways"][0]["address"].as_str().context("it has no gateway")?;
    LOADS.iter().try_for_each(|load| {
        let options = format!("--gateway {gateway} --load read --replace --warmup 1");
        shell::run(&mut command(&format!("{COUNTING_PROGRAM} bench {load} {options}")))
    })
}
