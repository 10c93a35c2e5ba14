//! A commit within one cell is applied once, whatever is lost or comes late.

use huddle_commands::Reply;
use huddle_router::{Resolution, Uncommitted};
use huddle_wire::CellId;
use huddle_wire::commit::shares::{CommitReply, Outcome};
use huddle_wire::commit::{Commit, Version};
use huddle_wire::coordination::Order;
use huddle_wire::data::ReplyBody;

use super::{is_decide, on_all, replies, step};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, key};

fn is_outcome(packet: &Packet) -> bool {
    matches!(packet, Packet::Reply(_, reply)
        if matches!(reply.body, ReplyBody::Commit(CommitReply { outcome: Outcome::Done { .. }, .. })))
}

#[test]
fn a_commands_own_error_is_only_its_reply() {
    let mut shop = Shop::open(3, 3);
    let keys = shop.keys_of(0, 2);
    let steps = vec![
        step("set", &keys[0], &["a"]),
        step("incr", &keys[0], &[]),
        step("incr", &keys[1], &[]),
    ];
    let replies = replies(shop.commit(Commit::of(steps)));
    assert!(
        matches!(replies[..], [Reply::Status(_), Reply::Error(_), Reply::Integer(1)]),
        "{replies:?}"
    );
    assert_eq!(shop.values(&keys), ["a", "1"]);
}

#[test]
fn a_leaders_death_costs_no_error_at_any_moment() {
    for steps in 0..12 {
        let mut shop = Shop::open(6, 6);
        let keys = shop.keys_of(1, 1);
        assert_eq!(replies(shop.commit(on_all("incr", &keys, &[]))), [Reply::Integer(1)]);
        let ticket = shop.begin(on_all("incr", &keys, &[]));
        (0..steps).for_each(|_| shop.step());
        let leader = shop.leader_of(CellId(1)).unwrap();
        shop.kill(leader);
        assert_eq!(replies(shop.end(ticket)), [Reply::Integer(2)], "after {steps} steps");
        assert_eq!(shop.values(&keys), ["2"]);
    }
}

#[test]
fn a_lost_outcome_is_heard_again_though_the_key_has_moved() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(1));
    shop.loses = Box::new(is_outcome);
    let ticket = shop.begin(on_all("append", &[key(item)], &["!"]));
    shop.run(seconds(1) / 10);
    assert_eq!(shop.gather(item..item + 1, CellId(0)), 1);
    shop.loses = Box::new(|_| false);
    assert_eq!(replies(shop.end(ticket)), [Reply::Integer(8)]);
    assert_eq!(shop.values(&[key(item)]), ["write 1!"]);
}

#[test]
fn a_drained_cell_stays_until_its_last_outcome_can_have_been_heard() {
    let mut shop = Shop::open(6, 6);
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    let keys = shop.keys_of(1, 1);
    shop.commit(on_all("incr", &keys, &[])).unwrap();
    let decided_at = shop.now;
    shop.wait_until("it is removed", |shop| shop.map().live_cells().count() == 1);
    assert!(shop.now - decided_at >= seconds(2));
    assert_eq!(shop.values(&keys), ["1"]);
}

#[test]
fn a_request_that_is_lost_is_cancelled_before_the_deadline_and_never_lands() {
    for wait in [0, 300] {
        let mut shop = Shop::open(6, 6);
        let keys = shop.keys_of(1, 1);
        let ticket = shop.begin(on_all("set", &keys, &["late"]));
        let held = shop.intercept(is_decide);
        shop.loses = Box::new(is_decide);
        assert_eq!(shop.end(ticket), Err(Uncommitted::Unreachable { keys: keys.clone() }));
        shop.run(seconds(wait));
        assert_eq!(shop.commit_counts().1 == 0, wait > 0, "outcomes are forgotten in time");
        shop.deliver_late(held);
        assert_eq!(shop.values(&keys), ["-"]);
    }
}

