//! The override stands in for a pass only while that is needed, so a write-off still stops its cell.

use std::ops::Range;

use huddle_wire::CellId;
use huddle_wire::peer::PeerMessage;

use crate::collectors::COLLECTORS;
use crate::harness::Packet;
use crate::seconds;
use crate::shop::Shop;
use crate::write_offs::{assert_serve_nothing, cut_off, write_off};

const CELL: Range<u32> = 3..6;

fn open(servers: u32) -> Shop {
    let mut shop = Shop::open(servers, servers);
    shop.run(seconds(3));
    shop
}

fn start_with_override(shop: &mut Shop, server: u32) {
    shop.servers[server as usize].trusts_own_disk = true;
    shop.start(server);
}

fn override_follower(shop: &mut Shop) -> u32 {
    let follower = CELL.into_iter().find(|&it| Some(it) != shop.leader_of(CellId(1))).unwrap();
    shop.kill(follower);
    start_with_override(shop, follower);
    follower
}

fn wait_until_it_serves(shop: &mut Shop, server: u32) {
    shop.wait_until("it serves", |it| it.node(server).reader().is_some());
}

fn assert_a_write_off_stops_the_cell(shop: &mut Shop) {
    cut_off(shop, CELL);
    write_off(shop, &[1]);
    assert_serve_nothing(shop, CELL);
}

#[test]
fn a_sound_cell_is_cut_off_as_soon_as_its_overridden_follower_serves() {
    for servers in [9, 30, 72] {
        let mut shop = open(servers);
        let follower = override_follower(&mut shop);
        wait_until_it_serves(&mut shop, follower);
        assert_a_write_off_stops_the_cell(&mut shop);
    }
}

#[test]
fn a_restarted_cell_is_cut_off_as_soon_as_it_serves_while_no_collector_runs() {
    for loses_disks in [false, true] {
        let mut shop = open(72);
        COLLECTORS.into_iter().chain(CELL).for_each(|server| shop.kill(server));
        (4..6).filter(|_| loses_disks).for_each(|server| shop.wipe(server));
        start_with_override(&mut shop, 3);
        (4..6).for_each(|server| shop.start(server));
        wait_until_it_serves(&mut shop, 3);
        assert_a_write_off_stops_the_cell(&mut shop);
    }
}

#[test]
fn it_ends_with_its_recovery_though_nobody_has_vouched() {
    let mut shop = open(9);
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer { to, message: PeerMessage::RollCallAnswer { .. }, .. } => {
            CELL.contains(&to.0)
        }
        _ => false,
    });
    shop.kill(3);
    (4..6).for_each(|server| shop.wipe(server));
    start_with_override(&mut shop, 3);
    (4..6).for_each(|server| shop.start(server));
    shop.wait_until("a recovery begins", |it| it.node(3).map().unwrap().losses.step.is_some());
    shop.wait_until("it ends", |it| it.node(3).map().unwrap().losses.step.is_none());
    shop.run(seconds(1));
    assert_a_write_off_stops_the_cell(&mut shop);
}
