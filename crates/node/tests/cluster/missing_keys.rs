//! Keys that don't exist gather with the rest of their set.

use std::ops::Range;
use std::time::Duration;

use huddle_commands::changes::Change;
use huddle_wire::{CellId, KeyHash, Settings};

use crate::shop::{ITEMS, Shop, key};

const MISSING: Range<u32> = ITEMS.end..ITEMS.end + 20;
const PAGE: Range<u32> = MISSING.end - 100..MISSING.end;

/// Reads the page ten times a second, until it has stayed on two servers for five seconds.
fn gather_page(shop: &mut Shop) {
    let mut fanouts = Vec::new();
    while fanouts.len() < 50 || fanouts.iter().rev().take(50).any(|&it| it > 2) {
        assert!(fanouts.len() < 1200, "{:?}", Vec::from_iter(fanouts.iter().step_by(20)));
        fanouts.push(shop.read(PAGE));
        shop.run(Duration::from_millis(100));
    }
}

fn stored_bytes(shop: &Shop) -> u64 {
    shop.map().live_cells().map(|(cell, _)| shop.status_of(cell).bytes).sum()
}

#[test]
fn a_page_with_a_fifth_of_its_keys_missing_gathers_and_shows_later_writes() {
    let mut shop = Shop::open_with(42, 42, Settings::default());
    assert!(shop.read(PAGE) >= 13);
    gather_page(&mut shop);
    shop.write(MISSING);
    shop.read(PAGE);
    shop.delete(MISSING);
    gather_page(&mut shop);
}

#[test]
fn missing_keys_take_room_only_while_they_are_read() {
    let mut shop = Shop::open_with(6, 6, Settings::default());
    let before = stored_bytes(&shop);
    shop.read(MISSING);
    shop.run(Duration::from_secs(2));
    assert_eq!(stored_bytes(&shop), before, "one miss is worth no placeholder");
    for _ in 0..15 * 60 {
        shop.read(MISSING);
        shop.run(Duration::from_secs(1));
    }
    assert!(stored_bytes(&shop) > before);
    assert_eq!(shop.read(MISSING), 1);
    shop.run(Duration::from_secs(12 * 60));
    assert_eq!(stored_bytes(&shop), before);
}

#[test]
fn placeholders_keep_to_their_share_through_elections_and_moves() {
    const CAPACITY_BYTES: u64 = 100_000;
    let settings = Settings { capacity_bytes: CAPACITY_BYTES, ..Settings::default() };
    let mut shop = Shop::empty(crate::harness::Cluster::new(6, 6, settings));
    for page in (0..5).map(|it| 100 * it..100 * it + 100) {
        for _ in 0..40 {
            shop.read(page.clone());
            shop.run(Duration::from_millis(50));
        }
        shop.gather(page, CellId(0));
        for cell in [0, 1].map(CellId) {
            assert!(shop.status_of(cell).bytes <= CAPACITY_BYTES / 50);
            let leader = shop.leader_of(cell).unwrap();
            shop.kill(leader);
            shop.start(leader);
        }
        shop.run(Duration::from_secs(3));
    }
    assert!(shop.status_of(CellId(0)).bytes > CAPACITY_BYTES / 200, "set-up: it makes some");
}

#[test]
fn placeholders_keep_to_their_share_with_their_pointers_and_after_drains() {
    const CAPACITY_BYTES: u64 = 1 << 20;
    let settings = Settings { capacity_bytes: CAPACITY_BYTES, ..Settings::default() };
    let mut shop = Shop::empty(crate::harness::Cluster::new(12, 12, settings));
    let keys = Vec::from_iter((0..1000).map(|number| format!("{number:75}").into()));
    for page in keys.chunks(20).cycle().take(4000) {
        shop.values(page);
        shop.run(Duration::from_millis(5));
    }
    assert!(shop.overview().unwrap().moved_total > 50, "set-up: some move");
    for left in (1..=4).rev() {
        assert!(
            (0..left).all(|cell| shop.status_of(CellId(cell)).bytes <= CAPACITY_BYTES / 50),
            "{left}"
        );
        if left > 1 {
            crate::recovery::order(
                &mut shop,
                huddle_wire::coordination::Order::DrainCell(CellId(left - 1)),
            )
            .unwrap();
            shop.wait_until("it is gone", |it| it.map().live_cells().count() < left.into());
            shop.run(Duration::from_secs(3));
        }
    }
}

/// Bug 535: they were offered and declined every second, for as long as they lasted.
#[test]
fn a_filling_cell_gets_rid_of_placeholders_that_no_other_has_room_for() {
    let settings = Settings {
        capacity_bytes: 100_000,
        move_price: huddle_wire::MovePrice::Hundredths(100_000),
        ..Settings::default()
    };
    let mut shop = Shop::empty(crate::harness::Cluster::new(6, 6, settings));
    let map = shop.map();
    let homed_at = |cell| {
        let map = map.clone();
        (0..).map(key).filter(move |it| map.home(KeyHash::of(it)) == CellId(cell))
    };
    let native = homed_at(0).next().unwrap();
    let miss = |shop: &mut Shop, skipped| {
        for page in Vec::from_iter(homed_at(1).skip(skipped).take(50)).chunks(2) {
            for _ in 0..40 {
                shop.values(&[page, std::slice::from_ref(&native)].concat());
                shop.run(Duration::from_millis(10));
            }
        }
    };
    miss(&mut shop, 0);
    let guests = shop.gather(0..200, CellId(0));
    miss(&mut shop, 50);
    let bytes = |shop: &Shop, cell| shop.status_of(CellId(cell)).bytes;
    assert!(guests > 20 && bytes(&shop, 1) > 1200, "set-up: both cells have their share");

    shop.change(vec![Change::set(homed_at(0).nth(1).unwrap(), vec![7; 90_000])]);
    shop.run(Duration::from_secs(20));
    assert!(bytes(&shop, 0) < 90_100, "the placeholders have stayed");
    assert_eq!(shop.overview().unwrap().permits_outstanding, 0);
}
