//! What has gone wrong on one connection, and still concerns the commands that its client had sent.
//!
//! A write that ends as unknown may be applied later. Its key is then *in doubt*: a command on it that
//! the client had already sent could overtake that write, and is refused. One that arrives later
//! may have been sent as early, so it waits until the router has fenced the write. Where that can't
//! be done, the connection is closed.
//!
//! A command that waits out its deadline makes the pipeline *late*, and so do several writes that wait in vain.
//! The rest of it then doesn't wait for the same cells again.
//!
//! A setback lasts up to a *horizon*, which is a position in the connection's input. It is *open*
//! until the connection has taken in all that had been sent. This module does no I/O.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use huddle_base::Time;
use huddle_client::{Client, Database};
use huddle_net::clock;

/// The reason in the error of a command that is refused for a doubt.
pub const IN_DOUBT: &str = "an earlier write of this pipeline may yet be applied";

/// Beyond this many keys, all are in doubt. Derived: those of the largest command.
const KEYS_MAX: usize = 1 << 16;
/// Derived: the router ends an operation a little before its deadline.
const DEADLINE_MARGIN_DIVISOR: u32 = 10;
/// An errand that fails after this long has run out of time. Measured: a cell gives up a move to a silent
/// one after 1.2 s.
const ERRAND_TIME_MAX: Duration = Duration::from_secs(1);
/// Writes may wait in vain for one part in this many of a deadline. Derived: by default, more than for one
/// silent leader, and less than for two.
const WASTED_DIVISOR: u32 = 2;
const OPEN: u64 = u64::MAX;

/// Shared with the connection's scripts, which may run on another thread.
#[derive(Debug, Default)]
pub struct Setbacks(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// The horizon of each key in doubt, by its hash. A collision only refuses one key too many.
    keys: HashMap<u64, u64>,
    hasher: RandomState,
    /// The horizon of a doubt about every key.
    all_keys: Option<u64>,
    late: Option<u64>,
    /// How long the writes that are in doubt have waited.
    wasted: Duration,
    /// Whether an errand has failed, since the pipeline became late.
    has_failed_errand: bool,
    /// The nearest horizon that isn't open.
    nearest: Option<u64>,
    has_open: bool,
    /// When a write last ended as unknown.
    unknown_at: Option<Time>,
    /// Writes that were called unknown, though the router is still at them.
    unfinished_writes: usize,
}

impl Setbacks {
    /// A write to this key has ended as unknown.
    pub fn doubt(&self, database: Database, key: &[u8]) {
        let state = &mut *self.lock();
        if state.keys.len() < KEYS_MAX {
            state.keys.insert(state.hasher.hash_one((database, key)), OPEN);
        } else {
            state.all_keys = Some(OPEN);
        }
        (state.has_open, state.unknown_at) = (true, Some(clock::now()));
    }

    /// So has a write to keys that can't be named, such as a flush.
    pub fn doubt_all(&self) {
        let state = &mut *self.lock();
        (state.all_keys, state.has_open) = (Some(OPEN), true);
        state.unknown_at = Some(clock::now());
    }

    /// A write is to be called unknown before the router has ended it. No doubt ends until the
    /// result is dropped, since there is no fence to wait for yet.
    pub fn note_unfinished_write(self: &Arc<Self>) -> UnfinishedWrite {
        self.lock().unfinished_writes += 1;
        UnfinishedWrite(self.clone())
    }

    pub fn unknown_at(&self) -> Option<Time> {
        self.lock().unknown_at
    }

    /// Makes `client` heed them.
    pub fn apply_to(&self, client: Client) -> Client {
        client.hasty(self.is_late()).after_writes(self.unknown_at())
    }

    /// Some commands have run for `took`. Says whether that made the pipeline late.
    pub fn note_time(&self, took: Duration, deadline: Duration) -> bool {
        let is_late = took >= deadline - deadline / DEADLINE_MARGIN_DIVISOR;
        if is_late {
            let state = &mut *self.lock();
            (state.late, state.has_open) = (Some(OPEN), true);
        }
        is_late
    }

    /// Some writes have ended as unknown after `took`. The router gives a silent server up well before the deadline.
    pub fn note_wasted_time(&self, took: Duration, deadline: Duration) {
        let state = &mut *self.lock();
        state.wasted += took;
        if state.wasted >= deadline / WASTED_DIVISOR {
            (state.late, state.has_open) = (Some(OPEN), true);
        }
    }

    pub fn is_late(&self) -> bool {
        self.lock().late.is_some()
    }

