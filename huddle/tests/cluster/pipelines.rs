//! Reads that a connection sends together are one query: counted as one, and gathered.

use redis::Connection;

use crate::support::{TestCluster, fill, keys, wait_until};
use crate::talk::Talk;

fn queries(redis: &mut Connection) -> u64 {
    let info: redis::InfoDict = redis::cmd("INFO").arg("huddle").query(redis).unwrap();
    info.get("huddle_queries").unwrap()
}

/// Sends each part in a write of its own, reads `replies`, and gives the fan-out.
fn read(talk: &mut Talk, parts: &[String], replies: usize) -> String {
    parts.iter().for_each(|part| talk.send(part));
    (0..replies).for_each(|_| assert!(!talk.reply().starts_with('-')));
    talk.ask("HUDDLE.LAST")
}

#[test]
fn a_pipeline_of_different_reads_is_counted_as_one_query() {
    let cluster = TestCluster::start_without_copies(9);
    let (mut redis, keys) = (cluster.redis(), keys("item", 60));
    fill(&mut redis, &keys);
    let names = ["GET", "MGET", "EXISTS", "TTL", "STRLEN", "TYPE"].iter().cycle();
    let pipeline: String =
        names.zip(&keys).map(|(name, key)| format!("{name} {key}\r\n")).collect();
    let (mut talk, before) = (Talk::open(cluster.address()), queries(&mut redis));
    let fanout = read(&mut talk, &[pipeline], keys.len());
    assert!(fanout[1..].parse::<u32>().unwrap() >= 3, "{fanout}");
    assert_eq!(queries(&mut redis) - before, 1);
}

#[test]
fn a_gateway_with_little_memory_makes_one_query_of_reads_that_follow_large_values() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push("--buffer-bytes=32000000".into());
    });
    let (mut redis, mut talk) = (cluster.redis(), Talk::open(cluster.address()));
    talk.script("SETRANGE large 999999 x -> :1000000");
    talk.ask("GET large");
    let before = queries(&mut redis);
    // It fits in one packet, and so arrives together.
    read(&mut talk, &["GET a\n".repeat(5000)], 5000);
    assert_eq!(queries(&mut redis) - before, 1);
}

#[test]
fn pipelines_and_transactions_are_gathered_however_they_are_written() {
    let cluster = TestCluster::start_without_copies(9);
    for way in ["whole", "multi", "separately"] {
        let (mut talk, keys) = (Talk::open(cluster.address()), keys(way, 50));
        talk.0.get_ref().set_nodelay(true).unwrap();
        talk.script(&keys.iter().map(|key| format!("HSET {key} f 1 -> :1\n")).collect::<String>());
        let commands: Vec<_> = keys.iter().map(|key| format!("HMGET {key} f\r\n")).collect();
        let (parts, replies) = match way {
            "whole" => (vec![commands.concat()], keys.len()),
            "multi" => (vec![format!("MULTI\r\n{}EXEC\r\n", commands.concat())], keys.len() + 2),
            _ => (commands, keys.len()),
        };
        let locate = format!("HUDDLE.LOCATE {}", keys.join(" "));
        wait_until("one cell has them all, and one server is read", || {
            let mut fanouts: Vec<_> = (0..20).map(|_| read(&mut talk, &parts, replies)).collect();
            let mut cells: Vec<_> =
                talk.ask(&locate).split(' ').skip(1).map(String::from).collect();
            cells.dedup();
            cells.len() == 1 && fanouts.pop().unwrap() == ":1"
        });
    }
}
