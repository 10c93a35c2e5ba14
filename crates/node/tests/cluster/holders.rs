//! Holders of copies that a test plays by hand. Each is a server that names no peers.

use std::collections::BTreeSet;
use std::ops::Range;

use huddle_wire::copies::{GrantorSays, HolderSays, Session, ToGrantor, ToHolder, Wanted};
use huddle_wire::peer::PeerMessage;
use huddle_wire::vouching::{Naming, Process};
use huddle_wire::{CellId, KeyHash, RouterId, ServerId};

use crate::harness::{PLAYED, Packet};
use crate::shop::{Shop, key};

pub fn session(holder: u64, number: u32) -> Session {
    Session { holder: RouterId(holder), number }
}

pub fn fill(items: Range<u32>) -> HolderSays {
    HolderSays::Fill(
        items.map(|item| Wanted { key: key(item), version: None, revoked: None }).collect(),
    )
}

pub fn server_of(session: Session) -> ServerId {
    ServerId(PLAYED + session.holder.0 as u32)
}

pub fn packet((cell, server): (CellId, u32), session: Session, body: HolderSays) -> Packet {
    let holder = Process { server: server_of(session), folder: 0, id: session.holder };
    let naming = Some(Naming { revision: 0, holder, peers: [None; 2] });
    let message = PeerMessage::ToGrantor(ToGrantor { cell, session, naming, body });
    Packet::Peer { from: holder.server, to: ServerId(server), message }
}

/// For that server's cell.
pub fn say(shop: &mut Shop, server: u32, session: Session, body: HolderSays) {
    let cell = shop.node(server).cell().unwrap().id();
    shop.deliver(packet((cell, server), session, body));
}

pub fn is_grant(message: &ToHolder) -> bool {
    matches!(message.body, GrantorSays::Grant(_, Some(_)))
}

pub fn revoked(message: &ToHolder) -> Option<&[KeyHash]> {
    if let GrantorSays::Revoke(items) = &message.body { Some(items) } else { None }
}

/// Answers every revocation that has come.
pub fn confirm_revocations(shop: &mut Shop) {
    for ToHolder { cell, session, place, body } in shop.told.clone() {
        if matches!(body, GrantorSays::Revoke(_)) {
            let leader = shop.leader_of(cell).unwrap();
            say(shop, leader, session, HolderSays::Dropped(place, Vec::new()));
        }
    }
}

/// Those that have been told of a fence.
pub fn fenced(shop: &Shop) -> BTreeSet<RouterId> {
    let ended = shop.told.iter().filter(|it| matches!(it.body, GrantorSays::Ended(_)));
    ended.map(|it| it.session.holder).collect()
}
