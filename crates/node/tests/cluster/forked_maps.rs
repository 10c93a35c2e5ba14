//! An override revives an old map while the servers that have the true one are down.

use std::ops::Range;

use huddle_router::Options;
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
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

fn has_wait(shop: &mut Shop, words: &str) -> bool {
    let (now, leader) = (shop.now, shop.coordinator_leader().unwrap());
    shop.node(leader).waits(now).iter().any(|it| it.contains(words))
}

fn fork_to_the_true_version() -> (Shop, Vec<u32>) {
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
    (shop, items)
}

#[test]
fn a_fork_that_has_reached_the_true_version_forgets_no_cell() {
    let (mut shop, items) = fork_to_the_true_version();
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
    let (mut shop, items) = fork_with_a_twin();
    start_and_rebuild(&mut shop, 3..6);
    assert!(has_wait(&mut shop, "hold another cell 1") && shop.overview().is_none());

    (6..9).for_each(|server| shop.kill(server));
    start_and_rebuild(&mut shop, 0..0);
    assert_nothing_is_lost(&mut shop, 2, &items);
}

#[test]
fn two_cells_of_one_number_are_told_apart_after_many_changes_of_seats() {
    let mut shop = Shop::open(12, 3);
    (6..12).for_each(|server| shop.kill(server));
    shop.run(seconds(5));
    let items = grow_without_server_0(&mut shop);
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

    (6..12).for_each(|server| shop.kill(server));
    start_and_rebuild(&mut shop, 0..0);
    assert_nothing_is_lost(&mut shop, 2, &items);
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

#[test]
fn that_cell_keeps_its_items_if_the_third_returns_or_another_gets_the_override() {
    for server in [3, 4] {
        let mut shop = Shop::open(6, 3);
        let items = grow_without_server_0(&mut shop);
        override_alone(&mut shop);
        give_orders(&mut shop);
        (4..6).for_each(|server| shop.start(server));
        shop.run(seconds(15));
        shop.kill(server);
        shop.servers[server as usize].trusts_own_disk = server == 4;
        shop.start(server);
        shop.run(seconds(20));
        start_and_rebuild(&mut shop, 0..0);
        assert_nothing_is_lost(&mut shop, 2, &items);
    }
}

// Expected to fail: bug 176, likewise.
#[test]
#[should_panic(expected = "the fork goes unnoticed")]
fn a_fork_of_the_true_version_is_noticed_while_a_server_stays_down() {
    let (mut shop, items) = fork_to_the_true_version();
    (4..6).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    assert!(shop.overview().is_none(), "the fork goes unnoticed");
    start_and_rebuild(&mut shop, 3..4);
    assert_nothing_is_lost(&mut shop, 2, &items);
}

/// The fork has given the forgotten cell's number to servers 6, 7 and 8.
fn fork_with_a_twin() -> (Shop, Vec<u32>) {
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
    (shop, items)
}

#[test]
fn the_disks_of_a_forgotten_cell_outlast_the_drain_of_another_of_its_number() {
    let shop = drain_the_twin_and_start_the_forgotten_cell();
    let has_disk =
        |it: usize| shop.servers[it].folder.borrow().disks.contains_key(&Group::Cell(CellId(1)));
    assert!((3..6).all(has_disk), "a disk is deleted");
}

// Expected to fail: bug 176. The map shows the number as that of a cell that was drained.
#[test]
#[should_panic(expected = "the fork goes unnoticed")]
fn a_forgotten_cell_is_noticed_after_the_drain_of_another_of_its_number() {
    let shop = drain_the_twin_and_start_the_forgotten_cell();
    assert!(shop.overview().is_none() || !shop.is_removed(CellId(1)), "the fork goes unnoticed");
}

fn drain_the_twin_and_start_the_forgotten_cell() -> Shop {
    let (mut shop, _) = fork_with_a_twin();
    order(&mut shop, Order::DrainCell(CellId(1))).unwrap();
    shop.run(seconds(90));
    assert!(shop.is_removed(CellId(1)), "set-up");
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    shop
}

#[test]
fn the_joined_map_has_the_true_settings_whatever_the_fork_was_told() {
    for is_heard_at_once in [false, true] {
        let mut shop = Shop::open(6, 3);
        grow_without_server_0(&mut shop);
        shop.order(Order::SetCapacity(1 << 40)).unwrap();
        shop.run(seconds(3));
        let (settings, true_map) = (shop.map().settings.clone(), shop.map());
        override_alone(&mut shop);
        give_orders(&mut shop);
        (3..6).for_each(|server| shop.start(server));
        shop.run(seconds(20));
        rebuild_coordinator(&mut shop, [0, 1, 2]).unwrap();
        if is_heard_at_once {
            shop.wait_until("it leads", |it| {
                it.nodes().any(|(_, node)| node.coordinator().is_some_and(|it| it.leads()))
            });
            let (now, leader) = (shop.now, shop.coordinator_leader().unwrap());
            let sender = shop.node(3).as_sender();
            shop.node(leader).handle_peer(now, sender, PeerMessage::Map(true_map));
        }
        shop.run(seconds(40));
        assert_eq!((shop.map().cells.len(), &shop.map().settings), (2, &settings));
    }
}

/// Restarts this host with the override, beside two empty ones. Server 0 stays as it is.
fn override_again(shop: &mut Shop, host: u32) {
    shop.kill(host);
    shop.servers[host as usize].trusts_own_disk = false;
    shop.start(host);
    shop.run(seconds(1));
    shop.kill(host);
    (host + 1..3).for_each(|server| shop.wipe(server));
    shop.servers[host as usize].trusts_own_disk = true;
    (host..3).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    shop.servers[host as usize].trusts_own_disk = false;
}

fn assert_items_are_kept(shop: &mut Shop, items: &[u32]) {
    assert_eq!((shop.map().cells.len(), shop.map().losses.step), (3, None));
    shop.restart_router(Options::default());
    items.iter().for_each(|&item| _ = shop.read(item..item + 1));
}

#[test]
fn a_second_override_on_the_fork_deletes_no_item_of_a_forgotten_cell() {
    let mut shop = Shop::open(9, 6);
    let items = grow_without_server_0(&mut shop);
    override_alone(&mut shop);
    order(&mut shop, Order::WriteOffCell(CellId(1))).unwrap();
    shop.run(seconds(30));
    let count = shop.map().losses.override_count(CellId(0));
    override_again(&mut shop, 0);
    assert!(shop.map().losses.override_count(CellId(0)) > count, "set-up");
    give_orders(&mut shop);
    start_and_rebuild(&mut shop, 6..9);
    assert_items_are_kept(&mut shop, &items);
}

#[test]
fn nor_does_an_override_on_the_fork_that_has_the_number_of_one_on_the_true_map() {
    let mut shop = Shop::open(9, 6);
    let items = grow_without_server_0(&mut shop);
    override_again(&mut shop, 1);
    let count = shop.map().losses.override_count(CellId(0));
    override_alone(&mut shop);
    order(&mut shop, Order::WriteOffCell(CellId(1))).unwrap();
    shop.run(seconds(30));
    assert_eq!(shop.map().losses.override_count(CellId(0)), count, "set-up");
    give_orders(&mut shop);
    start_and_rebuild(&mut shop, 6..9);
    let now = shop.now;
    if shop.node(0).waits(now).iter().any(|it| it.contains("has left its disk behind")) {
        override_again(&mut shop, 0);
        start_and_rebuild(&mut shop, 0..0);
    }
    assert_items_are_kept(&mut shop, &items);
}

/// The true map has drained cell 1 and added cell 2. The fork's cell 1 is on servers 6, 7 and 8.
/// Server 9 is a spare that has the true map.
fn fork_with_a_drained_cells_number() -> Shop {
    let mut shop = Shop::open(10, 3);
    (6..10).for_each(|server| shop.kill(server));
    shop.run(seconds(5));
    grow_without_server_0(&mut shop);
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("it is drained", |it| it.map().live_cells().count() == 1);
    shop.run(seconds(10));
    grow_without_server_0(&mut shop);
    shop.start(9);
    shop.run(seconds(1));
    override_alone(&mut shop);
    (6..9).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    order(&mut shop, Order::AddCell).unwrap();
    shop.run(seconds(20));
    give_orders(&mut shop);
    for server in 0..3 {
        shop.kill(server);
        shop.servers[server as usize].trusts_own_disk = false;
        shop.servers[server as usize].folder.borrow_mut().disks.remove(&Group::Coordinator);
    }
    start_and_rebuild(&mut shop, 0..3);
    shop.restart_router(Options::default());
    shop.write(ITEMS);
    shop.run(seconds(60));
    shop.gather(ITEMS, CellId(1));
    shop.write(ITEMS);
    assert!(shop.locate(ITEMS).contains(&CellId(1)), "set-up");
    shop
}

#[test]
fn one_stale_server_drops_no_live_cell() {
    for stale in [3, 9] {
        let mut shop = fork_with_a_drained_cells_number();
        shop.start(stale);
        shop.run(seconds(40));
        assert!(!shop.is_removed(CellId(1)), "a live cell is dropped");
        assert!(shop.overview().is_some(), "the coordinator has stopped");
        shop.read(ITEMS);
    }
}

/// Bug 190.
#[test]
fn a_live_cell_with_a_drained_ones_number_is_given_up_only_by_the_operator() {
    for keeps_the_fork in [true, false] {
        let mut shop = fork_with_a_drained_cells_number();
        start_and_rebuild(&mut shop, 3..6);
        assert!(!shop.is_removed(CellId(1)), "a live cell is dropped");
        assert!(has_wait(&mut shop, "has no place for this map's cell 1"));
        shop.read(ITEMS);

        if keeps_the_fork { 3..6 } else { 6..9 }.for_each(|server| shop.kill(server));
        start_and_rebuild(&mut shop, 0..0);
        assert!(shop.overview().is_some() && shop.is_removed(CellId(1)) != keeps_the_fork);
        shop.restart_router(Options::default());
        if keeps_the_fork {
            shop.read(ITEMS);
        }
        shop.write(ITEMS);
        shop.read(ITEMS);
    }
}

// Expected to fail: bug 190. Silence counts as the operator's choice.
#[test]
#[should_panic(expected = "a live cell is dropped")]
fn nor_is_it_given_up_because_it_is_down() {
    let mut shop = fork_with_a_drained_cells_number();
    (6..9).for_each(|server| shop.kill(server));
    shop.run(seconds(15));
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(40));
    assert!(!shop.is_removed(CellId(1)), "a live cell is dropped");
}

