//! What the bytes of an item mean: a string, a hash or a set, and perhaps an expiry.
//!
//! A cell stores and moves these bytes without looking inside. Everything here is a
//! pure function of the bytes and the time of day, so any thread may call it.
//!
//! | module | what it does |
//! |---|---|
//! | `stored` | the disk format |
//! | `draft` | an item in a form that is cheap to query and change, and each projection of it |
//! | `operations`, `collections` | each operation on a draft |
//! | `fields` | a hash's fields, or a set's members |
//! | `scratch` | an item that is changed outside its cell, and then swapped in |
//! | `numbers`, `decimal` | counters' arithmetic, and reading a float exactly |
//!
//! Nothing here decides that an item has expired: only a delete in the log does (see the cell's `expiry`).

mod collections;
mod decimal;
mod draft;
mod fields;
mod numbers;
mod operations;
mod scratch;
mod stored;
#[cfg(test)]
mod tests;

use bytes::{Buf, Bytes};
use huddle_base::UnixMillis;
use huddle_base::planted::{self, Bug};
use huddle_wire::data::{Answer, CopyOffer, Read};
use huddle_wire::item::{Kind, Projection};

pub use draft::Draft;
pub use operations::work_bytes_max;
pub use scratch::{Scratch, TimeUse};
pub use stored::{
    HEAD_BYTES_MAX, HEAD_BYTES_MIN, Stored, is_placeholder, is_watched_placeholder, placeholder,
    watched_placeholder,
};

/// What a read wants of one key.
#[derive(Clone, Copy, Debug)]
pub enum Question<'a> {
    /// Only whether it exists.
    Presence,
    /// Its string.
    String,
    /// These.
    Projections(&'a [Projection]),
}

impl<'a> Question<'a> {
    /// What `read` wants of its key at `position`.
    #[inline]
    pub fn of(read: &'a Read, position: usize) -> Self {
        match read.projections.get(position) {
            Some(projections) if !projections.is_empty() => Self::Projections(projections),
            _ if read.wants_values => Self::String,
            _ => Self::Presence,
        }
    }
}

/// Answers a question about the item that is stored as `bytes`. There is no answer if its expiry
/// has passed: it must then be deleted first.
#[inline]
pub fn answer(mut bytes: Bytes, question: Question<'_>, wall_time: UnixMillis) -> Option<Answer> {
    if is_placeholder(&bytes) {
        return Some(Answer::Absent);
    }
    let stored = Stored::parse(&bytes);
    if stored.is_due(wall_time) {
        return planted::is_on(Bug::ExpireOnOwnClock).then_some(Answer::Absent);
    }
    Some(match (question, stored.kind) {
        (Question::String, Kind::String) => {
            bytes.advance(bytes.len() - stored.payload.len());
            Answer::Value { value: bytes, copy: CopyOffer::None }
        }
        (Question::String, _) => Answer::NotAString,
        (Question::Presence, _) => Answer::Present,
        (Question::Projections(projections), _) => project(Some(stored), projections, wall_time),
    })
}

/// The answer for a key that doesn't exist. A snapshot of it still has the time of day.
#[inline]
pub fn answer_absent(question: Question<'_>, wall_time: UnixMillis) -> Answer {
    match question {
        Question::Projections(all) if all.iter().any(Projection::is_snapshot) => {
            project(None, all, wall_time)
        }
        _ => Answer::Absent,
    }
}

/// Whether [`answer`] needs more of an item for this than its first [`HEAD_BYTES_MAX`] bytes.
pub fn needs_payload(projection: &Projection) -> bool {
    use Projection::{ExpiryTime, Kind, KindBefore0_4, TimeToLive};
    !matches!(projection, Kind | KindBefore0_4 | TimeToLive | ExpiryTime)
}

/// Whether `bytes` are a string without an expiry.
#[inline]
pub fn is_plain_string(bytes: &[u8]) -> bool {
    bytes.first() == Some(&0)
}

/// What [`answer`] gives when such a string is asked for.
#[inline]
pub fn answer_plain_string(mut bytes: Bytes) -> Answer {
    bytes.advance(HEAD_BYTES_MIN);
    Answer::Value { value: bytes, copy: CopyOffer::None }
}

fn project(
    stored: Option<Stored<'_>>,
    projections: &[Projection],
    wall_time: UnixMillis,
) -> Answer {
    let mut draft = Draft::new(stored, wall_time);
    Answer::Projected(projections.iter().map(|projection| draft.project(projection)).collect())
}
