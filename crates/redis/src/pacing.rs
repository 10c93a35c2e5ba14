//! When to wait for the rest of a pipeline, so that its reads make one query.
//!
//! Nothing in the protocol marks a pipeline's end. Some clients write one in a single call, but
//! redis-py writes 6 KB at a time, and ioredis writes each command of a `Promise.all` separately. A
//! wait costs at least a millisecond, so each connection learns whether waiting pays.
//!
//! A *burst* is all that a client sends before it has had every reply. It is *split* if more reads
//! came after the first read from the socket, close together, and then stopped. That can be seen
//! without waiting, since those reads arrive while the first are being answered. After a split
//! burst the connection waits, until it has as many reads as its bursts usually have, or the socket
//! is quiet. Waits that bring nothing, or a steady stream of independent requests, turn waiting off
//! again, for four times as long each time. A command that has only partly arrived is always waited
//! for.
//!
//! Invariants: no burst waits for more than [`WAIT_MAX`] in all, and waiting changes no reply. This
//! module does no I/O. `journal/gateway-pipelines.md` has the alternatives and the measurements.

use std::time::Duration;

use huddle_base::Time;

/// A pipeline has ended once nothing has come for this long. Derived: the timer's resolution.
const QUIET: Duration = Duration::from_millis(1);
/// The longest that a burst is held up. Guessed: time for a slow client to write 500 commands.
const WAIT_MAX: Duration = Duration::from_millis(10);
/// Reads that come further apart than this, on average, are independent. Measured
/// (journal/gateway-pipelines.md): at 250 µs, a stream of independent requests was taken for a
/// pipeline.
const READ_GAP_MAX: Duration = Duration::from_micros(100);
/// Two reads that overlap are more likely chance than a pipeline. Guessed.
const SPLIT_READS_MIN: usize = 3;
/// Bursts that start with one read, with fewer than this, and with more, are learned about apart, so
/// that a client's single `GET`s don't pay for its pipelines. Guessed.
const MANY_READS: usize = 16;
/// After a wait that paid, waiting stays on through this many that don't. Guessed.
const WASTED_WAITS_MAX: u32 = 2;
/// The most split bursts that it takes to turn waiting on again. Guessed.
const BACKOFF_SPLITS_MAX: u32 = 1 << 16;

/// What one connection has learned of how its client writes.
#[derive(Debug)]
pub struct Pacing {
    /// For bursts that start with one read, a few, and many.
    policies: [WaitPolicy; 3],
    /// A decaying maximum of the reads in recent split bursts.
    usual_reads: Option<usize>,
    split_bursts: u64,
    /// A connection that is opened for one pipeline is never held up.
    is_first_burst: bool,
    burst: Option<Burst>,
}

#[derive(Clone, Copy, Debug)]
struct WaitPolicy {
    /// Waiting is on while this is above zero.
    waits_left: u32,
    /// While it is off, the split bursts still to be seen before it is turned on.
    splits_needed: u32,
    backoff_splits: u32,
}

#[derive(Debug)]
struct Burst {
    began_at: Time,
    last_read_at: Time,
    first_reads: usize,
    reads: usize,
    has_waited: bool,
}

impl Default for Pacing {
    fn default() -> Self {
        let off = WaitPolicy { waits_left: 0, splits_needed: 1, backoff_splits: 1 };
        // Parts that come further apart than a query takes can be found only by waiting for them.
        let on = WaitPolicy { waits_left: WASTED_WAITS_MAX, ..off };
        Self {
            policies: [off, off, on],
            usual_reads: None,
            split_bursts: 0,
            is_first_burst: true,
            burst: None,
        }
    }
}

impl Pacing {
    /// One read from the socket has brought `count` read commands.
    pub fn note_reads(&mut self, now: Time, count: usize) {
        let burst = self.burst.get_or_insert(Burst {
            began_at: now,
            last_read_at: now,
            first_reads: count,
            reads: 0,
            has_waited: false,
        });
        (burst.last_read_at, burst.reads) = (now, burst.reads + count);
    }

    /// Until when to wait for more input, if at all, when the last whole command is a read.
    pub fn wait_until(&mut self, has_partial_command: bool) -> Option<Time> {
        let burst = self.burst.as_mut()?;
        let latest = burst.began_at + WAIT_MAX;
        // The usual count may have been learned from only a part. It is checked ever more rarely.
        let checks_usual = burst.has_waited && self.split_bursts.is_power_of_two();
        let expects_more = self.policies[burst.policy_index()].waits_left > 0
            && (checks_usual || self.usual_reads.is_none_or(|usual| burst.reads < usual))
            && !self.is_first_burst;
        if burst.last_read_at >= latest {
            return None;
        }
        burst.has_waited |= expects_more;
        match has_partial_command {
            true => Some(latest),
            false => expects_more.then(|| latest.min(burst.last_read_at + QUIET)),
        }
    }

