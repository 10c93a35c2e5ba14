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
    Fence, GrantorSays, HolderSays, ListPage, Place, Session, ToGrantor, ToHolder, Wanted,
};
use huddle_wire::limits::REFILL_KEYS_MAX;
use huddle_wire::{CellId, CellStage, KeyHash, Map};

use super::{Copies, Copy};

/// A new session asks each cell for a page of its earlier copies this often. Guessed.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(10);
/// It then asks all cells together for this many at most. Derived: a fifth of a core.
const RENEWED_AT_ONCE_MAX: usize = 1024;
/// A server that is full asks for so many, this often. It may have been fenced for being slow, and would be again.
/// Guessed: a twentieth of the time of a server at a tenth of its speed.
const RENEWED_WHILE_FULL_MAX: usize = 32;
const FULL_INTERVAL: Duration = Duration::from_millis(200);
/// Refills that have timed out are looked for no more often than this. Guessed.
const TIMEOUTS_INTERVAL: Duration = Duration::from_millis(100);
/// The copies in one page of a list. Derived: a page from each of 400 holders takes a new leader 0.1 s.
pub const LIST_PAGE_COPIES_DEFAULT: usize = 512;

#[derive(Default)]
pub(super) struct Channel {
    /// The latest revocation or request for the list. It is kept for good.
    answered: Place,
    /// The latest term in which it was granted anything.
    term: u64,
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
    /// Whether it replaces a copy that a write has revoked. Otherwise it renews one of an earlier session.
    pub follows_write: bool,
}

impl Copies {
    /// Takes a cell's message, and returns the answers to its sender.
    pub fn handle_message(&mut self, now: Time, message: ToHolder) -> Vec<ToGrantor> {
        let ToHolder { cell, session, place, body } = message;
        let revision = match &body {
            GrantorSays::Grant(_, Some(copy)) | GrantorSays::Push(_, copy, _) => copy.revision,
            _ => self.revision,
        };
        // The owner may fence by an earlier naming, whatever it has logged in an earlier time on its roster.
        let is_misnamed = revision != self.revision && !planted::is_on(Bug::TakeMisnamedGrant);
        let answers = match body {
            // That process may only be frozen, so nothing is said in its name. A greeting shows the leader who is here now.
            _ if session.holder != self.session.holder => {
                probe::hit("holder: ignored a message for an earlier incarnation");
                let is_awaited = matches!(body, GrantorSays::Revoke(_)) && !self.is_closed;
                Vec::from_iter(is_awaited.then_some(HolderSays::Hello))
            }
            _ if self.is_closed => {
                let is_asked = matches!(body, GrantorSays::Revoke(_) | GrantorSays::List(_));
                let closed = ToGrantor::new(cell, session, HolderSays::Closed);
                return Vec::from_iter(is_asked.then_some(closed));
            }
            GrantorSays::Ended(fence) => {
                self.handle_fence(now, fence);
                Vec::new()
            }
            GrantorSays::Revoke(_) | GrantorSays::List(_) if session != self.session => {
                vec![HolderSays::Hello]
            }
            GrantorSays::Revoke(items) => {
                self.note_answered(cell, place);
                vec![HolderSays::Dropped(place, self.revoke(now, cell, &items))]
            }
            GrantorSays::List(from) => {
                self.note_answered(cell, place);
                vec![HolderSays::Listed(place, self.list(cell, from))]
            }
            GrantorSays::Named(revision) if session == self.session => {
                self.note_logged(cell, revision);
                Vec::new()
            }
            GrantorSays::Grant(key, _) | GrantorSays::Push(key, ..)
                if session == self.session && is_misnamed =>
            {
                probe::hit("holder: a grant was for an earlier naming");
                self.ask_again(now, cell, &key);
                vec![HolderSays::Rename]
            }
            GrantorSays::Grant(key, copy) if session == self.session => {
                let is_in_time = self.is_in_time(cell, place) || planted::is_on(Bug::TakeLateGrant);
                if copy.is_some() && is_in_time {
                    self.note_logged(cell, revision);
                }
                self.take_grant(now, (cell, &key), copy.filter(|_| is_in_time), None);
                Vec::new()
            }
            GrantorSays::Push(key, copy, terms)
                if session == self.session || planted::is_on(Bug::TakePushOfEndedSession) =>
            {
                if self.is_in_time(cell, place) || planted::is_on(Bug::TakeLatePush) {
                    self.note_logged(cell, revision);
                    self.take_grant(now, (cell, &key), Some(copy), Some(terms));
                }
                Vec::new()
            }
            GrantorSays::Grant(..)
            | GrantorSays::Push(..)
            | GrantorSays::Invite
            | GrantorSays::Named(_)
            | GrantorSays::NotLeader(_) => Vec::new(),
        };
        answers.into_iter().map(|body| ToGrantor::new(cell, self.session, body)).collect()
    }

