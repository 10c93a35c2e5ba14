//! No write gets `FULL` for room that placement took, while other cells have some.

use std::ops::Range;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Options, Uncommitted, Want};
use huddle_wire::commit::shares::Outcome;
use huddle_wire::coordination::Order;
use huddle_wire::data::ReplyBody;
use huddle_wire::item::Operation;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, KeyHash, Settings};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::bundles::counts;
use crate::commits::on_all;
use crate::harness::{Cluster, Packet};
use crate::seconds;
use crate::shop::{Shop, key};

const CAPACITY_BYTES: u64 = 1_000_000;
const VALUE_BYTES: usize = 1000;
/// They fill four cells to 61%.
const STOCK: Range<u32> = 0..2380;
/// It doesn't host the coordinator.
const CROWDED: CellId = CellId(2);

fn sets(items: impl Iterator<Item = u32>, value_bytes: usize) -> Vec<Change> {
    items.map(|item| Change::set(key(item), vec![7; value_bytes])).collect()
}

fn settings() -> Settings {
    Settings { capacity_bytes: CAPACITY_BYTES, ..Settings::default() }
}

fn open() -> Shop {
    open_on(Cluster::new(12, 12, settings()))
}

fn open_on(cluster: Cluster) -> Shop {
    let mut shop = Shop::empty(cluster);
    shop.restart_router(Options::default());
    grow(&mut shop, STOCK, VALUE_BYTES);
    shop.run(seconds(3));
    shop
}

/// Writes the items as fast as they are taken.
fn grow(shop: &mut Shop, items: Range<u32>, value_bytes: usize) {
    for some in Vec::from_iter(items).chunks(200) {
        let written = shop.try_change(sets(some.iter().copied(), value_bytes));
        assert!(!written.contains(&Written::Full), "a write got FULL at {:?}", fills(shop));
        let refused = written.iter().find(|it| !matches!(it, Written::Applied { .. }));
        assert!(refused.is_none(), "a write was {refused:?} at {:?}", fills(shop));
    }
}

/// In hundredths of the capacity.
fn fills(shop: &Shop) -> [u64; 4] {
    [0, 1, 2, 3].map(|cell| shop.status_of(CellId(cell)).bytes * 100 / CAPACITY_BYTES)
}

fn fullest(shop: &Shop) -> u64 {
    fills(shop).into_iter().max().unwrap()
}

fn moved(shop: &Shop) -> u64 {
    shop.overview().unwrap().moved_total
}

fn order(shop: &mut Shop, order: Order) {
    crate::recovery::order(shop, order).unwrap();
}

/// Reads pages that overlap, and so draw each other toward one cell.
fn gather_by_reading(shop: &mut Shop) {
    let (mut random, mut items, mut pages) =
        (SmallRng::seed_from_u64(7), Vec::from_iter((0..900).map(key)), Vec::new());
    for _ in 0..3 {
        items.shuffle(&mut random);
        pages.extend(items.chunks(100).map(<[Bytes]>::to_vec));
    }
    for _ in 0..3000 {
        let found = shop.query_keys(pages[random.random_range(0..27)].clone(), Want::Values).found;
        assert!(found.iter().all(|it| matches!(it, Found::Value(_))));
        shop.run(seconds(1) / 200);
    }
}

fn gathered_by_moves() -> Shop {
    let mut shop = open_on(Cluster::with_moves_alone(12, settings()));
    gather_by_reading(&mut shop);
    assert!(moved(&shop) > 100, "set-up: nothing was gathered");
    shop
}

fn gathered_by_copies() -> Shop {
    let mut shop = open();
    gather_by_reading(&mut shop);
    let most_bytes = (0..12).map(|server| counts(&shop, server).bytes).max().unwrap();
    assert!(most_bytes > CAPACITY_BYTES / 4, "set-up: the largest bundles take {most_bytes} bytes");
    shop
}

fn assert_copies_fit(shop: &Shop) {
    for (server, node) in shop.nodes() {
        let cell = node.status(shop.now).cell.unwrap();
        assert!(
            cell.bytes + cell.bundles.bytes <= CAPACITY_BYTES,
            "copies overfill server {server}"
        );
    }
}

