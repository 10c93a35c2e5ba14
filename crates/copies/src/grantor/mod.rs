//! A leader's side of copies: who may hold which items, and which revocations are unanswered.
//!
//! The roster and the fences are in the cell's log. All else is here, and lasts for one term. `link` has
//! one session, `roster` its way onto the roster and off it, and `fencing` the end of a silent one.
//!
//! The cell must keep two rules. It logs a change only once it has called [`Grantor::revoke`], and the items
//! aren't [being revoked](Grantor::is_revoking). From that call until the change is applied, it grants none of them.

mod actions;
mod counts;
mod fencing;
mod lateness;
mod link;
mod roster;
mod wishes;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_base::{Time, UnixMillis, WallClock, probe};
use huddle_wire::copies::{Fence, Granted, GrantorSays, HolderSays, Place, ToGrantor};
use huddle_wire::limits::{COPY_BYTES_MAX, REFILL_KEYS_MAX};
use huddle_wire::snapshot::Age;
use huddle_wire::{CellId, ConnectionId, KeyHash, RouterId, keyspace};

use self::actions::Outbox;
pub use self::actions::{Action, Address, Member, RosterChange};
pub use self::counts::Counts;
use self::fencing::Saving;
use self::lateness::Lateness;
use self::link::{Link, Stage};
pub use self::wishes::Wish;
use self::wishes::Wishes;
use crate::Fences;

/// While anything is unanswered, it is looked at this often. Guessed.
const TICK: Duration = Duration::from_millis(25);
/// The most copies that one session has from one cell. Guessed: its list is then about a megabyte.
const COPIES_PER_SESSION_MAX: usize = 1 << 16;
/// An item isn't copied once it has less than this left, so that its delete need wait for nobody. Derived:
/// longer than a fence takes.
const EXPIRES_SOON_MILLIS: i64 = 1000;
/// Those that expire this much later are revoked with it, since finding them takes a look at all. Guessed.
const EXPIRY_BATCH_MILLIS: i64 = 100;

/// One leader's grants. Hand it inputs, call [`Grantor::advance`] and [`Grantor::propose`], and drain
/// [`Grantor::poll_action`].
#[derive(Debug)]
pub struct Grantor {
    history: u32,
    /// Every holder that is on the roster, or about to be.
    links: BTreeMap<RouterId, Link>,
    /// How many unanswered revocations name each item.
    revoking: Counts,
    /// No copy expires before this.
    expiry_floor: UnixMillis,
    wishes: Wishes,
    /// The fences that other cells have asked for.
    saving: BTreeMap<Fence, Saving>,
    lateness: Lateness,
    /// Whether there may be something to propose.
    has_changes: bool,
    tick_at: Time,
    outbox: Outbox,
}

impl Grantor {
    /// For the leader of `term`, which has applied all that earlier ones logged.
    pub fn new(
        now: Time,
        (cell, term, history): (CellId, u64, u32),
        roster: impl Iterator<Item = Member>,
    ) -> Self {
        let (links, revoking, wishes, saving, lateness, actions) = Default::default();
        let mut grantor = Self {
            history,
            links,
            revoking,
            expiry_floor: UnixMillis::NEVER,
            wishes,
            saving,
            lateness,
            has_changes: true,
            tick_at: now + TICK,
            outbox: Outbox { cell, last: Place { term, position: 0 }, actions },
        };
        roster.for_each(|member| grantor.inherit(now, member));
        grantor
    }

