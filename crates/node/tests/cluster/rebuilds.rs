//! A rebuilt coordinator forgets no cell that holds anything, and no limit that was confirmed.

use std::sync::Arc;

use huddle_commands::changes::{Change, Written};
use huddle_wire::control::Control;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, CellStage, Group, KeyHash, RequestId, ServerId, Settings};

use crate::harness::Packet;
use crate::recovery::{lose, order, rebuild_coordinator};
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::write_offs::{cut_off, write_off};

pub fn lose_coordinator(shop: &mut Shop) {
    (0..3).for_each(|host| shop.kill(host));
    for host in 0..3 {
        shop.servers[host as usize].folder.borrow_mut().disks.remove(&Group::Coordinator);
        shop.start(host);
    }
}

#[test]
fn an_added_cell_holds_nothing_until_every_cell_has_heard_of_it() {
    let mut shop = Shop::open(9, 6);
    (3..6).for_each(|server| shop.kill(server));
    order(&mut shop, Order::AddCell).unwrap();
    shop.run(seconds(20));
    assert_eq!(shop.map().cells[2].stage, CellStage::New, "cell 1 could be all that is left");

    (3..6).for_each(|server| shop.start(server));
    shop.wait_until("it is active", |it| it.map().cells[2].stage == CellStage::Active);
    for server in &shop.servers[..6] {
        assert_eq!(server.folder.borrow().synced_map.as_ref().unwrap().cells.len(), 3);
    }
}

/// Bug 174.
#[test]
fn cells_that_cannot_start_never_outnumber_the_others() {
    for (founders, last) in [(3, Order::AddCell), (6, Order::DrainCell(CellId(1)))] {
        let mut shop = Shop::open(founders + 7, founders);
        shop.run(seconds(3));
        [founders + 2, founders + 5].into_iter().for_each(|spare| shop.kill(spare));
        (0..founders / 3).for_each(|_| _ = shop.order(Order::AddCell).unwrap());
        let outcome = shop.order(last.clone());
        shop.run(seconds(30));
        shop.write(ITEMS);
        assert!(outcome.unwrap_err().contains("most cells would be new"));

        [founders + 2, founders + 5].into_iter().for_each(|spare| shop.start(spare));
        shop.run(seconds(10));
        order(&mut shop, last).unwrap();
    }
}

#[test]
fn a_recovery_waits_for_a_cell_that_the_rebuilt_map_calls_new() {
    let mut shop = Shop::open(9, 6);
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer { to, message: PeerMessage::Map(map), .. } => {
            (3..6).contains(&to.0) && map.cells.last().unwrap().stage == CellStage::Active
        }
        _ => false,
    });
    shop.order(Order::AddCell).unwrap();
    shop.trade_until("it is active", |it| it.map().cells[2].stage == CellStage::Active);
    shop.run(seconds(5));
    (6..9).for_each(|server| shop.kill(server));
    lose(&mut shop, CellId(0));
    shop.run(seconds(11));
    rebuild_coordinator(&mut shop, [3, 4, 5]).unwrap();
    assert_eq!(shop.map().cells[2].stage, CellStage::New);

    // Two of its servers are heard, but they can't serve.
    shop.loses = Box::new(|_| false);
    (6..8).for_each(|server| shop.start(server));
    shop.run(seconds(13));
    order(&mut shop, Order::WriteOffCell(CellId(0))).unwrap();
    shop.run(seconds(30));
    assert!(shop.map().losses.step.is_some(), "the items of cell 2 were given up");
    shop.start(8);
    shop.wait_until("the recovery is over", |it| it.map().losses.step.is_none());
}

/// Cell 2 has items and is down. The coordinator is rebuilt from a map that calls it new.
fn rebuild_without_the_start_of_cell_2() -> Shop {
    forget_the_start_of_cell_2(Shop::open(12, 6))
}

fn forget_the_start_of_cell_2(mut shop: Shop) -> Shop {
    shop.wait_until("the spares are in the map", |it| it.map().servers.len() == 12);
    order(&mut shop, Order::AddCell).unwrap();
    let before = shop.map();
    assert_eq!(before.cells[2].stage, CellStage::New, "set-up");
    shop.trade_until("it has items", |it| it.locate(ITEMS).contains(&CellId(2)));
    (6..9).for_each(|server| shop.kill(server));
    lose_coordinator(&mut shop);
    shop.run(seconds(11));
    let map = Arc::new(before.with_new_coordinator([3, 4, 5].map(ServerId), 7));
    for host in 3..6 {
        shop.tell(host, Control::RebuildCoordinator { id: RequestId(1), map: map.clone() });
    }
    shop.run(seconds(5));
    shop
}

