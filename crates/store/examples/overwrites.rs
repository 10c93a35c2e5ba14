//! What steady overwrites cost the table in disk space and in writes. Linux only.
//!
//!     cargo run --release -p huddle-store --example overwrites -- FOLDER ITEMS PASSES
//!
//! Items are loaded in random order, and then overwritten at random, with a checkpoint every 8 MB as
//! in a busy server.

use std::sync::Arc;
use std::time::{Duration, Instant};

use huddle_store::{Options, Table};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

/// A value of 2 KB with a cell's header.
const VALUE_BYTES: usize = 2048 + 22;
const CHECKPOINT_BYTES: usize = 8 << 20;

fn main() -> anyhow::Result<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [folder, items, passes] = &words[..] else { anyhow::bail!("give FOLDER ITEMS PASSES") };
    let (items, passes): (u64, u64) = (items.parse()?, passes.parse()?);
    let folder = tempfile::tempdir_in(folder)?;
    let mut disk = huddle_store::open(Options {
        folder: folder.path().into(),
        owner: 0,
        table_bytes_max: 1 << 36,
        on_progress: Arc::new(|| {}),
        on_failure: Arc::new(|error| panic!("{error}")),
    })?;
    let mut random = SmallRng::seed_from_u64(1);
    for pass in 0..=passes {
        let (began, written_before) = (Instant::now(), bytes_written()?);
        for item in 0..items {
            put(&mut *disk.table, if pass == 0 { item } else { random.random_range(0..items) });
        }
        checkpoint(&mut *disk.table);
        println!(
            "pass {pass}: {} bytes of disk an item; {} bytes written and {:.1} µs for a put",
            std::fs::metadata(folder.path().join("current/table-1"))?.len() / items,
            (bytes_written()? - written_before) / items,
            began.elapsed().as_secs_f64() * 1e6 / items as f64,
        );
    }
    Ok(())
}

/// Under a key like a cell's: a section, a hash, and the item's own key.
fn put(table: &mut dyn Table, item: u64) {
    let name = item.to_string().into_bytes();
    table.put(&[&[9][..], &xxh3_64(&name).to_be_bytes(), &name].concat(), vec![1; VALUE_BYTES]);
    if table.unsynced_bytes() >= CHECKPOINT_BYTES {
        checkpoint(table);
    }
}

fn checkpoint(table: &mut dyn Table) {
    let ticket = table.checkpoint();
    while table.synced() < ticket {
        std::thread::sleep(Duration::from_micros(200));
    }
}

fn bytes_written() -> anyhow::Result<u64> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let written = counters.lines().find_map(|line| line.strip_prefix("wchar: "));
    Ok(written.unwrap_or_default().parse()?)
}
