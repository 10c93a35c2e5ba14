//! The real table: recent changes in memory, over a file that a background thread updates.
//!
//! Changes gather in a [`Layer`]. A checkpoint seals it and hands it to the writer, which commits
//! it in one synced transaction. A layer is dropped only once the reader's view of the file holds
//! it, so the layers over the view are always the whole table.
//!
//! | module | what it does |
//! |---|---|
//! | `format` | what is stored in LMDB: small values, packs of other values, and locators |
//! | `file`, `inspect`, `lmdb_format` | open the file, after checking its trees |
//! | `opening_pass` | then locate its packed values, and check them |
//! | `mending`, `correcting` | rid a salvaged copy of its damaged packs, and of bad bytes in small pairs |
//! | `writer`, `commit`, `packs` | write it, and reclaim the holes in packs |
//! | `sweep`, `deferred`, `replay` | put off changes to the tree, so that many share each rewrite of a leaf |
//! | `pages`, `tree`, `view`, `pack_finder` | read one commit through a memory map: bytes, nodes, checked pairs |
//! | `page_checksums` | what each page of that commit's tree must hold |
//! | `key_filter` | which keys it surely lacks |
//! | `lending`, `location_cache`, `place_table` | read a batch into one buffer, mostly without the tree |
//! | `grouping`, `sightings`, `advice` | learn from those batches, and from peers, which values to pack together |
//! | `residency` | tell whether a batch would wait for the disk |
//! | `pacing` | keep other reads from holding up those of clients |
//! | `frozen` | the table at one instant, for other threads |
//! | `snapshot` | the same, for a peer that is catching up |
//! | `space` | whether the disk has the room to let it grow |
//! | `layer` | changes that the file does not hold yet |
//! | `freeing` | a thread that frees large layers |

mod advice;
mod commit;
mod correcting;
mod deferred;
mod file;
mod format;
mod freeing;
mod frozen;
mod grouping;
mod inspect;
mod key_filter;
mod layer;
mod lending;
mod lmdb_format;
mod location_cache;
mod mending;
mod opening_pass;
mod pacing;
mod pack_finder;
mod packs;
mod page_checksums;
mod pages;
mod place_table;
mod replay;
mod residency;
mod sightings;
mod snapshot;
mod space;
mod sweep;
mod tree;
mod view;
mod writer;

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use huddle_wire::replica::Packed;
use xxhash_rust::xxh3::xxh3_64;

use self::file::TableFile;
use self::frozen::{Frozen, OpenChanges};
pub use self::inspect::check_table_file;
use self::layer::Layer;
use self::lending::{Changed, Lender, Shared};
pub(crate) use self::mending::mend;
use self::snapshot::FileSnapshot;
use self::space::{DiskSpace, Space};
use self::view::View;
use self::writer::{Done, Extension, Job, REPACKED_BYTES_MIN, Writer};
use crate::changed_keys::ChangedKeys;
use crate::context::{Commits, Context};
use crate::manifest::Manifest;
use crate::worker::Worker;
use crate::{
    DiskError, Fetch, FrozenTable, Group, Head, KEY_BYTES_MAX, LazyKeys, Lookup, Snapshot, Table,
    Taker, Ticket, Visitor,
};

/// Groups wait this long for others to share their syncs, if no checkpoint is coming. Guessed.
const REPACK_WAIT: Duration = Duration::from_secs(1);
/// Derived in journal/cold-cells.md: a full cell is then packed within an hour.
const COLD_PAUSE_SHORTENING: u32 = 4;
/// Derived: the advice that waits can then name two thirds of a table of 2 KB values.
const FILE_BYTES_PER_ADVICE_BYTE: usize = 64;
/// Guessed: a starved processor takes so many steps in a second, and a failing disk doesn't.
const STEPS_PER_STRIDE: u64 = 4096;

