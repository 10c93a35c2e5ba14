//! Freezes this build's format: `cargo run --profile checked -p huddle-formats`.

use huddle_formats::{Frozen, frozen_folder};

/// Of each kind of simulation. Guessed.
const SEEDS: u64 = 12;

fn main() -> anyhow::Result<()> {
    anyhow::ensure!(cfg!(debug_assertions), "this needs a build with debug assertions");
    let frozen = Frozen::record(SEEDS);
    let entries: usize = frozen.logs.iter().map(|log| log.entries.len()).sum();
    let (types, frames) = (frozen.schema.types.len(), frozen.frames.len());
    let folder = frozen.save(&frozen_folder())?;
    println!("{types} types, {frames} frames and {entries} entries: commit {}", folder.display());
    Ok(())
}
