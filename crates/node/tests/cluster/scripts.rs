//! What may come between a script's snapshot and its swap, if the script has used the time.

use std::time::Duration;

use huddle_item::{Draft, Scratch};
use huddle_router::{Change, Found, Output, Want, Written};
use huddle_wire::CellId;
use huddle_wire::data::{Condition, Edit};
use huddle_wire::guard::{Place, Snapshot};
use huddle_wire::item::{Deadline, Expiry, Operation, Projection, Value};

use crate::shop::{Shop, hashed, key};

/// An item that the shop doesn't stock.
const LOCK: u32 = 1000;
static TAKE: Operation = Operation::Increment(1);

type Start = (Snapshot, Place);

fn read(shop: &mut Shop) -> Start {
    let projection = Projection::PlacedSnapshot;
    let now = shop.now;
    let ticket = shop.router().project(now, vec![(key(LOCK), projection)], Want::Presence).unwrap();
    let Output::Answered(_, answered) = shop.finish(ticket) else { unreachable!() };
    let [Found::Projected(value)] = &answered.found[..] else { panic!("{answered:?}") };
    value.to_snapshot().unwrap()
}

/// Runs a script as a gateway does. If its swap fails, gives what it would start again from.
fn run(shop: &mut Shop, (snapshot, place): &Start, script: fn(&mut Draft)) -> Option<Start> {
    let scratch = Scratch::of(snapshot);
    let mut draft = scratch.draft();
    script(&mut draft);
    let (time_use, changed) = (draft.time_use(), Scratch::changed_to(&draft));
    let edit = changed.unwrap_or(scratch).into_edit(snapshot, *place, time_use)?;
    match &shop.try_change(vec![Change { key: key(LOCK), edit }])[..] {
        [Written::Applied { .. }] => None,
        [Written::Ran(values)] => Some(values[0].to_snapshot().unwrap()),
        other => panic!("a swap ended as {other:?}"),
    }
}

fn take(draft: &mut Draft) {
    draft.run(&TAKE);
}

fn look_at_time(draft: &mut Draft) {
    draft.show_time();
}

fn take_with_time(draft: &mut Draft) {
    look_at_time(draft);
    take(draft);
}

fn take_and_free(shop: &mut Shop) {
    for operation in [TAKE.clone(), Operation::Delete] {
        shop.try_change(vec![Change::run(key(LOCK), vec![operation])]);
    }
}

/// The script must fail once, and succeed at its next try.
fn assert_overtaken(shop: &mut Shop, start: &Start, script: fn(&mut Draft)) {
    let again = run(shop, start, script).expect("it was saved with a time that had been overtaken");
    assert_eq!(again.0.stored, start.0.stored);
    assert_eq!(run(shop, &again, script), None);
}

#[test]
fn a_script_that_read_the_time_runs_again_if_its_key_has_come_and_gone() {
    let mut shop = Shop::open(3, 3);
    let start = read(&mut shop);
    take_and_free(&mut shop);
    assert_overtaken(&mut shop, &start, take_with_time);
}

#[test]
fn a_script_that_read_the_time_runs_again_if_its_key_has_changed_and_changed_back() {
    let mut shop = Shop::open(3, 3);
    let add = |by| vec![Change::run(key(LOCK), vec![Operation::Increment(by)])];
    shop.try_change(add(1));
    let start = read(&mut shop);
    shop.try_change(add(1));
    shop.try_change(add(-1));
    assert_overtaken(&mut shop, &start, take_with_time);
}

#[test]
fn of_two_scripts_whose_lease_is_over_before_it_is_saved_only_one_gets_it() {
    fn lease(draft: &mut Draft) {
        let expiry = Expiry::Set(Deadline::AfterMillis(20));
        draft.run(Box::leak(Operation::set("x", expiry).into()));
        draft.project(&Projection::ExpiryTime);
    }
    let mut shop = Shop::open(3, 3);
    let (first, second) = (read(&mut shop), read(&mut shop));
    shop.run(Duration::from_millis(100));
    assert_eq!(run(&mut shop, &first, lease), None);
    assert_overtaken(&mut shop, &second, lease);
}

