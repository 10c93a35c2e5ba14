//! `--trust-own-disk` stays in a command, and the folder is restored from before it was given.

use huddle_wire::ServerId;
use huddle_wire::coordination::Order;

use crate::harness::Packet;
use crate::revivals::back_up;
use crate::seconds;
use crate::shop::{ITEMS, Shop};

fn restart(shop: &mut Shop, server: u32, trusts_own_disk: bool) {
    shop.kill(server);
    shop.servers[server as usize].trusts_own_disk = trusts_own_disk;
    shop.start(server);
}

fn says_it_is_ignored(shop: &mut Shop, server: u32) -> bool {
    let now = shop.now;
    shop.node(server).waits(now).iter().any(|it| it.contains("is ignored"))
}

#[test]
fn it_does_not_act_if_its_first_use_found_no_need_to() {
    // Beside one empty peer or two, and with the coordinator up or down.
    for (started, hosts_down) in [(3..5, 0..0), (3..6, 0..0), (3..5, 0..3)] {
        let mut shop = Shop::open(9, 9);
        let backup = back_up(&shop, 3);
        restart(&mut shop, 3, true);
        shop.wait_until_ready();
        shop.write(ITEMS);

        (3..6).chain(hosts_down.clone()).for_each(|server| shop.kill(server));
        shop.servers[3].folder.replace(backup);
        started.clone().skip(1).for_each(|server| shop.wipe(server));
        started.clone().for_each(|server| shop.start(server));
        shop.run(seconds(40));
        let has_acted = |it| shop.node(it).cell().is_some_and(|it| it.replica().joined());
        assert!(!started.clone().any(has_acted), "the override acted again");
        assert!(says_it_is_ignored(&mut shop, 3));

        // The operator's way to use it even so.
        hosts_down.for_each(|server| shop.start(server));
        restart(&mut shop, 3, false);
        restart(&mut shop, 3, true);
        shop.wait_until_ready();
    }
}

#[test]
fn nor_on_the_coordinators_disk() {
    let mut shop = Shop::open(7, 6);
    shop.run(seconds(2));
    let backup = back_up(&shop, 0);
    let lose_the_other_disks = |shop: &mut Shop| {
        for server in 1..3 {
            shop.kill(server);
            shop.servers[server as usize]
                .folder
                .borrow_mut()
                .disks
                .remove(&huddle_wire::Group::Coordinator);
        }
        (1..3).for_each(|server| shop.start(server));
    };
    restart(&mut shop, 0, true);
    lose_the_other_disks(&mut shop);
    shop.wait_until_ready();
    assert_eq!(shop.node(0).coordinator().unwrap().replica().override_count(), 1);

    shop.kill(0);
    shop.servers[0].folder.replace(backup);
    lose_the_other_disks(&mut shop);
    shop.start(0);
    shop.run(seconds(40));
    assert_eq!(shop.coordinator_leader(), None, "the override acted again");
    assert!(says_it_is_ignored(&mut shop, 0));
}

#[test]
fn a_server_that_was_emptied_since_it_last_had_it_can_use_it_at_once() {
    let mut shop = Shop::open(6, 6);
    restart(&mut shop, 3, true);
    shop.wait_until_ready();
    shop.wipe(3);
    restart(&mut shop, 3, false);
    shop.wait_until_ready();
    shop.run(seconds(2));

    (4..6).for_each(|server| shop.wipe(server));
    restart(&mut shop, 3, true);
    (4..6).for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.read(ITEMS);
}

#[test]
fn nor_on_a_former_holders_disk_whose_server_gains_a_seat_after_its_start() {
    let mut shop = Shop::open(8, 6);
    shop.kill(5);
    shop.wait_until("a spare has the seat", |it| it.map().cell_of(ServerId(5)).is_none());
    shop.wait_until_ready();
    shop.order(Order::Replace(ServerId(4))).unwrap();
    shop.wait_until_ready();
    shop.write(ITEMS);

    // It returns once it has the map, with the option, as the only spare for a dead holder.
    [3, 4].into_iter().for_each(|server| shop.kill(server));
    shop.run(seconds(4));
    restart(&mut shop, 5, false);
    shop.wait_until("it has the map", |it| {
        let version = it.map().version;
        it.node(5).map().is_some_and(|map| map.version == version)
    });
    restart(&mut shop, 5, true);
    shop.loses = Box::new(|it| {
        use huddle_wire::peer::PeerMessage::Cell;
        matches!(it, Packet::Peer { to: ServerId(5), message: Cell { .. }, .. })
    });
    shop.wait_until("it has a seat", |it| it.node(5).cell().is_some());

    // One holder loses its disk, and the other, which has all writes, is merely down.
    shop.wipe(6);
    shop.kill(7);
    shop.loses = Box::new(|_| false);
    shop.start(6);
    shop.run(seconds(40));
    let has_acted = |it| shop.node(it).cell().is_some_and(|it| it.replica().joined());
    assert!(![5, 6].into_iter().any(has_acted), "the override acted on a seat gained later");
}
