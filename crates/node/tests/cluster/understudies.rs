//! A server that runs is replaced, and keeps its seat until a spare has copied its cell.

use std::cell::Cell;
use std::rc::Rc;

use huddle_commands::changes::Change;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Body, Preparation, Pulled, ReplicaMessage};
use huddle_wire::{CellId, Group, RequestId, ServerId};

use crate::harness::{Cluster, Packet};
use crate::seconds;
use crate::shop::{ITEMS, Shop};

const CELL: CellId = CellId(1);
const SPARE: u32 = 6;

/// The cell is on servers 3 to 5. Its table takes several pages, and its log has been trimmed.
fn open(spares: u32) -> Shop {
    let mut shop = Shop::open(6 + spares, 6);
    shop.change((0..40).map(|it| Change::set(format!("large:{it}"), vec![0; 100_000])).collect());
    shop.run(seconds(10));
    shop
}

fn replica_message(packet: &Packet) -> Option<&ReplicaMessage> {
    match packet {
        Packet::Peer {
            message: PeerMessage::Cell { message: CellMessage::Replica(it), .. },
            ..
        } => Some(it),
        _ => None,
    }
}

fn is_later_page_for_a_spare(packet: &Packet) -> bool {
    let Some(ReplicaMessage::Preparation(message)) = replica_message(packet) else { return false };
    matches!(&**message, Preparation::Pulled { pulled: Pulled::Page(page), .. } if page.number > 1)
}

/// A server that has its seat, and still needs the table, then never gets it.
fn forbid_copies_after_seating(shop: &mut Shop) {
    shop.loses = Box::new(|packet| {
        matches!(
            replica_message(packet),
            Some(ReplicaMessage::Linked { body: Body::Pulled(Pulled::Page(_)), .. })
        )
    });
}

/// Server 4 is being replaced, and the spare is stuck in the middle of its copy.
fn with_copy_under_way(spares: u32) -> Shop {
    let mut shop = open(spares);
    shop.loses = Box::new(is_later_page_for_a_spare);
    assert_eq!(shop.order(Order::Replace(ServerId(4))), Ok(Effect::Pending));
    shop
}

fn is_seated(cluster: &Cluster, server: u32) -> bool {
    cluster.map().cell_of(ServerId(server)) == Some(CELL)
}

#[track_caller]
fn assert_takes_over(shop: &mut Shop, successor: u32) {
    forbid_copies_after_seating(shop);
    shop.trade_until("the seat moves", |it| is_seated(it, successor));
    shop.wait_until_ready();
    shop.write(ITEMS);
    shop.read(ITEMS);
}

#[test]
fn any_other_holder_may_die_during_the_copy_and_no_command_fails() {
    for victim in [3, 5] {
        let mut shop = with_copy_under_way(1);
        shop.kill(victim);
        shop.loses = Box::new(|_| false);
        shop.trade_for(seconds(15));
        assert!(is_seated(&shop, 4), "the cell was left with one sound server");
        shop.start(victim);
        assert_takes_over(&mut shop, SPARE);
    }
}

#[test]
fn a_holder_may_die_just_as_the_seat_moves_and_the_table_is_not_copied_again() {
    for (leaver, victim) in [(3, 4), (3, 5), (4, 3), (4, 5)] {
        for delay_ms in [0, 2, 4, 6, 8] {
            let mut shop = open(1);
            forbid_copies_after_seating(&mut shop);
            let (host, order) =
                (shop.coordinator_leader().unwrap(), Order::Replace(ServerId(leaver)));
            shop.give(host, RequestId(1), order);
            shop.trade_for(seconds(1) / 2);
            shop.wait_until("the seat moves", |it| is_seated(it, SPARE));
            shop.run(seconds(delay_ms) / 1000);
            shop.kill(victim);
            shop.write(ITEMS);
            shop.read(ITEMS);
        }
    }
}