#[test]
fn a_late_copy_is_not_run_again_even_once_its_outcome_is_forgotten() {
    let mut shop = Shop::open(3, 3);
    let keys = shop.keys_of(0, 1);
    let ticket = shop.begin(on_all("incr", &keys, &[]));
    shop.wait_until("it is sent", |shop| shop.network.iter().any(is_decide));
    let Some(Packet::Request(_, copy)) = shop.network.iter().find(|it| is_decide(it)).cloned()
    else {
        unreachable!()
    };
    shop.end(ticket).unwrap();
    for wait in [0, 300] {
        shop.run(seconds(wait));
        shop.deliver_late(copy.clone());
        assert_eq!(shop.values(&keys), ["1"]);
    }
    assert_eq!(shop.commit_counts(), (0, 0));
    assert_eq!(replies(shop.commit(on_all("incr", &keys, &[]))), [Reply::Integer(2)]);
}

#[test]
fn an_unknown_outcome_is_resolved_when_its_cell_returns() {
    for is_applied in [false, true] {
        let mut shop = Shop::open(6, 6);
        let keys = shop.keys_of(1, 1);
        let ticket = shop.begin(on_all("incr", &keys, &[]));
        match is_applied {
            true => shop.wait_until("it is applied", |shop| shop.network.iter().any(is_outcome)),
            false => drop(shop.intercept(is_decide)),
        }
        shop.network.retain(|packet| !is_outcome(packet));
        let servers = shop.kill_cell(1);
        assert_eq!(shop.end(ticket), Err(Uncommitted::Unknown { keys: keys.clone() }));
        let refused = shop.commit(on_all("incr", &keys, &[]));
        assert_eq!(refused, Err(Uncommitted::Unreachable { keys: keys.clone() }));

        servers.into_iter().for_each(|server| shop.start(server));
        shop.wait_until("it is resolved", |shop| !shop.resolved.is_empty());
        let expected = [(Resolution::NotCommitted, "-"), (Resolution::Committed, "1")];
        let value = shop.values(&keys).remove(0);
        assert_eq!((shop.resolved[&ticket], &value[..]), expected[usize::from(is_applied)]);
    }
}

#[test]
fn a_watch_notices_any_change_and_absent_asks_only_for_the_present() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    let watch = Commit { watched: keys.clone(), ..Commit::default() };
    let expecting = |versions: Vec<Version>| Commit {
        expected: keys.iter().cloned().zip(versions).collect(),
        ..Commit::default()
    };
    for changed in &keys {
        let versions = shop.commit(watch.clone()).unwrap().versions;
        let later = shop.commit(watch.clone()).unwrap().versions;
        shop.commit(expecting(later)).unwrap();
        shop.commit(expecting(versions.clone())).unwrap();
        shop.commit(Commit::of(vec![step("set", changed, &["a"]), step("del", changed, &[])]))
            .unwrap();
        assert_eq!(shop.commit(expecting(versions)), Err(Uncommitted::Conflict));
        shop.commit(expecting(vec![Version::ABSENT; 2])).unwrap();
    }
    shop.commit(on_all("set", &keys[..1], &["a"])).unwrap();
    assert_eq!(shop.commit(expecting(vec![Version::ABSENT; 2])), Err(Uncommitted::Conflict));
}

#[test]
fn a_version_never_returns_though_the_value_does() {
    for (moves, kills) in [(0, false), (1, false), (2, false), (0, true)] {
        let mut shop = Shop::open(6, 6);
        let item = shop.native_of(CellId(0));
        let version =
            shop.commit(Commit { watched: vec![key(item)], ..Commit::default() }).unwrap().versions
                [0];
        let expecting = Commit { expected: vec![(key(item), version)], ..Commit::default() };
        shop.commit(on_all("setnx", &[key(item)], &["refused"])).unwrap();
        shop.commit(expecting.clone()).expect("a write that was refused has changed nothing");
        shop.gather(item..item + 1, CellId(u16::from(moves > 0)));
        shop.commit(on_all("set", &[key(item)], &["other"])).unwrap();
        shop.commit(on_all("set", &[key(item)], &["write 1"])).unwrap();
        shop.settle();
        shop.gather(item..item + 1, CellId(u16::from(moves == 1)));
        if kills {
            let leader = shop.leader_of(CellId(0)).unwrap();
            shop.kill(leader);
        }
        assert_eq!(shop.commit(expecting), Err(Uncommitted::Conflict));
    }
}
