//! A salvaged cell loses only the writes that its disk lacks. Afterwards every key has one owner.

use std::ops::Range;

use huddle_router::{Found, Options, Want};
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, KeyHash, RequestId, Settings};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::Packet;
use crate::recovery::order;
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::tool::{Judge, recover};
use crate::write_offs::assert_serve_nothing;

/// Cell 1 goes on from the disk of server 3, which was killed earlier.
fn salvage_old_disk(shop: &mut Shop) {
    lose_two_disks(shop);
    recover(shop, &[1], &[]);
    shop.wait_until_ready();
}

fn lose_two_disks(shop: &mut Shop) {
    (4..6).for_each(|server| shop.wipe(server));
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
fn keys_that_had_moved_in_or_out_have_one_owner_after_a_salvage() {
    let mut shop = Shop::open(9, 9);
    shop.gather(0..100, CellId(1));
    shop.gather(100..200, CellId(0));
    kill_one_of_cell_1(&mut shop);
    shop.gather(0..100, CellId(2));
    shop.write(0..100);
    shop.gather(100..150, CellId(1));
    shop.settle();
    salvage_old_disk(&mut shop);

    shop.forget(100..150);
    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    shop.read(ITEMS);
    assert!((0..100).all(|item| owners(&shop, item) == [CellId(2)]));
    shop.write(ITEMS);
    shop.run(seconds(62));
    assert!(shop.gather(ITEMS, CellId(1)) > 100);
    shop.read(ITEMS);
}

#[test]
fn a_key_that_was_deleted_in_a_sound_cell_stays_deleted_after_a_salvage() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(0));
    shop.gather(item..item + 1, CellId(1));
    kill_one_of_cell_1(&mut shop);
    shop.gather(item..item + 1, CellId(0));
    shop.delete(item..item + 1);
    salvage_old_disk(&mut shop);

    shop.read(ITEMS);
    assert_eq!(owners(&shop, item), []);
}

/// The delete's last record was on the disks that were lost.
#[test]
fn a_key_that_was_deleted_after_the_time_that_the_plan_shows_may_return() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(1));
    kill_one_of_cell_1(&mut shop);
    shop.gather(item..item + 1, CellId(0));
    shop.delete(item..item + 1);
    shop.wait_until("its tombstone is home", |it| {
        it.node(0).cell().unwrap().inspect(&key(item)).owned.is_none()
    });
    shop.run(seconds(3));
    let judge = Judge::new(&mut shop);
    lose_two_disks(&mut shop);
    let plan = recover(&mut shop, &[1], &[]);
    assert!(plan.to_string().contains("Writes and deletes after"));
    judge.check(&mut shop, &plan);
}

/// Bug 334.
/// Outside the promises: it breaks assumption 2 of `docs/promises.md`.
#[test]
#[should_panic(expected = "not None")]
fn no_key_returns_that_only_the_lost_disks_had_deleted() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(1));
    kill_one_of_cell_1(&mut shop);
    shop.delete(item..item + 1);
    salvage_old_disk(&mut shop);
    shop.read(item..item + 1);
}

/// Cell 1 is salvaged from a disk that lacks a move to cell 2. These servers stop at once.
fn salvage_while_down(down: Range<u32>) -> Shop {
    let mut shop = Shop::open(9, 9);
    let item = shop.native_of(CellId(1));
    kill_one_of_cell_1(&mut shop);
    shop.gather(item..item + 1, CellId(2));
    shop.write(item..item + 1);
    lose_two_disks(&mut shop);
    recover(&mut shop, &[1], &[]);
    down.for_each(|server| shop.kill(server));
    shop.run(seconds(40));

    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    let found = shop.query(item..item + 1, Want::Values).found;
    assert_eq!(found, [Found::Unreachable], "it answers for an item that it gave away");
    let now = shop.now;
    assert!(shop.node(3).waits(now).iter().any(|it| it.cause.contains("was salvaged")));
    shop
}

#[test]
fn a_salvaged_cell_beside_one_that_is_down_gives_no_old_value() {
    for down in [6..9, 0..3] {
        let mut shop = salvage_while_down(down.clone());
        down.for_each(|server| shop.start(server));
        shop.wait_until_ready();
        shop.read(ITEMS);
    }
}

