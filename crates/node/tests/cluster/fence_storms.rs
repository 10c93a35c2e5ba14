//! What fences cost a large cluster, in counts. The test plays the holders by hand.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use huddle_commands::changes::{Change, Written};
use huddle_wire::copies::Session;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::{CellId, ServerId};

use crate::bundles::bundle;
use crate::harness::{Cluster, Packet};
use crate::holders::{confirm_revocations, fenced, fill, is_grant, revoked, say, session};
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
    let panels = shop.map().panels_for_session();
    for holder in holders.clone() {
        say(shop, leader, Session { panels, ..session(holder, 1) }, fill(item..item + 1));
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
pub fn fence_frame(packet: &Packet) -> Option<(ServerId, ServerId)> {
    let Packet::Peer { from, to, message: PeerMessage::Cell { message, .. } } = packet else {
        return None;
    };
    let (CellMessage::Move { messages, .. } | CellMessage::Detour { messages, .. }) = message
    else {
        return None;
    };
    messages.iter().any(|it| matches!(it, MoveMessage::Fence(_))).then_some((*from, *to))
}

#[test]
fn leaders_that_each_hear_a_few_holders_late_do_not_fence_them_all_between_them() {
    const EACH: u64 = 6;
    let mut shop = large_shop();
    for cell in 0..CELLS {
        let first = 1000 + EACH * u64::from(cell);
        grant(&mut shop, cell, first..first + EACH);
    }
    let writes = Vec::from_iter((0..CELLS).map(|cell| write_to(&mut shop, cell)));
    shop.run(Duration::from_millis(700));
    confirm_revocations(&mut shop);
    for write in writes {
        assert!(matches!(shop.end_write(write)[..], [Written::Applied { .. }]));
    }
    shop.run(seconds(2));
    let count = fenced(&shop).len();
    assert!(count <= 32, "{count} of {} holders were fenced", EACH * u64::from(CELLS));
}

#[test]
fn the_death_of_many_holders_costs_each_cell_a_few_frames_and_links() {
    let mut shop = with_dead_holders(32);
    let (item, frames) = (shop.native_of(CellId(5)), watch(&mut shop, fence_frame));
    let waited = time_to_write(&mut shop, item..item + 1);
    assert!(waited < Duration::from_millis(1200), "{waited:?}");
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

// Expected to fail: these holders are paused, or their machines are lost.
#[test]
#[should_panic(expected = "bug 420")]
fn many_dead_holders_delay_a_write_no_longer_than_one() {
    let mut shop = with_dead_holders(32);
    let item = shop.native_of(CellId(5));
    let waited = time_to_write(&mut shop, item..item + 1);
    assert!(waited < Duration::from_millis(500), "bug 420: {waited:?}");
}

#[test]
fn a_dead_panel_is_not_asked_again_and_again_by_every_cell() {
    let mut shop = with_dead_holders(32);
    (24..36).for_each(|server| shop.kill(server));
    write_to(&mut shop, 5);
    shop.run(seconds(5));
    let frames = watch(&mut shop, fence_frame);
    shop.run(seconds(4));
    let each_second = frames.take().len() / 4;
    assert!(each_second <= 40 * usize::from(CELLS), "{each_second} frames a second");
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
    let mut shop = with_dead_holders(1);
    (24..36).for_each(|server| shop.kill(server));
    write_to(&mut shop, 5);
    shop.run(seconds(5));
    let count = shop.notices.iter().filter_map(revoked).count();
    assert!(count <= 10, "it was sent {count} times");
}
