//! A simulated disk: deterministic, in memory, and under a test's control.
//!
//! A [`MemoryDisk`] is the hardware, and outlives the process. [`MemoryDisk::open`] starts an
//! incarnation of that process. Writes become durable in order, and only when the test says so.
//! Whatever an earlier incarnation still writes is ignored.
//!
//! It leaves out torn and corrupt data: the real disk turns those into an empty or an old disk.

mod handles;

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;

use crate::{Disk, LogContents, LogWrite, Ticket};
use handles::{MemoryLog, MemoryTable};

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
    needs_fetches: bool,
    has_missed_cache: bool,
    is_short_of_space: bool,
    strides: u64,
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

    /// Makes the table ask for a fetch before each use, as one does that isn't in the kernel's cache.
    pub fn make_cold(&self) {
        self.0.borrow_mut().needs_fetches = true;
    }

    /// Makes [`crate::Table::is_cold`] true, though no read needs a fetch.
    pub fn miss_cache(&self) {
        self.0.borrow_mut().has_missed_cache = true;
    }

    /// Sets what [`crate::Table::is_short_of_space`] says.
    pub fn set_short_of_space(&self, is_short: bool) {
        self.0.borrow_mut().is_short_of_space = is_short;
    }

    /// Raises what [`crate::Table::strides`] says.
    pub fn make_stride(&self) {
        self.0.borrow_mut().strides += 1;
    }

    /// Starts a new incarnation on what is durable. An earlier incarnation ends, losing its
    /// unsynced writes.
    pub fn open(&self) -> Disk {
        self.crash(Writes::default());
        let hardware = self.0.borrow();
        let link = Link { disk: self.clone(), incarnation: hardware.incarnation };
        let log = MemoryLog::new(link.clone(), hardware.durable.log.clone());
        let table = MemoryTable::new(link, hardware.durable.table.clone());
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