    /// Every command so far has been answered, and no other has come.
    pub fn end_burst(&mut self) {
        let Some(burst) = self.burst.take() else { return };
        self.is_first_burst = false;
        self.policies[burst.policy_index()].learn(&burst);
        if burst.is_split() {
            self.split_bursts += 1;
            let faded = self.usual_reads.map_or(0, |usual| usual - usual.div_ceil(16));
            self.usual_reads = Some(faded.max(burst.reads));
        }
    }
}

impl Burst {
    fn policy_index(&self) -> usize {
        usize::from(self.first_reads > 1) + usize::from(self.first_reads >= MANY_READS)
    }

    fn is_split(&self) -> bool {
        let took = self.last_read_at - self.began_at;
        self.reads > self.first_reads
            && self.reads >= SPLIT_READS_MIN
            && took < (WAIT_MAX - QUIET).min(READ_GAP_MAX.saturating_mul(self.reads as u32))
    }
}

impl WaitPolicy {
    fn learn(&mut self, burst: &Burst) {
        match (burst.has_waited, burst.is_split()) {
            (true, true) => {
                self.waits_left = WASTED_WAITS_MAX;
                self.backoff_splits = self.backoff_splits.div_ceil(2);
            }
            (true, false) => {
                let was_stream = burst.reads > burst.first_reads;
                self.waits_left = if was_stream { 0 } else { self.waits_left.saturating_sub(1) };
                if self.waits_left == 0 {
                    self.splits_needed = self.backoff_splits;
                    self.backoff_splits = BACKOFF_SPLITS_MAX.min(4 * self.backoff_splits);
                }
            }
            (false, true) if self.waits_left == 0 => {
                self.splits_needed = self.splits_needed.saturating_sub(1);
                self.waits_left = u32::from(self.splits_needed == 0);
            }
            (false, _) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const QUERY_MICROS: u64 = 200;
    /// A timer fires up to a millisecond late.
    const TIMER_LAG_MICROS: u64 = 500;

    /// Serves reads that arrive at these microseconds. Gives each query's reads, and how long it waited.
    fn serve(arrivals: &[u64]) -> Vec<(usize, u64)> {
        let (mut pacing, start, mut queries) = (Pacing::default(), Time::ZERO, Vec::new());
        let (mut now, mut taken) = (0, 0);
        while let Some(&next) = arrivals.get(taken) {
            if next > now {
                pacing.end_burst();
                now = next;
            }
            let (first, ready_at) = (taken, now);
            loop {
                let count = arrivals[taken..].partition_point(|&arrival| arrival <= now);
                pacing.note_reads(start + Duration::from_micros(now), count);
                taken += count;
                let Some(until) = pacing.wait_until(false) else { break };
                let until = (until - start).as_micros() as u64 + TIMER_LAG_MICROS;
                now = arrivals.get(taken).map_or(until, |&next| next.min(until));
                if now == until {
                    break;
                }
            }
            queries.push((taken - first, now - ready_at));
            now += QUERY_MICROS;
        }
        queries
    }

    /// Twenty pipelines of 100 reads, each written `part_reads` at a time.
    fn pipelines(part_reads: u64, gap_micros: u64) -> Vec<u64> {
        (0..2000).map(|read| read / 100 * 50_000 + read % 100 / part_reads * gap_micros).collect()
    }

    #[test]
    fn a_pipeline_that_comes_whole_is_held_up_only_twice() {
        let queries = serve(&pipelines(100, 0));
        assert!(queries.iter().all(|&(reads, _)| reads == 100));
        assert_eq!(queries.iter().filter(|&&(_, waited)| waited > 0).count(), 2);
    }

    #[test]
    fn a_pipeline_in_parts_becomes_one_query_that_waits_only_for_its_last_part() {
        for (part_reads, gap_micros) in [(1, 15), (40, 50), (25, 900), (50, 900)] {
            let queries = serve(&pipelines(part_reads, gap_micros));
            let last_part_micros = 99 / part_reads * gap_micros;
            assert!(queries.iter().rev().take(17).all(|&(reads, _)| reads == 100), "{queries:?}");
            assert_eq!(queries.last(), Some(&(100, last_part_micros)));
        }
    }

    #[test]
    fn independent_requests_on_one_connection_are_seldom_held_up() {
        for per_second in [100.0, 1000.0, 3000.0, 5000.0, 7000.0, 10_000.0, 30_000.0] {
            let (mut random, mut micros) = (SmallRng::seed_from_u64(1), 0.0);
            let arrive = |_| {
                micros -= random.random::<f64>().ln() * 1e6 / per_second;
                micros as u64
            };
            let queries = serve(&(0..200_000).map(arrive).collect::<Vec<_>>());
            let held: usize = queries.iter().filter(|it| it.1 > 0).map(|it| it.0).sum();
            println!("at {per_second} a second, {held} of 200,000 reads were held up");
            assert!(held < 2000);
        }
    }
}
