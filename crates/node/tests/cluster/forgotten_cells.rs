//! A rebuilt coordinator learns what had become of a cell that was out of reach at the rebuild.

use std::sync::Arc;

use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::{CellId, Map, RequestId, ServerId};

use crate::rebuilds::lose_coordinator;
use crate::recovery::{lose, order};
use crate::seconds;
use crate::shop::{ITEMS, Shop};

/// Rebuilds from an earlier map, as if the servers that answer had missed all later ones.
fn rebuild_from(shop: &mut Shop, map: &Map) {
    shop.run(seconds(11));
    // Hosts refuse a map that lacks their settings.
    let mut map = map.clone();
    map.inherit_settings(shop.node(3).map().unwrap());
    let map = Arc::new(map.with_new_coordinator([3, 4, 5].map(ServerId), 7));
    for host in 3..6 {
        shop.tell(host, Control::RebuildCoordinator { id: RequestId(1), map: map.clone() });
    }
    shop.run(seconds(5));
}

#[test]
fn a_cell_whose_change_of_seats_a_rebuild_forgot_serves_again() {
    let mut shop = Shop::open(10, 9);
    shop.wait_until("the spare is in the map", |it| it.map().servers.len() == 10);
    let before = shop.map();
    shop.order(Order::Replace(ServerId(7))).unwrap();
    shop.trade_for(seconds(5));
    (6..10).for_each(|server| shop.kill(server));
    lose_coordinator(&mut shop);
    rebuild_from(&mut shop, &before);

    [6, 8, 9].into_iter().for_each(|server| shop.start(server));
    shop.wait_until_ready();
    assert_eq!(shop.map().cells[2].seats.servers, [6, 9, 8].map(ServerId));
    shop.read(ITEMS);
}

#[test]
fn a_cell_whose_removal_a_rebuild_forgot_holds_nothing_up() {
    for is_cell_0_lost in [false, true] {
        let mut shop = Shop::open(9, 9);
        shop.order(Order::PauseMoves(true)).unwrap();
        shop.order(Order::DrainCell(CellId(2))).unwrap();
        let before = shop.map();
        shop.order(Order::PauseMoves(false)).unwrap();
        shop.trade_until("it is removed", |it| it.is_removed(CellId(2)));
        shop.run(seconds(5));
        (6..9).for_each(|server| shop.kill(server));
        if is_cell_0_lost {
            lose(&mut shop, CellId(0))
        } else {
            lose_coordinator(&mut shop)
        }
        rebuild_from(&mut shop, &before);

        (6..9).for_each(|server| shop.start(server));
        shop.wait_until("it is removed again", |it| it.map().live_cells().count() == 2);
        if is_cell_0_lost {
            shop.run(seconds(11));
            order(&mut shop, Order::WriteOffCell(CellId(0))).unwrap();
            shop.wait_until("the recovery is over", |it| it.map().losses.step.is_none());
            shop.run(seconds(2));
            shop.write(ITEMS);
        }
        shop.wait_until_ready();
        shop.read(ITEMS);
    }
}

/// Cell 2 has given a seat to server 9. The rebuild forgets that, and seats server 9 in cell 0.
fn seat_the_forgotten_successor_elsewhere() -> Shop {
    let mut shop = Shop::open(10, 9);
    shop.wait_until("the spare is in the map", |it| it.map().servers.len() == 10);
    let before = shop.map();
    shop.order(Order::Replace(ServerId(7))).unwrap();
    shop.trade_for(seconds(5));
    (6..9).for_each(|server| shop.kill(server));
    shop.wipe(9);
    lose_coordinator(&mut shop);
    rebuild_from(&mut shop, &before);
    shop.start(9);
    shop.run(seconds(5));
    order(&mut shop, Order::Replace(ServerId(1))).unwrap();
    shop.run(seconds(10));
    [6, 8].into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(30));
    shop
}

#[test]
fn a_cell_whose_forgotten_successor_sits_elsewhere_serves_again() {
    let mut shop = seat_the_forgotten_successor_elsewhere();
    let now = shop.now;
    assert!([6, 8].iter().all(|&it| shop.node(it).is_ready(now)), "two sound servers don't serve");
    shop.wait_until_ready();
    shop.read(ITEMS);
}

/// Cell 2 is drained and stopped, and the rebuild forgets even that its drain began.
fn forget_a_whole_drain() -> Shop {
    let mut shop = Shop::open(9, 9);
    let before = shop.map();
    shop.order(Order::DrainCell(CellId(2))).unwrap();
    shop.trade_until("it is removed", |it| it.is_removed(CellId(2)));
    shop.run(seconds(5));
    (6..9).for_each(|server| shop.kill(server));
    lose_coordinator(&mut shop);
    rebuild_from(&mut shop, &before);
    shop
}

#[test]
fn writing_off_a_cell_whose_whole_drain_was_forgotten_loses_nothing() {
    let mut shop = forget_a_whole_drain();
    shop.run(seconds(11));
    order(&mut shop, Order::WriteOffCell(CellId(2))).unwrap();
    shop.wait_until("the recovery is over", |it| it.map().losses.step.is_none());
    shop.wait_until_ready();
    shop.read(ITEMS);
}

#[test]
fn a_cell_whose_whole_drain_was_forgotten_is_removed_again() {
    let mut shop = forget_a_whole_drain();
    (6..9).for_each(|server| shop.start(server));
    shop.wait_until("it is removed again", |it| it.map().live_cells().count() == 2);
    shop.wait_until_ready();
    shop.trade_for(seconds(10));
    shop.read(ITEMS);
}

#[test]
fn a_cell_all_of_whose_seats_changed_unheard_serves_again() {
    let mut shop = Shop::open(12, 9);
    shop.wait_until("the spares are in the map", |it| it.map().servers.len() == 12);
    let before = shop.map();
    for server in 6..9 {
        shop.order(Order::Replace(ServerId(server))).unwrap();
        shop.trade_for(seconds(10));
    }
    assert!(shop.map().cells[2].seats.servers.iter().all(|server| server.0 >= 9));
    (6..12).for_each(|server| shop.kill(server));
    lose_coordinator(&mut shop);
    rebuild_from(&mut shop, &before);

    (9..12).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.read(ITEMS);
}
