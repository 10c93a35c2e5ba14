//! A watch of an absent key stores nothing, and still notices any change (bug 480).

use bytes::Bytes;
use huddle_router::Uncommitted;
use huddle_wire::CellId;
use huddle_wire::commit::Commit;
use huddle_wire::coordination::Order;

use super::{on_all, step};
use crate::seconds;
use crate::shop::{Shop, key};

/// Watches the keys, and gives a transaction that expects them to be unchanged.
pub fn watching(shop: &mut Shop, keys: &[Bytes]) -> Commit {
    let watched = shop.commit(Commit { watched: keys.to_vec(), ..Commit::default() }).unwrap();
    Commit { expected: keys.iter().cloned().zip(watched.versions).collect(), ..Commit::default() }
}

fn come_and_go(keys: &[Bytes]) -> Commit {
    Commit::of([on_all("set", keys, &["1"]).steps, on_all("del", keys, &[]).steps].concat())
}

#[track_caller]
fn assert_conflict(ended: Result<impl Sized, Uncommitted>) {
    assert_eq!(ended.err(), Some(Uncommitted::Conflict), "it missed a change");
}

#[test]
fn it_notices_a_key_that_comes_and_goes_in_any_share() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    let each = Vec::from_iter(keys.chunks(1).map(|key| watching(&mut shop, key)));
    shop.commit(on_all("del", &keys, &[])).unwrap();
    each.iter().for_each(|it| _ = shop.commit(it.clone()).expect("nothing was there to delete"));
    shop.commit(come_and_go(&keys)).unwrap();
    each.into_iter().for_each(|it| assert_conflict(shop.commit(it)));
}

#[test]
fn and_one_whose_entries_are_still_in_the_log() {
    for cells in [1, 2] {
        let mut shop = Shop::open(6, 6);
        let keys = shop.spread_keys();
        let transaction = watching(&mut shop, &keys[..1]);
        let changing = shop.begin(come_and_go(&keys[..cells]));
        let watched = shop.begin(transaction);
        shop.end(changing).unwrap();
        assert_conflict(shop.end(watched));
    }
}

#[test]
fn transactions_that_watch_one_absent_key_do_not_wait_for_each_other() {
    let mut shop = Shop::open(3, 3);
    let keys = shop.keys_of(0, 41);
    let watch = watching(&mut shop, &keys[..1]);
    let start = shop.now;
    shop.commit(watch.clone()).unwrap();
    let (one, start) = (shop.now - start, shop.now);
    let write = |key| shop.begin(Commit { steps: vec![step("incr", key, &[])], ..watch.clone() });
    for ticket in Vec::from_iter(keys[1..].iter().map(write)) {
        shop.end(ticket).unwrap();
    }
    assert!(shop.now - start < 5 * one);
}

#[test]
fn nor_does_a_stream_of_commands_that_change_nothing_keep_one_out() {
    let mut shop = Shop::open(3, 3);
    let keys = shop.keys_of(0, 2);
    let transaction =
        Commit { steps: vec![step("incr", &keys[1], &[])], ..watching(&mut shop, &keys[..1]) };
    let mut tickets = Vec::new();
    for turn in 0..4000 {
        tickets.push(shop.begin(on_all("del", &keys[..1], &[])));
        tickets.extend((turn == 10).then(|| shop.begin(transaction.clone())));
        shop.run(seconds(1) / 1000);
    }
    tickets.into_iter().for_each(|it| _ = shop.end(it).unwrap());
    assert_eq!(shop.values(&keys), ["-", "1"]);
}

#[test]
fn it_outlasts_other_writes_minutes_an_election_and_a_restart() {
    let mut shop = Shop::open(3, 3);
    let keys = shop.keys_of(0, 3);
    shop.commit(come_and_go(&keys)).unwrap();
    let [kept, broken] = [0, 1].map(|at| watching(&mut shop, &keys[at..=at]));
    shop.commit(on_all("set", &keys[2..], &["1"])).unwrap();
    shop.run(seconds(130));
    let leader = shop.leader_of(CellId(0)).unwrap();
    shop.kill(leader);
    shop.commit(kept.clone()).unwrap();
    shop.start(leader);
    let restart = |shop: &mut Shop| {
        shop.run(seconds(15));
        (0..3).for_each(|server| shop.kill(server));
        (0..3).for_each(|server| shop.start(server));
        shop.wait_until_ready();
    };
    restart(&mut shop);
    shop.commit(kept).unwrap();
    shop.commit(come_and_go(&keys[1..2])).unwrap();
    restart(&mut shop);
    assert_conflict(shop.commit(broken));
}

#[test]
fn it_notices_a_key_that_came_and_went_in_another_cell() {
    let mut shop = Shop::open(6, 6);
    let item = shop.native_of(CellId(0));
    let keys = [key(item)];
    shop.commit(on_all("del", &keys, &[])).unwrap();
    let transaction = watching(&mut shop, &keys);
    shop.commit(on_all("set", &keys, &["1"])).unwrap();
    assert_eq!(shop.gather(item..item + 1, CellId(1)), 1);
    shop.commit(on_all("del", &keys, &[])).unwrap();
    let away = watching(&mut shop, &keys);
    shop.commit(come_and_go(&keys)).unwrap();
    for _ in 0..2 {
        assert_conflict(shop.commit(transaction.clone()));
        assert_conflict(shop.commit(away.clone()));
        shop.run(seconds(70));
    }
}

#[test]
fn or_while_its_slot_had_another_home() {
    let mut shop = Shop::open(6, 3);
    let keys = shop.keys_of(0, 40);
    let each = Vec::from_iter(keys.chunks(1).map(|key| watching(&mut shop, key)));
    shop.order(Order::AddCell).unwrap();
    shop.run(seconds(30));
    assert!(shop.map().cell(CellId(1)).is_some());
    shop.commit(come_and_go(&keys)).unwrap();
    shop.order(Order::DrainCell(CellId(1))).unwrap();
    shop.trade_until("it is gone", |shop| shop.is_removed(CellId(1)));
    each.into_iter().for_each(|it| assert_conflict(shop.commit(it)));
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "it missed a change")]
fn a_leader_that_judges_too_early_is_caught() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::JudgeWatchEarly));
    and_one_whose_entries_are_still_in_the_log();
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "it missed a change")]
fn so_is_a_commit_that_leaves_no_date() {
    huddle_base::planted::plant(Some(huddle_base::planted::Bug::ForgetPassingKey));
    it_notices_a_key_that_comes_and_goes_in_any_share();
}
