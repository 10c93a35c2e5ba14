//! Servers that a recovery gave up call the roll by their own map, which may be older or later than the recovery's.

use std::time::Duration;

use huddle_recover::{Obstacle, Options, Outcome};
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, CellStage, Map, RequestId, ServerId};

use crate::harness::Packet;
use crate::recovery::order;
use crate::seconds;
use crate::shop::Shop;
use crate::tool::{self, try_plan};
use crate::write_offs::{assert_router_passes_on_nothing, start_router_beside};

/// Recovers from the `kept` servers alone, as an operator who knows only that the others are off. Then those boot in their place.
fn recover_and_boot(mut shop: Shop, kept: &[u32]) -> Result<(), Obstacle> {
    let all = 0..shop.servers.len() as u32;
    let running = Vec::from_iter(shop.nodes().map(|(server, _)| server));
    stop_at_once(&mut shop, running);
    shop.loses = Box::new(|_| false);
    kept.iter().for_each(|&server| shop.start(server));
    shop.run(seconds(11));
    let plan = try_plan(&mut shop, &[]).unwrap();
    match tool::run(&mut shop, Options { others_are_gone: false, ..tool::confirming(&plan, &[]) }) {
        Outcome::Refused(obstacle) => return Err(obstacle),
        outcome => assert!(matches!(outcome, Outcome::Applied { .. }), "{outcome:?}"),
    }
    kept.iter().for_each(|&server| shop.kill(server));
    let given_up = Vec::from_iter(all.clone().filter(|it| !kept.contains(it)));
    given_up.iter().for_each(|&server| shop.start(server));
    shop.run(seconds(3));
    start_router_beside(&mut shop, given_up[0], all);
    assert_router_passes_on_nothing(&mut shop, seconds(10));
    Ok(())
}

fn stop_at_once(shop: &mut Shop, servers: Vec<u32>) {
    servers.iter().for_each(|&server| shop.servers[server as usize].node = None);
    servers.into_iter().for_each(|server| shop.kill(server));
}

/// The maps that `is_hidden` picks never reach these servers.
fn hide_maps(shop: &mut Shop, servers: Vec<u32>, is_hidden: impl Fn(&Map) -> bool + 'static) {
    shop.loses = Box::new(move |packet| {
        matches!(packet, Packet::Peer { to, message: PeerMessage::Map(map), .. }
            if servers.contains(&to.0) && is_hidden(map))
    });
}

/// The recovery finds two cells of eleven, and neither has heard that one of them was removed.
fn kept_cells_have_missed_a_removal() -> Result<(), Obstacle> {
    let (mut shop, kept) = (Shop::open(33, 33), Vec::from_iter(27..33));
    hide_maps(&mut shop, kept.clone(), |map| map.live_cells().count() == 10);
    order(&mut shop, Order::DrainCell(CellId(10))).unwrap();
    shop.wait_until("the cell is removed", |it| it.map().live_cells().count() == 10);
    shop.run(seconds(1));
    recover_and_boot(shop, &kept)
}

/// Nine cells of ten are off while one is added. The recovery finds that one, and a disk and an empty server of the first.
fn given_up_cells_have_missed_growth() -> Result<(), Obstacle> {
    let mut shop = Shop::open(33, 30);
    (3..30).for_each(|server| shop.kill(server));
    order(&mut shop, Order::AddCell).unwrap();
    shop.run(seconds(3));
    shop.wipe(1);
    // The last server with the later map never returns.
    shop.wipe(2);
    recover_and_boot(shop, &[0, 1, 30, 31, 32])
}

/// The last cell's second seat goes to a spare, and the `unaware` stop before they hear of it. The others run for `delay_ms` more.
fn replace(cells: u32, unaware: Vec<u32>, delay_ms: u64) -> Shop {
    let spare = 3 * cells;
    let mut shop = Shop::open(spare + 2, spare);
    shop.kill(spare + 1);
    shop.run(seconds(5));
    let is_seated = move |map: &Map| map.cell_of(ServerId(spare)).is_some();
    hide_maps(&mut shop, unaware.clone(), is_seated);
    let leader = shop.coordinator_leader().unwrap();
    shop.give(leader, RequestId(1), Order::Replace(ServerId(spare - 2)));
    shop.wait_until("the seat moves", |it| is_seated(&it.map()));
    stop_at_once(&mut shop, unaware);
    shop.run(Duration::from_millis(delay_ms));
    shop
}

