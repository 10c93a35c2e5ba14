//! Strings of the greatest length, on every path that an item can take.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use huddle_launch::Process;
use huddle_wire::limits::VALUE_BYTES_MAX;
use redis::{Commands, Connection, RedisResult, cmd, pipe};

use crate::gateway_floods::peak_bytes;
use crate::load::Load;
use crate::support::*;

const NO_ERRORS: [&str; 0] = [];

/// No two seeds give the same string, nor do two places in one have the same bytes.
fn longest(seed: usize) -> Vec<u8> {
    let word =
        |place| ((seed << 32 | place) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes();
    Vec::from_iter((0..VALUE_BYTES_MAX / 8).map(word)).into_flattened()
}

fn store(redis: &mut Connection, keys: &[String]) {
    keys.iter().zip(0..).for_each(|(key, seed)| redis.set(key, longest(seed)).unwrap());
}

#[track_caller]
fn check(redis: &mut Connection, keys: &[String]) {
    for (key, seed) in keys.iter().zip(0..) {
        assert!(redis.get::<_, Vec<u8>>(key).unwrap() == longest(seed), "{key} is wrong");
    }
}

fn owners(redis: &mut Connection, keys: &[String]) -> Vec<u16> {
    cmd("HUDDLE.LOCATE").arg(keys).query(redis).unwrap()
}

fn terms(cluster: &TestCluster) -> Vec<u64> {
    let term = |server: &serde_json::Value| server["term"].as_u64().unwrap();
    cluster.servers().iter().map(term).collect()
}

#[track_caller]
fn is_too_long(result: RedisResult<()>) {
    let error = result.unwrap_err().to_string();
    assert!(error.contains("16 MiB") || error.contains(&VALUE_BYTES_MAX.to_string()), "{error}");
}

#[test]
fn every_command_takes_the_longest_string_and_none_makes_a_longer_one() {
    // It judges sizes, not speed. Its transaction takes half of the usual deadline on three idle cores.
    let cluster = TestCluster::start_with(6, |options, _| {
        options.gateway_args.push("--deadline-ms=60000".into());
    });
    let (redis, [one, two]) = (&mut cluster.redis(), [1, 2].map(longest));
    let () = redis.set("a", &one[..VALUE_BYTES_MAX - 3]).unwrap();
    assert_eq!(redis.append("a", &one[VALUE_BYTES_MAX - 3..]), Ok(VALUE_BYTES_MAX));
    is_too_long(redis.append("a", "x"));
    is_too_long(redis.setrange("a", VALUE_BYTES_MAX as isize, "x"));
    for more_bytes in [1, 4 << 20] {
        is_too_long(redis.set("a", vec![7_u8; VALUE_BYTES_MAX + more_bytes]));
    }
    assert!(redis.getset("a", &two) == Ok(one.clone()));
    assert_eq!(redis.getrange("a", -5, -1), Ok(two[VALUE_BYTES_MAX - 5..].to_vec()));
    assert_eq!(redis.setrange("zeros", VALUE_BYTES_MAX as isize - 1, "x"), Ok(VALUE_BYTES_MAX));
    assert_eq!(redis.expire("a", 1000), Ok(true));

    let () = redis.rename("a", "b").unwrap();
    assert_eq!(cmd("COPY").arg("b").arg("a").query(redis), Ok(1));
    assert!(redis.mget(&["a", "b", "a"]) == Ok([&two; 3].map(Vec::clone)));
    let reads = pipe().get("a").strlen("a").getrange("a", 0, -1).get("b").query(redis);
    assert!(reads == Ok((two.clone(), VALUE_BYTES_MAX, two.clone(), two.clone())));

    let swap =
        "local old = redis.call('GET', KEYS[1]) redis.call('SET', KEYS[1], ARGV[1]) return old";
    assert!(
        cmd("EVAL").arg(swap).arg(1).arg("b").arg(&one).query::<Vec<u8>>(redis).unwrap() == two
    );
    cmd("WATCH").arg("b").exec(redis).unwrap();
    let swapped: [Vec<u8>; 2] =
        pipe().atomic().getset("a", &one).getset("b", &two).query(redis).unwrap();
    assert!(swapped == [two.clone(), one.clone()]);
    cmd("WATCH").arg("b").exec(redis).unwrap();
    let () = cluster.redis().setrange("b", 0, &two[..1]).unwrap();
    assert_eq!(pipe().atomic().del("a").query(redis), Ok(None::<(u8,)>));
    assert!(redis.get_del("a") == Ok(one) && redis.get("b") == Ok(two));

    // A hash has the same limit.
    let value = vec![7_u8; huddle_wire::limits::VALUE_BYTES_MAX];
    let error = redis.hset::<_, _, _, ()>("hash", "field", &value).unwrap_err();
    assert!(error.to_string().contains("16 MiB"), "{error}");
    let () = redis.hset("hash", "field", &value[100..]).unwrap();
    assert!(redis.hget("hash", "field") == Ok(value[100..].to_vec()));
}

#[test]
#[ignore = "long"]
fn they_are_moved_drained_backed_up_and_restored_beside_small_requests() {
    let (folder, cluster) = (tempfile::tempdir().unwrap(), TestCluster::start(6));
    let (redis, keys) = (&mut cluster.redis(), keys("long", 5));
    let (load, first_terms) = (Load::start(cluster.address()), terms(&cluster));
    store(redis, &keys);
    wait_until("all are in the second cell", || {
        _ = cmd("HUDDLE.MOVE").arg(1).arg(&keys).exec(redis);
        owners(redis, &keys) == [1; 5]
    });
    check(redis, &keys);
    let path = folder.path().join("backup").display().to_string();
    succeeds(cluster.command(&format!("backup --to {path}")));
    assert_eq!(terms(&cluster), first_terms, "there was an election");

    succeeds(cluster.command("admin drain 1"));
    wait_until("its servers are spares", || {
        cluster.servers()[3..].iter().all(|it| it["cell"].is_null())
    });
    check(redis, &keys);
    assert_eq!(load.finish(), NO_ERRORS);
    drop(cluster);

    let cluster = TestCluster::start(3);
    // The second restore finds that the keys hold the same already.
    for _ in 0..2 {
        succeeds(cluster.command(&format!("restore --from {path}")));
        check(&mut cluster.redis(), &keys);
    }
}

#[test]
fn they_outlive_kills_and_reach_a_server_that_was_away_or_emptied() {
    let mut cluster = TestCluster::start(3);
    let (keys, load) = (keys("long", 6), Load::start(cluster.address()));
    cluster.terminate(Process::Server(0));
    store(&mut cluster.redis(), &keys);
    cluster.restart(Process::Server(0)).unwrap();
    cluster.wait_ready().unwrap();

    // Each is rebuilt from the others, so at the end no disk has them from their writer.
    for id in 0..3 {
        cluster.kill(Process::Server(id));
        std::fs::remove_dir_all(&cluster.manifest.servers[id as usize].dir).unwrap();
        cluster.restart(Process::Server(id)).unwrap();
        cluster.wait_ready().unwrap();
        load.keep_going();
    }
    load.finish();
    check(&mut cluster.redis(), &keys);

    // This one is only in the logs.
    let () = cluster.redis().set("last", longest(9)).unwrap();
    (0..3).for_each(|id| cluster.kill(Process::Server(id)));
    (0..3).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
    cluster.wait_ready().unwrap();
    assert!(
        eventually("it is read", || cluster.redis().get::<_, Vec<u8>>("last").ok()) == longest(9)
    );
    check(&mut cluster.redis(), &keys);
}

#[test]
fn more_writers_and_readers_than_a_gateway_has_room_for_hold_nobody_else_up() {
    const CLIENTS: usize = 24;
    let cluster = TestCluster::start(3);
    let (load, first_terms) = (Load::start(cluster.address()), terms(&cluster));
    let (address, values, refusals) =
        (cluster.address(), [0, 1, 2, 3].map(longest), AtomicUsize::new(0));
    let client = |number: usize| {
        let (mut redis, key, value) = (redis(address), number % 4, &values[number % 4]);
        let note = |error: &redis::RedisError| {
            assert!(matches!(error.code(), Some("UNAVAILABLE" | "UNKNOWN")), "{error}");
            refusals.fetch_add(1, Relaxed);
        };
        eventually("it is written", || redis.set::<_, _, ()>(key, value).inspect_err(note).ok());
        let read: Vec<u8> = eventually("it is read", || redis.get(key).inspect_err(note).ok());
        assert!(read == *value);
    };
    std::thread::scope(|scope| {
        (0..CLIENTS).for_each(|number| _ = scope.spawn(move || client(number)))
    });
    assert_eq!(load.finish(), NO_ERRORS);
    assert_eq!(terms(&cluster), first_terms, "there was an election");
    // By default its buffers have 256 MiB, and the documents promise three times that, and 100 more.
    let mebibytes = peak_bytes(&cluster) >> 20;
    println!("{refusals:?} refusals, {mebibytes} MiB");
    assert!(mebibytes <= 3 * 256 + 100, "the gateway took {mebibytes} MiB");
}
