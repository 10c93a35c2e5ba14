//! What the metrics say of servers' place, room and reads, and whom `INFO` asks.

use huddle_launch::http_get;
use redis::{Commands, cmd};

use crate::floods::metric;
use crate::support::{TestCluster, keys, succeeds, wait_until};

#[test]
fn a_server_shows_its_cell_its_domain_and_its_clocks_error() {
    let cluster = TestCluster::start_adjusted(
        3,
        |_, _| {},
        |manifest| {
            for server in &mut manifest.servers {
                server.command.push(format!("--domain=zone\"{}", server.id));
            }
        },
    );
    wait_until("it shows both", || {
        let (_, text) = http_get(&cluster.manifest.servers[2].http, "/metrics", None).unwrap();
        let skew = text.lines().find_map(|it| it.strip_prefix("huddle_server_clock_skew_seconds "));
        text.contains(r#"huddle_server_info{id="2",cell="0",domain="zone_2"} 1"#)
            && skew.is_some_and(|it| it.parse::<f64>().unwrap().abs() < 0.5)
    });
}

#[test]
fn the_bytes_of_a_hashs_fields_are_counted_as_served() {
    let cluster = TestCluster::start(3);
    let (mut redis, text) = (cluster.redis(), "x".repeat(10_000));
    let () = redis.hset("product", "text", &text).unwrap();
    for _ in 0..10 {
        assert_eq!(redis.hget::<_, _, String>("product", "text").unwrap(), text);
    }
    wait_until("they are counted", || {
        let served = cluster.manifest.servers.iter().map(|it| metric(it, "visit_bytes_total"));
        served.sum::<u64>() >= 100_000
    });
}

#[test]
fn one_cell_that_fills_is_counted_though_the_cluster_has_room() {
    let cluster = TestCluster::start_with(6, |options, _| {
        options.server_args.push("--founding-capacity=4MB".into());
    });
    let is_counted = |cells: usize| {
        let (_, text) = http_get(&cluster.manifest.gateways[0].http, "/metrics", None).unwrap();
        text.contains(&format!("\nhuddle_cluster_cells_nearly_full {cells}\n"))
    };
    wait_until("none is counted", || is_counted(0));
    succeeds(cluster.command("admin pause"));
    let mut redis = cluster.redis();
    for key in keys("{one home}", 34) {
        let () = redis.set(key, "x".repeat(100_000)).unwrap();
    }
    wait_until("it is counted", || is_counted(1));
}

/// So a dead cell doesn't delay them.
#[test]
fn the_sections_of_info_without_keys_ask_no_cell() {
    const CALLS: u64 = 50;
    let cluster = TestCluster::start(6);
    let mut redis = cluster.redis();
    // The coordinator sits on the first three.
    let asked =
        || cluster.manifest.servers[3..].iter().map(|it| metric(it, "controls_total")).sum::<u64>();
    let mut questions_for = |sections: &[&str]| {
        let before = asked();
        (0..CALLS).for_each(|_| cmd("INFO").arg(sections).exec(&mut redis).unwrap());
        asked() - before
    };
    wait_until("counting keys asks them", || questions_for(&["keyspace"]) >= CALLS);
    wait_until("the others don't", || questions_for(&["stats", "memory"]) < CALLS);
}
