//! Bundles in a cluster of three zones. The shop checks every answer.

use std::ops::Range;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_router::{Options, Want};
use huddle_wire::coordination::Order;
use huddle_wire::{ServerId, Settings};

use crate::bundles::{LARGE, SET, bundle, counts};
use crate::harness::Cluster;
use crate::seconds;
use crate::shop::Shop;

const ZONES: [&str; 3] = ["a", "b", "c"];
const GAP: Duration = Duration::from_millis(20);

fn open() -> Shop {
    let mut cluster = Cluster::unfounded(LARGE, LARGE, Settings::default());
    for server in 0..LARGE {
        let it = &mut cluster.servers[server as usize];
        (it.node, it.domain) = (None, ZONES[zone_of(ServerId(server))].into());
        cluster.start(server);
    }
    cluster.found();
    Shop::stock(cluster)
}

fn zone_of(server: ServerId) -> usize {
    server.0 as usize % ZONES.len()
}

fn servers_of(zone: usize) -> impl Iterator<Item = u32> {
    (0..LARGE).filter(move |&server| zone_of(ServerId(server)) == zone)
}

fn start_router_in(shop: &mut Shop, zone: Option<usize>) {
    let domain = zone.map(|zone| ZONES[zone].into());
    shop.restart_router(Options { domain, ..Options::default() });
    shop.run(seconds(3));
}

/// Gives the mean fan-out.
fn read(shop: &mut Shop, times: Range<u32>) -> f32 {
    let fanouts = times.clone().map(|_| {
        shop.run(GAP);
        shop.read(SET)
    });
    fanouts.sum::<u32>() as f32 / times.len() as f32
}

fn pushed(shop: &Shop) -> u64 {
    (0..LARGE).map(|server| counts(shop, server).pushed).sum()
}

#[test]
fn each_zone_comes_to_read_a_lasting_set_at_one_server_of_its_own() {
    let mut shop = open();
    for zone in 0..ZONES.len() {
        start_router_in(&mut shop, Some(zone));
        read(&mut shop, 0..200);
    }
    for zone in 0..ZONES.len() {
        start_router_in(&mut shop, Some(zone));
        for item in SET {
            shop.write(item..item + 1);
            read(&mut shop, 0..3);
        }
        let servers = shop.query(SET, Want::Values).servers;
        assert_eq!(Vec::from_iter(servers.into_iter().map(zone_of)), [zone]);
        let counters = shop.router().counters();
        assert!(10 * counters.read_bytes_from_other_domains < counters.read_bytes, "{counters:?}");
    }
    assert!(pushed(&shop) <= 4 * SET.len() as u64, "{} copies were made", pushed(&shop));
}

#[test]
fn the_death_of_any_zone_at_most_doubles_the_visits_for_a_lasting_set() {
    for (router, dead) in [None, Some(0)].into_iter().flat_map(|it| (0..3).map(move |z| (it, z))) {
        let mut shop = open();
        start_router_in(&mut shop, router);
        read(&mut shop, 0..400);
        let before = read(&mut shop, 0..20);
        servers_of(dead).for_each(|server| shop.kill(server));
        let after = read(&mut shop, 0..20);
        assert!(before < 1.1 && after <= 2.0 * before, "{router:?}, {dead}: {before}, {after}");
    }
}

#[test]
fn a_twin_is_paid_for_out_of_the_budget() {
    for bug in [None, Some(Bug::TwinWithoutPermit)] {
        planted::plant(bug);
        let mut shop = open();
        start_router_in(&mut shop, Some(0));
        bundle(&mut shop, SET, 1);
        crate::recovery::order(&mut shop, Order::SetMoveBudget(0)).unwrap();
        shop.wait_until("it is promised", |it| it.map().promised.move_budget == 0);
        let before = pushed(&shop);
        read(&mut shop, 0..400);
        assert_eq!(pushed(&shop) > before, planted::is_on(Bug::TwinWithoutPermit));
        let counters = shop.router().counters();
        let has_crossed = 2 * counters.read_bytes_from_other_domains > counters.read_bytes;
        assert!(has_crossed || bug.is_some(), "{counters:?}");
    }
}
