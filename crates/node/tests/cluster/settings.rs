//! A confirmed setting or user is as durable as a write.

use huddle_wire::control::Notice;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::PeerMessage;
use huddle_wire::service::{Change, Events, Policy, Victim};
use huddle_wire::{CellId, ServerId, Settings};

use crate::commits::on_all;
use crate::eviction::{exists, key, set};
use crate::harness::Packet;
use crate::recovery::order;
use crate::seconds;
use crate::shop::{Shop, hashed};
use crate::tool::{try_plan, try_recover, wait_until_mended};

const POLICY: Option<Policy> = Some(Policy { first: Victim::Random, takes_lasting_keys: false });

fn user(old: Option<&str>, new: Option<&str>) -> Order {
    let (old, new) = (old.map(String::from), new.map(String::from));
    Order::Configure(vec![Change::User { name: "clerk".into(), old, new }])
}

fn every_setting() -> Vec<Order> {
    let events = Events { by_key: true, expired: true, ..Events::default() };
    let changes = [
        Change::Policy(POLICY),
        Change::MemoryBytes(1 << 30),
        Change::Caches(2),
        Change::Events(events),
    ];
    let others = [
        user(None, Some("on")),
        user(Some("on"), None),
        Order::SetEvidenceBytes(32 << 20),
        Order::SetMoveBudget(1 << 20),
        Order::SetCapacity(8 << 30),
        Order::PauseMoves(true),
    ];
    changes.into_iter().map(|it| Order::Configure(vec![it])).chain(others).collect()
}

#[test]
fn two_servers_of_each_cell_have_synced_whatever_is_confirmed() {
    let shop = &mut Shop::open(6, 6);
    for setting in every_setting() {
        assert_eq!(order(shop, setting.clone()), Ok(Effect::Done));
        for cell in shop.servers.chunks(3) {
            let synced = cell.iter().filter(|it| it.folder.borrow().synced_map == Some(shop.map()));
            assert!(synced.count() >= 2, "{setting:?}");
        }
    }
}

#[test]
fn nothing_is_confirmed_that_only_the_coordinator_has() {
    let shop = &mut Shop::open(6, 6);
    shop.loses = Box::new(|it| {
        matches!(it, Packet::Peer { to: ServerId(4..), message: PeerMessage::Map(_), .. })
    });
    for setting in every_setting() {
        assert_eq!(order(shop, setting.clone()), Ok(Effect::Pending), "{setting:?}");
    }
}

#[test]
fn a_dead_server_holds_up_no_user_and_a_dead_cell_no_operators_setting() {
    let shop = &mut Shop::open(6, 6);
    shop.kill(5);
    assert_eq!(order(shop, user(None, Some("on"))), Ok(Effect::Done));
    shop.kill(4);
    shop.run(seconds(3));
    assert_eq!(order(shop, Order::SetCapacity(8 << 30)), Ok(Effect::Done));
    assert_eq!(order(shop, user(Some("on"), None)), Ok(Effect::Pending));
}

#[test]
fn a_server_syncs_the_map_that_it_starts_with() {
    let shop = &mut Shop::open(3, 3);
    let before = shop.map();
    order(shop, user(None, Some("on"))).unwrap();
    shop.run(seconds(1));
    shop.kill(1);
    shop.servers[1].folder.borrow_mut().synced_map = Some(before);
    shop.start(1);
    assert_eq!(shop.servers[1].folder.borrow().synced_map, Some(shop.map()));
}

#[test]
fn a_cell_that_starts_with_old_maps_evicts_nothing_by_them() {
    let shop = &mut Shop::open_with(6, 6, Settings { capacity_bytes: 1 << 20, ..hashed() });
    order(shop, Order::Configure(vec![Change::Policy(POLICY)])).unwrap();
    let old_map = shop.map();
    assert_eq!(order(shop, Order::Configure(vec![Change::Policy(None)])), Ok(Effect::Done));
    (0..300).for_each(|number| _ = set(shop, key(0, number), 10_000, Some(1)));
    let bytes = shop.status_of(CellId(1)).bytes;
    assert!(bytes > 1_000_000);
    (0..6).for_each(|server| shop.kill(server));
    for server in 3..6 {
        shop.servers[server as usize].folder.borrow_mut().map = Some(old_map.clone());
        shop.start(server);
    }
    shop.run(seconds(10));
    assert_eq!(shop.status_of(CellId(1)).bytes, bytes);
}