pub(crate) struct FileTable {
    changes_hash: u64,
    shared: Arc<Shared>,
    view: View,
    /// Oldest first, each with the ticket that will make it durable or obsolete.
    sealed: VecDeque<(Ticket, Arc<Layer>)>,
    open: Layer,
    /// The same changes for other threads, if the table has ever been frozen.
    open_changes: Option<OpenChanges>,
    /// Those of the sealed layers. Freed at once, they would be left to whoever drops a frozen table.
    sealed_changes: Vec<OpenChanges>,
    /// The last freeze, until something changes.
    frozen: Option<FrozenTable>,
    repacking: Repacking,
    disk_space: Cell<Option<DiskSpace>>,
    /// Bytes of a replacement that the writer has yet to store.
    replacement_bytes: usize,
    changed_keys: ChangedKeys,
    issued: Ticket,
    synced: Ticket,
    done: mpsc::Receiver<Done>,
    worker: Worker<Job>,
}

/// Commits that only pack groups. Most groups are packed as part of a checkpoint instead.
#[derive(Clone, Copy)]
enum Repacking {
    Idle,
    GroupsWait {
        since: Instant,
    },
    Running {
        since: Instant,
    },
    /// For as long as the last one took, so that they take half of the writer's time at most. A cold table
    /// pauses less, since its scattered reads cost far more than packing them.
    Paused {
        until: Instant,
    },
}

impl FileTable {
    fn space(&self) -> Option<Space> {
        let Context { lock, map_bytes, .. } = &*self.shared.context;
        let map_bytes = map_bytes.load(std::sync::atomic::Ordering::Relaxed);
        let disk =
            self.disk_space.get().filter(DiskSpace::is_fresh).or_else(|| DiskSpace::measure(lock));
        self.disk_space.set(disk);
        Some(Space::new(disk?, &self.view.pages.meta, self.unsynced_bytes(), map_bytes))
    }

    pub fn create(context: Arc<Context>, manifest: Manifest) -> Result<Self, DiskError> {
        let file = TableFile::create(&context, manifest)?;
        Self::start(context, file)
    }

    pub fn open(context: Arc<Context>, manifest: Manifest) -> Result<(Self, Commits), DiskError> {
        let (file, commits) = TableFile::open(&context, manifest)?;
        context.table_commits.store(commits.table, Ordering::Release);
        Ok((Self::start(context, file)?, commits))
    }

    fn start(context: Arc<Context>, file: TableFile) -> Result<Self, DiskError> {
        let view = file.view();
        let (sender, done) = mpsc::channel();
        let (grouping, advice, residency) = Default::default();
        let shared = Arc::new(Shared { context: context.clone(), grouping, advice, residency });
        let mut writer = Writer::new(shared.clone(), file, sender);
        Ok(Self {
            worker: Worker::start("table", context, move |jobs| writer.work(jobs))?,
            changes_hash: 0,
            shared,
            view,
            sealed: VecDeque::new(),
            open: Layer::default(),
            open_changes: None,
            sealed_changes: Vec::new(),
            frozen: None,
            repacking: Repacking::Idle,
            disk_space: Cell::default(),
            replacement_bytes: 0,
            changed_keys: ChangedKeys::default(),
            issued: Ticket(0),
            synced: Ticket(0),
            done,
        })
    }

    /// Newest first.
    fn layers(&self) -> impl Iterator<Item = &Layer> {
        std::iter::once(&self.open).chain(self.sealed.iter().rev().map(|(_, layer)| &**layer))
    }

