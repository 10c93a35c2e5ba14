//! A cell that was written off never answers again, and what that costs the others.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::recovery::RecoveryStep;
use huddle_wire::version::FormatVersion;
use huddle_wire::{CellId, CellStage, ServerId};

use crate::harness::Packet;
use crate::recovery::{lose, order};
use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::tool::{recover, try_plan};

/// Loses everything between these servers and all others.
pub fn cut_off(shop: &mut Shop, servers: Range<u32>) {
    shop.loses = Box::new(move |packet| match packet {
        Packet::Peer { from, to, .. } => servers.contains(&from.0) != servers.contains(&to.0),
        _ => false,
    });
}

/// Recovers without reaching the servers of `cells`, and waits for the mend.
pub fn write_off(shop: &mut Shop, cells: &[u16]) {
    begin_write_off(shop, cells);
    shop.wait_until("the recovery is over", |it| it.map().losses.step.is_none());
}

pub fn begin_write_off(shop: &mut Shop, cells: &[u16]) {
    let (first, last) = (u32::from(cells[0]), u32::from(cells[cells.len() - 1]));
    shop.run(seconds(11));
    shop.cut_from_operator = 3 * first..3 * last + 3;
    recover(shop, &[], cells);
    shop.cut_from_operator = 0..0;
}

/// Checks for a while that none of these servers would let a router's request through.
pub fn assert_serve_nothing(shop: &mut Shop, servers: Range<u32>) {
    assert_serve_nothing_for(shop, servers, seconds(10));
}

pub fn assert_serve_nothing_for(shop: &mut Shop, servers: Range<u32>, span: Duration) {
    let end = shop.now + span;
    while shop.now < end {
        shop.step();
        for server in servers.clone() {
            assert!(shop.node(server).reader().is_none(), "written-off server {server} serves");
        }
    }
}

#[test]
fn an_empty_disk_and_a_server_that_missed_a_write_off_do_not_vouch_for_the_cell() {
    let mut shop = Shop::open(6, 6);
    (2..6).for_each(|server| shop.kill(server));
    write_off(&mut shop, &[1]);

    shop.kill(0);
    shop.wipe(1);
    (1..6).for_each(|server| shop.start(server));
    assert_serve_nothing(&mut shop, 3..6);
}

#[test]
fn most_cells_are_written_off_and_boot_first() {
    let mut shop = Shop::open(9, 9);
    (3..9).for_each(|server| shop.kill(server));
    write_off(&mut shop, &[1, 2]);
    shop.write(ITEMS);

    (0..3).for_each(|server| shop.kill(server));
    (3..9).for_each(|server| shop.start(server));
    assert_serve_nothing(&mut shop, 3..9);

    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    shop.read(ITEMS);
}

#[test]
fn a_server_whose_map_lacks_the_cell_that_is_left_gets_no_pass_for_its_own() {
    for (founders, lost) in [(3, &[0][..]), (6, &[0, 1])] {
        let mut shop = Shop::open(founders + 3, founders);
        shop.kill(2);
        order(&mut shop, Order::AddCell).unwrap();
        shop.wait_until("it is active", |it| {
            it.map().live_cells().all(|(_, entry)| entry.stage == CellStage::Active)
        });
        shop.run(seconds(1));
        (0..founders).for_each(|server| shop.kill(server));
        shop.run(seconds(11));
        write_off(&mut shop, lost);

        (founders..founders + 3).for_each(|server| shop.kill(server));
        // Its peers could tell it of the new cell, so they boot last.
        (2..founders).for_each(|server| shop.start(server));
        shop.run(seconds(3));
        (0..2).for_each(|server| shop.start(server));
        assert_serve_nothing(&mut shop, 0..founders);
    }
}

#[test]
fn a_written_off_cell_that_stopped_in_the_format_of_0_3_boots_first() {
    let mut shop = Shop::open(6, 6);
    for server in 3..6 {
        shop.kill(server);
        let mut folder = shop.servers[server as usize].folder.borrow_mut();
        folder.format_version = Some(FormatVersion(5));
        Arc::make_mut(folder.map.as_mut().unwrap()).format_version = FormatVersion(5);
    }
    write_off(&mut shop, &[1]);

    (0..3).for_each(|server| shop.kill(server));
    (3..6).for_each(|server| shop.start(server));
    assert_serve_nothing(&mut shop, 3..6);
}

#[test]
fn four_cells_of_nine_that_are_cut_off_together_stop() {
    let mut shop = Shop::open(27, 27);
    cut_off(&mut shop, 15..27);
    write_off(&mut shop, &[5, 6, 7, 8]);
    assert_serve_nothing(&mut shop, 15..27);
    shop.write(ITEMS);
}

#[test]
fn a_large_cluster_keeps_its_passes_though_a_leader_reaches_no_other_cell() {
    let mut shop = Shop::open(48, 48);
    let leader = ServerId(shop.leader_of(CellId(15)).unwrap());
    shop.loses = Box::new(move |packet| match *packet {
        Packet::Peer { from, to, .. } => from.max(to) == leader && from.min(to).0 < 45,
        _ => false,
    });
    for _ in 0..20_000 {
        shop.step();
        assert!(shop.nodes().all(|(_, node)| !node.awaits_roll_call()));
    }
}

