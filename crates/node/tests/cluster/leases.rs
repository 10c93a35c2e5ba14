//! Reads that rest on a lease or a witness, while the servers behind them are cut off or replaced.

use std::time::Duration;

use bytes::Bytes;
use huddle_router::{Options, Reads};
use huddle_wire::ask::Ask;
use huddle_wire::control::Control;
use huddle_wire::copies::{GrantorSays, HolderSays, Place};
use huddle_wire::data::{Answer, Read, ReadMode, Refusal, Reply, ReplyBody, Request, RequestBody};
use huddle_wire::peer::{CellMessage, Output, PeerMessage};
use huddle_wire::replica::{Body, ReplicaMessage};
use huddle_wire::{CellId, KeyHash, RequestId};

use crate::harness::{Cluster, Packet};
use crate::holders::{fill, is_grant, revoked, say, session};
use crate::moves::{SETTLE, carries};
use crate::recovery::lose;
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};

const CELL: CellId = CellId(1);
/// A holder, which the tests play by hand.
const READER: u64 = 77;
/// Longer than any write takes here, and far shorter than a lease.
const MOMENT: Duration = Duration::from_millis(100);

/// Asks a server for one item. None if it doesn't answer at once.
fn ask(shop: &mut Shop, server: u32, item: u32, mode: ReadMode) -> Option<Reply> {
    let read = Read {
        repeat: None,
        borrow: None,
        as_of: None,
        mode,
        wants_values: true,
        keys: vec![key(item)].into(),
        proofs: Vec::new(),
        reply_bytes_max: u32::MAX,
        asks: Default::default(),
        summary: None,
    };
    let request = Request {
        id: RequestId(1),
        cell: CELL,
        history: 0,
        sent: Default::default(),
        rank: Default::default(),
        body: RequestBody::Read(read),
    };
    let (now, node) = (shop.now, shop.node(server));
    node.handle_request(now, Cluster::operator(server), request);
    node.poll_output().map(|output| match output {
        Output::Reply(_, reply) => reply,
        other => panic!("a read caused {other:?}"),
    })
}

fn ask_and_wait(shop: &mut Shop, server: u32, item: u32) -> Reply {
    ask_in_mode_and_wait(shop, server, item, ReadMode::Witnessed)
}

fn ask_in_mode_and_wait(shop: &mut Shop, server: u32, item: u32, mode: ReadMode) -> Reply {
    let find = |shop: &Cluster| {
        shop.network.iter().find_map(|packet| match packet {
            Packet::Reply(to, reply) if *to == Cluster::operator(server) => Some(reply.clone()),
            _ => None,
        })
    };
    ask(shop, server, item, mode).unwrap_or_else(|| {
        shop.step();
        shop.wait_until("it answers", |cluster| find(cluster).is_some());
        find(shop).unwrap()
    })
}

/// Asks so many times, and gives the replies that wait for no more than a check.
fn prompt_replies(shop: &mut Shop, server: u32, item: u32, times: usize) -> Vec<Reply> {
    let mut replies =
        Vec::from_iter((0..times).filter_map(|_| ask(shop, server, item, ReadMode::Witnessed)));
    for _ in 0..6 {
        shop.step();
        replies.extend(shop.network.iter().filter_map(|packet| match packet {
            Packet::Reply(to, reply) if *to == Cluster::operator(server) => Some(reply.clone()),
            _ => None,
        }));
    }
    replies
}

fn value(reply: Option<Reply>) -> Bytes {
    match reply.map(|reply| reply.body) {
        Some(ReplyBody::Read { answers, framed, .. }) => {
            answers[0].value(&framed).unwrap_or_else(|| panic!("the answer was {:?}", answers[0]))
        }
        other => panic!("the reply was {other:?}"),
    }
}

/// Takes a copy of one of the cell's items. Returns the leader and the item.
fn take_copy(shop: &mut Shop) -> (u32, u32) {
    take_copy_in(shop, 1)
}