    fn changed(&self, key: &[u8], key_hash: u64) -> Changed<'_> {
        self.layers().find_map(|layer| layer.get(key, key_hash))
    }

    fn lender<'a>(&'a self) -> Lender<'a, impl Fn(&[u8], u64) -> Changed<'a>> {
        let changes = |key: &[u8], key_hash| self.changed(key, key_hash);
        Lender { shared: &self.shared, view: &self.view, changes }
    }

    fn change(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        assert!((1..=KEY_BYTES_MAX).contains(&key.len()), "a table key of {} bytes", key.len());
        self.changed_keys.note(key, value.as_ref().map_or(0, Vec::len));
        let (key, value) = (Bytes::copy_from_slice(key), value.map(Bytes::from));
        self.frozen = None;
        if let Some(open_changes) = &mut self.open_changes {
            open_changes.insert(key.clone(), value.clone());
        }
        self.open.set(key, value);
    }

    fn seal(&mut self) {
        if self.open.bytes() > 0 {
            let layer = Arc::new(self.open.take());
            self.sealed.push_back((Ticket(self.issued.0 + 1), layer));
            self.frozen = None;
            if let Some(changes) = &mut self.open_changes {
                self.sealed_changes.push(std::mem::replace(changes, OpenChanges::new()));
            }
        }
    }

    fn next_ticket(&mut self) -> Ticket {
        self.seal();
        self.issued.0 += 1;
        self.issued
    }

    fn frozen_with(&self, open: OpenChanges) -> Frozen {
        let sealed = self.sealed.iter().rev().map(|(_, layer)| layer.clone()).collect();
        Frozen { shared: self.shared.clone(), view: self.view.clone(), sealed, open }
    }

    fn repack_if_due(&mut self) {
        let waiting_bytes = self.shared.waiting_bytes();
        let is_checkpoint_coming = self.open.bytes() > 0 || self.synced < self.issued;
        self.repacking = match self.repacking {
            Repacking::Idle if waiting_bytes > 0 => Repacking::GroupsWait { since: Instant::now() },
            Repacking::GroupsWait { .. } if waiting_bytes == 0 => Repacking::Idle,
            Repacking::GroupsWait { since }
                if waiting_bytes >= REPACKED_BYTES_MIN
                    || !is_checkpoint_coming && since.elapsed() >= REPACK_WAIT =>
            {
                self.worker.send(Job::Repack);
                Repacking::Running { since: Instant::now() }
            }
            Repacking::Paused { until } if Instant::now() >= until => Repacking::Idle,
            unchanged => unchanged,
        };
    }
}

impl Lookup for FileTable {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.lender().get(key)
    }

    fn head(&self, key: &[u8]) -> Option<Head> {
        self.lender().head(key)
    }

    fn show(&self, keys: &[&[u8]], bytes_max: usize, take: Taker<'_>) {
        self.lender().show(keys, bytes_max, take);
    }

    fn missing(&self, keys: LazyKeys<'_>, bytes_max: usize) -> Option<Fetch> {
        self.lender().missing(keys, bytes_max)
    }
}

impl Table for FileTable {
    fn freeze(&mut self) -> FrozenTable {
        if let Some(frozen) = &self.frozen {
            return frozen.clone();
        }
        let open = self.open_changes.get_or_insert_with(|| {
            let mut all = OpenChanges::new();
            self.open.changes().for_each(|(key, value)| all.insert(key.clone(), value.clone()));
            all
        });
        let open = open.clone();
        self.frozen.insert(Arc::new(self.frozen_with(open))).clone()
    }

