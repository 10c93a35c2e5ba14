//! Makes what a commit writes show the expiries that it has seen.
//!
//! A commit that finds a key expired may note that under other keys, in any of its cells. Whoever reads such a
//! *note* has learned of the expiry, though a slower cell may still take the key's twin to be alive. So a note
//! counts as the expired key does, for queries and for further commits, until all cells' clocks have passed it.

use huddle_base::UnixMillis;
use huddle_commands::is_blind;
use huddle_wire::KeyHash;
use huddle_wire::commit::Commit;
use huddle_wire::snapshot::CELLS_APART_MAX;

use super::running::RunKey;
use crate::{Applier, State};

impl State {
    /// The latest expiry of which one of the items is a note, if that is recent.
    pub fn expiry_noted_by(
        &self,
        items: impl IntoIterator<Item = KeyHash>,
        now: UnixMillis,
    ) -> Option<UnixMillis> {
        self.changes.read().expiry_noted_by(items, now)
    }

    /// The expiry that the share of the entry at `index` has seen, or zero.
    pub fn expiry_seen_at(&self, index: u64) -> UnixMillis {
        self.changes.read().expiry_seen_at(index, self.time_reached()).unwrap_or_default()
    }
}

/// Whether what it does may depend on what its keys hold.
pub(super) fn reads_keys(commit: &Commit) -> bool {
    commit.len() > commit.steps.len() || !commit.steps.iter().all(is_blind)
}

impl Applier<'_> {
    /// The latest recent expiry that a share on these keys sees, or that `others` have seen. Zero if there is none.
    pub(super) fn see_expiries(
        &self,
        commit: &Commit,
        keys: &[RunKey<'_>],
        others: UnixMillis,
    ) -> UnixMillis {
        let Some(time) = self.state.time else { return UnixMillis(0) };
        let may_see = time.reached.since(time.expired.max(time.noted)) < CELLS_APART_MAX
            && reads_keys(commit);
        let own = may_see.then(|| {
            let (remembered, items) =
                (self.state.changes.read(), keys.iter().map(|it| it.key.hash));
            let absent = keys.iter().filter(|it| !it.exists());
            let expiry = absent.map(|it| remembered.expiry_of(it.key.hash, time.expired)).max();
            let recent = expiry.filter(|&it| time.reached.since(it) < CELLS_APART_MAX);
            recent.max(remembered.expiry_noted_by(items, time.reached))
        });
        let seen = own.flatten().unwrap_or_default().max(others);
        if seen.0 > 0 {
            self.state.changes.note_seen(self.index, seen);
        }
        seen
    }

    /// The item is written by a commit that has seen this expiry. A cell that is far ahead gets no say here.
    pub(super) fn make_note(&self, item: KeyHash, expiry: UnixMillis) {
        if expiry.0 > 0 && expiry.since(self.state.time_reached()) < CELLS_APART_MAX {
            self.state.changes.note_noted(expiry, item);
        }
    }
}
