//! Leading the cells through a *mend*, which follows every recovery.
//!
//! The new generation's first map begins it. The map then names one step at a time, and the next only
//! when every cell has reported that it finished that one. Between `Settle` and `Announce` no slot
//! is changing hands, so the coordinator can tell which slots have no home, and gives them one.
//!
//! Keys become absent in `Rebuild`, and salvaged cells serve after it. Servers that were given up may
//! only be cut off, so that step waits until the routers beside them must have stopped.
//!
//! A lost cell's number is never used again.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::stretched;
use huddle_wire::Group;
use huddle_wire::coordination::Report;
use huddle_wire::recovery::{Progress, RecoveryStep};

use crate::layout::{self, Draft};
use crate::orders::Observations;

/// A leader has led this long before it asks for `Rebuild`. Derived: a router stops once half of the cells
/// haven't answered it for 8 s, and the rest is slack.
const LEFT_ROUTERS_STOP_WITHIN: Duration = Duration::from_secs(10);

impl Observations<'_> {
    /// Goes on to the next step of a mend, if every cell has finished the present one.
    pub fn advance_recovery(self, draft: &mut Draft<'_>) {
        let Some(step) = draft.map.losses.step else { return };
        let Ok(reports) = self.reports(&draft.map) else { return };
        let due = Some(Progress { serial: draft.map.losses.serial(), finished: step });
        if reports.iter().any(|report| report.recovery < due) {
            return;
        }
        let next = match step {
            RecoveryStep::Stop => Some(RecoveryStep::Settle),
            RecoveryStep::Settle => {
                give_every_slot_a_home(draft, &reports);
                Some(RecoveryStep::Announce)
            }
            RecoveryStep::Announce
                if self.now - self.asked_at < stretched(LEFT_ROUTERS_STOP_WITHIN) =>
            {
                return;
            }
            RecoveryStep::Announce => Some(RecoveryStep::Rebuild),
            RecoveryStep::Rebuild => None,
        };
        draft.to_mut().map_mut().losses.step = next;
    }
}

/// A slot that a cell holds stays there. One that none holds goes to the cell that the map names,
/// unless that cell is gone or may seal itself: then it goes where the goal puts it.
fn give_every_slot_a_home(draft: &mut Draft<'_>, reports: &[&Report]) {
    for report in reports {
        layout::follow_slots(draft, report);
    }
    let layout = draft.to_mut();
    let mut homes = layout.map.homes.clone();
    for (slots, home) in layout.map.homes.runs() {
        if layout.map.seats(Group::Cell(home)).is_none() || layout.final_drains.contains(&home) {
            layout
                .goal
                .runs_within(slots)
                .for_each(|(part, new_home)| homes.assign(part, new_home));
        }
    }
    // A salvaged cell may hold slots that have been handed on since.
    let held = reports
        .iter()
        .flat_map(|it| it.slots.iter().map(|&(slots, count)| (count, slots, it.cell)));
    BTreeSet::from_iter(held).into_iter().for_each(|(_, slots, cell)| homes.assign(slots, cell));
    layout.fix_homes(homes);
}
