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
    let cluster = TestCluster::start(9);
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
    let cluster = TestCluster::start_with_moves_alone(9);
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

/// Long values fill a cell's replies, so that the key behind them is read several round trips after the other.
#[test]
fn an_mget_or_a_fetch_never_shows_a_later_write_without_an_earlier_one() {
    let cluster = TestCluster::start(6);
    let (mut reader, mut writer, all) = (cluster.redis(), cluster.redis(), keys("item", 60));
    let cells: Vec<u16> = redis::cmd("HUDDLE.LOCATE").arg(&all).query(&mut reader).unwrap();
    let of_cell = |cell| all.iter().zip(&cells).filter(move |it| *it.1 == cell).map(|it| it.0);
    let keys = Vec::from_iter(of_cell(0).take(1).chain(of_cell(1).take(4)));
    for key in &keys[1..4] {
        redis::cmd("SETRANGE").arg(key).arg(4 << 20).arg("x").exec(&mut writer).unwrap();
    }
    let mut count = |key| redis::cmd("INCR").arg(key).exec(&mut writer).unwrap();
    [keys[0], keys[4]].into_iter().for_each(&mut count);
    let number = |value: &Vec<u8>| String::from_utf8_lossy(value).parse::<u64>().unwrap();
    std::thread::scope(|scope| {
        let reading = scope.spawn(|| {
            for _ in 0..10 {
                let got: Vec<Vec<u8>> = redis::cmd("MGET").arg(&keys).query(&mut reader).unwrap();
                let (_, fetched): (u32, _) =
                    redis::cmd("HUDDLE.FETCH").arg(&keys).query(&mut reader).unwrap();
                assert!([got, fetched].iter().all(|it| number(&it[4]) <= number(&it[0])));
            }
        });
        while !reading.is_finished() {
            [keys[0], keys[4]].into_iter().for_each(&mut count);
        }
    });
}
