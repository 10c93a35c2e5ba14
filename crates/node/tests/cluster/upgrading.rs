//! When the format version rises. The next release is [`rehearsal`]'s, which only debug builds have.
#![cfg(debug_assertions)]

use std::time::Duration;

use huddle_router::{Change, Options, Router, Want};
use huddle_wire::coordination::Order;
use huddle_wire::item::{Operation, Projection};
use huddle_wire::version::rehearsal::{self, NEXT_VERSION};
use huddle_wire::version::{FormatVersion, WIRE_VERSION};
use huddle_wire::{Map, RouterId, ServerId};

use crate::harness::{Cluster, Packet};
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed};

fn open_with_a_spare(founders: u32) -> Shop {
    rehearsal::switch(false);
    let mut shop = Shop::open(founders + 1, founders);
    shop.wait_until("the spare is in the map", |it| it.map().server(ServerId(founders)).is_some());
    shop
}

/// A node notes its build's range as it starts. The thread is left able to decode both formats.
fn restart_on(shop: &mut Shop, server: u32, build: FormatVersion) {
    shop.kill(server);
    rehearsal::switch(build == NEXT_VERSION);
    shop.start(server);
    rehearsal::switch(true);
}

fn upgrade(shop: &mut Shop, servers: impl IntoIterator<Item = u32>) {
    for server in servers {
        restart_on(shop, server, NEXT_VERSION);
        shop.wait_until_ready();
    }
}

#[test]
fn a_seated_server_that_is_down_holds_an_upgrade_back_and_a_dead_spare_does_not() {
    let mut shop = open_with_a_spare(6);
    upgrade(&mut shop, 0..6);
    shop.kill(6);
    shop.kill(5);
    shop.run(seconds(90));
    assert_eq!(shop.overview().unwrap().upgrade_awaits, [ServerId(5)]);
    assert_eq!(shop.map().format_version, WIRE_VERSION);

    upgrade(&mut shop, [5]);
    shop.trade_until("it is upgraded", |shop| shop.map().format_version == NEXT_VERSION);
}

#[test]
fn a_server_that_goes_back_just_as_the_version_is_raised_takes_no_part_until_it_is_upgraded() {
    let mut has_applied_the_raise = false;
    for straggler in 0..3 {
        let mut shop = open_with_a_spare(3);
        upgrade(&mut shop, 0..3);
        shop.run(seconds(3));
        let leader = shop.coordinator_leader().unwrap();
        let last_index =
            |shop: &mut Shop| shop.node(leader).coordinator().unwrap().replica().last_index();
        let before = last_index(&mut shop);
        restart_on(&mut shop, 3, NEXT_VERSION);
        while last_index(&mut shop) == before {
            shop.step();
        }
        // The power fails with the raise in the leader's log, and one server comes back older.
        (0..4).for_each(|server| shop.servers[server].node = None);
        for server in 0..4 {
            let build = if server == straggler { WIRE_VERSION } else { NEXT_VERSION };
            restart_on(&mut shop, server, build);
        }
        shop.run(seconds(5));

        assert_eq!(shop.map().format_version, NEXT_VERSION);
        assert_eq!(
            shop.servers[straggler as usize].folder.borrow().format_version,
            Some(WIRE_VERSION)
        );
        let now = shop.now;
        assert!(!shop.node(straggler).is_ready(now));
        has_applied_the_raise |= shop.node(straggler).unsupported_version().is_some();
        shop.write(ITEMS);
        upgrade(&mut shop, [straggler]);
        shop.read(ITEMS);
    }
    assert!(has_applied_the_raise, "the older build was never the first to apply it");
}

#[test]
fn an_idle_thread_uses_the_new_formats_as_soon_as_its_gateway_has_heard_of_them() {
    let shop = Shop::open(3, 3);
    let map = |version, format_version| Map { version, format_version, ..Map::clone(&shop.map()) };
    let old = map(1, FormatVersion(5)).into();
    let mut first = Router::new(RouterId(1), Options::default(), old, shop.now);
    let mut idle = [(); 2].map(|()| Router::sibling(first.common().clone(), shop.now));
    first.handle_map(shop.now, map(2, WIRE_VERSION).into());

    let add = Change::run("set", vec![Operation::AddMembers(vec!["member".into()])]);
    idle[0].write(shop.now, vec![add]).unwrap();
    idle[1].project(shop.now, vec![("set".into(), Projection::Members)], Want::Values).unwrap();
}

#[test]
fn during_an_upgrade_only_a_silent_server_loses_its_seat() {
    let mut shop = Shop::stock({
        let mut cluster = Cluster::unfounded(8, 6, hashed());
        cluster.servers[6].node = None;
        rehearsal::support_at_most(Some(FormatVersion(6)));
        cluster.start(6);
        rehearsal::support_at_most(None);
        cluster.found();
        cluster
    });
    shop.run(seconds(2));
    assert_eq!(shop.map().format_version, FormatVersion(6));
    let reason = shop.order(Order::Replace(ServerId(4))).unwrap_err();
    assert!(reason.contains("upgrade"), "{reason}");

    shop.kill(4);
    shop.run(seconds(4));
    shop.order(Order::Replace(ServerId(4))).unwrap();
    assert!(shop.map().cell_of(ServerId(7)).is_some(), "the spare that is upgraded takes it");
    shop.wait_until_ready();
    shop.read(ITEMS);
}

#[test]
fn two_backups_that_run_a_release_which_the_cluster_has_left_stop() {
    let mut shop = open_with_a_spare(6);
    shop.kill(5);
    shop.run(seconds(10));
    let backups = [3, 4].map(|server| (server, crate::revivals::back_up(&shop, server)));
    upgrade(&mut shop, [5, 0, 1, 2, 3, 4, 6]);
    shop.wait_until("it is upgraded", |shop| shop.map().format_version == NEXT_VERSION);
    shop.write(ITEMS);
    (3..7).for_each(|server| shop.kill(server));
    for (server, backup) in backups {
        shop.servers[server as usize].folder.replace(backup);
        restart_on(&mut shop, server, WIRE_VERSION);
    }
    shop.run(seconds(1));
    for server in 3..5 {
        assert_eq!(shop.node(server).unsupported_version(), Some(NEXT_VERSION));
    }
}

#[test]
fn a_new_cell_waits_for_the_raise_unless_an_earlier_release_holds_that_back() {
    for release in [5, 6, 7].map(FormatVersion) {
        let mut cluster = Cluster::unfounded(7, 7, hashed());
        cluster.wait_until("there is a map", |it| {
            it.init(Duration::ZERO);
            it.nodes().any(|(_, node)| node.map().is_some())
        });
        // The spare is no peer of anybody's, so only the coordinator can hear of it.
        cluster.loses = Box::new(|it| matches!(it, Packet::Peer { from: ServerId(6), .. }));
        (0..3).for_each(|host| cluster.kill(host));
        cluster.kill(6);
        (0..3).for_each(|host| cluster.start(host));
        cluster.run(seconds(10));
        let now = cluster.now;
        assert!(!cluster.node(3).cell().unwrap().replica().joined(), "it has started");
        assert!(cluster.node(3).waits(now)[0].contains("once the format has been raised"));

        cluster.loses = Box::new(|_| false);
        rehearsal::support_at_most(Some(release));
        cluster.start(6);
        rehearsal::support_at_most(None);
        cluster.wait_until("it starts", |it| it.node(3).cell().unwrap().replica().joined());
        cluster.run(seconds(1));
        assert_eq!(cluster.map().format_version, release);
    }
}
