//! A cell that is down costs a pipeline one deadline, and other queries nothing.

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::changes::{Change, Written};
use huddle_router::{Answered, Found, Options, QueryRequest, Want};
use huddle_wire::CellId;

use crate::fake_cluster::{FakeCluster, keys, millis, seats};
use crate::plain;

const DOWN: CellId = CellId(1);

/// A cluster whose second cell has just frozen, fifty keys of the two others, and one of its own.
fn with_a_frozen_cell(options: Options) -> (FakeCluster, Vec<Bytes>, Bytes) {
    let (mut cluster, keys) = (FakeCluster::warm(3, options), keys("key", 100));
    cluster.put(&keys, None);
    cluster.read(&keys[..20]);
    cluster.paused.extend(seats(DOWN));
    let (lost, well): (Vec<_>, Vec<_>) = keys.into_iter().partition(|it| cluster.home(it) == DOWN);
    (cluster, well[..50].to_vec(), lost[0].clone())
}

/// Whether each key was reached, and how many milliseconds that took.
fn read_hastily(cluster: &mut FakeCluster, keys: &[&Bytes]) -> (Vec<bool>, u128) {
    let (keys, began) = (keys.iter().copied().cloned().collect(), cluster.now);
    let ticket = cluster.router.read(cluster.now, keys, Want::Values).unwrap();
    cluster.router.hasten(ticket);
    let found = cluster.end_read(ticket).found;
    (found.iter().map(|it| *it != Found::Unreachable).collect(), (cluster.now - began).as_millis())
}

#[test]
fn after_one_deadline_hasty_operations_wait_only_for_the_other_cells() {
    let (mut cluster, well, lost) = with_a_frozen_cell(plain());
    assert!(read_hastily(&mut cluster, &[&lost]).1 > 2900, "nothing had been missed yet");
    let (reached, took) = read_hastily(&mut cluster, &[&well[0], &lost, &lost]);
    assert!(reached == [true, false, false] && took < 20, "{reached:?} after {took} ms");

    let changes = [&lost, &well[0], &lost].map(|key| Change::set(key.clone(), "1"));
    let (ticket, began) = (cluster.submit(changes.into(), Time::NEVER), cluster.now);
    cluster.router.hasten(ticket);
    assert_eq!(cluster.end_write(ticket), vec![Written::NotApplied; 3]);
    let ticket = cluster.submit(vec![Change::set(well[0].clone(), "1")], Time::NEVER);
    cluster.router.hasten(ticket);
    assert_eq!(cluster.end_write(ticket), [Written::Applied { existed: true }]);
    assert!(cluster.now - began < millis(200));

    cluster.paused.clear();
    assert_ne!(cluster.read(std::slice::from_ref(&lost)).found, [Found::Unreachable]);
    assert_eq!(read_hastily(&mut cluster, &[&lost]).0, [true]);
}

/// The same for a caller that has no pipeline.
fn read_timed(cluster: &mut FakeCluster, keys: &[&Bytes]) -> (Vec<bool>, u128) {
    let began = cluster.now;
    let found = cluster.read(&Vec::from_iter(keys.iter().copied().cloned())).found;
    (found.iter().map(|it| *it != Found::Unreachable).collect(), (cluster.now - began).as_millis())
}

#[test]
fn after_one_deadline_everybody_fails_fast_until_the_cell_is_back() {
    let (mut cluster, well, lost) = with_a_frozen_cell(plain());
    assert!(read_timed(&mut cluster, &[&lost]).1 > 2900);
    let began = cluster.now;
    for _ in 0..1000 {
        let (reached, took) = read_timed(&mut cluster, &[&well[0], &lost]);
        assert!(reached == [true, false] && took <= 320, "{reached:?} after {took} ms");
        assert_eq!(cluster.write(vec![Change::set(lost.clone(), "1")]), [Written::NotApplied]);
        cluster.wait(millis(10));
    }
    assert!(cluster.now - began < millis(25_000), "{:?}", cluster.now - began);

    cluster.paused.clear();
    cluster.wait(millis(1000));
    assert_eq!(read_timed(&mut cluster, &[&lost]).0, [true]);
    assert_eq!(cluster.write(vec![Change::set(lost, "1")]), [Written::Applied { existed: true }]);
}