    fn scan_heads(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], Head) -> bool) {
        self.shared.context.or_stop(layer::scan_heads(self.layers(), &self.view, from, visit));
    }

    fn scan(&self, from: &[u8], visit: Visitor<'_>) {
        self.shared.context.or_stop(layer::scan(self.layers(), &self.view, from, visit));
    }

    fn take_changes_hash(&mut self) -> u64 {
        std::mem::take(&mut self.changes_hash)
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        crate::hash_change(&mut self.changes_hash, key, Some(&value));
        self.change(key, Some(value));
    }

    fn delete(&mut self, key: &[u8]) {
        crate::hash_change(&mut self.changes_hash, key, None);
        self.change(key, None);
    }

    fn checkpoint(&mut self) -> Ticket {
        let ticket = self.next_ticket();
        let layers =
            self.sealed.iter().filter(|(due, _)| *due == ticket).map(|(_, layer)| layer.clone());
        self.worker.send(Job::Checkpoint(ticket, layers.collect()));
        ticket
    }

    fn synced(&mut self) -> Ticket {
        for done in self.done.try_iter() {
            self.frozen = None;
            match done {
                Done::Stored { replacement_bytes } => self.replacement_bytes -= replacement_bytes,
                Done::Reached(ticket, view) => (self.synced, self.view) = (ticket, view),
                Done::Repacked(view) => {
                    self.view = view;
                    if let Repacking::Running { since } = self.repacking {
                        let shortening = if self.is_cold() { COLD_PAUSE_SHORTENING } else { 1 };
                        let until = Instant::now() + since.elapsed() / shortening;
                        self.repacking = Repacking::Paused { until };
                    }
                }
            }
        }
        while self.sealed.pop_front_if(|(due, _)| *due <= self.synced).is_some() {
            if !self.sealed_changes.is_empty() {
                self.open.freeing.free(std::mem::take(&mut self.sealed_changes));
            }
        }
        self.repack_if_due();
        self.synced
    }

    fn unsynced_bytes(&self) -> usize {
        self.replacement_bytes + self.layers().map(Layer::bytes).sum::<usize>()
    }

    fn strides(&self) -> u64 {
        self.shared.context.table_steps.load(Ordering::Relaxed) / STEPS_PER_STRIDE
    }

    fn is_short_of_space(&self) -> bool {
        self.space().is_some_and(Space::is_short)
    }

    fn disk_use(&self) -> Option<crate::DiskUse> {
        self.space().map(Space::disk_use)
    }

    fn has_space_to_spare(&self) -> bool {
        self.space().is_none_or(Space::has_spare)
    }

    fn finish_checking(&self) -> bool {
        self.shared.context.is_check_awaited.store(true, Ordering::Relaxed);
        !self.shared.context.has_unchecked_packs.load(Ordering::Acquire)
    }

    fn is_cold(&self) -> bool {
        self.shared.residency.is_cold()
    }

    fn poll_packing_advice(&mut self) -> Option<Group> {
        self.shared.advice.for_peers.pop()
    }

    fn take_packing_advice(&mut self, group: Group) {
        let keys = group.iter().filter(|key| (1..=KEY_BYTES_MAX).contains(&key.len()));
        let file_bytes = self.view.pages.meta.last_page as usize * self.view.pages.meta.page_bytes;
        self.shared.advice.heard.push(keys.collect(), file_bytes / FILE_BYTES_PER_ADVICE_BYTE);
    }

    fn file_offset(&self, key: &[u8]) -> Option<u64> {
        let place = self.shared.context.or_stop(self.view.locate(key, xxh3_64(key)))?.in_file()?;
        Some(place.frame.start)
    }

    fn snapshot(&mut self) -> Box<dyn Snapshot> {
        self.seal();
        let layers = self.sealed.iter().rev().map(|(_, layer)| layer.clone()).collect();
        Box::new(FileSnapshot::new(self.shared.context.clone(), self.view.clone(), layers))
    }

    fn take_changed_keys(&mut self, keep_tracking: bool) -> Vec<(Bytes, usize)> {
        self.changed_keys.take(keep_tracking)
    }

    fn begin_replacement(&mut self) {
        self.worker.send(Job::BeginReplacement);
    }

    fn extend_replacement(&mut self, changes: Vec<(Bytes, Option<Bytes>)>) {
        self.extend_replacement_with(Vec::new(), changes);
    }

    fn extend_replacement_with(
        &mut self,
        packed: Vec<Packed>,
        changes: Vec<(Bytes, Option<Bytes>)>,
    ) {
        let extension = Extension { packed, changes };
        self.replacement_bytes += extension.bytes();
        self.worker.send(Job::ExtendReplacement(extension));
    }

    fn finish_replacement(&mut self) -> Ticket {
        let ticket = self.next_ticket();
        self.worker.send(Job::FinishReplacement(ticket));
        ticket
    }
}
