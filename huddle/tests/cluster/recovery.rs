//! The guide's way back from losing a cell and the coordinator for good, on real processes.

use std::process::Command;

use huddle_client::{Client, Options};
use huddle_launch::Process;
use redis::{Commands, RedisResult};
use serde_json::Value;

use crate::support::*;

#[test]
#[ignore = "long"]
fn the_first_cell_and_the_coordinator_are_lost_and_the_rest_is_kept() {
    let mut cluster = TestCluster::start_with(9, |options, _| {
        options.server_args.push("--placement=hash".into());
    });
    let (mut redis, keys) = (cluster.redis(), keys("item", 600));
    fill(&mut redis, &keys);
    for (target, keys) in [(0, &keys[..150]), (1, &keys[150..300])] {
        redis::cmd("HUDDLE.MOVE").arg(target).arg(keys).exec(&mut redis).unwrap();
    }
    let owners: Vec<u16> = redis::cmd("HUDDLE.LOCATE").arg(&keys).query(&mut redis).unwrap();
    let owned = |is_lost: bool| -> Vec<String> {
        let keys = keys.iter().zip(&owners).filter(|(_, owner)| (**owner == 0) == is_lost);
        keys.map(|(key, _)| key.clone()).collect()
    };
    let (lost, kept) = (owned(true), owned(false));
    assert!(succeeds(cluster.run_recover("")).contains("nothing seems to need a recovery"));

    let hosts: Vec<u32> =
        serde_json::from_value(cluster.status()["coordinator"]["servers"].clone()).unwrap();
    for server in 0..3 {
        cluster.kill(Process::Server(server));
        std::fs::remove_dir_all(&cluster.manifest.servers[server as usize].dir).unwrap();
    }
    // The other hosts keep their cells' data.
    for host in hosts.into_iter().filter(|&host| host >= 3) {
        cluster.kill(Process::Server(host));
        let disk = cluster.manifest.servers[host as usize].dir.join("coordinator");
        std::fs::remove_dir_all(disk).unwrap();
        cluster.restart(Process::Server(host)).unwrap();
    }
    let read: RedisResult<Vec<Option<String>>> = redis.mget(&lost);
    assert_eq!(read.unwrap_err().code(), Some("UNAVAILABLE"), "nobody has accepted the loss");

    assert_eq!(verdicts(&cluster.recover(3..9)), ["lost", "whole", "whole"]);
    wait_until("the recovery is over", || {
        // It checks that no kept key is ever called missing.
        _ = try_fetch(&mut redis, &kept);
        let status = cluster.status();
        status["lost_cells"] == serde_json::json!([0]) && status["recovery"].is_null()
    });
    fetch(&mut redis, &kept);
    assert!(redis.mget::<_, Vec<Option<String>>>(&lost).unwrap().iter().all(Option::is_none));

    // The three machines come back empty, as spares, and the lost keys are written again.
    (0..3).for_each(|server| cluster.restart(Process::Server(server)).unwrap());
    wait_until("a cell is added", || cluster.command("admin add-cell").status.success());
    fill(&mut redis, &lost);
    fetch(&mut redis, &keys);
}

#[test]
fn after_a_power_cut_one_machine_that_never_returns_stops_only_its_own_cell() {
    let mut cluster = TestCluster::start_with(9, |options, _| {
        options.server_args.push("--placement=hash".into());
    });
    let (mut redis, keys) = (cluster.redis(), keys("item", 300));
    fill(&mut redis, &keys);
    let owners: Vec<u16> = redis::cmd("HUDDLE.LOCATE").arg(&keys).query(&mut redis).unwrap();
    let others = keys.iter().zip(owners).filter(|&(_, owner)| owner != 2);
    let others = Vec::from_iter(others.map(|(key, _)| key.clone()));

    cluster.kill(Process::Gateway(0));
    (0..9).for_each(|server| cluster.kill(Process::Server(server)));
    (0..8).for_each(|server| cluster.restart(Process::Server(server)).unwrap());
    cluster.restart(Process::Gateway(0)).unwrap();
    wait_until("the other cells serve", || cluster.status()["cells"][1]["health"] == "healthy");
    let mut redis = cluster.redis();
    wait_until("their keys are back", || redis.mget::<_, Vec<String>>(&others).is_ok());
    fetch(&mut redis, &others);
    fill(&mut redis, &others);

    let plan = cluster.recover(0..8);
    assert_eq!(verdicts(&plan)[..2], ["whole", "whole"]);
    wait_until("all keys are back", || redis.mget::<_, Vec<Option<String>>>(&keys).is_ok());
    fetch(&mut redis, &keys);
}

