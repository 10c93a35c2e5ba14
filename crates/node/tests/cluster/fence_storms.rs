//! What fences cost a large cluster, in counts. The test plays some of the holders by hand.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_commands::changes::{Change, Written};
use huddle_wire::bundles::BundleCounts;
use huddle_wire::control::Control;
use huddle_wire::copies::GrantorSays;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::vouching::FenceMessage;
use huddle_wire::{CellId, RequestId, ServerId};

use crate::bundles::{bundle, counts};
use crate::harness::Packet;
use crate::holders::{fill, is_grant, say, session};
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
        cluster.told.iter().filter(|it| is_grant(it)).count() == holders.clone().count()
    });
    shop.told.clear();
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

/// Forty holders have a key, whose leader gets one in every `pace` of the messages for which it `queues`. Returns how many
/// holders a write has had fenced.
fn fences_behind_a_queue(queues: fn(&PeerMessage) -> bool, pace: Duration) -> u64 {
    let mut shop = large_shop();
    let (item, leader) = (shop.native_of(CellId(5)), shop.leader_of(CellId(5)).unwrap());
    (30..70).for_each(|holder| assert_eq!(bundle(&mut shop, item..item + 1, holder), 1));
    let queue = Rc::new(RefCell::new(VecDeque::new()));
    let (held, passes) = (Rc::clone(&queue), Rc::new(Cell::new(false)));
    let is_its_turn = Rc::clone(&passes);
    shop.loses = Box::new(move |packet| {
        let is_queued =
            matches!(packet, Packet::Peer { to, message, .. } if to.0 == leader && queues(message));
        let is_held = is_queued && !is_its_turn.take();
        held.borrow_mut().extend(is_held.then(|| packet.clone()));
        is_held
    });
    let write = write_to(&mut shop, 5);
    for _ in 0..400 / pace.as_millis() {
        shop.run(pace);
        let next = queue.borrow_mut().pop_front();
        passes.set(next.is_some());
        shop.network.extend(next);
    }
    shop.loses = Box::new(|_| false);
    shop.network.extend(queue.take());
    assert!(matches!(shop.end_write(write)[..], [Written::Applied { .. }]));
    shop.run(seconds(2));
    (30..70).map(|it| counts(&shop, it).fences).sum()
}

fn fences_behind_queues() -> [u64; 2] {
    let is_answer = |it: &_| matches!(it, PeerMessage::ToGrantor(_) | PeerMessage::Fence(_));
    [
        fences_behind_a_queue(|_| true, Duration::from_millis(400)),
        fences_behind_a_queue(is_answer, Duration::from_millis(40)),
    ]
}

#[test]
fn a_leader_behind_a_queue_does_not_take_its_holders_cells_for_dead() {
    let fences = fences_behind_queues();
    assert!(fences.iter().all(|&it| it <= 16), "{fences:?}");
}

#[test]
fn a_leader_that_trusts_silence_behind_a_queue_is_caught() {
    planted::plant(Some(Bug::TrustSilenceBehindQueue));
    let fences = fences_behind_queues();
    assert!(fences.iter().all(|&it| it > 16), "{fences:?}");
}

/// The holder whom an owner tells that its session has ended.
fn fenced_server(packet: &Packet) -> Option<u32> {
    let Packet::Peer { to, message: PeerMessage::ToHolder(it), .. } = packet else { return None };
    matches!(it.body, GrantorSays::Ended(_)).then_some(to.0)
}

#[test]
fn the_death_of_many_holders_costs_each_cell_a_few_frames_and_links() {
    let mut shop = large_shop();
    let (item, other) = (shop.native_of(CellId(5)), shop.native_of(CellId(9)));
    let holders = holders_in_twenty_cells(&mut shop, item);
    holders.iter().for_each(|&holder| assert_eq!(bundle(&mut shop, other..other + 1, holder), 1));
    holders.iter().for_each(|&holder| shop.kill(holder));
    let seen = watch(&mut shop, |it| Some((fence_frame(it), fenced_server(it))));
    let waited = time_to_write(&mut shop, item..item + 1);
    assert!(waited < Duration::from_millis(500), "{waited:?}");
    shop.run(seconds(1));
    assert!(time_to_write(&mut shop, other..other + 1) < Duration::from_millis(50));
    shop.run(seconds(2));
    let (frames, fenced): (Vec<_>, Vec<_>) = seen.take().into_iter().unzip();
    assert_eq!(BTreeSet::from_iter(fenced.into_iter().flatten()), BTreeSet::from_iter(holders));
    let (frames, cells) = (Vec::from_iter(frames.into_iter().flatten()), usize::from(CELLS));
    let (count, links) = (frames.len(), BTreeSet::from_iter(frames).len());
    assert!(count <= 16 * cells && links <= 5 * cells, "{count} frames on {links} links");
}

/// A follower of each gets a copy of the item.
fn holders_in_twenty_cells(shop: &mut Shop, item: u32) -> Vec<u32> {
    let follower = |cell: u16| {
        let leader = shop.leader_of(CellId(cell)).unwrap();
        leader / 3 * 3 + (leader + 1) % 3
    };
    let holders = Vec::from_iter((10..30).map(follower));
    holders.iter().for_each(|&holder| assert_eq!(bundle(shop, item..item + 1, holder), 1));
    holders
}

/// Twenty holders of an item are killed. Returns how long its write waits.
fn wait_beside_killed_servers(then: fn(&mut Shop, u32, u32)) -> Duration {
    let mut shop = large_shop();
    let (item, leader) = (shop.native_of(CellId(5)), shop.leader_of(CellId(5)).unwrap());
    for holder in holders_in_twenty_cells(&mut shop, item) {
        shop.kill(holder);
        then(&mut shop, leader, holder);
    }
    time_to_write(&mut shop, item..item + 1)
}

#[test]
fn many_holders_whose_ports_are_closed_delay_a_write_no_longer_than_one() {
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
fn nor_do_the_holders_of_many_dead_cells() {
    let mut shop = large_shop();
    let (item, holders) = (shop.native_of(CellId(5)), 30..51);
    holders.clone().for_each(|holder| assert_eq!(bundle(&mut shop, item..item + 1, holder), 1));
    holders.for_each(|holder| shop.servers[holder as usize].node = None);
    let waited = time_to_write(&mut shop, item..item + 1);
    assert!(waited < Duration::from_millis(500), "{waited:?}");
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
