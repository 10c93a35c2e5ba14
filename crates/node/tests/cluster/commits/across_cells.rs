//! A commit across cells takes effect in all of them or in none, whoever dies meanwhile.

use huddle_base::planted::{self, Bug};
use huddle_commands::Reply;
use huddle_router::{Options, Output, Resolution, Uncommitted};
use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::commit::{Commit, Version};
use huddle_wire::control::Control;
use huddle_wire::coordination::Order;
use huddle_wire::keyspace::{Cursor, List};
use huddle_wire::{CellId, ConnectionId, KeyHash, RequestId};

use super::{is_decide, is_settle, on_all, replies, request_in, step};
use crate::harness::Packet;
use crate::seconds;
use crate::shop::{Shop, key};

fn is_prepare(packet: &Packet) -> bool {
    matches!(request_in(packet), Some((_, CommitRequest::Prepare { .. })))
}

#[test]
fn replies_come_in_the_order_of_the_steps_and_moved_keys_are_found() {
    let mut shop = Shop::open(9, 9);
    shop.gather(0..20, CellId(1));
    shop.restart_router(Options::default());
    let keys = Vec::from_iter((0..40).chain(0..40).map(key));
    let lengths = (0..80).map(|step| Reply::Integer(8 + step / 40));
    assert_eq!(replies(shop.commit(on_all("append", &keys, &["!"]))), Vec::from_iter(lengths));
    assert_eq!(shop.values(&keys), ["write 1!!"; 80]);
    assert_eq!(shop.commit_counts().0, 0);
}

#[test]
fn one_failed_condition_undoes_all_shares() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    shop.commit(on_all("set", &keys, &["old"])).unwrap();
    for key in &keys {
        let expected = vec![(key.clone(), Version::ABSENT)];
        let refused = shop.commit(Commit { expected, ..on_all("set", &keys, &["new"]) });
        assert_eq!(refused, Err(Uncommitted::Conflict));
        assert_eq!(shop.values(&keys), ["old"; 3]);
    }
}

#[test]
fn any_leaders_death_costs_no_error_at_any_moment() {
    for (cell, steps) in (0..3).flat_map(|cell| (0..20).step_by(2).map(move |steps| (cell, steps)))
    {
        let mut shop = Shop::open(9, 9);
        let keys = shop.spread_keys();
        shop.commit(on_all("incr", &keys, &[])).unwrap();
        let ticket = shop.begin(on_all("incr", &keys, &[]));
        (0..steps).for_each(|_| shop.step());
        let leader = shop.leader_of(CellId(cell)).unwrap();
        shop.kill(leader);
        assert_eq!(replies(shop.end(ticket)), vec![Reply::Integer(2); 3], "{cell}, {steps}");
        assert_eq!(shop.values(&keys), ["2"; 3]);
    }
}

#[test]
fn a_routers_death_leaves_all_or_nothing_and_no_lock() {
    let mut seen = std::collections::BTreeSet::new();
    for steps in 0..24 {
        let mut shop = Shop::open(9, 9);
        let keys = shop.spread_keys();
        shop.begin(on_all("incr", &keys, &[]));
        (0..steps).for_each(|_| shop.step());
        shop.restart_router(Options::default());
        shop.finished.clear();
        shop.run(seconds(2));
        assert_eq!(shop.commit_counts().0, 0);
        seen.insert(shop.values(&keys).concat());
    }
    assert_eq!(Vec::from_iter(seen), ["---", "111"]);
}

#[test]
fn readers_and_scans_wait_for_a_share_that_is_decided() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    shop.loses = Box::new(is_settle);
    shop.decide(on_all("set", &keys, &["new"]));
    let (now, from) = (shop.now, Cursor::of(KeyHash::of(&keys[0])));
    let scan =
        shop.router().list(now, List { from, after: None, database: None, count: 1 }).unwrap();
    assert_eq!(shop.values(&keys), ["new"; 2]);
    let Output::Listed(_, Some(page)) = shop.finish(scan) else { panic!("no page came") };
    assert_eq!(page.keys[0], keys[0]);
}

#[test]
fn a_late_copy_of_a_prepare_has_no_second_effect() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    let ticket = shop.begin(on_all("incr", &keys, &[]));
    shop.wait_until("it is sent", |shop| shop.network.iter().any(is_prepare));
    let Some(Packet::Request(_, copy)) = shop.network.iter().find(|it| is_prepare(it)).cloned()
    else {
        unreachable!()
    };
    shop.end(ticket).unwrap();
    shop.run(seconds(1));
    shop.deliver_late(copy);
    assert_eq!(shop.values(&keys), ["1"; 2]);
}

