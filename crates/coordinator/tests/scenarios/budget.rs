//! The move budget holds in every sliding minute, and is still put to use.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_wire::CellId;
use huddle_wire::coordination::{Effect, Order};

use crate::world::{World, seconds};

/// Cell 0 wants the whole budget, and has just heard of its first grant.
fn just_granted() -> World {
    let mut world = World::founded(9, 9, 1000);
    world.cell(0).wants = 1000;
    while world.cell(0).directive.as_ref().is_none_or(|it| it.granted_total == 0) {
        world.run(Duration::from_millis(10));
    }
    world
}

fn greedy() -> World {
    let mut world = World::founded(9, 9, 1000);
    (0..3).for_each(|cell| world.cell(cell).wants = 50);
    world
}

#[test]
fn greedy_cells_use_nearly_the_whole_budget_and_no_more() {
    let mut world = greedy();
    world.run(seconds(600));
    println!("moved {} of 10000", world.moved());
    assert!(world.busiest_minute() <= 1000);
    assert!(world.moved() >= 9000, "only {} items moved", world.moved());
}

#[test]
fn reusing_a_permit_early_is_caught() {
    planted::plant(Some(Bug::ReusePermitEarly));
    let mut world = greedy();
    world.run(seconds(120));
    assert_eq!(world.busiest_minute() > 1000, planted::is_on(Bug::ReusePermitEarly));
}

#[test]
fn a_permit_held_by_a_frozen_cell_is_not_granted_again() {
    let mut world = just_granted();
    world.cell(0).frozen = true;
    world.cell(1).wants = 1000;
    world.run(seconds(200));

    world.cell(0).frozen = false;
    world.run(seconds(200));
    assert!(world.busiest_minute() <= 1000);
    assert!(world.moved() >= 3000);
}

#[test]
fn the_budget_holds_through_restarts_wipes_pauses_and_fast_clocks() {
    let mut world = greedy();
    world.hosts.iter_mut().zip([1020, 1020, 1000]).for_each(|(host, rate)| host.rate = rate);
    for fault in 0..40 {
        world.run(seconds(9));
        let leader = world.leader().expect("there is a leader again");
        match fault % 4 {
            0 => world.start(leader),
            1 => {
                world.hosts[leader].disk.wipe();
                world.start(leader);
            }
            2 => {
                world.hosts[leader].paused = true;
                world.run(seconds(20));
                world.hosts[leader].paused = false;
            }
            _ => (0..3).for_each(|host| world.start(host)),
        }
    }
    println!("moved {} in {:?}", world.moved(), world.elapsed);
    assert!(world.busiest_minute() <= 1000);
    assert!(world.moved() >= 5000, "only {} items moved", world.moved());
}

#[test]
fn an_operator_can_pause_moves_and_change_the_budget() {
    let mut world = World::founded(9, 9, 1000);
    world.order(Order::PauseMoves(true)).unwrap();
    world.cell(0).wants = 50;
    world.run(seconds(30));
    assert_eq!(world.moved(), 0);

    world.order(Order::SetMoveBudget(200)).unwrap();
    world.order(Order::PauseMoves(false)).unwrap();
    world.run(seconds(59));
    assert_eq!(world.moved(), 200);
}

#[test]
fn a_lower_budget_is_promised_only_once_the_last_minute_fits_in_it() {
    let mut world = greedy();
    world.run(seconds(30));
    assert_eq!(world.order(Order::SetMoveBudget(100)), Ok(Effect::Pending));
    world.run(seconds(1));
    let moved = world.moved();
    world.run(seconds(20));
    assert_eq!((world.map().promised.move_budget, world.moved()), (1000, moved));

    while world.map().promised.move_budget != 100 {
        assert!(world.elapsed < seconds(120), "the budget never fell");
        world.run(Duration::from_millis(10));
    }
    let minute_ago = world.elapsed - seconds(60);
    world.moves.retain(|&(at, _)| at >= minute_ago);
    world.run(seconds(200));
    assert!(world.busiest_minute() <= 100 && world.moved() >= 200);
    assert_eq!(world.order(Order::SetMoveBudget(500)), Ok(Effect::Done));
}

#[test]
fn a_lower_budget_waits_for_the_permits_of_a_frozen_cell() {
    let mut world = just_granted();
    (world.cell(0).frozen, world.cell(0).wants) = (true, 0);
    assert_eq!(world.order(Order::SetMoveBudget(1)), Ok(Effect::Pending));
    world.start(world.leader().unwrap());
    world.run(seconds(200));
    assert_eq!(world.map().promised.move_budget, 1000);

    world.cell(0).frozen = false;
    world.run(seconds(70));
    assert_eq!(world.map().promised.move_budget, 1);
}

#[test]
fn an_automatic_budget_rises_with_a_new_cell_and_a_fixed_one_does_not() {
    let mut world = World::founded(15, 9, 1000);
    assert_eq!(world.order(Order::SetAutomaticMoveBudget), Ok(Effect::Done));
    assert_eq!(world.map().promised.move_budget, 67_500);
    world.order(Order::AddCell).unwrap();
    assert_eq!(world.map().promised.move_budget, 90_000);

    world.order(Order::SetMoveBudget(90_000)).unwrap();
    world.order(Order::AddCell).unwrap();
    assert_eq!(world.map().promised.move_budget, 90_000);
}

#[test]
fn after_a_drain_an_automatic_budget_falls_only_once_the_last_minute_fits_in_it() {
    let mut world = World::founded(12, 12, 1000);
    world.order(Order::SetAutomaticMoveBudget).unwrap();
    (0..3).for_each(|cell| world.cell(cell).wants = 5000);
    world.run(seconds(70));
    world.order(Order::DrainCell(CellId(3))).unwrap();
    let slots = std::mem::take(&mut world.cell(3).slots);
    world.cell(0).slots.extend(slots.into_iter().map(|(slots, count)| (slots, count + 1)));
    world.cell(3).drained = true;
    world.run(seconds(8));
    assert_eq!(
        (world.map().asked_move_budget(), world.map().promised.move_budget),
        (67_500, 90_000)
    );

    while world.map().promised.move_budget != 67_500 {
        assert!(world.elapsed < seconds(200), "the budget never fell");
        world.run(Duration::from_millis(10));
    }
    let minute_ago = world.elapsed - seconds(60);
    world.moves.retain(|&(at, _)| at >= minute_ago);
    world.run(seconds(200));
    assert!((60_000..=67_500).contains(&world.busiest_minute()));
}

#[test]
fn a_quiet_cluster_logs_nothing() {
    let mut world = greedy();
    world.run(seconds(5));
    (0..3).for_each(|cell| world.cell(cell).wants = 0);
    world.run(seconds(70));
    let length = world.log_length();
    world.run(seconds(120));
    assert_eq!(world.log_length(), length);
}
