//! A coordinator is rebuilt on servers that are cut off, while the true one writes their cell off.

use std::sync::Arc;

use huddle_router::Options;
use huddle_wire::control::Control;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::PeerMessage;
use huddle_wire::recovery::RecoveryStep;
use huddle_wire::{CellId, MoveBudget, MovePrice, ReadLimit, RequestId, ServerId};

use crate::harness::Packet;
use crate::overrides::kill_one_of_cell_1;
use crate::rebuilds::lose_coordinator;
use crate::recovery::{ask, order, rebuild_coordinator};
use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::write_offs::{assert_serve_nothing, cut_off, write_off};

/// Cuts these three servers off, and rebuilds the coordinator on them.
pub fn rebuild_astray(shop: &mut Shop, first: u32) {
    let hosts = [0, 1, 2].map(|seat| first + seat);
    cut_off(shop, first..first + 3);
    shop.run(seconds(11));
    let map = Arc::new(shop.map().with_new_coordinator(hosts.map(ServerId), 7));
    for host in hosts {
        shop.tell(host, Control::RebuildCoordinator { id: RequestId(1), map: map.clone() });
    }
}

/// Gives an order to the coordinator that the cluster began with.
pub fn tell_first_hosts(shop: &mut Shop, order: Order) {
    (0..3).for_each(|host| {
        shop.tell(host, Control::Order { id: RequestId(1), order: order.clone() })
    });
}

pub fn wait_for_recovery(shop: &mut Shop) {
    shop.wait_until("the recovery is over", |it| {
        it.node(0).map().is_some_and(|map| map.losses.serial() > 0 && map.losses.step.is_none())
    });
}

/// Ends the cut. The rebuilt map has the higher version.
pub fn end_the_cut(shop: &mut Shop) {
    shop.loses = Box::new(|_| false);
    assert_serve_nothing(shop, 6..9);
    shop.run(seconds(20));
    assert_serve_nothing(shop, 6..9);
}

#[test]
fn a_write_off_that_a_stray_rebuild_has_cut_short_can_be_given_again() {
    let mut shop = Shop::open(9, 9);
    rebuild_astray(&mut shop, 6);
    // The recovery stays at its first step, since the coordinator doesn't hear that cell 1 took it.
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer { from, to, message } => {
            (from.0 >= 6) != (to.0 >= 6)
                || (from.0 >= 3 && matches!(message, PeerMessage::Report(_)))
        }
        _ => false,
    });
    tell_first_hosts(&mut shop, Order::WriteOffCell(CellId(2)));
    shop.run(seconds(3));
    end_the_cut(&mut shop);
    let now = shop.now;
    let waits = shop.node(0).waits(now);
    (6..9).for_each(|server| shop.kill(server));
    shop.run(seconds(11));
    rebuild_coordinator(&mut shop, [0, 1, 3]).unwrap();
    shop.run(seconds(2));
    write_off(&mut shop, &[2]);
    shop.restart_router(Options::default());
    shop.write(ITEMS);
    shop.read(ITEMS);
    assert!(waits.iter().any(|it| it.contains("write it off again")));
}

#[test]
fn a_stray_rebuild_undoes_no_write_off_and_forgets_no_cell_that_was_added_since() {
    let mut shop = Shop::open(12, 9);
    rebuild_astray(&mut shop, 6);
    tell_first_hosts(&mut shop, Order::WriteOffCell(CellId(2)));
    wait_for_recovery(&mut shop);
    tell_first_hosts(&mut shop, Order::AddCell);
    shop.wait_until("it has slots", |it| {
        it.node(0).map().is_some_and(|map| map.homes.runs().any(|(_, home)| home == CellId(3)))
    });
    end_the_cut(&mut shop);
    for (_, node) in shop.nodes() {
        let map = node.map().unwrap();
        assert!(map.losses.cells.contains(&CellId(2)), "the map has the cell again");
        assert!(map.is_rebuilt() && map.cells.len() == 4);
    }
    shop.restart_router(Options::default());
    shop.write(ITEMS);
    shop.read(ITEMS);
}

