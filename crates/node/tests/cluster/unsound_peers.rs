//! `REPLACE` beside a server that hears its leader, but that the cell can't rely on.

use huddle_wire::coordination::Order;
use huddle_wire::{CellId, RequestId, ServerId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::Shop;

/// Servers 3 to 5 hold it, and 0 to 2 coordinate.
const CELL: CellId = CellId(1);

/// Whether a follower is replaced once the other has been unable to send to its cell for so long.
fn replaces_beside_a_mute_follower(mute_seconds: u64) -> bool {
    let mut shop = Shop::open(7, 6);
    shop.run(seconds(2));
    let leader = shop.leader_of(CELL).unwrap();
    let [mute, other] = [1, 2].map(|step| ServerId(3 + (leader + step) % 3));
    shop.loses = Box::new(
        move |it| matches!(it, Packet::Peer { from, to, .. } if *from == mute && to.0 >= 3),
    );
    shop.run(seconds(mute_seconds));

    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), Order::Replace(other));
    shop.run(seconds(5));
    shop.map().cell_of(other).is_none()
}

#[test]
fn no_server_is_replaced_beside_an_excluded_one_that_hears_its_leader() {
    assert!(!replaces_beside_a_mute_follower(10));
}

#[test]
fn no_server_is_replaced_beside_a_mute_one_that_is_not_excluded_yet() {
    assert!(!replaces_beside_a_mute_follower(3));
}
