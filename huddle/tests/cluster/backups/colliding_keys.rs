//! Keys that a client has made to share one hash.

use huddle_wire::KeyHash;
use huddle_wire::keyspace::Cursor;
use redis::{Commands, Connection, cmd};
use tokio::runtime::Runtime;

use super::{entries_of, report};
use crate::library::connect;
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
    assert_eq!(scan(std::slice::from_mut(&mut redis)).1, pairs.len());
    report(&cluster, "backup --to", &path);
    assert_eq!(entries_of(&path).len(), pairs.len());
    cmd("FLUSHALL").exec(&mut redis).unwrap();
    assert_eq!(cmd("DBSIZE").query(&mut redis), Ok(0));
}

/// The same trick, in 240 bytes.
fn long_key(number: usize) -> Vec<u8> {
    [&b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe"[..], format!("{number:08}").as_bytes(), &[b'x'; 224]]
        .concat()
}

/// Every key that a whole `SCAN` gives, sorted, and the most that one step gave.
fn scan(redis: &mut [Connection]) -> (Vec<Vec<u8>>, usize) {
    let (mut all, mut cursor, mut most) = (Vec::new(), 0, 0);
    for turn in (0..redis.len()).cycle() {
        let step = cmd("SCAN").arg(cursor).arg("COUNT").arg(1000).clone();
        let (next, keys): (i64, Vec<Vec<u8>>) =
            eventually("a step", || step.query(&mut redis[turn]).ok());
        assert!(next.abs() < 1 << 53, "a double can't hold {next}");
        assert!(next >= 0, "phpredis takes {next} for the end");
        (cursor, most) = (next, most.max(keys.len()));
        all.extend(keys);
        if cursor == 0 {
            break;
        }
    }
    all.sort_unstable();
    (all, most)
}

#[test]
#[ignore = "long"]
fn more_keys_under_one_hash_than_a_frame_takes_are_scanned_backed_up_and_flushed() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateways = 2;
        // Too little for all of the keys in one step.
        options.gateway_args.push("--buffer-bytes=33554432".into());
    });
    let path = cluster.scratch.path().join("shop");
    let mut gateways: Vec<_> =
        cluster.manifest.gateways.iter().map(|it| redis(&it.address)).collect();
    let mut all: Vec<_> = keys("item", 2000).into_iter().map(String::into_bytes).collect();
    all.extend((0..54_000).map(long_key));
    all.sort_unstable();
    assert_eq!(KeyHash::of(&long_key(1)), KeyHash::of(&long_key(2)));
    for keys in all.chunks(500) {
        let pairs: Vec<_> = keys.iter().map(|key| (key, 1)).collect();
        wait_until("the keys are written", || gateways[0].mset::<_, _, ()>(&pairs).is_ok());
    }

    let (scanned, most) = scan(&mut gateways);
    assert!(scanned == all && most <= 8192, "{} keys, up to {most} a step", scanned.len());
    let redis = &mut gateways[0];
    let count =
        |redis: &mut Connection| eventually("a count", || cmd("DBSIZE").query::<usize>(redis).ok());
    let listed: Vec<Vec<u8>> = eventually("the keys", || redis.keys("item*").ok());
    assert_eq!((listed.len(), count(redis)), (2000, all.len()));
    report(&cluster, "backup --to", &path);
    assert_eq!(entries_of(&path).len(), all.len());
    wait_until("it is flushed", || cmd("FLUSHALL").exec(redis).is_ok());
    assert_eq!(count(redis), 0);
}

#[test]
fn a_gateway_with_the_memory_scans_a_crowd_with_cursors_that_any_client_and_gateway_takes() {
    let cluster = TestCluster::start(3);
    let (mut redis, all) = (cluster.redis(), Vec::from_iter((0..54_000).map(long_key)));
    for keys in all.chunks(500) {
        let pairs: Vec<_> = keys.iter().map(|key| (key, 1)).collect();
        wait_until("the keys are written", || redis.mset::<_, _, ()>(&pairs).is_ok());
    }
    assert!(scan(std::slice::from_mut(&mut redis)) == (all, 54_000));
}

#[test]
fn a_dump_that_resumes_among_the_empty_keys_twins_leaves_no_key_out() {
    // These share the empty key's cursor, and are listed before it.
    let numbers = [
        0x4b30975db3bc49ac,
        0x9aeb52ecb9a24aa0,
        0x1184d320e99f2947,
        0xab268954e0cd87c4,
        0x82b8bf8723505a83,
    ];
    let mut keys = Vec::from(numbers.map(|number: u64| number.to_be_bytes().to_vec()));
    keys.push(Vec::new());
    keys.sort();
    let cursor = Cursor::of(KeyHash::of(b""));
    assert!(keys.iter().all(|key| Cursor::of(KeyHash::of(key)) == cursor));
    let (cluster, runtime) = (TestCluster::start(3), Runtime::new().unwrap());
    let (mut redis, value) = (cluster.redis(), vec![7_u8; 1 << 20]);
    for key in &keys {
        wait_until("it is written", || redis.set::<_, _, ()>(key, &value).is_ok());
    }
    let client = connect(&cluster, &runtime, Default::default());
    let (mut dumped, mut after, mut pages) = (Vec::new(), None, 0);
    while pages == 0 || after.is_some() {
        let dump = || client.dump(cursor..Cursor(cursor.0 + 1), after.as_ref(), 10, 2 << 20);
        let page = eventually("a page", || runtime.block_on(dump()).ok());
        dumped.extend(page.entries.into_iter().map(|entry| entry.key.to_vec()));
        (after, pages) = (page.after, pages + 1);
    }
    dumped.sort();
    assert!(pages > 1);
    assert_eq!(dumped, keys);
}
