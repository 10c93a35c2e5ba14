//! How the values that the cluster gives for a command's keys become that command's Redis reply.
//!
//! Every key has been reached by the time a format is used, so [`Value::Absent`] really means
//! absent.

use std::hash::{BuildHasher, RandomState};

use bytes::{Buf, Bytes};
use huddle_client::{Glob, Kind, Value};
use huddle_wire::limits::RESULTS_BYTES_MAX;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::resp::{Outbox, Protocol, Reply};

/// The error for an `HRANDFIELD` or `SRANDMEMBER` that would repeat too much. Redis has no such limit.
pub const TOO_MANY_REPEATS: &str = "ERR value is out of range: the reply would be too large";
/// What an entry of a reply takes beside its bytes. Derived: its length and line endings, rounded up.
const ENTRY_OVERHEAD_BYTES: usize = 16;
/// A reply may always be this much larger than the item that it repeats. Guessed.
const SMALL_REPLY_BYTES: usize = 1 << 10;

/// The form of a reply. The first six are for commands of many keys.
#[derive(Debug, PartialEq)]
pub enum ReplyFormat {
    /// `MGET`: an array, with null for anything but a string.
    Strings,
    /// `HUDDLE.FETCH`: the same, after the fan-out.
    Fetch,
    /// `HUDDLE.LOCATE`: an array of numbers.
    Cells,
    /// `DEL`: the sum of the numbers.
    Sum,
    /// `EXISTS`: how many aren't absent.
    CountPresent,
    /// `OK`, whatever the values.
    Ok,
    /// `SET`: `OK` for 1, and null for 0.
    OkIfDone,
    /// The string, number or null as it is.
    Plain,
    /// A number, or this one if the key is absent.
    IntegerOr(i64),
    /// `TTL`: milliseconds rounded to seconds, -1 as it is, and -2 if the key is absent.
    Seconds,
    /// `TYPE`.
    TypeName,
    /// `MEMORY USAGE`: about what the item counts toward a server's capacity.
    StoredBytes { key_bytes: usize },
    /// `GETRANGE`, with Redis's offsets: inclusive, and from the end if negative.
    Range { start: i64, end: i64 },
    /// `HGET` and `SPOP`: the only entry of a list.
    Field,
    /// A list, or this many nulls if the key is absent.
    ListOr { nulls: usize },
    /// `HGETALL`.
    Map,
    /// `HSCAN`: all the fields that match, in one page.
    FieldPage { pattern: Option<Bytes>, with_values: bool },
    /// `SMEMBERS`.
    Set,
    /// `SISMEMBER`: 1 or 0. With a count, `SMISMEMBER`: a list of so many.
    Memberships { count: Option<usize> },
    /// `SSCAN`: all the members that match, in one page.
    MemberPage { pattern: Option<Bytes> },
    /// `HRANDFIELD` and `SRANDMEMBER`. A negative count allows repeats.
    RandomFields { count: Option<i64>, with_values: bool },
    /// The arguments are invalid, which Redis notices only once it has found the key.
    RefusedIfPresent(Box<(String, Reply)>),
}

impl ReplyFormat {
    /// Huddle's own reads report on their own keys, so they never share a query.
    pub fn is_own_query(&self) -> bool {
        matches!(self, Self::Fetch | Self::Cells)
    }

    /// Writes the reply for `values`, one for each key, and takes them all. `fanout` is that of their query.
    pub fn write(
        &self,
        mut values: impl ExactSizeIterator<Item = Value>,
        fanout: usize,
        outbox: &mut Outbox,
    ) {
        match self {
            Self::Strings | Self::Fetch | Self::Cells => {
                if *self == Self::Fetch {
                    outbox.array(2);
                    outbox.integer(fanout);
                }
                outbox.array(values.len());
                values.for_each(|value| write_plain(value, outbox));
            }
            Self::Sum => outbox.integer(values.filter(|value| *value == Value::Integer(1)).count()),
            Self::Ok if values.len() > 1 => {
                values.for_each(drop);
                outbox.simple("OK");
            }
            Self::CountPresent if values.len() > 1 => {
                outbox.integer(values.filter(|value| *value != Value::Absent).count());
            }
            _ => self.write_one(values.next().expect("a command has a key"), outbox),
        }
    }

