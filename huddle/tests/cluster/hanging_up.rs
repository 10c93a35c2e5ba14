//! Clients that give up on slow commands: what keeps them waiting, and what is still run once they have left.

use std::io::Read;
use std::net::Shutdown;
use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use huddle_launch::{Process, Signal};

use crate::support::{TestCluster, eventually, wait_until};
use crate::talk::Talk;

/// Long enough for a chunk to count as slow.
const SLOW: Duration = Duration::from_secs(1);

fn signal(cluster: &TestCluster, servers: &[u32], signal: Signal) {
    servers.iter().for_each(|&server| cluster.signal(Process::Server(server), signal));
}

/// A busy machine takes a while to stop every thread.
fn freeze(cluster: &TestCluster, servers: &[u32]) {
    signal(cluster, servers, Signal::STOP);
    sleep(SLOW);
}

/// Its commands outlast any freeze. `k` holds "kept".
fn patient_cluster(servers: u32) -> (TestCluster, Talk) {
    let cluster = TestCluster::start_with(servers, |options, _| {
        options.gateway_args.push("--deadline-ms=60000".into());
    });
    let mut talk = Talk::open(cluster.address());
    wait_until("the cell takes writes", || talk.ask("SET k kept") == "+OK");
    (cluster, talk)
}

/// Sends `pipeline` to a frozen cell, which thaws after `leave`.
fn send_slowly<T>(cluster: &TestCluster, pipeline: &str, leave: impl FnOnce(Talk) -> T) -> T {
    let mut talk = Talk::open(cluster.address());
    assert_eq!(talk.ask("CLIENT SETNAME leaver"), "+OK");
    freeze(cluster, &[0, 1, 2]);
    talk.send(pipeline.replace(", ", "\r\n") + "\r\n");
    sleep(SLOW);
    let left = leave(talk);
    sleep(SLOW);
    signal(cluster, &[0, 1, 2], Signal::CONT);
    left
}

fn await_the_leavers_end(talk: &mut Talk) {
    wait_until("its connection has ended", || !talk.ask("CLIENT LIST").contains("leaver"));
}

#[track_caller]
fn assert_stopped_by_hanging_up(pipeline: &str) {
    let (cluster, mut talk) = patient_cluster(3);
    send_slowly(&cluster, pipeline, drop);
    await_the_leavers_end(&mut talk);
    assert_eq!(talk.ask("GET k"), "$4 kept");
}

#[test]
fn a_flush_deletes_no_more_once_its_client_has_hung_up() {
    assert_stopped_by_hanging_up("FLUSHDB");
}

#[test]
fn nor_is_the_rest_of_its_pipeline_run() {
    assert_stopped_by_hanging_up("DBSIZE, DEL k");
}

#[test]
fn nor_the_rest_of_its_chunk() {
    assert_stopped_by_hanging_up("SET a 1, MGET a k, DEL k");
}

#[test]
fn a_flush_stops_too_if_the_end_of_the_input_is_behind_more_commands() {
    let (cluster, mut talk) = patient_cluster(3);
    send_slowly(&cluster, "FLUSHALL", |mut leaver| leaver.send("PING\r\n".repeat(8000)));
    await_the_leavers_end(&mut talk);
    assert_eq!(talk.ask("GET k"), "$4 kept");
}

#[test]
fn a_client_that_has_only_finished_sending_has_everything_run_and_answered() {
    let (cluster, mut talk) = patient_cluster(3);
    for (pipeline, expected) in [
        ("FLUSHDB, GET k, SET k 1", "+OK $-1 +OK "),
        ("DBSIZE, INCR k", ":1 :2 "),
        ("INCR k, GET k, PING, INCR k, GET k", ":2 $1 2 +PONG :3 $1 3 "),
    ] {
        let replies = eventually("no command fails for the freeze", || {
            wait_until("it is set", || talk.ask("SET k 1") == "+OK");
            let mut listener = send_slowly(&cluster, pipeline, |talk| {
                talk.0.get_ref().shutdown(Shutdown::Write).unwrap();
                talk
            });
            let mut replies = String::new();
            listener.0.read_to_string(&mut replies).unwrap();
            Some(replies).filter(|it| !it.contains("UN"))
        });
        assert_eq!(replies.replace("\r\n", " "), expected);
    }
}

