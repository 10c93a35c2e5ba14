//! Servers that restart with their own disk, an old one or none, and servers that take over a seat.

use huddle_wire::replica::{Body, Pull, Pulled, RaftMessage, ReplicaMessage};

use crate::group::Group;

#[test]
fn the_whole_group_survives_losing_power() {
    let mut group = Group::started();
    group.write(300);
    (0..3).for_each(|server| group.start(server));
    group.settle();
    group.write(1);
}

#[test]
fn an_old_disk_does_not_outvote_the_only_other_copy() {
    let mut group = Group::started();
    let old_disk = group.servers[1].disk.image();
    group.isolate(2);
    group.write(5);

    // Servers 1 and 2 are now a majority that has never heard of those writes.
    group.crash(0);
    group.servers[1].disk.restore(old_disk);
    group.start(1);
    group.heal();
    group.run(10_000);
    assert!(!group.joined(1));
    assert_eq!(group.leader(), None);

    group.start(0);
    group.write(1);
    group.settle();
}

#[test]
fn a_wiped_server_holds_everything_before_it_joins() {
    let mut group = Group::started();
    group.write(500);
    group.wipe(1);
    group.start(1);
    group.wait_until("it joins", |group| group.joined(1));
    assert!(group.replica(1).last_index() >= group.checker.applied());

    group.crash(0);
    group.write(1);
}

#[test]
fn a_crash_at_any_moment_of_catching_up_is_harmless() {
    for millis in 0..80 {
        let mut group = Group::started();
        group.write(150);
        group.wipe(1);
        group.start(1);
        group.run(millis);
        (0..3).for_each(|server| group.start(server));
        group.settle();
    }
}

#[test]
fn a_former_incarnations_acknowledgement_does_not_count() {
    let mut group = Group::started();
    group.isolate(2);
    group.run(1000);
    group.cuts.insert((1, 0));
    let write = group.propose(0).unwrap();
    group.run(10);
    let acknowledgements = std::mem::take(&mut group.swallowed);

    // The leader hears of the new incarnation, which gets no further, and then from the former one.
    group.wipe(1);
    group.cuts.remove(&(1, 0));
    group.start(1);
    group.run(10);
    acknowledgements.into_iter().for_each(|packet| group.deliver(packet));
    group.run(1000);
    assert!(!group.checker.is_applied(write));
}

#[test]
fn a_forgotten_promise_is_kept() {
    let mut group = Group::started();
    group.cut(0, 2);
    group.run(1000);

    // Server 2 is asking for votes, and the leader's lease rests on server 1's former incarnation.
    group.start(1);
    group.wait_until("it joins", |group| group.joined(1));
    group.isolate(0);
    assert!(group.may_read(0));
    group.wait_until("another leads", |group| group.replica(1).leads() || group.replica(2).leads());
    assert!(!group.may_read(0));
}

#[test]
fn former_holders_do_not_revive_their_old_group() {
    let mut group = Group::started();
    let old_disks = [0, 1].map(|server| group.servers[server].disk.image());
    group.isolate(2);
    group.replace(2);
    group.settle();

    // Server 1 forgets that change, and is replaced before it comes back.
    group.crash(1);
    group.servers[1].disk.restore(old_disks[1].clone());
    group.replace(1);
    group.settle();
    group.write(5);
    group.heal();
    group.start(1);
    group.run(1000);

    // None of the first three disks would now know of any change, had nobody been told.
    group.servers[0].disk.restore(old_disks[0].clone());
    group.start(0);
    group.wait_until("it joins", |group| group.joined(0));
    assert_eq!(group.replica(0).seats(), group.seats);
    assert!(!group.joined(1) && !group.joined(2));
}

#[test]
fn a_late_hello_from_a_former_incarnation_breaks_nothing_for_long() {
    let mut group = Group::started();
    group.cuts.insert((1, 0));
    group.start(1);
    group.run(10);
    group.heal();
    group.start(1);
    group.settle();

    std::mem::take(&mut group.swallowed).into_iter().for_each(|packet| group.deliver(packet));
    group.crash(2);
    group.write(1);
}

#[test]
fn empty_disks_start_only_a_new_group() {
    let mut group = Group::started();
    for server in 0..3 {
        group.wipe(server);
    }
    (0..3).for_each(|server| group.start(server));
    group.run(10_000);
    assert!((0..3).all(|server| !group.joined(server)));
}

#[test]
fn two_empty_disks_wait_for_a_recovery() {
    let mut group = Group::started();
    group.write(300);
    for server in [1, 2] {
        group.wipe(server);
        group.start(server);
    }
    group.run(10_000);
    assert!(!group.joined(1) && !group.joined(2));

    group.recover(&[0, 1, 2]);
    group.write(1);
    group.settle();
}

#[test]
fn a_recovery_brings_a_server_back_beside_a_dead_one() {
    let mut group = Group::started();
    group.write(5);
    group.crash(2);
    group.start(1);
    group.run(10_000);
    assert_eq!(group.leader(), None);

    group.recover(&[0, 1]);
    group.write(1);
}

