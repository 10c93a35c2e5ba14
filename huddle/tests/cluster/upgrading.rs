//! Upgrades, to the made-up next release of [`rehearsal`], which only debug builds have.
#![cfg(debug_assertions)]

use std::fs;
use std::process::Command;

use huddle_launch::Process;
use huddle_wire::version::WIRE_VERSION;
use huddle_wire::version::rehearsal::NEXT_VERSION;
use serde_json::json;

use crate::load::Load;
use crate::support::*;

#[derive(Clone, Copy, PartialEq)]
pub enum Build {
    Present,
    Next,
}

/// Makes a command run `build`.
pub fn install(command: &mut Vec<String>, build: Build) {
    let prefix = ["env", "HUDDLE_REHEARSE_UPGRADE=1"].map(String::from);
    command.retain(|word| !prefix.contains(word));
    if build == Build::Next {
        command.splice(..0, prefix);
    }
}

/// Restarts a server as the guide says, while the clients go on.
fn restart_on(cluster: &mut TestCluster, id: u32, build: Build, load: &Load) {
    assert!(cluster.terminate(Process::Server(id)).unwrap().success());
    install(&mut cluster.manifest.servers[id as usize].command, build);
    cluster.restart(Process::Server(id)).unwrap();
    cluster.wait_ready().unwrap();
    load.keep_going();
}

fn wait_for_status(cluster: &TestCluster, version: u16, awaited: &[u32]) {
    wait_until("the status shows how far the upgrade is", || {
        let status = cluster.status();
        status["format_version"] == version && status["upgrade_awaits"] == json!(awaited)
    });
}

/// The version in which a server saved its map.
fn version_of_map_file(cluster: &TestCluster, id: usize) -> u16 {
    let bytes = fs::read(cluster.manifest.servers[id].dir.join("map")).unwrap();
    u16::from_le_bytes([bytes[0], bytes[1]])
}

#[test]
fn a_cluster_is_upgraded_one_server_at_a_time_and_no_request_fails() {
    let (mut cluster, keys) = (TestCluster::start(7), keys("item", 300));
    fill(&mut cluster.redis(), &keys);
    let load = Load::start(cluster.address());

    // The spare holds the upgrade back, so a server can still return to the present release.
    (0..6).for_each(|id| restart_on(&mut cluster, id, Build::Next, &load));
    wait_for_status(&cluster, WIRE_VERSION.0, &[6]);
    restart_on(&mut cluster, 0, Build::Present, &load);
    restart_on(&mut cluster, 6, Build::Next, &load);
    wait_for_status(&cluster, WIRE_VERSION.0, &[0]);

    restart_on(&mut cluster, 0, Build::Next, &load);
    wait_for_status(&cluster, NEXT_VERSION.0, &[]);
    wait_until("every server uses the next format", || {
        (0..7).all(|id| version_of_map_file(&cluster, id) == NEXT_VERSION.0)
    });
    // The gateway is still the present release. Its order is logged in the next format.
    succeeds(cluster.command("admin move-budget 4321"));
    assert_eq!(load.finish(), Vec::<String>::new());

    install(&mut cluster.manifest.gateways[0].command, Build::Next);
    cluster.all().for_each(|process| cluster.kill(process));
    cluster.launch().and_then(|()| cluster.wait_ready()).unwrap();
    wait_until("the order has survived", || cluster.status()["move_budget"] == 4321);
    wait_until("the items can be read", || try_fetch(&mut cluster.redis(), &keys).is_ok());
}

#[test]
fn after_an_upgrade_the_older_release_is_refused_and_changes_nothing() {
    let mut cluster = TestCluster::start(3);
    let load = Load::start(cluster.address());
    (0..3).for_each(|id| restart_on(&mut cluster, id, Build::Next, &load));
    wait_until("it is upgraded", || version_of_map_file(&cluster, 2) == NEXT_VERSION.0);

    let server = Process::Server(2);
    cluster.kill(server);
    let entry = &mut cluster.manifest.servers[2];
    install(&mut entry.command, Build::Present);
    let before = contents(&entry.dir);
    let refusal = Command::new(&entry.command[0]).args(&entry.command[1..]).output().unwrap();
    fails_saying(refusal, &format!("it is in format version {NEXT_VERSION}"));
    assert!(contents(&entry.dir) == before);

    fs::remove_dir_all(&entry.dir).unwrap();
    cluster.restart(server).unwrap();
    let (log, reason) =
        (cluster.log_path(server), format!("and uses {NEXT_VERSION}, and the caller"));
    wait_until("its peers refuse it", || fs::read_to_string(&log).unwrap().contains(&reason));

    install(&mut cluster.manifest.servers[2].command, Build::Next);
    cluster.restart(server).and_then(|()| cluster.wait_ready()).unwrap();
    load.finish();
}
