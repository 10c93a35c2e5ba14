//! The library's typed operations and projections as commands, and the commands' replies as values.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::data::Condition;
use huddle_wire::dump::IfExists;
use huddle_wire::item::{Deadline, ExpireIf, Expiry, ItemError, Operation, Projection, Value};
use huddle_wire::step::{Action, Call, Step};

use crate::dump::{item_of, load_step, record_call};
use crate::error::Error;
use crate::keyspace::type_named;
use crate::reply::Reply;
use crate::table;

pub(crate) const EXPIRED: Expiry = Expiry::Set(Deadline::At(UnixMillis(1)));
/// A longer time to live means this long, which no sum of times overflows.
const LIFETIME_MILLIS_MAX: i64 = i64::MAX / 2;

pub(crate) fn step(key: &Bytes, name: &str, words: Vec<Bytes>) -> Step {
    let command = table::find(name.as_bytes()).and_then(|row| row.number());
    let call = Call { command: command.expect("it runs in a cell"), words };
    Step { key: key.clone(), action: Action::Call(call) }
}

/// How many steps [`steps_of`] makes.
pub fn step_count(operation: &Operation) -> usize {
    1 + usize::from(matches!(operation, Operation::Read(_)))
}

/// The steps that carry an operation out on a qualified key. Those of a projection only read.
pub fn steps_of(key: &Bytes, operation: &Operation) -> Vec<Step> {
    let (name, words) = match operation.clone() {
        Operation::Read(projection) => return projection_steps(key, projection).into(),
        Operation::Put(item) => return vec![load_step(key.clone(), &item, IfExists::Replace)],
        Operation::PutIfAbsent(item) => return vec![load_step(key.clone(), &item, IfExists::Keep)],
        Operation::Set { value, condition, expiry, get } => {
            let mut words = vec![value];
            match condition {
                Condition::Always => {}
                Condition::Absent => words.push("nx".into()),
                Condition::Present => words.push("xx".into()),
                Condition::Equals(expected) => words.extend(["ifeq".into(), expected]),
            }
            words.extend(get.then_some("get".into()));
            words.extend(expiry_words(expiry, Expiry::Never, "keepttl"));
            ("set", words)
        }
        Operation::Delete => ("del", Vec::new()),
        Operation::GetDelete => ("getdel", Vec::new()),
        Operation::GetExpire(expiry) => ("getex", expiry_words(expiry, Expiry::Keep, "persist")),
        Operation::Expire { deadline, only_if } => {
            let ExpireIf { has_none, has_one, is_later, is_earlier } = only_if;
            let options = [(has_none, "nx"), (has_one, "xx"), (is_later, "gt"), (is_earlier, "lt")];
            let (name, millis) = match deadline {
                Deadline::At(time) => ("pexpireat", time.0),
                Deadline::AfterMillis(millis) => ("pexpire", millis.min(LIFETIME_MILLIS_MAX)),
            };
            let options = options.into_iter().filter(|it| it.0).map(|it| it.1.into());
            (name, [number(millis)].into_iter().chain(options).collect())
        }
        Operation::Persist => ("persist", Vec::new()),
        Operation::Increment(by) => ("incrby", vec![number(by)]),
        Operation::IncrementFloat(by) => ("incrbyfloat", vec![by]),
        Operation::Append(bytes) => ("append", vec![bytes]),
        Operation::SetRange { offset, bytes } => ("setrange", vec![count(offset), bytes]),
        Operation::SetFields(pairs) => {
            ("hset", pairs.into_iter().flat_map(<[_; 2]>::from).collect())
        }
        Operation::AddField { field, value } => ("hsetnx", vec![field, value]),
        Operation::DeleteFields(names) => ("hdel", names),
        Operation::IncrementField { field, by } => ("hincrby", vec![field, number(by)]),
        Operation::IncrementFieldFloat { field, by } => ("hincrbyfloat", vec![field, by]),
        Operation::AddMembers(members) => ("sadd", members),
        Operation::RemoveMembers(members) => ("srem", members),
        Operation::PopMembers { count: wanted, .. } => ("spop", vec![count(wanted)]),
    };
    vec![step(key, name, words)]
}

/// The one step that a query asks for a projection. Its answer says whether the key exists.
pub fn query_step(key: &Bytes, projection: &Projection) -> Step {
    if let Projection::FieldLength(field) = projection {
        return step(key, "hget", vec![field.clone()]);
    }
    let [_exists, step] = projection_steps(key, projection.clone());
    step
}

/// What a projection has yielded, given the answer to its [`query_step`].
pub fn projected(projection: Projection, exists: bool, reply: Reply) -> Value {
    match (projection, reply) {
        (Projection::FieldLength(_), Reply::Bulk(value)) => Value::Integer(value.len() as i64),
        (projection, reply) => {
            value_of(&Operation::Read(projection), &mut [Reply::flag(exists), reply].into_iter())
        }
    }
}