/// Fills a cell with guests, as gathering did in 0.7. It keeps them until another bug or none is planted.
fn crowd(shop: &mut Shop) {
    planted::plant(Some(Bug::KeepGuestsUntilFull));
    let mut next = 0;
    while shop.status_of(CROWDED).bytes < CAPACITY_BYTES * 96 / 100 {
        shop.gather(next..next + 20, CROWDED);
        next += 20;
    }
    shop.run(seconds(3));
    assert!(fullest(shop) >= 96);
}

fn crowded() -> Shop {
    let mut shop = open();
    crowd(&mut shop);
    shop
}

fn new_keys_of(shop: &Shop, cell: CellId) -> impl Iterator<Item = u32> + use<> {
    let map = shop.map();
    (10_000..).filter(move |&item| map.home(KeyHash::of(&key(item))) == cell)
}

fn assert_all_are_there(shop: &mut Shop, items: Range<u32>) {
    let found = shop.query(items, Want::Presence).found;
    assert!(found.iter().all(|it| matches!(it, Found::Present(_))));
}

fn pause_and_grow(shop: &mut Shop) {
    assert!(fullest(shop) <= 75, "reads filled the cells to {:?}", fills(shop));
    order(shop, Order::PauseMoves(true));
    grow(shop, STOCK, VALUE_BYTES * 13 / 10);
}

#[test]
fn gathering_leaves_room_that_writes_can_use_without_any_move() {
    pause_and_grow(&mut gathered_by_moves());
}

#[test]
fn so_does_gathering_by_copies() {
    let shop = &mut gathered_by_copies();
    pause_and_grow(shop);
    assert_copies_fit(shop);
}

#[test]
#[should_panic(expected = "reads filled the cells")]
fn it_leaves_none_if_only_the_capacity_stops_it() {
    planted::plant(Some(Bug::GatherUntilFull));
    pause_and_grow(&mut gathered_by_moves());
}

fn fill_the_whole_cluster(shop: &mut Shop) {
    grow(shop, STOCK, 1540);
    assert!(fills(shop).iter().sum::<u64>() >= 4 * 92);
    assert_all_are_there(shop, STOCK);
}

#[test]
fn a_burst_of_writes_after_gathering_can_fill_the_whole_cluster() {
    fill_the_whole_cluster(&mut gathered_by_moves());
}

#[test]
fn so_can_one_after_gathering_by_copies() {
    let shop = &mut gathered_by_copies();
    fill_the_whole_cluster(shop);
    assert_copies_fit(shop);
}

fn give_back_unasked(bug: Option<Bug>) {
    let shop = &mut crowded();
    planted::plant(bug);
    shop.run(seconds(5));
    assert!(fullest(shop) <= 87, "the guests have stayed: {:?}", fills(shop));
    let before = moved(shop);
    shop.run(seconds(20));
    assert_eq!(moved(shop), before, "items go on moving");
    assert_all_are_there(shop, STOCK);
}

#[test]
fn a_cell_that_was_filled_with_guests_gives_room_back_before_any_write_asks() {
    give_back_unasked(None);
}

#[test]
#[should_panic(expected = "the guests have stayed")]
fn it_does_not_if_it_waits_to_be_full() {
    give_back_unasked(Some(Bug::KeepGuestsUntilFull));
}

#[test]
fn a_burst_of_writes_waits_for_guests_to_leave() {
    let shop = &mut crowded();
    grow(shop, STOCK, VALUE_BYTES * 3 / 2);
    assert_all_are_there(shop, STOCK);
}

#[test]
fn they_leave_for_it_while_moves_are_paused_and_only_then() {
    let shop = &mut crowded();
    order(shop, Order::PauseMoves(true));
    planted::plant(None);
    let assert_at_rest = |shop: &mut Shop| {
        shop.run(seconds(3));
        let before = moved(shop);
        gather_by_reading(shop);
        assert_eq!(moved(shop), before, "items move though no write waits");
    };
    assert_at_rest(shop);
    assert!(fullest(shop) >= 96);
    grow(shop, STOCK, VALUE_BYTES * 3 / 2);
    assert_at_rest(shop);
    assert_all_are_there(shop, STOCK);
}

