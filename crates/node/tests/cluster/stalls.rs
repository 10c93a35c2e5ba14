//! No fault of one server stops its cell's writes for more than two seconds of virtual time.

use std::time::Duration;

use huddle_commands::changes::{Change, Written};
use huddle_router::Port;
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::data::{Read, ReplyBody, Request, RequestBody};
use huddle_wire::item::{Expiry, Operation, Projection};
use huddle_wire::usage::Packets;
use huddle_wire::{CellId, ConnectionId, Group, RequestId, ServerId};

use crate::harness::{Packet, write_request};
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};

const CELL: CellId = CellId(1);
const BOTH_PORTS: [Port; 2] = [Port::Data, Port::Peer];

/// How long one client, which waits for each reply, goes without a successful write.
fn stall(shop: &mut Shop) -> Duration {
    let (began, key) = (shop.now, key(shop.native_of(CELL)));
    let mut write = || shop.try_change(vec![Change::set(key.clone(), "write 1")]);
    let saved = (0..5).any(|_| matches!(write()[..], [Written::Applied { .. }]));
    assert!(saved, "no write succeeds: {}", shop.describe());
    shop.now - began
}

fn cut_from_router(shop: &mut Shop, server: u32, ports: &[Port]) {
    shop.cut_from_router.extend(ports.iter().map(|port| (ServerId(server), *port)));
}

fn complain(shop: &mut Shop, silent_for: Duration) {
    if let Some(server) = shop.leader_of(CELL) {
        shop.tell(server, Control::LeaderUnreachable { leader: ServerId(server), silent_for });
    }
}

#[test]
fn a_leader_that_routers_cannot_reach_hands_over() {
    for ports in [&BOTH_PORTS[..], &[Port::Data]] {
        let mut shop = Shop::open(6, 6);
        for _ in 0..4 {
            let leader = shop.leader_of(CELL).unwrap();
            cut_from_router(&mut shop, leader, ports);
            let stall = stall(&mut shop);
            assert!(stall < seconds(2), "{ports:?}: {stall:?}");

            let term = shop.status_of(CELL).term;
            shop.run(seconds(10));
            assert_eq!(shop.status_of(CELL).term, term);
            shop.cut_from_router.clear();
            shop.run(seconds(10));
            shop.read(ITEMS);
        }
    }
}

#[test]
fn a_leader_that_loses_one_routers_packets_hands_over_in_time_though_others_reach_it() {
    lose_one_routers_packets(true);
}

#[test]
fn and_so_does_one_whose_replies_are_lost() {
    lose_one_routers_packets(false);
}

/// Whether a leader has handed over after a second in which its links to so many followers lose `lost`
/// packets in a hundred.
fn hands_over_for_losses(followers: usize, lost: u32) -> bool {
    let mut shop = Shop::open(6, 6);
    let (leader, began) = (shop.leader_of(CELL).unwrap(), shop.now);
    while shop.now - began < seconds(1) {
        let (now, mut lossy) = (shop.now, 0..followers);
        shop.node(leader).check_links(now, |to| {
            let is_lossy = to != ServerId(leader) && lossy.next().is_some();
            Packets { sent: 100, lost: if is_lossy { lost } else { 0 } }
        });
        shop.step();
    }
    shop.leader_of(CELL).unwrap() != leader
}

#[test]
fn a_leader_hands_over_if_its_links_to_both_followers_lose_many_packets() {
    assert!(hands_over_for_losses(2, 5));
    assert!(!hands_over_for_losses(1, 20) && !hands_over_for_losses(2, 1));
}

#[test]
fn no_write_waits_for_a_follower_whose_link_loses_packets_and_it_is_ready_again_afterwards() {
    let mut shop = Shop::open(6, 6);
    let (leader, began) = (shop.leader_of(CELL).unwrap(), shop.now);
    let lossy = ServerId(if leader == 3 { 4 } else { 3 });
    while shop.now - began < seconds(2) {
        let now = shop.now;
        shop.node(leader).check_links(now, |to| Packets { sent: 20, lost: u32::from(to == lossy) });
        shop.step();
    }
    shop.loses = Box::new(move |packet| matches!(packet, Packet::Peer { to, .. } if *to == lossy));
    assert!(stall(&mut shop) < Duration::from_millis(200));
    shop.loses = Box::new(|_| false);
    shop.wait_until_ready();
}

