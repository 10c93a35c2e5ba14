//! Founding, and folders that are empty or belong to another cluster.

use std::time::Duration;

use huddle_node::init::{Awaited, LISTEN_TIME, Obstacle, Step, next_step};
use huddle_node::memory_folder::Folder;
use huddle_router::{Found, Want};
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::founding::{Affiliation, ClusterId};
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, CellStage, ServerId};

use crate::harness::{Cluster, Packet};
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed};

fn cluster_id(cluster: &mut Cluster, server: u32) -> ClusterId {
    cluster.node(server).affiliation().cluster_id().expect("the server has an id")
}

/// Runs `init` as an operator would, until it succeeds or refuses.
fn run_init(cluster: &mut Cluster) -> Step {
    let mut last = Step::Wait(Awaited::AnySeed);
    cluster.wait_until("init has ended", |cluster| {
        last = cluster.init(LISTEN_TIME);
        matches!(last, Step::Done(_) | Step::Refuse(_))
    });
    last
}

/// The orders that `init` would send now, if it drew `new_id`.
fn orders(cluster: &Cluster, new_id: u64) -> Vec<(ServerId, Control)> {
    let statuses: Vec<_> = cluster.nodes().map(|(_, it)| it.founding_status(cluster.now)).collect();
    let step = next_step(&statuses, ClusterId(new_id), Duration::ZERO);
    let Step::Send(orders) = step else { panic!("init would {step:?}") };
    orders
}

fn send(cluster: &mut Cluster, orders: Vec<(ServerId, Control)>) {
    orders.into_iter().for_each(|(host, order)| cluster.tell(host.0, order));
}

fn assert_nothing_reads_as_absent(shop: &mut Shop) {
    let found = shop.query(ITEMS, Want::Values).found;
    assert!(found.iter().all(|found| matches!(found, Found::Value(_) | Found::Unreachable)));
}

/// A folder of an earlier cluster, with a higher term and a longer log than a new cluster has.
fn foreign_folder(servers: u32, server: usize) -> Folder {
    let mut earlier = Cluster::unfounded(servers, servers, hashed());
    // The id is drawn from the time.
    earlier.run(seconds(1));
    earlier.found();
    let mut earlier = Shop::stock(earlier);
    for _ in 0..3 {
        (0..servers).for_each(|server| earlier.kill(server));
        (0..servers).for_each(|server| earlier.start(server));
        earlier.wait_until_ready();
        earlier.trade_for(seconds(3));
    }
    earlier.kill(server as u32);
    earlier.servers[server].folder.take()
}

fn restart_on(shop: &mut Shop, server: u32, folder: Folder) {
    shop.kill(server);
    shop.servers[server as usize].folder.replace(folder);
    shop.start(server);
}

#[test]
fn servers_found_nothing_and_store_nothing_without_init() {
    let mut cluster = Cluster::unfounded(6, 6, hashed());
    cluster.run(seconds(30));
    for folder in cluster.servers.iter().map(|server| server.folder.borrow()) {
        assert!(folder.affiliation == Affiliation::Empty && folder.disks.is_empty());
    }
}

#[test]
fn init_waits_for_the_founders_and_changes_nothing_meanwhile() {
    let mut cluster = Cluster::unfounded(5, 6, hashed());
    cluster.run(seconds(1));
    assert_eq!(cluster.init(LISTEN_TIME), Step::Wait(Awaited::Listening));
    cluster.run(LISTEN_TIME);
    assert_eq!(cluster.init(LISTEN_TIME), Step::Wait(Awaited::Founders(1)));
    cluster.kill(2);
    assert_eq!(cluster.init(LISTEN_TIME), Step::Wait(Awaited::Host(ServerId(2))));
    assert!(cluster.nodes().all(|(_, node)| node.affiliation() == Affiliation::Empty));
}

#[test]
fn two_runs_of_init_at_once_found_one_cluster() {
    let mut cluster = Cluster::unfounded(3, 3, hashed());
    cluster.run(seconds(1));
    let (first, second) = (orders(&cluster, 1), orders(&cluster, 2));
    send(&mut cluster, first);
    send(&mut cluster, second);
    assert_eq!(run_init(&mut cluster), Step::Done(ClusterId(1)));
}

#[test]
fn init_is_finished_by_another_after_a_power_cut_at_any_moment() {
    for (cut_after_ms, emptied) in
        (0..600).step_by(7).zip([None, Some(0), Some(2)].into_iter().cycle())
    {
        let mut cluster = Cluster::unfounded(6, 6, hashed());
        cluster.run(seconds(1));
        for _ in 0..=cut_after_ms {
            cluster.init(Duration::ZERO);
            cluster.step();
        }
        (0..6).for_each(|server| cluster.kill(server));
        emptied.into_iter().for_each(|host| cluster.wipe(host));
        (0..6).for_each(|server| cluster.start(server));
        cluster.found();
        Shop::stock(cluster).read(ITEMS);
    }
}

