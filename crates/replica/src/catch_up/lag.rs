//! Makes sure that a follower which is behind gains on its leader.
//!
//! A leader that works flat out applies entries as fast as any follower can. So a follower says when
//! it is behind, and how far it has got. The leader then throttles proposals whenever the gap hasn't
//! shrunk by one entry for every two that the follower has applied. That holds whatever the entries
//! cost. A follower that makes no progress slows nobody.
//!
//! One that is behind in *receiving* can't tell, since its pings are as late as its entries. The leader
//! sees that it goes on asking for a lease in vain, and throttles until it has got one.

use std::time::Duration;

use huddle_base::Time;

use crate::Timing;

/// A follower is waited for until it has applied nothing for this many times `disk_stall`. Guessed:
/// one checkpoint of a busy table may take so long.
const STALLS_WITHOUT_PROGRESS_MAX: u32 = 3;
/// A follower with a backlog lets others campaign first, for this many leases after its last ping.
/// Derived: one for the promises to run out, and one for an election.
const YIELDED_LEASES: u32 = 2;

/// A follower's view of its own lag.
#[derive(Default)]
pub(crate) struct OwnLag {
    /// What the leader had applied at its last ping.
    pinged_index: u64,
    pinged_at: Time,
    /// An entry that the leader has applied and this replica hasn't, and when it heard so.
    timed_entry: Option<(u64, Time)>,
    /// It becomes so when that entry has waited long, and stays so until it is within one ping.
    is_behind: bool,
}

impl OwnLag {
    /// Takes a ping. Returns what to tell the leader, if anything: how far it is, or none for level.
    pub fn report(
        &mut self,
        now: Time,
        timing: Timing,
        leaders_index: u64,
        own_index: u64,
    ) -> Option<Option<u64>> {
        let is_level = own_index >= std::mem::replace(&mut self.pinged_index, leaders_index);
        self.pinged_at = now;
        self.timed_entry.take_if(|(index, _)| *index <= own_index);
        let (_, since) = *self.timed_entry.get_or_insert((leaders_index, now));
        let was_behind = self.is_behind;
        self.is_behind = !is_level && (was_behind || now - since >= timing.disk_stall);
        (self.is_behind || was_behind).then_some(self.is_behind.then_some(own_index))
    }

    /// Whether it was behind at the last ping, and hasn't made that up since.
    pub fn is_behind(&self, own_index: u64) -> bool {
        self.is_behind && own_index < self.pinged_index
    }

    /// Whether to put off campaigning, since a leader serves nothing until it has applied its backlog.
    /// That ends soon, because no other replica may be able to win.
    pub fn yields(&self, now: Time, timing: Timing, own_index: u64) -> bool {
        let has_backlog = self.is_behind(own_index)
            || (own_index < self.pinged_index && now >= self.pinged_at + timing.lease);
        has_backlog && now < self.pinged_at + timing.lease * YIELDED_LEASES
    }
}

/// A leader's view of a follower that has said that it is behind.
#[derive(Clone, Copy)]
pub(crate) struct Laggard {
    applied_index: u64,
    /// How many entries it may lack, in halves.
    allowed_halves: u64,
    is_too_far_behind: bool,
    reported_at: Time,
    progressed_at: Option<Time>,
}

impl Laggard {
    /// What the leader knows after a report, and after what it `knew`.
    pub fn after_report(
        knew: Option<Self>,
        now: Time,
        timing: Timing,
        leaders_index: u64,
        applied_index: u64,
    ) -> Self {
        let gap_halves = leaders_index.saturating_sub(applied_index).saturating_mul(2);
        let knew = knew.filter(|it| now - it.reported_at < patience(timing));
        let progress = knew.map_or(0, |it| applied_index.saturating_sub(it.applied_index));
        let progressed_at = (progress > 0).then_some(now).or(knew.and_then(|it| it.progressed_at));
        // What it lost before it was waited for needn't be made up at once.
        let allowed_halves = match knew.filter(|it| it.is_active(now, timing)) {
            Some(knew) => knew.allowed_halves.saturating_sub(progress),
            None => gap_halves,
        };
        Self {
            applied_index: applied_index.max(knew.map_or(0, |it| it.applied_index)),
            allowed_halves,
            is_too_far_behind: gap_halves > allowed_halves,
            reported_at: now,
            progressed_at,
        }
    }

    pub fn needs_throttle(&self, now: Time, timing: Timing) -> bool {
        self.is_too_far_behind
            && now - self.reported_at < timing.disk_stall
            && self.is_active(now, timing)
    }

    fn is_active(&self, now: Time, timing: Timing) -> bool {
        self.progressed_at.is_some_and(|at| now - at < patience(timing))
    }
}

/// A leader's view of a follower that lags too far to be granted the leases that it asks for.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leaseless {
    /// When it was last judged, and what it held then.
    judged: Option<(Time, u64)>,
    throttles_until: Time,
}

impl Leaseless {
    /// Takes note of a ping without a grant, at which it `lags` so, or doesn't.
    pub fn note_ping(&mut self, now: Time, timing: Timing, lags: bool, held_index: u64) {
        // It counts as unsound after a whole stall without a lease.
        let span = timing.disk_stall / 2;
        match self.judged {
            _ if !lags => self.judged = None,
            Some((at, _)) if now - at < span => {}
            judged => {
                if judged.is_some_and(|(_, held_then)| held_then < held_index) {
                    self.throttles_until = now + span + timing.renew;
                }
                self.judged = Some((now, held_index));
            }
        }
    }

    pub fn needs_throttle(&self, now: Time) -> bool {
        now < self.throttles_until
    }
}

pub(crate) fn patience(timing: Timing) -> Duration {
    timing.disk_stall * STALLS_WITHOUT_PROGRESS_MAX
}
