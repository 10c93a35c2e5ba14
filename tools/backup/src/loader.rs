//! Writes entries to a cluster, in batches, over several connections.
//!
//! Invariants: it succeeds only if each entry was saved, was expired, or found its key and kept it;
//! and it holds no more than a few batches for each connection.
//!
//! An entry whose outcome is unknown is sent again, and the first try may still arrive at any time. So
//! each try first asks for the key's version, as `WATCH` does, and applies only to that. A late one
//! then undoes nothing. If one that had to go without a version is left in doubt, the load fails.
//!
//! An absent key's version is kept in a placeholder, which may be larger than its item. So a batch that
//! finds no room is tried again alone, and at last without the versions that don't fit.

use std::fmt::{self, Display};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Mutex, RwLock};
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use huddle_wire::dump::{
    Entry, IfExists, LOAD_ENTRIES_MAX, Loaded, decode_versions, encode_versions,
};
use huddle_wire::guard::Version;
use huddle_wire::item::{Contents, Item};

use crate::link::{Cluster, Link, Tried};

/// A batch is sent once it has this many bytes. Derived: one write request.
const BATCH_BYTES: usize = huddle_wire::limits::WRITE_BYTES_MAX;
/// Batches that wait for a connection. Guessed.
const BATCHES_QUEUED_MAX: usize = 4;
/// A key that has changed under this many tries is written without a version, since its writers
/// might never pause. Guessed.
const RACES_LOST_MAX: u8 = 4;

/// The option that `restore` and `import` share.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Mode {
    // Gains a refill that keeps newer values; no speed was measured. Off because a restore should
    // give back what the file holds. Turn it on after a write-off, or while clients write.
    // journal/backups.md has the design, though not this option.
    /// Write only the keys that don't exist, and leave the others as they are
    #[arg(long)]
    only_missing: bool,
}

/// What became of the entries.
#[derive(Default, serde::Serialize)]
pub struct Totals {
    written: u64,
    /// Keys that existed, under `--only-missing`.
    kept: u64,
    expired: u64,
    /// Sendings whose outcome was unknown.
    sent_again: u64,
}

/// Each entry is encoded apart, so that any of them can be sent again.
struct Unsaved {
    encoded: Vec<u8>,
    /// The same without its value.
    stub: Vec<u8>,
    races_lost: u8,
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
    batch: Batch,
    batch_bytes: usize,
}

impl Sink {
    /// It waits while the cluster is behind. The entry must be within Huddle's limits.
    pub fn push(&mut self, entry: &Entry) -> anyhow::Result<()> {
        let (mut encoded, mut stub) = (Vec::new(), Vec::new());
        entry.encode(&mut encoded);
        let item = Item { contents: Contents::String("".into()), ..entry.item };
        Entry { database: entry.database, key: entry.key.clone(), item }.encode(&mut stub);
        if self.batch.len() == LOAD_ENTRIES_MAX || self.batch_bytes + encoded.len() > BATCH_BYTES {
            self.flush()?;
        }
        self.batch_bytes += encoded.len();
        self.batch.push(Unsaved { encoded, stub, races_lost: 0 });
        Ok(())
    }

    fn flush(&mut self) -> anyhow::Result<()> {
        self.batch_bytes = 0;
        self.queue.send(std::mem::take(&mut self.batch)).ok().context("the writers have stopped")
    }
}

/// Writes all that `produce` pushes, and returns once it is saved.
pub fn load<T>(
    cluster: &Cluster,
    mode: &Mode,
    produce: impl FnOnce(&mut Sink) -> anyhow::Result<T>,
) -> anyhow::Result<(T, Totals)> {
    let if_exists = if mode.only_missing { IfExists::Keep } else { IfExists::Replace };
    let (queue, batches) = sync_channel(BATCHES_QUEUED_MAX);
    std::thread::scope(|scope| {
        // The receiver ends with this thread, which is how the sink learns of a failure.
        let writers = scope.spawn(move || write_all(cluster, batches, if_exists));
        let mut sink = Sink { queue, batch: Batch::new(), batch_bytes: 0 };
        let produced = produce(&mut sink).and_then(|result| sink.flush().map(|()| result));
        drop(sink);
        let totals = writers.join().expect("no thread panics")?;
        Ok((produced?, totals))
    })
}

fn write_all(
    cluster: &Cluster,
    batches: Receiver<Batch>,
    if_exists: IfExists,
) -> anyhow::Result<Totals> {
    let (batches, totals) = (Mutex::new(batches), Mutex::new(Totals::default()));
    let next_batch = || batches.lock().expect("no thread panics").recv().ok();
    let turns = RwLock::new(());
    cluster.in_parallel(|link| {
        std::iter::from_fn(next_batch)
            .try_for_each(|it| write(link, it, if_exists, &totals, &turns))
    })?;
    Ok(totals.into_inner().expect("no thread panics"))
}

