//! `huddle init`, and servers and gateways that meet another cluster of the same name.

use std::fs;
use std::process::{Command, Output, Stdio};

use huddle_client::{Client, Options};
use huddle_launch::{Process, Signal};
use redis::Commands;
use serde_json::Value;

use crate::support::*;

const GATEWAY: Process = Process::Gateway(0);

fn init_command(cluster: &TestCluster) -> Command {
    // One seed is enough, and it needn't host the coordinator.
    let seed = &cluster.manifest.servers.last().unwrap().peer_address;
    let mut command = Command::new(PROGRAM);
    command.args(["init", "--json", "--timeout", "120", "--seeds", seed]).stderr(Stdio::piped());
    command
}

fn founded(output: Output) -> Value {
    serde_json::from_str(&succeeds(output)).unwrap()
}

fn init(cluster: &TestCluster) -> Value {
    founded(init_command(cluster).output().unwrap())
}

/// Runs `init` on hosts that a cluster has taken in, and returns what it says of that cluster.
fn joined(cluster: &TestCluster) -> Value {
    let host = &cluster.manifest.servers[0].peer_address;
    let output = huddle(&format!("init --json --timeout 120 --seeds {host}"));
    let said = serde_json::from_slice(&output.stdout).unwrap();
    fails_saying(output, "have joined cluster");
    said
}

fn restart_empty(cluster: &mut TestCluster, servers: &[u32]) {
    servers.iter().for_each(|&id| cluster.kill(Process::Server(id)));
    for &id in servers {
        fs::remove_dir_all(&cluster.manifest.servers[id as usize].dir).unwrap();
        cluster.restart(Process::Server(id)).unwrap();
    }
}

fn wait_for_log(cluster: &TestCluster, process: Process, expected: &str) {
    let log = cluster.log_path(process);
    wait_until(expected, || fs::read_to_string(&log).unwrap().contains(expected));
}

#[test]
fn init_founds_once_however_often_it_is_run() {
    let mut cluster = TestCluster::start(5);
    let first = init(&cluster);
    assert_eq!(first["new"], false);

    cluster.kill(GATEWAY);
    restart_empty(&mut cluster, &[0, 1, 2, 3, 4]);
    let start = || init_command(&cluster).stdout(Stdio::piped()).spawn().unwrap();
    let runs = [start(), start(), start()].map(|run| founded(run.wait_with_output().unwrap()));
    assert!(runs.iter().all(|run| run["cluster_id"] == runs[0]["cluster_id"]));
    assert!(runs.iter().any(|run| run["new"] == true));
    assert_ne!(runs[0]["cluster_id"], first["cluster_id"]);
}

#[test]
fn emptied_first_hosts_give_errors_and_never_an_empty_store() {
    let (mut cluster, keys) = (TestCluster::start(3), keys("item", 200));
    fill(&mut cluster.redis(), &keys);
    (0..3).for_each(|_| _ = cluster.add_server().unwrap());
    cluster.wait_ready().unwrap();
    wait_until("a cell is added", || cluster.command("admin add-cell").status.success());
    cluster.leader(1);
    let before = init(&cluster);

    // The others are paused until the empty servers would have founded a cluster of their own.
    (3..6).for_each(|id| cluster.signal(Process::Server(id), Signal::STOP));
    restart_empty(&mut cluster, &[0, 1, 2]);
    std::thread::sleep(std::time::Duration::from_secs(2));
    (3..6).for_each(|id| cluster.signal(Process::Server(id), Signal::CONT));
    assert_eq!(joined(&cluster), before);

    cluster.restart(GATEWAY).unwrap();
    let mut redis = eventually("the gateway listens", || {
        std::net::TcpStream::connect(cluster.address()).ok().map(|_| cluster.redis())
    });
    assert_eq!(try_fetch(&mut redis, &keys).unwrap_err().code(), Some("UNAVAILABLE"));
}

/// Empties the first three hosts, while the rest of the cluster is down.
fn lose_the_first_hosts() -> TestCluster {
    let mut cluster = TestCluster::start(3);
    (0..3).for_each(|_| _ = cluster.add_server().unwrap());
    cluster.wait_ready().unwrap();
    wait_until("a cell is added", || cluster.command("admin add-cell").status.success());
    cluster.leader(1);
    cluster.all().for_each(|process| cluster.kill(process));
    restart_empty(&mut cluster, &[0, 1, 2]);
    cluster
}

#[test]
fn init_founds_nothing_while_one_of_its_seeds_is_silent() {
    let cluster = lose_the_first_hosts();
    let [host, silent] = [0, 4].map(|it| &cluster.manifest.servers[it].peer_address);
    let init = format!("init --listen-for 0 --timeout 2 --seeds {host},{silent}");
    wait_until("only the seed is missing", || {
        let output = huddle(&init);
        assert!(!output.status.success(), "init founded a second cluster");
        String::from_utf8_lossy(&output.stderr).contains("every seed to answer")
    });
}

