//! Founding, growing, shrinking and healing.

use huddle_wire::coordination::{DiskUse, Order};
use huddle_wire::{CellId, CellStage, Group, ServerId, Slot, SlotRange};

use crate::world::{REPLACE_AFTER, World, seconds};

fn handover(world: &mut World, cell: u16) -> Option<(SlotRange, CellId)> {
    world.cell(cell).directive.as_ref().and_then(|directive| directive.handover)
}

fn range(first: u16, last: u16) -> SlotRange {
    SlotRange { first: Slot(first), last: Slot(last) }
}

#[test]
fn the_cluster_is_founded_when_the_last_founder_registers() {
    let mut world = World::new(6, 7, 1000);
    world.run(seconds(10));
    assert!(world.map.is_none());

    world.servers = 7;
    world.run(seconds(5));
    assert_eq!([world.holders(0), world.holders(1)], [[0, 1, 2], [3, 4, 5]]);

    world.servers = 8;
    world.run(seconds(2));
    assert_eq!((world.map().servers.len(), world.map().cells.len()), (8, 2));
}

#[test]
fn a_coordinator_that_lost_every_disk_does_not_found_the_cluster_again() {
    let mut world = World::founded(6, 6, 1000);
    for host in 0..3 {
        world.hosts[host].disk.wipe();
        world.start(host);
    }
    world.run(seconds(20));
    assert!(world.hosts.iter().all(|host| host.coordinator.as_ref().unwrap().map().is_none()));
}

#[test]
fn a_capacity_below_what_a_server_holds_is_refused_with_the_reason() {
    let mut world = World::founded(6, 6, 1000);
    world.cell(1).bytes = 5000;
    world.run(seconds(2));
    let reason = world.order(Order::SetCapacity(4999)).unwrap_err();
    assert!(reason.contains("cell 1 has held 5000 bytes"), "{reason}");

    world.order(Order::SetCapacity(5000)).unwrap();
    assert_eq!(world.map().promised.capacity_bytes, 5000);

    world.cell(0).frozen = true;
    world.run(seconds(5));
    assert!(world.order(Order::SetCapacity(1)).unwrap_err().contains("cell 0 hasn't said"));
}

#[test]
fn the_map_follows_slots_to_a_new_cell_and_ignores_old_claims() {
    let mut world = World::founded(6, 3, 1000);
    world.order(Order::AddCell).unwrap();
    assert!(world.order(Order::AddCell).unwrap_err().contains("needs 3 spare servers"));
    let upper = range(32_768, 65_535);
    assert_eq!(handover(&mut world, 0), Some((upper, CellId(1))));
    assert_eq!(world.map().homes.of(upper.first), CellId(0));

    // The first cell goes on claiming every slot, as a delayed report would.
    world.cell(1).slots = vec![(upper, 1)];
    world.run(seconds(3));
    assert_eq!(world.map().homes.of(upper.first), CellId(1));

    world.cell(0).slots = vec![(range(0, 32_767), 0)];
    world.run(seconds(2));
    assert_eq!(handover(&mut world, 0), None);
}

#[test]
fn a_drained_cell_is_removed_once_its_slots_have_a_new_home() {
    let mut world = World::founded(6, 6, 1000);
    world.order(Order::DrainCell(CellId(1))).unwrap();
    assert!(world.order(Order::DrainCell(CellId(0))).unwrap_err().contains("only active cell"));
    world.run(seconds(2));
    let upper = range(32_768, 65_535);
    assert_eq!(handover(&mut world, 1), Some((upper, CellId(0))));

    (world.cell(1).slots, world.cell(1).drained) = (Vec::new(), true);
    world.run(seconds(3));
    assert_eq!(world.map().cells[1].stage, CellStage::Draining);

    world.cell(0).slots.push((upper, 1));
    world.run(seconds(4));
    assert_eq!(world.map().cells[1].stage, CellStage::Removed);
    assert!(world.disks[&3].is_empty());
}

#[test]
fn a_drain_is_refused_if_the_other_cells_lack_room() {
    let mut world = World::founded(6, 6, 1000);
    let half = world.map().settings.capacity_bytes / 2;
    (0..2).for_each(|cell| world.cell(cell).bytes = half);
    world.run(seconds(2));
    assert!(world.order(Order::DrainCell(CellId(1))).unwrap_err().contains("have room for"));
}

#[test]
fn a_drain_is_refused_if_the_fullest_disks_of_the_other_cells_together_lack_room() {
    let mut world = World::founded(9, 9, 1000);
    let disk = |room_bytes| DiskUse { needed_bytes: 1000, room_bytes };
    world.disk_uses = (0..9).map(|server| (server, disk(600))).collect();
    world.disk_uses.insert(4, disk(400));
    world.run(seconds(3));
    let reason = world.order(Order::DrainCell(CellId(2))).unwrap_err();
    assert!(reason.contains("needs 1000 bytes of disk") && reason.ends_with("900"), "{reason}");

    world.disk_uses.insert(4, disk(600));
    world.run(seconds(3));
    world.order(Order::DrainCell(CellId(2))).unwrap();
}

