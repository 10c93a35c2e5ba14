//! What a router knows of one server: its data connection, its load, and its recent failures.
//!
//! From these it computes the server's [`Rank`] among its cell's replicas. Every penalty expires,
//! so a server that has recovered is tried again.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use huddle_base::{Time, backoff};

use crate::health::slowness::Slowness;

/// How long the first attempt to connect may take. Derived: just above the limit on TCP's own
/// connection in `huddle-net`.
const OPENING_TIMEOUT: Duration = Duration::from_secs(2);
/// The wait for a new connection doubles, up to this, each time that it runs out. Otherwise a
/// server that is busy with many handshakes would finish none, and be sent them all again. The
/// limit is guessed; the doubling was measured (`journal/handshakes.md`).
pub(crate) const OPENING_TIMEOUT_MAX: Duration = Duration::from_secs(16);
/// One that has taken longer may never open. Guessed.
const PROMPT_OPENING: Duration = Duration::from_millis(500);
/// The backoff before reconnecting doubles from the first of these to the second. Guessed.
const REOPEN_WAIT_MIN: Duration = Duration::from_millis(20);
const REOPEN_WAIT_MAX: Duration = Duration::from_millis(500);
/// A server that has stopped answering is sent nothing for this long, or until it is heard from.
/// Derived: an election takes less.
const STALL_DURATION: Duration = Duration::from_secs(1);
/// A leader that has answered nothing for this long is asked whether it leads before it gets a
/// write. Derived: a write to a leader that is gone takes another second to end as unknown.
const QUIET_MAX: Duration = Duration::from_secs(1);
/// How long a write waits for that. Derived: the silence is reported twice over by then.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// A server that failed a request ranks last for a time that doubles from the first of these to the
/// second. Guessed.
const AVOIDANCE_MIN: Duration = Duration::from_millis(100);
const AVOIDANCE_MAX: Duration = Duration::from_secs(3);
/// Loads are thousandths of a server's CPU. Adding the floor to each makes idle servers alike, so
/// that a leader still gets reads. Guessed.
const LOAD_FLOOR: u32 = 150;
const LOAD_MAX: u32 = 1000;
/// From this load on, a few more reads may make a queue. Guessed: a report is an average over a second.
const BUSY_LOAD_MIN: u32 = 600;
/// Beyond that, so much load counts as one outstanding read. Guessed.
const LOAD_PER_READ: u32 = 50;
/// A leader's weight is raised by as many thousandths as its cell's load, up to this many. Routers
/// that went by loads alone would stop avoiding it before it was as idle as its followers.
const LEADER_HANDICAP_MAX: u32 = 500;
/// How many reads may be outstanding at a server that has just refused one. Guessed.
const READS_ALLOWED_MIN: u32 = 4;
/// A server in another domain ranks as if this many more reads were outstanding, so a queue at the
/// near one spills over to it. Guessed: a few milliseconds of a server's work.
const REMOTE_PENALTY_READS: u32 = 16;
/// The same for a slow or silent server, or one with a long frame under way. Derived: a healthy server in another domain comes first.
const SLOW_PENALTY_READS: u32 = 2 * REMOTE_PENALTY_READS;

/// A leader ranks as if one more read were outstanding for this many of the router's writes. Guessed:
/// one write in flight is usual, and only waits for disks.
const WRITES_PER_PENALTY_READ: u32 = 2;

/// A favourite is kept to until it owes one thread this many reads. Measured: `journal/witnesses.md`.
const FAVOURITES_READS: u32 = 4;

/// Which replica a request needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// The leader, or else whoever may know where it is.
    Leader,
    /// Any that holds a lease.
    Any,
    /// The same, but the leader only if the followers have more reads outstanding.
    Follower,
    /// The one that the whole process keeps to for the moment, so that small visits share writes and wake-ups.
    Favourite,
    /// Any, but a follower only if the leader has more reads outstanding.
    LeaderFirst,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Link {
    Closed { retry_at: Time },
    Opening { since: Time },
    Open,
}

