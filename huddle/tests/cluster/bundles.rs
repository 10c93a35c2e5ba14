//! Copies of a set on one server.

use huddle_wire::Placement;
use redis::Commands;

use crate::support::{TestCluster, fetch, fill, keys, wait_until};

#[test]
fn a_bundle_is_read_in_one_visit_and_is_never_old_with_reading_threads_or_without() {
    for threads in [1, 2] {
        let cluster = TestCluster::start_with(6, |options, _| {
            options.threads = Some(threads);
            options.settings.placement = Some(Placement::Hash);
        });
        let (mut redis, keys) = (cluster.redis(), keys("page", 30));
        fill(&mut redis, &keys);
        assert!(fetch(&mut redis, &keys) >= 2);
        let order = |holder: u32| redis::cmd("HUDDLE.BUNDLE").arg(holder).arg(&keys).clone();
        assert!(order(6).query::<u32>(&mut redis).unwrap_err().to_string().contains("no seat"));
        wait_until("one server answers", || {
            order(4).query::<u32>(&mut redis).is_ok() && fetch(&mut redis, &keys) == 1
        });
        wait_until("the status shows it", || {
            cluster.servers()[4]["bundles"]["hits"].as_u64() > Some(0)
        });
        for round in 0..5 {
            redis.mset::<_, _, ()>(&Vec::from_iter(keys.iter().map(|key| (key, round)))).unwrap();
            assert_eq!(redis.mget::<_, Vec<u32>>(&keys).unwrap(), [round; 30]);
        }
    }
}

#[test]
fn so_are_hashes_by_a_pipeline_or_by_a_script_that_only_reads() {
    let cluster = TestCluster::start_with(6, |options, _| {
        options.settings.placement = Some(Placement::Hash);
    });
    let (mut redis, keys) = (cluster.redis(), keys("product", 30));
    let script = "local all = {} for n, key in ipairs(KEYS) do
        all[n] = redis.call(ARGV[1], key, unpack(ARGV, 2)) end return all";
    let eval =
        |words: &[&str]| redis::cmd("EVAL").arg(script).arg(30).arg(&keys).arg(words).clone();
    let mut reads = redis::pipe();
    keys.iter().for_each(|key| _ = reads.atomic().hget(key, "price"));
    let last =
        |redis: &mut redis::Connection| redis::cmd("HUDDLE.LAST").query::<u32>(redis).unwrap();
    for price in 1..=3 {
        // From the second time on, it has been taken for one that only reads.
        let raised = eval(&["HINCRBY", "price", "1"]).query::<Vec<u32>>(&mut redis);
        assert_eq!(raised.unwrap(), [price; 30]);
        wait_until("one server answers both", || {
            _ = redis::cmd("HUDDLE.BUNDLE").arg(4).arg(&keys).query::<u32>(&mut redis);
            assert_eq!(reads.query::<Vec<u32>>(&mut redis).unwrap(), [price; 30]);
            let of_pipeline = last(&mut redis);
            assert_eq!(
                eval(&["HGET", "price"]).query::<Vec<u32>>(&mut redis).unwrap(),
                [price; 30]
            );
            (of_pipeline, last(&mut redis)) == (1, 1)
        });
    }
}
