//! What a replica keeps on disk: its [`Log`] and its [`Table`].
//!
//! Protocol logic sees only these traits, so the same code runs on real engines and on a simulated
//! disk. No call waits for a sync: a write returns a [`Ticket`], and the caller later asks how far
//! the disk has got. A disk that fails never reaches the ticket, so nothing is acknowledged.
//!
//! # The two implementations
//!
//! [`open`] gives the real disk: a log on raft-engine (`log`), and a table on LMDB (`table`), in a
//! folder (`folder`). [`memory_disk::MemoryDisk`] is the simulated one. An *incarnation* is one run
//! of the process, from opening a disk to a crash or a close.
//!
//! Invariants: writes become durable in the order of their tickets; a crash leaves a prefix of the
//! log's writes and exactly one checkpoint of the table; and damaged data is never returned. The
//! crate knows nothing of Raft or of items: keys, values and commands are only bytes here.

mod changed_keys;
mod context;
mod error;
mod folder;
mod log;
mod log_files;
mod log_io;
mod log_seal;
mod manifest;
pub mod memory_disk;
mod salvage;
mod shown;
mod sync_times;
mod table;
mod worker;

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use huddle_wire::coordination::DiskUse;
use huddle_wire::replica::Packed;

pub use context::Options;
pub use error::DiskError;
pub use folder::{
    Sizes, delete, give_up, has_kept_disk, is_foreign, note_caught_up, open, open_checked,
    open_with, sync_names,
};
pub use salvage::{Applied, Contents, open_salvaged_copy, salvage};
pub use shown::Shown;
pub use sync_times::observe_syncs;
pub use table::check_table_file;

/// The longest key that a table takes.
pub const KEY_BYTES_MAX: usize = 511;

/// Numbers the writes handed to one log or one table, from 1. They become durable in that order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// One replica's storage.
pub struct Disk {
    /// Its Raft log.
    pub log: Box<dyn Log>,
    /// The state that the log has been applied to.
    pub table: Box<dyn Table>,
}

/// One entry of a log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LogEntry {
    /// Its place in the log, from 1.
    pub index: u64,
    /// The term of the leader that made it.
    pub term: u64,
    /// What to apply; empty in a leader's first entry.
    pub command: Bytes,
}

/// A change to a log. A crash keeps all of it or none. Its parts apply in the order listed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogWrite {
    /// Drops every entry, after which `entries` may start anywhere.
    pub clear: bool,
    /// Consecutive entries. They replace every entry from the first one's index on.
    pub entries: Vec<LogEntry>,
    /// Replaces the small record kept beside the entries: term, vote and the like.
    pub state: Option<Bytes>,
    /// Entries up to this index are no longer needed.
    pub discard_through: Option<u64>,
}

/// What a log held when it was opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LogContents {
    /// The last state written; none on an empty disk.
    pub state: Option<Bytes>,
    /// Consecutive entries. Some that were discarded may still be among them.
    pub entries: Vec<LogEntry>,
}

impl LogContents {
    /// The meaning of a write.
    fn apply(&mut self, write: LogWrite) {
        if write.clear {
            self.entries.clear();
        }
        if let Some(first) = write.entries.first() {
            self.entries.truncate(self.entries.partition_point(|entry| entry.index < first.index));
            assert!(
                self.entries.last().is_none_or(|last| last.index + 1 == first.index),
                "a gap in the log"
            );
            self.entries.extend(write.entries);
        }
        if write.state.is_some() {
            self.state = write.state;
        }
        if let Some(through) = write.discard_through {
            self.entries.drain(..self.entries.partition_point(|entry| entry.index <= through));
        }
    }
}

/// A durable log, written asynchronously and read only at start.
pub trait Log {
    /// Hands over what the log held when it was opened, all of it synced. Called once.
    fn recover(&mut self) -> LogContents;
    /// Queues a write. Writes that queue up share one sync.
    fn write(&mut self, write: LogWrite) -> Ticket;
    /// The same, but it causes no sync. It soon outlasts the process, and is durable with the next
    /// [`Log::write`].
    fn write_without_sync(&mut self, write: LogWrite) -> Ticket;
    /// The last write that is durable.
    fn synced(&self) -> Ticket;
}

