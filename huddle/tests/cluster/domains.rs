//! A gateway that is told its domain reads from the replica there.

use huddle_launch::{Process, Signal};
use redis::Commands;

use crate::support::{TestCluster, fill, keys, wait_until};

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