#[test]
fn a_seed_that_both_peers_have_used_does_not_act_again() {
    let mut group = Group::started();
    group.write(5);
    group.run(1000);
    [1, 2].into_iter().for_each(|server| group.wipe(server));
    (0..3).for_each(|server| group.start(server));
    group.recover(&[0, 1, 2]);
    group.wait_until("both peers join", |it| it.joined(1) && it.joined(2));
    group.isolate(0);
    group.write(5);

    group.crash(1);
    group.wipe(2);
    group.heal();
    group.start(2);
    group.run(10_000);
    assert!(!group.joined(2));
    group.start(1);
    group.settle();
}

#[test]
fn a_seed_excuses_nothing_when_a_stand_in_has_had_the_seat() {
    let mut group = Group::started();
    group.write(5);
    group.run(1000);
    [1, 2].into_iter().for_each(|server| group.wipe(server));
    (0..3).for_each(|server| group.start(server));
    group.recover(&[0, 1, 2]);
    group.wait_until("all join", |it| (0..3).all(|server| it.joined(server)));
    group.start_stand_in(0);
    group.settle();
    group.isolate(2);
    group.wait_until("server 2 doesn't lead", |group| group.leader() != Some(2));
    group.write(5);

    group.crash(1);
    group.swap_machines(0);
    group.heal();
    group.run(10_000);
    assert!(!group.joined(0));
}

#[test]
fn a_spare_takes_the_seat_of_a_leader_that_still_runs() {
    let mut group = Group::started();
    group.write(300);
    let spare = group.replace(0);
    group.settle();
    group.write(5);
    assert!(group.may_read(spare) && !group.may_read(0));
    assert!(!group.joined(0));

    // The others remember the change, although their own maps are old.
    group.crash(spare);
    (0..3).for_each(|server| group.start(server));
    group.run(10_000);
    assert_eq!(group.leader(), None);
}

#[test]
fn a_wiped_server_whose_map_names_neither_peer_learns_of_them() {
    let mut group = Group::started();
    for seat in [0, 1] {
        group.crash(seat);
        group.replace(seat);
        group.settle();
    }
    group.wipe(2);
    group.start(2);
    group.settle();
}

#[test]
fn a_server_that_missed_a_generation_comes_back_again() {
    let mut group = Group::started();
    let spare = group.replace(2);
    group.settle();
    group.write(5);

    // The seat returns to server 2, which never knew that it had lost it.
    group.crash(spare);
    group.seats.generation += 1;
    group.seats.servers[2] = group.servers[2].config.me;
    let seats = group.seats;
    group.replica_mut(2).set_seats(seats);
    assert!(!group.joined(2));
    group.settle();
}

/// The figures in `journal/coming-back.md`, in simulated time.
#[test]
fn waiting_for_both_peers_costs_only_while_one_is_away() {
    let mut group = Group::started();
    group.write(5);
    group.start(1);
    let rejoins = group.wait_until("it joins", |group| group.joined(1));
    group.settle();

    (0..3).for_each(|server| group.start(server));
    let after_power_loss = group.wait_until("one leads", |group| group.leader().is_some());
    group.settle();

    let leader = group.leader().unwrap();
    group.crash((leader + 1) % 3);
    group.start((leader + 2) % 3);
    group.run(30_000);
    assert_eq!(group.leader(), None);
    group.start((leader + 1) % 3);
    let after_return = group.wait_until("one leads", |group| group.leader().is_some());

    println!("rejoins {rejoins} ms, power loss {after_power_loss} ms, return {after_return} ms");
    assert!(rejoins < 50 && after_power_loss < 1000 && after_return < 1000);
}

fn is_pull(message: &ReplicaMessage) -> bool {
    matches!(message, ReplicaMessage::Linked { body: Body::Pull(Pull::Page { .. }), .. })
}

fn is_page(message: &ReplicaMessage) -> bool {
    matches!(message, ReplicaMessage::Linked { body: Body::Pulled(Pulled::Page(_)), .. })
}

fn is_hello(message: &ReplicaMessage) -> bool {
    matches!(message, ReplicaMessage::Hello { .. })
}

/// Server 2 has just started on an empty disk, and will need the table of server 0.
fn rebuilding() -> Group {
    let mut group = Group::started();
    group.write(500);
    group.run(6000);
    group.wipe(2);
    group.start(2);
    group
}

#[test]
fn a_page_that_was_pulled_before_a_restart_is_no_part_of_a_transfer_after_it() {
    let mut group = rebuilding();
    let old_pull = group.run_losing(50, (2, 0), is_pull).remove(0);

    // Server 0 learns the new incarnation's token before that one's hello has fenced the pull.
    group.start(2);
    group.run_losing(300, (2, 0), is_hello);
    group.deliver(old_pull);
    let old_page = group.run_losing(5, (0, 2), is_page).remove(0);
    group.write(300);

    group.heal();
    let new_pull = group.run_losing(200, (2, 0), is_pull).remove(0);
    group.deliver(old_page);
    group.deliver(new_pull);
    group.heal();
    group.settle();
}

