//! What the coordinator may have forgotten, after a rebuild or an override.
//!
//! Either can make a cell new again that has started and holds data. So the first entry of each such
//! *history* marks the cells that are being added, and a marked cell never starts empty. Nothing can
//! be marked below format 7, nor can one of the cluster's first cells. The servers of such a cell get
//! no reply to their heartbeats instead, without which empty disks start nothing.

use huddle_wire::coordination::Heartbeat;
use huddle_wire::{CellEntry, CellId, CellStage, Group, Map};

/// How far a leader can rely on its log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Memory {
    /// The coordinator has never been rebuilt or overridden.
    Whole,
    /// It has, and the committed map lacks the marks.
    Unmarked,
    /// Only the cells that were added since have no mark.
    Marked,
}

impl Memory {
    pub fn new(history: u64, marked_history: u64) -> Self {
        match history {
            0 => Self::Whole,
            _ if history == marked_history => Self::Marked,
            _ => Self::Unmarked,
        }
    }

    /// Whether a cell that `map` calls new may hold data.
    pub fn may_have_started(self, map: &Map, entry: &CellEntry) -> bool {
        let may_lack_mark = match self {
            Self::Whole => false,
            Self::Unmarked => true,
            Self::Marked => !entry.is_being_added(),
        };
        map.may_have_started(entry) || (entry.stage == CellStage::New && may_lack_mark)
    }

    /// Whether only the want of a reply is sure to keep `cell` from starting empty.
    pub fn holds_back(self, map: &Map, cell: CellId) -> bool {
        map.cell(cell).is_some_and(|entry| {
            let is_shown = map.may_have_started(entry);
            self.may_have_started(map, entry) && !is_shown
        })
    }

    /// Whether a heartbeat must get no reply.
    pub fn withholds_reply(self, map: &Map, heartbeat: &Heartbeat) -> bool {
        let has_caught_up = |cell| heartbeat.ready.iter().any(|it| it.0 == Group::Cell(cell));
        let cell = (self != Self::Whole).then(|| map.cell_of(heartbeat.server.id)).flatten();
        cell.is_some_and(|cell| self.holds_back(map, cell) && !has_caught_up(cell))
    }
}