#[test]
fn a_client_refuses_seeds_of_two_halves_that_were_recovered_apart() {
    let mut cluster = TestCluster::start(6);
    for (half, other) in [(0..3, 3..6), (3..6, 0..3)] {
        other.for_each(|server| cluster.kill(Process::Server(server)));
        if half.start > 0 {
            half.clone().for_each(|server| cluster.restart(Process::Server(server)).unwrap());
        }
        cluster.recover(half);
    }
    (0..3).for_each(|server| cluster.restart(Process::Server(server)).unwrap());

    let seeds = Vec::from_iter(cluster.manifest.servers.iter().map(|it| &it.peer_address));
    let (runtime, mut options) = (tokio::runtime::Runtime::new().unwrap(), Options::default());
    options.takes_any_cluster = true;
    let error = eventually("both halves answer", || {
        runtime.block_on(Client::connect(&seeds, options.clone())).err()
    });
    assert!(error.to_string().contains("two separate recoveries"), "{error}");
}

#[test]
fn a_gateway_says_why_it_refuses_an_unrelated_generation() {
    let mut cluster = TestCluster::start(3);
    let folders = Vec::from_iter(cluster.manifest.servers.iter().map(|it| it.dir.clone()));
    // The same folders are recovered twice.
    for is_first in [true, false] {
        (0..3).for_each(|server| cluster.kill(Process::Server(server)));
        for (folder, copy) in folders.iter().map(|it| (it, it.with_extension("copy"))) {
            if is_first {
                succeeds(Command::new("cp").arg("-a").args([folder, &copy]).output().unwrap());
            } else {
                std::fs::remove_dir_all(folder).unwrap();
                std::fs::rename(copy, folder).unwrap();
            }
        }
        (0..3).for_each(|server| cluster.restart(Process::Server(server)).unwrap());
        cluster.recover(0..3);
        if is_first {
            wait_until("the gateway follows", || cluster.redis().del::<_, ()>("key").is_ok());
        }
    }

    wait_until("it has logged the reason", || {
        assert!(cluster.redis().get::<_, Option<String>>("key").is_err());
        let log = std::fs::read_to_string(cluster.log_path(Process::Gateway(0))).unwrap();
        log.contains("two separate recoveries")
    });
}

#[test]
#[ignore = "long"]
fn two_servers_are_left_and_a_new_one_helps_to_rebuild_the_coordinator() {
    let mut cluster = TestCluster::start_with(6, |options, _| {
        options.server_args.push("--placement=hash".into());
    });
    let (mut redis, keys) = (cluster.redis(), keys("item", 100));
    fill(&mut redis, &keys);
    let owners: Vec<u16> = redis::cmd("HUDDLE.LOCATE").arg(&keys).query(&mut redis).unwrap();
    let kept = keys.iter().zip(owners).filter(|&(_, owner)| owner == 0);
    let kept = Vec::from_iter(kept.map(|(key, _)| key.clone()));

    let hosts: Vec<u32> =
        serde_json::from_value(cluster.status()["coordinator"]["servers"].clone()).unwrap();
    hosts.iter().for_each(|&host| cluster.kill(Process::Server(host)));
    for host in hosts {
        let disk = cluster.manifest.servers[host as usize].dir.join("coordinator");
        std::fs::remove_dir_all(disk).unwrap();
        cluster.restart(Process::Server(host)).unwrap();
    }
    wait_until("the first cell is whole", || cluster.status()["cells"][0]["health"] == "healthy");
    (2..6).for_each(|server| cluster.kill(Process::Server(server)));
    wait_until("the status says what is needed", || {
        String::from_utf8_lossy(&cluster.command("status").stdout).contains("cell 1: NEEDS-SERVER")
    });

    cluster.add_server().unwrap();
    let plan = cluster.recover([0, 1, 6]);
    assert_eq!(verdicts(&plan), ["whole", "lost"]);
    assert!(plan["coordinator"].as_array().unwrap().contains(&6.into()));
    assert_eq!(plan["needs_others_off"], true, "with two cells, it rests on the operator");
    wait_until("the recovery is over", || {
        let status = cluster.status();
        status["lost_cells"] == serde_json::json!([1]) && status["recovery"].is_null()
    });
    fetch(&mut redis, &kept);
}

