//! Waves, and the two steps of finalizing.

use std::time::Duration;

use huddle_wire::coordination::{Effect, Order};
use huddle_wire::rolling::{Run, Stop, Wave};
use huddle_wire::version::{Feature, FormatVersion, Formats, WIRE_VERSION, made_up};
use huddle_wire::{CellId, ServerId};

use crate::world::{REPLACE_AFTER, World, seconds};

const NEXT: FormatVersion = Feature::MadeUp.format();

/// Two cells, and one spare. The hosts can store either format.
fn founded() -> World {
    let world = World::founded(7, 6, 1000);
    made_up::act(true);
    world
}

/// Asks for a wave again and again, as the command does, and returns the last answer.
fn repeat(world: &mut World, servers: &[u32], span: Duration) -> Result<Effect, String> {
    let runs = servers.iter().map(|&it| Run { server: ServerId(it), incarnation: 1 }).collect();
    let (order, end) =
        (Order::Restart(Wave { runs, stops_them: true, roll: 0 }), world.elapsed + span);
    loop {
        let answer = world.order(order.clone());
        if world.elapsed >= end {
            return answer;
        }
        world.run(seconds(1) / 2);
    }
}

fn stop_of(world: &World, server: u32) -> Option<Stop> {
    world.replies.get(&server)?.stop
}

#[test]
fn only_an_order_finalizes_and_only_once_every_seated_server_and_gateway_is_new() {
    let mut world = founded();
    world.silent.insert(6);
    world.upgraded.extend(0..5);
    world.run(seconds(5));
    let refusal = |world: &mut World| world.order(Order::Finalize).unwrap_err();
    assert!(refusal(&mut world).starts_with("server 5 still runs"));
    world.upgraded.insert(5);
    world.silent.insert(5);
    assert!(refusal(&mut world).starts_with("server 5 is down"));
    world.silent.remove(&5);
    world.oldest_caller = Some(WIRE_VERSION);
    assert!(refusal(&mut world).starts_with("a gateway"));
    world.oldest_caller = Some(NEXT);
    world.run(seconds(90));
    assert_eq!(world.map().formats, Formats::at(WIRE_VERSION));

    assert!(world.order(Order::Finalize).is_ok());
    world.run(seconds(3));
    assert_eq!(world.order(Order::Finalize), Ok(Effect::Done));
    assert_eq!(world.map().formats, Formats::at(NEXT));
}

#[test]
fn a_new_leader_takes_the_second_step_once_the_last_server_has_synced_the_first() {
    let mut world = founded();
    world.upgraded.extend(0..7);
    world.unsynced.insert(4);
    assert_eq!(world.order(Order::Finalize), Ok(Effect::Pending));
    (0..3).for_each(|host| world.start(host));
    world.run(seconds(20));
    assert_eq!(world.map().formats, Formats { active: WIRE_VERSION, minimum: NEXT });
    world.unsynced.clear();
    world.run(seconds(3));
    assert_eq!(world.map().formats, Formats::at(NEXT));
}

#[test]
fn a_wave_waits_for_every_other_server_and_never_has_two_of_a_group() {
    let mut world = founded();
    assert_eq!(
        repeat(&mut world, &[4, 5], seconds(3)).unwrap_err(),
        "servers 4 and 5 share a group"
    );
    world.lagging.insert(1);
    world.run(seconds(1));
    assert_eq!(
        repeat(&mut world, &[4], seconds(3)).unwrap_err(),
        "server 1 is down or catching up"
    );
    assert_eq!(stop_of(&world, 4), None);

    assert_eq!(repeat(&mut world, &[1, 4], seconds(3)), Ok(Effect::Pending));
    assert_eq!([4, 5].map(|it| stop_of(&world, it)), [Some(Stop::InWave), None]);
    assert_eq!(repeat(&mut world, &[5], seconds(1)).unwrap_err(), "another roll is under way");
    world.restarts.extend([(1, 1), (4, 1)]);
    assert_eq!(repeat(&mut world, &[1, 4], seconds(3)), Ok(Effect::Pending));
    world.lagging.clear();
    assert_eq!(repeat(&mut world, &[1, 4], seconds(3)), Ok(Effect::Done));
}

#[test]
fn one_of_two_rolls_that_ask_in_turn_is_admitted() {
    let mut world = founded();
    let mut admitted = std::collections::BTreeSet::new();
    for server in [4, 5].repeat(20) {
        admitted.extend(repeat(&mut world, &[server], Duration::ZERO).ok().map(|_| server));
        world.run(seconds(1) / 8);
    }
    assert_eq!(Vec::from_iter(admitted), [4]);
}

#[test]
fn only_one_of_two_rolls_is_told_to_restart_a_server() {
    let mut world = founded();
    let mut admitted = std::collections::BTreeSet::new();
    for roll in [1, 2].repeat(40) {
        let runs = vec![Run { server: ServerId(4), incarnation: 1 }];
        let answer = world.order(Order::Restart(Wave { runs, stops_them: false, roll }));
        admitted.extend(answer.ok().map(|_| roll));
        world.run(seconds(1) / 8);
    }
    assert_eq!(Vec::from_iter(admitted), [1]);
}

#[test]
fn a_server_keeps_its_seat_for_as_long_as_its_wave_is_waited_for() {
    let mut world = founded();
    assert_eq!(repeat(&mut world, &[4], seconds(3)), Ok(Effect::Pending));
    world.silent.insert(4);
    assert_eq!(repeat(&mut world, &[4], 3 * REPLACE_AFTER), Ok(Effect::Pending));
    assert!(world.holders(1).contains(&4));
    world.run(REPLACE_AFTER + seconds(3));
    assert!(!world.holders(1).contains(&4));
}

#[test]
fn in_a_roll_only_a_replica_that_differs_from_two_equal_ones_is_rebuilt() {
    let mut world = founded();
    world.hashes.extend([(3, 1), (4, 2)]);
    world.upgraded.insert(4);
    world.restarts.insert(4, 1);
    assert_eq!(repeat(&mut world, &[4], seconds(3)), Ok(Effect::Pending));
    assert_eq!([3, 4, 5].map(|it| stop_of(&world, it)), [None; 3]);
    world.hashes.remove(&3);
    world.run(seconds(5));
    assert_eq!([3, 4, 5].map(|it| stop_of(&world, it)), [None, Some(Stop::Odd(CellId(1))), None]);
    world.upgraded.extend(0..7);
    assert_eq!(world.order(Order::Finalize).unwrap_err(), "the replicas of cell 1 differ");
}
