//! Who may read, and how soon another takes over. Every millisecond is checked for stale reads.

use huddle_replica::ProposeError;
use huddle_wire::replica::{Body, RaftMessage, ReplicaMessage};

use crate::group::Group;

#[test]
fn a_dead_leader_is_soon_replaced() {
    let mut waits: Vec<_> = (0..500)
        .map(|seed| {
            let mut group = Group::unstarted(seed);
            (0..3).for_each(|server| group.start(server));
            group.run(1000 + seed % 100);
            group.crash(0);
            group.wait_until("another leads", |group| group.leader().is_some())
        })
        .collect();
    waits.sort_unstable();
    println!("median {} ms, 95% {} ms, worst {} ms", waits[250], waits[475], waits[499]);
    assert!(waits[475] < 850 && waits[499] < 2000);
}

#[test]
fn a_paused_leader_wakes_without_its_lease() {
    let mut group = Group::started();
    group.servers[0].paused = true;
    group.wait_until("its lease ends", |group| !group.may_read(0));
    group.write(1);

    // Answers to its old pings are waiting, and must not renew anything.
    group.servers[0].paused = false;
    group.settle();
    assert_ne!(group.leader(), Some(0));
}

#[test]
fn leases_hold_at_the_worst_drift() {
    for phase_millis in 0..100 {
        let mut group = Group::started();
        group.servers[0].clock_rate = 991;
        for server in [1, 2] {
            group.servers[server].clock_rate = 1010;
            group.servers[server].config.timing.election_jitter =
                std::time::Duration::from_millis(9);
            group.start(server);
            group.settle();
        }
        group.run(phase_millis);
        group.grant(0);
        group.isolate(0);
        group.wait_until("another leads", |group| group.leader().is_some_and(|leader| leader != 0));
    }
}

#[test]
fn only_a_flood_waits_until_a_silent_followers_lease_is_over() {
    let mut group = Group::started();
    group.isolate(2);
    let write = group.propose(0).unwrap();
    assert!(group.wait_until("it is applied", |group| group.checker.is_applied(write)) <= 60);
    assert!(group.may_read(2));
    let millis = time_a_flood(&mut group);
    // One more grant follows the cut, so it is a lease and a ping.
    assert!(millis <= 600 + 100 && !group.may_read(2), "{millis}");
}

fn time_a_flood(group: &mut Group) -> u64 {
    let write = group.replica_mut(0).propose(vec![7; 20_000].into()).unwrap();
    group.wait_until("it is applied", |group| group.checker.is_applied(write))
}

#[test]
fn a_new_lease_is_of_no_use_below_its_floor() {
    for phase_millis in (0..200).step_by(10) {
        let mut group = Group::started();
        group.cuts.insert((0, 2));
        group.run(1000);
        group.heal();
        group.run(phase_millis);

        // In some phases this write falls between the request for a lease and its grant.
        group.cuts.insert((0, 2));
        group.write(1);
        group.heal();
        group.settle();
    }
}

#[test]
fn a_deposed_leader_withholds_its_vote_while_its_grants_live() {
    let mut group = Group::started();
    group.cut(0, 2);
    group.run(1000);
    let to_leader = group.swallowed.iter().rfind(|(from, to, _)| (*from, *to) == (2, 0));
    let Some(&(_, _, ReplicaMessage::Linked { token, .. })) = to_leader else { unreachable!() };

    // As if server 2 had reached a higher term in an election that came to nothing.
    let body = Body::Raft(RaftMessage::Accepted { index: 0 });
    group.deliver((
        2,
        0,
        ReplicaMessage::Linked { token, term: 5, body, time: None, idle_through: None },
    ));
    group.heal();
    group.isolate(1);
    group.run(1);
    assert!(group.leader().is_none() && group.may_read(1));
    group.wait_until("one leads", |group| group.leader().is_some());
    assert!(!group.may_read(1));
}

#[test]
fn a_follower_with_a_slow_disk_neither_reads_nor_holds_up_writes() {
    let mut group = Group::started();
    group.servers[2].sync_millis = 2000;
    let write = group.propose(0).unwrap();
    assert!(group.wait_until("it is applied", |group| group.checker.is_applied(write)) <= 110);

    group.run(1000);
    assert!(!group.may_read(2));
    let write = group.propose(0).unwrap();
    assert!(group.wait_until("it is applied", |group| group.checker.is_applied(write)) <= 10);
}