#[test]
fn an_order_that_was_held_up_founds_nothing_on_emptied_servers() {
    let mut cluster = Cluster::unfounded(3, 3, hashed());
    cluster.run(seconds(1));
    cluster.init(Duration::ZERO);
    let held_up = orders(&cluster, 1);
    cluster.found();
    (0..3).for_each(|server| cluster.wipe(server));
    (0..3).for_each(|server| cluster.start(server));
    send(&mut cluster, held_up);
    assert!(cluster.nodes().all(|(_, node)| node.affiliation() == Affiliation::Empty));
}

#[test]
fn init_leaves_a_founded_cluster_as_it_is() {
    let mut shop = Shop::open(6, 6);
    let id = cluster_id(&mut shop, 0);
    assert_eq!(run_init(&mut shop), Step::Done(id));
    shop.read(ITEMS);
}

#[test]
fn replaced_first_hosts_that_come_back_empty_become_spares_even_if_init_is_run() {
    let mut shop = Shop::open(6, 3);
    for host in 0..3 {
        shop.order(Order::Replace(ServerId(host))).unwrap();
        shop.wipe(host);
        shop.wait_until_ready();
    }
    shop.run(seconds(10));
    (0..3).for_each(|host| shop.start(host));

    let id = cluster_id(&mut shop, 3);
    assert_eq!(run_init(&mut shop), Step::Done(id));
    shop.wait_until_ready();
    assert!((0..3).all(|host| shop.node(host).cell().is_none()));
    shop.read(ITEMS);
}

/// Spares are called by nobody until the coordinator finds them silent.
#[test]
fn init_listens_for_long_enough_when_the_first_hosts_have_become_spares() {
    let mut shop = Shop::open(6, 3);
    for host in 0..3 {
        shop.order(Order::Replace(ServerId(host))).unwrap();
        shop.wait_until_ready();
    }
    let id = cluster_id(&mut shop, 3);
    for attempt in 0..12 {
        shop.run(seconds(5) + Duration::from_millis(310 * attempt));
        assert!((0..3).all(|host| shop.node(host).cell().is_none()));
        (0..3).for_each(|host| shop.wipe(host));
        (0..3).for_each(|host| shop.start(host));
        assert_eq!(run_init(&mut shop), Step::Done(id));
        shop.wait_until_ready();
    }
}

#[test]
fn emptied_first_hosts_never_start_again_empty_even_if_init_is_run() {
    let mut shop = Shop::open(6, 3);
    shop.order(Order::AddCell).unwrap();
    shop.trade_until("it serves", |shop| shop.map().cells[1].stage == CellStage::Active);
    (0..3).for_each(|host| shop.wipe(host));
    // They hear nothing from the others at first.
    shop.loses =
        Box::new(|it| matches!(it, Packet::Peer { from, to, .. } if from.0 >= 3 && to.0 < 3));
    (0..3).for_each(|host| shop.start(host));
    shop.run(seconds(10));
    assert!((0..3).all(|host| shop.node(host).map().is_none()));

    shop.loses = Box::new(|_| false);
    shop.run(seconds(2));
    let id = cluster_id(&mut shop, 3);
    assert_eq!(run_init(&mut shop), Step::Done(id));
    shop.run(seconds(10));
    assert_eq!((shop.coordinator_leader(), shop.leader_of(CellId(0))), (None, None));
    assert_nothing_reads_as_absent(&mut shop);
}

#[test]
fn init_refuses_while_one_server_of_a_founded_cluster_is_left() {
    for survivor in [1, 4] {
        let mut shop = Shop::open(6, 6);
        let id = cluster_id(&mut shop, survivor);
        (0..6).for_each(|server| shop.kill(server));
        (0..6).filter(|&server| server != survivor).for_each(|server| shop.wipe(server));
        (0..6).for_each(|server| shop.start(server));
        let obstacle = Obstacle::ExistingMember(ServerId(survivor), id);
        assert_eq!(run_init(&mut shop), Step::Refuse(obstacle));
    }
}

#[test]
fn a_folder_of_another_cluster_changes_nothing_and_is_kept() {
    let (foreign, mut shop) = (foreign_folder(3, 2), Shop::open(3, 3));
    let (affiliation, map) = (foreign.affiliation, foreign.map.clone());
    restart_on(&mut shop, 2, foreign);
    shop.run(seconds(20));
    shop.read(ITEMS);
    shop.trade_for(seconds(1));

    let now = shop.now;
    assert!(!shop.node(2).is_ready(now));
    let folder = shop.servers[2].folder.borrow();
    assert!((folder.affiliation, &folder.map, folder.disks.len()) == (affiliation, &map, 2));
}

