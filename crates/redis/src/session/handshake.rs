//! Answers to what stock clients and tools ask of a Redis server when they connect.
//!
//! The gateway calls itself a Redis 7 primary without replicas, and standalone unless it is in
//! cluster mode. Nothing here touches the cluster.

use bytes::Bytes;
use huddle_commands::words::{is, unknown_subcommand};
use huddle_commands::{Error, KeyPlaces, Reply};

use huddle_script::REDIS_VERSION;

use super::Host;
use crate::cluster_mode;
use crate::resp::{Protocol, map};
use crate::table::{Keys, Spec, specs};

pub fn hello(protocol: Protocol, host: &Host) -> Reply {
    map([
        ("server", Reply::bulk("redis")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", Reply::Integer(protocol as i64)),
        ("id", Reply::Integer(host.connection_id as i64)),
        ("mode", Reply::bulk(cluster_mode::redis_mode(host.cluster_node.is_some()))),
        ("role", Reply::bulk("master")),
        ("modules", Reply::Array(Vec::new())),
    ])
}

pub fn ping(arguments: &[Bytes]) -> Result<Reply, Error> {
    match arguments {
        [] => Ok(Reply::status("PONG")),
        [message] => Ok(Reply::Bulk(message.clone())),
        _ => Err(Error::wrong_arity("ping")),
    }
}

pub fn role() -> Reply {
    Reply::Array(vec![Reply::bulk("master"), Reply::Integer(0), Reply::Array(Vec::new())])
}

/// Test suites begin by removing all functions. There never are any.
pub fn flush_functions(arguments: &[Bytes]) -> Result<Reply, Error> {
    if is(&arguments[0], "flush") {
        Ok(Reply::OK)
    } else {
        Err("ERR Huddle has no functions; use EVAL".into())
    }
}

pub fn command(arguments: &[Bytes]) -> Result<Reply, Error> {
    match arguments {
        [] => Ok(Reply::Array(specs().iter().map(describe).collect())),
        [verb] if is(verb, "info") => command(&[]),
        [verb] if is(verb, "count") => Ok(Reply::Integer(specs().len() as i64)),
        [verb] if is(verb, "list") => {
            Ok(Reply::Array(specs().iter().map(|spec| Reply::bulk(spec.name)).collect()))
        }
        [verb, ..] if is(verb, "docs") => Ok(Reply::Map(Vec::new())),
        [verb, names @ ..] if is(verb, "info") && names.len() <= specs().len() => {
            let found = names.iter().map(|name| Spec::find(name).map_or(Reply::Null, describe));
            Ok(Reply::Array(found.collect()))
        }
        [verb, name, rest @ ..] if is(verb, "getkeys") => keys_of(name, rest),
        [verb, ..] => Err(unknown_subcommand("COMMAND", verb)),
    }
}

/// `COMMAND GETKEYS`
fn keys_of(name: &[u8], arguments: &[Bytes]) -> Result<Reply, Error> {
    let spec = Spec::find(name).ok_or("ERR Invalid command specified")?;
    if !spec.takes(arguments.len() + 1) {
        return Err("ERR Invalid number of arguments specified for command".into());
    }
    if spec.keys == Keys::None {
        return Err("ERR The command has no key arguments".into());
    }
    let keys = spec.keys_in(arguments).ok_or("ERR Invalid arguments specified for command")?;
    Ok(Reply::Array(keys.cloned().map(Reply::Bulk).collect()))
}

fn first_last_and_step(keys: Keys) -> [i64; 3] {
    match keys {
        Keys::None | Keys::Counted | Keys::At(KeyPlaces::Counted) => [0, 0, 0],
        Keys::At(KeyPlaces::First | KeyPlaces::FirstAndCounted) => [1, 1, 1],
        Keys::At(KeyPlaces::Rest) => [2, -1, 1],
        Keys::At(KeyPlaces::Second) => [2, 2, 1],
        Keys::At(KeyPlaces::FirstTwo) => [1, 2, 1],
        Keys::At(KeyPlaces::All) => [1, -1, 1],
        Keys::At(KeyPlaces::Alternate) => [1, -1, 2],
    }
}

/// A command's name, arity and flags, where its keys are, and four lists that Redis 7 adds.
fn describe(spec: &Spec) -> Reply {
    let movable = matches!(
        spec.keys,
        Keys::Counted | Keys::At(KeyPlaces::Counted | KeyPlaces::FirstAndCounted)
    )
    .then_some("movablekeys");
    let flags = Reply::Array([spec.flag].into_iter().chain(movable).map(Reply::status).collect());
    let mut fields = vec![Reply::bulk(spec.name), Reply::Integer(spec.arity), flags];
    fields.extend(first_last_and_step(spec.keys).map(Reply::Integer));
    fields.extend(std::iter::repeat_n(Reply::Array(Vec::new()), 4));
    Reply::Array(fields)
}
