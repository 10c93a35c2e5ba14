//! A flush deletes every key that is older than its marks, and no other, whatever happens meanwhile.

mod frozen_cell;
mod whole_writes;

use bytes::Bytes;
use huddle_commands::Reply;
use huddle_wire::control::{Control, Notice};
use huddle_wire::flush::{FlushId, FlushReply, FlushRequest};
use huddle_wire::keyspace::Database;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::{CellId, KeyHash, RequestId};

use crate::commits::watches::watching;
use crate::commits::{is_settle, on_all, replies};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, hashed};

const CELLS: [CellId; 3] = [CellId(0), CellId(1), CellId(2)];

fn call(shop: &mut Shop, cell: CellId, control: Control) -> Notice {
    if shop.leader_of(cell).is_none() {
        shop.run(seconds(3));
    }
    let leader = shop.leader_of(cell).unwrap();
    shop.notices.clear();
    shop.tell(leader, control);
    shop.wait_until("it is answered", |cluster| !cluster.notices.is_empty());
    shop.notices.remove(0)
}

fn ask(shop: &mut Shop, cell: CellId, request: FlushRequest) -> FlushReply {
    match call(shop, cell, Control::Flush { id: RequestId(1), flush: FlushId(7), request }) {
        Notice::Flush { reply, .. } => reply,
        Notice::NotLeader { .. } => FlushReply::NotYet,
        other => panic!("{other:?}"),
    }
}

fn insist(shop: &mut Shop, cell: CellId, request: FlushRequest) -> FlushReply {
    (0..50).map(|_| ask(shop, cell, request.clone())).find(|it| *it != FlushReply::NotYet).unwrap()
}

fn holding(database: Option<Database>) -> FlushRequest {
    FlushRequest::Hold { database, decider: CELLS[0] }
}

fn marking(held_at: u64) -> FlushRequest {
    FlushRequest::Mark { held_at, others: CELLS[1..].to_vec() }
}

pub fn hold(shop: &mut Shop) -> [(CellId, u64); 3] {
    hold_for(shop, Some(Database::default()))
}

/// Asks all cells again and again, so that the deciding one keeps hearing from it.
fn hold_for(shop: &mut Shop, database: Option<Database>) -> [(CellId, u64); 3] {
    let held = |_| {
        let replies =
            CELLS.into_iter().filter_map(|cell| match ask(shop, cell, holding(database)) {
                FlushReply::Held { held_at, .. } => Some((cell, held_at)),
                FlushReply::NotYet => None,
                other => panic!("{other:?}"),
            });
        Vec::from_iter(replies).try_into().ok()
    };
    (0..50).find_map(held).unwrap()
}

pub fn mark(shop: &mut Shop, holds: &[(CellId, u64)]) {
    for &(cell, held_at) in holds {
        // It may have heard of the deciding cell's mark.
        let reply = insist(shop, cell, marking(held_at));
        assert!(matches!(reply, FlushReply::Marked | FlushReply::Swept), "{reply:?}");
    }
}

pub fn end(shop: &mut Shop, holds: &[(CellId, u64)]) {
    for &(cell, held_at) in holds {
        assert_eq!(insist(shop, cell, FlushRequest::End { held_at }), FlushReply::Swept);
    }
}

fn moves(shop: &mut Shop, key: &Bytes, source: CellId, target: CellId) -> bool {
    let control = Control::Move { id: RequestId(1), target, keys: vec![key.clone()] };
    matches!(call(shop, source, control), Notice::Moved { count: 1, .. })
}

fn count_left(shop: &mut Shop, keys: &[Bytes]) -> usize {
    keys.chunks(4000).flat_map(|it| shop.values(it)).filter(|it| it != "-").count()
}

/// The first cell has many counters at 5. They are in the order in which a flush comes to them.
fn crowded_shop() -> (Shop, Vec<Bytes>) {
    let mut shop = Shop::open(9, 9);
    let mut keys = shop.keys_of(0, 60_000);
    keys.sort_by_key(|key| KeyHash::of(key));
    keys.chunks(4000).for_each(|it| _ = shop.commit(on_all("set", it, &["5"])).unwrap());
    (shop, keys)
}

/// Bug 632. Its caller would report that nothing was deleted.
#[test]
fn a_cell_that_has_forgotten_a_mark_does_not_say_that_it_gave_the_flush_up() {
    let (mut shop, cell) = (Shop::open(3, 3), CELLS[0]);
    let ask = |shop: &mut Shop, flush, request| match call(
        shop,
        cell,
        Control::Flush { id: RequestId(1), flush: FlushId(flush), request },
    ) {
        Notice::Flush { reply, .. } => reply,
        other => panic!("{other:?}"),
    };
    let flush_all = |flush| {
        let reply = ask(&mut shop, flush, holding(None));
        let FlushReply::Held { held_at, .. } = reply else { panic!("{reply:?}") };
        let mark = FlushRequest::Mark { held_at, others: Vec::new() };
        ask(&mut shop, flush, mark.clone());
        assert_eq!(ask(&mut shop, flush, FlushRequest::End { held_at }), FlushReply::Swept);
        mark
    };
    let first_mark = Vec::from_iter((0..1100).map(flush_all)).remove(0);
    assert_eq!(ask(&mut shop, 0, first_mark), FlushReply::Forgotten);
}

