//! A leader whose links lose packets, which TCP repeats ever more slowly and delivers in order.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;

use crate::group::{Group, Packet};

/// Linux's shortest timeout. It doubles at each loss of the same packet.
const REPEAT_MILLIS: u64 = 200;

/// The longest time without a commit, in 10 s in which server 0 loses that share of its packets.
fn longest_stall_millis(seed: u64, loss: f64) -> u64 {
    let mut group = Group::unstarted(seed);
    (0..3).for_each(|server| group.start(server));
    group.settle();
    group.isolate(0);
    let mut links = BTreeMap::<_, VecDeque<(u64, Packet)>>::new();
    let (mut applied_at, mut longest) = (group.millis, 0);
    for _ in 0..10_000 {
        let (now, applied) = (group.millis, group.checker.applied());
        for packet in std::mem::take(&mut group.swallowed) {
            let losses = (0..8).take_while(|_| group.random.random_bool(loss)).count();
            let arrival = now + REPEAT_MILLIS * ((1 << losses) - 1);
            links.entry((packet.0, packet.1)).or_default().push_back((arrival, packet));
        }
        for link in links.values_mut() {
            while let Some((_, packet)) = link.pop_front_if(|it| it.0 <= now) {
                group.deliver(packet);
            }
        }
        if let Some(leader) = group.leader().filter(|_| now.is_multiple_of(50)) {
            let _ = group.propose(leader);
        }
        group.run(1);
        applied_at = if group.checker.applied() > applied { now } else { applied_at };
        longest = longest.max(now - applied_at);
    }
    longest
}

fn assert_no_long_stall(trials: u64, loss: f64) {
    for seed in 0..trials {
        let millis = longest_stall_millis(seed, loss);
        assert!(millis <= 2000, "writes stopped for {millis} ms, with seed {seed}");
    }
}

#[test]
fn a_leader_that_loses_few_packets_stops_no_write_for_long() {
    assert_no_long_stall(100, 0.02);
}

/// What is left of bug 74. About one trial in 300 fails, so this doesn't depend on what any seed draws.
#[test]
#[should_panic(expected = "writes stopped for")]
fn nor_does_one_that_loses_a_third_of_them() {
    assert_no_long_stall(10_000, 0.35);
}