#[test]
fn a_stray_rebuild_brings_back_no_history_that_an_override_has_left_behind() {
    let mut shop = Shop::open(11, 9);
    shop.wipe(10);
    kill_one_of_cell_1(&mut shop);
    let hosts = [4, 5, 9];
    shop.loses = Box::new(move |packet| match packet {
        Packet::Peer { from, to, .. } => hosts.contains(&from.0) != hosts.contains(&to.0),
        _ => false,
    });
    shop.run(seconds(11));
    let map = Arc::new(shop.map().with_new_coordinator(hosts.map(ServerId), 7));
    for host in hosts {
        shop.tell(host, Control::RebuildCoordinator { id: RequestId(1), map: map.clone() });
    }
    shop.servers[3].trusts_own_disk = true;
    shop.servers[10].borrowed_id = Some(ServerId(4));
    [3, 10].into_iter().for_each(|server| shop.start(server));
    wait_for_recovery(&mut shop);

    [3, 10].into_iter().for_each(|server| shop.kill(server));
    shop.loses = Box::new(|_| false);
    (0..4).for_each(|_| assert_serve_nothing(&mut shop, 4..6));
    let map = shop.node(0).map().unwrap();
    assert!(map.is_rebuilt() && map.losses.override_count(CellId(1)) > 0);
}

/// The cut shifts after a write-off, so the rebuild begins again from the map of server 5.
fn rebuild_astray_and_begin_again() -> Shop {
    let mut shop = Shop::open(12, 9);
    rebuild_astray(&mut shop, 6);
    tell_first_hosts(&mut shop, Order::WriteOffCell(CellId(2)));
    wait_for_recovery(&mut shop);
    shop.run(seconds(1));
    cut_off(&mut shop, 5..9);
    shop.wait_until("it has begun again", |it| it.node(6).map().unwrap().losses.serial() > 0);
    shop.run(seconds(2));
    shop
}

#[test]
fn nor_does_one_that_has_heard_of_the_write_off_forget_a_cell_that_was_added_later() {
    let mut shop = rebuild_astray_and_begin_again();
    tell_first_hosts(&mut shop, Order::AddCell);
    shop.wait_until("it has slots", |it| {
        it.node(0).map().is_some_and(|map| map.homes.runs().any(|(_, home)| home == CellId(3)))
    });
    end_the_cut(&mut shop);
    assert!(shop.nodes().all(|(_, it)| it.map().unwrap().cells.len() == 4), "a cell is forgotten");
    shop.restart_router(Options::default());
    shop.write(ITEMS);
    shop.read(ITEMS);
}

#[test]
fn a_recovery_ends_though_the_rebuild_began_again_from_a_map_of_its_middle() {
    for step in [RecoveryStep::Settle, RecoveryStep::Rebuild] {
        let mut shop = Shop::open(9, 9);
        rebuild_astray(&mut shop, 6);
        tell_first_hosts(&mut shop, Order::WriteOffCell(CellId(2)));
        shop.wait_until("it is at that step", |it| {
            it.node(5).map().unwrap().losses.step >= Some(step)
        });
        cut_off(&mut shop, 5..9);
        wait_for_recovery(&mut shop);
        shop.run(seconds(20));
        end_the_cut(&mut shop);
        shop.wait_until("it is over again", |it| it.map().losses.step.is_none());
        shop.restart_router(Options::default());
        shop.write(ITEMS);
        shop.read(ITEMS);
    }
}

#[test]
fn so_does_a_second_one_of_which_that_map_has_only_the_first_step() {
    let mut shop = Shop::open(12, 12);
    rebuild_astray(&mut shop, 6);
    tell_first_hosts(&mut shop, Order::WriteOffCell(CellId(2)));
    wait_for_recovery(&mut shop);
    (9..12).for_each(|server| shop.kill(server));
    shop.run(seconds(11));
    tell_first_hosts(&mut shop, Order::WriteOffCell(CellId(3)));
    shop.wait_until("it has begun", |it| it.node(5).map().unwrap().losses.serial() == 2);
    assert_eq!(shop.node(5).map().unwrap().losses.step, Some(RecoveryStep::Stop), "set-up");
    cut_off(&mut shop, 5..9);
    wait_for_recovery(&mut shop);
    shop.run(seconds(20));
    end_the_cut(&mut shop);
    shop.wait_until("it is over again", |it| it.map().losses.step.is_none());
    shop.restart_router(Options::default());
    shop.write(ITEMS);
    shop.read(ITEMS);
}

