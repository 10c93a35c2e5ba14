//! A recovery loses what its plan prints, and nothing else.

use std::ops::Range;

use huddle_base::Time;
use huddle_recover::Verdict;
use huddle_router::Output;
use huddle_wire::commit::Lock;
use huddle_wire::control::Control;
use huddle_wire::{CellId, KeyHash, RequestId};

use crate::harness::Packet;
use crate::moves::{SETTLE, carries};
use crate::salvages::kill_one_of_cell_1;
use crate::seconds;
use crate::shop::{ITEMS, Shop, key};
use crate::tool::{Judge, recover, wait_until_mended};

#[test]
fn a_whole_cells_deletes_hold_when_their_home_is_lost_and_their_former_owner_is_salvaged() {
    let mut shop = Shop::open(12, 12);
    let map = shop.map();
    let natives = ITEMS.filter(|&item| map.home(KeyHash::of(&key(item))) == CellId(3));
    shop.gather(ITEMS, CellId(1));
    kill_one_of_cell_1(&mut shop);
    shop.gather(ITEMS, CellId(0));
    shop.settle();
    (9..12).for_each(|server| shop.kill(server));
    natives.for_each(|item| shop.delete(item..item + 1));
    (4..6).for_each(|server| shop.wipe(server));
    (3..6).for_each(|server| shop.start(server));

    recover(&mut shop, &[1], &[3]);
    wait_until_mended(&mut shop);
    shop.read(ITEMS);
}

/// Cell 2 releases an item to cell 1, which isn't told so.
fn release_unheard() -> (Shop, u32) {
    let mut shop = Shop::open(9, 9);
    let (item, leader) = (shop.native_of(CellId(2)), shop.leader_of(CellId(2)).unwrap());
    shop.loses = Box::new(|packet| carries(packet, SETTLE));
    shop.tell(leader, Control::Move { id: RequestId(1), target: CellId(1), keys: vec![key(item)] });
    shop.wait_until("it is released", |it| it.network.iter().any(|it| carries(it, SETTLE)));
    (shop, item)
}

fn lose_cell_2(shop: &mut Shop) {
    (6..9).for_each(|server| shop.kill(server));
    recover(shop, &[], &[2]);
    wait_until_mended(shop);
}

#[test]
fn an_item_that_its_target_has_served_outlives_its_source() {
    let (mut shop, item) = release_unheard();
    assert_eq!(shop.locate(item..item + 1), [CellId(1)]);
    lose_cell_2(&mut shop);
    shop.read(item..item + 1);
}

#[test]
fn so_does_one_that_a_lock_has_seen() {
    let (mut shop, item) = release_unheard();
    let (now, lock) =
        (shop.now, Lock { keys: vec![key(item)], rank: None, hold: seconds(0), is_bare: false });
    let ticket = shop.router().lock(now, lock, Time::NEVER).unwrap();
    let Output::Locked(_, Ok(locked), _) = shop.finish(ticket) else { panic!("it wasn't locked") };
    assert!(locked.seen[0].stored.is_some());
    lose_cell_2(&mut shop);
    shop.read(item..item + 1);
}

/// Salvages cell 1, whose servers then can't reach each other. The chosen disk is lost, and `late` boot.
pub fn lose_the_chosen_disk(shop: &mut Shop, late: Range<u32>) {
    shop.loses = Box::new(
        |packet| matches!(packet, Packet::Peer { from, to, .. } if from.0 / 3 == 1 && to.0 / 3 == 1),
    );
    let plan = recover(shop, &[1], &[]);
    let Verdict::Salvaged { from, .. } = plan.cells[1].verdict else { unreachable!() };
    shop.run(seconds(2));
    shop.wipe(from.0);
    shop.loses = Box::new(|_| false);
    late.chain([from.0]).for_each(|server| shop.start(server));
    shop.run(seconds(10));
}

#[test]
fn a_salvage_keeps_both_of_two_sound_disks() {
    let mut shop = Shop::open(9, 9);
    shop.run(seconds(3));
    (3..6).for_each(|server| shop.kill(server));
    (3..5).for_each(|server| shop.start(server));
    lose_the_chosen_disk(&mut shop, 0..0);
    wait_until_mended(&mut shop);
    shop.read(ITEMS);
}

#[test]
fn a_cell_whose_salvaged_disk_is_lost_goes_on_from_one_that_was_given_up() {
    let mut shop = Shop::open(9, 9);
    shop.run(seconds(3));
    // A disk saves its time only beside an entry.
    shop.write(ITEMS);
    shop.run(seconds(1));
    (3..6).for_each(|server| shop.kill(server));
    shop.wipe(4);
    (3..5).for_each(|server| shop.start(server));
    lose_the_chosen_disk(&mut shop, 5..6);

    let plan = recover(&mut shop, &[1], &[]);
    assert_eq!(plan.passed_over, []);
    assert!(matches!(plan.cells[1].verdict, Verdict::Salvaged { complete_at: None, .. }), "{plan}");
    wait_until_mended(&mut shop);
    shop.read(ITEMS);
    shop.write(ITEMS);
}

#[test]
fn disks_that_never_reached_the_chosen_one_make_no_whole_cell() {
    let mut shop = Shop::open(9, 9);
    let judge = Judge::new(&mut shop);
    shop.run(seconds(3));
    let copies = [3, 4].map(|server| crate::revivals::back_up(&shop, server));
    shop.write(ITEMS);
    shop.run(seconds(3));
    (3..6).for_each(|server| shop.kill(server));
    for (server, copy) in (3..).zip(copies) {
        shop.servers[server].folder.replace(copy);
    }
    shop.loses = Box::new(
        |packet| matches!(packet, Packet::Peer { from, to, .. } if from.0 / 3 == 1 && to.0 / 3 == 1),
    );
    (3..6).for_each(|server| shop.start(server));
    recover(&mut shop, &[], &[]);
    shop.run(seconds(2));
    shop.wipe(5);
    shop.loses = Box::new(|_| false);
    shop.start(5);
    shop.run(seconds(10));

    let plan = recover(&mut shop, &[1], &[]);
    judge.check(&mut shop, &plan);
}
