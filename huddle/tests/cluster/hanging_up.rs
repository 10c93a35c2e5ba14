//! Clients that give up on slow commands: what keeps them waiting, and what is still run once they have left.

use std::io::{BufRead, Read, Write};
use std::net::Shutdown;
use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use huddle_launch::{Process, Signal};

use crate::support::{PATIENCE, TestCluster, eventually, wait_until};
use crate::talk::Talk;

/// Long enough for a batch to count as slow.
const SLOW: Duration = Duration::from_secs(1);
/// After so long without a byte, redis-py 8 sends its call again.
const REDIS_PY_TIMEOUT: Duration = Duration::from_secs(5);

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
fn nor_what_follows_a_slow_transaction_whose_last_batch_is_quick() {
    let (cluster, mut talk) = patient_cluster(3);
    // A reply that it left unread would reset the connection at once.
    send_slowly(&cluster, "MULTI, KEYS none, GET a, EXEC, DEL k", |mut leaver| {
        assert_eq!([(); 3].map(|()| leaver.reply()), ["+OK", "+QUEUED", "+QUEUED"]);
    });
    await_the_leavers_end(&mut talk);
    assert_eq!(talk.ask("GET k"), "$4 kept");
}

#[test]
fn nor_the_batches_behind_a_slow_write() {
    assert_stopped_by_hanging_up("SET a 1, MGET a b c d e f g h i k, DEL k");
}

#[test]
fn a_flush_stops_too_if_the_end_of_the_input_is_behind_more_commands() {
    let (cluster, mut talk) = patient_cluster(3);
    send_slowly(&cluster, "FLUSHALL", |mut leaver| leaver.send("PING\r\n".repeat(8000)));
    await_the_leavers_end(&mut talk);
    assert_eq!(talk.ask("GET k"), "$4 kept");
}

/// Sends up to so many commands of 1 KB, until no more are taken.
fn send_more(talk: &mut Talk, commands: usize) {
    let (socket, command) = (talk.0.get_mut(), format!("SET more {}\r\n", "x".repeat(1000)));
    socket.set_write_timeout(Some(5 * SLOW)).unwrap();
    _ = (0..commands).try_for_each(|_| socket.write_all(command.as_bytes()));
}

#[test]
fn and_if_those_are_more_than_the_sockets_hold() {
    let (cluster, mut talk) = patient_cluster(3);
    send_slowly(&cluster, "FLUSHDB", |mut leaver| send_more(&mut leaver, 8000));
    await_the_leavers_end(&mut talk);
    assert_eq!(talk.ask("GET k"), "$4 kept");
}

#[test]
fn a_deep_pipeline_whose_client_stays_has_its_slow_flush_finished() {
    let (cluster, mut talk) = patient_cluster(3);
    eventually("no command fails for the freeze", || {
        let mut stayer = send_slowly(&cluster, "FLUSHDB", |mut stayer| {
            send_more(&mut stayer, 1000);
            stayer
        });
        let replies: Vec<_> = (0..=1000).map(|_| stayer.reply()).collect();
        replies.iter().all(|it| it == "+OK").then_some(())
    });
    assert_eq!(talk.ask("GET k"), "$-1");
}

/// Such a client could hang up at any time, and nothing would show it.
#[test]
fn a_slow_flush_stops_with_a_whole_error_once_its_client_has_finished_sending() {
    let (cluster, mut talk) = patient_cluster(3);
    let replies = eventually("the flush doesn't fail for the freeze", || {
        let replies = finish_sending(&cluster, "FLUSHDB, PING");
        assert!(replies.starts_with("-UN") && replies.ends_with(")\r\n+PONG\r\n"), "{replies}");
        Some(replies).filter(|it| it.contains("finished sending"))
    });
    assert!(replies.starts_with("-UNKNOWN ("), "{replies}");
    assert_eq!(talk.ask("GET k"), "$4 kept");
}