#[test]
fn a_plan_names_a_killed_gateway_and_no_program_that_has_ended_by_itself() {
    let mut cluster = TestCluster::start_with(9, |options, _| {
        options.server_args.push("--replace-after=0".into());
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = crate::library::connect(&cluster, &runtime, Default::default());
    let mut redis = cluster.redis();
    wait_until("both are enrolled", || {
        let pings = || Vec::from_iter(cluster.servers().iter().map(|it| it["pings"].clone()));
        let before = pings();
        let is_set = redis.set::<_, _, ()>("key", "value").is_ok();
        runtime.block_on(client.set("key", "value")).is_ok() && is_set && pings() == before
    });
    let said = succeeds(cluster.command("admin confirm-off"));
    assert_eq!(said.trim(), "no write waits for a gateway");
    (6..9).for_each(|id| cluster.kill(Process::Server(id)));
    drop(runtime);

    let plan = |cluster: &TestCluster, silent: usize| {
        eventually("the plan has so many silent gateways", || {
            let plan: Value = serde_json::from_slice(&cluster.run_recover("--json").stdout).ok()?;
            (plan["silent_gateways"].as_array()?.len() == silent).then_some(plan)
        })
    };
    assert_eq!(plan(&cluster, 0)["needs_others_off"], false);
    cluster.kill(Process::Gateway(0));
    let apply = format!("--apply {}", plan(&cluster, 1)["hash"].as_str().unwrap());
    assert!(succeeds(cluster.run_recover("")).contains("SILENT GATEWAY     process "));
    fails_saying(cluster.run_recover(&apply), "add --others-are-off");
    assert!(succeeds(cluster.run_recover(&format!("{apply} --others-are-off"))).contains("Done"));
}

#[test]
fn only_the_plan_that_was_printed_is_applied_and_only_once_and_it_needs_no_gateway() {
    let mut cluster = TestCluster::start_with(9, |options, _| {
        options.server_args.push("--replace-after=0".into());
    });
    let plan = |cluster: &TestCluster| -> Value {
        let output = eventually("there is a plan", || {
            Some(cluster.run_recover("--json")).filter(|it| it.status.success())
        });
        serde_json::from_slice(&output.stdout).unwrap()
    };
    let apply = |plan: &Value| {
        let word = if plan["silent_gateways"][0].is_null() { "" } else { "--others-are-off" };
        format!("--apply {} {word}", plan["hash"].as_str().unwrap())
    };
    let before = plan(&cluster);
    cluster.kill(Process::Gateway(0));
    (6..9).for_each(|id| cluster.kill(Process::Server(id)));
    let after = plan(&cluster);
    assert_eq!(verdicts(&after), ["whole", "whole", "lost"]);
    fails_saying(cluster.run_recover(&apply(&before)), "not applied");
    assert!(succeeds(cluster.run_recover(&apply(&after))).contains("Done: generation 1"));
    assert!(succeeds(cluster.run_recover(&apply(&after))).contains("has been applied"));

    cluster.restart(Process::Gateway(0)).unwrap();
    wait_until("the gateway is ready", || cluster.is_ready(Process::Gateway(0)));
    wait_until("the recovery is over", || {
        let status = cluster.status();
        status["recovery"].is_null() && status["lost_cells"][0] == 2
    });
}

#[test]
fn each_of_the_three_former_commands_names_its_successor() {
    for words in [
        "admin rebuild-coordinator",
        "admin write-off 1 --accept-data-loss",
        "server --id 0 --dir /nonexistent --coordinators 0=127.0.0.1:1,1=127.0.0.1:2,2=127.0.0.1:3 --trust-own-disk",
    ] {
        fails_saying(huddle(words), "huddle recover");
    }
}

#[test]
fn a_salvage_from_a_damaged_disk_names_the_damage_and_promises_no_time() {
    let mut cluster = TestCluster::start(3);
    let mut redis = cluster.redis();
    // A disk saves its time beside new entries, once a second.
    for key in keys("item", 20) {
        fill(&mut redis, &[key]);
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    (0..3).for_each(|server| cluster.kill(Process::Server(server)));
    cluster.manifest.servers[1..].iter().for_each(|it| std::fs::remove_dir_all(&it.dir).unwrap());
    let note = cluster.manifest.servers[0].dir.join("cell-0/current/damage");
    std::fs::write(note, "a test says so").unwrap();
    (0..3).for_each(|server| cluster.restart(Process::Server(server)).unwrap());

    let plan = cluster.recover(0..3);
    assert_eq!(verdicts(&plan), ["salvaged"]);
    assert_eq!(plan["cells"][0]["complete_at_unix_millis"], Value::Null);
    assert_eq!(plan["damaged"], serde_json::json!([{"server": 0, "cell": 0}]));
}

/// A cluster whose second cell has one disk left, and the options that salvage it.
fn with_a_cell_to_salvage() -> (TestCluster, String) {
    let mut cluster = TestCluster::start(6);
    (3..6).for_each(|server| cluster.kill(Process::Server(server)));
    cluster.manifest.servers[4..].iter().for_each(|it| std::fs::remove_dir_all(&it.dir).unwrap());
    (3..6).for_each(|server| cluster.restart(Process::Server(server)).unwrap());
    let plan = eventually("all servers answer", || {
        let plan: Value = serde_json::from_slice(&cluster.run_recover("--json").stdout).unwrap();
        Some(plan).filter(|it| it["answering"] == Value::from_iter(0..6))
    });
    assert_eq!(verdicts(&plan), ["whole", "salvaged"]);
    (cluster, format!("--apply {} --others-are-off", plan["hash"].as_str().unwrap()))
}

#[test]
fn recover_succeeds_only_once_every_cell_serves() {
    let (cluster, apply) = with_a_cell_to_salvage();
    succeeds(cluster.run_recover(&apply));
    assert!((3..6).any(|server| cluster.is_ready(Process::Server(server))));
}

#[test]
#[ignore = "long"]
fn recover_fails_if_a_cell_stops_in_the_mend() {
    let (mut cluster, apply) = with_a_cell_to_salvage();
    let (tool, report) = cluster.start_recover(&apply);
    assert_eq!(report["applied"], true);
    (3..6).for_each(|server| cluster.kill(Process::Server(server)));
    fails_saying(tool.wait_with_output().unwrap(), "don't serve all their keys yet");
}

#[test]
fn no_plan_is_made_while_a_server_of_an_earlier_release_answers() {
    use std::io::{Read, Write};
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            // The caller's own greeting, with the versions of 0.6.
            let mut greeting = vec![0; 1000];
            let length = stream.read(&mut greeting).unwrap();
            let ours = huddle_wire::version::Supported::by_this_build();
            let range = [ours.oldest.0.to_le_bytes(), ours.newest.0.to_le_bytes()].concat();
            let at = greeting.windows(4).position(|it| it == range).unwrap();
            greeting[at..at + 4].copy_from_slice(&[8, 0, 8, 0]);
            stream.write_all(&greeting[..length]).unwrap();
        }
    });
    fails_saying(huddle(&format!("recover --seeds {address}")), "its disk may be sound");
}

#[test]
fn no_plan_is_made_for_another_cluster_that_has_a_seeds_address() {
    let own = TestCluster::start(6);
    let mut options = huddle_launch::Options::new(3, own.scratch.path().join("other"));
    options.program = Some(PROGRAM.into());
    let mut other = huddle_launch::Cluster::prepare(&options).unwrap();
    other.launch().unwrap();
    other.wait_ready().unwrap();
    let [seed, stranger] = [&own.manifest, &other.manifest].map(|it| &it.servers[0].peer_address);
    let recover = |words: String| huddle(&format!("recover --json --seeds {words}"));
    fails_saying(recover(format!("{stranger},{seed}")), "Name yours in --cluster");
    fails_saying(recover(format!("{stranger} --strangers {stranger}")), "no seed answers");
    for cure in [format!("--cluster {}", own.manifest.cluster), format!("--strangers {stranger}")] {
        let plan = eventually("there is a plan", || {
            let output = recover(format!("{stranger},{seed} {cure}"));
            output.status.success().then_some(output.stdout)
        });
        assert_eq!(verdicts(&serde_json::from_slice(&plan).unwrap()).len(), 2);
    }
}
