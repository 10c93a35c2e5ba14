//! The way back from losing a whole cell, or the coordinator, for good.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Options, Want};
use huddle_wire::control::{Control, Notice};
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::data::Request;
use huddle_wire::recovery::RecoveryStep;
use huddle_wire::{CellId, CellStage, Group, KeyHash, RequestId, Settings};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, Packet, write_request};
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::tool::{recover, try_plan};

const ID: RequestId = RequestId(1);

/// Gives an order without trading meanwhile, since some keys can't be reached.
pub fn order(shop: &mut Shop, order: Order) -> Result<Effect, String> {
    shop.wait_until("the coordinator leads", |cluster| {
        cluster.nodes().any(|(_, node)| node.coordinator().is_some_and(|it| it.leads()))
    });
    let leader = shop.coordinator_leader().unwrap();
    let control = shop.with_ticket(leader, ID, order);
    ask(shop, leader, control)
}

pub fn ask(shop: &mut Shop, server: u32, control: Control) -> Result<Effect, String> {
    let is_answer = |notice: &Notice| matches!(notice, Notice::Ordered { .. });
    shop.notices.clear();
    shop.tell(server, control);
    shop.wait_until("the order is answered", |cluster| cluster.notices.iter().any(is_answer));
    match shop.notices.drain(..).find(is_answer) {
        Some(Notice::Ordered { result, .. }) => result,
        _ => unreachable!(),
    }
}

pub fn lose(shop: &mut Shop, cell: CellId) {
    for server in shop.map().cells[usize::from(cell.0)].seats.servers {
        shop.wipe(server.0);
    }
}

/// The items that running servers own.
fn surviving(cluster: &Cluster) -> BTreeSet<u32> {
    let leaders =
        || cluster.nodes().filter_map(|(_, node)| node.cell()).filter(|it| it.replica().leads());
    let has_value = |item| {
        leaders().any(|cell| cell.inspect(&key(item)).owned.is_some_and(|it| it.1.is_some()))
    };
    ITEMS.filter(|&item| has_value(item)).collect()
}

fn absent(shop: &mut Shop) -> BTreeSet<u32> {
    let found = ITEMS.zip(shop.query(ITEMS, Want::Presence).found);
    found.filter(|(_, found)| matches!(found, Found::Absent(_))).map(|(item, _)| item).collect()
}

/// Waits for the recovery, and checks that exactly the items that no running server owns are absent.
/// Then it refills them, and checks that the cluster has forgotten the loss.
fn recover_and_refill(shop: &mut Shop) -> BTreeSet<u32> {
    let mut called_absent = BTreeSet::new();
    let deadline = shop.now + seconds(120);
    while shop.map().losses.step.is_some() {
        assert!(shop.now < deadline, "it is stuck at {:?}{}", shop.map().losses, shop.describe());
        called_absent.extend(absent(shop));
    }
    shop.loses = Box::new(|_| false);
    shop.wait_until("every cell is active", |cluster| {
        cluster.map().live_cells().all(|(_, entry)| entry.stage == CellStage::Active)
    });
    shop.settle();
    // No permit is granted in a generation's first minute.
    shop.run(seconds(62));
    let kept = surviving(shop);
    assert!(called_absent.is_disjoint(&kept), "an item that survived was called absent");
    shop.forget(ITEMS.filter(|item| !kept.contains(item)));
    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    shop.read(ITEMS);

    shop.write(ITEMS);
    shop.notices.clear();
    let target = shop.map().live_cells().map(|(cell, _)| cell).next().unwrap();
    shop.gather(ITEMS, target);
    shop.read(ITEMS);
    shop.delete(ITEMS);
    shop.wait_until("no pointer or tombstone is left", |cluster| {
        cluster.nodes().filter_map(|(_, node)| node.cell()).all(|cell| cell.count_bytes() == 0)
    });
    kept
}

#[test]
fn a_lost_cell_is_written_off_and_only_the_items_that_it_owned_are_gone() {
    let mut shop = Shop::open(9, 9);
    shop.gather(0..50, CellId(1));
    shop.gather(50..100, CellId(2));
    shop.settle();
    let owners = shop.locate(ITEMS);
    assert!(try_plan(&mut shop, &[]).unwrap().is_needless);

    lose(&mut shop, CellId(1));
    shop.run(seconds(60));
    assert_eq!(absent(&mut shop), [].into(), "nobody has accepted the loss");

    recover(&mut shop, &[], &[1]);
    let kept = recover_and_refill(&mut shop);
    assert!(ITEMS.zip(owners).all(|(item, owner)| kept.contains(&item) == (owner != CellId(1))));
}

