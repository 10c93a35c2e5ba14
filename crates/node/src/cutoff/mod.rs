//! Moves a server's [cutoffs](huddle_wire::cutoff), so that the queue for it stays in the routers.
//!
//! A shell shows it each request with its wait, refuses those that it doesn't admit, and puts the cutoffs in every reply.
//! Ranks fall with age, so a cutoff that stands still delays work, and lets all of it through. One that falls as fast
//! as they do lets none through. So it moves at a *speed* that goes by the wait's distance from its aim.
//!
//! A queue may also stand in the machine's network, before any socket. It shows as a longer [`Transit`] on all
//! connections at once, and counts as a part of the wait. This module does no I/O.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, decay};
use huddle_wire::ConnectionId;
use huddle_wire::cutoff::{Cutoffs, Rank};
use huddle_wire::data::Stamp;

/// The cutoffs move this often. Guessed: less than a round trip under load.
const INTERVAL: Duration = Duration::from_millis(10);
/// Reads that are a smaller share of the requests answer for less of the wait, in proportion. So beside commits at their
/// aim, they keep a fifth. Guessed.
const READS_SHARE_FULL: f32 = 0.5;
/// The waits that they aim at. So reads give way before commits do. Measured (`journal/cutoffs.md`), as are the next four.
const READS_AIM: Duration = Duration::from_millis(20);
const COMMITS_AIM: Duration = Duration::from_millis(50);
/// A shorter queue is no overload, however long its wait. The server is then short of CPU for other reasons.
const QUEUED_REQUESTS_MIN: f32 = 10.0;
/// The rate of requests is an average over about this many seconds.
const RATE_SECONDS: f32 = 0.2;
/// A cutoff that falls as fast as ranks do lets nothing new through, and a faster one would leave the server idle
/// afterwards. But it must first get below the ranks that are under way, so it may hurry for this long.
const HURRY_SPAN: Duration = Duration::from_millis(200);
const HURRY_SPEED_MAX: f32 = 3.0;
/// It passes the ranks of wide work this many times as fast, since there may be none.
const WIDE_SPEEDUP: f32 = 4.0;
/// For each such time without a long wait, a cutoff rises faster by its first speed.
const CALM_SPAN: Duration = Duration::from_millis(200);
/// A delay on the way is the machine's own if so many connections share it. Fewer routers keep a network from filling
/// by their own limits. Guessed.
const SHARING_CONNECTIONS: usize = 8;
/// A delay that has lasted for twice this long is distance. Guessed: cutoffs end a queue well within it.
const DISTANCE_SPAN: Duration = Duration::from_secs(2);

/// The cutoffs of one queue.
#[derive(Debug)]
pub struct CutoffControl {
    reads: Cutoff,
    commits: Cutoff,
    /// When the present interval began, its requests, and the sum of their waits.
    began_at: Time,
    requests: u32,
    waits: Duration,
    /// Those of the requests that the cutoff for reads can hold back.
    ranked: u32,
    requests_per_second: f32,
    ranked_per_second: f32,
    /// The connections that have had the latest requests, and how much longer than usual those were on their way.
    delays: VecDeque<(ConnectionId, Duration)>,
}

#[derive(Debug)]
struct Cutoff {
    aim: Duration,
    /// How far it is below the last rank.
    depth: Duration,
    /// For how long the wait has been over the aim, or under it.
    late_for: Duration,
    calm_for: Duration,
}

/// The shortest time that one connection's requests have lately taken to arrive, plus the difference between the clocks.
#[derive(Debug, Default)]
pub struct Transit {
    /// In the last span and in the present one, as milliseconds that wrap.
    shortest: Option<[u16; 2]>,
    span_ends_at: Time,
}

impl Transit {
    /// How much longer this request took.
    fn delay_of(&mut self, sent: Stamp, arrived_at: Time) -> Duration {
        let transit = Stamp::of(arrived_at).since(sent).as_millis() as u16;
        let beyond = |shortest: u16| (transit.wrapping_sub(shortest) as i16).max(0) as u16;
        let [last, present] = self.shortest.get_or_insert([transit; 2]);
        if arrived_at >= self.span_ends_at {
            (*last, *present, self.span_ends_at) = (*present, transit, arrived_at + DISTANCE_SPAN);
        }
        *present = transit.wrapping_sub(beyond(*present));
        Duration::from_millis(beyond(*last).max(beyond(*present)).into())
    }
}

impl Default for CutoffControl {
    fn default() -> Self {
        let open = |aim| Cutoff {
            aim,
            depth: Duration::ZERO,
            late_for: Duration::ZERO,
            calm_for: Duration::ZERO,
        };
        Self {
            reads: open(READS_AIM),
            commits: open(COMMITS_AIM),
            began_at: Time::ZERO,
            requests: 0,
            waits: Duration::ZERO,
            ranked: 0,
            requests_per_second: 0.0,
            ranked_per_second: 0.0,
            delays: VecDeque::new(),
        }
    }
}