#[test]
fn a_cell_that_is_down_locks_no_key_of_the_others() {
    for cell in [1, 2] {
        let mut shop = Shop::open(9, 9);
        let keys = shop.spread_keys();
        shop.commit(on_all("set", &keys, &["old"])).unwrap();
        shop.run(seconds(1));
        shop.kill_cell(cell);
        let ticket = shop.begin(on_all("set", &keys, &["new"]));
        shop.run(seconds(1) / 2);
        assert_eq!(shop.commit_counts().0, 0);
        let keys_there = vec![keys[usize::from(cell)].clone()];
        assert_eq!(shop.end(ticket), Err(Uncommitted::Unreachable { keys: keys_there }));
        assert_eq!(shop.values(&keys[..1]), ["old"]);
    }
}

#[test]
fn shares_wait_for_their_deciding_cell_and_are_dropped_if_it_is_lost() {
    let mut shop = Shop::open(12, 9);
    let keys = shop.spread_keys();
    let ticket = shop.begin(on_all("set", &keys, &["new"]));
    shop.intercept(is_decide);
    shop.kill_cell(2);
    assert_eq!(shop.end(ticket), Err(Uncommitted::Unknown { keys: keys.clone() }));
    assert_eq!(shop.values(&keys), ["?"; 3]);

    crate::recovery::lose(&mut shop, CellId(2));
    shop.run(seconds(60));
    crate::tool::recover(&mut shop, &[], &[2]);
    shop.wait_until("it has recovered", |shop| shop.map().losses.step.is_none());
    shop.wait_until("it is resolved", |shop| !shop.resolved.is_empty());
    assert_eq!(shop.resolved[&ticket], Resolution::Forgotten);
    assert_eq!(shop.values(&keys), ["-"; 3]);
}

/// A pipeline sets two keys in each of three cells. Gives the first four, once its deciding cell has died.
fn sound_keys_after_a_pipeline(units: [u32; 6]) -> Vec<String> {
    let mut shop = Shop::open(9, 9);
    let keys = Vec::from_iter((0..3).flat_map(|cell| shop.keys_of(cell, 2)));
    let ticket = shop.begin(Commit { units: units.into(), ..on_all("set", &keys, &["new"]) });
    let decide = shop.intercept(is_decide);
    let (now, leader) = (shop.now, shop.leader_of(CellId(2)).unwrap());
    shop.node(leader).handle_request(now, ConnectionId(0), decide);
    shop.run(seconds(1) / 10);
    let servers = shop.kill_cell(2);
    assert_eq!(shop.end(ticket), Err(Uncommitted::Unknown { keys: keys.clone() }));
    let meanwhile = shop.values(&keys[..4]);

    servers.into_iter().for_each(|server| shop.start(server));
    shop.wait_until("it is resolved", |shop| !shop.resolved.is_empty());
    shop.run(seconds(5));
    let ends = std::collections::BTreeSet::from_iter(units.into_iter().zip(shop.values(&keys)));
    assert!(ends.iter().is_sorted_by(|left, right| left.0 < right.0), "a unit is torn: {ends:?}");
    assert_eq!(shop.commit_counts().0, 0);
    meanwhile
}

#[test]
fn a_pipeline_leaves_no_key_locked_for_a_command_of_one_sound_cell() {
    assert_eq!(sound_keys_after_a_pipeline([0, 1, 2, 2, 4, 5]), ["-"; 4]);
    assert_eq!(sound_keys_after_a_pipeline([0, 1, 2, 3, 1, 5]), ["-", "?", "-", "-"]);
}

/// A cell that the command needs decides, so the other cell's death leaves nothing in doubt there.
#[test]
fn nor_for_its_only_command_of_several_cells() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    let ticket = shop.begin(Commit { units: [0, 0, 2].into(), ..on_all("set", &keys, &["new"]) });
    let decide = shop.intercept(is_decide);
    let servers = shop.kill_cell(2);
    assert_ne!(decide.cell, CellId(2), "its keys are locked");
    shop.deliver_late(decide);
    assert_eq!(shop.values(&keys[..2]), ["new"; 2]);
    let Err(Uncommitted::Unknown { keys: named }) = shop.end(ticket) else { panic!("it is known") };
    assert!(keys.iter().all(|key| named.contains(key)), "{named:?}");
    servers.into_iter().for_each(|server| shop.start(server));
    shop.wait_until("it is resolved", |shop| !shop.resolved.is_empty());
    assert_eq!(shop.resolved[&ticket], Resolution::Committed);
    assert_eq!(shop.values(&keys), ["new"; 3]);
}