#[test]
fn a_script_that_only_reads_the_time_misses_no_write_of_an_earlier_time() {
    let mut shop = Shop::open(3, 3);
    let (writer, reader, other_reader) = (read(&mut shop), read(&mut shop), read(&mut shop));
    assert_eq!(run(&mut shop, &other_reader, look_at_time), None);
    assert_eq!(run(&mut shop, &reader, look_at_time), None);
    assert_overtaken(&mut shop, &writer, take_with_time);

    let (writer, reader) = (read(&mut shop), read(&mut shop));
    assert_eq!(run(&mut shop, &writer, take_with_time), None);
    assert!(run(&mut shop, &reader, look_at_time).is_some());
}

#[test]
fn a_script_that_only_reads_the_time_ends_no_watch() {
    let mut shop = Shop::open(3, 3);
    let write = |shop: &mut Shop, edit| shop.try_change(vec![Change { key: key(LOCK), edit }]);
    let [Written::Ran(values)] = &write(&mut shop, Edit::Watch)[..] else { panic!() };
    let [Value::Version(version)] = values[..] else { panic!() };
    let start = read(&mut shop);
    assert_eq!(run(&mut shop, &start, look_at_time), None);
    let written = write(&mut shop, Edit::Watched(version, vec![TAKE.clone()]));
    assert_eq!(written, [Written::Ran(vec![Value::Integer(1)])]);
}

#[test]
fn a_script_that_ignores_the_time_needs_only_the_same_bytes() {
    let mut shop = Shop::open(3, 3);
    let start = read(&mut shop);
    take_and_free(&mut shop);
    assert_eq!(run(&mut shop, &start, take), None);
}

#[test]
fn a_write_that_is_refused_does_not_fail_a_script_on_an_item() {
    let mut shop = Shop::open(3, 3);
    let edit = Edit::Replace { value: Some("1".into()), condition: Condition::Absent };
    let try_lock = vec![Change { key: key(LOCK), edit }];
    shop.try_change(try_lock.clone());
    let start = read(&mut shop);
    assert_eq!(shop.try_change(try_lock), [Written::ConditionFailed]);
    assert_eq!(run(&mut shop, &start, take_with_time), None);
}

#[test]
fn a_new_leader_takes_no_snapshot_from_before_its_time() {
    let mut shop = Shop::open(3, 3);
    let start = read(&mut shop);
    take_and_free(&mut shop);
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.kill(leader);
    shop.run(Duration::from_secs(5));
    assert_overtaken(&mut shop, &start, take_with_time);
}

#[test]
fn a_key_that_changes_and_changes_back_in_another_cell_is_noticed() {
    for is_back in [false, true] {
        let mut shop = Shop::open_with(6, 6, hashed());
        let add = |by| vec![Change::run(key(LOCK), vec![Operation::Increment(by)])];
        shop.try_change(add(1));
        let start = read(&mut shop);
        let home = start.1.cell;
        assert_eq!(shop.gather(LOCK..LOCK + 1, CellId(1 - home.0)), 1);
        shop.try_change(add(1));
        shop.try_change(add(-1));
        if is_back {
            shop.settle();
            assert_eq!(shop.gather(LOCK..LOCK + 1, home), 1);
        }
        assert_overtaken(&mut shop, &start, take_with_time);
    }
}

#[test]
fn writes_to_other_keys_cost_a_slow_script_one_try_at_most() {
    let mut shop = Shop::open(3, 3);
    let write_others = |shop: &mut Shop| {
        for first in (2000..102_000).step_by(1000) {
            let delete = |item| Change::run(key(item), vec![Operation::Delete]);
            shop.try_change((first..first + 1000).map(delete).collect());
        }
    };
    let start = read(&mut shop);
    write_others(&mut shop);
    let again = run(&mut shop, &start, take_with_time).expect("some key shares its marks");
    write_others(&mut shop);
    assert_eq!(run(&mut shop, &again, take_with_time), None);
}
