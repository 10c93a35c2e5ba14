//! A commit finds a key alive just as its twin expires in another cell. Nobody sees the expiry, and misses the commit.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_commands::Reply;
use huddle_router::{Found, Output, QueryRequest, Uncommitted, Want};
use huddle_wire::CellId;
use huddle_wire::commit::Commit;
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::data::{Request, RequestBody};
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::replica::{Body, RaftMessage, ReplicaMessage};
use huddle_wire::snapshot::UNHEARD_LEAD_MILLIS;

use super::expiry::{set_ahead, set_far_ahead};
use super::{on_all, replies, step};
use crate::harness::Packet;
use crate::items::set_clocks;
use crate::seconds;
use crate::shop::{Shop, key};

fn buy(hold: &Bytes, paid: &Bytes) -> Commit {
    Commit::of(vec![step("exists", hold, &[]), step("set", paid, &["1"])])
}

/// A commit on `paid` comes shortly before an expiry, so that the next needs only one entry.
fn give_notice(shop: &mut Shop, hold: &Bytes, paid: &Bytes) {
    shop.commit(Commit::of(vec![step("exists", hold, &[]), step("del", paid, &[])])).unwrap();
}

#[test]
fn a_query_that_finds_a_key_expired_has_the_commit_that_found_its_twin_alive() {
    buy_just_before_an_expiry(|it| !matches!(it, RaftMessage::Append { .. }));
}

#[test]
fn so_it_has_at_a_follower_that_lacks_the_entry() {
    buy_just_before_an_expiry(|it| matches!(it, RaftMessage::Append { .. }));
}

pub fn is_raft(packet: &Packet, of: CellId, is_meant: fn(&RaftMessage) -> bool) -> bool {
    let Packet::Peer { message: PeerMessage::Cell { cell, message }, .. } = packet else {
        return false;
    };
    *cell == of
        && matches!(
            message,
            CellMessage::Replica(ReplicaMessage::Linked { body: Body::Raft(it), .. }) if is_meant(it)
        )
}

/// The buyer's cell loses some of Raft's messages for a moment, so that its entry takes long.
fn buy_just_before_an_expiry(is_lost: fn(&RaftMessage) -> bool) {
    // From then on it would wait for the expiry.
    let last_millis = UNHEARD_LEAD_MILLIS as u64;
    let leads = (1..16).flat_map(|it| [(it, 0), (it, last_millis)]);
    for ((lead_millis, early_millis), has_notice) in leads.flat_map(|it| [(it, false), (it, true)])
    {
        let mut shop = Shop::open(6, 6);
        let (offer, [hold, paid]) =
            (shop.keys_of(0, 1).remove(0), <[_; 2]>::try_from(shop.keys_of(1, 2)).unwrap());
        let end = (shop.now.micros / 1000 + 100 + early_millis).to_string();
        let buys_at = shop.now + seconds(100 - lead_millis) / 1000;
        shop.commit(on_all("set", &[offer.clone(), hold.clone()], &["1", "pxat", &end])).unwrap();
        if has_notice {
            give_notice(&mut shop, &hold, &paid);
        }
        shop.wait_until("it is time to buy", |it| it.now >= buys_at);
        let buying = shop.begin(buy(&hold, &paid));
        shop.loses = Box::new(move |packet| is_raft(packet, CellId(1), is_lost));
        shop.run(seconds(20 + early_millis) / 1000);
        let (now, request) = (shop.now, QueryRequest::new(vec![offer, paid], Want::Values));
        let reading = shop.router().query(now, request).unwrap();
        shop.run(seconds(1) / 10);
        shop.loses = Box::new(|_| false);
        let Output::Answered(_, answered) = shop.finish(reading) else { unreachable!() };
        let was_in_time = replies(shop.end(buying))[0] == Reply::Integer(1);
        assert!(matches!(answered.found[0], Found::Absent(_)));
        assert!(
            !was_in_time || matches!(answered.found[1], Found::Value(_)),
            "it missed the payment"
        );
    }
}

