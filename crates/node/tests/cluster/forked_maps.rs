//! An override revives an old map while the servers that have the true one are down.

use std::ops::Range;

use huddle_router::Options;
use huddle_wire::coordination::Order;
use huddle_wire::version::{FormatVersion, rehearsal};
use huddle_wire::{CellId, Group, MovePrice, ServerId, Settings};

use crate::recovery::{order, rebuild_coordinator};
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed};

/// Adds a cell while server 0 is down, and returns the items that the new cell takes.
fn grow_without_server_0(shop: &mut Shop) -> Vec<u32> {
    let added = CellId(shop.map().cells.len() as u16);
    shop.run(seconds(1));
    shop.kill(0);
    shop.order(Order::AddCell).unwrap();
    shop.trade_until("it is a home", |it| it.map().homes.runs().any(|(_, home)| home == added));
    shop.trade_for(seconds(10));
    shop.gather(ITEMS, added);
    shop.write(ITEMS);
    shop.run(seconds(2));
    let owners = ITEMS.zip(shop.locate(ITEMS));
    let items = Vec::from_iter(owners.filter(|it| it.1 == added).map(|it| it.0));
    assert!(!items.is_empty(), "set-up");
    items
}

/// A power cut, in which machines 1 and 2 die. Only cell 0 is started again.
fn override_alone(shop: &mut Shop) {
    (1..shop.servers.len() as u32).for_each(|server| shop.kill(server));
    (1..3).for_each(|server| shop.wipe(server));
    shop.servers[0].trusts_own_disk = true;
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(20));
}

/// Each order that is carried out makes a map.
fn give_orders(shop: &mut Shop) {
    for price in 1..30 {
        _ = order(shop, Order::SetMovePrice(MovePrice::Hundredths(100 * price)));
    }
}

fn start_and_rebuild(shop: &mut Shop, others: Range<u32>) {
    others.for_each(|server| shop.start(server));
    shop.run(seconds(20));
    if shop.overview().is_none() {
        rebuild_coordinator(shop, [0, 1, 2]).unwrap();
    }
    shop.run(seconds(40));
}

fn assert_nothing_is_lost(shop: &mut Shop, cell_count: usize, items: &[u32]) {
    assert_eq!(shop.map().cells.len(), cell_count, "the map has forgotten a cell");
    assert_eq!(shop.map().losses.step, None);
    shop.restart_router(Options::default());
    items.iter().for_each(|&item| _ = shop.read(item..item + 1));
    shop.write(ITEMS);
    shop.read(ITEMS);
}

#[test]
fn an_overridden_coordinator_forgets_no_cell() {
    let mut shop = Shop::open(12, 9);
    let items = grow_without_server_0(&mut shop);
    override_alone(&mut shop);
    give_orders(&mut shop);
    start_and_rebuild(&mut shop, 3..12);
    assert_nothing_is_lost(&mut shop, 4, &items);
}

#[test]
fn nor_does_one_whose_map_has_a_single_cell() {
    let mut shop = Shop::open(6, 3);
    let items = grow_without_server_0(&mut shop);
    override_alone(&mut shop);
    give_orders(&mut shop);
    start_and_rebuild(&mut shop, 3..6);
    assert_nothing_is_lost(&mut shop, 2, &items);
}

#[test]
fn nor_does_a_rebuild_from_an_overridden_cell() {
    let mut shop = Shop::open(12, 9);
    let items = grow_without_server_0(&mut shop);
    shop.servers[0].folder.borrow_mut().disks.remove(&Group::Coordinator);
    override_alone(&mut shop);
    rebuild_coordinator(&mut shop, [0, 1, 2]).unwrap();
    shop.run(seconds(5));
    start_and_rebuild(&mut shop, 3..12);
    assert_nothing_is_lost(&mut shop, 4, &items);
}

/// Cell 1 is written off on the fork, whose recovery gives every slot to cell 0.
fn write_off_on_the_fork_and_join(shop: &mut Shop, items: &[u32]) {
    override_alone(shop);
    order(shop, Order::WriteOffCell(CellId(1))).unwrap();
    shop.run(seconds(30));
    give_orders(shop);
    start_and_rebuild(shop, 6..9);
    assert_eq!((shop.map().cells.len(), shop.map().losses.step), (3, None));
    shop.restart_router(Options::default());
    items.iter().for_each(|&item| _ = shop.read(item..item + 1));
}

