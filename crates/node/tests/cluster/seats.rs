//! A seat of the coordinator changes hands, and another host fails at any moment of that.

use std::time::Duration;

use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, Group, RequestId, ServerId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::tool::recover;

/// Servers 0 to 2 host the coordinator and cell 0. Server 6 is a spare.
fn open() -> Shop {
    let mut shop = Shop::open(7, 6);
    shop.run(seconds(2));
    shop
}

/// Gives an order, and waits until a server has a map in which a seat has moved. Returns the seat's
/// former holder, and the two hosts that stay.
fn move_a_seat(shop: &mut Shop, order: Order) -> (u32, [u32; 2]) {
    let leader = shop.coordinator_leader().unwrap();
    shop.give(leader, RequestId(1), order);
    shop.wait_until("a seat moves", |cluster| cluster.map().coordinator.generation == 1);
    let hosts = shop.map().coordinator.servers;
    let former = (0..3).find(|server| !hosts.contains(&ServerId(*server))).unwrap();
    (former, [(former + 1) % 3, (former + 2) % 3])
}

fn orders() -> [Order; 3] {
    [Order::DrainCell(CellId(0)), Order::Replace(ServerId(0)), Order::Replace(ServerId(1))]
}

/// Replaces only the coordinator's disk, since cell 0 may have a new server of its own just then.
fn restart_with_empty_disk(shop: &mut Shop, host: u32) {
    shop.kill(host);
    shop.servers[host as usize].folder.borrow_mut().disks.remove(&Group::Coordinator);
    shop.start(host);
}

#[track_caller]
fn assert_the_coordinator_takes_an_order(shop: &mut Shop) {
    shop.run(seconds(5));
    let leader = shop.coordinator_leader().expect("the coordinator has a leader");
    shop.give(leader, RequestId(2), Order::SetMoveBudget(70_000));
    shop.wait_until("it is obeyed", |cluster| cluster.map().asked_move_budget() == 70_000);
}

#[test]
fn another_host_may_lose_its_disk_while_a_seat_moves() {
    for order in orders() {
        for (victim, delay_ms) in [(0, 0), (1, 0), (0, 2), (1, 2), (0, 4), (1, 6)] {
            let mut shop = open();
            let (_, others) = move_a_seat(&mut shop, order.clone());
            shop.run(Duration::from_millis(delay_ms));
            restart_with_empty_disk(&mut shop, others[victim]);
            assert_the_coordinator_takes_an_order(&mut shop);
        }
    }
}

#[test]
fn it_may_do_so_even_if_every_server_then_restarts() {
    for order in orders() {
        let mut shop = open();
        let (_, others) = move_a_seat(&mut shop, order);
        shop.loses = Box::new(|_| true);
        restart_with_empty_disk(&mut shop, others[0]);
        (0..7).for_each(|server| shop.kill(server));
        (0..7).for_each(|server| shop.start(server));
        shop.loses = Box::new(|_| false);
        assert_the_coordinator_takes_an_order(&mut shop);
    }
}

#[test]
fn another_host_may_die_for_good_while_a_seat_moves() {
    for order in orders() {
        for victim in 0..2 {
            let mut shop = open();
            let (_, others) = move_a_seat(&mut shop, order.clone());
            shop.kill(others[victim]);
            assert_the_coordinator_takes_an_order(&mut shop);
        }
    }
}

#[test]
fn the_former_holder_keeps_its_disk_until_all_three_hosts_have_caught_up() {
    let mut shop = open();
    let (former, others) = move_a_seat(&mut shop, Order::Replace(ServerId(1)));
    let has_disk = |shop: &Shop| {
        shop.servers[former as usize].folder.borrow().disks.contains_key(&Group::Coordinator)
    };
    shop.loses = Box::new(move |packet| {
        matches!(packet, Packet::Peer { from, message: PeerMessage::CoordinatorReplica(_), .. }
            if from.0 == former)
    });
    restart_with_empty_disk(&mut shop, others[1]);
    shop.run(seconds(20));
    assert!(shop.coordinator_leader().is_none(), "two empty disks went unnoticed");
    assert!(has_disk(&shop));

    shop.loses = Box::new(|_| false);
    assert_the_coordinator_takes_an_order(&mut shop);
    assert!(!has_disk(&shop));
}

