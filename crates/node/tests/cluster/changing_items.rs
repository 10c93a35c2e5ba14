//! No copy of an item is granted from its revocation until its change has been applied, whatever else changes meanwhile.

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use huddle_commands::changes::Change;
use huddle_wire::control::{Control, Notice};
use huddle_wire::copies::{GrantorSays, HolderSays, Session, ToHolder, Wanted};
use huddle_wire::flush::{FlushId, FlushReply, FlushRequest};
use huddle_wire::{CellId, KeyHash, RequestId};

use crate::bundles::open;
use crate::flushes;
use crate::holders::{is_grant, say, session};
use crate::shop::{Shop, hashed, key};

/// Those first eight bytes make the hash ignore the next eight of a key of 64.
fn keys_with_one_hash(count: u64) -> Vec<Bytes> {
    let key = |number| [0xBE4B_A423_396C_FEB8, number, 0, 0, 0, 0, 0, 0].map(u64::to_le_bytes);
    let keys = Vec::from_iter((0..count).map(|number| Bytes::from(key(number).concat())));
    assert!(keys.iter().all(|key| KeyHash::of(key) == KeyHash::of(&keys[0])), "set-up");
    keys
}

/// A holder that asks for its one copy again with each answer to a revocation, as one does whose copy is much read.
struct EagerHolder {
    session: Session,
    key: Bytes,
    /// The steps that it takes to answer.
    delay: usize,
    heard: Vec<Vec<ToHolder>>,
    has_copy: bool,
}

impl EagerHolder {
    fn new(shop: &mut Shop, leader: u32, key: &Bytes, delay: usize) -> Self {
        let (session, key) = (session(delay as u64, 1), key.clone());
        let mut holder = Self { session, key, delay, heard: Vec::new(), has_copy: false };
        say(shop, leader, session, HolderSays::Fill(holder.wanted()));
        shop.wait_until("it has its copy", |it| it.told.iter().any(is_grant));
        holder.hear(shop, leader);
        shop.told.clear();
        holder
    }

    fn wanted(&self) -> Vec<Wanted> {
        vec![Wanted { key: self.key.clone(), version: None, revoked: None }]
    }

    /// Call it after each step.
    fn hear(&mut self, shop: &mut Shop, leader: u32) {
        let own = Vec::from_iter(shop.told.extract_if(.., |it| it.session == self.session));
        for message in &own {
            let is_revoked = matches!(message.body, GrantorSays::Revoke(_));
            self.has_copy = is_grant(message) || self.has_copy && !is_revoked;
        }
        self.heard.push(own);
        let due = self.heard.len().checked_sub(self.delay + 1).map(|at| &self.heard[at]);
        for message in due.into_iter().flatten() {
            if matches!(message.body, GrantorSays::Revoke(_)) {
                say(shop, leader, self.session, HolderSays::Dropped(message.place, self.wanted()));
            }
        }
    }
}

#[test]
fn no_copy_outlives_a_move_beside_moves_of_keys_with_the_same_hash() {
    let (mut shop, keys) = (open(9, hashed()), keys_with_one_hash(8));
    let (small, large) = keys.split_last().unwrap();
    // Each large one gets a move of its own.
    large.iter().for_each(|key| shop.change(vec![Change::set(key.clone(), vec![0; 33_000])]));
    shop.change(vec![Change::set(small.clone(), "old")]);
    let mut source = shop.map().home(KeyHash::of(small));
    for delay in 0..6 {
        let (leader, target) = (shop.leader_of(source).unwrap(), CellId((source.0 + 1) % 3));
        let mut holder = EagerHolder::new(&mut shop, leader, small, delay);
        shop.tell(leader, Control::Move { id: RequestId(1), target, keys: keys.clone() });
        while shop.notices.is_empty() {
            shop.step();
            holder.hear(&mut shop, leader);
        }
        assert!(matches!(shop.notices.remove(0), Notice::Moved { count: 8, .. }));
        assert!(!holder.has_copy, "a copy is left that the new owner doesn't know of");
        shop.settle();
        source = target;
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "a copy is left")]
fn a_release_that_waits_in_the_round_without_its_claim_is_caught() {
    planted::plant(Some(Bug::GrantBesideRound));
    no_copy_outlives_a_move_beside_moves_of_keys_with_the_same_hash();
}

#[test]
fn a_flush_ends_though_holders_of_uneven_speed_keep_asking_for_its_item() {
    let mut shop = open(9, hashed());
    let owner = shop.map().home(KeyHash::of(&key(0)));
    let leader = shop.leader_of(owner).unwrap();
    let mut holders = [1, 20].map(|delay| EagerHolder::new(&mut shop, leader, &key(0), delay));
    let holds = flushes::hold(&mut shop);
    let held_at = holds.iter().find(|it| it.0 == owner).unwrap().1;
    let mut ask = |shop: &mut Shop, cell, request| {
        let control = Control::Flush { id: RequestId(1), flush: FlushId(7), request };
        let asked = shop.leader_of(cell).unwrap();
        shop.tell(asked, control);
        while shop.notices.is_empty() {
            shop.step();
            holders.iter_mut().for_each(|it| it.hear(shop, leader));
        }
        matches!(shop.notices.remove(0), Notice::Flush { reply: FlushReply::Swept, .. })
    };
    for (cell, held_at) in holds {
        ask(&mut shop, cell, FlushRequest::Mark { held_at, others: Vec::new() });
    }
    let has_ended = (0..10).any(|_| ask(&mut shop, owner, FlushRequest::End { held_at }));
    assert!(has_ended, "the flush doesn't end");
    assert!(holders.iter().all(|it| !it.has_copy));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no planted bugs")]
#[should_panic(expected = "the flush doesn't end")]
fn a_flush_whose_items_are_granted_again_is_caught() {
    planted::plant(Some(Bug::RefillVictims));
    a_flush_ends_though_holders_of_uneven_speed_keep_asking_for_its_item();
}
