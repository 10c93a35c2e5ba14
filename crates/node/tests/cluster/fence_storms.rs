//! What fences cost a large cluster, in counts. The test plays the routers among the holders by hand.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use huddle_commands::changes::{Change, Written};
use huddle_wire::bundles::BundleCounts;
use huddle_wire::control::Control;
use huddle_wire::copies::GrantorSays;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::vouching::FenceMessage;
use huddle_wire::{CellId, RequestId, ServerId};

use crate::bundles::{bundle, counts};
use crate::harness::{Cluster, Packet};
use crate::holders::{fenced, fill, is_grant, say, session};
use crate::seconds;
use crate::sessions::{time_to_write, watch};
use crate::shop::{Shop, key};

const CELLS: u16 = 32;

fn large_shop() -> Shop {
    Shop::open(3 * u32::from(CELLS), 3 * u32::from(CELLS))
}

/// Each of the holders gets a copy of one item of the cell.
fn grant(shop: &mut Shop, cell: u16, holders: Range<u64>) {
    let (leader, item) = (shop.leader_of(CellId(cell)).unwrap(), shop.native_of(CellId(cell)));
    for holder in holders.clone() {
        say(shop, leader, session(holder, 1), fill(item..item + 1));
    }
    shop.wait_until("all are granted", |cluster| {
        cluster.notices.iter().filter(|it| is_grant(it)).count() == holders.clone().count()
    });
    shop.notices.clear();
}

/// So many holders have copies from every cell, and will never speak again.
fn with_dead_holders(count: u64) -> Shop {
    let mut shop = large_shop();
    (0..CELLS).for_each(|cell| grant(&mut shop, cell, 1000..1000 + count));
    shop
}

fn write_to(shop: &mut Shop, cell: u16) -> huddle_router::Ticket {
    let item = shop.native_of(CellId(cell));
    shop.begin_write(vec![Change::set(key(item), "new")])
}

/// The ends of a frame that speaks of fences.
fn fence_frame(packet: &Packet) -> Option<(ServerId, ServerId)> {
    let Packet::Peer { from, to, message: PeerMessage::Cell { message, .. } } = packet else {
        return None;
    };
    let (CellMessage::Move { messages, .. } | CellMessage::Detour { messages, .. }) = message
    else {
        return None;
    };
    messages.iter().any(|it| matches!(it, MoveMessage::GivenUp(_))).then_some((*from, *to))
}

#[test]
fn leaders_that_each_hear_a_few_holders_late_do_not_fence_them_all_between_them() {
    const EACH: u32 = 6;
    let (mut shop, servers) = (large_shop(), 3 * u32::from(CELLS));
    for cell in 0..CELLS {
        let item = shop.native_of(CellId(cell));
        for holder in (0..EACH).map(|it| (3 * u32::from(cell) + 3 + it) % servers) {
            let (leader, keys) = (shop.leader_of(CellId(cell)).unwrap(), vec![key(item)]);
            shop.tell(leader, Control::Copy { id: RequestId(1), holder: ServerId(holder), keys });
        }
    }
    shop.run(seconds(3));
    let total = |shop: &Shop, of: fn(BundleCounts) -> u64| {
        (0..servers).map(|it| of(counts(shop, it))).sum::<u64>()
    };
    assert_eq!(total(&shop, |it| it.copies), u64::from(EACH * u32::from(CELLS)));
    let late = Rc::new(RefCell::new(Vec::new()));
    let held = Rc::clone(&late);
    shop.loses = Box::new(move |packet| {
        let is_late = matches!(packet, Packet::Peer { message: PeerMessage::ToGrantor(_), .. });
        held.borrow_mut().extend(is_late.then(|| packet.clone()));
        is_late
    });
    let writes = Vec::from_iter((0..CELLS).map(|cell| write_to(&mut shop, cell)));
    shop.run(Duration::from_millis(700));
    shop.loses = Box::new(|_| false);
    shop.network.extend(late.take());
    for write in writes {
        assert!(matches!(shop.end_write(write)[..], [Written::Applied { .. }]));
    }
    shop.run(seconds(2));
    let count = total(&shop, |it| it.fences);
    assert!(count <= 32, "{count} of {servers} holders were fenced");
}

#[test]
fn the_death_of_many_holders_costs_each_cell_a_few_frames_and_links() {
    let mut shop = with_dead_holders(32);
    let (item, frames) = (shop.native_of(CellId(5)), watch(&mut shop, fence_frame));
    let waited = time_to_write(&mut shop, item..item + 1);
    assert!(waited < Duration::from_millis(500), "{waited:?}");
    let other = shop.native_of(CellId(9));
    assert!(time_to_write(&mut shop, other..other + 1) < Duration::from_millis(50));
    shop.run(seconds(2));
    assert_eq!(fenced(&shop).len(), 32);
    let (frames, cells) = (frames.take(), usize::from(CELLS));
    let (count, links) = (frames.len(), BTreeSet::from_iter(frames).len());
    assert!(count <= 16 * cells && links <= 5 * cells, "{count} frames on {links} links");
}