    /// Takes a holder's message. `fences` are those that the cell has applied.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: Address,
        message: ToGrantor,
        fences: &Fences,
    ) {
        let ToGrantor { session, body, .. } = message;
        if let Some(fence) = fences.covering(session.fence()) {
            self.outbox.tell(Some(from), session, self.outbox.last, GrantorSays::Ended(fence));
        } else {
            self.meet(now, session, matches!(body, HolderSays::Fill(_)));
        }
        let Some(link) = self.links.get_mut(&session.holder).filter(|it| it.session == session)
        else {
            return;
        };
        if link.address.replace(from) != Some(from) {
            link.repeat(&mut self.outbox, |_| true);
        }
        match body {
            HolderSays::Hello => link.ask_for_list(now, &mut self.outbox),
            HolderSays::Fill(wanted) => {
                let wanted = wanted.iter().take(REFILL_KEYS_MAX);
                for it in wanted.filter(|it| keyspace::is_within_limit(&it.key)) {
                    self.wishes.add(KeyHash::of(&it.key), &it.key, (session, it.version));
                }
            }
            HolderSays::Dropped(place) => {
                let at = link.revocations.iter().position(|it| it.0.place == place);
                if let Some((question, items)) = at.and_then(|at| link.revocations.remove(at)) {
                    self.revoking.remove(&items);
                    self.lateness.note(now, session.holder, now - question.asked_at);
                }
            }
            HolderSays::Listed(place, list) => {
                if link.listing.take_if(|it| it.place == place).is_some() {
                    link.take_list(now, place, list);
                    self.expiry_floor = self.expiry_floor.min(link.expiry_floor);
                    self.dismiss_if_idle(session);
                }
            }
        }
        self.tick_soon(now);
    }

    /// A router's connection has closed. It is fenced unless it calls again.
    pub fn handle_closed(&mut self, now: Time, connection: ConnectionId) {
        let address = Some(Address::Router(connection));
        for link in self.links.values_mut().filter(|link| link.address == address) {
            link.address = None;
            link.ask_for_list(now, &mut self.outbox);
            self.tick_at = self.tick_at.min(now + TICK);
        }
    }

    /// Revokes every copy of the items. Says how many sessions may have had any.
    pub fn revoke(&mut self, now: Time, items: &[KeyHash]) -> usize {
        let revoke =
            |link: &mut Link| link.revoke(now, items, &mut self.revoking, &mut self.outbox);
        let count = self.links.values_mut().map(revoke).filter(|&has_any| has_any).count();
        if count > 0 {
            probe::hit("cell: a copy was revoked");
            self.tick_soon(now);
        }
        count
    }

    /// Whether a revocation of any of the items is unanswered.
    pub fn is_revoking(&self, items: &[KeyHash]) -> bool {
        self.revoking.has_any(items)
    }

    /// Whether that has ended for some item, since the last call.
    pub fn take_has_freed(&mut self) -> bool {
        std::mem::take(&mut self.revoking.has_shrunk)
    }

    /// Those that may hold the item, and haven't been told to drop it. Some may have no address yet.
    pub fn holders(&self, item: KeyHash) -> impl Iterator<Item = Option<Address>> {
        self.links.values().filter(move |link| link.may_hold(item)).map(|link| link.address)
    }

    /// Whether somebody waits for a copy of the item.
    pub fn is_wanted(&self, item: KeyHash) -> bool {
        self.wishes.has(item)
    }

    /// Takes all wishes, if any `is_ready`. Each must go to [`Self::grant`] or [`Self::postpone`].
    pub fn take_wishes(&mut self, is_ready: impl Fn(&Wish) -> bool) -> Vec<Wish> {
        match self.wishes.all.iter().any(is_ready) {
            true => std::mem::take(&mut self.wishes).all,
            false => Vec::new(),
        }
    }

    /// Puts a wish back, because its item is changing.
    pub fn postpone(&mut self, Wish { item, key, askers }: Wish) {
        askers.into_iter().for_each(|asker| self.wishes.add(item, &key, asker));
    }

    /// Answers a wish with the item's value, age and expiry, if it has them. Says how many copies it made.
    pub fn grant(
        &mut self,
        now: Time,
        wish: Wish,
        found: Option<(Bytes, Age, UnixMillis)>,
    ) -> usize {
        let (Wish { item, key, askers }, mut count) = (wish, 0);
        for (session, version) in askers {
            let Some(link) = self.links.get_mut(&session.holder).filter(|it| it.session == session)
            else {
                continue;
            };
            let has_room = match link.stage {
                Stage::Joining if !planted::is_on(Bug::GrantBeforeRoster) => {
                    self.wishes.add(item, &key, (session, version));
                    continue;
                }
                Stage::Joining | Stage::Member => link.len() < COPIES_PER_SESSION_MAX,
                Stage::Leaving | Stage::Ending { .. } => false,
            };
            let place = self.outbox.next_place();
            let copy = found.clone().filter(|_| has_room).map(|(value, age, expires_at)| {
                probe::hit("cell: a copy was refilled");
                if !planted::is_on(Bug::ForgetRefill) {
                    link.note_grant(place.position, item, expires_at);
                }
                Granted { value: (version != Some(age.changed)).then_some(value), age, expires_at }
            });
            count += usize::from(copy.is_some());
            self.outbox.tell(link.address, session, place, GrantorSays::Grant(key.clone(), copy));
            self.expiry_floor = self.expiry_floor.min(link.expiry_floor);
            if link.has_outgrown_list() {
                link.ask_for_list(now, &mut self.outbox);
                self.tick_soon(now);
            }
        }
        count
    }

    /// Whether an item is small enough to be copied, and has long enough to live.
    pub fn may_copy(value_bytes: usize, expires_at: UnixMillis, wall_time: UnixMillis) -> bool {
        value_bytes <= COPY_BYTES_MAX && expires_at >= wall_time.plus(EXPIRES_SOON_MILLIS)
    }

    /// Revokes the copies that expire soon.
    pub fn revoke_expiring(&mut self, now: Time, wall_time: UnixMillis) {
        if self.expiry_floor >= wall_time.plus(EXPIRES_SOON_MILLIS) {
            return;
        }
        let limit = wall_time.plus(EXPIRES_SOON_MILLIS + EXPIRY_BATCH_MILLIS);
        for link in self.links.values_mut().filter(|link| link.expiry_floor < limit) {
            let items = link.expiring(limit);
            if !planted::is_on(Bug::ExpireWithoutRevoking)
                && link.revoke(now, &items, &mut self.revoking, &mut self.outbox)
            {
                probe::hit("cell: a copy was revoked before its expiry");
            }
        }
        let floors = self.links.values().map(|link| link.expiry_floor);
        self.expiry_floor = floors.min().unwrap_or(UnixMillis::NEVER);
        self.tick_soon(now);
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
        let expiry_at = wall_clock.when(self.expiry_floor.plus(1 - EXPIRES_SOON_MILLIS));
        if self.revoking.has_shrunk { Time::ZERO } else { self.tick_at.min(expiry_at) }
    }
}
