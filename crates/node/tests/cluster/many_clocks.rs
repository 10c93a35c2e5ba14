//! A cluster with more clocks than one cell hears, in which neighbouring cells are wrong together.

use std::collections::BTreeSet;

use huddle_base::planted::{self, Bug};
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, RequestId};

use crate::commits::on_all;
use crate::harness::Packet;
use crate::items::{HOUR_MILLIS, set_clocks};
use crate::seconds;
use crate::shop::Shop;

const SERVERS: u32 = 24;

fn servers_of(shop: &Shop, cells: std::ops::Range<u16>) -> Vec<u32> {
    let seats = cells.flat_map(|it| shop.map().cell(CellId(it)).unwrap().seats.servers);
    seats.map(|it| it.0).collect()
}

/// All nine clocks that the fourth cell hears get two hours fast. Its key must outlive that.
fn outlives(trouble: impl FnOnce(&mut Shop, &[u32])) {
    let mut shop = Shop::open(SERVERS, SERVERS);
    let (keys, wrong) = (shop.keys_of(3, 1), servers_of(&shop, 3..6));
    shop.commit(on_all("set", &keys, &["cart", "ex", "3600"])).unwrap();
    trouble(&mut shop, &wrong);
    shop.run(seconds(10));
    let plain = shop.keys_of(3, 2).split_off(1);
    shop.commit(on_all("set", &plain, &["tea"])).unwrap();
    set_clocks(&mut shop, wrong, 0);
    assert_eq!(shop.values(&keys), ["cart"], "it went early");
}

fn restart_fast(shop: &mut Shop, servers: &[u32]) {
    servers.iter().for_each(|&server| shop.kill(server));
    servers.iter().for_each(|&server| shop.start(server));
    set_clocks(shop, servers.iter().copied(), 2 * HOUR_MILLIS);
}

#[test]
fn three_cells_that_start_with_fast_clocks_dont_overrule_the_other_five() {
    outlives(restart_fast);
}

#[test]
fn nor_do_they_if_they_differ_by_some_seconds() {
    outlives(|shop, wrong| {
        restart_fast(shop, wrong);
        set_clocks(shop, wrong[3..].iter().copied(), 2 * HOUR_MILLIS + 5000);
    });
}

#[test]
fn nor_do_they_by_leaping_while_two_of_the_coordinators_servers_are_dead() {
    outlives(|shop, wrong| {
        let hosts = shop.map().coordinator.servers.into_iter().filter(|it| !wrong.contains(&it.0));
        hosts.take(2).for_each(|it| shop.kill(it.0));
        shop.run(seconds(10));
        set_clocks(shop, wrong.iter().copied(), 2 * HOUR_MILLIS);
    });
}

#[test]
fn nor_while_the_coordinators_servers_restart_with_them_or_later() {
    for (pause_millis, is_later) in (0..4).flat_map(|it| [(500 * it, false), (500 * it, true)]) {
        outlives(|shop, wrong| {
            shop.run(seconds(pause_millis) / 1000);
            let hosts = shop.map().coordinator.servers.map(|it| it.0);
            restart_fast(shop, wrong);
            shop.run(seconds(5 * u64::from(is_later)));
            for host in hosts.into_iter().filter(|it| !wrong.contains(it)) {
                shop.kill(host);
                shop.start(host);
            }
        });
    }
}

#[test]
fn nor_by_booting_first() {
    outlives(|shop, wrong| {
        let others = Vec::from_iter((0..SERVERS).filter(|it| !wrong.contains(it)));
        others.iter().for_each(|&server| shop.kill(server));
        restart_fast(shop, wrong);
        shop.run(seconds(10));
        others.into_iter().for_each(|server| shop.start(server));
    });
}

#[test]
fn nor_when_the_coordinators_servers_come_back_from_being_cut_off() {
    for millis in [12_000, 12_500, 13_000, 13_500] {
        outlives(|shop, wrong| {
            restart_fast(shop, wrong);
            shop.run(seconds(5));
            cut_off_hosts(shop, millis);
        });
    }
}

/// How many of its 18 links to outsiders the fourth cell asks on, in the round after their clocks get so far ahead.
fn questions_after_a_leap(ahead_millis: i64, calm_seconds: u64) -> usize {
    let mut shop = Shop::open(SERVERS, SERVERS);
    let (own, outsiders) = (servers_of(&shop, 3..4), servers_of(&shop, 4..6));
    shop.run(seconds(calm_seconds));
    set_clocks(&mut shop, outsiders.iter().copied(), ahead_millis);
    let (end, mut asked) = (shop.now + seconds(2060) / 1000, BTreeSet::new());
    while shop.now < end {
        shop.step();
        for packet in &shop.network {
            if let Packet::Peer { from, to, message: PeerMessage::AskTimeOfDay { .. } } = *packet
                && own.contains(&from.0)
                && outsiders.contains(&to.0)
            {
                asked.insert((from, to));
            }
        }
    }
    asked.len()
}

