//! The real disk, checked against the simulated one, and under damage and failure.

mod agreement;
mod damage;
mod deferring;
mod failure;
mod lending;
mod live_damage;
mod packing;
mod purging;
mod reopening;

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use huddle_store::{Disk, DiskError, Options, Sizes, Visitor};
use rand::{Rng, rngs::SmallRng};

type Pairs = Vec<(Bytes, Bytes)>;
type Failures = Arc<Mutex<Vec<DiskError>>>;

fn options(folder: &Path, failures: Failures) -> Options {
    Options {
        folder: folder.to_owned(),
        owner: 0,
        table_bytes_max: 1 << 30,
        on_progress: Arc::new(|| {}),
        on_failure: Arc::new(move |error| failures.lock().unwrap().push(error)),
    }
}

fn open_watched(folder: &Path, failures: Failures) -> Result<Disk, DiskError> {
    huddle_store::open(options(folder, failures))
}

/// It is served before all of it has been read.
fn open_as_large(folder: &Path, failures: Failures) -> Result<Disk, DiskError> {
    let sizes = Sizes { opened_whole_bytes_max: 0, ..Sizes::default() };
    huddle_store::open_with(sizes, options(folder, failures))
}

fn open(folder: &Path) -> Result<Disk, DiskError> {
    open_watched(folder, Failures::default())
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(120), "the disk got nowhere");
        std::thread::sleep(Duration::from_micros(200));
    }
}

fn checkpoint(disk: &mut Disk) {
    let ticket = disk.table.checkpoint();
    wait_until(|| disk.table.synced() >= ticket);
}

fn collect(limit: usize, scan: impl FnOnce(Visitor<'_>)) -> Pairs {
    let mut pairs = Pairs::new();
    scan(&mut |key, value| {
        pairs.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        pairs.len() < limit
    });
    pairs
}

fn all_pairs(disk: &Disk) -> Pairs {
    collect(usize::MAX, |visit| disk.table.scan(&[], visit))
}

/// One of a few thousand keys, now and then the shortest or the longest.
fn random_key(random: &mut SmallRng) -> Vec<u8> {
    match random.random_range(0..3000_u32) {
        0..10 => vec![0],
        10..20 => vec![0xff; huddle_store::KEY_BYTES_MAX],
        number => number.to_le_bytes().repeat(1 + number as usize % 20),
    }
}

/// Empty, small, about a page, or of many pages.
fn random_value(random: &mut SmallRng) -> Vec<u8> {
    let bytes_max = [0, 30, 30, 30, 300, 300, 2200, 2200, 4200, 20_000][random.random_range(0..10)];
    let mut value = vec![0; random.random_range(0..=bytes_max)];
    random.fill(&mut value[..]);
    value
}
