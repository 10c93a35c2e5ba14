//! More keys under one hash than a frame can hold: listing them, and handing their slot over.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use huddle_commands::changes::Change;
use huddle_router::{Found, Options, Output, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Order;
use huddle_wire::keyspace::{Cursor, Database, List};
use huddle_wire::moves::{Decision, MoveMessage};
use huddle_wire::recovery::RecoveryMessage;
use huddle_wire::{CellId, KeyHash, RequestId, ServerId, Settings};

use crate::USUAL_FRAME_BYTES_MAX;
use crate::extremes::{move_bytes, read_twins, twin, write_twins};
use crate::harness::{Cluster, Packet};
use crate::moves::carries;
use crate::recovery::{lose, order};
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::tool::try_recover;
use crate::write_offs::write_off;

const TWINS: u32 = 36_000;
/// These of them live away from home.
const MOVED: u32 = 3000;

/// Returns the twins' home, and the cell that has some of them.
fn open(servers: u32) -> (Shop, CellId, CellId) {
    let settings = Settings { move_budget: 3_000_000.into(), ..hashed() };
    let mut shop = Shop::open_with(servers, servers, settings);
    shop.loses = Box::new(|packet| move_bytes(packet) > USUAL_FRAME_BYTES_MAX);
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
        carries(packet, is_late) || move_bytes(packet) > USUAL_FRAME_BYTES_MAX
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
fn the_parts_of_a_directory_pass_a_leader_that_reaches_only_its_own_cell() {
    for cuts_source in [true, false] {
        let (mut shop, home, other) = open(6);
        drain_up_to_part(&mut shop, home, 1);
        let leader = ServerId(shop.leader_of(if cuts_source { home } else { other }).unwrap());
        shop.loses = Box::new(move |packet| {
            matches!(packet, Packet::Peer { from, to, .. }
                if from.0 / 3 != to.0 / 3 && [from, to].contains(&&leader))
        });
        shop.run(seconds(3));
        read_twins(&mut shop, MOVED..MOVED + 100);
    }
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

/// In a full cell every slot is like this one, whose directory would fit in a frame.
#[test]
fn a_slot_of_many_keys_is_handed_over_in_short_parts() {
    const KEYS: u32 = 5000;
    let settings = Settings { move_budget: 3_000_000.into(), ..hashed() };
    let mut shop = Shop::open_with(6, 6, settings);
    let (home, _) = write_twins(&mut shop, KEYS);
    let most_keys = Rc::new(Cell::new(0));
    let noted = most_keys.clone();
    shop.loses = Box::new(move |packet| {
        carries(packet, |message| {
            let keys = match message {
                MoveMessage::Part { pointers, .. } => pointers.len(),
                MoveMessage::Settle { decision: Decision::Slots(it), .. } => it.pointers.len(),
                _ => 0,
            };
            noted.set(noted.get().max(keys));
            false
        })
    });
    order(&mut shop, Order::DrainCell(home)).unwrap();
    shop.run(seconds(60));
    assert_ne!(shop.map().home(KeyHash::of(&twin(0))), home);
    assert_eq!(most_keys.get(), 768);
    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    read_twins(&mut shop, 0..KEYS);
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

fn servers_of(shop: &Shop, cell: CellId) -> [u32; 3] {
    shop.map().cell(cell).unwrap().seats.servers.map(|server| server.0)
}

fn twins_owned_by(shop: &mut Shop, server: u32) -> Vec<u32> {
    let cell = shop.node(server).cell().unwrap();
    (0..TWINS).filter(|&number| cell.inspect(&twin(number)).owned.is_some()).collect()
}

#[test]
fn deletes_between_two_parts_hold_and_emptied_servers_get_the_parts_in_their_copies() {
    let (mut shop, home, other) = open(6);
    let first_lost = drain_up_to_part(&mut shop, home, 3);
    // These are still at the old home, which the router asks first.
    shop.change((TWINS - 500..TWINS).map(|at| Change::delete(twin(at))).collect());
    for server in [home, other].map(|cell| servers_of(&shop, cell)).concat() {
        shop.wipe(server);
        shop.start(server);
        shop.wait_until_ready();
        shop.run(seconds(5));
        first_lost.set(first_lost.get() + 1);
    }
    first_lost.set(u32::MAX);
    shop.wait_until("the slot has gone", |it| it.map().home(KeyHash::of(&twin(0))) == other);
    shop.wait_until("the cell is gone", |cluster| cluster.map().live_cells().count() == 1);
    let kept = (0..TWINS - 500).map(twin).chain(ITEMS.map(key));
    assert!(list_all(&mut shop, None, |_| {}) == kept.collect());
}

#[test]
#[ignore = "long"]
fn no_key_is_lost_if_either_cell_is_salvaged_between_two_parts() {
    for is_source in [true, false] {
        let (mut shop, home, other) = open(6);
        let first_lost = drain_up_to_part(&mut shop, home, 3);
        let [servers, servers_of_other] = if is_source { [home, other] } else { [other, home] }
            .map(|cell| servers_of(&shop, cell));
        shop.run(seconds(2));
        let mut kept = twins_owned_by(&mut shop, servers[0]);
        // A leader applies what its peers have synced, so its own disk may lag.
        shop.run(seconds(1));
        shop.kill(servers[0]);
        first_lost.set(6);
        shop.run(seconds(8));
        servers[1..].iter().for_each(|&server| shop.wipe(server));
        // An old disk lacks the items that moved in later, and some are still being released.
        shop.run(seconds(3));
        kept.extend(twins_owned_by(&mut shop, servers_of_other[0]));
        kept.sort_unstable();
        kept.dedup();
        assert!(kept.len() > TWINS as usize / 2);
        servers.into_iter().for_each(|server| shop.start(server));
        first_lost.set(u32::MAX);
        try_recover(&mut shop, &[]).unwrap();
        shop.wait_until_ready();
        shop.wait_until("the slot has gone", |it| it.map().home(KeyHash::of(&twin(0))) == other);
        shop.wait_until("the cell is gone", |cluster| cluster.map().live_cells().count() == 1);
        shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
        kept.chunks(4000).for_each(|numbers| read_twins(&mut shop, numbers.iter().copied()));
        let listed = list_all(&mut shop, None, |_| {});
        assert!(kept.iter().all(|&number| listed.contains(&twin(number))));
    }
}

#[test]
fn a_crowded_directory_is_rebuilt_if_its_target_is_lost_between_two_parts() {
    let (mut shop, home, _) = open(9);
    let first_lost = drain_up_to_part(&mut shop, home, 3);
    let has_staged = |cell: &CellId| *cell != home && shop.status_of(*cell).staged_bytes > 1 << 23;
    let target = (0..3).map(CellId).find(has_staged).unwrap();
    lose(&mut shop, target);
    first_lost.set(u32::MAX);
    write_off(&mut shop, &[target.0]);
    shop.wait_until("the cell is gone", |cluster| cluster.map().live_cells().count() == 1);
    let is_twin = |key: &Bytes| KeyHash::of(key) == KeyHash::of(&twin(0));
    let listed = BTreeSet::from_iter(list_all(&mut shop, None, |_| {}).into_iter().filter(is_twin));
    let is_owned = |key: &Bytes| {
        let mut cells = shop.nodes().filter_map(|(_, node)| node.cell());
        cells.any(|cell| cell.inspect(key).owned.is_some())
    };
    assert!(listed == (0..TWINS).map(twin).filter(is_owned).collect());
    assert!(listed.len() > TWINS as usize / 2);
}

#[test]
fn no_part_waits_for_a_repeated_request() {
    let (mut shop, home, other) = open(6);
    let first_lost = drain_up_to_part(&mut shop, home, 0);
    first_lost.set(u32::MAX);
    let (began, leader) = (shop.now, shop.leader_of(other).unwrap());
    shop.wait_until("it is home", |it| it.node(leader).cell().unwrap().inspect(&twin(0)).is_home);
    assert!(shop.now - began < seconds(3), "18 parts took {:?}", shop.now - began);
}

/// More than a page of hints, an announcement or an entry that drops items may name.
const DISPLACED: u32 = 5000;

fn move_twins(shop: &mut Shop, source: CellId, target: CellId) {
    let (leader, keys) = (shop.leader_of(source).unwrap(), (0..DISPLACED).map(twin).collect());
    shop.tell(leader, Control::Move { id: RequestId(1), target, keys });
    shop.wait_until("they have moved", |cluster| !cluster.notices.is_empty());
    assert!(matches!(shop.notices.remove(0), Notice::Moved { count: DISPLACED, .. }));
}

fn open_small() -> (Shop, CellId, CellId) {
    let mut shop = Shop::open_with(6, 6, Settings { move_budget: 3_000_000.into(), ..hashed() });
    let (home, other) = write_twins(&mut shop, DISPLACED);
    (shop, home, other)
}

#[test]
fn a_page_of_hints_names_a_crowded_hash_once() {
    let (mut shop, home, other) = open_small();
    move_twins(&mut shop, home, other);
    let (leader, hash) = (shop.leader_of(other).unwrap(), KeyHash::of(&twin(0)));
    shop.tell(leader, Control::GetHints { from: KeyHash(0) });
    shop.wait_until("it has a page", |cluster| !cluster.notices.is_empty());
    let Notice::Hints { owned, next, .. } = shop.notices.remove(0) else { panic!("it is none") };
    assert!(owned == [hash] && next.is_none(), "it has {} hints", owned.len());
}

#[test]
fn a_recovery_announces_and_drops_a_crowd_a_part_at_a_time() {
    let (mut shop, home, other) = open_small();
    // The home's old disk will own all of them again, at a lower epoch.
    shop.run(seconds(3));
    let servers = servers_of(&shop, home);
    shop.kill(servers[0]);
    shop.run(seconds(2));
    move_twins(&mut shop, home, other);
    shop.settle();

    let announced = Rc::new(Cell::new(0));
    let counted = announced.clone();
    shop.loses = Box::new(move |packet| {
        carries(packet, |message| {
            if let MoveMessage::Recovery(RecoveryMessage::Announce { keys, .. }) = message {
                assert!(keys.len() <= 512, "{} keys in one announcement", keys.len());
                counted.set(counted.get() + keys.len() as u32);
            }
            false
        })
    });
    servers[1..].iter().for_each(|&server| shop.wipe(server));
    servers.into_iter().for_each(|server| shop.start(server));
    try_recover(&mut shop, &[]).unwrap();
    let held = |cluster: &Cluster| {
        let (_, node) = cluster.nodes().find(|it| it.0 == servers[0]).unwrap();
        node.cell().unwrap().status(cluster.now).items
    };
    shop.wait_until("it has replayed its log", |it| held(it) >= u64::from(DISPLACED));
    let (mut before, deadline) = (held(&shop), shop.now + seconds(120));
    while before > u64::from(ITEMS.end) {
        assert!(shop.now < deadline, "{before} items are left");
        shop.step();
        let dropped = std::mem::replace(&mut before, held(&shop)).saturating_sub(before);
        assert!(dropped <= 2048, "{dropped} items were dropped at once");
    }
    assert!((DISPLACED..3 * DISPLACED).contains(&announced.get()), "{announced:?} announced");
    shop.wait_until_ready();
    read_twins(&mut shop, 0..DISPLACED);
}
