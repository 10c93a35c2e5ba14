//! Writes entries to a cluster, in batches, over several connections.
//!
//! Invariants: it succeeds only if each entry was saved, was expired, or found its key and kept it;
//! and it holds no more than a few batches for each connection.
//!
//! An entry whose outcome is unknown is sent again, which a gateway never does by itself. That is
//! safe here since both tries store the same item. They are counted, because the first could still be
//! applied later, over a write that somebody else has made to that key meanwhile.

use std::fmt::{self, Display};
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use huddle_wire::dump::{Entry, IfExists, LOAD_ENTRIES_MAX, Loaded};

use crate::link::{Cluster, Link, Tried};

/// A batch is sent once it has this many bytes. Derived: one write request.
const BATCH_BYTES: usize = huddle_wire::limits::WRITE_BYTES_MAX;
/// Batches that wait for a connection. Guessed.
const BATCHES_QUEUED_MAX: usize = 4;

/// The option that `restore` and `import` share.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Mode {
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
type Batch = Vec<Vec<u8>>;

/// Takes the entries to write.
pub struct Sink {
    queue: SyncSender<Batch>,
    batch: Batch,
    batch_bytes: usize,
}

impl Sink {
    /// It waits while the cluster is behind. The entry must be within Huddle's limits.
    pub fn push(&mut self, entry: &Entry) -> anyhow::Result<()> {
        let mut encoded = Vec::new();
        entry.encode(&mut encoded);
        if self.batch.len() == LOAD_ENTRIES_MAX || self.batch_bytes + encoded.len() > BATCH_BYTES {
            self.flush()?;
        }
        self.batch_bytes += encoded.len();
        self.batch.push(encoded);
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
    cluster.in_parallel(|link| {
        std::iter::from_fn(next_batch).try_for_each(|it| write(link, it, if_exists, &totals))
    })?;
    Ok(totals.into_inner().expect("no thread panics"))
}

fn write(
    link: &mut Link,
    mut batch: Batch,
    if_exists: IfExists,
    totals: &Mutex<Totals>,
) -> anyhow::Result<()> {
    let mut last_progress = Instant::now();
    while !batch.is_empty() {
        let (outcomes, error) = send(link, &batch, if_exists)?;
        let sent = batch.len();
        batch = totals.lock().expect("no thread panics").settle(batch, outcomes)?;
        if batch.len() < sent {
            last_progress = Instant::now();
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
) -> anyhow::Result<(Vec<Loaded>, anyhow::Error)> {
    let mut command = redis::cmd("HUDDLE.LOAD");
    command.arg(if_exists.word()).arg(batch.concat());
    Ok(match link.try_once::<Vec<u8>>(&command)? {
        Tried::Done(bytes) => {
            ensure!(bytes.len() == batch.len(), "the gateway answered for other entries");
            let outcomes = bytes.into_iter().map(Loaded::from_byte).collect::<Option<_>>();
            (outcomes.context("an unknown outcome")?, anyhow!("a cell doesn't take writes"))
        }
        Tried::Unavailable(error) => (vec![Loaded::Unavailable; batch.len()], error),
        Tried::Unknown(error) => (vec![Loaded::Unknown; batch.len()], error),
    })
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
                Loaded::Full => bail!("a cell is FULL: raise the capacity, or add a cell"),
                Loaded::TooLarge => bail!("the cluster refused an item as too large"),
                Loaded::Unavailable | Loaded::Unknown => {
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
