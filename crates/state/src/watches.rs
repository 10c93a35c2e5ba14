//! Whether a watched key that was absent has stayed so. Nothing is stored for the watch.
//!
//! Such a key's version is an entry at which it was absent. Every later change has a later date: in its record if it
//! has one, and otherwise among the [`Changes`](crate::Changes). Replicas may differ on those, so the leader judges,
//! and puts its verdict in the entry.
//!
//! Invariant: a key is taken to have stayed absent only if it has.

use huddle_store::Table;
use huddle_wire::commit::Version;
use serde::{Deserialize, Serialize};

use super::State;
use super::layout::ItemKey;

/// What a leader has found of the keys that a share expects to have stayed absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Absences {
    /// The entry is of format 9 or earlier. It goes by the versions of placeholders, and stores one for each watch.
    #[default]
    OldPlaceholders,
    /// None has changed before this entry.
    Unbroken,
    /// One may have.
    Broken,
}

impl State {
    /// Whether the key has surely been absent from the version `since` up to the last entry that was applied.
    pub fn is_absent_since(&self, table: &dyn Table, name: &[u8], since: Version) -> bool {
        let key = ItemKey::new(name);
        let changed_at = match Self::header(table, key) {
            Some(header) => header.owned().filter(|it| !it.exists).map(|it| it.version),
            None if self.slots.is_home_of(key) => {
                Some(self.changes.read().unrecorded.date_of(key.hash, u64::MAX))
            }
            None => None,
        };
        since == self.versions().of(since.entry(), false)
            && changed_at.is_some_and(|it| it <= since.entry())
    }
}
