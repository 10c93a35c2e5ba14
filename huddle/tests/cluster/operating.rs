//! Steering, growing, healing and restarting a cluster, under load and with no client error.

use huddle_launch::{Process, http_get};
use serde_json::Value;

use crate::load::Load;
use crate::support::*;
use crate::talk::Talk;

const NO_ERRORS: [&str; 0] = [];

fn owners(cluster: &TestCluster, keys: &[String]) -> Vec<u16> {
    redis::cmd("HUDDLE.LOCATE").arg(keys).query(&mut cluster.redis()).unwrap()
}

fn cells(cluster: &TestCluster) -> Vec<Value> {
    cluster.servers().iter().map(|server| server["cell"].clone()).collect()
}

#[test]
fn a_rolling_restart_fails_no_request() {
    let mut cluster = TestCluster::start(6);
    let load = Load::start(cluster.address());
    for server in (0..6).map(Process::Server) {
        assert!(cluster.terminate(server).unwrap().success());
        cluster.restart(server).unwrap();
        cluster.wait_ready().unwrap();
        load.keep_going();
    }
    assert_eq!(load.finish(), NO_ERRORS);
}

#[test]
fn new_servers_become_a_cell_and_take_a_fair_share() {
    let mut cluster = TestCluster::start(6);
    let keys = keys("item", 900);
    fill(&mut cluster.redis(), &keys);
    let load = Load::start(cluster.address());
    fails_saying(cluster.command("admin add-cell"), "spare");

    (0..3).for_each(|_| _ = cluster.add_server().unwrap());
    cluster.wait_ready().unwrap();
    succeeds(cluster.command("admin add-cell"));
    wait_until("the new cell owns about a third of the items", || {
        owners(&cluster, &keys).iter().filter(|&&cell| cell == 2).count() >= 240
    });
    fetch(&mut cluster.redis(), &keys);
    assert_eq!(load.finish(), NO_ERRORS);
}

#[test]
fn a_drained_cell_can_be_switched_off() {
    let mut cluster = TestCluster::start(9);
    let keys = keys("item", 900);
    fill(&mut cluster.redis(), &keys);
    let load = Load::start(cluster.address());

    succeeds(cluster.command("admin drain 1"));
    wait_until("its servers are spares", || cells(&cluster)[3..6].iter().all(Value::is_null));
    for server in (3..6).map(Process::Server) {
        cluster.terminate(server);
    }
    fetch(&mut cluster.redis(), &keys);
    assert_eq!(load.finish(), NO_ERRORS);
}

#[test]
fn a_drain_can_be_cancelled_and_a_second_takes_the_coordinator_off_the_cell() {
    let mut cluster = TestCluster::start(6);
    let keys = keys("item", 300);
    fill(&mut cluster.redis(), &keys);
    for order in ["pause", "drain 0", "cancel-drain 0", "resume"] {
        succeeds(cluster.command(&format!("admin {order}")));
    }
    wait_until("the cell is active", || cluster.status()["cells"][0]["stage"] == "active");

    succeeds(cluster.command("admin drain 0"));
    wait_until("its servers are spares", || cells(&cluster)[..3].iter().all(Value::is_null));
    (0..3).for_each(|server| _ = cluster.terminate(Process::Server(server)));
    fetch(&mut cluster.redis(), &keys);
    wait_until("an order is obeyed", || {
        cluster.command("admin move-budget 70000").status.success()
    });
}

#[test]
fn a_spare_replaces_a_server_that_stays_dead() {
    let mut cluster = TestCluster::start_with(4, |options, _| {
        options.server_args.push("--replace-after=5".into());
    });
    let load = Load::start(cluster.address());

    // A leader's sudden death may leave a write's outcome unknown, so this one hands over.
    cluster.terminate(Process::Server(2));
    wait_until("the spare has the seat", || cells(&cluster)[3] == 0);
    wait_until("it has caught up", || cluster.is_ready(Process::Server(3)));
    // From here the cell has no majority without the newcomer.
    cluster.terminate(Process::Server(1));
    assert_eq!(load.finish(), NO_ERRORS);
}

#[test]
fn an_operator_replaces_a_running_leader() {
    let cluster = TestCluster::start(4);
    let load = Load::start(cluster.address());
    let Process::Server(leader) = cluster.leader(0) else { unreachable!() };

    succeeds(cluster.command(&format!("admin replace {leader}")));
    wait_until("the seat has changed hands", || {
        let cells = cells(&cluster);
        cells[3] == 0 && cells[leader as usize].is_null()
    });
    wait_until("the spare has caught up", || cluster.is_ready(Process::Server(3)));
    assert_eq!(load.finish(), NO_ERRORS);
}