/// The first says whether there is anything to project.
fn projection_steps(key: &Bytes, projection: Projection) -> [Step; 2] {
    let exists = step(key, "exists", Vec::new());
    let (name, words) = match projection {
        Projection::FieldLength(field) => {
            return ["hexists", "hstrlen"].map(|name| step(key, name, vec![field.clone()]));
        }
        Projection::Item
        | Projection::ItemBefore0_4
        | Projection::Snapshot
        | Projection::PlacedSnapshot => {
            return [exists, Step { key: key.clone(), action: Action::Call(record_call()) }];
        }
        Projection::String => ("get", Vec::new()),
        Projection::Length => ("strlen", Vec::new()),
        Projection::Kind | Projection::KindBefore0_4 => ("type", Vec::new()),
        Projection::TimeToLive => ("pttl", Vec::new()),
        Projection::ExpiryTime => ("pexpiretime", Vec::new()),
        Projection::Fields(names) => ("hmget", names),
        Projection::FieldCount => ("hlen", Vec::new()),
        Projection::FieldNames => ("hkeys", Vec::new()),
        Projection::FieldValues => ("hvals", Vec::new()),
        Projection::AllFields => ("hgetall", Vec::new()),
        Projection::Members => ("smembers", Vec::new()),
        Projection::MemberCount => ("scard", Vec::new()),
        Projection::AreMembers(names) => ("smismember", names),
    };
    [exists, step(key, name, words)]
}

/// `usual` takes no word, and the other expiry that isn't a time takes `other`.
fn expiry_words(expiry: Expiry, usual: Expiry, other: &'static str) -> Vec<Bytes> {
    match expiry {
        Expiry::Set(Deadline::AfterMillis(millis @ 1..)) => {
            vec!["px".into(), number(millis.min(LIFETIME_MILLIS_MAX))]
        }
        Expiry::Set(Deadline::At(UnixMillis(time @ 1..))) => vec!["pxat".into(), number(time)],
        Expiry::Set(_) => expiry_words(EXPIRED, usual, other),
        _ => Vec::from_iter((expiry != usual).then_some(other.into())),
    }
}

fn number(number: i64) -> Bytes {
    number.to_string().into()
}

fn count(count: u64) -> Bytes {
    number(count.try_into().unwrap_or(i64::MAX))
}

/// What an operation has yielded. It takes the replies of its steps.
pub fn value_of(operation: &Operation, replies: &mut impl Iterator<Item = Reply>) -> Value {
    let is_absent = step_count(operation) > 1 && replies.next() == Some(Reply::flag(false));
    match (operation, replies.next().unwrap_or(Reply::Null)) {
        _ if is_absent => Value::Absent,
        // No command takes an empty list.
        (Operation::SetFields(pairs), _) if pairs.is_empty() => Value::Integer(0),
        (
            Operation::DeleteFields(names)
            | Operation::AddMembers(names)
            | Operation::RemoveMembers(names),
            _,
        ) if names.is_empty() => Value::Integer(0),
        (Operation::Read(Projection::Fields(names) | Projection::AreMembers(names)), _)
            if names.is_empty() =>
        {
            Value::List(Vec::new())
        }
        (Operation::Set { get: false, .. }, Reply::Status(_)) => Value::Integer(1),
        (Operation::Set { get: false, .. }, Reply::Null | Reply::Error(Error::WrongType)) => {
            Value::Integer(0)
        }
        (Operation::Read(Projection::String), Reply::Bulk(string)) => Value::Bytes(string),
        (Operation::Read(_), Reply::Bulk(stored)) => Value::Item(item_of(&stored).into()),
        (_, Reply::Bulk(string) | Reply::Double(string)) => Value::Bytes(string),
        (_, Reply::Status(name)) => type_named(&name).map_or(Value::Absent, Value::Kind),
        (_, Reply::Integer(number)) => Value::Integer(number),
        (_, Reply::Array(entries) | Reply::Set(entries)) => {
            Value::List(entries.into_iter().map(entry).collect())
        }
        (_, Reply::Map(pairs) | Reply::Pairs(pairs)) => {
            Value::List(pairs.into_iter().flat_map(<[_; 2]>::from).map(entry).collect())
        }
        (_, Reply::Error(error)) => Value::Error(item_error(&error)),
        _ => Value::Absent,
    }
}

fn entry(reply: Reply) -> Option<Bytes> {
    match reply {
        Reply::Bulk(string) => Some(string),
        Reply::Integer(1) => Some(Bytes::new()),
        _ => None,
    }
}

fn item_error(error: &Error) -> ItemError {
    match error {
        Error::WrongType => ItemError::WrongType,
        Error::FieldNotAnInteger => ItemError::FieldNotAnInteger,
        Error::Overflow => ItemError::Overflow,
        Error::NotAFloat => ItemError::NotAFloat,
        Error::FieldNotAFloat => ItemError::FieldNotAFloat,
        Error::IncrementNotFinite => ItemError::IncrementNotFinite,
        Error::SumNotFinite => ItemError::SumNotFinite,
        Error::Limit(_) => ItemError::ResultsTooLarge,
        // The rest are about numbers that are out of range.
        _ => ItemError::NotAnInteger,
    }
}
