//! Writes entries to a cluster, in batches, over several connections.
//!
//! Invariants: it succeeds only if each entry was saved, was expired, or found its key and kept it;
//! it overwrites a key only if told to;
//! and it holds no more than a few batches for each connection.
//!
//! An entry whose outcome is unknown is sent again, and the first try may still arrive at any time. So
//! each try first asks for the key's version, as `WATCH` does, and applies only to that. A late one
//! then undoes nothing. If one that had to go without a version is left in doubt, the load fails.
//! Nor is an entry ever sent with a second version, if the first may have been applied (`doubt`).
//!
//! An absent key's version is kept in a placeholder, which may be larger than its item. So a batch that
//! finds no room is tried again alone, and at last without the versions that don't fit.

mod doubt;
mod sending;

use std::fmt::{self, Display};
use std::iter::from_fn;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Mutex, RwLock};
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use huddle_wire::dump::{ABSENT, Entry, IfExists, LOAD_ENTRIES_MAX, Loaded};
use huddle_wire::guard::Version;

use self::sending::{Outcome, send};
use crate::clock::SKEW_MILLIS_MAX;
use crate::items::{digests, encoded, stub};
use crate::link::{Cluster, Link};
use crate::named::Named;

/// A batch is sent once it has this many bytes. Derived: it holds a backup's usual page.
const BATCH_BYTES: usize = huddle_wire::commit::shares::SHARE_BYTES_MAX * 9 / 8;
/// Batches that wait for a connection. Guessed.
const BATCHES_QUEUED_MAX: usize = 4;

/// The options that `restore` and `import` share.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Mode {
    // Gains an exact copy over a store that has data. Off because it destroys newer values. Turn it
    // on to undo wrong writes, or for a second import. See journal/tools-that-overwrite.md.
    /// Overwrite keys that exist [default: leave them, and fail if one has another value]
    #[arg(long, conflicts_with = "only_missing")]
    pub replace: bool,
    // Gains a refill that keeps newer values, and succeeds. Off because the result is then no copy.
    // Turn it on after a recovery, or while clients write. See journal/tools-that-overwrite.md.
    /// Write only the keys that don't exist, whatever the others hold
    #[arg(long)]
    pub only_missing: bool,
}

/// What became of the entries.
#[derive(Default, serde::Serialize)]
pub struct Totals {
    pub written: u64,
    /// Keys that existed, and were left.
    pub kept: u64,
    pub expired: u64,
    /// Sendings whose outcome was unknown.
    sent_again: u64,
    /// Keys that may have changed after such a sending, and were left as they are.
    #[serde(skip)]
    unsettled: Named,
    /// Keys that were left though they hold something else, if the user didn't ask for that.
    #[serde(skip)]
    pub differing: Named,
}

/// Each entry is encoded apart, so that any of them can be sent again.
#[derive(Default)]
struct Unsaved {
    encoded: Vec<u8>,
    /// The same without its value.
    stub: Vec<u8>,
    races_lost: u8,
    /// Its key's, before the latest try.
    version: Option<Version>,
    /// Whether a try with that version has had an unknown outcome.
    is_in_doubt: bool,
}

impl Unsaved {
    fn entry(&self) -> Entry {
        Entry::decode(&mut self.encoded.clone().into()).expect("it was encoded here")
    }
}

type Batch = Vec<Unsaved>;

/// How hard a try looks for room.
#[derive(Clone, Copy, PartialEq)]
enum Effort {
    Usual,
    /// No other batch's placeholders are in the way.
    Alone,
    /// Nor does a key need room for its own.
    WithoutVersions,
}

/// Takes the entries to write.
pub struct Sink {
    queue: SyncSender<Batch>,
    open: OpenBatch,
}

#[derive(Default)]
struct OpenBatch {
    batch: Batch,
    bytes: usize,
}

