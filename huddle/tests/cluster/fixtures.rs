//! This build opens the data folders of earlier releases, which are kept in `tests/fixtures`.

mod archive;
mod states;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use huddle_launch::Process;
use redis::{Commands, Connection, FromRedisValue};
use serde_json::Value;

use crate::support::*;

const SERVERS: u32 = 6;
/// Long enough for a checkpoint, which puts the sample into the tables.
const CHECKPOINT_WAIT: Duration = Duration::from_secs(6);
/// Large enough to be stored apart from small values.
const LARGE_VALUE_BYTES: usize = 100_000;
/// In the year 2100.
const FAR_FUTURE_UNIX_MILLIS: u64 = 4_102_444_800_000;

fn run<T: FromRedisValue>(redis: &mut Connection, command: &str) -> T {
    let words: Vec<_> = command.split(' ').collect();
    redis::cmd(words[0]).arg(&words[1..]).query(redis).unwrap()
}

/// What every fixture holds. Fixtures outlive this code, so add to it only under a condition.
fn store_sample(cluster: &TestCluster) {
    let (mut redis, keys) = (cluster.redis(), keys("item", 300));
    fill(&mut redis, &keys);
    let _: u32 = redis::cmd("HUDDLE.MOVE").arg(1).arg(&keys[..100]).query(&mut redis).unwrap();
    let () = redis.set("large", vec![7u8; LARGE_VALUE_BYTES]).unwrap();
    let () = redis.set("deleted", "x").and_then(|()| redis.del("deleted")).unwrap();
    for command in [
        "HSET hash field value",
        "INCRBY counter 41",
        &format!("SET expiring x PXAT {FAR_FUTURE_UNIX_MILLIS}"),
        "SELECT 3",
        "SET counter elsewhere",
    ] {
        run::<redis::Value>(&mut redis, command);
    }
    succeeds(cluster.command("admin move-budget 4321"));
}

fn check_sample(cluster: &TestCluster) {
    let (mut redis, keys) = (cluster.redis(), keys("item", 300));
    wait_until("the items can be read", || try_fetch(&mut redis, &keys).is_ok());
    let owners: Vec<u16> = redis::cmd("HUDDLE.LOCATE").arg(&keys[..100]).query(&mut redis).unwrap();
    assert_eq!(owners, [1; 100]);
    assert!(redis.get::<_, Vec<u8>>("large").unwrap() == [7; LARGE_VALUE_BYTES]);
    assert!(!redis.exists::<_, bool>("deleted").unwrap());
    assert_eq!(run::<String>(&mut redis, "HGET hash field"), "value");
    assert_eq!(run::<u32>(&mut redis, "INCR counter"), 42);
    assert_eq!(run::<u64>(&mut redis, "PEXPIRETIME expiring"), FAR_FUTURE_UNIX_MILLIS);
    let mut other_database = cluster.redis();
    run::<()>(&mut other_database, "SELECT 3");
    assert_eq!(run::<String>(&mut other_database, "GET counter"), "elsewhere");
    assert_eq!(cluster.status()["move_budget"], 4321);

    let () = redis.set("new", "written by this build").unwrap();
    let moved = redis::cmd("HUDDLE.MOVE").arg(0).arg(&keys[..100]).query::<u32>(&mut redis);
    assert_eq!(moved.unwrap(), 100);
    fetch(&mut redis, &keys);
}

fn start_hashed() -> TestCluster {
    TestCluster::start_with(SERVERS, |options, _| {
        options.settings.placement = Some(huddle_wire::Placement::Hash);
    })
}

fn tar(action: &str, archive: &Path, folder: &Path, more: &[String]) {
    let mut command = Command::new("tar");
    succeeds(command.arg(action).arg(archive).arg("-C").arg(folder).args(more).output().unwrap());
}

/// The servers are killed just after some writes, so that those are only in their logs.
fn save(archive: &Path) {
    let mut cluster = start_hashed();
    store_sample(&cluster);
    std::thread::sleep(CHECKPOINT_WAIT);
    fill(&mut cluster.redis(), &keys("item", 300)[250..]);
    cluster.all().for_each(|process| cluster.kill(process));
    let folders: Vec<_> = (0..SERVERS).map(|id| format!("server-{id}")).collect();
    let names = [&folders[..], &["cluster.json".to_owned()]].concat();
    tar("-czf", archive, &cluster.scratch.path().join("cluster"), &names);
}

/// Starts a cluster on an archive's folders. Every server has a new address.
fn open(archive: &Path, adjust_command: impl Fn(&mut Vec<String>)) -> TestCluster {
    let mut cluster = start_servers(archive, SERVERS, adjust_command);
    cluster.restart(Process::Gateway(0)).and_then(|()| cluster.wait_ready()).unwrap();
    cluster
}

fn start_servers(
    archive: &Path,
    count: u32,
    adjust_command: impl Fn(&mut Vec<String>),
) -> TestCluster {
    let mut cluster = start_hashed();
    cluster.all().for_each(|process| cluster.kill(process));
    let folder = cluster.scratch.path().join("cluster");
    cluster.manifest.servers.iter().for_each(|server| fs::remove_dir_all(&server.dir).unwrap());
    tar("-xzf", archive, &folder, &[]);

    let saved: Value =
        serde_json::from_slice(&fs::read(folder.join("cluster.json")).unwrap()).unwrap();
    let manifest = &mut cluster.manifest;
    let servers = manifest.servers.iter_mut().map(|server| &mut server.command);
    for command in servers.chain(manifest.gateways.iter_mut().map(|gateway| &mut gateway.command)) {
        let name = command.iter_mut().find(|word| **word == manifest.cluster).unwrap();
        *name = saved["cluster"].as_str().unwrap().to_owned();
        adjust_command(command);
    }
    (0..count).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
    // A gateway that is given a map with only the old addresses can reach nobody to get a newer one.
    wait_until("every map has the new addresses", || {
        let servers = &cluster.manifest.servers[..count as usize];
        servers.iter().all(|server| {
            let map = fs::read(server.dir.join("map")).unwrap_or_default();
            let map = String::from_utf8_lossy(&map);
            servers.iter().all(|other| map.contains(&other.peer_address))
        })
    });
    cluster
}

#[test]
fn the_folders_of_every_earlier_release_are_opened() {
    let fixtures = files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures"));
    for archive in fixtures.iter().filter(|path| path.to_string_lossy().contains("/folders-")) {
        check_sample(&open(archive, |_| {}));
    }
}