    fn write_one(&self, value: Value, outbox: &mut Outbox) {
        match (self, value) {
            (_, Value::Error(error)) => outbox.error(&error.to_string()),
            (Self::CountPresent, value) => outbox.integer(u8::from(value != Value::Absent)),
            (Self::Ok, _) | (Self::OkIfDone, Value::Integer(1)) => outbox.simple("OK"),
            (Self::OkIfDone, _) => outbox.null(),
            (Self::IntegerOr(number), Value::Absent) => outbox.integer(*number),
            (Self::Seconds, Value::Absent) => outbox.integer(-2),
            (Self::Seconds, Value::Integer(millis @ 0..)) => {
                outbox.integer((millis as u64 + 500) / 1000);
            }
            (Self::TypeName, Value::Kind(Kind::String)) => outbox.simple("string"),
            (Self::TypeName, Value::Kind(Kind::Hash)) => outbox.simple("hash"),
            (Self::TypeName, Value::Kind(Kind::Set)) => outbox.simple("set"),
            (Self::TypeName, _) => outbox.simple("none"),
            (Self::StoredBytes { key_bytes }, item @ Value::Item(_)) => {
                outbox.integer(key_bytes + item.size_bytes());
            }
            (&Self::Range { start, end }, Value::Bytes(string)) => {
                outbox.bulk(range(&string, start, end));
            }
            (Self::Range { .. }, _) => outbox.bulk(""),
            (Self::Field, value) => outbox.value(entries(value).pop().flatten()),
            (&Self::ListOr { nulls }, Value::Absent) => write_list(vec![None; nulls], outbox),
            (Self::ListOr { .. }, value) => write_list(entries(value), outbox),
            (Self::Map, value) => {
                let entries = entries(value);
                outbox.map(entries.len() / 2);
                entries.into_iter().for_each(|entry| outbox.value(entry));
            }
            (Self::FieldPage { pattern, with_values }, value) => {
                let (pairs, shown) = (entries(value), 1 + usize::from(*with_values));
                write_page(pairs.chunks_exact(2).map(|it| &it[..shown]), pattern.as_ref(), outbox);
            }
            (Self::MemberPage { pattern }, value) => {
                write_page(entries(value).chunks(1), pattern.as_ref(), outbox);
            }
            (Self::Set, value) => {
                let members = entries(value);
                outbox.set(members.len());
                members.into_iter().for_each(|member| outbox.value(member));
            }
            (&Self::Memberships { count }, value) => {
                let mut found = entries(value);
                found.resize(count.unwrap_or(1), None);
                count.into_iter().for_each(|count| outbox.array(count));
                found.iter().for_each(|member| outbox.integer(u8::from(member.is_some())));
            }
            (&Self::RandomFields { count, with_values }, value) => {
                write_random_fields(&entries(value), count, with_values, outbox);
            }
            (Self::RefusedIfPresent(replies), Value::Absent) => replies.1.write(outbox),
            (Self::RefusedIfPresent(replies), _) => outbox.error(&replies.0),
            (_, value) => write_plain(value, outbox),
        }
    }
}

#[inline]
fn write_plain(value: Value, outbox: &mut Outbox) {
    match value {
        Value::Bytes(string) => outbox.value(Some(string)),
        Value::Integer(number) => outbox.integer(number),
        _ => outbox.null(),
    }
}

/// An absent hash or set has no entries.
fn entries(value: Value) -> Vec<Option<Bytes>> {
    if let Value::List(entries) = value { entries } else { Vec::new() }
}

fn write_list(entries: Vec<Option<Bytes>>, outbox: &mut Outbox) {
    outbox.array(entries.len());
    entries.into_iter().for_each(|entry| outbox.value(entry));
}

fn range(string: &[u8], start: i64, end: i64) -> &[u8] {
    let length = string.len() as i64;
    let place = |offset: i64| if offset < 0 { (length + offset).max(0) } else { offset };
    let (first, last) = (place(start), place(end).min(length - 1));
    let is_empty = first > last || end < start && start < 0;
    if is_empty { &[] } else { &string[first as usize..=last as usize] }
}

/// Each of `elements` starts with the name that `pattern` must match.
fn write_page<'a>(
    elements: impl Iterator<Item = &'a [Option<Bytes>]>,
    pattern: Option<&Bytes>,
    outbox: &mut Outbox,
) {
    let glob = pattern.map(|pattern| Glob::new(pattern));
    let matches = |element: &&[Option<Bytes>]| {
        glob.as_ref().zip(element[0].as_ref()).is_none_or(|(glob, name)| glob.matches(name))
    };
    outbox.array(2);
    outbox.bulk("0");
    write_list(elements.filter(matches).flatten().cloned().collect(), outbox);
}

/// `entries` are fields, each followed by its value if `with_values`.
fn write_random_fields(
    entries: &[Option<Bytes>],
    count: Option<i64>,
    with_values: bool,
    outbox: &mut Outbox,
) {
    let mut random = SmallRng::seed_from_u64(RandomState::new().hash_one(0));
    let mut fields: Vec<_> = entries.chunks_exact(1 + usize::from(with_values)).collect();
    match count {
        None => outbox.value(fields.choose(&mut random).and_then(|field| field[0].clone())),
        Some(count) if count < 0 && !fields.is_empty() => {
            if count.unsigned_abs() > repeats_max(&fields, outbox.remaining()) as u64 {
                return outbox.error(TOO_MANY_REPEATS);
            }
            let draw = |_| fields[random.random_range(..fields.len())];
            write_fields((0..count.unsigned_abs() as usize).map(draw), with_values, outbox);
        }
        Some(count) => {
            fields.shuffle(&mut random);
            fields.truncate(count.try_into().unwrap_or(0));
            write_fields(fields.into_iter(), with_values, outbox);
        }
    }
}

/// How many fields a reply may draw. A few bytes of command can ask for a large reply, and a whole
/// chunk is answered before it is charged. So behind many unsent replies, only a small one is made.
fn repeats_max(fields: &[&[Option<Bytes>]], unsent_bytes: usize) -> usize {
    let bytes = |field: &&[Option<Bytes>]| -> usize {
        field.iter().flatten().map(|entry| entry.len() + ENTRY_OVERHEAD_BYTES).sum()
    };
    let small_bytes = SMALL_REPLY_BYTES + fields.iter().map(bytes).sum::<usize>();
    let room_bytes = (2 * RESULTS_BYTES_MAX).saturating_sub(unsent_bytes).max(small_bytes);
    room_bytes.min(RESULTS_BYTES_MAX) / fields.iter().map(bytes).fold(1, usize::max)
}

fn write_fields<'a>(
    fields: impl ExactSizeIterator<Item = &'a [Option<Bytes>]>,
    with_values: bool,
    outbox: &mut Outbox,
) {
    let is_nested = with_values && outbox.protocol == Protocol::Resp3;
    outbox.array(if with_values && !is_nested { 2 * fields.len() } else { fields.len() });
    for field in fields {
        if is_nested {
            outbox.array(2);
        }
        field.iter().for_each(|entry| outbox.value(entry.clone()));
    }
}
