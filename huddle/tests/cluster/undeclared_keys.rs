//! Scripts that wait for an undeclared key of a stopped cell, and the others that share their queue or their turn.

use huddle_launch::{Process, Signal};

use crate::support::{PATIENCE, TestCluster};
use crate::talk::Talk;

/// Their deadline outlasts the test, so no call ends by giving up.
#[test]
fn they_hold_nobody_up_and_each_runs_once_when_the_cell_is_back() {
    let cluster = TestCluster::start_with(6, |options, _| {
        options.gateway_args.push(format!("--deadline-ms={}", 5 * PATIENCE.as_millis()));
    });
    let mut talk = Talk::open(cluster.address());
    let [counter, up, down] = [("n", 0), ("k", 0), ("k", 1)].map(|(prefix, cell)| {
        let mut names = (0..).map(|it| format!("{prefix}{it}"));
        names.find(|it| talk.ask(&format!("HUDDLE.LOCATE {it}")) == format!("*1 :{cell}")).unwrap()
    });
    let servers = cluster.servers();
    let signal = |signal| {
        let own = servers.iter().filter(|it| it["cell"] == 1).map(|it| it["id"].as_u64().unwrap());
        own.for_each(|id| cluster.signal(Process::Server(id as u32), signal));
    };
    let send = |key: &str, publishes: bool| {
        let script = "EVAL \"redis.call('GET', ARGV[1]) return redis.call('INCR', KEYS[1])\"";
        let last = if publishes { "PUBLISH news 1" } else { "PING" };
        let mut own = Talk::open(cluster.address());
        own.send(format!("MULTI\r\n{script} 1 {counter} {key}\r\n{last}\r\nEXEC\r\n"));
        own
    };
    let count = |mut own: Talk| {
        let reply = (0..4).map(|_| own.reply()).last().unwrap();
        reply.split([' ', ':']).nth(2).and_then(|it| it.parse::<u32>().ok()).expect(&reply)
    };

    signal(Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(1));
    let waiting = Vec::from_iter((0..8).map(|it| send(&down, it % 2 == 0)));
    let mut counts = Vec::from_iter((0..8).map(|it| count(send(&up, it % 2 == 0))));
    signal(Signal::CONT);
    counts.extend(waiting.into_iter().map(count));
    counts[8..].sort_unstable();
    assert_eq!(counts, Vec::from_iter(1..=16));
}
