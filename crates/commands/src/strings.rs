//! The commands on strings, counters included. A string is stored as it is.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::item::Kind;

use crate::draft::Body;
use crate::error::Error;
use crate::expiry::Unit;
use crate::key::{Deadline, Key, Replied};
use crate::keys::Keys;
use crate::numbers::{add_integer, read_floats};
use crate::reply::Reply;
use crate::row::KeyPlaces::{All, Alternate};
use crate::row::{Fold, Row, beside, read, write};
use crate::words::{integer, is, number};

#[rustfmt::skip]
pub(crate) const ROWS: &[Row] = &[
    Row { is_plain_read: true, ..read(1, "get", 2, |key, _| get(key)) },
    Row { is_plain_read: true, ..read(2, "mget", -2, get_or_null).on_each(All, Fold::Array) },
    Row { needs_value: set_needs_value, is_blind: set_is_blind, sets_expiry: |words| has_expiry(&words[1..]), fixed_expiry: |words| fixed_expiry(&words[1..]), ..write(3, "set", -3, set) },
    write(4, "mset", -3, |key, words| replace(key, &words[0], None)).on_each(Alternate, Fold::Last).blind(),
    beside("msetnx", -3, Alternate, set_all_if_absent),
    write(5, "setex", 4, |key, words| set_expiring(key, words, Unit::Seconds, "setex")).blind().expiring(),
    write(6, "psetex", 4, |key, words| set_expiring(key, words, Unit::Millis, "psetex")).blind().expiring(),
    write(7, "setnx", 3, set_if_absent).on_head(),
    write(8, "getset", 3, get_set),
    write(9, "getdel", 2, get_delete),
    Row { sets_expiry: has_expiry, fixed_expiry, ..write(10, "getex", -2, get_expire) },
    write(11, "append", 3, |key, words| overwrite(key, length(key)?, &words[0])),
    Row { padding_bytes: |words| number(&words[0]).unwrap_or(0), ..write(12, "setrange", 4, set_range) },
    read(13, "getrange", 4, get_range),
    read(14, "substr", 4, get_range),
    read(15, "strlen", 2, |key, _| length(key).map(Reply::count)),
    write(16, "incr", 2, |key, _| increment(key, 1)),
    write(17, "decr", 2, |key, _| increment(key, -1)),
    write(18, "incrby", 3, |key, words| increment(key, integer(&words[0])?)),
    write(19, "decrby", 3, decrement),
    write(20, "incrbyfloat", 3, increment_float),
];

/// The options of `SET` and `GETEX`. An option may be repeated, but not contradicted.
#[derive(Default)]
struct Options<'a> {
    condition: Option<Condition<'a>>,
    lifetime: Option<Lifetime<'a>>,
    get: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Condition<'a> {
    Absent,
    Present,
    Equals(&'a Bytes),
}

#[derive(Clone, Copy)]
enum Lifetime<'a> {
    Keep,
    Persist,
    Until(Unit, &'a Bytes),
}

impl<'a> Options<'a> {
    fn parse(words: &'a [Bytes]) -> Result<Self, Error> {
        let (mut options, mut words) = (Self::default(), words.iter());
        while let Some(word) = words.next() {
            let mut operand = || words.next().ok_or(Error::Syntax);
            match Unit::of_option(word) {
                Some(unit) => options.set_lifetime(Lifetime::Until(unit, operand()?))?,
                None if is(word, "keepttl") => options.set_lifetime(Lifetime::Keep)?,
                None if is(word, "persist") => options.set_lifetime(Lifetime::Persist)?,
                None if is(word, "nx") => options.set_condition(Condition::Absent)?,
                None if is(word, "xx") => options.set_condition(Condition::Present)?,
                None if is(word, "ifeq") => options.set_condition(Condition::Equals(operand()?))?,
                None if is(word, "get") => options.get = true,
                None => return Err(Error::Syntax),
            }
        }
        Ok(options)
    }

    fn set_condition(&mut self, condition: Condition<'a>) -> Result<(), Error> {
        if *self.condition.get_or_insert(condition) == condition {
            Ok(())
        } else {
            Err(Error::Syntax)
        }
    }

