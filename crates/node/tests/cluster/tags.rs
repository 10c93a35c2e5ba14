//! Keys with one `{tag}` start in one cell, and are separate items all the same.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use huddle_router::{Found, Uncommitted, Want};
use huddle_wire::commit::Commit;
use huddle_wire::coordination::Order;
use huddle_wire::keyspace::Database;
use huddle_wire::moves::MoveMessage;
use huddle_wire::{CellId, Settings};

use crate::commits::on_all;
use crate::harness::Cluster;
use crate::moves::carries;
use crate::seconds;
use crate::shop::{Shop, hashed};

fn open(settings: Settings) -> Shop {
    let mut cluster = Cluster::unfounded(9, 9, settings);
    cluster.places_by_tag = true;
    for host in 0..3 {
        cluster.kill(host);
        cluster.start(host);
    }
    cluster.found();
    Shop::empty(cluster)
}

fn tagged(tag: u32, count: u32) -> Vec<Bytes> {
    (0..count).map(|item| format!("cart:{{{tag}}}:{item}").into()).collect()
}

fn owners(shop: &mut Shop, keys: &[Bytes]) -> BTreeSet<CellId> {
    let owner = |found| if let Found::Present(cell) = found { cell } else { panic!("{found:?}") };
    shop.query_keys(keys.to_vec(), Want::Presence).found.into_iter().map(owner).collect()
}

#[test]
fn a_cart_costs_one_visit_from_its_first_read_and_carts_are_spread() {
    let (mut shop, mut cells) = (open(hashed()), BTreeSet::new());
    for tag in 0..20 {
        let (mut keys, database) = (tagged(tag, 20), Database::new(tag as usize % 2).unwrap());
        let mut commit = on_all("set", &keys, &["tea"]);
        commit.keys_mut().chain(&mut keys).for_each(|key| database.qualify(key));
        shop.commit(commit).unwrap();
        shop.run(seconds(1) / 10);
        assert_eq!(shop.query_keys(keys.clone(), Want::Values).fanout, 1);
        cells.extend(owners(&mut shop, &keys));
    }
    assert_eq!(cells.len(), 3);
}

#[test]
fn a_failed_commit_names_its_keys_as_they_were_given() {
    let (mut shop, keys) = (open(hashed()), tagged(1, 2));
    shop.commit(on_all("set", &keys, &["tea"])).unwrap();
    let owner = owners(&mut shop, &keys).pop_first().unwrap();
    shop.kill_cell(owner.0);
    shop.run(seconds(1));
    let ended = shop.commit(on_all("del", &keys, &[]));
    assert_eq!(ended, Err(Uncommitted::Unreachable { keys }));
}

#[test]
fn a_tag_can_outgrow_its_cell_as_its_items_cool() {
    let settings = Settings { capacity_bytes: 400_000, ..Settings::default() };
    let mut shop = open(settings);
    let (keys, value, began) = (tagged(1, 600), "x".repeat(1000), shop.now);
    for some in keys.chunks(1) {
        while shop.commit(on_all("set", some, &[&value])).is_err() {
            assert!(shop.now - began < seconds(1200), "no room was made for {some:?}");
            shop.run(seconds(1) / 10);
        }
    }
    assert!(owners(&mut shop, &keys).len() > 1);
    assert!(shop.values(&keys).iter().all(|it| *it == value));
}

#[test]
fn a_tag_can_outgrow_its_cell_in_a_bulk_load() {
    let mut shop = open(Settings { capacity_bytes: 400_000, ..Settings::default() });
    for some in tagged(1, 600).chunks(1) {
        let outcome = shop.commit(on_all("set", some, &[&"x".repeat(1000)]));
        assert!(outcome.is_ok(), "a key was refused, though the cluster has room");
        shop.run(seconds(1) / 10);
    }
}

#[test]
fn it_can_do_so_as_fast_as_the_move_budget_allows() {
    let mut shop = open(Settings { capacity_bytes: 40_000_000, ..Settings::default() });
    let (keys, value) = (tagged(1, 52_000), "x".repeat(1000));
    let (first, rest) = keys.split_at(32_000);
    first.chunks(1000).for_each(|some| _ = shop.commit(on_all("set", some, &[&value])).unwrap());
    for some in rest.chunks(80) {
        let outcome = shop.commit(on_all("set", some, &[&value]));
        assert!(outcome.is_ok(), "a key was refused, though the cluster has room");
        shop.run(seconds(1) / 10);
    }
}

#[test]
fn a_large_tag_has_a_home_while_its_directory_travels() {
    let mut shop = open(Settings { move_budget: 3_000_000.into(), ..hashed() });
    let name = |number: usize| Bytes::from(format!("{{shop}}{number:200}"));
    let mut keys = Vec::from_iter((0..60_000).map(name));
    keys.chunks(1000).for_each(|some| _ = shop.commit(on_all("set", some, &["old"])).unwrap());
    let home = owners(&mut shop, &keys[..1]).pop_first().unwrap();
    // Each part is lost at first, so that they take longer than a deadline.
    let parts = Rc::new(Cell::new(0));
    let counted = parts.clone();
    shop.loses = Box::new(move |packet| {
        carries(packet, |it| matches!(it, MoveMessage::Part { .. }))
            && counted.replace(counted.get() + 1) % 8 < 7
    });
    shop.order(Order::DrainCell(home)).unwrap();
    shop.wait_until("a part is sent", |_| parts.get() > 0);
    let (began, mut next) = (shop.now, keys.len());
    while parts.get() < 8 * 29 {
        let [new, absent] =
            [next, next + 4].map(|first| Vec::from_iter((first..first + 4).map(name)));
        let old = keys.split_off(keys.len() - 2);
        let other = shop.keys_of(1, 1);
        let steps =
            [on_all("set", &new, &["new"]), on_all("del", &old, &[]), on_all("incr", &other, &[])];
        shop.commit(Commit::of(steps.map(|it| it.steps).concat())).unwrap();
        assert_eq!(shop.values(&new), ["new"; 4]);
        assert_eq!(shop.values(&[absent, old].concat()), ["-"; 6]);
        keys.splice(..0, new);
        next += 8;
        shop.run(seconds(1) / 50);
    }
    assert!(shop.now - began > seconds(4), "set-up: it took {:?}", shop.now - began);
    shop.wait_until("the cell is gone", |cluster| cluster.map().live_cells().count() == 2);
    assert!(keys.chunks(1000).all(|some| !shop.values(some).contains(&"-".into())));
}

