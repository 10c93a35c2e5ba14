//! A simulated disk: deterministic, in memory, and under a test's control.
//!
//! A [`MemoryDisk`] is the hardware, and outlives the process. [`MemoryDisk::open`] starts an
//! incarnation of that process. Writes become durable in order, and only when the test says so.
//! Whatever an earlier incarnation still writes is ignored.
//!
//! It leaves out torn and corrupt data: the real disk turns those into an empty or an old disk.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;

use crate::changed_keys::ChangedKeys;
use crate::{
    Disk, FrozenTable, Head, Log, LogContents, LogWrite, Lookup, Snapshot, SnapshotRead, Table,
    Ticket, Visitor,
};

/// Shared until written, so that snapshots and images cost nothing to take.
type Pairs = Arc<BTreeMap<Bytes, Bytes>>;

/// The handle through which a test controls one simulated disk. Clones share the disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Rc<RefCell<Hardware>>);

/// Everything that was durable on a disk at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Image {
    log: LogContents,
    table: Pairs,
}

/// A number of log writes and of table writes (checkpoints and replacements).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Writes {
    /// Writes to the log.
    pub log: usize,
    /// Writes to the table.
    pub table: usize,
}

#[derive(Default)]
struct Hardware {
    durable: Image,
    log_queue: VecDeque<LogWrite>,
    table_queue: VecDeque<TableWrite>,
    log_synced: Ticket,
    table_synced: Ticket,
    syncs_at_once: bool,
    incarnation: u64,
    value_bytes_read: u64,
}

enum TableWrite {
    Changes(Vec<(Bytes, Option<Bytes>)>),
    Replacement(Pairs),
}

impl MemoryDisk {
    /// An empty disk that syncs only when told to.
    pub fn new() -> Self {
        Self::default()
    }

    /// An empty disk on which every write is durable at once.
    pub fn instant() -> Self {
        let disk = Self::new();
        disk.set_syncs_at_once(true);
        disk
    }

    /// Switches between syncing at once, starting with what is queued, and syncing when told to.
    pub fn set_syncs_at_once(&self, at_once: bool) {
        let mut hardware = self.0.borrow_mut();
        hardware.syncs_at_once = at_once;
        hardware.sync_if_instant();
    }

    /// Starts a new incarnation on what is durable. An earlier incarnation ends, losing its
    /// unsynced writes.
    pub fn open(&self) -> Disk {
        self.crash(Writes::default());
        let hardware = self.0.borrow();
        let link = Link { disk: self.clone(), incarnation: hardware.incarnation };
        let log = MemoryLog {
            link: link.clone(),
            recovered: hardware.durable.log.clone(),
            without_sync: Vec::new(),
            issued: Ticket(0),
        };
        let table = MemoryTable {
            link,
            pairs: hardware.durable.table.clone(),
            changes: Vec::new(),
            changed_bytes: 0,
            changed_keys: ChangedKeys::default(),
            issued: Ticket(0),
            synced: Ticket(0),
            unsynced: VecDeque::new(),
            replacement: Pairs::default(),
            swap_at: None,
        };
        Disk { log: Box::new(log), table: Box::new(table) }
    }

    /// The writes that are queued but not durable.
    pub fn unsynced(&self) -> Writes {
        let hardware = self.0.borrow();
        Writes { log: hardware.log_queue.len(), table: hardware.table_queue.len() }
    }

    /// Makes up to this many of the oldest queued writes durable. Says whether there were any.
    pub fn sync(&self, writes: Writes) -> bool {
        self.0.borrow_mut().sync(writes)
    }

    /// Makes every queued write durable. Says whether there were any.
    pub fn sync_all(&self) -> bool {
        self.sync(self.unsynced())
    }

    /// Cuts the power. Of the queued writes, only the oldest `surviving` reach the disk.
    pub fn crash(&self, surviving: Writes) {
        let mut hardware = self.0.borrow_mut();
        hardware.sync(surviving);
        hardware.log_queue.clear();
        hardware.table_queue.clear();
        hardware.log_synced = Ticket(0);
        hardware.table_synced = Ticket(0);
        hardware.incarnation += 1;
    }

