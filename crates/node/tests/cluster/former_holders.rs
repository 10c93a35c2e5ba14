//! A server loses its seat and doesn't hear so, and then another of its cell forgets the change.

use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Options, Want};
use huddle_store::memory_disk::Image;
use huddle_wire::coordination::Order;
use huddle_wire::peer::PeerMessage;
use huddle_wire::replica::ReplicaMessage;
use huddle_wire::{CellId, CellStage, Group, Map, RequestId, Seats, ServerId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};

const CELL: CellId = CellId(1);
/// The cell's servers. `FORMER`'s seat goes to `SPARE`, and `FORGETFUL` comes back with a bad disk.
const FORGETFUL: u32 = 3;
const FORMER: u32 = 4;
const THIRD: u32 = 5;
const SPARE: u32 = 6;

/// Loses all that the first three servers, which coordinate, send to the `uninformed`, and all
/// between the two servers of each pair in `cuts`.
fn set_faults(shop: &mut Shop, uninformed: &'static [u32], cuts: &'static [[u32; 2]]) {
    shop.loses = Box::new(move |packet| {
        let Packet::Peer { from, to, message } = packet else { return false };
        let is_news = from.0 < 3 || matches!(message, PeerMessage::Map(_));
        (is_news && uninformed.contains(&to.0))
            || cuts.iter().any(|cut| cut.contains(&from.0) && cut.contains(&to.0))
    });
}

fn replace(shop: &mut Shop, server: u32) {
    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), Order::ReplaceAtOnce(ServerId(server)));
    shop.wait_until("the seat moves", |it| it.map().cell_of(ServerId(server)).is_none());
    shop.run(seconds(1));
    shop.notices.clear();
}

fn back_up(shop: &Shop) -> (Image, Map) {
    let folder = shop.servers[FORGETFUL as usize].folder.borrow();
    (folder.disks[&Group::Cell(CELL)].image(), Map::clone(folder.map.as_ref().unwrap()))
}

fn restore(shop: &mut Shop, (image, map): (Image, Map)) {
    shop.kill(FORGETFUL);
    let mut folder = shop.servers[FORGETFUL as usize].folder.borrow_mut();
    folder.disks[&Group::Cell(CELL)].restore(image);
    folder.map = Some(map.into());
    drop(folder);
    shop.start(FORGETFUL);
}

/// The seat moves while the coordinator reaches none of the cell's servers. Then the third dies, and
/// the other two exclude it.
fn with_exclusion_after_unheard_change() -> Shop {
    let mut shop = Shop::open(7, 6);
    shop.run(seconds(2));
    set_faults(&mut shop, &[FORGETFUL, FORMER, THIRD, SPARE], &[]);
    replace(&mut shop, FORMER);
    shop.kill(THIRD);
    shop.run(seconds(10));
    assert_eq!(shop.node(FORMER).cell().unwrap().replica().exclusions().count(), 1);
    shop
}

/// Whether a write to the cell is confirmed.
fn try_write(shop: &mut Shop) -> bool {
    shop.restart_router(Options::default());
    let change = Change::set(key(shop.native_of(CELL)), "late");
    (0..3).any(|_| matches!(shop.try_change(vec![change.clone()])[0], Written::Applied { .. }))
}

#[track_caller]
fn assert_not_stale(shop: &mut Shop, is_written: bool) {
    shop.restart_router(Options::default());
    let item = shop.native_of(CELL);
    let found = shop.query(item..item + 1, Want::Values).found.remove(0);
    assert!(!is_written || found != Found::Value("write 1".into()), "a confirmed write is lost");
}

#[track_caller]
fn assert_heals(shop: &mut Shop, is_written: bool) {
    set_faults(shop, &[], &[]);
    shop.wait_until_ready();
    shop.run(seconds(2));
    assert_not_stale(shop, is_written);
    shop.write(ITEMS);
    shop.read(ITEMS);
}

#[test]
fn an_old_disk_meets_only_a_former_holder_whose_disk_says_that_the_third_is_excluded() {
    for third_returns in [false, true] {
        let mut shop = with_exclusion_after_unheard_change();
        let backup = back_up(&shop);
        set_faults(&mut shop, &[FORMER], &[[FORMER, FORGETFUL], [FORMER, THIRD], [FORMER, SPARE]]);
        if third_returns {
            shop.start(THIRD);
        }
        shop.run(seconds(5));
        let is_written = try_write(&mut shop);

        shop.kill(SPARE);
        set_faults(&mut shop, &[FORMER, FORGETFUL], &[[FORMER, THIRD], [FORGETFUL, THIRD]]);
        restore(&mut shop, backup);
        shop.run(seconds(3));
        assert_not_stale(&mut shop, is_written);
        shop.start(SPARE);
        assert_heals(&mut shop, is_written);
    }
}

