//! Measures ways to lay values of 2 KB out in LMDB. See `journal/storage-engines.md`.
//!
//!     layouts whole|halves|shelves PAGE_BYTES ITEMS
//!
//! Huddle's is `whole 4096`. The file goes under `TMPDIR`, which must be on a disk. Linux only.

#![allow(unsafe_code, reason = "opening LMDB maps a file")]

use std::fs::{self, File};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use heed::types::Bytes;
use heed::{Database, Env, EnvFlags, EnvOpenOptions, PutFlags, RoTxn};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use twox_hash::XxHash3_64;

/// With a record's header and checksum.
const STORED_BYTES: usize = 2048 + 21 + 8;
/// As many as fit in 32 KiB.
const SHELF_VALUES: usize = 15;
const BATCH_ITEMS: usize = 2000;
const QUERY_ITEMS: usize = 110;
const QUERIES: u32 = 30_000;
/// As at Tallow, where 3% of the items are in sets.
const ITEMS_PER_HOT_ITEM: usize = 33;

#[derive(Clone, Copy)]
enum Layout {
    /// One pair for each item. On pages of over 4 KiB, the value lies in the leaf.
    Whole,
    /// Two neighbouring pairs, each small enough for a leaf.
    Halves,
    /// Values that are written together share one large pair, and an item's pair says where. It is
    /// measured at its best: nothing here reclaims the room of values that have been replaced.
    Shelves,
}

struct Table {
    layout: Layout,
    environment: Env,
    pairs: Database<Bytes, Bytes>,
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [name, page_bytes, items] = &arguments[..] else { bail!("usage: LAYOUT PAGE_BYTES ITEMS") };
    let layout = match name.as_str() {
        "whole" => Layout::Whole,
        "halves" => Layout::Halves,
        "shelves" => Layout::Shelves,
        _ => bail!("no layout is called {name}"),
    };
    let (folder, items) = (tempfile::tempdir()?, items.parse::<usize>()?);
    let (path, mut random) = (folder.path().join("table"), SmallRng::seed_from_u64(1));
    create(&path, page_bytes.parse()?)?;

    let table = Table::open(&path, layout)?;
    Vec::from_iter(0..items).chunks(BATCH_ITEMS).try_for_each(|batch| table.write(batch))?;
    let disk_bytes = path.metadata()?.len() / items as u64;
    let before = io_figure("wchar:")?;
    table.write(&Vec::from_iter((0..BATCH_ITEMS).map(|_| random.random_range(0..items))))?;
    let update_bytes = (io_figure("wchar:")? - before) / BATCH_ITEMS as u64;

    drop(table);
    evict(&path)?;
    let hot: Vec<_> = (0..items).step_by(ITEMS_PER_HOT_ITEM).collect();
    let (table, before) = (Table::open(&path, layout)?, io_figure("read_bytes:")?);
    hot.chunks(QUERY_ITEMS).try_for_each(|query| table.read(query))?;
    let cache_bytes = (io_figure("read_bytes:")? - before) / hot.len() as u64;

    let mut time_reads = || {
        let start = Instant::now();
        for _ in 0..QUERIES {
            table.read(&[(); QUERY_ITEMS].map(|()| hot[random.random_range(0..hot.len())]))?;
        }
        Ok((start.elapsed() / QUERIES / QUERY_ITEMS as u32).as_nanos())
    };
    let reads = (0..3).map(|_| time_reads()).collect::<Result<Vec<_>>>()?;
    println!(
        "{name} {page_bytes}: disk {disk_bytes} B an item, cache {cache_bytes} B a hot item, \
         {update_bytes} B written an update, a warm read {reads:?} ns"
    );
    Ok(())
}

/// LMDB has no setting for its page size, but takes the one that it finds in a file's two headers.
fn create(path: &Path, page_bytes: u32) -> Result<()> {
    drop(Table::open(path, Layout::Whole)?);
    let mut headers = fs::read(path)?;
    headers.truncate(4096);
    headers.resize(page_bytes as usize, 0);
    headers[40..44].copy_from_slice(&page_bytes.to_ne_bytes());
    Ok(fs::write(path, headers.repeat(2))?)
}

fn key(item: usize, piece: u8) -> [u8; 18] {
    let mut key = [piece; 18];
    key[0] = 1;
    key[1..17].copy_from_slice(&xxhash_rust::xxh3::xxh3_128(&item.to_le_bytes()).to_le_bytes());
    key
}

impl Table {
    fn open(path: &Path, layout: Layout) -> Result<Self> {
        let flags = EnvFlags::NO_SUB_DIR | EnvFlags::NO_READ_AHEAD | EnvFlags::NO_SYNC;
        // SAFETY: nothing else touches this new file.
        let environment =
            unsafe { EnvOpenOptions::new().map_size(256 << 30).flags(flags).open(path)? };
        let transaction = environment.read_txn()?;
        let pairs = environment.open_database(&transaction, None)?.context("no tree")?;
        transaction.commit()?;
        Ok(Self { layout, environment, pairs })
    }

    fn write(&self, items: &[usize]) -> Result<()> {
        let (mut transaction, values) =
            (self.environment.write_txn()?, [7; SHELF_VALUES * STORED_BYTES]);
        let (front, back) = values[..STORED_BYTES].split_at(STORED_BYTES / 2);
        for (number, shelved) in items.chunks(SHELF_VALUES).enumerate() {
            let shelf = (2 << 56 | (transaction.id() as u64) << 16 | number as u64).to_be_bytes();
            if let Layout::Shelves = self.layout {
                self.pairs.put_with_flags(&mut transaction, PutFlags::APPEND, &shelf, &values)?;
            }
            for (place, &item) in (0..).zip(shelved) {
                let mut put = |piece, value: &[u8]| {
                    self.pairs.put(&mut transaction, &key(item, piece), value)
                };
                match self.layout {
                    Layout::Whole => put(0, &values[..STORED_BYTES])?,
                    Layout::Halves => put(0, front).and_then(|()| put(1, back))?,
                    Layout::Shelves => put(0, &[&[place][..], &shelf].concat())?,
                }
            }
        }
        Ok(transaction.commit()?)
    }

    /// Finds all the values and then sums each, as a server does. Nothing is copied.
    fn read(&self, items: &[usize]) -> Result<()> {
        let transaction = self.environment.read_txn()?;
        let values = items.iter().map(|&item| self.locate(&transaction, item));
        for [front, back] in values.collect::<Result<Vec<_>>>()? {
            ensure!(front.len() + back.len() == STORED_BYTES, "a value was cut short");
            std::hint::black_box(XxHash3_64::oneshot(front) ^ XxHash3_64::oneshot(back));
        }
        Ok(())
    }

    fn locate<'a>(&self, transaction: &'a RoTxn, item: usize) -> Result<[&'a [u8]; 2]> {
        let get = |key: &[u8]| self.pairs.get(transaction, key)?.context("a key is missing");
        let first = get(&key(item, 0))?;
        Ok(match self.layout {
            Layout::Whole => [first, &[]],
            Layout::Halves => [first, get(&key(item, 1))?],
            Layout::Shelves => {
                [&get(&first[1..])?[usize::from(first[0]) * STORED_BYTES..][..STORED_BYTES], &[]]
            }
        })
    }
}

fn evict(path: &Path) -> Result<()> {
    let file = File::open(path)?;
    file.sync_all()?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

fn io_figure(name: &str) -> Result<u64> {
    let text = fs::read_to_string("/proc/self/io")?;
    Ok(text
        .lines()
        .find_map(|line| line.strip_prefix(name))
        .context("no figure")?
        .trim()
        .parse()?)
}
