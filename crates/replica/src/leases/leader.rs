//! One term's leases, as the leader counts them. Every time here is on the leader's clock.
//!
//! - The leader's lease runs from when it *sent* a ping that a follower has answered.
//! - Nothing that it grants outlasts its own lease.
//! - Only a follower that keeps up is granted one.
//!
//! A *quiet* leader pings half as often. Its leases are as long as ever, so nobody notices its death later.

use std::time::Duration;

use huddle_base::{Time, probe, shrunk};
use huddle_wire::replica::Grant;

use crate::{Seat, Timing};

/// Derived: one lease for its grants to run out, and one for its last proposals to be applied.
const HANDOVER_LEASES_MAX: u32 = 2;
/// Guessed: one lease until a leader finds itself unheard, and two for what TCP had to send again.
const RECENT_LEASES: u32 = 3;
/// A leader steps down once its lease has lapsed between this many pings in a row. Guessed: more than a
/// hiccup, and with the election still under 2 s.
const LAPSES_MAX: u32 = 4;
/// Lapses are in a row if no more pings than this lie between them. Guessed.
const LAPSE_PINGS_MAX: u32 = 3;
/// A leader is quiet once it has been asked nothing for this many leases. Guessed: a cell in use never is.
const QUIET_LEASES: u32 = 5;

pub(crate) struct LeaderLeases {
    timing: Timing,
    lease_until: Time,
    /// When the last thing granted to anybody runs out.
    granted_until: Time,
    /// When the last regular ping was sent, and when the next is due.
    pinged_at: Time,
    ping_due: Time,
    /// When it was last asked anything, and the end of its log then.
    used: (Time, u64),
    turn_at: Time,
    /// When the oldest ping was sent that neither follower has answered.
    unanswered_since: Option<Time>,
    /// How often in a row a pong has come only after the lease had run out, and when the last did.
    lapses: (u32, Time),
    /// What was committed one ping ago. A follower that still lacks it is lagging.
    committed_at_ping: u64,
    followers: [Follower; 3],
    /// Fenced incarnations, which still have leases but will never acknowledge again. Each got its
    /// lease from a different ping within one lease, so they are few.
    fenced: Vec<Follower>,
    /// When it decided to hand over.
    handover_since: Option<Time>,
    preferred_successor: Option<Seat>,
    waits_for_successor: bool,
    /// Since when its table has been full, or the only one that is crowded.
    table_full_since: Option<Time>,
    table_strides: u64,
    last_stride_at: Time,
    /// The last applied entry that the followers were told of.
    announced_index: u64,
}

#[derive(Clone, Copy, Default)]
struct Follower {
    /// How far its log matches, synced or not. A crash ends its lease, so memory is enough.
    held_index: u64,
    lease_until: Time,
    /// What had been applied when its present run of leases began.
    floor: u64,
    /// Its request for a lease, on its own clock, and when that came.
    asked: Option<(Time, Time)>,
    wants_lease: bool,
    /// Until then it is granted none.
    withheld_until: Time,
    /// When the last ping that it answered was sent.
    answered: Time,
    /// The last entry that it has been asked about, for being late.
    asked_index: u64,
    /// Whether it has answered any ping since the last regular one was sent.
    has_answered_lately: bool,
}

impl LeaderLeases {
    pub fn new(now: Time, timing: Timing) -> Self {
        Self {
            timing,
            lease_until: Time::ZERO,
            granted_until: Time::ZERO,
            pinged_at: Time::ZERO,
            ping_due: now,
            used: (now, 0),
            turn_at: now,
            unanswered_since: None,
            lapses: (0, Time::ZERO),
            committed_at_ping: 0,
            followers: [Follower::default(); 3],
            fenced: Vec::new(),
            handover_since: None,
            preferred_successor: None,
            waits_for_successor: false,
            table_full_since: None,
            table_strides: 0,
            last_stride_at: now,
            announced_index: 0,
        }
    }

    pub fn lease_until(&self) -> Time {
        self.lease_until
    }

