//! What cells do with the times that scripts have seen.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::{Showing, ShownTime};
use huddle_router::{Found, Output, QueryRequest, Uncommitted, Want};
use huddle_wire::CellId;
use huddle_wire::ask::Ask;
use huddle_wire::commit::Commit;
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::step::Limit;

use super::last_moment::{is_append, is_raft};
use super::{Ended, on_all, step};
use crate::harness::Packet;
use crate::items::set_clocks;
use crate::seconds;
use crate::shop::{Shop, key};

/// More than it takes to lock a key.
const LEAD_MILLIS: i64 = 30;

/// The time that a script would read with the key.
fn time_of(shop: &mut Shop, key: &Bytes) -> UnixMillis {
    let (now, request) = (shop.now, QueryRequest::new(vec![key.clone()], Want::Values));
    let ticket = shop.router().query(now, QueryRequest { asks: vec![Ask::Record], ..request });
    let Output::Answered(_, answered) = shop.finish(ticket.unwrap()) else { unreachable!() };
    let Found::Record(seen) = &answered.found[0] else { panic!("{answered:?}") };
    seen.wall_time.plus(seen.doubt_millis)
}

/// The commit of a script on the key that has read `TIME`, and found that a little after `read`.
fn showing(key: &Bytes, read: UnixMillis) -> Commit {
    let time = read.plus(LEAD_MILLIS);
    let steps = vec![ShownTime { time, showing: Showing::Ahead }.step(key.clone())];
    Commit { instant: Some(time), ..Commit::of(steps) }
}

fn show(shop: &mut Shop, key: &Bytes, read: UnixMillis) -> Ended {
    shop.commit(showing(key, read))
}

/// The same in format 10.
fn show_as_of_old(shop: &mut Shop, key: &Bytes, time: UnixMillis, showing: Showing) -> Ended {
    shop.commit(Commit::of(vec![ShownTime { time, showing }.step(key.clone())]))
}

/// Bug 565. A script bids just before a sale ends, and its cell is slow for so long.
#[test]
fn a_script_is_late_or_is_seen_by_whoever_sees_an_expiry_after_its_time() {
    let mut in_time = 0;
    for (slow_millis, sale_cell) in [0, 4, 8, 40].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut shop = Shop::open(6, 6);
        let keys = [shop.keys_of(sale_cell, 2).remove(1), shop.keys_of(1, 1).remove(0)];
        shop.commit(on_all("set", &keys, &["0"])).unwrap();
        let end = UnixMillis(shop.now.micros as i64 / 1000 + 100);
        shop.commit(on_all("pexpireat", &keys[..1], &[&end.0.to_string()])).unwrap();
        shop.wait_until("it is time", |it| it.now.micros as i64 / 1000 >= end.0 - LEAD_MILLIS);
        let mut bid = showing(&keys[1], end.plus(-LEAD_MILLIS));
        bid.steps.push(step("incr", &keys[1], &[]));
        let bidding = shop.begin(bid);
        shop.loses = Box::new(|packet| is_raft(packet, CellId(1), is_append));
        shop.run(seconds(slow_millis) / 1000);
        shop.loses = Box::new(|_| false);
        let mut snapshot = shop.values(&keys);
        while snapshot[0] != "-" {
            snapshot = shop.values(&keys);
        }
        let ended = shop.end(bidding);
        assert!(matches!(ended, Ok(_) | Err(Uncommitted::Late { .. })), "{ended:?}");
        assert_eq!(snapshot[1], if ended.is_ok() { "1" } else { "0" }, "it came after its time");
        in_time += usize::from(ended.is_ok());
    }
    assert!((2..8).contains(&in_time), "set-up: {in_time} were in time");
}

#[test]
fn nobody_sees_it_before_its_time_in_any_of_its_cells() {
    let mut shop = Shop::open(6, 6);
    super::expiry::set_ahead(&mut shop, 0, 200);
    let keys = shop.spread_keys();
    let instant = time_of(&mut shop, &keys[0]).plus(100);
    let writing = shop.begin(Commit { instant: Some(instant), ..on_all("set", &keys, &["1"]) });
    while shop.values(&keys[..1]) != ["1"] {}
    assert!(instant < time_of(&mut shop, &keys[1]));
    shop.end(writing).unwrap();
}

#[test]
fn an_old_entry_that_came_to_a_key_late_conflicts_with_one_that_saw_a_later_time() {
    let mut shop = Shop::open(3, 3);
    for key in [key(0), "absent".into()] {
        let [early, late] = [(); 2].map(|()| time_of(&mut shop, &key));
        show_as_of_old(&mut shop, &key, late, Showing::WithKey).unwrap();
        let ended = show_as_of_old(&mut shop, &key, early, Showing::BeforeKey);
        assert_eq!(ended, Err(Uncommitted::Conflict));
        show_as_of_old(&mut shop, &"another".into(), early, Showing::BeforeKey).unwrap();
    }
}

#[test]
fn no_script_takes_effect_with_an_earlier_time_though_the_clocks_were_set_back_after_the_last() {
    let mut shop = Shop::open(6, 6);
    set_clocks(&mut shop, 0..6, 900);
    shop.run(seconds(1));
    let keys = shop.spread_keys();
    let read = time_of(&mut shop, &keys[0]).plus(100);
    let mut both = showing(&keys[0], read);
    both.steps.extend(showing(&keys[1], read).steps);
    shop.commit(both).unwrap();
    set_clocks(&mut shop, 0..6, 0);
    for key in &keys {
        assert!(matches!(show(&mut shop, key, read), Err(Uncommitted::Late { .. })));
    }
}