    fn set_lifetime(&mut self, lifetime: Lifetime<'a>) -> Result<(), Error> {
        match (self.lifetime.replace(lifetime), lifetime) {
            (None, _) | (Some(Lifetime::Keep), Lifetime::Keep) => Ok(()),
            (Some(Lifetime::Persist), Lifetime::Persist) => Ok(()),
            (Some(Lifetime::Until(old, _)), Lifetime::Until(new, _)) if old == new => Ok(()),
            _ => Err(Error::Syntax),
        }
    }
}

pub(crate) fn get(key: &mut Key<'_>) -> Replied {
    let Some(string) = key.item.string()? else { return Ok(Reply::Null) };
    Ok(key.context.meter.bulk(string.clone())?)
}

/// One key of `MGET key...`
fn get_or_null(key: &mut Key<'_>, _: &[Bytes]) -> Replied {
    if key.item.kind() == Some(Kind::String) { get(key) } else { Ok(Reply::Null) }
}

/// `SET key value [NX | XX | IFEQ old] [GET] [EX s | PX ms | EXAT s | PXAT ms | KEEPTTL]`
fn set(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let Options { condition, lifetime, get: wants_old } = Options::parse(&words[1..])?;
    let deadline = match lifetime {
        None | Some(Lifetime::Keep) => None,
        Some(Lifetime::Persist) => return Err(Error::Syntax),
        Some(Lifetime::Until(unit, word)) => Some(unit.positive_deadline(key, word, "set")?),
    };
    key.context.meter.check_size(Kind::String, words[0].len())?;
    let holds = match condition {
        None => true,
        Some(Condition::Absent) => !key.item.exists(),
        Some(Condition::Present) => key.item.exists(),
        Some(Condition::Equals(expected)) => key.item.string()? == Some(expected),
    };
    let old = wants_old.then(|| get(key)).transpose()?;
    if holds {
        key.item.set_string(words[0].clone());
        if !matches!(lifetime, Some(Lifetime::Keep)) {
            key.set_expiry(deadline);
        }
    }
    Ok(old.unwrap_or(if holds { Reply::OK } else { Reply::Null }))
}

fn set_needs_value(words: &[Bytes]) -> bool {
    words[1..].iter().any(|word| is(word, "get") || is(word, "ifeq"))
}

/// The first instant of 1970 doesn't count, since it deletes by any clock.
fn has_expiry(options: &[Bytes]) -> bool {
    options.windows(2).any(|it| {
        Unit::of_option(&it[0]).is_some_and(|unit| unit != Unit::UnixMillis || it[1] != "1")
    })
}

fn fixed_expiry(options: &[Bytes]) -> Option<UnixMillis> {
    options.windows(2).rev().find_map(|it| Unit::of_option(&it[0])?.time_of_day(&it[1]))
}

fn set_is_blind(words: &[Bytes]) -> bool {
    matches!(&words[1..], [] | [_, _])
        && words.get(1).is_none_or(|it| Unit::of_option(it).is_some())
}

/// Makes the item a string, whatever it was.
fn replace(key: &mut Key<'_>, string: &Bytes, deadline: Option<Deadline>) -> Replied {
    key.context.meter.check_size(Kind::String, string.len())?;
    key.item.set_string(string.clone());
    key.set_expiry(deadline);
    Ok(Reply::OK)
}

/// `SETEX key seconds value`, and `PSETEX`.
fn set_expiring(key: &mut Key<'_>, words: &[Bytes], unit: Unit, name: &str) -> Replied {
    let deadline = unit.positive_deadline(key, &words[0], name)?;
    replace(key, &words[1], Some(deadline))
}

/// `SETNX key value`
fn set_if_absent(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    if key.item.exists() {
        return Ok(Reply::flag(false));
    }
    replace(key, &words[0], None).map(|_| Reply::flag(true))
}

/// `MSETNX key value...`
fn set_all_if_absent(keys: &mut Keys, names: &[Bytes], words: &[Bytes]) -> Replied {
    if names.iter().any(|name| keys.key(name).item.exists()) {
        return Ok(Reply::flag(false));
    }
    for (name, pair) in names.iter().zip(words.chunks(2)) {
        replace(&mut keys.key(name), &pair[1], None)?;
    }
    Ok(Reply::flag(true))
}

/// `GETSET key value`
fn get_set(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let old = get(key)?;
    replace(key, &words[0], None).map(|_| old)
}

