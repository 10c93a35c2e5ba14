//! An excluded server's seat moves, and another disk is lost before the successor has caught up.
//!
//! The former holder lacks what was saved without it, so it can't stand in. The cell has one sound
//! disk and two empty ones. It may wait for a recovery, but it must not serve without that disk.

use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Options, Want};
use huddle_wire::coordination::Order;
use huddle_wire::{CellId, RequestId, ServerId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, key};
use crate::tool::{try_recover, wait_until_mended};

const CELL: CellId = CellId(1);
const SOUND: u32 = 3;
const FORMER: u32 = 4;
const EMPTIED: u32 = 5;
const SUCCESSOR: u32 = 6;

/// These servers hear nobody in the cell, and nobody there hears them. The coordinator reaches all.
fn cut_from_the_cell(shop: &mut Shop, servers: &'static [u32]) {
    shop.loses = Box::new(move |packet| {
        let Packet::Peer { from, to, .. } = packet else { return false };
        from.0 >= SOUND && to.0 >= SOUND && (servers.contains(&from.0) || servers.contains(&to.0))
    });
}

fn assert_no_old_value(shop: &mut Shop) {
    shop.run(seconds(20));
    shop.restart_router(Options::default());
    let item = shop.native_of(CELL);
    let found = shop.query(item..item + 1, Want::Values).found.remove(0);
    let is_right = found == Found::Unreachable || found == Found::Value("confirmed".into());
    assert!(is_right, "a confirmed write is lost: a read gave {found:?}");
}

#[test]
fn an_excluded_former_holder_and_two_empty_disks_lose_no_write() {
    let mut shop = Shop::open(7, 6);
    shop.run(seconds(2));
    cut_from_the_cell(&mut shop, &[FORMER, SUCCESSOR]);
    shop.run(seconds(10));
    shop.restart_router(Options::default());
    let change = Change::set(key(shop.native_of(CELL)), "confirmed");
    let mut tries = (0..3).map(|_| shop.try_change(vec![change.clone()]).remove(0));
    assert!(tries.any(|it| matches!(it, Written::Applied { .. })), "set-up");

    let host = shop.coordinator_leader().unwrap();
    shop.give(host, RequestId(1), Order::ReplaceAtOnce(ServerId(FORMER)));
    shop.wait_until("the seat moves", |it| it.map().cell_of(ServerId(SUCCESSOR)).is_some());
    shop.run(seconds(1));
    shop.kill(SOUND);
    shop.wipe(EMPTIED);
    shop.start(EMPTIED);
    cut_from_the_cell(&mut shop, &[]);
    assert_no_old_value(&mut shop);

    shop.start(SOUND);
    assert_no_old_value(&mut shop);

    try_recover(&mut shop, &[]).expect("a recovery ends the wait");
    wait_until_mended(&mut shop);
    shop.run(seconds(2));
    let item = shop.native_of(CELL);
    assert_eq!(shop.query(item..item + 1, Want::Values).found, [Found::Value("confirmed".into())]);
}