#[test]
fn a_caller_that_had_little_time_makes_nobody_else_fail_in_an_election() {
    let (mut cluster, _, key) = with_a_frozen_cell(plain());
    cluster.wait(millis(2000));
    let impatient = cluster.begin_read(std::slice::from_ref(&key), Want::Values);
    cluster.router.end_by(impatient, cluster.now + millis(500));
    assert_eq!(cluster.end_read(impatient).found, [Found::Unreachable]);
    let patient = cluster.begin_read(&[key], Want::Values);
    cluster.wait(millis(1400));
    cluster.paused.clear();
    assert_ne!(cluster.end_read(patient).found, [Found::Unreachable]);
}

#[test]
fn an_operation_that_finds_the_router_idle_waits_for_a_dead_cells_return() {
    let (mut cluster, _, key) = with_a_frozen_cell(plain());
    assert!(read_timed(&mut cluster, &[&key]).1 > 2900);
    cluster.wait(millis(100));
    let first = cluster.begin_read(std::slice::from_ref(&key), Want::Values);
    assert!(read_timed(&mut cluster, &[&key]).1 <= 320);
    cluster.wait(millis(1000));
    cluster.paused.clear();
    assert_ne!(cluster.end_read(first).found, [Found::Unreachable]);
}

#[test]
fn but_not_once_other_commands_wait_behind_it() {
    let (mut cluster, _, key) = with_a_frozen_cell(plain());
    assert!(read_timed(&mut cluster, &[&key]).1 > 2900);
    cluster.wait(millis(100));
    let (began, read) = (cluster.now, cluster.begin_read(&[key], Want::Values));
    cluster.router.note_waiting_commands();
    assert_eq!(cluster.end_read(read).found, [Found::Unreachable]);
    assert!(cluster.now - began <= millis(320));
}

#[test]
fn a_router_that_was_paused_takes_no_cell_for_dead() {
    let (mut cluster, _, key) = with_a_frozen_cell(plain());
    let overslept = cluster.begin_read(std::slice::from_ref(&key), Want::Values);
    cluster.now = cluster.now + millis(4000);
    assert_eq!(cluster.end_read(overslept).found, [Found::Unreachable]);
    let next = cluster.begin_read(&[key], Want::Values);
    cluster.wait(millis(1000));
    cluster.paused.clear();
    assert_ne!(cluster.end_read(next).found, [Found::Unreachable]);
}

#[test]
fn an_item_that_left_a_cell_before_its_death_is_found_despite_the_hint() {
    let (mut cluster, well, lost) = with_a_frozen_cell(plain());
    let (moved, frozen) = (&well[..1], std::mem::take(&mut cluster.paused));
    cluster.put(moved, Some(DOWN));
    cluster.read(moved);
    cluster.put(moved, None);
    cluster.paused = frozen;
    assert!(read_timed(&mut cluster, &[&lost]).1 > 2900);
    let (reached, took) = read_timed(&mut cluster, &[&moved[0]]);
    assert!(reached == [true] && took <= 320, "{reached:?} after {took} ms");
}

#[test]
fn a_cell_that_missed_a_write_gets_one_short_chance_to_answer_a_read() {
    let (mut cluster, _, lost) = with_a_frozen_cell(plain());
    let _ = cluster.write(vec![Change::set(lost.clone(), "1")]);
    assert!((250..400).contains(&read_hastily(&mut cluster, &[&lost]).1));
    assert!(read_hastily(&mut cluster, &[&lost]).1 < 20);
}

#[test]
fn the_home_of_a_key_is_not_blamed_for_its_owner() {
    let mut cluster = FakeCluster::warm(3, Options { hint_bytes_max: 0, ..plain() });
    let at_home: Vec<_> =
        keys("key", 60).into_iter().filter(|it| cluster.home(it) == CellId(2)).collect();
    let (moved, well) = (&at_home[..1], &at_home[1]);
    cluster.put(moved, Some(DOWN));
    cluster.read(moved);
    cluster.paused.extend(seats(DOWN));
    assert_eq!(cluster.write(vec![Change::set(moved[0].clone(), "1")]), [Written::NotApplied]);
    assert_eq!(cluster.read(moved).found, [Found::Unreachable]);

    let ticket = cluster.submit(vec![Change::set(well.clone(), "1")], Time::NEVER);
    cluster.router.hasten(ticket);
    assert_eq!(cluster.end_write(ticket), [Written::Applied { existed: false }]);
}

