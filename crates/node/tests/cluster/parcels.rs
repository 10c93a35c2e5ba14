//! A long string is sent to the followers ahead of its entry, so that short writes don't wait for it.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use huddle_commands::changes::{Change, Written};
use huddle_router::{Found, Ticket, Want};
use huddle_wire::codec::Message;
use huddle_wire::data::Request;
use huddle_wire::{CellId, ConnectionId, RequestId};

use crate::harness::{Packet, write_request};
use crate::seconds;
use crate::shop::Shop;

const LONG_BYTES: usize = 1 << 20;

fn long(byte: u8) -> Bytes {
    vec![byte; LONG_BYTES].into()
}

/// Begins to write a long string, and returns the long messages that this has caused, undelivered. Later ones are lost.
fn begin_long_write(shop: &mut Shop, byte: u8) -> (Ticket, Vec<Packet>) {
    let held = Rc::new(RefCell::new(Vec::new()));
    let keeper = held.clone();
    shop.loses = Box::new(move |packet| match *packet {
        Packet::Peer { from, to, ref message } if message.to_bytes().len() >= LONG_BYTES => {
            keeper.borrow_mut().push(Packet::Peer { from, to, message: message.clone() });
            true
        }
        _ => false,
    });
    let ticket = shop.begin_write(vec![Change::set("long", long(byte))]);
    shop.run(Duration::from_millis(50));
    assert_eq!(held.borrow().len(), 2);
    (ticket, held.take())
}

fn assert_outlives_the_leader(shop: &mut Shop, byte: u8) {
    shop.loses = Box::new(|_| false);
    shop.run(seconds(1));
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.kill(leader);
    shop.write(0..1);
    for _ in 0..10 {
        assert!(
            shop.query_keys(vec!["long".into()], Want::Values).found == [Found::Value(long(byte))]
        );
    }
}

#[test]
fn short_writes_pass_a_long_string_that_is_on_its_way_and_it_is_sent_only_once() {
    let mut shop = Shop::open(3, 3);
    let (ticket, parcels) = begin_long_write(&mut shop, 1);
    let began = shop.now;
    shop.write(0..1);
    assert!(shop.now - began < Duration::from_millis(50));
    parcels.into_iter().for_each(|it| _ = shop.deliver(it));
    assert_eq!(shop.end_write(ticket), [Written::Applied { existed: false }]);
    assert_outlives_the_leader(&mut shop, 1);
}

#[test]
fn the_entry_is_sent_whole_if_its_parcel_is_lost_though_an_earlier_one_comes_late() {
    let mut shop = Shop::open(3, 3);
    let (ticket, earlier) = begin_long_write(&mut shop, 1);
    shop.loses = Box::new(|_| false);
    assert_eq!(shop.end_write(ticket), [Written::Applied { existed: false }]);

    let (ticket, _) = begin_long_write(&mut shop, 2);
    shop.loses = Box::new(|_| false);
    earlier.into_iter().for_each(|it| _ = shop.deliver(it));
    assert_eq!(shop.end_write(ticket), [Written::Applied { existed: true }]);
    assert_outlives_the_leader(&mut shop, 2);
}

#[test]
fn a_long_request_that_a_short_one_has_overtaken_is_no_repeat() {
    let mut shop = Shop::open(3, 3);
    let (cell, now) = (CellId(0), shop.now);
    let leader = shop.leader_of(cell).unwrap();
    for (id, change) in [(2, Change::set("short", "1")), (1, Change::set("long", long(1)))] {
        let request = Request {
            id: RequestId(id),
            cell,
            history: 0,
            sent: Default::default(),
            rank: Default::default(),
            body: write_request(cell, &[change]),
        };
        shop.node(leader).handle_request(now, ConnectionId(u64::MAX), request);
    }
    assert_outlives_the_leader(&mut shop, 1);
}
