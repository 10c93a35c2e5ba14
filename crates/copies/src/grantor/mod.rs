//! A leader's side of copies: who may hold which items, and which revocations are unanswered.
//!
//! The roster and the fences are in the cell's log. All else is here, and lasts for one term. `link` has
//! one session, `roster` its way onto the roster and off it, and `fencing` the end of a silent one. `records` has
//! who holds what, and `pushes` the copies that servers get unasked.
//!
//! The cell logs a change only once it has called [`Grantor::revoke`], and the items aren't [being revoked](Grantor::is_revoking).
//! None of them is granted from then on: the change keeps its [`Claim`] until it is in the log, and the cell
//! grants nothing that an unapplied entry or a prepared share names.

mod actions;
mod changing;
mod counts;
mod fencing;
mod granting;
mod lateness;
mod link;
mod patience;
mod pushes;
mod records;
mod roster;
#[cfg(test)]
mod tests;
mod wishes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, WallClock, probe};
use huddle_wire::copies::{GrantorSays, HolderSays, Place, ToGrantor};
use huddle_wire::limits::COPY_BYTES_MAX;
use huddle_wire::vouching::Naming;
use huddle_wire::{CellId, KeyHash, RouterId, ServerId};

use self::actions::Outbox;
pub use self::actions::{Action, Member, RosterChange};
use self::changing::Changing;
pub use self::changing::Claim;
pub use self::counts::Counts;
use self::lateness::Lateness;
use self::link::Link;
use self::patience::Patience;
use self::pushes::Invitation;
use self::records::Records;
pub use self::wishes::Wish;
use self::wishes::Wishes;
use crate::Fences;
use crate::holder::USE_REPORT_INTERVAL;

/// While anything is unanswered, it is looked at this often. Guessed.
const TICK: Duration = Duration::from_millis(25);
/// An item isn't copied once it has less than this left, so that its delete need wait for nobody. Derived:
/// longer than a fence takes.
const EXPIRES_SOON_MILLIS: i64 = 1000;
/// Those that expire this much later are revoked with it, to share its messages. Guessed.
const EXPIRY_BATCH_MILLIS: i64 = 100;
/// The most that are so revoked in one turn. Guessed.
const EXPIRY_BATCH_ITEMS_MAX: usize = 4096;
/// A copy counts as in use for this long after it was granted or reported. Derived: it outlasts one lost report.
pub const IN_USE_FOR: Duration = USE_REPORT_INTERVAL.saturating_mul(5).checked_div(2).unwrap();

/// One leader's grants. Hand it inputs, call [`Grantor::advance`] and [`Grantor::propose`], and drain
/// [`Grantor::poll_action`].
#[derive(Debug)]
pub struct Grantor {
    history: u32,
    /// Every holder that is on the roster, or about to be.
    links: BTreeMap<RouterId, Link>,
    /// Those of them that may wait for something. A tick looks only at these.
    busy: BTreeSet<RouterId>,
    /// Those that have yet to send this leader a list, and so may hold anything.
    unlisted: BTreeSet<RouterId>,
    /// Those that hold servers' bundles.
    servers: BTreeMap<ServerId, RouterId>,
    invitations: BTreeMap<ServerId, Invitation>,
    records: Records,
    /// The items that holders have reported as read, until the cell takes them.
    used: Vec<KeyHash>,
    /// The items that have been revoked, each with its known holders, likewise.
    revoked: Vec<(KeyHash, u32)>,
    /// How many unanswered revocations name each item.
    revoking: Counts,
    changing: Changing,
    wishes: Wishes,
    /// The holders whose sessions are being banned.
    banning: BTreeSet<RouterId>,
    patience: Patience,
    /// Those that it has sent to known holders, until the cell takes the count.
    revocations_sent: u32,
    lateness: Lateness,
    /// Whether there may be something to propose.
    has_changes: bool,
    tick_at: Time,
    /// When a tick next looks at every link.
    review_at: Time,
    outbox: Outbox,
}

