//! What phpredis would make of a failed command (bug 184). The tests send its words, and need no PHP.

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
    keys("product", 600).join(" ")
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
fn a_failed_scan_in_its_own_words_breaks_the_connection() {
    let scans = [
        "SCAN 0 COUNT 10 MATCH *",
        "SCAN 0 COUNT 10 MATCH * TYPE set",
        "HSCAN key 0 COUNT 10 MATCH *",
        "SSCAN key 0 COUNT 10 MATCH *",
    ];
    for (reply, _) in ask_each(&dead_cluster(), scans) {
        assert_eq!(reply, "");
    }
}

/// Another client would lose its database, its watch or its next command with the connection.
#[test]
fn errors_that_any_client_may_get_leave_the_connection_open() {
    let [read, delete] = ["MGET", "DEL"].map(|name| format!("{name} {}", many_keys()));
    let commands = ["SCAN 0", "SCAN 0 MATCH *", "HSCAN key 0 COUNT 10", &read, &delete];
    for (reply, next) in ask_each(&dead_cluster(), commands) {
        assert!(reply.starts_with("-UN"), "{reply}");
        assert_eq!(next, "+PONG");
    }
}

/// A client whose pipeline broke might send its writes again.
#[test]
fn other_failed_scans_leave_the_connection_open() {
    let cluster = dead_cluster();
    let own = "SCAN 0 COUNT 10 MATCH *";
    let cases = [
        ("PING", "SCAN 0 MATCH * COUNT 10".to_owned()),
        ("PING", "scan 0".to_owned()),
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

// Expected to fail: bug 184. Other clients send the same, and are promised the error.
#[test]
#[should_panic(expected = "it looks complete")]
fn a_failed_scan_without_options_raises() {
    let [(reply, _)] = ask_each(&dead_cluster(), ["SCAN 0"]);
    assert!(reply.is_empty(), "it looks complete");
}

// Expected to fail: bug 184. The error must name every key, and other clients go on using the connection.
#[test]
#[should_panic(expected = "it is out of step")]
fn a_long_error_leaves_it_in_step() {
    let command = format!("MSET {}", keys("product", 1200).join(" "));
    let [(error, next)] = ask_each(&dead_cluster(), [&command]);
    assert!(error.len() <= LINE_BYTES_MAX || next.is_empty(), "it is out of step");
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

// Expected to fail: bug 184. Its release 6 takes any error of `EXEC` for a watch's conflict.
#[test]
#[should_panic(expected = "it looks like a conflict")]
fn a_watched_transaction_of_unknown_outcome_raises() {
    let cluster = TestCluster::start(3);
    let mut talk = Talk::open(cluster.address());
    talk.script("SET key 1 -> +OK \n WATCH key -> +OK \n MULTI -> +OK \n SET key 2 -> +QUEUED");
    (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::STOP));
    let reply = talk.ask("EXEC");
    (0..3).for_each(|id| cluster.signal(Process::Server(id), Signal::CONT));
    println!("{reply}");
    assert!(!reply.starts_with('-'), "it looks like a conflict");
}