#[test]
fn in_a_large_cluster_a_leader_renews_its_pass_without_calling_every_server() {
    let mut shop = Shop::open(48, 48);
    shop.run(seconds(10));
    let leader = ServerId(shop.leader_of(CellId(15)).unwrap());
    let mut called = BTreeSet::new();
    for _ in 0..5000 {
        shop.step();
        called.extend(shop.network.iter().filter_map(|packet| match *packet {
            Packet::Peer { from, to, message: PeerMessage::RollCall { .. } } => {
                (from == leader).then_some(to)
            }
            _ => None,
        }));
    }
    assert!(called.len() <= 24, "it called {} servers", called.len());
}

#[test]
fn a_cell_that_the_old_coordinator_adds_does_not_vouch_for_a_written_off_one() {
    let mut shop = Shop::open(12, 9);
    cut_off(&mut shop, 3..9);
    order(&mut shop, Order::AddCell).unwrap();
    let paused = [9, 10, 11].map(|server| shop.servers[server].node.take());
    begin_write_off(&mut shop, &[0]);
    (9..).zip(paused).for_each(|(server, node)| shop.servers[server].node = node);
    shop.wait_until("keys may be absent", |it| it.map().losses.step == Some(RecoveryStep::Rebuild));
    assert_serve_nothing(&mut shop, 0..3);

    for server in (0..3).chain(9..12) {
        shop.kill(server);
        shop.start(server);
    }
    assert_serve_nothing(&mut shop, 0..3);
}

#[test]
fn one_cell_of_two_is_paused_and_written_off_and_wakes_alone() {
    let mut shop = Shop::open(6, 6);
    let paused = [3, 4, 5].map(|server| shop.servers[server].node.take());
    write_off(&mut shop, &[1]);

    cut_off(&mut shop, 3..6);
    (3..).zip(paused).for_each(|(server, node)| shop.servers[server].node = node);
    assert_serve_nothing(&mut shop, 3..6);
}

#[test]
fn one_server_that_was_only_cut_off_keeps_no_pass_for_its_written_off_peers() {
    let mut shop = Shop::open(6, 6);
    (3..5).for_each(|server| shop.kill(server));
    cut_off(&mut shop, 3..6);
    write_off(&mut shop, &[1]);

    (3..5).for_each(|server| shop.start(server));
    assert_serve_nothing(&mut shop, 3..6);
}

#[test]
fn half_of_the_cells_go_on_serving_and_one_of_them_may_restart() {
    for (servers, dead) in [(6, 3..6), (9, 6..9), (12, 6..12), (30, 15..30)] {
        let mut shop = Shop::open(servers, servers);
        let item = shop.native_of(CellId(0));
        dead.for_each(|server| shop.kill(server));
        for _ in 0..300 {
            shop.run(seconds(1) / 10);
            shop.read(item..item + 1);
        }
        if servers > 6 {
            (0..3).for_each(|server| shop.kill(server));
            (0..3).for_each(|server| shop.start(server));
            shop.wait_until_ready();
        }
    }
}

#[test]
fn a_server_that_reaches_only_its_own_cell_goes_on_serving() {
    let mut shop = Shop::open(9, 9);
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer { from, to, .. } => from.0.max(to.0) == 8 && from.0.min(to.0) < 6,
        _ => false,
    });
    for _ in 0..30_000 {
        shop.step();
        assert!(shop.node(8).reader().is_some());
    }
}

#[test]
fn a_leader_that_reaches_only_its_own_cell_has_a_peer_get_its_answers_countersigned() {
    let mut shop = Shop::open(9, 9);
    let leader = ServerId(shop.leader_of(CellId(2)).unwrap());
    shop.loses = Box::new(move |packet| match *packet {
        Packet::Peer { from, to, .. } => from.max(to) == leader && from.min(to).0 < 6,
        _ => false,
    });
    shop.trade_for(seconds(12));
    assert_eq!(shop.leader_of(CellId(2)), Some(leader.0));
}

#[test]
fn a_large_cluster_serves_soon_after_a_cold_start() {
    let mut shop = Shop::open(30, 30);
    (0..30).for_each(|server| shop.kill(server));
    (0..30).for_each(|server| shop.start(server));
    shop.run(seconds(3));
    assert!(shop.nodes().all(|(_, node)| node.is_ready(shop.now)), "{}", shop.describe());
}

#[test]
fn a_draining_cell_takes_the_place_of_the_last_active_one() {
    let mut shop = Shop::open(9, 6);
    shop.order(Order::PauseMoves(true)).unwrap();
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    lose(&mut shop, CellId(0));
    write_off(&mut shop, &[0]);
    assert_eq!(shop.map().cells[1].stage, CellStage::Active);
    shop.write(ITEMS);
    shop.read(ITEMS);
}

#[test]
fn the_only_cell_is_not_written_off() {
    let mut shop = Shop::open(6, 3);
    shop.run(seconds(3));
    (0..3).for_each(|server| shop.kill(server));
    assert_eq!(try_plan(&mut shop, &[]), Err(huddle_recover::Obstacle::NothingLeft));
}

// Expected to fail: bug 29. It can't tell this from the other cell's death, in which it must go on.
#[test]
#[should_panic(expected = "written-off server 3 serves")]
fn one_cell_of_two_that_is_only_cut_off_stops_too() {
    let mut shop = Shop::open(6, 6);
    cut_off(&mut shop, 3..6);
    write_off(&mut shop, &[1]);
    assert_serve_nothing(&mut shop, 3..6);
}
