//! Giving up on a silent holder, and saving other cells' fences.
//!
//! The owner first has one cell of each of the session's panels save the fence, and then logs it itself. No
//! fence waits for any copy. Timers only decide when to begin.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::copies::{Fence, FenceMessage};
use huddle_wire::panels::{PANEL_CELLS, panel_cells};
use huddle_wire::{CellId, Map};

use super::actions::Outbox;
use super::link::{Link, Question, Stage};
use super::{Grantor, TICK};
use crate::Fences;

/// A session is fenced once it has owed the answer to a revocation for so many ticks. Derived: a commit across
/// cells may wait twice, and must still take under half a second.
const REVOCATION_TICKS_MAX: u32 = 8;
/// The same for its list, for which nobody waits. Guessed: a router finds a new leader sooner.
const LIST_TICKS_MAX: u32 = 120;
/// A question is repeated after three ticks, after five, and then once in this many. Guessed.
const REPEAT_TICKS: u32 = 10;
/// Each session is asked for its list this often, which also finds the dead. Guessed.
const LIST_INTERVAL: Duration = Duration::from_secs(120);
/// The time between ticks while nothing is unanswered. Guessed.
const IDLE_TICK: Duration = Duration::from_secs(5);
/// The most fences that wait to be saved for other cells. Derived: one for every session.
const SAVING_MAX: usize = 4096;

/// A fence on its way into the log.
#[derive(Debug, Default)]
pub(super) struct Saving {
    askers: BTreeSet<CellId>,
    pub is_proposed: bool,
}

fn is_time_to_repeat(ticks: u32) -> bool {
    matches!(ticks, 3 | 5) || ticks.is_multiple_of(REPEAT_TICKS)
}

impl Grantor {
    /// Repeats what is unanswered, and gives up on silent sessions.
    pub fn advance(&mut self, now: Time, map: &Map, fences: &Fences) {
        if now < self.tick_at {
            return;
        }
        let holders = self.links.len();
        for link in self.links.values_mut() {
            link.repeat(&mut self.outbox, |question: &mut Question| {
                question.ticks += 1;
                is_time_to_repeat(question.ticks)
            });
            if link.listed.is_some_and(|(_, at)| now - at >= LIST_INTERVAL) {
                link.ask_for_list(now, &mut self.outbox);
            }
            let is_over = is_silent(link)
                || fences.covering(link.session.fence()).is_some()
                || self.lateness.is_barred(now, link.session.holder, holders);
            if is_over && link.stage == Stage::Member {
                // This cell's own entry will do for its panel.
                let own = self.outbox.cell.0 / PANEL_CELLS;
                let panels = (0..link.session.panels).filter(|&it| it != own).collect();
                link.enter(Stage::Ending { panels, ticks: 0 });
            }
            ask_panels(link, map, &mut self.outbox);
        }
        self.has_changes = self.links.values().any(Link::is_busy) || !self.saving.is_empty();
        self.tick_at = match (self.has_changes, holders) {
            (true, _) => now + TICK,
            (false, 0) => Time::NEVER,
            (false, _) => now + IDLE_TICK,
        };
    }

    /// Takes a message from the leader of `cell`. `fences` are those that this cell has applied.
    pub fn handle_fence(
        &mut self,
        now: Time,
        cell: CellId,
        message: FenceMessage,
        fences: &Fences,
    ) {
        match message {
            FenceMessage::Save(fence) if fences.covering(fence).is_some() => {
                return self.outbox.send(cell, 0, FenceMessage::Saved(fence));
            }
            FenceMessage::Save(_) if self.saving.len() >= SAVING_MAX => return,
            FenceMessage::Save(fence) => {
                _ = self.saving.entry(fence).or_default().askers.insert(cell)
            }
            FenceMessage::Saved(fence) => {
                for link in self.links.values_mut() {
                    if let Stage::Ending { panels, .. } = &mut link.stage
                        && fence.covers(link.session.fence())
                    {
                        panels.retain(|&panel| panel != cell.0 / PANEL_CELLS);
                    }
                }
            }
        }
        self.has_changes = true;
        self.tick_soon(now);
    }

    pub(super) fn confirm_fence(&mut self, fence: Fence) {
        for cell in self.saving.remove(&fence).into_iter().flat_map(|it| it.askers) {
            probe::hit("cell: a fence was saved for another cell");
            self.outbox.send(cell, 0, FenceMessage::Saved(fence));
        }
    }
}

fn is_silent(link: &Link) -> bool {
    link.revocations.front().is_some_and(|it| it.0.ticks >= REVOCATION_TICKS_MAX)
        || link.listing.is_some_and(|it| it.ticks >= LIST_TICKS_MAX)
}

/// All owners first ask the same cell of a panel, so that it logs one entry. After that they ask every one.
fn ask_panels(link: &mut Link, map: &Map, outbox: &mut Outbox) {
    let (session, fence) = (link.session, link.session.fence());
    let Stage::Ending { panels, ticks } = &mut link.stage else { return };
    let in_service = BTreeSet::from_iter(map.panels_in_service(session.panels));
    panels.retain(|panel| in_service.contains(panel) && !planted::is_on(Bug::FenceMissesPanel));
    for cell in panels.iter().flat_map(|&panel| panel_cells(panel)) {
        let is_first = cell.0 % PANEL_CELLS == fence.counter % PANEL_CELLS;
        if is_time_to_repeat(*ticks) && (is_first || *ticks > 0) {
            outbox.send(cell, *ticks, FenceMessage::Save(fence));
        }
    }
    *ticks = ticks.saturating_add(1);
}