#[test]
fn many_killed_gateways_delay_a_write_no_longer_than_one() {
    let mut shop = with_dead_holders(32);
    let (item, leader) = (shop.native_of(CellId(5)), shop.leader_of(CellId(5)).unwrap());
    shop.node(leader).handle_closed(Cluster::operator(leader));
    let waited = time_to_write(&mut shop, item..item + 1);
    assert!(waited < Duration::from_millis(500), "{waited:?}");
}

/// A server of each of 20 cells holds a copy of an item, and is killed. Returns how long its write waits.
fn wait_beside_killed_servers(then: fn(&mut Shop, u32, u32)) -> Duration {
    let mut shop = large_shop();
    let (item, leader) = (shop.native_of(CellId(5)), shop.leader_of(CellId(5)).unwrap());
    let follower = |cell: u16| {
        let leader = shop.leader_of(CellId(cell)).unwrap();
        leader / 3 * 3 + (leader + 1) % 3
    };
    let holders = Vec::from_iter((10..30).map(follower));
    holders.iter().for_each(|&holder| assert_eq!(bundle(&mut shop, item..item + 1, holder), 1));
    for holder in holders {
        shop.kill(holder);
        then(&mut shop, leader, holder);
    }
    time_to_write(&mut shop, item..item + 1)
}

#[test]
fn nor_do_many_servers_whose_ports_are_closed() {
    let waited = wait_beside_killed_servers(|shop, leader, holder| {
        shop.node(leader).handle_closed_port(ServerId(holder));
    });
    assert!(waited < Duration::from_millis(500), "{waited:?}");
}

#[test]
fn nor_do_many_servers_that_have_been_started_again() {
    let waited = wait_beside_killed_servers(|shop, _, holder| {
        shop.start(holder);
        shop.wait_until_ready();
    });
    assert!(waited < Duration::from_millis(500), "{waited:?}");
}

#[test]
fn nor_do_many_servers_whose_machines_are_lost() {
    let waited = wait_beside_killed_servers(|_, _, _| {});
    assert!(waited < Duration::from_millis(500), "{waited:?}");
}

#[test]
fn many_dead_holders_delay_a_write_no_longer_than_one() {
    let mut shop = with_dead_holders(32);
    let item = shop.native_of(CellId(5));
    let waited = time_to_write(&mut shop, item..item + 1);
    assert!(waited < Duration::from_millis(500), "{waited:?}");
}

// Expected to fail: no peer is left to tell the dead from the busy.
#[test]
#[should_panic(expected = "bug 525")]
fn nor_do_the_holders_of_many_dead_cells() {
    let mut shop = large_shop();
    let (item, holders) = (shop.native_of(CellId(5)), 30..51);
    holders.clone().for_each(|holder| assert_eq!(bundle(&mut shop, item..item + 1, holder), 1));
    holders.for_each(|holder| shop.servers[holder as usize].node = None);
    let waited = time_to_write(&mut shop, item..item + 1);
    assert!(waited < Duration::from_millis(500), "bug 525: {waited:?}");
}

/// A write waits for good, since a holder has died with its cell and a router.
fn with_blocked_write() -> Shop {
    let mut shop = large_shop();
    let item = shop.native_of(CellId(5));
    assert_eq!(bundle(&mut shop, item..item + 1, 24), 1);
    (24..36).for_each(|server| shop.kill(server));
    shop.freeze_router();
    write_to(&mut shop, 5);
    shop
}

#[test]
fn a_dead_holders_dead_peers_are_not_asked_again_and_again() {
    let mut shop = with_blocked_write();
    shop.run(seconds(5));
    let asks = watch(&mut shop, |packet| {
        matches!(packet, Packet::Peer { message: PeerMessage::Fence(FenceMessage::Ask { .. }), .. })
            .then_some(())
    });
    shop.run(seconds(4));
    let each_second = asks.take().len() / 4;
    assert!(each_second <= 4, "{each_second} messages a second");
}

#[test]
fn a_holder_is_fenced_whichever_third_of_the_cells_is_down() {
    for third in 0..3 {
        let mut shop = with_dead_holders(1);
        let servers = 0..3 * u32::from(CELLS);
        servers.filter(|it| it / 3 % 3 == third).for_each(|server| shop.kill(server));
        let item = shop.native_of(CellId(third as u16 + 1));
        let waited = time_to_write(&mut shop, item..item + 1);
        assert!(waited < seconds(2), "{waited:?}");
    }
}

#[test]
fn a_leader_that_hears_nobody_repeats_each_revocation_only_a_few_times() {
    let mut shop = with_blocked_write();
    let sent = watch(&mut shop, |packet| match packet {
        Packet::Peer { message: PeerMessage::ToHolder(it), .. } => {
            matches!(it.body, GrantorSays::Revoke(_)).then_some(())
        }
        _ => None,
    });
    shop.run(seconds(5));
    let count = sent.take().len();
    assert!((2..=10).contains(&count), "it was sent {count} times");
}
