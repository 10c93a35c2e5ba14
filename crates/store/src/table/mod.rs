//! The real table: recent changes in memory, over a file that a background thread updates.
//!
//! Changes gather in a [`Layer`]. A checkpoint seals it and hands it to the writer, which commits
//! it in one synced transaction. A layer is dropped only once the reader's view of the file holds
//! it, so the layers over the view are always the whole table.
//!
//! Reads borrow from the file's memory map. One that misses the kernel's cache waits for the disk.

mod commit;
mod file;
mod format;
mod inspect;
mod layer;
mod lending;
mod packs;
mod pages;
mod tree;
mod view;
mod writer;

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use self::file::TableFile;
use self::layer::{Layer, Remains};
use self::view::View;
use self::writer::{Done, Job, Writer};
use crate::context::{Commits, Context};
use crate::manifest::Manifest;
use crate::worker::Worker;
use crate::{DiskError, Head, KEY_BYTES_MAX, Snapshot, Table, Ticket, Visitor};

/// For one key. Thousands may be asked for at once, and not all be read.
const PREFETCH_BYTES_MAX: usize = 32 << 10;

pub(crate) struct FileTable {
    context: Arc<Context>,
    view: View,
    /// Oldest first, each with the ticket that will make it durable or obsolete.
    sealed: VecDeque<(Ticket, Arc<Layer>)>,
    open: Layer,
    /// What is left of the last layer that was dropped.
    remains: Option<Remains>,
    /// Bytes of a replacement that the writer has yet to store.
    replacement_bytes: usize,
    issued: Ticket,
    synced: Ticket,
    done: mpsc::Receiver<Done>,
    worker: Worker<Job>,
}

struct FileSnapshot {
    context: Arc<Context>,
    view: View,
    layers: Vec<Arc<Layer>>,
}

impl FileTable {
    pub fn create(context: Arc<Context>, manifest: Manifest) -> Result<Self, DiskError> {
        let file = TableFile::create(&context, manifest)?;
        Self::start(context, file)
    }

    pub fn open(context: Arc<Context>, manifest: Manifest) -> Result<(Self, Commits), DiskError> {
        let (file, commits) = TableFile::open(&context, manifest)?;
        context.table_commits.store(commits.table, std::sync::atomic::Ordering::Release);
        Ok((Self::start(context, file)?, commits))
    }

    fn start(context: Arc<Context>, file: TableFile) -> Result<Self, DiskError> {
        let view = file.view()?;
        let (sender, done) = mpsc::channel();
        let mut writer = Writer::new(context.clone(), file, sender);
        Ok(Self {
            worker: Worker::start("table", context.clone(), move |jobs| writer.work(jobs))?,
            context,
            view,
            sealed: VecDeque::new(),
            open: Layer::default(),
            remains: None,
            replacement_bytes: 0,
            issued: Ticket(0),
            synced: Ticket(0),
            done,
        })
    }

    /// Newest first.
    fn layers(&self) -> impl Iterator<Item = &Layer> {
        std::iter::once(&self.open).chain(self.sealed.iter().rev().map(|(_, layer)| &**layer))
    }

    /// What the layers have done to a key, if anything.
    fn changed(&self, key: &[u8], key_hash: u64) -> Option<Option<&Bytes>> {
        self.layers().find_map(|layer| layer.get(key, key_hash))
    }

    fn change(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        assert!((1..=KEY_BYTES_MAX).contains(&key.len()), "a table key of {} bytes", key.len());
        self.open.set(key, xxh3_64(key), value.map(Bytes::from));
    }

    fn seal(&mut self) {
        if self.open.bytes() > 0 {
            self.sealed
                .push_back((Ticket(self.issued.0 + 1), Arc::new(std::mem::take(&mut self.open))));
        }
    }

    fn next_ticket(&mut self) -> Ticket {
        self.seal();
        self.issued.0 += 1;
        self.issued
    }
}

impl Table for FileTable {
    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let key_hash = xxh3_64(key);
        match self.changed(key, key_hash) {
            Some(value) => value.map(|value| &value[..]),
            None => self.context.or_stop(self.view.get(key, key_hash)),
        }
    }

    fn lend(&self, keys: &[&[u8]], bytes_max: usize) -> Vec<Option<Bytes>> {
        self.context.or_stop(self.lend_overlapped(keys, bytes_max))
    }

    fn prefetch(&self, key: &[u8]) {
        if let Some(place) = self.context.or_stop(self.view.locate(key, xxh3_64(key))) {
            let bytes = place.frame.bytes().min(PREFETCH_BYTES_MAX);
            if place.stays {
                self.view.pages.read_ahead(pages::Span::at(place.frame.start, bytes));
            }
        }
    }

    fn head(&self, key: &[u8]) -> Option<Head<'_>> {
        let key_hash = xxh3_64(key);
        match self.changed(key, key_hash) {
            Some(value) => value.map(|value| Head::of(value)),
            None => self.context.or_stop(self.view.head(key, key_hash)),
        }
    }

    fn scan_heads(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], Head<'_>) -> bool) {
        self.context.or_stop(layer::scan_heads(self.layers(), &self.view, from, visit));
    }

    fn scan(&self, from: &[u8], visit: Visitor<'_>) {
        self.context.or_stop(layer::scan(self.layers(), &self.view, from, visit));
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        self.change(key, Some(value));
    }

    fn delete(&mut self, key: &[u8]) {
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
            match done {
                Done::Stored { replacement_bytes } => self.replacement_bytes -= replacement_bytes,
                Done::Reached(ticket, view) => (self.synced, self.view) = (ticket, view),
            }
        }
        while let Some((_, layer)) = self.sealed.pop_front_if(|(due, _)| *due <= self.synced) {
            self.remains = Arc::into_inner(layer).map(Layer::into_remains);
        }
        self.remains.take_if(|remains| !remains.free_some());
        self.synced
    }

    fn unsynced_bytes(&self) -> usize {
        self.replacement_bytes + self.layers().map(Layer::bytes).sum::<usize>()
    }

    fn snapshot(&mut self) -> Box<dyn Snapshot> {
        self.seal();
        let layers = self.sealed.iter().rev().map(|(_, layer)| layer.clone()).collect();
        Box::new(FileSnapshot { context: self.context.clone(), view: self.view.clone(), layers })
    }

    fn begin_replacement(&mut self) {
        self.worker.send(Job::BeginReplacement);
    }

    fn extend_replacement(&mut self, pairs: Vec<(Bytes, Bytes)>) {
        self.replacement_bytes += writer::pair_bytes(&pairs);
        self.worker.send(Job::ExtendReplacement(pairs));
    }

    fn finish_replacement(&mut self) -> Ticket {
        let ticket = self.next_ticket();
        self.worker.send(Job::FinishReplacement(ticket));
        ticket
    }
}

impl Snapshot for FileSnapshot {
    fn scan(&self, from: &[u8], visit: Visitor<'_>) {
        self.context.or_stop(layer::scan(
            self.layers.iter().map(|layer| &**layer),
            &self.view,
            from,
            visit,
        ));
    }

    fn prefetch(&self, from: &[u8], bytes: usize) {
        self.context.or_stop(self.view.entries_from(from).and_then(|it| it.prefetch(bytes)));
    }
}
