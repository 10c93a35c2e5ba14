//! Bugs 511, 512 and 518: a salvaged disk may end in entries that its cell never committed.

use std::ops::Range;

use huddle_commands::changes::Change;
use huddle_router::Options;
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::recovery::RecoveryStep;
use huddle_wire::{CellId, KeyHash, RequestId, Settings};

use crate::harness::Packet;
use crate::recovery::order;
use crate::seconds;
use crate::shop::{ITEMS, Shop, hashed, key};
use crate::tool::{Judge, recover, wait_until_mended};

#[test]
fn an_item_that_only_a_deposed_leader_made_again_replaces_none_in_a_whole_cell() {
    let mut shop = Shop::open(6, 6);
    let (item, deposed) = (shop.native_of(CellId(1)), shop.leader_of(CellId(1)).unwrap());
    shop.write(item..item + 1);
    shop.loses = Box::new(
        move |it| matches!(it, Packet::Peer { from, to, .. } if from.0 == deposed || to.0 == deposed),
    );
    // Each new item has a higher epoch than the one that was deleted.
    for _ in 0..4 {
        for change in [Change::delete(key(item)), Change::set(key(item), "never confirmed")] {
            shop.begin_write(vec![change]);
            shop.run(seconds(1) / 100);
        }
    }
    shop.restart_router(Options::default());
    shop.run(seconds(1) / 2);
    shop.kill(deposed);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(3));
    assert_eq!(shop.gather(item..item + 1, CellId(0)), 1);
    shop.write(item..item + 1);

    (3..6).filter(|&it| it != deposed).for_each(|server| shop.wipe(server));
    (3..6).for_each(|server| shop.start(server));
    recover(&mut shop, &[1], &[]);
    wait_until_mended(&mut shop);
    assert_eq!(shop.locate(item..item + 1), [CellId(0)], "the salvaged cell has taken it");
    shop.read(item..item + 1);
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "the salvaged cell has taken it")]
fn comparing_their_epochs_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::CompareSalvagedEpochs));
    an_item_that_only_a_deposed_leader_made_again_replaces_none_in_a_whole_cell();
}

/// Only a deposed leader has the item's `Release` to cell 2. It then takes `route`, and `change` befalls it.
fn salvage_a_release_that_was_never_committed(route: &[u16], change: fn(&mut Shop, Range<u32>)) {
    let mut shop = Shop::open(9, 9);
    let (item, deposed) = (shop.native_of(CellId(1)), shop.leader_of(CellId(1)).unwrap());
    let other = (item + 1..).find(|&it| shop.locate(it..it + 1) == [CellId(1)]).unwrap();
    shop.gather(other..other + 1, CellId(0));
    isolate(&mut shop, deposed);
    let keys = vec![key(item)];
    shop.tell(deposed, Control::Move { id: RequestId(1), target: CellId(2), keys });
    shop.run(seconds(1) / 5);
    shop.kill(deposed);
    // Cells 1 and 2 can't reach each other, so the move stays open at its target.
    shop.loses = Box::new(
        |it| matches!(it, Packet::Peer { from, to, .. } if (from.0 / 3) * (to.0 / 3) == 2),
    );
    shop.run(seconds(3));
    shop.notices.clear();
    for &cell in route {
        assert_eq!(shop.gather(item..item + 1, CellId(cell)), 1);
    }
    change(&mut shop, item..item + 1);

    (3..6).filter(|&it| it != deposed).for_each(|server| shop.wipe(server));
    (3..6).for_each(|server| shop.start(server));
    // Cell 2 announces last.
    let is_first = std::cell::Cell::new(true);
    shop.loses = Box::new(move |it| {
        matches!(it, Packet::Peer { from, message, .. } if from.0 >= 6
            && format!("{message:?}").contains("Announce {") && is_first.take())
    });
    recover(&mut shop, &[1], &[]);
    wait_until_mended(&mut shop);
    if shop.expected(item).is_some() {
        let owner = CellId(*route.last().unwrap_or(&1));
        assert_eq!(shop.locate(item..item + 1), [owner], "the adopted copy has won");
    }
    shop.read(item..item + 1);
    shop.write(item..item + 1);
    shop.settle();
}

#[test]
fn an_item_that_only_a_deposed_leader_released_replaces_none_that_has_moved_on() {
    salvage_a_release_that_was_never_committed(&[0, 1, 0], Shop::write);
}