fn take_copy_in(shop: &mut Shop, number: u32) -> (u32, u32) {
    let (leader, item) = (shop.leader_of(CELL).unwrap(), shop.native_of(CELL));
    say(shop, leader, session(READER, number), fill(item..item + 1));
    shop.wait_until("the copy has come", |it| it.told.pop().as_ref().is_some_and(is_grant));
    (leader, item)
}

fn begin_write(shop: &mut Shop, item: u32) -> huddle_router::Ticket {
    shop.begin_write(vec![huddle_commands::changes::Change::set(key(item), "new")])
}

fn take_revocation(shop: &mut Shop) -> Place {
    shop.wait_until("the copy is revoked", |it| it.told.iter().any(|it| revoked(it).is_some()));
    shop.told.drain(..).find(|it| revoked(it).is_some()).unwrap().place
}

fn isolate(shop: &mut Shop, server: u32) {
    shop.loses = Box::new(move |packet| {
        matches!(packet, Packet::Peer { from, to, .. }
            if from.0 == server || to.0 == server)
    });
}

#[test]
fn a_write_is_unseen_until_the_copy_is_given_up() {
    let mut shop = Shop::open(6, 6);
    let (leader, item) = take_copy(&mut shop);
    let write = begin_write(&mut shop, item);
    let place = take_revocation(&mut shop);
    shop.run(MOMENT);
    assert!(!shop.finished.contains_key(&write));
    assert_eq!(value(ask(&mut shop, leader, item, ReadMode::Witnessed)), "write 1");

    // Confirming an earlier revocation isn't enough.
    let earlier = Place { position: place.position - 1, ..place };
    say(&mut shop, leader, session(READER, 1), HolderSays::Dropped(earlier, Vec::new()));
    shop.run(MOMENT / 2);
    assert!(!shop.finished.contains_key(&write));

    say(&mut shop, leader, session(READER, 1), HolderSays::Dropped(place, Vec::new()));
    shop.run(MOMENT);
    assert!(shop.finished.contains_key(&write));
    assert_eq!(value(ask(&mut shop, leader, item, ReadMode::Witnessed)), "new");
}

#[test]
fn a_holder_that_never_answers_delays_one_write_by_under_half_a_second() {
    let mut shop = Shop::open(6, 6);
    let (_, item) = take_copy(&mut shop);
    let began = shop.now;
    shop.write(item..item + 1);
    assert!((175..250).contains(&(shop.now - began).as_millis()));

    let began = shop.now;
    shop.write(item..item + 1);
    assert!(shop.now - began < MOMENT);
}

/// Another item of the cell than the one that [`take_copy`] takes.
fn neighbour_of(shop: &Shop, item: u32) -> u32 {
    ITEMS
        .into_iter()
        .find(|&it| it != item && shop.map().home(KeyHash::of(&key(it))) == CELL)
        .unwrap()
}

#[test]
fn a_silent_holder_delays_no_write_to_another_item() {
    let mut shop = Shop::open(6, 6);
    let (_, item) = take_copy(&mut shop);
    let (held, other) = (begin_write(&mut shop, item), neighbour_of(&shop, item));
    take_revocation(&mut shop);
    let began = shop.now;
    shop.write(other..other + 1);
    assert!(shop.now - began < MOMENT);
    assert!(!shop.finished.contains_key(&held));
}

#[test]
fn a_silent_holder_of_an_item_that_is_to_move_delays_no_write_to_another_item() {
    let mut shop = Shop::open(6, 6);
    let (leader, item) = take_copy(&mut shop);
    let order = Control::Move { id: RequestId(1), target: CellId(0), keys: vec![key(item)] };
    shop.tell(leader, order);
    take_revocation(&mut shop);
    let (began, other) = (shop.now, neighbour_of(&shop, item));
    shop.write(other..other + 1);
    assert!(shop.now - began < MOMENT);
    assert_eq!(shop.status_of(CELL).moved, 0);
}

