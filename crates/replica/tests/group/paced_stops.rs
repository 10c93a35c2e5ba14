//! Bug 437: while a replica waits to stop, and until it is back, writers go at the pace of a follower's slow link.

use std::collections::VecDeque;

use bytes::Bytes;
use huddle_wire::replica::{Body, RaftMessage, ReplicaMessage};

use crate::group::{Group, Packet};

const SLOW: usize = 2;
const VALUE_BYTES: usize = 200_000;
/// The link takes 20 values a second.
const MILLIS_PER_VALUE: u64 = 50;

/// Writers that each pause for half a second. Entries queue on their way to one follower, and all else passes them.
struct Flood {
    group: Group,
    writers_due: Vec<u64>,
    link: VecDeque<(u64, Packet)>,
    longest_wait: u64,
    has_pulled: bool,
}

impl Flood {
    /// The follower has been left far behind.
    fn new() -> Self {
        let mut group = Group::unstarted(1);
        group.servers.iter_mut().for_each(|it| it.config.log_bytes_max = 16 << 20);
        (0..3).for_each(|server| group.start(server));
        group.settle();
        (0..3).for_each(|server| group.replica_mut(server).set_table_bytes(100 << 20));
        group.cuts.extend([(0, SLOW), (1, SLOW)]);
        let writers_due = vec![group.millis; 30];
        let mut flood =
            Self { group, writers_due, link: VecDeque::new(), longest_wait: 0, has_pulled: false };
        flood.run(3000);
        assert!(flood.lacked_entries() > 30, "it lacks only {}", flood.lacked_entries());
        flood
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.write();
            self.group.run(1);
            self.carry();
        }
    }

    fn write(&mut self) {
        let (group, due) = (&mut self.group, self.writers_due[0]);
        let Some((leader, waited)) = group.leader().zip(group.millis.checked_sub(due)) else {
            return;
        };
        self.longest_wait = self.longest_wait.max(waited);
        group.replica_mut(leader).note_backed_up_links(|it| it.0 as usize == SLOW);
        if group.replica_mut(leader).propose(Bytes::from_static(&[7; VALUE_BYTES])).is_ok() {
            self.writers_due[0] = group.millis + 500;
            self.writers_due.rotate_left(1);
        }
    }

    fn carry(&mut self) {
        let now = self.group.millis;
        for packet in std::mem::take(&mut self.group.swallowed) {
            let ReplicaMessage::Linked {
                body: Body::Raft(RaftMessage::Append { range, .. }), ..
            } = &packet.2
            else {
                self.has_pulled |=
                    matches!(packet.2, ReplicaMessage::Linked { body: Body::Pulled(_), .. });
                self.group.deliver(packet);
                continue;
            };
            let values = range.entries.iter().filter(|it| it.1.len() == VALUE_BYTES).count();
            let free_at = self.link.back().map_or(now, |it| it.0);
            self.link.push_back((free_at + values as u64 * MILLIS_PER_VALUE, packet));
        }
        while let Some((_, packet)) = self.link.pop_front_if(|it| it.0 <= now) {
            self.group.deliver(packet);
        }
    }

    fn waits(&mut self, server: usize) -> bool {
        let now = self.group.servers[server].now;
        self.group.replica_mut(server).wait_for_relief(now)
    }

    fn wait_out(&mut self, server: usize) {
        let began = self.group.millis;
        while self.waits(server) {
            assert!(self.group.millis - began < 120_000, "it never catches up");
            self.run(1);
        }
    }

    fn resign(&mut self, server: usize) {
        let now = self.group.servers[server].now;
        self.group.replica_mut(server).resign(now);
    }

    fn lacked_entries(&self) -> u64 {
        let replicas = self.group.servers.iter().filter_map(|it| it.replica.as_ref());
        replicas.map(|it| it.last_index()).max().unwrap() - self.group.replica(SLOW).last_index()
    }
}

#[test]
fn no_writer_starves_while_a_replica_waits() {
    for server in [0, 1] {
        let mut flood = Flood::new();
        flood.wait_out(server);
        assert!(flood.lacked_entries() < 10, "it still lacks {}", flood.lacked_entries());
        assert!(flood.longest_wait < 2500, "a writer waited {} ms", flood.longest_wait);
    }
}

