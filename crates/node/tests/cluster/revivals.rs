//! A restored backup meets a former member whose folder was emptied, and which has so forgotten that it
//! was replaced. The two must not go on as their old group.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_commands::changes::Change;
use huddle_node::memory_folder::Folder;
use huddle_recover::Obstacle;
use huddle_router::{Found, Options, Want};
use huddle_store::memory_disk::MemoryDisk;
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, ServerId};

use crate::harness::{Cluster, Packet};
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::tool::{try_plan, try_recover};

pub fn back_up(shop: &Cluster, server: u32) -> Folder {
    let folder = shop.servers[server as usize].folder.borrow();
    let mut backup = Folder::default();
    (backup.affiliation, backup.format_version) = (folder.affiliation, folder.format_version);
    (backup.map, backup.synced_map) = (folder.map.clone(), folder.map.clone());
    (backup.generation, backup.enrolment) = (folder.generation, folder.enrolment.clone());
    for (&group, disk) in &folder.disks {
        backup.disks.entry(group).or_insert_with(MemoryDisk::instant).restore(disk.image());
    }
    backup
}

fn replace(shop: &mut Shop, server: u32) {
    shop.order(Order::Replace(ServerId(server))).unwrap();
    shop.wait_until_ready();
    shop.run(seconds(2));
}

/// A cold start, in which the first of `early` has the backup, and all others boot much later.
#[track_caller]
fn assert_nothing_old_is_served(shop: &mut Shop, backup: Folder, early: &[u32]) {
    let all = 0..shop.servers.len() as u32;
    all.clone().for_each(|server| shop.kill(server));
    shop.servers[early[0] as usize].folder.replace(backup);
    early.iter().for_each(|&server| shop.start(server));
    shop.run(seconds(30));
    let leads = |node: &huddle_node::Node| node.cell().is_some_and(|it| it.replica().leads());
    assert!(!shop.nodes().any(|(_, node)| leads(node)), "the old group has a leader");
    shop.restart_router(Options::default());
    assert!(shop.query(ITEMS, Want::Values).found.iter().all(|it| *it == Found::Unreachable));

    all.filter(|server| !early.contains(server)).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}

#[test]
fn a_backup_from_during_an_exclusion_meets_an_emptied_former_member() {
    for (founders, [restored, former, third]) in [(3, [0, 1, 2]), (6, [3, 4, 5])] {
        let mut shop = Shop::open(founders + 1, founders);
        shop.kill(third);
        shop.run(seconds(10));
        let backup = back_up(&shop, restored);
        shop.start(third);
        shop.wait_until_ready();
        replace(&mut shop, former);
        shop.write(ITEMS);
        shop.wipe(former);
        assert_nothing_old_is_served(&mut shop, backup, &[restored, former]);
    }
}

#[test]
fn a_backup_meets_two_former_members_of_which_one_is_empty() {
    for (founders, [restored, dead, emptied]) in [(3, [0, 1, 2]), (6, [3, 4, 5])] {
        let mut shop = Shop::open(founders + 2, founders);
        shop.run(seconds(2));
        let backup = back_up(&shop, restored);
        shop.kill(dead);
        replace(&mut shop, dead);
        shop.wipe(emptied);
        replace(&mut shop, emptied);
        shop.write(ITEMS);
        assert_nothing_old_is_served(&mut shop, backup, &[restored, dead, emptied]);
    }
}

/// To these three it is a power cut that took one disk, so only the successors can stop them.
#[test]
fn a_backup_from_before_any_spare_was_added_stops_when_it_meets_the_successors() {
    let mut shop = Shop::open(3, 3);
    let backup = back_up(&shop, 0);
    shop.kill(1);
    for spare in [3, 4] {
        shop.servers.push(Default::default());
        shop.start(spare);
    }
    shop.run(seconds(3));
    replace(&mut shop, 1);
    shop.wipe(2);
    replace(&mut shop, 2);
    shop.write(ITEMS);
    shop.run(seconds(1));
    (0..5).for_each(|server| shop.kill(server));
    shop.servers[0].folder.replace(backup);
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(20));

    (3..5).for_each(|server| shop.start(server));
    shop.run(seconds(20));
    assert_eq!(shop.node(0).cell().unwrap().replica().wait(), Some(huddle_replica::Wait::Forked));
    shop.wipe(0);
    shop.start(0);
    shop.wait_until_ready();
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}

