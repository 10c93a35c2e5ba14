//! Bug 506: a cell that was frozen with its clocks must not take old news of its hold for fresh.

use std::time::Duration;

use super::{count_left, end, hold, mark};
use crate::commits::on_all;
use crate::harness::Packet;
use crate::seconds;
use crate::shop::Shop;

/// The second cell's servers stand still for a minute, from just before the marks. Then it gets a write.
fn write_after_a_pause(clock_lag: Duration) {
    let mut shop = Shop::open(9, 9);
    let key = shop.keys_of(1, 1);
    shop.commit(on_all("set", &key, &["old"])).unwrap();
    let holds = hold(&mut shop);
    let paused = [3, 4, 5].map(|it| (it, shop.servers[it].node.take()));
    mark(&mut shop, &[holds[0], holds[2]]);
    shop.run(seconds(60));
    for (server, node) in paused {
        (shop.servers[server].node, shop.servers[server].clock_lag) = (node, clock_lag);
    }
    // It is slower to reach the deciding cell again than the router is to reach it.
    shop.loses = Box::new(
        |it| matches!(it, Packet::Peer { from, to, .. } if from.0 < 3 && (3..6).contains(&to.0)),
    );
    let ticket = shop.begin(on_all("set", &key, &["new"]));
    shop.run(seconds(1));
    shop.loses = Box::new(|_| false);
    shop.end(ticket).unwrap();
    end(&mut shop, &holds);
    assert_eq!(count_left(&mut shop, &key), 1, "it deleted a new key");
}

#[test]
fn a_cell_that_was_paused_for_the_marks_deletes_no_new_key() {
    write_after_a_pause(Duration::ZERO);
}

#[test]
fn nor_does_one_that_was_frozen_with_its_clocks() {
    write_after_a_pause(seconds(60));
}

#[test]
fn nor_does_a_frozen_deciding_cell_whose_mark_comes_late() {
    let mut shop = Shop::open(9, 9);
    let key = shop.keys_of(0, 1);
    let holds = hold(&mut shop);
    let frozen = Vec::from_iter(shop.servers[..3].iter_mut().map(|it| it.node.take()));
    shop.run(seconds(60));
    for (server, node) in shop.servers.iter_mut().zip(frozen) {
        (server.node, server.clock_lag) = (node, seconds(60));
    }
    let ticket = shop.begin(on_all("set", &key, &["new"]));
    shop.run(seconds(1));
    mark(&mut shop, &holds[..1]);
    shop.end(ticket).unwrap();
    end(&mut shop, &holds[..1]);
    assert_eq!(count_left(&mut shop, &key), 1, "it deleted a new key");
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "it deleted a new key")]
fn a_deciding_cell_that_takes_a_write_under_its_hold_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::WriteUnderOldHold));
    nor_does_a_frozen_deciding_cell_whose_mark_comes_late();
}
