//! Keeps the placeholders of watches from pushing a cache's keys out.
//!
//! They can't be evicted, and last a minute whether or not anybody still watches. So beyond a share of the capacity
//! they get only room that is free anyway. Nothing here is stored, and only a leader acts on it.
//!
//! Invariant: a watch that fits is held back only by placeholders that are there, and so for at most their lives.

use huddle_base::UnixMillis;
use huddle_commands::watched_placeholder;
use huddle_store::Table;
use huddle_wire::commit::Commit;

use super::layout::{Header, ItemKey, charge_bytes};
use super::{State, distinct_keys};

/// Derived: most of the tenth that a full cache keeps free, so that watches wait only when they are about to evict.
const SHARE_DIVISOR: u64 = 12;
/// The share in even the smallest cell. Guessed: some hundreds of watches.
const SHARE_BYTES_MIN: u64 = 64 << 10;
/// Beyond their share they fill a cell only so far. Derived: less than eviction leaves, or they would take the room
/// that it makes for each write.
const FILL_PERCENT_MAX: u64 = 85;

impl State {
    #[inline]
    pub(super) fn count_watched(
        &mut self,
        key: ItemKey<'_>,
        old: Option<Header>,
        new: Option<Header>,
    ) {
        let bytes = |header: Option<Header>| {
            let watched = header.filter(|it| it.owned().is_some_and(|item| item.is_watched));
            watched.map_or(0, |it| it.charge_bytes(key.bytes))
        };
        let total = &mut self.removals.watched_bytes;
        *total = total.saturating_sub(bytes(old)) + bytes(new);
    }

    /// Whether watches would have more than their share, with so many bytes more.
    pub fn is_beyond_watches_share(&self, more_bytes: u64) -> bool {
        let share_bytes = SHARE_BYTES_MIN.max(self.totals.capacity_bytes / SHARE_DIVISOR);
        self.logged.rules.policy.is_some() && self.removals.watched_bytes + more_bytes > share_bytes
    }

    /// What the new placeholders of a share take, if it only watches and the cell evicts.
    pub fn weigh_watch(&self, table: &dyn Table, commit: &Commit) -> u64 {
        if commit.len() > commit.watched.len() || self.logged.rules.policy.is_none() {
            return 0;
        }
        let value = watched_placeholder(UnixMillis(0));
        let keys = distinct_keys(commit);
        let keys = keys.iter().map(|key| ItemKey::new(key));
        let new = keys.filter(|&it| self.slots.is_home_of(it) && Self::header(table, it).is_none());
        new.map(|key| charge_bytes(key.bytes, Some(&value))).sum()
    }

    /// Whether a share of that weight must wait until earlier placeholders have gone.
    pub fn holds_watch_back(&self, bytes: u64) -> bool {
        bytes > 0
            && self.is_beyond_watches_share(0)
            && self.totals.bytes + bytes > self.totals.capacity_bytes / 100 * FILL_PERCENT_MAX
    }
}