#[test]
fn a_cell_that_only_a_rebuild_calls_new_keeps_its_seats_while_it_is_down() {
    let mut shop = rebuild_without_the_start_of_cell_2();
    for server in 6..9 {
        let reason = order(&mut shop, Order::Replace(ServerId(server))).unwrap_err();
        assert!(reason.contains("may have started"), "{reason}");
    }
    (6..9).for_each(|server| shop.start(server));
    shop.wait_until("it is active", |it| it.map().cells[2].stage == CellStage::Active);
    shop.run(seconds(5));
    shop.read(ITEMS);
}

#[test]
fn nor_does_it_start_from_empty_disks_though_one_that_is_added_later_does() {
    let mut shop = rebuild_without_the_start_of_cell_2();
    lose(&mut shop, CellId(2));
    (6..9).for_each(|server| shop.start(server));
    shop.run(seconds(20));
    assert_eq!(shop.map().cells[2].stage, CellStage::New, "it started again, empty");
    let now = shop.now;
    assert!(shop.node(6).waits(now).iter().any(|it| it.contains("write it off")));

    (6..9).for_each(|server| shop.kill(server));
    write_off(&mut shop, &[2]);
    order(&mut shop, Order::AddCell).unwrap();
    shop.wait_until("it is active", |it| it.map().cells[3].stage == CellStage::Active);
}

/// Starts the servers of cell 2 on empty folders.
fn assert_cell_2_does_not_start_empty(mut shop: Shop) {
    lose(&mut shop, CellId(2));
    (6..9).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    assert_eq!(shop.map().cells[2].stage, CellStage::New, "it started again, empty");
}

/// Cell 2 has started and is down. An override revives a disk of the coordinator that calls it new.
fn override_without_the_start_of_cell_2() -> Shop {
    let mut shop = Shop::open(12, 6);
    shop.wait_until("the spares are in the map", |it| it.map().servers.len() == 12);
    shop.loses = Box::new(crate::new_cells::tells_of_seed);
    order(&mut shop, Order::AddCell).unwrap();
    shop.run(seconds(3));
    [2, 3, 4, 5, 9, 10, 11].into_iter().for_each(|server| shop.kill(server));
    shop.loses = Box::new(|_| false);
    shop.wait_until("it is active", |it| it.map().cells[2].stage == CellStage::Active);
    (6..9).for_each(|server| shop.kill(server));
    (0..2).for_each(|server| shop.wipe(server));
    shop.servers[2].trusts_own_disk = true;
    (0..6).chain(9..12).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    assert_eq!(shop.map().cells[2].stage, CellStage::New, "set-up");
    shop
}

#[test]
fn a_cell_that_only_a_revived_coordinator_calls_new_keeps_its_seats_while_it_is_down() {
    let mut shop = override_without_the_start_of_cell_2();
    for server in 6..9 {
        let reason = order(&mut shop, Order::Replace(ServerId(server))).unwrap_err();
        assert!(reason.contains("may have started"), "{reason}");
    }
}

#[test]
fn nor_does_that_one_start_from_empty_disks() {
    assert_cell_2_does_not_start_empty(override_without_the_start_of_cell_2());
}

#[test]
fn the_recovery_waits_for_that_cell_and_one_that_is_added_later_starts() {
    let mut shop = override_without_the_start_of_cell_2();
    lose(&mut shop, CellId(2));
    (6..9).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    assert!(shop.map().losses.step.is_some(), "the items of cell 2 were given up");
    assert!(says_it_may_have_started(&shop));

    (6..9).for_each(|server| shop.kill(server));
    write_off(&mut shop, &[2]);
    // Another leader must not doubt it.
    (9..12).for_each(|server| shop.kill(server));
    order(&mut shop, Order::AddCell).unwrap();
    (0..3).for_each(|host| shop.kill(host));
    shop.servers[2].trusts_own_disk = false;
    (0..3).for_each(|host| shop.start(host));
    shop.run(seconds(10));
    (9..12).for_each(|server| shop.start(server));
    shop.wait_until("it is active", |it| it.map().cells[3].stage == CellStage::Active);
}

fn says_it_may_have_started(shop: &Shop) -> bool {
    shop.nodes().flat_map(|(_, it)| it.waits(shop.now)).any(|it| it.contains("may have started"))
}

