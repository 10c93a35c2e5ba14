//! Commits that want the same keys all end, in one order, and starve nobody.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::Reply;
use huddle_router::{Output, Ticket, Uncommitted};
use huddle_wire::CellId;
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::commit::{Commit, Lock, Locked};

use super::{is_settle, on_all, replies, request_in};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::Shop;

fn lock(shop: &mut Shop, keys: &[Bytes], hold: Duration) -> Locked {
    let (now, lock) = (shop.now, Lock { keys: keys.to_vec(), rank: None, hold });
    let ticket = shop.router().lock(now, lock, Time::NEVER).unwrap();
    let Output::Locked(_, Ok(locked)) = shop.finish(ticket) else { panic!("it wasn't locked") };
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
    shop.end(first).unwrap();
    shop.commit(on_all("set", &keys, &["second"])).unwrap();
    shop.run(seconds(1) / 10);
    assert_eq!(shop.commit_counts().0, 1, "the second has been settled before the first");
    shop.deliver_late(settle);
    assert_eq!(shop.values(&keys), ["second"; 2]);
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
