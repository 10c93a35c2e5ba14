//! A capture's verdict names a command exactly when a real gateway refuses it.

use std::fmt::Write;

use huddle_wire::limits::{COMMAND_KEYS_MAX, KEY_BYTES_MAX, VALUE_BYTES_MAX};
use huddle_workload::{Input, InputOptions};
use redis::{Commands, RedisResult, Value, cmd};

use crate::support::TestCluster;

/// Each is tried behind the name of every command.
const TAILS: &[&str] =
    &["", "a", "a 1", "a b", "a 1 1", "a b c", "a 0 -1", "a b 1 c", "a 1 b 2 c", "0 count 5"];

/// Each line has a connection of its own. `;` ends a command.
const SEQUENCES: &str = "
    LPUSH a b | ZADD a 1 b | XADD a * b 1 | PUBLISH a b | SUBSCRIBE a | OBJECT ENCODING a | WAIT 0 0 | REPLCONF ack 0
    SET a 1 NX GET EX 5 | SET a 1 IFEQ 0 | SET a 1 IFDEQ 0 | SET a 1 EX 0 | SET a 1 NX XX | SET a 1 KEEPTTL
    EXPIRE a 5 GT | EXPIRE a 5 SOON | GETEX a PERSIST | GETEX a LATER | HSCAN a 0 NOVALUES | HEXPIRE a 1 FIELDS 1 b
    COPY a b DB 15 | COPY a b DB 16 | COPY a b FAST | MSETNX a 1 b 2 | MSET {a}b 1 {a}c 2 | MEMORY USAGE a | MEMORY STATS
    SELECT 15 | SELECT 16 | SWAPDB 0 1 | SCAN 0 TYPE hash | SCAN 0 SORTED | FLUSHDB ASYNC | FLUSHDB LATER | KEYS a*
    CLIENT TRACKING on | CLIENT SETNAME a | CLIENT SETINFO lib-name a | CLIENT PAUSE 1 | CLIENT REPLY on | CLIENT INFO
    CLIENT LIST TYPE normal | CLIENT LIST TYPE odd | CLIENT KILL ID 999999 | CLIENT KILL COLOUR red | HELLO 2 | HELLO 4
    CONFIG GET save | CONFIG SET maxmemory 0 | CONFIG SET maxmemory 5 | CONFIG SET slowlog-max-len 5 | CONFIG REWRITE
    SLOWLOG GET 5 | SLOWLOG WHY | SCRIPT LOAD return | SCRIPT DEBUG yes | FUNCTION FLUSH | FUNCTION LIST | FCALL a 0
    COMMAND DOCS | COMMAND HELP | CLUSTER SLOTS | EVAL return 2 a b | EVAL return 3 a b | EVAL_RO return 1 a
    WATCH a b; MULTI; DECR a; SET c 1; EXEC | MULTI; SET a 1; EVAL return 1 b; COPY a c; EXEC | MULTI; GET a; DISCARD
    MULTI; SET a 1; BLPOP b 1; EXEC | MULTI; SET a 1; SET b 1 SOON; EXEC | MULTI; SET a 1; FLUSHDB; EXEC
    MULTI; GET a; DBSIZE; GET b; EXEC | MULTI; SELECT 1; GET a; EXEC | MULTI; SELECT 16; GET a; EXEC
    MULTI; CONFIG SET save 1; EXEC | MULTI; WATCH a; EXEC";

/// What a script calls.
const CALLS: &str = "
    GET a | SET b 1 EX 5 | SET b 1 SOON | COPY a b | TIME | PING | SELECT 3 | SELECT 16 | LPUSH a b | PUBLISH a b
    KEYS * | SCAN 0 | DBSIZE | FLUSHALL | INFO | MULTI | CLIENT ID | SETRANGE a 99999999 b";

fn cases(text: &str) -> impl Iterator<Item = String> {
    text.split(['|', '\n']).map(|case| case.trim().to_owned()).filter(|case| !case.is_empty())
}

