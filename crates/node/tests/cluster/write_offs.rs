//! A cell that a recovery gave up may still run. No router passes on what it says.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_commands::changes::{Change, Written};
use huddle_recover::{Obstacle, Outcome, Plan};
use huddle_router::{Found, Options, Output, Port, Want};
use huddle_wire::coordination::Order;
use huddle_wire::recovery::RecoveryStep;
use huddle_wire::{CellId, CellStage, ServerId};

use crate::harness::Packet;
use crate::recovery::{lose, order};
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};
use crate::tool::{self, recover, try_plan};

/// Loses everything between these servers and all others.
pub fn cut_off(shop: &mut Shop, servers: Range<u32>) {
    shop.loses = Box::new(move |packet| match packet {
        Packet::Peer { from, to, .. } => servers.contains(&from.0) != servers.contains(&to.0),
        _ => false,
    });
}

/// Recovers without reaching the servers of `cells`, and waits for the mend.
pub fn write_off(shop: &mut Shop, cells: &[u16]) -> Plan {
    let plan = begin_write_off(shop, cells);
    shop.wait_until("the recovery is over", |it| it.map().losses.step.is_none());
    plan
}

pub fn begin_write_off(shop: &mut Shop, cells: &[u16]) -> Plan {
    let (first, last) = (u32::from(cells[0]), u32::from(cells[cells.len() - 1]));
    shop.run(seconds(11));
    shop.cut_from_operator = 3 * first..3 * last + 3;
    let plan = recover(shop, &[], cells);
    shop.cut_from_operator = 0..0;
    plan
}

/// Checks for a while that none of these servers would answer any router.
pub fn assert_serve_nothing(shop: &mut Shop, servers: Range<u32>) {
    let end = shop.now + seconds(10);
    while shop.now < end {
        shop.step();
        for server in servers.clone() {
            assert!(shop.node(server).reader().is_none(), "written-off server {server} serves");
        }
    }
}

/// Leaves the router only these servers.
pub fn confine_router(shop: &mut Shop, servers: Range<u32>) {
    let others = (0..shop.servers.len() as u32).filter(|it| !servers.contains(it)).map(ServerId);
    shop.cut_from_router = others.flat_map(|it| [(it, Port::Data), (it, Port::Peer)]).collect();
}

/// Reads and writes every item for `span`. The router must pass on no value, no absence and no OK.
pub fn assert_router_passes_on_nothing(shop: &mut Shop, span: Duration) {
    let end = shop.now + span;
    while shop.now < end {
        let now = shop.router_clock();
        let read = shop.router().read(now, ITEMS.map(key).collect(), Want::Values).unwrap();
        let changes = (0..30).map(|item| Change::set(key(item), Bytes::from_static(b"stray")));
        let write = shop.begin_write(changes.collect());
        let Output::Answered(_, answered) = shop.finish(read) else { unreachable!() };
        let written = shop.end_write(write);
        let has_read =
            answered.found.iter().any(|it| matches!(it, Found::Value(_) | Found::Absent(_)));
        let has_written = written.iter().any(|it| matches!(it, Written::Applied { .. }));
        assert!(!has_read && !has_written, "a given-up cell was believed");
    }
}

/// Starts a router from the map of `given_up`, which reaches only `reached`.
pub fn start_router_beside(shop: &mut Shop, given_up: u32, reached: Range<u32>) {
    let map = Arc::clone(shop.node(given_up).map().unwrap());
    assert!(map.generation().count == 0, "set-up: server {given_up} has missed the recovery");
    shop.restart_router_with(Options::default(), map);
    confine_router(shop, reached);
}

fn assert_fool_no_router(shop: &mut Shop, servers: Range<u32>) {
    start_router_beside(shop, servers.start, servers);
    assert_router_passes_on_nothing(shop, seconds(10));
}