// Expected to fail: bug 392. No cell is in all three units.
#[test]
#[should_panic(expected = "its keys are locked")]
fn nor_for_a_command_of_several_sound_cells() {
    assert_eq!(
        sound_keys_after_a_pipeline([0, 1, 1, 3, 0, 3])[1..3],
        ["-"; 2],
        "its keys are locked"
    );
}

/// What the keys hold after their deciding cell has died with the outcome, and has come back.
fn after_unknown_outcome(bug: Option<Bug>) -> Vec<String> {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    planted::plant(bug);
    let ticket = shop.begin(on_all("set", &keys, &["new"]));
    let decide = shop.intercept(is_decide);
    let (now, leader) = (shop.now, shop.leader_of(CellId(1)).unwrap());
    shop.node(leader).handle_request(now, ConnectionId(0), decide);
    shop.run(seconds(1) / 10);
    let servers = shop.kill_cell(1);
    assert_eq!(shop.end(ticket), Err(Uncommitted::Unknown { keys: keys.clone() }));
    shop.run(seconds(1));
    servers.into_iter().for_each(|server| shop.start(server));
    shop.wait_until("it is resolved", |shop| !shop.resolved.is_empty());
    assert_eq!(shop.resolved[&ticket], Resolution::Committed);
    shop.values(&keys)
}

#[test]
fn a_commit_of_unknown_outcome_is_whole_too() {
    assert_eq!(after_unknown_outcome(None), ["new"; 2]);
    if cfg!(debug_assertions) {
        assert_eq!(after_unknown_outcome(Some(Bug::AbortUnknownCommit)), ["-", "new"]);
    }
}

/// Bug 582.
#[test]
fn a_commit_is_confirmed_or_resolved_only_once_each_of_its_cells_has_logged_the_verdict() {
    for is_decision_heard in [true, false] {
        let mut shop = Shop::open(6, 6);
        let keys = shop.spread_keys();
        let ticket = shop.begin(on_all("set", &keys, &["new"]));
        let decide = shop.intercept(is_decide);
        let servers = shop.kill_cell(0);
        if !is_decision_heard {
            shop.loses = Box::new(|packet| request_in(packet).is_some());
        }
        shop.deliver_late(decide);
        assert_eq!(shop.end(ticket), Err(Uncommitted::Unknown { keys: keys.clone() }));
        shop.loses = Box::new(|_| false);
        shop.run(seconds(10));
        assert!(shop.resolved.is_empty() && shop.values(&keys[1..]) == ["new"]);
        servers.into_iter().for_each(|server| shop.start(server));
        shop.wait_until("it is resolved", |shop| !shop.resolved.is_empty());
        assert_eq!(shop.resolved[&ticket], Resolution::Committed);
        assert_eq!(shop.values(&keys), ["new"; 2]);
    }
}

#[test]
fn the_death_of_a_leader_that_has_yet_to_hear_the_verdict_costs_no_error() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    let ticket = shop.decide(on_all("set", &keys, &["new"]));
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.kill(leader);
    shop.end(ticket).unwrap();
}

#[test]
fn a_deciding_cell_keeps_its_verdict_for_a_cell_that_is_long_away() {
    let mut shop = Shop::open(6, 6);
    let keys = shop.spread_keys();
    shop.loses = Box::new(is_settle);
    shop.decide(on_all("set", &keys, &["new"]));
    let servers = shop.kill_cell(0);
    shop.restart_router(Options::default());
    shop.run(seconds(300));
    servers.into_iter().for_each(|server| shop.start(server));
    shop.wait_until_ready();
    shop.run(seconds(3));
    assert_eq!(shop.values(&keys), ["new"; 2]);
    shop.run(seconds(300));
    assert_eq!(shop.commit_counts(), (0, 0));
}