#[test]
fn an_empty_server_takes_no_id_from_a_folder_of_another_cluster() {
    let (foreign, mut shop) = (foreign_folder(6, 2), Shop::open(6, 6));
    restart_on(&mut shop, 2, foreign);
    // For a while it hears only the server that has the wrong folder.
    shop.loses =
        Box::new(|it| matches!(it, Packet::Peer { from, to, .. } if from.0 != 2 && to.0 == 4));
    restart_on(&mut shop, 4, Folder::default());
    shop.run(seconds(10));
    assert_eq!(shop.node(4).affiliation(), Affiliation::Empty);

    shop.loses = Box::new(|_| false);
    shop.run(seconds(5));
    assert_eq!(cluster_id(&mut shop, 4), cluster_id(&mut shop, 0));
    shop.tell(2, Control::GetMap { known_version: 0 });
    shop.run(seconds(1));
    assert_eq!(shop.notices, [], "nor does a router that is starting");
}

#[test]
fn a_late_message_from_its_former_cluster_does_not_vouch_for_a_foreign_folder() {
    let ([first, second], mut shop) = ([1, 2].map(|it| foreign_folder(6, it)), Shop::open(6, 6));
    assert_eq!(first.affiliation, second.affiliation);
    shop.kill(1);
    shop.servers[1].folder.replace(first);
    restart_on(&mut shop, 2, second);

    // Server 1 sent this before it stopped.
    let message = PeerMessage::CoordinatorLeads;
    shop.deliver(Packet::Peer { from: ServerId(1), to: ServerId(2), message });
    shop.run(seconds(1));
    assert!(shop.node(2).map_for_routers().is_none());
}

/// They look just like a cluster that has restarted, so they serve. A gateway refuses them by their id.
#[test]
fn two_folders_of_an_earlier_cluster_never_pass_for_the_present_one() {
    let (folders, mut shop) = ([1, 2].map(|it| foreign_folder(3, it)), Shop::open(3, 3));
    let (earlier, present) = (folders[0].affiliation.cluster_id(), cluster_id(&mut shop, 0));
    assert_ne!(earlier, Some(present));
    shop.wipe(0);
    [1, 2].into_iter().zip(folders).for_each(|(server, it)| restart_on(&mut shop, server, it));
    shop.start(0);
    shop.run(seconds(10));
    assert!(shop.node(2).map_for_routers().is_some());
    for (_, node) in shop.nodes().filter(|it| it.1.map_for_routers().is_some()) {
        assert_eq!(node.affiliation().cluster_id(), earlier);
    }
}

#[test]
fn an_emptied_host_that_names_the_hosts_in_another_order_rejoins_the_coordinator() {
    let mut shop = Shop::open(3, 3);
    shop.wipe(2);
    shop.servers[2].reverses_hosts = true;
    shop.start(2);
    shop.run(seconds(10));
    assert!(shop.node(2).coordinator().is_some_and(|it| it.replica().joined()));
}

fn drain_the_founders() -> Shop {
    let mut shop = Shop::open(6, 3);
    shop.wait_until("the spares are in the map", |it| it.map().servers.len() == 6);
    shop.order(Order::AddCell).unwrap();
    shop.run(seconds(10));
    shop.order(Order::DrainCell(CellId(0))).unwrap();
    shop.wait_until("the founders host nothing", |it| {
        it.map().cell_of(ServerId(0)).is_none()
            && it.map().coordinator.servers.iter().all(|host| host.0 >= 3)
    });
    shop.run(seconds(10));
    (0..3).for_each(|server| shop.wipe(server));
    shop.run(seconds(10));
    shop
}

#[test]
fn drained_founders_found_no_second_cluster_while_one_member_runs() {
    let mut shop = drain_the_founders();
    (4..6).for_each(|server| shop.kill(server));
    shop.run(seconds(10));
    (0..3).for_each(|server| shop.start(server));
    shop.run(seconds(10));
    shop.wait_until("init has ended", |it| matches!(it.init(LISTEN_TIME), Step::Done(_)));
    assert_eq!(shop.node(0).affiliation(), shop.node(3).affiliation());
}

#[test]
fn retired_founders_found_no_second_cluster_beside_the_running_one() {
    let mut shop = drain_the_founders();
    (0..3).for_each(|server| _ = shop.order(Order::Retire(ServerId(server))).unwrap());
    (0..3).for_each(|server| shop.start(server));
    shop.wait_until("init has ended", |it| matches!(it.init(LISTEN_TIME), Step::Done(_)));
    assert_eq!(shop.node(0).affiliation(), shop.node(3).affiliation());
}
