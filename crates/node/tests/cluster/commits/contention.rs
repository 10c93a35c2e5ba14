//! Commits that want the same keys all end, in one order, and starve nobody.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::Reply;
use huddle_router::{Output, Ticket, Uncommitted};
use huddle_wire::CellId;
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::commit::{Commit, Lock, Locked, Version};

use super::{is_decide, is_settle, on_all, replies, request_in};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::Shop;

fn lock(shop: &mut Shop, keys: &[Bytes], hold: Duration) -> Locked {
    let (now, lock) = (shop.now, Lock { keys: keys.to_vec(), rank: None, hold, is_bare: false });
    let ticket = shop.router().lock(now, lock, Time::NEVER).unwrap();
    let Output::Locked(_, Ok(locked), _) = shop.finish(ticket) else { panic!("it wasn't locked") };
    locked
}

fn expecting(keys: &[Bytes], locked: &Locked, commit: Commit) -> Commit {
    let expected = keys.iter().cloned().zip(locked.seen.iter().map(|it| it.version)).collect();
    Commit { expected, rank: Some(locked.rank), ..commit }
}

#[test]
fn many_commits_on_the_same_keys_follow_each_other() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    let tickets: Vec<Ticket> = (0..40).map(|_| shop.begin(on_all("incr", &keys, &[]))).collect();
    let all = Vec::from_iter(tickets.into_iter().map(|ticket| replies(shop.end(ticket))));
    assert_eq!(all, Vec::from_iter((1..=40).map(|count| vec![Reply::Integer(count); 3])));
}

#[test]
fn of_two_that_hold_each_others_keys_the_younger_gives_way() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    let prepares_in = |cell| move |it: &Packet| matches!(request_in(it), Some((at, CommitRequest::Prepare { .. })) if at == CellId(cell));
    let older = shop.begin(on_all("incr", &keys, &[]));
    shop.wait_until("it is sent", |shop| shop.network.iter().any(prepares_in(1)));
    let at = shop.network.iter().position(prepares_in(1)).unwrap();
    let Some(Packet::Request(connection, held)) = shop.network.remove(at) else { unreachable!() };
    let younger = shop.begin(on_all("incr", &keys, &[]));
    shop.run(seconds(1) / 10);
    // Its connection takes no id that is out of order, so the leader must forget the last one.
    let (began, leader) = (shop.now, shop.leader_of(CellId(1)).unwrap());
    shop.node(leader).handle_closed(connection);
    shop.network.push_back(Packet::Request(connection, held));
    assert_eq!(replies(shop.end(older)), vec![Reply::Integer(1); 3]);
    assert_eq!(replies(shop.end(younger)), vec![Reply::Integer(2); 3]);
    assert!(shop.now - began < seconds(1) / 2);
}

#[test]
fn overwriters_hold_keys_together_and_the_last_decided_wins() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    let first = shop.begin(on_all("set", &keys, &["first"]));
    let settle = shop.intercept(is_settle);
    shop.commit(on_all("set", &keys, &["second"])).unwrap();
    shop.run(seconds(1) / 10);
    assert_eq!(shop.commit_counts().0, 1, "the second has been settled before the first");
    shop.deliver_late(settle);
    assert_eq!(shop.values(&keys), ["second"; 2]);
    shop.end(first).unwrap();
}

#[test]
fn an_overwriter_whose_expiry_has_passed_deletes_what_an_earlier_holder_writes() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    let first = shop.begin(on_all("set", &keys, &["first"]));
    let settle = shop.intercept(is_settle);
    shop.commit(on_all("set", &keys, &["second", "pxat", "1"])).unwrap();
    shop.run(seconds(1) / 10);
    assert_eq!(shop.commit_counts().0, 1, "the second has been settled before the first");
    shop.deliver_late(settle);
    assert_eq!(shop.values(&keys), ["-"; 2]);
    shop.end(first).unwrap();
}

#[test]
fn a_stream_of_overwriters_keeps_out_neither_readers_nor_others() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["1"])).unwrap();
    let now = shop.now;
    let mut waiting = Vec::new();
    for round in 0..300 {
        shop.begin(on_all("set", &keys, &["1"]));
        if round == 50 {
            waiting.push(shop.begin(on_all("incr", &keys, &[])));
            waiting
                .push(shop.router().read(now, keys.clone(), huddle_router::Want::Values).unwrap());
        }
        shop.step();
    }
    assert!(waiting.iter().all(|ticket| shop.finished.contains_key(ticket)));
    assert_eq!(replies(shop.end(waiting[0])), vec![Reply::Integer(2); 2]);
}

#[test]
fn a_lock_keeps_writers_waiting_until_its_commit_or_its_time() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    let locked = lock(&mut shop, &keys, seconds(1));
    let rival = shop.begin(on_all("append", &keys[..1], &["rival"]));
    shop.run(seconds(1) / 2);
    shop.commit(expecting(&keys, &locked, on_all("set", &keys, &["script,"]))).unwrap();
    shop.end(rival).unwrap();
    assert_eq!(shop.values(&keys), ["script,rival", "script,"]);

    let locked = lock(&mut shop, &keys, seconds(1) / 10);
    assert!(locked.seen[0].stored.as_ref().is_some_and(|it| it.ends_with(b"script,rival")));
    shop.commit(on_all("del", &keys[..1], &[])).unwrap();
    let late = shop.commit(expecting(&keys, &locked, on_all("set", &keys, &["late"])));
    assert_eq!(late, Err(Uncommitted::Conflict));
}

