//! A cell that the map calls new starts twice: two of its servers go on unheard, and all three seats move.
//! The first start's disks have no command, but their terms may be the later ones.

use std::time::Duration;

use huddle_node::memory_folder::Folder;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, ServerId};

use crate::harness::{Cluster, Packet};
use crate::revivals::back_up;
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed};
use crate::unheard::replace;

/// Servers 3 to 5 have started cell 1. Servers 4 and 5 are cut off, and have held elections since.
fn with_unheard_start(elections: usize) -> Cluster {
    let mut cluster = Cluster::unfounded(9, 6, hashed());
    cluster.loses = Box::new(|it| {
        matches!(it, Packet::Peer { from: ServerId(3..), message: PeerMessage::Report(_), .. })
    });
    cluster.wait_until("the cell has an entry", |it| {
        it.init(Duration::ZERO);
        it.node(3).cell().is_some_and(|cell| cell.replica().applied() > 0)
    });
    cluster.loses = Box::new(|it| {
        let is_inside = |server: &ServerId| (4..6).contains(&server.0);
        matches!(it, Packet::Peer { from, to, .. } if is_inside(from) != is_inside(to))
            || matches!(it, Packet::Peer { from: ServerId(3), message: PeerMessage::Report(_), .. })
    });
    cluster.run(seconds(10));
    for _ in 0..elections {
        let leads = |server: &u32| cluster.node(*server).cell().unwrap().replica().leads();
        let leader = (4..6).find(leads).expect("the pair has a leader");
        cluster.kill(leader);
        cluster.start(leader);
        cluster.run(seconds(3));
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
fn a_disk_of_the_first_start_gets_a_seat_again() {
    // It has the seat that it had, or another.
    for (leaver, stays) in [(8, 6), (6, 7)] {
        let mut cluster = with_unheard_start(4);
        for server in [4, 3, 5] {
            replace(&mut cluster, server);
            cluster.run(seconds(1));
        }
        (3..6).for_each(|server| cluster.kill(server));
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

/// Server 4 is emptied, and server 5 replaced. Returns what server 4 had.
fn with_second_start_beside_emptied_server(elections: usize) -> (Shop, Folder) {
    let mut cluster = with_unheard_start(elections);
    let backup = back_up(&cluster, 4);
    cluster.kill(5);
    cluster.wipe(4);
    cluster.loses = Box::new(|_| false);
    cluster.start(4);
    replace(&mut cluster, 5);
    cluster.found();
    (Shop::stock(cluster), backup)
}

#[test]
fn a_backup_of_the_first_start_is_restored() {
    for restarted in [&[4][..], &[3, 4, 6]] {
        let (mut shop, backup) = with_second_start_beside_emptied_server(4);
        restarted.iter().for_each(|&server| shop.kill(server));
        shop.servers[4].folder.replace(backup);
        restarted.iter().for_each(|&server| shop.start(server));
        assert_nothing_is_lost(shop, 3);
    }
}

#[test]
fn so_it_is_if_its_last_entry_has_a_term_and_index_of_the_second_start() {
    // Each of the first start's eight terms has one entry.
    let (mut shop, backup) = with_second_start_beside_emptied_server(6);
    let holders = [3, 4, 6];
    let term_of = |it: &mut Cluster, server| it.node(server).cell().map(|it| it.replica().term());
    // The second start has terms without an entry: each candidate dies as soon as it stands.
    let leads = |it: &u32| shop.node(*it).cell().unwrap().replica().leads();
    let mut last = holders.into_iter().find(leads).unwrap();
    loop {
        let term = term_of(&mut shop, last);
        if term == Some(8) {
            break;
        }
        shop.kill(last);
        shop.start(last);
        shop.wait_until("one stands", |it| holders.iter().any(|&at| term_of(it, at) > term));
        last = holders.into_iter().find(|&at| term_of(&mut shop, at) > term).unwrap();
    }
    shop.run(seconds(5));
    (0..20).for_each(|item| shop.write(item..item + 1));
    shop.kill(4);
    shop.servers[4].folder.replace(backup);
    shop.start(4);
    shop.run(seconds(10));
    let now = shop.now;
    let items = shop.node(4).status(now).cell.unwrap().items;
    assert_eq!(items, shop.status_of(CellId(1)).items, "it lacks items");
}