#[test]
fn the_next_leaders_first_writes_do_not_wait_for_it_again() {
    let mut shop = Shop::open(6, 6);
    let leader = shop.leader_of(CELL).unwrap();
    shop.tell(leader, Control::LeaderLosesPackets { leader: ServerId(leader) });
    while shop.leader_of(CELL).is_none_or(|it| it == leader) {
        shop.step();
    }
    // Small packets still reach it, and then the first large one doesn't.
    shop.run(Duration::from_millis(300));
    stall(&mut shop);
    shop.kill(leader);
    let stall = stall(&mut shop);
    assert!(stall < Duration::from_millis(200), "a write waited {stall:?} for its lease");
}

#[test]
fn a_leader_that_one_router_cannot_hear_hands_over_in_about_three_seconds() {
    lose_one_routers_replies(0);
}

#[test]
fn and_so_does_one_at_which_other_routers_writes_wait_for_room() {
    lose_one_routers_replies(12);
}

fn lose_one_routers_replies(large_writes_a_second: usize) {
    let mut shop = Shop::open(3, 3);
    let (leader, began) = (shop.leader_of(CellId(0)).unwrap(), shop.now);
    cut_from_router(&mut shop, leader, &[Port::Data]);
    let large = [Change::set("large", vec![0; 1_000_000])];
    let (mut ids, mut burst_at) = ((1..).map(RequestId), began);
    while shop.leader_of(CellId(0)).is_none_or(|it| it == leader) {
        let (now, mut bodies) = (shop.now, vec![RequestBody::Read(Read::sign_of_life())]);
        if now >= burst_at {
            burst_at = now + seconds(1);
            bodies.extend((0..large_writes_a_second).map(|_| write_request(CellId(0), &large)));
            shop.begin_write(vec![Change::set("small", "")]);
        }
        for (body, id) in bodies.into_iter().zip(&mut ids) {
            let other_routers = Request {
                id,
                cell: CellId(0),
                history: 0,
                sent: Default::default(),
                rank: Default::default(),
                body,
            };
            shop.node(leader).handle_request(now, ConnectionId(0), other_routers);
        }
        shop.step();
        assert!(now - began < Duration::from_millis(3500), "it still leads");
    }
}

fn lose_one_routers_packets(does_router_see_it: bool) {
    let mut shop = Shop::open(6, 6);
    let (leader, key) = (shop.leader_of(CELL).unwrap(), key(shop.native_of(CELL)));
    cut_from_router(&mut shop, leader, &[Port::Data]);
    let (began, write) = (shop.now, vec![Change::set(key, "write 1")]);
    shop.begin_write(write);
    while shop.leader_of(CELL).is_none_or(|it| it == leader) {
        let (now, body) = (shop.now, RequestBody::Read(Read::sign_of_life()));
        let other_routers = Request {
            id: RequestId(1),
            cell: CELL,
            history: 0,
            sent: Default::default(),
            rank: Default::default(),
            body,
        };
        shop.node(leader).handle_request(now, ConnectionId(0), other_routers);
        if does_router_see_it {
            shop.router().handle_lost_packets(now, ServerId(leader));
        }
        shop.node(leader).check_replies(now, || !does_router_see_it);
        shop.step();
        assert!(now - began < seconds(2), "it still leads");
    }
    stall(&mut shop);
    assert!(shop.now - began < seconds(2), "{:?}", shop.now - began);
}

#[test]
fn a_write_to_a_paused_or_partitioned_leader_does_not_hold_its_client_until_the_deadline() {
    for ports in [&BOTH_PORTS[..], &[]] {
        let mut shop = Shop::open(6, 6);
        let leader = shop.leader_of(CELL).unwrap();
        cut_from_router(&mut shop, leader, ports);
        shop.loses = Box::new(
            move |packet| matches!(packet, Packet::Peer { from, to, .. } if [from.0, to.0].contains(&leader)),
        );
        let stall = stall(&mut shop);
        assert!(stall < Duration::from_millis(1500), "{ports:?}: {stall:?}");
    }
}