#[test]
fn nor_one_that_has_moved_once() {
    salvage_a_release_that_was_never_committed(&[0], Shop::write);
}

#[test]
fn nor_one_that_has_reached_the_same_target_by_another_way() {
    salvage_a_release_that_was_never_committed(&[0, 2], Shop::write);
}

#[test]
fn nor_does_it_bring_back_one_that_was_deleted_elsewhere() {
    salvage_a_release_that_was_never_committed(&[0, 2], Shop::delete);
}

#[test]
fn and_it_is_kept_if_it_never_moved() {
    salvage_a_release_that_was_never_committed(&[], |_, _| {});
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "the adopted copy has won")]
fn trusting_that_release_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::TrustSalvagedRelease));
    nor_one_that_has_moved_once();
}

fn says(packet: &Packet, words: &str) -> bool {
    matches!(packet, Packet::Peer { message, .. } if format!("{message:?}").contains(words))
}

/// Loses what passes between the servers of cell 1 and `deposed`, which leads it.
fn isolate(shop: &mut Shop, deposed: u32) {
    shop.loses = Box::new(move |it| {
        matches!(it, Packet::Peer { from, to, .. }
            if from.0 / 3 == 1 && to.0 / 3 == 1 && (from.0 == deposed || to.0 == deposed))
    });
}

/// No target hears how its moves have ended.
fn lose_decisions(shop: &mut Shop) {
    shop.loses = Box::new(|it| says(it, "Settle {"));
}

fn order_move(shop: &mut Shop, items: Range<u32>, source: u16, target: u16) {
    let (leader, keys) = (shop.leader_of(CellId(source)).unwrap(), items.map(key).collect());
    shop.tell(leader, Control::Move { id: RequestId(1), target: CellId(target), keys });
    shop.run(seconds(1) / 5);
}

/// The cell of `server` has no other disk left.
fn keep_only(shop: &mut Shop, server: u32) {
    let cell = server / 3 * 3..server / 3 * 3 + 3;
    shop.kill(server);
    cell.clone().filter(|&it| it != server).for_each(|it| shop.wipe(it));
    cell.for_each(|it| shop.start(it));
}

/// Bug 518: the Release deletes the source's value, and the true decision has deleted the target's.
fn cancel_a_move_that_a_deposed_leader_released() -> (Shop, u32) {
    let mut shop = Shop::open(9, 9);
    let (item, deposed) = (shop.native_of(CellId(1)), shop.leader_of(CellId(1)).unwrap());
    let other = (item + 1..).find(|&it| shop.locate(it..it + 1) == [CellId(1)]).unwrap();
    shop.gather(other..other + 1, CellId(0));
    shop.run(seconds(10));
    isolate(&mut shop, deposed);
    order_move(&mut shop, item..item + 1, 1, 2);
    assert!(shop.status_of(CellId(2)).staged_bytes > 0, "set-up: the move has begun");
    shop.kill(deposed);
    shop.run(seconds(5));
    assert_eq!(shop.status_of(CellId(2)).staged_bytes, 0, "set-up: it is cancelled");
    shop.read(ITEMS);

    keep_only(&mut shop, deposed);
    shop.loses = Box::new(|_| false);
    (shop, item)
}

fn assert_kept(shop: &mut Shop, item: u32) {
    wait_until_mended(shop);
    let found = shop.query(item..item + 1, huddle_router::Want::Values).found;
    assert!(matches!(found[..], [huddle_router::Found::Value(_)]), "the item is lost");
    shop.read(ITEMS);
    shop.write(ITEMS);
    shop.settle();
}

#[test]
fn that_item_is_kept() {
    let (mut shop, item) = cancel_a_move_that_a_deposed_leader_released();
    recover(&mut shop, &[1], &[]);
    assert_kept(&mut shop, item);
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "the item is lost")]
fn dropping_its_value_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::DropSalvagedRelease));
    that_item_is_kept();
}

#[test]
fn it_is_kept_if_its_target_is_salvaged_too() {
    let (mut shop, item) = cancel_a_move_that_a_deposed_leader_released();
    keep_only(&mut shop, 6);
    recover(&mut shop, &[1, 2], &[]);
    assert_kept(&mut shop, item);
}