#[test]
fn every_server_may_lose_power_after_the_coordinator_has_moved() {
    let mut shop = open();
    shop.order(Order::DrainCell(CellId(0))).unwrap();
    shop.trade_until("the cell is gone", |shop| shop.is_removed(CellId(0)));
    shop.run(seconds(3));
    shop.order(Order::AddCell).unwrap();
    shop.trade_for(seconds(3));

    (0..7).for_each(|server| shop.kill(server));
    shop.servers.iter().for_each(|server| server.folder.borrow_mut().lose_unsynced_map());
    (0..7).for_each(|server| shop.start(server));
    assert_the_coordinator_takes_an_order(&mut shop);
    shop.wait_until_ready();
    shop.trade_for(seconds(1));
}

/// This is beyond the promises, so the simulation leaves it out.
#[test]
fn the_coordinator_waits_and_cells_serve_if_the_former_holder_loses_its_disk_as_well() {
    for order in orders() {
        let mut shop = open();
        let (former, others) = move_a_seat(&mut shop, order);
        shop.loses = Box::new(|packet| {
            matches!(packet, Packet::Peer { message: PeerMessage::CoordinatorReplica(_), .. })
        });
        shop.run(seconds(1));
        restart_with_empty_disk(&mut shop, others[0]);
        restart_with_empty_disk(&mut shop, former);
        shop.loses = Box::new(|_| false);
        shop.run(seconds(20));
        assert!(shop.coordinator_leader().is_none(), "three empty disks went unnoticed");
        shop.read(ITEMS);
        shop.write(ITEMS);

        recover(&mut shop, &[], &[]);
        shop.wait_until_ready();
        assert_the_coordinator_takes_an_order(&mut shop);
        shop.read(ITEMS);
    }
}

#[test]
fn a_late_reply_from_a_former_leader_does_not_make_a_server_seem_dead() {
    for repeats in [1, 2] {
        let mut shop = open();
        let is_reply = |it: &Packet| {
            matches!(
                it,
                Packet::Peer { to: ServerId(4), message: PeerMessage::HeartbeatReply(_), .. }
            )
        };
        shop.wait_until("a heartbeat is answered", |it| it.network.iter().any(is_reply));
        let Some(&Packet::Peer { from, to, ref message }) =
            shop.network.iter().find(|it| is_reply(it))
        else {
            unreachable!()
        };
        let message = message.clone();
        shop.order(Order::Replace(from)).unwrap();
        shop.run(seconds(5));

        for _ in 0..repeats {
            shop.deliver(Packet::Peer { from, to, message: message.clone() });
        }
        for _ in 0..60 {
            shop.run(Duration::from_millis(100));
            assert_eq!(shop.overview().unwrap().silent, []);
        }
    }
}

#[test]
fn nor_does_one_that_comes_while_the_server_knows_no_leader() {
    let mut shop = open();
    let is_for_4 = |it: &Packet, kind: fn(&PeerMessage) -> bool| matches!(it, Packet::Peer { to: ServerId(4), message, .. } if kind(message));
    let is_reply =
        move |it: &Packet| is_for_4(it, |it| matches!(it, PeerMessage::HeartbeatReply(_)));
    shop.wait_until("a heartbeat is answered", |it| it.network.iter().any(is_reply));
    let late = shop.network.iter().find(|it| is_reply(it)).unwrap().clone();
    let Packet::Peer { from: former, .. } = late else { unreachable!() };
    shop.order(Order::Replace(former)).unwrap();
    shop.run(seconds(5));

    // The real leader's replies are lost, until the server has given it up and asked every host.
    shop.loses = Box::new(is_reply);
    shop.run(seconds(7));
    shop.loses = Box::new(|_| false);
    shop.deliver(late);
    for _ in 0..60 {
        shop.run(Duration::from_millis(100));
        assert_eq!(shop.overview().unwrap().silent, []);
    }
}
