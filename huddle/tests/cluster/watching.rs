//! `WATCH` of one key.

use huddle_launch::{Process, Signal};

use crate::support::{TestCluster, wait_until};
use crate::talk::Talk;

const SET_MINE: &str = "MULTI -> +OK \n SET k mine -> +QUEUED \n EXEC ->";

#[test]
fn a_watched_transaction_runs_only_if_its_key_was_left_alone() {
    let cluster = TestCluster::start(6);
    let (mut talk, mut other) = (Talk::open(cluster.address()), Talk::open(cluster.address()));
    // What the key holds at the watch, what happens meanwhile, and whether the transaction runs.
    for (before, meanwhile, runs) in [
        ("SET k 1", &["GET k", "SET other 1", "SETNX k 2"][..], true),
        ("DEL k", &["DEL k", "WATCH k", "FLUSHALL"], true),
        ("SET k 1", &["SET k 1"], false),
        ("SET k 1", &["DEL k", "SET k 1"], false),
        ("SET k 1", &["PEXPIRE k 100000"], false),
        ("SET k 1", &["FLUSHALL"], false),
        ("DEL k", &["SET k 1"], false),
        ("DEL k", &["SET k 1", "DEL k"], false),
        ("DEL k", &["MULTI", "SET k 1", "DEL k", "EXEC"], false),
        ("DEL k", &["SET k 1", "DEL k", "WATCH k"], false),
        ("SET k 1", &["HUDDLE.MOVE 0 k", "HUDDLE.MOVE 1 k", "SET k 1", "HUDDLE.MOVE 0 k"], false),
    ] {
        other.script(&format!("UNWATCH -> +OK \n {before} -> ..."));
        talk.script("WATCH k -> +OK");
        meanwhile.iter().for_each(|command| assert!(!other.ask(command).starts_with('-')));
        talk.script(&format!(
            "WATCH k k -> +OK \n {SET_MINE} {}",
            if runs { "*1 +OK" } else { "*-1" }
        ));
        assert_eq!(other.ask("GET k") == "$4 mine", runs, "{before}, {meanwhile:?}");
    }
}

#[test]
fn a_watch_shows_no_key_and_outlasts_a_change_of_database() {
    let cluster = TestCluster::start(3);
    Talk::open(cluster.address()).script(&format!(
        "
        WATCH k         -> +OK
        EXISTS k        -> :0
        KEYS *          -> *0
        DBSIZE          -> :0
        MULTI           -> +OK
        MSET k 1 b 1    -> +QUEUED
        EXEC            -> *1 +OK
        WATCH k         -> +OK
        WATCH b         -> +OK
        DEL b           -> :1
        {SET_MINE} *-1
        WATCH k         -> +OK
        DEL k           -> :1
        SELECT 1        -> +OK
        {SET_MINE} *-1
        WATCH k         -> +OK
        INCR k          -> :1
        MULTI           -> +OK
        DISCARD         -> +OK
        {SET_MINE} *1 +OK
        WATCH k         -> +OK
        MULTI           -> +OK
        DEL k           -> +QUEUED
        SETRANGE k 200000000 x -> +QUEUED
        EXEC            -> -EXECABORT...
        GET k           -> $4 mine
        SELECT 0        -> +OK
        DBSIZE          -> :0
        "
    ));
}

/// redis-py sends no `UNWATCH` after a `WATCH` that gave an error, and uses the connection again.
#[test]
fn after_a_watch_that_failed_the_next_watched_transaction_gives_nil_and_the_one_after_it_runs() {
    let cluster = TestCluster::start(3);
    let mut talks = [(); 3].map(|()| Talk::open(cluster.address()));
    let signal = |signal| (0..3).for_each(|id| cluster.signal(Process::Server(id), signal));
    talks[0].script(&format!("SET k theirs -> +OK \n WATCH {} -> -ERR...", "k".repeat(481)));
    signal(Signal::STOP);
    talks[1].script("WATCH other -> -UNAVAILABLE...");
    talks[2].script("WATCH k -> -UNAVAILABLE...");
    signal(Signal::CONT);
    wait_until("the cell is back", || talks[0].ask("SET probe 1") == "+OK");
    for talk in talks.iter_mut().rev() {
        talk.script(&format!("WATCH k -> +OK \n {SET_MINE} *-1"));
        talk.script(&format!("WATCH k -> +OK \n {SET_MINE} *1 +OK"));
    }
}
