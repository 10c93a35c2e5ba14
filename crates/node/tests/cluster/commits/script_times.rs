//! What cells do with the times that scripts have seen.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::ShownTime;
use huddle_router::{Found, Output, QueryRequest, Uncommitted, Want};
use huddle_wire::CellId;
use huddle_wire::ask::Ask;
use huddle_wire::commit::Commit;
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::step::Limit;

use super::Ended;
use crate::harness::Packet;
use crate::items::set_clocks;
use crate::seconds;
use crate::shop::{Shop, key};

/// The time that a script on the key would see.
fn time_of(shop: &mut Shop, key: &Bytes) -> UnixMillis {
    let (now, request) = (shop.now, QueryRequest::new(vec![key.clone()], Want::Values));
    let ticket = shop.router().query(now, QueryRequest { asks: vec![Ask::Record], ..request });
    let Output::Answered(_, answered) = shop.finish(ticket.unwrap()) else { unreachable!() };
    let Found::Record(seen) = &answered.found[0] else { panic!("{answered:?}") };
    seen.wall_time.plus(seen.doubt_millis)
}

fn show(shop: &mut Shop, key: &Bytes, time: UnixMillis, is_key_late: bool) -> Ended {
    shop.commit(Commit::of(vec![ShownTime { time, is_key_late }.step(key.clone())]))
}

#[test]
fn a_script_that_comes_to_a_key_late_conflicts_with_one_that_saw_a_later_time() {
    let mut shop = Shop::open(3, 3);
    for key in [key(0), "absent".into()] {
        let [early, late] = [(); 2].map(|()| time_of(&mut shop, &key));
        show(&mut shop, &key, late, false).unwrap();
        assert_eq!(show(&mut shop, &key, early, true), Err(Uncommitted::Conflict));
        show(&mut shop, &"another".into(), early, true).unwrap();
    }
}

#[test]
fn the_next_script_sees_a_later_time_though_the_clocks_were_set_back_before_the_commit() {
    let mut shop = Shop::open(3, 3);
    set_clocks(&mut shop, 0..3, 900);
    shop.run(seconds(1));
    let time = time_of(&mut shop, &key(0));
    set_clocks(&mut shop, 0..3, 0);
    show(&mut shop, &key(0), time, false).unwrap();
    assert!(time < time_of(&mut shop, &key(0)));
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
    show(shop, &key(item), time, false)
}

const REFUSED: Ended = Err(Uncommitted::Limit { step: 0, limit: Limit::ClocksSetBack });

#[test]
fn after_a_long_step_back_it_is_refused_until_the_clocks_have_caught_up() {
    let (mut shop, item) = set_back_by(12_000);
    assert_eq!(read_time(&mut shop, item), REFUSED);
    shop.commit(super::on_all("expire", &[key(item)], &["60"])).unwrap();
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
    move_from_a_cell_that_is_ahead(800);
}

#[test]
fn and_to_one_that_is_seconds_slower() {
    move_from_a_cell_that_is_ahead(2500);
}

fn move_from_a_cell_that_is_ahead(millis: i64) {
    let mut shop = Shop::open(6, 6);
    let servers = shop.map().cell(CellId(1)).unwrap().seats.servers.map(|it| it.0);
    set_clocks(&mut shop, servers, millis);
    shop.run(seconds(1));
    let item = shop.native_of(CellId(1));
    let time = time_of(&mut shop, &key(item));
    show(&mut shop, &key(item), time, false).unwrap();
    assert_eq!(shop.gather(item..item + 1, CellId(0)), 1);
    assert!(time < time_of(&mut shop, &key(item)));
}

#[test]
fn a_time_from_before_a_long_step_back_doesnt_keep_the_cell_in_doubt() {
    let mut shop = Shop::open(3, 3);
    let time = time_of(&mut shop, &key(0)).plus(3_600_000);
    show(&mut shop, &key(0), time, false).unwrap();
    shop.commit(super::on_all("expire", &[key(1)], &["60"])).unwrap();
}