#[test]
fn a_write_off_on_the_fork_deletes_no_item_of_a_forgotten_cell() {
    let mut shop = Shop::open(9, 6);
    let items = grow_without_server_0(&mut shop);
    write_off_on_the_fork_and_join(&mut shop, &items);
}

#[test]
fn nor_does_that_of_a_cell_that_had_been_drained_into_it() {
    let mut shop = Shop::open(9, 6);
    grow_without_server_0(&mut shop);
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("it is drained", |it| it.map().live_cells().count() == 2);
    // A key that was deleted could return from the old disk: bug 31.
    shop.write(ITEMS);
    shop.run(seconds(2));
    let owners = ITEMS.zip(shop.locate(ITEMS));
    let items = Vec::from_iter(owners.filter(|it| it.1 == CellId(2)).map(|it| it.0));
    write_off_on_the_fork_and_join(&mut shop, &items);
}

#[test]
fn an_overridden_coordinator_forgets_no_setting_and_no_change_of_seats() {
    let mut shop = Shop::open(10, 9);
    shop.run(seconds(1));
    shop.kill(0);
    shop.order(Order::Replace(ServerId(4))).unwrap();
    shop.order(Order::SetCapacity(1 << 40)).unwrap();
    shop.run(seconds(5));
    override_alone(&mut shop);
    give_orders(&mut shop);
    start_and_rebuild(&mut shop, 3..10);
    let map = shop.map();
    assert_eq!(map.settings.capacity_bytes, 1 << 40);
    assert_eq!((map.cell_of(ServerId(9)), map.losses.step), (Some(CellId(1)), None));
}

#[test]
fn write_offs_end_the_wait_of_an_overridden_coordinator() {
    let mut shop = Shop::open(9, 9);
    shop.run(seconds(1));
    shop.kill(0);
    override_alone(&mut shop);
    let (now, leader) = (shop.now, shop.coordinator_leader().unwrap());
    assert!(shop.node(leader).waits(now).iter().any(|it| it.contains("until cell 1 has shown")));
    let reason = order(&mut shop, Order::WriteOffCell(CellId(1))).unwrap_err();
    assert!(reason.contains("until cell 2 has shown"), "{reason}");
    for cell in [2, 1] {
        order(&mut shop, Order::WriteOffCell(CellId(cell))).unwrap();
    }
    shop.wait_until("the recovery is over", |it| it.map().losses.step.is_none());
    shop.restart_router(Options::default());
    shop.write(ITEMS);
    shop.read(ITEMS);
}

#[test]
fn an_overridden_coordinator_grants_no_budget_twice() {
    let mut shop = Shop::open_with(9, 9, Settings { move_budget: 20.into(), ..hashed() });
    shop.run(seconds(1));
    shop.kill(0);
    shop.run(seconds(3));
    let began = shop.now;
    assert_eq!(shop.gather(ITEMS, CellId(2)), 20);
    for server in 1..3 {
        shop.kill(server);
        shop.servers[server as usize].folder.borrow_mut().disks.remove(&Group::Coordinator);
    }
    (1..3).for_each(|server| shop.start(server));
    shop.run(seconds(3));
    shop.servers[0].trusts_own_disk = true;
    shop.start(0);
    shop.run(seconds(8));
    assert!(shop.overview().is_some(), "set-up");
    let moved = shop.gather(ITEMS, CellId(0));
    assert!(moved == 0 || shop.now - began > seconds(60), "{moved} moves pass the budget");
    shop.run(seconds(65));
    assert!(shop.gather(ITEMS, CellId(0)) > 0, "the budget never returns");
}

// Expected to fail: bug 176. Below format 7 the coordinator doesn't wait.
#[test]
#[should_panic(expected = "the capacity is forgotten")]
fn nor_is_a_setting_forgotten_during_an_upgrade() {
    rehearsal::support_at_most(Some(FormatVersion(6)));
    let mut shop = Shop::open(9, 9);
    shop.run(seconds(1));
    shop.kill(0);
    shop.order(Order::SetCapacity(1 << 40)).unwrap();
    shop.run(seconds(5));
    override_alone(&mut shop);
    give_orders(&mut shop);
    (3..9).for_each(|server| shop.start(server));
    shop.run(seconds(20));
    assert!(shop.map().settings.capacity_bytes == 1 << 40, "the capacity is forgotten");
}