#[test]
fn a_silent_server_is_replaced_only_while_the_other_two_are_ready() {
    let mut world = World::founded(8, 6, 1000);
    world.silent.insert(4);
    world.lagging.insert(5);
    world.run(REPLACE_AFTER * 2);
    assert_eq!(world.holders(1), [3, 4, 5]);

    world.lagging = [6].into();
    world.run(seconds(3));
    assert_eq!(world.holders(1), [3, 6, 5]);
    assert!(world.order(Order::Replace(ServerId(5))).unwrap_err().contains("server 6"));
}

#[test]
fn a_replaced_server_keeps_its_disk_until_its_successor_has_caught_up() {
    let mut world = World::founded(7, 6, 1000);
    world.lagging.insert(6);
    world.order(Order::Replace(ServerId(4))).unwrap();
    world.run(seconds(20));
    assert_eq!(world.holders(1), [3, 6, 5]);
    assert!(world.disks[&4].contains(&Group::Cell(CellId(1))));

    world.lagging.clear();
    world.run(seconds(3));
    assert!(world.disks[&4].is_empty());
}

#[test]
fn a_new_leader_takes_nobody_for_silent() {
    let mut world = World::founded(7, 6, 1000);
    world.hosts.iter_mut().for_each(|host| host.paused = true);
    world.run(REPLACE_AFTER * 2);
    world.hosts.iter_mut().for_each(|host| host.paused = false);
    world.run(seconds(10));
    assert!(world.map().cells.iter().all(|cell| cell.seats.generation == 0));
}

/// Server 2, of domain c, has been replaced by server 3, and is a spare again.
fn with_a_returned_spare(domains: &'static str) -> World {
    let mut world = World::new(3, 3, 1000);
    world.domains = domains;
    world.run(seconds(10));
    world.servers = domains.len() as u32;
    world.run(seconds(5));
    world.order(Order::Replace(ServerId(2))).unwrap();
    world.run(seconds(10));
    assert_eq!(world.holders(0), [0, 1, 3]);
    world
}

#[test]
fn a_spare_that_was_once_replaced_takes_a_seat_if_its_domain_is_better() {
    let mut world = with_a_returned_spare("abcca");
    world.order(Order::Replace(ServerId(3))).unwrap();
    world.run(seconds(10));
    assert_eq!(world.holders(0), [0, 1, 2]);
}

#[test]
fn a_spare_that_was_once_replaced_joins_a_new_cell_if_its_domain_is_better() {
    let mut world = with_a_returned_spare("abccaab");
    world.order(Order::AddCell).unwrap();
    world.run(seconds(10));
    assert_eq!(world.holders(1), [2, 4, 6]);
}

/// Whether a cell is added on three spares, of which the last gives this data address.
fn adds_a_cell_with(address: &str) -> bool {
    let mut world = World::founded(6, 3, 1000);
    world.addresses.insert(5, address.to_owned());
    world.run(seconds(5));
    world.order(Order::AddCell).is_ok()
}

#[test]
fn a_server_with_the_data_address_of_another_gets_no_seat() {
    assert!(adds_a_cell_with("host5:1"));
    assert!(!adds_a_cell_with("host0:1"));
}

#[test]
fn a_server_with_a_data_address_that_nobody_can_reach_gets_no_seat() {
    let is_added = adds_a_cell_with("127.0.0.1:7400");
    assert!(!is_added, "a server that only its own machine can reach got a seat");
}

#[test]
fn an_order_says_why_a_spare_was_passed_over_and_takes_it_once_that_is_mended() {
    let mut world = World::founded(4, 3, 1000);
    world.addresses.insert(3, "nowhere:1".to_owned());
    world.run(seconds(5));
    for order in [Order::AddCell, Order::Replace(ServerId(2))] {
        let refusal = world.order(order).unwrap_err();
        let reason = "server 3 doesn't answer at its data address nowhere:1 (connection refused)";
        assert!(refusal.ends_with(reason), "{refusal}");
    }
    world.addresses.clear();
    world.order(Order::Replace(ServerId(2))).unwrap();
}

#[test]
fn a_firewall_that_keeps_all_servers_from_the_data_ports_stops_no_founding_and_no_order() {
    let mut world = World::new(7, 3, 1000);
    world.addresses.extend((0..7).map(|server| (server, format!("closed{server}:1"))));
    world.run(seconds(10));
    assert!(world.map.is_some(), "no cluster was founded");
    world.order(Order::AddCell).unwrap();
    world.run(seconds(10));
    world.order(Order::Replace(ServerId(5))).unwrap();
}

#[test]
fn but_new_servers_that_alone_do_not_answer_get_no_seat() {
    let mut world = World::founded(6, 3, 1000);
    world.addresses.extend((3..6).map(|server| (server, format!("closed{server}:1"))));
    world.run(seconds(5));
    world.order(Order::AddCell).unwrap_err();
}

#[test]
fn no_cluster_is_founded_on_a_server_that_does_not_answer_at_its_data_address() {
    let mut world = World::new(3, 3, 1000);
    world.addresses.insert(2, "nowhere:1".to_owned());
    world.run(seconds(10));
    assert!(world.map.is_none());
    world.addresses.clear();
    world.run(seconds(5));
    assert!(world.map.is_some());
}
