//! Keys that a client has made to share one hash.

use huddle_wire::KeyHash;
use redis::{Commands, cmd};

use super::{entries_of, report};
use crate::support::*;

/// Eight bytes of XXH3's public secret make it ignore the next eight.
fn colliding_key(number: usize) -> Vec<u8> {
    let secret = b"\xde\xd4\x6d\xe9\x83\x90\x97\xdb";
    [&b"session:________"[..], secret, format!("{number:08}").as_bytes()].concat()
}

#[test]
fn large_values_under_one_hash_are_backed_up() {
    assert_eq!(KeyHash::of(&colliding_key(1)), KeyHash::of(&colliding_key(2)));
    let cluster = TestCluster::start(3);
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("shop"));
    fill(&mut redis, &keys("item", 2000));
    (0..11).for_each(|number| redis.set(colliding_key(number), vec![7_u8; 1 << 20]).unwrap());
    report(&cluster, "backup --retry-for 10 --to", &path);
    assert_eq!(entries_of(&path).len(), 2011);
}

#[test]
fn more_keys_under_one_hash_than_one_call_takes_are_listed_backed_up_and_flushed() {
    let cluster = TestCluster::start(3);
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("shop"));
    let pairs: Vec<_> = (0..66_000).map(|number| (colliding_key(number), 1)).collect();
    for pairs in pairs.chunks(500) {
        wait_until("the keys are written", || redis.mset::<_, _, ()>(pairs).is_ok());
    }
    assert_eq!(redis.keys::<_, Vec<Vec<u8>>>("*").unwrap().len(), pairs.len());
    report(&cluster, "backup --to", &path);
    assert_eq!(entries_of(&path).len(), pairs.len());
    cmd("FLUSHALL").exec(&mut redis).unwrap();
    assert_eq!(cmd("DBSIZE").query(&mut redis), Ok(0));
}
