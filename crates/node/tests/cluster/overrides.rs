//! The override loses only the writes that its disk lacks. Afterwards every key has one owner.

use std::ops::Range;

use huddle_router::{Change, Found, Options, Want};
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::{CellId, KeyHash, RequestId, ServerId, Settings};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::write_offs::cut_off;

/// Cell 1 goes on from the disk of server 3, which was killed earlier.
fn override_with_old_disk(shop: &mut Shop) {
    (4..6).for_each(|server| shop.wipe(server));
    shop.servers[3].trusts_own_disk = true;
    (3..6).for_each(|server| shop.start(server));
    shop.wait_until_ready();
}

fn kill_one_of_cell_1(shop: &mut Shop) {
    shop.run(seconds(1));
    shop.kill(3);
    shop.run(seconds(2));
}

fn owners(shop: &Shop, item: u32) -> Vec<CellId> {
    let leaders = shop.nodes().filter_map(|(_, it)| it.cell()).filter(|it| it.replica().leads());
    leaders.filter(|cell| cell.inspect(&key(item)).owned.is_some()).map(|it| it.id()).collect()
}

/// Orders a move without waiting for it.
fn order_move(shop: &mut Shop, items: Range<u32>, source: u16, target: u16) {
    if let Some(leader) = shop.leader_of(CellId(source)) {
        let (target, keys) = (CellId(target), items.map(key).collect());
        shop.tell(leader, Control::Move { id: RequestId(1), target, keys });
    }
}

#[test]
fn keys_that_had_moved_in_or_out_have_one_owner_after_the_override() {
    let mut shop = Shop::open(9, 9);
    shop.gather(0..100, CellId(1));
    shop.gather(100..200, CellId(0));
    kill_one_of_cell_1(&mut shop);
    shop.gather(0..100, CellId(2));
    shop.write(0..100);
    shop.gather(100..150, CellId(1));
    shop.settle();
    override_with_old_disk(&mut shop);

    shop.forget(100..150);
    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    shop.read(ITEMS);
    assert!((0..100).all(|item| owners(&shop, item) == [CellId(2)]));
    shop.write(ITEMS);
    shop.gather(ITEMS, CellId(1));
    shop.read(ITEMS);
}

#[test]
fn a_key_that_was_deleted_in_a_sound_cell_stays_deleted_after_the_override() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(0));
    shop.gather(item..item + 1, CellId(1));
    kill_one_of_cell_1(&mut shop);
    shop.gather(item..item + 1, CellId(0));
    shop.delete(item..item + 1);
    override_with_old_disk(&mut shop);

    shop.read(ITEMS);
    assert_eq!(owners(&shop, item), []);
}

/// Overrides cell 1 beside servers 4 and 5, which are only cut off. A new machine stands in for 4.
fn override_beside_two_that_run() -> Shop {
    let mut shop = Shop::open(10, 9);
    shop.wipe(9);
    kill_one_of_cell_1(&mut shop);
    cut_off(&mut shop, 4..6);
    shop.run(seconds(11));
    shop.servers[3].trusts_own_disk = true;
    shop.servers[9].borrowed_id = Some(ServerId(4));
    [3, 9].into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(20));
    shop.write(ITEMS);
    shop
}

/// Lets them reach all but the overridden server and its new peer.
fn cut_off_the_old_pair(shop: &mut Shop) {
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer { from, to, .. } => [(from, to), (to, from)]
            .iter()
            .any(|(a, b)| (4..6).contains(&a.0) && [3, 9].contains(&b.0)),
        _ => false,
    });
}

fn assert_old_pair_stays_silent(shop: &mut Shop) {
    cut_off_the_old_pair(shop);
    let end = shop.now + seconds(30);
    while shop.now < end {
        shop.step();
        let now = shop.now;
        assert!((4..6).all(|server| !shop.node(server).is_ready(now)), "the old pair serves");
    }
}

#[test]
fn two_servers_that_were_cut_off_during_the_override_serve_only_beside_the_third() {
    let mut shop = override_beside_two_that_run();
    assert_old_pair_stays_silent(&mut shop);
    shop.kill(4);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(10));
    shop.read(ITEMS);
}

#[test]
fn a_server_of_a_sound_cell_that_missed_an_override_goes_on_when_a_peer_dies() {
    for delay in [1, 5, 12] {
        let mut shop = Shop::open(9, 9);
        shop.kill(8);
        kill_one_of_cell_1(&mut shop);
        override_with_old_disk(&mut shop);
        shop.run(seconds(20));
        shop.start(8);
        shop.run(seconds(delay));
        shop.kill(7);
        shop.run(seconds(30));
        shop.read(ITEMS);
    }
}

// Expected to fail: bug 97. Their disks don't record that they missed the override.
#[test]
#[should_panic(expected = "the old pair serves")]
fn two_servers_that_were_cut_off_during_the_override_stay_silent_after_a_restart() {
    let mut shop = override_beside_two_that_run();
    cut_off_the_old_pair(&mut shop);
    shop.run(seconds(3));
    (4..6).for_each(|server| shop.kill(server));
    (4..6).for_each(|server| shop.start(server));
    assert_old_pair_stays_silent(&mut shop);
}