#[test]
fn a_disk_of_a_cell_that_an_old_group_started_anew_stops_when_it_meets_the_successors() {
    let mut cluster = Cluster::unfounded(3, 3, hashed());
    cluster.wait_until("there is a map", |it| {
        it.init(Duration::ZERO);
        it.nodes().all(|(_, node)| node.map().is_some())
    });
    let backups = [0, 1].map(|server| back_up(&cluster, server));
    cluster.found();
    let mut shop = Shop::stock(cluster);
    for spare in [3, 4] {
        shop.servers.push(Default::default());
        shop.start(spare);
    }
    shop.run(seconds(3));
    replace(&mut shop, 1);
    replace(&mut shop, 2);
    shop.write(ITEMS);

    // Bug 3: the old group goes on, and saves a write.
    (0..5).for_each(|server| shop.kill(server));
    shop.wipe(2);
    for (server, backup) in backups.into_iter().enumerate() {
        shop.servers[server].folder.replace(backup);
    }
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(10));
    shop.restart_router(Options::default());
    shop.change(vec![Change::set(key(0), "forked")]);

    (3..5).for_each(|server| shop.start(server));
    shop.run(seconds(20));
    let has_joined = shop.node(0).cell().unwrap().replica().joined();
    assert!(!has_joined, "the old group's disk takes part");
}

#[test]
fn so_does_one_of_a_cell_that_three_emptied_servers_started_anew_under_an_old_coordinator() {
    empty_a_cell_under_an_old_coordinator(|_| {});
}

fn empty_a_cell_under_an_old_coordinator(meanwhile: impl FnOnce(&mut Shop)) {
    let mut cluster = Cluster::unfounded(6, 6, hashed());
    cluster.wait_until("there is a map", |it| {
        it.init(Duration::ZERO);
        it.nodes().take(3).all(|(_, node)| node.map().is_some())
    });
    let backups = [0, 1].map(|server| back_up(&cluster, server));
    cluster.found();
    let mut shop = Shop::stock(cluster);
    for spare in 6..10 {
        shop.servers.push(Default::default());
        shop.start(spare);
    }
    shop.run(seconds(3));
    [1, 2, 4, 5].into_iter().for_each(|server| replace(&mut shop, server));
    shop.write(ITEMS);

    // Bug 3: the old coordinator goes on. A dead server keeps it below format 7.
    (0..10).for_each(|server| shop.kill(server));
    (2..6).for_each(|server| shop.wipe(server));
    for (server, backup) in backups.into_iter().enumerate() {
        shop.servers[server].folder.replace(backup);
    }
    (0..5).for_each(|server| shop.start(server));
    meanwhile(&mut shop);
    shop.run(seconds(20));
    shop.kill(2);
    shop.run(seconds(5));
    shop.start(5);
    shop.run(seconds(20));
    shop.restart_router(Options::default());
    for item in 0..10 {
        shop.try_change(vec![Change::set(key(item), "forked")]);
    }
    let has_started = shop.node(3).cell().unwrap().replica().last_index() > 0;

    (6..10).for_each(|server| shop.start(server));
    shop.run(seconds(30));
    let has_joined = shop.node(3).cell().unwrap().replica().joined();
    assert!(!(has_started && has_joined), "the old group's disk takes part");

    // Two of the coordinator's three present disks are the old group's, so all wait for a recovery.
    [0, 3].into_iter().for_each(|server| shop.wipe(server));
    [1, 6].into_iter().for_each(|server| shop.kill(server));
    [0, 3, 6].into_iter().for_each(|server| shop.start(server));
    try_recover(&mut shop, &[6, 9]).unwrap();
    shop.wait_until_ready();
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}

#[test]
fn an_emptied_host_does_not_rely_on_the_older_of_its_peers_maps() {
    let mut shop = Shop::open(3, 3);
    shop.kill(1);
    for spare in [3, 4] {
        shop.servers.push(Default::default());
        shop.start(spare);
    }
    shop.run(seconds(3));
    let backup = back_up(&shop, 0);
    replace(&mut shop, 1);
    replace(&mut shop, 2);
    shop.write(ITEMS);

    // Only the backup's map lists the spares, and it is the later to come.
    shop.wipe(2);
    (0..5).for_each(|server| shop.kill(server));
    shop.servers[0].folder.replace(backup);
    shop.loses = Box::new(|it| {
        matches!(it, Packet::Peer { from: ServerId(0), message: PeerMessage::Map(_), .. })
    });
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(1));
    shop.loses = Box::new(|_| false);
    shop.run(seconds(20));
    let has_joined = |it: &huddle_node::Node| it.coordinator().unwrap().replica().joined();
    assert!(!shop.nodes().any(|(_, node)| has_joined(node)), "the old coordinator goes on");
}

