//! Bug 511: a salvaged disk may end in entries that its cell never committed.

use huddle_commands::changes::Change;
use huddle_router::Options;
use huddle_wire::CellId;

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
