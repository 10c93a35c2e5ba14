//! What a leader knows of one session: what it may hold, and which questions it has yet to answer.
//!
//! Invariant: once the session has been listed, each of its copies has a record with one of its tags, or is in `revocations`.

use std::collections::VecDeque;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::copies::{GrantorSays, ListPage, Place, Session};
use huddle_wire::vouching::Naming;
use huddle_wire::{KeyHash, ServerId};

use super::actions::Outbox;
use super::counts::Counts;
use super::fencing::Fencing;
use super::records::{Records, Tag};

/// A session is asked for its list once it seems to have this many more copies than twice its last list had,
/// since it doesn't say which it drops. Guessed.
const UNLISTED_COPIES_MAX: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// It, or its latest naming, is yet to be logged.
    Joining,
    Member,
    /// It holds nothing, and is granted nothing.
    Leaving,
    /// Its fence is to be logged.
    Ending,
}

#[derive(Debug)]
pub(super) struct Link {
    pub session: Session,
    /// None for a router on the roster of an earlier release, and for a session that has closed.
    pub server: Option<ServerId>,
    /// Whether its process has seemed to end since it last spoke. That may be wrong, so it only hastens a fence.
    pub seems_dead: bool,
    /// The latest that has been heard. The log has it whenever the session is a member.
    pub naming: Option<Naming>,
    pub fencing: Fencing,
    pub stage: Stage,
    /// Whether the log has the entry that ends that stage.
    pub is_proposed: bool,
    /// That of its latest list, and of all that it was granted since that was asked for.
    pub tag: Tag,
    /// The length of its last list, and when that came. None if this leader has had none.
    pub listed: Option<(usize, Time)>,
    pub listing: Option<Listing>,
    /// Oldest first. The changes that wait for them bound these.
    pub revocations: VecDeque<(Question, Vec<KeyHash>)>,
}

/// A list that is coming, page by page.
#[derive(Clone, Copy, Debug)]
pub(super) struct Listing {
    pub question: Question,
    from: KeyHash,
    /// That of the records which it will replace.
    earlier: Tag,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Question {
    pub place: Place,
    pub asked_at: Time,
    /// Ticks are counted, and not time, so that a leader that was paused blames nobody.
    pub ticks: u32,
    /// Whether a later revocation has been answered since it was last sent.
    pub is_overtaken: bool,
}

impl Question {
    fn new(now: Time, outbox: &mut Outbox) -> Self {
        Self { place: outbox.next_place(), asked_at: now, ticks: 0, is_overtaken: false }
    }
}

impl Link {
    /// For a session that holds nothing.
    pub fn new(now: Time, session: Session, stage: Stage, tag: Tag) -> Self {
        let (server, seems_dead, is_proposed, listing, revocations) = Default::default();
        Self {
            session,
            server,
            seems_dead,
            naming: None,
            fencing: Fencing::default(),
            stage,
            is_proposed,
            tag,
            listed: Some((0, now)),
            listing,
            revocations,
        }
    }

    pub fn enter(&mut self, stage: Stage) {
        (self.stage, self.is_proposed) = (stage, false);
    }

    /// Says whether the naming is news. An end that has been decided rests on the last one.
    pub fn rename(&mut self, naming: Naming) -> bool {
        let is_news = self.stage != Stage::Ending
            && self.naming.is_none_or(|it| it.revision < naming.revision);
        if is_news {
            self.naming = Some(naming);
            if self.stage != Stage::Leaving {
                self.enter(Stage::Joining);
            }
        }
        is_news
    }

    pub fn revision(&self) -> u32 {
        self.naming.map_or(0, |it| it.revision)
    }

    /// Tells a server which naming the log has.
    pub fn confirm_naming(&self, outbox: &mut Outbox) {
        if self.stage == Stage::Member {
            outbox.tell(
                self.server,
                self.session,
                outbox.last,
                GrantorSays::Named(self.revision()),
            );
        }
    }

    /// Whether it waits for the holder, the log or other cells.
    pub fn is_busy(&self) -> bool {
        self.stage != Stage::Member || self.listing.is_some() || !self.revocations.is_empty()
    }

    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        self.listing.map(|it| it.earlier).into_iter().chain([self.tag])
    }

    pub fn revoke(
        &mut self,
        now: Time,
        items: Vec<KeyHash>,
        revoking: &mut Counts,
        outbox: &mut Outbox,
    ) {
        let question = Question::new(now, outbox);
        outbox.tell(self.server, self.session, question.place, GrantorSays::Revoke(items.clone()));
        if !planted::is_on(Bug::SkipRevocation) {
            revoking.add(&items);
            self.revocations.push_back((question, items));
        }
    }

    pub fn has_outgrown_list(&self, records: &Records) -> bool {
        let copies = records.count(self.tag);
        self.listed.is_some_and(|(count, _)| copies >= 2 * count + UNLISTED_COPIES_MAX)
    }

    pub fn ask_for_list(&mut self, now: Time, records: &mut Records, outbox: &mut Outbox) {
        if self.listing.is_none() {
            let earlier = std::mem::replace(&mut self.tag, records.new_tag(self.session.holder));
            self.ask_for_page(now, (KeyHash(0), earlier), outbox);
        }
    }

    fn ask_for_page(&mut self, now: Time, (from, earlier): (KeyHash, Tag), outbox: &mut Outbox) {
        let question = Question::new(now, outbox);
        self.listing = Some(Listing { question, from, earlier });
        outbox.tell(self.server, self.session, question.place, GrantorSays::List(from));
    }

    /// The holder ignores any earlier grant that isn't in its list, but a later one may be on its way.
    pub fn tag_for_grant(&self) -> Tag {
        let listing = self.listing.filter(|_| planted::is_on(Bug::ListUndoesGrant));
        listing.map_or(self.tag, |it| it.earlier)
    }

    /// Takes the answer to the request that had the place `asked`, and says whether it completes the list.
    pub fn take_page(
        &mut self,
        now: Time,
        (asked, page): (Place, ListPage),
        records: &mut Records,
        outbox: &mut Outbox,
    ) -> bool {
        let Some(listing) = self.listing.take_if(|it| it.question.place == asked) else {
            return false;
        };
        for copy in page.copies {
            records.add_listed(now, copy, (self.tag, listing.earlier));
        }
        if let Some(next) = page.next.filter(|_| !planted::is_on(Bug::TakePageForList)) {
            probe::hit("cell: a list had another page");
            self.ask_for_page(now, (next, listing.earlier), outbox);
            return false;
        }
        records.retire(listing.earlier);
        self.listed = Some((records.count(self.tag), now));
        true
    }

    /// Sends the questions again that `is_due` picks. That is told whether one stands between two other revocations.
    pub fn repeat(&mut self, outbox: &mut Outbox, is_due: impl Fn(&mut Question, bool) -> bool) {
        let inner = 1..self.revocations.len().saturating_sub(1);
        for (at, (question, items)) in self.revocations.iter_mut().enumerate() {
            if is_due(question, inner.contains(&at)) {
                let body = GrantorSays::Revoke(items.clone());
                outbox.tell(self.server, self.session, question.place, body);
            }
        }
        if let Some(Listing { question, from, .. }) = &mut self.listing
            && is_due(question, false)
        {
            outbox.tell(self.server, self.session, question.place, GrantorSays::List(*from));
        }
    }
}
