//! The data port's frames. The first byte tells a read from anything else, which is postcard.
//!
//! ```text
//! request  1, postcard(id, cell, history, fences_after, mode, wants_values, summary, limit, asks, repeat, borrow), count: u32,
//!          then for each key: flags: u8, [postcard(proof)], length: u32, the key's bytes
//! reply    1, postcard(id, term, leader, load, news, dates, word, lent),
//!          count: u32, bytes of all values: u32,
//!          then for each answer: kind: u8, and a value's length: u32, or postcard(the rest),
//!          then all the values, end to end
//! ```

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::de::DeserializeOwned;

use super::mirror_reads::{self, MIRROR_READ};
use super::{Malformed, Message, from_postcard, put_postcard};
use crate::data::{Answer, CopyOffer, Lookup, Read, Reply, ReplyBody, Request, RequestBody};

const POSTCARD: u8 = 0;
const READ: u8 = 1;

const HAS_PROOF: u8 = 1;

const VALUE: u8 = 0;
const VALUE_COPY_ADVISED: u8 = 1;
const PRESENT: u8 = 3;
const ABSENT: u8 = 4;
const REDIRECT: u8 = 5;
const AGAIN: u8 = 6;
const ASK_LEADER: u8 = 7;
const NOT_A_STRING: u8 = 8;
const TOLD: u8 = 9;
const UNCHANGED: u8 = 10;
const IN_DOUBT: u8 = 11;

/// Far above the limit on a request's keys, so that a cell can refuse a long request with a reply,
/// and low enough that a frame of empty keys can't make us allocate much. Guessed.
const COUNT_MAX: usize = 1 << 16;

impl Message for Request {
    fn encode_head(&self, head: &mut BytesMut) {
        if let RequestBody::Mirror(read) = &self.body {
            return mirror_reads::put_request(head, self, read);
        }
        let RequestBody::Read(read) = &self.body else {
            head.put_u8(POSTCARD);
            return put_postcard(head, self);
        };
        let Read {
            fences_after,
            mode,
            wants_values,
            lookups,
            asks,
            reply_bytes_max,
            summary,
            repeat,
            borrow,
        } = read;
        head.reserve(128 + lookups.iter().map(|lookup| 5 + lookup.key.len()).sum::<usize>());
        head.put_u8(READ);
        put_postcard(
            head,
            &(self.id, self.cell, self.history, fences_after, mode, wants_values, summary),
        );
        put_postcard(head, &(reply_bytes_max, asks, repeat, borrow));
        head.put_u32_le(lookups.len() as u32);
        for Lookup { key, proof } in lookups {
            head.put_u8(u8::from(proof.is_some()) * HAS_PROOF);
            if let Some(proof) = proof {
                put_postcard(head, proof);
            }
            head.put_u32_le(key.len() as u32);
            head.extend_from_slice(key);
        }
    }

    fn decode(frame: Bytes) -> Result<Self, Malformed> {
        if frame.first() == Some(&MIRROR_READ) {
            return mirror_reads::take_request(&frame);
        }
        let mut cursor = Cursor(&frame);
        if !cursor.is_read()? {
            return from_postcard(cursor.0);
        }
        let (id, cell, history, fences_after, mode, wants_values, summary) = cursor.postcard()?;
        let (reply_bytes_max, asks, repeat, borrow) = cursor.postcard()?;
        let count = cursor.count()?;
        let mut lookups = Vec::with_capacity(count);
        for _ in 0..count {
            let flags = cursor.byte()?;
            let proof = if flags & HAS_PROOF == 0 { None } else { Some(cursor.postcard()?) };
            let length = cursor.length()?;
            let key = frame.slice_ref(cursor.take(length)?);
            lookups.push(Lookup { key, proof });
        }
        cursor.finish()?;
        let read = Read {
            fences_after,
            mode,
            wants_values,
            lookups,
            asks,
            reply_bytes_max,
            summary,
            repeat,
            borrow,
        };
        Ok(Self { id, cell, history, body: RequestBody::Read(read) })
    }
}

impl Message for Reply {
    fn encode_head(&self, head: &mut BytesMut) {
        if let ReplyBody::Mirror(body) = &self.body {
            return mirror_reads::put_reply(head, self, body);
        }
        let ReplyBody::Read { answers, news, dates, word, lent } = &self.body else {
            head.put_u8(POSTCARD);
            return put_postcard(head, self);
        };
        head.reserve(128 + 5 * answers.len());
        head.put_u8(READ);
        put_postcard(head, &(self.id, self.term, self.leader, self.load, news, dates, word, lent));
        head.put_u32_le(answers.len() as u32);
        head.put_u32_le(self.attachments().map(Bytes::len).sum::<usize>() as u32);
        answers.iter().for_each(|answer| put_answer(head, answer));
    }