    /// The index of the last durable log entry; zero if there is none.
    pub fn last_synced_index(&self) -> u64 {
        self.0.borrow().durable.log.entries.last().map_or(0, |entry| entry.index)
    }

    /// The bytes of all the values that its tables have returned whole, and so a real disk would
    /// have had to read. Heads don't count.
    pub fn value_bytes_read(&self) -> u64 {
        self.0.borrow().value_bytes_read
    }

    /// A backup of what is durable now.
    pub fn image(&self) -> Image {
        self.0.borrow().durable.clone()
    }

    /// Crashes, and puts an old image in place of the disk's contents.
    pub fn restore(&self, image: Image) {
        self.crash(Writes::default());
        self.0.borrow_mut().durable = image;
    }

    /// Crashes, and empties the disk.
    pub fn wipe(&self) {
        self.restore(Image::default());
    }
}

impl Image {
    /// The log in this image.
    pub fn log(&self) -> &LogContents {
        &self.log
    }

    /// This image with the log of `other`: a disk on which only one of the two went back in time.
    pub fn with_log_of(self, other: &Image) -> Image {
        Image { log: other.log.clone(), table: self.table }
    }
}

impl Hardware {
    fn sync_if_instant(&mut self) {
        if self.syncs_at_once {
            self.sync(Writes { log: usize::MAX, table: usize::MAX });
        }
    }

    fn sync(&mut self, writes: Writes) -> bool {
        let log = writes.log.min(self.log_queue.len());
        let table = writes.table.min(self.table_queue.len());
        for write in self.log_queue.drain(..log) {
            self.durable.log.apply(write);
        }
        for write in self.table_queue.drain(..table) {
            write.apply_to(&mut self.durable.table);
        }
        self.log_synced.0 += log as u64;
        self.table_synced.0 += table as u64;
        log + table > 0
    }
}

impl TableWrite {
    fn apply_to(self, pairs: &mut Pairs) {
        match self {
            TableWrite::Replacement(replacement) => *pairs = replacement,
            TableWrite::Changes(changes) => {
                for (key, value) in changes {
                    match value {
                        Some(value) => Arc::make_mut(pairs).insert(key, value),
                        None => Arc::make_mut(pairs).remove(&key),
                    };
                }
            }
        }
    }
}

/// One incarnation's connection to the hardware.
#[derive(Clone)]
struct Link {
    disk: MemoryDisk,
    incarnation: u64,
}

impl Link {
    fn hardware(&self) -> Option<RefMut<'_, Hardware>> {
        Some(self.disk.0.borrow_mut()).filter(|hardware| hardware.incarnation == self.incarnation)
    }
}

struct MemoryLog {
    link: Link,
    recovered: LogContents,
    issued: Ticket,
    /// Writes that wait for another to be synced with. A crash loses them, as a power cut may.
    without_sync: Vec<LogWrite>,
}

impl Log for MemoryLog {
    fn recover(&mut self) -> LogContents {
        std::mem::take(&mut self.recovered)
    }

    fn write(&mut self, write: LogWrite) -> Ticket {
        let ticket = self.write_without_sync(write);
        if let Some(mut hardware) = self.link.hardware() {
            hardware.log_queue.extend(self.without_sync.drain(..));
            hardware.sync_if_instant();
        }
        ticket
    }

    fn write_without_sync(&mut self, write: LogWrite) -> Ticket {
        self.without_sync.push(write);
        self.issued.0 += 1;
        self.issued
    }

    fn synced(&self) -> Ticket {
        self.link.hardware().map_or(Ticket(0), |hardware| hardware.log_synced)
    }
}

struct MemoryTable {
    link: Link,
    pairs: Pairs,
    changes: Vec<(Bytes, Option<Bytes>)>,
    changed_bytes: usize,
    changed_keys: ChangedKeys,
    issued: Ticket,
    synced: Ticket,
    /// The size of each checkpoint that is not known to be durable.
    unsynced: VecDeque<(Ticket, usize)>,
    replacement: Pairs,
    swap_at: Option<(Ticket, Pairs)>,
}

impl MemoryTable {
    fn queue(&mut self, write: TableWrite) -> Ticket {
        if let Some(mut hardware) = self.link.hardware() {
            hardware.table_queue.push_back(write);
            hardware.sync_if_instant();
        }
        self.issued.0 += 1;
        self.unsynced.push_back((self.issued, std::mem::take(&mut self.changed_bytes)));
        self.issued
    }

