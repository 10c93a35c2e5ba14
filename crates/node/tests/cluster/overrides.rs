//! The override loses only the writes that its disk lacks. Afterwards every key has one owner.

use std::ops::Range;

use huddle_router::{Found, Options, Want};
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, KeyHash, RequestId, Settings};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::Packet;
use crate::recovery::{order, rebuild_coordinator};
use crate::revivals::back_up;
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::write_offs::{assert_serve_nothing, write_off};

/// Cell 1 goes on from the disk of server 3, which was killed earlier.
pub fn override_with_old_disk(shop: &mut Shop) {
    start_override(shop);
    shop.wait_until_ready();
}

fn start_override(shop: &mut Shop) {
    (4..6).for_each(|server| shop.wipe(server));
    shop.servers[3].trusts_own_disk = true;
    (3..6).for_each(|server| shop.start(server));
}

pub fn kill_one_of_cell_1(shop: &mut Shop) {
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

// Expected to fail: bug 31. The delete's last record was on the disks that were lost.
#[test]
#[should_panic(expected = "a deleted key has returned")]
fn a_key_that_was_deleted_elsewhere_stays_deleted_after_the_override_of_its_home() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(1));
    kill_one_of_cell_1(&mut shop);
    shop.gather(item..item + 1, CellId(0));
    shop.delete(item..item + 1);
    shop.wait_until("its tombstone is home", |it| {
        it.node(0).cell().unwrap().inspect(&key(item)).owned.is_none()
    });
    shop.run(seconds(3));
    override_with_old_disk(&mut shop);
    assert_eq!(owners(&shop, item), [], "a deleted key has returned");
}

#[test]
fn an_option_that_was_left_over_does_not_act_on_a_backup_from_before_its_use() {
    for is_meant in [false, true] {
        let mut shop = Shop::open(9, 9);
        kill_one_of_cell_1(&mut shop);
        let backup = back_up(&shop, 3);
        override_with_old_disk(&mut shop);
        shop.run(seconds(20));
        shop.write(ITEMS);
        shop.run(seconds(1));

        (3..6).for_each(|server| shop.kill(server));
        shop.servers[3].folder.replace(backup);
        shop.wipe(4);
        shop.servers[3].trusts_own_disk = true;
        (3..5).for_each(|server| shop.start(server));
        shop.run(seconds(40));
        let now = shop.now;
        assert!(!shop.node(3).is_ready(now), "the override acted again");
        assert!(shop.node(3).waits(now).iter().any(|it| it.contains("is ignored")));
        if is_meant {
            shop.kill(3);
            start_override(&mut shop);
            shop.wait_until_ready();
        } else {
            shop.start(5);
            shop.wait_until_ready();
            shop.read(ITEMS);
        }
    }
}

/// Cell 1 is overridden with a disk that lacks a move to cell 2, while these servers are down.
fn override_while_down(down: Range<u32>) -> Shop {
    let mut shop = Shop::open(9, 9);
    let item = shop.native_of(CellId(1));
    kill_one_of_cell_1(&mut shop);
    shop.gather(item..item + 1, CellId(2));
    shop.write(item..item + 1);
    down.for_each(|server| shop.kill(server));
    start_override(&mut shop);
    shop.run(seconds(40));

    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    let found = shop.query(item..item + 1, Want::Values).found;
    assert_eq!(found, [Found::Unreachable], "it answers for an item that it gave away");
    let now = shop.now;
    assert!(shop.node(3).waits(now).iter().any(|it| it.contains("its cell was overridden")));
    shop
}

#[test]
fn an_overridden_cell_beside_one_that_is_down_gives_no_old_value() {
    for down in [6..9, 0..3] {
        let mut shop = override_while_down(down.clone());
        down.for_each(|server| shop.start(server));
        shop.wait_until_ready();
        shop.read(ITEMS);
    }
}

#[test]
fn a_write_off_or_a_rebuild_ends_an_overridden_cells_wait() {
    for lost in [2, 0] {
        let mut shop = override_while_down(lost * 3..lost * 3 + 3);
        if lost == 0 {
            rebuild_coordinator(&mut shop, [3, 6, 7]).unwrap();
            shop.run(seconds(2));
        }
        write_off(&mut shop, &[lost as u16]);
        shop.wait_until_ready();
        shop.write(ITEMS);
        shop.read(ITEMS);
    }
}

#[test]
fn every_cell_and_the_coordinator_are_overridden_at_once() {
    let mut shop = Shop::open(9, 9);
    shop.gather(0..100, CellId(1));
    shop.run(seconds(3));
    (0..9).for_each(|server| if server % 3 == 0 { shop.kill(server) } else { shop.wipe(server) });
    (0..9).step_by(3).for_each(|server| shop.servers[server].trusts_own_disk = true);
    (0..9).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.read(ITEMS);
}

#[test]
fn an_overridden_cell_that_may_have_handed_slots_over_waits_for_their_taker() {
    for cancels in [false, true] {
        let mut shop = Shop::open(9, 9);
        shop.delete(ITEMS);
        kill_one_of_cell_1(&mut shop);
        // The coordinator never hears of the handover.
        shop.loses = Box::new(|packet| match packet {
            Packet::Peer { from, message: PeerMessage::Report(report), .. } => {
                from.0 >= 6 && report.slots.len() > 1
            }
            _ => false,
        });
        order(&mut shop, Order::DrainCell(CellId(1))).unwrap();
        let item = shop.native_of(CellId(1));
        shop.wait_until("a handover", |it| !it.node(4).cell().unwrap().inspect(&key(item)).is_home);
        (4..9).for_each(|server| shop.kill(server));
        if cancels {
            order(&mut shop, Order::CancelDrain(CellId(1))).unwrap();
        }
        start_override(&mut shop);
        shop.run(seconds(30));
        assert_serve_nothing(&mut shop, 3..6);
    }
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

// Expected to fail: bug 31. It can't tell this from a cluster of one cell, which must come back.
#[test]
#[should_panic(expected = "server 0 serves")]
fn a_disk_from_when_there_was_one_cell_serves_nothing_that_a_later_cell_took() {
    let mut shop = Shop::open(6, 3);
    shop.run(seconds(1));
    shop.kill(0);
    shop.order(Order::AddCell).unwrap();
    shop.trade_for(seconds(10));
    shop.gather(ITEMS, CellId(1));
    shop.write(ITEMS);

    (1..3).for_each(|server| shop.wipe(server));
    (3..6).for_each(|server| shop.kill(server));
    shop.servers[0].trusts_own_disk = true;
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(20));
    assert_serve_nothing(&mut shop, 0..1);
}