#[test]
fn it_is_kept_if_its_target_is_lost() {
    let (mut shop, item) = cancel_a_move_that_a_deposed_leader_released();
    let map = shop.map();
    (6..9).for_each(|server| shop.kill(server));
    recover(&mut shop, &[1], &[2]);
    shop.forget(ITEMS.filter(|&it| map.home(KeyHash::of(&key(it))) == CellId(2)));
    assert_kept(&mut shop, item);
}

/// The other two disks have by then copied the first, and one of them is all that is left.
#[test]
fn it_outlasts_a_second_salvage_at_any_step_of_taking_it_back() {
    for lost in ["Recall {", "Recalled {", "Settle {", "Settled {", "Announce {"] {
        for server in 3..7 {
            let (mut shop, item) = cancel_a_move_that_a_deposed_leader_released();
            shop.loses = Box::new(move |it| says(it, lost));
            recover(&mut shop, &[1], &[]);
            shop.run(seconds(15));
            keep_only(&mut shop, server);
            recover(&mut shop, &[server as u16 / 3], &[]);
            shop.loses = Box::new(|_| false);
            assert_kept(&mut shop, item);
        }
    }
}

/// The source's disk can't tell this Release from one that was cancelled, and the home is in no position to object.
#[test]
fn an_item_that_was_adopted_and_then_deleted_is_not_taken_back() {
    let mut shop = Shop::open(9, 9);
    let item = shop.native_of(CellId(0));
    shop.gather(item..item + 1, CellId(1));
    shop.run(seconds(10));
    shop.loses = Box::new(|it| says(it, "Settled {"));
    order_move(&mut shop, item..item + 1, 1, 2);
    shop.kill(3);
    shop.loses = Box::new(|_| false);
    shop.run(seconds(3));
    shop.delete(item..item + 1);
    shop.run(seconds(20));

    shop.start(3);
    [0, 3].into_iter().for_each(|server| keep_only(&mut shop, server));
    shop.loses = Box::new(|_| false);
    recover(&mut shop, &[0, 1], &[]);
    wait_until_mended(&mut shop);
    let found = shop.query(item..item + 1, huddle_router::Want::Values).found;
    assert!(matches!(found[..], [huddle_router::Found::Absent(_)]), "the item has come back");
    shop.settle();
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "the item has come back")]
fn forgetting_that_adoption_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::ForgetAdoptions));
    an_item_that_was_adopted_and_then_deleted_is_not_taken_back();
}

/// One disk had applied the Release, and the other applies it as a part of the tail.
#[test]
fn replicas_that_doubt_different_releases_have_equal_hashes() {
    let mut shop = Shop::open(9, 9);
    shop.kill(4);
    shop.run(seconds(3));
    shop.gather(ITEMS, CellId(2));
    shop.run(seconds(30));
    shop.kill(3);
    shop.wipe(5);
    [3, 4].into_iter().for_each(|server| shop.start(server));
    recover(&mut shop, &[1], &[]);
    shop.start(5);
    wait_until_mended(&mut shop);
    shop.trade_for(seconds(5));
    shop.settle();
    assert_eq!(shop.overview().unwrap().mismatch, None);
}

/// Bug 519: the old disk of cell 0 still has the item staged from before it came back.
#[test]
fn of_two_open_moves_of_one_item_the_later_is_taken_back() {
    let mut shop = Shop::open(9, 9);
    let item = shop.native_of(CellId(1));
    lose_decisions(&mut shop);
    order_move(&mut shop, item..item + 1, 1, 0);
    shop.kill(0);
    shop.run(seconds(3));
    shop.write(item..item + 1);
    order_move(&mut shop, item..item + 1, 0, 1);
    shop.write(item..item + 1);
    shop.run(seconds(3));
    order_move(&mut shop, item..item + 1, 1, 2);
    shop.run(seconds(3));
    assert!(shop.status_of(CellId(2)).staged_bytes > 0, "set-up: the item has come and gone");

    [0, 3].into_iter().for_each(|server| keep_only(&mut shop, server));
    // Cell 2 answers last.
    shop.loses = Box::new(|it| {
        matches!(it, Packet::Peer { from, .. } if from.0 >= 6) && says(it, "Recalled {")
    });
    recover(&mut shop, &[0, 1], &[]);
    shop.run(seconds(8));
    shop.loses = Box::new(|_| false);
    wait_until_mended(&mut shop);
    shop.read(ITEMS);
}

