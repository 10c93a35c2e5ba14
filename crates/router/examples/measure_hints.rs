//! Measures the hint table: memory, false matches, look-ups, and the costs of a feed and a snapshot.
//!
//!     cargo run --release -p huddle-router --example measure_hints -- ENTRIES [CAP_BYTES]
//!
//! The cap is 4.6 bytes an entry unless given. Memory is also read from the operating system, on
//! Linux, so that the allocator's waste counts.

use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use huddle_router::Hints;
use huddle_wire::{CellId, KeyHash};

const SAMPLE: u64 = 2_000_000;
const QUERY_KEYS: u64 = 110;
/// At 50,000 moves a second over 133 cells, a feed's message brings about this many.
const FEED_ITEMS: u64 = 15;
const MOVES_PER_SECOND: f64 = 50_000.0;
const CELLS: u64 = 133;
const PAGE_ITEMS: u64 = 9000;

fn hash(item: u64) -> KeyHash {
    KeyHash::of(&item.to_le_bytes())
}

fn cell(item: u64) -> CellId {
    CellId((item % 333) as u16)
}

fn resident_bytes() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find(|line| line.starts_with("VmRSS:"))?;
    Some(line.split_whitespace().nth(1)?.parse::<f64>().ok()? * 1024.0)
}

/// Does `work` for each item, in batches as a router does, and gives the nanoseconds for each.
fn time(
    hints: &mut Hints,
    items: Range<u64>,
    batch: u64,
    mut work: impl FnMut(&mut Hints, u64),
) -> f64 {
    let began = Instant::now();
    for first in items.clone().step_by(batch as usize) {
        let batch = first..items.end.min(first + batch);
        hints.prefetch(batch.clone().map(hash));
        batch.for_each(|item| work(hints, item));
    }
    began.elapsed().as_nanos() as f64 / (items.end - items.start) as f64
}

/// Fills a table as a snapshot does: each cell in turn gives a page from the same range of hashes.
/// Gives the seconds in all, and the longest for one page.
fn time_snapshot(mut hints: Hints, entries: u64) -> (f64, f64) {
    let rounds = entries.div_ceil(CELLS * PAGE_ITEMS);
    let (span, mut all, mut longest) = (u64::MAX / rounds, 0.0, 0.0);
    for page in 0..rounds * CELLS {
        let items = page * PAGE_ITEMS..(page + 1) * PAGE_ITEMS;
        let in_range = |item| KeyHash(page / CELLS * span + hash(item).0 % span);
        let mut hashes: Vec<_> = items.map(in_range).collect();
        hashes.sort_by_key(|hash| hash.0 >> 56);
        let began = Instant::now();
        hints.prefetch(hashes.iter().copied());
        hashes.into_iter().for_each(|hash| hints.insert(hash, cell(page)));
        let seconds = began.elapsed().as_secs_f64();
        (all, longest) = (all + seconds, seconds.max(longest));
    }
    (all, longest)
}

fn main() {
    let mut numbers = std::env::args().skip(1).map(|text| text.parse::<u64>().expect("a number"));
    let entries = numbers.next().unwrap_or(10_000_000).max(1);
    let cap_bytes = numbers.next().unwrap_or(entries * 46 / 10);
    let (sample, resident_before) = (SAMPLE.min(entries), resident_bytes());

    let mut hints = Hints::new(cap_bytes as usize);
    let insert = |hints: &mut Hints, item| hints.insert(hash(item), cell(item));
    time(&mut hints, 0..entries, FEED_ITEMS, insert);
    let held = hints.len() as f64;
    println!("{held} hints held of {entries}, under a cap of {cap_bytes} bytes");
    println!("bytes a hint, as counted: {:.2}", hints.bytes() as f64 / held);
    if let Some((before, after)) = resident_before.zip(resident_bytes()) {
        println!("bytes a hint, resident: {:.2}", (after - before) / held);
    }

    let (mut wrong, mut invented) = (0, 0);
    let nanos = time(&mut hints, 0..sample, QUERY_KEYS, |hints, item| {
        wrong += u32::from(black_box(hints.get(hash(item))) != Some(cell(item)));
    });
    time(&mut hints, entries..entries + SAMPLE, QUERY_KEYS, |hints, item| {
        invented += u32::from(hints.get(hash(item)).is_some());
    });
    println!("look-up: {nanos:.0} ns");
    println!("displaced keys with a wrong hint or none: {wrong} of {sample}");
    println!("other keys with a hint: {invented} of {SAMPLE}");

    // The dearest kind of move: one that needs a new entry, and evicts once the table is full.
    let nanos = time(&mut hints, entries..entries + SAMPLE, FEED_ITEMS, insert);
    let percent = nanos * MOVES_PER_SECOND / 1e7;
    println!("feed: {nanos:.0} ns a move, or {percent:.1}% of a core at 50,000 moves a second");

    drop(hints);
    let (all, longest) = time_snapshot(Hints::new(cap_bytes as usize), entries);
    println!(
        "snapshot: {all:.1} s of a core in all, and at most {:.1} ms for a page",
        longest * 1e3
    );
}
