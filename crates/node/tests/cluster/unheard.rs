//! A server that is up, and has what its group needs, must be heard.

use huddle_node::memory_folder::Folder;
use huddle_router::Options;
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::{RequestId, ServerId};

use crate::harness::{Cluster, Packet, Server};
use crate::revivals::{back_up, with_two_old_folders};
use crate::seconds;
use crate::shop::{ITEMS, Shop};

pub fn replace(cluster: &mut Cluster, server: u32) {
    let leads = |node: &huddle_node::Node| node.coordinator().is_some_and(|it| it.leads());
    let (host, _) = cluster.nodes().find(|(_, node)| leads(node)).unwrap();
    let order = Order::ReplaceAtOnce(ServerId(server));
    cluster.give(host, RequestId(1), order);
    cluster.wait_until("the seat moves", |it| it.map().cell_of(ServerId(server)).is_none());
}

/// Puts a folder on a new machine, which will have the id of `server`.
fn add_machine(shop: &mut Shop, server: u32, folder: Folder) -> u32 {
    let mut machine = Server::default();
    machine.borrowed_id = Some(ServerId(server));
    machine.folder.replace(folder);
    shop.servers.push(machine);
    shop.servers.len() as u32 - 1
}

#[test]
fn two_old_disks_hear_the_third_at_an_address_that_their_maps_lack() {
    let mut shop = Shop::open(6, 6);
    with_two_old_folders(&mut shop);
    shop.servers.push(Default::default());
    shop.servers[6].folder.replace(shop.servers[5].folder.take());
    shop.servers[6].borrowed_id = Some(ServerId(5));
    (3..5).for_each(|server| shop.start(server));
    shop.run(seconds(2));

    // After a pause, the address in the map gets another first chance.
    let paused = [3, 4].map(|it| shop.servers[it].node.take());
    shop.run(seconds(3));
    [shop.servers[3].node, shop.servers[4].node] = paused;
    shop.start(6);
    let sound = shop.node(6).cell().unwrap().replica().last_index();
    for _ in 0..100 {
        shop.run(seconds(1) / 10);
        let replica = shop.node(3).cell().unwrap().replica();
        assert!(!replica.joined() || replica.last_index() >= sound, "two old disks go on");
    }
    shop.wait_until_ready();
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}

#[test]
fn the_third_hears_two_old_disks_at_addresses_that_its_map_lacks() {
    let mut shop = Shop::open(6, 6);
    with_two_old_folders(&mut shop);
    // Nobody else tells the third where they are.
    shop.loses =
        Box::new(|it| matches!(it, Packet::Peer { from: ServerId(..3), to: ServerId(5), .. }));
    for server in 3..5 {
        let folder = shop.servers[server as usize].folder.take();
        let machine = add_machine(&mut shop, server, folder);
        shop.start(machine);
    }
    shop.run(seconds(59) / 10);
    shop.start(5);
    let sound = shop.node(5).cell().unwrap().replica().last_index();
    for _ in 0..100 {
        shop.run(seconds(1) / 10);
        let replica = shop.node(6).cell().unwrap().replica();
        assert!(!replica.joined() || replica.last_index() >= sound, "two old disks go on");
    }
    assert!(shop.node(6).cell().unwrap().replica().joined());
}

#[test]
fn a_backup_that_has_excluded_a_peer_ignores_a_second_machine_with_its_id() {
    let mut shop = Shop::open(6, 6);
    shop.kill(5);
    shop.run(seconds(10));
    let (backup, clone) = (back_up(&shop, 3), back_up(&shop, 5));
    shop.start(5);
    shop.wait_until_ready();
    shop.run(seconds(2));
    let second = add_machine(&mut shop, 5, clone);
    shop.start(second);
    shop.run(seconds(4));
    let cut_4_from = |others: &'static [u32]| {
        Box::new(move |it: &Packet| {
            matches!(it, Packet::Peer { from, to, .. }
                if [(from, to), (to, from)].iter().any(|it| it.0.0 == 4 && others.contains(&it.1.0)))
        })
    };
    shop.loses = cut_4_from(&[3, 5, 6]);
    shop.run(seconds(2));
    shop.write(ITEMS);

    // The second machine calls first.
    shop.kill(3);
    shop.servers[3].folder.replace(backup);
    shop.loses = cut_4_from(&[5, 6]);
    let paused = shop.servers[5].node.take();
    shop.start(3);
    shop.run(seconds(12) / 10);
    shop.servers[5].node = paused;
    shop.run(seconds(10));
    shop.kill(second);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(10));
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}

#[test]
fn a_successor_invites_an_emptied_former_holder_that_knows_of_no_present_host() {
    let mut shop = Shop::open(4, 3);
    shop.run(seconds(2));
    shop.loses = Box::new(|it| {
        use PeerMessage::{Cell, CoordinatorReplica};
        matches!(
            it,
            Packet::Peer { to: ServerId(3), message: Cell { .. } | CoordinatorReplica(_), .. }
        )
    });
    replace(&mut shop, 0);
    shop.run(seconds(1));
    assert_eq!(shop.map().coordinator.servers[0], ServerId(3), "set-up");
    (1..4).for_each(|server| shop.kill(server));
    shop.wipe(0);
    shop.loses = Box::new(|_| false);
    (1..4).for_each(|server| shop.start(server));
    shop.hosts_have_moved = true;
    shop.start(0);
    shop.run(seconds(20));
    assert!(shop.coordinator_leader().is_some(), "the successor still waits");
    shop.wait_until_ready();
    shop.restart_router(Options::default());
    shop.read(ITEMS);
}