/// `GETDEL key`
fn get_delete(key: &mut Key<'_>, _: &[Bytes]) -> Replied {
    let old = get(key)?;
    key.item.delete();
    Ok(old)
}

/// `GETEX key [EX s | PX ms | EXAT s | PXAT ms | PERSIST]`
fn get_expire(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let Options { condition: None, lifetime, get: false } = Options::parse(words)? else {
        return Err(Error::Syntax);
    };
    let deadline = match lifetime {
        Some(Lifetime::Keep) => return Err(Error::Syntax),
        _ if key.item.string()?.is_none() => return Ok(Reply::Null),
        None => return get(key),
        Some(Lifetime::Persist) => None,
        Some(Lifetime::Until(unit, word)) => Some(unit.positive_deadline(key, word, "getex")?),
    };
    get(key).inspect(|_| key.set_expiry(deadline))
}

fn length(key: &Key<'_>) -> Result<usize, Error> {
    Ok(key.item.string()?.map_or(0, Bytes::len))
}

/// `GETRANGE key start end`. Both ends are included, and count from the string's end if negative.
fn get_range(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let (start, end) = (integer(&words[0])?, integer(&words[1])?);
    let string = key.item.string()?.cloned().unwrap_or_default();
    let length = string.len() as i64;
    let place = |offset: i64| if offset < 0 { (length + offset).max(0) } else { offset };
    let (first, last) = (place(start), place(end).min(length - 1));
    let is_empty = first > last || end < start && start < 0;
    let range = if is_empty { Bytes::new() } else { string.slice(first as usize..=last as usize) };
    Ok(key.context.meter.bulk(range)?)
}

/// `SETRANGE key offset bytes`
fn set_range(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let offset = integer(&words[0])?.try_into().map_err(|_| "ERR offset is out of range")?;
    if words[1].is_empty() {
        length(key).map(Reply::count)
    } else {
        overwrite(key, offset, &words[1])
    }
}

/// Writes `bytes` into the string at `offset`, padding it with zeros, and gives its length.
fn overwrite(key: &mut Key<'_>, offset: usize, bytes: &[u8]) -> Replied {
    let (end, old_length) = (offset.saturating_add(bytes.len()), length(key)?);
    let length = old_length.max(end);
    key.context.meter.check_size(Kind::String, length)?;
    key.context.meter.spend(offset.saturating_sub(old_length))?;
    change(key, length, |string| string[offset..end].copy_from_slice(bytes));
    Ok(Reply::count(length))
}

/// Pads the string with zeros to at least `length`, and lets `editor` change it.
pub(crate) fn edit<T>(
    key: &mut Key<'_>,
    length: usize,
    editor: impl FnOnce(&mut [u8]) -> T,
) -> Result<T, Error> {
    let old_length = self::length(key)?;
    key.context.meter.check_size(Kind::String, length)?;
    key.context.meter.spend(length.saturating_sub(old_length))?;
    Ok(change(key, length.max(old_length), editor))
}

fn change<T>(key: &mut Key<'_>, length: usize, editor: impl FnOnce(&mut [u8]) -> T) -> T {
    // Only the first change copies the string. After it, nothing shares the buffer.
    let mut string = match std::mem::take(&mut key.item.body) {
        Body::Payload(_, string) => Vec::from(string),
        _ => Vec::new(),
    };
    string.resize(length, 0);
    let result = editor(&mut string);
    key.item.set_string(string);
    result
}

fn increment(key: &mut Key<'_>, by: i64) -> Replied {
    let sum = add_integer(key.item.string()?, by, Error::NotAnInteger)?;
    key.item.set_string(sum.to_string());
    Ok(Reply::Integer(sum))
}

/// `DECRBY key decrement`
fn decrement(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    increment(key, integer(&words[0])?.checked_neg().ok_or("ERR decrement would overflow")?)
}

/// `INCRBYFLOAT key increment`
fn increment_float(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let (old, by) = read_floats(key.item.string()?, &words[0], &mut key.context.meter)?;
    let (old, by) = old.zip(by).ok_or(Error::NotAFloat)?;
    let sum = Bytes::from(old.add_as_text(by).ok_or(Error::SumNotFinite)?);
    let reply = key.context.meter.bulk(sum.clone())?;
    key.item.set_string(sum);
    Ok(reply)
}
