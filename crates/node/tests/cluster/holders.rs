//! Holders of copies that a test plays by hand, on the operator's connection.

use std::collections::BTreeSet;
use std::ops::Range;

use huddle_wire::control::{Control, Notice};
use huddle_wire::copies::{GrantorSays, HolderSays, Session, ToGrantor, ToHolder, Wanted};
use huddle_wire::{KeyHash, RouterId};

use crate::shop::{Shop, key};

pub fn session(holder: u64, number: u32) -> Session {
    Session { holder: RouterId(holder), number }
}

pub fn fill(items: Range<u32>) -> HolderSays {
    HolderSays::Fill(
        items.map(|item| Wanted { key: key(item), version: None, revoked: None }).collect(),
    )
}

/// For that server's cell.
pub fn control(shop: &mut Shop, server: u32, session: Session, body: HolderSays) -> Control {
    let node = shop.node(server);
    let (cell, history) = (node.cell().unwrap().id(), node.map().unwrap().history());
    Control::Copies { history, message: ToGrantor::new(cell, session, body) }
}

pub fn say(shop: &mut Shop, server: u32, session: Session, body: HolderSays) {
    let control = control(shop, server, session, body);
    shop.tell(server, control);
}

pub fn is_grant(notice: &Notice) -> bool {
    matches!(notice, Notice::Copies(ToHolder { body: GrantorSays::Grant(_, Some(_)), .. }))
}

pub fn revoked(notice: &Notice) -> Option<&[KeyHash]> {
    match notice {
        Notice::Copies(ToHolder { body: GrantorSays::Revoke(items), .. }) => Some(items),
        _ => None,
    }
}

/// Answers every revocation that has come.
pub fn confirm_revocations(shop: &mut Shop) {
    for notice in shop.notices.clone() {
        if let Notice::Copies(ToHolder { cell, session, place, body: GrantorSays::Revoke(_) }) =
            notice
        {
            let leader = shop.leader_of(cell).unwrap();
            say(shop, leader, session, HolderSays::Dropped(place));
        }
    }
}

/// Those that have been told of a fence.
pub fn fenced(shop: &Shop) -> BTreeSet<RouterId> {
    let ended = |notice: &Notice| match notice {
        Notice::Copies(ToHolder { session, body: GrantorSays::Ended(_), .. }) => {
            Some(session.holder)
        }
        _ => None,
    };
    shop.notices.iter().filter_map(ended).collect()
}
