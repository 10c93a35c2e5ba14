//! What the fault simulation's few small keys can't reach: large values, crowded slots, keys that
//! share a hash, a key that is never left alone, and overload.

use std::time::Duration;

use bytes::Bytes;
use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Want};
use huddle_wire::codec::Message;
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::Order;
use huddle_wire::limits::KEY_BYTES_MAX;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::{CellId, KeyHash, RequestId, Settings};

use crate::USUAL_FRAME_BYTES_MAX;
use crate::harness::Packet;
use crate::moves::{SETTLE, carries};
use crate::recovery::order;
use crate::shop::{ITEMS, Shop, hashed, key};

const LARGE_BYTES: usize = 1 << 20;

/// Keys of the greatest length that all have one hash. Where half of a word equals the hash's
/// public secret, the other half is merely added to a sum, so two such words can cancel out.
pub fn twin(number: u32) -> Bytes {
    let mut key = vec![b'k'; KEY_BYTES_MAX];
    key[..8].copy_from_slice(&[[0xb8, 0xfe, 0x6c, 0x39], number.to_le_bytes()].concat());
    key[64..72].copy_from_slice(&[[0x7c, 0x01, 0x81, 0x2c], (!number).to_le_bytes()].concat());
    key.into()
}

pub fn write_twins(shop: &mut Shop, count: u32) -> (CellId, CellId) {
    assert_eq!(KeyHash::of(&twin(0)), KeyHash::of(&twin(1)));
    for numbers in Vec::from_iter(0..count).chunks(500) {
        shop.change(numbers.iter().map(|&at| Change::set(twin(at), at.to_string())).collect());
    }
    let home = shop.map().home(KeyHash::of(&twin(0)));
    (home, CellId(1 - home.0))
}

pub fn read_twins(shop: &mut Shop, numbers: impl Iterator<Item = u32> + Clone) {
    let found = shop.query_keys(numbers.clone().map(twin).collect(), Want::Values).found;
    assert!(numbers.zip(found).all(|(at, found)| found == Found::Value(at.to_string().into())));
}

/// The size of the move that a packet carries.
pub fn move_bytes(packet: &Packet) -> usize {
    match packet {
        Packet::Peer {
            message: message @ PeerMessage::Cell { message: CellMessage::Move { .. }, .. },
            ..
        } => message.to_bytes().len(),
        _ => 0,
    }
}

#[test]
fn keys_with_one_hash_are_moved_and_deleted_apart() {
    let mut shop = Shop::open(6, 6);
    let (home, other) = write_twins(&mut shop, 6);
    let leader = shop.leader_of(home).unwrap();
    let keys = (0..3).map(twin).collect();
    shop.tell(leader, Control::Move { id: RequestId(1), target: other, keys });
    shop.wait_until("they have moved", |cluster| !cluster.notices.is_empty());
    assert!(matches!(shop.notices.remove(0), Notice::Moved { count: 3, .. }));
    read_twins(&mut shop, 0..6);

    shop.change(vec![Change::delete(twin(0)), Change::delete(twin(5))]);
    shop.settle();
    read_twins(&mut shop, 1..5);
    let found = shop.query_keys(vec![twin(0), twin(5)], Want::Values).found;
    assert_eq!(found, [Found::Absent(home), Found::Absent(home)]);
}

#[test]
fn pages_of_hints_end_though_thousands_of_keys_share_a_hash() {
    let mut shop = Shop::open(6, 6);
    let (home, other) = write_twins(&mut shop, 4200);
    for first in [0, 2100] {
        let (leader, keys) = (shop.leader_of(home).unwrap(), (first..first + 2100).map(twin));
        shop.tell(leader, Control::Move { id: RequestId(1), target: other, keys: keys.collect() });
        shop.wait_until("they have moved", |cluster| !cluster.notices.is_empty());
        assert!(matches!(shop.notices.remove(0), Notice::Moved { count: 2100, .. }));
    }
    let leader = shop.leader_of(other).unwrap();
    shop.tell(leader, Control::GetHints { from: KeyHash::of(&twin(0)) });
    shop.run(Duration::from_millis(5));
    assert!(matches!(shop.notices[..], [Notice::Hints { next: None, .. }]));
}

#[test]
fn large_directories_that_arrive_together_are_logged_in_entries_that_fit_in_a_frame() {
    let mut shop = Shop::open(15, 15);
    let (target, sources, map) = (CellId(0), [1, 2, 3, 4].map(CellId), shop.map());
    let variant = |number, letters: u16| {
        Bytes::from([&twin(number)[..KEY_BYTES_MAX - 2], &letters.to_le_bytes()].concat())
    };
    for source in sources {
        // The first slot of a cell is in its first handover.
        let (slots, _) = map.homes.runs().find(|&(_, home)| home == source).unwrap();
        let is_early = |&letters: &u16| {
            let slot = KeyHash::of(&variant(0, letters)).slot();
            slots.contains(slot) && slot.0 < slots.first.0 + 100
        };
        let letters = (0..).find(is_early).unwrap();
        for numbers in Vec::from_iter(0..12_000).chunks(1000) {
            shop.change(numbers.iter().map(|&at| Change::set(variant(at, letters), "")).collect());
        }
    }
    shop.loses = Box::new(|packet| carries(packet, SETTLE));
    order(&mut shop, Order::PauseMoves(true)).unwrap();
    sources.into_iter().for_each(|cell| _ = order(&mut shop, Order::DrainCell(cell)).unwrap());
    order(&mut shop, Order::PauseMoves(false)).unwrap();
    shop.run(Duration::from_secs(10));

    // A new leader asks all four for their decisions at once.
    shop.loses = Box::new(|packet| {
        let Packet::Peer { message, .. } = packet else { return false };
        assert!(
            message.to_bytes().len() <= USUAL_FRAME_BYTES_MAX,
            "no link can carry this message"
        );
        false
    });
    let leader = shop.leader_of(target).unwrap();
    shop.kill(leader);
    shop.start(leader);
    shop.run(Duration::from_secs(3));
    shop.read(ITEMS);
}

