//! An operator's likely errors: a server that returns when it
//! shouldn't, one id on two machines, and a folder from elsewhere.

use std::rc::Rc;

use huddle_node::Group;
use huddle_router::{Found, Options, Want};
use huddle_wire::coordination::Order;
use huddle_wire::{CellId, CellStage, ServerId};

use crate::harness::{Cluster, Packet};
use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::tool::recover;

/// Loses every message between these servers and the others.
fn separate(shop: &mut Shop, side: &[u32]) {
    let side = side.to_vec();
    shop.loses = Box::new(move |packet| match packet {
        Packet::Peer { from, to, .. } => side.contains(&from.0) != side.contains(&to.0),
        _ => false,
    });
}

fn heal(shop: &mut Shop) {
    shop.loses = Box::new(|_| false);
}

fn restart(shop: &mut Shop, server: u32) {
    shop.kill(server);
    shop.start(server);
}

fn has_joined_cell(shop: &mut Shop, server: u32) -> bool {
    shop.node(server).cell().is_some_and(|cell| cell.replica().joined())
}

#[test]
fn a_recovery_does_not_let_its_disk_be_trusted_again_later() {
    let mut shop = Shop::open(3, 3);
    (1..3).for_each(|server| shop.wipe(server));
    (1..3).for_each(|server| shop.start(server));
    recover(&mut shop, &[0], &[]);
    shop.wait_until_ready();

    // Only servers 1 and 2 get these writes. Then one loses its disk while the other is down.
    separate(&mut shop, &[0]);
    shop.run(seconds(2));
    shop.write(ITEMS);
    shop.kill(2);
    shop.wipe(1);
    shop.start(1);
    heal(&mut shop);
    shop.run(seconds(5));
    assert!(shop.query(0..1, Want::Values).found == [Found::Unreachable], "an old value was read");

    shop.start(2);
    shop.wait_until_ready();
    shop.read(ITEMS);
}

#[test]
fn a_server_that_missed_a_recovery_returns_with_its_folder_and_undoes_no_later_write() {
    for elections in 0..4 {
        let mut shop = Shop::open(3, 3);
        shop.kill(0);
        shop.run(seconds(10));
        for _ in 0..elections {
            restart(&mut shop, 1);
            shop.wait_until_ready();
        }
        (0..5).for_each(|_| shop.write(ITEMS));
        shop.kill(2);
        shop.wipe(1);

        (0..2).for_each(|server| shop.start(server));
        recover(&mut shop, &[0], &[]);
        shop.wait_until("the cell serves", |it| it.nodes().all(|(_, node)| node.is_ready(it.now)));
        shop.restart_router(Options::default());
        shop.write(ITEMS);

        shop.start(2);
        shop.trade_for(seconds(5));
        assert!(!has_joined_cell(&mut shop, 2));
        shop.wipe(2);
        shop.start(2);
        shop.trade_until("it has caught up", |shop| has_joined_cell(shop, 2));
        shop.trade_for(seconds(2));
        for server in 0..3 {
            restart(&mut shop, server);
            shop.run(seconds(3));
            shop.read(ITEMS);
        }
    }
}

#[test]
fn an_old_disk_of_the_coordinator_takes_no_cell_away() {
    let mut shop = Shop::open(12, 6);
    shop.kill(0);
    shop.run(seconds(2));
    shop.order(Order::AddCell).unwrap();
    shop.trade_until("the new cell is a home", |shop| {
        shop.map().homes.runs().any(|(_, home)| home == CellId(2))
    });
    let added = shop.map().cells[2].clone();
    assert_eq!(added.stage, CellStage::Active);

    // The hosts' cell is sound.
    for server in 1..3 {
        shop.kill(server);
        shop.servers[server as usize].folder.borrow_mut().disks.remove(&Group::Coordinator);
    }
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    assert!(shop.overview().is_none());

    recover(&mut shop, &[], &[]);
    assert_eq!(shop.map().cells[2].seats.servers, added.seats.servers);
    shop.run(seconds(3));
    shop.order(Order::SetMoveBudget(80_000)).unwrap();
    shop.trade_for(seconds(2));
}