/// The recovery finds the leaver, one peer, and as many whole cells as a roll call does without.
fn kept_servers_have_missed_a_successor(cells: u32, delay_ms: u64) -> Result<(), Obstacle> {
    let spare = 3 * cells;
    let kept = Vec::from_iter((spare - 3 - 3 * (cells / 10)..spare - 1).chain([spare + 1]));
    recover_and_boot(replace(cells, kept.clone(), delay_ms), &kept)
}

/// The recovery finds the successor, one peer, and the coordinator's cell. No other server has heard of the successor.
fn given_up_servers_have_missed_a_successor(delay_ms: u64) -> Result<(), Obstacle> {
    let shop = replace(10, (3..27).chain([28, 29]).collect(), delay_ms);
    recover_and_boot(shop, &[0, 1, 2, 27, 30, 31])
}

/// The only disk that the recovery finds has missed the growth from nine cells to ten. One of its peers is empty.
fn the_kept_disk_has_missed_growth() -> Result<(), Obstacle> {
    let mut shop = Shop::open(30, 27);
    shop.kill(26);
    order(&mut shop, Order::AddCell).unwrap();
    shop.wait_until("the cell starts", |it| it.map().cells[9].stage == CellStage::Active);
    shop.run(seconds(3));
    shop.kill(25);
    shop.wipe(25);
    recover_and_boot(shop, &[25, 26])
}

/// The recovery finds two servers of a drained cell and one of another. None has heard of the removal.
fn the_only_kept_cell_has_been_removed() -> Result<(), Obstacle> {
    let (mut shop, kept) = (Shop::open(13, 12), vec![8, 9, 10, 12]);
    hide_maps(&mut shop, kept.clone(), |map| map.live_cells().count() == 3);
    order(&mut shop, Order::DrainCell(CellId(3))).unwrap();
    shop.wait_until("the cell is removed", |it| it.map().live_cells().count() == 3);
    shop.run(seconds(1));
    recover_and_boot(shop, &kept)
}

/// The recovery finds all but the leaver and one peer, which have never heard of the successor. Says whether it
/// asks for the operator's word on account of a silent router.
fn minds_routers_beside_a_successor(delay_ms: u64) -> bool {
    let mut shop = replace(3, vec![7, 8], delay_ms);
    let _frozen = shop.freeze_router();
    shop.run(seconds(5));
    try_plan(&mut shop, &[]).unwrap().needs_others_off
}

/// Bug 541.
/// Bug 631. It takes more servers than one can hear by asking a few at a time.
#[test]
#[ignore = "long"]
fn a_large_cluster_outlasts_a_power_cut_that_takes_the_coordinators_hosts() {
    let mut shop = Shop::open(96, 96);
    assert_eq!(shop.map().coordinator.servers, [0, 1, 2].map(ServerId), "set-up");
    stop_at_once(&mut shop, Vec::from_iter(0..96));
    (3..96).for_each(|server| shop.start(server));
    shop.run(seconds(10));
    assert_eq!(shop.nodes().filter(|(_, node)| node.is_ready(shop.now)).count(), 93);
}

#[test]
fn a_removed_cell_counts_among_those_that_a_roll_call_does_without() {
    assert_eq!(kept_cells_have_missed_a_removal(), Ok(()));
}

#[test]
fn a_removal_that_the_given_up_cells_have_missed_changes_nothing() {
    let mut shop = Shop::open(33, 33);
    hide_maps(&mut shop, Vec::from_iter(6..30), |map| map.live_cells().count() == 10);
    order(&mut shop, Order::DrainCell(CellId(10))).unwrap();
    shop.wait_until("the cell is removed", |it| it.map().live_cells().count() == 10);
    assert_eq!(recover_and_boot(shop, &[0, 1, 2, 3, 4, 5]), Ok(()));
}

