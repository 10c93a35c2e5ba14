//! Fuzzes the protocol against another implementation of it, and then whole connections.

use std::sync::Arc;

use huddle_commands::words::is;
use huddle_fuzz::{Metered, fuzz, fuzz_batches, largest_allocation, mutants};
use redis_protocol::resp2::types::OwnedFrame;
use redis_protocol::{resp2, resp3};

use crate::connection;
use crate::gateway::{Gateway, Worker};
use crate::records::Record;
use huddle_redis::resp::parse_in_pieces;

#[global_allocator]
static ALLOCATOR: Metered = Metered;

const ALLOCATION_BYTES_MAX: usize = 4 << 20;

/// Pipelines with every command, each both inline and as arrays.
fn examples() -> Vec<String> {
    let pipelines = [
        "HELLO 3 AUTH default x SETNAME y,HELLO 3,GET a,HELLO 2 SETNAME z,AUTH a b,RESET,QUIT",
        "SET a 1 IFEQ 2,SET a 1 NX,MSET a 1 b 2,MGET a b,DEL a b,EXISTS a,HUDDLE.LAST",
        "HUDDLE.FETCH 'a' \"\\x41\\n\",HUDDLE.LOCATE a,HUDDLE.MOVE 1 a,HUDDLE.EXPLAIN a",
        "HUDDLE.ADMIN BUDGET 5,HUDDLE.ADMIN READ-LIMIT off,HUDDLE.ADMIN DRAIN 1,HUDDLE.STATUS",
        "CLIENT SETNAME a,CLIENT GETNAME,CLIENT ID,CONFIG GET s* timeout,COMMAND INFO get x",
        "CLIENT LIST ID 1 2,CLIENT KILL ID 2 SKIPME no,CLIENT SETINFO lib-name a,CLUSTER KEYSLOT {a}",
        "COMMAND GETKEYS MSET a 1 b 2,COMMAND GETKEYS MEMORY USAGE a,READONLY,INFO commandstats",
        "SET a 1 GET PX 5,GETEX a EXAT 1,EXPIRE a 1 GT,SETEX a 1 1,DECRBY a 1,GETRANGE a 0 -1,TTL a",
        "HSET a b 1,HMGET a b c,HSCAN a 0 MATCH b* COUNT 1,HRANDFIELD a -2 WITHVALUES,MEMORY USAGE a",
        "MULTI,INCR a,GET a,MGET a b,PING,EXEC,WATCH a,SCAN 0 TYPE hash,FLUSHDB ASYNC,CONFIG SET a b",
        "MULTI,SET a 1,SELECT 1,KEYS *,GET a,EXEC,SELECT 16,GET a",
        "MULTI,SET a 1,EXEC,DISCARD,PING a,ECHO a,SELECT 0,INFO,COMMAND COUNT,HUDDLE.CLUSTER",
        "ACL SETUSER a on >b ~c* +@read,ACL DRYRUN default EVAL a 1 b,ACL CAT read,ACL GENPASS 8",
        "PUBSUB NUMSUB a,PUBSUB CHANNELS a*,SPUBLISH a b,CONFIG SET maxmemory-policy allkeys-lru",
        "ZUNIONSTORE a 2 b c WEIGHTS 1 2,LMPOP 2 a b LEFT,SINTERCARD 1 a LIMIT 1,COPY a b DB 1",
    ];
    let array = |command: &str| {
        let bulks = command.split(' ').map(|word| format!("${}\r\n{word}\r\n", word.len()));
        format!("*{}\r\n{}", bulks.clone().count(), bulks.collect::<String>())
    };
    let both = |all: &str| [all.replace(',', "\r\n") + "\n", all.split(',').map(array).collect()];
    pipelines.into_iter().flat_map(both).collect()
}

#[test]
fn fuzz_commands() {
    fuzz("Redis commands", &examples(), |stream| {
        let (whole, allocated) = largest_allocation(|| parse_in_pieces(stream, usize::MAX));
        assert!(allocated <= ALLOCATION_BYTES_MAX);
        assert_eq!(whole, parse_in_pieces(stream, 1 + stream.len() % 7));
        if let (Some(b'*'), Some(first)) = (stream.first(), whole.0.first()) {
            let ours = first.iter().map(|word| OwnedFrame::BulkString(word.to_vec())).collect();
            assert_eq!(resp2::decode::decode(stream).unwrap().unwrap().0, OwnedFrame::Array(ours));
        }
        whole.1.is_none()
    });
}

/// The gateway has no cluster, so every key fails, which is when a client's bytes are repeated.
#[test]
fn fuzz_connections() {
    fuzz_batches("Redis connections", |random| {
        let gateway = Arc::new(Gateway::without_cluster());
        let worker = Worker { gateway, index: 0 };
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        mutants(random, &examples(), |stream| {
            let mut output = Vec::new();
            let _clock = runtime.enter();
            runtime.block_on(connection::serve(
                tokio::io::join(stream, &mut output),
                |_| None,
                Record::without_socket(),
                connection::Login::from_now(),
                &worker,
            ));
            assert_eq!(worker.gateway.budget.held_bytes(), 0);

            let (commands, error) = parse_in_pieces(stream, usize::MAX);
            let owed = commands.iter().filter(|words| !words.is_empty()).count();
            let owed = owed + usize::from(error.is_some());
            let replies = count_replies(&output);
            let ends = |words: &Vec<bytes::Bytes>| {
                let is = |place: usize, word| words.get(place).is_some_and(|it| is(it, word));
                ["quit", "monitor", "post", "host:"].into_iter().any(|name| is(0, name))
                    || is(0, "client") && is(1, "kill") && (2..words.len()).any(|it| is(it, "no"))
            };
            let logins = commands.iter().flatten().filter(|word| is(word, "auth")).count();
            let is_locked_out = logins >= 8 && output.ends_with(b"or user is disabled.\r\n");
            let has_ended = is_locked_out || commands.iter().any(ends);
            assert!(replies == owed || replies < owed && has_ended);
            error.is_none()
        })
    });
}

fn count_replies(mut output: &[u8]) -> usize {
    let mut count = 0;
    while !output.is_empty() {
        let length = match resp2::decode::decode_range(output) {
            Ok(reply) => reply.expect("a whole reply").1,
            Err(_) => resp3::decode::complete::decode_range(output).unwrap().unwrap().1,
        };
        (output, count) = (&output[length..], count + 1);
    }
    count
}