#[test]
fn no_limit_is_confirmed_while_a_cell_has_not_heard_of_it() {
    let mut shop = Shop::open(6, 6);
    cut_off(&mut shop, 3..6);
    assert_eq!(order(&mut shop, Order::SetMoveBudget(10)), Ok(Effect::Pending));
    assert_eq!(shop.map().promised.move_budget, 60_000);
    assert_eq!(order(&mut shop, Order::SetCapacity(8 << 30)), Ok(Effect::Pending));

    shop.loses = Box::new(|_| false);
    assert_eq!(order(&mut shop, Order::SetMoveBudget(9)), Ok(Effect::Done));
    lose(&mut shop, CellId(0));
    for server in 3..6 {
        shop.kill(server);
        shop.servers[server as usize].folder.borrow_mut().lose_unsynced_map();
        shop.start(server);
    }
    assert_eq!(shop.map().promised.move_budget, 9);
}

#[test]
fn a_cell_that_logged_a_forgotten_capacity_takes_the_rebuilt_coordinators() {
    let mut shop = Shop::open_with(9, 9, Settings { capacity_bytes: 1 << 20, ..hashed() });
    cut_off(&mut shop, 6..9);
    order(&mut shop, Order::SetCapacity(10 << 20)).unwrap();
    shop.run(seconds(2));
    (3..6).for_each(|server| shop.kill(server));
    lose(&mut shop, CellId(0));
    shop.loses = Box::new(|_| false);
    shop.run(seconds(11));
    rebuild_coordinator(&mut shop, [6, 7, 8]).unwrap();
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(13));
    order(&mut shop, Order::WriteOffCell(CellId(0))).unwrap();
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    assert_eq!(order(&mut shop, Order::SetCapacity(500_000)), Ok(Effect::Done));

    let map = shop.map();
    let keys = (1000..).map(key).filter(|key| map.home(KeyHash::of(key)) == CellId(1));
    let sets = keys.take(60).map(|key| Change::set(key, vec![7; 10_000]));
    assert!(shop.try_change(sets.collect()).contains(&Written::Full), "it took 600,000 bytes");
}

#[test]
fn no_lower_capacity_is_confirmed_beside_a_written_off_disk() {
    let mut shop = Shop::open(6, 6);
    (3..6).for_each(|server| shop.kill(server));
    shop.run(seconds(11));
    order(&mut shop, Order::WriteOffCell(CellId(1))).unwrap();
    let reason = order(&mut shop, Order::SetCapacity(1 << 20)).unwrap_err();
    assert!(reason.contains("server 3"), "a server that is down may hold more: {reason}");
    for server in 4..6 {
        shop.wipe(server);
        shop.start(server);
    }
    shop.start(3);
    shop.run(seconds(3));
    let reason = order(&mut shop, Order::SetCapacity(1 << 20)).unwrap_err();
    assert!(reason.contains("server 3"), "{reason}");

    shop.wipe(3);
    shop.start(3);
    shop.run(seconds(5));
    order(&mut shop, Order::SetCapacity(1 << 20)).unwrap();
}

#[test]
fn permits_that_a_cell_held_while_it_was_down_count_after_a_rebuild() {
    let mut shop = Shop::open_with(9, 9, Settings { move_budget: 50.into(), ..hashed() });
    let map = shop.map();
    let natives = |cell| {
        let keys = ITEMS.map(key).filter(|key| map.home(KeyHash::of(key)) == CellId(cell));
        Vec::from_iter(keys.take(50))
    };
    let order_move = |shop: &mut Shop, source, target, keys: &[_]| {
        let (id, leader) = (RequestId(1), shop.leader_of(CellId(source)).unwrap());
        shop.tell(leader, Control::Move { id, target: CellId(target), keys: keys.to_vec() });
        shop.run(seconds(1) / 2);
    };
    // An order that can't be carried out draws permits, and one that can logs the grant.
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer { from, to, .. } => from.0 >= 6 && (3..6).contains(&to.0),
        _ => false,
    });
    order_move(&mut shop, 2, 1, &natives(2)[1..]);
    order_move(&mut shop, 2, 0, &natives(2)[..1]);
    (6..9).for_each(|server| shop.kill(server));
    shop.loses = Box::new(|_| false);
    lose_coordinator(&mut shop);
    shop.run(seconds(11));
    rebuild_coordinator(&mut shop, [3, 4, 5]).unwrap();
    shop.run(seconds(70));

    order_move(&mut shop, 1, 0, &natives(1));
    (6..9).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    order_move(&mut shop, 1, 0, &natives(1));
    order_move(&mut shop, 2, 0, &natives(2));
    let moved = [1, 2].map(|cell| shop.status_of(CellId(cell)).moved);
    assert!(moved[1] > 1, "cell 2 held no permits");
    assert!(moved[0] + moved[1] - 1 <= 50, "{moved:?} moves pass the budget");
}
