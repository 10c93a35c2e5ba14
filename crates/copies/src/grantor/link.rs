//! What a leader knows of one session: what it may hold, and which questions it has yet to answer.
//!
//! Invariant: once the session has been listed, each of its copies is in `items` or in `revocations`.

use std::collections::VecDeque;

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, Time, UnixMillis};
use huddle_wire::KeyHash;
use huddle_wire::copies::{GrantorSays, Place, Session};

use super::actions::{Address, Outbox};
use super::counts::Counts;

/// A session is asked for its list once it seems to have this many more copies than twice its last list had,
/// since it doesn't say which it drops. Guessed.
const UNLISTED_COPIES_MAX: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Joining,
    Member,
    /// It holds nothing, and is granted nothing.
    Leaving,
    /// It is being fenced.
    Ending {
        /// The panels that may lack the fence.
        panels: Vec<u16>,
        /// Since they were first asked.
        ticks: u32,
    },
}

#[derive(Debug)]
pub(super) struct Link {
    pub session: Session,
    /// None until a router has called, and once its connection has closed.
    pub address: Option<Address>,
    pub stage: Stage,
    /// Whether the log has the entry that ends that stage.
    pub is_proposed: bool,
    /// Each with the position of its grant, and its expiry.
    items: SeededMap<KeyHash, (u64, UnixMillis)>,
    /// None of them expires before this.
    pub expiry_floor: UnixMillis,
    /// The length of its last list, and when that came. None if this leader has had none.
    pub listed: Option<(usize, Time)>,
    pub listing: Option<Question>,
    /// Oldest first. The changes that wait for them bound these.
    pub revocations: VecDeque<(Question, Vec<KeyHash>)>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Question {
    pub place: Place,
    pub asked_at: Time,
    /// Ticks are counted, and not time, so that a leader that was paused blames nobody.
    pub ticks: u32,
}

impl Question {
    fn new(now: Time, outbox: &mut Outbox) -> Self {
        Self { place: outbox.next_place(), asked_at: now, ticks: 0 }
    }
}

impl Link {
    pub fn new(session: Session, address: Option<Address>, stage: Stage) -> Self {
        let (items, revocations) = Default::default();
        let (is_proposed, expiry_floor, listed, listing) = (false, UnixMillis::NEVER, None, None);
        Self {
            session,
            address,
            stage,
            is_proposed,
            items,
            expiry_floor,
            listed,
            listing,
            revocations,
        }
    }

    pub fn enter(&mut self, stage: Stage) {
        (self.stage, self.is_proposed) = (stage, false);
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Whether it waits for the holder, the log or other cells.
    pub fn is_busy(&self) -> bool {
        self.stage != Stage::Member || self.listing.is_some() || !self.revocations.is_empty()
    }

    pub fn may_hold(&self, item: KeyHash) -> bool {
        self.listed.is_none() || self.items.contains_key(&item)
    }

    pub fn note_grant(&mut self, position: u64, item: KeyHash, expires_at: UnixMillis) {
        self.items.insert(item, (position, expires_at));
        self.expiry_floor = self.expiry_floor.min(expires_at);
    }

    /// Revokes those of the items that it may hold, and says whether there were any.
    pub fn revoke(
        &mut self,
        now: Time,
        items: &[KeyHash],
        revoking: &mut Counts,
        outbox: &mut Outbox,
    ) -> bool {
        let is_held = |item: &KeyHash| self.items.remove(item).is_some() || self.listed.is_none();
        let items = Vec::from_iter(items.iter().copied().filter(is_held));
        if items.is_empty() {
            return false;
        }
        let question = Question::new(now, outbox);
        outbox.tell(self.address, self.session, question.place, GrantorSays::Revoke(items.clone()));
        if !planted::is_on(Bug::SkipRevocation) {
            revoking.add(&items);
            self.revocations.push_back((question, items));
        }
        true
    }

    /// Those that expire before `limit`. The caller revokes them.
    pub fn expiring(&mut self, limit: UnixMillis) -> Vec<KeyHash> {
        let (mut items, mut floor) = (Vec::new(), UnixMillis::NEVER);
        for (&item, &(_, expires_at)) in &self.items {
            if expires_at < limit { items.push(item) } else { floor = floor.min(expires_at) }
        }
        self.expiry_floor = floor;
        items.sort_unstable();
        items
    }

    pub fn has_outgrown_list(&self) -> bool {
        self.listed.is_some_and(|(count, _)| self.len() >= 2 * count + UNLISTED_COPIES_MAX)
    }

    pub fn ask_for_list(&mut self, now: Time, outbox: &mut Outbox) {
        if self.listing.is_none() {
            let place = self.listing.insert(Question::new(now, outbox)).place;
            outbox.tell(self.address, self.session, place, GrantorSays::List);
        }
    }

    /// The holder ignores any earlier grant that isn't in its list, but a later one may be on its way.
    pub fn take_list(&mut self, now: Time, asked: Place, list: Vec<(KeyHash, UnixMillis)>) {
        let undoes_grants = planted::is_on(Bug::ListUndoesGrant);
        self.items.retain(|_, &mut (position, _)| position > asked.position && !undoes_grants);
        self.listed = Some((list.len(), now));
        for (item, expires_at) in list {
            if !self.items.contains_key(&item) {
                self.note_grant(0, item, expires_at);
            }
        }
    }

    /// Sends the questions again that `is_due` picks.
    pub fn repeat(&mut self, outbox: &mut Outbox, is_due: impl Fn(&mut Question) -> bool) {
        for (question, items) in &mut self.revocations {
            if is_due(question) {
                let body = GrantorSays::Revoke(items.clone());
                outbox.tell(self.address, self.session, question.place, body);
            }
        }
        if let Some(question) = &mut self.listing
            && is_due(question)
        {
            outbox.tell(self.address, self.session, question.place, GrantorSays::List);
        }
    }
}