impl Default for Link {
    fn default() -> Self {
        Self::Closed { retry_at: Time::ZERO }
    }
}

/// What ranking a server needs to know of its cell.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct InCell {
    /// The load that any of the cell's replicas reported last.
    pub latest_load: u32,
    pub leads: bool,
}

/// Lower is better, field by field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// Among servers that have all failed lately, this makes retries take turns.
    failed_at: Option<Time>,
    /// A paused server stops being picked at its first unanswered read, long before any timeout.
    /// It includes the penalties for distance, slowness and a backlog of writes.
    reads_awaited: u32,
    is_spared: bool,
    load: u64,
}

impl Rank {
    /// Whether it has failed no later than `best`, and owes at most `reads` more.
    pub fn is_near(self, best: Self, reads: u32) -> bool {
        self.failed_at <= best.failed_at && self.reads_awaited <= best.reads_awaited + reads
    }
}

/// What a router and its siblings have all seen of a server, as microseconds of [`Time`].
#[derive(Debug, Default)]
pub(crate) struct Liveness {
    /// When it last showed that it hears others.
    alive_at: AtomicU64,
    stalled_until: AtomicU64,
}

#[derive(Debug, Default)]
pub(crate) struct Server {
    pub link: Link,
    /// Whether the router has a domain, and this server is in another.
    pub is_remote: bool,
    /// Whether it last said that its reads need its disk.
    pub is_cold: bool,
    pub slowness: Slowness,
    /// When a read was sent that is late, if this connection has brought no reply since.
    pub missed_read: Option<Time>,
    /// What its latest reply to a read took, and when that came.
    pub latency: Option<(Duration, Time)>,
    pub reads_awaited: u32,
    /// Writes and pages of scans. A read on the same connection would wait behind them.
    others_awaited: u32,
    /// A concurrency limit, like TCP's slow start: any refused read resets it, and each read
    /// served raises it by one. Reads beyond it wait in the router, where they cost the server
    /// nothing.
    reads_allowed: Option<u32>,
    /// When it last replied on its data port.
    pub replied_at: Time,
    /// When a part of a long request or reply last passed.
    pub progressed_at: Time,
    /// When it last refused a request of any kind.
    pub refused_at: Option<Time>,
    /// Whether it has been asked for a sign of life since its last reply, on this connection.
    was_asked: bool,
    load: u32,
    liveness: Arc<Liveness>,
    /// Since when a write has waited for it to show that it is alive.
    checked_since: Option<Time>,
    /// Failures since it last served a read, and when the latest was.
    failures: u32,
    failed_at: Time,
    disconnects: u32,
    /// How many openings in a row were given up.
    slow_openings: u32,
}

impl Server {
    pub fn new(liveness: Arc<Liveness>) -> Self {
        Self { liveness, ..Self::default() }
    }

    /// The count of outstanding reads, or of other requests.
    pub fn awaited(&mut self, is_read: bool) -> &mut u32 {
        if is_read { &mut self.reads_awaited } else { &mut self.others_awaited }
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        now.micros < self.liveness.stalled_until.load(Relaxed)
    }

    /// Unlike a stall, this lasts for as long as the server owes a read.
    pub fn is_silent(&self) -> bool {
        self.missed_read.is_some() && self.reads_awaited > 0
    }

    /// Whether a connection has broken or failed to open, and no other has opened since.
    pub fn has_lost_connection(&self) -> bool {
        self.link != Link::Open && self.disconnects > 0
    }

    pub fn is_at_concurrency_limit(&self) -> bool {
        self.reads_allowed.is_some_and(|allowed| self.reads_awaited >= allowed)
    }

    pub fn refused_within(&self, now: Time, span: Duration) -> bool {
        self.failures > 0 && now - self.failed_at < span
    }

    pub fn may_be_opened(&self, now: Time) -> bool {
        matches!(self.link, Link::Closed { retry_at } if retry_at <= now)
    }

