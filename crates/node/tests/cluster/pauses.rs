//! No move begins once a pause has been confirmed, whichever server has missed it.

use huddle_wire::CellId;
use huddle_wire::coordination::{Effect, Order};
use huddle_wire::peer::{CellMessage, PeerMessage};

use crate::harness::Packet;
use crate::recovery::order;
use crate::seconds;
use crate::shop::{ITEMS, Shop};

const CELL: CellId = CellId(1);

/// The cell has the permits of a move that failed. No map reaches its leader any more.
fn open_with_unaware_leader() -> Shop {
    let mut shop = Shop::open(6, 6);
    shop.run(seconds(3));
    shop.loses = Box::new(|packet| {
        matches!(
            packet,
            Packet::Peer {
                message: PeerMessage::Cell { message: CellMessage::Move { .. }, .. },
                ..
            }
        )
    });
    assert_eq!(shop.gather(ITEMS, CellId(0)), 0, "set-up");
    assert!(shop.overview().unwrap().permits_outstanding > 0, "set-up");
    let leader = shop.leader_of(CELL).unwrap();
    shop.loses = Box::new(move |packet| match packet {
        Packet::Peer {
            to, message: PeerMessage::Map(_) | PeerMessage::HeartbeatReply(_), ..
        } => to.0 == leader,
        _ => false,
    });
    shop
}

#[test]
fn a_leader_that_has_missed_a_confirmed_pause_moves_nothing() {
    let mut shop = open_with_unaware_leader();
    assert_eq!(order(&mut shop, Order::PauseMoves(true)), Ok(Effect::Done));
    let leader = shop.leader_of(CELL).unwrap();
    assert!(!shop.node(leader).map().unwrap().settings.moves_paused, "set-up");
    assert_eq!(shop.gather(ITEMS, CellId(0)), 0);
}

#[test]
fn a_pause_is_confirmed_though_one_server_is_dead() {
    let mut shop = Shop::open(6, 6);
    shop.kill(5);
    shop.run(seconds(10));
    shop.gather(ITEMS, CellId(0));
    assert_eq!(order(&mut shop, Order::PauseMoves(true)), Ok(Effect::Done));
}
