//! The operations in log entries of formats 5 to 7, translated to commands.
//!
//! Invariant: an operation has the effect that it had under those formats' limits, and counts as the
//! same work. Another replica may have applied the entry then, and an entry leaves out the writes that
//! come after too much work, which their router then sent again.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::data::Condition;
use huddle_wire::item::{self as old, Expiry, Kind, Operation, Projection};

use crate::draft::{Body, Draft};
use crate::expiry::{ExpireIf, expire_if};
use crate::key::{Context, Deadline, Key, Replied};
use crate::meter::Meter;
use crate::reply::Reply;
use crate::row::Run;
use crate::tree::NO_PAGES;
use crate::{dump, table};

/// The most that any item could take.
pub const ITEM_BYTES_MAX: usize = 1 << 20;
/// What one key's operations could spend.
const WORK_BYTES_MAX: usize = 8 << 20;
/// What each result counted, and each string in it, beside their bytes.
const RESULT_BYTES: usize = 16;
const STRING_BYTES: usize = 4;

/// What some operations do to one key.
#[derive(Debug, PartialEq, Eq)]
pub struct Effect {
    /// What the key is to hold, if that changes. The inner none is a delete.
    pub new_value: Option<Option<Vec<u8>>>,
    /// The bytes that were read or made.
    pub work_bytes: usize,
}

/// Runs operations in order. One that fails doesn't stop the rest. But if a write of a transaction
/// passes a limit, nothing changes.
pub fn run(
    operations: &[Operation],
    is_transaction: bool,
    stored: Option<&[u8]>,
    time: UnixMillis,
) -> Effect {
    let item = &mut Draft::new(stored.map(Bytes::copy_from_slice));
    let meter = Meter {
        work_bytes_max: WORK_BYTES_MAX,
        string_bytes_max: ITEM_BYTES_MAX,
        collection_bytes_max: ITEM_BYTES_MAX,
        ..Meter::default()
    };
    let (read_bytes, context) = (
        item.payload_bytes(),
        &mut Context { meter, may_make_trees: false, ..Context::new(time, 0) },
    );
    let (mut result_bytes, mut is_undone) = (0, false);
    for operation in operations {
        match operate(&mut Key { name: &[], item, pages: NO_PAGES, context }, operation) {
            Ok(bytes) => result_bytes += bytes,
            Err(error) => {
                is_undone |=
                    is_transaction && error.is_limit() && !matches!(operation, Operation::Read(_));
            }
        }
    }
    let result_bytes = operations.len() * RESULT_BYTES + if is_undone { 0 } else { result_bytes };
    let new_value = (item.is_changed && !is_undone).then(|| item.encode(NO_PAGES));
    let written_bytes = new_value.iter().flatten().map(Vec::len).sum::<usize>();
    let work_bytes = read_bytes.max(written_bytes) + result_bytes.max(context.meter.spent_bytes);
    Effect { new_value, work_bytes }
}

/// Returns the bytes of its result.
fn operate(key: &mut Key<'_>, operation: &Operation) -> Result<usize, crate::Error> {
    let number = |number: i64| Bytes::from(number.to_string());
    let reply = match operation.clone() {
        Operation::Read(projection) => return project(key, projection),
        Operation::Set { value, condition, expiry, get } => set(key, value, condition, expiry, get),
        Operation::Delete => call(key, "del", &[]),
        Operation::GetDelete => call(key, "getdel", &[]),
        Operation::GetExpire(expiry) => call(key, "get", &[]).inspect(|_| set_expiry(key, expiry)),
        Operation::Expire { deadline, only_if } => {
            let old::ExpireIf { has_none, has_one, is_later, is_earlier } = only_if;
            Ok(expire_if(
                key,
                deadline.into(),
                ExpireIf { has_none, has_one, is_later, is_earlier },
            ))
        }
        Operation::Persist => call(key, "persist", &[]),
        Operation::Increment(by) => call(key, "incrby", &[number(by)]),
        Operation::IncrementFloat(by) => call(key, "incrbyfloat", &[by]),
        Operation::Append(bytes) => call(key, "append", &[bytes]),
        Operation::SetRange { offset, bytes } => {
            call(key, "setrange", &[number(offset.try_into().unwrap_or(i64::MAX)), bytes])
        }
        Operation::SetFields(pairs) => {
            call(key, "hset", &Vec::from_iter(pairs.into_iter().flat_map(<[_; 2]>::from)))
        }
        Operation::AddField { field, value } => call(key, "hsetnx", &[field, value]),
        Operation::DeleteFields(names) => call(key, "hdel", &names),
        Operation::IncrementField { field, by } => call(key, "hincrby", &[field, number(by)]),
        Operation::IncrementFieldFloat { field, by } => call(key, "hincrbyfloat", &[field, by]),
        Operation::PutIfAbsent(_) if key.item.exists() => Ok(Reply::Null),
        Operation::Put(item) | Operation::PutIfAbsent(item) => {
            // A snapshot of parsed fields spends more, and these were never stored.
            let stored = dump::encode(&item, |kind, fields| Body::Fields(kind, fields.into()));
            dump::load(key, &stored.into()).inspect(|_| {
                [Kind::Hash, Kind::Set]
                    .into_iter()
                    .for_each(|it| _ = key.item.members(it, NO_PAGES))
            })
        }
        Operation::AddMembers(members) => call(key, "sadd", &members),
        Operation::RemoveMembers(members) => call(key, "srem", &members),
        Operation::PopMembers { count, seed } => {
            key.context.seed = seed;
            call(key, "spop", &[number(count.try_into().unwrap_or(i64::MAX))])
        }
    };
    reply.map(|reply| bytes_of(&reply))
}