#[test]
fn a_large_directory_is_rebuilt_in_parts_once_its_new_home_has_room() {
    let mut shop = Shop::open_with(9, 9, Settings { capacity_bytes: 1 << 20, ..hashed() });
    let many = 1000..11_000;
    for first in many.clone().step_by(2000) {
        shop.write(first..first + 2000);
        shop.gather(first..first + 2000, CellId(2));
    }
    shop.settle();
    lose(&mut shop, CellId(1));
    shop.run(seconds(11));
    let map = shop.map();
    for cell in [CellId(0), CellId(2)] {
        let keys = (20_000..).map(key).filter(|key| map.home(KeyHash::of(key)) == cell);
        let sets = keys.take(1100).map(|key| Change::set(key, vec![7; 1000]));
        let tickets = Vec::from_iter(sets.map(|set| shop.begin_write(vec![set])));
        let written = Vec::from_iter(tickets.into_iter().flat_map(|it| shop.end_write(it)));
        assert!(written.contains(&Written::Full));
    }

    recover(&mut shop, &[], &[1]);
    shop.run(seconds(30));
    assert_eq!(shop.map().losses.step, Some(RecoveryStep::Rebuild));

    order(&mut shop, Order::SetCapacity(2 << 20)).unwrap();
    shop.wait_until("the recovery is over", |cluster| cluster.map().losses.step.is_none());
    shop.restart_router(Options { hint_bytes_max: 0, ..Options::default() });
    shop.read(many);
}

#[test]
fn a_second_cell_is_lost_during_the_recovery_from_the_first() {
    for delay_ms in (0..6000).step_by(500) {
        let mut shop = Shop::open(12, 12);
        shop.gather(0..100, CellId(3));
        shop.gather(100..150, CellId(2));
        lose(&mut shop, CellId(1));
        shop.run(seconds(11));
        recover(&mut shop, &[], &[1]);
        shop.run(Duration::from_millis(delay_ms));

        lose(&mut shop, CellId(2));
        shop.run(seconds(11));
        recover(&mut shop, &[], &[2]);
        assert!(recover_and_refill(&mut shop).is_superset(&(0..100).collect()));
    }
}

#[test]
#[ignore = "long"]
fn a_cell_is_lost_at_a_random_moment_among_moves_handovers_and_lost_messages() {
    let seeds = std::env::var("RECOVERY_SEEDS").map_or(25, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut random = SmallRng::seed_from_u64(seed);
        let mut shop = Shop::open(15, 12);
        let lost = CellId(random.random_range(1..4));
        match random.random_range(0..4) {
            0 => {}
            1 => _ = shop.order(Order::AddCell).unwrap(),
            _ => _ = shop.order(Order::DrainCell(CellId(random.random_range(1..4)))).unwrap(),
        }
        // Trading during the order has deleted some.
        shop.write(ITEMS);
        lose_some_moves(&mut shop, seed);
        for _ in 0..random.random_range(1..1500) {
            if random.random_bool(0.05) {
                order_a_move(&mut shop, &mut random);
            }
            shop.step();
        }
        if shop.is_removed(lost) {
            continue;
        }

        lose(&mut shop, lost);
        shop.run(seconds(11));
        let owned_elsewhere = surviving(&shop);
        assert_eq!(absent(&mut shop), [].into(), "nobody has accepted the loss");
        if shop.is_removed(lost) {
            continue;
        }
        recover(&mut shop, &[], &[lost.0]);
        shop.run(Duration::from_millis(random.random_range(0..5000)));
        let cell = shop.map().live_cells().map(|(cell, _)| cell).last().unwrap();
        if let Some(leader) = shop.leader_of(cell) {
            shop.kill(leader);
            shop.start(leader);
        }
        assert!(recover_and_refill(&mut shop).is_superset(&owned_elsewhere));
    }
}

