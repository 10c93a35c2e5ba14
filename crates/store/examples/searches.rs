//! What a search of the table's tree costs, when the location cache doesn't spare it.
//!
//!     cargo run --release -p huddle-store --example searches -- FOLDER ITEMS

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use huddle_store::{Options, Table};
use xxhash_rust::xxh3::xxh3_64;

const BATCH_KEYS: usize = 100;

fn main() -> anyhow::Result<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [folder, items] = &words[..] else { anyhow::bail!("give FOLDER ITEMS") };
    let (folder, items) = (tempfile::tempdir_in(folder)?, items.parse::<u64>()?);
    let mut disk = huddle_store::open(Options {
        folder: folder.path().into(),
        owner: 0,
        table_bytes_max: 1 << 36,
        on_progress: Arc::new(|| {}),
        on_failure: Arc::new(|error| panic!("{error}")),
    })?;
    let key = |item: u64| xxh3_64(&item.to_le_bytes()).to_be_bytes().repeat(2);
    let keys: Vec<_> = (0..2 * items).map(key).collect();
    let keys: Vec<_> = keys.iter().map(Vec::as_slice).collect();
    let (present, absent) = keys.split_at(items as usize);
    time("put and commit", present, || load(&mut *disk.table, present));
    let table = &disk.table;
    time("head", present, || present.iter().for_each(|key| _ = black_box(table.head(key))));
    time("miss", absent, || absent.iter().for_each(|key| _ = black_box(table.head(key))));
    for name in ["first lend", "second lend"] {
        let lend = |batch| drop(black_box(table.lend(batch, usize::MAX)));
        time(name, present, || present.chunks(BATCH_KEYS).for_each(lend));
    }
    Ok(())
}

fn load(table: &mut dyn Table, keys: &[&[u8]]) {
    for batch in keys.chunks(4000) {
        batch.iter().for_each(|key| table.put(key, vec![1; 2048]));
        let ticket = table.checkpoint();
        while table.synced() < ticket {
            std::thread::sleep(Duration::from_micros(100));
        }
    }
}

fn time(name: &str, keys: &[&[u8]], work: impl FnOnce()) {
    let start = Instant::now();
    work();
    println!("{name}: {} ns a key", start.elapsed().as_nanos() / keys.len() as u128);
}