    /// Whether it is likely to answer soon, so that no other replica need be called.
    pub fn will_do(&self, now: Time) -> bool {
        match self.link {
            Link::Open => {
                !self.is_silent()
                    && !self.is_stalled(now)
                    && !self.refused_within(now, STALL_DURATION)
            }
            Link::Opening { since } => now - since < PROMPT_OPENING,
            Link::Closed { .. } => false,
        }
    }

    pub fn is_prompt(&self, now: Time) -> bool {
        self.link == Link::Open && self.will_do(now)
    }

    /// Whether an operation that began at `began_at` has reason to wait for it, though its cell is dead.
    pub fn may_answer(&self, now: Time, began_at: Time) -> bool {
        match self.link {
            Link::Open => !self.is_stalled(now) && self.refused_at.is_none_or(|at| at < began_at),
            Link::Opening { since } => began_at < since + REOPEN_WAIT_MIN,
            Link::Closed { retry_at } => retry_at <= now,
        }
    }

    pub fn opening_is_overdue(&self, now: Time) -> bool {
        let timeout = || backoff(OPENING_TIMEOUT, OPENING_TIMEOUT_MAX, self.slow_openings + 1);
        matches!(self.link, Link::Opening { since } if now - since >= timeout())
    }

    /// How good a choice it is; none if nothing can be sent to it. `chance` is random.
    pub fn rank(&self, now: Time, need: Need, in_cell: InCell, chance: u8) -> Option<Rank> {
        let is_full = need != Need::Leader && self.is_at_concurrency_limit();
        if self.link != Link::Open || self.is_stalled(now) || is_full {
            return None;
        }
        let is_avoided = match need {
            Need::Any | Need::Follower | Need::Favourite | Need::LeaderFirst => {
                self.refused_within(now, backoff(AVOIDANCE_MIN, AVOIDANCE_MAX, self.failures))
            }
            Need::Leader => self.refused_within(now, AVOIDANCE_MIN),
        };
        let is_slow = self.is_silent()
            || self.slowness.is_avoided(now)
            || now - self.progressed_at < AVOIDANCE_MIN;
        let penalty = u32::from(self.is_remote) * REMOTE_PENALTY_READS
            + u32::from(is_slow) * SLOW_PENALTY_READS
            + (self.others_awaited / WRITES_PER_PENALTY_READ).min(REMOTE_PENALTY_READS);
        let overlooked =
            if need == Need::Favourite { self.reads_awaited % FAVOURITES_READS } else { 0 };
        Some(Rank {
            is_spared: need == if in_cell.leads { Need::Follower } else { Need::LeaderFirst },
            failed_at: is_avoided.then_some(self.failed_at),
            reads_awaited: self.reads_awaited - overlooked
                + if need == Need::Leader { 0 } else { penalty },
            // Every router sees much the same loads, so without a random factor all would pick one
            // server.
            load: self.weighted_load(now, in_cell) * (u64::from(chance) + 128),
        })
    }

    /// When it last reported its load, and that load.
    pub fn last_report(&self) -> (Time, u32) {
        (self.replied_at, self.load.min(LOAD_MAX))
    }

    /// With each second of age, a load moves halfway to the cell's latest, or a server that was busy
    /// once would never be asked again. It is squared, so that a small difference moves many reads.
    fn weighted_load(&self, now: Time, InCell { latest_load, leads }: InCell) -> u64 {
        let (reported_at, reported) = self.last_report();
        let halvings = (now - reported_at).as_secs().min(31);
        let load = latest_load - (latest_load >> halvings) + (reported >> halvings);
        let handicap = if leads { latest_load.min(LEADER_HANDICAP_MAX) } else { 0 };
        u64::from(load + LOAD_FLOOR).pow(2) * u64::from(1000 + handicap)
    }

    /// The part of its CPU that it last said was in use. That halves with each second of age.
    pub fn utilization(&self, now: Time) -> f32 {
        (self.load.min(LOAD_MAX) >> (now - self.replied_at).as_secs().min(31)) as f32 / 1000.0
    }