#[test]
fn commits_go_on_while_a_cell_is_added_and_others_are_drained() {
    let mut shop = Shop::open(12, 9);
    let (counters, mut count) = (shop.spread_keys(), 0);
    let mut commit_until = |shop: &mut Shop, is_over: &dyn Fn(&Shop) -> bool| {
        while !is_over(shop) {
            count += 1;
            assert!(count < 20_000, "it never ended: {}", shop.describe());
            // Each round also makes keys, and deletes those of the last.
            let fresh = |round: i64| (0..8).map(move |it| format!("fresh:{round}:{it}").into());
            let mut commit = on_all("incr", &counters, &[]);
            commit.steps.extend(fresh(count).map(|key| step("incr", &key, &[])));
            commit.steps.extend(fresh(count - 1).map(|key| step("del", &key, &[])));
            let expected = [vec![count; 3], vec![1; 8], vec![(count > 1).into(); 8]].concat();
            assert_eq!(
                replies(shop.commit(commit)),
                Vec::from_iter(expected.into_iter().map(Reply::Integer))
            );
        }
    };
    shop.order(Order::AddCell).unwrap();
    commit_until(&mut shop, &|shop| crate::share_of_slots(shop, CellId(3)) == 16_384);
    for cell in [CellId(3), CellId(0)] {
        shop.order(Order::DrainCell(cell)).unwrap();
        commit_until(&mut shop, &|shop| shop.is_removed(cell));
    }
}

#[test]
fn a_drain_moves_an_item_that_is_locked_nearly_all_the_time() {
    let mut shop = Shop::open(9, 9);
    let counters = shop.spread_keys();
    shop.order(Order::DrainCell(CellId(0))).unwrap();
    let (deadline, mut count) = (shop.now + seconds(60), 0);
    while !shop.is_removed(CellId(0)) {
        assert!(shop.now < deadline, "the item stays");
        let ticket = shop.begin(on_all("incr", &counters, &[]));
        shop.loses = Box::new(is_decide);
        shop.run(seconds(1) / 5);
        shop.loses = Box::new(|_| false);
        count += 1;
        assert_eq!(replies(shop.end(ticket)), vec![Reply::Integer(count); 3]);
    }
}

#[test]
fn an_order_finds_the_keys_of_a_commit_that_is_only_just_confirmed() {
    let mut shop = Shop::open(6, 6);
    shop.write(1000..1020);
    shop.gather(1000..1020, CellId(1));
    assert_eq!(shop.locate(1000..1020), [CellId(1); 20]);
}

#[test]
fn a_locked_item_expires_only_if_its_commit_is_decided_too_late() {
    for (is_held_up, reply, value) in
        [(is_settle as fn(&Packet) -> bool, 1, "write 1"), (is_decide, 0, "-")]
    {
        let mut shop = Shop::open(6, 6);
        let (item, other) = (shop.native_of(CellId(0)), shop.keys_of(1, 1).remove(0));
        shop.commit(on_all("pexpire", &[key(item)], &["300"])).unwrap();
        let steps = vec![step("persist", &key(item), &[]), step("set", &other, &["a"])];
        let ticket = shop.begin(Commit::of(steps));
        let request = shop.intercept(is_held_up);
        shop.run(seconds(2) / 5);
        shop.deliver_late(request);
        assert_eq!(replies(shop.end(ticket))[0], Reply::Integer(reply));
        assert_eq!(shop.values(&[key(item), other]), [value, "a"]);
    }
}

#[test]
fn a_locked_item_does_not_move() {
    let mut shop = Shop::open(6, 6);
    let (item, other) = (shop.native_of(CellId(0)), shop.keys_of(1, 1).remove(0));
    let ticket = shop.begin(on_all("append", &[key(item), other.clone()], &["a"]));
    let decide = shop.intercept(is_decide);
    let (leader, keys) = (shop.leader_of(CellId(0)).unwrap(), vec![key(item)]);
    shop.tell(leader, Control::Move { id: RequestId(1), target: CellId(1), keys });
    shop.run(seconds(2) / 5);
    assert!(shop.node(leader).cell().unwrap().inspect(&key(item)).owned.is_some(), "it has moved");
    shop.deliver_late(decide);
    assert_eq!(replies(shop.end(ticket)), [Reply::Integer(8), Reply::Integer(1)]);
    shop.run(seconds(5));
    assert_eq!(shop.values(&[key(item), other]), ["write 1a", "a"]);
}