#[test]
fn init_founds_nothing_while_a_gateway_of_the_first_cluster_runs() {
    let mut cluster = TestCluster::start(3);
    restart_empty(&mut cluster, &[0, 1, 2]);
    fails_saying(init_command(&cluster).output().unwrap(), "a gateway or client of cluster");
    cluster.kill(GATEWAY);
    wait_until("it founds", || init_command(&cluster).output().unwrap().status.success());
}

/// Founds a second cluster on them, and returns its id too. The gateway is down, and has them as seeds.
fn found_a_second_cluster() -> (TestCluster, String) {
    let mut cluster = lose_the_first_hosts();
    let hosts: Vec<_> =
        cluster.manifest.servers[..3].iter().map(|it| it.peer_address.clone()).collect();
    let init = format!("init --json --listen-for 0 --timeout 120 --seeds {}", hosts[0]);
    let second = founded(huddle(&init))["cluster_id"].as_str().unwrap().to_owned();
    let command = &mut cluster.manifest.gateways[0].command;
    let seeds = command.iter().position(|word| word == "--seeds").unwrap() + 1;
    command[seeds] = hosts.join(",");
    (cluster, second)
}

fn give_gateway_id(cluster: &mut TestCluster, id: &str) {
    let command = &mut cluster.manifest.gateways[0].command;
    let at = command.iter().position(|word| word == "--cluster-id").unwrap() + 1;
    command[at] = id.into();
}

#[test]
fn a_new_gateway_refuses_a_second_cluster_whether_or_not_the_first_is_back() {
    let (mut cluster, second) = found_a_second_cluster();
    let get = |cluster: &TestCluster| {
        let client = redis::Client::open(format!("redis://{}", cluster.address()))?;
        client.get_connection()?.get::<_, Option<String>>("k")
    };
    for rest_returns in [false, true] {
        (3..6)
            .filter(|_| rest_returns)
            .for_each(|id| cluster.restart(Process::Server(id)).unwrap());
        cluster.restart(GATEWAY).unwrap();
        let error = eventually("it listens", || match get(&cluster) {
            Ok(_) => panic!("a second cluster is served"),
            Err(error) => (error.code() == Some("UNAVAILABLE")).then_some(error),
        });
        assert!(error.to_string().contains(&format!("has the id {second}, not")), "{error}");
    }
    give_gateway_id(&mut cluster, &second);
    cluster.restart(GATEWAY).unwrap();
    wait_until("it serves the one that it was given", || get(&cluster).is_ok());
}

#[test]
fn a_gateway_and_the_library_need_the_id_that_init_prints_and_up_passes() {
    let cluster = TestCluster::start(3);
    let id = init(&cluster)["cluster_id"].as_str().unwrap().to_owned();
    let command = &cluster.manifest.gateways[0].command;
    assert!(command.windows(2).any(|it| it == ["--cluster-id", &id]), "{command:?}");

    let seed = &cluster.manifest.servers[0].peer_address;
    for wrong in ["", "--cluster-id shop"] {
        let refused = huddle(format!("gateway --listen 127.0.0.1:0 --seeds {seed} {wrong}").trim());
        fails_saying(refused, "`huddle init` printed the cluster's id");
    }
    let (runtime, mut options) = (tokio::runtime::Runtime::new().unwrap(), Options::default());
    let error = runtime.block_on(Client::connect(&[seed], options.clone())).err().unwrap();
    assert!(error.to_string().contains("`huddle init` printed the cluster's id"), "{error}");
    options.cluster_id = id.parse().ok();
    runtime.block_on(Client::connect(&[seed], options)).unwrap();
}

#[test]
fn a_gateway_and_a_folder_that_outlive_their_cluster_are_refused_by_the_next() {
    let mut cluster = TestCluster::start(3);
    let mut old_client = cluster.redis();
    for _ in 0..200 {
        let () = old_client.set("k", "first cluster").unwrap();
    }
    let (server, dir) = (Process::Server(2), cluster.manifest.servers[2].dir.clone());
    let kept = cluster.scratch.path().join("kept");
    cluster.kill(server);
    fs::rename(&dir, &kept).and_then(|()| fs::create_dir(&dir)).unwrap();
    restart_empty(&mut cluster, &[0, 1, 2]);
    let second = founded(init_command(&cluster).arg("--listen-for=0").output().unwrap());
    assert_eq!(second["new"], true);

    wait_for_log(&cluster, GATEWAY, "can't use a server");
    assert_eq!(old_client.get::<_, Option<String>>("k").unwrap_err().code(), Some("UNAVAILABLE"));
    give_gateway_id(&mut cluster, second["cluster_id"].as_str().unwrap());
    cluster.restart(GATEWAY).unwrap();
    cluster.wait_ready().unwrap();
    wait_until("a write succeeds", || {
        cluster.redis().set::<_, _, ()>("k", "second cluster").is_ok()
    });

    cluster.kill(server);
    fs::remove_dir_all(&dir).and_then(|()| fs::rename(&kept, &dir)).unwrap();
    let identity = fs::read(dir.join("identity")).unwrap();
    cluster.restart(server).unwrap();
    wait_for_log(&cluster, server, "another cluster of the same name");
    let value: String = eventually("it can be read", || cluster.redis().get("k").ok());
    assert_eq!(value, "second cluster");
    assert!(!cluster.is_ready(server));
    assert!(fs::read(dir.join("identity")).unwrap() == identity && dir.join("cell-0").exists());
    fails_saying(init_command(&cluster).output().unwrap(), "start the one that is wrong");
}

