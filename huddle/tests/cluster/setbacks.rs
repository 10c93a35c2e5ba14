//! What becomes of the rest of a pipeline, after one of its commands has met a cell that is frozen.

use std::time::{Duration, Instant};

use huddle_launch::{Process, Signal};

use crate::support::{PATIENCE, TestCluster, eventually, wait_until};
use crate::talk::Talk;

const IN_DOUBT: &str = "(an earlier write of this connection may yet be applied)";
const SCRIPT: &str = r#"EVAL "return redis.call('SET', KEYS[1], 'script')" 1 k"#;

fn signal(cluster: &TestCluster, servers: &[u32], signal: Signal) {
    servers.iter().for_each(|&server| cluster.signal(Process::Server(server), signal));
}

/// Sends `first` and then `rest` to a frozen cell, with a command between them that ends a batch. The cell thaws
/// once all are answered. Gives the replies to `rest`, if `first` has ended as unknown.
fn after_unknown(
    cluster: &TestCluster,
    talk: &mut Talk,
    first: &str,
    rest: &[&str],
) -> Vec<String> {
    eventually("a write is sent, and isn't answered", || {
        wait_until("the cell takes writes", || talk.ask("SET k 0") == "+OK");
        let (before, last) = first.rsplit_once(", ").unwrap_or(("PING", first));
        before.split(", ").for_each(|command| drop(talk.ask(command)));
        signal(cluster, &[0, 1, 2], Signal::STOP);
        talk.send(format!("{last}\r\nTIME\r\n{}\r\n", rest.join("\r\n")));
        let is_unknown = [talk.reply(), talk.reply()][0].starts_with("-UNKNOWN");
        let replies = rest.iter().map(|_| talk.reply()).collect();
        signal(cluster, &[0, 1, 2], Signal::CONT);
        is_unknown.then_some(replies)
    })
}

#[track_caller]
fn assert_refused(reply: &str) {
    assert!(reply.starts_with("-UNAVAILABLE") && reply.ends_with(IN_DOUBT), "{reply}");
}

#[test]
fn nothing_that_was_already_sent_overtakes_a_write_of_unknown_outcome() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    let rest =
        ["GET k", "SET k second", SCRIPT, "DEL k", "FLUSHDB", "FLUSHALL", "KEYS *", "WATCH k"];
    after_unknown(&cluster, &mut talk, "SET k first", &rest)
        .iter()
        .for_each(|it| assert_refused(it));
    talk.ask("UNWATCH");

    let watched = "WATCH k, MULTI, SET k first, EXEC";
    assert_refused(&after_unknown(&cluster, &mut talk, watched, &["SET k second"])[0]);

    let rest = ["SCRIPT FLUSH", "MGET other k", "SELECT 1", "GET k", "SET k 1", "SELECT 0"];
    let replies = after_unknown(&cluster, &mut talk, "SET k first", &rest);
    assert_refused(&replies[1]);
    assert!(!replies[3].ends_with(IN_DOUBT), "another database's key: {}", replies[3]);
    assert_refused(&replies[4]);
    wait_until("the doubt has ended", || talk.ask("SET k third") == "+OK");
}

#[test]
fn nor_does_what_was_still_held_back_in_the_sockets() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    let filler = format!("SCRIPT EXISTS {}", "x".repeat(1000));
    let rest = [vec![&filler[..]; 500], vec!["SET k second"]].concat();
    assert_refused(after_unknown(&cluster, &mut talk, "SET k first", &rest).last().unwrap());
}

#[test]
fn a_pipeline_does_not_wait_out_a_deadline_for_each_of_its_parts() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    wait_until("the cell takes scripts", || talk.ask(SCRIPT) == "+OK");
    signal(&cluster, &[0, 1, 2], Signal::STOP);
    let part = |key| format!("GET {key}\r\nSET {key} 1\r\n{SCRIPT}{key}\r\nSCAN 0\r\n");
    // One deadline for each command of any one kind would take five minutes.
    talk.send((0..100).map(part).collect::<String>());
    let began = Instant::now();
    for answered in 0..400 {
        assert!(talk.reply().starts_with("-UN"));
        assert!(began.elapsed() < PATIENCE, "only {answered} commands have been answered");
    }
    signal(&cluster, &[0, 1, 2], Signal::CONT);
}

/// The third server names a leader, so the router gives each write up after a second.
#[test]
fn nor_a_second_for_each_part_while_one_server_of_the_cell_runs() {
    assert_few_writes_wait_in_vain(6400, |key| format!("SPOP {key}\r\n"));
}

#[test]
fn nor_if_each_write_is_read_back() {
    assert_few_writes_wait_in_vain(600, |key| format!("HINCRBY {key} f 1\r\nHGET {key} f\r\n"));
}