#[test]
fn nor_does_a_commit_find_the_twin_alive_in_a_slower_cell() {
    for (fast, is_query) in [(0, true), (0, false), (1, false)] {
        let mut shop = Shop::open(6, 6);
        set_ahead(&mut shop, fast, 200);
        let (offer, keys) = (shop.keys_of(fast, 1).remove(0), shop.keys_of(1 - fast, 2));
        let (hold, paid) = (&keys[0], &keys[1]);
        shop.commit(on_all("set", &[offer.clone(), hold.clone()], &["1", "px", "100"])).unwrap();
        let seen = [offer, paid.clone()];
        while match is_query {
            true => shop.values(&seen) != ["-", "-"],
            false => replies(shop.commit(on_all("get", &seen, &[])))[0] != Reply::Null,
        } {}
        let buying = buy(hold, paid);
        let found = replies(shop.commit(buying)).remove(0);
        assert_eq!(found, Reply::Integer(0), "it paid after the offer had expired unpaid");
    }
}

#[test]
fn a_quiet_cell_needs_no_leader_to_be_read_beside_a_key_that_expired_a_while_ago() {
    read_beside_a_dead_leader(100);
}

#[test]
fn nor_beside_one_that_has_expired_since_its_leader_died() {
    read_beside_a_dead_leader(1030);
}

fn read_beside_a_dead_leader(life_millis: u32) {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys[1..], &["1"])).unwrap();
    shop.commit(on_all("set", &keys[..1], &["1", "px", &life_millis.to_string()])).unwrap();
    shop.run(seconds(1));
    let leader = shop.leader_of(CellId(1)).unwrap();
    shop.kill(leader);
    shop.run(seconds(1) / 10);
    assert_eq!(shop.values(&keys), ["-", "1"]);
    assert_eq!(shop.leader_of(CellId(1)), None, "it waited for the election");
}

#[test]
fn nor_in_a_third_cell_that_the_snapshot_didnt_ask() {
    for [offered, held, paid] in [[0, 1, 2], [0, 2, 1]] {
        let mut shop = Shop::open(9, 9);
        set_ahead(&mut shop, offered, 200);
        let [offer, hold, paid] = [offered, held, paid].map(|cell| shop.keys_of(cell, 1).remove(0));
        shop.commit(on_all("set", &[offer.clone(), hold.clone()], &["1", "px", "100"])).unwrap();
        let seen = [offer, paid.clone()];
        while replies(shop.commit(on_all("get", &seen, &[])))[0] != Reply::Null {}
        let buying = buy(&hold, &paid);
        assert_eq!(replies(shop.commit(buying))[0], Reply::Integer(0));
    }
}

#[test]
fn nor_after_a_query_has_seen_a_note_of_the_expiry() {
    for cells in [[0, 1], [1, 0], [0, 0]] {
        for ahead_millis in [200, 700] {
            pay_after_a_note(cells, ahead_millis, |_, item| key(item));
        }
    }
}

#[test]
fn or_a_note_of_that_note_or_one_that_has_moved() {
    pay_after_a_note([0, 1], 700, |shop, item| {
        let second = shop.keys_of(1, 2).remove(1);
        let steps = vec![step("get", &key(item), &[]), step("set", &second, &["lapsed"])];
        shop.commit(Commit::of(steps)).unwrap();
        second
    });
    pay_after_a_note([0, 1], 900, |shop, item| {
        assert_eq!(shop.gather(item..item + 1, CellId(0)), 1);
        key(item)
    });
}

#[test]
fn or_one_from_a_cell_that_is_far_ahead_unnoticed() {
    pay_after_a_far_note(|_| {});
}

/// What is left of bug 260.
/// Outside the promises: it breaks assumption 5 of `docs/promises.md`.
#[test]
#[should_panic(expected = "it paid after the offer had lapsed unpaid")]
fn or_one_from_before_that_cell_was_set_back() {
    pay_after_a_far_note(|shop| set_ahead(shop, 0, 0));
}

fn pay_after_a_far_note(meanwhile: fn(&mut Shop)) {
    let mut shop = Shop::open(6, 6);
    let [[offer, note], [hold, paid]] =
        [0, 1].map(|cell| <[_; 2]>::try_from(shop.keys_of(cell, 2)).unwrap());
    shop.commit(on_all("set", &[offer.clone(), hold.clone()], &["1", "ex", "600"])).unwrap();
    set_far_ahead(&mut shop, 0, 3_600_000);
    shop.commit(Commit::of(vec![step("exists", &offer, &[]), step("set", &note, &["lapsed"])]))
        .unwrap();
    assert_eq!(shop.values(&[note, paid.clone()]), ["lapsed", "-"]);
    meanwhile(&mut shop);
    let ended = shop.commit(buy(&hold, &paid));
    let is_refused = matches!(ended, Err(Uncommitted::Unreachable { .. }));
    assert!(is_refused, "it paid after the offer had lapsed unpaid");
    assert_eq!([shop.values(&[hold]), shop.values(&[paid])], [["1"], ["-"]]);
}

