//! The checker's commands and replies, in the router's terms. A gateway does the same for real clients.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::operations::{projected, query_step};
use huddle_history::commands::{Command, ExpireOption, Lifetime, Reply};
use huddle_router::Found;
use huddle_wire::ask::Ask;
use huddle_wire::data::Condition;
use huddle_wire::item::{
    Deadline, ExpireIf, Expiry, ItemError, Kind, Operation, Projection, Value,
};
use huddle_wire::step::Action;

pub(super) fn operation(command: &Command) -> Operation {
    match command.clone() {
        Command::Get => Operation::Read(Projection::String),
        Command::Exists | Command::Type => Operation::Read(Projection::Kind),
        Command::Strlen => Operation::Read(Projection::Length),
        Command::Pttl => Operation::Read(Projection::TimeToLive),
        Command::Pexpiretime => Operation::Read(Projection::ExpiryTime),
        Command::Hmget(names) => {
            Operation::Read(Projection::Fields(names.into_iter().map(Bytes::from).collect()))
        }
        Command::Hgetall => Operation::Read(Projection::AllFields),
        Command::Hlen => Operation::Read(Projection::FieldCount),
        Command::Set { value, only_if_exists, lifetime, get } => {
            let condition = match only_if_exists {
                None => Condition::Always,
                Some(true) => Condition::Present,
                Some(false) => Condition::Absent,
            };
            Operation::Set { value: value.into(), condition, expiry: expiry(lifetime), get }
        }
        Command::Del => Operation::Delete,
        Command::Getdel => Operation::GetDelete,
        Command::Getex(lifetime) => Operation::GetExpire(expiry(lifetime)),
        Command::Pexpireat(time, option) => Operation::Expire {
            deadline: Deadline::At(UnixMillis(time)),
            only_if: ExpireIf {
                has_none: option == ExpireOption::Nx,
                has_one: option == ExpireOption::Xx,
                is_later: option == ExpireOption::Gt,
                is_earlier: option == ExpireOption::Lt,
            },
        },
        Command::Persist => Operation::Persist,
        Command::Incrby(by) => Operation::Increment(by),
        Command::Append(more) => Operation::Append(more.into()),
        Command::Hset(pairs) => Operation::SetFields(
            pairs.into_iter().map(|(field, value)| (field.into(), value.into())).collect(),
        ),
        Command::Hsetnx(field, value) => {
            Operation::AddField { field: field.into(), value: value.into() }
        }
        Command::Hdel(field) => Operation::DeleteFields(vec![field.into()]),
        Command::Hincrby(field, by) => Operation::IncrementField { field: field.into(), by },
    }
}

/// What a query asks for a command that only reads.
pub(super) fn ask(key: &Bytes, command: &Command) -> Ask {
    let Action::Call(call) = query_step(key, &projection(command)).action else { unreachable!() };
    huddle_commands::ask(call, || 0)
}

/// None if its key wasn't reached.
pub(super) fn value(command: &Command, found: &Found) -> Option<Value> {
    Some(match found {
        Found::Value(value) => Value::Bytes(value.clone()),
        Found::Replied { reply, exists } => {
            projected(projection(command), *exists, huddle_commands::Reply::decode(reply.clone()))
        }
        Found::NotAString => Value::Error(ItemError::WrongType),
        Found::Absent(_) => Value::Absent,
        Found::Unreachable => return None,
        _ => panic!("{command:?} found {found:?}"),
    })
}

fn projection(command: &Command) -> Projection {
    match operation(command) {
        Operation::Read(projection) => projection,
        _ => unreachable!("{command:?} writes"),
    }
}

fn expiry(lifetime: Lifetime) -> Expiry {
    match lifetime {
        Lifetime::Forever => Expiry::Never,
        Lifetime::Keep => Expiry::Keep,
        Lifetime::Millis(millis) => Expiry::Set(Deadline::AfterMillis(millis)),
        Lifetime::Until(time) => Expiry::Set(Deadline::At(UnixMillis(time))),
    }
}

pub(super) fn reply(command: &Command, value: &Value) -> Reply {
    let text = |bytes: &Bytes| String::from_utf8_lossy(bytes).into_owned();
    match (command, value) {
        (Command::Exists | Command::Strlen | Command::Hlen, Value::Absent) => Reply::Integer(0),
        (Command::Pttl | Command::Pexpiretime, Value::Absent) => Reply::Integer(-2),
        (Command::Hmget(names), Value::Absent) => Reply::List(vec![None; names.len()]),
        (Command::Hgetall, Value::Absent) => Reply::List(Vec::new()),
        (Command::Type, Value::Absent) => Reply::Text("none".into()),
        (Command::Type, Value::Kind(Kind::String)) => Reply::Text("string".into()),
        (Command::Type, Value::Kind(Kind::Hash)) => Reply::Text("hash".into()),
        (Command::Exists, Value::Kind(_)) => Reply::Integer(1),
        (Command::Set { .. }, Value::Integer(0)) | (_, Value::Absent) => Reply::Nil,
        (_, Value::Integer(number)) => Reply::Integer(*number),
        (_, Value::Bytes(bytes)) => Reply::Text(text(bytes)),
        (_, Value::List(entries)) => {
            let mut entries: Vec<_> = entries.iter().map(|it| it.as_ref().map(text)).collect();
            if *command == Command::Hgetall {
                entries.as_chunks_mut::<2>().0.sort();
            }
            Reply::List(entries)
        }
        (_, Value::Error(ItemError::WrongType)) => Reply::WrongType,
        (_, Value::Error(ItemError::NotAnInteger | ItemError::FieldNotAnInteger)) => {
            Reply::NotAnInteger
        }
        _ => panic!("{command:?} yielded {value:?}"),
    }
}
