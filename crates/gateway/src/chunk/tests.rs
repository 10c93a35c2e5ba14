//! How pipelines are cut into chunks, phases, queries and runs.

use bytes::{Buf, Bytes};
use huddle_client::{ServerId, Value, Waits};

use super::ChunkHistory;
use super::plan::{Phase, Plan, Query};
use super::read::Answers;
use super::replies::Results;
use crate::gateway::Gateway;
use crate::observe::{Record, ThreadCounters};
use crate::queue::Queue;
use crate::resp::{Outbox, Reply, Words};
use crate::session::Session;
use crate::step::Step;

pub fn queue_of(pipeline: &str) -> Queue {
    let gateway = Gateway::without_cluster();
    let (mut session, mut queue) =
        (Session::new(Record::without_socket(), &gateway), Queue::default());
    for command in pipeline.split(", ") {
        let mut words: Words = command.split(' ').map(|word| word.to_owned().into()).collect();
        session.interpret(&words.remove(0), words, |step, held_bytes| {
            queue.push(step, Bytes::new(), held_bytes)
        });
    }
    queue
}

/// The first chunk of a pipeline: each query as `?keys`, each run as `key*operations`, with a bar
/// between phases, and then how many steps are left for later chunks.
fn first_chunk(pipeline: &str, history: &ChunkHistory) -> String {
    let queue = queue_of(pipeline);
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
    let history = ChunkHistory { splits_multi_gets: true, ..ChunkHistory::default() };
    assert_eq!(first_chunk("MGET a b, GET c, MGET d e, GET f", &history), "?ab ?cf ?de +0");
}

#[test]
fn a_read_and_a_write_of_one_key_are_in_different_phases() {
    check("SET a 1, GET a, SET b 1, GET b", "a*1 b*1 | ?ab +0");
    check("GET a, EXPIRE a 9, GET b, EXPIRE b 9, INCR b", "?ab | a*1 b*1 b*1 +0");
    check("SET a 1, MGET a b, GET b, DEL b", "a*1 | ?abb | b*1 +0");
}

#[test]
fn a_reply_waits_for_few_later_writes_that_may_be_slow() {
    let steps_left = |start: &str, write: &str| {
        let writes: String = (0..700).map(|it| write.replace('#', &it.to_string())).collect();
        let queue = queue_of(&format!("{start}{writes}"));
        queue.len() - Plan::new(queue.iter(), &ChunkHistory::default()).step_count
    };
    assert_eq!(steps_left("INCR n, GET n", ", HINCRBY h# f 1"), 700 - 32);
    assert_eq!(steps_left("GET n, INCR n", ", HINCRBY h# f 1"), 700 - 32);
    assert!(steps_left("INCR n, GET n", ", MULTI, HINCRBY h# f 1, EXEC") >= 700 - 32);
    assert_eq!(steps_left("INCR n", ", HINCRBY h# f 1"), 0);
    assert_eq!(steps_left("INCR n, GET n", ", SET k# 1"), 0);
}

// Expected to fail: bug 158. On large items these writes may keep the read's reply back for a deadline or two.
#[test]
#[should_panic(expected = "the read's reply waits for later writes")]
fn no_reply_waits_for_more_than_one_batch_of_later_writes() {
    let writes: String = (0..32).map(|it| format!(", HINCRBY h{it} f 1")).collect();
    let queue = queue_of(&format!("INCR n, GET n{writes}"));
    let plan = Plan::new(queue.iter(), &ChunkHistory::default());
    let before_the_read = plan.phases.iter().take_while(|phase| phase.queries.is_empty());
    let runs: usize = before_the_read.map(|phase| phase.runs.len()).sum();
    assert_eq!(runs, 1, "the read's reply waits for later writes");
}

#[test]
fn all_that_a_transaction_does_to_a_written_key_is_one_run() {
    check("MULTI, GET a, MGET a b, INCR a, EXPIRE a 9, TTL a, EXEC", "?b a*5 +0");
    check("INCR a, MULTI, DEL a, INCR a, EXEC, INCR a, INCR a", "a*1 a*2 a*1 a*1 +0");
}

#[test]
fn a_chunk_ends_at_a_task_another_database_or_a_limit() {
    check("GET a, DBSIZE, GET b", "?a +2");
    check("GET a, SELECT 1, GET b", "?a +1");
    assert!(
        first_chunk(&["INCR a, GET a"; 9].join(", "), &ChunkHistory::default()).ends_with("?a +2")
    );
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

/// A plan that only reads, and its results if each of its queries contacted one of `servers`.
fn sent(queue: &Queue, history: &ChunkHistory, servers: &[u32]) -> (Plan, Results) {
    let plan = Plan::new(queue.iter(), history);
    let answers = |(query, &server): (&Query, &u32)| Answers {
        number: query.number,
        servers: vec![ServerId(server)],
        waits: Waits::default(),
        values: vec![Some(Value::Bytes("v".into())); query.asked.keys().count()].into_iter(),
        error: None,
        overflow: None,
        has_doubts: false,
    };
    let answers = plan.phases[0].queries.iter().zip(servers).map(answers).collect();
    let mut results = Results::default();
    results.phases.push((answers, Default::default()));
    (plan, results)
}

/// The counts of servers in the replies to a pipeline.
fn counts(pipeline: &str, history: &mut ChunkHistory, servers: &[u32]) -> Vec<u32> {
    let (queue, mut outbox) = (queue_of(pipeline), Outbox::default());
    let (plan, mut results) = sent(&queue, history, servers);
    results.reply(queue.iter(), &plan.sources, history, &mut outbox, &ThreadCounters::default());
    history.note_replied(&plan);
    let text = String::from_utf8(outbox.copy_to_bytes(outbox.remaining()).into()).unwrap();
    text.lines().filter_map(|line| line.strip_prefix(':')?.parse().ok()).collect()
}

#[test]
fn a_fetch_counts_the_servers_of_a_try_that_was_dropped() {
    let mut history = ChunkHistory::default();
    let (plan, results) = sent(&queue_of("HUDDLE.FETCH a, HUDDLE.FETCH b"), &history, &[1, 2]);
    history.note_dropped(&plan, &results);
    assert_eq!(counts("HUDDLE.FETCH a, HUDDLE.FETCH b", &mut history, &[3, 2]), [2, 1]);
    assert_eq!(counts("HUDDLE.FETCH a", &mut history, &[4]), [1]);
}

#[test]
fn multi_gets_that_piled_up_are_counted_apart_and_the_parts_of_one_pipeline_together() {
    let mut history = ChunkHistory::default();
    counts("MGET a b", &mut history, &[1]);
    assert_eq!(counts("MGET c d, HUDDLE.LAST", &mut history, &[2]), [2]);
    counts("MGET a b", &mut history, &[1]);
    history.splits_multi_gets = true;
    assert_eq!(counts("MGET c d, HUDDLE.LAST", &mut history, &[2]), [1]);
    counts("MGET a b", &mut history, &[1]);
    assert_eq!(counts("GET c, HUDDLE.LAST", &mut history, &[2]), [1]);
}
