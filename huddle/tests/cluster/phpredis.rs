//! What phpredis would make of a failed command. The tests send its words, and need no PHP.

use huddle_launch::{Process, Signal};

use crate::support::*;
use crate::talk::Talk;

/// It reads no more of an error, and takes the rest for the next reply.
const LINE_BYTES_MAX: usize = 4094;

fn dead_cluster() -> TestCluster {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    assert_eq!(talk.ask("SET string 1"), "+OK");
    // An error that Redis gives too leaves the connection open.
    assert!(talk.ask("SSCAN string 0").starts_with("-WRONGTYPE"));
    assert_eq!(talk.ask("SCAN 0 COUNT 10000 MATCH x"), "*2 $1 0 *0");
    (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::KILL));
    cluster
}

fn many_keys() -> String {
    keys("product", 1200).join(" ")
}

/// Sends each command on a connection of its own, all at once. Gives its reply, and that to a `PING` after it.
fn ask_each<const N: usize>(cluster: &TestCluster, commands: [&str; N]) -> [(String, String); N] {
    let talks = commands.map(|command| {
        let mut talk = Talk::open(cluster.address());
        assert_eq!(talk.ask("PING"), "+PONG");
        talk.send(format!("{command}\r\n"));
        talk
    });
    talks.map(|mut talk| match talk.reply() {
        reply if reply.is_empty() => (reply, String::new()),
        reply => (reply, talk.ask("PING")),
    })
}

#[test]
fn a_scan_that_fails_again_breaks_the_connection() {
    let scans = [
        "SCAN 0",
        "SCAN 0 MATCH *",
        "SCAN 0 COUNT 10 MATCH * TYPE set",
        "HSCAN key 0 COUNT 10",
        "SSCAN key 0 COUNT 10 MATCH *",
    ];
    let cluster = dead_cluster();
    for scan in scans.map(|it| it.replace(" 0", " 7")) {
        let mut talk = Talk::open(cluster.address());
        assert_eq!([talk.ask(&scan), talk.ask(&scan)], ["*2 $3 7.0 *0", ""]);
    }
}

/// Its client would lose its database with the connection.
#[test]
fn its_first_failure_gives_an_empty_page_from_which_the_scan_goes_on() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    talk.script("SELECT 1 -> +OK \n SET key 1 -> +OK");
    (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::STOP));
    let page = eventually("the cell has stopped", || {
        Some(talk.ask("SCAN 0")).filter(|it| it.ends_with("*0"))
    });
    (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::CONT));
    let cursor = page.split(' ').nth(2).unwrap();
    assert_ne!(cursor, "0", "it looks complete");
    let last = eventually("it goes on", || {
        Some(talk.ask(&format!("SCAN {cursor}"))).filter(|it| !it.starts_with("-UNAVAILABLE"))
    });
    assert_eq!(last, "*2 $1 0 *1 $3 key");
}

#[test]
fn an_error_about_many_keys_is_short_and_leaves_the_connection_open() {
    let [read, delete, write] =
        ["MGET", "DEL", "MSET"].map(|name| format!("{name} {}", many_keys()));
    for (reply, next) in ask_each(&dead_cluster(), [&read, &delete, &write]) {
        assert!(reply.starts_with("-UN") && reply.len() < LINE_BYTES_MAX - 2, "{reply}");
        assert!(reply.ends_with("@*"), "{reply}");
        assert_eq!(next, "+PONG");
    }
}

/// A client whose pipeline broke might send its writes again.
#[test]
fn other_failed_scans_leave_the_connection_open() {
    let cluster = dead_cluster();
    let own = "SCAN 0 COUNT 10 MATCH *";
    let cases = [
        ("HELLO 3", own.to_owned()),
        ("CLIENT SETINFO LIB-NAME other", own.to_owned()),
        ("PING", format!("INCR key\r\n{own}")),
        ("PING", format!("{own}\r\nINCR key")),
    ];
    let talks = cases.map(|(greeting, commands)| {
        let mut talk = Talk::open(cluster.address());
        talk.ask(greeting);
        talk.send(format!("{commands}\r\n"));
        (talk, commands)
    });
    for (mut talk, commands) in talks {
        commands.lines().for_each(|_| assert!(talk.reply().starts_with("-UN"), "{commands}"));
        assert_eq!(talk.ask("PING"), "+PONG", "{commands}");
    }
}

/// Inside a pipeline it reads only 253 bytes of this error.
#[test]
fn the_error_of_a_transaction_is_shorter_still() {
    let cluster = dead_cluster();
    let mut talk = Talk::open(cluster.address());
    talk.script(&format!("MULTI -> +OK \n DEL {} -> +QUEUED", many_keys()));
    let error = talk.ask("EXEC");
    assert!(error.starts_with("-UN") && error.len() + 2 <= 253, "{error}");
}

/// Its release 6 takes any error of `EXEC` for a watch's conflict, and goes round again.
#[test]
fn a_watched_transaction_of_unknown_outcome_makes_the_next_watch_raise() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    eventually("a transaction ends as unknown", || {
        wait_until("it is watched", || {
            talk.ask("UNWATCH") == "+OK" && talk.ask("WATCH key") == "+OK"
        });
        talk.script("MULTI -> +OK \n INCR key -> +QUEUED");
        (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::STOP));
        let reply = talk.ask("EXEC");
        (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::CONT));
        (reply == "-UNKNOWN key").then_some(())
    });
    talk.script("WATCH key -> -UNKNOWN key");
    wait_until("it can watch again", || {
        talk.ask("UNWATCH") == "+OK" && talk.ask("WATCH key") == "+OK"
    });
}

// Expected to fail: bug 184. Its release 5 reads any reply to a pipelined `EXEC` as a count.
#[test]
#[should_panic(expected = "it looks empty")]
fn a_failed_transaction_in_a_pipeline_raises() {
    let cluster = dead_cluster();
    let mut talk = Talk::open(cluster.address());
    talk.script("MULTI -> +OK \n INCR key -> +QUEUED \n EXEC -> ...");
    assert!(talk.ask("PING").is_empty(), "it looks empty");
}