#[test]
fn a_calm_cell_asks_two_outsiders_in_a_round_and_all_six_once_those_disagree() {
    for calm_seconds in [9, 10] {
        assert!(questions_after_a_leap(0, calm_seconds) <= 12);
        assert_eq!(questions_after_a_leap(2 * HOUR_MILLIS, calm_seconds), 18);
    }
    planted::plant(Some(Bug::StayCalm));
    assert!(questions_after_a_leap(2 * HOUR_MILLIS, 9) < 18);
}

fn cut_off_hosts(shop: &mut Shop, millis: u64) {
    let hosts = shop.map().coordinator.servers;
    shop.loses = Box::new(move |it| {
        matches!(it, Packet::Peer { from, to, .. }
            if from != to && (hosts.contains(from) || hosts.contains(to)))
    });
    shop.run(seconds(millis) / 1000);
    shop.loses = Box::new(|_| false);
}

#[test]
fn nor_if_those_were_fast_too_and_heard_no_right_clock_meanwhile() {
    for millis in [12_000, 12_500, 13_000, 13_500] {
        outlives(|shop, wrong| {
            let hosts = shop.map().coordinator.servers.map(|it| it.0);
            restart_fast(shop, &wrong[..6]);
            set_clocks(shop, hosts, 2 * HOUR_MILLIS);
            shop.run(seconds(5));
            cut_off_hosts(shop, millis);
        });
    }
}

fn restart_hosts(shop: &mut Shop) {
    for host in shop.map().coordinator.servers {
        shop.kill(host.0);
        shop.start(host.0);
    }
}

#[test]
fn nor_if_they_had_restarted_out_of_reach() {
    for millis in [12_000, 12_500, 13_000, 13_500] {
        outlives(|shop, wrong| {
            restart_fast(shop, wrong);
            shop.run(seconds(5));
            restart_hosts(shop);
            cut_off_hosts(shop, millis);
        });
    }
}

/// Eleven right clocks are left against nine.
fn restart_fast_and_lose_four_others(shop: &mut Shop, wrong: &[u32]) {
    restart_fast(shop, wrong);
    shop.run(seconds(5));
    for cell in [1, 2, 6, 7] {
        let server = servers_of(shop, cell..cell + 1)[0];
        shop.kill(server);
    }
    shop.run(seconds(10));
}

#[test]
fn nor_when_so_many_others_die_that_the_rest_are_no_majority() {
    outlives(restart_fast_and_lose_four_others);
}

#[test]
fn nor_if_the_coordinators_servers_then_restart() {
    outlives(|shop, wrong| {
        restart_fast_and_lose_four_others(shop, wrong);
        restart_hosts(shop);
    });
}

#[test]
fn nor_if_the_fast_cells_restart_after_them() {
    outlives(|shop, wrong| {
        restart_fast_and_lose_four_others(shop, wrong);
        restart_hosts(shop);
        restart_fast(shop, wrong);
    });
}

/// Their times of day are set right as they thaw.
fn freeze_hosts(shop: &mut Shop, millis: u64) {
    let hosts = shop.map().coordinator.servers.map(|it| it.0);
    let frozen = hosts.map(|it| (it as usize, shop.servers[it as usize].node.take()));
    shop.run(seconds(millis) / 1000);
    for (host, node) in frozen {
        (shop.servers[host].node, shop.servers[host].clock_lag) = (node, seconds(millis) / 1000);
    }
    set_clocks(shop, hosts, millis as i64);
}

#[test]
fn nor_if_the_coordinators_servers_freeze_with_their_clocks() {
    for (pause_millis, millis) in [(0, 500), (500, 500), (1000, 500), (1500, 500), (0, 2000)] {
        outlives(|shop, wrong| {
            restart_fast(shop, wrong);
            shop.run(seconds(5000 + pause_millis) / 1000);
            freeze_hosts(shop, millis);
        });
    }
}

/// What is left of bug 258: the majority has lost the time of the freeze, so the right clocks vote against it too.
/// Outside the promises: it breaks assumption 5 of `docs/promises.md`.
#[test]
#[should_panic(expected = "it went early")]
fn nor_by_such_a_freeze_with_no_majority_left() {
    for (pause_millis, millis) in (0..4).flat_map(|it| [(500 * it, 500), (500 * it, 2000)]) {
        outlives(|shop, wrong| {
            restart_fast_and_lose_four_others(shop, wrong);
            shop.run(seconds(pause_millis) / 1000);
            freeze_hosts(shop, millis);
        });
    }
}

/// The price of bug 258's fix: the silent servers may have the right clocks.
#[test]
#[should_panic(expected = "it stays in doubt")]
fn times_to_live_are_set_if_most_servers_are_dead_and_the_rest_step_together() {
    step_beside_a_dead_majority(|_| {});
}