#[test]
fn a_cell_that_was_really_drained_keeps_no_maps_from_being_joined() {
    let mut shop = Shop::open(9, 6);
    let added = CellId(2);
    grow_without_server_0(&mut shop);
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("it is drained", |it| it.map().live_cells().count() == 2);
    shop.run(seconds(10));
    override_alone(&mut shop);
    start_and_rebuild(&mut shop, 3..9);
    assert!(shop.overview().is_some() && shop.is_removed(CellId(1)));
    assert!(shop.map().cell(added).is_some(), "the map has forgotten a cell");
}

// Expected to fail: bug 176. The forgotten cell's servers call the old hosts, which host nothing.
#[test]
#[should_panic(expected = "the fork goes unnoticed")]
fn a_fork_is_noticed_after_the_coordinator_has_moved() {
    let mut shop = Shop::open(3, 3);
    shop.run(seconds(1));
    shop.kill(0);
    // Server 0 never hears of these machines.
    shop.servers.resize_with(9, Default::default);
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    grow_without_server_0(&mut shop);
    override_alone(&mut shop);
    give_orders(&mut shop);
    for server in 0..3 {
        shop.kill(server);
        shop.servers[server as usize].trusts_own_disk = false;
        shop.servers[server as usize].folder.borrow_mut().disks.remove(&Group::Coordinator);
    }
    (0..3).chain(6..9).for_each(|server| shop.start(server));
    shop.run(seconds(20));
    rebuild_coordinator(&mut shop, [6, 7, 8]).unwrap();
    shop.run(seconds(20));
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(60));
    let is_joined = shop.node(6).map().is_some_and(|it| it.cells.len() == 2);
    assert!(shop.overview().is_none() || is_joined, "the fork goes unnoticed");
}
