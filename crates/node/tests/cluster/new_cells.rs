//! A cell that the map calls new runs no replica, so it can't start twice, however its seats move.

use std::time::Duration;

use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, CellStage, ServerId};

use crate::harness::{Cluster, Packet};
use crate::revivals::back_up;
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed};
use crate::unheard::replace;

/// A cell stays new while these are lost.
pub fn tells_of_seed(packet: &Packet) -> bool {
    matches!(packet, Packet::Peer { message: PeerMessage::Heartbeat(it), .. } if it.seeded.is_some())
}

/// Servers 3 to 5 have seeded their disks of cell 1. The coordinator never hears so from 4 and 5.
fn with_unheard_seeds() -> Cluster {
    let mut cluster = Cluster::unfounded(9, 6, hashed());
    cluster.loses =
        Box::new(|it| tells_of_seed(it) && matches!(it, Packet::Peer { from: ServerId(4..6), .. }));
    cluster.wait_until("there is a map", |it| {
        it.init(Duration::ZERO);
        it.node(3).cell().is_some()
    });
    cluster.run(seconds(20));
    assert_eq!(cluster.map().cells[1].stage, CellStage::New);
    for server in 3..6 {
        let disk = cluster.node(server).cell().unwrap().replica().survey();
        assert_eq!((disk.condition, disk.term), (huddle_wire::seeding::Condition::Sound, 0));
    }
    cluster
}

/// One empty disk then shows which history the others have.
fn assert_nothing_is_lost(mut shop: Shop, emptied: u32) {
    shop.run(seconds(10));
    shop.wipe(emptied);
    shop.start(emptied);
    shop.run(seconds(10));
    shop.read(ITEMS);
    shop.wait_until_ready();
    shop.write(ITEMS);
}

#[test]
fn a_disk_that_was_seeded_among_other_holders_gets_a_seat_again() {
    // It has the seat that it had, or another.
    for (leaver, stays) in [(8, 6), (6, 7)] {
        let mut cluster = with_unheard_seeds();
        (4..6).for_each(|server| cluster.kill(server));
        for server in [4, 3, 5] {
            replace(&mut cluster, server);
            cluster.kill(server);
        }
        cluster.found();
        let mut shop = Shop::stock(cluster);

        // It has the seat before the holders have released its disk.
        shop.loses = Box::new(|it| {
            matches!(it, Packet::Peer { from: ServerId(5), message: PeerMessage::Cell { .. }, .. })
        });
        shop.start(5);
        shop.run(seconds(10));
        replace(&mut shop, leaver);
        assert_eq!(shop.map().cell_of(ServerId(5)), Some(CellId(1)), "set-up");
        shop.loses = Box::new(|_| false);
        assert_nothing_is_lost(shop, stays);
    }
}

/// Server 4 was emptied, and server 5 replaced, before the cell started. Server 4 now has its first folder.
fn restore_first_folder(before: impl FnOnce(&mut Shop)) -> Shop {
    let mut cluster = with_unheard_seeds();
    let backup = back_up(&cluster, 4);
    cluster.kill(5);
    cluster.wipe(4);
    cluster.loses = Box::new(|_| false);
    cluster.start(4);
    replace(&mut cluster, 5);
    cluster.found();
    let mut shop = Shop::stock(cluster);
    before(&mut shop);
    shop.kill(4);
    shop.servers[4].folder.replace(backup);
    shop
}

#[test]
fn a_backup_from_before_the_start_is_an_old_disk() {
    for restarted in [&[4][..], &[3, 4, 6]] {
        let mut shop = restore_first_folder(|_| {});
        restarted.iter().for_each(|&server| shop.kill(server));
        restarted.iter().for_each(|&server| shop.start(server));
        assert_nothing_is_lost(shop, 3);
    }
}

#[test]
fn beside_a_peer_that_has_missed_every_write_it_waits_for_the_third() {
    let mut shop = restore_first_folder(|shop| {
        shop.kill(6);
        shop.write(ITEMS);
        shop.kill(3);
    });
    [4, 6].into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(30));
    assert_eq!(shop.leader_of(CellId(1)), None);
    shop.start(3);
    assert_nothing_is_lost(shop, 6);
}

/// The first command is on the leader's disk alone, and another server has the later log.
#[test]
fn a_cell_without_a_saved_command_outlasts_a_restart_beside_an_empty_disk() {
    for millis in 0..40 {
        let mut cluster = with_unheard_seeds();
        cluster.loses = Box::new(|_| false);
        let leads = |it: &mut Cluster, server| it.node(server).cell().unwrap().replica().leads();
        let is_elected = |it: &mut Cluster| it.node(3).cell().unwrap().replica().last_index() > 0;
        cluster.wait_until("server 3 is elected", is_elected);
        cluster.run(Duration::from_millis(millis));
        cluster.loses = Box::new(
            |it| matches!(it, Packet::Peer { from, to, .. } if [from.0, to.0].contains(&3)),
        );
        cluster.wait_until("another leads", |it| leads(it, 4) || leads(it, 5));
        let emptied = if leads(&mut cluster, 4) { 5 } else { 4 };
        cluster.wipe(emptied);
        cluster.loses = Box::new(|_| false);
        (3..6).for_each(|server| cluster.kill(server));
        (3..6).for_each(|server| cluster.start(server));
        cluster.found();
        Shop::stock(cluster).read(ITEMS);
    }
}

#[test]
fn three_emptied_servers_with_a_map_that_calls_their_cell_new_do_not_start_it() {
    let mut cluster = with_unheard_seeds();
    let backups = [3, 4, 5].map(|server| (server, back_up(&cluster, server)));
    cluster.loses = Box::new(|_| false);
    cluster.found();
    let mut shop = Shop::stock(cluster);
    for (server, mut backup) in backups {
        shop.kill(server);
        backup.disks.clear();
        shop.servers[server as usize].folder.replace(backup);
    }
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    assert!((3..6).all(|it| !shop.node(it).cell().unwrap().replica().joined()));
}
