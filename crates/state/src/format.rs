//! The format by which a cell applies its entries, and a hash of all that they have changed.
//!
//! Invariant: what an entry does depends only on the entry and the table, and never on the program. The format is in
//! the table, so one entry switches all three replicas at one index. The hash shows whether that has held. It is in
//! the table too, so it covers what a replica applied while it caught up, and it differs until the table is replaced.

use huddle_base::planted::{self, Bug};
use huddle_store::Table;
use huddle_wire::rolling::Mark;
use huddle_wire::version::{Feature, FormatVersion, Supported};
use serde::{Deserialize, Serialize};

use crate::Applier;
use crate::layout::{self, Section};

/// That of a log without a `SetFormat`. Its entries say for themselves which earlier format they have.
const UNLOGGED: FormatVersion = FormatVersion(10);
/// Marks are kept at the last two multiples of so many powers of four. Two replicas then share one if they are
/// at most 65,536 entries apart. Derived: more than a cell applies between two heartbeats.
const MARK_LEVELS: usize = 9;

#[derive(Debug, Serialize, Deserialize)]
pub struct Format {
    pub version: FormatVersion,
    pub hash: u64,
    /// The hash of what the present entry had changed before it last did something [unhashed](Applier::unhashed).
    #[serde(skip)]
    earlier_changes: u64,
    /// Since the table was loaded.
    #[serde(skip)]
    marks: [[Mark; 2]; MARK_LEVELS],
}

impl Format {
    pub(crate) fn load(table: &dyn Table) -> Self {
        layout::load(table, Section::Format, ()).unwrap_or_else(Self::unlogged)
    }

    fn unlogged() -> Self {
        Self { version: UNLOGGED, hash: 0, earlier_changes: 0, marks: Default::default() }
    }

    /// Whether applying an entry may use `feature`.
    #[inline]
    pub(crate) fn allows(&self, feature: Feature) -> bool {
        match planted::is_on(Bug::ApplyByProgram) {
            true => Supported::by_this_build().newest.allows(feature),
            false => self.version.allows(feature),
        }
    }

    pub(crate) fn raise(&mut self, table: &mut dyn Table, version: FormatVersion) {
        assert!(version.is_readable(), "the cell has gone on to format {version}");
        self.version = self.version.max(version);
        layout::save(table, Section::Format, (), self);
    }

    /// Adds what the entry at `index` has changed to the hash.
    pub(crate) fn end_entry(&mut self, table: &mut dyn Table, index: u64) {
        let changes =
            table.take_changes_hash().wrapping_add(std::mem::take(&mut self.earlier_changes));
        if changes != 0 && self.version.allows(Feature::HashedChanges) {
            self.hash = self.hash.rotate_left(1).wrapping_add(changes.wrapping_mul(2 * index + 1));
            layout::save(table, Section::Format, (), self);
        }
    }

    /// Call it after each entry, even an empty one.
    pub fn note_applied(&mut self, index: u64) {
        let mark = self.mark(index);
        let levels = self.marks.iter_mut().take(index.trailing_zeros() as usize / 2 + 1);
        levels.for_each(|level| *level = [level[1], mark]);
    }

    /// In order, up to that of the entry that was `applied` last.
    pub fn marks(&self, applied: u64) -> Vec<Mark> {
        let kept = self.marks.into_iter().flatten().filter(|it| it.index > 0);
        let mut marks = Vec::from_iter(kept.chain([self.mark(applied)]));
        marks.sort_unstable();
        marks.dedup();
        marks
    }

    fn mark(&self, index: u64) -> Mark {
        Mark { index, hash: (self.hash ^ self.hash >> 32) as u32 }
    }
}

impl Applier<'_> {
    /// Makes a change in which replicas may differ, and on which no entry's effect depends.
    pub(crate) fn unhashed(&mut self, change: impl FnOnce(&mut Self)) {
        let earlier = &mut self.state.format.earlier_changes;
        *earlier = earlier.wrapping_add(self.table.take_changes_hash());
        change(self);
        self.table.take_changes_hash();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_that_are_apart_share_a_recent_mark() {
        let after = |applied: u64| {
            let mut format = Format::unlogged();
            (1..=applied).for_each(|index| format.note_applied(index));
            format.marks(applied)
        };
        for (behind, gap) in [(7, 0), (1023, 1), (4095, 300), (131_071, 65_536)] {
            let ahead = after(behind + gap);
            let shared = after(behind).into_iter().rfind(|it| ahead.contains(it)).unwrap();
            assert!(behind - shared.index <= 4 * gap, "{behind} and {gap} share {shared:?}");
        }
    }
}