#[test]
fn a_second_recovery_ends_a_salvaged_cells_wait() {
    for lost in [2, 0] {
        let mut shop = salvage_while_down(lost * 3..lost * 3 + 3);
        recover(&mut shop, &[], &[lost as u16]);
        shop.wait_until_ready();
        shop.write(ITEMS);
        shop.read(ITEMS);
    }
}

#[test]
fn every_cell_is_salvaged_at_once() {
    let mut shop = Shop::open(9, 9);
    shop.gather(0..100, CellId(1));
    shop.run(seconds(3));
    (0..9).for_each(|server| if server % 3 == 0 { shop.kill(server) } else { shop.wipe(server) });
    (0..9).for_each(|server| shop.start(server));
    recover(&mut shop, &[0, 1, 2], &[]);
    shop.wait_until_ready();
    shop.read(ITEMS);
}

#[test]
fn a_salvaged_cell_that_may_have_handed_slots_over_waits_for_their_taker() {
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
        (4..6).for_each(|server| shop.kill(server));
        if cancels {
            order(&mut shop, Order::CancelDrain(CellId(1))).unwrap();
        }
        lose_two_disks(&mut shop);
        recover(&mut shop, &[1], &[]);
        (6..9).for_each(|server| shop.kill(server));
        shop.run(seconds(30));
        assert_serve_nothing(&mut shop, 3..6);
    }
}

#[test]
fn a_salvage_uses_no_number_of_a_move_again() {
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
    (4..6).for_each(|server| shop.kill(server));
    (6..9).for_each(|server| shop.start(server));
    salvage_old_disk(&mut shop);
    shop.run(seconds(62));

    order_move(&mut shop, second..second + 1, 0, 1);
    shop.run(seconds(5));
    assert_eq!(owners(&shop, second).len(), 1);
    shop.run(seconds(20));
    shop.notices.clear();
    shop.gather(second..second + 1, CellId(1));
    assert_eq!(owners(&shop, second), [CellId(1)]);
}

#[test]
fn a_salvage_spends_no_permit_twice() {
    let mut shop = Shop::open_with(6, 6, Settings { move_budget: 40.into(), ..hashed() });
    kill_one_of_cell_1(&mut shop);
    let began = shop.now;
    assert_eq!(shop.gather(0..100, CellId(0)), 40);
    shop.run(seconds(2));
    salvage_old_disk(&mut shop);

    assert_eq!(shop.gather(100..200, CellId(0)), 0);
    assert!(shop.now - began < seconds(60));
    shop.run(seconds(62));
    assert_eq!(shop.gather(100..200, CellId(0)), 40);
}

#[test]
#[ignore = "long"]
fn a_salvage_comes_at_a_random_moment_among_moves_and_handovers() {
    let seeds = std::env::var("SALVAGE_SEEDS").map_or(50, |count| count.parse().unwrap());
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
        shop.give(coordinator, id, order);
        stir(&mut shop);
        if shop.is_removed(CellId(1)) {
            continue;
        }
        (4..6).for_each(|server| shop.kill(server));
        shop.run(seconds(1));
        let elsewhere = ITEMS.filter(|&item| !owners(&shop, item).is_empty());
        let kept = Vec::from_iter(elsewhere);
        salvage_old_disk(&mut shop);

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

/// Bug 583.
#[test]
fn no_plan_goes_on_from_a_disk_whose_values_are_still_being_checked() {
    use huddle_recover::{Obstacle, Options, Outcome, Step};

    let mut shop = Shop::open(11, 9);
    (4..6).for_each(|server| shop.kill(server));
    shop.run(seconds(5));
    let plan = crate::tool::try_plan(&mut shop, &[]).unwrap();
    for options in [Options::default(), crate::tool::confirming(&plan, &[])] {
        let (mut run, mut answers) = (crate::tool::begin(&shop, options), Vec::new());
        let outcome = loop {
            answers = match run.step(answers) {
                Step::Ask(questions) => crate::tool::ask(&mut shop, questions),
                Step::Done(outcome) => break outcome,
            };
            let its = answers.iter_mut().filter(|(_, survey)| survey.server.id.0 == 3);
            its.for_each(|(_, survey)| survey.disks[0].table.is_unchecked = true);
        };
        let checking = vec![(huddle_wire::ServerId(3), shop.peer_address(3))];
        assert_eq!(outcome, Outcome::Refused(Obstacle::Checking(checking)));
    }
}