    fn note_logged(&mut self, cell: CellId, revision: u32) {
        if self.held.read().logged_by(cell) < revision {
            self.held.write().note_logged(cell, revision);
        }
    }

    /// A copy that was asked for has come in vain.
    fn ask_again(&mut self, now: Time, cell: CellId, key: &[u8]) {
        let item = KeyHash::of(key);
        if self.channels.get(&cell).is_some_and(|it| it.refilling.contains_key(&item)) {
            self.fill(now, cell, item, key);
        }
    }

    /// What to tell the owners that may not have logged this revision of its naming. Unless that is new, it leaves out
    /// those of which it has no copies.
    pub(crate) fn rename(&mut self, revision: u32) -> Vec<ToGrantor> {
        let is_new = std::mem::replace(&mut self.revision, revision) != revision;
        let held = self.held.read();
        let is_behind = |(cell, channel): &(&CellId, &Channel)| {
            held.logged_by(**cell) < revision && (is_new || !channel.items.is_empty())
        };
        let behind = self.channels.iter().filter(is_behind).filter(|_| !self.is_closed);
        behind.map(|(&cell, _)| ToGrantor::new(cell, self.session, HolderSays::Rename)).collect()
    }

    pub(crate) fn revision(&self) -> u32 {
        self.revision
    }

    /// Whether it may be on some roster.
    pub(crate) fn may_hold(&self) -> bool {
        !self.channels.is_empty() && !self.is_closed
    }

    fn note_answered(&mut self, cell: CellId, place: Place) {
        let channel = self.channels.entry(cell).or_default();
        channel.answered = channel.answered.max(place);
    }

    /// Whether a grant may be taken.
    fn is_in_time(&mut self, cell: CellId, place: Place) -> bool {
        let channel = self.channels.entry(cell).or_default();
        channel.term = channel.term.max(place.term);
        if place < channel.answered {
            probe::hit("holder: a grant came too late");
        }
        place >= channel.answered
    }

    fn list(&self, cell: CellId, from: KeyHash) -> ListPage {
        let (held, mut items) =
            (self.held.read(), self.channels[&cell].items.range(from..).copied());
        let current = |item| {
            let copy = held.of_any_session(item).filter(|it| it.session == self.session.number)?;
            Some((item, copy.expires_at))
        };
        let copies = items.by_ref().take(self.list_page_copies).filter_map(current).collect();
        ListPage { copies, next: items.next() }
    }

    /// Stops using copies for good, so that no write need wait for a fence. Returns what to tell cells' leaders.
    pub fn close(&mut self, now: Time) -> Vec<ToGrantor> {
        if std::mem::replace(&mut self.is_closed, true) {
            return Vec::new();
        }
        let session = self.session;
        if !planted::is_on(Bug::UseCopyAfterClosing) {
            self.open_session(now, Session { number: session.number.saturating_add(1), ..session });
        }
        let closed = |&cell| ToGrantor::new(cell, session, HolderSays::Closed);
        self.channels.keys().map(closed).collect()
    }

