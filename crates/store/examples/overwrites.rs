//! What a load, steady overwrites and reads cost the table alone, in space, writes and time. Linux only.
//!
//!     cargo run --release -p huddle-store --example overwrites -- FOLDER ITEMS VALUE_BYTES PASSES CHECKPOINT_MIB
//!
//! Items are loaded in random order, and each pass then overwrites half as many at random. As in a cell, each
//! write first looks its key up. At the end it reads them in several ways, and checks every value.

use std::sync::Arc;
use std::time::{Duration, Instant};

use huddle_store::{Options, Table};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

/// What a cell stores before a value.
const HEADER_BYTES: usize = 22;
const SET_ITEMS: usize = 110;
const SETS: usize = 1000;

fn main() -> anyhow::Result<()> {
    let mut words = std::env::args().skip(1);
    let folder = tempfile::tempdir_in(words.next().unwrap_or_default())?;
    let numbers: Vec<usize> = words.map(|word| word.parse()).collect::<Result<_, _>>()?;
    let [items, value_bytes, passes, checkpoint_mib] = numbers[..] else {
        anyhow::bail!("give FOLDER ITEMS VALUE_BYTES PASSES CHECKPOINT_MIB")
    };
    let options = Options {
        folder: folder.path().into(),
        owner: 0,
        table_bytes_max: 1 << 36,
        on_progress: Arc::new(|| {}),
        on_failure: Arc::new(|error| panic!("{error}")),
    };
    let mut table = huddle_store::open(options.clone())?.table;
    let (mut random, mut versions) = (SmallRng::seed_from_u64(1), vec![0_u8; items]);
    let value = |version| vec![version; HEADER_BYTES + value_bytes];
    for pass in 0..=passes {
        let (name, count) = if pass == 0 { ("load", items) } else { ("overwrite", items / 2) };
        measure(name, count, || {
            for item in 0..count {
                let item = if pass == 0 { item } else { random.random_range(0..items) };
                assert_eq!(table.head(&key(item)).is_some(), pass > 0);
                versions[item] = random.random();
                table.put(&key(item), value(versions[item]));
                if table.unsynced_bytes() >= checkpoint_mib << 20 {
                    checkpoint(&mut *table);
                }
            }
            checkpoint(&mut *table);
        })?;
    }
    let read: Vec<_> = (0..SETS * SET_ITEMS).map(|_| random.random_range(0..items)).collect();
    let keys: Vec<_> = read.iter().copied().map(key).collect();
    let keys: Vec<_> = keys.iter().map(Vec::as_slice).collect();
    for name in ["first read", "second read"] {
        measure(name, read.len(), || {
            let values = keys.chunks(SET_ITEMS).flat_map(|set| table.lend(set, usize::MAX));
            assert!(values.eq(read.iter().map(|&item| Some(value(versions[item]).into()))));
        })?;
    }
    measure("scan", items, || table.scan(&[], &mut |_, _| true))?;
    let file_bytes = std::fs::metadata(folder.path().join("current/table-1"))?.len();
    let memory_mib = number_after("RssAnon:", "/proc/self/status")? >> 10;
    println!("{} bytes of disk an item; {memory_mib} MiB of memory", file_bytes / items as u64);
    drop(table);
    measure("opening", items, || drop(huddle_store::open(options).unwrap()))
}

/// Like a cell's: a section, a hash, and the item's own key.
fn key(item: usize) -> Vec<u8> {
    let name = item.to_string().into_bytes();
    [&[9][..], &xxh3_64(&name).to_be_bytes(), &name].concat()
}

fn checkpoint(table: &mut dyn Table) {
    let ticket = table.checkpoint();
    while table.synced() < ticket {
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn measure(name: &str, count: usize, work: impl FnOnce()) -> anyhow::Result<()> {
    let written = || number_after("wchar:", "/proc/self/io");
    let (began, written_before, ticks_before) = (Instant::now(), written()?, cpu_ticks()?);
    work();
    println!(
        "{name}: {} bytes written, {:.1} µs of CPU and {:.1} µs in all, for an item",
        (written()? - written_before) / count as u64,
        (cpu_ticks()? - ticks_before) as f64 * 1e4 / count as f64,
        began.elapsed().as_secs_f64() * 1e6 / count as f64,
    );
    Ok(())
}

/// In hundredths of a second.
fn cpu_ticks() -> anyhow::Result<u64> {
    let fields = std::fs::read_to_string("/proc/self/stat")?;
    Ok(fields.split(' ').skip(13).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?)
}

fn number_after(label: &str, path: &str) -> anyhow::Result<u64> {
    let text = std::fs::read_to_string(path)?;
    let number = text.split_whitespace().skip_while(|word| *word != label).nth(1);
    Ok(number.unwrap_or_default().parse()?)
}