#[test]
fn they_do_so_under_leaders_that_were_elected_during_the_pause() {
    for leader_of in [|it: &Shop| it.leader_of(CROWDED), Shop::coordinator_leader] {
        let shop = &mut crowded();
        order(shop, Order::PauseMoves(true));
        planted::plant(None);
        shop.run(seconds(3));
        let (before, leader) = (moved(shop), leader_of(shop).unwrap());
        shop.kill(leader);
        shop.run(seconds(10));
        assert_eq!(moved(shop), before, "items move though no write waits");
        grow(shop, STOCK, VALUE_BYTES * 3 / 2);
        shop.settle();
        assert_all_are_there(shop, STOCK);
    }
}

#[test]
#[should_panic(expected = "a write got FULL")]
fn it_is_refused_if_no_write_waits() {
    let shop = &mut crowded();
    planted::plant(Some(Bug::RefuseBesideGuests));
    grow(shop, STOCK, VALUE_BYTES * 3 / 2);
}

#[test]
fn so_does_one_large_write_and_a_commit_on_several_cells() {
    let shop = &mut crowded();
    let large = new_keys_of(shop, CROWDED).take(1);
    shop.change(sets(large, 250_000));

    let shop = &mut crowded();
    let items = [CROWDED, CellId(0)].into_iter().flat_map(|it| new_keys_of(shop, it).take(4));
    let keys = Vec::from_iter(items.map(key));
    shop.commit(on_all("set", &keys, &[&"x".repeat(30_000)])).unwrap();
}

#[test]
fn so_does_a_write_beside_tiny_guests_whose_pointers_take_as_much() {
    let shop = &mut open();
    planted::plant(Some(Bug::KeepGuestsUntilFull));
    let free_bytes = CAPACITY_BYTES * 98 / 100 - shop.status_of(CROWDED).bytes;
    let mut own = new_keys_of(shop, CROWDED);
    shop.change(sets(own.by_ref().take(1), free_bytes as usize - 60_000));
    grow(shop, 20_000..22_500, 1);
    shop.gather(20_000..22_500, CROWDED);
    shop.run(seconds(3));
    shop.change(sets(own.take(1), 48_000));
}

/// Bug 504.
#[test]
fn so_does_a_write_beside_a_guest_that_is_never_left_alone() {
    let shop = &mut open();
    let guest = new_keys_of(shop, CellId(0)).next().unwrap();
    shop.change(sets(guest..guest + 1, 200_000));
    assert_eq!(shop.gather(guest..guest + 1, CROWDED), 1);
    let append = Change::run(key(guest), vec![Operation::Append("x".into())]);
    let large = new_keys_of(shop, CROWDED).take(1);
    let ticket = shop.begin_write(sets(large, 250_000));
    let mut appends = Vec::new();
    while !shop.finished.contains_key(&ticket) {
        appends.retain(|it| !shop.finished.contains_key(it));
        while appends.len() < 8 {
            appends.push(shop.begin_write(vec![append.clone()]));
        }
        shop.step();
    }
    let written = shop.end_write(ticket);
    assert!(matches!(written[..], [Written::Applied { .. }]), "{written:?}");
    for ticket in appends {
        let written = shop.end_write(ticket);
        assert!(matches!(written[..], [Written::Ran(_)]), "{written:?}");
    }
}

#[test]
fn a_write_that_guests_can_not_make_room_for_is_refused_at_once_and_moves_nothing() {
    let shop = &mut crowded();
    let (began, before) = (shop.now, moved(shop));
    let large = new_keys_of(shop, CROWDED).take(1);
    assert!(matches!(shop.try_change(sets(large, 600_000))[..], [Written::Full]));
    let items = [CROWDED, CellId(0)].into_iter().flat_map(|it| new_keys_of(shop, it).take(1));
    let keys = Vec::from_iter(items.map(key));
    let ended = shop.commit(on_all("set", &keys, &[&"x".repeat(600_000)]));
    assert!(matches!(ended, Err(Uncommitted::Full { .. })), "{ended:?}");
    assert!(shop.now - began < seconds(1));
    shop.run(seconds(3));
    assert_eq!(moved(shop), before);
}