/// Bug 361.
#[test]
fn a_write_after_the_mark_finds_its_key_absent_and_stays_through_an_election() {
    let (mut shop, mut keys) = crowded_shop();
    let (counter, mut elsewhere) = ([keys.pop().unwrap()], [keys[0].clone()]);
    Database::new(9).unwrap().qualify(&mut elsewhere[0]);
    let step = huddle_wire::step::Step {
        key: elsewhere[0].clone(),
        ..crate::commits::step("set", &keys[0], &["kept"])
    };
    shop.commit(huddle_wire::commit::Commit::of(vec![step])).unwrap();
    let mut holds = hold(&mut shop);
    holds.reverse();
    mark(&mut shop, &holds);
    assert_eq!(replies(shop.commit(on_all("incr", &counter, &[]))), [Reply::Integer(1)]);
    assert_eq!(shop.values(&keys[keys.len() - 1..]), ["5"], "the flush had already ended");
    let leader = shop.leader_of(CELLS[0]).unwrap();
    shop.kill(leader);
    shop.run(seconds(3));
    end(&mut shop, &holds);
    assert_eq!(count_left(&mut shop, &keys), 0);
    assert_eq!(shop.values(&[counter, elsewhere].concat()), ["1", "kept"]);
}

#[test]
fn a_marked_flush_outlasts_a_restart_of_every_server_without_its_caller() {
    let (mut shop, keys) = crowded_shop();
    let holds = hold(&mut shop);
    mark(&mut shop, &holds[..1]);
    (0..9).for_each(|server| shop.kill(server));
    (0..9).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.run(seconds(10));
    assert_eq!(count_left(&mut shop, &keys), 0);
}

#[test]
fn no_item_escapes_by_moving_and_none_is_deleted_twice() {
    let (mut shop, keys) = crowded_shop();
    let (spread, last) = (shop.spread_keys(), keys.last().unwrap());
    shop.commit(on_all("set", &spread, &["old"])).unwrap();
    assert!(moves(&mut shop, &keys[0], CELLS[0], CELLS[1]));
    let holds = hold(&mut shop);
    mark(&mut shop, &holds[1..2]);
    shop.commit(on_all("set", &spread[1..2], &["new"])).unwrap();
    moves(&mut shop, &spread[1], CELLS[1], CELLS[2]);
    moves(&mut shop, &spread[2], CELLS[2], CELLS[1]);
    mark(&mut shop, &[holds[2], holds[0]]);
    moves(&mut shop, last, CELLS[0], CELLS[1]);
    end(&mut shop, &holds);
    assert_eq!(shop.values(&spread), ["-", "new", "-"]);
    assert_eq!(count_left(&mut shop, &keys), 0);
}

#[test]
fn a_cell_does_not_hold_until_the_items_on_their_way_have_arrived() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.keys_of(0, 1);
    shop.commit(on_all("set", &keys, &["old"])).unwrap();
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer {
            message: PeerMessage::Cell { message: CellMessage::Move { messages, .. }, .. },
            ..
        } => messages.iter().any(|it| matches!(it, MoveMessage::Settle { .. })),
        _ => false,
    });
    let leader = shop.leader_of(CELLS[0]).unwrap();
    shop.tell(leader, Control::Move { id: RequestId(1), target: CELLS[1], keys: keys.clone() });
    shop.run(seconds(1));
    assert_eq!(ask(&mut shop, CELLS[1], holding(None)), FlushReply::NotYet);
    shop.loses = Box::new(|_| false);
    shop.notices.clear();
    shop.wait_until("it has moved", |cluster| !cluster.notices.is_empty());
    let holds = hold(&mut shop);
    mark(&mut shop, &holds);
    end(&mut shop, &holds);
    assert_eq!(count_left(&mut shop, &keys), 0);
}

#[test]
fn a_decided_write_that_was_only_prepared_at_the_mark_is_deleted() {
    let mut shop = Shop::open_with(9, 9, hashed());
    let keys = shop.spread_keys();
    shop.loses = Box::new(is_settle);
    shop.decide(on_all("incr", &keys, &[]));
    let holds = hold(&mut shop);
    mark(&mut shop, &holds);
    end(&mut shop, &holds);
    assert_eq!(count_left(&mut shop, &keys), 0);
}

#[test]
fn a_mark_that_comes_after_its_hold_has_ended_deletes_nothing() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["kept"])).unwrap();
    let holds = hold(&mut shop);
    let (cell, held_at) = holds[0];
    for request in [FlushRequest::Release, FlushRequest::End { held_at }, marking(held_at)] {
        assert_eq!(ask(&mut shop, cell, request), FlushReply::Lapsed);
    }
    shop.run(seconds(9));
    assert!(moves(&mut shop, &keys[1], CELLS[1], CELLS[2]));
    for (cell, held_at) in holds {
        assert_eq!(ask(&mut shop, cell, holding(None)), FlushReply::Lapsed);
        assert_eq!(ask(&mut shop, cell, marking(held_at)), FlushReply::Lapsed);
    }
    assert_eq!(count_left(&mut shop, &keys), 3);
}

#[test]
fn it_breaks_the_watch_of_a_key_that_was_there_meanwhile_and_no_other() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.keys_of(0, 3);
    shop.commit(on_all("set", &keys[..1], &["old"])).unwrap();
    let each = Vec::from_iter(keys.chunks(1).map(|key| watching(&mut shop, key)));
    shop.commit(on_all("set", &keys[1..2], &["new"])).unwrap();
    let holds = hold(&mut shop);
    mark(&mut shop, &holds);
    end(&mut shop, &holds);
    assert_eq!(
        Vec::from_iter(each.into_iter().map(|it| shop.commit(it).is_ok())),
        [false, false, true]
    );
}