fn project(key: &mut Key<'_>, projection: Projection) -> Result<usize, crate::Error> {
    let Some(kind) = key.item.kind() else { return Ok(0) };
    let reply = match (projection, kind) {
        (Projection::Snapshot | Projection::PlacedSnapshot, _) => {
            let places =
                if let Body::Fields(_, fields) = &key.item.body { fields.places() } else { 0 };
            key.context.meter.spend(key.item.payload_bytes() + places)?;
            return Ok(STRING_BYTES + key.item.encode(NO_PAGES).map_or(0, |it| it.len()));
        }
        (Projection::String, _) => call(key, "get", &[]),
        (Projection::Fields(names), _) => call(key, "hmget", &names),
        (Projection::FieldNames, _) => call(key, "hkeys", &[]),
        (Projection::FieldValues, _) => call(key, "hvals", &[]),
        (Projection::AreMembers(names), _) => call(key, "smismember", &names),
        (Projection::FieldCount | Projection::FieldLength(_), _) => call(key, "hlen", &[]),
        (Projection::MemberCount, _) => call(key, "scard", &[]),
        (Projection::Item | Projection::ItemBefore0_4, Kind::String) => {
            call(key, "get", &[]).map(|string| Reply::Array(vec![string]))
        }
        (Projection::AllFields, _) | (Projection::Item | Projection::ItemBefore0_4, Kind::Hash) => {
            call(key, "hgetall", &[])
        }
        (Projection::Members, _) | (Projection::Item, Kind::Set) => call(key, "smembers", &[]),
        _ => Ok(Reply::Null),
    };
    reply.map(|reply| bytes_of(&reply))
}

/// No word of `SET` can give a deadline that isn't positive, so the expiry is set apart.
fn set(
    key: &mut Key<'_>,
    value: Bytes,
    condition: Condition,
    expiry: Expiry,
    get: bool,
) -> Replied {
    let mut words = vec![value, "keepttl".into()];
    words.extend(get.then_some("get".into()));
    match condition {
        Condition::Always => {}
        Condition::Absent => words.push("nx".into()),
        Condition::Present => words.push("xx".into()),
        Condition::Equals(expected) => words.extend(["ifeq".into(), expected]),
    }
    let was_changed = std::mem::take(&mut key.item.is_changed);
    let reply = call(key, "set", &words);
    if key.item.is_changed {
        set_expiry(key, expiry);
    }
    key.item.is_changed |= was_changed;
    reply
}

fn set_expiry(key: &mut Key<'_>, expiry: Expiry) {
    match expiry {
        Expiry::Never => key.set_expiry(None),
        Expiry::Keep => {}
        Expiry::Set(deadline) => key.set_expiry(Some(deadline.into())),
    }
}

/// An operation could have an empty list, which no function minds, so the arity isn't checked.
fn call(key: &mut Key<'_>, name: &str, words: &[Bytes]) -> Replied {
    match table::find(name.as_bytes()).map(|row| row.run) {
        Some(Run::InCells { function, .. }) => function(key, words),
        _ => unreachable!("{name} runs in a cell"),
    }
}

fn bytes_of(reply: &Reply) -> usize {
    let entry = |reply: &Reply| STRING_BYTES + bytes_of(reply);
    match reply {
        Reply::Bulk(string) => string.len(),
        Reply::Array(entries) | Reply::Set(entries) => entries.iter().map(entry).sum(),
        Reply::Map(pairs) => pairs.iter().map(|(name, value)| entry(name) + entry(value)).sum(),
        _ => 0,
    }
}

impl From<old::Deadline> for Deadline {
    fn from(deadline: old::Deadline) -> Self {
        match deadline {
            old::Deadline::At(time) => Self::At(time),
            old::Deadline::AfterMillis(millis) => Self::AfterMillis(millis),
        }
    }
}