/// Called with each key and value of a scan, in key order, until it returns `false`.
pub type Visitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

/// The most bytes of a value that its [`Head`] has. Derived: it holds the header of any record.
pub const HEAD_BYTES: usize = 32;

/// The start of a value, and its length. Reading it costs the same however long the value is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    /// Zeros follow a shorter value.
    start: [u8; HEAD_BYTES],
    /// The length of the whole value.
    pub value_bytes: usize,
}

impl Head {
    /// The head of a value that is at hand.
    pub fn of(value: &[u8]) -> Self {
        let (mut start, length) = ([0; HEAD_BYTES], value.len().min(HEAD_BYTES));
        start[..length].copy_from_slice(&value[..length]);
        Self { start, value_bytes: value.len() }
    }

    /// The first [`HEAD_BYTES`] of the value, or all of a shorter one.
    pub fn bytes(&self) -> &[u8] {
        &self.start[..self.value_bytes.min(HEAD_BYTES)]
    }
}

/// Keys that are made only if they are needed.
pub type LazyKeys<'a> = &'a mut dyn ExactSizeIterator<Item = Vec<u8>>;

/// Reads from the disk into the kernel's cache, for a thread that may wait. It changes no answer.
pub struct Fetch {
    /// It is told whether it runs in the background.
    work: Box<dyn FnOnce(bool) + Send>,
    /// Tells the table afterwards that these values were wanted together.
    learning: Option<Box<dyn FnOnce() + Send>>,
}

impl Fetch {
    /// Wraps the work.
    pub fn new(work: impl FnOnce() + Send + 'static) -> Self {
        Self { work: Box::new(|_| work()), learning: None }
    }

    /// The same fetch, from which the table learns nothing: see [`Lookup::copy_out`].
    #[must_use]
    pub fn without_learning(self) -> Self {
        Self { learning: None, ..self }
    }

    /// One fetch that does the work of two, either of which may be none.
    pub fn both(first: Option<Self>, second: Option<Self>) -> Option<Self> {
        first.into_iter().chain(second).reduce(|first, second| Self {
            work: Box::new(|is_background| {
                [first.work, second.work].into_iter().for_each(|work| work(is_background));
            }),
            learning: first.learning.or(second.learning),
        })
    }

    /// Returns once the disk has answered.
    pub fn run(self) {
        (self.work)(false);
        self.learning.into_iter().for_each(|learn| learn());
    }

    /// The same for bulk work. It leaves the disk's queue short for others, and the table learns nothing from it.
    pub fn run_in_background(self) {
        (self.work)(true);
    }
}

/// The `bytes_max` that tells [`Lookup::missing`] that no value will be read.
pub const HEADS_ONLY: usize = 0;