#[test]
fn a_holder_that_is_often_late_gets_no_copy_for_a_while() {
    let mut shop = Shop::open(6, 6);
    let leader = shop.leader_of(CELL).unwrap();
    for number in 1..=3 {
        let (_, item) = take_copy_in(&mut shop, number);
        shop.write(item..item + 1);
        shop.run(seconds(1));
        shop.told.clear();
    }
    let item = shop.native_of(CELL);
    say(&mut shop, leader, session(READER, 4), fill(item..item + 1));
    shop.run(seconds(30));
    assert_eq!(shop.told, []);
    take_copy_in(&mut shop, 4);
}

#[test]
fn an_item_is_not_released_while_a_copy_of_it_is_out() {
    let mut shop = Shop::open(6, 6);
    let (leader, item) = take_copy(&mut shop);
    let order = Control::Move { id: RequestId(1), target: CellId(0), keys: vec![key(item)] };
    shop.tell(leader, order);
    let place = take_revocation(&mut shop);
    shop.run(MOMENT);
    assert_eq!(shop.status_of(CELL).moved, 0);

    say(&mut shop, leader, session(READER, 1), HolderSays::Dropped(place, Vec::new()));
    shop.run(MOMENT);
    assert_eq!(shop.status_of(CELL).moved, 1);
}

#[test]
fn no_copy_outlives_a_staged_item_whose_source_is_written_off() {
    let mut shop = Shop::open(9, 9);
    let (source, leader) = (CellId(2), shop.leader_of(CELL).unwrap());
    let (item, source_leader) = (shop.native_of(CellId(0)), shop.leader_of(source).unwrap());
    shop.gather(item..item + 1, source);
    shop.settle();
    shop.loses = Box::new(|packet| carries(packet, SETTLE));
    let keys = vec![key(item)];
    shop.tell(source_leader, Control::Move { id: RequestId(1), target: CELL, keys });
    shop.wait_until("it is released", |it| it.network.iter().any(|it| carries(it, SETTLE)));
    lose(&mut shop, source);

    say(&mut shop, leader, session(READER, 1), fill(item..item + 1));
    shop.run(MOMENT);
    assert!(shop.status_of(CELL).staged_bytes > 0, "set-up: it is still staged");
    assert!(
        shop.told.iter().any(|it| matches!(it.body, GrantorSays::Grant(..))),
        "set-up: it was answered"
    );

    shop.run(110 * MOMENT);
    assert!(!shop.told.iter().any(is_grant), "the holder may answer with the old value");
    crate::tool::recover(&mut shop, &[], &[source.0]);
    crate::tool::wait_until_mended(&mut shop);
    let write = begin_write(&mut shop, item);
    shop.run(20 * MOMENT);
    let written = shop.end_write(write);
    assert_eq!(written, [huddle_commands::changes::Written::Applied { existed: false }]);
}

/// Returns a follower, and an item whose last write it holds but is never told to apply.
fn with_unapplied_write() -> (Shop, u32, u32) {
    let mut shop = Shop::open(6, 6);
    let (leader, item) = (shop.leader_of(CELL).unwrap(), shop.native_of(CELL));
    let follower = (3..6).find(|&server| server != leader).unwrap();
    shop.loses = Box::new(move |packet| match packet {
        Packet::Peer { to, message: PeerMessage::Cell { message, .. }, .. } => {
            to.0 == follower
                && matches!(message, CellMessage::Replica(ReplicaMessage::Linked { body, .. })
                    if matches!(body, Body::Applied(..) | Body::Ping(_)))
        }
        _ => false,
    });
    shop.write(item..item + 1);
    (shop, follower, item)
}

#[test]
fn a_follower_sends_only_so_many_readers_to_the_leader_and_lets_the_others_wait() {
    let (mut shop, follower, item) = with_unapplied_write();
    ask_and_wait(&mut shop, follower, item);
    assert!((40..60).contains(&prompt_replies(&mut shop, follower, item, 200).len()));
}

