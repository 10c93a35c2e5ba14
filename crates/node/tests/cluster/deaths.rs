//! One server dies for good at a bad moment, and an operator's order meets a server that is unwell.

use std::time::Duration;

use huddle_commands::changes::Change;
use huddle_router::{Found, Options, Want};
use huddle_wire::coordination::Order;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Body, RaftMessage, ReplicaMessage};
use huddle_wire::{CellId, CellStage, Group, RequestId, ServerId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};

const CELL: CellId = CellId(1);
const SPARE: u32 = 6;

/// A cluster with a spare, the leader of a cell that hosts no coordinator, and its two followers.
fn open() -> (Shop, u32, [u32; 2]) {
    let mut shop = Shop::open(7, 6);
    shop.run(seconds(2));
    let leader = shop.leader_of(CELL).unwrap();
    (shop, leader, [1, 2].map(|step| 3 + (leader + step) % 3))
}

/// Loses the entries and pages that are sent to a server's cell, and nothing else.
fn keep_behind(shop: &mut Shop, server: u32) {
    shop.loses = Box::new(move |packet| {
        let Packet::Peer { to, message: PeerMessage::Cell { message, .. }, .. } = packet else {
            return false;
        };
        let CellMessage::Replica(ReplicaMessage::Linked { body, .. }) = message else {
            return false;
        };
        to.0 == server && matches!(body, Body::Pulled(_) | Body::Raft(RaftMessage::Append { .. }))
    });
}

fn order_replacement(shop: &mut Shop, server: u32) {
    let order = Order::Replace(ServerId(server));
    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), order);
}

#[track_caller]
fn assert_serves_again(shop: &mut Shop) {
    shop.loses = Box::new(|_| false);
    shop.run(seconds(10));
    shop.read(ITEMS);
    shop.write(ITEMS);
}

#[test]
fn the_leader_dies_while_a_restarted_follower_catches_up() {
    let (mut shop, leader, [follower, _]) = open();
    shop.kill(follower);
    shop.run(seconds(8));
    shop.write(ITEMS);
    keep_behind(&mut shop, follower);
    shop.start(follower);
    shop.run(seconds(1));
    shop.kill(leader);
    assert_serves_again(&mut shop);
}

#[test]
fn a_server_dies_while_a_planned_successor_catches_up() {
    for kills_leader in [true, false] {
        let (mut shop, leader, [replaced, other]) = open();
        keep_behind(&mut shop, SPARE);
        shop.order(Order::Replace(ServerId(replaced))).unwrap();
        shop.run(seconds(1));
        shop.kill(if kills_leader { leader } else { other });
        assert_serves_again(&mut shop);
    }
}

#[test]
fn a_server_dies_before_it_has_answered_a_planned_successor() {
    for (replaces_leader, delay_ms) in [(false, 0), (true, 0), (false, 1), (true, 2), (false, 3)] {
        let (mut shop, leader, [follower, other]) = open();
        let (replaced, victim) = if replaces_leader { (leader, other) } else { (follower, leader) };
        order_replacement(&mut shop, replaced);
        shop.wait_until("the seat moves", |it| it.map().cell_of(ServerId(SPARE)).is_some());
        shop.run(Duration::from_millis(delay_ms));
        shop.kill(victim);
        assert_serves_again(&mut shop);
    }
}

#[test]
fn a_server_dies_just_as_a_seat_moves_in_a_cell_that_the_map_still_calls_new() {
    let mut shop = Shop::open(7, 3);
    shop.run(seconds(2));
    shop.loses = Box::new(crate::new_cells::tells_of_seed);
    shop.order(Order::AddCell).unwrap();
    shop.run(seconds(2));
    order_replacement(&mut shop, 4);
    shop.wait_until("the seat moves", |it| it.map().cell_of(ServerId(SPARE)).is_some());
    assert_eq!(shop.map().cells[1].stage, CellStage::New);
    shop.kill(5);

    shop.loses = Box::new(|_| false);
    shop.run(seconds(10));
    assert_eq!(shop.map().cells[1].stage, CellStage::New);
    order_replacement(&mut shop, 5);
    shop.wait_until("the cell is active", |it| it.map().cells[1].stage == CellStage::Active);
    shop.wait_until_ready();
}

