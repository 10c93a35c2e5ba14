//! Starting, stopping, crashing and coming back.

use std::fs;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use huddle_launch::{Process, Signal, http_get};
use rustix::process::{Pid, kill_process, test_kill_process};

use crate::load::Load;
use crate::support::*;

fn pid(number: u32) -> Pid {
    Pid::from_raw(number as i32).unwrap()
}

#[test]
fn up_describes_its_cluster_stops_it_and_resumes_it() {
    let (_turn, scratch, keys) = (Turn::take(), tempfile::tempdir().unwrap(), keys("item", 200));
    let mut up = Up::start(scratch.path(), "--servers 7 --gateways 2");
    let first = up.manifest.clone();
    let cells: Vec<_> = first.servers.iter().map(|server| server.cell).collect();
    assert_eq!(cells, [Some(0), Some(0), Some(0), Some(1), Some(1), Some(1), None]);
    fill(&mut redis(&first.gateways[0].address), &keys);
    fetch(&mut redis(&first.gateways[1].address), &keys);

    assert!(up.stop(Signal::INT).success());
    let pids = first.servers.iter().map(|server| server.pid);
    for number in pids.chain(first.gateways.iter().map(|gateway| gateway.pid)) {
        assert!(test_kill_process(pid(number)).is_err(), "process {number} is still there");
    }

    let mut up = Up::start(scratch.path(), "--servers 7 --gateways 2 --capacity 1GiB");
    assert_eq!(up.manifest.servers[5].address, first.servers[5].address);
    let address = &up.manifest.gateways[0].address;
    fetch(&mut redis(address), &keys);
    wait_until("the new capacity is in force", || {
        succeeds(huddle(&format!("status --json --gateway {address}"))).contains("1073741824")
    });
    assert!(up.stop(Signal::TERM).success());
}

#[test]
fn a_restart_just_after_a_death_ends_when_the_dead_server_returns() {
    let (mut cluster, keys) = (TestCluster::start(3), keys("item", 50));
    fill(&mut cluster.redis(), &keys);
    let Process::Server(leader) = cluster.leader(0) else { unreachable!() };
    let [dead, restarted] = [1, 2].map(|step| Process::Server((leader + step) % 3));

    cluster.kill(dead);
    let mut redis = cluster.redis();
    wait_until("the two survivors save a write", || {
        redis::cmd("SET").arg("key").arg("value").exec(&mut redis).is_ok()
    });
    cluster.terminate(restarted);
    cluster.restart(restarted).unwrap();
    cluster.restart(dead).unwrap();
    wait_until("it has rejoined", || cluster.is_ready(restarted));
    eventually("the cell serves", || try_fetch(&mut redis, &keys).ok());
}

#[test]
fn a_cluster_whose_coordinator_has_moved_starts_without_its_unsynced_maps() {
    let (mut cluster, keys) = (TestCluster::start(6), keys("item", 50));
    fill(&mut cluster.redis(), &keys);
    succeeds(cluster.command("admin drain 0"));
    let folders: Vec<_> = cluster.manifest.servers.iter().map(|it| it.dir.clone()).collect();
    wait_until("the first hosts have deleted their disks", || {
        let has_disk = |at: usize, name| folders[at].join(name).exists();
        (0..3).all(|at| !has_disk(at, "coordinator") && !has_disk(at, "cell-0"))
    });

    let servers = || (0..6).map(Process::Server);
    servers().for_each(|server| cluster.kill(server));
    folders.iter().for_each(|folder| fs::write(folder.join("map"), "").unwrap());
    servers().for_each(|server| cluster.restart(server).unwrap());
    wait_until("they are ready", || servers().all(|server| cluster.is_ready(server)));
    eventually("the cell serves", || try_fetch(&mut cluster.redis(), &keys).ok());
}

#[test]
#[cfg(target_os = "linux")]
fn up_takes_its_processes_with_it_even_when_killed() {
    let (_turn, scratch) = (Turn::take(), tempfile::tempdir().unwrap());
    let mut up = Up::start(scratch.path(), "--servers 3");
    up.stop(Signal::KILL);
    for server in &up.manifest.servers {
        wait_until("the server has gone", || TcpStream::connect(&server.address).is_err());
    }
}