#[test]
fn a_cluster_that_writes_have_filled_says_so_and_comes_to_rest() {
    let shop = &mut crowded();
    planted::plant(None);
    for item in 10_000.. {
        match &shop.try_change(sets(item..item + 1, VALUE_BYTES))[0] {
            Written::Applied { .. } => {}
            Written::Full => break,
            other => panic!("a write was {other:?} at {:?}", fills(shop)),
        }
    }
    let cells = fills(shop);
    assert!(cells.iter().all(|&it| it >= 92), "a write was refused at {cells:?}");
    shop.run(seconds(10));
    let before = moved(shop);
    shop.run(seconds(20));
    assert_eq!(moved(shop), before, "items go on moving");
}

#[test]
fn a_write_that_waits_for_a_used_up_budget_is_not_told_that_the_cell_is_full() {
    let shop = &mut crowded();
    shop.run(seconds(65));
    order(shop, Order::SetMoveBudget(30));
    let (began, before) = (shop.now, moved(shop));
    let large = new_keys_of(shop, CROWDED).next().unwrap();
    loop {
        match &shop.try_change(sets(large..large + 1, 80_000))[0] {
            Written::Applied { .. } => break,
            Written::Full => panic!("the write was refused for good"),
            _ => assert!(shop.now - began < seconds(200), "no room was made"),
        }
        let minutes = (shop.now - began).as_secs() / 60 + 1;
        assert!(moved(shop) - before <= 30 * minutes, "the budget was passed");
    }
    assert!(shop.now - began > seconds(60), "set-up: one minute's budget was enough");
}

#[test]
fn nor_is_one_whose_answer_is_lost_with_its_leader() {
    let shop = &mut crowded();
    let (leader, large) = (shop.leader_of(CROWDED).unwrap(), new_keys_of(shop, CROWDED).take(1));
    let is_busy = |packet: &Packet| {
        matches!(packet, Packet::Reply(_, reply)
            if matches!(&reply.body, ReplyBody::Commit(it) if it.outcome == Outcome::Busy))
    };
    let ticket = shop.begin_write(sets(large, 100_000));
    shop.wait_until("it is told to try again", |cluster| cluster.network.iter().any(is_busy));
    shop.network.retain(|packet| !is_busy(packet));
    shop.kill(leader);
    let written = shop.end_write(ticket);
    assert!(matches!(written[..], [Written::Applied { .. }]), "{written:?}");
}

/// Elects another leader of the coordinator, which hears only the crowded cell and its own. It fills that one too.
fn elect_unhearing_coordinator(shop: &mut Shop) {
    let free_bytes = CAPACITY_BYTES * 96 / 100 - shop.status_of(CellId(0)).bytes;
    let large = new_keys_of(shop, CellId(0)).take(1);
    shop.change(sets(large, free_bytes as usize));
    shop.loses = Box::new(
        |packet| matches!(packet, Packet::Peer { message: PeerMessage::Report(it), .. } if it.cell != CROWDED && it.cell != CellId(0)),
    );
    let leader = shop.coordinator_leader().unwrap();
    shop.kill(leader);
    while shop.coordinator_leader().is_none() {
        shop.run(seconds(1) / 10);
    }
}

/// Bug 507.
#[test]
fn nor_is_one_that_comes_before_the_coordinator_has_heard_the_other_cells() {
    let shop = &mut crowded();
    elect_unhearing_coordinator(shop);
    shop.run(seconds(2));
    let large = new_keys_of(shop, CROWDED).take(1);
    let ticket = shop.begin_write(sets(large, 100_000));
    shop.run(seconds(1) / 10);
    shop.loses = Box::new(|_| false);
    let written = shop.end_write(ticket);
    assert!(matches!(written[..], [Written::Applied { .. }]), "{written:?}");
}

#[test]
fn a_write_does_not_wait_for_the_room_of_cells_that_stay_unheard() {
    let shop = &mut crowded();
    elect_unhearing_coordinator(shop);
    shop.run(seconds(6));
    let large = new_keys_of(shop, CROWDED).take(1);
    assert!(matches!(shop.try_change(sets(large, 100_000))[..], [Written::Full]));
}