/// A commit on all the keys whose condition fails in the first one's cell.
fn conflicting(shop: &mut Shop, keys: &[Bytes]) -> Commit {
    shop.commit(on_all("set", keys, &["0"])).unwrap();
    shop.run(seconds(1) / 10);
    Commit { expected: vec![(keys[0].clone(), Version::ABSENT)], ..on_all("incr", keys, &[]) }
}

#[test]
fn a_share_that_waits_while_its_commit_fails_locks_nothing() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    let commit = conflicting(&mut shop, &keys);
    lock(&mut shop, &keys[1..2], seconds(1) / 5);
    assert_eq!(shop.commit(commit), Err(Uncommitted::Conflict));
    let began = shop.now;
    assert_eq!(replies(shop.commit(on_all("incr", &keys, &[]))), vec![Reply::Integer(1); 3]);
    assert!(shop.now - began < seconds(1) / 2, "it took {:?}", shop.now - began);
}

#[test]
fn a_share_that_comes_after_its_abort_locks_nothing() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    let commit = conflicting(&mut shop, &keys);
    let ticket = shop.begin(commit);
    let late = shop
        .intercept(|it| matches!(request_in(it), Some((CellId(1), CommitRequest::Prepare { .. }))));
    assert_eq!(shop.end(ticket), Err(Uncommitted::Conflict));
    shop.run(seconds(1) / 10);
    shop.deliver_late(late);
    assert_eq!(shop.commit_counts().0, 0);
}

#[test]
fn a_lock_for_no_time_ends_the_earlier_ones_of_its_rank() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    let rank = Some(lock(&mut shop, &keys, seconds(1)).rank);
    let (began, rival) = (shop.now, shop.begin(on_all("incr", &keys, &[])));
    shop.router()
        .lock(began, Lock { keys, rank, hold: Duration::ZERO, is_bare: false }, Time::NEVER)
        .unwrap();
    shop.end(rival).unwrap();
    assert!(shop.now - began < seconds(1) / 2, "it took {:?}", shop.now - began);
}

#[test]
fn whoever_waits_for_a_key_in_doubt_keeps_nobody_from_its_other_keys() {
    let mut shop = Shop::open(9, 9);
    let (keys, free) = (shop.spread_keys(), shop.keys_of(0, 2).remove(1));
    let in_doubt = shop.begin(on_all("set", &[keys[0].clone(), keys[2].clone()], &["1"]));
    shop.intercept(is_decide);
    shop.kill_cell(2);
    assert!(matches!(shop.end(in_doubt), Err(Uncommitted::Unknown { .. })));
    let others = [free, keys[1].clone()];
    shop.begin(on_all("incr", &[&keys[..1], &others].concat(), &[]));
    shop.run(seconds(1) / 10);
    let began = shop.now;
    assert_eq!(replies(shop.commit(on_all("incr", &others, &[]))), vec![Reply::Integer(1); 2]);
    assert!(shop.now - began < seconds(1) / 2, "it took {:?}", shop.now - began);
}

#[test]
fn an_older_write_that_holds_nothing_waits_for_a_lock() {
    let mut shop = Shop::open(3, 3);
    let keys = shop.keys_of(0, 1);
    let locked = lock(&mut shop, &keys, seconds(2));
    let rank = Some(Default::default());
    let rival = shop.begin(Commit { rank, ..on_all("append", &keys, &["rival"]) });
    shop.run(Duration::from_millis(1300));
    shop.commit(expecting(&keys, &locked, on_all("set", &keys, &["script,"]))).unwrap();
    shop.end(rival).unwrap();
    assert_eq!(shop.values(&keys), ["script,rival"]);
}

#[test]
fn a_lock_holds_each_key_until_the_share_that_has_it() {
    let mut shop = Shop::open(3, 3);
    let keys = shop.keys_of(0, 2);
    let locked = lock(&mut shop, &keys, seconds(1));
    let rival = shop.begin(on_all("incr", &keys[1..], &[]));
    let large = on_all("set", &keys[..1], &[&"x".repeat(2 << 20)]);
    let began = shop.now;
    shop.commit(expecting(&keys, &locked, large)).unwrap();
    shop.end(rival).unwrap();
    assert!(shop.now - began < seconds(1) / 2, "it took {:?}", shop.now - began);
}

#[test]
fn a_plain_write_waits_for_one_turn_however_many_scripts_are_in_line() {
    let mut shop = Shop::open(3, 3);
    let (keys, hold) = (shop.keys_of(0, 1), Duration::from_millis(50));
    for _ in 0..96 {
        let (now, lock) = (shop.now, Lock { keys: keys.clone(), rank: None, hold, is_bare: false });
        shop.router().lock(now, lock, Time::NEVER).unwrap();
    }
    shop.run(hold / 2);
    let began = shop.now;
    shop.commit(on_all("incr", &keys, &[])).unwrap();
    assert!(shop.now - began < 2 * hold, "it took {:?}", shop.now - began);
}