/// What is left of that bug: they ask for more than the link takes within their deadline.
#[test]
#[should_panic(expected = "a writer ran out of time")]
fn nor_do_twice_as_many() {
    let mut flood = Flood::new();
    flood.writers_due.extend_from_within(..);
    flood.writers_due.sort_unstable();
    flood.wait_out(0);
    assert!(flood.longest_wait < 3000, "a writer ran out of time");
}

#[test]
fn the_only_link_that_is_left_is_kept_busy_but_not_filled() {
    for server in [0, 1] {
        let mut flood = Flood::new();
        flood.wait_out(server);
        flood.resign(server);
        flood.run(1500);
        flood.group.crash(server);
        let applied = flood.group.checker.applied();
        for _ in 0..2000 {
            flood.run(10);
            assert!(flood.lacked_entries() <= 6, "{} are queued", flood.lacked_entries());
        }
        let written = flood.group.checker.applied() - applied;
        assert!(written > 18 * 20, "only {written} were written");
    }
}

#[test]
fn the_pace_ends_once_the_replica_is_back() {
    let mut flood = Flood::new();
    flood.wait_out(1);
    flood.group.crash(1);
    flood.run(3000);
    flood.group.start(1);
    flood.run(7000);
    let runs_ahead = (0..500).any(|_| {
        flood.run(10);
        flood.lacked_entries() > 20
    });
    assert!(runs_ahead, "the slow follower still sets the pace");
}

/// As after a restart.
fn let_follower_catch_up(flood: &mut Flood) {
    flood.group.heal();
    flood.link.drain(..).for_each(|(_, packet)| flood.group.deliver(packet));
    flood.run(1000);
}

#[test]
fn nobody_waits_for_a_follower_that_has_just_caught_up() {
    let mut flood = Flood::new();
    let_follower_catch_up(&mut flood);
    assert!(!flood.waits(0) && !flood.waits(1));
}

#[test]
fn the_pace_of_a_follower_that_turns_out_to_be_fast_holds_nobody_back() {
    let written = [false, true].map(|waits| {
        let mut flood = Flood::new();
        assert!(!waits || flood.waits(1));
        let_follower_catch_up(&mut flood);
        flood.group.crash(1);
        flood.group.delay_millis = 15..=15;
        flood.writers_due = vec![flood.group.millis; 150];
        flood.run(2000);
        let applied = flood.group.checker.applied();
        flood.run(3000);
        flood.group.checker.applied() - applied
    });
    assert!(written[1] >= written[0] * 95 / 100, "{written:?}");
}

#[test]
fn nobody_waits_for_a_follower_that_stops_too() {
    let mut flood = Flood::new();
    assert!(flood.waits(0) && flood.waits(1));
    flood.resign(SLOW);
    flood.run(300);
    assert!(!flood.waits(0) && !flood.waits(1));
}

#[test]
fn a_hiccup_of_the_leader_does_not_end_a_followers_wait() {
    let mut flood = Flood::new();
    let resumes_at = flood.group.millis + 650;
    while flood.waits(1) {
        flood.group.servers[0].paused = flood.group.millis < resumes_at;
        flood.group.run(1);
        flood.carry();
    }
    assert!(flood.lacked_entries() < 10, "it still lacks {}", flood.lacked_entries());
}

#[test]
fn a_follower_that_is_catching_up_keeps_its_place_in_the_log_through_a_stall() {
    let mut flood = Flood::new();
    flood.group.servers[SLOW].paused = true;
    flood.run(1700);
    flood.group.servers[SLOW].paused = false;
    assert!(flood.lacked_entries() > 90, "it lacks only {}", flood.lacked_entries());
    flood.run(3000);
    assert!(!flood.has_pulled, "it has fallen off the log");
}

#[test]
fn openings_do_not_take_the_lowest_rate_away() {
    let mut flood = Flood::new();
    assert!(flood.waits(0));
    flood.group.crash(SLOW);
    flood.run(1000);
    let applied = flood.group.checker.applied();
    flood.run(2000);
    assert!(flood.group.checker.applied() - applied >= 9);
}