/// Takes each key's value, with about the bytes of all the short ones.
pub type Taker<'a> = &'a mut dyn FnMut(Option<Shown<'_>>, usize);

/// Reads single keys of a table. It never returns damaged data: it stops the process instead.
/// Nothing that it returns lies in a file, where damage after its check would show.
pub trait Lookup {
    /// The value of `key`.
    fn get(&self, key: &[u8]) -> Option<Bytes>;
    /// The head of the value of `key`. A table on a disk doesn't read the rest.
    fn head(&self, key: &[u8]) -> Option<Head> {
        self.get(key).as_deref().map(Head::of)
    }
    /// Shows the values of `keys`, in order. It stops early once they add up to `bytes_max`. The table learns
    /// from this which values to store together.
    fn show(&self, keys: &[&[u8]], bytes_max: usize, take: Taker<'_>) {
        self.copy_out(keys, bytes_max).into_iter().for_each(|it| take(it.map(Shown::Own), 0));
    }
    /// The same, for a caller that keeps them all.
    fn lend(&self, keys: &[&[u8]], bytes_max: usize) -> Vec<Option<Bytes>> {
        let mut values = Vec::with_capacity(keys.len());
        self.show(keys, bytes_max, &mut |value, _| values.push(value.map(Shown::keep)));
        values
    }
    /// The same values, one by one, and the table learns nothing. It is for a backup, whose pages would
    /// otherwise be packed together, at the expense of the sets that applications read.
    fn copy_out(&self, keys: &[&[u8]], bytes_max: usize) -> Vec<Option<Bytes>> {
        take_bytes(keys.iter().map(|key| self.get(key)), bytes_max)
    }
    /// What to fetch first, if reading `keys` up to `bytes_max` would wait for the disk. While all
    /// that it checks is in memory it checks only a sample, so it may overlook some. With
    /// [`HEADS_ONLY`] it is for reading their heads. [`Lookup::get`] needs both the heads and the values.
    fn missing(&self, _keys: LazyKeys<'_>, _bytes_max: usize) -> Option<Fetch> {
        None
    }
}

/// Keys whose values should lie together.
pub type Group = huddle_wire::keys::Keys;

/// A table as it was at one instant, which any thread may read.
pub type FrozenTable = Arc<dyn Lookup + Send + Sync>;

/// A sorted map. Changes show at once; a crash takes it back to exactly some checkpoint, no older
/// than the last one synced. It never returns damaged data: it stops the process instead.
pub trait Table: Lookup {
    /// The table as it is now. It keeps the disk's space from being reused, so replace it soon.
    fn freeze(&mut self) -> FrozenTable;
    /// Visits the pairs from the key `from` upward.
    fn scan(&self, from: &[u8], visit: Visitor<'_>);
    /// Like [`Table::scan`], but visits only the head of each value.
    fn scan_heads(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], Head) -> bool) {
        self.scan(from, &mut |key, value| visit(key, Head::of(value)));
    }
    /// Sets a key, of 1 to 511 bytes.
    fn put(&mut self, key: &[u8], value: Vec<u8>);
    /// Removes a key.
    fn delete(&mut self, key: &[u8]);
    /// A hash of the puts and deletes since the last call, whatever their order.
    fn take_changes_hash(&mut self) -> u64;

    /// Starts making everything so far durable.
    fn checkpoint(&mut self) -> Ticket;
    /// Takes note of the disk's progress, and returns the last ticket that is durable.
    fn synced(&mut self) -> Ticket;
    /// Bytes of changes and snapshot pages that are still only in memory. The caller bounds this.
    fn unsynced_bytes(&self) -> usize;
    /// It rises while a checkpoint is long for its many changes, and not while one waits for the disk.
    fn strides(&self) -> u64 {
        0
    }
    /// Whether the table should stop growing, so that its disk keeps the room for checkpoints, the
    /// log and a replacement.
    fn is_short_of_space(&self) -> bool {
        false
    }
    /// Whether the disk is so far from that, that the log may be kept longer than usual.
    fn has_space_to_spare(&self) -> bool {
        !self.is_short_of_space()
    }
    /// How far the disk is from being short, if that is known.
    fn disk_use(&self) -> Option<DiskUse> {
        self.is_short_of_space().then_some(DiskUse { needed_bytes: 0, room_bytes: 0 })
    }

    /// Whether every value has been checked since the table was opened. If not, that goes on as fast as it can.
    fn finish_checking(&self) -> bool {
        true
    }

    /// Whether reads have lately needed the disk.
    fn is_cold(&self) -> bool {
        false
    }
    /// The next group that this table's peers should pack, if they serve its reads only when it fails.
    fn poll_packing_advice(&mut self) -> Option<Group> {
        None
    }
    /// Takes a group that a peer has packed. It changes no pair, and may be ignored.
    fn take_packing_advice(&mut self, _group: Group) {}

    /// Where the table's file has the value of `key`, as of its last commit. It is for tests of packing.
    fn file_offset(&self, _key: &[u8]) -> Option<u64> {
        None
    }

    /// Freezes a view of the table as it is now.
    fn snapshot(&mut self) -> Box<dyn Snapshot>;
    /// The keys that were set or deleted since the last call, if that call had `keep_tracking`,
    /// each with the length of its new value.
    fn take_changed_keys(&mut self, keep_tracking: bool) -> Vec<(Bytes, usize)>;
    /// Starts building a replacement for the table, and drops any unfinished one.
    fn begin_replacement(&mut self);
    /// Sets keys of the replacement, or deletes those without a value. Key order is quickest.
    fn extend_replacement(&mut self, changes: Vec<(Bytes, Option<Bytes>)>);
    /// The same, after it has taken pieces of one [`Snapshot`]'s table, in their order. Only a table on a disk has any.
    fn extend_replacement_with(&mut self, _: Vec<Packed>, changes: Vec<(Bytes, Option<Bytes>)>) {
        self.extend_replacement(changes);
    }
    /// Swaps the replacement in, atomically. It shows from the call of [`Table::synced`] that first
    /// reaches the ticket; until then the caller must not change the table.
    fn finish_replacement(&mut self) -> Ticket;
}