/// The story of seed 72000241. The cell that gets the note has had no entry with a date.
#[test]
fn a_cell_is_read_if_clocks_are_set_back_after_a_note_has_moved_there() {
    for back_millis in [3_600_000, 4000] {
        let mut shop = Shop::open(9, 9);
        set_clocks(&mut shop, 0..9, 7_200_000);
        shop.run(seconds(10));
        let (offer, item) = (shop.keys_of(2, 1), shop.native_of(CellId(1)));
        shop.commit(on_all("set", &offer, &["1", "px", "100"])).unwrap();
        shop.run(seconds(1) / 8);
        let noting = vec![step("exists", &offer[0], &[]), step("set", &key(item), &["lapsed"])];
        shop.commit(Commit::of(noting)).unwrap();
        assert_eq!(shop.gather(item..item + 1, CellId(0)), 1);

        set_clocks(&mut shop, 0..9, 7_200_000 - back_millis);
        shop.run(seconds(1) / 2);
        let (start, keys) = (shop.now, [key(item), shop.keys_of(0, 1).remove(0)]);
        assert_eq!(shop.values(&keys), ["lapsed", "-"], "{back_millis} ms back");
        assert!(shop.now - start < seconds(1), "it waited for the clocks");
    }
}

#[test]
fn keys_without_an_expiry_are_read_beside_a_note_at_once_though_their_cell_is_behind() {
    let mut shop = Shop::open(6, 6);
    set_ahead(&mut shop, 0, 900);
    let ([offer, note], plain) =
        (<[_; 2]>::try_from(shop.keys_of(0, 2)).unwrap(), shop.keys_of(1, 1).remove(0));
    shop.commit(Commit::of(vec![step("set", &offer, &["1", "px", "50"])])).unwrap();
    shop.run(seconds(1) / 10);
    shop.commit(Commit::of(vec![step("exists", &offer, &[]), step("set", &note, &["lapsed"])]))
        .unwrap();
    let start = shop.now;
    assert_eq!(shop.values(&[note, plain]), ["lapsed", "-"]);
    assert!(shop.now - start < seconds(1) / 10, "it waited for the slower cell");
}

fn pay_after_a_note(
    [offered, noted]: [u16; 2],
    ahead_millis: i64,
    pass_on: fn(&mut Shop, u32) -> Bytes,
) {
    let mut shop = Shop::open(9, 9);
    set_ahead(&mut shop, offered, ahead_millis);
    let (offer, item) = (shop.keys_of(offered, 1).remove(0), shop.native_of(CellId(noted)));
    let [hold, paid] = <[_; 2]>::try_from(shop.keys_of(2, 2)).unwrap();
    shop.commit(on_all("set", &[offer.clone(), hold.clone()], &["1", "px", "100"])).unwrap();
    shop.run(seconds(1) / 8);
    let noting =
        Commit::of(vec![step("exists", &offer, &[]), step("set", &key(item), &["lapsed"])]);
    assert_eq!(replies(shop.commit(noting))[0], Reply::Integer(0));
    let (start, other) = (shop.now, shop.keys_of(noted, 3).remove(2));
    assert_eq!(shop.values(&[other, paid.clone()]), ["-", "-"]);
    assert_eq!(shop.values(&[key(item)]), ["lapsed"]);
    assert!(shop.now - start < seconds(1) / 10, "a query waited that needn't");
    let note = pass_on(&mut shop, item);
    assert_eq!(shop.values(&[note, paid.clone()]), ["lapsed", "-"]);
    let buying = buy(&hold, &paid);
    let found = replies(shop.commit(buying)).remove(0);
    assert_eq!(found, Reply::Integer(0), "it paid after the offer had lapsed unpaid");
}

#[test]
fn a_read_that_follows_one_of_the_expiry_has_the_commit_too() {
    for has_notice in [true, false] {
        read_in_turn(|it| !matches!(it, RaftMessage::Append { .. }), has_notice);
    }
}

