//! `huddle backup`: every item of a running cluster, into one file.
//!
//! The cells first fix its instant (`huddle_wire::backup`). The order of keys' hashes is cut into
//! ranges, and each connection reads one range of one cell at a time, page by page. A page that fails
//! is asked for again, at no risk of a gap.
//!
//! Invariant: the file is marked complete only if every range of every cell was read to its end, at
//! one instant of one cluster, and no cell was lost or salvaged meanwhile.

use std::fmt::{self, Display};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::Seek;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use huddle_net::clock;
use huddle_wire::backup::SILENCE_MAX;
use huddle_wire::dump::entries;
use huddle_wire::keyspace::Cursor;
use indicatif::{HumanBytes, ProgressBar};

use crate::file::{Draft, Origin, Writer};
use crate::link::{Cluster, Lapsed, Link, Options, Tried};
use crate::progress;

/// There are 2 to this power of ranges. Guessed: several for each connection, so that all end together.
const RANGE_BITS: u32 = 6;
/// Derived: a cell may miss several before it gives the backup up.
const KEEP_INTERVAL: Duration = Duration::from_secs(SILENCE_MAX.as_secs() / 6);
/// The least time between two attempts. Derived: longer than one makes writes wait.
const ATTEMPT_GAP: Duration = Duration::from_secs(1);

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
    let items = copy_one_instant(&cluster, &draft.file, &origin)?;
    check_nothing_was_lost(&mut cluster.link(), &origin)?;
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

/// Begins again whenever a cell has given the backup up. Each attempt makes writes wait a moment, so
/// they keep apart.
fn copy_one_instant(cluster: &Cluster, mut file: &File, origin: &Origin) -> anyhow::Result<u64> {
    let (mut link, mut first_refusal, mut first_lapse) = (cluster.link(), None, None);
    loop {
        file.set_len(0)?;
        file.rewind()?;
        let (writer, id) = (Writer::new(file, origin)?, RandomState::new().hash_one(0) >> 1);
        let (copied, since) = match link.try_once::<Vec<u16>>(&command("BEGIN", id)) {
            Ok(Tried::Done(cells)) => {
                first_refusal = None;
                (copy(&cluster.afresh(), id, &cells, writer), &mut first_lapse)
            }
            Ok(Tried::Unavailable(error) | Tried::Unknown(error)) => {
                (Err(error.context(Lapsed)), &mut first_refusal)
            }
            Err(error) => (Err(error), &mut first_refusal),
        };
        let _cells_also_end_it_unasked = link.try_once::<()>(&command("END", id));
        match copied {
            Err(error) if error.is::<Lapsed>() => {
                link.pause(*since.get_or_insert_with(Instant::now), error)?;
            }
            copied => return copied,
        }
        std::thread::sleep(ATTEMPT_GAP);
    }
}

fn command(step: &str, id: u64) -> redis::Cmd {
    redis::cmd("HUDDLE.BACKUP").arg(step).arg(id).clone()
}

/// Writes the whole file, and says how many items it has.
fn copy(cluster: &Cluster, id: u64, cells: &[u16], writer: Writer<&File>) -> anyhow::Result<u64> {
    let job = Job {
        id,
        cells,
        parts_taken: AtomicU64::new(0),
        writer: Mutex::new(writer),
        bar: progress::bar("backing up", (cells.len() as u64) << RANGE_BITS),
    };
    let (is_copying, has_ended) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let mut link = cluster.link();
            while has_ended.recv_timeout(KEEP_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let _the_next_may_do = link.try_once::<()>(&command("KEEP", id));
            }
        });
        let _until_here = is_copying;
        cluster.in_parallel(|link| job.copy_parts(link))
    })?;
    Ok(job.writer.into_inner().expect("no thread panics").finish()?)
}

/// What the connections share. A *part* is one cell's items in one range.
struct Job<'a> {
    id: u64,
    cells: &'a [u16],
    parts_taken: AtomicU64,
    writer: Mutex<Writer<&'a File>>,
    bar: ProgressBar,
}

impl Job<'_> {
    fn copy_parts(&self, link: &mut Link) -> anyhow::Result<()> {
        while let Some((cell, range)) = self.take_part() {
            let mut after = self.copy_page(link, cell, &range, None)?;
            while after.is_some() {
                after = self.copy_page(link, cell, &range, after)?;
            }
            self.bar.inc(1);
        }
        Ok(())
    }

    /// Parts that are read at the same time are of different cells.
    fn take_part(&self) -> Option<(u16, Range<u64>)> {
        let (number, cells) = (self.parts_taken.fetch_add(1, Relaxed), self.cells.len() as u64);
        let range = nth_range(number.checked_div(cells)?)?;
        Some((self.cells[(number % cells) as usize], range))
    }

    /// Gives the key to go on after, unless the part has ended.
    fn copy_page(
        &self,
        link: &mut Link,
        cell: u16,
        range: &Range<u64>,
        after: Option<Vec<u8>>,
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let mut command = command("PAGE", self.id);
        command.arg(cell).arg(range.start).arg(range.end).arg(&after);
        let (page, last): (Vec<u8>, Option<Vec<u8>>) = link.read(&command)?;
        ensure!(last.is_none() || last != after, "the gateway gave a wrong cursor");
        let page = Bytes::from(page);
        let count = entries(page.clone()).try_fold(0, |count, entry| {
            ensure!(entry?.is_within_limits(), "an item is too large to be restored");
            Ok(count + 1)
        })?;
        if count > 0 {
            self.writer.lock().expect("no thread panics").add(&page, count)?;
        }
        Ok(last)
    }
}

/// Ranges that follow each other lie far apart, so that cells take turns at their own slots.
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
