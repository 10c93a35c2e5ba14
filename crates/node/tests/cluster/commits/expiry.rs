//! Keys of two cells that expire together, while one of the cells is slow.

use bytes::Bytes;
use huddle_router::{Found, Output, QueryRequest, Want};
use huddle_wire::CellId;

use super::{on_all, replies};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::Shop;

/// One key in each of two cells. The first expires no later than the second.
fn with_expiring_keys() -> (Shop, Vec<Bytes>) {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["1", "px", "200"])).unwrap();
    shop.run(seconds(1) / 20);
    (shop, keys)
}

/// Keeps requests from the second cell until both keys have expired.
fn delay_second_cell(shop: &mut Shop) {
    let (until, mut held) = (shop.now + seconds(3) / 10, Vec::new());
    while shop.now < until {
        shop.step();
        let is_for_it = |it: &Packet| matches!(it, Packet::Request(_, it) if it.cell == CellId(1));
        while let Some(at) = shop.network.iter().position(is_for_it) {
            held.extend(shop.network.remove(at));
        }
    }
    assert!(!held.is_empty());
    shop.network.extend(held);
}

#[test]
fn a_query_that_need_not_be_a_snapshot_sees_both_or_neither() {
    let (mut shop, keys) = with_expiring_keys();
    let request = QueryRequest { is_snapshot: false, ..QueryRequest::new(keys, Want::Values) };
    let now = shop.now;
    let ticket = shop.router().query(now, request).unwrap();
    delay_second_cell(&mut shop);
    let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
    assert!(answered.found.iter().all(|it| matches!(it, Found::Absent(_))), "{answered:?}");
}

/// Expected to fail: bug 192. Each share goes by the time at which its own cell runs it.
#[test]
#[should_panic(expected = "it saw one key without the other")]
fn a_commit_sees_both_or_neither() {
    let (mut shop, keys) = with_expiring_keys();
    let ticket = shop.begin(on_all("incr", &keys, &[]));
    delay_second_cell(&mut shop);
    let replies = replies(shop.end(ticket));
    assert_eq!(replies[0], replies[1], "it saw one key without the other");
}