    pub fn is_busy(&self, now: Time) -> bool {
        self.utilization(now) >= BUSY_LOAD_MIN as f32 / 1000.0
    }

    /// The reads that its load stands for: one once it is busy, and more beyond.
    pub fn queue_by_load(&self, now: Time) -> u32 {
        let load = (1000.0 * self.utilization(now)) as u32;
        (load + LOAD_PER_READ).saturating_sub(BUSY_LOAD_MIN) / LOAD_PER_READ
    }

    /// Whether its latest reads were slow, refused or unanswered.
    pub fn lags(&self, now: Time) -> bool {
        self.slowness.is_avoided(now)
            || self.refused_within(now, STALL_DURATION)
            || self.is_stalled(now)
    }

    pub fn replied(&mut self, now: Time, load: u32) {
        (self.replied_at, self.was_asked, self.missed_read) = (now, false, None);
        self.load = load;
        self.disconnects = 0;
        self.clear_stall();
        self.note_alive(now);
    }

    pub fn progressed(&mut self, now: Time) {
        self.progressed_at = now;
        self.note_alive(now);
    }

    /// When its data connection last showed any life.
    pub fn heard_at(&self) -> Time {
        self.replied_at.max(self.progressed_at)
    }

    /// Whether to ask it for a sign of life. That is done once in each silence.
    pub fn begin_asking(&mut self) -> bool {
        self.link == Link::Open && !std::mem::replace(&mut self.was_asked, true)
    }

    pub fn clear_stall(&mut self) {
        self.liveness.stalled_until.store(0, Relaxed);
    }

    /// Notes that it has answered a request, or been elected. A feed message doesn't count, since a
    /// server that receives nothing still sends those.
    pub fn note_alive(&mut self, now: Time) {
        self.liveness.alive_at.fetch_max(now.micros, Relaxed);
    }

    /// If writes should wait for the server to show that it is alive, since when they have waited.
    /// A write sent to a machine that failed while this router was idle could only end as unknown.
    pub fn check(&mut self, now: Time) -> Option<Time> {
        let alive_at = Time { micros: self.liveness.alive_at.load(Relaxed) };
        self.checked_since.take_if(|since| *since <= alive_at);
        let is_quiet = now - alive_at >= QUIET_MAX;
        let since = is_quiet.then(|| *self.checked_since.get_or_insert(now));
        since.filter(|&since| now - since < CHECK_TIMEOUT)
    }

    pub fn served_read(&mut self) {
        self.reads_allowed = self.reads_allowed.map(|allowed| allowed.saturating_add(1));
        self.clear_failures();
    }

    pub fn note_refused_read(&mut self) {
        self.reads_allowed = Some(READS_ALLOWED_MIN);
    }

    pub fn named_as_leader(&mut self, now: Time) {
        self.note_alive(now);
        self.clear_failures();
    }

    pub fn clear_failures(&mut self) {
        self.failures = 0;
    }

    pub fn fail(&mut self, now: Time) {
        // Requests that were sent together fail together, and count once.
        if !self.refused_within(now, AVOIDANCE_MIN) {
            self.failures = self.failures.saturating_add(1);
        }
        self.failed_at = now;
    }

    pub fn stall(&mut self, now: Time) {
        self.liveness.stalled_until.store((now + STALL_DURATION).micros, Relaxed);
    }

    pub fn opened(&mut self) {
        (self.link, self.slow_openings, self.was_asked) = (Link::Open, 0, false);
    }

    pub fn give_up_opening(&mut self, now: Time) {
        let slow_openings = self.slow_openings.min(u32::BITS) + 1;
        self.closed(now);
        self.slow_openings = slow_openings;
    }

    pub fn closed(&mut self, now: Time) {
        (self.slow_openings, self.missed_read) = (0, None);
        self.disconnects = self.disconnects.saturating_add(1);
        let wait = backoff(REOPEN_WAIT_MIN, REOPEN_WAIT_MAX, self.disconnects);
        self.link = Link::Closed { retry_at: now + wait };
        self.fail(now);
    }
}
