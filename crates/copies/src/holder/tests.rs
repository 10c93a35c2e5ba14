//! What sibling threads rely on. One router's use of copies is tested in `tests/scenarios`.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use super::*;

const CELL: CellId = CellId(0);
const KEY: Bytes = Bytes::from_static(b"best-seller");
const NOW: Time = Time { micros: 1 };
const LEASE: Duration = Duration::from_millis(500);

fn stamp(revocations: u64) -> CopyStamp {
    CopyStamp { term: 1, lease: 1, revocations }
}

/// It holds a lease, and a copy of `KEY` whose value is version 0.
fn with_a_copy() -> Copies {
    let mut copies = Copies::new(10);
    copies.advised(NOW, CELL, KeyHash::of(&KEY));
    copies.handle_lease(NOW, CELL, stamp(0), (NOW, LEASE));
    copies.keep(
        Origin { cell: CELL, age: Default::default() },
        KeyHash::of(&KEY),
        &KEY,
        &0_u64.to_le_bytes(),
    );
    copies
}

fn version(held: &Lock<Held>, now: Time) -> Option<u64> {
    let value = held.read().get(now, KeyHash::of(&KEY), &KEY)?.value.clone();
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
                    assert!(version(&held, NOW).is_none_or(|read| read >= latest));
                    std::thread::yield_now();
                }
            });
        }
        for write in 1..=5000 {
            // Every fifth names another item, and shows that the one before it was missed.
            match write % 5 {
                0 => copies.revoke(CELL, stamp(2 * write + 1), &[KeyHash::of(b"other")]),
                _ => {
                    let acknowledged = copies.leases[&CELL].stamp.map_or(0, |it| it.revocations);
                    copies.revoke(CELL, stamp(acknowledged + 1), &[hash])
                }
            };
            written.store(write, SeqCst);
            let acknowledged = copies.leases[&CELL].stamp.unwrap_or(stamp(0));
            copies.handle_lease(NOW, CELL, acknowledged, (NOW, LEASE));
            copies.keep(
                Origin { cell: CELL, age: Default::default() },
                hash,
                &KEY,
                &write.to_le_bytes(),
            );
        }
        is_over.store(true, SeqCst);
    });
    assert_eq!(version(&held, NOW), Some(5000));
}

#[test]
fn readers_see_a_lease_end_and_a_later_lease_brings_no_copy_back() {
    let mut copies = with_a_copy();
    let (held, end) = (copies.held(), NOW + LEASE);
    assert_eq!((version(&held, NOW), version(&held, end)), (Some(0), None));
    copies.handle_lease(end, CELL, stamp(0), (end, LEASE));
    assert_eq!(version(&held, end), None);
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
        copies.revoke(CELL, stamp(1), &[hash]).to_refill.len()
    };
    assert_eq!((refills_after(1), refills_after(2)), (0, 1));
}
