//! The commands on hashes. `fields` and `names` have their encoding.

use bytes::Bytes;
use huddle_wire::item::Kind::Hash;

use crate::choosing::{Choice, choose, scan};
use crate::collections::{self, field, look_up};
use crate::error::Error;
use crate::key::{Key, Replied};
use crate::numbers::{add_integer, read_floats};
use crate::reply::Reply;
use crate::row::{Row, read, write};
use crate::words::integer;

#[rustfmt::skip]
pub(crate) const ROWS: &[Row] = &[
    read(300, "hget", 3, |key, words| Ok(look_up(key, Hash, words)?.remove(0))).narrow(),
    read(301, "hmget", -3, |key, words| look_up(key, Hash, words).map(Reply::Array)).narrow(),
    read(302, "hgetall", 2, |key, _| choose(key, Hash, Choice::All, |it| it.pair()).map(Reply::Map)),
    read(303, "hkeys", 2, |key, _| choose(key, Hash, Choice::All, |it| it.name()).map(Reply::Array)),
    read(304, "hvals", 2, |key, _| choose(key, Hash, Choice::All, |it| it.value()).map(Reply::Array)),
    read(305, "hlen", 2, |key, _| collections::count(key, Hash).map(Reply::count)).narrow(),
    read(306, "hexists", 3, |key, words| Ok(Reply::flag(field(key, Hash, &words[0])?.is_some()))).narrow(),
    read(307, "hstrlen", 3, |key, words| Ok(Reply::count(field(key, Hash, &words[0])?.map_or(0, |it| it.len())))).narrow(),
    read(308, "hscan", -3, |key, words| scan(key, Hash, words)).checked_by(crate::words::check_scan_pattern),
    Row { is_random: true, ..read(309, "hrandfield", -2, random_fields) },
    write(310, "hset", -4, |key, words| set(key, words, "hset").map(Reply::count)).narrow(),
    write(311, "hmset", -4, |key, words| set(key, words, "hmset").map(|_| Reply::OK)).narrow(),
    write(312, "hsetnx", 4, set_if_absent).narrow(),
    write(313, "hdel", -3, |key, words| collections::delete(key, Hash, words).map(Reply::count)).narrow(),
    write(314, "hincrby", 4, increment).narrow(),
    write(315, "hincrbyfloat", 4, increment_float).narrow(),
];

/// `HSET key field value...`, and `HMSET`. Says how many of the fields are new.
fn set(key: &mut Key<'_>, words: &[Bytes], name: &str) -> Result<usize, Error> {
    if words.len() % 2 == 1 {
        return Err(Error::wrong_arity(name));
    }
    collections::set(key, Hash, words.chunks(2).map(|pair| (&pair[0], pair[1].clone())))
}

/// `HSETNX key field value`
fn set_if_absent(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    match field(key, Hash, &words[0])? {
        Some(_) => Ok(Reply::flag(false)),
        None => set(key, words, "hsetnx").map(Reply::count),
    }
}

/// `HINCRBY key field increment`
fn increment(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let by = integer(&words[1])?;
    let sum = add_integer(field(key, Hash, &words[0])?.as_ref(), by, Error::FieldNotAnInteger)?;
    collections::set(key, Hash, [(&words[0], sum.to_string().into())])?;
    Ok(Reply::Integer(sum))
}

/// `HINCRBYFLOAT key field increment`. Redis checks the increment before the item's type.
fn increment_float(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let old = field(key, Hash, &words[0]);
    let text = old.as_ref().ok().and_then(Option::as_ref);
    let (parsed, by) = read_floats(text, &words[1], &mut key.context.meter)?;
    let by = by.ok_or(Error::NotAFloat)?;
    if !by.is_finite() {
        return Err(Error::IncrementNotFinite);
    }
    old?;
    let sum = parsed.ok_or(Error::FieldNotAFloat)?.add_as_text(by).ok_or(Error::SumNotFinite)?;
    let reply = key.context.meter.bulk(sum.clone().into())?;
    collections::set(key, Hash, [(&words[0], sum.into())])?;
    Ok(reply)
}

/// `HRANDFIELD key [count [WITHVALUES]]`
fn random_fields(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let [count, options @ ..] = words else {
        return Ok(choose(key, Hash, Choice::Distinct(1), |it| it.name())?
            .pop()
            .unwrap_or(Reply::Null));
    };
    match Choice::with_option(count, options, "withvalues")? {
        (choice, false) => choose(key, Hash, choice, |it| it.name()).map(Reply::Array),
        (choice, true) => choose(key, Hash, choice, |it| it.pair()).map(Reply::Pairs),
    }
}