    fn attachments(&self) -> impl Iterator<Item = &Bytes> {
        let answers = match &self.body {
            ReplyBody::Read { answers, .. } => &answers[..],
            _ => &[],
        };
        let values = answers.iter().filter_map(|answer| match answer {
            Answer::Value { value, .. } => Some(value),
            _ => None,
        });
        values.chain(mirror_reads::values(&self.body))
    }

    fn decode(frame: Bytes) -> Result<Self, Malformed> {
        if frame.first() == Some(&MIRROR_READ) {
            return mirror_reads::take_reply(&frame);
        }
        let mut cursor = Cursor(&frame);
        if !cursor.is_read()? {
            return from_postcard(cursor.0);
        }
        let (id, term, leader, load, news, dates, word, lent) = cursor.postcard()?;
        let count = cursor.count()?;
        let value_bytes = cursor.length()?;
        let head_bytes = cursor.0.len().checked_sub(value_bytes).ok_or(Malformed)?;
        let mut head = Cursor(cursor.take(head_bytes)?);
        let mut answers = Vec::with_capacity(count);
        for _ in 0..count {
            answers.push(take_answer(&frame, &mut head, &mut cursor)?);
        }
        head.finish()?;
        cursor.finish()?;
        Ok(Self {
            id,
            term,
            leader,
            load,
            body: ReplyBody::Read { answers, news, dates, word, lent },
        })
    }
}

fn put_answer(head: &mut BytesMut, answer: &Answer) {
    match answer {
        Answer::Value { value, copy } => {
            head.put_u8(match copy {
                CopyOffer::None => VALUE,
                CopyOffer::Advised => VALUE_COPY_ADVISED,
            });
            head.put_u32_le(value.len() as u32);
        }
        Answer::Present => head.put_u8(PRESENT),
        Answer::NotAString => head.put_u8(NOT_A_STRING),
        Answer::Told { exists, told } => {
            head.put_u8(TOLD);
            put_postcard(head, &(exists, told));
        }
        Answer::Absent => head.put_u8(ABSENT),
        Answer::Redirect(redirect) => {
            head.put_u8(REDIRECT);
            put_postcard(head, redirect);
        }
        Answer::Unchanged => head.put_u8(UNCHANGED),
        Answer::Again => head.put_u8(AGAIN),
        Answer::AskLeader => head.put_u8(ASK_LEADER),
        Answer::InDoubt => head.put_u8(IN_DOUBT),
    }
}

#[inline]
fn take_answer(frame: &Bytes, head: &mut Cursor, values: &mut Cursor) -> Result<Answer, Malformed> {
    let copy = match head.byte()? {
        VALUE => CopyOffer::None,
        VALUE_COPY_ADVISED => CopyOffer::Advised,
        PRESENT => return Ok(Answer::Present),
        NOT_A_STRING => return Ok(Answer::NotAString),
        TOLD => return head.postcard().map(|(exists, told)| Answer::Told { exists, told }),
        ABSENT => return Ok(Answer::Absent),
        REDIRECT => return head.postcard().map(Answer::Redirect),
        UNCHANGED => return Ok(Answer::Unchanged),
        AGAIN => return Ok(Answer::Again),
        ASK_LEADER => return Ok(Answer::AskLeader),
        IN_DOUBT => return Ok(Answer::InDoubt),
        _ => return Err(Malformed),
    };
    Ok(Answer::Value { value: frame.slice_ref(values.take(head.length()?)?), copy })
}

/// The part of a frame that hasn't been read yet.
pub(super) struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    fn byte(&mut self) -> Result<u8, Malformed> {
        self.0.try_get_u8().map_err(|_| Malformed)
    }

    /// Takes the frame's first byte.
    fn is_read(&mut self) -> Result<bool, Malformed> {
        match self.byte()? {
            READ => Ok(true),
            POSTCARD => Ok(false),
            _ => Err(Malformed),
        }
    }

    pub fn length(&mut self) -> Result<usize, Malformed> {
        self.0.try_get_u32_le().map(|length| length as usize).map_err(|_| Malformed)
    }

    /// A number of entries, each of at least one byte.
    pub fn count(&mut self) -> Result<usize, Malformed> {
        let count = self.length()?;
        if count <= COUNT_MAX.min(self.0.len()) { Ok(count) } else { Err(Malformed) }
    }

    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..length).ok_or(Malformed)
    }

    pub fn postcard<T: DeserializeOwned>(&mut self) -> Result<T, Malformed> {
        let (value, rest) = postcard::take_from_bytes(self.0).map_err(|_| Malformed)?;
        self.0 = rest;
        Ok(value)
    }

    pub fn finish(self) -> Result<(), Malformed> {
        if self.0.is_empty() { Ok(()) } else { Err(Malformed) }
    }
}
