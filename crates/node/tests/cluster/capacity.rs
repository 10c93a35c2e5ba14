//! A lower capacity is promised only if no server can ever pass it. Otherwise nothing changes.

use std::ops::Range;

use bytes::Bytes;
use huddle_commands::changes::{Change, Written};
use huddle_node::Group;
use huddle_wire::control::Notice;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, KeyHash, RequestId, Settings};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};

const LOWER: Order = Order::SetCapacity(100_000);

/// The cell that is filled. It doesn't host the coordinator, so its reports can be lost.
const CELL: CellId = CellId(1);

fn keys_in_cell(shop: &Shop) -> impl Iterator<Item = Bytes> + use<> {
    let map = shop.map();
    (1000..).map(key).filter(move |key| map.home(KeyHash::of(key)) == CELL)
}

/// Writes 60,000 bytes under each of these keys of the cell, and says whether all of them fitted.
fn fill(shop: &mut Shop, positions: Range<usize>) -> bool {
    let keys = keys_in_cell(shop).take(positions.end).skip(positions.start);
    let changes = keys.map(|key| Change::set(key, vec![7; 60_000])).collect();
    shop.try_change(changes).iter().all(|written| match written {
        Written::Applied { .. } => true,
        Written::Full => false,
        other => panic!("a write was {other:?}"),
    })
}

fn lose_reports(shop: &mut Shop, loses: bool) {
    shop.loses = Box::new(move |packet| {
        loses && matches!(packet, Packet::Peer { message: PeerMessage::Report(_), .. })
    });
}

fn assert_nothing_changed(shop: &mut Shop) {
    shop.run(seconds(3));
    let founding_bytes = Settings::default().capacity_bytes;
    assert_eq!(shop.map().promised.capacity_bytes, founding_bytes);
    assert_eq!(shop.status_of(CELL).capacity_bytes, founding_bytes);
    assert!(fill(shop, 2..4));
}

#[test]
fn a_lower_capacity_binds_from_the_moment_that_it_is_acknowledged() {
    let mut shop = Shop::open(6, 6);
    assert!(fill(&mut shop, 0..1));
    assert_eq!(shop.order(LOWER), Ok(Effect::Done));
    let leader = shop.leader_of(CELL).unwrap();
    shop.kill(leader);
    shop.run(seconds(2));
    assert!(!fill(&mut shop, 1..2));
}

#[test]
fn a_capacity_that_a_cell_has_passed_since_its_last_report_is_refused() {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(2));
    lose_reports(&mut shop, true);
    assert!(fill(&mut shop, 0..2));
    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), LOWER);
    shop.run(seconds(1));
    assert!(shop.notices.is_empty());

    lose_reports(&mut shop, false);
    shop.run(seconds(2));
    let [Notice::Ordered { result: Err(reason), .. }] = &shop.notices[..] else {
        panic!("the order got {:?}", shop.notices)
    };
    assert!(reason.contains("cell 1 has held"), "{reason}");
    assert_nothing_changed(&mut shop);
}

#[test]
fn a_capacity_that_a_stopped_server_still_passes_is_refused() {
    let mut shop = Shop::open(6, 6);
    assert!(fill(&mut shop, 0..2));
    shop.kill(5);
    shop.run(seconds(2));
    let deletes = keys_in_cell(&shop).take(2).map(Change::delete).collect();
    shop.change(deletes);
    shop.run(seconds(2));
    assert!(shop.status_of(CELL).bytes < 100_000);
    assert!(shop.order(LOWER).unwrap_err().contains("cell 1 has held"));
    assert_nothing_changed(&mut shop);
}

#[test]
fn a_capacity_that_a_removed_cell_once_passed_is_refused() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CELL);
    shop.change(vec![Change::set(key(item), vec![7; 200_000])]);
    shop.write(item..item + 1);
    shop.order(Order::DrainCell(CELL)).unwrap();
    shop.trade_until("the cell is gone", |shop| shop.is_removed(CELL));
    assert!(shop.order(LOWER).unwrap_err().contains("since removed"));
}

#[test]
fn a_lower_capacity_is_undone_if_a_cell_never_confirms_it() {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(2));
    lose_reports(&mut shop, true);
    assert!(shop.order(LOWER).unwrap_err().contains("hasn't"));
    assert_nothing_changed(&mut shop);
}

#[test]
fn a_lower_capacity_is_undone_if_the_coordinator_dies_halfway() {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(2));
    lose_reports(&mut shop, true);
    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), LOWER);
    shop.run(seconds(1));
    assert_eq!(shop.status_of(CELL).capacity_bytes, 100_000);
    shop.kill(host);
    lose_reports(&mut shop, false);
    shop.run(seconds(2));
    assert_nothing_changed(&mut shop);
}

fn set_short_of_space(shop: &Shop, server: usize, is_short: bool) {
    shop.servers[server].folder.borrow().disks[&Group::Cell(CELL)].set_short_of_space(is_short);
}

#[test]
fn one_short_disk_stops_no_write_while_the_other_two_serve() {
    for (short, other) in [(3, 4), (4, 5), (5, 3), (3, 5), (4, 3), (5, 4)] {
        let mut shop = Shop::open(6, 6);
        set_short_of_space(&shop, short, true);
        shop.run(seconds(2));
        assert!(fill(&mut shop, 0..2), "one server's disk stopped its cell's writes");

        shop.kill(other);
        shop.run(seconds(3));
        assert!(!fill(&mut shop, 2..3), "a write grew a disk that the cell can't do without");
        assert!(fill(&mut shop, 0..2));
    }
}

#[test]
fn a_cell_stops_growing_while_two_of_its_disks_are_short_of_space() {
    for pair in [[3, 4], [4, 5], [5, 3]] {
        let mut shop = Shop::open(6, 6);
        assert!(fill(&mut shop, 0..2));
        pair.iter().for_each(|&server| set_short_of_space(&shop, server, true));
        for _ in 0..5 {
            shop.run(seconds(1));
            assert!(!fill(&mut shop, 2..3), "a write grew the cell");
        }
        assert_eq!(shop.gather(ITEMS, CELL), 0);

        // Whatever adds nothing goes on.
        assert!(fill(&mut shop, 0..2));
        shop.delete(0..100);
        shop.read(ITEMS);
        assert!(shop.gather(100..200, CellId(0)) > 0);

        set_short_of_space(&shop, pair[0], false);
        shop.run(seconds(2));
        assert!(fill(&mut shop, 2..3));
    }
}

// Expected to fail: bug 458.
#[test]
#[should_panic(expected = "no capacity was confirmed")]
fn a_lower_capacity_does_not_bind_if_the_coordinator_is_lost_before_it_is_confirmed() {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(2));
    lose_reports(&mut shop, true);
    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), LOWER);
    shop.run(seconds(1));
    (0..2).for_each(|server| shop.kill(server));
    shop.run(seconds(10));
    assert!(shop.map().promised.capacity_bytes > 120_000);
    let changes =
        keys_in_cell(&shop).take(2).map(|key| Change::set(key, vec![7; 60_000])).collect();
    let written = shop.try_change(changes);
    assert!(
        matches!(written[0], Written::Applied { .. }),
        "{written:?}, though no capacity was confirmed"
    );
}
