//! Two servers that were only out of reach during an override serve nothing of their old history.

use std::time::Duration;

use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Options, Want};
use huddle_wire::peer::PeerMessage;
use huddle_wire::{CellId, ServerId};

use crate::harness::Packet;
use crate::overrides::{kill_one_of_cell_1, override_with_old_disk};
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};
use crate::write_offs::{assert_serve_nothing, cut_off};

/// Overrides cell 1 beside servers 4 and 5, which are only cut off. A new machine stands in for 4.
fn override_beside_two_that_run() -> Shop {
    override_beside_two_that_are_ahead(0)
}

/// The same, once they have saved so many writes without server 3.
fn override_beside_two_that_are_ahead(writes: usize) -> Shop {
    let mut shop = Shop::open(10, 9);
    shop.wipe(9);
    kill_one_of_cell_1(&mut shop);
    (0..writes).for_each(|_| shop.write(ITEMS));
    cut_off(&mut shop, 4..6);
    shop.run(seconds(11));
    shop.servers[3].trusts_own_disk = true;
    shop.servers[9].borrowed_id = Some(ServerId(4));
    [3, 9].into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(20));
    // Either may win the election, but this router reaches only the first machine with an id.
    let now = shop.now;
    shop.node(9).cell_mut().unwrap().replica_mut().resign(now);
    shop.wait_until("server 3 leads", |it| it.node(3).cell().unwrap().replica().leads());
    shop.node(9).cell_mut().unwrap().replica_mut().withdraw_resignation();
    shop.write(ITEMS);
    shop
}

/// Lets them reach all but the overridden server and its new peer.
fn cut_off_the_old_pair(shop: &mut Shop) {
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer { from, to, .. } => [(from, to), (to, from)]
            .iter()
            .any(|(a, b)| (4..6).contains(&a.0) && [3, 9].contains(&b.0)),
        _ => false,
    });
}

fn assert_old_pair_stays_silent(shop: &mut Shop) {
    cut_off_the_old_pair(shop);
    let end = shop.now + seconds(30);
    while shop.now < end {
        shop.step();
        let now = shop.now;
        assert!((4..6).all(|server| !shop.node(server).is_ready(now)), "the old pair serves");
    }
}

#[test]
fn two_servers_that_were_cut_off_during_the_override_serve_only_beside_the_third() {
    let mut shop = override_beside_two_that_run();
    assert_old_pair_stays_silent(&mut shop);
    shop.kill(4);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(10));
    shop.read(ITEMS);
}

#[test]
fn a_server_of_a_sound_cell_that_missed_an_override_goes_on_when_a_peer_dies() {
    for delay in [1, 5, 12] {
        let mut shop = Shop::open(9, 9);
        shop.kill(8);
        kill_one_of_cell_1(&mut shop);
        override_with_old_disk(&mut shop);
        shop.run(seconds(20));
        shop.start(8);
        shop.run(seconds(delay));
        shop.kill(7);
        shop.run(seconds(30));
        shop.read(ITEMS);
    }
}

#[test]
fn two_servers_that_were_cut_off_during_the_override_stay_silent_after_a_restart() {
    let mut shop = override_beside_two_that_run();
    cut_off_the_old_pair(&mut shop);
    shop.run(seconds(3));
    (4..6).for_each(|server| shop.kill(server));
    (4..6).for_each(|server| shop.start(server));
    assert_old_pair_stays_silent(&mut shop);
}

#[test]
fn two_servers_that_are_left_behind_have_stopped_before_the_new_history_serves() {
    // They hear from nobody, from the last cell, or from all but the new history.
    for (servers, reached) in [(9, 0..0), (9, 6..9), (9, 0..3), (6, 0..3)] {
        let mut shop = Shop::open(10, servers);
        shop.wipe(9);
        kill_one_of_cell_1(&mut shop);
        // The coordinator takes no second machine for server 4 while it hears the first.
        cut_off(&mut shop, 4..6);
        shop.run(seconds(4));
        shop.servers[3].trusts_own_disk = true;
        shop.servers[9].borrowed_id = Some(ServerId(4));
        [3, 9].into_iter().for_each(|server| shop.start(server));
        shop.wait_until("it has a map", |it| it.node(9).map().is_some());
        let reaches = move |a: ServerId, b: ServerId| {
            !(4..6).contains(&a.0) || (4..6).contains(&b.0) || reached.contains(&b.0)
        };
        shop.loses = Box::new(move |packet| match *packet {
            Packet::Peer { from, to, .. } => !reaches(from, to) || !reaches(to, from),
            _ => false,
        });
        shop.wait_until("the new history serves", |it| {
            it.nodes().any(|(id, node)| id == 3 && node.is_ready(it.now))
        });
        assert_serve_nothing(&mut shop, 4..6);
        let now = shop.now;
        let says_why = shop.node(5).waits(now).iter().any(|it| it.contains("left its disk behind"));
        assert_eq!(says_why, shop.node(5).map().unwrap().losses.serial() > 0);
    }
}

