//! Giving up on a silent holder, and saving other cells' fences.
//!
//! The owner first has one cell of each of the session's panels save the fence, and then logs it itself. No
//! fence waits for any copy. Timers only decide when to begin.
//!
//! The first leader to give up tells two *heralds*: cells that the fence picks. They tell every cell, once. So
//! writes wait for a dead holder once, and not once in each cell.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::copies::{Fence, FenceMessage};
use huddle_wire::panels::{PANEL_CELLS, panel_cells};
use huddle_wire::{CellId, Map, RouterId};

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
/// A long list is asked for less often, by this much for each copy. Derived: a leader with 400 such holders then
/// takes in 4,000 entries a second at most.
const LIST_INTERVAL_PER_COPY: Duration = Duration::from_millis(100);
/// The same for a session that has panels while they are off. Guessed: its holder has the map by then.
const UNWANTED_LIST_INTERVAL: Duration = Duration::from_secs(1);
/// Derived: the silent holder may have led one of them.
const HERALDS: usize = 2;
/// Every link is looked at this often. Guessed.
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);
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
        if std::mem::replace(&mut self.uses_panels, map.uses_panels) != map.uses_panels {
            self.review_soon(now);
        }
        if now < self.tick_at {
            return;
        }
        if now >= self.review_at {
            self.review_at = now + REVIEW_INTERVAL;
            self.busy.extend(self.links.keys());
        }
        for holder in std::mem::take(&mut self.busy) {
            self.tick(now, holder, map, fences);
        }
        self.repeat_invitations();
        if self.records.needs_sweep() {
            self.records.sweep_some();
        }
        self.has_changes = !self.busy.is_empty() || !self.saving.is_empty();
        let has_work =
            self.has_changes || !self.invitations.is_empty() || self.records.needs_sweep();
        self.tick_at = match (has_work, self.links.len()) {
            (true, _) => now + TICK,
            (false, 0) => Time::NEVER,
            (false, _) => self.review_at,
        };
    }

    fn tick(&mut self, now: Time, holder: RouterId, map: &Map, fences: &Fences) {
        let is_barred = self.lateness.is_barred(now, holder, self.links.len());
        let link = self.links.get_mut(&holder).expect("only links are busy");
        link.repeat(&mut self.outbox, |question: &mut Question| {
            question.ticks += 1;
            is_time_to_repeat(question.ticks)
        });
        // A holder that follows the map answers from a later session. One that is dead is fenced while that can be done.
        let is_unwanted = !self.uses_panels && link.session.panels > 0;
        if is_list_due(now, link, is_unwanted) {
            link.ask_for_list(now, &mut self.records, &mut self.outbox);
        }
        let fence = link.session.fence();
        let is_known = fences.covering(fence).or(self.given_up.covering(fence)).is_some();
        let gives_up = link.stage == Stage::Member && (is_known || is_barred || is_silent(link));
        if gives_up {
            // This cell's own entry will do for its panel.
            let own = self.outbox.cell.0 / PANEL_CELLS;
            let panels = (0..link.session.panels).filter(|&it| it != own).collect();
            link.enter(Stage::Ending { panels, ticks: 0 });
        }
        ask_panels(link, map, &mut self.outbox);
        self.busy.extend((is_unwanted || link.is_busy()).then_some(holder));
        if gives_up && !is_known {
            self.tell_heralds(fence, map);
        }
    }

    fn tell_heralds(&mut self, fence: Fence, map: &Map) {
        let cells = Vec::from_iter(map.live_cells().map(|(cell, _)| cell));
        let first = usize::from(fence.counter).checked_rem(cells.len()).unwrap_or(0);
        for &herald in cells.iter().cycle().skip(first).take(HERALDS.min(cells.len())) {
            if herald != self.outbox.cell {
                self.outbox.send(herald, 0, FenceMessage::Spread(fence));
            } else if self.given_up.add(0, fence) {
                self.tell_every_cell(fence, map);
            }
        }
    }

    fn tell_every_cell(&mut self, fence: Fence, map: &Map) {
        let me = self.outbox.cell;
        for (cell, _) in map.live_cells().filter(|&(cell, _)| cell != me) {
            self.outbox.send(cell, 0, FenceMessage::GivenUp(fence));
        }
    }

    pub(super) fn review_soon(&mut self, now: Time) {
        self.review_at = now;
        self.tick_soon(now);
    }

    /// Takes a message from the leader of `cell`. `fences` are those that this cell has applied.
    pub fn handle_fence(
        &mut self,
        now: Time,
        (cell, message): (CellId, FenceMessage),
        map: &Map,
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
            FenceMessage::Spread(fence) | FenceMessage::GivenUp(fence) => {
                if !self.given_up.add(0, fence) {
                    return;
                }
                if message == FenceMessage::Spread(fence) {
                    self.tell_every_cell(fence, map);
                }
                self.review_soon(now);
            }
            FenceMessage::Saved(fence) => {
                for holder in &self.busy {
                    if let Some(link) = self.links.get_mut(holder)
                        && let Stage::Ending { panels, .. } = &mut link.stage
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
        || link.listing.is_some_and(|it| it.question.ticks >= LIST_TICKS_MAX)
}

fn is_list_due(now: Time, link: &Link, is_unwanted: bool) -> bool {
    let interval = |copies: usize| match is_unwanted {
        true => UNWANTED_LIST_INTERVAL,
        false => LIST_INTERVAL + LIST_INTERVAL_PER_COPY * copies as u32,
    };
    link.listed.is_some_and(|(copies, at)| now - at >= interval(copies))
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