#[test]
fn so_it_has_if_neither_follower_has_the_entry_yet() {
    for has_notice in [true, false] {
        read_in_turn(|it| matches!(it, RaftMessage::Append { .. }), has_notice);
    }
}

#[test]
fn or_if_they_have_lacked_it_for_seconds() {
    for held in [1, 0] {
        let mut shop = Shop::open(6, 6);
        let (offer, hold) = (shop.keys_of(0, 1), shop.keys_of(held, 2).split_off(1));
        let other = shop.keys_of(1, 1).remove(0);
        for paid in &shop.keys_of(1, 6)[2..] {
            shop.commit(on_all("set", &[&offer[..], &hold].concat(), &["1", "px", "2200"]))
                .unwrap();
            give_notice(&mut shop, &hold[0], &other);
            let was_in_time = buy_and_read(&mut shop, [&offer[0], &hold[0], paid], is_append);
            assert!(was_in_time || held == 0);
        }
    }
}

pub fn is_append(message: &RaftMessage) -> bool {
    matches!(message, RaftMessage::Append { .. })
}

fn read_in_turn(is_lost: fn(&RaftMessage) -> bool, has_notice: bool) {
    // A commit in a key's last moments waits for its expiry, so only the longest life is sure to suffice.
    for life_millis in [60, 70, 80, 90, 100] {
        read_in_turn_within(life_millis, is_lost, has_notice);
    }
    assert!(read_in_turn_within(110, is_lost, has_notice) || !has_notice);
}

/// Says whether every buyer was in time.
fn read_in_turn_within(
    life_millis: u32,
    is_lost: fn(&RaftMessage) -> bool,
    has_notice: bool,
) -> bool {
    let (mut shop, life, mut were_in_time) = (Shop::open(6, 6), life_millis.to_string(), true);
    let (offer, keys) = (shop.keys_of(0, 1), shop.keys_of(1, 7));
    for paid in &keys[1..] {
        shop.commit(on_all("set", &[&offer, &keys[..1]].concat(), &["1", "px", &life])).unwrap();
        if has_notice {
            give_notice(&mut shop, &keys[0], paid);
        }
        were_in_time &= buy_and_read(&mut shop, [&offer[0], &keys[0], paid], is_lost);
    }
    were_in_time
}

/// Says whether the buyer found the hold alive. Its payment must then be read once the offer has expired.
fn buy_and_read(
    shop: &mut Shop,
    [offer, hold, paid]: [&Bytes; 3],
    is_lost: fn(&RaftMessage) -> bool,
) -> bool {
    shop.run(seconds(1) / 50);
    let buying = shop.begin(buy(hold, paid));
    shop.loses = Box::new(move |packet| is_raft(packet, CellId(1), is_lost));
    while shop.values(std::slice::from_ref(offer)) != ["-"] {}
    let (now, request) = (shop.now, QueryRequest::new(vec![paid.clone()], Want::Values));
    let reading = shop.router().query(now, request).unwrap();
    shop.run(seconds(1) / 10);
    shop.loses = Box::new(|_| false);
    let Output::Answered(_, answered) = shop.finish(reading) else { unreachable!() };
    let was_in_time = replies(shop.end(buying))[0] == Reply::Integer(1);
    assert!(matches!(answered.found[0], Found::Value(_)) || !was_in_time, "it missed the payment");
    was_in_time
}

#[test]
fn nor_does_a_share_that_was_prepared_in_time_let_a_later_one_follow_both_reads() {
    let mut shop = Shop::open(9, 9);
    set_ahead(&mut shop, 0, 600);
    let [offer, hold, paid] = [0, 1, 2].map(|cell| shop.keys_of(cell, 1));
    shop.commit(on_all("set", &[&offer[..], &hold].concat(), &["1", "px", "1000"])).unwrap();
    shop.run(seconds(9) / 10);
    // A time to live that is told makes it prepare all its shares.
    let buying =
        shop.begin(Commit::of(vec![step("pttl", &hold[0], &[]), step("set", &paid[0], &["1"])]));
    fn is_late(packet: &Packet) -> bool {
        let Packet::Request(_, Request { cell: CellId(2), body, .. }) = packet else {
            return false;
        };
        matches!(body, RequestBody::Commit(it) if matches!(**it, CommitRequest::Prepare { .. }))
    }
    shop.wait_until("the payment is on its way", |it| it.network.iter().any(is_late));
    let at = shop.network.iter().position(is_late).unwrap();
    let late = shop.network.remove(at);
    shop.loses = Box::new(is_late);
    while shop.values(&offer) != ["-"] {}
    assert_eq!(shop.values(&paid), ["-"]);
    shop.loses = Box::new(|_| false);
    shop.network.extend(late);
    assert_eq!(replies(shop.end(buying))[0], Reply::Integer(-2), "it paid after both reads");
}