#[test]
fn a_first_page_that_waited_out_a_long_pause_is_not_joined_to_later_ones() {
    let mut group = rebuilding();
    let old_page = group.run_losing(50, (0, 2), is_page).remove(0);
    group.servers[2].paused = true;
    group.write(300);
    group.run(31_000);

    // It asks again before it has read its socket.
    group.heal();
    group.servers[2].paused = false;
    group.run(1);
    group.deliver(old_page);
    group.settle();
}

#[test]
fn a_first_page_from_before_its_giver_restarted_is_not_joined_to_later_ones() {
    let mut group = rebuilding();
    let old_page = group.run_losing(50, (0, 2), is_page).remove(0);
    group.servers[2].paused = true;
    group.write(300);
    group.run(6000);

    // Server 2 learns its giver's new token before that one's hello has fenced the page.
    group.start(0);
    group.servers[2].paused = false;
    group.run_losing(500, (0, 2), |it| is_hello(it) || is_page(it));
    group.deliver(old_page);
    group.run_losing(500, (0, 2), is_hello);
    group.heal();
    group.settle();
}

#[test]
fn a_rejoining_replica_sends_its_first_pull_in_the_turn_that_plans_it() {
    let mut group = Group::started();
    group.crash(2);
    group.write(3);
    group.start(2);
    group.run(1);
    group.servers[2].paused = true;
    group.run(10);

    let (now, answers) = (group.servers[2].now, std::mem::take(&mut group.servers[2].inbox));
    let replica = group.replica_mut(2);
    answers.into_iter().for_each(|(from, message)| _ = replica.handle_message(now, from, message));
    replica.advance(now);
    assert!(replica.poll_timeout() > now);
}

#[test]
fn a_log_that_conflicts_only_after_the_sources_table_is_mended_without_a_leader() {
    // Only server 0 makes its table durable, and so only it trims its log.
    let mut group = Group::started();
    (1..3).for_each(|server| group.servers[server].table_stalled = true);
    group.write(5);
    group.run(10_000);

    // Another server leads for a while, and crashes with an entry that nobody else has.
    group.isolate(0);
    group.wait_until("another leads", |group| (1..3).any(|server| group.replica(server).leads()));
    let (crashed, third) = if group.replica(1).leads() { (1, 2) } else { (2, 1) };
    group.heal();
    group.settle();
    group.isolate(crashed);
    let unshared = group.propose(crashed).unwrap();
    group.wait_until("it is saved", |group| {
        group.servers[crashed].disk.last_synced_index() == unshared.index
    });
    group.crash(crashed);

    // Server 0 is elected, and puts another entry there. The third server never saves it.
    let term = group.replica(0).last().term;
    while group.replica(0).last().term == term {
        group.run_losing(1, (third, 0), is_vote_request);
    }
    group.servers[third].sync_millis = u64::MAX;
    group.servers[crashed].table_stalled = false;
    group.heal();
    group.start(crashed);
    group.wait_until("it has rejoined", |group| group.joined(crashed));
}

fn is_vote_request(message: &ReplicaMessage) -> bool {
    matches!(
        message,
        ReplicaMessage::Linked { body: Body::Raft(RaftMessage::RequestVote { .. }), .. }
    )
}

#[test]
fn a_late_pull_of_an_earlier_transfer_does_not_let_a_later_one_begin_again() {
    let mut group = rebuilding();
    let old_pull = group.run_losing(50, (2, 0), is_pull).remove(0);
    group.run_losing(20_000, (2, 0), is_pull);
    group.heal();
    let old_page = (0..20_000).find_map(|_| group.run_losing(1, (0, 2), is_page).pop()).unwrap();
    group.servers[2].paused = true;
    group.write(300);
    group.run(31_000);

    group.heal();
    group.deliver(old_pull);
    group.run(1);
    group.servers[2].paused = false;
    group.run(1);
    group.deliver(old_page);
    group.settle();
}

#[test]
fn a_pull_that_is_very_many_transfers_late_does_not_let_a_later_one_begin_again() {
    let mut group = rebuilding();
    let old_pull = group.run_losing(50, (2, 0), is_pull).remove(0);
    for _ in 0..100 {
        group.run_losing(5000, (2, 0), is_pull);
    }
    group.heal();
    let old_page = (0..20_000).find_map(|_| group.run_losing(1, (0, 2), is_page).pop()).unwrap();
    group.servers[2].paused = true;
    group.write(300);
    group.run(31_000);

    group.heal();
    group.deliver(old_pull);
    group.run(1);
    group.servers[2].paused = false;
    group.run(1);
    group.deliver(old_page);
    group.settle();
}