#[test]
fn a_successor_beside_an_excluded_server_waits_for_it_if_the_others_restart_first() {
    let mut shop = with_exclusion_after_unheard_change();
    shop.kill(FORMER);
    set_faults(&mut shop, &[], &[]);
    shop.run(seconds(2));
    shop.kill(FORGETFUL);
    shop.start(FORGETFUL);
    shop.run(seconds(5));
    assert!(!try_write(&mut shop), "the former holder hasn't heard");

    // It gets the map, and restarts before it has told anybody.
    set_faults(&mut shop, &[], &[[FORMER, FORGETFUL], [FORMER, SPARE]]);
    shop.start(FORMER);
    shop.run(seconds(2));
    shop.kill(FORMER);
    shop.start(FORMER);
    set_faults(&mut shop, &[], &[]);
    shop.run(seconds(20));
    assert!(!try_write(&mut shop), "no holder has joined since it started");
    shop.start(THIRD);
    assert_heals(&mut shop, false);
}

#[test]
fn a_server_that_has_answered_the_successor_forgets_the_change_before_the_third_hears_of_it() {
    let mut shop = Shop::open(7, 6);
    shop.run(seconds(2));
    let backup = back_up(&shop);
    let only_forgetful_hears =
        &[[FORGETFUL, FORMER], [FORGETFUL, THIRD], [SPARE, FORMER], [SPARE, THIRD]];
    set_faults(&mut shop, &[FORGETFUL, FORMER, THIRD, SPARE], &[]);
    replace(&mut shop, FORMER);
    set_faults(&mut shop, &[FORMER, THIRD], only_forgetful_hears);
    shop.run(seconds(2));

    let spare_is_alone = &[[SPARE, FORGETFUL], [SPARE, FORMER], [SPARE, THIRD]];
    set_faults(&mut shop, &[FORGETFUL, FORMER, THIRD], spare_is_alone);
    restore(&mut shop, backup);
    shop.run(seconds(2));

    let two_pairs = &[[SPARE, FORGETFUL], [SPARE, FORMER], [THIRD, FORGETFUL], [THIRD, FORMER]];
    set_faults(&mut shop, &[FORGETFUL, FORMER], two_pairs);
    shop.run(seconds(5));
    let is_written = try_write(&mut shop);
    [THIRD, SPARE].into_iter().for_each(|server| shop.kill(server));
    assert_not_stale(&mut shop, is_written);
    [THIRD, SPARE].into_iter().for_each(|server| shop.start(server));
    assert_heals(&mut shop, is_written);
}

#[test]
fn a_new_cell_needs_no_word_from_its_former_holders() {
    let mut shop = Shop::open(8, 3);
    shop.run(seconds(2));
    shop.loses = Box::new(crate::new_cells::tells_of_seed);
    shop.order(Order::AddCell).unwrap();
    shop.run(seconds(2));
    [FORMER, THIRD].into_iter().for_each(|server| shop.kill(server));
    shop.run(seconds(4));
    set_faults(&mut shop, &[], &[]);
    [FORMER, THIRD].into_iter().for_each(|server| replace(&mut shop, server));
    shop.wait_until("the cell is active", |it| it.map().cells[1].stage == CellStage::Active);
    shop.wait_until_ready();
    [FORMER, THIRD].into_iter().for_each(|server| shop.start(server));
    shop.write(ITEMS);
    shop.run(seconds(10));
    shop.read(ITEMS);
}

#[test]
fn a_host_of_a_new_generations_coordinator_waits_for_a_former_holder() {
    let mut shop = Shop::open(9, 9);
    shop.run(seconds(2));
    (0..3).for_each(|server| shop.kill(server));
    shop.run(seconds(11));
    crate::tool::recover(&mut shop, &[], &[0]);
    let map = shop.map();
    shop.wait_until_ready();

    // Server 4 learns from its peer, and not from a map, that server 5's seat has moved.
    let seats = Seats::new(map.coordinator.generation + 1, [3, 4, 6].map(ServerId));
    let message = PeerMessage::CoordinatorReplica(ReplicaMessage::Unseated(seats));
    shop.deliver(Packet::Peer { from: ServerId(3), to: ServerId(4), message });
    shop.step();
    assert!(shop.node(4).coordinator().unwrap().replica().awaits_former_holder(ServerId(5)));
}
