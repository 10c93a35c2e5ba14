//! Keeps the thread that applies the log from waiting for the disk.
//!
//! When an entry reaches the log, the table says whether the records that it changes are in memory.
//! If not, the shell fetches them on another thread, mostly while the entry is still being synced,
//! and the entry isn't applied before that has ended. This changes no result, only who waits.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use huddle_store::{Fetch, Table};

use crate::state::{Command, missing_records};

/// Guessed. Entries beyond these are applied without a fetch.
const FETCHES_MAX: usize = 256;
/// Derived: applying one entry reads about this much at most.
const ENTRY_BYTES_MAX: usize = huddle_wire::limits::REPLY_BYTES_MAX;

#[derive(Default)]
pub(crate) struct Fetching {
    /// Each entry that waits, and a token that lives until its fetch has ended.
    waiting: VecDeque<(u64, Weak<()>)>,
    unstarted: VecDeque<Fetch>,
}

impl Fetching {
    pub fn prepare(&mut self, table: &dyn Table, index: u64, command: &Command) {
        if self.waiting.len() >= FETCHES_MAX {
            return;
        }
        if let Some(fetch) = missing_records(table, command.keys().into_iter(), ENTRY_BYTES_MAX) {
            let token = Arc::new(());
            self.waiting.push_back((index, Arc::downgrade(&token)));
            self.unstarted.push_back(Fetch::new(move || {
                fetch.run();
                drop(token);
            }));
        }
    }

    pub fn poll_fetch(&mut self) -> Option<Fetch> {
        self.unstarted.pop_front()
    }

    /// The last entry that may be applied as far as the disk goes.
    pub fn apply_limit(&mut self) -> u64 {
        self.waiting.retain(|(_, token)| token.strong_count() > 0);
        self.waiting.iter().map(|(index, _)| index - 1).min().unwrap_or(u64::MAX)
    }
}
