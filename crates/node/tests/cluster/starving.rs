//! Servers that are short of CPU.

use std::time::Duration;

use huddle_wire::CellId;

use crate::seconds;
use crate::shop::{ITEMS, Shop};

const CELL: CellId = CellId(1);

fn starve(shop: &mut Shop, server: u32, wait_ms: u64) {
    shop.servers[server as usize].wait_time = Duration::from_millis(wait_ms);
}

#[test]
fn a_starved_leader_hands_over_within_two_seconds() {
    for wait_ms in [10, 50, 120, 200] {
        let mut shop = Shop::open(6, 6);
        let leader = shop.leader_of(CELL).unwrap();
        starve(&mut shop, leader, wait_ms);
        shop.run(seconds(2));
        assert!(
            shop.leader_of(CELL).is_some_and(|it| it != leader),
            "{wait_ms} ms: it still leads"
        );

        let term = shop.status_of(CELL).term;
        shop.run(seconds(10));
        shop.write(ITEMS);
        assert_eq!(shop.status_of(CELL).term, term);
    }
}

#[test]
fn a_starved_leader_stays_if_its_followers_fare_little_better() {
    for followers_wait_ms in [50, 10, 1] {
        let mut shop = Shop::open(6, 6);
        let (leader, term) = (shop.leader_of(CELL).unwrap(), shop.status_of(CELL).term);
        (3..6).for_each(|server| starve(&mut shop, server, followers_wait_ms));
        starve(&mut shop, leader, 50);
        shop.run(seconds(20));
        assert_eq!(shop.status_of(CELL).term, term);
    }
}

#[test]
fn a_lead_that_starves_whoever_has_it_changes_hands_ever_more_seldom() {
    let mut shop = Shop::open(3, 3);
    let mut changes_in_five_minutes = || {
        let term = shop.status_of(CellId(0)).term;
        for _ in 0..3000 {
            let leader = shop.leader_of(CellId(0));
            (0..3).for_each(|it| starve(&mut shop, it, if leader == Some(it) { 20 } else { 0 }));
            shop.run(Duration::from_millis(100));
        }
        shop.wait_until("it has a leader", |it| it.nodes().any(|(_, node)| node.is_ready(it.now)));
        shop.status_of(CellId(0)).term - term
    };
    let changes = [(); 2].map(|()| changes_in_five_minutes());
    assert!(changes[0] <= 12 && changes[1] <= 3, "{changes:?}");
}