    /// Whether a ping has been answered that is at most one and a half of their intervals old.
    pub fn hears_promptly(&self, now: Time) -> bool {
        now + self.timing.lease <= self.lease_until + self.timing.renew * 3 / 2
    }

    pub fn is_ping_due(&self, now: Time) -> bool {
        now >= self.ping_due
    }

    pub fn has_lease(&self, now: Time, peer: Seat) -> bool {
        now < self.followers[peer].lease_until
    }

    /// Whether both followers have a lease, which one that is silent, stopping or slow has not.
    pub fn are_followers_sound(&self, now: Time) -> bool {
        self.followers.iter().filter(|follower| now < follower.lease_until).count() == 2
    }

    /// Whether a regular ping was sent at this very instant.
    pub fn has_just_pinged(&self, now: Time) -> bool {
        now == self.pinged_at
    }

    /// It has been asked something, or something is amiss. So it isn't quiet.
    pub fn note_use(&mut self, now: Time) {
        self.used.0 = now;
        self.ping_due = self.ping_due.min(self.pinged_at + self.timing.renew);
    }

    /// Whether a long turn has kept it from its sockets.
    fn was_busy(&self, now: Time) -> bool {
        now > self.ping_due + self.timing.renew
    }

    /// A turn begins, and its log ends at `index`.
    pub fn note_turn(&mut self, now: Time, index: u64) {
        let last_turn = std::mem::replace(&mut self.turn_at, now);
        // That turn's ping has left only now. A leader that was paused for a lease gets no such excuse.
        if self.unanswered_since == Some(last_turn)
            && self.was_busy(now)
            && (self.timing.renew * 2..self.timing.lease).contains(&(now - last_turn))
        {
            self.unanswered_since = Some(now);
        }
        if std::mem::replace(&mut self.used.1, index) != index {
            self.note_use(now);
        }
    }

    /// The time from the last regular ping, or one that is due, to the next.
    pub fn interval(&self, now: Time) -> Duration {
        if now < self.ping_due {
            return self.ping_due - self.pinged_at;
        }
        let is_well = |it: &&Follower| it.has_answered_lately && now < it.lease_until;
        let is_quiet = now - self.used.0 >= self.timing.lease * QUIET_LEASES
            && self.followers.iter().filter(is_well).count() == 2
            && now < self.ping_due + self.timing.renew / 2
            && self.handover_since.is_none();
        if is_quiet { self.timing.renew * 2 } else { self.timing.renew }
    }

    pub fn note_pinged(&mut self, now: Time, committed: u64) {
        // It steps down as soon after it was cut off as if it hadn't been quiet.
        let usual = self.pinged_at + self.timing.renew;
        let was_quiet = self.ping_due > usual && now < self.lease_until;
        self.unanswered_since.get_or_insert(if was_quiet { usual } else { now });
        (self.pinged_at, self.ping_due) = (now, now + self.interval(now));
        self.committed_at_ping = committed;
        self.followers.iter_mut().for_each(|follower| follower.has_answered_lately = false);
    }

    /// A follower has answered the ping with a promise not to vote.
    pub fn note_promise(&mut self, now: Time, sent: Time) {
        // After a long turn of its own, it can't tell when the answer came.
        if self.lease_until <= now && now < sent + self.timing.lease && !self.was_busy(now) {
            let (count, last_at) = self.lapses;
            let is_in_a_row = now <= last_at + self.timing.renew * LAPSE_PINGS_MAX;
            self.lapses = (if is_in_a_row { count + 1 } else { 1 }, now);
        }
        self.lease_until = self.lease_until.max(sent + self.timing.lease);
        self.unanswered_since.take_if(|since| sent >= *since);
    }

    /// Says whether it is that follower's first answer since the last regular ping.
    pub fn note_pong(&mut self, now: Time, peer: Seat, sent: Time, asked: Option<Time>) -> bool {
        let follower = &mut self.followers[peer];
        follower.asked = follower.asked.max(asked.map(|it| (it, now)));
        follower.wants_lease = asked.is_some();
        follower.answered = follower.answered.max(sent);
        !std::mem::replace(&mut follower.has_answered_lately, true)
    }