    /// Opens the next session, if the fence ends the present one.
    pub fn handle_fence(&mut self, now: Time, fence: Fence) {
        if fence.covers(self.session.fence()) {
            probe::hit("holder: its session had been fenced");
            self.fences += 1;
            self.open_session(
                now,
                Session { number: fence.number.saturating_add(1), ..self.session },
            );
        }
    }

    /// Drops the copies of cells and histories that have ended.
    pub fn follow_map(&mut self, map: &Map) {
        self.uses.follow_map(map);
        let has_ended = |(&cell, channel): (&CellId, &Channel)| {
            let is_removed = map.cell(cell).is_some_and(|it| it.stage == CellStage::Removed);
            (is_removed || map.losses.has_left_behind(cell, channel.term)).then_some(cell)
        };
        let ended = Vec::from_iter(self.channels.iter().filter_map(has_ended));
        ended.into_iter().for_each(|cell| self.flush(cell));
    }

    fn open_session(&mut self, now: Time, session: Session) {
        (self.session, self.held.write().session) = (session, session);
        for channel in self.channels.values_mut() {
            channel.to_renew = channel.items.iter().copied().collect();
            let missed = channel.refilling.drain().filter(|(_, refill)| refill.follows_write);
            for item in BTreeSet::from_iter(missed.map(|(item, _)| item)) {
                self.keeper.miss_refill(item);
            }
            channel.to_fill.clear();
            self.due = now;
        }
    }

    /// Its server's cutoff holds reads back, so renewals give way for a while.
    pub fn note_full(&mut self, now: Time) {
        self.full_until = now + FULL_INTERVAL;
    }

    /// What is to be sent to cells' leaders now. Call it when it is [due](Self::due).
    pub fn take_messages(&mut self, now: Time) -> Vec<ToGrantor> {
        let (mut messages, mut due, mut renewals) = (Vec::new(), Time::NEVER, RENEWED_AT_ONCE_MAX);
        if now < self.full_until {
            renewals = 0;
            if now >= self.renewed_at + FULL_INTERVAL {
                (renewals, self.renewed_at) = (RENEWED_WHILE_FULL_MAX, now);
            }
        }
        for cell in Vec::from_iter(self.channels.keys().copied().filter(|_| !self.is_closed)) {
            self.end_late_refills(now, cell);
            self.renew_some(now, cell, &mut renewals);
            let channel = self.channels.entry(cell).or_default();
            if !channel.to_renew.is_empty() {
                due = due.min(now + RENEWAL_INTERVAL);
            } else if !channel.refilling.is_empty() {
                due = due.min(now + TIMEOUTS_INTERVAL);
            }
            let wanted = std::mem::take(&mut channel.to_fill);
            if !wanted.is_empty() {
                messages.push(ToGrantor::new(cell, self.session, HolderSays::Fill(wanted)));
            }
        }
        messages.extend(self.take_use_reports(now));
        self.due = due.min(self.uses.due());
        messages
    }

    /// An earlier session's copy is asked for until the cell has answered.
    fn end_late_refills(&mut self, now: Time, cell: CellId) {
        let channel = self.channels.entry(cell).or_default();
        let late = channel.refilling.extract_if(|_, refill| refill.until <= now);
        for item in BTreeSet::from_iter(late.map(|(item, _)| item)) {
            match channel.items.contains(&item) {
                true => channel.to_renew.push(item),
                false => self.keeper.miss_refill(item),
            }
        }
    }

    fn renew_some(&mut self, now: Time, cell: CellId, renewals: &mut usize) {
        while let Some(channel) = self.channels.get_mut(&cell)
            && channel.to_fill.len().max(channel.refilling.len()) < REFILL_KEYS_MAX
            && *renewals > 0
            && let Some(item) = channel.to_renew.pop()
        {
            *renewals -= 1;
            let held = self.held.read();
            let is_left = |copy: &&Copy| {
                copy.session != self.session.number && !channel.refilling.contains_key(&item)
            };
            let key = held.of_any_session(item).filter(is_left).map(|copy| copy.key.clone());
            drop(held);
            key.into_iter().for_each(|key| self.fill(now, cell, item, &key));
        }
    }
}
