//! Releases that a salvaged cell applies from the end of its disk's log.
//!
//! One of those may never have been committed, and a later leader may then have cancelled its move. The target has
//! dropped its values, so the source's are the last. The source therefore *doubts* the Release, and keeps them aside.
//! It trusts the Release once the target shows that it has adopted something of that move, and otherwise takes
//! the move back.
//!
//! Replicas may differ in all of this, since one that applied a Release before the salvage knows that it was
//! committed, and earlier releases noted no adoptions. So only a leader reads it, and no entry's effect depends on it.
//!
//! Invariant: every replica doubts a Release that was never committed, until its log has taken that move back.

use std::collections::BTreeMap;

use huddle_store::Table;
use huddle_wire::MoveId;
use huddle_wire::moves::OfferedItem;

use super::Applier;
use super::layout::{self, Section};

/// Derived: a quarter of a million moves, in about 50 KB. One that is forgotten is taken back, if it is doubted.
const ADOPTED_WORDS_MAX: usize = 4096;

#[derive(Debug)]
pub struct Doubts {
    /// Whether the entries that are being applied may never have been committed. It isn't stored.
    pub is_in_tail: bool,
    /// What each doubted move has released. Like the log, it doesn't count toward the capacity.
    pub releases: BTreeMap<MoveId, Vec<OfferedItem>>,
    /// A bit for each of the latest moves to this cell of which it has adopted something, in words of 64.
    adopted: BTreeMap<u64, u64>,
}

impl Doubts {
    pub(super) fn load(table: &dyn Table) -> Self {
        Self {
            is_in_tail: false,
            releases: layout::load_all(table, Section::Doubted),
            adopted: layout::load_all(table, Section::Adopted),
        }
    }

    /// Whether it knows that the Release of its move with this number was committed.
    pub fn has_adopted(&self, number: u64) -> bool {
        self.adopted.get(&(number / 64)).is_some_and(|word| word >> (number % 64) & 1 == 1)
    }
}

impl Applier<'_> {
    pub(super) fn doubt(&mut self, id: MoveId, items: Vec<OfferedItem>) {
        self.unhashed(|it| layout::save(it.table, Section::Doubted, id, &items));
        self.state.doubts.releases.insert(id, items);
    }

    pub(super) fn end_doubt(&mut self, id: MoveId) {
        if self.state.doubts.releases.remove(&id).is_some() {
            self.unhashed(|it| layout::remove(it.table, Section::Doubted, id));
        }
    }

    pub(super) fn end_doubts(&mut self) {
        for id in std::mem::take(&mut self.state.doubts.releases).into_keys() {
            self.unhashed(|it| layout::remove(it.table, Section::Doubted, id));
        }
    }

    pub(super) fn note_adopted(&mut self, number: u64) {
        self.unhashed(|Self { state, table, .. }| {
            let adopted = &mut state.doubts.adopted;
            let word = adopted.entry(number / 64).or_default();
            *word |= 1 << (number % 64);
            layout::save(*table, Section::Adopted, number / 64, word);
            if adopted.len() > ADOPTED_WORDS_MAX
                && let Some((oldest, _)) = adopted.pop_first()
            {
                layout::remove(*table, Section::Adopted, oldest);
            }
        });
    }
}