    /// Whether to ask a late follower now if it holds `index`. It is asked once, and only if it has a lease.
    pub fn take_question(&mut self, now: Time, peer: Seat, index: u64) -> bool {
        let follower = &mut self.followers[peer];
        let may_lack = now < follower.lease_until && follower.held_index < index;
        may_lack && std::mem::replace(&mut follower.asked_index, index) < index
    }

    pub fn held_index(&self, peer: Seat) -> u64 {
        self.followers[peer].held_index
    }

    /// How far its log matches, if it has lately answered a ping.
    pub fn held_index_if_heard(&self, now: Time, peer: Seat) -> Option<u64> {
        let follower = &self.followers[peer];
        (now < follower.answered + self.timing.disk_stall).then_some(follower.held_index)
    }

    /// Whether the last of its pongs asked for a lease.
    pub fn wants_lease(&self, peer: Seat) -> bool {
        self.followers[peer].wants_lease
    }

    pub fn note_held(&mut self, peer: Seat, index: u64) {
        self.followers[peer].held_index = self.followers[peer].held_index.max(index);
    }

    /// Whether it should step down. Followers that get its pings but can't answer would otherwise
    /// never elect another, and nor would those whose answers take nearly a whole lease.
    pub fn is_unheard(&self, now: Time) -> bool {
        self.unanswered_since.is_some_and(|since| now >= since + self.timing.lease)
            || self.lapses.0 >= LAPSES_MAX
    }

    /// Whether both followers have answered so lately that they are probably running.
    pub fn has_heard_both_lately(&self, now: Time) -> bool {
        let is_recent = |it: &&Follower| {
            it.answered > Time::ZERO && now < it.answered + self.timing.lease * RECENT_LEASES
        };
        self.followers.iter().filter(is_recent).count() == 2
    }

    /// Forgets a seat's incarnation, but goes on honouring its lease.
    pub fn fence(&mut self, now: Time, peer: Seat) {
        let former = std::mem::take(&mut self.followers[peer]);
        if now < former.lease_until {
            probe::hit("replica: a fenced incarnation still has a lease");
            self.fenced.retain(|earlier| now < earlier.lease_until);
            self.fenced.push(former);
        }
    }

    pub fn grant_span(&mut self, now: Time) -> Option<Duration> {
        if now >= self.lease_until || self.handover_since.is_some() {
            return None;
        }
        self.granted_until = self.lease_until;
        Some(shrunk(self.lease_until - now))
    }

    pub fn withhold(&mut self, peer: Seat, until: Time) {
        self.followers[peer].withheld_until = until;
    }

    /// Answers a follower's request for a read lease, unless it lags.
    pub fn grant(&mut self, now: Time, peer: Seat, applied_index: u64) -> Option<Grant> {
        let (asked, came_at) = self.followers[peer].asked.take()?;
        let Follower { held_index, withheld_until, .. } = self.followers[peer];
        if held_index < self.committed_at_ping || now < withheld_until {
            probe::hit("replica: a lagging follower gets no lease");
            return None;
        }
        // The follower counts from its request. Between quiet pings, it needs the time that has passed since.
        let waited =
            (now - came_at).min(self.ping_due - self.pinged_at).saturating_sub(self.timing.renew);
        let span = self.grant_span(now)? + shrunk(waited);
        let follower = &mut self.followers[peer];
        if now >= follower.lease_until {
            follower.floor = applied_index;
        }
        follower.lease_until = self.lease_until;
        Some(Grant { asked, span, floor: follower.floor })
    }

    /// The last entry that every lease holder has.
    pub fn held_by_all(&self, now: Time) -> u64 {
        self.holders(now).map(|holder| holder.held_index).min().unwrap_or(u64::MAX)
    }

    /// Stops granting, so that it can hand over once the grants have run out.
    pub fn begin_handover(&mut self, now: Time) {
        self.handover_since.get_or_insert(now);
        self.note_use(now);
    }

    pub fn is_handing_over(&self) -> bool {
        self.handover_since.is_some()
    }