#[test]
fn but_a_commit_that_tells_a_long_life_waits_for_no_faster_cell() {
    let mut shop = Shop::open(9, 9);
    set_ahead(&mut shop, 0, 600);
    let [session, count] = [1, 2].map(|cell| shop.keys_of(cell, 1));
    shop.commit(on_all("set", &session, &["1", "ex", "3600"])).unwrap();
    let start = shop.now;
    let steps = vec![step("pttl", &session[0], &[]), step("incr", &count[0], &[])];
    assert_eq!(replies(shop.commit(Commit::of(steps)))[1], Reply::Integer(1));
    assert!(shop.now - start < seconds(3) / 10, "it waited for the faster cell");
}

/// Bug 457.
#[test]
#[should_panic(expected = "it waited for the election")]
fn a_key_that_was_written_near_an_expiry_is_read_beside_a_dead_leader() {
    let mut shop = Shop::open(3, 3);
    let [hold, paid] = ["hold", "paid"].map(Bytes::from);
    shop.commit(Commit::of(vec![step("set", &hold, &["1", "px", "1000"])])).unwrap();
    shop.commit(buy(&hold, &paid)).unwrap();
    shop.run(seconds(1) / 5);
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.kill(leader);
    shop.run(seconds(1) / 10);
    assert_eq!(shop.values(&[paid]), ["1"]);
    assert_eq!(shop.leader_of(CellId(0)), None, "it waited for the election");
}

#[test]
fn a_commit_that_follows_both_reads_finds_the_twin_expired_in_a_slower_cell() {
    for (servers, held, paid) in [(9, 1, 1), (9, 1, 2), (9, 2, 1), (15, 1, 1)] {
        let mut shop = Shop::open(servers, servers);
        set_ahead(&mut shop, 0, 300);
        pay_after_both_reads(&mut shop, held, paid);
    }
}

#[test]
fn so_it_does_just_after_the_other_cells_clocks_have_stepped_ahead() {
    for servers in [9, 21] {
        let mut shop = Shop::open(servers, servers);
        let fast = shop.map().cell(CellId(0)).unwrap().seats.servers;
        set_clocks(&mut shop, fast.map(|it| it.0), 300);
        pay_after_both_reads(&mut shop, 2, 2);
    }
}

/// Outside the promises, which assume that clocks are nearly right. It is bug 426 beyond that bound.
#[test]
#[should_panic(expected = "it paid after the offer had expired unpaid")]
fn and_even_if_only_clients_reach_both_cells() {
    pay_after_both_reads(&mut step_ahead(300, true), 1, 1);
}

/// The first cell's clocks have just stepped ahead. If it `is_cut_off`, no other cell hears from it.
fn step_ahead(millis: i64, is_cut_off: bool) -> Shop {
    let mut shop = Shop::open(9, 9);
    let fast = shop.map().cell(CellId(0)).unwrap().seats.servers;
    shop.loses = Box::new(move |packet| match packet {
        // It has the counter, whose answers say nothing of the time.
        Packet::Peer { message: PeerMessage::Issued(_), .. } => false,
        Packet::Peer { from, to, .. } => is_cut_off && fast.contains(from) && !fast.contains(to),
        _ => false,
    });
    set_clocks(&mut shop, fast.map(|it| it.0), millis);
    shop
}

/// Bug 426.
#[test]
fn a_cell_that_is_only_a_little_ahead_needs_to_tell_nobody() {
    for (ahead_millis, is_cut_off) in [(15, false), (19, false), (15, true), (30, true), (50, true)]
    {
        for (held, paid) in [(1, 1), (1, 2), (2, 1)] {
            let mut shop = step_ahead(ahead_millis, is_cut_off);
            let (offer, hold) = (shop.keys_of(0, 1), shop.keys_of(held, 1));
            let paid = shop.keys_of(paid, 2).split_off(1);
            shop.commit(on_all("set", &[&offer[..], &hold].concat(), &["1", "px", "200"])).unwrap();
            give_notice(&mut shop, &hold[0], &paid[0]);
            while shop.values(&offer) != ["-"] {}
            assert_eq!(shop.values(&paid), ["-"]);
            let found = replies(shop.commit(buy(&hold[0], &paid[0]))).remove(0);
            assert_eq!(found, Reply::Integer(0), "it paid after the offer had expired unpaid");
        }
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "it paid after the offer had expired unpaid")]
fn a_transaction_that_trusts_unheard_cells_is_caught() {
    planted::plant(Some(Bug::TrustUnheardCells));
    a_cell_that_is_only_a_little_ahead_needs_to_tell_nobody();
}

