//! Confirmations and releases must hold up no sound group, and keep no disk without a reason.

use huddle_wire::coordination::Order;
use huddle_wire::{CellId, ServerId};

use crate::revivals::back_up;
use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::tool::recover;

#[track_caller]
fn assert_both_groups_lead(shop: &mut Shop) {
    shop.run(seconds(20));
    let leaders = [shop.coordinator_leader(), shop.leader_of(CellId(0))];
    let now = shop.now;
    assert!(!leaders.contains(&None), "{:?}", shop.node(0).waits(now));
}

#[test]
fn one_pair_of_backups_can_be_restored_and_recovered_again_and_again() {
    let mut shop = Shop::open(3, 3);
    shop.kill(2);
    shop.run(seconds(10));
    let backups = [(); 3].map(|()| [0, 1].map(|server| back_up(&shop, server)));
    for backups in backups {
        (0..2).for_each(|server| shop.kill(server));
        for (server, backup) in (0..).zip(backups) {
            shop.servers[server as usize].folder.replace(backup);
            shop.start(server);
        }
        for _ in 0..2 {
            recover(&mut shop, &[0], &[]);
            assert_both_groups_lead(&mut shop);
            shop.restart_router(Default::default());
            shop.read(ITEMS);
            (0..2).for_each(|server| shop.kill(server));
            (0..2).for_each(|server| shop.start(server));
        }
    }
}

#[test]
fn a_disk_that_awaited_its_release_when_its_cell_was_drained_is_deleted() {
    use huddle_wire::peer::{CellMessage, PeerMessage};
    use huddle_wire::replica::ReplicaMessage::Release;
    let mut shop = Shop::open(7, 6);
    shop.loses = Box::new(|packet| {
        let crate::harness::Packet::Peer { message, .. } = packet else { return false };
        matches!(message, PeerMessage::Cell { message: CellMessage::Replica(Release(_)), .. })
    });
    shop.order(Order::Replace(ServerId(5))).unwrap();
    shop.run(seconds(10));
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.wait_until("the cell is gone", |it| it.map().live_cells().count() == 1);
    shop.run(seconds(10));
    assert_eq!([3, 4, 5, 6].map(|it| shop.servers[it].folder.borrow().disks.len()), [0; 4]);
}

#[test]
fn servers_that_were_once_readmitted_are_spares_after_a_drain() {
    let mut shop = Shop::open(6, 6);
    for server in 3..6 {
        shop.kill(server);
        shop.run(seconds(10));
        shop.start(server);
        shop.wait_until_ready();
        shop.run(seconds(1));
    }
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("the cell is gone", |it| it.is_removed(CellId(1)));
    shop.run(seconds(10));
    shop.order(Order::AddCell).unwrap();
    shop.wait_until_ready();
    shop.read(ITEMS);
}

/// Server 2 was replaced and switched off. Then all restart, and one has an empty folder.
fn lose_a_disk_in_a_power_cut_after_a_replacement(is_retired: bool) -> Shop {
    let mut shop = Shop::open(4, 3);
    shop.order(Order::Replace(ServerId(2))).unwrap();
    shop.wait_until_ready();
    shop.run(seconds(10));
    if is_retired {
        shop.kill(2);
        shop.order(Order::Retire(ServerId(2))).unwrap();
        shop.run(seconds(2));
        shop.servers.iter().for_each(|it| it.folder.borrow_mut().lose_unsynced_map());
    }
    (0..4).for_each(|server| shop.kill(server));
    shop.wipe(1);
    [0, 1, 3].into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(40));
    shop
}

#[test]
fn only_a_stopped_server_that_nobody_needs_is_retired_and_it_may_return() {
    let mut shop = Shop::open(4, 3);
    let retire = |shop: &mut Shop, server| shop.order(Order::Retire(ServerId(server)));
    assert!(retire(&mut shop, 2).unwrap_err().contains("has a seat"));
    assert!(retire(&mut shop, 3).unwrap_err().contains("may still run"));
    shop.kill(2);
    shop.run(seconds(10));
    shop.order(Order::Replace(ServerId(2))).unwrap();
    shop.kill(3);
    assert!(retire(&mut shop, 2).unwrap_err().contains("may be needed"));
    shop.start(3);
    shop.run(seconds(10));
    for _ in 0..2 {
        retire(&mut shop, 2).unwrap();
        assert_eq!(shop.map().servers.len(), 3);
    }

    shop.start(2);
    shop.run(seconds(10));
    shop.order(Order::Replace(ServerId(1))).unwrap();
    shop.trade_until("it has a seat again", |it| it.map().cell_of(ServerId(2)).is_some());
    shop.wait_until_ready();
    shop.read(ITEMS);
}

#[test]
fn an_empty_disk_catches_up_after_a_power_cut_without_a_retired_server() {
    let mut shop = lose_a_disk_in_a_power_cut_after_a_replacement(true);
    assert!(shop.leader_of(CellId(0)).is_some(), "it waits for the retired server");
    shop.read(ITEMS);
}

/// It may have been given the emptied one's seat.
#[test]
fn a_server_that_is_still_listed_or_a_recovery_ends_that_wait() {
    for recovers in [false, true] {
        let mut shop = lose_a_disk_in_a_power_cut_after_a_replacement(false);
        let now = shop.now;
        assert!(shop.node(1).waits(now).iter().any(|it| it.cause.contains("confirmed its seat")));
        match recovers {
            true => _ = recover(&mut shop, &[], &[]),
            false => shop.start(2),
        }
        assert_both_groups_lead(&mut shop);
        shop.restart_router(Default::default());
        shop.read(ITEMS);
    }
}
