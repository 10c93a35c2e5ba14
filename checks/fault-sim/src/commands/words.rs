//! The checker's commands as a Redis client writes them, and the replies that it reads.

use bytes::{Buf, Bytes};
use huddle_commands::{Error, Reply as Given};
use huddle_history::commands::{Command, ExpireOption, Lifetime, OnCollection, Reply};
use huddle_router::Found;
use huddle_wire::keyspace::{Database, unqualified};
use huddle_wire::step::Step;

/// The name, `key`, and the rest.
pub(super) fn words(key: &Bytes, command: &Command) -> Vec<Bytes> {
    let lifetime = |lifetime: &Lifetime, forever: &str, keep: &str| match lifetime {
        Lifetime::Forever => forever.to_owned(),
        Lifetime::Keep => keep.to_owned(),
        Lifetime::Millis(millis) => format!("PX {millis}"),
        Lifetime::Until(time) => format!("PXAT {time}"),
    };
    let (name, values, options): (_, Vec<&String>, String) = match command {
        Command::Get => ("GET", vec![], "".into()),
        Command::Exists => ("EXISTS", vec![], "".into()),
        Command::Type => ("TYPE", vec![], "".into()),
        Command::Strlen => ("STRLEN", vec![], "".into()),
        Command::Pttl => ("PTTL", vec![], "".into()),
        Command::Pexpiretime => ("PEXPIRETIME", vec![], "".into()),
        Command::Hmget(names) => ("HMGET", names.iter().collect(), "".into()),
        Command::Hgetall => ("HGETALL", vec![], "".into()),
        Command::Hlen => ("HLEN", vec![], "".into()),
        Command::Set { value, only_if_exists, lifetime: life, get } => {
            let condition = only_if_exists.map_or("", |exists| if exists { "XX" } else { "NX" });
            let (life, get) = (lifetime(life, "", "KEEPTTL"), if *get { "GET" } else { "" });
            ("SET", vec![value], format!("{condition} {life} {get}"))
        }
        Command::Del => ("DEL", vec![], "".into()),
        Command::Getdel => ("GETDEL", vec![], "".into()),
        Command::Getex(life) => ("GETEX", vec![], lifetime(life, "PERSIST", "")),
        Command::Pexpireat(time, ExpireOption::None) => ("PEXPIREAT", vec![], time.to_string()),
        Command::Pexpireat(time, option) => ("PEXPIREAT", vec![], format!("{time} {option:?}")),
        Command::Persist => ("PERSIST", vec![], "".into()),
        Command::Incrby(by) => ("INCRBY", vec![], by.to_string()),
        Command::Append(more) => ("APPEND", vec![more], "".into()),
        Command::Hset(pairs) => {
            ("HSET", pairs.iter().flat_map(|it| [&it.0, &it.1]).collect(), "".into())
        }
        Command::Hsetnx(field, value) => ("HSETNX", vec![field, value], "".into()),
        Command::Hdel(field) => ("HDEL", vec![field], "".into()),
        Command::Hincrby(field, by) => ("HINCRBY", vec![field], by.to_string()),
        Command::Collection(command) => {
            let (name, words) = command.words();
            (name, vec![], words)
        }
    };
    let rest = values.into_iter().map(String::as_str).chain(options.split_whitespace());
    [name.into(), key.clone()]
        .into_iter()
        .chain(rest.map(|it| Bytes::from(it.to_owned())))
        .collect()
}

/// What a cell runs for it. `key` is qualified.
pub(super) fn step(key: &Bytes, command: &Command) -> Step {
    let mut words = words(&unqualified(key), command);
    let row = huddle_commands::find(&words.remove(0)).expect("it is a command");
    let call =
        huddle_commands::Command::new(row, Database::of(key), words).expect("it is well formed");
    call.into_steps().0.remove(0)
}

/// Takes one reply of RESP2.
pub(super) fn read_reply(input: &mut Bytes) -> Given {
    let line = input.split_to(input.iter().position(|&byte| byte == b'\r').expect("a line ends"));
    input.advance(2);
    let text = String::from_utf8_lossy(&line[1..]).into_owned();
    match (line[0], text.parse::<i64>()) {
        (b'+', _) => Given::Status(text.into()),
        (b'-', _) => Given::Error(Error::Other(text)),
        (b':', Ok(number)) => Given::Integer(number),
        (b'$' | b'*', Ok(-1)) => Given::Null,
        (b'$', Ok(length)) => {
            Given::Bulk(input.split_to(length as usize + 2).slice(..length as usize))
        }
        (b'*', Ok(length)) => Given::Array((0..length).map(|_| read_reply(input)).collect()),
        _ => panic!("a reply starts with {line:?}"),
    }
}

/// None if it couldn't be reached.
pub(super) fn found(found: &Found) -> Option<Given> {
    match found.clone() {
        Found::Value(string) => Some(Given::Bulk(string)),
        Found::NotAString => Some(Given::Error(Error::WrongType)),
        Found::Replied { reply, .. } => Some(Given::decode(reply)),
        Found::Absent(_) => Some(Given::Null),
        Found::Unreachable => None,
        other => panic!("a read found {other:?}"),
    }
}

pub(super) fn reply(command: &Command, given: Given) -> Reply {
    let text = |given: Given| match given {
        Given::Bulk(bytes) | Given::Status(bytes) => {
            Some(OnCollection::shortened(String::from_utf8_lossy(&bytes).into_owned()))
        }
        _ => None,
    };
    match given {
        Given::Null => Reply::Nil,
        Given::Integer(number) => Reply::Integer(number),
        given if given == Given::OK => Reply::Integer(1),
        Given::Bulk(_) | Given::Status(_) => Reply::Text(text(given).expect("it is a string")),
        Given::Map(pairs) => {
            reply(command, Given::Array(pairs.into_iter().flat_map(<[_; 2]>::from).collect()))
        }
        Given::Array(entries) => {
            let mut entries = Vec::from_iter(entries.into_iter().map(text));
            if *command == Command::Hgetall {
                entries.as_chunks_mut::<2>().0.sort();
            }
            Reply::List(entries)
        }
        Given::Error(error) if error.to_string().starts_with("WRONGTYPE") => Reply::WrongType,
        Given::Error(error) if error.to_string().contains("not an integer") => Reply::NotAnInteger,
        _ => panic!("{command:?} gave {given:?}"),
    }
}
