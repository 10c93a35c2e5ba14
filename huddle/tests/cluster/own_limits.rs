//! Servers whose own `--capacity` or `--move-budget` is lower than their cluster's.

use std::fs;

use huddle_launch::Process;

use crate::support::*;

fn restart_with(cluster: &mut TestCluster, id: u32, option: &str) {
    cluster.manifest.servers[id as usize].command.push(option.into());
    cluster.restart(Process::Server(id)).unwrap();
}

fn empty(cluster: &mut TestCluster, id: u32) {
    cluster.kill(Process::Server(id));
    fs::remove_dir_all(&cluster.manifest.servers[id as usize].dir).unwrap();
}

#[track_caller]
fn assert_refuses(cluster: &mut TestCluster, id: u32, reason: &str) {
    let server = Process::Server(id);
    wait_until("it stops or serves", || !cluster.is_running(server) || cluster.is_ready(server));
    assert!(!cluster.is_running(server), "it serves");
    assert!(fs::read_to_string(cluster.log_path(server)).unwrap().contains(reason));
}

#[test]
fn a_founder_with_a_lower_limit_refuses_to_take_part() {
    let mut cluster = TestCluster::start(6);
    (0..6).for_each(|id| empty(&mut cluster, id));
    (0..4).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
    restart_with(&mut cluster, 4, "--capacity=1000000");
    restart_with(&mut cluster, 5, "--move-budget=10");
    let seed = &cluster.manifest.servers[0].peer_address;
    succeeds(huddle(&format!("init --listen-for 0 --timeout 120 --seeds {seed}")));
    assert_refuses(&mut cluster, 4, "this server has --capacity 1000000");
    assert_refuses(&mut cluster, 5, "this server has --move-budget 10");
}

#[test]
fn an_order_replaces_the_limits_of_members_but_not_those_of_a_new_server() {
    let mut cluster =
        TestCluster::start_with(3, |options, _| options.settings.capacity = Some(1_000_000));
    succeeds(cluster.command("admin capacity 2000000"));
    empty(&mut cluster, 2);
    cluster.restart(Process::Server(2)).unwrap();
    cluster.add_server().unwrap();
    cluster.wait_ready().unwrap();

    // The spare's command, for an id that the cluster has never had.
    empty(&mut cluster, 3);
    let command = &mut cluster.manifest.servers[3].command;
    let id = command.iter().position(|word| word == "--id").unwrap() + 1;
    command[id] = "4".into();
    command.push("--capacity=1000000".into());
    for _ in 0..2 {
        cluster.restart(Process::Server(3)).unwrap();
        assert_refuses(&mut cluster, 3, "its cluster has 2000000");
    }
    *cluster.manifest.servers[3].command.last_mut().unwrap() = "--move-budget=10".into();
    cluster.restart(Process::Server(3)).unwrap();
    assert_refuses(&mut cluster, 3, "this server has --move-budget 10");
    assert_eq!(cluster.servers().len(), 4);
}

#[test]
fn a_founder_that_is_a_spare_refuses_a_lower_budget_however_late_it_gets_its_map() {
    let mut cluster = TestCluster::start(4);
    let servers = cluster.servers();
    let spare = servers.iter().find(|it| it["cell"].is_null()).unwrap()["id"].as_u64().unwrap();
    let (spare, member) = (spare as u32, (spare as u32 + 1) % 4);
    // The member may have been given its budget before an order raised the cluster's.
    empty(&mut cluster, member);
    restart_with(&mut cluster, member, "--move-budget=10");
    cluster.wait_ready().unwrap();
    // As when its supervisor starts it again, after it has refused the founding map.
    empty(&mut cluster, spare);
    restart_with(&mut cluster, spare, "--move-budget=10");
    assert_refuses(&mut cluster, spare, "this server has --move-budget 10");
}

#[test]
fn an_order_replaces_the_budget_of_a_successor_that_loses_its_folder() {
    let mut cluster = TestCluster::start(4);
    let successor = Process::Server(3);
    succeeds(cluster.command("admin replace 2"));
    wait_until("it has the seat", || cluster.servers()[3]["cell"] == 0);
    wait_until("it has caught up", || cluster.is_ready(successor));
    succeeds(cluster.command("admin move-budget 120000"));
    empty(&mut cluster, 3);
    restart_with(&mut cluster, 3, "--move-budget=60000");
    wait_until("it stops or serves", || {
        !cluster.is_running(successor) || cluster.is_ready(successor)
    });
    assert!(cluster.is_running(successor), "the successor refused");
}

#[test]
fn a_new_server_with_the_shipped_settings_joins_once_the_capacity_is_raised() {
    let mut cluster = TestCluster::start(4);
    let shipped = include_str!("../../../deploy/server.toml").lines();
    let path = cluster.scratch.path().join("server.toml");
    fs::write(&path, Vec::from_iter(shipped.filter(|it| it.contains("capacity"))).join("\n"))
        .unwrap();
    succeeds(cluster.command("admin capacity 60GB"));
    empty(&mut cluster, 3);
    let command = &mut cluster.manifest.servers[3].command;
    let id = command.iter().position(|word| word == "--id").unwrap() + 1;
    command[id] = "4".into();
    restart_with(&mut cluster, 3, &format!("--config={}", path.display()));
    let server = Process::Server(3);
    wait_until("it stops or serves", || !cluster.is_running(server) || cluster.is_ready(server));
    assert!(cluster.is_running(server), "it refused");
}

#[test]
fn no_recovery_takes_a_server_past_its_own_capacity() {
    let mut cluster = TestCluster::start(4);
    (0..4).for_each(|id| cluster.kill(Process::Server(id)));
    // Nobody gives it a map, since no other member answers server 0.
    empty(&mut cluster, 3);
    cluster.restart(Process::Server(0)).unwrap();
    restart_with(&mut cluster, 3, "--capacity=1000000");
    wait_until("the tool refuses", || {
        let refusal = "server 3 can't take part: this server has --capacity 1000000";
        String::from_utf8_lossy(&cluster.run_recover("").stderr).contains(refusal)
    });

    // Nor does the new generation pass for one in which an order has replaced that capacity.
    empty(&mut cluster, 3);
    (1..3).for_each(|id| cluster.restart(Process::Server(id)).unwrap());
    cluster.recover(0..3);
    cluster.restart(Process::Server(3)).unwrap();
    assert_refuses(&mut cluster, 3, "this server has --capacity 1000000");
}
