//! The hint table by itself.

use huddle_router::Hints;
use huddle_wire::{CellId, KeyHash};

fn hash(number: u32) -> KeyHash {
    KeyHash::of(&number.to_le_bytes())
}

fn cell(number: u32) -> CellId {
    CellId((number % 333) as u16)
}

#[test]
fn a_nearly_full_table_is_compact_and_rarely_wrong() {
    let (mut hints, count) = (Hints::new(4 << 20), 900_000);
    (0..count).for_each(|number| hints.insert(hash(number), cell(number)));
    assert!(!hints.has_overflowed());
    assert!(hints.bytes() < count as usize * 5);
    let wrong = (0..count).filter(|&number| hints.get(hash(number)) != Some(cell(number))).count();
    let invented = (count..2 * count).filter(|&number| hints.get(hash(number)).is_some()).count();
    assert!(wrong + invented < count as usize / 4000, "{wrong} wrong, {invented} invented");

    (0..count).for_each(|number| hints.remove(hash(number)));
    assert!(hints.is_empty() && hints.bytes() < 64 << 10);
}

#[test]
fn a_full_table_stays_under_its_cap_and_keeps_what_is_used() {
    for bytes_max in [10_000, 100_000] {
        let mut hints = Hints::new(bytes_max);
        (0..200).for_each(|number| hints.insert(hash(number), cell(number)));
        for number in 200..200_000 {
            let used = number % 200;
            assert!(hints.get(hash(used)).is_some());
            hints.insert(hash(number), cell(number));
            assert!(hints.bytes() <= bytes_max);
        }
        assert!(hints.has_overflowed());
    }
}

#[test]
fn a_false_match_is_overruled_without_harming_the_entrys_own_key() {
    let mut hints = Hints::new(1 << 20);
    let (owner, twin) = (hash(1), KeyHash(hash(1).0 ^ 1 << 32));
    hints.insert(owner, CellId(5));
    assert_eq!(hints.get(twin), Some(CellId(5)));

    hints.overrule(twin, None);
    assert_eq!((hints.get(owner), hints.get(twin)), (Some(CellId(5)), None));
    hints.insert(twin, CellId(6));
    assert_eq!((hints.get(owner), hints.get(twin)), (Some(CellId(5)), Some(CellId(6))));
}

#[test]
fn a_table_with_no_room_holds_nothing() {
    let mut hints = Hints::new(0);
    hints.insert(hash(1), CellId(1));
    hints.overrule(hash(2), Some(CellId(1)));
    assert!(hints.get(hash(1)).is_none() && hints.get(hash(2)).is_none() && hints.has_overflowed());
}

#[test]
fn many_keys_are_found_as_each_is_alone_after_evictions_removals_and_exceptions() {
    for (bytes_max, count) in [(100, 40), (100_000, 30_000), (1 << 20, 2000)] {
        let mut hints = Hints::new(bytes_max);
        (0..count).for_each(|number| hints.insert(hash(number), cell(number)));
        (0..count).step_by(3).for_each(|number| hints.remove(hash(number)));
        hints.overrule(hash(count - 2), None);
        hints.overrule(hash(count), Some(CellId(7)));
        let hashes = (0..2 * count).map(hash);
        let alone = Vec::from_iter(hashes.clone().map(|hash| hints.get(hash)));
        assert!(alone.iter().any(Option::is_some));
        assert_eq!(hints.get_all(hashes), alone);
    }
}
