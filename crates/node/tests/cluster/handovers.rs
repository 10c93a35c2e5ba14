//! Slots find their new home soon, though a leader is cut off from the other cell while they have none.

use std::cell::Cell;
use std::time::Duration;

use huddle_router::{Found, Want};
use huddle_wire::coordination::Order;
use huddle_wire::moves::MoveMessage;
use huddle_wire::peer::{CellMessage, PeerMessage};
use huddle_wire::{CellId, ServerId};

use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, hashed};

fn is_decision(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Cell { message: CellMessage::Move { messages, .. }, .. }
        if messages.iter().any(|it| matches!(it, MoveMessage::Settle { .. })))
}

/// Drains cell 1. From its first decision on, the leader of `cut` reaches only its own cell.
fn assert_no_key_waits_long(mut shop: Shop, cut: CellId) {
    let leader = ServerId(shop.leader_of(cut).unwrap());
    let is_cut = std::rc::Rc::new(Cell::new(false));
    let has_begun = is_cut.clone();
    shop.loses = Box::new(move |packet| {
        let Packet::Peer { from, to, message } = packet else { return false };
        is_cut.set(is_cut.get() || is_decision(message));
        is_cut.get() && from.0 / 3 != to.0 / 3 && [from, to].contains(&&leader)
    });
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.wait_until("some slots are released", |_| has_begun.get());
    for _ in 0..20 {
        let began = shop.now;
        let found = shop.query(1000..3000, Want::Presence).found;
        let is_answered = found.iter().all(|it| matches!(it, Found::Absent(_)));
        assert!(is_answered && shop.now - began < seconds(2), "slots have no home");
        shop.run(Duration::from_millis(300));
    }
}

#[test]
fn a_decision_leaves_by_way_of_the_followers() {
    assert_no_key_waits_long(Shop::open_with(6, 6, hashed()), CellId(1));
}

#[test]
fn and_it_arrives_by_way_of_the_targets() {
    assert_no_key_waits_long(Shop::open_with(6, 6, hashed()), CellId(0));
}