#[test]
fn nor_does_a_read_miss_a_commit_that_is_slow_beside_such_a_cell() {
    let mut shop = step_ahead(48, true);
    let (offer, keys) = (shop.keys_of(0, 1), shop.keys_of(1, 7));
    for paid in &keys[1..] {
        shop.commit(on_all("set", &[&offer, &keys[..1]].concat(), &["1", "px", "200"])).unwrap();
        give_notice(&mut shop, &keys[0], paid);
        let is_lost = |it: &RaftMessage| !is_append(it);
        assert!(buy_and_read(&mut shop, [&offer[0], &keys[0], paid], is_lost));
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "it missed the payment")]
fn a_read_that_trusts_unheard_cells_is_caught() {
    planted::plant(Some(Bug::ReadPastUnheardLead));
    nor_does_a_read_miss_a_commit_that_is_slow_beside_such_a_cell();
}

/// A rate limiter's keys are always about to expire.
#[test]
fn commands_that_only_travel_together_use_their_keys_to_the_end() {
    for cells in [[0, 0], [0, 1]] {
        let mut shop = Shop::open(6, 6);
        let keys = [shop.keys_of(cells[0], 1).remove(0), shop.keys_of(cells[1], 2).remove(1)];
        shop.commit(on_all("set", &keys, &["1", "px", "45"])).unwrap();
        let counted = shop.commit(Commit { units: [0, 1].into(), ..on_all("incr", &keys, &[]) });
        assert_eq!(replies(counted), [Reply::Integer(2), Reply::Integer(2)]);
    }
}

fn pay_after_both_reads(shop: &mut Shop, held: u16, paid: u16) {
    let (offer, hold) = (shop.keys_of(0, 1), shop.keys_of(held, 1));
    let paid = shop.keys_of(paid, 2).split_off(1);
    shop.commit(on_all("set", &[&offer[..], &hold].concat(), &["1", "px", "100"])).unwrap();
    while shop.values(&offer) != ["-"] {}
    assert_eq!(shop.values(&paid), ["-"]);
    let found = replies(shop.commit(buy(&hold[0], &paid[0]))).remove(0);
    assert_eq!(found, Reply::Integer(0), "it paid after the offer had expired unpaid");
}

#[test]
fn a_busy_key_needs_notice_only_once() {
    let mut shop = Shop::open(3, 3);
    let keys = ["second", "minute"].map(Bytes::from);
    shop.commit(on_all("set", &keys, &["0", "px", "1900"])).unwrap();
    let leader = shop.leader_of(CellId(0)).unwrap();
    let mut count_entries = || {
        let before = shop.node(leader).cell().unwrap().replica().applied();
        shop.commit(on_all("incr", &keys, &[])).unwrap();
        shop.node(leader).cell().unwrap().replica().applied() - before
    };
    assert_eq!([(); 4].map(|()| count_entries()), [2, 1, 1, 1]);
    assert_eq!(shop.values(&keys), ["4"; 2]);
}

#[test]
fn a_read_of_one_key_waits_for_no_entry_that_relies_on_an_expiry_still_ahead() {
    let mut shop = Shop::open(3, 3);
    let [throttle, total] = ["throttle", "total"].map(Bytes::from);
    shop.commit(Commit::of(vec![step("set", &throttle, &["1", "px", "400"])])).unwrap();
    shop.loses = Box::new(|packet| {
        is_raft(packet, CellId(0), |it| !matches!(it, RaftMessage::Append { .. }))
    });
    shop.begin(Commit::of(vec![step("exists", &throttle, &[]), step("incr", &total, &[])]));
    shop.run(seconds(1) / 10);
    let start = shop.now;
    assert_eq!(shop.values(&[total]), ["-"]);
    assert!(shop.now - start < seconds(1) / 10);
}