/// The last `lost` cells are stopped and given up. Then all others stop, and those boot.
fn boot_first(cells: u16, lost: u16) -> (Shop, Plan, Range<u32>) {
    let [first, count] = [cells - lost, cells].map(|it| u32::from(it) * 3);
    let mut shop = Shop::open(count, count);
    (first..count).for_each(|server| shop.kill(server));
    let plan = write_off(&mut shop, &Vec::from_iter(cells - lost..cells));
    shop.write(ITEMS);

    (0..first).for_each(|server| shop.kill(server));
    (first..count).for_each(|server| shop.start(server));
    (shop, plan, first..count)
}

#[test]
fn fewer_than_half_of_the_cells_boot_first_and_fool_no_router() {
    for (cells, lost) in [(3, 1), (4, 1), (5, 2), (9, 4)] {
        let (mut shop, _, given_up) = boot_first(cells, lost);
        assert_fool_no_router(&mut shop, given_up);
    }
}

#[test]
fn half_or_more_boot_first_and_fool_no_router_that_has_met_a_survivor() {
    for (cells, lost) in [(2, 1), (3, 2), (4, 2)] {
        let (mut shop, plan, given_up) = boot_first(cells, lost);
        assert!(plan.needs_others_off);
        assert_router_passes_on_nothing(&mut shop, seconds(10));

        (0..given_up.start).for_each(|server| shop.start(server));
        shop.run(seconds(5));
        shop.write(0..30);
        shop.read(ITEMS);
        assert_serve_nothing(&mut shop, given_up);
    }
}

/// They call no survivor for any other reason: the hosts that they know are dead, or among them.
#[test]
fn servers_that_were_given_up_with_the_coordinator_stop_once_they_reach_a_survivor() {
    for (count, lost, returning) in [(6, &[0][..], 0..3), (12, &[0, 1], 3..6), (12, &[0, 1], 0..6)]
    {
        let mut shop = Shop::open(count, count);
        (0..3 * lost.len() as u32).for_each(|server| shop.kill(server));
        write_off(&mut shop, lost);
        returning.clone().for_each(|server| shop.start(server));
        shop.run(Duration::from_millis(100));
        assert_serve_nothing(&mut shop, returning);
    }
}

#[test]
fn so_do_those_that_were_only_cut_off_with_it() {
    let mut shop = Shop::open(12, 12);
    cut_off(&mut shop, 0..6);
    write_off(&mut shop, &[0, 1]);
    cut_off(&mut shop, 0..0);
    shop.run(seconds(3));
    assert_serve_nothing(&mut shop, 0..6);
}

#[test]
fn half_that_boot_first_fool_no_new_router_either() {
    for (cells, lost) in [(2, 1), (3, 2), (4, 2), (9, 8)] {
        let (mut shop, _, given_up) = boot_first(cells, lost);
        assert_fool_no_router(&mut shop, given_up);
    }
}

/// Stops the last `lost` cells, and recovers as an operator who knows only that they are off.
fn recover_while_off(cells: u32, lost: u32) -> Result<(), Obstacle> {
    let (mut shop, given_up) = (Shop::open(3 * cells, 3 * cells), 3 * (cells - lost)..3 * cells);
    given_up.clone().for_each(|server| shop.kill(server));
    recover_and_boot(shop, given_up)
}

/// After the recovery all others stop, and the `given_up` servers boot.
fn recover_and_boot(mut shop: Shop, given_up: Range<u32>) -> Result<(), Obstacle> {
    shop.run(seconds(11));
    let plan = try_plan(&mut shop, &[]).unwrap();
    let options =
        huddle_recover::Options { others_are_gone: false, ..tool::confirming(&plan, &[]) };
    match tool::run(&mut shop, options) {
        Outcome::Refused(obstacle) => return Err(obstacle),
        outcome => assert!(matches!(outcome, Outcome::Applied { .. }), "{outcome:?}"),
    }
    let kept = (0..shop.servers.len() as u32).filter(|it| !given_up.contains(it));
    kept.for_each(|server| shop.kill(server));
    given_up.clone().for_each(|server| shop.start(server));
    assert_fool_no_router(&mut shop, given_up);
    Ok(())
}