#[test]
fn a_second_machine_with_the_id_of_a_running_server_is_ignored() {
    for twin_of in 0..6 {
        let mut shop = Shop::open(7, 6);
        shop.wipe(6);
        shop.wait_until("that spare no longer counts", |it| it.map().ordered.counter.is_some());
        let map = shop.map();
        shop.servers[6].borrowed_id = Some(ServerId(twin_of));
        shop.start(6);
        for _ in 0..10 {
            shop.trade_for(seconds(1));
            assert!(!has_joined_cell(&mut shop, 6), "one seat has two voters");
            assert_eq!(shop.map(), map);
        }
        let now = shop.now;
        assert!(!shop.node(6).is_ready(now));
    }
}

#[test]
#[ignore = "long"]
fn a_second_machine_stays_ignored_while_the_other_servers_restart_one_at_a_time() {
    for (twin_of, empties) in (0..12).map(|case| (case % 6, case >= 6)) {
        let mut shop = Shop::open(7, 6);
        let map = shop.map();
        shop.wipe(6);
        shop.servers[6].borrowed_id = Some(ServerId(twin_of));
        shop.start(6);
        for server in (0..6).cycle().take(18).filter(|&server| server != twin_of) {
            if empties {
                shop.wipe(server)
            } else {
                shop.kill(server)
            }
            shop.start(server);
            // The twin is the first that the restarted server hears.
            shop.loses = Box::new(
                move |packet| matches!(packet, Packet::Peer { from, .. } if from.0 == twin_of),
            );
            shop.run(seconds(1) + seconds(1) / 5);
            heal(&mut shop);
            shop.run(seconds(6));
            assert!(!has_joined_cell(&mut shop, 6), "one seat has two voters");
            assert_eq!(shop.map().servers, map.servers);
        }
        shop.read(ITEMS);
    }
}

#[test]
fn a_machine_that_returns_after_another_took_over_its_id_is_ignored() {
    let mut shop = Shop::open(4, 3);
    shop.kill(2);
    shop.wipe(3);
    shop.servers[3].borrowed_id = Some(ServerId(2));
    shop.start(3);
    shop.wait_until_ready();
    shop.run(seconds(2));
    let map = shop.map();

    shop.start(2);
    for _ in 0..20 {
        shop.trade_for(seconds(1));
        assert!(!has_joined_cell(&mut shop, 2), "one seat has two voters");
        assert_eq!(shop.map(), map);
    }
}

#[test]
fn a_server_on_the_folder_of_another_clusters_spare_is_not_ready() {
    let (mut shop, mut earlier) = (Shop::open(6, 6), Cluster::unfounded(6, 3, Default::default()));
    earlier.run(seconds(1));
    earlier.found();
    shop.kill(5);
    shop.servers[5].folder = Rc::clone(&earlier.servers[5].folder);
    shop.start(5);
    shop.run(seconds(5));
    let now = shop.now;
    assert!(!shop.node(5).is_ready(now), "a rolling restart would go on to the cell's next server");
}

#[test]
fn a_cluster_restarts_though_its_hosts_have_left_the_addresses_that_it_was_given() {
    let mut shop = Shop::open(6, 6);
    (0..6).for_each(|server| shop.kill(server));
    shop.hosts_have_moved = true;
    (0..6).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.order(Order::SetMoveBudget(70_000)).unwrap();
}

#[test]
fn every_address_may_change_after_the_first_hosts_have_lost_their_seats() {
    let mut shop = Shop::open(12, 9);
    for host in (0..3).map(ServerId) {
        shop.kill(host.0);
        shop.run(seconds(10));
        shop.order(Order::Replace(host)).unwrap();
        shop.wait_until("its seats have moved", |shop| {
            !shop.map().coordinator.servers.contains(&host) && shop.map().cell_of(host).is_none()
        });
        shop.start(host.0);
        shop.wait_until_ready();
        shop.run(seconds(10));
    }
    (0..12).for_each(|server| shop.kill(server));
    shop.address_shift = 100;
    (0..12).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    assert!(shop.nodes().all(|(_, it)| it.is_ready(shop.now)), "the hosts don't find each other");
}