    /// An *errand*, which is a count of keys or a move, has failed after `took`. Errands don't only go
    /// through the router, so can't be hasty.
    pub fn note_failed_errand(&self, took: Duration, deadline: Duration) {
        if self.note_time(took, deadline.min(ERRAND_TIME_MAX)) {
            self.lock().has_failed_errand = true;
        }
    }

    pub fn has_failed_errand(&self) -> bool {
        self.lock().has_failed_errand
    }

    pub fn is_in_doubt(&self, database: Database, key: &[u8]) -> bool {
        let State { keys, hasher, all_keys, .. } = &*self.lock();
        all_keys.is_some() || keys.contains_key(&hasher.hash_one((database, key)))
    }

    pub fn has_doubts(&self) -> bool {
        let state = self.lock();
        state.all_keys.is_some() || !state.keys.is_empty()
    }

    pub fn has_open(&self) -> bool {
        self.lock().has_open
    }

    /// All that the client had sent lies before `position`.
    pub fn close(&self, position: u64) {
        let State { keys, all_keys, late, nearest, has_open, .. } = &mut *self.lock();
        keys.values_mut()
            .chain(all_keys)
            .chain(late)
            .for_each(|horizon| *horizon = position.min(*horizon));
        nearest.get_or_insert(position);
        *has_open = false;
    }

    /// Every command that begins before `position` has been answered.
    pub fn pass(&self, position: u64) {
        let State {
            keys,
            all_keys,
            late,
            has_failed_errand,
            nearest,
            unfinished_writes,
            wasted,
            ..
        } = &mut *self.lock();
        let is_due = *unfinished_writes == 0 && nearest.is_some_and(|horizon| horizon <= position);
        if is_due {
            keys.retain(|_, horizon| position < *horizon);
            keys.shrink_to_fit();
            all_keys.take_if(|horizon| *horizon <= position);
            late.take_if(|horizon| *horizon <= position);
            *has_failed_errand &= late.is_some();
            if keys.is_empty() && all_keys.is_none() {
                *wasted = Duration::ZERO;
            }
            *nearest = keys
                .values()
                .chain(&*all_keys)
                .chain(&*late)
                .copied()
                .filter(|&it| it != OPEN)
                .min();
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.lock().keys.capacity() * size_of::<(u64, u64)>()
    }

    /// Nothing is ever left half done under this lock, so poisoning can be ignored.
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// See [`Setbacks::note_unfinished_write`].
pub struct UnfinishedWrite(Arc<Setbacks>);

impl Drop for UnfinishedWrite {
    fn drop(&mut self) {
        let state = &mut *self.0.lock();
        state.unfinished_writes -= 1;
        state.unknown_at = Some(clock::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubt_outlasts_its_horizon_while_the_router_is_still_at_the_write() {
        let setbacks = Arc::new(Setbacks::default());
        let write = setbacks.note_unfinished_write();
        setbacks.doubt(Database::default(), b"k");
        setbacks.close(100);
        setbacks.pass(200);
        assert!(setbacks.has_doubts());
        drop(write);
        setbacks.pass(200);
        assert!(!setbacks.has_doubts());
    }

    #[test]
    fn two_silent_leaders_make_a_pipeline_late_and_one_in_each_of_two_does_not() {
        let setbacks = Setbacks::default();
        let wait_in_vain = || {
            setbacks.note_wasted_time(Duration::from_secs(1), Duration::from_secs(3));
            setbacks.doubt(Database::default(), b"k");
            setbacks.is_late()
        };
        assert!(!wait_in_vain());
        setbacks.close(100);
        setbacks.pass(100);
        assert_eq!([wait_in_vain(), wait_in_vain()], [false, true]);
    }

    #[test]
    fn each_doubt_lasts_to_its_own_horizon() {
        let (setbacks, database) = (Setbacks::default(), Database::default());
        let doubted = || ["a", "b", "c"].map(|key| setbacks.is_in_doubt(database, key.as_bytes()));
        setbacks.doubt(database, b"a");
        setbacks.pass(50);
        setbacks.close(100);
        setbacks.doubt(database, b"b");
        setbacks.close(200);
        setbacks.pass(99);
        assert_eq!(doubted(), [true, true, false]);
        setbacks.pass(100);
        assert_eq!(doubted(), [false, true, false]);
        setbacks.doubt_all();
        setbacks.pass(250);
        setbacks.close(300);
        assert_eq!(doubted(), [true; 3]);
        setbacks.pass(300);
        assert!(!setbacks.has_doubts());
    }
}