#[test]
fn one_that_has_heard_of_the_write_off_forgets_no_limit_that_was_confirmed_later() {
    const BUDGET: u64 = 7_000_000;
    let mut shop = rebuild_astray_and_begin_again();
    assert_eq!(ask_first_hosts(&mut shop, Order::SetMoveBudget(BUDGET)), Ok(Effect::Done));
    end_the_cut(&mut shop);
    assert_eq!(shop.map().promised.move_budget, BUDGET, "a confirmed limit is forgotten");
}

/// Gives an order to the leader of the coordinator that the cluster began with.
pub fn ask_first_hosts(shop: &mut Shop, order: Order) -> Result<Effect, String> {
    let leader = (0..3).find(|&it| shop.node(it).coordinator().unwrap().leads()).unwrap();
    ask(shop, leader, Control::Order { id: RequestId(2), order })
}

#[test]
fn nor_any_other_setting() {
    for order in [
        Order::SetCapacity(8 << 30),
        Order::SetCapacity(1 << 30),
        Order::SetMoveBudget(50_000),
        Order::SetAutomaticMoveBudget,
        Order::SetReadLimit(ReadLimit::ItemsPerSecond(1234)),
        Order::SetMovePrice(MovePrice::Hundredths(77)),
        Order::PauseMoves(true),
    ] {
        let mut shop = Shop::open(10, 9);
        shop.order(Order::SetMoveBudget(100_000)).unwrap();
        shop.run(seconds(3));
        // Without a write-off, and with at most one server of each cell.
        let hosts = [5, 8, 9];
        shop.loses = Box::new(move |packet| match packet {
            Packet::Peer { from, to, .. } => hosts.contains(&from.0) != hosts.contains(&to.0),
            _ => false,
        });
        shop.run(seconds(11));
        let map = Arc::new(shop.map().with_new_coordinator(hosts.map(ServerId), 7));
        for host in hosts {
            shop.tell(host, Control::RebuildCoordinator { id: RequestId(1), map: map.clone() });
        }
        shop.run(seconds(2));
        assert_eq!(ask_first_hosts(&mut shop, order.clone()), Ok(Effect::Done), "{order:?}");
        let confirmed = shop.node(0).map().unwrap().clone();
        assert_ne!(confirmed.settings, map.settings, "set-up");

        shop.loses = Box::new(|_| false);
        shop.run(seconds(20));
        for (_, node) in shop.nodes() {
            let map = node.map().unwrap();
            assert!(map.is_rebuilt());
            assert_eq!((&map.settings, map.promised), (&confirmed.settings, confirmed.promised));
        }
    }
}

#[test]
fn settings_that_were_never_confirmed_undo_none_that_the_rebuilt_coordinator_confirmed() {
    let mut shop = Shop::open(9, 9);
    cut_off(&mut shop, 0..3);
    for budget in 70_001..70_005 {
        assert_eq!(ask_first_hosts(&mut shop, Order::SetMoveBudget(budget)), Ok(Effect::Pending));
    }
    assert_eq!(ask_first_hosts(&mut shop, Order::PauseMoves(true)), Ok(Effect::Pending));
    let map =
        Arc::new(shop.node(3).map().unwrap().with_new_coordinator([3, 4, 5].map(ServerId), 7));
    for host in 3..6 {
        shop.tell(host, Control::RebuildCoordinator { id: RequestId(1), map: map.clone() });
    }
    (0..3).for_each(|server| shop.kill(server));
    shop.run(seconds(13));
    let reason = order(&mut shop, Order::SetCapacity(8 << 30)).unwrap_err();
    assert!(reason.contains("write their cell off"), "{reason}");
    assert_eq!(order(&mut shop, Order::SetMoveBudget(80_000)), Ok(Effect::Pending));
    write_off(&mut shop, &[0]);
    assert_eq!(order(&mut shop, Order::SetMoveBudget(80_000)), Ok(Effect::Done));

    shop.loses = Box::new(|_| false);
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(20));
    for (_, node) in shop.nodes() {
        assert_eq!(node.map().unwrap().settings.move_budget, MoveBudget::Items(80_000));
    }
}