#[test]
fn a_former_holder_takes_another_seat_of_its_cell_just_as_a_server_dies() {
    let (mut shop, leader, [first, second]) = open();
    // It never hears that it may delete its disk, and learns of its new seat from its peers first.
    let is_lost = move |packet: &Packet, hides_map: bool| match packet {
        Packet::Peer { to, message: PeerMessage::HeartbeatReply(it), .. } if to.0 == first => {
            !it.discard.is_empty()
        }
        Packet::Peer { to, message: PeerMessage::Map(_), .. } => to.0 == first && hides_map,
        _ => false,
    };
    shop.loses = Box::new(move |packet| is_lost(packet, false));
    shop.order(Order::Replace(ServerId(first))).unwrap();
    shop.wait_until_ready();

    shop.loses = Box::new(move |packet| is_lost(packet, true));
    let (host, order) =
        (shop.coordinator_leader().unwrap(), Order::ReplaceAtOnce(ServerId(second)));
    shop.give(host, RequestId(1), order);
    shop.wait_until("the seat moves", |it| it.map().cell_of(ServerId(first)).is_some());
    shop.kill(leader);
    shop.run(Duration::from_millis(200));
    assert_serves_again(&mut shop);
}

#[test]
fn the_leader_comes_back_empty_beside_a_successor_and_only_the_former_holder_has_a_write() {
    let (mut shop, leader, [replaced, other]) = open();
    order_replacement(&mut shop, replaced);
    shop.wait_until("it vacates", |it| it.node(replaced).cell().unwrap().replica().has_resigned());
    keep_behind(&mut shop, other);
    let (applied, item) = (shop.status_of(CELL).applied, shop.native_of(CELL));
    let change = Change::set(key(item), "last");
    shop.begin_write(vec![change]);
    shop.wait_until("the seat moves", |it| it.map().cell_of(ServerId(SPARE)).is_some());
    assert!(shop.node(replaced).cell().unwrap().replica().last_index() > applied);

    shop.wipe(leader);
    shop.start(leader);
    shop.loses = Box::new(|_| false);
    shop.wait_until_ready();
    assert_eq!(shop.query(item..item + 1, Want::Values).found, [Found::Value("last".into())]);
}

#[test]
fn a_server_dies_beside_one_that_has_vacated_its_seat_and_the_coordinator_is_down() {
    let (mut shop, leader, [replaced, other]) = open();
    order_replacement(&mut shop, replaced);
    shop.loses = Box::new(
        move |packet| matches!(packet, Packet::Peer { message: PeerMessage::Heartbeat(it), .. } if it.vacated),
    );
    shop.wait_until("it vacates", |it| it.node(replaced).cell().unwrap().replica().has_resigned());
    let host = shop.coordinator_leader().unwrap();
    [host, (host + 1) % 3].into_iter().for_each(|server| shop.kill(server));

    // Only the server that has vacated its seat can win the next election.
    keep_behind(&mut shop, other);
    let item = shop.native_of(CELL);
    shop.write(item..item + 1);
    shop.kill(leader);
    shop.loses = Box::new(|_| false);
    for pause in [seconds(2), seconds(15)] {
        shop.run(pause);
        assert!(shop.leader_of(CELL).is_some(), "no leader after {pause:?}");
        shop.write(item..item + 1);
    }
}

#[test]
fn no_server_is_replaced_beside_a_running_follower_that_is_catching_up() {
    let (mut shop, _, [lagging, other]) = open();
    keep_behind(&mut shop, lagging);
    shop.trade_for(seconds(3));
    let reason = shop.order(Order::Replace(ServerId(other))).unwrap_err();
    assert!(reason.contains("catching up"), "{reason}");

    shop.loses = Box::new(|_| false);
    shop.order(Order::Replace(ServerId(other))).unwrap();
}

#[test]
fn no_server_is_replaced_beside_a_follower_whose_syncs_hang() {
    let (mut shop, _, [hung, other]) = open();
    shop.servers[hung as usize].folder.borrow().disks[&Group::Cell(CELL)].set_syncs_at_once(false);
    shop.trade_for(seconds(3));
    let reason = shop.order(Order::Replace(ServerId(other))).unwrap_err();
    assert!(reason.contains("catching up"), "{reason}");
}

/// It looks like a restored backup beside a former member that was emptied: see `revivals`.
#[test]
fn both_survivors_of_three_machines_restart_and_one_has_an_empty_folder() {
    let mut shop = Shop::open(3, 3);
    shop.kill(2);
    shop.run(seconds(10));
    shop.write(ITEMS);
    shop.kill(0);
    shop.wipe(1);
    (0..2).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    assert_eq!(shop.query(0..1, Want::Values).found, [Found::Unreachable]);
    let now = shop.now;
    let waits = shop.node(0).waits(now);
    assert!(waits.iter().any(|it| it.cause.contains("invite server 1")), "{waits:?}");

    crate::tool::recover(&mut shop, &[0], &[]);
    shop.wait_until_ready();
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}
