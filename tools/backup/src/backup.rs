//! `huddle backup`: every item of a running cluster, into one file.
//!
//! The order of keys' hashes is cut into ranges, and each connection reads one range at a time, page
//! by page. A page that fails is asked for again from the same cursor, at no risk of a gap.
//!
//! Invariant: the file is marked complete only if every range was read to its end, from one cluster,
//! and no recovery happened meanwhile. It is not a snapshot: each key is read at its
//! own instant.

use std::fmt::{self, Display};
use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use huddle_launch::convert;
use huddle_net::clock;
use huddle_wire::dump::entries;
use huddle_wire::keyspace::Cursor;
use indicatif::{HumanBytes, ProgressBar};

use crate::file::{Draft, Origin, Writer};
use crate::link::{Cluster, Link, Options};
use crate::progress;

/// There are 2 to this power of ranges. Guessed: several for each connection, so that all end together.
const RANGE_BITS: u32 = 8;
/// What a page should weigh. Guessed: it holds a server up no longer than a large query does.
const PAGE_BYTES: usize = 1 << 20;
/// The keys in a connection's first page, when nothing is known of their sizes. Guessed.
const FIRST_PAGE_KEYS: usize = 16;
/// Derived: all that a cell lists at once.
const PAGE_KEYS_MAX: usize = 1024;

/// The options of `huddle backup`.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  huddle backup --gateway shop.example:6379 --to shop.backup")]
pub struct Args {
    /// The file to write; an earlier one is replaced only once the new one is complete
    #[arg(long, value_name = "PATH")]
    to: PathBuf,
    #[command(flatten)]
    options: Options,
}

#[derive(serde::Serialize)]
struct Report {
    path: String,
    items: u64,
    bytes: u64,
    seconds: f64,
    #[serde(flatten)]
    origin: Origin,
    earlier_backup_kept_as: Option<String>,
}

/// Makes the backup, and returns once it is on the disk.
pub fn run(args: Args) -> anyhow::Result<()> {
    let report = make(&args).with_context(|| format!("no backup to {}", args.to.display()))?;
    progress::print(&report, args.options.json)
}

fn make(Args { to, options }: &Args) -> anyhow::Result<Report> {
    let (started, cluster) = (Instant::now(), Cluster::find(options)?);
    let draft = Draft::create(to)?;
    let Losses { lost_cells, generation, .. } = cluster.link().status()?;
    let origin = Origin {
        cluster_id: cluster.id.clone(),
        lost_cells,
        generation: Some(generation),
        started_unix_millis: clock::wall_clock().at(clock::now()).0,
    };
    let job = Job {
        ranges_taken: AtomicU64::new(0),
        writer: Mutex::new(Writer::new(&draft.file, &origin)?),
        bar: progress::bar("backing up", Cursor::END.0),
    };
    cluster.in_parallel(|link| job.copy_ranges(link))?;
    check_nothing_was_lost(&mut cluster.link(), &origin)?;
    let items = job.writer.into_inner().expect("no thread panics").finish()?;
    let bytes = draft.file.metadata()?.len();
    let kept = draft.commit(&origin)?;
    Ok(Report {
        path: to.display().to_string(),
        items,
        bytes,
        seconds: started.elapsed().as_secs_f64(),
        origin,
        earlier_backup_kept_as: kept.map(|path| path.display().to_string()),
    })
}

/// A part of the status.
#[derive(serde::Deserialize)]
struct Losses {
    generation: String,
    lost_cells: Vec<u16>,
    may_miss_losses: bool,
}

/// It needs every cell, as the reading did, but not the coordinator.
fn check_nothing_was_lost(link: &mut Link, origin: &Origin) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        let Losses { generation, may_miss_losses, .. } = link.status()?;
        ensure!(
            Some(generation) == origin.generation,
            "the cluster was recovered meanwhile, so some items could be missing or old"
        );
        if !may_miss_losses {
            return Ok(());
        }
        link.pause(started, anyhow!("a cell is out of reach, and may have been given up"))?;
    }
}

/// What the connections share.
struct Job<'a> {
    ranges_taken: AtomicU64,
    writer: Mutex<Writer<&'a File>>,
    bar: ProgressBar,
}

impl Job<'_> {
    fn copy_ranges(&self, link: &mut Link) -> anyhow::Result<()> {
        let mut page_keys = FIRST_PAGE_KEYS;
        while let Some(mut range) = nth_range(self.ranges_taken.fetch_add(1, Relaxed)) {
            let mut after = None;
            while !range.is_empty() {
                (range.start, after) = self.copy_page(link, &range, after, &mut page_keys)?;
            }
        }
        Ok(())
    }

    /// Copies the first page of `range`, sizes the next by it, and says where that starts: at a
    /// cursor, and perhaps after one of the keys that share it.
    fn copy_page(
        &self,
        link: &mut Link,
        range: &Range<u64>,
        after: Option<Vec<u8>>,
        page_keys: &mut usize,
    ) -> anyhow::Result<(u64, Option<Vec<u8>>)> {
        let mut command = redis::cmd("HUDDLE.DUMP");
        command.arg(range.start).arg(range.end).arg(*page_keys).arg(&after);
        let mut parts: Vec<redis::Value> = link.read(&command)?;
        parts.resize(3, redis::Value::Nil);
        let (next, page, last): (u64, Vec<u8>, Option<Vec<u8>>) =
            convert(redis::Value::Array(parts))?;
        let has_advanced = (range.start, &after) < (next, &last);
        ensure!(has_advanced && next <= range.end, "the gateway gave a wrong cursor");
        let page = Bytes::from(page);
        let count = entries(page.clone()).try_fold(0, |count, entry| {
            ensure!(entry?.is_within_limits(), "an item is too large to be restored");
            Ok(count + 1)
        })?;
        if count > 0 {
            self.writer.lock().expect("no thread panics").add(&page, count)?;
            let fitting = PAGE_BYTES * count / page.len();
            *page_keys = fitting.clamp(1, PAGE_KEYS_MAX.min(*page_keys * 4));
        }
        self.bar.inc(next - range.start);
        Ok((next, last))
    }
}

/// Ranges that are read at the same time lie far apart, and so mostly have different homes.
fn nth_range(number: u64) -> Option<Range<u64>> {
    let (place, width) = (number.reverse_bits() >> (64 - RANGE_BITS), Cursor::END.0 >> RANGE_BITS);
    (number < 1 << RANGE_BITS).then(|| place * width..(place + 1) * width)
}

impl Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { path, items, bytes, seconds, .. } = self;
        write!(output, "saved {items} items to {path}: {}, in {seconds:.1} s", HumanBytes(*bytes))?;
        if let Some(kept) = &self.earlier_backup_kept_as {
            write!(
                output,
                "\nthe earlier backup is kept as {kept}: it has many keys that this one lacks, \
                 or it is of another cluster, from before a recovery, or unreadable"
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ranges_cover_every_cursor_once() {
        let mut ranges: Vec<_> = (0..).map_while(nth_range).collect();
        ranges.sort_by_key(|range| range.start);
        let end = ranges.iter().try_fold(0, |end, it| (it.start == end).then_some(it.end));
        assert_eq!(end, Some(Cursor::END.0));
    }
}
