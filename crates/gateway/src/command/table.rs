//! Every command, one to a row. In each row's function, `words` are the arguments after the name.

use bytes::Bytes;
use huddle_client::{Condition, Operation, Projection};

use super::KeyPlaces::{All, Alternate, First};
use super::expiry::{Unit, expire};
use super::words::integer;
use super::{
    Action, KeyPlaces, Refusal, Right, SessionCommand, Spec, cluster, hashes, keyspace, sets,
    strings,
};
use crate::handshake;
use crate::reply_format::ReplyFormat;
use crate::resp::{Reply, Words};
use crate::script::{self, Source};
use crate::step::{Access, Task};

type Parse<T> = fn(Words) -> Result<T, Refusal>;

/// The commonest come first, since they are searched in order.
#[rustfmt::skip]
pub const COMMANDS: &[Spec] = &[
    read("get", 2, First, |words| ask(words, Projection::String, ReplyFormat::Plain)),
    read("mget", -2, All, |words| ask(words, Projection::String, ReplyFormat::Strings)),
    read("huddle.fetch", -2, All, |words| ask(words, Projection::String, ReplyFormat::Fetch)),
    write("set", -3, First, strings::set),
    write("mset", -3, Alternate, strings::set_many),
    write("del", -2, All, keyspace::delete),
    read("exists", -2, All, |words| ask(words, Projection::Kind, ReplyFormat::CountPresent)),

    read("hmget", -3, First, |words| {
        let nulls = words.len() - 1;
        hashes::get(words, ReplyFormat::ListOr { nulls })
    }),
    read("hget", 3, First, |words| hashes::get(words, ReplyFormat::Field)),
    read("hgetall", 2, First, |words| ask(words, Projection::AllFields, ReplyFormat::Map)),
    read("hkeys", 2, First, |words| ask(words, Projection::FieldNames, ReplyFormat::ListOr { nulls: 0 })),
    read("hvals", 2, First, |words| ask(words, Projection::FieldValues, ReplyFormat::ListOr { nulls: 0 })),
    read("hlen", 2, First, |words| ask(words, Projection::FieldCount, ReplyFormat::IntegerOr(0))),
    read("hexists", 3, First, |words| hashes::field_length(words, ReplyFormat::CountPresent)),
    read("hstrlen", 3, First, |words| hashes::field_length(words, ReplyFormat::IntegerOr(0))),
    read("hscan", -3, First, hashes::scan),
    read("hrandfield", -2, First, hashes::random_fields),
    write("hset", -4, First, |words| hashes::set(&words, ReplyFormat::Plain, "hset")),
    write("hmset", -4, First, |words| hashes::set(&words, ReplyFormat::Ok, "hmset")),
    write("hdel", -3, First, |words| run(&words, Operation::DeleteFields(words[1..].to_vec()))),
    write("hsetnx", 4, First, |words| {
        run(&words, Operation::AddField { field: words[1].clone(), value: words[2].clone() })
    }),
    write("hincrby", 4, First, |words| {
        run(&words, Operation::IncrementField { field: words[1].clone(), by: integer(&words[2])? })
    }),
    write("hincrbyfloat", 4, First, |words| {
        let (field, by) = (words[1].clone(), words[2].clone());
        run(&words, Operation::IncrementFieldFloat { field, by })
    }),

    write("sadd", -3, First, |words| run(&words, Operation::AddMembers(words[1..].to_vec()))),
    write("srem", -3, First, |words| run(&words, Operation::RemoveMembers(words[1..].to_vec()))),
    write("spop", -2, First, sets::pop),
    read("smembers", 2, First, |words| ask(words, Projection::Members, ReplyFormat::Set)),
    read("scard", 2, First, |words| ask(words, Projection::MemberCount, ReplyFormat::IntegerOr(0))),
    read("sismember", 3, First, |words| sets::are_members(words, false)),
    read("smismember", -3, First, |words| sets::are_members(words, true)),
    read("srandmember", -2, First, sets::random_members),
    read("sscan", -3, First, sets::scan),

    write("expire", -3, First, |words| expire(&words, Unit::Seconds, "expire")),
    write("pexpire", -3, First, |words| expire(&words, Unit::Millis, "pexpire")),
    write("expireat", -3, First, |words| expire(&words, Unit::UnixSeconds, "expireat")),
    write("pexpireat", -3, First, |words| expire(&words, Unit::UnixMillis, "pexpireat")),
    write("persist", 2, First, |words| run(&words, Operation::Persist)),
    read("ttl", 2, First, |words| ask(words, Projection::TimeToLive, ReplyFormat::Seconds)),
    read("pttl", 2, First, |words| ask(words, Projection::TimeToLive, ReplyFormat::IntegerOr(-2))),
    read("expiretime", 2, First, |words| ask(words, Projection::ExpiryTime, ReplyFormat::Seconds)),
    read("pexpiretime", 2, First, |words| ask(words, Projection::ExpiryTime, ReplyFormat::IntegerOr(-2))),

    write("setex", 4, First, |words| strings::set_expiring(&words, Unit::Seconds, "setex")),
    write("psetex", 4, First, |words| strings::set_expiring(&words, Unit::Millis, "psetex")),
    write("setnx", 3, First, |words| strings::set_when(&words, Condition::Absent, false)),
    write("getset", 3, First, |words| strings::set_when(&words, Condition::Always, true)),
    write("getdel", 2, First, |words| run(&words, Operation::GetDelete)),
    write("getex", -2, First, strings::get_expire),
    write("append", 3, First, |words| run(&words, Operation::Append(words[1].clone()))),
    write("setrange", 4, First, strings::set_range),
    read("getrange", 4, First, strings::get_range),
    read("substr", 4, First, strings::get_range),
    read("strlen", 2, First, |words| ask(words, Projection::Length, ReplyFormat::IntegerOr(0))),
    write("incr", 2, First, |words| run(&words, Operation::Increment(1))),
    write("decr", 2, First, |words| run(&words, Operation::Increment(-1))),
    write("incrby", 3, First, |words| run(&words, Operation::Increment(integer(&words[1])?))),
    write("decrby", 3, First, strings::decrement_by),
    write("incrbyfloat", 3, First, |words| run(&words, Operation::IncrementFloat(words[1].clone()))),

    write("unlink", -2, All, keyspace::delete),
    read("touch", -2, All, |words| ask(words, Projection::Kind, ReplyFormat::CountPresent)),
    read("type", 2, First, |words| ask(words, Projection::Kind, ReplyFormat::TypeName)),
    read("memory", -2, KeyPlaces::Second, keyspace::memory_usage),
    on_database("scan", -2, "readonly", keyspace::scan),
    on_database("keys", 2, "readonly", keyspace::keys),
    on_database("dbsize", 1, "readonly", |_| Ok(Task::CountKeys)),
    on_database("flushdb", -1, "write", |words| keyspace::flush(&words, Task::FlushDatabase)),
    on_database("flushall", -1, "write", |words| keyspace::flush(&words, Task::FlushAll)),

    eval("evalsha", "write", |words| script::parse(words, Source::Digest, true)),
    eval("eval", "write", |words| script::parse(words, Source::Text, true)),
    eval("evalsha_ro", "readonly", |words| script::parse(words, Source::Digest, false)),
    eval("eval_ro", "readonly", |words| script::parse(words, Source::Text, false)),
    on_cluster("script", -2, "fast", script::parse_cache_request),

    session("huddle.last", 1, SessionCommand::Last),
    read("huddle.locate", -2, All, |words| ask(words, Projection::Kind, ReplyFormat::Cells)),
    Spec { keys: First, ..on_database("huddle.explain", 2, "readonly", cluster::explain) },
    on_cluster("huddle.status", 1, "readonly", |_| Ok(Task::Status)),
    on_cluster("huddle.cluster", 1, "readonly", |_| Ok(Task::Cluster)),
    on_cluster("huddle.dump", -4, "readonly", cluster::dump),
    on_cluster("huddle.load", -3, "write", cluster::load),
    Spec { right: Right::Operator, ..on_database("huddle.move", -3, "admin", cluster::move_keys) },
    Spec { right: Right::Operator, ..on_cluster("huddle.admin", -2, "admin", cluster::order) },

    session("multi", 1, SessionCommand::Multi),
    session("exec", 1, SessionCommand::Exec),
    session("discard", 1, SessionCommand::Discard),
    Spec { keys: All, ..session("watch", -2, SessionCommand::Watch) },
    session("unwatch", 1, SessionCommand::Unwatch),
    session("select", 2, SessionCommand::Select),
    session("client", -2, SessionCommand::Client),
    session("config", -2, SessionCommand::Config),
    session("cluster", -2, SessionCommand::Cluster),
    session("readonly", 1, SessionCommand::Routing),
    session("readwrite", 1, SessionCommand::Routing),
    session("asking", 1, SessionCommand::Routing),
    Spec { right: Right::Operator, flag: "admin", ..session("monitor", 1, SessionCommand::Monitor) },
    Spec { right: Right::Unauthenticated, ..session("auth", -2, SessionCommand::Auth) },
    Spec { right: Right::Unauthenticated, ..session("hello", -1, SessionCommand::Hello) },
    Spec { right: Right::Unauthenticated, ..session("reset", 1, SessionCommand::Reset) },
    Spec { right: Right::Unauthenticated, ..session("quit", -1, SessionCommand::Quit) },

    on_cluster("info", -1, "fast", |words| Ok(Task::Info(words.into_vec()))),
    Spec { right: Right::Operator, ..on_cluster("slowlog", -2, "admin", crate::slow_log::parse) },
    answer("ping", -1, handshake::ping),
    answer("echo", 2, |words| Ok(Reply::Bulk(words[0].clone()))),
    answer("time", 1, |_| Ok(handshake::time())),
    answer("role", 1, |_| Ok(handshake::role())),
    answer("command", -1, handshake::command),
    answer("function", -2, handshake::flush_functions),
];