#[test]
fn the_next_script_sees_a_later_time_though_the_clocks_were_set_back_before_the_commit() {
    let mut shop = Shop::open(3, 3);
    set_clocks(&mut shop, 0..3, 900);
    shop.run(seconds(1));
    let time = time_of(&mut shop, &key(0));
    set_clocks(&mut shop, 0..3, 0);
    show(&mut shop, &key(0), time).unwrap();
    assert!(time.plus(LEAD_MILLIS) < time_of(&mut shop, &key(0)));
}

/// A script on the key saw the time while all clocks were so much ahead.
fn set_back_by(millis: i64) -> (Shop, u32) {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(1));
    set_clocks(&mut shop, 0..6, millis);
    shop.run(seconds(3));
    read_time(&mut shop, item).unwrap();
    set_clocks(&mut shop, 0..6, 0);
    shop.run(seconds(3));
    (shop, item)
}

fn read_time(shop: &mut Shop, item: u32) -> Ended {
    let time = time_of(shop, &key(item));
    show(shop, &key(item), time)
}

const REFUSED: Ended = Err(Uncommitted::Limit { step: 0, limit: Limit::ClocksSetBack });

#[test]
fn after_a_long_step_back_it_is_refused_until_the_clocks_have_caught_up() {
    let (mut shop, item) = set_back_by(12_000);
    assert_eq!(read_time(&mut shop, item), REFUSED);
    shop.commit(on_all("expire", &[key(item)], &["60"])).unwrap();
    shop.run(seconds(9));
    read_time(&mut shop, item).unwrap();
}

#[test]
fn or_until_an_operator_accepts_them_whatever_becomes_of_its_key() {
    let changes: [fn(&mut Shop, u32); 3] = [
        |shop, item| assert_eq!(shop.gather(item..item + 1, CellId(0)), 1),
        |shop, _| {
            shop.kill_cell(1).into_iter().for_each(|server| shop.start(server));
            shop.wait_until_ready();
        },
        |shop, _| {
            shop.order(Order::DrainCell(CellId(1))).unwrap();
            shop.wait_until("it is drained", |it| it.map().live_cells().count() == 1);
        },
    ];
    for change in changes {
        let (mut shop, item) = set_back_by(3_600_000);
        change(&mut shop, item);
        assert_eq!(read_time(&mut shop, item), REFUSED);
        shop.order(Order::AcceptClocks).unwrap();
        shop.run(seconds(1));
        read_time(&mut shop, item).unwrap();
    }
}

#[test]
fn it_is_also_refused_if_its_key_had_moved_before_the_step() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(1));
    set_clocks(&mut shop, 0..6, 3_600_000);
    shop.run(seconds(3));
    read_time(&mut shop, item).unwrap();
    assert_eq!(shop.gather(item..item + 1, CellId(0)), 1);
    set_clocks(&mut shop, 0..6, 0);
    shop.run(seconds(3));
    assert_eq!(read_time(&mut shop, item), REFUSED);
}

#[test]
fn the_order_counts_though_it_comes_before_the_clocks_have_been_compared() {
    let mut shop = Shop::open(3, 3);
    set_clocks(&mut shop, 0..3, 3_600_000);
    shop.run(seconds(3));
    read_time(&mut shop, 0).unwrap();
    shop.loses =
        Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::TimeOfDay(_), .. }));
    let leader = shop.leader_of(CellId(0)).unwrap();
    set_clocks(&mut shop, [(leader + 1) % 3], 0);
    shop.order(Order::AcceptClocks).unwrap();
    shop.run(seconds(1) / 2);
    set_clocks(&mut shop, 0..3, 0);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(3));
    read_time(&mut shop, 0).unwrap();
}

#[test]
fn a_script_sees_a_later_time_after_the_key_has_moved_to_a_slower_cell() {
    move_from_a_cell_that_is_ahead(800, show);
}

/// The faster cell is in too long a doubt for a commit to hold its keys throughout.
#[test]
fn and_to_one_that_is_seconds_slower() {
    move_from_a_cell_that_is_ahead(2500, |shop, key, read| {
        show_as_of_old(shop, key, read.plus(LEAD_MILLIS), Showing::WithKey)
    });
}

// Expected to fail: what bug 565's fix costs.
#[test]
#[should_panic(expected = "the script has failed")]
fn a_script_reads_the_time_in_a_cell_that_is_seconds_ahead() {
    move_from_a_cell_that_is_ahead(2500, |shop, key, read| {
        show(shop, key, read).inspect_err(|it| panic!("the script has failed: {it:?}"))
    });
}

fn move_from_a_cell_that_is_ahead(millis: i64, show: fn(&mut Shop, &Bytes, UnixMillis) -> Ended) {
    let mut shop = Shop::open(6, 6);
    let servers = shop.map().cell(CellId(1)).unwrap().seats.servers.map(|it| it.0);
    set_clocks(&mut shop, servers, millis);
    shop.run(seconds(1));
    let item = shop.native_of(CellId(1));
    let time = time_of(&mut shop, &key(item));
    show(&mut shop, &key(item), time).unwrap();
    assert_eq!(shop.gather(item..item + 1, CellId(0)), 1);
    assert!(time.plus(LEAD_MILLIS) < time_of(&mut shop, &key(item)));
}

#[test]
fn a_time_from_before_a_long_step_back_doesnt_keep_the_cell_in_doubt() {
    let mut shop = Shop::open(3, 3);
    let time = time_of(&mut shop, &key(0)).plus(3_600_000);
    assert!(matches!(show(&mut shop, &key(0), time), Err(Uncommitted::Unreachable { .. })));
    show_as_of_old(&mut shop, &key(0), time, Showing::WithKey).unwrap();
    shop.commit(on_all("expire", &[key(1)], &["60"])).unwrap();
}
