//! The checker's commands as Redis's words, and Redis's replies as the checker's.

use huddle_history::commands::{Command, ExpireOption, Lifetime, Reply};
use redis::Value;

/// What one reply lets a client conclude.
#[derive(Debug, PartialEq)]
pub(super) enum Heard {
    Reply(Reply),
    NotApplied,
    Unknown,
    Nonsense,
}

pub(super) fn words(command: &Command, key: &str) -> Vec<String> {
    let (name, arguments): (_, Vec<String>) = match command.clone() {
        Command::Get => ("GET", vec![]),
        Command::Exists => ("EXISTS", vec![]),
        Command::Type => ("TYPE", vec![]),
        Command::Strlen => ("STRLEN", vec![]),
        Command::Pttl => ("PTTL", vec![]),
        Command::Pexpiretime => ("PEXPIRETIME", vec![]),
        Command::Hmget(fields) => ("HMGET", fields),
        Command::Hgetall => ("HGETALL", vec![]),
        Command::Hlen => ("HLEN", vec![]),
        Command::Set { value, only_if_exists, lifetime, get } => {
            let condition = only_if_exists.map(|exists| if exists { "XX" } else { "NX" });
            let flags = [
                condition,
                get.then_some("GET"),
                (lifetime == Lifetime::Keep).then_some("KEEPTTL"),
            ];
            let flags = flags.into_iter().flatten().map(String::from);
            ("SET", [value].into_iter().chain(flags).chain(deadline(lifetime)).collect())
        }
        Command::Del => ("DEL", vec![]),
        Command::Flushdb => return vec!["FLUSHDB".into()],
        Command::Getdel => ("GETDEL", vec![]),
        Command::Getex(Lifetime::Forever) => ("GETEX", vec!["PERSIST".into()]),
        Command::Getex(lifetime) => ("GETEX", deadline(lifetime)),
        Command::Pexpireat(time, ExpireOption::None) => ("PEXPIREAT", vec![time.to_string()]),
        Command::Pexpireat(time, option) => {
            ("PEXPIREAT", vec![time.to_string(), format!("{option:?}")])
        }
        Command::Persist => ("PERSIST", vec![]),
        Command::Incrby(by) => ("INCRBY", vec![by.to_string()]),
        Command::Append(more) => ("APPEND", vec![more]),
        Command::Hset(pairs) => ("HSET", pairs.into_iter().flat_map(<[_; 2]>::from).collect()),
        Command::Hsetnx(field, value) => ("HSETNX", vec![field, value]),
        Command::Hdel(field) => ("HDEL", vec![field]),
        Command::Hincrby(field, by) => ("HINCRBY", vec![field, by.to_string()]),
    };
    [name.to_owned(), key.to_owned()].into_iter().chain(arguments).collect()
}

fn deadline(lifetime: Lifetime) -> Vec<String> {
    match lifetime {
        Lifetime::Forever | Lifetime::Keep => Vec::new(),
        Lifetime::Millis(millis) => vec!["PX".into(), millis.to_string()],
        Lifetime::Until(time) => vec!["PXAT".into(), time.to_string()],
    }
}

pub(super) fn hear(command: &Command, value: &Value) -> Heard {
    Heard::Reply(match value {
        Value::Nil => Reply::Nil,
        Value::Okay => Reply::Integer(1),
        Value::Int(number) => Reply::Integer(*number),
        Value::SimpleString(_) | Value::BulkString(_) => match redis::from_redis_value_ref(value) {
            Ok(text) => Reply::Text(text),
            Err(_) => return Heard::Nonsense,
        },
        Value::Array(_) => {
            let Ok(mut entries) = redis::from_redis_value_ref::<Vec<Option<String>>>(value) else {
                return Heard::Nonsense;
            };
            if *command == Command::Hgetall {
                entries.as_chunks_mut::<2>().0.sort();
            }
            Reply::List(entries)
        }
        Value::ServerError(error) => match error.code() {
            "WRONGTYPE" => Reply::WrongType,
            "ERR" if error.details().is_some_and(|it| it.contains("not an integer")) => {
                Reply::NotAnInteger
            }
            "UNAVAILABLE" | "FULL" => return Heard::NotApplied,
            "UNKNOWN" => return Heard::Unknown,
            _ => return Heard::Nonsense,
        },
        _ => return Heard::Nonsense,
    })
}
