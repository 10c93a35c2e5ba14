//! How pipelines are cut into chunks, phases, queries and runs.

use bytes::Bytes;

use super::ChunkHistory;
use super::plan::{Phase, Plan};
use crate::gateway::Gateway;
use crate::observe::Record;
use crate::queue::Queue;
use crate::resp::{Reply, Words};
use crate::session::Session;
use crate::step::Step;

/// The first chunk of a pipeline: each query as `?keys`, each run as `key*operations`, with a bar
/// between phases, and then how many steps are left for later chunks.
fn first_chunk(pipeline: &str, history: &ChunkHistory) -> String {
    let gateway = Gateway::without_cluster();
    let (mut session, mut queue) =
        (Session::new(Record::without_socket(), &gateway), Queue::default());
    for command in pipeline.split(", ") {
        let mut words: Words = command.split(' ').map(|word| word.to_owned().into()).collect();
        session.interpret(&words.remove(0), words, |step, held_bytes| {
            queue.push(step, Bytes::new(), held_bytes)
        });
    }
    let plan = Plan::new(queue.iter(), history);
    let phases: Vec<_> = plan.phases.iter().map(describe).collect();
    format!("{} +{}", phases.join(" | "), queue.len() - plan.step_count)
}

fn describe(Phase { queries, runs }: &Phase) -> String {
    let text = |key: &Bytes| key.escape_ascii().to_string();
    let queries =
        queries.iter().map(|it| format!("?{}", it.asked.keys().map(text).collect::<String>()));
    let runs = runs.iter().map(|run| format!("{}*{}", text(&run.key), run.operations.len()));
    queries.chain(runs).collect::<Vec<_>>().join(" ")
}

#[track_caller]
fn check(pipeline: &str, expected: &str) {
    assert_eq!(first_chunk(pipeline, &ChunkHistory::default()), expected);
}

#[test]
fn reads_of_any_kind_make_one_query() {
    check("GET a, PING, MGET b c, HMGET d x y, SET z 1, TTL e, EXISTS f a", "?abcdefa z*1 +0");
    check("GET a, MULTI, GET b, HGETALL c, EXEC", "?abc +0");
}

#[test]
fn commands_that_report_a_fanout_separate_queries() {
    check("GET a, GET b, HUDDLE.LAST, GET c, HUDDLE.FETCH d e, GET f", "?ab ?c ?de ?f +0");
}

#[test]
fn multi_gets_that_piled_up_are_separate_queries() {
    let history = ChunkHistory { is_backlog: true, ..ChunkHistory::default() };
    assert_eq!(first_chunk("MGET a b, GET c, MGET d e, GET f", &history), "?ab ?cf ?de +0");
}

#[test]
fn a_read_and_a_write_of_one_key_are_in_different_phases() {
    check("SET a 1, GET a, SET b 1, GET b", "a*1 b*1 | ?ab +0");
    check("GET a, EXPIRE a 9, GET b, EXPIRE b 9, INCR b", "?ab | a*1 b*2 +0");
    check("SET a 1, MGET a b, GET b, DEL b", "a*1 | ?abb | b*1 +0");
}

#[test]
fn all_that_a_transaction_does_to_a_written_key_is_one_run() {
    check("MULTI, GET a, MGET a b, INCR a, EXPIRE a 9, TTL a, EXEC", "?b a*5 +0");
    check("INCR a, MULTI, DEL a, INCR a, EXEC, INCR a, INCR a", "a*1 a*2 a*2 +0");
}

#[test]
fn a_chunk_ends_at_a_task_another_database_or_a_limit() {
    check("GET a, DBSIZE, GET b", "?a +2");
    check("GET a, SELECT 1, GET b", "?a +1");
    assert!(
        first_chunk(&["INCR a, GET a"; 9].join(", "), &ChunkHistory::default()).ends_with("?a +2")
    );
    check(&["GETDEL a"; 9].join(", "), "a*4 a*4 a*1 +0");
}

#[test]
fn a_pattern_that_would_take_hours_to_match_is_refused_before_any_chunk() {
    let gateway = Gateway::without_cluster();
    let pattern = format!("*[{}]", "a".repeat(1 << 20));
    for command in ["KEYS", "SCAN 0 MATCH", "CONFIG GET"] {
        let words = command.split(' ').chain([&pattern[..]]);
        let mut words: Words = words.map(|word| word.to_owned().into()).collect();
        Session::new(Record::without_socket(), &gateway).interpret(
            &words.remove(0),
            words,
            |step, _| {
                assert!(matches!(step, Step::Reply(Reply::Error(_))), "{command}");
            },
        );
    }
}
