//! Plays a trace through real nodes in virtual time, and counts what it costs. The counts don't
//! depend on the machine:
//!
//! ```text
//! huddle workload bazaar --hours 1 > bazaar.trace
//! TRACE=$PWD/bazaar.trace SERVERS=399 RATE=8000 \
//!     cargo run --release -p huddle-node --example replay
//! ```
//!
//! There is one router, values are short, disks take no time, and the price of a move is the default.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/cluster/harness.rs"]
mod harness;

use bytes::Bytes;
use huddle_commands::changes::Change;
use huddle_router::{Options, Output, Want};
use huddle_wire::Settings;

use crate::harness::{Cluster, Packet};

const WARM_UP_SECONDS: usize = 8;
const MEASURED_SECONDS: usize = 16;
const VALUE: Bytes = Bytes::from_static(&[7; 16]);

/// A query's keys, and the keys that are written after it.
type Turn = (Vec<Bytes>, Vec<Bytes>);

#[derive(Default)]
struct Counts {
    queries: usize,
    visits: u64,
    requests: u64,
    peer_messages: u64,
}

fn setting(name: &str) -> String {
    std::env::var(name).unwrap_or_else(|_| panic!("set {name}"))
}

fn read_trace(queries: usize) -> Vec<Turn> {
    let text = std::fs::read_to_string(setting("TRACE")).unwrap();
    let keys = |words: &str| words.split(' ').map(|key| Bytes::from(key.to_owned())).collect();
    let mut turns: Vec<Turn> = Vec::new();
    for line in text.lines().filter(|line| !line.starts_with('#')) {
        match (line.strip_prefix("!set "), turns.len()) {
            (Some(_), 0) => {}
            (Some(key), count) => turns[count - 1].1.extend(keys(key)),
            (None, count) if count == queries => break,
            (None, _) => turns.push((keys(line), Vec::new())),
        }
    }
    turns
}

fn load(cluster: &mut Cluster, turns: &[Turn]) {
    let mut keys: Vec<_> = turns.iter().flat_map(|(keys, _)| keys).collect();
    keys.sort_unstable();
    keys.dedup();
    for keys in keys.chunks(50_000) {
        let changes = keys.iter().map(|&key| Change::set(key.clone(), VALUE)).collect();
        let ticket = cluster.begin_write(changes);
        cluster.wait_until("they are written", |it| it.finished.remove(&ticket).is_some());
    }
}

fn play(cluster: &mut Cluster, turns: &[Turn], rate: usize) -> Counts {
    let mut counts = Counts::default();
    for turns in turns.chunks(rate / 1000) {
        let now = cluster.now;
        for (read, written) in turns {
            cluster.router().read(now, read.clone(), Want::Values).unwrap();
            for key in written {
                cluster.begin_write(vec![Change::set(key.clone(), VALUE)]);
            }
        }
        cluster.step();
        for packet in &cluster.network {
            counts.requests += u64::from(matches!(packet, Packet::Request(..)));
            counts.peer_messages += u64::from(matches!(packet, Packet::Peer { .. }));
        }
        for output in std::mem::take(&mut cluster.finished).into_values() {
            if let Output::Answered(_, answered) = output {
                counts.queries += 1;
                counts.visits += u64::from(answered.fanout);
            }
        }
    }
    counts
}

/// The log entries and the moves of all cells so far.
fn entries_and_moves(cluster: &Cluster) -> (u64, u64) {
    let cells = cluster.nodes().filter_map(|(_, node)| node.status(cluster.now).cell);
    let leaders = cells.filter(|cell| cell.leads);
    leaders.fold((0, 0), |(entries, moves), cell| (entries + cell.applied, moves + cell.moved))
}

fn main() {
    let servers: u32 = setting("SERVERS").parse().unwrap();
    let rate: usize = setting("RATE").parse().unwrap();
    let turns = read_trace(rate * (WARM_UP_SECONDS + MEASURED_SECONDS));
    let settings = Settings { move_budget: 2_000_000.into(), ..Settings::default() };
    let mut cluster = Cluster::new(servers, servers, settings);
    cluster.restart_router(Options::default());
    load(&mut cluster, &turns);

    let (warm_up, measured) = turns.split_at(rate * WARM_UP_SECONDS);
    play(&mut cluster, warm_up, rate);
    let before = entries_and_moves(&cluster);
    let counts = play(&mut cluster, measured, rate);
    let after = entries_and_moves(&cluster);
    let each = |count: u64| count as f64 / counts.queries as f64;
    println!(
        "for each query: fan-out {:.2}, requests {:.2}, moves {:.3}, entries {:.3}, messages {:.2}",
        each(counts.visits),
        each(counts.requests),
        each(after.1 - before.1),
        each(after.0 - before.0),
        each(counts.peer_messages),
    );
}
