//! As in `last_moment`, where the commit itself gives its key the expiry on which it relies.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::Reply;
use huddle_router::{Found, Output, QueryRequest, Uncommitted, Want};
use huddle_wire::CellId;
use huddle_wire::commit::Commit;
use huddle_wire::replica::RaftMessage;
use huddle_wire::snapshot::UNHEARD_LEAD_MILLIS;

use super::expiry::set_ahead;
use super::last_moment::{is_append, is_raft};
use super::{on_all, replies, step};
use crate::seconds;
use crate::shop::Shop;

/// Makes an offer in cell 0, and gives its end.
fn offer(shop: &mut Shop, offer: &[Bytes], life_millis: i64) -> i64 {
    let end = shop.now.micros as i64 / 1000 + life_millis;
    shop.commit(on_all("set", offer, &["1", "pxat", &end.to_string()])).unwrap();
    end
}

/// Its last reply says whether it was in time.
fn bid([own, paid]: [&Bytes; 2], end: i64) -> Commit {
    let end = end.to_string();
    let setting = step("set", own, &["1", "pxat", &end]);
    Commit::of(vec![step("set", paid, &["1"]), setting, step("exists", own, &[])])
}

/// What a script sends for the same.
fn scripted_bid([own, paid]: [&Bytes; 2], end: i64) -> Commit {
    let steps = vec![step("set", paid, &["1"]), step("set", own, &["1", "pxat", &end.to_string()])];
    Commit { due_before: Some(UnixMillis(end)), ..Commit::of(steps) }
}

/// Cell 1 loses some of Raft's messages while the offer expires. Gives the bid's end, and whether `paid` was then still 0.
fn bid_and_read(
    shop: &mut Shop,
    (offer, paid): (&[Bytes], &Bytes),
    bid: Commit,
    is_lost: fn(&RaftMessage) -> bool,
) -> (Result<Vec<Reply>, Uncommitted>, bool) {
    shop.commit(Commit::of(vec![step("set", paid, &["0"])])).unwrap();
    let bidding = shop.begin(bid);
    shop.loses = Box::new(move |packet| is_raft(packet, CellId(1), is_lost));
    while shop.values(offer) != ["-"] {}
    let (now, request) = (shop.now, QueryRequest::new(vec![paid.clone()], Want::Values));
    let reading = shop.router().query(now, request).unwrap();
    shop.run(seconds(1) / 10);
    shop.loses = Box::new(|_| false);
    let Output::Answered(_, answered) = shop.finish(reading) else { unreachable!() };
    let is_unpaid = matches!(&answered.found[0], Found::Value(it) if it == "0");
    (shop.end(bidding).map(|it| replies(Ok(it))), is_unpaid)
}

fn read_in_turn(is_lost: fn(&RaftMessage) -> bool, has_notice: bool) {
    // The entries before a bid wait for their stamps, so only the longest life is sure to suffice.
    for life_millis in [80, 88] {
        read_in_turn_within(life_millis, is_lost, has_notice);
    }
    assert!(read_in_turn_within(96, is_lost, has_notice) || !has_notice);
}

/// Says whether every bid was in time.
fn read_in_turn_within(
    life_millis: i64,
    is_lost: fn(&RaftMessage) -> bool,
    has_notice: bool,
) -> bool {
    let (mut shop, mut were_in_time) = (Shop::open(6, 6), true);
    let (offered, keys) = (shop.keys_of(0, 1), shop.keys_of(1, 12));
    for (pair, is_lone) in keys.chunks(2).zip([false, true].into_iter().cycle()) {
        let (own, paid) = (&pair[0], &pair[usize::from(!is_lone)]);
        // A bid on two keys must come before its last moments.
        let end =
            offer(&mut shop, &offered, life_millis + if is_lone { 0 } else { UNHEARD_LEAD_MILLIS });
        if has_notice {
            shop.commit(bid([own, paid], end)).unwrap();
            shop.commit(on_all("del", pair, &[])).unwrap();
        }
        let (ended, is_unpaid) =
            bid_and_read(&mut shop, (&offered, paid), bid([own, paid], end), is_lost);
        let was_in_time = ended.unwrap()[2] == Reply::Integer(1);
        assert!(!(was_in_time && is_unpaid), "it missed the payment");
        were_in_time &= was_in_time;
    }
    were_in_time
}

#[test]
fn a_read_that_follows_one_of_the_expiry_has_the_commit_that_set_it() {
    for has_notice in [true, false] {
        read_in_turn(|it| !is_append(it), has_notice);
    }
}

#[test]
fn so_it_has_if_neither_follower_has_the_entry_yet() {
    for has_notice in [true, false] {
        read_in_turn(is_append, has_notice);
    }
}

#[test]
fn a_commit_that_is_due_before_an_expiry_conflicts_unless_it_has_locked_its_keys_by_then() {
    let mut shop = Shop::open(6, 6);
    let (offered, keys) = (shop.keys_of(0, 1), shop.keys_of(1, 2));
    let (own, paid) = (&keys[0], &keys[1]);
    let end = offer(&mut shop, &offered, 80);
    let ended =
        bid_and_read(&mut shop, (&offered, paid), scripted_bid([own, paid], end), is_append);
    assert_eq!(ended, (Err(Uncommitted::Conflict), true));

    let end = offer(&mut shop, &offered, 80);
    shop.commit(scripted_bid([own, paid], end)).unwrap();
    assert_eq!(shop.values(&keys), ["1", "1"]);
}

#[test]
fn neither_is_in_time_once_a_faster_cell_has_shown_the_expiry() {
    for is_scripted in [false, true] {
        let mut shop = Shop::open(6, 6);
        set_ahead(&mut shop, 0, 200);
        let (offered, keys) = (shop.keys_of(0, 1), shop.keys_of(1, 2));
        let (end, keys) = (offer(&mut shop, &offered, 300), [&keys[0], &keys[1]]);
        while shop.values(&offered) != ["-"] {}
        match is_scripted {
            true => assert_eq!(shop.commit(scripted_bid(keys, end)), Err(Uncommitted::Conflict)),
            false => assert_eq!(replies(shop.commit(bid(keys, end)))[2], Reply::Integer(0)),
        }
    }
}