#[test]
fn a_former_holders_lease_outlives_its_seat() {
    let mut group = Group::started();
    group.isolate(2);
    let spare = group.replace(2);
    group.wait_until("the spare joins", |group| group.joined(spare));
    assert!(group.may_read(2));
    time_a_flood(&mut group);
    assert!(!group.may_read(2));
}

#[test]
fn a_follower_that_cannot_hear_the_leader_does_not_depose_it() {
    let mut group = Group::started();
    group.cut(0, 2);
    group.run(10_000);
    group.heal();
    group.settle();
    assert_eq!((group.leader(), group.replica(0).term()), (Some(0), 1));
}

#[test]
fn a_leader_that_cannot_hear_gives_way() {
    let mut group = Group::started();
    group.cuts.extend([(1, 0), (2, 0)]);
    let millis =
        group.wait_until("another leads", |group| group.leader().is_some_and(|leader| leader != 0));
    assert!(millis < 2000);
}

#[test]
fn a_resigning_leader_answers_all_that_it_took_and_leaves_no_gap() {
    let mut group = Group::started();
    group.grant(0);
    let now = group.servers[0].now;
    group.replica_mut(0).resign(now);

    let mut writes = Vec::new();
    while let Ok(write) = group.propose(0) {
        writes.push(write);
        group.run(1);
    }
    assert_eq!(group.propose(0), Err(ProposeError::NotLeader));
    let gap =
        group.wait_until("another leads", |group| group.leader().is_some_and(|leader| leader != 0));
    println!("no leader takes writes for {gap} ms");
    assert!(gap < 30 && writes.iter().all(|write| group.checker.is_applied(*write)));
    group.wait_until("it has resigned", |group| group.replica(0).has_resigned());
}

#[test]
fn a_follower_that_has_resigned_holds_up_no_write() {
    let mut group = Group::started();
    let now = group.servers[2].now;
    group.replica_mut(2).resign(now);
    group.wait_until("it has resigned", |group| group.replica(2).has_resigned());
    group.crash(2);
    let write = group.propose(0).unwrap();
    assert!(group.wait_until("it is applied", |group| group.checker.is_applied(write)) <= 10);
}

#[test]
fn a_leader_that_went_unheard_lets_the_other_two_elect_one_of_themselves() {
    let mut group = Group::started();
    let leader = group.leader().unwrap();
    let [one, other] = [1, 2].map(|it| (leader + it) % 3);
    group.write(5);
    group.isolate(leader);
    // As if its late pings kept them from voting.
    group.cut(one, other);
    group.propose(leader).unwrap();
    group.run(1000);
    group.cuts.retain(|&(from, to)| from != leader && to != leader);
    group.run(1000);
    group.heal();
    group.wait_until("one leads", |group| group.leader().is_some());
    assert_ne!(group.leader(), Some(leader));
}

#[test]
fn a_leader_whose_lease_keeps_lapsing_steps_down() {
    let mut group = Group::started();
    let leader = group.leader().unwrap();
    group.isolate(leader);
    let mut in_flight = std::collections::VecDeque::new();
    // Its link's delay grows to 280 ms each way, so every pong comes just within a lease.
    for millis in (0..4800).step_by(10) {
        let due = millis + 280.min(millis / 10);
        in_flight.extend(group.swallowed.drain(..).map(|it| (due, it)));
        while let Some((_, packet)) = in_flight.pop_front_if(|it| it.0 <= millis) {
            group.deliver(packet);
        }
        group.run(10);
    }
    assert!(group.leader().is_some_and(|it| it != leader));
}

// TCP delivers a lossy link's pings late.
#[test]
fn late_pings_of_a_leader_that_has_stepped_down_delay_no_election() {
    let mut group = Group::started();
    let leader = group.leader().unwrap();
    group.isolate(leader);
    group.run(500);
    let is_ping =
        |it: &ReplicaMessage| matches!(it, ReplicaMessage::Linked { body: Body::Ping(_), .. });
    let mut pings = group.take_swallowed((leader, (leader + 1) % 3), is_ping).into_iter();
    for _ in 0..3 {
        group.deliver(pings.next().unwrap());
        group.run(500);
    }
    assert!(group.leader().is_some(), "nobody leads after two seconds");
}
