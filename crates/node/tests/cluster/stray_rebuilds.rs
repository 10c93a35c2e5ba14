//! A coordinator is rebuilt on servers that are cut off, while the true one writes their cell off.

use std::sync::Arc;

use huddle_router::Options;
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::{CellId, RequestId, ServerId};

use crate::recovery::rebuild_coordinator;
use crate::seconds;
use crate::shop::{ITEMS, Shop};
use crate::write_offs::{assert_serve_nothing, cut_off, write_off};

/// The cut has ended, and the rebuilt map has the higher version.
fn rebuild_beside_a_write_off() -> Shop {
    let mut shop = Shop::open(9, 9);
    cut_off(&mut shop, 6..9);
    shop.run(seconds(11));
    let map = Arc::new(shop.map().with_new_coordinator([6, 7, 8].map(ServerId), 7));
    for host in 6..9 {
        shop.tell(host, Control::RebuildCoordinator { id: RequestId(1), map: map.clone() });
    }
    let leader = shop.coordinator_leader().unwrap();
    shop.tell(leader, Control::Order { id: RequestId(1), order: Order::WriteOffCell(CellId(2)) });
    shop.wait_until("the recovery is over", |it| {
        it.node(0).map().is_some_and(|map| map.losses.serial() > 0 && map.losses.step.is_none())
    });
    shop.loses = Box::new(|_| false);
    assert_serve_nothing(&mut shop, 6..9);
    shop.run(seconds(20));
    assert_serve_nothing(&mut shop, 6..9);
    shop
}

#[test]
fn a_write_off_that_a_stray_rebuild_has_undone_can_be_given_again() {
    let mut shop = rebuild_beside_a_write_off();
    let now = shop.now;
    let waits = shop.node(0).waits(now);
    (6..9).for_each(|server| shop.kill(server));
    shop.run(seconds(11));
    rebuild_coordinator(&mut shop, [0, 1, 3]).unwrap();
    shop.run(seconds(2));
    write_off(&mut shop, &[2]);
    shop.restart_router(Options::default());
    shop.write(ITEMS);
    shop.read(ITEMS);
    assert!(waits.iter().any(|it| it.contains("write it off again")));
}

// Expected to fail: bug 109.
#[test]
#[should_panic(expected = "the map has the cell again")]
fn a_stray_rebuild_undoes_no_write_off() {
    let mut shop = rebuild_beside_a_write_off();
    let map = shop.node(0).map().unwrap();
    assert!(map.losses.cells.contains(&CellId(2)), "the map has the cell again");
}