#[test]
fn init_founds_nothing_over_disks_that_only_lost_their_identity() {
    let (mut cluster, keys) = (TestCluster::start(3), keys("item", 200));
    fill(&mut cluster.redis(), &keys);
    cluster.all().for_each(|process| cluster.kill(process));
    for server in &cluster.manifest.servers {
        fs::remove_file(server.dir.join("identity")).unwrap();
    }
    cluster.launch().unwrap();
    fails_saying(init_command(&cluster).output().unwrap(), "has lost its identity");

    cluster.recover(0..3);
    cluster.wait_ready().unwrap();
    wait_until("the items can be read", || try_fetch(&mut cluster.redis(), &keys).is_ok());
}

#[test]
fn a_recovery_starts_no_cell_empty_over_its_kept_disks() {
    let mut cluster = TestCluster::start_with(6, |options, _| {
        options.server_args.push("--placement=hash".into());
    });
    let keys = keys("item", 200);
    fill(&mut cluster.redis(), &keys);
    cluster.all().for_each(|process| cluster.kill(process));
    for server in &cluster.manifest.servers {
        fs::remove_file(server.dir.join("identity")).unwrap();
        _ = fs::remove_dir_all(server.dir.join("coordinator"));
    }
    cluster.launch().unwrap();
    assert!(!verdicts(&cluster.recover(0..6)).contains(&"lost"));
    wait_until("the gateway listens", || std::net::TcpStream::connect(cluster.address()).is_ok());
    wait_until("the items can be read", || try_fetch(&mut cluster.redis(), &keys).is_ok());
}

#[test]
fn init_reports_no_success_when_reused_machines_have_joined_their_old_cluster() {
    let mut cluster = TestCluster::start(3);
    (0..3).for_each(|_| _ = cluster.add_server().unwrap());
    cluster.wait_ready().unwrap();
    wait_until("a cell is added", || cluster.command("admin add-cell").status.success());
    let old = init(&cluster)["cluster_id"].clone();
    wait_until("a drain is ordered", || cluster.command("admin drain 0").status.success());
    wait_until("the first three have nothing left", || {
        let disks = cluster.manifest.servers[..3]
            .iter()
            .flat_map(|it| ["cell-0", "coordinator"].map(|disk| it.dir.join(disk)));
        disks.into_iter().all(|disk| !disk.exists())
    });
    restart_empty(&mut cluster, &[0, 1, 2]);
    assert_eq!(joined(&cluster)["cluster_id"], old);
}

/// The cluster has shrunk, so a new first map would give half of the keys to an empty cell.
fn lose_identities_after_a_drain(also_lost: &[&str]) -> (TestCluster, Vec<String>) {
    let (mut cluster, keys) = (TestCluster::start(6), keys("item", 200));
    fill(&mut cluster.redis(), &keys);
    wait_until("a drain is ordered", || cluster.command("admin drain 1").status.success());
    let servers = cluster.manifest.servers.clone();
    wait_until("it ends", || servers.iter().all(|it| !it.dir.join("cell-1").exists()));
    cluster.all().for_each(|process| cluster.kill(process));
    for server in &servers {
        _ = fs::remove_dir_all(server.dir.join("coordinator"));
        also_lost
            .iter()
            .chain(&["identity"])
            .for_each(|it| fs::remove_file(server.dir.join(it)).unwrap());
    }
    cluster.launch().unwrap();
    (cluster, keys)
}

#[test]
fn a_recovery_recalls_a_lost_identity_from_the_map() {
    let (cluster, keys) = lose_identities_after_a_drain(&[]);
    cluster.recover(0..6);
    wait_until("the gateway listens", || std::net::TcpStream::connect(cluster.address()).is_ok());
    wait_until("the items can be read", || try_fetch(&mut cluster.redis(), &keys).is_ok());
}

#[test]
fn init_makes_up_no_map_for_disks_that_have_lost_theirs() {
    let (cluster, _) = lose_identities_after_a_drain(&["map", "synced-map"]);
    fails_saying(init_command(&cluster).output().unwrap(), "has lost its identity");
}

/// Bug 92.
/// Outside the promises: it breaks assumption 4 of `docs/promises.md`.
#[test]
#[should_panic(expected = "init founded")]
fn init_founds_no_second_cluster_while_the_first_is_down() {
    let (cluster, second) = found_a_second_cluster();
    let command = &cluster.manifest.gateways[0].command;
    assert!(command.contains(&second), "init founded the second cluster {second}");
}
