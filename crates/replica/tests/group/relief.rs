//! A replica that is told to stop stays until a follower that lags can take its part.

use bytes::Bytes;

use crate::group::Group;

const SLOW: usize = 2;

/// 32 writers of 200 KB, beside a follower that takes a message in 25 ms.
struct Flood {
    group: Group,
    writers_due: [u64; 32],
}

impl Flood {
    fn new() -> Self {
        let mut group = Group::unstarted(1);
        group.servers.iter_mut().for_each(|it| it.config.log_bytes_max = 16 << 20);
        (0..3).for_each(|server| group.start(server));
        group.settle();
        Self { group, writers_due: [0; 32] }
    }

    fn step(&mut self, is_slow: bool) {
        let group = &mut self.group;
        let is_due = self.writers_due[0] <= group.millis;
        if is_slow {
            group.servers[SLOW].reads_max = usize::from(group.millis.is_multiple_of(25));
        }
        if let Some(leader) = group.leader().filter(|_| is_due)
            && group.replica_mut(leader).propose(Bytes::from_static(&[7; 200_000])).is_ok()
        {
            self.writers_due[0] = group.millis + 100;
            self.writers_due.rotate_left(1);
        }
        group.run(1);
    }

    fn waits(&mut self, server: usize) -> bool {
        let now = self.group.servers[server].now;
        self.group.replica_mut(server).wait_for_relief(now)
    }

    fn lacked_entries(&self) -> u64 {
        self.group.checker.applied().saturating_sub(self.group.replica(SLOW).last_index())
    }

    fn leave_follower_behind(&mut self) {
        (0..10_000).for_each(|_| self.step(true));
        assert!(self.lacked_entries() > 30, "it lacks only {}", self.lacked_entries());
    }
}

#[test]
fn neither_sound_replica_stops_until_the_slow_one_has_caught_up() {
    for server in [0, 1] {
        let mut flood = Flood::new();
        flood.leave_follower_behind();
        let (began, applied) = (flood.group.millis, flood.group.checker.applied());
        while flood.waits(server) {
            assert!(flood.group.millis - began < 120_000, "it never catches up");
            flood.step(true);
        }
        assert!(flood.lacked_entries() < 10, "it still lacks {}", flood.lacked_entries());
        assert!(flood.group.checker.applied() > applied, "nothing was written meanwhile");
    }
}

#[test]
fn the_lead_then_goes_to_the_sound_follower() {
    let mut flood = Flood::new();
    flood.leave_follower_behind();
    assert!(flood.waits(0));
    let mut group = flood.group;
    group.servers[SLOW].reads_max = usize::MAX;
    group.settle();
    group.stop(0);
    group.wait_until("another leads", |it| it.leader().is_some());
    assert_eq!(group.leader(), Some(1));
}

#[test]
fn nobody_waits_for_a_sound_follower_or_a_dead_one() {
    let mut flood = Flood::new();
    for millis in 0..4000 {
        if millis == 2000 {
            flood.group.crash(SLOW);
        }
        flood.step(false);
        assert!(!flood.waits(0) && !flood.waits(1), "at {millis} ms");
    }
}

#[test]
fn the_wait_ends_if_the_slow_follower_dies() {
    let mut flood = Flood::new();
    flood.leave_follower_behind();
    assert!(flood.waits(0) && flood.waits(1) && !flood.waits(SLOW));
    flood.group.crash(SLOW);
    (0..7000).for_each(|_| flood.step(false));
    assert!(!flood.waits(0) && !flood.waits(1));
}
