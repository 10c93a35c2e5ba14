//! Moves a server's [cutoffs](huddle_wire::cutoff), so that requests wait only briefly for the thread that serves them.
//!
//! A shell shows it each request with its wait, refuses those that it doesn't admit, and puts the cutoffs in
//! every reply. A cutoff falls while the queue stands, and rises otherwise. This module does no I/O.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::cutoff::{Cutoffs, Rank};

const INTERVAL: Duration = Cutoffs::INTERVAL;
/// The waits that the cutoffs aim at. So reads give way before commits do. Measured (`journal/cutoffs.md`), as are the factors.
const READS_AIM: Duration = Duration::from_millis(15);
const COMMITS_AIM: Duration = Duration::from_millis(50);
/// A cutoff falls by the aim's share of the wait, within these bounds.
const FALL_LEAST: f32 = 0.85;
const FALL_MOST: f32 = 0.7;
/// It rises by this for each interval without a request.
const RISE_WHILE_IDLE: f32 = 1.15;
/// The lowest cutoff admits this share of the narrowest work. Guessed: waiting work is ranked dozens of times.
const SHARE_MIN: f32 = 1.0 / 512.0;
/// The queue *stands* if the wait was too long in so many intervals in a row. Derived: a stall spoils one, and working it off another.
const STANDING_INTERVALS: u32 = 3;

/// The cutoffs of one queue.
#[derive(Debug)]
pub struct CutoffControl {
    reads: Cutoff,
    commits: Cutoff,
    /// When the present interval began, its requests, and the sum of their waits.
    began_at: Time,
    requests: u32,
    waits: Duration,
}

#[derive(Debug)]
struct Cutoff {
    rank: Rank,
    aim: Duration,
    late_intervals: u32,
    /// The last interval's mean wait.
    last_wait: Duration,
    /// The highest rank that has come in those. A cutoff above it would have no effect.
    highest: Rank,
}

impl Default for CutoffControl {
    fn default() -> Self {
        let open = |aim| Cutoff {
            rank: Rank::LAST,
            aim,
            late_intervals: 0,
            last_wait: Duration::ZERO,
            highest: Rank::ONE,
        };
        let (began_at, requests, waits) = Default::default();
        Self { reads: open(READS_AIM), commits: open(COMMITS_AIM), began_at, requests, waits }
    }
}

impl CutoffControl {
    /// A request has had its turn after so long a wait. Says whether to serve it.
    pub fn admits(&mut self, now: Time, rank: Rank, waited: Duration) -> bool {
        if now - self.began_at >= INTERVAL {
            let mean_wait = self.waits / self.requests.max(1);
            let idle = (now - self.began_at).saturating_sub(INTERVAL + waited);
            for cutoff in [&mut self.reads, &mut self.commits] {
                cutoff.end_interval(mean_wait, idle);
            }
            (self.began_at, self.requests, self.waits) = (now, 0, Duration::ZERO);
        }
        (self.requests, self.waits) = (self.requests + 1, self.waits + waited);
        self.reads.highest = self.reads.highest.max(rank);
        rank <= self.reads.rank
    }

    /// What replies should say.
    pub fn cutoffs(&self) -> Cutoffs {
        Cutoffs { reads: self.reads.rank, commits: self.commits.rank }
    }
}

impl Cutoff {
    /// After that interval, no request came for `idle`.
    fn end_interval(&mut self, wait: Duration, idle: Duration) {
        let idle_intervals = idle.div_duration_f32(INTERVAL) as i32;
        let is_draining = wait < std::mem::replace(&mut self.last_wait, wait);
        if wait > self.aim && idle_intervals == 0 {
            self.late_intervals = self.late_intervals.saturating_add(1);
            // A queue takes long to drain, and a cutoff that fell all that time would leave the server idle afterwards.
            if self.late_intervals >= STANDING_INTERVALS && !is_draining {
                let fall = self.aim.div_duration_f32(wait).clamp(FALL_MOST, FALL_LEAST);
                self.rank = self.rank.min(self.highest).times(fall).max(Rank::ONE.times(SHARE_MIN));
            }
        } else {
            self.rank = self.rank.times(Cutoffs::RISE * RISE_WHILE_IDLE.powi(idle_intervals));
            (self.late_intervals, self.highest) = (0, Rank::ONE);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SERVICE: Duration = Duration::from_micros(200);

    /// One queue, for which a refusal is free.
    #[derive(Default)]
    struct Queue {
        control: CutoffControl,
        now: Time,
        free_at: Time,
    }

    impl Queue {
        /// Offers so many times its capacity for a second. Gives the share of that capacity which was
        /// used, and the longest wait.
        fn offer(&mut self, times: f32) -> (f32, Duration) {
            let (end, mut random) = (self.now + Duration::from_secs(1), SmallRng::seed_from_u64(1));
            let (mut worked, mut longest) = (Duration::ZERO, Duration::ZERO);
            while self.now < end {
                self.now = self.now + SERVICE.div_f32(times);
                self.free_at = self.free_at.max(self.now);
                let waited = self.free_at - self.now;
                longest = longest.max(waited);
                if self.control.admits(self.free_at, Rank::new(random.random(), 1), waited) {
                    (self.free_at, worked) = (self.free_at + SERVICE, worked + SERVICE);
                }
            }
            (worked.as_secs_f32(), longest)
        }
    }

    #[test]
    fn a_surge_is_cut_to_the_capacity_and_leaves_nothing_behind() {
        for times in [1.2, 2.0, 5.0] {
            let mut queue = Queue::default();
            queue.offer(times);
            let (used, longest) = queue.offer(times);
            assert!(used > 0.85 && longest < 2 * COMMITS_AIM, "{times}: {used}, {longest:?}");
            queue.offer(0.7);
            assert!(queue.offer(0.7).0 >= 0.7);
            assert_eq!(queue.control.cutoffs(), Cutoffs::OPEN);
        }
    }

    #[test]
    fn one_stall_under_a_light_load_moves_no_cutoff() {
        let mut queue = Queue::default();
        queue.offer(0.2);
        queue.free_at = queue.now + Duration::from_millis(80);
        assert!(queue.offer(0.2).0 >= 0.2);
    }

    #[test]
    fn reads_give_way_before_commits_and_the_first_rank_is_never_refused() {
        let (mut control, mut now) = (CutoffControl::default(), Time::ZERO);
        for (waited, are_commits_cut) in [(2 * READS_AIM, false), (2 * COMMITS_AIM, true)] {
            for _ in 0..100 {
                now = now + INTERVAL;
                assert!(control.admits(now, Rank::FIRST, waited));
            }
            assert!(!control.admits(now, Rank::ONE.times(0.01), waited));
            assert_eq!(control.cutoffs().commits < Rank::ONE, are_commits_cut);
        }
        assert!(control.admits(now + Duration::from_secs(1), Rank::LAST, Duration::ZERO));
    }
}