#[test]
fn no_recovery_goes_on_from_cells_that_a_roll_call_would_do_without() {
    assert_eq!(recover_while_off(10, 9), Err(Obstacle::OthersMayBoot));
    assert_eq!(recover_while_off(10, 8), Ok(()));
}

#[test]
fn nor_from_one_of_those_and_a_cell_that_was_added_while_the_others_were_off() {
    let mut shop = Shop::open(33, 30);
    (3..30).for_each(|server| shop.kill(server));
    order(&mut shop, Order::AddCell).unwrap();
    assert_eq!(recover_and_boot(shop, 3..30), Err(Obstacle::OthersMayBoot));
}

#[test]
fn nor_from_one_disk_and_one_empty_server_of_a_cell() {
    let mut shop = Shop::open(30, 30);
    (2..30).for_each(|server| shop.kill(server));
    shop.wipe(1);
    shop.start(1);
    assert_eq!(recover_and_boot(shop, 2..30), Err(Obstacle::OthersMayBoot));
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "a given-up cell was believed")]
fn one_that_does_is_caught() {
    planted::plant(Some(Bug::RecoverFromSparedCells));
    _ = recover_while_off(10, 9);
}

#[test]
fn nor_do_they_if_one_of_them_was_only_cut_off() {
    let mut shop = Shop::open(6, 6);
    cut_off(&mut shop, 3..6);
    (4..6).for_each(|server| shop.kill(server));
    write_off(&mut shop, &[1]);
    (4..6).for_each(|server| shop.start(server));
    assert_fool_no_router(&mut shop, 3..6);
}

/// The servers that run see just what they do in bug 369.
#[test]
fn nor_do_they_if_one_of_every_cell_was_only_cut_off() {
    let mut shop = Shop::open(10, 9);
    shop.run(seconds(3));
    cut_off(&mut shop, 2..9);
    [4, 5, 7, 8].into_iter().for_each(|server| shop.kill(server));
    shop.run(seconds(11));
    shop.cut_from_operator = 2..9;
    recover(&mut shop, &[], &[1, 2]);
    [4, 5, 7, 8].into_iter().for_each(|server| shop.start(server));
    assert_fool_no_router(&mut shop, 2..9);
}

#[test]
fn nor_do_they_beside_a_server_that_missed_the_recovery_and_one_that_was_emptied_since() {
    for booted in [2..6, 1..6] {
        let mut shop = Shop::open(6, 6);
        (2..6).for_each(|server| shop.kill(server));
        write_off(&mut shop, &[1]);
        shop.kill(0);
        shop.wipe(1);
        booted.for_each(|server| shop.start(server));
        assert_fool_no_router(&mut shop, 3..6);
    }
}

#[test]
fn nor_do_they_if_they_were_paused() {
    let mut shop = Shop::open(6, 6);
    let paused = [3, 4, 5].map(|server| shop.servers[server].node.take());
    write_off(&mut shop, &[1]);
    cut_off(&mut shop, 3..6);
    (3..).zip(paused).for_each(|(server, node)| shop.servers[server].node = node);
    assert_fool_no_router(&mut shop, 3..6);
}

// Outside the assumption that given-up servers are off. It looks like a power cut after which one machine stays down.
/// Outside the promises: it breaks assumption 3 of `docs/promises.md`.
#[test]
#[should_panic(expected = "a given-up cell was believed")]
fn nor_do_all_but_one_server_if_the_recovery_went_on_from_that_one() {
    let mut shop = Shop::open(8, 6);
    shop.run(seconds(3));
    (1..6).for_each(|server| shop.kill(server));
    assert!(recover(&mut shop, &[0], &[1]).needs_others_off);
    cut_off(&mut shop, 1..6);
    (1..6).for_each(|server| shop.start(server));
    assert_fool_no_router(&mut shop, 1..6);
}

