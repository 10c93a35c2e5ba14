//! A *herald* has a fence saved in one cell of every panel, on behalf of all owners, and then tells every cell.
//!
//! So a fence costs a few messages for each cell, and writes wait for a dead holder once, not once in each cell.
//!
//! Invariant: an ending is called saved only once each of its panels has applied the fence, or has been retired.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, TokenBucket};
use huddle_wire::copies::{Ending, Fence, FenceMessage};
use huddle_wire::panels::{PANEL_CELLS, panel_cells};
use huddle_wire::{CellId, Map};

use super::TICK;
use super::actions::Outbox;
use super::reports::REPEAT_TICKS_MAX;
use super::roster::SESSIONS_MAX;

/// An errand is dropped once nobody has asked for so many ticks. Derived: one repeat may be lost.
const UNWANTED_TICKS_MAX: u32 = 5 * REPEAT_TICKS_MAX / 2;
/// A silent panel is asked again after three ticks, after five, and then once in this many. Guessed.
const REPEAT_TICKS: u32 = 10;
/// The herald's pace, for each frame and for each message. Guessed: ten times what they cost it.
const FRAME_INTERVAL: Duration = Duration::from_micros(300);
const MESSAGE_INTERVAL: Duration = Duration::from_micros(2);

#[derive(Debug, Default)]
pub(super) struct Herald {
    errands: BTreeMap<Ending, Errand>,
    /// Whether any of them may have something to send.
    has_news: bool,
    pace: TokenBucket,
}

#[derive(Debug)]
struct Errand {
    /// The panels that may lack the fence.
    lacking: BTreeSet<u16>,
    ticks: u32,
    unwanted_ticks: u32,
    /// How often they have been asked, and whether they are to be asked again.
    tries: u32,
    is_due: bool,
}

impl Herald {
    pub fn is_busy(&self) -> bool {
        !self.errands.is_empty()
    }

    /// An owner wants the session fenced.
    pub fn begin(&mut self, ending: Ending) {
        if let Some(errand) = self.errands.get_mut(&ending) {
            errand.unwanted_ticks = 0;
        } else if self.errands.len() < SESSIONS_MAX {
            let is_needed = |_: &u16| !planted::is_on(Bug::FenceMissesPanel);
            let lacking = (0..ending.panels).filter(is_needed).collect();
            let errand = Errand { lacking, ticks: 0, unwanted_ticks: 0, tries: 0, is_due: true };
            self.errands.insert(ending, errand);
            self.has_news = true;
        }
    }

    /// Another herald has done it.
    pub fn end(&mut self, ending: Ending) {
        self.errands.remove(&ending);
    }

    pub fn note_saved(&mut self, cell: CellId, fence: Fence) {
        let endings = Ending { fence, panels: 0 }..=Ending { fence, panels: u16::MAX };
        for (_, errand) in self.errands.range_mut(endings) {
            errand.lacking.remove(&(cell.0 / PANEL_CELLS));
            self.has_news |= errand.lacking.is_empty();
        }
    }

    pub fn tick(&mut self) {
        self.errands.retain(|_, errand| {
            errand.ticks = errand.ticks.wrapping_add(1);
            errand.is_due |=
                matches!(errand.ticks, 3 | 5) || errand.ticks.is_multiple_of(REPEAT_TICKS);
            self.has_news |= errand.is_due;
            errand.unwanted_ticks += 1;
            errand.unwanted_ticks < UNWANTED_TICKS_MAX
        });
    }

    /// Sends all that is due together, if the pace allows.
    pub fn send(&mut self, now: Time, map: &Map, outbox: &mut Outbox) {
        if !self.has_news || self.pace.debt(now) > TICK {
            return;
        }
        self.has_news = false;
        let panels = self.errands.keys().map(|ending| ending.panels).max().unwrap_or(0);
        let in_service = BTreeSet::from_iter(map.panels_in_service(panels));
        let mut cells = BTreeSet::new();
        let mut send = |cell, misses, message| {
            let is_new_frame = cells.insert(cell);
            self.pace.spend(now, if is_new_frame { FRAME_INTERVAL } else { MESSAGE_INTERVAL });
            outbox.send(cell, misses, message);
        };
        self.errands.retain(|&ending, errand| {
            errand.lacking.retain(|panel| in_service.contains(panel));
            if errand.lacking.is_empty() {
                map.live_cells().for_each(|it| send(it.0, 0, FenceMessage::Everywhere(ending)));
                return false;
            }
            if std::mem::take(&mut errand.is_due) {
                // All heralds first ask the same cell of a panel, so that only one logs it.
                let first = ending.fence.counter % PANEL_CELLS;
                let all = errand.lacking.iter().flat_map(|&panel| panel_cells(panel));
                for cell in all.filter(|cell| errand.tries > 0 || cell.0 % PANEL_CELLS == first) {
                    send(cell, errand.tries, FenceMessage::Save(ending.fence));
                }
                errand.tries = errand.tries.saturating_add(1);
            }
            true
        });
    }
}
