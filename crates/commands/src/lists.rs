//! The commands on lists. A list is a tree whose entries are its elements, from the head.

use std::ops::Range;

use bytes::Bytes;
use huddle_wire::item::Kind;

use crate::draft::Draft;
use crate::error::Error;
use crate::key::{Key, Replied};
use crate::keys::Keys;
use crate::reply::Reply;
use crate::row::KeyPlaces::{Counted, FirstTwo};
use crate::row::{Row, beside, read, write};
use crate::tree::{Entries, Pages};
use crate::words::{
    at_least, count, either, integer, is, negatable, pop_key_count, pop_options, ranks,
};

#[rustfmt::skip]
pub(crate) const ROWS: &[Row] = &[
    write(500, "lpush", -3, |key, words| push(key, End::Head, words)).narrow(),
    write(501, "rpush", -3, |key, words| push(key, End::Tail, words)).narrow(),
    write(502, "lpushx", -3, |key, words| push_if_present(key, End::Head, words)).narrow(),
    write(503, "rpushx", -3, |key, words| push_if_present(key, End::Tail, words)).narrow(),
    write(504, "lpop", -2, |key, words| pop(key, End::Head, words, "lpop")).narrow(),
    write(505, "rpop", -2, |key, words| pop(key, End::Tail, words, "rpop")).narrow(),
    read(506, "lrange", 4, range),
    read(507, "llen", 2, |key, _| length(key).map(Reply::count)).narrow(),
    read(508, "lindex", 3, element_at).narrow(),
    read(509, "lpos", -3, positions),
    write(510, "lset", 4, set).narrow(),
    write(511, "linsert", 5, insert),
    write(512, "lrem", 4, remove),
    write(513, "ltrim", 4, trim).narrow(),
    beside("lmove", 5, FirstTwo, |keys, names, words| move_one(keys, names, end(&words[2])?, end(&words[3])?)),
    beside("rpoplpush", 3, FirstTwo, |keys, names, _| move_one(keys, names, End::Tail, End::Head)),
    beside("lmpop", -4, Counted, pop_from_first).checked_by(pop_key_count),
];

/// An end of a list or of a sorted set.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum End {
    Head,
    Tail,
}

impl End {
    /// The ranks of up to `count` entries at this end of `total`.
    pub fn ranks(self, count: usize, total: usize) -> Range<usize> {
        if self == Self::Head { 0..count.min(total) } else { total.saturating_sub(count)..total }
    }
}

fn end(word: &[u8]) -> Result<End, Error> {
    either(word, [("left", End::Head), ("right", End::Tail)])
}

/// None if the key doesn't exist.
fn list<'a>(item: &'a mut Draft, pages: Pages<'a>) -> Result<Option<Entries<'a>>, Error> {
    Ok(item.trees(Kind::List)?.map(|trees| Entries { tree: &mut trees.ordered, pages }))
}

fn length(key: &mut Key<'_>) -> Result<usize, Error> {
    Ok(list(key.item, key.pages)?.map_or(0, |list| list.count()))
}

/// `LPUSH key element...`, and `RPUSH`.
fn push(key: &mut Key<'_>, end: End, elements: &[Bytes]) -> Replied {
    let tree = &mut key.item.trees_or_new(Kind::List)?.ordered;
    let mut list = Entries { tree, pages: key.pages };
    key.context.meter.spend_on_look_ups(elements.len())?;
    for element in elements {
        list.insert(end.ranks(0, list.count()).start, element);
    }
    let length = list.count();
    key.note_change(true)?;
    Ok(Reply::count(length))
}

fn push_if_present(key: &mut Key<'_>, end: End, elements: &[Bytes]) -> Replied {
    if key.item.exists() { push(key, end, elements) } else { Ok(Reply::Integer(0)) }
}

/// `LPOP key [count]`, and `RPOP`.
fn pop(key: &mut Key<'_>, end: End, words: &[Bytes], name: &str) -> Replied {
    match words {
        [] => Ok(take(key, end, 1)?.and_then(|mut taken| taken.pop()).into()),
        [word] => Ok(take(key, end, count(word)?)?.map_or(Reply::NullArray, Reply::strings)),
        _ => Err(Error::wrong_arity(name)),
    }
}

/// Removes up to `count` elements, and gives them from the outermost. None if the key doesn't exist.
fn take(key: &mut Key<'_>, end: End, count: usize) -> Result<Option<Vec<Bytes>>, Error> {
    let Some(mut list) = list(key.item, key.pages)? else { return Ok(None) };
    let ranks = end.ranks(count, list.count());
    let taken = key.context.meter.collect(list.range(ranks.clone(), end == End::Tail))?;
    list.remove(ranks);
    key.note_change(!taken.is_empty())?;
    Ok(Some(taken))
}

/// `LRANGE key start stop`
fn range(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let (start, stop) = (integer(&words[0])?, integer(&words[1])?);
    let Some(mut list) = list(key.item, key.pages)? else { return Ok(Reply::Array(Vec::new())) };
    let elements = list.range(ranks(start, stop, list.count()), false);
    Ok(Reply::strings(key.context.meter.collect(elements)?))
}

/// The rank that an index names, which counts from the tail if it is negative.
fn rank_at(index: &[u8], total: usize) -> Result<Option<usize>, Error> {
    let index = integer(index)?;
    Ok(ranks(index, index, total).next())
}

/// `LINDEX key index`
fn element_at(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let Some(mut list) = list(key.item, key.pages)? else { return Ok(Reply::Null) };
    let element = rank_at(&words[0], list.count())?.and_then(|rank| list.get(rank));
    Ok(element.map_or(Ok(Reply::Null), |it| key.context.meter.bulk(it))?)
}

