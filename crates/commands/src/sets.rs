//! The commands on sets. A set is stored as a hash whose values are empty.

use bytes::Bytes;
use huddle_wire::item::Kind::Set;

use crate::choosing::{Choice, choose, scan};
use crate::collections::{self, field, look_up};
use crate::error::Error;
use crate::key::{Key, Replied};
use crate::keys::Keys;
use crate::reply::Reply;
use crate::row::KeyPlaces::FirstTwo;
use crate::row::{Row, beside, read, write};
use crate::words::count;

#[rustfmt::skip]
pub(crate) const ROWS: &[Row] = &[
    write(400, "sadd", -3, |key, words| add(key, words).map(Reply::count)).narrow(),
    write(401, "srem", -3, |key, words| collections::delete(key, Set, words).map(Reply::count)).narrow(),
    write(402, "spop", -2, pop).narrow(),
    beside("smove", 4, FirstTwo, move_member),
    read(403, "smembers", 2, |key, _| choose(key, Set, Choice::All, |it| it.name()).map(Reply::Set)),
    read(404, "scard", 2, |key, _| collections::count(key, Set).map(Reply::count)).narrow(),
    read(405, "sismember", 3, |key, words| Ok(are_members(key, words)?.remove(0))).narrow(),
    read(406, "smismember", -3, |key, words| are_members(key, words).map(Reply::Array)).narrow(),
    Row { is_random: true, ..read(407, "srandmember", -2, random_members) },
    read(408, "sscan", -3, |key, words| scan(key, Set, words)).checked_by(crate::words::check_scan_pattern),
];

/// Says how many of the members are new.
fn add(key: &mut Key<'_>, members: &[Bytes]) -> Result<usize, Error> {
    collections::set(key, Set, members.iter().map(|member| (member, Bytes::new())))
}

fn are_members(key: &mut Key<'_>, names: &[Bytes]) -> Result<Vec<Reply>, Error> {
    let found = look_up(key, Set, names)?.into_iter();
    Ok(found.map(|value| Reply::flag(value != Reply::Null)).collect())
}

/// `SPOP key [count]`
fn pop(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    match words {
        [] => Ok(pop_up_to(key, 1)?.pop().unwrap_or(Reply::Null)),
        [word] => pop_up_to(key, count(word)? as u64).map(Reply::Set),
        _ => Err(Error::Syntax),
    }
}

fn pop_up_to(key: &mut Key<'_>, count: u64) -> Result<Vec<Reply>, Error> {
    let popped = choose(key, Set, Choice::Distinct(count), |it| it.member())?;
    collections::delete(key, Set, &popped)?;
    Ok(popped.into_iter().map(Reply::Bulk).collect())
}

/// `SRANDMEMBER key [count]`
fn random_members(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    match words {
        [] => {
            Ok(choose(key, Set, Choice::Distinct(1), |it| it.name())?.pop().unwrap_or(Reply::Null))
        }
        [count] => choose(key, Set, Choice::of_count(count)?, |it| it.name()).map(Reply::Array),
        _ => Err(Error::Syntax),
    }
}

/// `SMOVE source destination member`
fn move_member(keys: &mut Keys, names: &[Bytes], words: &[Bytes]) -> Replied {
    if !keys.key(&names[0]).item.exists() {
        return Ok(Reply::flag(false));
    }
    let is_member = field(&mut keys.key(&names[0]), Set, &words[2])?.is_some();
    collections::count(&mut keys.key(&names[1]), Set)?;
    if is_member && names[0] != names[1] {
        add(&mut keys.key(&names[1]), &words[2..])?;
        collections::delete(&mut keys.key(&names[0]), Set, &words[2..])?;
    }
    Ok(Reply::flag(is_member))
}
