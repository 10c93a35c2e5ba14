//! Giving up on a silent holder, and saving other cells' fences.
//!
//! Once its `patience` is over, the owner `reports` the session to a `herald`, which has the fence saved in every
//! panel. The owner then logs it itself. No fence waits for any copy. Timers only decide when to begin.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::copies::{Ending, Fence, FenceMessage, Silence};
use huddle_wire::{CellId, Map, RouterId};

use super::link::{Link, Question, Stage};
use super::roster::SESSIONS_MAX;
use super::{Grantor, TICK};
use crate::Fences;

/// A question is repeated ever more seldom, and in the end once in this many ticks. Guessed.
const REPEAT_TICKS_MAX: u32 = 40;
/// Each session is asked for its list this often, which also finds the dead. Guessed.
const LIST_INTERVAL: Duration = Duration::from_secs(120);
/// A long list is asked for less often, by this much for each copy. Derived: a leader with 400 such holders then
/// takes in 4,000 entries a second at most.
const LIST_INTERVAL_PER_COPY: Duration = Duration::from_millis(100);
/// The same for a session that has panels while they are off. Guessed: its holder has the map by then.
const UNWANTED_LIST_INTERVAL: Duration = Duration::from_secs(1);
/// Every link is looked at this often. Guessed.
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);

/// A fence on its way into the log.
#[derive(Debug, Default)]
pub(super) struct Saving {
    askers: BTreeSet<CellId>,
    pub is_proposed: bool,
}

/// For each counter, the last ending that a herald has found in all its panels.
#[derive(Debug, Default)]
pub(super) struct Everywhere(BTreeMap<u16, Ending>);

impl Everywhere {
    fn has(&self, ending: Ending) -> bool {
        self.0.get(&ending.fence.counter).is_some_and(|it| it.covers(ending))
    }
}

impl Grantor {
    /// Repeats what is unanswered, and gives up on silent sessions.
    pub fn advance(&mut self, now: Time, map: &Map, fences: &Fences) {
        if std::mem::replace(&mut self.uses_panels, map.ordered.uses_panels)
            != map.ordered.uses_panels
        {
            self.review_soon(now);
        }
        if now >= self.tick_at {
            self.tick(now, map, fences);
        }
        self.herald.send(now, map, &mut self.outbox);
        while !self.outbox.to_itself.is_empty() {
            for message in std::mem::take(&mut self.outbox.to_itself) {
                self.handle_fence(now, (self.outbox.cell, message), fences);
            }
            self.herald.send(now, map, &mut self.outbox);
        }
    }

    fn tick(&mut self, now: Time, map: &Map, fences: &Fences) {
        if now >= self.review_at {
            self.review_at = now + REVIEW_INTERVAL;
            self.busy.extend(self.links.keys());
        }
        self.lateness.review(now, self.links.len());
        let busy = std::mem::take(&mut self.busy).into_iter();
        let reports = busy.filter_map(|holder| self.tick_link(now, holder, fences)).collect();
        self.reports.renew(reports, map, &mut self.outbox);
        self.herald.tick();
        self.breadth.tick(now);
        self.repeat_invitations();
        if self.records.needs_sweep() {
            self.records.sweep_some();
        }
        self.has_changes = !self.busy.is_empty() || !self.saving.is_empty();
        let has_work = self.has_changes
            || self.herald.is_busy()
            || self.breadth.is_busy()
            || !self.invitations.is_empty()
            || self.records.needs_sweep();
        self.tick_at = match (has_work, self.links.len()) {
            (true, _) => now + TICK,
            (false, 0) => Time::NEVER,
            (false, _) => self.review_at,
        };
    }

    /// Returns what heralds are to hear of it.
    fn tick_link(
        &mut self,
        now: Time,
        holder: RouterId,
        fences: &Fences,
    ) -> Option<(Ending, Silence)> {
        let link = self.links.get_mut(&holder).expect("only links are busy");
        link.repeat(&mut self.outbox, |question: &mut Question| {
            question.ticks += 1;
            matches!(question.ticks, 3 | 5 | 10 | 20)
                || question.ticks.is_multiple_of(REPEAT_TICKS_MAX)
        });
        let (ending, mut silence) = (link.session.ending(), None);
        let is_logged = fences.covering(ending.fence).is_some();
        let is_saved = self.everywhere.has(ending) || is_logged && ending.panels == 0;
        if link.stage == Stage::Member && is_saved {
            link.enter(Stage::Ending);
        } else if link.stage == Stage::Member {
            // The herald's last word has been lost, or is yet to come.
            let is_overdue = is_logged && link.is_busy();
            silence = (is_overdue.then_some(Silence::Long).or(link.silence()))
                .or(self.lateness.is_barred(now, holder).then_some(Silence::Short))
                .filter(|&it| self.patience.admit(now, ending.fence, it));
        }
        if silence.is_some() && ending.panels == 0 {
            link.enter(Stage::Ending);
        }
        // A holder that follows the map answers from a later session. One that is dead is fenced while that can be done.
        let is_unwanted = !self.uses_panels && ending.panels > 0;
        if is_list_due(now, link, is_unwanted) {
            link.ask_for_list(now, &mut self.records, &mut self.outbox);
        }
        self.busy.extend((is_unwanted || silence.is_some() || link.is_busy()).then_some(holder));
        silence.map(|it| (ending, it))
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
        fences: &Fences,
    ) {
        match message {
            FenceMessage::Save(fence) if fences.covering(fence).is_some() => {
                return self.outbox.send(cell, 0, FenceMessage::Saved(fence));
            }
            FenceMessage::Save(_) if self.saving.len() >= SESSIONS_MAX => return,
            FenceMessage::Save(fence) => {
                _ = self.saving.entry(fence).or_default().askers.insert(cell)
            }
            FenceMessage::Saved(fence) => self.herald.note_saved(cell, fence),
            FenceMessage::Spread(ending, _) if self.everywhere.has(ending) => {
                return self.outbox.send(cell, 0, FenceMessage::Everywhere(ending));
            }
            FenceMessage::Spread(ending, silence) => {
                if self.patience.admit(now, ending.fence, silence) {
                    self.herald.begin(ending);
                }
            }
            FenceMessage::Everywhere(ending) if self.everywhere.has(ending) => return,
            FenceMessage::Everywhere(ending) => self.end_sessions(now, ending),
        }
        self.has_changes = true;
        self.tick_soon(now);
    }

    fn end_sessions(&mut self, now: Time, ending: Ending) {
        self.everywhere.0.insert(ending.fence.counter, ending);
        self.patience.count(now, ending.fence);
        self.herald.end(ending);
        for (&holder, link) in &mut self.links {
            if link.stage == Stage::Member && ending.covers(link.session.ending()) {
                link.enter(Stage::Ending);
                self.busy.insert(holder);
            }
        }
    }

    pub(super) fn confirm_fence(&mut self, fence: Fence) {
        for cell in self.saving.remove(&fence).into_iter().flat_map(|it| it.askers) {
            probe::hit("cell: a fence was saved for another cell");
            self.outbox.send(cell, 0, FenceMessage::Saved(fence));
        }
    }
}

fn is_list_due(now: Time, link: &Link, is_unwanted: bool) -> bool {
    let interval = |copies: usize| match is_unwanted {
        true => UNWANTED_LIST_INTERVAL,
        false => LIST_INTERVAL + LIST_INTERVAL_PER_COPY * copies as u32,
    };
    link.listed.is_some_and(|(copies, at)| now - at >= interval(copies))
}
