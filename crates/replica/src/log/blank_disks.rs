//! Clears a *blank* disk of a format before 8: one that holds no command.
//!
//! Such a disk may be from a start of its group that was abandoned. Its empty entries could then outrank
//! the real log or seem to match it, and its exclusions could let two disks go on without the third.
//! So it drops them, and is then what every disk is at its group's start. It stays trusted, since all
//! three disks of a sound group may be blank. `journal/bugs/163-a-new-cell-begins-twice.md` has the argument.
//!
//! The log and the table are synced apart. So the record beside the log has a mark from before the
//! table is touched until both are done, and the replica is silent for as long.

use huddle_base::{Time, probe};
use huddle_store::{LogEntry, Table};
use huddle_wire::replica::{Lineage, Position};

use super::checkpoints::Checkpoints;
use super::recovery::{FIRST_CALLER_KEY, HardState, SavedState, Stored};

/// Whether neither the table nor the entries hold a command.
pub(crate) fn is_blank<'a>(
    table: &dyn Table,
    mut entries: impl Iterator<Item = &'a LogEntry>,
) -> bool {
    let mut is_empty = true;
    table.scan(FIRST_CALLER_KEY, &mut |_, _| {
        is_empty = false;
        false
    });
    is_empty && entries.all(|entry| entry.command.is_empty())
}

/// Makes `stored` what the disk will hold. The log's next write saves that, with the mark.
pub(super) fn begin_clearing(stored: &mut Stored) {
    probe::hit("replica: it clears a blank disk of an earlier format");
    (stored.applied, stored.is_clearing) = (Position::default(), true);
    stored.log.restart_after(stored.applied);
    stored.state = stored.state.map(|SavedState { hard, .. }| {
        // A sound peer would seem to have forked in an era that this disk forgot.
        let Lineage { taken_up, eras, lives_since, .. } = hard.lineage;
        let lineage = Lineage { taken_up, eras, lives_since, ..Lineage::default() };
        let hard = HardState { lineage, written_era: Default::default(), standing: None, ..hard };
        SavedState { hard, exclusions: Default::default() }
    });
}

/// Call it once the mark is synced, until it says that the table is cleared too.
pub(crate) fn clear_table(now: Time, checkpoints: &mut Checkpoints, table: &mut dyn Table) -> bool {
    if super::recovery::last_applied(table).index > 0 {
        checkpoints.start(now, table, Position::default());
    }
    checkpoints.note_synced(table);
    !checkpoints.is_running()
}