fn assert_few_writes_wait_in_vain(keys: usize, commands_on: fn(String) -> String) {
    /// A few small batches.
    const UNKNOWN_MAX: usize = 4 * 32;
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    wait_until("the cell takes writes", || talk.ask("SET k 0") == "+OK");
    let follower = u32::from(cluster.leader(0) == Process::Server(0));
    let frozen = Vec::from_iter((0..3).filter(|&it| it != follower));
    signal(&cluster, &frozen, Signal::STOP);
    for round in 0..4 {
        let pipeline: String = (0..keys).map(|it| commands_on(format!("{round}:{it}"))).collect();
        talk.send(&pipeline);
        let (began, mut unknown) = (Instant::now(), 0);
        for answered in 0..pipeline.lines().count() {
            unknown += usize::from(talk.reply().starts_with("-UNKNOWN"));
            assert!(unknown <= UNKNOWN_MAX, "too many of {answered} commands have waited in vain");
            assert!(began.elapsed() < PATIENCE, "only {answered} commands have been answered");
        }
    }
    signal(&cluster, &frozen, Signal::CONT);
}

#[test]
fn nor_for_each_count_of_its_keys() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    wait_until("the cell counts its keys", || talk.ask("DBSIZE") == ":0");
    signal(&cluster, &[0, 1, 2], Signal::STOP);
    talk.send("DBSIZE\r\n".repeat(100));
    let began = Instant::now();
    for answered in 0..100 {
        assert!(talk.reply().starts_with("-UNAVAILABLE"));
        assert!(began.elapsed() < PATIENCE, "only {answered} counts have been answered");
    }
    signal(&cluster, &[0, 1, 2], Signal::CONT);
    wait_until("it counts them again", || talk.ask("DBSIZE") == ":0");
}

#[test]
fn nor_for_each_move() {
    let cluster = TestCluster::start(6);
    let mut talk = Talk::open(cluster.address());
    wait_until("the cell takes writes", || talk.ask("SET k 0") == "+OK");
    let source = if talk.ask("HUDDLE.LOCATE k") == "*1 :0" { 0 } else { 1 };
    let servers = cluster.servers();
    let others = servers.iter().filter(|it| it["cell"] != source);
    let others: Vec<_> = others.map(|it| it["id"].as_u64().unwrap() as u32).collect();
    signal(&cluster, &others, Signal::STOP);
    talk.send(format!("HUDDLE.MOVE {} k\r\n", 1 - source).repeat(300));
    let began = Instant::now();
    for answered in 0..300 {
        let reply = talk.reply();
        assert!(began.elapsed() < PATIENCE, "only {answered} moves have been answered: {reply}");
    }
    signal(&cluster, &others, Signal::CONT);
}

#[test]
fn a_scripts_swap_has_only_what_is_left_of_its_deadline() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push("--deadline-ms=10000".into());
    });
    let mut talk = Talk::open(cluster.address());
    wait_until("the cell takes scripts", || talk.ask(SCRIPT) == "+OK");
    talk.send("EVAL \"for i = 1, 6e7 do end return redis.call('SET', KEYS[1], 1)\" 1 k\r\n");
    let began = Instant::now();
    // Its item has been read by now, and the gateway loses most of its time before it can swap.
    std::thread::sleep(Duration::from_millis(100));
    cluster.signal(Process::Gateway(0), Signal::STOP);
    signal(&cluster, &[0, 1, 2], Signal::STOP);
    std::thread::sleep(Duration::from_secs(8));
    cluster.signal(Process::Gateway(0), Signal::CONT);
    let reply = talk.reply();
    assert!(began.elapsed() < Duration::from_secs(16), "{reply} after {:?}", began.elapsed());
    signal(&cluster, &[0, 1, 2], Signal::CONT);
    if reply.starts_with("-UNAVAILABLE") {
        wait_until("nothing was written", || talk.ask("GET k") == "$6 script");
    }
}

#[test]
fn pipelined_scripts_do_not_fail_for_the_time_that_those_before_them_took() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    let slow = |steps: u64| {
        format!("EVAL \"for i = 1, {steps} do end return redis.call('INCR', KEYS[1])\" 1 k")
    };
    wait_until("the cell takes scripts", || talk.ask(&slow(0)).starts_with(':'));
    eventually("each script of a pipeline is run, once and in order", || {
        // Thirty of them should take two deadlines.
        let began = Instant::now();
        let before: u64 = talk.ask(&slow(20_000_000)).strip_prefix(':')?.parse().unwrap();
        let steps = 20_000_000 * 200 / began.elapsed().as_millis().max(1) as u64;
        talk.send(format!("{}\r\n", slow(steps)).repeat(30));
        let replies: Vec<_> = (0..30).map(|_| talk.reply()).collect();
        replies.into_iter().eq((1..=30).map(|it| format!(":{}", before + it))).then_some(())
    });
}