#[test]
fn up_stops_everything_when_one_process_cant_start() {
    let (_turn, scratch) = (Turn::take(), tempfile::tempdir().unwrap());
    let dir = scratch.path().display();
    let failure = huddle(&format!("up --servers 3 --port 0 --dir {dir} --gateway-arg=--colour"));
    fails_saying(failure, "gateway-0 has stopped: unexpected argument '--colour'");
    // It could not be resumed if any of its ports or folders were still held.
    Up::start(scratch.path(), "--servers 3");
}

#[test]
fn a_servers_command_brings_it_back_even_with_an_empty_folder() {
    let (_turn, scratch, keys) = (Turn::take(), tempfile::tempdir().unwrap(), keys("item", 200));
    let up = Up::start(scratch.path(), "--servers 3");
    let mut redis = redis(&up.manifest.gateways[0].address);
    fill(&mut redis, &keys);

    let server = &up.manifest.servers[0];
    kill_process(pid(server.pid), Signal::KILL).unwrap();
    wait_until("the server has gone", || test_kill_process(pid(server.pid)).is_err());
    assert!(TcpStream::connect(&server.address).is_err(), "up doesn't restart it");
    fs::remove_dir_all(&server.dir).unwrap();

    let mut command = Command::new(&server.command[0]);
    let mut again = command.args(&server.command[1..]).stderr(Stdio::null()).spawn().unwrap();
    let outcome = std::panic::catch_unwind(|| {
        wait_until("it is back", || matches!(http_get(&server.http, "/ready", None), Ok((200, _))));
    });
    again.kill().unwrap();
    again.wait().unwrap();
    outcome.unwrap();
    wait_until("the items can be read", || try_fetch(&mut redis, &keys).is_ok());
}

#[test]
fn leaders_killed_under_load_lose_nothing_and_rejoin() {
    let mut cluster = TestCluster::start(6);
    let load = Load::start(cluster.address());
    for cell in [0, 1, 0] {
        let leader = cluster.leader(cell);
        cluster.kill(leader);
        load.keep_going();
        cluster.restart(leader).unwrap();
        cluster.wait_ready().unwrap();
    }
    load.finish();
}

#[test]
fn every_server_killed_at_once_loses_nothing() {
    let mut cluster = TestCluster::start(6);
    let load = Load::start(cluster.address());
    let servers = (0..6).map(Process::Server);
    servers.clone().for_each(|server| cluster.signal(server, Signal::KILL));
    servers.for_each(|server| cluster.restart(server).unwrap());
    cluster.wait_ready().unwrap();
    load.finish();
}

#[test]
fn clusters_that_start_together_never_share_a_port() {
    let take = || {
        let mut ports = huddle_launch::Ports::default();
        ((0..150).map(|_| ports.any().unwrap()).collect::<Vec<_>>(), ports)
    };
    let clusters: Vec<_> = (0..4).map(|_| std::thread::spawn(take)).collect();
    let clusters: Vec<_> = clusters.into_iter().map(|cluster| cluster.join().unwrap()).collect();
    let all: std::collections::BTreeSet<_> = clusters.iter().flat_map(|(ports, _)| ports).collect();
    assert!(all.len() == 600 || !cfg!(target_os = "linux"));
}

/// By default the number of threads depends on the machine, so the other tests may use only one way.
#[test]
fn reads_stay_right_on_one_thread_and_on_three_while_the_leader_is_killed() {
    for threads in [1, 3] {
        let mut cluster = TestCluster::start_with(3, |options, _| options.threads = Some(threads));
        let load = Load::start(cluster.address());
        let leader = cluster.leader(0);
        cluster.kill(leader);
        load.keep_going();
        cluster.restart(leader).unwrap();
        cluster.wait_ready().unwrap();
        load.finish();
    }
}

#[test]
fn a_server_waits_for_its_port_for_as_long_as_a_graceful_stop_may_take() {
    let (mut cluster, server) = (TestCluster::start(3), Process::Server(1));
    cluster.kill(server);
    let address = cluster.manifest.servers[1].address.clone();
    let predecessor = eventually("the port is free", || std::net::TcpListener::bind(&address).ok());
    cluster.restart(server).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    drop(predecessor);
    assert!(cluster.reap().is_empty(), "it gave up");
    wait_until("it has rejoined", || cluster.is_ready(server));
}