/// Adds a change to [`Table::take_changes_hash`]. Replicas store and compare the result, so this is a format.
fn hash_change(sum: &mut u64, key: &[u8], value: Option<&[u8]>) {
    let seed = value.map_or(0, xxhash_rust::xxh3::xxh3_64);
    *sum = sum.wrapping_add(xxhash_rust::xxh3::xxh3_64_with_seed(key, seed));
}

/// The first values, up to and including the one with which they reach `bytes_max`.
fn take_bytes(
    mut values: impl ExactSizeIterator<Item = Option<Bytes>>,
    bytes_max: usize,
) -> Vec<Option<Bytes>> {
    let (mut taken, mut bytes) = (Vec::with_capacity(values.len()), 0);
    while bytes < bytes_max
        && let Some(value) = values.next()
    {
        bytes += value.as_ref().map_or(0, Bytes::len);
        taken.push(value);
    }
    taken
}

/// Work that reads a snapshot, and may wait for the disk.
pub type SnapshotRead = Box<dyn FnOnce(&dyn Snapshot) + Send>;

/// What a copy of a table needs of a pair.
pub enum ForCopy<'a> {
    /// Its value.
    Value(&'a [u8]),
    /// The body of its [`Packed::Locator`].
    Locator(Vec<u8>),
}

/// Like a [`Visitor`].
pub type CopyVisitor<'a> = &'a mut dyn FnMut(&[u8], ForCopy<'_>) -> bool;

/// A frozen view of a table. The disk can't reuse space while it lives, so it should live briefly.
pub trait Snapshot {
    /// The value of `key`.
    fn get(&self, key: &[u8]) -> Option<Bytes>;
    /// Runs `read` without keeping the caller waiting, and then reports progress as a sync does.
    fn read_in_background(&mut self, read: SnapshotRead);
    /// Visits the pairs from the key `from` upward.
    fn scan(&self, from: &[u8], visit: Visitor<'_>);

    /// The highest number of the packs that its values lie in, or zero. A pack never changes, and a later one has a
    /// higher number. So a copy can take the packs first, in long reads, from any later snapshots of the same table.
    fn last_pack(&self) -> u64 {
        0
    }
    /// The first of these packs, of about `bytes`, and the number of the next.
    fn packs(&self, _numbers: RangeInclusive<u64>, _bytes: usize) -> (Vec<Packed>, Option<u64>) {
        (Vec::new(), None)
    }
    /// Like [`Snapshot::scan`], for a copy that has the packs through `last_pack`, and will take about `bytes`.
    fn scan_for_copy(&self, from: &[u8], _last_pack: u64, _bytes: usize, visit: CopyVisitor<'_>) {
        self.scan(from, &mut |key, value| visit(key, ForCopy::Value(value)));
    }
}
