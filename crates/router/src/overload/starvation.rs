//! What one of many routers does while most of a large cluster is too slow for it.
//!
//! The limit never goes below two queries. But two from each of hundreds of routers can keep servers from
//! ever electing leaders again. So a process takes *samples* of how long answers and handshakes take. A dead
//! cell gives none, or prompt refusals, so a slow median shows a queue that all share.
//!
//! - The longer that queue, the less is lateness held against a server: see [`Starvation::patience`].
//! - After two slow samples in a row, with a *jam* at some servers, the cluster is *starved*. Requests of every kind then count toward a rate, beyond which
//!   queries are refused. As in TCP, a slow sample cuts that by a part, and each other answer adds to it.
//! - What only looks like a queue may be distance. So the longer ago the last jam, the more delay is put up with.
//!
//! Meanwhile the router also reconnects and searches more slowly, takes no copies, and blames no leader.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::{Time, TokenBucket, decay};
use huddle_wire::ServerId;

/// With no more routers than this, their limits are enough. Measured: 24 recovered, and 240 didn't.
pub(crate) const MANY_ROUTERS: u32 = 32;
/// A cluster is large if it has so many cells. Guessed: a few faults are then far from most of them.
pub(crate) const MANY_CELLS: usize = 12;
/// A sample has so many answers. Derived: one of the widest queries gives them.
const SAMPLE_ANSWERS: usize = MANY_CELLS;
/// It is slow if most of them are this far above the lowest latency ever. Where servers are known to be full, a quarter will do,
/// since a query waits for its slowest server. Measured (`journal/overload.md`).
const SLOW_ANSWERS: usize = SAMPLE_ANSWERS / 2 + 1;
const STARVED_SLOW_ANSWERS: usize = SAMPLE_ANSWERS / 4;
const QUEUEING_MAX: Duration = Duration::from_millis(50);
/// It shows a jam if so many servers were this late meanwhile. Derived: twice as late, they would lose their leases.
const JAMMED_SERVERS: usize = 2;
const QUEUEING_JAM: Duration = Duration::from_millis(250);
/// One part in this many of the time since the last jam is put up with. Guessed.
const TOLERANCE_DIVISOR: u32 = 200;
/// Each answer of any other sample adds so many requests a second to the rate, or more if the queueing is below this.
/// Derived: a rate that is used doubles in three seconds, or in a third of one.
const GAIN: f32 = 0.25;
const GAIN_WITHOUT_QUEUE: f32 = 2.0;
const QUEUEING_NONE: Duration = Duration::from_millis(10);
/// Patience is this many times the queueing. Guessed: the busiest servers are far slower than the median.
const PATIENCE_MULTIPLE: u32 = 8;
/// Its bounds in a starved cluster. Guessed.
const STARVED_PATIENCE_MIN: Duration = Duration::from_millis(500);
const STARVED_PATIENCE_MAX: Duration = Duration::from_secs(2);
/// The fewest requests a second. Guessed: about what a router's pings come to.
const RATE_MIN: f32 = 8.0;
/// The longest that one query puts off the next, on average. Guessed: the end of a surge is soon noticed.
const PAUSE_MAX: Duration = Duration::from_secs(3);
/// Requests may be this far ahead of the rate. Guessed.
const BURST: Duration = Duration::from_millis(250);
/// A slow sample counts for this long. Derived: two of the longest pauses, and a second for answers.
const SPELL: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Starvation {
    /// The sample so far. A slow server counts once, however much is asked of it.
    sample: Vec<(Duration, ServerId)>,
    jammed: BTreeSet<ServerId>,
    refusing: BTreeSet<ServerId>,
    /// What was asked before the last slow sample ended says nothing new.
    slow_at: Time,
    lowest_latency: Option<Duration>,
    /// By how much the last sample was above that.
    queueing: Duration,
    jammed_at: Time,
    spell_ends_at: Time,
    /// The requests a second that are allowed during a spell.
    rate: f32,
    bucket: TokenBucket,
    /// The requests since it last looked, and those of about a second before.
    new_requests: u32,
    recent_requests: f32,
    looked_at: Time,
}

impl Starvation {
    pub fn is_starved(&self, now: Time) -> bool {
        now < self.spell_ends_at
    }

    /// No request is late before this. A hedge would only join another queue, and lengthen it.
    pub fn patience(&self, now: Time) -> Duration {
        let patience = self.queueing.saturating_sub(QUEUEING_NONE) * PATIENCE_MULTIPLE;
        match self.is_starved(now) {
            true => patience.clamp(STARVED_PATIENCE_MIN, STARVED_PATIENCE_MAX),
            false => patience.min(QUEUEING_JAM),
        }
    }

