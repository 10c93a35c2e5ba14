//! What a server's reading threads rely on, and messages that come out of order.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::copies::{Granted, GrantorSays, HolderSays, Place, ToGrantor, ToHolder, Wanted};
use huddle_wire::snapshot::Age;

use super::*;

const CELL: CellId = CellId(0);
const KEY: Bytes = Bytes::from_static(b"best-seller");
const NOW: Time = Time { micros: 1 };

fn tell(copies: &mut Copies, position: u64, body: GrantorSays) -> Vec<HolderSays> {
    let (session, place) = (copies.session, Place { term: 1, position });
    let answers = copies.handle_message(NOW, ToHolder { cell: CELL, session, place, body });
    answers.into_iter().map(|it| it.body).collect()
}

/// The value is the version's number.
fn grant(copies: &mut Copies, version: u64, has_value: bool) {
    let value = has_value.then(|| Bytes::copy_from_slice(&version.to_le_bytes()));
    let copy = Granted {
        stored: value,
        age: Age { changed: version },
        expires_at: UnixMillis::NEVER,
        changes: Vec::new(),
        revision: 0,
    };
    copies.fill(NOW, CELL, KeyHash::of(&KEY), &KEY);
    copies.take_messages(NOW);
    tell(copies, 2 * version + 1, GrantorSays::Push(KEY, copy, Terms::default()));
}

/// It holds a copy of `KEY` at version 0.
fn with_a_copy() -> Copies {
    let mut copies = Copies::new(RouterId(1));
    copies.keeper.shelf.set_room(NOW, 1 << 20);
    grant(&mut copies, 0, true);
    copies
}

fn version(held: &Lock<Held>) -> Option<u64> {
    let value = held.read().get(KeyHash::of(&KEY), &KEY)?.stored.clone();
    Some(u64::from_le_bytes(value[..].try_into().unwrap()))
}

#[test]
fn no_thread_reads_a_copy_once_its_revocation_could_be_confirmed() {
    let (mut copies, hash) = (with_a_copy(), KeyHash::of(&KEY));
    let (held, written, is_over) = (copies.held(), AtomicU64::new(0), AtomicBool::new(false));
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    let latest = written.load(SeqCst);
                    assert!(version(&held).is_none_or(|read| read >= latest));
                    std::thread::yield_now();
                }
            });
        }
        for write in 1..=5000 {
            tell(&mut copies, 2 * write, GrantorSays::Revoke(vec![hash]));
            written.store(write, SeqCst);
            grant(&mut copies, write, true);
        }
        is_over.store(true, SeqCst);
    });
    assert_eq!(version(&held), Some(5000));
}

#[test]
fn a_grant_that_a_revocation_has_overtaken_is_ignored() {
    let mut copies = with_a_copy();
    tell(&mut copies, 2, GrantorSays::Revoke(vec![KeyHash::of(&KEY)]));
    tell(&mut copies, 4, GrantorSays::Revoke(vec![KeyHash::of(b"other")]));
    grant(&mut copies, 1, true);
    assert_eq!(version(&copies.held()), None);
    grant(&mut copies, 2, true);
    assert_eq!(version(&copies.held()), Some(2));
}

#[test]
fn a_revocation_drops_only_its_item_however_late_it_comes() {
    let mut copies = with_a_copy();
    tell(&mut copies, 5, GrantorSays::Revoke(vec![KeyHash::of(b"other")]));
    assert_eq!(copies.len(), 1);
    tell(&mut copies, 3, GrantorSays::Revoke(vec![KeyHash::of(&KEY)]));
    assert_eq!(copies.len(), 0);
}

#[test]
fn a_new_session_keeps_the_bytes_but_uses_them_only_once_their_version_is_granted_again() {
    for (granted, usable) in [(0, Some(0)), (1, None)] {
        let mut copies = with_a_copy();
        copies.handle_fence(NOW, copies.session.fence());
        assert_eq!(version(&copies.held()), None);
        let asked = copies.take_messages(NOW).remove(0).body;
        assert_eq!(
            asked,
            HolderSays::Fill(vec![Wanted { key: KEY, version: Some(0), revoked: None }])
        );
        grant(&mut copies, granted, false);
        assert_eq!(version(&copies.held()), usable);
    }
}

#[test]
fn a_server_that_is_full_asks_for_a_fenced_sessions_copies_slowly() {
    let [usual, full] = [false, true].map(|is_full| {
        let mut copies = with_a_copy();
        for number in 0..200 {
            let (age, expires_at) = (Age::default(), UnixMillis::NEVER);
            let copy =
                Granted { stored: Some(KEY), age, expires_at, changes: Vec::new(), revision: 0 };
            tell(
                &mut copies,
                2,
                GrantorSays::Push(format!("{number}").into(), copy, Terms::default()),
            );
        }
        let start = Time { micros: 1_000_000 };
        copies.handle_fence(start, copies.session.fence());
        if is_full {
            copies.note_full(start);
        }
        let turns = (0..15).map(|turn| start + std::time::Duration::from_millis(10 * turn));
        let wanted =
            |it: ToGrantor| if let HolderSays::Fill(all) = it.body { all.len() } else { 0 };
        turns.flat_map(|now| copies.take_messages(now)).map(wanted).sum::<usize>()
    });
    assert!(usual > 100 && (1..=32).contains(&full), "{usual}, {full}");
}