/// Loses a fifth of the messages between cells, so that moves stay open at every step.
fn lose_some_moves(shop: &mut Shop, seed: u64) {
    let (map, random) = (shop.map(), RefCell::new(SmallRng::seed_from_u64(!seed)));
    shop.loses = Box::new(move |packet| match packet {
        Packet::Peer { from, to, message: huddle_wire::peer::PeerMessage::Cell { .. } } => {
            map.cell_of(*from) != map.cell_of(*to) && random.borrow_mut().random_bool(0.2)
        }
        _ => false,
    });
}

fn order_a_move(shop: &mut Shop, random: &mut SmallRng) {
    let [source, target] = [(); 2].map(|()| CellId(random.random_range(0..4)));
    let keys = ITEMS.filter(|_| random.random_bool(0.3)).map(key).collect();
    if let Some(leader) = shop.leader_of(source) {
        shop.tell(leader, Control::Move { id: ID, target, keys });
    }
}

#[test]
fn the_disks_of_a_written_off_cell_are_kept_and_serve_nothing() {
    let mut shop = Shop::open(9, 9);
    (3..6).for_each(|server| shop.kill(server));
    shop.run(seconds(11));
    recover(&mut shop, &[], &[1]);
    recover_and_refill(&mut shop);

    (3..6).for_each(|server| shop.start(server));
    shop.trade_for(seconds(10));
    for server in 3..6 {
        assert!(shop.node(server).cell().is_none());
        let folder = shop.servers[server as usize].folder.borrow();
        assert!(folder.disks.contains_key(&Group::Cell(CellId(1))));
    }
}

#[test]
fn a_lost_coordinator_is_rebuilt_from_the_map_and_keeps_the_budget() {
    let mut shop = Shop::open_with(9, 6, Settings { move_budget: 150.into(), ..hashed() });
    let moved = shop.gather(ITEMS, CellId(1));

    // One of its three disks is left, and its cell loses nothing.
    for server in 0..2 {
        shop.kill(server);
        shop.servers[server as usize].folder.borrow_mut().disks.remove(&Group::Coordinator);
    }
    (0..2).for_each(|server| shop.start(server));
    shop.run(seconds(11));
    assert_eq!(shop.coordinator_leader(), None);

    recover(&mut shop, &[], &[]);
    shop.wait_until_ready();
    shop.order(Order::AddCell).unwrap();
    shop.trade_for(seconds(40));
    assert_eq!(shop.overview().unwrap().moved_total, u64::from(moved));
    shop.trade_until("items move again", |shop| {
        shop.overview().is_some_and(|it| it.moved_total > u64::from(moved))
    });

    (0..9).for_each(|server| shop.kill(server));
    (0..9).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.order(Order::SetMoveBudget(60_000)).unwrap();
}

#[test]
fn an_old_host_that_returns_after_a_recovery_gives_way() {
    let mut shop = Shop::open(9, 9);
    shop.kill(0);
    recover(&mut shop, &[], &[]);
    shop.wait_until_ready();
    order(&mut shop, Order::SetMoveBudget(70_000)).unwrap();

    shop.start(0);
    shop.wait_until_ready();
    shop.trade_for(seconds(5));
    assert!(shop.node(0).coordinator().is_none());
    assert_eq!(shop.map().asked_move_budget(), 70_000);
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("the cell is gone", |shop| shop.is_removed(CellId(1)));
}

#[test]
fn the_cell_that_hosted_the_coordinator_is_lost_with_it() {
    let mut shop = Shop::open(9, 9);
    shop.gather(0..100, CellId(2));
    shop.settle();
    lose(&mut shop, CellId(0));
    shop.run(seconds(11));
    shop.run(seconds(13));
    assert_eq!(absent(&mut shop), [].into(), "nobody has accepted the loss");

    recover(&mut shop, &[], &[0]);
    assert!(recover_and_refill(&mut shop).is_superset(&(0..100).collect()));
}