#[test]
fn an_empty_disk_and_a_server_that_missed_a_write_off_do_not_vouch_for_the_cell() {
    let mut shop = Shop::open(9, 9);
    [2, 6, 7, 8].into_iter().for_each(|server| shop.kill(server));
    write_off(&mut shop, &[2]);

    [0, 3, 4, 5].into_iter().for_each(|server| shop.kill(server));
    shop.wipe(1);
    [1, 2, 6, 7, 8].into_iter().for_each(|server| shop.start(server));
    start_router_beside(&mut shop, 6, 0..9);
    assert_router_passes_on_nothing(&mut shop, seconds(10));
}

#[test]
fn four_cells_of_nine_that_are_cut_off_together_fool_no_router() {
    let mut shop = Shop::open(27, 27);
    cut_off(&mut shop, 15..27);
    write_off(&mut shop, &[5, 6, 7, 8]);
    shop.write(ITEMS);
    assert_fool_no_router(&mut shop, 15..27);
}

/// It was at work all along, and has lost the others only with the cut.
#[test]
fn a_router_that_is_cut_off_with_them_has_stopped_before_their_keys_are_absent() {
    let mut shop = Shop::open(27, 27);
    shop.read(ITEMS);
    cut_off(&mut shop, 15..27);
    confine_router(&mut shop, 15..27);
    begin_write_off(&mut shop, &[5, 6, 7, 8]);
    shop.wait_until("keys may be absent", |it| it.map().losses.step == Some(RecoveryStep::Rebuild));
    assert_router_passes_on_nothing(&mut shop, seconds(10));
}

/// The router reaches every server, but hears of no new map.
fn old_router_between_both_sides() {
    let mut shop = Shop::open(9, 9);
    cut_off(&mut shop, 6..9);
    write_off(&mut shop, &[2]);
    shop.write(ITEMS);
    start_router_beside(&mut shop, 6, 0..9);
    shop.cut_from_router = (0..6).map(|it| (ServerId(it), Port::Peer)).collect();
    assert_router_passes_on_nothing(&mut shop, seconds(10));
}