#[test]
fn a_recovery_keeps_the_last_confirmed_users_and_its_plan_shows_them() {
    let shop = &mut Shop::open(6, 6);
    order(shop, Order::Configure(vec![Change::Policy(POLICY)])).unwrap();
    let without_users = try_plan(shop, &[]).unwrap();
    order(shop, user(None, Some("on"))).unwrap();
    shop.run(seconds(3));
    let plan = try_plan(shop, &[]).unwrap();

    assert_eq!(order(shop, user(Some("on"), None)), Ok(Effect::Done));
    shop.loses = Box::new(|it| matches!(it, Packet::Peer { from: ServerId(..3), .. }));
    (0..3).for_each(|server| shop.kill(server));
    try_recover(shop, &[]).unwrap();
    assert!(shop.map().is_rebuilt() && shop.map().service.users.is_empty());

    let words = plan.to_string();
    assert!(words.contains("Users: clerk.") && words.contains("volatile-random"), "{words}");
    assert_ne!(plan.hash, without_users.hash);
}

#[test]
fn only_an_order_for_the_capacity_ends_the_founding_one_also_after_recoveries() {
    let shop = &mut Shop::open(6, 6);
    for memory_bytes in [1 << 30, 2 << 30] {
        try_recover(shop, &[]).unwrap();
        wait_until_mended(shop);
        let change = Order::Configure(vec![Change::MemoryBytes(memory_bytes)]);
        assert_eq!(order(shop, change), Ok(Effect::Done));
        assert!(shop.map().has_founding_capacity());
    }
    assert_eq!(order(shop, Order::SetCapacity(8 << 30)), Ok(Effect::Done));
    shop.run(seconds(1));
    assert!(!shop.map().has_founding_capacity());
    assert_eq!(shop.status_of(CellId(1)).capacity_bytes, 8 << 30);
}

#[test]
fn a_router_that_misses_the_first_user_is_stopped_only_while_its_gateway_lets_everybody_in() {
    let shop = &mut Shop::open(6, 6);
    let (map, news) = (shop.map(), shop.router().common().user_news.clone());
    news.judge_by(Some(&map));
    shop.loses = Box::new(|it| matches!(it, Packet::Notice(_, Notice::Map(_))));
    assert_eq!(order(shop, user(None, Some("on"))), Ok(Effect::Done));
    assert!(set(shop, key(0, 0), 1, None));
    shop.run(seconds(5));
    assert!(shop.commit(on_all("SET", &[key(0, 1)], &["x"])).is_err() && news.outdates(&map));
    news.judge_by(None);
    assert!(set(shop, key(0, 2), 1, None) && !exists(shop, key(0, 1)));
    assert_eq!(shop.router().common().map(), map);
}

#[test]
fn a_cell_that_misses_the_last_users_deletion_still_serves() {
    let shop = &mut Shop::open(6, 6);
    assert_eq!(order(shop, user(None, Some("on"))), Ok(Effect::Done));
    shop.run(seconds(5));
    shop.loses = Box::new(|it| {
        matches!(it, Packet::Peer { to: ServerId(3..), message: PeerMessage::Map(_), .. })
    });
    assert_eq!(order(shop, user(Some("on"), None)), Ok(Effect::Pending));
    let map = shop.map();
    assert!(map.service.users.is_empty());
    shop.restart_router_with(Default::default(), map.clone());
    shop.router().common().user_news.judge_by(Some(&map));
    for key in shop.keys_of(1, 10) {
        assert!(set(shop, key.clone(), 1, None) && exists(shop, key));
        shop.run(seconds(1));
    }
}

/// Bug 532.
#[test]
fn a_plan_warns_of_old_users_if_its_only_whole_cell_has_missed_its_removal() {
    let shop = &mut Shop::open(7, 6);
    order(shop, user(None, Some("on"))).unwrap();
    shop.loses = Box::new(|it| {
        matches!(it, Packet::Peer { to: ServerId(2..), message: PeerMessage::Map(map), .. }
            if map.live_cells().count() == 1)
    });
    order(shop, Order::DrainCell(CellId(1))).unwrap();
    shop.kill(2);
    shop.wait_until("the cell is removed", |it| it.map().live_cells().count() == 1);
    assert_eq!(order(shop, user(Some("on"), None)), Ok(Effect::Done));
    (0..2).for_each(|server| shop.kill(server));
    shop.start(2);
    shop.run(seconds(3));
    let plan = try_plan(shop, &[]).unwrap().to_string();
    assert!(plan.contains("WHOLE     cell 1") && plan.contains("Users: clerk"), "{plan}");
    assert!(plan.contains("these servers' map may be old"), "{plan}");
}
