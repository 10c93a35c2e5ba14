//! A copy comes with its item's changes since the holder's last one, so that the holder can answer for the past too.

use bytes::Bytes;
use huddle_base::Time;
use huddle_state::ItemKey;
use huddle_wire::CellId;
use huddle_wire::snapshot::Entry;
use huddle_wire::stamps::{Change, Left};

use super::Stamps;

/// A grant brings no further changes once they take this much. Derived: two of the largest copies.
const BYTES_MAX: usize = 2 * huddle_wire::limits::COPY_BYTES_MAX;
/// Nor more of them. Guessed: many times the writes that share one revocation.
const CHANGES_MAX: usize = 64;

impl Stamps {
    /// What to send with a copy, oldest first. The last one's item is the copy itself. A holder that had no copy
    /// needs only that one.
    pub fn changes_for_copy(&self, key: &[u8], latest: Entry, had: Option<u64>) -> Vec<Change> {
        let (recent, mut bytes) = (self.recent.read(), 0);
        let mut chain = recent.history.chain(ItemKey::new(key), latest).take(CHANGES_MAX);
        let own = chain.next().map(|it| Change { left: Left::Unknown, ..it.clone() });
        let earlier = chain.take_while(|it| {
            bytes += it.value_bytes();
            had.is_some_and(|had| had < it.index) && bytes <= BYTES_MAX
        });
        let mut changes = Vec::from_iter(own.into_iter().chain(earlier.cloned()));
        changes.reverse();
        changes
    }

    /// They are true of the owner's log, whether or not the copy is taken. That is `stored`, and dated `latest`.
    pub fn take_changes(
        &self,
        now: Time,
        (cell, key): (CellId, &[u8]),
        (latest, stored): (u64, Option<&Bytes>),
        changes: Vec<Change>,
    ) {
        if changes.is_empty() {
            return;
        }
        let (history, key) = (&mut self.recent.write().history, &Bytes::copy_from_slice(key));
        for mut change in changes {
            // A slice would keep the whole frame alive.
            change.left = match (change.left, stored) {
                (_, Some(stored)) if change.index == latest => {
                    Left::Stored(Bytes::copy_from_slice(stored))
                }
                (Left::Stored(stored), _) => Left::Stored(Bytes::copy_from_slice(&stored)),
                (other, _) => other,
            };
            history.add(now, cell, key, change);
        }
    }
}
