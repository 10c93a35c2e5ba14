use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const SERVICE: Duration = Duration::from_micros(200);

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// One server, for which a refusal is free, and a router that keeps work for 0.6 s at most.
#[derive(Default)]
struct Queue {
    control: CutoffControl,
    now: Time,
    free_at: Time,
    /// When each rank would reach the first, and its arrival.
    unsent: BinaryHeap<Reverse<(Time, Time)>>,
}

impl Queue {
    /// Offers so many times its capacity for a second. Gives the share of that capacity which was
    /// used, and the longest wait at the server.
    fn offer(&mut self, times: f32) -> (f32, Duration) {
        let (end, mut random) = (self.now + Duration::from_secs(1), SmallRng::seed_from_u64(1));
        let (mut worked, mut longest) = (Duration::ZERO, Duration::ZERO);
        while self.now < end {
            let now = self.now + SERVICE.div_f32(times);
            let is_first_at = now + Rank::new(random.random(), 1).wait_for(Rank::FIRST);
            self.unsent.push(Reverse((is_first_at, now)));
            (self.now, self.free_at) = (now, self.free_at.max(now));
            // As a read's reply does, this keeps the router up to date.
            self.control.admits(self.free_at, Rank::ONE, self.free_at - now);
            let cutoff = self.control.cutoffs().unwrap_or(Cutoffs::OPEN).reads;
            while let Some(&Reverse((is_first_at, arrived_at))) = self.unsent.peek()
                && is_first_at <= now + cutoff.wait_for(Rank::FIRST)
            {
                self.unsent.pop();
                if now - arrived_at < millis(600) {
                    longest = longest.max(self.free_at - now);
                    (self.free_at, worked) = (self.free_at + SERVICE, worked + SERVICE);
                }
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
        (0..2).for_each(|_| _ = queue.offer(0.7));
        assert!(queue.offer(0.7).0 >= 0.7);
        assert_eq!(queue.control.cutoffs(), None);
    }
}

#[test]
fn one_stall_under_a_light_load_holds_nothing_back() {
    let mut queue = Queue::default();
    queue.offer(0.2);
    queue.free_at = queue.now + millis(80);
    assert!(queue.offer(0.2).0 >= 0.2);
}

/// The cutoffs after a second of reads at this interval, which have all waited so long.
fn after_a_second(control: &mut CutoffControl, interval: Duration, waited: Duration) -> Cutoffs {
    let (mut now, end) = (control.began_at, control.began_at + Duration::from_secs(1));
    while now < end {
        now = now + interval;
        control.admits(now, Rank::ONE, waited);
    }
    control.cutoffs().unwrap_or(Cutoffs::OPEN)
}

#[test]
fn reads_give_way_before_commits_and_only_a_long_wait_is_refused() {
    let mut control = CutoffControl::default();
    for (waited, are_commits_cut) in [(2 * READS_AIM, false), (2 * COMMITS_AIM, true)] {
        let cutoffs = after_a_second(&mut control, millis(1), waited);
        assert!(cutoffs.reads < Rank::ONE);
        assert_eq!(cutoffs.commits < Rank::ONE, are_commits_cut);
    }
    assert!(!control.admits(control.began_at, Rank::ONE, 3 * READS_AIM));
    assert!(control.admits(control.began_at, Rank::ONE, READS_AIM));
    assert!(control.admits(control.began_at, Rank::FIRST, 2 * COMMITS_AIM));
    // It is over 2 s deep, and rises at twice the speed of time.
    assert!(after_a_second(&mut control, millis(1), Duration::ZERO).reads >= Rank::ONE);
    assert_eq!(after_a_second(&mut control, millis(1), Duration::ZERO), Cutoffs::OPEN);
}

/// Bug 521.
#[test]
fn a_queue_of_commits_holds_reads_back_only_if_they_are_much_of_it() {
    for (reads_in_ten, are_cut) in [(1, false), (3, true)] {
        let mut control = CutoffControl::default();
        for step in 0..5000 {
            let rank = if step % 10 < reads_in_ten { Rank::ONE } else { Rank::FIRST };
            control.admits(Time::ZERO + millis(step), rank, COMMITS_AIM);
        }
        let reads = control.cutoffs().unwrap_or(Cutoffs::OPEN).reads;
        assert_eq!(reads < Rank::ONE, are_cut, "{reads_in_ten} in ten: {reads:?}");
    }
}

#[test]
fn a_few_requests_are_no_overload_however_long_they_wait() {
    let cutoffs = after_a_second(&mut CutoffControl::default(), millis(25), millis(200));
    assert_eq!(cutoffs, Cutoffs::OPEN);
}

#[test]
fn a_longer_transit_is_a_wait_if_many_connections_share_it_and_until_it_has_lasted() {
    let (mut control, mut now) = (CutoffControl::default(), Time::ZERO + Duration::from_secs(60));
    let mut transits: [Transit; SHARING_CONNECTIONS] = Default::default();
    // So many of the connections have that delay. Each has a clock of its own.
    let mut last_wait = |span_millis: u64, delayed: u64, delay_millis: u64| {
        let waits = (0..span_millis).map(|step| {
            let number = step % SHARING_CONNECTIONS as u64;
            now = now + millis(1);
            let way = millis(if number < delayed { delay_millis } else { 0 });
            let sent = Stamp::of(Time::ZERO + (now + millis(9000 * number) - (Time::ZERO + way)));
            control.wait_in_network(
                (ConnectionId(number), &mut transits[number as usize]),
                sent,
                now,
            )
        });
        Vec::from_iter(waits).pop().unwrap()
    };
    assert_eq!(last_wait(1000, 8, 30), Duration::ZERO);
    assert_eq!(last_wait(1000, 8, 0), Duration::ZERO);
    assert_eq!(last_wait(500, 7, 90), Duration::ZERO);
    assert_eq!(last_wait(500, 8, 90), millis(90));
    assert_eq!(last_wait(4100, 8, 90), Duration::ZERO);
}
