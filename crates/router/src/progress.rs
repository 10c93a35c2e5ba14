//! How far each cell's log is known to have been applied, by any of a process's routers.
//!
//! Replies, copies and feeds all tell of it. A query takes a [`Heard`] before it asks anybody, and so
//! knows of each answer that is dated no later that it existed by then.
//!
//! Invariant: a number here is of an entry that had been applied when it was stored. Logs are cut only
//! by a recovery, after which routers begin again.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, RwLock};

use huddle_wire::snapshot::Entry;

const POISONED: &str = "nothing panics under it";

/// Indexed by cell.
#[derive(Default)]
pub(crate) struct Progress(RwLock<Vec<AtomicU64>>);

/// What had been heard at one moment.
#[derive(Clone, Debug, Default)]
pub(crate) struct Heard(Arc<[u64]>);

impl Progress {
    pub fn note(&self, Entry { cell, index }: Entry) {
        let cell = usize::from(cell.0);
        if let Some(known) = self.0.read().expect(POISONED).get(cell) {
            if known.load(SeqCst) < index {
                known.fetch_max(index, SeqCst);
            }
            return;
        }
        let mut all = self.0.write().expect(POISONED);
        let cells = all.len().max(cell + 1);
        all.resize_with(cells, AtomicU64::default);
        all[cell].fetch_max(index, SeqCst);
    }

    pub fn heard(&self) -> Heard {
        Heard(self.0.read().expect(POISONED).iter().map(|known| known.load(SeqCst)).collect())
    }
}

impl Heard {
    /// Indexed by cell.
    pub fn indexes(&self) -> &[u64] {
        &self.0
    }

    #[inline]
    pub fn includes(&self, Entry { cell, index }: Entry) -> bool {
        index <= self.0.get(usize::from(cell.0)).copied().unwrap_or(0)
    }
}
