//! Whole items, as a backup reads and writes them, and the commands that only Huddle itself sends.

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_wire::dump::{Entry, IfExists};
use huddle_wire::item::{Contents, Item, Kind, Score};
use huddle_wire::step::{Action, Call, CommandNumber, Step};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::draft::{Body, Draft};
use crate::fields::Fields;
use crate::key::{Deadline, Key, Replied};
use crate::limits::COLLECTION_BYTES_MAX;
use crate::names::pair_of;
use crate::reply::Reply;
use crate::row::{Row, read, write};
use crate::sorted_sets::ranking::{scored, trees_of};
use crate::stored::Stored;
use crate::tree::{Entries, NO_PAGES, Pages, Tree};
use crate::trees::Trees;

const RECORD: u16 = 30;
const LOAD: u16 = 31;
const LOAD_IF_ABSENT: u16 = 32;
const STAMP: u16 = 33;
const RESTORE: u16 = 34;
const RESTORE_IF_ABSENT: u16 = 35;
const DIGEST: u16 = 37;

/// No client can name these.
pub(crate) const ROWS: &[Row] = &[
    read(RECORD, "record", 2, record),
    read(DIGEST, "digest", 2, digest),
    write(LOAD, "load", 3, |key, words| load(key, &words[0])).blind(),
    write(LOAD_IF_ABSENT, "load-if-absent", 3, load_if_absent).on_head(),
    write(RESTORE, "load-if-alive", 3, |key, words| {
        unless_expired(key, words, |key, words| load(key, &words[0]))
    })
    .blind(),
    write(RESTORE_IF_ABSENT, "load-if-alive-and-absent", 3, |key, words| {
        unless_expired(key, words, load_if_absent)
    })
    .on_head(),
    write(STAMP, "stamp", 2, stamp),
    crate::shown_time::ROW,
];

/// Asks for an item as it is stored, for [`item_of`]. The reply is a string, or null.
pub fn record_call() -> Call {
    Call { command: CommandNumber(RECORD), words: Vec::new() }
}

/// Asks only for the [digest](digest_of) of that record.
pub fn digest_call() -> Call {
    Call { command: CommandNumber(DIGEST), words: Vec::new() }
}

/// Stands for a whole record's type and contents, whichever cell holds it. It is a status, which no record is.
pub fn digest_of(stored: Option<&[u8]>) -> Reply {
    let digest = |item: Stored<'_>| {
        xxh3_128_with_seed(item.payload, item.kind as u64).to_le_bytes().to_vec()
    };
    Reply::Status(stored.map(Stored::parse).map(digest).unwrap_or_default().into())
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
    let mut item = Draft::new(Some(stored.clone()));
    let contents = contents_of(&mut item, NO_PAGES).expect("it has a body");
    Item { contents, expires_at: item.expires_at }
}

/// None if the key doesn't exist.
pub(crate) fn contents_of(item: &mut Draft, pages: Pages<'_>) -> Option<Contents> {
    let all = |tree| Vec::from_iter(Entries { tree, pages }.range(0..usize::MAX, false));
    let (kind, pairs): (_, Vec<_>) = match &mut item.body {
        Body::Absent => return None,
        Body::Payload(Kind::String, string) => return Some(Contents::String(string.clone())),
        Body::Trees(Kind::List, trees) => return Some(Contents::List(all(&mut trees.ordered))),
        Body::Trees(Kind::SortedSet, trees) => {
            let members = all(&mut trees.ordered).into_iter().map(scored);
            let members = members.filter_map(|(member, it)| Some((member, Score::new(it)?)));
            return Some(Contents::SortedSet(members.collect()));
        }
        Body::Payload(kind, payload) => (*kind, Fields::parse(payload).pairs().collect()),
        Body::Fields(kind, fields) => (*kind, fields.pairs().collect()),
        Body::Trees(kind, trees) => {
            (*kind, all(&mut trees.named).into_iter().map(pair_of).collect())
        }
    };
    Some(match kind {
        Kind::Set => Contents::Set(pairs.into_iter().map(|(member, _)| member).collect()),
        _ => Contents::Hash(pairs),
    })
}

/// The reverse of [`item_of`]. Of a field or a member that is repeated, the last counts.
pub fn stored_of(item: &Item) -> Vec<u8> {
    encode(item, Body::of_fields)
}

/// Whether an entry is within the limits, with all that storing it adds.
pub fn can_be_stored(entry: &Entry) -> bool {
    let is_string = matches!(entry.item.contents, Contents::String(_));
    let fits = || {
        let mut item = Draft::new(Some(stored_of(&entry.item).into()));
        item.payload_bytes() <= COLLECTION_BYTES_MAX && !item.is_overfull(NO_PAGES)
    };
    entry.is_within_limits() && (is_string || fits())
}

/// `body_of` chooses the form of a hash or a set.
pub(crate) fn encode(item: &Item, body_of: fn(Kind, Fields) -> Body) -> Vec<u8> {
    let body = match &item.contents {
        Contents::String(string) => Body::Payload(Kind::String, string.clone()),
        Contents::Hash(pairs) => body_of(Kind::Hash, pairs.iter().cloned().collect()),
        Contents::Set(members) => {
            body_of(Kind::Set, members.iter().map(|it| (it.clone(), Bytes::new())).collect())
        }
        Contents::List(elements) => {
            Body::Trees(Kind::List, Trees::new(elements.iter().collect(), Tree::default()).into())
        }
        Contents::SortedSet(members) => {
            let distinct: SeededMap<_, _> =
                members.iter().map(|(member, it)| (member.clone(), it.get())).collect();
            Body::Trees(Kind::SortedSet, trees_of(distinct.into_iter().collect()).into())
        }
    };
    Draft { body, expires_at: item.expires_at, ..Draft::default() }
        .into_stored()
        .expect("it has a body")
}

fn digest(key: &mut Key<'_>, _: &[Bytes]) -> Replied {
    key.context.meter.spend(key.item.payload_bytes())?;
    Ok(digest_of(key.item.encode(key.pages).as_deref()))
}

fn record(key: &mut Key<'_>, _: &[Bytes]) -> Replied {
    let payload_bytes = key.item.payload_bytes();
    key.context.meter.spend(payload_bytes)?;
    let Some(stored) = key.item.encode(key.pages) else { return Ok(Reply::Null) };
    key.context.meter.spend_on_string(stored.get(payload_bytes..).unwrap_or_default())?;
    Ok(Reply::bulk(stored))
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