impl CutoffControl {
    /// How long a request that has reached its socket had waited in this machine's network.
    pub fn wait_in_network(
        &mut self,
        (connection, transit): (ConnectionId, &mut Transit),
        sent: Stamp,
        arrived_at: Time,
    ) -> Duration {
        self.delays.retain(|it| it.0 != connection);
        self.delays.truncate(SHARING_CONNECTIONS - 1);
        self.delays.push_front((connection, transit.delay_of(sent, arrived_at)));
        let shared = self.delays.iter().map(|it| it.1).min();
        shared.filter(|_| self.delays.len() == SHARING_CONNECTIONS).unwrap_or_default()
    }

    /// A request has had its turn after so long a wait. Says whether to serve it.
    ///
    /// A refusal costs nearly as much as an answer, and most routers have heard an earlier cutoff. So a request that
    /// is over the cutoff is still served while the queue is short.
    pub fn admits(&mut self, now: Time, rank: Rank, waited: Duration) -> bool {
        if now - self.began_at >= INTERVAL {
            self.end_interval(now, waited);
        }
        (self.requests, self.waits) = (self.requests + 1, self.waits + waited);
        self.ranked += u32::from(rank != Rank::FIRST);
        rank <= self.reads.rank() || waited <= 2 * READS_AIM
    }

    /// A request that was admitted has waited again, for the disk or for another thread.
    pub fn add_wait(&mut self, waited: Duration) {
        self.waits += waited;
    }

    /// What replies should say. None if there is room for everything.
    pub fn cutoffs(&self) -> Option<Cutoffs> {
        let cutoffs = Cutoffs { reads: self.reads.rank(), commits: self.commits.rank() };
        (cutoffs != Cutoffs::OPEN).then_some(cutoffs)
    }

    /// The next interval's first request has `waited` so long.
    fn end_interval(&mut self, now: Time, waited: Duration) {
        let span = now - std::mem::replace(&mut self.began_at, now);
        let requests = std::mem::take(&mut self.requests);
        let mean_wait = std::mem::take(&mut self.waits) / requests.max(1);
        let (seconds, kept) = (span.as_secs_f32(), decay(span.as_secs_f32(), RATE_SECONDS));
        let average = |rate: f32, count: u32| rate * kept + count as f32 / seconds * (1.0 - kept);
        self.requests_per_second = average(self.requests_per_second, requests);
        self.ranked_per_second = average(self.ranked_per_second, std::mem::take(&mut self.ranked));
        let reads_share = self.ranked_per_second / self.requests_per_second.max(f32::MIN_POSITIVE);
        let reads_part = match planted::is_on(Bug::ReadsPayForCommits) {
            true => 1.0,
            false => (reads_share / READS_SHARE_FULL).min(1.0),
        };
        let queued = self.requests_per_second * mean_wait.as_secs_f32();
        let idle = span.saturating_sub(INTERVAL + waited);
        for (cutoff, part) in [(&mut self.reads, reads_part), (&mut self.commits, 1.0)] {
            let least_queued = QUEUED_REQUESTS_MIN * cutoff.aim.div_duration_f32(READS_AIM);
            let pressure = mean_wait.div_duration_f32(cutoff.aim).min(queued / least_queued);
            cutoff.follow(pressure * part, span - idle);
            cutoff.follow(0.0, idle);
        }
    }
}

impl Cutoff {
    fn rank(&self) -> Rank {
        Rank::LAST.after(self.depth)
    }

    /// For this `span`, the queue has been `pressure` times as long as it should be.
    fn follow(&mut self, pressure: f32, span: Duration) {
        // Nothing is deeper, and an idle server's span may be of any length.
        let deepest = Rank::LAST.wait_for(Rank::FIRST);
        let span = span.min(deepest);
        if span.is_zero() || planted::is_on(Bug::NeverLowerCutoff) {
            return;
        }
        if pressure > 1.0 {
            let (speed, wide) = (pressure - 1.0, Rank::LAST.wait_for(Rank::ONE));
            let speed_max = if self.late_for < HURRY_SPAN { HURRY_SPEED_MAX } else { 1.0 };
            let fall = |speed: f32| self.depth + span.mul_f32(speed);
            self.depth =
                fall(speed.min(speed_max)).max(fall(speed * WIDE_SPEEDUP).min(wide)).min(deepest);
            (self.late_for, self.calm_for) = (self.late_for + span, Duration::ZERO);
        } else if !planted::is_on(Bug::NeverRaiseCutoff) {
            (self.late_for, self.calm_for) = (Duration::ZERO, (self.calm_for + span).min(deepest));
            let speed = (1.0 - pressure) * (1.0 + self.calm_for.div_duration_f32(CALM_SPAN));
            self.depth =
                self.depth.saturating_sub(span.mul_f32(speed.min(Cutoffs::RISE_SPEED_MAX as f32)));
        }
    }
}

#[cfg(test)]
mod tests;
