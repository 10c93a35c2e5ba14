//! A commit that passes a limit, or finds no room, does nothing. A large one is cut into shares.

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::Reply;
use huddle_router::{Rejected, Uncommitted};
use huddle_wire::commit::{COMMIT_KEYS_MAX, Commit};
use huddle_wire::limits::VALUE_BYTES_MAX;
use huddle_wire::step::Limit;
use huddle_wire::{CellId, Settings};

use super::{is_decide, on_all, replies, step};
use crate::harness::Cluster;
use crate::shop::{Shop, hashed};

const LARGE_BYTES: usize = 1 << 20;

#[test]
fn a_limit_in_any_cell_refuses_all_and_names_its_step() {
    let mut shop = Shop::open(9, 9);
    let keys = shop.spread_keys();
    for key in &keys {
        let mut commit = on_all("set", &keys, &["a"]);
        commit.steps.push(step("setrange", key, &[&VALUE_BYTES_MAX.to_string(), "a"]));
        assert_eq!(shop.commit(commit), Err(Uncommitted::Limit { step: 3, limit: Limit::String }));
        assert_eq!(shop.values(&keys), ["-"; 3]);
    }
}

#[test]
fn replies_count_together() {
    let mut shop = Shop::open(9, 9);
    let (keys, value) = (shop.spread_keys(), "a".repeat(1000));
    shop.commit(on_all("set", &keys, &[&value])).unwrap();
    for (reply_bytes_max, first_refused) in [(1500, 1), (2500, 2)] {
        let refused = shop.commit(Commit { reply_bytes_max, ..on_all("getdel", &keys, &[]) });
        let Err(Uncommitted::Limit { step, limit: Limit::Reply { bytes } }) = refused else {
            panic!("{refused:?}")
        };
        assert!(step == first_refused && bytes > reply_bytes_max as u64);
    }
    assert_eq!(replies(shop.commit(on_all("getdel", &keys, &[]))), vec![Reply::bulk(value); 3]);
}

#[test]
fn a_prepared_share_has_its_room() {
    let settings = Settings { capacity_bytes: 10_000, ..hashed() };
    let mut shop = Shop::empty(Cluster::new(6, 6, settings));
    let (keys, rival, value) =
        (shop.spread_keys(), shop.keys_of(0, 2).split_off(1), "a".repeat(6000));
    let ticket = shop.begin(on_all("set", &keys, &[&value]));
    let decide = shop.intercept(is_decide);
    assert_eq!(
        shop.commit(on_all("set", &rival, &[&value])),
        Err(Uncommitted::Full { step: Some(0) })
    );
    shop.deliver_late(decide);
    shop.end(ticket).unwrap();

    shop.commit(on_all("set", &keys, &[&value.to_uppercase()])).expect("overwriting needs no room");
    let both = [keys[1].clone(), rival[0].clone()];
    assert_eq!(
        shop.commit(on_all("set", &both, &[&value])),
        Err(Uncommitted::Full { step: Some(1) })
    );
    assert_eq!(shop.values(&both), [&value.to_uppercase(), "-"]);
    shop.commit(on_all("del", &[keys.clone(), rival].concat(), &[])).expect("a delete always fits");
    shop.settle();
    assert_eq!(shop.status_of(CellId(0)).bytes, 0);
}

#[test]
fn the_most_keys_are_one_commit_and_more_are_refused() {
    let mut shop = Shop::open(6, 6);
    let keys = Vec::from_iter((0..=COMMIT_KEYS_MAX).map(|it| Bytes::from(format!("key:{it}"))));
    let now = shop.now;
    let refused = shop.router().commit(now, on_all("incr", &keys, &[]), Time::NEVER);
    assert_eq!(refused, Err(Rejected::TooManyKeys));
    let counts = replies(shop.commit(on_all("incr", &keys[1..], &[])));
    assert!(counts == vec![Reply::Integer(1); COMMIT_KEYS_MAX]);

    let large = on_all("set", &keys[..65], &[&"a".repeat(LARGE_BYTES)]);
    assert_eq!(shop.router().commit(now, large, Time::NEVER), Err(Rejected::CommitTooLarge));
}

#[test]
fn short_steps_on_large_items_are_spread_over_entries() {
    let mut shop = Shop::open(3, 3);
    let (keys, value) = (shop.keys_of(0, 30), "a".repeat(LARGE_BYTES - 1));
    shop.commit(on_all("set", &keys, &[&value])).unwrap();
    let length = Reply::Integer(LARGE_BYTES as i64);
    assert_eq!(replies(shop.commit(on_all("append", &keys, &["a"]))), vec![length; 30]);
    for _ in 0..40 {
        let values = replies(shop.commit(on_all("getex", &keys[..3], &[])));
        assert!(values == vec![Reply::bulk(value.clone() + "a"); 3]);
    }
}
