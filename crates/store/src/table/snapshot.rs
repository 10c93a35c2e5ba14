//! A frozen view of the real table, and the thread that reads it for a peer that is being rebuilt.
//!
//! After each read the thread pauses for as long as that read took. So it uses at most half of one core. The disk
//! reads the next packs while these are sent, and so has at most one page of them in its queue.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use huddle_wire::replica::Packed;
use xxhash_rust::xxh3::xxh3_64;

use super::layer::{self, Layer};
use super::pack_finder::{ask_for_packs, last_pack, read_packs};
use super::view::View;
use crate::context::Context;
use crate::worker::Worker;
use crate::{CopyVisitor, Snapshot, SnapshotRead, Visitor};

/// The longest such pause. Derived: with a read as long, it is within the 100 ms after which a peer
/// asks again.
const PAUSE_MAX: Duration = Duration::from_millis(40);

pub(super) struct FileSnapshot {
    context: Arc<Context>,
    view: View,
    /// Newest first.
    layers: Vec<Arc<Layer>>,
    /// Started by the first read in the background.
    worker: Option<Worker<SnapshotRead>>,
}

impl FileSnapshot {
    pub fn new(context: Arc<Context>, view: View, layers: Vec<Arc<Layer>>) -> Self {
        Self { context, view, layers, worker: None }
    }

    fn start_worker(&self) -> Worker<SnapshotRead> {
        let snapshot = Self::new(self.context.clone(), self.view.clone(), self.layers.clone());
        let mut paused_until = Instant::now();
        let work = move |reads: Vec<SnapshotRead>| {
            for read in reads {
                std::thread::sleep(paused_until.saturating_duration_since(Instant::now()));
                let began = Instant::now();
                read(&snapshot);
                paused_until = Instant::now() + began.elapsed().min(PAUSE_MAX);
                (snapshot.context.options.on_progress)();
            }
            Ok(())
        };
        self.context.or_stop(Worker::start("snapshot", self.context.clone(), work))
    }
}

impl Snapshot for FileSnapshot {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let key_hash = xxh3_64(key);
        match self.layers.iter().find_map(|layer| layer.get(key, key_hash)) {
            Some(value) => value.cloned(),
            None => self.context.or_stop(self.view.get(key, key_hash)),
        }
    }

    fn scan(&self, from: &[u8], visit: Visitor<'_>) {
        let layers = self.layers.iter().map(|layer| &**layer);
        self.context.or_stop(layer::scan(layers, &self.view, from, visit));
    }

    fn last_pack(&self) -> u64 {
        self.context.or_stop(last_pack(&self.view))
    }

    fn packs(&self, numbers: RangeInclusive<u64>, bytes: usize) -> (Vec<Packed>, Option<u64>) {
        let (packs, next) = self.context.or_stop(read_packs(&self.view, numbers.clone(), bytes));
        if let Some(next) = next {
            self.context.or_stop(ask_for_packs(&self.view, next..=*numbers.end(), bytes));
        }
        (packs, next)
    }

    fn scan_for_copy(&self, from: &[u8], last_pack: u64, bytes: usize, visit: CopyVisitor<'_>) {
        let (layers, view) = (self.layers.iter().map(|layer| &**layer), &self.view);
        self.context.or_stop(view.entries_from(from).and_then(|it| it.prefetch(last_pack, bytes)));
        self.context.or_stop(layer::scan_for_copy(layers, view, (from, last_pack), visit));
    }

    fn read_in_background(&mut self, read: SnapshotRead) {
        let worker = self.worker.take().unwrap_or_else(|| self.start_worker());
        self.worker.insert(worker).send(read);
    }
}
