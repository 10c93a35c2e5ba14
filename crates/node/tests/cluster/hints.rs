//! What cells tell routers of where items are.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use huddle_router::Options;
use huddle_wire::control::{Control, Notice};
use huddle_wire::{CellId, ConnectionId, KeyHash, RequestId, Settings};

use crate::harness::Cluster;
use crate::shop::{ITEMS, Shop, hashed, key};

const CELL: CellId = CellId(1);

/// Every item is in `CELL`, and those in `read` are being read.
fn gathered(servers: u32, settings: Settings, read: Range<u32>) -> Shop {
    let mut shop = Shop::open_with(servers, servers, settings);
    shop.gather(ITEMS, CELL);
    shop.settle();
    (0..100).for_each(|_| _ = shop.read(read.clone()));
    shop
}

fn listed(shop: &mut Shop) -> BTreeSet<KeyHash> {
    let leader = shop.leader_of(CELL).unwrap();
    shop.tell(leader, Control::GetHints { from: KeyHash(0) });
    shop.run(Duration::from_millis(5));
    match shop.notices.pop() {
        Some(Notice::Hints { owned, next: None, .. }) => owned.into_iter().collect(),
        other => panic!("the answer was {other:?}"),
    }
}

/// Starts a router that keeps no hints, and counts the signs that it loads.
fn signs_of_a_new_router(shop: &mut Shop) -> u64 {
    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    shop.run(Duration::from_secs(3));
    shop.router().counters().signs
}

#[test]
fn a_cell_lists_all_that_is_displaced() {
    let mut shop = gathered(9, hashed(), 0..40);
    let hashes = ITEMS.map(|item| KeyHash::of(&key(item)));
    let displaced = BTreeSet::from_iter(hashes.filter(|&hash| shop.map().home(hash) != CELL));
    assert_eq!(listed(&mut shop), displaced);
}

#[test]
fn a_new_router_finds_a_set_by_the_signs_of_each_living_server_until_the_set_leaves() {
    let mut shop = gathered(15, Settings::default(), 0..40);
    assert_eq!(signs_of_a_new_router(&mut shop), 9);
    assert_eq!(shop.read(0..40), 1);

    let leader = shop.leader_of(CELL).unwrap();
    shop.kill(leader);
    assert_eq!(signs_of_a_new_router(&mut shop), 6);
    assert_eq!(shop.read(0..40), 1);

    shop.gather(0..40, CellId(2));
    shop.run(Duration::from_secs(1));
    assert_eq!(shop.router().counters().signs, 0);
    shop.read(0..40);
    shop.run(Duration::from_millis(20));
    assert!(shop.router().counters().signs >= 3);
    assert_eq!(shop.read(0..40), 1);
}

#[test]
fn hundreds_of_subscribers_each_hear_of_every_arrival_but_not_all_at_once() {
    const SUBSCRIBERS: u64 = 300;
    let mut shop = gathered(9, hashed(), 0..40);
    let (target, now) = (CellId(2), shop.now);
    let leader = shop.leader_of(target).unwrap();
    for number in 0..SUBSCRIBERS {
        let connection = ConnectionId(Cluster::operator(leader).0 + 1000 + number);
        shop.node(leader).handle_control(now, connection, Control::Subscribe { after: None });
    }
    shop.run(Duration::from_millis(5));
    shop.notices.clear();

    let source = shop.leader_of(CELL).unwrap();
    shop.tell(source, Control::Move { id: RequestId(1), target, keys: (0..40).map(key).collect() });
    let (mut heard, mut most_at_once) = (Vec::new(), 0);
    for _ in 0..1000 {
        shop.step();
        most_at_once = most_at_once.max(shop.notices.len());
        heard.append(&mut shop.notices);
    }
    let arrivals = heard.iter().map(|notice| match notice {
        Notice::Feed { arrived, .. } => arrived.len() as u64,
        _ => 0,
    });
    assert_eq!(arrivals.sum::<u64>(), 40 * SUBSCRIBERS);
    assert!((1..100).contains(&most_at_once), "{most_at_once} at once");
}
