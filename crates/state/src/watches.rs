//! Whether a watched key that was absent has stayed so. Nothing is stored for a client's watch.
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
    /// It goes by the versions of placeholders, and stores one for each watch. So do a restore's watches, and all
    /// entries of format 9 or earlier.
    #[default]
    Placeholders,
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

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use huddle_base::UnixMillis;
    use huddle_store::memory_disk::MemoryDisk;
    use huddle_wire::commit::Commit;
    use huddle_wire::commit::shares::{CommitId, Outcome, Share};
    use huddle_wire::{CellId, Slot, SlotRange};

    use super::*;
    use crate::model::appending;
    use crate::{Applied, Capacity, Command, CommitCommand, Notice};

    #[test]
    fn an_entry_of_format_9_still_stores_a_placeholder_and_goes_by_its_version() {
        let table = &mut *MemoryDisk::instant().open().table;
        let mut state = State::load(CellId(0), table);
        let slots = Some(SlotRange { first: Slot(0), last: Slot(u16::MAX) });
        let capacity = Capacity { serial: 1, bytes: u64::MAX };
        state.apply(table, 1, Command::Found { slots, capacity }, &mut Vec::new());
        let Command::Commit(CommitCommand::Decide { id, .. }) = appending([Bytes::new()], b"")
        else {
            panic!()
        };
        let mut apply = |index, commit| {
            let entry = Command::Commit(CommitCommand::DecideOfFormat9 {
                id: CommitId { number: index, ..id },
                share: Share { commit, ..Share::default() },
                prepared: Vec::new(),
                setting: (
                    u64::MAX,
                    UnixMillis(0),
                    Some(usize::MAX),
                    UnixMillis(0),
                    0,
                    Notice::Given,
                ),
            });
            let entry = Command::decode(&entry.encode()).unwrap();
            match state.apply(table, index, entry, &mut Vec::new()) {
                Applied::Commit(Some(Outcome::Done { yielded, .. })) => Some(yielded.versions),
                _ => None,
            }
        };
        let watch = Commit { watched: vec!["k".into()], ..Commit::default() };
        let version = apply(2, watch.clone()).unwrap()[0];
        assert_eq!(apply(3, watch), Some(vec![version]));
        let expecting = |key: &'static str| Commit {
            expected: vec![(key.into(), version)],
            ..Commit::default()
        };
        assert!(apply(4, expecting("k")).is_some() && apply(5, expecting("other")).is_none());
        assert_eq!(state.totals.items, 1);
    }
}