fn has_wait(shop: &mut Shop, words: &str) -> bool {
    let (now, leader) = (shop.now, shop.coordinator_leader().unwrap());
    shop.node(leader).waits(now).iter().any(|it| it.contains(words))
}

#[test]
fn a_fork_that_has_reached_the_true_version_forgets_no_cell() {
    let mut shop = Shop::open(6, 3);
    let items = grow_without_server_0(&mut shop);
    give_orders(&mut shop);
    shop.run(seconds(3));
    let version = shop.map().version;
    override_alone(&mut shop);
    while shop.map().version < version {
        let price = MovePrice::Hundredths((100 * shop.map().version).try_into().unwrap());
        order(&mut shop, Order::SetMovePrice(price)).unwrap();
        shop.run(seconds(1));
    }
    assert_eq!(shop.map().version, version, "set-up");
    start_and_rebuild(&mut shop, 3..6);
    assert_nothing_is_lost(&mut shop, 2, &items);
}

#[test]
fn nor_does_one_that_shares_no_seat_with_the_true_map() {
    let mut shop = Shop::open(9, 3);
    shop.run(seconds(1));
    [0, 7, 8].into_iter().for_each(|server| shop.kill(server));
    shop.run(seconds(5));
    order(&mut shop, Order::Replace(ServerId(0))).unwrap();
    shop.run(seconds(10));
    let items = grow_without_server_0(&mut shop);
    let added = shop.map().cells[1].seats.servers;
    override_alone(&mut shop);
    (7..9).for_each(|server| shop.start(server));
    for server in 1..3 {
        shop.run(seconds(10));
        order(&mut shop, Order::Replace(ServerId(server))).unwrap();
    }
    shop.run(seconds(10));
    give_orders(&mut shop);
    added.into_iter().for_each(|server| shop.start(server.0));
    start_and_rebuild(&mut shop, 0..0);
    assert_nothing_is_lost(&mut shop, 2, &items);
}

#[test]
fn a_fork_that_has_used_a_cells_number_again_lets_the_operator_choose() {
    let mut shop = Shop::open(9, 3);
    (6..9).for_each(|server| shop.kill(server));
    shop.run(seconds(5));
    let items = grow_without_server_0(&mut shop);
    override_alone(&mut shop);
    (6..9).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    order(&mut shop, Order::AddCell).unwrap();
    shop.run(seconds(20));
    give_orders(&mut shop);
    start_and_rebuild(&mut shop, 3..6);
    assert!(has_wait(&mut shop, "hold another cell 1") && shop.overview().is_none());

    (6..9).for_each(|server| shop.kill(server));
    start_and_rebuild(&mut shop, 0..0);
    assert_nothing_is_lost(&mut shop, 2, &items);
}

// Expected to fail: bug 176. A cell has no name but its number and its seats.
#[test]
#[should_panic(expected = "the cell is forgotten")]
fn two_cells_of_one_number_are_told_apart_after_many_changes_of_seats() {
    let mut shop = Shop::open(12, 3);
    (6..12).for_each(|server| shop.kill(server));
    shop.run(seconds(5));
    grow_without_server_0(&mut shop);
    override_alone(&mut shop);
    (6..12).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    order(&mut shop, Order::AddCell).unwrap();
    for server in shop.map().cells[1].seats.servers {
        shop.run(seconds(20));
        order(&mut shop, Order::Replace(server)).unwrap();
    }
    give_orders(&mut shop);
    start_and_rebuild(&mut shop, 3..6);
    assert!(has_wait(&mut shop, "hold another cell 1"), "the cell is forgotten");
}

// Expected to fail: bug 176. A server tells the coordinator of its cell only once it has joined it,
// and two that have restarted wait for the third.
#[test]
#[should_panic(expected = "the fork goes unnoticed")]
fn a_fork_is_noticed_while_a_server_of_the_forgotten_cell_stays_down() {
    let mut shop = Shop::open(6, 3);
    grow_without_server_0(&mut shop);
    override_alone(&mut shop);
    give_orders(&mut shop);
    (4..6).for_each(|server| shop.start(server));
    shop.run(seconds(60));
    assert!(shop.overview().is_none() || shop.map().cells.len() == 2, "the fork goes unnoticed");
}
