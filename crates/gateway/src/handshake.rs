//! Answers to what stock clients and tools ask of a Redis server when they connect.
//!
//! The gateway calls itself a Redis 7 primary without replicas, and standalone unless it is in
//! cluster mode. Nothing here touches the cluster.

use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;

use crate::command::words::{is, unknown_subcommand, wrong_arity};
use crate::command::{COMMANDS, KeyPlaces, Refusal, Spec};
use crate::resp::{Protocol, Reply};
use crate::{Args, cluster_mode, script};

/// The version of Redis whose commands the gateway follows. Clients choose features by it.
pub const REDIS_VERSION: &str = "7.2.0";
/// The same, with a byte for each part.
pub const REDIS_VERSION_NUMBER: u32 = 0x07_02_00;

pub fn hello(protocol: Protocol, connection_id: u64, args: &Args) -> Reply {
    Reply::Map(vec![
        ("server", Reply::bulk("redis")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", Reply::Integer(protocol as i64)),
        ("id", Reply::Integer(connection_id as i64)),
        ("mode", Reply::bulk(cluster_mode::redis_mode(args))),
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

/// The gateway's own clock.
pub fn time() -> Reply {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let parts = [now.as_secs(), now.subsec_micros().into()];
    Reply::Array(parts.map(|part| Reply::bulk(part.to_string())).into())
}

pub fn role() -> Reply {
    Reply::Array(vec![Reply::bulk("master"), Reply::Integer(0), Reply::Array(Vec::new())])
}

/// Test suites begin by removing all functions. There never are any.
pub fn flush_functions(arguments: &[Bytes]) -> Result<Reply, Refusal> {
    if is(&arguments[0], "flush") {
        Ok(Reply::OK)
    } else {
        Err("ERR Huddle has no functions; use EVAL".into())
    }
}

pub fn command(arguments: &[Bytes]) -> Result<Reply, Refusal> {
    match arguments {
        [] => Ok(Reply::Array(COMMANDS.iter().map(describe).collect())),
        [verb] if is(verb, "info") => command(&[]),
        [verb] if is(verb, "count") => Ok(Reply::Integer(COMMANDS.len() as i64)),
        [verb] if is(verb, "list") => {
            Ok(Reply::Array(COMMANDS.iter().map(|spec| Reply::bulk(spec.name)).collect()))
        }
        [verb, ..] if is(verb, "docs") => Ok(Reply::Map(Vec::new())),
        [verb, names @ ..] if is(verb, "info") && names.len() <= COMMANDS.len() => {
            let found = names.iter().map(|name| Spec::find(name).map_or(Reply::Null, describe));
            Ok(Reply::Array(found.collect()))
        }
        [verb, name, rest @ ..] if is(verb, "getkeys") => keys_of(name, rest),
        [verb, ..] => Err(unknown_subcommand("COMMAND", verb)),
    }
}

/// `COMMAND GETKEYS`
fn keys_of(name: &[u8], arguments: &[Bytes]) -> Result<Reply, Refusal> {
    let spec = Spec::find(name).ok_or("ERR Invalid command specified")?;
    if !spec.takes(arguments.len() + 1) {
        return Err("ERR Invalid number of arguments specified for command".into());
    }
    if spec.keys == KeyPlaces::Counted {
        let count =
            script::key_count(arguments).or(Err("ERR Invalid arguments specified for command"))?;
        return Ok(Reply::Array(
            arguments[2..][..count].iter().cloned().map(Reply::Bulk).collect(),
        ));
    }
    let [first @ (1..), last, step] = first_last_and_step(spec.keys) else {
        return Err("ERR The command has no key arguments".into());
    };
    let span = arguments.iter().take(last.try_into().unwrap_or(usize::MAX));
    let keys = span.skip(first as usize - 1).step_by(step as usize);
    Ok(Reply::Array(keys.cloned().map(Reply::Bulk).collect()))
}

fn first_last_and_step(keys: KeyPlaces) -> [i64; 3] {
    match keys {
        KeyPlaces::None | KeyPlaces::Counted => [0, 0, 0],
        KeyPlaces::First => [1, 1, 1],
        KeyPlaces::Second => [2, 2, 1],
        KeyPlaces::All => [1, -1, 1],
        KeyPlaces::Alternate => [1, -1, 2],
    }
}

/// A command's name, arity and flags, where its keys are, and four lists that Redis 7 adds.
fn describe(spec: &Spec) -> Reply {
    let movable = (spec.keys == KeyPlaces::Counted).then_some("movablekeys");
    let flags = Reply::Array([spec.flag].into_iter().chain(movable).map(Reply::Simple).collect());
    let mut fields = vec![Reply::bulk(spec.name), Reply::Integer(spec.arity), flags];
    fields.extend(first_last_and_step(spec.keys).map(Reply::Integer));
    fields.extend(std::iter::repeat_n(Reply::Array(Vec::new()), 4));
    Reply::Array(fields)
}
