//! What cells list for routers that are filling their hints.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use huddle_wire::control::{Control, HintList, Notice};
use huddle_wire::{CellId, ConnectionId, KeyHash, RequestId};

use crate::harness::Cluster;
use crate::shop::{ITEMS, Shop, key};

const CELL: CellId = CellId(1);

/// Every item is in `CELL`, and those in `read` are being read.
fn gathered(read: Range<u32>) -> Shop {
    let mut shop = Shop::open(9, 9);
    shop.gather(ITEMS, CELL);
    shop.settle();
    (0..100).for_each(|_| _ = shop.read(read.clone()));
    shop
}

fn listed(shop: &mut Shop, list: HintList) -> BTreeSet<KeyHash> {
    shop.wait_until("the cell has a leader", |cluster| {
        let mut cells = cluster.nodes().filter_map(|(_, node)| node.status(cluster.now).cell);
        cells.any(|cell| cell.id == CELL && cell.leads)
    });
    let leader = shop.leader_of(CELL).unwrap();
    shop.tell(leader, Control::GetHints { list, from: KeyHash(0) });
    shop.run(Duration::from_millis(5));
    match shop.notices.pop() {
        Some(Notice::Hints { owned, next: None, .. }) => owned.into_iter().collect(),
        other => panic!("the answer was {other:?}"),
    }
}

fn recent(shop: &mut Shop) -> BTreeSet<KeyHash> {
    listed(shop, HintList::Recent { items_max: u32::MAX })
}

fn displaced(shop: &Shop, items: Range<u32>) -> BTreeSet<KeyHash> {
    let hashes = items.map(|item| KeyHash::of(&key(item)));
    hashes.filter(|&hash| shop.map().home(hash) != CELL).collect()
}

#[test]
fn a_cell_lists_what_is_being_read_apart_from_all_that_is_displaced() {
    let mut shop = gathered(0..40);
    assert_eq!(recent(&mut shop), displaced(&shop, 0..40));
    assert_eq!(listed(&mut shop, HintList::All), displaced(&shop, ITEMS));
}

#[test]
fn a_new_leader_lists_what_is_being_read_but_not_what_has_left() {
    let mut shop = gathered(0..40);
    shop.gather(20..40, CellId(2));
    assert_eq!(recent(&mut shop), displaced(&shop, 0..20));

    let leader = shop.leader_of(CELL).unwrap();
    shop.kill(leader);
    assert_eq!(recent(&mut shop), displaced(&shop, 0..20));
}

#[test]
fn hundreds_of_subscribers_each_hear_of_every_arrival_but_not_all_at_once() {
    const SUBSCRIBERS: u64 = 300;
    let mut shop = gathered(0..40);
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
