//! What a table and its peers tell each other of packing.
//!
//! Where a set is read at one replica, only that one learns to pack it. Its peers must pack it too, or its death would
//! send its reads to cold, scattered values. So a table lists each group that it packs. Any advice may be lost, and a
//! rebuilt peer has heard none, so the table also lists a few reads that found their values together: *reminders*.
//!
//! A table that is advised packs only the values that it finds scattered, and doesn't pass the advice on. Its own groups
//! come first, since they relieve its disk at once, so advice may wait until all of those are packed.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use crate::Group;

/// A queue may always hold this much. Guessed: many commits' advice.
const QUEUE_BYTES_MIN: usize = 4 << 20;

/// Reminders name as many bytes in this time as the table's packs have. Guessed.
const REMINDING_ROUND: Duration = Duration::from_secs(3600);

pub(super) struct Advice {
    pub heard: Groups,
    pub for_peers: Groups,
    opened_at: Instant,
    /// In microseconds since then.
    next_reminder: AtomicU64,
}

/// A bounded queue.
#[derive(Default)]
pub(super) struct Groups {
    waiting: Mutex<VecDeque<Group>>,
    keys: AtomicUsize,
    bytes: AtomicUsize,
}

impl Default for Advice {
    fn default() -> Self {
        let (heard, for_peers, next_reminder) = Default::default();
        Self { heard, for_peers, opened_at: Instant::now(), next_reminder }
    }
}

impl Advice {
    /// Takes note of a read that found values together, of a `share` of the table's packs.
    pub fn remind_if_due(&self, keys: &[&[u8]], share: impl FnOnce() -> f64) {
        let now = self.opened_at.elapsed().as_micros() as u64;
        if now >= self.next_reminder.load(Ordering::Relaxed) {
            let wait = REMINDING_ROUND.mul_f64(share().min(1.0));
            self.next_reminder.store(now + wait.as_micros() as u64, Ordering::Relaxed);
            self.for_peers.push(keys.iter().collect(), 0);
        }
    }
}

impl Groups {
    /// How many keys they have.
    pub fn keys(&self) -> usize {
        self.keys.load(Ordering::Relaxed)
    }

    /// Drops the group if they take `bytes_max` already.
    pub fn push(&self, group: Group, bytes_max: usize) {
        let mut waiting = self.waiting.lock().expect("nothing panics under this lock");
        if !group.is_empty() && self.bytes.load(Ordering::Relaxed) < bytes_max.max(QUEUE_BYTES_MIN)
        {
            self.keys.fetch_add(group.len(), Ordering::Relaxed);
            self.bytes.fetch_add(memory_bytes(&group), Ordering::Relaxed);
            waiting.push_back(group);
        }
    }

    /// It takes no lock if there is none.
    pub fn pop(&self) -> Option<Group> {
        let waiting = (self.keys() > 0).then(|| self.waiting.lock())?;
        let mut waiting = waiting.expect("nothing panics under this lock");
        let group = waiting.pop_front()?;
        self.keys.fetch_sub(group.len(), Ordering::Relaxed);
        self.bytes.fetch_sub(memory_bytes(&group), Ordering::Relaxed);
        Some(group)
    }
}

fn memory_bytes(group: &Group) -> usize {
    size_of::<Group>() + group.joined().len() + size_of::<u32>() * group.len()
}
