//! What each of Redis's commands would do on Huddle. A test of the program checks that every command
//! of a gateway is here.

use super::line::Command;

/// What a command does, with the keys that it does it to.
pub enum Effect<'a> {
    Reads(&'a [Vec<u8>]),
    Writes(Vec<&'a Vec<u8>>),
    Begins,
    Ends,
    /// It names no item, and no placement changes its cost.
    Nothing,
    /// Huddle has no such command, or not in this form. This is what to call it.
    Lacking(String),
}

pub fn effect<'a>(command: &'a Command) -> Effect<'a> {
    let (name, all) = (command.name.as_str(), &command.arguments[..]);
    let first = &all[..all.len().min(1)];
    match name {
        "GET" | "GETRANGE" | "SUBSTR" | "STRLEN" | "TYPE" | "TTL" | "PTTL" | "EXPIRETIME"
        | "PEXPIRETIME" | "HGET" | "HMGET" | "HGETALL" | "HLEN" | "HEXISTS" | "HKEYS" | "HVALS"
        | "HSTRLEN" | "HSCAN" | "HRANDFIELD" | "SMEMBERS" | "SCARD" | "SISMEMBER"
        | "SMISMEMBER" | "SRANDMEMBER" | "SSCAN" => Effect::Reads(first),
        "MGET" | "EXISTS" | "TOUCH" | "HUDDLE.FETCH" => Effect::Reads(all),
        "SET" | "SETEX" | "PSETEX" | "SETNX" | "GETEX" | "GETDEL" | "GETSET" | "APPEND"
        | "SETRANGE" | "HSET" | "HSETNX" | "HMSET" | "HDEL" | "HINCRBY" | "HINCRBYFLOAT"
        | "INCR" | "INCRBY" | "INCRBYFLOAT" | "DECR" | "DECRBY" | "EXPIRE" | "PEXPIRE"
        | "EXPIREAT" | "PEXPIREAT" | "PERSIST" | "SADD" | "SREM" | "SPOP" => {
            Effect::Writes(first.iter().collect())
        }
        "DEL" | "UNLINK" => Effect::Writes(all.iter().collect()),
        "RENAME" | "RENAMENX" | "COPY" | "SMOVE" => Effect::Writes(all.iter().take(2).collect()),
        "MSET" | "MSETNX" => Effect::Writes(all.iter().step_by(2).collect()),
        "EVAL" | "EVALSHA" => {
            let count = all.get(1).and_then(|count| str::from_utf8(count).ok()?.parse().ok());
            Effect::Writes(all.iter().skip(2).take(count.unwrap_or(0)).collect())
        }
        "EVAL_RO" | "EVALSHA_RO" => Effect::Nothing,
        "MULTI" => Effect::Begins,
        "EXEC" | "DISCARD" | "RESET" => Effect::Ends,
        "PING" | "ECHO" | "SELECT" | "AUTH" | "HELLO" | "CLIENT" | "COMMAND" | "INFO" | "QUIT"
        | "SCAN" | "KEYS" | "DBSIZE" | "FLUSHDB" | "FLUSHALL" | "MEMORY" | "WATCH" | "UNWATCH"
        | "TIME" | "ROLE" | "CONFIG" | "SLOWLOG" | "MONITOR" | "CLUSTER" | "READONLY"
        | "READWRITE" | "ASKING" | "SCRIPT" | "FUNCTION" | "REPLCONF" => Effect::Nothing,
        _ if name.starts_with("HUDDLE.") => Effect::Nothing,
        _ => Effect::Lacking(name.to_owned()),
    }
}
