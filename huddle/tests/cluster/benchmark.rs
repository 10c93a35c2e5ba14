//! `huddle bench` beside other people's data.

use redis::Commands;

use crate::support::*;

#[test]
fn only_its_own_keys_are_overwritten_unless_it_is_told_otherwise() {
    let cluster = TestCluster::start(3);
    let (mut redis, path) = (cluster.redis(), cluster.scratch.path().join("trace"));
    std::fs::write(&path, "read written\n!set written\n").unwrap();
    let bench = |options: &str| {
        let words = format!("bench {} --clients 1 --warmup 0 --seconds 0.1", path.display());
        cluster.command(&format!("{words} {options}"))
    };
    for precious in ["", "a value of over sixteen bytes"] {
        let () = redis.set("written", precious).unwrap();
        for options in ["--load all", "--load none"] {
            fails_saying(bench(options), "\"written\" holds data");
        }
        assert_eq!(redis.get::<_, String>("written").unwrap(), precious);
    }
    let () = redis.del("written").and_then(|()| redis.hset("read", "field", 1)).unwrap();
    fails_saying(bench("--load all"), "\"read\" holds data");
    assert!(!redis.exists::<_, bool>("written").unwrap());

    for options in ["--replace", "--load none", "--value-bytes 16"] {
        succeeds(bench(options));
    }
}

#[test]
fn it_reports_the_pings_that_its_queries_waited_for() {
    let cluster = TestCluster::start(3);
    let path = cluster.scratch.path().join("trace");
    std::fs::write(&path, "one two\n").unwrap();
    let words = format!("bench {} --clients 1 --warmup 0 --seconds 1 --json", path.display());
    let report: serde_json::Value =
        serde_json::from_str(&succeeds(cluster.command(&words))).unwrap();
    assert!(report["keyless_messages_per_query"].is_f64(), "{report}");
    assert!(cluster.servers().iter().any(|it| it["pings"].as_u64() > Some(0)));
}

#[test]
fn it_reports_requests_and_servers_waited_for_through_gateways_and_without() {
    let cluster = TestCluster::start(3);
    let path = cluster.scratch.path().join("trace");
    std::fs::write(&path, "one two\n").unwrap();
    for way in ["", "--direct"] {
        let words = format!("bench {} --clients 2 --warmup 0 --seconds 2 {way}", path.display());
        let json = succeeds(cluster.command(&format!("{words} --json")));
        let report: serde_json::Value = serde_json::from_str(&json).unwrap();
        let seconds = report["timeline"].as_array().unwrap();
        let is_known = |figures: &serde_json::Value| {
            figures["requests_per_query"].as_f64() >= Some(1.0)
                && figures["servers_waited_for"]
                    .as_f64()
                    .is_some_and(|it| (2.0..=3.0).contains(&it))
        };
        assert!(is_known(&report) && seconds.iter().any(is_known), "{report}");
    }
}