#[test]
fn readers_of_an_unapplied_write_leave_room_for_other_reads_once_the_leader_is_dead() {
    let (mut shop, follower, item) = with_unapplied_write();
    let leader = shop.leader_of(CELL).unwrap();
    shop.kill(leader);
    let end = shop.now + Duration::from_millis(600);
    while shop.now < end {
        (0..20).for_each(|_| drop(ask(&mut shop, follower, item, ReadMode::Witnessed)));
        let other = ask(&mut shop, follower, item + 1, ReadMode::Witnessed).map(|reply| reply.body);
        assert!(matches!(other, None | Some(ReplyBody::Read { .. })), "{other:?}");
        shop.step();
    }
}

#[test]
fn a_follower_never_answers_past_a_write_that_it_has_not_applied() {
    let (mut shop, follower, item) = with_unapplied_write();
    let reply = ask_and_wait(&mut shop, follower, item);
    assert!(
        matches!(reply.body, ReplyBody::Read { answers, .. } if answers == [Answer::AskLeader])
    );
    let reply = prompt_replies(&mut shop, follower, item, 1).pop().expect("only the first waits");
    assert!(
        matches!(reply.body, ReplyBody::Read { answers, .. } if answers == [Answer::AskLeader])
    );
    (0..10).for_each(|_| assert!(shop.read(item..item + 1) <= 2));
}

#[test]
fn a_follower_waits_for_a_write_in_progress_and_sends_nobody_to_the_leader() {
    let mut shop = Shop::open(6, 6);
    let (leader, item) = (shop.leader_of(CELL).unwrap(), shop.native_of(CELL));
    let follower = (3..6).find(|&server| server != leader).unwrap();
    let mut values = Vec::new();
    begin_write(&mut shop, item);
    for _ in 0..20 {
        shop.step();
        values.push(value(Some(ask_and_wait(&mut shop, follower, item))));
    }
    values.dedup();
    assert_eq!(values, ["write 1", "new"]);
}

#[test]
fn reads_go_on_while_a_dead_leader_is_replaced() {
    let mut shop = Shop::open(6, 6);
    shop.read(ITEMS);
    let leader = shop.leader_of(CELL).unwrap();
    shop.run(MOMENT);
    shop.kill(leader);
    let end = shop.now + seconds(2);
    while shop.now < end {
        let began = shop.now;
        shop.read(ITEMS);
        assert!(shop.now - began < Duration::from_millis(20), "{:?}", shop.now - began);
    }
}

#[test]
fn a_router_that_reads_at_leaders_passes_over_one_that_has_been_deposed() {
    let mut shop = Shop::open(6, 6);
    let (old, item) = (shop.leader_of(CELL).unwrap(), shop.native_of(CELL));
    isolate(&mut shop, old);
    shop.run(seconds(2));
    shop.write(item..item + 1);
    shop.restart_router(Options { reads: Reads::Leader, ..Options::default() });
    shop.read(ITEMS);
}

#[test]
fn a_read_with_more_asks_than_a_router_may_send_is_refused() {
    let mut shop = Shop::open(6, 6);
    let (leader, item) = (shop.leader_of(CELL).unwrap(), shop.native_of(CELL));
    let read = Read {
        repeat: None,
        borrow: None,
        as_of: None,
        mode: ReadMode::Witnessed,
        wants_values: true,
        keys: vec![key(item)].into(),
        reply_bytes_max: u32::MAX,
        proofs: Vec::new(),
        asks: [&vec![Ask::String; 1 << 20][..]].into_iter().collect(),
        summary: None,
    };
    let request = Request {
        id: RequestId(1),
        cell: CELL,
        history: 0,
        sent: Default::default(),
        rank: Default::default(),
        body: RequestBody::Read(read),
    };
    let (now, node) = (shop.now, shop.node(leader));
    node.handle_request(now, Cluster::operator(leader), request);
    let Some(Output::Reply(_, reply)) = node.poll_output() else { panic!("it didn't reply") };
    assert!(reply.body == ReplyBody::Refused(Refusal::Invalid));
}
