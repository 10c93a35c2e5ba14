//! Bundles that ledgers buy by themselves. The shop checks every answer.

use std::collections::BTreeSet;

use huddle_router::Want;
use huddle_wire::bundles::BundleCounts;
use huddle_wire::control::Notice;
use huddle_wire::coordination::Order;
use huddle_wire::usage::CpuTime;
use huddle_wire::{CellId, CellStage, ServerId, Settings};

use crate::bundles::{LARGE, SET, counts, open};
use crate::seconds;
use crate::shop::{Shop, hashed};

/// A quiet router uses witnesses if it is alone, and checks if it is one of many.
const ALONE: u32 = 1;
const MANY: u32 = 16;

/// Nothing is loud in a cluster that has little to do. Servers keep this load until they get another.
fn open_half_busy(settings: Settings) -> Shop {
    let mut shop = open(LARGE, settings);
    (0..4).for_each(|_| spend_a_second_half_busy(&mut shop));
    shop
}

fn spend_a_second_half_busy(shop: &mut Shop) {
    shop.run(seconds(1));
    let now = shop.now;
    let cpu = CpuTime { busy_micros: now.micros / 2, ..CpuTime::default() };
    (0..LARGE).for_each(|server| shop.node(server).handle_cpu_time(now, cpu));
}

/// Reads the set without a break, as one of so many routers, and returns the mean fan-out.
fn read_loudly(shop: &mut Shop, routers: u32, times: u32) -> f32 {
    let (now, leader) = (shop.now, ServerId(shop.leader_of(CellId(0)).unwrap()));
    shop.router().handle_notice(now, leader, Notice::Subscribers(routers));
    (0..times).map(|_| shop.read(SET)).sum::<u32>() as f32 / times as f32
}

fn total(shop: &Shop, count: fn(BundleCounts) -> u64) -> u64 {
    (0..LARGE).map(|server| count(counts(shop, server))).sum()
}

#[test]
fn a_scattered_set_that_turns_loud_is_read_in_one_visit() {
    for routers in [ALONE, MANY] {
        let mut shop = open_half_busy(Settings::default());
        assert_eq!(shop.read(SET), 8);
        read_loudly(&mut shop, routers, 300);
        assert!(read_loudly(&mut shop, routers, 100) < 1.1);
        assert!(total(&shop, |it| it.hits) > 0);
    }
}

#[test]
fn a_gathered_set_that_turns_loud_is_served_by_more_than_its_own_cell() {
    spread_a_gathered_set(MANY);
}

#[test]
fn so_is_one_whose_router_uses_witnesses() {
    spread_a_gathered_set(ALONE);
}

fn spread_a_gathered_set(routers: u32) {
    let mut shop = open_half_busy(Settings::default());
    shop.gather(SET, CellId(0));
    // Routers hear of the load through the market.
    for _ in 0..6 {
        read_loudly(&mut shop, routers, 300);
        spend_a_second_half_busy(&mut shop);
    }
    let asked: BTreeSet<_> = (0..200).flat_map(|_| shop.query(SET, Want::Values).servers).collect();
    assert!(asked.len() > 4, "only {asked:?} were asked");
}

#[test]
fn a_set_that_has_quietened_is_still_read_in_one_visit() {
    let mut shop = open_half_busy(Settings::default());
    read_loudly(&mut shop, ALONE, 300);
    assert!(total(&shop, |it| it.copies) > 0);
    for _ in 0..300 {
        shop.read(SET);
        let first = shop.now.micros as u32;
        (first..first + 100).for_each(|absent| _ = shop.read(absent..absent + 1));
    }
    assert_eq!(shop.read(SET), 1);
}

#[test]
fn a_drained_cell_counts_the_permit_that_its_copies_had_begun_to_use() {
    let mut shop = open_half_busy(Settings::default());
    let spent = |shop: &mut Shop| shop.overview().unwrap().paid_for_copies_last_minute;
    read_loudly(&mut shop, ALONE, 300);
    assert!(total(&shop, |it| it.pushed) > 0);
    shop.run(seconds(2));
    assert_eq!(spent(&mut shop), 0, "set-up: no cell has used up a permit");

    shop.order(Order::DrainCell(CellId(7))).unwrap();
    shop.wait_until("the cell is gone", |cluster| {
        cluster.map().cells[7].stage == CellStage::Removed
    });
    shop.run(seconds(1));
    assert!(spent(&mut shop) > 0, "it was removed by {:?} with nothing spent", shop.now);
}

#[test]
fn hashing_makes_no_bundles() {
    for routers in [ALONE, MANY] {
        let mut shop = open_half_busy(hashed());
        assert_eq!(read_loudly(&mut shop, routers, 300), 8.0);
        assert_eq!(total(&shop, |it| it.pushed), 0);
    }
}

#[test]
fn a_set_that_is_written_at_every_read_stays_with_its_owners() {
    let mut shop = open_half_busy(Settings::default());
    let fills = |shop: &Shop| total(shop, |it| it.pushed + it.refilled);
    let trade = |shop: &mut Shop| {
        for _ in 0..500 {
            shop.read(SET);
            shop.write(SET);
        }
    };
    trade(&mut shop);
    let before = fills(&shop);
    trade(&mut shop);
    let fills_per_write = (fills(&shop) - before) as f32 / (500 * SET.len()) as f32;
    assert!(fills_per_write < 0.1, "{fills_per_write} fills for each write");
}

#[test]
fn no_copy_is_bought_with_old_permits_once_a_lower_budget_is_promised() {
    let mut shop = open_half_busy(Settings::default());
    read_loudly(&mut shop, ALONE, 300);
    assert!(total(&shop, |it| it.hits) > 0, "set-up: the ledgers have bought permits");
    crate::recovery::order(&mut shop, Order::SetMoveBudget(0)).unwrap();
    shop.wait_until("it is promised", |it| it.map().promised.move_budget == 0);
    let before = total(&shop, |it| it.copies);
    (0..400).for_each(|_| _ = shop.read(100..140));
    assert!(total(&shop, |it| it.copies) <= before);
}
