//! A leader revokes exactly the copies that it has granted, and in batches if they are many.

use std::time::Duration;

use huddle_base::Time;
use huddle_commands::changes::Change;
use huddle_wire::commit::Lock;
use huddle_wire::copies::HolderSays;
use huddle_wire::{CellId, KeyHash};

use crate::holders::{confirm_revocations, fenced, fill, is_grant, revoked, say, session};
use crate::sessions::time_to_write;
use crate::shop::{ITEMS, Shop, key};

#[test]
fn a_copy_that_is_asked_for_beside_an_absent_key_is_revoked() {
    let mut shop = Shop::open(3, 3);
    let (leader, copied) = (shop.leader_of(CellId(0)).unwrap(), ITEMS.end - 1);
    say(&mut shop, leader, session(77, 1), fill(copied..copied + 2));
    shop.wait_until("it is granted", |cluster| cluster.told.iter().any(is_grant));

    shop.begin_write((copied - 1..copied + 2).map(|it| Change::set(key(it), "new")).collect());
    shop.run(Duration::from_millis(20));
    let revoked = Vec::from_iter(shop.told.iter().filter_map(revoked));
    assert_eq!(revoked, [[KeyHash::of(&key(copied))]]);
}

/// So many that one write to an item that all hold uses up a quiet leader's burst.
const HOLDERS: u64 = 300;

/// A cell whose first three items are copied by many servers, which the test plays by hand.
fn with_many_holders() -> Shop {
    with_many_holders_of(3)
}

fn with_many_holders_of(items: u32) -> Shop {
    let mut shop = Shop::open(3, 3);
    let leader = shop.leader_of(CellId(0)).unwrap();
    for holder in 1000..1000 + HOLDERS {
        say(&mut shop, leader, session(holder, 1), fill(0..items));
        shop.step();
    }
    shop.wait_until("all are granted", |cluster| {
        cluster.told.iter().filter(|it| is_grant(it)).count() as u64 == HOLDERS * u64::from(items)
    });
    shop
}

/// Begins a write, and returns how many items each revocation of the next 10 ms names.
fn revocations_after_writing(shop: &mut Shop, item: u32) -> Vec<usize> {
    shop.begin_write(vec![Change::set(key(item), "new")]);
    revocations_within(shop, Duration::from_millis(10))
}

fn revocations_within(shop: &mut Shop, span: Duration) -> Vec<usize> {
    shop.run(span);
    let sizes = shop.told.drain(..).filter_map(|notice| revoked(&notice).map(<[_]>::len));
    sizes.collect()
}

#[test]
fn a_leader_that_has_sent_many_revocations_sends_the_next_together() {
    let mut shop = with_many_holders();
    for item in 0..3 {
        shop.begin_write(vec![Change::set(key(item), "new")]);
    }
    let sizes = revocations_within(&mut shop, Duration::from_millis(10));
    assert_eq!(sizes, [[1; HOLDERS as usize], [2; HOLDERS as usize]].concat());
}

#[test]
fn a_batch_of_revocations_delays_no_write_to_an_item_without_copies() {
    let mut shop = with_many_holders();
    let alone = time_to_write(&mut shop, 3..4);
    for item in 0..2 {
        shop.begin_write(vec![Change::set(key(item), "new")]);
    }
    assert!(time_to_write(&mut shop, 3..4) <= alone);
}

#[test]
fn writes_that_arrive_just_as_a_batch_is_due_do_not_put_it_off() {
    let mut shop = with_many_holders_of(100);
    revocations_after_writing(&mut shop, 0);
    let (began, first) = (shop.now, KeyHash::of(&key(1)));
    for item in 1..100 {
        shop.begin_write(vec![Change::set(key(item), "new")]);
        shop.step();
        if shop.told.iter().filter_map(revoked).any(|items| items.contains(&first)) {
            break;
        }
    }
    assert!(shop.now - began < Duration::from_millis(10), "it waited {:?}", shop.now - began);
}

// If every answer is equally late, it is the leader that is behind.
#[test]
fn a_leader_that_hears_all_its_holders_late_does_not_fence_them_all() {
    let mut shop = with_many_holders();
    let write = shop.begin_write(vec![Change::set(key(0), "new")]);
    shop.run(Duration::from_millis(400));
    confirm_revocations(&mut shop);
    shop.end_write(write);
    shop.run(Duration::from_secs(1));
    let fenced = fenced(&shop);
    assert!(
        fenced.len() as u64 <= HOLDERS / 2,
        "{} of {HOLDERS} holders were fenced",
        fenced.len()
    );
}

#[test]
fn a_busy_key_is_written_while_a_holders_list_is_still_to_come() {
    let mut shop = Shop::open(3, 3);
    let old = shop.leader_of(CellId(0)).unwrap();
    say(&mut shop, old, session(77, 1), fill(0..1));
    shop.wait_until("it is granted", |cluster| cluster.told.iter().any(is_grant));
    shop.kill(old);
    while shop.leader_of(CellId(0)).is_none() {
        shop.step();
    }
    let leader = shop.leader_of(CellId(0)).unwrap();
    say(&mut shop, leader, session(77, 1), HolderSays::Hello);
    let first = shop.begin_write(vec![Change::set(key(0), "new")]);
    // Each revocation is confirmed only once the next write has come.
    for _ in 0..50 {
        let earlier = std::mem::take(&mut shop.told);
        shop.begin_write(vec![Change::set(key(0), "new")]);
        shop.run(Duration::from_millis(10));
        let later = std::mem::replace(&mut shop.told, earlier);
        confirm_revocations(&mut shop);
        shop.told = later;
    }
    assert!(shop.finished.contains_key(&first), "the first write still waits");
}

#[test]
fn a_key_is_not_copied_again_while_a_write_to_it_waits_for_a_scripts_turn() {
    let mut shop = Shop::open(3, 3);
    let (leader, hold) = (shop.leader_of(CellId(0)).unwrap(), Duration::from_millis(50));
    for _ in 0..20 {
        let (now, lock) = (shop.now, Lock { keys: vec![key(0)], rank: None, hold, is_bare: false });
        shop.router().lock(now, lock, Time::NEVER).unwrap();
    }
    shop.run(hold / 2);
    let write = shop.begin_write(vec![Change::set(key(0), "new")]);
    for _ in 0..20 {
        say(&mut shop, leader, session(77, 1), fill(0..1));
        shop.run(Duration::from_millis(10));
        confirm_revocations(&mut shop);
    }
    assert!(shop.finished.contains_key(&write), "each revocation cost it its place");
}