#[test]
fn a_slow_chunk_answers_what_is_finished_before_it_goes_on() {
    let (cluster, mut talk) = patient_cluster(6);
    let near = talk.ask("HUDDLE.LOCATE k");
    let far = (0..).map(|it| format!("far{it}")).find(|key| {
        talk.ask(&format!("SET {key} 1")) == "+OK"
            && talk.ask(&format!("HUDDLE.LOCATE {key}")) != near
    });
    let (far, servers) = (far.unwrap(), cluster.servers());
    let servers_of = |is_near: bool| -> Vec<_> {
        let own = servers.iter().filter(|it| (format!("*1 :{}", it["cell"]) == near) == is_near);
        own.map(|it| it["id"].as_u64().unwrap() as u32).collect()
    };
    freeze(&cluster, &[0, 1, 2, 3, 4, 5]);
    talk.send(format!("GET k\r\nMSET k 2 {far} 2\r\n"));
    sleep(SLOW);
    signal(&cluster, &servers_of(true), Signal::CONT);
    let first = talk.reply();
    let is_first_alone = talk.0.buffer().is_empty();
    signal(&cluster, &servers_of(false), Signal::CONT);
    assert_eq!(first, "$4 kept");
    assert!(is_first_alone, "it waited for the second: {}", talk.reply());
}

#[test]
fn so_do_scripts_that_take_several_deadlines() {
    let cluster = TestCluster::start(3);
    let (mut talk, mut other) = (Talk::open(cluster.address()), Talk::open(cluster.address()));
    let slow = |steps: u64| {
        format!("EVAL \"for i = 1, {steps} do end return redis.call('INCR', KEYS[1])\" 1 k")
    };
    let count = |reply: String| reply.strip_prefix(':')?.parse::<u64>().ok();
    wait_until("the cell takes scripts", || talk.ask(&slow(0)).starts_with(':'));
    eventually("the first is answered before the last has run", || {
        // Thirty of them should take three deadlines.
        let began = Instant::now();
        count(talk.ask(&slow(20_000_000)))?;
        let steps = 20_000_000 * 300 / began.elapsed().as_millis().max(1) as u64;
        talk.send(format!("{}\r\n", slow(steps)).repeat(30));
        talk.reply();
        let meanwhile = count(other.ask("INCRBY k 0"));
        let last = (1..30).filter_map(|_| count(talk.reply())).max();
        (meanwhile? < last?).then_some(())
    });
}

/// A client that has had the start of the reply, and then leaves, sends nothing by which that would show.
#[test]
#[should_panic(expected = "the flush went on")]
fn a_flush_stops_if_its_client_hangs_up_after_it_was_seen_to_listen() {
    let (cluster, mut talk) = patient_cluster(6);
    let servers = cluster.servers();
    let [first, second] = [0, 1].map(|cell| -> Vec<_> {
        let own = servers.iter().filter(|it| it["cell"] == cell);
        own.map(|it| it["id"].as_u64().unwrap() as u32).collect()
    });
    // A flush may also fail for the freeze.
    for _ in 0..5 {
        set_keys(&mut talk, 0..100);
        let mut leaver = Talk::open(cluster.address());
        assert_eq!(leaver.ask("CLIENT SETNAME leaver"), "+OK");
        freeze(&cluster, &[0, 1, 2, 3, 4, 5]);
        leaver.send("FLUSHDB\r\n");
        leaver.0.get_ref().shutdown(Shutdown::Write).unwrap();
        sleep(SLOW);
        signal(&cluster, &first, Signal::CONT);
        leaver.0.read_exact(&mut [0]).unwrap();
        drop(leaver);
        signal(&cluster, &second, Signal::CONT);
        await_the_leavers_end(&mut talk);
        assert_ne!(talk.ask("DBSIZE"), ":0", "the flush went on");
    }
}

/// The protocol has no way to say that a reply is coming.
#[test]
#[should_panic(expected = "redis-py would send the pipeline again")]
fn a_command_on_a_large_database_keeps_no_pipeline_silent() {
    let (cluster, mut talk) = patient_cluster(3);
    for thousands in [200, 800, 3200] {
        (0..thousands).for_each(|it| set_keys(&mut talk, it * 1000..(it + 1) * 1000));
        let mut hasty = Talk::open(cluster.address());
        hasty.0.get_ref().set_read_timeout(Some(Duration::from_secs(5))).unwrap();
        hasty.send("INCR n\r\nFLUSHDB\r\n");
        let replies = hasty.0.read_exact(&mut [0; ":1\r\n+OK\r\n".len()]);
        replies.expect("redis-py would send the pipeline again");
    }
}

fn set_keys(talk: &mut Talk, numbers: Range<usize>) {
    let pairs: String = numbers.map(|it| format!(" key{it} 1")).collect();
    wait_until("they are set", || talk.ask(&format!("MSET{pairs}")) == "+OK");
}