fn near_limits() -> Vec<String> {
    let (long, numbers) = (
        |bytes| "x".repeat(bytes),
        |count| String::from_iter((0..count).map(|it| format!(" {it}"))),
    );
    let transaction = |count, key: fn(usize) -> usize| {
        let set = |number| format!("SET {} {};", key(number), long(10 << 20));
        format!("MULTI; {} EXEC", String::from_iter((0..count).map(set)))
    };
    let at_and_past = |more| {
        [
            format!("GET {}", long(KEY_BYTES_MAX + more)),
            format!("EVAL return 1 {}", long(KEY_BYTES_MAX + more)),
            format!("SET a {}", long(VALUE_BYTES_MAX + more)),
            format!("SETRANGE a {} b", VALUE_BYTES_MAX - 1 + more),
            format!("HSET a f {}", long(VALUE_BYTES_MAX - 1 + more)),
            format!("HMGET a {}", long((2 + 2 * more) << 20)),
            format!("KEYS {}", long(1024 + more)),
            format!("MGET{}", numbers(COMMAND_KEYS_MAX + more)),
            transaction(1 + more, |_| 0),
        ]
    };
    let too_much = [transaction(7, |number| number), format!("ECHO {}", long(32 << 20))];
    [0, 1].into_iter().flat_map(at_and_past).chain(too_much).collect()
}

/// What the verdict names, if these commands come from `source`.
fn named(case: &str, source: &str) -> Option<String> {
    let mut capture = "1.0 [0 10.0.0.1:1] \"GET\" \"a\"\n".to_owned();
    for command in case.split(';') {
        let words = Vec::from_iter(command.split_whitespace());
        writeln!(capture, "1.0 [0 {source}] \"{}\"", words.join("\" \"")).unwrap();
    }
    let input = Input::read(capture.as_bytes(), &InputOptions::default()).unwrap();
    input.capture.unwrap().describe_lacking()
}

/// The first error that an empty cluster gives, if any.
fn refusal(cluster: &TestCluster, case: &str) -> Option<String> {
    let mut redis = cluster.redis();
    let () = redis.flushall().unwrap();
    let error = |reply: RedisResult<Value>| reply.and_then(Value::extract_error).err();
    let mut errors = case.split(';').filter_map(|command| {
        let words = Vec::from_iter(command.split_whitespace());
        error(cmd(words[0]).arg(&words[1..]).query(&mut redis))
    });
    errors.next().map(|error| error.to_string())
}

#[track_caller]
fn assert_agree(outcomes: impl Iterator<Item = (String, Option<String>, Option<String>)>) {
    let (mut counts, mut wrong) = ([0, 0], String::new());
    for (case, named, refusal) in outcomes {
        counts[usize::from(refusal.is_some())] += 1;
        if named.is_some() != refusal.is_some() {
            writeln!(wrong, "{case:.60}: the verdict has {named:?}, and the gateway {refusal:?}")
                .unwrap();
        }
    }
    assert!(wrong.is_empty(), "{wrong}");
    assert!(counts.iter().all(|&count| count >= 5), "{counts:?} were taken and refused");
}

#[test]
fn every_command_is_judged_as_a_gateway_answers_it() {
    let cluster = TestCluster::start(3);
    let mut names: Vec<String> = cmd("COMMAND").arg("LIST").query(&mut cluster.redis()).unwrap();
    // These fail for what a capture doesn't show: a password, a script, a key that exists, or the cluster's cells.
    let depend_on_state = ["auth", "eval", "rename", "huddle."];
    names.retain(|name| !depend_on_state.iter().any(|start| name.starts_with(start)));
    let all = names.iter().flat_map(|name| TAILS.iter().map(move |tail| format!("{name} {tail}")));
    assert_agree(all.chain(cases(SEQUENCES)).map(|case| {
        let (named, refusal) = (named(&case, "10.0.0.2:1"), refusal(&cluster, &case));
        (case, named, refusal)
    }));
}

#[test]
fn each_limit_is_where_a_gateway_has_it() {
    let cluster = TestCluster::start(3);
    assert_agree(near_limits().into_iter().map(|case| {
        let (named, refusal) = (named(&case, "10.0.0.2:1"), refusal(&cluster, &case));
        (case, named, refusal)
    }));
}

#[test]
fn a_scripts_calls_are_judged_as_a_gateway_runs_them() {
    let cluster = TestCluster::start(3);
    assert_agree(cases(CALLS).map(|call| {
        let script = format!("EVAL redis.call(unpack(ARGV)) 0 {call}");
        (script.clone(), named(&call, "lua"), refusal(&cluster, &script))
    }));
}
