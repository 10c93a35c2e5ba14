//! What a query asks of a key for a command, and what the key's cell answers.
//!
//! Everything here is a pure function of the stored bytes and the time, so any thread may call it.

use bytes::{Buf, Bytes};
use huddle_base::UnixMillis;
use huddle_wire::ask::{Ask, Told};
use huddle_wire::commit::Seen;
use huddle_wire::data::Answer;
use huddle_wire::item::Kind;
use huddle_wire::limits::RESULTS_BYTES_MAX;
use huddle_wire::step::Call;

use crate::draft::{Body, Draft};
use crate::error::{Error, Limit};
use crate::expiry::Unit;
use crate::key::{Context, Key};
use crate::meter::ENTRY_BYTES;
use crate::reply::Reply;
use crate::row::KeyPlaces;
use crate::running::{call_needs_value, contained, row_of, run_call};
use crate::stored::Stored;
use crate::strings;
use crate::table::find;
use crate::tree::Pages;
use crate::trees::whole;

/// The room for other replies beside a large item. Guessed.
const SMALL_RESULTS_BYTES: usize = 512 << 10;

/// What a query asks for a command that only reads. `seed` is called if the command chooses at random.
pub fn ask(call: Call, seed: impl FnOnce() -> u64) -> Ask {
    match row_of(&call) {
        Some(row) if row.is_plain_read => Ask::String,
        row => {
            let seed = row.is_some_and(|row| row.is_random).then(seed).unwrap_or(0);
            Ask::Call { needs_leader: row.is_some_and(|row| row.needs_leader), call, seed }
        }
    }
}

/// A query's `TTL` or `PTTL`. The key's cell is asked for its expiry instead, since the query's time of
/// day isn't known until all its cells have answered.
#[derive(Clone, Copy, Debug)]
pub struct Countdown(Unit);

impl Countdown {
    /// If the ask is one, it comes with what to ask in its place.
    pub fn of(ask: &Ask) -> Option<(Self, Ask)> {
        let Ask::Call { call, needs_leader: true, .. } = ask else { return None };
        let unit = match (row_of(call)?.name, &call.words[..]) {
            ("ttl", []) => Unit::Seconds,
            ("pttl", []) => Unit::Millis,
            _ => return None,
        };
        let call = Call { command: find(b"pexpiretime")?.number()?, words: Vec::new() };
        Some((Self(unit), Ask::Call { call, needs_leader: true, seed: 0 }))
    }

    /// Its reply at `time`, given the cell's.
    pub fn reply(self, expiry: Bytes, time: UnixMillis) -> Bytes {
        let Reply::Integer(at @ 0..) = Reply::decode(expiry.clone()) else { return expiry };
        Reply::Integer(self.0.count_between(time.0, at).0).encode()
    }
}

/// Whether a command is asked as [`Ask::String`], but gives null for a key of another type.
pub fn ignores_other_types(call: &Call) -> bool {
    row_of(call).is_some_and(|row| row.is_plain_read && row.keys == KeyPlaces::All)
}

/// Whether answering depends on more of an item than its first [`crate::HEAD_BYTES_MAX`] bytes.
pub fn ask_needs_value(ask: &Ask) -> bool {
    if let Ask::Call { call, .. } = ask { call_needs_value(call) } else { true }
}

/// The answer for a key that exists, and of which only its string is asked.
#[inline]
pub fn answer_string(mut stored: Bytes) -> Answer {
    let Stored { kind: Kind::String, payload, .. } = Stored::parse(&stored) else {
        return Answer::NotAString;
    };
    stored.advance(stored.len() - payload.len());
    Answer::Value { value: stored }
}

/// The answer to all that is asked of one qualified key, and the work that it took. The replies take at
/// most [`RESULTS_BYTES_MAX`] together, or a little more than the item: one that would pass that is replaced by its
/// error.
pub fn answer(name: &[u8], seen: &Seen, asks: &[Ask], pages: Pages<'_>) -> (Answer, usize) {
    let (item, context) =
        (&mut Draft::new(seen.stored.clone()), &mut Context::new(seen.wall_time, 0));
    context.meter.allow_for(item.payload_bytes());
    // Any collection can be read through once. In a reply, each element takes a byte more.
    let count = if let Body::Trees(_, trees) = &item.body { trees.count() } else { 0 };
    context.meter.entry_credit_bytes = count * ENTRY_BYTES;
    let bytes_max = RESULTS_BYTES_MAX.max(item.payload_bytes() + SMALL_RESULTS_BYTES.max(count));
    let mut room_bytes = bytes_max;
    let tell = |ask: &Ask| {
        let key = &mut Key { name, item, pages, context };
        let told = match ask {
            Ask::Record | Ask::Item => {
                let stored = seen.stored.clone().map(|stored| whole(stored, pages));
                Told::Record(Seen { stored, ..*seen }.into())
            }
            Ask::String => Told::Reply(Reply::from(strings::get(key)).encode()),
            Ask::Call { call, seed, .. } if row_of(call).is_none_or(|row| !row.writes) => {
                key.context.seed = *seed;
                let run =
                    |pages: Pages<'_>| run_call(&mut Key { name, item, pages, context }, call);
                let replied = contained(&[name], pages, run);
                if matches!(replied, Err(Error::Limit(Limit::Bug))) {
                    *item = Draft::new(seen.stored.clone());
                }
                Told::Reply(Reply::from(replied).encode())
            }
            _ => failure("ERR a query can't write".into()),
        };
        let bytes = (bytes_max - room_bytes + told.size_bytes()) as u64;
        let Some(left) = room_bytes.checked_sub(told.size_bytes()) else {
            return failure(Limit::Reply { bytes }.into());
        };
        room_bytes = left;
        told
    };
    let told = asks.iter().map(tell).collect();
    let credited_bytes = count * ENTRY_BYTES - context.meter.entry_credit_bytes;
    (
        Answer::Told { exists: seen.stored.is_some(), told },
        context.meter.spent_bytes + credited_bytes,
    )
}

fn failure(error: Error) -> Told {
    Told::Reply(Reply::Error(error).encode())
}