/// A read whose arguments are all keys.
fn ask(keys: Words, projection: Projection, format: ReplyFormat) -> Result<Access, Refusal> {
    Ok(Access::read(format, keys, projection))
}

/// A write of the first argument, whose reply is whatever the operation yields.
fn run(words: &[Bytes], operation: Operation) -> Result<Access, Refusal> {
    Ok(Access::write(ReplyFormat::Plain, &words[0], operation))
}

const fn row(name: &'static str, arity: i64, flag: &'static str, action: Action) -> Spec {
    Spec { name, arity, right: Right::Client, flag, keys: KeyPlaces::None, action }
}

const fn read(name: &'static str, arity: i64, keys: KeyPlaces, parse: Parse<Access>) -> Spec {
    Spec { keys, ..row(name, arity, "readonly", Action::Access(parse)) }
}

const fn write(name: &'static str, arity: i64, keys: KeyPlaces, parse: Parse<Access>) -> Spec {
    Spec { keys, ..row(name, arity, "write", Action::Access(parse)) }
}

const fn eval(name: &'static str, flag: &'static str, parse: Parse<Task>) -> Spec {
    Spec { keys: KeyPlaces::Counted, ..on_database(name, -3, flag, parse) }
}

const fn on_database(
    name: &'static str,
    arity: i64,
    flag: &'static str,
    parse: Parse<Task>,
) -> Spec {
    row(name, arity, flag, Action::DatabaseTask(parse))
}

const fn on_cluster(
    name: &'static str,
    arity: i64,
    flag: &'static str,
    parse: Parse<Task>,
) -> Spec {
    row(name, arity, flag, Action::ClusterTask(parse))
}

const fn session(name: &'static str, arity: i64, command: SessionCommand) -> Spec {
    row(name, arity, "fast", Action::Session(command))
}

const fn answer(
    name: &'static str,
    arity: i64,
    reply: fn(&[Bytes]) -> Result<Reply, Refusal>,
) -> Spec {
    row(name, arity, "fast", Action::Answer(reply))
}