impl OpenBatch {
    /// Returns the entries before this one, if they fill a batch.
    fn push(&mut self, entry: &Entry) -> Option<Batch> {
        let (encoded, stub) = (encoded(entry), stub(entry.database, &entry.key));
        let is_full =
            self.batch.len() == LOAD_ENTRIES_MAX || self.bytes + encoded.len() > BATCH_BYTES;
        let full = is_full.then(|| std::mem::take(self).batch);
        self.bytes += encoded.len();
        self.batch.push(Unsaved { encoded, stub, ..Unsaved::default() });
        full
    }
}

impl Sink {
    /// It waits while the cluster is behind. The entry must be within Huddle's limits.
    pub fn push(&mut self, entry: &Entry) -> anyhow::Result<()> {
        self.open.push(entry).map_or(Ok(()), |batch| self.send(batch))
    }

    fn send(&self, batch: Batch) -> anyhow::Result<()> {
        self.queue.send(batch).ok().context("the writers have stopped")
    }
}

/// Writes all that `produce` pushes, and returns once it is saved.
pub fn load<T>(
    cluster: &Cluster,
    mode: &Mode,
    produce: impl FnOnce(&mut Sink) -> anyhow::Result<T>,
) -> anyhow::Result<(T, Totals)> {
    let ((queue, batches), loader) = (sync_channel(BATCHES_QUEUED_MAX), Loader::new(mode));
    let produced = std::thread::scope(|scope| {
        // The receiver ends with this thread, which is how the sink learns of a failure.
        let writers = scope.spawn(|| loader.write_all(cluster, batches));
        let mut sink = Sink { queue, open: OpenBatch::default() };
        let produced = produce(&mut sink);
        let last = std::mem::take(&mut sink.open.batch);
        let produced = produced.and_then(|result| sink.send(last).map(|()| result));
        drop(sink);
        writers.join().expect("no thread panics").and(produced)
    })?;
    Ok((produced, loader.finish()?))
}

/// What the connections of one load share.
pub struct Loader<'a> {
    mode: &'a Mode,
    totals: Mutex<Totals>,
    turns: RwLock<()>,
}

impl<'a> Loader<'a> {
    pub fn new(mode: &'a Mode) -> Self {
        Self { mode, totals: Mutex::default(), turns: RwLock::default() }
    }

    /// Returns once they are saved. They must be within Huddle's limits.
    pub fn write(&self, link: &mut Link, entries: Vec<Entry>) -> anyhow::Result<()> {
        let mut open = OpenBatch::default();
        let mut batches = Vec::from_iter(entries.into_iter().filter_map(|it| open.push(&it)));
        batches.push(open.batch);
        batches.into_iter().try_for_each(|batch| write(link, batch, self))
    }

    fn write_all(&self, cluster: &Cluster, batches: Receiver<Batch>) -> anyhow::Result<()> {
        let batches = Mutex::new(batches);
        let next_batch = || batches.lock().expect("no thread panics").recv().ok();
        let work = |link: &mut Link| from_fn(next_batch).try_for_each(|it| write(link, it, self));
        cluster.in_parallel(work).map(drop)
    }

    pub fn finish(self) -> anyhow::Result<Totals> {
        self.totals.into_inner().expect("no thread panics").checked()
    }
}

