//! A write that ended as unknown can't land after an operation that follows it.

use bytes::Bytes;
use huddle_router::{Change, Found, Output, Want, Written};
use huddle_wire::data::{Request, RequestBody};
use huddle_wire::{CellId, ConnectionId, KeyHash};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, key};

const CELL: CellId = CellId(1);

/// Takes a write of `item` off the network, until it has ended as unknown. Later operations follow it.
fn hold_write_back(shop: &mut Shop, item: u32) -> Request {
    let now = shop.now;
    let ticket = shop.router().write(now, vec![Change::set(key(item), "first")]).unwrap();
    let is_request = |it: &Packet| matches!(it, Packet::Request(..));
    shop.wait_until("it is sent", |shop| shop.network.iter().any(is_request));
    let at = shop.network.iter().position(is_request).unwrap();
    let Some(Packet::Request(_, held)) = shop.network.remove(at) else { unreachable!() };
    assert!(matches!(shop.finish(ticket), Output::Written(_, it) if it == [Written::Unknown]));
    let now = shop.now;
    shop.router().follow_writes(Some(now));
    held
}

fn deliver(shop: &mut Shop, server: u32, request: Request) {
    let now = shop.now;
    shop.node(server).handle_request(now, ConnectionId(0), request);
    shop.run(seconds(1));
}

fn value_of(shop: &mut Shop, item: u32) -> Found {
    shop.query(item..item + 1, Want::Values).found.remove(0)
}

#[test]
fn a_late_write_does_not_undo_a_later_one_whoever_leads_by_then() {
    for is_new_term in [false, true] {
        let mut shop = Shop::open(6, 6);
        let item = shop.native_of(CELL);
        let held = hold_write_back(&mut shop, item);
        shop.change(vec![Change::set(key(item), "second")]);
        if is_new_term {
            let fenced = shop.leader_of(CELL).unwrap();
            shop.kill(fenced);
            shop.run(seconds(3));
        }
        let leader = shop.leader_of(CELL).unwrap();
        deliver(&mut shop, leader, held);
        assert_eq!(value_of(&mut shop, item), Found::Value("second".into()));
    }
}

#[test]
fn its_key_alone_is_held_back_until_the_fence_holds() {
    let mut shop = Shop::open(6, 6);
    let (item, other) = (shop.native_of(CELL), shop.native_of(CellId(0)));
    let is_fence = |it: &Request| matches!(it.body, RequestBody::Fence(..));
    shop.loses = Box::new(move |it| matches!(it, Packet::Request(_, it) if is_fence(it)));
    let held = hold_write_back(&mut shop, item);
    let found = shop.query_keys(vec![key(item), key(other)], Want::Values).found;
    assert!(matches!(found[..], [Found::Unreachable, Found::Value(_)]), "{found:?}");
    assert_eq!(shop.try_change(vec![Change::set(key(item), "second")]), [Written::NotApplied]);

    shop.loses = Box::new(|_| false);
    shop.run(seconds(4));
    let (before, leader) = (value_of(&mut shop, item), shop.leader_of(CELL).unwrap());
    assert_eq!(before, Found::Value("write 1".into()));
    deliver(&mut shop, leader, held);
    assert_eq!(value_of(&mut shop, item), before);
}

#[test]
fn keys_of_healthy_cells_are_not_held_back_by_100_000_in_doubt() {
    let mut shop = Shop::open(6, 6);
    let other = shop.native_of(CellId(0));
    shop.loses = Box::new(|it| matches!(it, Packet::Request(_, it) if it.cell == CELL));
    let (now, map) = (shop.now, shop.map());
    let is_native = |key: &Bytes| map.home(KeyHash::of(key)) == CELL;
    let mut keys = (0..).map(|it: u32| Bytes::from(it.to_string())).filter(is_native);
    for _ in 0..2000 {
        let changes = keys.by_ref().take(50).map(|key| Change::set(key, "")).collect();
        shop.router().write(now, changes).unwrap();
    }
    shop.run(seconds(4));
    let now = shop.now;
    shop.router().follow_writes(Some(now));
    assert!(matches!(value_of(&mut shop, other), Found::Value(_)), "a healthy key was held back");
}