fn write(
    link: &mut Link,
    mut batch: Batch,
    if_exists: IfExists,
    totals: &Mutex<Totals>,
    turns: &RwLock<()>,
) -> anyhow::Result<()> {
    let (mut last_progress, mut effort) = (Instant::now(), Effort::Usual);
    while !batch.is_empty() {
        let (outcomes, error) = if effort == Effort::Usual {
            let _turn = turns.read().expect("no thread panics");
            send(link, &batch, if_exists, effort)?
        } else {
            let _turn = turns.write().expect("no thread panics");
            send(link, &batch, if_exists, effort)?
        };
        let (sent, lost_a_race) = (batch.len(), outcomes.contains(&Loaded::Changed));
        let is_full = outcomes.contains(&Loaded::Full);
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

/// One try. It gives each entry's outcome, and the reason to report if some can never be written.
fn send(
    link: &mut Link,
    batch: &Batch,
    if_exists: IfExists,
    effort: Effort,
) -> anyhow::Result<(Vec<Loaded>, anyhow::Error)> {
    let (mut plans, reason) = prepare(link, batch, if_exists)?;
    if effort == Effort::WithoutVersions {
        plans.iter_mut().filter(|plan| **plan == Err(Loaded::Full)).for_each(|it| *it = Ok(None));
    }
    let planned = || batch.iter().zip(&plans).filter_map(|(it, plan)| Some((it, plan.ok()?)));
    let count = planned().count();
    let mut command = redis::cmd("HUDDLE.LOAD");
    let entries: Vec<_> = planned().map(|(it, _)| &it.encoded[..]).collect();
    command.arg(if_exists.word()).arg(entries.concat());
    if planned().any(|(_, version)| version.is_some()) {
        command.arg(encode_versions(planned().map(|(_, version)| version)));
    }
    let tried = if count > 0 { link.try_once(&command)? } else { Tried::Done(Vec::new()) };
    let (outcomes, reason) = match tried {
        Tried::Done(bytes) => (decode_outcomes(bytes, count)?, reason),
        Tried::Unavailable(error) => (vec![Loaded::Unavailable; count], error),
        Tried::Unknown(error) => (vec![Loaded::Unknown; count], error),
    };
    for (plan, outcome) in plans.iter_mut().filter(|plan| plan.is_ok()).zip(outcomes) {
        ensure!(
            *plan != Ok(None) || outcome != Loaded::Unknown,
            "a write may yet be applied, over a later one: its outcome is unknown, and its key is \
             written very often, or its cell is nearly full, or the gateway or the cluster is of \
             an earlier release"
        );
        *plan = Err(outcome);
    }
    Ok((plans.into_iter().filter_map(Result::err).collect(), reason))
}

/// The version to send an entry with, if any. Or else the outcome of this try, without sending it.
type Plan = Result<Option<Version>, Loaded>;

/// The first half of a try, which asks for the keys' versions.
fn prepare(
    link: &mut Link,
    batch: &Batch,
    if_exists: IfExists,
) -> anyhow::Result<(Vec<Plan>, anyhow::Error)> {
    let mut command = redis::cmd("HUDDLE.LOAD");
    command.arg("watch").arg(batch.iter().map(|it| &it.stub[..]).collect::<Vec<_>>().concat());
    let (count, reason) = (batch.len(), anyhow!("a cell doesn't take writes"));
    let (outcomes, versions): (Vec<u8>, Vec<u8>) = match link.try_once(&command) {
        Ok(Tried::Done(reply)) => reply,
        Ok(Tried::Unavailable(error) | Tried::Unknown(error)) => {
            return Ok((vec![Err(Loaded::Unavailable); count], error));
        }
        // A gateway before 0.5 gives no versions, and a cluster before 0.4 has none.
        Err(error) if error.to_string().starts_with("ERR ") => {
            return Ok((vec![Ok(None); count], reason));
        }
        Err(error) => return Err(error),
    };
    let found =
        decode_versions(&versions, count)?.into_iter().zip(decode_outcomes(outcomes, count)?);
    let plans = found.zip(batch).map(|((version, outcome), entry)| match version {
        None => Err(outcome),
        Some(version) if version.exists && if_exists == IfExists::Keep => Err(Loaded::Kept),
        Some(_) => Ok(version.filter(|_| entry.races_lost < RACES_LOST_MAX)),
    });
    Ok((plans.collect(), reason))
}

fn decode_outcomes(bytes: Vec<u8>, count: usize) -> anyhow::Result<Vec<Loaded>> {
    ensure!(bytes.len() == count, "the gateway answered for other entries");
    bytes.into_iter().map(Loaded::from_byte).collect::<Option<_>>().context("an unknown outcome")
}

impl Totals {
    /// Counts the outcomes, and returns the entries to send again.
    fn settle(&mut self, batch: Batch, outcomes: Vec<Loaded>) -> anyhow::Result<Batch> {
        let mut left = Batch::new();
        for (entry, outcome) in batch.into_iter().zip(outcomes) {
            match outcome {
                Loaded::Written => self.written += 1,
                Loaded::Kept => self.kept += 1,
                Loaded::Expired => self.expired += 1,
                Loaded::TooLarge => bail!("the cluster refused an item as too large"),
                Loaded::Changed => left.push(Unsaved { races_lost: entry.races_lost + 1, ..entry }),
                Loaded::Full | Loaded::Unavailable | Loaded::Unknown => {
                    self.sent_again += u64::from(outcome == Loaded::Unknown);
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