/// A tenth cell would let a roll call do without the ninth.
#[test]
fn no_cell_starts_that_a_kept_cell_has_missed() {
    let mut shop = Shop::open(30, 27);
    (24..27).for_each(|server| shop.kill(server));
    order(&mut shop, Order::AddCell).unwrap();
    shop.run(seconds(20));
    assert_eq!(shop.map().cells[9].stage, CellStage::New);
    assert_eq!(recover_and_boot(shop, &[24, 25, 26]), Ok(()));
}

#[test]
fn a_recovery_does_not_count_on_a_cell_that_has_not_started() {
    assert_eq!(given_up_cells_have_missed_growth(), Err(Obstacle::OthersMayBoot));
}

/// Bug 542.
#[test]
fn a_successor_that_has_not_caught_up_does_not_answer_for_its_cell() {
    for (cells, delay_ms) in [(3, 5), (3, 3000), (10, 5), (10, 3000)] {
        assert_eq!(kept_servers_have_missed_a_successor(cells, delay_ms), Ok(()));
    }
}

#[test]
fn nor_does_a_recovery_count_on_one() {
    for delay_ms in [5, 3000] {
        assert_eq!(
            given_up_servers_have_missed_a_successor(delay_ms),
            Err(Obstacle::OthersMayBoot)
        );
    }
}

#[test]
fn a_recovery_counts_on_a_successor_that_has_caught_up() {
    let shop = replace(10, Vec::from_iter(3..27), 3000);
    assert_eq!(recover_and_boot(shop, &[0, 1, 2, 27, 30, 31]), Ok(()));
}

/// Bug 546.
#[test]
fn a_recovery_from_single_disks_does_not_trust_their_number_of_cells() {
    assert_eq!(the_kept_disk_has_missed_growth(), Err(Obstacle::OthersMayBoot));
}

/// Bug 585.
#[test]
fn nor_does_it_rest_on_a_cell_that_may_have_left() {
    assert_eq!(the_only_kept_cell_has_been_removed(), Err(Obstacle::OthersMayBoot));
}

#[test]
fn two_earlier_holders_could_go_on_without_a_successor_that_has_not_caught_up() {
    for delay_ms in [5, 3000] {
        assert!(minds_routers_beside_a_successor(delay_ms), "after {delay_ms} ms");
    }
}

#[cfg(debug_assertions)]
mod are_caught {
    use huddle_base::planted::{self, Bug};

    use super::*;

    #[test]
    #[should_panic(expected = "a given-up cell was believed")]
    fn sparing_a_tenth_beside_drained_cells() {
        planted::plant(Some(Bug::SpareBesideDrainedCells));
        _ = kept_cells_have_missed_a_removal();
    }

    #[test]
    #[should_panic(expected = "a given-up cell was believed")]
    fn answering_as_a_new_holder() {
        planted::plant(Some(Bug::AnswerRollCallAsNewHolder));
        _ = kept_servers_have_missed_a_successor(3, 3000);
    }

    #[test]
    #[should_panic(expected = "a given-up cell was believed")]
    fn counting_on_a_new_holder() {
        planted::plant(Some(Bug::CountOnNewcomers));
        _ = given_up_servers_have_missed_a_successor(3000);
    }

    #[test]
    #[should_panic(expected = "a given-up cell was believed")]
    fn trusting_the_map_of_single_disks() {
        planted::plant(Some(Bug::CountOnNewcomers));
        _ = the_kept_disk_has_missed_growth();
    }

    #[test]
    fn taking_a_new_holder_for_one_of_a_majority() {
        planted::plant(Some(Bug::CountOnNewcomers));
        assert!(!minds_routers_beside_a_successor(3000));
    }

    #[test]
    #[should_panic(expected = "a given-up cell was believed")]
    fn counting_on_a_new_cell() {
        planted::plant(Some(Bug::CountOnNewcomers));
        _ = given_up_cells_have_missed_growth();
    }
}