fn write(link: &mut Link, mut batch: Batch, loader: &Loader) -> anyhow::Result<()> {
    let Loader { mode, totals, turns } = loader;
    let if_exists = if mode.replace { IfExists::Replace } else { IfExists::Keep };
    let (mut last_progress, mut effort) = (Instant::now(), Effort::Usual);
    while !batch.is_empty() {
        let (outcomes, error) = if effort == Effort::Usual {
            let _turn = turns.read().expect("no thread panics");
            send(link, &mut batch, if_exists, effort)?
        } else {
            let _turn = turns.write().expect("no thread panics");
            send(link, &mut batch, if_exists, effort)?
        };
        if !mode.only_missing {
            let kept = batch.iter().zip(&outcomes).filter(|it| *it.1 == Some(Loaded::Kept));
            for entry in differing(link, kept.map(|(entry, _)| entry).collect())? {
                totals
                    .lock()
                    .expect("no thread panics")
                    .differing
                    .add(entry.database.number(), &entry.key);
            }
        }
        let (sent, lost_a_race) = (batch.len(), outcomes.contains(&Some(Loaded::Changed)));
        let is_full = outcomes.contains(&Some(Loaded::Full));
        batch = totals.lock().expect("no thread panics").settle(batch, outcomes)?;
        if batch.len() < sent || lost_a_race {
            last_progress = Instant::now();
            effort = if is_full { Effort::Alone } else { Effort::Usual };
        } else if is_full {
            effort = match effort {
                Effort::Usual => Effort::Alone,
                Effort::Alone => Effort::WithoutVersions,
                Effort::WithoutVersions => {
                    bail!("a cell is FULL: raise the capacity, or add a cell")
                }
            };
        } else {
            link.pause(last_progress, error)?;
        }
    }
    Ok(())
}

/// Those of the entries whose keys hold something else, and haven't just expired.
fn differing(link: &mut Link, kept: Vec<&Unsaved>) -> anyhow::Result<Vec<Entry>> {
    let held = digests(link, &Vec::from_iter(kept.iter().map(|it| &it.stub[..])))?;
    let mut differing = Vec::new();
    for (kept, held) in kept.iter().zip(held).filter(|(it, held)| it.entry().into_digest() != *held)
    {
        let (entry, now) = (kept.entry(), link.clock()?.latest());
        if held != ABSENT || entry.item.expires_at.is_none_or(|at| at > now.plus(SKEW_MILLIS_MAX)) {
            differing.push(entry);
        }
    }
    Ok(differing)
}

impl Totals {
    /// Fails if a key was left as it was, though the user didn't ask for that.
    pub fn checked(self) -> anyhow::Result<Self> {
        ensure!(
            self.unsettled.count == 0,
            "{} may or may not have been written, and were left as they are. The outcome of their \
             writes was unknown, and then a client, an expiry or a move changed them, or they were \
             missing and out of reach for a minute, which looks the same. Run it again with \
             --only-missing to write every key that is missing, even if a client has deleted it, \
             or with --replace to overwrite every key. Of the others it {self}",
            self.unsettled
        );
        ensure!(
            self.differing.count == 0,
            "{} exist with other values or expiries, and were left as they are. Give --replace to \
             overwrite them, or --only-missing to accept them. In all it {self}",
            self.differing
        );
        Ok(self)
    }

    /// Counts the outcomes, and returns the entries to send again.
    fn settle(&mut self, batch: Batch, outcomes: Vec<Outcome>) -> anyhow::Result<Batch> {
        let mut left = Batch::new();
        for (mut entry, outcome) in batch.into_iter().zip(outcomes) {
            let Some(outcome) = outcome else {
                let Entry { database, key, .. } = entry.entry();
                self.unsettled.add(database.number(), &key);
                continue;
            };
            match outcome {
                Loaded::Written => self.written += 1,
                Loaded::Kept => self.kept += 1,
                Loaded::Expired => self.expired += 1,
                Loaded::TooLarge => bail!("the cluster refused an item as too large"),
                Loaded::Changed => left.push(Unsaved { races_lost: entry.races_lost + 1, ..entry }),
                Loaded::Full | Loaded::Unavailable | Loaded::Unknown => {
                    self.sent_again += u64::from(outcome == Loaded::Unknown);
                    entry.is_in_doubt |= outcome == Loaded::Unknown;
                    left.push(entry);
                }
            }
        }
        Ok(left)
    }
}

impl Display for Totals {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "wrote {} items", self.written)?;
        let others = [
            (self.kept, "existed, and were kept"),
            (self.expired, "had expired"),
            (self.sent_again, "were sent again after a failure"),
        ];
        let mut others = others.into_iter().filter(|(count, _)| *count > 0);
        others.try_for_each(|(count, what)| write!(output, "; {count} {what}"))
    }
}
