//! What the coordinator of a new generation knows of cells, limits and permits.

use huddle_commands::changes::{Change, Written};
use huddle_wire::control::Control;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, CellStage, Group, KeyHash, RequestId, Settings};

use crate::harness::Packet;
use crate::recovery::{lose, order};
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::tool::{Judge, recover, wait_until_mended};
use crate::write_offs::cut_off;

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
fn cells_that_cannot_start_stop_no_other_however_many_they_are() {
    for (founders, last) in [(3, Order::AddCell), (6, Order::DrainCell(CellId(1)))] {
        let mut shop = Shop::open(founders + 7, founders);
        shop.run(seconds(3));
        [founders + 2, founders + 5].into_iter().for_each(|spare| shop.kill(spare));
        (0..founders / 3).for_each(|_| _ = shop.order(Order::AddCell).unwrap());
        shop.order(last).unwrap();
        shop.run(seconds(30));
        shop.write(ITEMS);
    }
}

/// Cell 2 has items. Only the coordinator, which is lost with cell 0, and its own servers know that.
fn with_a_cell_that_others_call_new() -> (Shop, Judge) {
    let mut shop = Shop::open(12, 6);
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer { to, message: PeerMessage::Map(map), .. } => {
            to.0 >= 3
                && to.0 / 3 != 2
                && map.cells.get(2).is_some_and(|it| it.stage == CellStage::Active)
        }
        _ => false,
    });
    shop.wait_until("the spares are in the map", |it| it.map().servers.len() == 12);
    shop.order(Order::AddCell).unwrap();
    shop.trade_until("it has items", |it| it.locate(ITEMS).contains(&CellId(2)));
    shop.run(seconds(10));
    let judge = Judge::new(&mut shop);
    (6..9).for_each(|server| shop.kill(server));
    lose(&mut shop, CellId(0));
    shop.loses = Box::new(|_| false);
    assert_eq!(shop.map().cells[2].stage, CellStage::New, "set-up");
    (shop, judge)
}

#[test]
fn a_cell_that_every_map_calls_new_is_judged_by_its_disks() {
    let (mut shop, judge) = with_a_cell_that_others_call_new();
    for server in 6..9 {
        let mut folder = shop.servers[server as usize].folder.borrow_mut();
        (folder.map, folder.synced_map) = (None, None);
    }
    (6..9).for_each(|server| shop.start(server));
    let plan = recover(&mut shop, &[], &[0]);
    judge.check(&mut shop, &plan);
}

#[test]
fn without_them_it_is_lost_and_does_not_start_empty_though_one_that_is_added_later_does() {
    for are_wiped in [false, true] {
        let (mut shop, judge) = with_a_cell_that_others_call_new();
        for server in (6..9).filter(|_| are_wiped) {
            shop.wipe(server);
            shop.start(server);
        }
        let plan = recover(&mut shop, &[], &[0, 2]);
        judge.check(&mut shop, &plan);
        order(&mut shop, Order::AddCell).unwrap();
        shop.wait_until("it is active", |it| it.map().cells[3].stage == CellStage::Active);

        (6..9).filter(|_| !are_wiped).for_each(|server| shop.start(server));
        shop.run(seconds(20));
        for server in shop.servers[6..9].iter().filter(|_| !are_wiped) {
            assert!(server.folder.borrow().disks.contains_key(&Group::Cell(CellId(2))));
        }
        shop.read(ITEMS);
    }
}

#[test]
fn the_plan_shows_the_settings_of_the_newest_map_that_answers_and_confirming_it_sets_them() {
    let mut shop = Shop::open(6, 6);
    order(&mut shop, Order::SetMoveBudget(70_000)).unwrap();
    shop.run(seconds(1));
    cut_off(&mut shop, 3..6);
    order(&mut shop, Order::SetMoveBudget(80_000)).unwrap();
    lose(&mut shop, CellId(0));
    for server in 3..6 {
        shop.kill(server);
        shop.servers[server as usize].folder.borrow_mut().lose_unsynced_map();
        shop.start(server);
    }
    assert!(recover(&mut shop, &[], &[0]).to_string().contains("move budget 70000"));
    assert_eq!(shop.map().promised.move_budget, 70_000);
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
    for server in 3..6 {
        let mut folder = shop.servers[server as usize].folder.borrow_mut();
        (folder.map, folder.synced_map) = (None, None);
    }
    (3..6).for_each(|server| shop.start(server));
    shop.run(seconds(13));
    recover(&mut shop, &[], &[0]);
    wait_until_mended(&mut shop);
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(5));
    assert_eq!(order(&mut shop, Order::SetCapacity(500_000)), Ok(Effect::Done));

    let map = shop.map();
    let keys = (1000..).map(key).filter(|key| map.home(KeyHash::of(key)) == CellId(1));
    let sets = keys.take(60).map(|key| Change::set(key, vec![7; 10_000]));
    assert!(shop.try_change(sets.collect()).contains(&Written::Full), "it took 600,000 bytes");
}

#[test]
fn a_lost_cells_servers_hold_no_lower_capacity_up_once_they_are_retired() {
    let mut shop = Shop::open(6, 6);
    (3..6).for_each(|server| shop.kill(server));
    recover(&mut shop, &[], &[1]);
    wait_until_mended(&mut shop);
    for server in (3..6).map(huddle_wire::ServerId) {
        order(&mut shop, Order::Retire(server)).unwrap();
    }
    assert_eq!(order(&mut shop, Order::SetCapacity(1 << 20)), Ok(Effect::Done));
}

#[test]
fn no_lower_capacity_is_confirmed_beside_a_written_off_disk() {
    let mut shop = Shop::open(6, 6);
    (3..6).for_each(|server| shop.kill(server));
    shop.run(seconds(11));
    recover(&mut shop, &[], &[1]);
    wait_until_mended(&mut shop);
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
    (6..9).for_each(|server| shop.start(server));
    recover(&mut shop, &[], &[]);
    (6..9).for_each(|server| shop.kill(server));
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

#[test]
fn every_order_is_answered_while_the_coordinators_seats_move() {
    let mut shop = Shop::open(6, 6);
    order(&mut shop, Order::DrainCell(CellId(0))).unwrap();
    shop.notices.clear();
    let mut given = 0;
    while shop.map().coordinator.servers.iter().any(|host| host.0 < 3) {
        assert!(shop.now.micros < 120_000_000, "the seats don't move");
        if let Some(leader) = shop.coordinator_leader() {
            given += 1;
            let order = Order::PauseMoves(false);
            shop.give(leader, RequestId(given), order);
        }
        shop.step();
    }
    shop.run(seconds(4));
    assert_eq!(shop.notices.len() as u64, given, "some got no answer");
}