#[test]
fn they_are_once_an_operator_has_accepted_the_clocks() {
    step_beside_a_dead_majority(|shop| {
        let leader = shop.coordinator_leader().unwrap();
        shop.give(leader, RequestId(1), Order::AcceptClocks);
    });
}

#[test]
fn that_order_ends_no_majority_while_half_of_the_servers_run() {
    outlives(|shop, wrong| {
        restart_fast_and_lose_four_others(shop, wrong);
        shop.order(Order::AcceptClocks).unwrap();
    });
}

fn step_beside_a_dead_majority(then: impl FnOnce(&mut Shop)) {
    let mut shop = Shop::open(SERVERS, SERVERS);
    let (keys, mut alive) = (shop.keys_of(0, 1), servers_of(&shop, 0..8));
    shop.run(seconds(5));
    alive.split_off(11).into_iter().for_each(|server| shop.kill(server));
    shop.run(seconds(10));
    shop.commit(on_all("set", &keys, &["cart", "ex", "60"])).expect("set-up: it serves");
    set_clocks(&mut shop, alive, HOUR_MILLIS);
    shop.run(seconds(10));
    then(&mut shop);
    shop.run(seconds(2));
    shop.commit(on_all("set", &keys, &["cart", "ex", "60"])).expect("it stays in doubt");
}

/// What is left of bug 258: no clock that has run on says how long the power was off.
/// Outside the promises: it breaks assumption 5 of `docs/promises.md`.
#[test]
#[should_panic(expected = "it went early")]
fn nor_after_a_power_cut_with_no_majority_left() {
    outlives(|shop, wrong| {
        restart_fast_and_lose_four_others(shop, wrong);
        let others = Vec::from_iter(shop.nodes().map(|it| it.0).filter(|it| !wrong.contains(it)));
        others.iter().for_each(|&server| shop.kill(server));
        restart_fast(shop, wrong);
        others.into_iter().for_each(|server| shop.start(server));
    });
}

#[test]
fn restarted_tellers_bring_back_no_majority_from_before_all_clocks_stepped() {
    for pause_millis in [0, 500, 1500, 2500, 3500] {
        let mut shop = Shop::open(SERVERS, SERVERS);
        let keys = shop.spread_keys();
        shop.run(seconds(5));
        restart_hosts(&mut shop);
        shop.run(seconds(pause_millis) / 1000);
        set_clocks(&mut shop, 0..SERVERS, HOUR_MILLIS);
        shop.run(seconds(6));
        shop.commit(on_all("set", &keys, &["cart", "ex", "60"])).unwrap();
    }
}

#[test]
fn the_last_majority_leaves_no_doubt_if_half_of_the_servers_are_dead_and_the_rest_step_together() {
    let mut shop = Shop::open(SERVERS, SERVERS);
    let (keys, mut alive) = (shop.keys_of(0, 1), servers_of(&shop, 0..8));
    shop.run(seconds(5));
    alive.split_off(12).into_iter().for_each(|server| shop.kill(server));
    shop.run(seconds(10));
    // The first commit takes longer, whatever the clocks show.
    shop.commit(on_all("set", &keys, &["tea"])).unwrap();
    for millis in [HOUR_MILLIS, 2 * HOUR_MILLIS] {
        set_clocks(&mut shop, alive.iter().copied(), millis);
        shop.run(seconds(10));
        let start = shop.now;
        shop.commit(on_all("set", &keys, &["cart", "ex", "60"])).unwrap();
        assert!(shop.now - start < seconds(1) / 10, "it was in doubt");
    }
}

#[test]
fn times_to_live_are_set_soon_after_all_clocks_have_stepped_together() {
    let mut shop = Shop::open(SERVERS, SERVERS);
    let keys = shop.spread_keys();
    for millis in [HOUR_MILLIS, 2 * HOUR_MILLIS, 0] {
        set_clocks(&mut shop, 0..SERVERS, millis);
        shop.commit(on_all("set", &keys, &["cart", "ex", "60"])).unwrap();
        shop.run(seconds(3));
    }
}

#[test]
fn one_of_the_coordinators_servers_troubles_nobody_by_freezing_with_its_clocks() {
    let mut shop = Shop::open(SERVERS, SERVERS);
    let host = shop.map().coordinator.servers[0].0 as usize;
    let (keys, node) = (shop.keys_of(5, 1), shop.servers[host].node.take());
    shop.run(seconds(10));
    (shop.servers[host].node, shop.servers[host].clock_lag) = (node, seconds(10));
    for _ in 0..40 {
        let start = shop.now;
        shop.commit(on_all("set", &keys, &["cart", "ex", "60"])).unwrap();
        assert!(shop.now - start < seconds(1) / 10, "it was in doubt");
        shop.run(seconds(1) / 10);
    }
}