#[test]
fn the_first_write_of_an_idle_router_is_not_lost_to_a_leader_that_was_cut_off_long_before() {
    for idle_seconds in 2..12 {
        // With many cells, a router's routine questions seldom go to this one.
        let mut shop = Shop::open(30, 30);
        let leader = shop.leader_of(CELL).unwrap();
        cut_from_router(&mut shop, leader, &BOTH_PORTS);
        shop.loses = Box::new(
            move |packet| matches!(packet, Packet::Peer { from, to, .. } if [from.0, to.0].contains(&leader)),
        );
        shop.run(seconds(idle_seconds));
        let began = shop.now;
        shop.write(ITEMS);
        assert!(shop.now - began < seconds(1), "after {idle_seconds} s: {:?}", shop.now - began);
    }
}

#[test]
fn an_idle_router_does_not_take_a_deaf_leaders_feed_for_a_sign_of_life() {
    for idle_ms in (2000..8000).step_by(500) {
        let mut shop = Shop::open(30, 30);
        let leader = ServerId(shop.leader_of(CELL).unwrap());
        shop.deaf_to_router.push(leader);
        shop.loses =
            Box::new(move |packet| matches!(packet, Packet::Peer { to, .. } if *to == leader));
        shop.run(Duration::from_millis(idle_ms));
        shop.write(ITEMS);
    }
}

#[test]
fn an_idle_router_still_writes_to_a_leader_of_which_it_reaches_only_the_data_port() {
    let mut shop = Shop::open(6, 6);
    let leader = shop.leader_of(CELL).unwrap();
    cut_from_router(&mut shop, leader, &[Port::Peer]);
    for _ in 0..8 {
        shop.run(seconds(3));
        let stall = stall(&mut shop);
        assert!(stall < seconds(2), "{stall:?}");
    }
}

#[test]
fn endless_complaints_change_a_busy_cells_leader_only_a_few_times_a_minute() {
    let mut shop = Shop::open(6, 6);
    let (term, item) = (shop.status_of(CELL).term, shop.native_of(CELL));
    let mut trade_for_a_minute = |silent_for| {
        let end = shop.now + seconds(60);
        while shop.now < end {
            shop.write(item..item + 1);
            complain(&mut shop, silent_for);
            shop.run(Duration::from_millis(100));
        }
        shop.status_of(CELL).term - term
    };
    assert_eq!(trade_for_a_minute(seconds(1)), 0, "a brief silence is the router's own trouble");
    assert!((1..=6).contains(&trade_for_a_minute(seconds(10))));
}

#[test]
fn a_cell_and_the_coordinator_outlast_a_restart_beside_a_dead_server_and_seat_a_spare() {
    let mut shop = Shop::open(7, 6);
    for dead in [5, 2] {
        shop.kill(dead);
    }
    shop.run(seconds(10));
    for restarted in [4, 1] {
        shop.kill(restarted);
        shop.start(restarted);
    }
    assert!(stall(&mut shop) < seconds(2));
    shop.run(seconds(2));
    shop.order(Order::Replace(ServerId(5))).unwrap();
    shop.wait_until_ready();
    shop.kill(3);
    shop.read(ITEMS);
}

#[test]
fn an_order_makes_no_server_wait_for_its_disk_unless_its_own_groups_change() {
    let mut shop = Shop::open(10, 9);
    shop.run(seconds(2));
    let awaited = |shop: &Shop| {
        Vec::from_iter(shop.servers.iter().map(|it| it.folder.borrow().map_syncs_awaited))
    };
    let before = awaited(&shop);
    shop.order(Order::SetMoveBudget(70_000)).unwrap();
    shop.wait_until_ready();
    assert_eq!(awaited(&shop), before);
    assert!(shop.servers.iter().all(|it| it.folder.borrow().synced_map == Some(shop.map())));

    shop.order(Order::Replace(ServerId(0))).unwrap();
    shop.wait_until_ready();
    assert_eq!(awaited(&shop)[6..9], before[6..9]);
}