#[test]
fn cells_rest_between_its_parts_for_about_as_long_as_they_work() {
    let mut shop = open(Settings { move_budget: 0.into(), ..hashed() });
    let keys = Vec::from_iter((0..40_000).map(|it| Bytes::from(format!("{{shop}}{it:200}"))));
    keys.chunks(1000).for_each(|some| _ = shop.commit(on_all("set", some, &["x"])).unwrap());
    let home = owners(&mut shop, &keys[..1]).pop_first().unwrap();
    shop.order(Order::DrainCell(home)).unwrap();
    shop.servers.iter_mut().for_each(|it| it.apply_time = seconds(1) / 20);
    let await_part = |shop: &mut Shop, wanted: u32| {
        let is_it =
            |it: &MoveMessage| matches!(it, MoveMessage::Part { part, .. } if *part == wanted);
        shop.wait_until("it is sent", |it| it.network.iter().any(|packet| carries(packet, is_it)));
        let leader = shop.leader_of(home).unwrap();
        (shop.now, shop.node(leader).cell().unwrap().replica().applied())
    };
    let (first, last) = (await_part(&mut shop, 3), await_part(&mut shop, 18));
    let (each, entries) = ((last.0 - first.0) / 15, last.1 - first.1);
    // Each of the two leaders takes 50 ms to apply a part.
    let is_rested = (200..300).contains(&each.as_millis());
    assert!(is_rested && entries <= 17, "15 parts took {each:?} each, and {entries} entries");
}

// Expected to fail: bug 208.
#[test]
#[should_panic(expected = "the cluster has room")]
fn so_can_a_tag_of_tiny_items() {
    let mut shop = open(Settings { capacity_bytes: 40_000, ..Settings::default() });
    for some in tagged(1, 1800).chunks(3) {
        let outcome = shop.commit(on_all("set", some, &["x"]));
        assert!(outcome.is_ok(), "a key was refused, though the cluster has room");
        shop.run(seconds(1) / 10);
    }
}

/// Drains a cell that has only `names` of one tag. Each of the two others has `other_bytes` in items of one size.
fn drain_a_tag(settings: Settings, names: u32, (other_bytes, item_bytes): (usize, usize)) {
    let mut shop = open(Settings { capacity_bytes: 400_000, ..settings });
    let (keys, mut others) = (tagged(1, names), Vec::new());
    shop.commit(on_all("set", &keys, &["x"])).unwrap();
    let (home, value) =
        (owners(&mut shop, &keys[..1]).pop_first().unwrap(), "x".repeat(item_bytes));
    for cell in (0..3).filter(|&it| it != home.0) {
        let own = shop.keys_of(cell, other_bytes / (item_bytes + 30));
        shop.commit(on_all("set", &own, &[&value])).unwrap();
        others.extend(own);
    }
    shop.run(seconds(2));
    shop.order(Order::DrainCell(home)).unwrap();
    shop.run(seconds(90));
    assert!(
        shop.is_removed(home),
        "the drain stands still: {:?}",
        [0, 1, 2].map(|it| shop.status_of(CellId(it)).bytes)
    );
    assert!(shop.values(&keys).iter().all(|it| it == "x"));
    assert!(shop.values(&others).iter().all(|it| *it == value));
}

#[test]
fn a_cell_makes_room_for_the_names_of_a_tag_that_is_drained() {
    drain_a_tag(Settings::default(), 6400, (220_000, 4000));
}

// Expected to fail: bug 328.
#[test]
#[should_panic(expected = "the drain stands still")]
fn so_does_a_cell_of_tiny_items() {
    drain_a_tag(Settings::default(), 6400, (220_000, 1));
}

// Expected to fail: bug 328.
#[test]
#[should_panic(expected = "the drain stands still")]
fn so_does_a_cell_under_hash_placement() {
    drain_a_tag(hashed(), 6400, (220_000, 4000));
}

// Expected to fail: bug 328.
#[test]
#[should_panic(expected = "the drain stands still")]
fn a_drain_ends_though_every_cell_has_a_huge_tag() {
    let (mut shop, mut filled) =
        (open(Settings { capacity_bytes: 400_000, ..hashed() }), BTreeSet::new());
    for keys in (0..20).map(|tag| tagged(tag, 7000)) {
        shop.commit(on_all("set", &keys[..1], &["x"])).unwrap();
        if filled.insert(owners(&mut shop, &keys[..1])) {
            shop.commit(on_all("set", &keys, &["x"])).unwrap();
        }
    }
    shop.run(seconds(2));
    shop.order(Order::DrainCell(CellId(2))).unwrap();
    shop.run(seconds(90));
    assert!(shop.is_removed(CellId(2)), "the drain stands still");
}

// Expected to fail: bug 328.
#[test]
#[should_panic(expected = "the drain stands still")]
fn a_tag_whose_names_nearly_fill_a_cell_can_be_drained() {
    drain_a_tag(Settings::default(), 12_000, (50_000, 1));
}
