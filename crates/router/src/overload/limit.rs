//! An adaptive concurrency limit: how many bytes running queries may have asked for.
//!
//! No server can measure a queue on the replies' way or in this thread. So once a *round* the limit is cut if the median
//! query's fastest request took longer than the *target*, beyond what its server's wait explains, and raised
//! otherwise. So a slow cell cuts it only if most
//! queries need no other. As in TCP's slow start, each query that met no queue also raises it at once,
//! so a burst waits for only a few round trips.
//!
//! The target is a little above the *unloaded* latency, so distant servers or slow disks aren't
//! taken for a queue.
//!
//! Routers judge one queue a little differently, and the one that minds it most would give way to
//! the others without end. So each keeps a small *fair share*, unless the queue is a *jam*.

use std::time::Duration;

use huddle_base::Time;
use huddle_base::planted::{self, Bug};

/// A shorter wait at a server shows no queue. Derived: above the error of their measure.
pub(super) const WAIT_NONE: Duration = Duration::from_millis(5);
/// So long a delay is a jam. Derived: servers refuse reads behind such a backlog.
const WAIT_JAM: Duration = Duration::from_millis(100);
/// A router gives its fair share up only at this latency. Derived: a check crosses a full network three times, so
/// this is a longer queue than a router with witnesses allows. That one would otherwise take the whole link.
const LATENCY_JAM: Duration = Duration::from_millis(150);
/// A read may wait in so many servers' queues in turn. Derived: its server's, a peer's, and the first again.
const QUEUES_IN_TURN: u32 = 3;
/// The queueing that is allowed. Measured (`journal/overload.md`).
const QUEUE_DELAY: Duration = Duration::from_millis(20);
/// The unloaded latency is taken to be this at first. Guessed.
const UNLOADED_FIRST: Duration = Duration::from_millis(10);
/// It rises no higher than this, or than twice the fastest reply ever if that is more. Derived: a
/// queue in the network of twice the highest target still lets leases be renewed.
const UNLOADED_MAX: Duration = Duration::from_millis(100);
/// If the lowest limit hasn't ended a jam in this long, and no server has reported a queue, the fastest query
/// of that time shows how distant the servers are. Guessed: by then all routers have let a network's queue drain.
const DISTANCE_AFTER: Duration = Duration::from_secs(2);
/// In a round, it rises by this part of the difference. It is slow, since the queue may be another
/// router's. Measured (`journal/bugs/77-surge-share.md`), as is the next.
const UNLOADED_RISE_DIVISOR: u32 = 48;
/// The fair share, and by how much a round brings the limit back to it after a jam.
const BYTES_FAIR: usize = 256 << 10;
const FAIR_GROWTH_BYTES: usize = 32 << 10;
/// Guessed: a limit that meets a queue is cut several times a second.
const QUEUE_REMEMBERED_FOR: Duration = Duration::from_millis(500);
/// Guessed: a few small queries.
const BYTES_MIN: usize = 32 << 10;
/// While the limit isn't reached, it drifts to this many times what is used, by this part in a
/// round, and to no less than this. A high limit that was never tried would let the first moments
/// of a surge fill the network. Guessed.
const HEADROOM: usize = 3;
const UNUSED_FALL_DIVISOR: usize = 16;
const BYTES_IDLE: usize = 512 << 10;
/// A limit that is reached grows by one of these parts in the first round, by two in the next, and
/// so on up to the most. It grows by the bytes too, which evens out routers' shares. Guessed.
const GROWTH_DIVISOR: usize = 32;
const GROWTH_PARTS_MAX: usize = 8;
const GROWTH_BYTES: usize = 8 << 10;
/// The most latencies that are kept for one round's median. Guessed.
const SAMPLES_MAX: usize = 256;

#[derive(Debug)]
pub(super) struct Limit {
    bytes: usize,
    bytes_max: usize,
    unloaded_latency: Duration,
    lowest_latency: Duration,
    /// Since when the limit has been at its lowest beside quiet servers, and the lowest latency meanwhile.
    pinned: Option<(Time, Duration)>,
    growth_parts: usize,
    /// Until then, queries count as held back by a queue.
    queued_until: Time,
    round: Round,
}

#[derive(Debug, Default)]
struct Round {
    ends_at: Time,
    latencies: Vec<Duration>,
    /// For the queries that met a queue at a server, their latencies without that wait.
    beside_queues: Vec<Duration>,
    /// How many of those waited for twice as long as is allowed.
    long_waits: usize,
    peak_bytes: usize,
    /// Whether more queries ran at once than the fair share allows.
    was_loaded: bool,
    was_reached: bool,
}