    fn count_read<'a>(&self, value: &'a [u8]) -> &'a [u8] {
        self.link.disk.0.borrow_mut().value_bytes_read += value.len() as u64;
        value
    }

    fn note_change(&mut self, key: Bytes, value: Option<Bytes>) {
        self.changed_keys.note(&key, value.as_ref().map_or(0, Bytes::len));
        assert!(self.swap_at.is_none(), "the table changed while it was being replaced");
        assert!(
            (1..=crate::KEY_BYTES_MAX).contains(&key.len()),
            "a table key of {} bytes",
            key.len()
        );
        self.changed_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        self.changes.push((key, value));
    }
}

struct FrozenPairs(Pairs);

impl Lookup for FrozenPairs {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        Snapshot::get(&self.0, key)
    }
}

impl Lookup for MemoryTable {
    fn head(&self, key: &[u8]) -> Option<Head<'_>> {
        Snapshot::get(&self.pairs, key).map(Head::of)
    }

    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        Snapshot::get(&self.pairs, key).map(|value| self.count_read(value))
    }
}

impl Table for MemoryTable {
    fn freeze(&mut self) -> FrozenTable {
        Arc::new(FrozenPairs(self.pairs.clone()))
    }

    fn scan(&self, from: &[u8], visit: Visitor<'_>) {
        Snapshot::scan(&self.pairs, from, &mut |key, value| visit(key, self.count_read(value)));
    }

    fn scan_heads(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], Head<'_>) -> bool) {
        Snapshot::scan(&self.pairs, from, &mut |key, value| visit(key, Head::of(value)));
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        let (key, value) = (Bytes::copy_from_slice(key), Bytes::from(value));
        self.note_change(key.clone(), Some(value.clone()));
        Arc::make_mut(&mut self.pairs).insert(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.note_change(Bytes::copy_from_slice(key), None);
        Arc::make_mut(&mut self.pairs).remove(key);
    }

    fn checkpoint(&mut self) -> Ticket {
        let changes = std::mem::take(&mut self.changes);
        self.queue(TableWrite::Changes(changes))
    }

    fn synced(&mut self) -> Ticket {
        if let Some(hardware) = self.link.hardware() {
            self.synced = hardware.table_synced;
        }
        while self.unsynced.pop_front_if(|(ticket, _)| *ticket <= self.synced).is_some() {}
        if let Some((_, pairs)) = self.swap_at.take_if(|(ticket, _)| *ticket <= self.synced) {
            self.pairs = pairs;
        }
        self.synced
    }

    fn unsynced_bytes(&self) -> usize {
        self.changed_bytes + self.unsynced.iter().map(|(_, bytes)| bytes).sum::<usize>()
    }

    fn snapshot(&mut self) -> Box<dyn Snapshot> {
        Box::new(self.pairs.clone())
    }

    fn take_changed_keys(&mut self, keep_tracking: bool) -> Vec<(Bytes, usize)> {
        self.changed_keys.take(keep_tracking)
    }

    fn begin_replacement(&mut self) {
        self.replacement = Pairs::default();
    }

    fn extend_replacement(&mut self, changes: Vec<(Bytes, Option<Bytes>)>) {
        let replacement = Arc::make_mut(&mut self.replacement);
        for (key, value) in changes {
            match value {
                Some(value) => replacement.insert(key, value),
                None => replacement.remove(&key),
            };
        }
    }

    fn finish_replacement(&mut self) -> Ticket {
        let replacement = std::mem::take(&mut self.replacement);
        self.changes.clear();
        let ticket = self.queue(TableWrite::Replacement(replacement.clone()));
        self.swap_at = Some((ticket, replacement));
        ticket
    }
}

impl Snapshot for Pairs {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        BTreeMap::get(self, key).map(|value| &value[..])
    }

    fn read_in_background(&mut self, read: SnapshotRead) {
        read(self);
    }

    fn scan(&self, from: &[u8], visit: Visitor<'_>) {
        self.range::<[u8], _>((Bound::Included(from), Bound::Unbounded))
            .all(|(key, value)| visit(key, value));
    }
}
