//! The commands that take items of any type.

use bytes::Bytes;
use huddle_wire::item::Kind;
use huddle_wire::keyspace::Database;
use huddle_wire::limits::RECORD_OVERHEAD_BYTES;

use crate::draft::Draft;
use crate::error::Error;
use crate::key::{Key, Replied};
use crate::keys::Keys;
use crate::rdb;
use crate::reply::Reply;
use crate::row::KeyPlaces::{All, First, FirstTwo, Second};
use crate::row::{Fold, Row, beside, joint, read, write};
use crate::words::{integer, is};

#[rustfmt::skip]
pub(crate) const ROWS: &[Row] = &[
    write(100, "del", -2, delete).on_each(All, Fold::Sum).on_head(),
    write(101, "unlink", -2, delete).on_each(All, Fold::Sum).on_head(),
    read(102, "exists", -2, exists).on_each(All, Fold::Sum).on_head(),
    read(103, "touch", -2, exists).on_each(All, Fold::Sum).on_head(),
    read(104, "type", 2, |key, _| Ok(Reply::status(key.item.kind().map_or("none", type_name)))).on_head(),
    read(105, "memory", -2, memory_usage).on_each(Second, Fold::Last),
    beside("rename", 3, FirstTwo, |keys, names, _| rename(keys, names, true).map(|_| Reply::OK)),
    beside("renamenx", 3, FirstTwo, |keys, names, _| rename(keys, names, false).map(Reply::flag)),
    Row { target: Some(copy_target), ..beside("copy", -3, FirstTwo, copy) },
    joint("dump", 2, First, rdb::dump),
    beside("restore", -4, First, rdb::restore),
];

/// A type, as `TYPE` names it.
pub fn type_name(kind: Kind) -> &'static str {
    match kind {
        Kind::String => "string",
        Kind::Hash => "hash",
        Kind::Set => "set",
        Kind::List => "list",
        Kind::SortedSet => "zset",
    }
}

/// The type with this name, in any case.
pub fn type_named(name: &[u8]) -> Option<Kind> {
    [Kind::String, Kind::Hash, Kind::Set, Kind::List, Kind::SortedSet]
        .into_iter()
        .find(|&kind| is(name, type_name(kind)))
}

fn delete(key: &mut Key<'_>, _: &[Bytes]) -> Replied {
    Ok(Reply::flag(key.item.delete()))
}

fn exists(key: &mut Key<'_>, _: &[Bytes]) -> Replied {
    Ok(Reply::flag(key.item.exists()))
}

/// `MEMORY USAGE key [SAMPLES n]`: about what the item counts toward a server's capacity.
fn memory_usage(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    for option in words.chunks(2) {
        match option {
            [name, count] if is(name, "samples") && integer(count)? >= 0 => {}
            _ => return Err(Error::Syntax),
        }
    }
    let bytes = key.name.len() + key.item.payload_bytes() + RECORD_OVERHEAD_BYTES as usize;
    Ok(if key.item.exists() { Reply::count(bytes) } else { Reply::Null })
}

/// `RENAME source destination`, and `RENAMENX`. Says whether the item has moved.
fn rename(keys: &mut Keys, names: &[Bytes], may_replace: bool) -> Result<bool, Error> {
    if !keys.key(&names[0]).item.exists() {
        return Err("ERR no such key".into());
    }
    if names[0] == names[1] || !may_replace && keys.key(&names[1]).item.exists() {
        return Ok(false);
    }
    let item = keys.key(&names[0]).item.take();
    keys.key(&names[1]).item.replace(item);
    Ok(true)
}

/// `COPY source destination [DB number] [REPLACE]`
fn copy(keys: &mut Keys, names: &[Bytes], words: &[Bytes]) -> Replied {
    if names[0] == names[1] {
        return Err("ERR source and destination objects are the same".into());
    }
    let may_replace = words[2..].iter().any(|word| is(word, "replace"));
    if !keys.key(&names[0]).item.exists() || !may_replace && keys.key(&names[1]).item.exists() {
        return Ok(Reply::flag(false));
    }
    let source = keys.key(&names[0]);
    source.context.meter.spend(source.item.payload_bytes())?;
    let item = Draft::clone(source.item);
    keys.key(&names[1]).item.replace(item);
    Ok(Reply::flag(true))
}

/// Checks the options of `COPY`, and finds the database of its destination.
fn copy_target(mut database: Database, words: &[Bytes]) -> Result<Database, Error> {
    let mut options = words[2..].iter();
    while let Some(option) = options.next() {
        if is(option, "db") {
            let number = integer(options.next().ok_or(Error::Syntax)?)?;
            let found = usize::try_from(number).ok().and_then(Database::new);
            database = found.ok_or("ERR DB index is out of range")?;
        } else if !is(option, "replace") {
            return Err(Error::Syntax);
        }
    }
    Ok(database)
}