#[test]
fn a_coordinator_that_is_rebuilt_after_a_power_cut_remembers_a_write_off() {
    let mut shop = Shop::open(9, 9);
    lose(&mut shop, CellId(1));
    shop.run(seconds(11));
    recover(&mut shop, &[], &[1]);
    recover_and_refill(&mut shop);

    let survivors = [0, 1, 2, 6, 7, 8];
    survivors.into_iter().for_each(|server| shop.kill(server));
    for server in survivors {
        let mut folder = shop.servers[server as usize].folder.borrow_mut();
        folder.lose_unsynced_map();
        folder.disks.remove(&Group::Coordinator);
    }
    survivors.into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(11));
    recover(&mut shop, &[], &[]);
    shop.wait_until_ready();
    assert!(shop.is_removed(CellId(1)));
    shop.write(ITEMS);
    shop.read(ITEMS);
}

#[test]
fn written_off_servers_that_boot_first_serve_nothing() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(0));
    (0..3).for_each(|server| shop.kill(server));
    shop.run(seconds(11));
    recover(&mut shop, &[], &[0]);
    shop.wait_until("the recovery is over", |cluster| cluster.map().losses.step.is_none());
    shop.write(ITEMS);

    (3..6).for_each(|server| shop.kill(server));
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    shop.restart_router(Options::default());
    assert_eq!(shop.query(item..item + 1, Want::Values).found, [Found::Unreachable]);
    let written = shop.try_change(vec![Change::set(key(item), "newest")]);
    assert_eq!(written, [Written::NotApplied]);

    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}

#[test]
fn a_cell_serves_after_a_cold_start_once_the_missing_cell_is_written_off() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(0));
    lose(&mut shop, CellId(1));
    (0..3).for_each(|server| shop.kill(server));
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(13));

    recover(&mut shop, &[], &[1]);
    shop.wait_until_ready();
    shop.read(item..item + 1);
}

#[test]
fn a_write_that_was_refused_during_a_start_is_not_applied_if_its_frame_is_repeated() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(0));
    (0..6).for_each(|server| shop.kill(server));
    (0..3).for_each(|server| shop.start(server));
    let request = Request {
        history: 0,
        sent: Default::default(),
        rank: Default::default(),
        id: ID,
        cell: CellId(0),
        body: write_request(CellId(0), &[Change::delete(key(item))]),
    };
    for server in 0..3 {
        shop.deliver(Packet::Request(Cluster::operator(server), request.clone()));
    }

    (3..6).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.deliver(Packet::Request(Cluster::operator(leader), request));
    shop.run(seconds(1));
    shop.read(item..item + 1);
}

#[test]
fn a_server_that_restarts_beside_serving_peers_needs_no_other_cell() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(0));
    (3..6).for_each(|server| shop.kill(server));
    for server in 0..3 {
        shop.kill(server);
        shop.start(server);
        shop.wait_until_ready();
    }
    shop.read(item..item + 1);
}

#[test]
fn servers_that_were_started_empty_before_a_write_off_become_spares() {
    let mut shop = Shop::open(9, 9);
    lose(&mut shop, CellId(1));
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    recover(&mut shop, &[], &[1]);
    recover_and_refill(&mut shop);
    order(&mut shop, Order::AddCell).unwrap();
}

#[test]
fn a_draining_cell_keeps_what_a_recovery_gives_it_though_the_coordinator_is_rebuilt_meanwhile() {
    let mut shop = Shop::open(12, 9);
    let (lost, added) = (CellId(2), CellId(3));
    // Paused, the new cell gets no slots until the recovery gives it some.
    shop.order(Order::PauseMoves(true)).unwrap();
    shop.order(Order::AddCell).unwrap();
    shop.trade_for(seconds(3));
    lose(&mut shop, lost);
    shop.run(seconds(11));
    recover(&mut shop, &[], &[lost.0]);
    shop.wait_until("homes are given", |it| it.map().losses.step == Some(RecoveryStep::Announce));
    order(&mut shop, Order::DrainCell(added)).unwrap();
    (0..3).for_each(|server| shop.kill(server));
    for server in 0..3 {
        shop.servers[server as usize].folder.borrow_mut().disks.remove(&Group::Coordinator);
        shop.start(server);
    }
    shop.run(seconds(11));
    recover(&mut shop, &[], &[]);
    shop.wait_until("it has recovered", |it| it.map().losses.step.is_none());
    shop.write(ITEMS);

    order(&mut shop, Order::PauseMoves(false)).unwrap();
    shop.wait_until("the cell is gone", |it| it.map().seats(Group::Cell(added)).is_none());
    shop.read(ITEMS);
}
