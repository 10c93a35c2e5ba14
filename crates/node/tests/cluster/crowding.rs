//! More keys under one hash than a frame can hold: listing them, and handing their slot over.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use huddle_router::{Change, Found, Options, Output, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Order;
use huddle_wire::keyspace::{Cursor, Database, List};
use huddle_wire::limits::FRAME_BYTES_MAX;
use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellId, KeyHash, RequestId, Settings};

use crate::extremes::{move_bytes, read_twins, twin, write_twins};
use crate::moves::carries;
use crate::recovery::{lose, order};
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::write_offs::write_off;

const TWINS: u32 = 36_000;
/// These of them live away from home.
const MOVED: u32 = 3000;

/// Returns the twins' home, and the cell that has some of them.
fn open(servers: u32) -> (Shop, CellId, CellId) {
    let settings = Settings { move_budget: 3_000_000.into(), ..hashed() };
    let mut shop = Shop::open_with(servers, servers, settings);
    shop.loses = Box::new(|packet| move_bytes(packet) > FRAME_BYTES_MAX);
    let (home, other) = write_twins(&mut shop, TWINS);
    let (leader, keys) = (shop.leader_of(home).unwrap(), (0..MOVED).map(twin).collect());
    shop.tell(leader, Control::Move { id: RequestId(1), target: other, keys });
    shop.wait_until("they have moved", |cluster| !cluster.notices.is_empty());
    assert!(matches!(shop.notices.remove(0), Notice::Moved { count: MOVED, .. }));
    (shop, home, other)
}

/// Every listed key. It calls `between` after each page.
fn list_all(
    shop: &mut Shop,
    database: Option<Database>,
    mut between: impl FnMut(&mut Shop),
) -> BTreeSet<Bytes> {
    let (mut list, mut all) = (List { database, count: 1024, ..List::default() }, BTreeSet::new());
    let deadline = shop.now + seconds(120);
    while list.from < Cursor::END {
        let now = shop.now;
        assert!(now < deadline, "the keys weren't listed");
        let ticket = shop.router().list(now, list.clone()).unwrap();
        let Output::Listed(_, Some(page)) = shop.finish(ticket) else { continue };
        assert!(page.keys.len() <= 2048, "a page has {} keys", page.keys.len());
        list = list.following(&page);
        assert!(page.keys.into_iter().all(|key| all.insert(key)), "a key came twice");
        between(shop);
    }
    all
}

fn assert_all_are_there(shop: &mut Shop) {
    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    (0..TWINS).step_by(4000).for_each(|first| read_twins(shop, first..first + 4000));
    let listed = list_all(shop, None, |_| {});
    assert!((0..TWINS).all(|number| listed.contains(&twin(number))));
}

/// Begins a drain, and returns once the directory's parts before the result have been sent.
/// Later ones are lost until it is raised.
fn drain_up_to_part(shop: &mut Shop, home: CellId, first_lost: u32) -> Rc<Cell<u32>> {
    let (first_lost, has_lost) = (Rc::new(Cell::new(first_lost)), Rc::new(Cell::new(false)));
    let (limit, noted) = (first_lost.clone(), has_lost.clone());
    shop.loses = Box::new(move |packet| {
        let is_late =
            |it: &MoveMessage| matches!(it, MoveMessage::Part { part, .. } if *part >= limit.get());
        noted.set(noted.get() || carries(packet, is_late));
        carries(packet, is_late) || move_bytes(packet) > FRAME_BYTES_MAX
    });
    order(shop, Order::DrainCell(home)).unwrap();
    shop.wait_until("a part is lost", |_| has_lost.get());
    first_lost
}

#[test]
fn a_crowded_cursor_is_listed_in_bounded_pages_while_its_slot_and_items_move() {
    let (mut shop, home, _) = open(6);
    assert!(list_all(&mut shop, Database::new(1), |_| {}).is_empty());
    order(&mut shop, Order::DrainCell(home)).unwrap();
    let listed = list_all(&mut shop, None, |shop| shop.run(seconds(1)));
    assert!(listed == (0..TWINS).map(twin).chain(ITEMS.map(key)).collect());
    assert_ne!(shop.map().home(KeyHash::of(&twin(0))), home);
}

#[test]
fn a_drain_ends_though_a_slot_has_a_directory_that_fits_in_no_frame() {
    let (mut shop, home, _) = open(6);
    order(&mut shop, Order::DrainCell(home)).unwrap();
    shop.wait_until("the cell is gone", |cluster| cluster.map().live_cells().count() == 1);
    shop.read(ITEMS);
    assert_all_are_there(&mut shop);

    for numbers in Vec::from_iter(0..TWINS).chunks(500) {
        shop.change(numbers.iter().map(|&at| Change::delete(twin(at))).collect());
    }
    assert_eq!(list_all(&mut shop, None, |_| {}), ITEMS.map(key).collect());
}

#[test]
fn a_handover_in_parts_goes_on_after_both_cells_have_crashed() {
    let (mut shop, home, other) = open(6);
    let first_lost = drain_up_to_part(&mut shop, home, 3);
    let found = shop.query_keys(vec![twin(0), twin(TWINS - 1)], Want::Values).found;
    assert!(!found.iter().any(|found| matches!(found, Found::Absent(_))));
    for cell in [home, other] {
        let leader = shop.leader_of(cell).unwrap();
        shop.kill(leader);
        first_lost.set(first_lost.get() + 3);
        shop.run(seconds(8));
        shop.start(leader);
        shop.wait_until_ready();
    }
    (0..6).for_each(|server| shop.kill(server));
    (0..6).for_each(|server| shop.start(server));
    first_lost.set(u32::MAX);
    shop.wait_until("the slot has gone", |it| it.map().home(KeyHash::of(&twin(0))) == other);
    shop.wait_until("the cell is gone", |cluster| cluster.map().live_cells().count() == 1);
    assert_all_are_there(&mut shop);
}

#[test]
fn a_crowded_directory_is_rebuilt_if_its_source_is_lost_between_two_parts() {
    let (mut shop, home, _) = open(9);
    drain_up_to_part(&mut shop, home, 3);
    // The drain takes the coordinator's seats off the cell, so that only the cell is lost.
    shop.wait_until("the coordinator has left", |cluster| {
        let map = cluster.map();
        let servers = map.cell(home).unwrap().seats.servers;
        map.coordinator.servers.iter().all(|host| !servers.contains(host))
    });
    shop.run(seconds(5));
    lose(&mut shop, home);
    write_off(&mut shop, &[home.0]);
    shop.settle();
    let is_twin = |key: &Bytes| KeyHash::of(key) == KeyHash::of(&twin(0));
    let is_owned = |key: &Bytes| {
        let mut cells = shop.nodes().filter_map(|(_, node)| node.cell());
        cells.any(|cell| cell.inspect(key).owned.is_some())
    };
    let surviving = BTreeSet::from_iter((0..TWINS).map(twin).filter(is_owned));
    let listed = list_all(&mut shop, None, |_| {});
    assert!(surviving == listed.into_iter().filter(is_twin).collect());
    read_twins(&mut shop, 0..MOVED);
}
