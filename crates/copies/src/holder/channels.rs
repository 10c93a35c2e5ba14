//! What a holder hears from each cell, and what it says there.
//!
//! Messages may be lost or reordered, and come from deposed leaders. So each has a [`Place`]. A revocation is
//! carried out whenever it comes. A grant is ignored if anything with a later place has been answered: the
//! leader takes that answer to cover it.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, Time, probe};
use huddle_wire::copies::{
    Fence, GrantorSays, HolderSays, Place, Session, ToGrantor, ToHolder, Wanted,
};
use huddle_wire::limits::REFILL_KEYS_MAX;
use huddle_wire::{CellId, CellStage, KeyHash, Map};

use super::{Copies, Copy};

/// A cell's copies are given up once none has been used or wanted for this long. Guessed.
const IDLE_MAX: Duration = Duration::from_secs(20);
/// A new session asks each cell for a page of its earlier copies this often. Guessed.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Channel {
    /// The latest revocation or request for the list. It is kept for good.
    answered: Place,
    /// The latest term in which it was granted anything.
    term: u64,
    /// When a copy was last used or wanted. None once the cell has been told that it is idle.
    pub useful_at: Option<Time>,
    pub items: BTreeSet<KeyHash>,
    /// Those of them that an earlier session had, and that are yet to be asked for again.
    to_renew: Vec<KeyHash>,
    /// The items whose value is awaited.
    pub refilling: SeededMap<KeyHash, Refill>,
    /// Those of them that are yet to be asked for.
    pub to_fill: Vec<Wanted>,
}

#[derive(Clone, Copy)]
pub(super) struct Refill {
    pub until: Time,
    /// Whether it replaces a copy that a write has revoked. Otherwise it is the item's first.
    pub follows_write: bool,
}

impl Copies {
    /// Takes a cell's message, and returns the answers to its sender.
    pub fn handle_message(&mut self, now: Time, message: ToHolder) -> Vec<ToGrantor> {
        let ToHolder { cell, session, place, body } = message;
        let answers = match body {
            // That process may only be frozen, so nothing is said in its name.
            _ if session.holder != self.session.holder => {
                probe::hit("holder: ignored a message for an earlier incarnation");
                Vec::new()
            }
            GrantorSays::Ended(fence) => {
                self.handle_fence(now, fence);
                Vec::new()
            }
            GrantorSays::Revoke(_) | GrantorSays::List if session != self.session => {
                vec![HolderSays::Hello]
            }
            GrantorSays::Revoke(items) => {
                self.note_answered(cell, place);
                let refill = self.revoke(now, cell, &items);
                [HolderSays::Dropped(place)].into_iter().chain(refill).collect()
            }
            GrantorSays::List => {
                self.note_answered(cell, place);
                vec![HolderSays::Listed(place, self.list(cell))]
            }
            GrantorSays::Grant(key, copy) if session == self.session => {
                let channel = self.channels.entry(cell).or_default();
                let is_late = place < channel.answered && !planted::is_on(Bug::TakeLateGrant);
                channel.term = channel.term.max(place.term);
                if is_late {
                    probe::hit("holder: a grant came too late");
                }
                self.take_grant(cell, &key, copy.filter(|_| !is_late));
                Vec::new()
            }
            GrantorSays::Grant(..) | GrantorSays::NotLeader(_) => Vec::new(),
        };
        answers.into_iter().map(|body| ToGrantor { cell, session: self.session, body }).collect()
    }

    fn note_answered(&mut self, cell: CellId, place: Place) {
        let channel = self.channels.entry(cell).or_default();
        channel.answered = channel.answered.max(place);
    }

    fn list(&self, cell: CellId) -> Vec<(KeyHash, huddle_base::UnixMillis)> {
        let held = self.held.read();
        let copies = self.channels[&cell].items.iter().map(|&item| (item, &held.copies[&item]));
        let current = copies.filter(|(_, copy)| copy.session == self.session.number);
        current.map(|(item, copy)| (item, copy.expires_at)).collect()
    }

    /// What to say to a new leader of `cell`, or on a new connection, if it may be on that cell's roster.
    pub fn hello(&self, cell: CellId) -> Option<ToGrantor> {
        let hello = ToGrantor { cell, session: self.session, body: HolderSays::Hello };
        self.channels.contains_key(&cell).then_some(hello)
    }

    /// Opens the next session, if the fence ends the present one.
    pub fn handle_fence(&mut self, now: Time, fence: Fence) {
        if fence.covers(self.session.fence()) {
            probe::hit("holder: its session had been fenced");
            self.open_session(
                now,
                Session { number: fence.number.saturating_add(1), ..self.session },
            );
        }
    }

    /// Follows the map's panels, and drops the copies of cells and histories that have ended.
    pub fn follow_map(&mut self, now: Time, map: &Map) {
        let has_ended = |(&cell, channel): (&CellId, &Channel)| {
            let is_removed = map.cell(cell).is_some_and(|it| it.stage == CellStage::Removed);
            (is_removed || map.losses.has_left_behind(cell, channel.term)).then_some(cell)
        };
        let ended = Vec::from_iter(self.channels.iter().filter_map(has_ended));
        ended.into_iter().for_each(|cell| self.flush(cell));
        let panels = map.panels_for_session();
        if panels != self.session.panels {
            let number = self.session.number.saturating_add(1);
            self.open_session(now, Session { number, panels, ..self.session });
        }
    }

    fn open_session(&mut self, now: Time, session: Session) {
        (self.session, self.held.write().session) = (session, session);
        for channel in self.channels.values_mut() {
            channel.to_renew = channel.items.iter().copied().collect();
            channel.refilling.clear();
            channel.to_fill.clear();
            self.due = now;
        }
        self.wake_waiting_routers();
    }

    /// What is to be sent to cells' leaders now. Call it when it is [due](Self::due).
    pub fn take_messages(&mut self, now: Time) -> Vec<ToGrantor> {
        let mut messages = Vec::new();
        let mut due = Time::NEVER;
        for cell in Vec::from_iter(self.channels.keys().copied()) {
            self.renew_some(now, cell);
            let channel = self.channels.entry(cell).or_default();
            channel.refilling.retain(|_, refill| now < refill.until);
            if !channel.to_renew.is_empty() {
                due = due.min(now + RENEWAL_INTERVAL);
            }
            let is_idle = channel.useful_at.take_if(|at| now - *at >= IDLE_MAX).is_some();
            due = due.min(channel.useful_at.map_or(Time::NEVER, |at| at + IDLE_MAX));
            let body = match std::mem::take(&mut channel.to_fill) {
                // The leader will ask for the list, and find it empty.
                _ if is_idle => {
                    self.flush(cell);
                    HolderSays::Hello
                }
                wanted if wanted.is_empty() => continue,
                wanted => HolderSays::Fill(wanted),
            };
            messages.push(ToGrantor { cell, session: self.session, body });
        }
        self.due = due;
        messages
    }

    fn renew_some(&mut self, now: Time, cell: CellId) {
        while let Some(channel) = self.channels.get_mut(&cell)
            && channel.to_fill.len() < REFILL_KEYS_MAX
            && let Some(item) = channel.to_renew.pop()
        {
            let held = self.held.read();
            let is_left = |copy: &&Copy| {
                copy.session != self.session.number && !channel.refilling.contains_key(&item)
            };
            let key = held.copies.get(&item).filter(is_left).map(|copy| copy.key.clone());
            drop(held);
            key.into_iter().for_each(|key| self.fill(now, cell, item, &key));
        }
    }
}