// Expected to fail: bug 31. The recovery needs every cell, and the override must work without.
#[test]
#[should_panic(expected = "it answers for an item that it gave away")]
fn an_overridden_cell_beside_one_that_is_down_gives_no_old_value() {
    let mut shop = Shop::open(9, 9);
    let item = shop.native_of(CellId(1));
    kill_one_of_cell_1(&mut shop);
    shop.gather(item..item + 1, CellId(2));
    shop.change(vec![Change::set(key(item), "new")]);
    (6..9).for_each(|server| shop.kill(server));
    override_with_old_disk(&mut shop);

    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    let found = shop.query(item..item + 1, Want::Values).found;
    assert_eq!(found, [Found::Unreachable], "it answers for an item that it gave away");
}

#[test]
fn the_override_uses_no_number_of_a_move_again() {
    let mut shop = Shop::open(9, 9);
    let (map, second) = (shop.map(), shop.native_of(CellId(0)));
    let natives = ITEMS.filter(|&item| map.home(KeyHash::of(&key(item))) == CellId(2));
    let earlier = Vec::from_iter(natives.take(8));
    earlier.iter().for_each(|&item| _ = shop.gather(item..item + 1, CellId(0)));
    kill_one_of_cell_1(&mut shop);
    // Their home is down, so these moves stay open at their source.
    (6..9).for_each(|server| shop.kill(server));
    for item in earlier {
        order_move(&mut shop, item..item + 1, 0, 1);
        shop.run(seconds(1));
    }
    override_with_old_disk(&mut shop);

    order_move(&mut shop, second..second + 1, 0, 1);
    shop.run(seconds(5));
    assert_eq!(owners(&shop, second).len(), 1);
    (6..9).for_each(|server| shop.start(server));
    shop.run(seconds(20));
    shop.notices.clear();
    shop.gather(second..second + 1, CellId(1));
    assert_eq!(owners(&shop, second), [CellId(1)]);
}

#[test]
fn the_override_spends_no_permit_twice() {
    let mut shop = Shop::open_with(6, 6, Settings { move_budget: 40.into(), ..hashed() });
    kill_one_of_cell_1(&mut shop);
    let began = shop.now;
    assert_eq!(shop.gather(0..100, CellId(0)), 40);
    shop.run(seconds(2));
    override_with_old_disk(&mut shop);

    assert_eq!(shop.gather(100..200, CellId(0)), 0);
    assert!(shop.now - began < seconds(60));
    shop.run(seconds(62));
    assert_eq!(shop.gather(100..200, CellId(0)), 40);
}

#[test]
fn the_override_comes_at_a_random_moment_among_moves_and_handovers() {
    let seeds = std::env::var("OVERRIDE_SEEDS").map_or(50, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut random = SmallRng::seed_from_u64(seed);
        let mut shop = Shop::open(12, 9);
        let mut stir = |shop: &mut Shop| {
            for _ in 0..random.random_range(1..2500) {
                let [source, target] = [(); 2].map(|()| random.random_range(0..3));
                let first = random.random_range(0..150);
                if random.random_bool(0.02) {
                    order_move(shop, first..first + 50, source, target);
                }
                shop.step();
            }
        };
        stir(&mut shop);
        shop.kill(3);
        shop.run(seconds(2));
        shop.notices.clear();
        let drained = CellId(seed as u16 / 3 % 2 + 1);
        let order = [Order::PauseMoves(false), Order::AddCell, Order::DrainCell(drained)];
        let (id, order) = (RequestId(1), order[seed as usize % 3].clone());
        let coordinator = shop.coordinator_leader().unwrap();
        shop.tell(coordinator, Control::Order { id, order });
        stir(&mut shop);
        if shop.is_removed(CellId(1)) {
            continue;
        }
        (4..6).for_each(|server| shop.kill(server));
        shop.run(seconds(1));
        let elsewhere = ITEMS.filter(|&item| !owners(&shop, item).is_empty());
        let kept = Vec::from_iter(elsewhere);
        override_with_old_disk(&mut shop);

        shop.run(seconds(30));
        assert_eq!(shop.map().losses.step, None, "{}", shop.describe());
        shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
        assert!(!shop.query(ITEMS, Want::Values).found.contains(&Found::Unreachable));
        assert!(ITEMS.into_iter().all(|item| owners(&shop, item).len() <= 1));
        kept.into_iter().for_each(|item| _ = shop.read(item..item + 1));
        shop.write(ITEMS);
        shop.read(ITEMS);
        shop.delete(ITEMS);
        shop.wait_until("no pointer or tombstone is left", |cluster| {
            cluster.nodes().filter_map(|(_, it)| it.cell()).all(|cell| cell.count_bytes() == 0)
        });
    }
}
