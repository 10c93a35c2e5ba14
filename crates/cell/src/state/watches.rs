//! Keeps the placeholders of watches from pushing a cache's keys out.
//!
//! They can't be evicted, and last a minute whether or not anybody still watches. So beyond a share of the capacity
//! they get only room that is free anyway. Nothing here is stored, and only a leader acts on it.
//!
//! Invariant: a watch is held back only by placeholders that are there, and so for at most their lives.

use huddle_store::Table;
use huddle_wire::commit::Commit;

use super::State;
use super::layout::{Header, ItemKey};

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

    /// Whether a share that only watches must wait until earlier placeholders have gone.
    pub fn holds_watch_back(&self, table: &dyn Table, commit: &Commit) -> bool {
        let capacity_bytes = self.totals.capacity_bytes;
        let is_new = |key| self.slots.is_home_of(key) && Self::header(table, key).is_none();
        commit.len() == commit.watched.len()
            && self.logged.rules.policy.is_some()
            && self.removals.watched_bytes > SHARE_BYTES_MIN.max(capacity_bytes / SHARE_DIVISOR)
            && self.totals.bytes + commit.size_bytes() as u64
                > capacity_bytes / 100 * FILL_PERCENT_MAX
            && commit.watched.iter().map(|key| ItemKey::new(key)).any(is_new)
    }
}