#[test]
fn a_router_that_knows_of_an_override_takes_no_answer_from_the_old_pair() {
    let mut shop = override_in_a_cluster_of_two_cells();
    let item = shop.native_of(CellId(1));
    shop.restart_router(Options::default());
    shop.deaf_to_router = vec![ServerId(3)];
    assert_eq!(shop.query(item..item + 1, Want::Values).found, [Found::Unreachable]);
    let written = shop.try_change(vec![Change::delete(key(item))]);
    assert!(!matches!(written[0], Written::Applied { .. }));
}

// Expected to fail: bug 97. They can't tell this from the death of all others, in which they go on.
#[test]
#[should_panic(expected = "written-off server 4 serves")]
fn two_servers_that_hear_from_nobody_stop_in_a_cluster_of_two_cells_too() {
    assert_serve_nothing(&mut override_in_a_cluster_of_two_cells(), 4..6);
}

fn override_in_a_cluster_of_two_cells() -> Shop {
    let mut shop = Shop::open(7, 6);
    shop.wipe(6);
    kill_one_of_cell_1(&mut shop);
    cut_off(&mut shop, 4..6);
    shop.servers[3].trusts_own_disk = true;
    shop.servers[6].borrowed_id = Some(ServerId(4));
    [3, 6].into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(25));
    shop
}

#[test]
fn the_override_brings_back_a_disk_that_an_earlier_one_left_behind() {
    let mut shop = override_beside_two_that_run();
    [3, 9].into_iter().for_each(|server| shop.wipe(server));
    shop.loses = Box::new(|_| false);
    shop.run(seconds(15));
    assert_serve_nothing(&mut shop, 4..6);

    let count = shop.map().losses.override_count(CellId(1));
    shop.kill(5);
    shop.servers[5].trusts_own_disk = true;
    shop.start(5);
    shop.wait_until_ready();
    assert!(shop.map().losses.override_count(CellId(1)) > count);
    shop.write(ITEMS);
    shop.read(ITEMS);
}

/// The option acts again only after a start without it.
fn override_again(shop: &mut Shop, server: u32) {
    for trusts_own_disk in [false, true] {
        shop.kill(server);
        shop.servers[server as usize].trusts_own_disk = trusts_own_disk;
        shop.start(server);
    }
}

#[test]
fn a_second_override_that_never_heard_of_the_first_serves_only_once_that_is_left_behind() {
    let mut shop = Shop::open(10, 9);
    shop.wipe(9);
    kill_one_of_cell_1(&mut shop);
    (4..6).for_each(|server| shop.kill(server));
    shop.servers[3].trusts_own_disk = true;
    shop.servers[9].borrowed_id = Some(ServerId(4));
    shop.run(seconds(4));
    [3, 9].into_iter().for_each(|server| shop.start(server));
    shop.wait_until_ready();
    [3, 9].into_iter().for_each(|server| shop.kill(server));
    let count = shop.map().losses.override_count(CellId(1));

    // The first may have raised the count by more than one.
    cut_off(&mut shop, 4..6);
    for _ in 0..count {
        shop.kill(4);
        override_again(&mut shop, 5);
        shop.start(4);
        shop.run(seconds(15));
    }
    assert_eq!(shop.node(5).cell().unwrap().replica().override_count(), count);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(30));
    let now = shop.now;
    assert!(!shop.node(5).is_ready(now), "two histories have one number");
    assert!(shop.nodes().flat_map(|it| it.1.waits(now)).any(|it| it.contains("same number")));

    override_again(&mut shop, 5);
    shop.wait_until_ready();
    assert!(shop.map().losses.override_count(CellId(1)) > count);
}

fn serves(shop: &Shop) -> bool {
    shop.nodes().any(|(id, it)| id == 3 && it.is_ready(shop.now))
}

/// Servers 4 and 5 wake after an override, and lose what `is_lost` picks. A new machine has id 4.
fn wake_the_old_pair(is_lost: fn(&Packet) -> bool) -> Shop {
    let mut shop = Shop::open(10, 9);
    shop.wipe(9);
    shop.run(seconds(2));
    let paused = [4, 5].map(|it| shop.servers[it].node.take());
    shop.run(seconds(5));
    shop.kill(3);
    shop.servers[3].trusts_own_disk = true;
    shop.servers[9].borrowed_id = Some(ServerId(4));
    [3, 9].into_iter().for_each(|server| shop.start(server));
    shop.run(seconds(25));
    assert!(serves(&shop), "set-up");

    [shop.servers[4].node, shop.servers[5].node] = paused;
    cut_off(&mut shop, 4..6);
    shop.run(Duration::from_millis(1500));
    // Server 5 first reaches a server of another cell.
    shop.loses = Box::new(move |packet| match packet {
        _ if is_lost(packet) => true,
        Packet::Peer { from, to, .. } => {
            (4..6).contains(&from.0) != (4..6).contains(&to.0)
                && !matches!((from.0, to.0), (5, 8) | (8, 5))
        }
        _ => false,
    });
    shop.run(Duration::from_millis(326));
    shop.loses = Box::new(is_lost);
    shop.run(seconds(15));
    shop
}