#[test]
fn a_cell_of_large_values_is_drained_a_few_at_a_time() {
    let mut shop = Shop::open(6, 6);
    let (value, map) = (Bytes::from(vec![7; LARGE_BYTES]), shop.map());
    let keys = (1000..).map(key).filter(|key| map.home(KeyHash::of(key)) == CellId(1));
    let keys: Vec<_> = keys.take(40).collect();
    keys.iter().for_each(|key| shop.change(vec![Change::set(key.clone(), value.clone())]));

    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), Order::DrainCell(CellId(1)));
    shop.wait_until("the cell is gone", |cluster| {
        let bytes: usize = cluster.network.iter().map(move_bytes).sum();
        assert!(
            bytes <= USUAL_FRAME_BYTES_MAX,
            "{bytes} bytes at once are more than a link queues"
        );
        cluster.map().live_cells().count() == 1
    });
    let found = shop.query_keys(keys.clone(), Want::Presence).found;
    assert_eq!(found, vec![Found::Present(CellId(0)); 40]);
    let found = shop.query_keys(keys, Want::Values).found;
    assert!(found.iter().all(|found| *found == Found::Value(value.clone())));
}

#[test]
fn moves_go_on_though_each_takes_longer_at_the_inbound_rate_than_a_source_waits() {
    let mut shop =
        Shop::open_with(6, 6, Settings { inbound_bytes_per_second: 100_000, ..hashed() });
    let (value, map) = (Bytes::from(vec![7; LARGE_BYTES]), shop.map());
    let items = (1000..).filter(|&item| map.home(KeyHash::of(&key(item))) == CellId(1));
    for item in items.take(4) {
        shop.change(vec![Change::set(key(item), value.clone())]);
        let moved = (0..20).any(|_| shop.gather(item..item + 1, CellId(0)) == 1);
        assert!(moved, "item {item} never got a turn");
    }
}

#[test]
fn a_key_that_is_written_without_a_break_does_not_hold_up_a_drain() {
    let mut shop = Shop::open(6, 6);
    let hot = shop.native_of(CellId(1));
    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), Order::DrainCell(CellId(1)));
    let mut writes = Vec::new();
    shop.wait_until("the cell is gone", |cluster| {
        writes.push(cluster.begin_write(vec![Change::set(key(hot), "write 1")]));
        cluster.map().live_cells().count() == 1
    });
    for ticket in writes {
        assert_eq!(shop.end_write(ticket), [Written::Applied { existed: true }]);
    }
    shop.read(ITEMS);
}

#[test]
fn writes_that_an_overloaded_cell_turns_away_are_applied_once() {
    let mut shop = Shop::open(3, 3);
    let value = Bytes::from(vec![7; LARGE_BYTES / 2]);
    let create = |item| Change::set(key(item), value.clone());
    let tickets = Vec::from_iter((1000..1060).map(|item| shop.begin_write(vec![create(item)])));
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.node(leader).set_backed_up_routers((0..1000).map(huddle_wire::ConnectionId).collect());
    shop.run(crate::seconds(1) / 5);
    shop.node(leader).set_backed_up_routers(Vec::new());
    for ticket in tickets {
        let written = shop.end_write(ticket);
        assert_eq!(written, [Written::Applied { existed: false }]);
    }
    assert!(shop.router().counters().retries > 0);
}

#[test]
fn an_offer_stays_small_though_its_items_grow_before_it_is_repeated() {
    let mut shop = Shop::open(6, 6);
    let (value, map) = (Bytes::from(vec![7; LARGE_BYTES]), shop.map());
    let keys = ITEMS.map(key).filter(|key| map.home(KeyHash::of(key)) == CellId(1));
    let keys: Vec<_> = keys.take(20).collect();
    shop.loses = Box::new(|packet| move_bytes(packet) > 0);
    let order = Control::Move { id: RequestId(1), target: CellId(0), keys: keys.clone() };
    let leader = shop.leader_of(CellId(1)).unwrap();
    shop.tell(leader, order);
    shop.wait_until("it is offered", |cluster| cluster.network.iter().any(|it| move_bytes(it) > 0));
    keys.iter().for_each(|key| shop.change(vec![Change::set(key.clone(), value.clone())]));

    shop.loses = Box::new(|packet| {
        assert!(move_bytes(packet) < 2 * LARGE_BYTES, "{} bytes", move_bytes(packet));
        false
    });
    shop.wait_until("the order is answered", |cluster| !cluster.notices.is_empty());
    assert!(matches!(shop.notices[..], [Notice::Moved { count: 1, .. }]));
    let found = shop.query_keys(keys, Want::Values).found;
    assert!(found.iter().all(|found| *found == Found::Value(value.clone())));
}
