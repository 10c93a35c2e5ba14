//! Scripts and time: what those that share a key or a write see of it, and how they share a turn.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use redis::cmd;

use crate::support::*;

const LOG_TIME: &str = "local now = redis.call('TIME') local micros = now[1] * 1e6 + now[2] \
    redis.call('APPEND', KEYS[1], string.format('%.0f ', micros)) return micros";

#[test]
fn each_script_on_a_key_sees_a_later_time_than_the_one_before() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateways = 3;
        options.gateway_args.push("--deadline-ms=100000".into());
    });
    std::thread::scope(|scope| {
        for (gateway, depth) in cluster.manifest.gateways.iter().zip([1, 1, 50]) {
            let (mut redis, mut pipeline) = (redis(&gateway.address), redis::pipe());
            (0..depth).for_each(|_| _ = pipeline.cmd("EVAL").arg(LOG_TIME).arg(1).arg("log"));
            scope.spawn(move || (0..200 / depth).for_each(|_| pipeline.exec(&mut redis).unwrap()));
        }
    });
    let log: String = cmd("GET").arg("log").query(&mut cluster.redis()).unwrap();
    let times: Vec<u64> = log.split_whitespace().map(|it| it.parse().unwrap()).collect();
    assert_eq!(times.len(), 600);
    assert_eq!(times.windows(2).find(|pair| pair[0] >= pair[1]), None);

    let mut pipeline = redis::pipe();
    keys("id", 30).iter().for_each(|key| _ = pipeline.cmd("EVAL").arg(LOG_TIME).arg(1).arg(key));
    let times: Vec<u64> = pipeline.query(&mut cluster.redis()).unwrap();
    assert_eq!(BTreeSet::from_iter(times).len(), 30, "scripts on different keys shared a time");
}

/// The slow gateway's script finds the lock free, and so does its swap, but others hold it in between.
#[test]
fn each_holder_of_a_lock_sees_a_later_time() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateways = 3;
        options.gateway_args.push("--deadline-ms=100000".into());
    });
    let take = "if redis.call('EXISTS', KEYS[1]) == 1 then return 0 end \
        local now = redis.call('TIME') for _ = 1, tonumber(ARGV[1]) do end \
        redis.call('SET', KEYS[1], 1) return now[1] * 1e6 + now[2]";
    let times = Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for (gateway, work) in cluster.manifest.gateways.iter().zip([0, 0, 1_000_000]) {
            let (mut redis, times) = (redis(&gateway.address), &times);
            scope.spawn(move || {
                for _ in 0..100 {
                    let time: u64 = cmd("EVAL")
                        .arg(take)
                        .arg(1)
                        .arg("lock")
                        .arg(work)
                        .query(&mut redis)
                        .unwrap();
                    if time > 0 {
                        times.lock().unwrap().push(time);
                        cmd("DEL").arg("lock").exec(&mut redis).unwrap();
                    }
                    std::thread::sleep(Duration::from_millis(time % 20));
                }
            });
        }
    });
    assert_eq!(times.into_inner().unwrap().windows(2).find(|pair| pair[0] >= pair[1]), None);
}

#[test]
fn a_script_may_choose_its_key_by_chance_or_by_the_time() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push("--deadline-ms=100000".into());
    });
    let mut redis = cluster.redis();
    let by_chance = "return redis.call('INCR', 'shard:' .. math.random(1e6))";
    (0..10).for_each(|_| cmd("EVAL").arg(by_chance).arg(0).exec(&mut redis).unwrap());
    // Its first run begins before that time, and ends after it.
    let by_time = "local now = redis.call('TIME') local key = 'late' \
        if now[1] * 1000 + now[2] / 1000 < tonumber(ARGV[1]) then \
        key = 'early' for _ = 1, 3e7 do end end return redis.call('INCR', key)";
    let soon = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 30;
    assert_eq!(cmd("EVAL").arg(by_time).arg(0).arg(soon).query(&mut redis), Ok(1));
}

#[test]
fn it_may_choose_again_for_as_long_as_it_has_time() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push("--deadline-ms=100000".into());
    });
    let mut redis = cluster.redis();
    let restless = "local now = redis.call('TIME') \
        return redis.call('INCR', now[1] < ARGV[1] and now[1] .. now[2] or 'settled')";
    let soon = UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    assert_eq!(cmd("EVAL").arg(restless).arg(0).arg(soon).query(&mut redis), Ok(1));
}

#[test]
fn a_script_may_name_its_key_after_the_microsecond() {
    let cluster = TestCluster::start(3);
    let script = "local now = redis.call('TIME') return redis.call('INCR', now[1] .. now[2])";
    let mut redis = cluster.redis();
    (0..3).for_each(|_| cmd("EVAL").arg(script).arg(0).exec(&mut redis).expect("it was refused"));
}

#[test]
fn scripts_that_write_back_the_time_to_live_leave_the_expiry_as_it_was() {
    let cluster = TestCluster::start(3);
    let mut redis = cluster.redis();
    let keep = "redis.call('SET', KEYS[1], 1, 'PX', redis.call('PTTL', KEYS[1])) \
        for _ = 1, 1e6 do end";
    cmd("SETEX").arg("window").arg(1000).arg(0).exec(&mut redis).unwrap();
    let expiry: u64 = cmd("PEXPIRETIME").arg("window").query(&mut redis).unwrap();
    (0..10).for_each(|_| cmd("EVAL").arg(keep).arg(1).arg("window").exec(&mut redis).unwrap());
    assert_eq!(cmd("PEXPIRETIME").arg("window").query(&mut redis), Ok(expiry));
}

/// Together they take longer than a turn.
#[test]
fn slow_scripts_that_share_a_busy_key_each_get_a_turn() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push("--deadline-ms=100000".into());
    });
    let (mut redis, mut other, mut pipeline) = (cluster.redis(), cluster.redis(), redis::pipe());
    let slow = "for _ = 1, 1e6 do end return redis.call('INCR', KEYS[1])";
    (0..32).for_each(|_| _ = pipeline.cmd("EVAL").arg(slow).arg(1).arg("counter"));
    std::thread::scope(|scope| {
        let scripts = scope.spawn(move || pipeline.exec(&mut redis).unwrap());
        while !scripts.is_finished() {
            cmd("INCR").arg("counter").exec(&mut other).unwrap();
        }
    });
}
