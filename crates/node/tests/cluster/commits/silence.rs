//! A router or a deciding cell falls silent in the middle of commits.

use huddle_commands::Reply;
use huddle_router::{Found, Output, Uncommitted, Want};
use huddle_wire::CellId;

use super::{is_decide, on_all, replies};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::Shop;

#[test]
fn a_paused_router_holds_keys_for_under_two_seconds_however_many_and_large_its_commits() {
    for value_bytes in [1, 4 << 20] {
        let mut shop = Shop::open(6, 6);
        let (keys, value) = (shop.spread_keys(), "x".repeat(value_bytes));
        shop.loses = Box::new(is_decide);
        for _ in 0..3 {
            shop.begin(on_all("set", &keys, &[&value, "xx"]));
            shop.run(seconds(1) / 20);
        }
        let (_paused, since) = (shop.freeze_router(), shop.now);
        shop.loses = Box::new(|_: &Packet| false);
        assert_eq!(replies(shop.commit(on_all("incr", &keys, &[]))), vec![Reply::Integer(1); 2]);
        assert!(shop.now - since < seconds(2), "it took {:?}", shop.now - since);
    }
}

#[test]
fn a_router_that_was_paused_past_its_deadline_learns_the_outcome() {
    for (count, has_arrived) in [(1, true), (1, false), (3, true), (3, false)] {
        let mut shop = Shop::open(9, 9);
        let keys = shop.spread_keys()[..count].to_vec();
        let ticket = shop.begin(on_all("incr", &keys, &[]));
        let decide = shop.intercept(is_decide);
        let paused = shop.freeze_router();
        if has_arrived {
            shop.deliver_late(decide);
        }
        shop.run(seconds(10));
        shop.resume_router(paused);
        let ended = shop.end(ticket);
        assert!(!matches!(ended, Err(Uncommitted::Unknown { .. })));
        assert_eq!(ended.is_ok(), has_arrived);
        assert_eq!(shop.values(&keys), vec![if has_arrived { "1" } else { "-" }; count]);
    }
}

#[test]
fn hasty_operations_give_up_just_the_keys_that_are_in_doubt() {
    let mut shop = Shop::open(9, 9);
    let (keys, other) = (shop.keys_of(0, 2), shop.keys_of(2, 1).remove(0));
    let in_doubt = shop.begin(on_all("set", &[keys[0].clone(), other], &["1"]));
    shop.intercept(is_decide);
    shop.kill_cell(2);
    assert!(matches!(shop.end(in_doubt), Err(Uncommitted::Unknown { .. })));

    let (began, commit) = (shop.now, shop.begin(on_all("incr", &keys, &[])));
    shop.router().hasten(commit);
    assert_eq!(shop.end(commit), Err(Uncommitted::Unreachable { keys: keys[..1].to_vec() }));
    let now = shop.now;
    let query = shop.router().read(now, keys, Want::Values).unwrap();
    shop.router().hasten(query);
    let Output::Answered(_, answered) = shop.finish(query) else { unreachable!() };
    assert!(matches!(answered.found[..], [Found::Unreachable, Found::Absent(_)]));
    assert!(shop.now - began < seconds(1) / 4, "it took {:?}", shop.now - began);
}

#[test]
fn a_broken_link_between_two_leaders_keeps_no_key_of_a_silent_router_locked() {
    for (is_decided, inward, outward) in
        [(false, true, true), (true, true, true), (false, true, false), (true, false, true)]
    {
        let mut shop = Shop::open(6, 6);
        let keys = shop.spread_keys();
        let [holder, decider] = [0, 1].map(|cell| shop.leader_of(CellId(cell)).unwrap());
        shop.loses = Box::new(move |packet| {
            let Packet::Peer { from, to, .. } = packet else { return false };
            let link = (from.0, to.0);
            inward && link == (decider, holder) || outward && link == (holder, decider)
        });
        shop.begin(on_all("incr", &keys, &[]));
        let decide = shop.intercept(is_decide);
        let (_paused, since) = (shop.freeze_router(), shop.now);
        if is_decided {
            shop.deliver_late(decide);
        }
        let count = Reply::Integer(1 + i64::from(is_decided));
        assert_eq!(replies(shop.commit(on_all("incr", &keys[..1], &[]))), [count]);
        assert!(shop.now - since < seconds(2), "it took {:?}", shop.now - since);

        shop.run(seconds(150));
        assert_eq!(shop.commit_counts(), (0, 0), "every verdict is confirmed and forgotten");
    }
}
