//! Every cell moves large values at one, and the test counts those that reach it.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use huddle_commands::changes::Change;
use huddle_router::{Found, Options, Reads, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::moves::{MoveMessage, Payload};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::{CellId, RequestId, Settings};

use crate::harness::Packet;
use crate::shop::{ITEMS, Shop, hashed, key};

const TARGET: CellId = CellId(0);
const SOURCES: [CellId; 3] = [CellId(1), CellId(2), CellId(3)];
const LARGE: Range<u32> = 1000..1200;
static VALUE: [u8; 2048] = [7; 2048];

fn open(settings: Settings) -> Shop {
    let mut shop = Shop::open_with(12, 12, settings);
    shop.change(LARGE.map(|item| Change::set(key(item), Bytes::from_static(&VALUE))).collect());
    shop
}

/// The steps of moves that a packet brings from the leader that took them.
fn steps(packet: &Packet) -> &[MoveMessage] {
    let Packet::Peer { from, message: PeerMessage::Cell { message, .. }, .. } = packet else {
        return &[];
    };
    let CellMessage::Move { sender, messages, .. } = message else { return &[] };
    if sender == from { messages } else { &[] }
}

/// Counts the items that are offered from now on, and the asks.
fn count_sent(shop: &mut Shop) -> Rc<Cell<(usize, usize)>> {
    let counts = Rc::<Cell<(usize, usize)>>::default();
    let shared = counts.clone();
    shop.loses = Box::new(move |packet| {
        for step in steps(packet) {
            shared.update(|(offered, asks)| match step {
                MoveMessage::Offer { payload: Payload::Items(offered_items), .. } => {
                    (offered + offered_items.len(), asks)
                }
                MoveMessage::Ask { .. } => (offered, asks + 1),
                _ => (offered, asks),
            });
        }
        false
    });
    counts
}

fn order_all(shop: &mut Shop) {
    for source in SOURCES {
        let (leader, keys) = (shop.leader_of(source).unwrap(), LARGE.map(key).collect());
        shop.tell(leader, Control::Move { id: RequestId(1), target: TARGET, keys });
    }
}

/// Orders every large item to the target at once, and returns how many moved.
fn move_all_at_once(shop: &mut Shop) -> usize {
    order_all(shop);
    shop.wait_until("all are answered", |cluster| cluster.notices.len() == SOURCES.len());
    let moved = shop.notices.drain(..).map(|notice| match notice {
        Notice::Moved { count, .. } => count as usize,
        other => panic!("an order got {other:?}"),
    });
    moved.sum()
}

fn check_values(shop: &mut Shop) {
    let found = shop.query(LARGE, Want::Values).found;
    assert!(found.iter().all(|found| *found == Found::Value(Bytes::from_static(&VALUE))));
}

#[test]
fn a_slow_target_is_sent_each_value_once() {
    let mut shop = open(Settings { inbound_bytes_per_second: 200_000, ..hashed() });
    let (sent, began) = (count_sent(&mut shop), shop.now);
    let moved = move_all_at_once(&mut shop);
    assert!(shop.now - began > crate::seconds(1), "the inbound rate holds");
    assert!(shop.locate(LARGE).iter().all(|&cell| cell == TARGET));
    assert_eq!(sent.get().0, moved);
    check_values(&mut shop);
}

#[test]
fn a_target_that_serves_many_reads_takes_items_in_at_a_quarter_of_its_rate() {
    let moved_in_a_second = |is_read: bool| {
        let mut shop = open(Settings { inbound_bytes_per_second: 200_000, ..hashed() });
        shop.restart_router(Options { reads: Reads::Leader, ..Options::default() });
        let pass_a_second = |shop: &mut Shop| {
            let end = shop.now + crate::seconds(1);
            while shop.now < end {
                if is_read { _ = shop.read(ITEMS) } else { shop.step() }
            }
        };
        pass_a_second(&mut shop);
        let items_before = shop.status_of(TARGET).items;
        order_all(&mut shop);
        pass_a_second(&mut shop);
        shop.status_of(TARGET).items - items_before
    };
    let (idle, serving) = (moved_in_a_second(false), moved_in_a_second(true));
    assert!((idle / 8..=idle / 2).contains(&serving), "{serving} items, against {idle} when idle");
}

#[test]
fn a_full_target_is_sent_no_values() {
    let settings =
        Settings { capacity_bytes: 200_000, inbound_bytes_per_second: 50_000, ..hashed() };
    let mut shop = open(settings);
    while move_all_at_once(&mut shop) > 0 {}
    let sent = count_sent(&mut shop);
    assert_eq!(move_all_at_once(&mut shop), 0);
    assert!(matches!(sent.get(), (0, 1..)), "{:?} offered and asked", sent.get());
    shop.settle();
    check_values(&mut shop);
}

#[test]
fn a_small_move_does_not_ask() {
    let mut shop = open(hashed());
    let sent = count_sent(&mut shop);
    let moved = shop.gather(LARGE.start..LARGE.start + 6, TARGET);
    assert!(moved > 0);
    assert_eq!(sent.get(), (moved as usize, 0));
}

#[test]
fn a_storm_ends_though_asks_or_invitations_are_lost_and_every_leader_dies() {
    let lost: [fn(&Packet) -> bool; 2] = [
        |packet| steps(packet).iter().any(|step| matches!(step, MoveMessage::Ask { .. })),
        |packet| steps(packet).iter().any(|step| matches!(step, MoveMessage::Invite { .. })),
    ];
    for is_lost in lost {
        let mut shop = open(hashed());
        shop.loses = Box::new(is_lost);
        order_all(&mut shop);
        shop.wait_until("one is lost", |cluster| cluster.network.iter().any(is_lost));
        shop.run(crate::seconds(1));
        for cell in SOURCES.into_iter().chain([TARGET]) {
            let leader = shop.leader_of(cell).unwrap();
            shop.kill(leader);
            shop.start(leader);
        }
        shop.loses = Box::new(|_| false);
        shop.wait_until_ready();
        shop.settle();
        check_values(&mut shop);
        // Offers end with their leader. What they didn't move, one more order moves.
        let left = shop.locate(LARGE).iter().filter(|&&cell| cell != TARGET).count();
        assert_eq!(move_all_at_once(&mut shop), left);
        shop.settle();
        assert!(shop.locate(LARGE).iter().all(|&cell| cell == TARGET));
        check_values(&mut shop);
    }
}