#[test]
fn queries_that_wait_for_it_give_up_their_memory_before_others_are_refused() {
    // Until a third of the deadline has passed, the cell may only be slow, so the query is to be asked again.
    for (silence_millis, is_asked_again) in [(500, true), (1010, false)] {
        let (mut cluster, well, lost) =
            with_a_frozen_cell(Options { value_bytes_max: 300, ..plain() });
        let stranded = cluster.begin_read(&[&well[..], &[lost]].concat(), Want::Values);
        cluster.wait(millis(silence_millis));
        cluster.delays.extend(seats(CellId(2)).map(|server| (server, millis(5))));
        assert!(!cluster.read(&well).too_large);
        let stranded = cluster.end_read(stranded);
        let unreachable = stranded.found.iter().filter(|it| **it == Found::Unreachable);
        assert!(unreachable.count() == 1 && stranded.too_large == is_asked_again);
        assert_eq!(cluster.router.value_bytes(), 0);
    }
}

#[test]
fn wide_queries_make_way_once_it_has_been_silent_for_a_third_of_a_deadline() {
    let (mut cluster, well, lost) = with_a_frozen_cell(plain());
    let wide = [&well[..], std::slice::from_ref(&lost)].concat();
    let (began, narrow) = (cluster.now, cluster.begin_read(&[lost], Want::Values));
    let stranded = cluster.begin_read(&wide, Want::Values);
    for is_holding in [true, false] {
        cluster.wait(millis(550));
        cluster.router.make_way(cluster.now);
        cluster.wait(millis(50));
        assert_eq!(cluster.router.value_bytes() > 0, is_holding);
    }
    let found = cluster.end_read(stranded).found;
    assert_eq!(found.iter().filter(|it| **it == Found::Unreachable).count(), 1);
    assert!(cluster.now - began < millis(1300));
    cluster.paused.clear();
    assert_ne!(cluster.end_read(narrow).found, [Found::Unreachable]);
}

/// Two queries that don't fit side by side. The first waits for a cell that is only slow. One that has a
/// limit of its own can be asked again in parts.
fn crowd_beside_a_slow_cell(bytes_max: [usize; 2]) -> [Answered; 2] {
    let (mut cluster, well, slow) = with_a_frozen_cell(Options { value_bytes_max: 200, ..plain() });
    let begin = |cluster: &mut FakeCluster, keys, value_bytes_max| {
        let request = QueryRequest { value_bytes_max, ..QueryRequest::new(keys, Want::Values) };
        cluster.router.query(cluster.now, request).unwrap()
    };
    // The first takes under half of the memory, so it keeps what it has, with a limit or without.
    let waiting = begin(&mut cluster, [&well[..18], &[slow]].concat(), bytes_max[0]);
    cluster.wait(millis(150));
    assert!(cluster.router.value_bytes() > 0);
    cluster.delays.extend(seats(CellId(2)).map(|server| (server, millis(5))));
    let crowded = begin(&mut cluster, well, bytes_max[1]);
    let crowded = cluster.end_read(crowded);
    cluster.paused.clear();
    [cluster.end_read(waiting), crowded]
}

#[test]
fn none_fails_for_a_slow_cell_while_one_can_be_asked_again_in_parts() {
    let [waiting, crowded] = crowd_beside_a_slow_cell([usize::MAX, 1000]);
    assert!(crowded.too_large && !waiting.found.contains(&Found::Unreachable));
    let [waiting, crowded] = crowd_beside_a_slow_cell([1000, usize::MAX]);
    assert!(waiting.too_large && !crowded.too_large);
}

#[test]
fn a_write_with_little_time_left_is_unknown_only_if_it_was_sent() {
    for (left, outcome) in [(700, Written::Unknown), (100, Written::NotApplied)] {
        let (mut cluster, _, lost) = with_a_frozen_cell(plain());
        let (change, frozen) = (Change::set(lost, "1"), std::mem::take(&mut cluster.paused));
        cluster.write(vec![change.clone()]);
        cluster.paused = frozen;
        let began = cluster.now;
        let ticket = cluster.submit(vec![change], began + millis(left));
        assert_eq!(cluster.end_write(ticket), [outcome]);
        assert!(cluster.now - began <= millis(left + 20));
    }
}