impl Grantor {
    /// For the leader of `term`, which has applied all that earlier ones logged.
    pub fn new(
        now: Time,
        (cell, term, history): (CellId, u64, u32),
        roster: impl Iterator<Item = (Member, Option<Naming>)>,
    ) -> Self {
        let (links, busy, unlisted, servers, invitations, records) = Default::default();
        let (revoking, wishes, banning, lateness, actions) = Default::default();
        let patience = Patience::default();
        let mut grantor = Self {
            history,
            links,
            busy,
            unlisted,
            servers,
            invitations,
            records,
            used: Vec::new(),
            revoked: Vec::new(),
            revoking,
            changing: Changing::default(),
            wishes,
            banning,
            patience,
            revocations_sent: 0,
            lateness,
            has_changes: true,
            tick_at: now + TICK,
            review_at: now,
            outbox: Outbox { cell, last: Place { term, position: 0 }, actions },
        };
        roster.for_each(|member| grantor.inherit(now, member));
        grantor
    }

    /// Takes a holder's message. `fences` are those that the cell has applied.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: ServerId,
        message: ToGrantor,
        fences: &Fences,
    ) {
        let ToGrantor { session, naming: Some(naming), body, .. } = message else { return };
        if body == HolderSays::Hello {
            // That holds for all its processes but the speaker, which is acquitted below.
            self.handle_ended_process(from);
        }
        if let Some(fence) = fences.covering(session.fence()) {
            self.outbox.tell(Some(from), session, self.outbox.last, GrantorSays::Ended(fence));
        } else {
            self.meet(now, session, matches!(body, HolderSays::Fill(_) | HolderSays::Accept));
        }
        let Some(link) = self.links.get_mut(&session.holder).filter(|it| it.session == session)
        else {
            return;
        };
        link.seems_dead = false;
        self.has_changes |= link.rename(naming);
        if link.server.replace(from) != Some(from) {
            link.repeat(&mut self.outbox, |_, _| true);
        }
        self.busy.insert(session.holder);
        match body {
            HolderSays::Hello => link.ask_for_list(now, &mut self.records, &mut self.outbox),
            HolderSays::Fill(wanted) => self.wishes.add_wanted(session, &wanted),
            HolderSays::Dropped(place, wanted) => {
                self.wishes.add_wanted(session, &wanted);
                let at = link.revocations.iter().position(|it| it.0.place == place);
                let earlier = link.revocations.range_mut(..at.unwrap_or(0));
                earlier.for_each(|it| it.0.is_overtaken = true);
                if let Some((question, items)) = at.and_then(|at| link.revocations.remove(at)) {
                    self.revoking.remove(&items);
                    self.patience.note_answer(now, question.ticks);
                    self.lateness.note(now, session.holder, now - question.asked_at);
                }
            }
            HolderSays::Listed(place, page) => {
                if link.take_page(now, (place, page), &mut self.records, &mut self.outbox) {
                    self.unlisted.remove(&session.holder);
                    self.dismiss_if_idle(session);
                }
            }
            HolderSays::Accept => self.accept(now, from, session),
            HolderSays::Rename => link.confirm_naming(&mut self.outbox),
            HolderSays::Closed => self.close(now, session),
            // It is for the ledger.
            HolderSays::Wish(_) => {}
            HolderSays::Used(items) => {
                items.iter().for_each(|&item| self.records.note_used(now, item, link.tags()));
                self.used.extend(items);
            }
        }
        self.tick_soon(now);
    }

    /// The processes that have held that server's bundles seem to have ended.
    pub fn handle_ended_process(&mut self, server: ServerId) {
        let links = self.links.values_mut().filter(|link| link.server == Some(server));
        links.for_each(|link| link.seems_dead = true);
    }

    /// Takes a claim on items that are about to change.
    pub fn claim(&self, items: &[KeyHash]) -> Claim {
        self.changing.claim(items)
    }

    /// Whether anything has a claim on the item.
    pub fn is_changing(&self, item: KeyHash) -> bool {
        self.changing.has(item)
    }

    /// Whether anything has a claim on any item.
    pub fn has_claims(&self) -> bool {
        !self.changing.is_empty()
    }

    /// Revokes every copy of the claimed items, and says how many sessions may have had any.
    pub fn revoke<'a>(&mut self, now: Time, claims: impl IntoIterator<Item = &'a Claim>) -> usize {
        let mut held = BTreeMap::<_, Vec<_>>::new();
        for &item in claims.into_iter().flat_map(Claim::items) {
            // An open revocation has gone to all of those. To ask them anew would keep a busy item's writes waiting.
            let unlisted = self.unlisted.iter().take_while(|_| !self.revoking.has_any(&[item]));
            for holder in self.records.holders(item).chain(unlisted.copied()) {
                held.entry(holder).or_default().push(item);
            }
            let known = self.records.remove(item);
            self.revoked.extend((known > 0).then_some((item, known)));
        }
        let (sessions, mut servers) = (held.len(), 0);
        for (holder, mut items) in held {
            probe::hit("cell: a copy was revoked");
            items.dedup();
            let link = self.links.get_mut(&holder).expect("a link's records end with it");
            link.revoke(now, items, &mut self.revoking, &mut self.outbox);
            servers += usize::from(link.listed.is_some());
            self.busy.insert(holder);
            self.tick_soon(now);
        }
        self.revocations_sent = self.revocations_sent.saturating_add(servers as u32);
        sessions
    }

    /// The revocations that it has sent to servers since the last call.
    pub fn take_revocations_sent(&mut self) -> u32 {
        std::mem::take(&mut self.revocations_sent)
    }

    /// The items whose known copies it has revoked since the last call, and how many of each. Call it in each turn.
    pub fn take_revoked(&mut self) -> Vec<(KeyHash, u32)> {
        std::mem::take(&mut self.revoked)
    }

    /// How many sessions have yet to send their lists, and so are sent every revocation.
    pub fn unlisted(&self) -> usize {
        self.unlisted.len()
    }

    /// Whether a revocation of any of the items is unanswered.
    pub fn is_revoking(&self, items: &[KeyHash]) -> bool {
        self.revoking.has_any(items)
    }

    /// Whether that has ended for some item, since the last call.
    pub fn take_has_freed(&mut self) -> bool {
        std::mem::take(&mut self.revoking.has_shrunk)
    }

    /// The servers that may hold the item, and haven't been told to drop it.
    pub fn holders(&self, item: KeyHash) -> BTreeSet<ServerId> {
        let holders = self.records.holders(item).chain(self.unlisted.iter().copied());
        holders.filter_map(|holder| self.links[&holder].server).collect()
    }

    /// Whether there are any.
    pub fn is_held(&self, item: KeyHash) -> bool {
        !self.unlisted.is_empty() || self.records.holders(item).next().is_some()
    }

    /// Whether a copy of the item may be being read now, which its holder would report only later.
    pub fn is_in_use(&self, now: Time, item: KeyHash) -> bool {
        !self.unlisted.is_empty() || self.records.was_used_within(now, item, IN_USE_FOR)
    }

    /// The items whose copies holders have reported as read, since the last call. Call it in each turn.
    pub fn take_used(&mut self) -> Vec<KeyHash> {
        std::mem::take(&mut self.used)
    }

    /// Whether an item is small enough to be copied, and has long enough to live.
    pub fn may_copy(value_bytes: usize, expires_at: UnixMillis, wall_time: UnixMillis) -> bool {
        value_bytes <= COPY_BYTES_MAX && expires_at >= wall_time.plus(EXPIRES_SOON_MILLIS)
    }

    /// Revokes the copies that expire soon.
    pub fn revoke_expiring(&mut self, now: Time, wall_time: UnixMillis) {
        if self.first_expiry() >= wall_time.plus(EXPIRES_SOON_MILLIS) {
            return;
        }
        probe::hit("cell: a copy was revoked before its expiry");
        let limit = wall_time.plus(EXPIRES_SOON_MILLIS + EXPIRY_BATCH_MILLIS);
        let expiring = self.records.expiring().take_while(|&(expires_at, _)| expires_at < limit);
        let items = Vec::from_iter(expiring.take(EXPIRY_BATCH_ITEMS_MAX).map(|(_, item)| item));
        // `may_copy` keeps them from being granted again.
        self.revoke(now, [&self.claim(&items)]);
    }

    fn first_expiry(&self) -> UnixMillis {
        let first = self.records.expiring().next();
        let first = first.filter(|_| !planted::is_on(Bug::ExpireWithoutRevoking));
        first.map_or(UnixMillis::NEVER, |(expires_at, _)| expires_at)
    }

    fn tick_soon(&mut self, now: Time) {
        self.tick_at = self.tick_at.min(now + TICK);
    }

    /// The next thing to send.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.actions.pop_front()
    }

    /// When it next has work.
    pub fn poll_timeout(&self, wall_clock: WallClock) -> Time {
        let expiry_at = wall_clock.when(self.first_expiry().plus(1 - EXPIRES_SOON_MILLIS));
        if self.revoking.has_shrunk || self.has_changes {
            Time::ZERO
        } else {
            self.tick_at.min(expiry_at)
        }
    }
}