/// Sends `pipeline` slowly, closes the sending half, and gives all replies.
fn finish_sending(cluster: &TestCluster, pipeline: &str) -> String {
    let mut listener = send_slowly(cluster, pipeline, |talk| {
        talk.0.get_ref().shutdown(Shutdown::Write).unwrap();
        talk
    });
    let mut replies = String::new();
    listener.0.read_to_string(&mut replies).unwrap();
    replies
}

#[test]
fn a_client_that_has_only_finished_sending_has_everything_else_run_and_answered() {
    let (cluster, mut talk) = patient_cluster(3);
    for (pipeline, expected) in [
        ("DBSIZE, INCR k", ":1 :2 "),
        ("INCR k, GET k, PING, INCR k, GET k", ":2 $1 2 +PONG :3 $1 3 "),
    ] {
        let replies = eventually("no command fails for the freeze", || {
            wait_until("it is set", || talk.ask("SET k 1") == "+OK");
            Some(finish_sending(&cluster, pipeline)).filter(|it| !it.contains("UN"))
        });
        assert_eq!(replies.replace("\r\n", " "), expected);
    }
}

#[test]
fn a_slow_pipeline_answers_what_is_finished_before_it_goes_on() {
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

/// The end of the input waits behind what the gateway has no room to read.
#[test]
#[ignore = "long"]
fn a_flush_stops_if_its_client_hangs_up_behind_more_than_the_gateway_reads_ahead() {
    let (cluster, mut talk) = patient_cluster(3);
    // A flush may also fail for the freeze.
    for _ in 0..5 {
        send_slowly(&cluster, "FLUSHDB", |mut leaver| send_more(&mut leaver, usize::MAX));
        await_the_leavers_end(&mut talk);
        assert_ne!(talk.ask("GET k"), "$-1", "the flush went on");
    }
}

/// Behind a proxy that stays, a client that has given up looks like this one.
#[test]
fn a_flush_deletes_no_write_that_is_confirmed_long_after_it_began() {
    let cluster = hasty_cluster(1000);
    let [mut flusher, mut other] = [(); 2].map(|()| Talk::open(cluster.address()));
    let exists = format!("EXISTS{}", String::from_iter((0..100).map(|it| format!(" key{it}"))));
    let count = |talk: &mut Talk| {
        eventually("they are read", || talk.ask(&exists)[1..].parse::<usize>().ok())
    };
    let mut thousands = 50;
    let is_conclusive = |_| {
        (0..thousands).for_each(|it| set_keys(&mut other, it * 1000..(it + 1) * 1000));
        let (unreached, reply) = std::thread::scope(|scope| {
            let flush = scope.spawn(|| flusher.ask("FLUSHDB"));
            wait_until("it has begun", || flush.is_finished() || count(&mut other) < 100);
            // For two deadlines, it gets hardly any time.
            for _ in 0..20 {
                signal(&cluster, &[0, 1, 2], Signal::STOP);
                sleep(SLOW / 10);
                signal(&cluster, &[0, 1, 2], Signal::CONT);
                count(&mut other);
            }
            let unreached = count(&mut other);
            set_keys(&mut other, 0..100);
            (unreached, flush.join().unwrap())
        });
        // Deletes whose outcome is unknown may take effect at any time, as any such write may.
        let is_in_doubt = reply.contains("didn't confirm its deletes");
        assert!(is_in_doubt || count(&mut other) == 100, "the flush went on, and gave {reply}");
        thousands *= if reply == "+OK" { 2 } else { 1 };
        reply == "+OK" && unreached >= 20
    };
    assert!((0..10).any(is_conclusive), "no flush both lasted and succeeded");
}

/// The protocol has no way to say that a reply is coming, and its client might send the write again.
#[test]
#[ignore = "long"]
fn a_command_on_a_large_database_keeps_no_pipeline_with_writes_silent() {
    let cluster = hasty_cluster(500);
    let (mut talk, mut thousands) = (Talk::open(cluster.address()), 0..3200);
    for command in ["KEYS none", "DBSIZE", "FLUSHDB"] {
        fill_until_given_up(&mut talk, command, &mut thousands);
        wait_until("it succeeds alone", || {
            force_a_scan(&mut talk, command);
            let reply = talk.ask(command);
            assert!(!reply.contains("send it alone"));
            !reply.starts_with('-')
        });
    }
    wait_until("the flush has left nothing", || talk.ask("DBSIZE") == ":0");
}

fn open_as_redis_py(cluster: &TestCluster) -> Talk {
    let mut talk = Talk::open(cluster.address());
    wait_until("the cell takes writes", || talk.ask("SET n 0") == "+OK");
    assert_eq!(talk.ask("CLIENT SETINFO LIB-NAME redis-py"), "+OK");
    assert_eq!(talk.ask("CLIENT SETINFO LIB-VER 8.2.1"), "+OK");
    talk
}

/// Sends `KEYS` once a write has been answered, and gives what it hears while that runs.
/// The gateway can't know whether the client has read that answer.
fn notices_for_a_late_and_long_command(protocol: u8) -> String {
    let (cluster, _) = patient_cluster(3);
    let mut talk = open_as_redis_py(&cluster);
    talk.ask(&format!("HELLO {protocol}"));
    assert_eq!(talk.ask("INCR n"), ":1");
    freeze(&cluster, &[0, 1, 2]);
    talk.send("KEYS none\r\n");
    talk.0.get_ref().set_read_timeout(Some(REDIS_PY_TIMEOUT)).unwrap();
    let mut words = Vec::new();
    // Two rounds of notices, as one alone would only put the timeout off.
    while words.len() < 14 && talk.0.fill_buf().is_ok() {
        words.push(talk.reply());
    }
    signal(&cluster, &[0, 1, 2], Signal::CONT);
    assert!(words.len() == 14, "it was left without a word: {words:?}");
    words.join(" ")
}

#[test]
fn nor_does_one_that_arrives_after_the_write_was_answered() {
    let notices = [">3 $9 MIGRATING :0 :0 >2 $8 MIGRATED :0"; 2].join(" ");
    assert_eq!(notices_for_a_late_and_long_command(3), notices);
}

// Expected to fail: bug 158. RESP2 has no notices.
#[test]
#[should_panic(expected = "it was left without a word")]
fn nor_does_it_in_resp2() {
    notices_for_a_late_and_long_command(2);
}

/// That client has timed out, and sends its write again.
#[test]
fn a_paused_gateway_drops_the_write_that_redis_py_has_given_up() {
    let (cluster, mut other) = patient_cluster(3);
    let mut talk = open_as_redis_py(&cluster);
    assert_eq!(talk.ask("CLIENT SETNAME leaver"), "+OK");
    cluster.signal(Process::Gateway(0), Signal::STOP);
    sleep(SLOW);
    talk.send("INCR n\r\n");
    drop(talk);
    sleep(SLOW);
    cluster.signal(Process::Gateway(0), Signal::CONT);
    await_the_leavers_end(&mut other);
    assert_eq!(other.ask("INCR n"), ":1");
}

// Expected to fail: bug 158. Nothing marks the second try as one.
#[test]
#[should_panic(expected = "it was applied twice")]
fn nor_is_a_write_applied_twice_whose_reply_that_client_never_read() {
    let (cluster, mut other) = patient_cluster(3);
    let mut talk = open_as_redis_py(&cluster);
    talk.send("INCR n\r\n");
    wait_until("it is applied", || other.ask("GET n") == "$1 1");
    drop(talk);
    let mut again = Talk::open(cluster.address());
    again.script("CLIENT SETINFO LIB-NAME redis-py -> +OK \n CLIENT SETINFO LIB-VER 8.2.1 -> +OK");
    assert_eq!(again.ask("INCR n"), ":1", "it was applied twice");
}

#[test]
fn nor_does_a_transaction_on_many_large_items() {
    let cluster = hasty_cluster(200);
    let mut talk = Talk::open(cluster.address());
    let writes = (0..2000).map(|it| format!("SETRANGE b{it} 1000000 x\r\nDEL b{it}\r\n"));
    let pipeline = format!("MULTI\r\n{}EXEC\r\nINCR n\r\n", String::from_iter(writes));
    eventually("it is given up after one deadline", || {
        talk.send(&pipeline);
        let replies = Vec::from_iter((0..4003).map(|_| talk.reply()));
        replies[4001].starts_with("-UN").then_some(())
    });
}

fn hasty_cluster(deadline_millis: u32) -> TestCluster {
    TestCluster::start_with(3, |options, _| {
        options.gateway_args.push(format!("--deadline-ms={deadline_millis}"));
    })
}

/// Adds keys until `command` takes too long behind a write.
fn fill_until_given_up(talk: &mut Talk, command: &str, thousands: &mut Range<usize>) {
    let behind_a_write = |talk: &mut Talk| {
        force_a_scan(talk, command);
        talk.send(format!("INCR n\r\n{command}\r\n"));
        [talk.reply(), talk.reply()]
    };
    while !behind_a_write(talk)[1].contains("send it alone") {
        assert!(thousands.start < thousands.end, "{command} was never given up");
        thousands.by_ref().take(50).for_each(|it| set_keys(talk, it * 1000..(it + 1) * 1000));
    }
}

/// `DBSIZE` is quick at any size unless keys are expiring. So one does in each millisecond of the next seconds.
fn force_a_scan(talk: &mut Talk, command: &str) {
    if command == "DBSIZE" {
        let lives = 1..=3000;
        talk.send(String::from_iter(
            lives.clone().map(|it| format!("SET brief{it} 1 PX {it}\r\n")),
        ));
        lives.for_each(|_| drop(talk.reply()));
    }
}

fn set_keys(talk: &mut Talk, numbers: Range<usize>) {
    let pairs: String = numbers.map(|it| format!(" key{it} 1")).collect();
    wait_until("they are set", || talk.ask(&format!("MSET{pairs}")) == "+OK");
}

/// redis-py reads nothing until it has sent everything, and sends it again if that stalls.
#[test]
fn a_slow_pipeline_is_taken_long_before_it_has_run() {
    const PAIRS: usize = 1_600_000;
    let (cluster, mut other) = patient_cluster(3);
    let mut sender = Talk::open(cluster.address());
    let began = Instant::now();
    for _ in 0..PAIRS / 1000 {
        sender.send("INCR n\r\nGET n\r\n".repeat(1000));
        assert!(began.elapsed() < PATIENCE, "it is taken only as fast as it runs");
    }
    let done =
        eventually("the cell answers", || other.ask("INCRBY n 0")[1..].parse::<usize>().ok());
    assert!(done < PAIRS / 4, "{done}");
}

#[test]
fn so_is_one_that_is_longer_than_the_gateway_reads_ahead() {
    let (cluster, _) = patient_cluster(3);
    let mut sender = open_as_redis_py(&cluster);
    let socket = sender.0.get_mut();
    socket.set_write_timeout(Some(REDIS_PY_TIMEOUT)).unwrap();
    freeze(&cluster, &[0, 1, 2]);
    let sent = socket.write_all("INCR n\r\n".repeat(20_000_000).as_bytes());
    signal(&cluster, &[0, 1, 2], Signal::CONT);
    sent.expect("it could not be sent");
}

#[test]
fn and_it_is_answered_in_order_though_neither_it_nor_its_replies_fit_in_memory() {
    let cluster = TestCluster::start_with(3, |options, _| {
        options.gateway_args.push(format!("--buffer-bytes={}", 16 << 20));
    });
    let (mut sender, text) = (open_as_redis_py(&cluster), |it| format!("{it:01000}"));
    sender.0.get_ref().set_write_timeout(Some(PATIENCE)).unwrap();
    for _ in 0..2 {
        sender.send(String::from_iter((0..60_000).map(|it| format!("ECHO {}\r\n", text(it)))));
        (0..60_000).for_each(|it| assert_eq!(sender.reply(), format!("$1000 {}", text(it))));
    }
}