#[test]
fn the_copy_follows_the_writes_for_as_long_as_the_seat_cannot_move() {
    let mut shop = with_copy_under_way(1);
    (0..3).for_each(|host| shop.kill(host));
    let tables = Rc::new(Cell::new(0));
    let count = tables.clone();
    shop.loses = Box::new(move |packet| {
        if let Some(ReplicaMessage::Preparation(message)) = replica_message(packet)
            && let Preparation::Pulled { pulled: Pulled::Page(page), .. } = &**message
        {
            count.set(count.get() + u32::from(page.is_last));
        }
        false
    });
    let item = shop.native_of(CELL);
    for _ in 0..60 {
        shop.write(item..item + 1);
        shop.run(seconds(1));
    }
    assert_eq!(tables.get(), 1);
    (0..3).for_each(|host| shop.start(host));
    assert_takes_over(&mut shop, SPARE);
    // Every answer now rests on the copy.
    for server in [3, 5] {
        shop.loses = Box::new(|_| false);
        shop.wipe(server);
        shop.run(seconds(2));
        shop.start(server);
        shop.wait_until_ready();
        shop.read(ITEMS);
    }
}

#[test]
fn the_order_outlasts_a_power_cut() {
    let mut shop = with_copy_under_way(1);
    (0..7).for_each(|server| shop.kill(server));
    shop.servers.iter().for_each(|server| server.folder.borrow_mut().lose_unsynced_map());
    (0..7).for_each(|server| shop.start(server));
    assert_takes_over(&mut shop, SPARE);
}

#[test]
fn if_the_spare_dies_another_takes_its_place_and_its_copy_is_later_deleted() {
    let mut shop = with_copy_under_way(2);
    [SPARE, 7].into_iter().for_each(|server| shop.kill(server));
    shop.run(seconds(20));
    assert!(shop.map().seating.successor_in(CELL).is_some(), "it may only be making its disk");
    shop.run(seconds(45));
    assert_eq!(shop.map().seating.successor_in(CELL), None);
    shop.start(7);
    assert_takes_over(&mut shop, 7);
    shop.start(SPARE);
    shop.run(seconds(5));
    assert!(!shop.servers[SPARE as usize].folder.borrow().disks.contains_key(&Group::Cell(CELL)));
}

#[test]
fn nothing_waits_for_the_copy_once_the_leaver_is_dead_or_the_operator_insists() {
    for is_dead in [true, false] {
        let mut shop = with_copy_under_way(1);
        match is_dead {
            true => shop.kill(4),
            false => assert_eq!(shop.order(Order::ReplaceAtOnce(ServerId(4))), Ok(Effect::Done)),
        }
        shop.run(seconds(12));
        assert!(is_seated(&shop, SPARE));
        shop.wait_until_ready();
    }
}

#[test]
fn neither_the_spare_nor_the_cell_is_taken_for_a_second_replacement() {
    let mut shop = with_copy_under_way(1);
    let reason = shop.order(Order::Replace(ServerId(5))).unwrap_err();
    assert!(reason.contains("server 4, which shares its group, is being replaced"), "{reason}");
    let reason = shop.order(Order::Replace(ServerId(1))).unwrap_err();
    assert!(reason.contains("server 6 is about to get a seat in cell 1"), "{reason}");
}

#[test]
fn after_a_recovery_a_spare_that_has_become_a_host_may_restart_during_its_copy() {
    let mut shop = open(1);
    crate::tool::recover(&mut shop, &[], &[]);
    crate::tool::wait_until_mended(&mut shop);
    shop.loses = Box::new(is_later_page_for_a_spare);
    // The spare's zone is one that both its cell and the coordinator lack.
    for server in 0..=SPARE {
        shop.kill(server);
        let domain = if server == SPARE { 2 } else { server % 2 };
        shop.servers[server as usize].domain = domain.to_string();
        shop.start(server);
        shop.wait_until_ready();
    }
    shop.wait_until("the spare is a host, and copies a cell", |it| {
        it.map().coordinator.servers.contains(&ServerId(SPARE))
            && it.servers[SPARE as usize].folder.borrow().disks.len() == 2
    });
    shop.kill(SPARE);
    assert_eq!(shop.map().cell_of(ServerId(SPARE)), None, "set-up: the copy hasn't ended");
    shop.loses = Box::new(|_| false);
    shop.start(SPARE);
    shop.wait_until("it has a seat", |it| it.map().cell_of(ServerId(SPARE)).is_some());
    shop.read(ITEMS);
}
