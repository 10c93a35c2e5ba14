//! `INFO` counts the keys that no client has deleted.

use redis::{Commands, InfoDict, cmd};

use crate::support::{TestCluster, keys, wait_until};

#[test]
fn each_expired_or_evicted_key_is_counted_once() {
    let cluster = TestCluster::start(6);
    let mut redis = cluster.redis();
    let count = |name: &str| {
        let info: InfoDict = cmd("INFO").arg("stats").query(&mut cluster.redis()).unwrap();
        info.get::<usize>(name)
    };
    keys("brief", 20).iter().for_each(|key| redis.pset_ex(key, "x", 100).unwrap());
    wait_until("they have expired", || count("expired_keys") == Some(20));

    let limit = ["SET", "maxmemory-policy", "volatile-lru", "maxmemory", "1000000"];
    cmd("CONFIG").arg(&limit).exec(&mut redis).unwrap();
    let cached = keys("cached", 300);
    cached.iter().for_each(|key| redis.set_ex(key, "x".repeat(10_000), 600).unwrap());
    wait_until("all that are gone are counted", || {
        let left: usize = redis.exists(&cached).unwrap();
        left < 200 && count("evicted_keys") == Some(cached.len() - left)
    });
    assert_eq!(count("expired_keys"), Some(20));
}