#[test]
fn a_confirmation_from_before_its_peer_was_restored_does_not_count() {
    let (mut shop, [restored, former, third]) = (Shop::open(7, 6), [3, 4, 5]);
    shop.kill(third);
    shop.run(seconds(10));
    let backup = back_up(&shop, restored);
    shop.start(third);
    shop.wait_until_ready();

    // It comes back empty, and reaches only the coordinator, and then nobody.
    let cut_off_but_for = |shop: &mut Shop, friends: &'static [u32]| {
        shop.loses = Box::new(move |packet| {
            let Packet::Peer { from, to, .. } = packet else { return false };
            let is_near = |server: &ServerId| server.0 == former || friends.contains(&server.0);
            (from.0 == former || to.0 == former) && !(is_near(from) && is_near(to))
        });
    };
    shop.wipe(former);
    cut_off_but_for(&mut shop, &[0, 1, 2]);
    shop.start(former);
    shop.run(seconds(3));
    cut_off_but_for(&mut shop, &[]);
    shop.order(Order::Replace(ServerId(former))).unwrap();
    shop.run(seconds(5));
    shop.write(ITEMS);

    shop.kill(restored);
    shop.servers[restored as usize].folder.replace(backup);
    shop.loses = Box::new(move |packet| {
        let is_old = |server: &ServerId| [restored, former].contains(&server.0);
        matches!(packet, Packet::Peer { from, to, .. } if is_old(from) != is_old(to))
    });
    shop.start(restored);
    shop.run(seconds(20));
    assert!(!shop.node(restored).cell().unwrap().replica().joined());
}

#[test]
fn an_empty_disk_beside_a_leader_needs_no_coordinator() {
    let mut shop = Shop::open(6, 6);
    shop.loses =
        Box::new(|it| matches!(it, Packet::Peer { message: PeerMessage::HeartbeatReply(_), .. }));
    let leader = shop.leader_of(CellId(1)).unwrap();
    shop.wipe(leader);
    shop.start(leader);
    shop.wait_until_ready();
    shop.read(ITEMS);
}

#[test]
fn no_server_takes_a_map_from_hosts_that_were_replaced() {
    let mut shop = Shop::open(4, 3);
    shop.run(seconds(2));
    let mut revived = huddle_wire::Map::clone(&shop.map());
    replace(&mut shop, 1);
    let map = shop.map();
    revived.version = map.version + 1;
    let message = PeerMessage::Map(revived.into());
    shop.deliver(Packet::Peer { from: ServerId(0), to: ServerId(3), message });
    assert_eq!(shop.node(3).map(), Some(&map));
}

/// Servers 3 and 4 are down, with folders from when server 5 was excluded. It has since saved writes.
pub fn with_two_old_folders(shop: &mut Shop) {
    shop.kill(5);
    shop.run(seconds(10));
    let backups = [3, 4].map(|server| (server, back_up(shop, server)));
    shop.start(5);
    shop.wait_until_ready();
    shop.write(ITEMS);
    shop.run(seconds(1));
    (3..6).for_each(|server| shop.kill(server));
    for (server, backup) in backups {
        shop.servers[server as usize].folder.replace(backup);
    }
}

