//! Groups that have two seats in one failure domain spread themselves out again.

use huddle_wire::coordination::Order;
use huddle_wire::{CellId, Group, ServerId};

use crate::harness::{Cluster, REPLACE_AFTER};
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed};

/// Each letter is one server's domain.
fn open(domains: &str, founders: u32) -> Shop {
    let mut cluster = Cluster::unfounded(domains.len() as u32, founders, hashed());
    for (server, domain) in domains.chars().enumerate() {
        (cluster.servers[server].node, cluster.servers[server].domain) = (None, domain.into());
        cluster.start(server as u32);
    }
    cluster.found();
    Shop::stock(cluster)
}

fn restart_in(shop: &mut Shop, server: u32, domain: &str) {
    shop.kill(server);
    shop.servers[server as usize].domain = domain.into();
    shop.start(server);
    shop.run(seconds(2));
}

fn crowded(shop: &Cluster) -> Vec<Group> {
    shop.map().crowded_groups().collect()
}

#[track_caller]
fn assert_spreads_and_rests(shop: &mut Shop) {
    shop.wait_until("no group is crowded", |it| crowded(it).is_empty());
    let map = shop.map();
    shop.run(seconds(30));
    assert_eq!(shop.map(), map);
    shop.read(ITEMS);
}

#[test]
fn a_zone_that_was_long_away_gets_its_seats_back_and_then_another_may_die() {
    for (domains, crowded_groups) in [("abcabcabcabc", 3), ("abcabcabc", 1)] {
        let mut shop = open(domains, 9);
        let zone = |first: u32| (first..domains.len() as u32).step_by(3);
        zone(2).for_each(|server| shop.kill(server));
        shop.run(REPLACE_AFTER + seconds(10));
        assert_eq!(crowded(&shop).len(), crowded_groups, "set-up");
        shop.write(ITEMS);

        zone(2).for_each(|server| shop.start(server));
        assert_spreads_and_rests(&mut shop);
        zone(0).for_each(|server| shop.kill(server));
        shop.order(Order::SetMoveBudget(70_000)).unwrap();
    }
}

#[test]
fn a_server_that_was_replaced_gets_no_seat_back_until_it_has_restarted() {
    let mut shop = open("abca", 3);
    shop.order(Order::Replace(ServerId(2))).unwrap();
    shop.run(seconds(60));
    assert_eq!(crowded(&shop), [Group::Cell(CellId(0)), Group::Coordinator]);

    restart_in(&mut shop, 2, "c");
    assert_spreads_and_rests(&mut shop);
}

#[test]
fn one_spare_in_any_domain_is_enough_for_two_cells_to_exchange_servers() {
    for spare in ["a", "b", "c"] {
        let mut shop = open(&format!("abcabc{spare}"), 6);
        shop.kill(6);
        restart_in(&mut shop, 2, "a");
        restart_in(&mut shop, 3, "c");
        shop.run(seconds(30));
        assert_eq!(crowded(&shop), [0, 1].map(|cell| Group::Cell(CellId(cell))));

        shop.start(6);
        assert_spreads_and_rests(&mut shop);
    }
}

#[test]
fn no_seat_moves_where_that_cannot_help() {
    for (domains, founders) in [("abababab", 6), ("abcabaab", 6), ("aaaa", 3)] {
        let mut shop = open(domains, founders);
        shop.run(seconds(40));
        assert!(shop.map().cells.iter().all(|cell| cell.seats.generation == 0), "{domains}");
    }
}

#[test]
fn one_order_adds_several_cells_in_all_domains_and_no_item_moves_twice() {
    let mut shop = open("abcaaaabbbbcccc", 3);
    let reason = shop.order(Order::AddCells(5)).unwrap_err();
    assert_eq!(reason, "5 cells need 15 spare servers, and there are 12");
    assert!(shop.order(Order::AddCells(0)).is_err());
    assert_eq!(shop.map().cells.len(), 1);

    shop.order(Order::AddCells(4)).unwrap();
    shop.write(ITEMS);
    shop.run(seconds(30));
    assert_eq!(crowded(&shop), []);
    for cell in (0..5).map(CellId) {
        let share = crate::share_of_slots(&shop, cell);
        assert!(share.abs_diff((1 << 16) / 5) < 5, "cell {cell} has {share} slots");
    }
    let stayed = shop.locate(ITEMS).into_iter().filter(|&cell| cell == CellId(0)).count();
    assert!(stayed < 70 && shop.overview().unwrap().moved_total as usize <= ITEMS.len() - stayed);
    shop.read(ITEMS);
}