/// `LSET key index element`
fn set(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let mut list = list(key.item, key.pages)?.ok_or("ERR no such key")?;
    let rank = rank_at(&words[0], list.count())?.ok_or("ERR index out of range")?;
    list.splice(rank..rank + 1, Some(&words[1]));
    key.note_change(true)?;
    Ok(Reply::OK)
}

/// The ranks of the first `count` elements that equal `wanted`, among the `reach` that are nearest to an end.
fn search(
    key: &mut Key<'_>,
    wanted: &[u8],
    end: End,
    count: usize,
    reach: usize,
) -> Result<Vec<usize>, Error> {
    let Some(mut list) = list(key.item, key.pages)? else { return Ok(Vec::new()) };
    let (ranks, mut found) = (end.ranks(reach, list.count()), Vec::new());
    for (passed, element) in list.range(ranks.clone(), end == End::Tail).enumerate() {
        key.context.meter.spend_on_entry(&element)?;
        if element == wanted {
            found.push(if end == End::Head { passed } else { ranks.end - 1 - passed });
            if found.len() == count {
                break;
            }
        }
    }
    Ok(found)
}

/// A number's sign as the end to start from, and its size.
fn directed(number: i64) -> (End, usize) {
    (if number < 0 { End::Tail } else { End::Head }, number.unsigned_abs() as usize)
}

/// Zero means no bound.
fn bound(count: usize) -> usize {
    if count == 0 { usize::MAX } else { count }
}

/// `LPOS key element [RANK n] [COUNT n] [MAXLEN n]`
fn positions(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let (mut first, mut count, mut reach) = (1, None, 0);
    for option in words[1..].chunks(2) {
        match option {
            [name, word] if is(name, "rank") => first = negatable(word)?,
            [name, word] if is(name, "count") => {
                count = Some(at_least(0, word, "ERR COUNT can't be negative")?);
            }
            [name, word] if is(name, "maxlen") => {
                reach = at_least(0, word, "ERR MAXLEN can't be negative")?;
            }
            _ => return Err(Error::Syntax),
        }
        if first == 0 {
            return Err("ERR RANK can't be zero: use 1 to start from the first match, 2 from the \
                second ... or use negative to start from the end of the list"
                .into());
        }
    }
    let (end, first) = directed(first);
    let last = (first - 1).saturating_add(count.map_or(1, bound));
    let found = search(key, &words[0], end, last, bound(reach))?;
    let mut found = found.into_iter().skip(first - 1).map(Reply::count);
    Ok(match count {
        Some(_) => Reply::Array(found.collect()),
        None => found.next().unwrap_or(Reply::Null),
    })
}

/// `LINSERT key BEFORE|AFTER pivot element`
fn insert(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let offset = either(&words[0], [("before", 0), ("after", 1)])?;
    let pivot = search(key, &words[1], End::Head, 1, usize::MAX)?.pop();
    let Some(mut list) = list(key.item, key.pages)? else { return Ok(Reply::Integer(0)) };
    let Some(pivot) = pivot else { return Ok(Reply::Integer(-1)) };
    list.insert(pivot + offset, &words[2]);
    key.note_change(true)?;
    length(key).map(Reply::count)
}

/// `LREM key count element`
fn remove(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let (end, count) = directed(negatable(&words[0])?);
    let mut found = search(key, &words[1], end, bound(count), usize::MAX)?;
    let Some(mut list) = list(key.item, key.pages)? else { return Ok(Reply::Integer(0)) };
    found.sort_unstable();
    for run in found.chunk_by(|rank, next| rank + 1 == *next).rev() {
        key.context.meter.spend_on_look_ups(1)?;
        list.remove(run[0]..run[0] + run.len());
    }
    key.note_change(!found.is_empty())?;
    Ok(Reply::count(found.len()))
}

/// `LTRIM key start stop`
fn trim(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    let (start, stop) = (integer(&words[0])?, integer(&words[1])?);
    let Some(mut list) = list(key.item, key.pages)? else { return Ok(Reply::OK) };
    let total = list.count();
    let kept = ranks(start, stop, total);
    list.remove(kept.end..total);
    list.remove(0..kept.start);
    key.note_change(kept.len() < total)?;
    Ok(Reply::OK)
}

/// `LMOVE source destination LEFT|RIGHT LEFT|RIGHT`
fn move_one(keys: &mut Keys, names: &[Bytes], from: End, to: End) -> Replied {
    let source = keys.key(&names[0]);
    let outermost = |mut list: Entries<'_>| list.get(from.ranks(1, list.count()).start);
    let Some(element) = list(source.item, source.pages)?.and_then(outermost) else {
        return Ok(Reply::Null);
    };
    // A wrong type must leave the source alone.
    let count = length(&mut keys.key(&names[1]))?;
    if names[0] == names[1] && count == 1 {
        // It would lose its expiry while it was empty.
        keys.key(&names[0]).note_change(true)?;
    } else {
        take(&mut keys.key(&names[0]), from, 1)?;
        push(&mut keys.key(&names[1]), to, std::slice::from_ref(&element))?;
    }
    Ok(Reply::Bulk(element))
}

/// `LMPOP count key... LEFT|RIGHT [COUNT n]`
fn pop_from_first(keys: &mut Keys, names: &[Bytes], words: &[Bytes]) -> Replied {
    let (end, count) = pop_options(&words[1 + names.len()..], end)?;
    for (name, written) in names.iter().zip(&words[1..]) {
        if let Some(taken) = take(&mut keys.key(name), end, count)? {
            return Ok(Reply::Array(vec![Reply::Bulk(written.clone()), Reply::strings(taken)]));
        }
    }
    Ok(Reply::NullArray)
}