/// Bug 630. Only a sound server gets its lead back, and only sound peers have a slow one replaced.
#[test]
fn an_idle_server_whose_reads_need_its_disk_is_sound() {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(2));
    shop.servers[4].folder.borrow().disks[&Group::Cell(CELL)].miss_cache();
    let now = shop.now;
    shop.node(4).handle_cpu_time(now, Default::default());
    let health = shop.node(4).cell().unwrap().health(now);
    assert_eq!(health, Some(huddle_wire::coordination::Health::Sound));
}

/// The harness runs no fetch, so each one hangs.
fn hang_reads(shop: &Shop, server: u32) {
    shop.servers[server as usize].folder.borrow().disks[&Group::Cell(CELL)].make_cold();
}

#[test]
fn a_leader_whose_disk_reads_hang_hands_over() {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(2));
    let leader = shop.leader_of(CELL).unwrap();
    hang_reads(&shop, leader);
    let stall = stall(&mut shop);
    assert!(stall < seconds(2), "{stall:?}");
    shop.run(seconds(10));
    assert_ne!(shop.leader_of(CELL).unwrap(), leader);
}

#[test]
fn a_follower_whose_disk_reads_hang_is_not_ready() {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(2));
    let follower = 3 + (shop.leader_of(CELL).unwrap() + 1) % 3;
    hang_reads(&shop, follower);
    assert!(stall(&mut shop) < seconds(1));
    shop.run(seconds(2));
    let now = shop.now;
    assert!(!shop.node(follower).is_ready(now));
    assert!(!shop.node(follower).cell().unwrap().replica().is_caught_up(now));
}

#[test]
fn a_leader_stays_when_the_reads_of_all_three_disks_are_slow() {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(2));
    let term = shop.status_of(CELL).term;
    (3..6).for_each(|server| hang_reads(&shop, server));
    shop.try_change(vec![Change::set(key(shop.native_of(CELL)), "write 1")]);
    assert_eq!(shop.status_of(CELL).term, term);
}

#[test]
fn writes_that_yield_a_large_item_are_refused_once_their_routers_replies_are_backed_up() {
    let item = Operation::set(vec![0; 1_000_000], Expiry::Never);
    assert_few_are_applied(item, vec![Operation::GetExpire(Expiry::Keep)]);
}

#[test]
fn and_so_are_those_that_yield_a_small_item_many_times() {
    let read = |count| Operation::Read(Projection::Fields(vec!["f".into(); count]));
    for reads in [vec![read(100)], vec![read(1); 100]] {
        let item = Operation::SetFields(vec![("f".into(), vec![0; 10_000].into())]);
        assert_few_are_applied(item, [reads, vec![Operation::Persist]].concat());
    }
}

/// Seventy runs that each yield 1 MB of `item` come at once, and then their router is backed up.
fn assert_few_are_applied(item: Operation, run: Vec<Operation>) {
    let mut shop = Shop::open(3, 3);
    shop.try_change(vec![Change::run("large", vec![item])]);
    let (began, leader) = (shop.now, shop.leader_of(CellId(0)).unwrap());
    let changes = [Change::run("large", run)];
    for id in (1..=70).map(RequestId) {
        let request = Request {
            id,
            cell: CellId(0),
            history: 0,
            sent: Default::default(),
            rank: Default::default(),
            body: write_request(CellId(0), &changes),
        };
        shop.node(leader).handle_request(began, ConnectionId(0), request);
    }
    shop.node(leader).set_backed_up_routers(vec![ConnectionId(0)]);
    let (mut applied, mut refused) = (0, 0);
    while applied + refused < 70 {
        assert!(shop.now - began < seconds(2), "{applied} were applied, and {refused} refused");
        shop.step();
        for packet in &shop.network {
            let Packet::Reply(ConnectionId(0), reply) = packet else { continue };
            *if matches!(reply.body, ReplyBody::Refused(_)) {
                &mut refused
            } else {
                &mut applied
            } += 1;
        }
    }
    assert!(applied <= 10, "{applied} MB more were queued for it");
}