#[test]
fn an_overridden_cell_goes_on_when_the_old_pair_wakes_beside_a_new_machine_with_one_of_its_ids() {
    assert!(serves(&wake_the_old_pair(|_| false)), "the overridden cell has stopped");
}

#[test]
fn so_it_does_if_no_map_reaches_the_old_machine_with_that_id() {
    let shop = wake_the_old_pair(|it| {
        matches!(it, Packet::Peer { to: ServerId(4), message: PeerMessage::Map(_), .. })
    });
    assert!(serves(&shop), "the overridden cell has stopped");
}

#[test]
fn so_it_does_if_the_new_machine_then_restarts() {
    let mut shop = wake_the_old_pair(|_| false);
    shop.kill(9);
    shop.start(9);
    shop.run(seconds(30));
    assert!(serves(&shop), "the overridden cell has stopped");
}

// Expected to fail: bug 97. It needs an answer from server 5, which hears the old machine, and
// whose later entries keep it from serving beside server 3.
#[test]
#[should_panic(expected = "the overridden cell has stopped")]
fn so_it_does_if_the_old_pair_has_later_entries_too() {
    let mut shop = override_beside_two_that_are_ahead(40);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(20));
    assert!(serves(&shop), "set-up");
    shop.kill(9);
    shop.start(9);
    shop.run(seconds(30));
    assert!(serves(&shop), "the overridden cell has stopped");
}

#[test]
fn a_server_that_was_left_behind_with_few_entries_catches_up() {
    let mut shop = override_beside_two_that_run();
    shop.kill(4);
    shop.loses = Box::new(|_| false);
    shop.wait_until_ready();
    shop.kill(9);
    shop.read(ITEMS);
}

#[test]
fn a_server_that_was_left_behind_with_later_entries_says_so() {
    let mut shop = override_beside_two_that_are_ahead(40);
    shop.kill(4);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(20));
    let now = shop.now;
    let waits = shop.node(5).waits(now).concat();
    assert!(waits.contains("move its folder aside") && !waits.contains("recovery"), "{waits}");

    shop.wipe(5);
    shop.start(5);
    shop.wait_until("it has caught up", |it| {
        it.nodes().any(|(id, node)| id == 5 && node.is_ready(it.now))
    });
}

#[test]
fn the_trusted_disk_is_not_told_so_if_it_restarts_alone() {
    let mut shop = Shop::open(10, 9);
    shop.wipe(9);
    kill_one_of_cell_1(&mut shop);
    (3..6).for_each(|server| shop.kill(server));
    shop.servers[3].trusts_own_disk = true;
    shop.servers[9].borrowed_id = Some(ServerId(4));
    [3, 9].into_iter().for_each(|server| shop.start(server));
    shop.wait_until("the map has the override", |it| {
        it.node(3).map().is_some_and(|map| map.losses.override_count(CellId(1)) > 0)
    });
    [3, 9].into_iter().for_each(|server| shop.kill(server));
    shop.servers[3].trusts_own_disk = false;
    shop.start(3);
    shop.run(seconds(20));
    let now = shop.now;
    let waits = shop.node(3).waits(now).concat();
    assert!(!waits.contains("move its folder aside"), "{waits}");
}

/// Server 3 waits with the override, and reaches all but its two peers, which save writes. Then one
/// of those dies, and the other is emptied.
fn lose_the_pair_that_served_beside_an_override() -> Shop {
    let mut shop = Shop::open(9, 9);
    kill_one_of_cell_1(&mut shop);
    shop.run(seconds(8));
    shop.loses = Box::new(|packet| match packet {
        Packet::Peer { from, to, .. } => {
            [from, to].iter().all(|it| (3..6).contains(&it.0)) && [from.0, to.0].contains(&3)
        }
        _ => false,
    });
    shop.servers[3].trusts_own_disk = true;
    shop.start(3);
    for _ in 0..2 {
        shop.run(seconds(3));
        shop.write(ITEMS);
    }
    shop.run(seconds(3));
    shop.kill(5);
    shop.wipe(4);
    shop.loses = Box::new(|_| false);
    shop.start(4);
    shop.run(seconds(15));
    shop
}

#[test]
fn such_an_override_acts_once_it_is_given_again() {
    let mut shop = lose_the_pair_that_served_beside_an_override();
    override_again(&mut shop, 3);
    shop.run(seconds(15));
    assert!(shop.leader_of(CellId(1)).is_some(), "the override doesn't act");
}