#[test]
fn nor_is_a_setting_forgotten_that_only_the_new_hosts_have() {
    for restarts in [false, true] {
        let mut shop = Shop::open(3, 3);
        let map = Arc::new(shop.map().with_new_coordinator([0, 1, 2].map(ServerId), 7));
        assert_eq!(order(&mut shop, Order::SetMoveBudget(70_000)), Ok(Effect::Done));
        lose_coordinator(&mut shop);
        shop.run(seconds(11));
        for host in 0..3 {
            shop.tell(host, Control::RebuildCoordinator { id: RequestId(1), map: map.clone() });
        }
        if restarts {
            shop.run(seconds(1) / 10);
            (0..3).for_each(|host| shop.kill(host));
            (0..3).for_each(|host| shop.start(host));
        }
        shop.run(seconds(11));
        // They have refused that order, so the operator gives it again.
        if !shop.map().is_rebuilt() {
            rebuild_coordinator(&mut shop, [0, 1, 2]).unwrap();
        }
        shop.run(seconds(5));
        let map = shop.map();
        assert!(map.is_rebuilt() && !map.has_inherited_settings());
        assert_eq!(map.promised.move_budget, 70_000, "a confirmed setting is forgotten");
    }
}

#[test]
fn nor_one_that_only_the_last_of_them_has() {
    // Server 2 is an old host too, and server 3 is not.
    for third in [2, 3] {
        let mut shop = Shop::open(8, 6);
        shop.wait_until("the spares are in the map", |it| it.map().servers.len() == 8);
        let hosts = [6, 7, third];
        let map = Arc::new(shop.map().with_new_coordinator(hosts.map(ServerId), 7));
        cut_off(&mut shop, 6..8);
        assert_eq!(order(&mut shop, Order::SetMoveBudget(70_000)), Ok(Effect::Done));
        (0..6).filter(|&it| it != third).for_each(|server| shop.kill(server));
        shop.run(seconds(11));
        shop.loses = Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::Map(_), .. }));
        for host in hosts {
            shop.tell(host, Control::RebuildCoordinator { id: RequestId(1), map: map.clone() });
        }
        shop.run(seconds(10));
        shop.kill(third);
        shop.start(third);
        shop.loses = Box::new(|_| false);
        shop.run(seconds(20));
        if !shop.nodes().any(|(_, it)| it.coordinator().is_some_and(|it| it.leads())) {
            rebuild_coordinator(&mut shop, hosts).unwrap();
            shop.run(seconds(5));
        }
        for host in hosts {
            let map = shop.node(host).map().unwrap();
            assert!(map.is_rebuilt());
            assert_eq!(map.promised.move_budget, 70_000, "a confirmed setting is forgotten");
            assert!(shop.node(host).coordinator().unwrap().replica().joined());
        }
    }
}

#[test]
fn an_old_coordinator_that_keeps_a_later_setting_stays_silent_for_the_next_rebuild() {
    let mut shop = Shop::open(9, 9);
    rebuild_astray(&mut shop, 6);
    cut_off(&mut shop, 5..9);
    shop.wait_until("server 5 has that map", |it| it.node(5).map().unwrap().is_rebuilt());
    assert_eq!(ask_first_hosts(&mut shop, Order::SetMoveBudget(70_000)), Ok(Effect::Pending));
    (6..9).for_each(|server| shop.kill(server));
    shop.loses = Box::new(|_| false);
    shop.run(seconds(5));
    shop.loses = Box::new(|packet| {
        let is_reply =
            matches!(packet, Packet::Peer { message: PeerMessage::HeartbeatReply(_), .. });
        assert!(!is_reply, "the old coordinator counts as up again");
        false
    });
    shop.run(seconds(30));
    shop.loses = Box::new(|_| false);
    rebuild_coordinator(&mut shop, [3, 4, 5]).unwrap();
    shop.run(seconds(5));
    write_off(&mut shop, &[2]);
    assert_eq!(shop.map().settings.move_budget, MoveBudget::Items(70_000));
}
