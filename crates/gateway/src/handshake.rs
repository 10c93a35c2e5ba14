//! Answers to what stock clients and tools ask of a Redis server when they connect.
//!
//! The gateway calls itself a standalone Redis 7 primary, so that no client looks for slots or
//! replicas. Nothing here touches the cluster.

use bytes::Bytes;

use crate::command::{COMMANDS, Kind, ReadForm, Refusal, Spec, WriteForm, echoed, is, wrong_arity};
use crate::resp::{Protocol, Reply};

const REDIS_VERSION: &str = "7.2.0";
const HUDDLE_VERSION: &str = env!("CARGO_PKG_VERSION");

/// Redis's names for how Huddle behaves.
const SETTINGS: [(&str, &str); 7] = [
    ("appendfsync", "always"),
    ("appendonly", "yes"),
    ("databases", "1"),
    ("maxmemory", "0"),
    ("maxmemory-policy", "noeviction"),
    ("save", ""),
    ("timeout", "0"),
];

pub fn hello(protocol: Protocol, connection_id: u64) -> Reply {
    Reply::Map(vec![
        ("server", Reply::bulk("redis")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", Reply::Integer(protocol as i64)),
        ("id", Reply::Integer(connection_id as i64)),
        ("mode", Reply::bulk("standalone")),
        ("role", Reply::bulk("master")),
        ("modules", Reply::Array(Vec::new())),
    ])
}

pub fn ping(arguments: &[Bytes]) -> Result<Reply, Refusal> {
    match arguments {
        [] => Ok(Reply::Simple("PONG")),
        [message] => Ok(Reply::Bulk(message.clone())),
        _ => Err(wrong_arity("ping")),
    }
}

pub fn select(database: &[u8]) -> Result<Reply, Refusal> {
    match database {
        b"0" => Ok(Reply::OK),
        _ => Err("ERR DB index is out of range: Huddle has only database 0".into()),
    }
}

pub fn info() -> Reply {
    Reply::bulk(format!(
        "# Server\r\nredis_version:{REDIS_VERSION}\r\nhuddle_version:{HUDDLE_VERSION}\r\n\
         redis_mode:standalone\r\n\r\n\
         # Memory\r\nmaxmemory_policy:noeviction\r\n\r\n\
         # Persistence\r\nloading:0\r\n\r\n\
         # Replication\r\nrole:master\r\nconnected_slaves:0\r\n\r\n\
         # Cluster\r\ncluster_enabled:0\r\n"
    ))
}

pub fn config(arguments: &[Bytes]) -> Result<Reply, Refusal> {
    let patterns = match arguments {
        [verb, patterns @ ..] if is(verb, "get") && !patterns.is_empty() => patterns,
        _ => return Err(unknown_subcommand("CONFIG", &arguments[0])),
    };
    let matches = |name: &str, pattern: &Bytes| match pattern.strip_suffix(b"*") {
        Some(prefix) => name.get(..prefix.len()).is_some_and(|start| is(prefix, start)),
        None => is(pattern, name),
    };
    let wanted = SETTINGS.iter().filter(|(name, _)| patterns.iter().any(|one| matches(name, one)));
    Ok(Reply::Map(wanted.map(|&(name, value)| (name, Reply::bulk(value))).collect()))
}

pub fn command(arguments: &[Bytes]) -> Result<Reply, Refusal> {
    match arguments {
        [] => Ok(Reply::Array(COMMANDS.iter().map(describe).collect())),
        [verb] if is(verb, "count") => Ok(Reply::Integer(COMMANDS.len() as i64)),
        [verb, ..] if is(verb, "docs") => Ok(Reply::Map(Vec::new())),
        [verb, names @ ..] if is(verb, "info") && names.len() <= COMMANDS.len() => {
            let found = names.iter().map(|name| Spec::find(name).map_or(Reply::Null, describe));
            Ok(Reply::Array(found.collect()))
        }
        [verb, ..] => Err(unknown_subcommand("COMMAND", verb)),
    }
}

/// A command's name, arity and flags, where its keys are, and four lists that Redis 7 adds.
fn describe(spec: &Spec) -> Reply {
    let (flag, first_key, last_key, key_step) = match spec.kind {
        Kind::Read(ReadForm::Get) | Kind::Explain => ("readonly", 1, 1, 1),
        Kind::Read(_) => ("readonly", 1, -1, 1),
        Kind::Write(WriteForm::Set) => ("write", 1, 1, 1),
        Kind::Write(WriteForm::SetMany) => ("write", 1, -1, 2),
        Kind::Write(WriteForm::Delete) => ("write", 1, -1, 1),
        Kind::Move => ("admin", 2, -1, 1),
        Kind::Admin => ("admin", 0, 0, 0),
        _ => ("fast", 0, 0, 0),
    };
    let flags = Reply::Array(vec![Reply::Simple(flag)]);
    let mut fields = vec![Reply::bulk(spec.name), Reply::Integer(spec.arity), flags];
    fields.extend([first_key, last_key, key_step].map(Reply::Integer));
    fields.extend(std::iter::repeat_n(Reply::Array(Vec::new()), 4));
    Reply::Array(fields)
}

pub fn unknown_subcommand(command: &str, verb: &[u8]) -> Refusal {
    format!("ERR unknown subcommand or wrong number of arguments for '{command} {}'", echoed(verb))
}
