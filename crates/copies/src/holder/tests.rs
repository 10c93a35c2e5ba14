//! What sibling threads rely on. One router's use of copies is tested in `tests/scenarios`.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_placement::Workload;
use huddle_wire::copies::{Granted, GrantorSays, HolderSays, Place, ToHolder, Wanted};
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
    tell(copies, 2 * version + 1, GrantorSays::Grant(KEY, Some(copy)));
}

/// It holds a copy of `KEY` at version 0.
fn with_a_copy() -> Copies {
    let mut copies = Copies::new(RouterId(1), 10);
    copies.advised(CELL, KeyHash::of(&KEY));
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
fn reads_that_are_counted_late_still_pay_for_a_refill() {
    let refills_after = |queries| {
        let (mut copies, hash) = (with_a_copy(), KeyHash::of(&KEY));
        let mut uncounted = Uncounted::default();
        for _ in 0..queries {
            uncounted.add_hit(hash, CELL);
            uncounted.add_query([hash].into_iter());
        }
        // The second time there is nothing left to count.
        (0..2).for_each(|_| uncounted.count(NOW, Workload::default(), &mut copies));
        tell(&mut copies, 2, GrantorSays::Revoke(vec![hash])).len() - 1
    };
    assert_eq!((refills_after(1), refills_after(2)), (0, 1));
}
