//! A rebuilt coordinator gives a seat to a server that still has its disk of the old one.

use huddle_node::Group;
use huddle_wire::ServerId;
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;

use crate::harness::Packet;
use crate::recovery::{order, rebuild_coordinator};
use crate::seconds;
use crate::shop::Shop;

#[test]
fn an_old_host_takes_up_a_seat_though_a_peer_is_emptied_just_then() {
    let mut shop = Shop::open(10, 9);
    // The old coordinator's seats have had more lives than the new one's will have.
    for host in [0, 1, 2].repeat(4) {
        shop.kill(host);
        shop.start(host);
        shop.wait_until_ready();
    }
    (0..3).for_each(|host| shop.kill(host));
    shop.run(seconds(11));
    rebuild_coordinator(&mut shop, [3, 6, 7]).unwrap();
    // So the old hosts keep their disks, and the successor can't catch up yet.
    shop.loses = Box::new(|packet| {
        matches!(packet, Packet::Peer { from, to, message: PeerMessage::CoordinatorReplica(_) }
            if from.0 < 3 || to.0 < 3)
    });
    (0..3).for_each(|host| shop.start(host));
    shop.run(seconds(15));
    order(&mut shop, Order::Replace(ServerId(7))).unwrap();
    shop.run(seconds(1));
    let successor = shop.map().coordinator.servers[2].0;
    assert!(successor < 3, "set-up: {successor}");
    assert!(
        shop.servers[successor as usize].folder.borrow().disks.contains_key(&Group::Coordinator)
    );

    shop.wipe(3);
    shop.start(3);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(15));
    assert!(shop.coordinator_leader().is_some(), "the coordinator waits: {}", shop.describe());
    shop.wait_until_ready();
}