#[test]
fn settings_change_while_the_cluster_runs() {
    let cluster = TestCluster::start(6);
    let (mut redis, keys) = (cluster.redis(), keys("item", 100));
    succeeds(cluster.command("admin pause"));
    fill(&mut redis, &keys);
    for _ in 0..300 {
        assert!(fetch(&mut redis, &keys) >= 2);
    }
    assert_eq!(cluster.status()["moves"], 0);
    assert!(succeeds(cluster.command("explain item:7")).contains("cell"));

    for order in
        ["move-budget 5000", "read-limit 900000", "read-limit off", "capacity 50MB", "resume"]
    {
        succeeds(cluster.command(&format!("admin {order}")));
    }
    wait_until("the items gather", || fetch(&mut redis, &keys) == 1);
    wait_until("the capacity is in force", || {
        cluster.servers().iter().all(|server| server["capacity"] == 50_000_000)
    });
    fails_saying(cluster.command("admin capacity 20"), "give a unit");
    fails_saying(cluster.command("admin capacity 1000B"), "more than a capacity of 1000");
    assert!(succeeds(cluster.command("admin move-budget 1")).starts_with("pending"));
    wait_until("the old budget is shown, with the new one beside it", || {
        let status = cluster.status();
        status["move_budget"] == 5000 && status["move_budget_pending"] == 1
    });
    fails_saying(cluster.command("admin drain 9"), "cell");
    assert!(cluster.status_text().contains("6 of 6 servers"));
}

#[test]
fn a_move_that_fails_says_whether_it_may_have_happened() {
    let mut cluster = TestCluster::start(6);
    let keys = keys("item", 40);
    fill(&mut cluster.redis(), &keys);
    let owners = owners(&cluster, &keys);
    let key_in = |cell| &keys[owners.iter().position(|&owner| owner == cell).unwrap()];
    (3..6).for_each(|server| cluster.kill(Process::Server(server)));

    let mut talk = Talk::open(cluster.address());
    let never_asked = talk.ask(&format!("HUDDLE.MOVE 0 {}", key_in(1)));
    assert_eq!(never_asked, format!("-UNAVAILABLE {}", key_in(1)));
    // An offer that its target never stages is certainly not released.
    let order = format!("HUDDLE.MOVE 1 {}", key_in(0));
    assert_eq!(talk.ask(&order), ":0");

    let never_answered = std::thread::scope(|scope| {
        let answer = scope.spawn(|| talk.ask(&order));
        let has_offer = |server: usize| {
            let (_, metrics) =
                http_get(&cluster.manifest.servers[server].http, "/metrics", None).unwrap();
            metrics.contains("huddle_server_open_moves 1")
        };
        wait_until("the order is taken", || (0..3).any(has_offer));
        (0..3).for_each(|server| cluster.kill(Process::Server(server)));
        answer.join().unwrap()
    });
    assert!(never_answered.starts_with(&format!("-UNKNOWN {} (", key_in(0))), "{never_answered}");
}

#[test]
fn a_server_cut_off_from_its_cell_is_healthy_but_not_ready() {
    let mut cluster = TestCluster::start(3);
    let http = cluster.manifest.servers[0].http.clone();
    let (code, metrics) = http_get(&http, "/metrics", None).unwrap();
    assert!(code == 200 && metrics.contains("huddle_server_ready 1"), "{metrics}");

    cluster.kill(Process::Server(1));
    cluster.kill(Process::Server(2));
    wait_until("it isn't ready", || http_get(&http, "/ready", None).unwrap().0 == 503);
    assert_eq!(http_get(&http, "/health", None).unwrap().0, 200);
}

#[test]
#[ignore = "long"]
fn the_status_shows_an_order_as_soon_as_it_is_confirmed() {
    let cluster = TestCluster::start(3);
    let mut gateway = cluster.gateway(0).unwrap();
    for budget in 100_001..100_100 {
        gateway.call(&["HUDDLE.ADMIN", "BUDGET", &budget.to_string()]).unwrap();
        assert_eq!(gateway.json(&["HUDDLE.STATUS"]).unwrap()["move_budget"], budget);
    }
}