/// Cell 1 has released all its items to cell 2, which has adopted none, and is then salvaged. It doubts that
/// Release unless there was time for a checkpoint.
fn salvage_open_move(settings: Settings, meanwhile: fn(&mut Shop)) -> Shop {
    let mut shop = Shop::open_with(9, 9, settings);
    lose_decisions(&mut shop);
    order_move(&mut shop, ITEMS, 1, 2);
    meanwhile(&mut shop);
    assert!(shop.status_of(CellId(2)).staged_bytes > 0, "set-up: the move is open");
    keep_only(&mut shop, 3);
    shop.loses = Box::new(|_| false);
    shop
}

#[test]
fn a_full_cell_takes_its_move_back_once_the_capacity_is_raised() {
    let mut shop = salvage_open_move(Settings { capacity_bytes: 30_000, ..hashed() }, |shop| {
        let (map, keys) = (shop.map(), (1000..).map(key));
        for (key, bits) in
            keys.filter(|it| map.home(KeyHash::of(it)) == CellId(1)).zip((0..15).rev())
        {
            shop.try_change(vec![Change::set(key, vec![0; 1 << bits])]);
        }
    });
    recover(&mut shop, &[1], &[]);
    shop.run(seconds(20));
    assert_eq!(shop.map().losses.step, Some(RecoveryStep::Settle));
    order(&mut shop, Order::SetCapacity(60_000)).unwrap();
    wait_until_mended(&mut shop);
    shop.read(ITEMS);
    shop.settle();
}

#[test]
fn a_second_recovery_comes_at_any_step_of_taking_a_move_back() {
    let waits: [fn(&mut Shop); 2] = [|_| {}, |shop| shop.run(seconds(30))];
    for lost in ["Recall {", "Recalled {", "Settle {", "Settled {", "Announce {"] {
        for (salvaged, wait) in [1, 2].into_iter().flat_map(|cell| waits.map(|it| (cell, it))) {
            let mut shop = salvage_open_move(hashed(), wait);
            shop.loses = Box::new(move |it| says(it, lost));
            recover(&mut shop, &[1], &[]);
            shop.run(seconds(8));
            keep_only(&mut shop, 3 * u32::from(salvaged));
            recover(&mut shop, &[salvaged], &[]);
            shop.loses = Box::new(|_| false);
            wait_until_mended(&mut shop);
            shop.read(ITEMS);
            shop.settle();
        }
    }
}

#[test]
fn the_mend_ends_if_the_target_is_lost() {
    let mut shop = salvage_open_move(hashed(), |shop| shop.run(seconds(30)));
    let map = shop.map();
    (6..9).for_each(|server| shop.kill(server));
    recover(&mut shop, &[1], &[2]);
    wait_until_mended(&mut shop);
    shop.forget(ITEMS.filter(|&it| map.home(KeyHash::of(&key(it))) != CellId(0)));
    shop.read(ITEMS);
    shop.write(ITEMS);
    shop.settle();
}

#[test]
fn a_handover_that_only_a_deposed_leader_released_makes_no_second_home() {
    let mut shop = Shop::open(9, 9);
    let deposed = shop.leader_of(CellId(1)).unwrap();
    let is_request = |it: &Packet| says(it, "contents: Slots");
    order(&mut shop, Order::DrainCell(CellId(1))).unwrap();
    shop.wait_until("a handover is staged", |it| it.network.iter().any(is_request));
    isolate(&mut shop, deposed);
    shop.run(seconds(1) / 5);
    shop.kill(deposed);
    shop.loses = Box::new(|it| {
        // Its next leader can't cancel that, or end the drain.
        says(it, "decision: Items([])") || says(it, "payload: Items")
    });
    shop.run(seconds(10));
    shop.write(ITEMS);
    let judge = Judge::new(&mut shop);

    keep_only(&mut shop, deposed);
    shop.loses = Box::new(|_| false);
    let plan = recover(&mut shop, &[1], &[]);
    shop.wait_until("it is recalled", |it| it.network.iter().any(|it| says(it, "Recalled {")));
    judge.check(&mut shop, &plan);
    shop.trade_until("the drain has ended", |it| it.is_removed(CellId(1)));
}
