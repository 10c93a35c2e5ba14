//! Whole items, as a backup reads and writes them, and the commands that only Huddle itself sends.

use bytes::Bytes;
use huddle_wire::dump::IfExists;
use huddle_wire::item::{Contents, Item, Kind};
use huddle_wire::step::{Action, Call, CommandNumber, Step};

use crate::draft::{Body, Draft};
use crate::fields::Fields;
use crate::key::{Deadline, Key, Replied};
use crate::reply::Reply;
use crate::row::{Row, read, write};
use crate::stored::Stored;

const RECORD: u16 = 30;
const LOAD: u16 = 31;
const LOAD_IF_ABSENT: u16 = 32;
const STAMP: u16 = 33;
const RESTORE: u16 = 34;
const RESTORE_IF_ABSENT: u16 = 35;

/// No client can name these.
pub(crate) const ROWS: &[Row] = &[
    read(RECORD, "record", 2, record),
    write(LOAD, "load", 3, |key, words| load(key, &words[0])).blind(),
    write(LOAD_IF_ABSENT, "load-if-absent", 3, load_if_absent).on_head(),
    write(RESTORE, "restore", 3, |key, words| {
        unless_expired(key, words, |key, words| load(key, &words[0]))
    })
    .blind(),
    write(RESTORE_IF_ABSENT, "restore-if-absent", 3, |key, words| {
        unless_expired(key, words, load_if_absent)
    })
    .on_head(),
    write(STAMP, "stamp", 2, stamp),
];

/// Asks for an item as it is stored, for [`item_of`]. The reply is a string, or null.
pub fn record_call() -> Call {
    Call { command: CommandNumber(RECORD), words: Vec::new() }
}

/// Stores an item under a qualified key. The reply is 1, or 0 if the key exists and was kept.
pub fn load_step(key: Bytes, item: &Item, if_exists: IfExists) -> Step {
    let number = if if_exists == IfExists::Keep { LOAD_IF_ABSENT } else { LOAD };
    item_step(key, number, item)
}

/// The same, but an item that has expired by its cell's clock leaves the key as it is. The reply is then null.
pub fn restore_step(key: Bytes, item: &Item, if_exists: IfExists) -> Step {
    item_step(key, if if_exists == IfExists::Keep { RESTORE_IF_ABSENT } else { RESTORE }, item)
}

fn item_step(key: Bytes, number: u16, item: &Item) -> Step {
    let call = Call { command: CommandNumber(number), words: vec![stored_of(item).into()] };
    Step { key, action: Action::Call(call) }
}

/// Gives a qualified key a new version, and leaves its item as it is.
pub fn stamp_step(key: Bytes) -> Step {
    Step { key, action: Action::Call(Call { command: CommandNumber(STAMP), words: Vec::new() }) }
}

/// What a stored item holds.
pub fn item_of(stored: &Bytes) -> Item {
    let Stored { kind, expires_at, payload } = Stored::parse(stored);
    let payload = stored.slice_ref(payload);
    let contents = match kind {
        Kind::String => Contents::String(payload),
        Kind::Hash => {
            let fields = Fields::parse(&payload);
            Contents::Hash(fields.present().map(|it| (fields.name(it), fields.value(it))).collect())
        }
        Kind::Set => {
            let members = Fields::parse(&payload);
            Contents::Set(members.present().map(|it| members.name(it)).collect())
        }
    };
    Item { contents, expires_at }
}

/// The reverse of [`item_of`]. Of a field that is repeated, the last value counts.
pub fn stored_of(item: &Item) -> Vec<u8> {
    let mut fields = Fields::default();
    let body = match &item.contents {
        Contents::String(string) => Body::Payload(Kind::String, string.clone()),
        Contents::Hash(pairs) => {
            pairs.iter().for_each(|(field, value)| _ = fields.set(field, value.clone()));
            Body::Fields(Kind::Hash, fields.into())
        }
        Contents::Set(members) => {
            members.iter().for_each(|member| _ = fields.set(member, Bytes::new()));
            Body::Fields(Kind::Set, fields.into())
        }
    };
    Draft { body, expires_at: item.expires_at, ..Draft::default() }.encode().expect("it has a body")
}

fn record(key: &mut Key<'_>, _: &[Bytes]) -> Replied {
    let Some(stored) = key.item.encode() else { return Ok(Reply::Null) };
    Ok(key.context.meter.bulk(stored.into())?)
}

/// An item that has expired deletes the key, as `SET` with such an expiry does.
pub(crate) fn load(key: &mut Key<'_>, stored: &Bytes) -> Replied {
    key.put(stored)?;
    key.set_expiry(key.item.expires_at.map(Deadline::At));
    Ok(Reply::flag(true))
}

fn load_if_absent(key: &mut Key<'_>, words: &[Bytes]) -> Replied {
    if key.item.exists() { Ok(Reply::flag(false)) } else { load(key, &words[0]) }
}

fn unless_expired(
    key: &mut Key<'_>,
    words: &[Bytes],
    then: fn(&mut Key<'_>, &[Bytes]) -> Replied,
) -> Replied {
    let has_expired = Stored::parse(&words[0]).expires_at.is_some_and(|at| at <= key.context.time);
    if has_expired { Ok(Reply::Null) } else { then(key, words) }
}

fn stamp(key: &mut Key<'_>, _: &[Bytes]) -> Replied {
    key.item.is_changed = true;
    Ok(Reply::OK)
}
