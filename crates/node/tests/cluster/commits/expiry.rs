//! Keys of two cells that expire together, while one of the cells is slow or has another time of day.

use bytes::Bytes;
use huddle_commands::Reply;
use huddle_router::{Found, Output, QueryRequest, Uncommitted, Want};
use huddle_wire::CellId;
use huddle_wire::commit::Commit;

use super::{is_settle, on_all, replies, step};
use crate::harness::Packet;
use crate::items::set_clocks;
use crate::seconds;
use crate::shop::Shop;

/// One key in each of two cells. The first expires no later than the second.
fn with_expiring_keys() -> (Shop, Vec<Bytes>) {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["1", "px", "200"])).unwrap();
    shop.run(seconds(1) / 20);
    (shop, keys)
}

/// Keeps requests from the second cell until both keys have expired.
fn delay_second_cell(shop: &mut Shop) {
    let (until, mut held) = (shop.now + seconds(3) / 10, Vec::new());
    while shop.now < until {
        shop.step();
        let is_for_it = |it: &Packet| matches!(it, Packet::Request(_, it) if it.cell == CellId(1));
        while let Some(at) = shop.network.iter().position(is_for_it) {
            held.extend(shop.network.remove(at));
        }
    }
    assert!(!held.is_empty());
    shop.network.extend(held);
}

#[test]
fn a_query_that_need_not_be_a_snapshot_sees_both_or_neither() {
    let (mut shop, keys) = with_expiring_keys();
    let request = QueryRequest { is_snapshot: false, ..QueryRequest::new(keys, Want::Values) };
    let now = shop.now;
    let ticket = shop.router().query(now, request).unwrap();
    delay_second_cell(&mut shop);
    let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
    assert!(answered.found.iter().all(|it| matches!(it, Found::Absent(_))), "{answered:?}");
}

#[test]
fn a_commit_sees_both_or_neither() {
    let (mut shop, keys) = with_expiring_keys();
    let ticket = shop.begin(on_all("incr", &keys, &[]));
    delay_second_cell(&mut shop);
    let replies = replies(shop.end(ticket));
    assert_eq!(replies[0], replies[1], "it saw one key without the other");
}

#[test]
fn a_watched_key_that_expires_before_the_decision_is_a_conflict() {
    let (mut shop, keys) = with_expiring_keys();
    let watch = Commit { watched: keys[..1].to_vec(), ..Commit::default() };
    let expected = vec![(keys[0].clone(), shop.commit(watch).unwrap().versions[0])];
    let ticket = shop.begin(Commit { expected, ..on_all("set", &keys[1..], &["2"]) });
    delay_second_cell(&mut shop);
    assert_eq!(shop.end(ticket), Err(Uncommitted::Conflict));
    assert_eq!(shop.values(&keys), ["-", "-"]);
}

#[test]
fn times_to_live_run_from_the_decision_even_if_the_router_settles_nothing() {
    let (mut shop, keys) = with_expiring_keys();
    let ticket = shop.begin(on_all("set", &keys, &["2", "ex", "60"]));
    delay_second_cell(&mut shop);
    let earliest = (shop.now + seconds(60)).micros as i64 / 1000;
    shop.intercept(is_settle);
    shop.end(ticket).unwrap();
    shop.run(seconds(2));
    let expiries = replies(shop.commit(on_all("pexpiretime", &keys, &[])));
    assert_eq!(expiries[0], expiries[1]);
    assert!(matches!(expiries[0], Reply::Integer(at) if at >= earliest), "{expiries:?}");
}

fn set_ahead(shop: &mut Shop, cell: u16, millis: i64) {
    let servers = shop.map().cell(CellId(cell)).unwrap().seats.servers.map(|it| it.0);
    set_clocks(shop, servers, millis);
    shop.run(seconds(10));
}

#[test]
fn commits_and_queries_get_through_while_one_of_their_keys_expires_in_each_millisecond() {
    for (fast_cell, ahead_millis) in [(0, 0), (0, 200), (1, 200)] {
        let mut shop = Shop::open(6, 6);
        set_ahead(&mut shop, fast_cell, ahead_millis);
        let keys = [shop.keys_of(0, 1000), shop.keys_of(1, 1000)];
        let lives = keys.iter().flat_map(|keys| keys.iter().zip(50..));
        let set = |(key, life): (_, u32)| step("set", key, &["1", "px", &life.to_string()]);
        shop.commit(Commit::of(lives.map(set).collect())).unwrap();
        let ticket = shop.begin(on_all("pttl", &keys.concat(), &[]));
        delay_second_cell(&mut shop);
        let lives = replies(shop.end(ticket));
        assert_eq!(lives[..1000], lives[1000..]);
        assert!(lives[0] == Reply::Integer(-2) && lives[999] != lives[0]);
        let values = shop.values(&keys.concat());
        assert_eq!(values[..1000], values[1000..]);
        assert_eq!([&values[0], &values[999]], ["-", "1"]);
    }
}

#[test]
fn no_query_is_torn_at_a_follower_whose_clock_is_a_little_behind_its_leaders() {
    let mut shop = Shop::open(6, 6);
    let (keys, leader) = (shop.spread_keys(), shop.leader_of(CellId(1)).unwrap());
    set_clocks(&mut shop, [leader], 18);
    shop.run(seconds(10));
    for phase in 0..20 {
        shop.commit(on_all("set", &keys, &["1", "px", &(100 + phase).to_string()])).unwrap();
        for _ in 0..50 {
            let values = shop.values(&keys);
            assert_eq!(values[0], values[1]);
        }
        assert_eq!(shop.values(&keys), ["-"; 2]);
    }
}

#[test]
fn a_cell_whose_clocks_are_far_ahead_ends_no_life_in_another() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    set_ahead(&mut shop, 1, 3_600_000);
    shop.commit(on_all("set", &keys[..1], &["1", "ex", "60"])).unwrap();
    let ended = shop.commit(on_all("incr", &keys, &[]));
    assert!(matches!(ended, Err(Uncommitted::Unreachable { .. })), "{ended:?}");
    assert_eq!(shop.values(&keys), ["1", "-"]);
}