    /// Whether it takes proposals: until it is handing over and all its grants have run out.
    pub fn accepts_proposals(&self, now: Time) -> bool {
        self.handover_since.is_none() || now < self.granted_until
    }

    /// Whether it has waited long enough for its last proposals.
    pub fn must_hand_over(&self, now: Time) -> bool {
        self.handover_since
            .is_some_and(|since| now >= since + self.timing.lease * HANDOVER_LEASES_MAX)
    }

    /// Whether a follower holds `index`, and has answered a ping that was sent within one lease.
    pub fn is_in_step(&self, now: Time, peer: Seat, index: u64) -> bool {
        let follower = &self.followers[peer];
        follower.held_index >= index && now < follower.answered + self.timing.lease
    }

    pub fn prefer_successor(&mut self, seat: Option<Seat>) {
        self.preferred_successor = seat;
    }

    pub fn wait_for_successor(&mut self) {
        self.waits_for_successor = true;
    }

    /// Whether to give the preferred successor more time for the entry `index`. It gets about one ping's interval.
    pub fn awaits_successor(&self, now: Time, index: u64) -> bool {
        self.waits_for_successor
            && now < self.granted_until + self.timing.renew
            && self.preferred_successor.is_some_and(|it| self.followers[it].held_index < index)
    }

    /// The follower with the longest log; of two alike the preferred, or else the last to answer.
    pub fn best_successor(&self, peers: [Seat; 2]) -> Option<Seat> {
        peers.into_iter().max_by_key(|&peer| {
            let follower = &self.followers[peer];
            (follower.held_index, self.preferred_successor == Some(peer), follower.answered)
        })
    }

    /// The followers are about to be told what has been applied. Says whether that is news.
    pub fn note_announced(&mut self, applied_index: u64) -> bool {
        std::mem::replace(&mut self.announced_index, applied_index) < applied_index
    }

    /// A flood fills the leader's table first, since followers apply after it. If its checkpoint is
    /// making strides, it may soon have room again.
    pub fn note_table(&mut self, now: Time, is_full: bool, strides: u64) {
        if std::mem::replace(&mut self.table_strides, strides) != strides {
            self.last_stride_at = now;
        }
        self.table_full_since = is_full.then(|| self.table_full_since.unwrap_or(now));
    }

    /// Whether its table has long been full while both followers have room, as their leases show.
    pub fn is_blocked_by_own_table(&self, now: Time) -> bool {
        let stall = self.timing.disk_stall;
        // Strides earn only a quarter more. The fault may be its own, and must end within 2 s, of
        // which the handover takes up to a lease.
        let ends =
            |since: Time| (since.max(self.last_stride_at) + stall).min(since + stall * 5 / 4);
        self.table_full_since.is_some_and(|since| now >= ends(since))
            && self.are_followers_sound(now)
    }

    pub fn timeout(&self, now: Time, committed: u64) -> Time {
        let blocking = self.holders(now).filter(|holder| holder.held_index < committed);
        let grants_end = self.handover_since.map(|_| self.granted_until).filter(|end| now < *end);
        blocking.map(|holder| holder.lease_until).chain(grants_end).fold(self.ping_due, Time::min)
    }

    fn holders(&self, now: Time) -> impl Iterator<Item = &Follower> {
        self.followers.iter().chain(&self.fenced).filter(move |holder| now < holder.lease_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strides_let_a_leader_keep_a_full_table_a_little_longer() {
        for all_strides in [vec![1; 8], [vec![1], vec![2; 8]].concat(), Vec::from_iter(1..=10)] {
            let (mut leases, mut now) =
                (LeaderLeases::new(Time::ZERO, Timing::default()), Time::ZERO);
            leases.followers[1..].iter_mut().for_each(|it| it.lease_until = Time::NEVER);
            for strides in all_strides {
                leases.note_table(now, true, strides);
                assert!(!leases.is_blocked_by_own_table(now));
                now = now + leases.timing.disk_stall / 8;
            }
            assert!(leases.is_blocked_by_own_table(now));
        }
    }
}
