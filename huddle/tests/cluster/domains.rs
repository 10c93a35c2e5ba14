//! A gateway that is told its domain reads from the replica there, and the status judges the domains.

use huddle_launch::{Process, Signal};
use redis::Commands;

use crate::gateway_floods::metric;
use crate::support::{TestCluster, fetch, fill, keys, wait_until};

const NEAR: u32 = 2;
const QUERIES: usize = 200;

/// Reads `keys` many times, and says whether the near server served nearly all of it.
fn reads_stay_near(cluster: &TestCluster, keys: &[String]) -> bool {
    let served = || cluster.servers()[NEAR as usize]["items_served"].as_u64().unwrap_or(0);
    let (before, mut redis) = (served(), cluster.redis());
    for _ in 0..QUERIES {
        let _: redis::RedisResult<Vec<String>> = redis.mget(keys);
    }
    served().saturating_sub(before) as usize * 10 >= QUERIES * keys.len() * 9
}

#[test]
fn reads_stay_in_the_gateways_domain_leave_it_when_they_must_and_come_back() {
    let cluster = TestCluster::start_adjusted(
        3,
        |options, _| options.gateway_args.push(format!("--domain=zone-{NEAR}")),
        |manifest| {
            for server in &mut manifest.servers {
                server.command.push(format!("--domain=zone-{}", server.id));
            }
        },
    );
    let keys = keys("item", 10);
    fill(&mut cluster.redis(), &keys);
    wait_until("reads stay near", || reads_stay_near(&cluster, &keys));

    cluster.signal(Process::Server(NEAR), Signal::STOP);
    wait_until("another domain answers", || cluster.redis().mget::<_, Vec<String>>(&keys).is_ok());

    cluster.signal(Process::Server(NEAR), Signal::CONT);
    wait_until("reads are near again", || reads_stay_near(&cluster, &keys));
}

#[test]
fn the_status_shows_domains_and_fails_while_a_cell_is_at_risk_or_down() {
    let mut cluster = TestCluster::start_adjusted(
        4,
        |_, _| {},
        |manifest| {
            for (server, domain) in manifest.servers.iter_mut().zip("abca".chars()) {
                server.command.push(format!("--domain={domain}"));
            }
        },
    );
    let await_code = |cluster: &TestCluster, code| {
        wait_until("the status has its exit code", || {
            cluster.command("status").status.code() == Some(code)
        });
    };
    await_code(&cluster, 0);
    wait_until("a server is replaced", || cluster.command("admin replace 2").status.success());
    assert!(cluster.servers()[2]["cell"].is_null(), "the command didn't wait for the seat to move");
    await_code(&cluster, 3);
    let text = cluster.status_text();
    assert!(text.contains("3 (a)") && text.contains("cell 0 is AT RISK"), "{text}");

    cluster.kill(Process::Server(2));
    wait_until("the third domain is gone", || cluster.command("admin retire 2").status.success());
    wait_until("the gateway knows that", || cluster.servers().len() == 3);
    assert_eq!(cluster.status()["verdict"], "at-risk");

    [0, 3].into_iter().for_each(|server| cluster.kill(Process::Server(server)));
    await_code(&cluster, 4);
    assert_eq!(cluster.status()["verdict"], "down");
}

/// The bytes of values that the gateway has read, and those of them that came from other domains.
fn bytes_read(cluster: &TestCluster) -> [f64; 2] {
    ["huddle_read_bytes_total", "huddle_cross_domain_bytes_total"]
        .map(|name| metric(cluster, name) as f64)
}

#[test]
#[ignore = "long"]
fn gathered_reads_stay_in_their_zone() {
    let cluster = TestCluster::start_adjusted(
        24,
        |options, _| options.gateway_args.push("--domain=zone-0".into()),
        |manifest| {
            for server in &mut manifest.servers {
                server.command.push(format!("--domain=zone-{}", server.id % 3));
            }
        },
    );
    let (mut redis, keys) = (cluster.redis(), keys("product", 1200));
    fill(&mut redis, &keys);
    wait_until("pages are read at one server, and a tenth of their bytes cross at most", || {
        let before = bytes_read(&cluster);
        let pages = keys.chunks(100).cycle().take(120);
        let visits: u32 = pages.map(|page| fetch(&mut redis, page)).sum();
        let after = bytes_read(&cluster);
        visits <= 130 && after[1] - before[1] <= 0.1 * (after[0] - before[0])
    });
    let [read, crossed] = bytes_read(&cluster);
    assert!(crossed > 0.0 && crossed < read, "no first holder was in another zone");
}
