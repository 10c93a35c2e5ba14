//! `huddle backup` and `huddle restore`, on real processes. `.ci/stock` tests `huddle import`.

mod colliding_keys;
mod faults;
mod instants;
mod late_writes;
mod losing_a_cell;
mod lost_replies;
mod removed_cells;
mod resuming;
mod shards;
mod streams;
mod unseen_losses;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use bytes::Bytes;
use huddle_wire::dump::{Entry, entries};
use redis::{Commands, Connection, cmd};
use serde_json::Value;

use crate::support::*;

/// In the year 2200.
const FAR_UNIX_MILLIS: i64 = 7_258_118_400_000;

/// Runs a command that must succeed, and gives its report.
#[track_caller]
fn report(cluster: &TestCluster, words: &str, path: &Path) -> Value {
    let output = cluster.command(&format!("{words} {} --json", path.display()));
    assert!(output.stderr.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_str(&succeeds(output)).unwrap()
}

/// Starts a command, and doesn't wait for it.
fn begin(address: &str, words: &str, path: &Path) -> Child {
    let mut command = Command::new(PROGRAM);
    command.args(words.split(' ')).arg(path).args(["--gateway", address]);
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn partial(path: &Path) -> PathBuf {
    format!("{}.partial", path.display()).into()
}

/// The entries of a backup, found as `tools/backup/src/file/mod.rs` says. No key may come twice.
fn entries_of(path: &Path) -> BTreeMap<(usize, Bytes), Entry> {
    let (mut rest, mut all) = (Bytes::from(fs::read(path).unwrap()).slice(16..), BTreeMap::new());
    while !rest.is_empty() {
        let length = u32::from_le_bytes(rest[1..5].try_into().unwrap()) as usize;
        let frame = rest.split_to(5 + length + 8);
        if frame[0] != b'C' {
            continue;
        }
        let compressed =
            &frame[13..][..u32::from_le_bytes(frame[9..13].try_into().unwrap()) as usize];
        for entry in entries(zstd::decode_all(compressed).unwrap().into()) {
            let entry = entry.unwrap();
            assert!(all.insert((entry.database.number(), entry.key.clone()), entry).is_none());
        }
    }
    all
}

/// Every key's type, value and expiry, as ordinary commands give them.
fn everything(redis: &mut Connection) -> BTreeMap<(usize, Vec<u8>), (redis::Value, i64)> {
    let mut all = BTreeMap::new();
    for database in (0..16).rev() {
        cmd("SELECT").arg(database).exec(redis).unwrap();
        for key in redis.keys::<_, Vec<Vec<u8>>>("*").unwrap() {
            let is_hash = cmd("TYPE").arg(&key).query::<String>(redis).unwrap() == "hash";
            let value = cmd(if is_hash { "HGETALL" } else { "GET" }).arg(&key).query(redis);
            let expiry = cmd("PEXPIRETIME").arg(&key).query(redis);
            all.insert((database, key), (value.unwrap(), expiry.unwrap()));
        }
    }
    all
}

/// What every fixture holds. Fixtures outlive this code, so add to it only under a condition.
fn store_sample(redis: &mut Connection) {
    let odd_keys: [&[u8]; 5] = [b"", b"\xff\x01a", b"a", b"\0 \r\n\"", &[0xff; 480]];
    for database in (0..16).rev() {
        let mut pipeline = redis::pipe();
        pipeline.cmd("SELECT").arg(database);
        for (number, key) in odd_keys.into_iter().enumerate() {
            pipeline.set(key, vec![database as u8; number]);
        }
        pipeline.cmd("HSET").arg("cart").arg("tea").arg(database).arg(b"\xff").arg("");
        pipeline.cmd("HSET").arg("session").arg("user").arg("ann");
        pipeline.pexpire_at("session", FAR_UNIX_MILLIS + database).pexpire_at("a", FAR_UNIX_MILLIS);
        pipeline.exec(redis).unwrap();
    }
}

#[test]
fn everything_comes_back_on_a_cluster_of_another_size_and_nothing_is_learned() {
    let folder = tempfile::tempdir().unwrap();
    let (path, cluster) = (folder.path().join("shop"), TestCluster::start(9));
    let mut redis = cluster.redis();
    assert_eq!(report(&cluster, "backup --to", &path)["items"], 0);
    store_sample(&mut redis);
    let small = keys("item", 500);
    fill(&mut redis, &small);
    // More than one page's worth, and the largest hash in fields.
    keys("large", 24).iter().for_each(|key| redis.set(key, vec![7u8; 1 << 20]).unwrap());
    let fields: Vec<_> = (0..209_715u32).map(|it| (it.to_be_bytes()[1..].to_vec(), "")).collect();
    fields.chunks(50_000).for_each(|fields| redis.hset_multiple("wide", fields).unwrap());

    for _ in 0..10 {
        assert_eq!(report(&cluster, "backup --to", &path)["items"], 16 * 7 + 500 + 24 + 1);
    }
    assert_eq!(cluster.status()["moves"], 0);
    for key in &small[..50] {
        let explanation: String = cmd("HUDDLE.EXPLAIN").arg(key).query(&mut redis).unwrap();
        assert!(explanation.contains(r#""rents":[]"#), "{explanation}");
    }
    let expected = everything(&mut redis);
    drop(cluster);

    let cluster = TestCluster::start(3);
    let mut redis = cluster.redis();
    let () = redis.hset("a", "of another", "type").and_then(|()| redis.set("cart", 1)).unwrap();
    assert_eq!(report(&cluster, "restore --replace --from", &path)["written"], expected.len());
    assert!(everything(&mut redis) == expected);
}

#[test]
fn a_restore_spares_newer_keys_if_asked_and_never_deletes_for_an_expired_item() {
    let cluster = TestCluster::start(3);
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("shop"));
    store_sample(&mut redis);
    // The backup may be too slow to see the key, on a busy machine.
    eventually("a backup has a key that then expires", || {
        let () = redis.pset_ex("brief", "old", 2000).unwrap();
        (report(&cluster, "backup --to", &path)["items"] == 16 * 7 + 1).then_some(())
    });
    wait_until("the key expires", || !redis.exists::<_, bool>("brief").unwrap());
    let () = redis.mset(&[("brief", "new"), ("cart", "new"), ("extra", "new")]).unwrap();
    let () = redis.del("session").unwrap();

    let totals = report(&cluster, "restore --only-missing --from", &path);
    assert_eq!([&totals["written"], &totals["kept"], &totals["expired"]], [1, 16 * 7 - 1, 1]);
    assert_eq!(redis.hget::<_, _, String>("session", "user").unwrap(), "ann");
    assert_eq!(redis.get::<_, String>("cart").unwrap(), "new");

    let unasked = cluster.command(&format!("restore --from {}", path.display()));
    fails_saying(unasked, r#"1 keys ("cart" in database 0) exist with other values"#);
    assert_eq!(redis.get::<_, String>("cart").unwrap(), "new");

    report(&cluster, "restore --replace --from", &path);
    assert_eq!(report(&cluster, "restore --from", &path)["kept"], 16 * 7);
    assert_eq!(redis.hget::<_, _, u32>("cart", "tea").unwrap(), 0);
    assert_eq!(redis.mget::<_, Vec<String>>(&["brief", "extra"]).unwrap(), ["new", "new"]);
}

#[test]
fn a_damaged_or_cut_file_is_refused_before_anything_is_written() {
    let cluster = TestCluster::start(3);
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("shop"));
    fill(&mut redis, &keys("item", 10_000));
    report(&cluster, "backup --to", &path);
    succeeds(huddle(&format!("restore --check --from {}", path.display())));
    cmd("FLUSHALL").exec(&mut redis).unwrap();

    let good = fs::read(&path).unwrap();
    let changed = |at: usize| [&good[..at], &[!good[at]], &good[at + 1..]].concat();
    let last_frame = good.len() - 21;
    for (bad, reason) in [
        (Vec::new(), "not a Huddle backup"),
        (changed(0), "not a Huddle backup"),
        (changed(12), "later release"),
        (changed(good.len() / 2), "damaged"),
        (changed(last_frame - 9), "damaged"),
        (changed(good.len() - 1), "damaged"),
        (good[..good.len() / 2].to_vec(), "cut short"),
        (good[..last_frame].to_vec(), "cut short"),
        (good[..good.len() - 1].to_vec(), "cut short"),
        (good.repeat(2), "after its end"),
    ] {
        fs::write(&path, bad).unwrap();
        fails_saying(cluster.command(&format!("restore --from {}", path.display())), reason);
        assert_eq!(cmd("DBSIZE").query::<u64>(&mut redis).unwrap(), 0);
    }
}

#[test]
fn a_restore_that_does_not_fit_fails_and_goes_on_once_there_is_room() {
    let folder = tempfile::tempdir().unwrap();
    let (path, keys) = (folder.path().join("shop"), keys("item", 10_000));
    let cluster = TestCluster::start(3);
    fill(&mut cluster.redis(), &keys);
    report(&cluster, "backup --to", &path);
    drop(cluster);

    let cluster =
        TestCluster::start_with(3, |options, _| options.settings.capacity = Some(1 << 20));
    fails_saying(cluster.command(&format!("restore --from {}", path.display())), "FULL");
    succeeds(cluster.command("admin capacity 64MiB"));
    wait_until("it fits", || {
        cluster.command(&format!("restore --from {}", path.display())).status.success()
    });
    fetch(&mut cluster.redis(), &keys);
}

/// The placeholder that gives an absent key a version is larger than these items.
#[test]
fn a_restore_of_tiny_items_fits_where_they_did() {
    let cluster =
        TestCluster::start_with(3, |options, _| options.settings.capacity = Some(1 << 20));
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("shop"));
    for keys in keys("item", 100_000).chunks(1000) {
        let items: Vec<_> = keys.iter().map(|key| (key, "v")).collect();
        if redis.mset::<_, _, ()>(&items).is_err_and(|it| it.code() == Some("FULL")) {
            break;
        }
    }
    wait_until("there is some slack", || redis.del::<_, ()>(keys("item", 10)).is_ok());
    report(&cluster, "backup --to", &path);
    wait_until("it is empty", || cmd("FLUSHALL").exec(&mut redis).is_ok());
    report(&cluster, "restore --from", &path);
    let count = eventually("a count", || cmd("DBSIZE").query::<usize>(&mut redis).ok());
    assert_eq!(count, entries_of(&path).len());
}

/// A few of these sets fill the gateway's memory as they arrive, and each needs most of it to be decoded.
#[test]
fn the_writes_of_a_restore_do_not_keep_each_other_out_of_a_gateways_memory() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push("--buffer-bytes=16MiB".into());
    });
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("shop"));
    let (sets, members) = (keys("set", 24), keys("long-member", 50_000));
    for (set, some) in sets.iter().flat_map(|set| members.chunks(10_000).map(move |it| (set, it))) {
        wait_until("they are saved", || redis.sadd::<_, _, ()>(set, some).is_ok());
    }
    report(&cluster, "backup --to", &path);
    let restored = report(&cluster, "restore --replace --connections 24 --from", &path);
    assert_eq!(restored["written"], sets.len());
}

fn fixtures_folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

#[test]
fn the_backup_of_every_earlier_release_is_restored() {
    let cluster = TestCluster::start(3);
    let mut redis = cluster.redis();
    store_sample(&mut redis);
    let (expected, mut fixtures) = (everything(&mut redis), files(&fixtures_folder()));
    fixtures.retain(|path| path.extension().is_some_and(|it| it == "backup"));
    assert!(!fixtures.is_empty());
    for fixture in fixtures {
        cmd("FLUSHALL").exec(&mut redis).unwrap();
        report(&cluster, "restore --from", &fixture);
        assert_eq!(everything(&mut redis), expected);
    }
}