/// The two go on, as a pair could whose disks are of format 7.
fn revive_two_old_folders(shop: &mut Shop) {
    with_two_old_folders(shop);
    // The other cell would remember how far this one had got.
    crate::unseen_rollbacks::restart_and_forget(shop, (0..3).chain(6..shop.servers.len() as u32));
    planted::plant(Some(Bug::RestartedPairGoesOn));
    (3..5).for_each(|server| shop.start(server));
    shop.run(seconds(3));
    assert!(shop.leader_of(CellId(1)).is_some(), "set-up");
    planted::plant(None);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
fn the_last_sound_disk_is_kept_though_two_old_ones_gave_its_seat_away() {
    let mut shop = Shop::open(7, 6);
    revive_two_old_folders(&mut shop);
    shop.wait_until("the spare has the seat", |it| it.map().cell_of(ServerId(6)).is_some());
    shop.wait_until_ready();
    shop.start(5);
    shop.run(seconds(20));
    assert_eq!(shop.servers[5].folder.borrow().disks.len(), 1, "the sound disk is deleted");
    assert_eq!(shop.leader_of(CellId(1)), None);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
fn a_recovery_that_meets_a_fork_goes_on_from_the_side_that_is_named_and_keeps_the_other() {
    for (kept, other) in [(5, 3), (3, 5)] {
        let mut shop = Shop::open(6, 6);
        let item = shop.native_of(CellId(1));
        revive_two_old_folders(&mut shop);
        let of_server_5 = shop.expected(item);
        shop.restart_router(Options::default());
        shop.write(item..item + 1);
        shop.start(5);
        shop.run(seconds(20));
        let refusal = try_plan(&mut shop, &[]).map(|plan| plan.to_string());
        assert!(
            matches!(refusal, Err(Obstacle::TwoHistories { cell: Some(CellId(1)), .. })),
            "{refusal:?}"
        );

        let plan = try_recover(&mut shop, &[kept]).unwrap();
        assert_eq!(crate::tool::cells(&plan, "salvaged"), [1]);
        assert!(plan.set_aside.contains(&(ServerId(other), CellId(1))), "{plan}");
        crate::tool::wait_until_mended(&mut shop);
        assert_eq!(shop.servers[other as usize].folder.borrow().set_aside.len(), 1);
        if kept == 5 {
            shop.expect(item, of_server_5);
            shop.read(ITEMS);
        }
        shop.read(item..item + 1);
        shop.write(ITEMS);
        shop.read(ITEMS);
    }
}

/// Server 5 is down, with the last sound disk of cell 1. Servers 3, 6 and 7 have the seats.
fn with_two_seats_moved() -> Shop {
    let mut shop = Shop::open(8, 6);
    revive_two_old_folders(&mut shop);
    shop.wait_until("a spare has the seat", |it| it.map().cell_of(ServerId(5)).is_none());
    shop.wait_until_ready();
    let (leader, order) = (shop.coordinator_leader().unwrap(), Order::Replace(ServerId(4)));
    shop.give(leader, huddle_wire::RequestId(1), order);
    shop.run(seconds(10));
    assert_eq!(shop.map().cells[1].seats.generation, 2);
    shop
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
fn a_recovery_goes_back_to_a_kept_disk_after_a_second_seat_has_moved() {
    for waits in [0, 20] {
        let mut shop = with_two_seats_moved();
        shop.start(5);
        shop.run(seconds(waits));
        // The three stop once they have heard server 5. Until then no survey shows their fork.
        match try_plan(&mut shop, &[]) {
            Ok(plan) if waits == 0 => assert_eq!(plan.set_aside, [(ServerId(5), CellId(1))]),
            Err(Obstacle::TwoHistories { cell: Some(CellId(1)), .. }) => {}
            other => panic!("{other:?}"),
        }
        try_recover(&mut shop, &[5]).unwrap();
        shop.wait_until_ready();
        shop.restart_router(Options::default());
        shop.read(ITEMS);
    }
}

/// Bug 173.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
fn a_kept_disk_that_was_moved_outlasts_a_start_before_the_recovery() {
    for (chosen, is_alone) in [3, 6, 7].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut shop = with_two_seats_moved();
        let mut take_disk = |server: u32| {
            shop.kill(server);
            shop.servers[server as usize].folder.borrow_mut().disks.pop_last().unwrap()
        };
        let [(cell, kept), ..] = [5, 3, 6, 7].map(&mut take_disk);
        shop.servers[chosen as usize].folder.borrow_mut().disks.insert(cell, kept);
        let early = if is_alone { vec![chosen] } else { vec![3, 6, 7] };
        early.iter().for_each(|&server| shop.start(server));
        shop.run(seconds(3));
        assert_eq!(shop.leader_of(CellId(1)), None, "it serves without a recovery");
        early.iter().for_each(|&server| shop.kill(server));

        [3, 5, 6, 7].into_iter().for_each(|server| shop.start(server));
        try_recover(&mut shop, &[]).unwrap();
        shop.run(seconds(40));
        assert!(shop.leader_of(CellId(1)).is_some(), "the kept disk isn't used on {chosen}");
        shop.restart_router(Options::default());
        shop.read(ITEMS);
    }
}

#[track_caller]
fn assert_the_pair_waits(shop: &mut Shop) {
    shop.run(seconds(40));
    assert_eq!(shop.leader_of(CellId(1)), None, "two old disks serve");
    let now = shop.now;
    assert!(shop.node(3).waits(now)[0].cause.contains("until server 5 answers"));
}

#[test]
fn two_old_disks_wait_for_the_third_even_after_a_power_cut() {
    let mut shop = Shop::open(6, 6);
    with_two_old_folders(&mut shop);
    (0..3).for_each(|server| shop.kill(server));
    [0, 3, 4].into_iter().for_each(|server| shop.start(server));
    assert_the_pair_waits(&mut shop);

    [1, 2, 5].into_iter().for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}

#[test]
fn two_old_disks_from_an_exclusion_that_still_holds_wait_too() {
    let mut shop = Shop::open(6, 6);
    shop.kill(5);
    shop.run(seconds(10));
    let backups = [3, 4].map(|server| (server, back_up(&shop, server)));
    shop.write(ITEMS);
    (3..5).for_each(|server| shop.kill(server));
    for (server, backup) in backups {
        shop.servers[server as usize].folder.replace(backup);
        shop.start(server);
    }
    assert_the_pair_waits(&mut shop);
}

#[test]
fn two_old_disks_of_the_coordinator_wait_though_no_other_server_is_up() {
    let mut shop = Shop::open(3, 3);
    shop.kill(2);
    shop.run(seconds(10));
    let backups = [0, 1].map(|server| (server, back_up(&shop, server)));
    shop.start(2);
    shop.wait_until_ready();
    shop.write(ITEMS);
    (0..3).for_each(|server| shop.kill(server));
    for (server, backup) in backups {
        shop.servers[server as usize].folder.replace(backup);
        shop.start(server);
    }
    shop.run(seconds(40));
    assert_eq!((shop.coordinator_leader(), shop.leader_of(CellId(0))), (None, None));
}

#[test]
fn a_late_greeting_confirms_no_seats() {
    let mut shop = Shop::open(5, 3);
    shop.run(seconds(2));
    let (backup, old_map) = (back_up(&shop, 0), shop.map());
    shop.kill(1);
    replace(&mut shop, 1);
    shop.wipe(2);
    replace(&mut shop, 2);
    shop.write(ITEMS);
    [0, 3, 4].into_iter().for_each(|server| shop.kill(server));
    shop.servers[0].folder.replace(backup);
    (0..3).for_each(|server| shop.start(server));
    let (from, map_version) = (ServerId(3), old_map.version);
    for _ in 0..100 {
        let server = old_map.server(from).unwrap().clone();
        let message = PeerMessage::Greeting { server, map_version };
        shop.deliver(Packet::Peer { from, to: ServerId(2), message });
        shop.run(seconds(1) / 10);
        assert_eq!(shop.coordinator_leader(), None, "the old group has a leader");
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
fn the_last_sound_disk_is_kept_though_two_old_ones_were_drained() {
    let mut shop = Shop::open(6, 6);
    revive_two_old_folders(&mut shop);
    shop.wait_until_ready();
    let (leader, order) = (shop.coordinator_leader().unwrap(), Order::DrainCell(CellId(1)));
    shop.give(leader, huddle_wire::RequestId(1), order);
    shop.wait_until("the cell is gone", |it| it.map().live_cells().count() == 1);
    shop.start(5);
    shop.run(seconds(20));
    let disks = [3, 4, 5].map(|server| shop.servers[server].folder.borrow().disks.len());
    assert_eq!(disks, [0, 0, 1], "only the sound disk must be kept");
    let now = shop.now;
    assert!(shop.node(5).waits(now)[0].cause.contains("keeps a disk"));
}

#[test]
fn a_restarted_holder_invites_an_emptied_peer_and_an_emptied_successor() {
    let mut shop = Shop::open(4, 3);
    shop.kill(1);
    shop.run(seconds(10));
    shop.wipe(3);
    shop.order(Order::Replace(ServerId(1))).unwrap();
    shop.wipe(2);
    shop.kill(0);
    (0..4).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}

#[test]
fn a_backup_from_before_a_change_of_seats_and_many_power_cuts_is_kept_and_its_server_catches_up() {
    let mut shop = Shop::open(4, 3);
    let backup = back_up(&shop, 0);
    replace(&mut shop, 2);
    for _ in 0..20 {
        for server in [0, 1, 3] {
            shop.kill(server);
            shop.start(server);
        }
        shop.run(seconds(3));
    }
    shop.write(ITEMS);
    shop.kill(0);
    shop.servers[0].folder.replace(backup);
    shop.start(0);
    shop.trade_for(seconds(10));
    shop.wait_until_ready();
    assert_eq!(shop.servers[0].folder.borrow().set_aside.len(), 1);
    shop.kill(1);
    shop.trade_until("the coordinator leads", |it| it.coordinator_leader().is_some());
    shop.trade_for(seconds(3));
}
