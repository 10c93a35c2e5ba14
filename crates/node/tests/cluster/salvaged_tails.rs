//! Bugs 511 and 512: a salvaged disk may end in entries that its cell never committed.

use std::ops::Range;

use huddle_commands::changes::Change;
use huddle_router::Options;
use huddle_wire::control::Control;
use huddle_wire::{CellId, RequestId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, key};
use crate::tool::{recover, wait_until_mended};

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
    shop.loses = Box::new(move |it| {
        matches!(it, Packet::Peer { from, to, .. }
            if from.0 / 3 == 1 && to.0 / 3 == 1 && (from.0 == deposed || to.0 == deposed))
    });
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