#[test]
fn survivors_do_not_answer_a_router_of_the_old_generation() {
    old_router_between_both_sides();
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a given-up cell was believed")]
fn survivors_that_answer_any_generation_are_caught() {
    planted::plant(Some(Bug::AnswerAnyHistory));
    old_router_between_both_sides();
}

#[test]
fn a_cell_that_the_old_coordinator_adds_does_not_vouch_for_a_written_off_one() {
    let mut shop = Shop::open(12, 9);
    cut_off(&mut shop, 3..9);
    order(&mut shop, Order::AddCell).unwrap();
    let paused = [9, 10, 11].map(|server| shop.servers[server].node.take());
    begin_write_off(&mut shop, &[0]);
    (9..).zip(paused).for_each(|(server, node)| shop.servers[server].node = node);
    shop.wait_until("keys may be absent", |it| it.map().losses.step == Some(RecoveryStep::Rebuild));

    for _ in 0..2 {
        start_router_beside(&mut shop, 0, 0..3);
        shop.cut_from_router.retain(|(server, _)| server.0 < 9);
        assert_router_passes_on_nothing(&mut shop, seconds(10));
        for server in (0..3).chain(9..12) {
            shop.kill(server);
            shop.start(server);
        }
    }
}

#[test]
fn half_of_the_cells_go_on_serving_and_need_a_recovery_if_all_of_them_restart_at_once() {
    for (servers, dead) in [(6, 3..6), (9, 6..9), (12, 6..12), (30, 15..30)] {
        let mut shop = Shop::open(servers, servers);
        let (item, living) = (shop.native_of(CellId(0)), 0..dead.start);
        dead.clone().for_each(|server| shop.kill(server));
        for _ in 0..300 {
            shop.run(seconds(1) / 10);
            shop.read(item..item + 1);
        }
        for server in living.clone() {
            shop.kill(server);
            shop.start(server);
            shop.wait_until("it serves", |it| it.node(server).reader().is_some());
            shop.run(seconds(2));
            shop.read(item..item + 1);
        }
        living.clone().for_each(|server| shop.kill(server));
        living.clone().for_each(|server| shop.start(server));
        assert_serve_nothing(&mut shop, living);
        recover(&mut shop, &[], &Vec::from_iter(dead.step_by(3).map(|it| it as u16 / 3)));
        shop.wait_until_ready();
        shop.restart_router(Options::default());
        shop.read(item..item + 1);
    }
}

#[test]
fn cells_that_never_stopped_serve_again_beside_a_dead_one_after_the_network_was_down() {
    let mut shop = Shop::open(9, 9);
    let item = shop.native_of(CellId(1));
    (6..9).for_each(|server| shop.kill(server));
    shop.loses = Box::new(|_| true);
    shop.run(seconds(20));
    shop.loses = Box::new(|_| false);
    shop.run(seconds(5));
    shop.read(item..item + 1);
}

#[test]
fn a_cell_that_never_started_holds_no_cold_start_up() {
    let mut shop = Shop::open(9, 6);
    shop.wait_until("the spares are in the map", |it| it.map().servers.len() == 9);
    (6..9).for_each(|server| shop.kill(server));
    order(&mut shop, Order::AddCell).unwrap();
    shop.run(seconds(2));
    (0..6).for_each(|server| shop.kill(server));
    (0..6).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.read(ITEMS);
}

/// Bug 133.
#[test]
fn after_a_power_cut_one_machine_that_never_returns_stops_only_its_cell() {
    for (servers, gone) in [(6, 4), (12, 10), (12, 0), (30, 29)] {
        let mut shop = Shop::open(servers, servers);
        let owners = shop.locate(ITEMS);
        (0..servers).for_each(|server| shop.kill(server));
        (0..servers).filter(|&it| it != gone).for_each(|server| shop.start(server));
        shop.run(seconds(3));
        for (item, _) in ITEMS.zip(owners).filter(|it| u32::from(it.1.0) != gone / 3).take(40) {
            shop.read(item..item + 1);
            shop.write(item..item + 1);
        }
    }
}

#[test]
fn a_leader_that_reaches_only_its_own_cell_goes_on_serving() {
    let mut shop = Shop::open(9, 9);
    let leader = ServerId(shop.leader_of(CellId(2)).unwrap());
    shop.loses = Box::new(move |packet| match *packet {
        Packet::Peer { from, to, .. } => from.max(to) == leader && from.min(to).0 < 6,
        _ => false,
    });
    shop.trade_for(seconds(12));
    assert_eq!(shop.leader_of(CellId(2)), Some(leader.0));
}

#[test]
fn a_large_cluster_serves_soon_after_a_cold_start() {
    let mut shop = Shop::open(30, 30);
    (0..30).for_each(|server| shop.kill(server));
    (0..30).for_each(|server| shop.start(server));
    shop.run(seconds(3));
    assert!(shop.nodes().all(|(_, node)| node.is_ready(shop.now)), "{}", shop.describe());
}

#[test]
fn a_draining_cell_takes_the_place_of_the_last_active_one() {
    let mut shop = Shop::open(9, 6);
    shop.order(Order::PauseMoves(true)).unwrap();
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    lose(&mut shop, CellId(0));
    write_off(&mut shop, &[0]);
    assert_eq!(shop.map().cells[1].stage, CellStage::Active);
    shop.write(ITEMS);
    shop.read(ITEMS);
}

#[test]
fn the_only_cell_is_not_written_off() {
    let mut shop = Shop::open(6, 3);
    shop.run(seconds(3));
    (0..3).for_each(|server| shop.kill(server));
    assert_eq!(try_plan(&mut shop, &[]), Err(huddle_recover::Obstacle::NothingLeft));
}

// Outside the assumption that given-up servers are off. It can't tell this from the other cell's death, in which it must go on.
/// Outside the promises: it breaks assumption 3 of `docs/promises.md`.
#[test]
#[should_panic(expected = "a given-up cell was believed")]
fn one_cell_of_two_that_is_only_cut_off_fools_no_router_either() {
    let mut shop = Shop::open(6, 6);
    cut_off(&mut shop, 3..6);
    assert!(write_off(&mut shop, &[1]).needs_others_off);
    assert_fool_no_router(&mut shop, 3..6);
}