impl Limit {
    pub fn new(bytes_max: usize) -> Self {
        let bytes_max = bytes_max.max(BYTES_MIN);
        let bytes = BYTES_IDLE.min(bytes_max);
        Self {
            bytes,
            bytes_max,
            unloaded_latency: UNLOADED_FIRST,
            lowest_latency: Duration::MAX,
            pinned: None,
            growth_parts: 0,
            queued_until: Time::ZERO,
            round: Round::default(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How long a query may take before it counts as slow.
    pub fn target(&self) -> Duration {
        self.unloaded_latency * 3 / 2 + QUEUE_DELAY
    }

    /// While a queue holds queries back, no server is taken for slow before a jam. To avoid one would cost
    /// requests, and so other queries their turn.
    pub fn patience(&self, now: Time) -> Duration {
        if now < self.queued_until { WAIT_JAM } else { Duration::ZERO }
    }

    /// Whether another query may begin beside `queries` that have asked for `bytes`. Two always
    /// may, so that one is served while the other's values are used.
    pub fn has_room(&mut self, queries: usize, bytes: usize) -> bool {
        let has_room = queries < 2 || bytes < self.bytes || planted::is_on(Bug::AdmitEverything);
        self.round.was_reached |= !has_room;
        has_room
    }

    /// So many queries count toward the limit now, as `bytes`. The newest may pass any limit by its own size.
    pub fn note_running(&mut self, queries: usize, bytes: usize, newest_bytes: usize) {
        self.round.peak_bytes = self.round.peak_bytes.max(bytes);
        self.round.was_loaded |= queries > 2 && bytes - newest_bytes >= BYTES_FAIR;
    }

    /// What is left of a query's `latency` once its servers' wait is allowed for.
    pub fn excuse(&mut self, latency: Duration, waited: Duration) -> Duration {
        self.pinned.take_if(|_| waited >= QUEUE_DELAY);
        if waited >= WAIT_NONE && self.round.latencies.len() < SAMPLES_MAX {
            self.round.beside_queues.push(latency.saturating_sub(waited));
            self.round.long_waits += usize::from(waited >= 2 * QUEUE_DELAY);
        }
        latency.saturating_sub(QUEUES_IN_TURN * waited).max(latency.min(self.unloaded_latency))
    }

    /// A query of `bytes` has been answered. `latency` is what its fastest request took. If it `raises` the
    /// limit, it does so at once.
    pub fn observe(&mut self, now: Time, latency: Duration, bytes: usize, raises: bool) {
        self.lowest_latency = self.lowest_latency.min(latency);
        self.learn_distance(now, latency);
        if raises {
            self.bytes = self.bytes_max.min(self.bytes + bytes);
        }
        if self.round.latencies.len() < SAMPLES_MAX {
            self.round.latencies.push(latency);
        }
        if now >= self.round.ends_at {
            self.end_round(now);
            self.round.ends_at = now + self.target();
        }
    }

    fn learn_distance(&mut self, now: Time, latency: Duration) {
        let (since, lowest) = self.pinned.take().unwrap_or((now, latency));
        if self.bytes > BYTES_MIN {
            return;
        }
        match now - since < DISTANCE_AFTER {
            true => self.pinned = Some((since, lowest.min(latency))),
            false => self.unloaded_latency = self.unloaded_latency.max(lowest.min(latency)),
        }
    }

    pub fn met_no_queue(&self, latency: Duration) -> bool {
        latency < self.unloaded_latency + QUEUE_DELAY / 4
    }

    fn end_round(&mut self, now: Time) {
        let mut round = std::mem::take(&mut self.round);
        let middle = round.latencies.len() / 2;
        let median = *round.latencies.select_nth_unstable(middle).1;
        // The allowance for servers' waits would hide their distance, which would pass for a queue afterwards.
        if round.beside_queues.len() > middle && !round.was_reached {
            let middle = round.beside_queues.len() / 2;
            let distance = *round.beside_queues.select_nth_unstable(middle).1;
            self.follow_unloaded_latency(distance.max(self.unloaded_latency), false);
        } else {
            self.follow_unloaded_latency(median, round.was_loaded);
        }
        let is_slow = median > self.target();
        if is_slow && round.was_reached {
            self.queued_until = now + QUEUE_REMEMBERED_FOR;
        }
        let grows = round.was_reached && !is_slow;
        self.growth_parts = if grows { GROWTH_PARTS_MAX.min(self.growth_parts + 1) } else { 0 };
        let bytes = if is_slow {
            let share = self.target().div_duration_f64(median).clamp(0.5, 0.9);
            let bytes = (self.bytes.min(round.peak_bytes) as f64 * share) as usize;
            // A stall under a light load is no reason to hold queries back afterwards.
            if round.was_reached { bytes } else { bytes.max(self.bytes.min(BYTES_IDLE)) }
        } else if grows {
            self.bytes + self.bytes / GROWTH_DIVISOR * self.growth_parts + GROWTH_BYTES
        } else {
            let highest = if self.met_no_queue(median) { 2 * self.bytes } else { self.bytes };
            let lowest = self.bytes - self.bytes / UNUSED_FALL_DIVISOR;
            BYTES_IDLE.max(HEADROOM * round.peak_bytes).clamp(lowest, highest)
        };
        // Full servers don't cut it. But a higher one would only let more in before their cutoffs have fallen.
        let bytes = if round.long_waits > middle { bytes.min(self.bytes) } else { bytes };
        let is_jam = median > self.target().max(LATENCY_JAM);
        let kept = if is_jam { 0 } else { BYTES_FAIR.min(self.bytes + FAIR_GROWTH_BYTES) };
        self.bytes = bytes.max(kept).clamp(BYTES_MIN, self.bytes_max);
    }

    /// It falls quickly. It rises slowly, and only if this router takes no more than its fair share.
    fn follow_unloaded_latency(&mut self, median: Duration, may_be_queue: bool) {
        let unloaded = self.unloaded_latency;
        if median < unloaded {
            self.unloaded_latency = ((unloaded + median) / 2).min(2 * median);
        } else if !may_be_queue {
            // One long stall says nothing of distance.
            let rise = (median - unloaded).min(unloaded + QUEUE_DELAY) / UNLOADED_RISE_DIVISOR;
            let highest = UNLOADED_MAX.max(2 * self.lowest_latency).max(unloaded);
            self.unloaded_latency = highest.min(unloaded + rise);
        }
    }
}
