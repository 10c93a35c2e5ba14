//! Writes: each is applied at most once, and "not applied" is certain.

use bytes::Bytes;
use huddle_router::{Change, Rejected, Written};
use huddle_wire::data::Condition;
use huddle_wire::limits::VALUE_BYTES_MAX;
use huddle_wire::{CellId, ServerId};

use crate::plain;
use crate::stage::{Stage, keys, millis, seats};

const CELL: CellId = CellId(0);
const CREATED: Written = Written::Applied { existed: false };
const REPLACED: Written = Written::Applied { existed: true };

fn connected() -> Stage {
    let mut stage = Stage::warm(1, plain());
    assert_eq!(stage.write(vec![Change::set("a", "0")]), [CREATED]);
    stage
}

#[test]
fn changes_follow_redirects_and_those_to_one_key_keep_their_order() {
    let (mut stage, key) = (Stage::warm(2, plain()), keys("a", 1));
    stage.put(&key, Some(CellId(1 - stage.home(&key[0]).0)));
    let written = stage.write(vec![
        Change::set("a0", "1").when(Condition::Absent),
        Change::delete("a0"),
        Change::set("b", "1"),
        Change::set("a0", "2"),
        Change::set("a0", "3"),
    ]);
    assert_eq!(written, [Written::ConditionFailed, REPLACED, CREATED, CREATED, REPLACED]);
    assert_eq!(stage.items[&key[0]].value, "3");
}

#[test]
fn a_write_lost_with_its_connection_is_unknown_and_never_sent_again() {
    let mut stage = connected();
    let ticket = stage.begin_write(vec![Change::set("a", "1"), Change::set("a", "2")]);
    stage.kill(stage.leader(CELL));
    stage.elect(CELL, Some(ServerId(0)));
    assert_eq!(stage.end_write(ticket), [Written::Unknown, Written::NotApplied]);
    stage.wait(millis(5000));
    assert_eq!(stage.requests.len(), 1);
}

#[test]
fn a_write_to_a_paused_leader_is_unknown_and_later_writes_find_the_new_one() {
    let mut stage = connected();
    stage.paused.insert(stage.leader(CELL));
    let stuck = stage.begin_write(vec![Change::set("a", "1")]);
    stage.wait(millis(850));
    assert_eq!(stage.requests.len(), 1);
    stage.elect(CELL, Some(ServerId(0)));
    assert_eq!(stage.write(vec![Change::set("b", "1")]), [CREATED]);
    assert_eq!(stage.end_write(stuck), [Written::Unknown]);
}

#[test]
fn a_refused_write_waits_out_an_election() {
    let mut stage = connected();
    stage.kill(stage.leader(CELL));
    let ticket = stage.begin_write(vec![Change::set("a", "1")]);
    stage.wait(millis(850));
    stage.elect(CELL, Some(ServerId(0)));
    let elected = stage.now;
    assert_eq!(stage.end_write(ticket), [REPLACED]);
    assert!(stage.now - elected < millis(100));
}

#[test]
fn a_write_that_was_only_refused_or_never_left_is_not_applied() {
    let mut stage = connected();
    stage.clogged.extend(seats(CELL));
    assert_eq!(stage.write(vec![Change::set("a", "1")]), [Written::NotApplied]);
    stage.clogged.clear();
    stage.elect(CELL, None);
    assert_eq!(stage.write(vec![Change::set("a", "1")]), [Written::NotApplied]);
}

#[test]
fn large_values_go_in_separate_requests_and_too_large_ones_nowhere() {
    let mut stage = connected();
    let value = Bytes::from(vec![0; VALUE_BYTES_MAX + 1]);
    let changes = keys("b", 3).into_iter().map(|key| Change::set(key, value.slice(1..)));
    assert_eq!(stage.write(changes.collect()), [CREATED; 3]);
    assert_eq!(stage.requests.len(), 3);
    let refusal = stage.router.write(stage.now, vec![Change::set("c", value)]);
    assert_eq!(refusal, Err(Rejected::ValueTooLong));
}