    pub fn note_request(&mut self) {
        self.new_requests = self.new_requests.saturating_add(1);
    }

    /// Whether a query may begin. `chance`, from 0 to 1, keeps routers out of step.
    pub fn admits(&mut self, now: Time, chance: f32) -> bool {
        let requests = std::mem::take(&mut self.new_requests) as f32;
        let since = std::mem::replace(&mut self.looked_at, now);
        self.recent_requests =
            (self.recent_requests + requests) * decay((now - since).as_secs_f32(), 1.0);
        if !self.is_starved(now) {
            return true;
        }
        let pause = Duration::from_secs_f32(requests / self.rate).min(PAUSE_MAX);
        self.bucket.spend(since, pause.mul_f32(0.5 + chance));
        self.bucket.limit_debt(now, PAUSE_MAX * 3 / 2);
        self.bucket.debt(now) <= BURST
    }

    /// `server` has refused a read for overload. If it is slow too, it has measured a queue, which neither distance nor
    /// a slow link explains. If not, too many of its reads may be waiting for a lock or a leader.
    pub fn note_refusal(&mut self, server: ServerId) {
        self.refusing.insert(server);
    }

    /// `server` has answered or refused a request, or accepted a connection.
    pub fn note_answer(&mut self, now: Time, asked_at: Time, server: ServerId) {
        let latency = now - asked_at;
        let lowest =
            *self.lowest_latency.insert(latency.min(self.lowest_latency.unwrap_or(latency)));
        if latency > lowest + QUEUEING_JAM {
            self.jammed.insert(server);
        }
        let is_slow = |latency| latency > lowest + QUEUEING_MAX;
        let is_counted = || self.sample.iter().any(|it| it.1 == server && is_slow(it.0));
        if asked_at < self.slow_at || is_slow(latency) && is_counted() {
            return;
        }
        self.sample.push((latency, server));
        if self.sample.len() < SAMPLE_ANSWERS {
            return;
        }
        let mut full = std::mem::take(&mut self.refusing);
        full.retain(|&server| self.sample.iter().any(|it| it.1 == server && is_slow(it.0)));
        let is_full = full.len() >= JAMMED_SERVERS || self.is_starved(now);
        self.jammed.append(&mut full);
        let slow = if is_full { STARVED_SLOW_ANSWERS } else { SLOW_ANSWERS };
        let latency = self.sample.select_nth_unstable(SAMPLE_ANSWERS - slow).1.0;
        self.sample.clear();
        let was_slow = std::mem::replace(&mut self.queueing, latency - lowest) > QUEUEING_MAX;
        let is_slow = self.queueing > QUEUEING_MAX;
        if is_slow {
            self.slow_at = now;
        }
        if std::mem::take(&mut self.jammed).len() >= JAMMED_SERVERS && is_slow && was_slow {
            self.jammed_at = now;
            self.slow_down(now);
        } else if self.is_starved(now) {
            match self.queueing > QUEUEING_MAX.max((now - self.jammed_at) / TOLERANCE_DIVISOR) {
                true => self.slow_down(now),
                false => self.speed_up(now),
            }
        }
    }

    fn slow_down(&mut self, now: Time) {
        let used = match self.is_starved(now) {
            true => self.rate.min(2.0 * self.recent_requests),
            false => self.recent_requests,
        };
        let share = QUEUEING_MAX.div_duration_f32(self.queueing).clamp(0.5, 0.9);
        (self.rate, self.spell_ends_at) = (RATE_MIN.max(used * share), now + SPELL);
    }

    fn speed_up(&mut self, now: Time) {
        let gain = if self.queueing < QUEUEING_NONE { GAIN_WITHOUT_QUEUE } else { GAIN };
        let rate = self.rate + gain * SAMPLE_ANSWERS as f32;
        self.bucket.limit_debt(now, self.bucket.debt(now).mul_f32(self.rate / rate));
        self.rate = rate;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Servers answer in turn. Every third takes 80 ms, and two in twelve, from `first_refusing` on, refuse.
    fn becomes_starved(first_refusing: u32) -> bool {
        let mut starvation = Starvation::default();
        (1..100).any(|turn: u32| {
            let (server, asked_at) =
                (ServerId(turn % 12), Time::ZERO + turn * Duration::from_millis(100));
            let now = asked_at + Duration::from_millis(if turn.is_multiple_of(3) { 80 } else { 5 });
            starvation.note_answer(now, asked_at, server);
            if turn % 6 == first_refusing {
                starvation.note_refusal(server);
            }
            starvation.is_starved(now)
        })
    }

    #[test]
    fn refusals_show_a_queue_only_if_their_own_servers_are_slow() {
        assert!(!becomes_starved(1));
        assert!(becomes_starved(3));
    }
}
