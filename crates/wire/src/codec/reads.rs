//! The data port's frames. The first byte tells a read from anything else, which is postcard.
//!
//! ```text
//! request  1, postcard(id, cell, history, mode, sent, rank, wants_values, summary, limit, asks, repeat, borrow, as_of, proofs),
//!          count: u32, then where each key ends: u32, then all the keys, end to end
//! reply    1, postcard(id, term, leader, load, waited_millis, cutoffs, floor, dates, word, lent, stamps),
//!          count: u32, bytes of the block: u32,
//!          then for each answer: kind: u8, and a value's length: u32, or postcard(the rest),
//!          then the block: all the values, as `framed` describes
//! ```

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::de::DeserializeOwned;

use super::{Malformed, Message, from_postcard, put_postcard};
use crate::CellId;
use crate::ask::Told;
use crate::data::{Answer, Heading, Read, ReadMode, Reply, ReplyBody, Request, RequestBody};
use crate::framed::{self, Span, UNCOPIED_BYTES_MIN, framed_bytes};
use crate::keys::Keys;

const POSTCARD: u8 = 0;
const READ: u8 = 1;

const VALUE: u8 = 0;
const PRESENT: u8 = 3;
const ABSENT: u8 = 4;
const REDIRECT: u8 = 5;
const AGAIN: u8 = 6;
const ASK_LEADER: u8 = 7;
const NOT_A_STRING: u8 = 8;
const TOLD: u8 = 9;
const UNCHANGED: u8 = 10;
const IN_DOUBT: u8 = 11;
/// The usual case of [`TOLD`]: one reply, for a key that exists. Its length and its bytes follow.
const TOLD_ONCE: u8 = 12;

/// Far above the limit on a request's keys, so that a cell can refuse a long request with a reply,
/// and low enough that a frame of empty keys can't make us allocate much. Guessed.
const COUNT_MAX: usize = 1 << 16;
/// Replies to asks may be kept for long, so those of a shorter head are views of a copy of it. A longer one fills
/// enough of the buffer that it was received in. Derived: a quarter of the most that is read ahead.
const UNCOPIED_HEAD_BYTES_MIN: usize = 128 << 10;

impl Heading {
    /// That of a request's frame. It looks at only the first few bytes.
    pub fn of(frame: &[u8]) -> Result<Self, Malformed> {
        let mut cursor = Cursor(frame);
        let is_read = cursor.is_read()?;
        let (id, _, _): (_, CellId, u64) = cursor.postcard()?;
        if is_read {
            cursor.postcard::<ReadMode>()?;
        }
        let (sent, rank) = cursor.postcard()?;
        // No cutoff refuses anything else, since an earlier copy of a commit may have been applied.
        Ok(Self { id, sent, rank: if is_read { rank } else { Default::default() } })
    }
}

impl Message for Request {
    fn encode_head(&self, head: &mut BytesMut) {
        let RequestBody::Read(read) = &self.body else {
            head.put_u8(POSTCARD);
            return put_postcard(head, self);
        };
        let Read {
            mode,
            wants_values,
            keys,
            proofs,
            asks,
            reply_bytes_max,
            summary,
            repeat,
            borrow,
            as_of,
        } = read;
        head.reserve(128 + size_of_val(keys.ends()) + keys.joined().len());
        head.put_u8(READ);
        put_postcard(
            head,
            &(self.id, self.cell, self.history, mode, self.sent, self.rank, wants_values, summary),
        );
        put_postcard(head, &(reply_bytes_max, asks, repeat, borrow, as_of, proofs));
        head.put_u32_le(keys.len() as u32);
        keys.ends().iter().for_each(|end| head.extend_from_slice(&end.to_le_bytes()));
        head.extend_from_slice(keys.joined());
    }

    fn decode(frame: Bytes) -> Result<Self, Malformed> {
        let mut cursor = Cursor(&frame);
        if !cursor.is_read()? {
            return from_postcard(cursor.0);
        }
        let (id, cell, history, mode, sent, rank, wants_values, summary) = cursor.postcard()?;
        let (reply_bytes_max, asks, repeat, borrow, as_of, proofs) = cursor.postcard()?;
        let count = cursor.count()?;
        let ends = cursor.take(count * size_of::<u32>())?.as_chunks().0.iter();
        let keys =
            Keys::from_parts(cursor.0, ends.copied().map(u32::from_le_bytes)).ok_or(Malformed)?;
        let read = Read {
            mode,
            wants_values,
            keys,
            proofs,
            asks,
            reply_bytes_max,
            summary,
            repeat,
            borrow,
            as_of,
        };
        Ok(Self { id, cell, history, sent, rank, body: RequestBody::Read(read) })
    }
}

impl Message for Reply {
    fn encode_head(&self, head: &mut BytesMut) {
        let ReplyBody::Read { answers, dates, word, lent, stamps, looks, .. } = &self.body else {
            head.put_u8(POSTCARD);
            return put_postcard(head, self);
        };
        let told_bytes = |answer: &Answer| match answer {
            Answer::Told { told, .. } => told.iter().map(Told::size_bytes).sum(),
            _ => 0,
        };
        head.reserve(128 + answers.iter().map(|it| 5 + told_bytes(it)).sum::<usize>());
        head.put_u8(READ);
        put_postcard(
            head,
            &(
                self.id,
                self.term,
                self.leader,
                self.load,
                self.waited_millis,
                self.cutoffs,
                self.floor,
                dates,
                word,
                lent,
                stamps,
                looks,
            ),
        );
        head.put_u32_le(answers.len() as u32);
        head.put_u32_le(
            answers.iter().filter_map(Answer::value_bytes).map(framed_bytes).sum::<usize>() as u32,
        );
        answers.iter().for_each(|answer| put_answer(head, answer));
    }

    fn attach(&self, attach: impl FnMut(Bytes)) {
        if let ReplyBody::Read { answers, framed, .. } = &self.body {
            attach_values(answers, framed, attach);
        }
    }

    fn decode(frame: Bytes) -> Result<Self, Malformed> {
        let mut cursor = Cursor(&frame);
        if !cursor.is_read()? {
            return from_postcard(cursor.0);
        }
        let (
            id,
            term,
            leader,
            load,
            waited_millis,
            cutoffs,
            floor,
            dates,
            word,
            lent,
            stamps,
            looks,
        ) = cursor.postcard()?;
        let count = cursor.count()?;
        let block_bytes = cursor.length()?;
        let head_bytes = cursor.0.len().checked_sub(block_bytes).ok_or(Malformed)?;
        let mut head = Cursor(cursor.take(head_bytes)?);
        let (mut answers, mut unread) = (Vec::with_capacity(count), 0..block_bytes);
        let (whole_head, mut shared_head) = (head.0, None);
        for _ in 0..count {
            match head.0 {
                [VALUE, rest @ ..] => {
                    head.0 = rest;
                    let span =
                        Span::at(unread.start, head.length()?, unread.end).ok_or(Malformed)?;
                    unread.start = span.framed().end;
                    answers.push(Answer::Framed { span });
                }
                [TOLD_ONCE, rest @ ..] => {
                    head.0 = rest;
                    let (length, start) = (head.length()?, head_bytes - head.0.len());
                    head.take(length)?;
                    let all = shared_head.get_or_insert_with(|| match head_bytes {
                        UNCOPIED_HEAD_BYTES_MIN.. => frame.slice_ref(whole_head),
                        _ => Bytes::copy_from_slice(whole_head),
                    });
                    let told = vec![Told::Reply(all.slice(start..start + length))];
                    answers.push(Answer::Told { exists: true, told });
                }
                _ => answers.push(take_other_answer(&mut head)?),
            }
        }
        head.finish()?;
        unread.is_empty().then_some(()).ok_or(Malformed)?;
        let framed = frame.slice_ref(cursor.0);
        Ok(Self {
            id,
            term,
            leader,
            load,
            waited_millis,
            cutoffs,
            floor,
            body: ReplyBody::Read { answers, framed, dates, word, lent, stamps, looks },
        })
    }
}

/// Values that lie end to end in `framed` make one piece, and so do short ones that have yet to be framed.
fn attach_values(answers: &[Answer], framed: &Bytes, mut attach: impl FnMut(Bytes)) {
    let mut values = answers.iter().filter(|it| it.value_bytes().is_some()).peekable();
    while let Some(first) = values.peek() {
        match first {
            Answer::Framed { span } => {
                let mut run = span.framed().start..span.framed().start;
                while let Some(Answer::Framed { span }) = values.peek()
                    && span.framed().start == run.end
                {
                    run.end = span.framed().end;
                    values.next();
                }
                attach(framed.slice(run));
            }
            Answer::Value { value } if value.len() >= UNCOPIED_BYTES_MIN => {
                let mut header = Vec::new();
                framed::put_header(&mut header, value.len());
                [header.into(), value.clone(), framed::ENDING.into()]
                    .into_iter()
                    .for_each(&mut attach);
                values.next();
            }
            _ => {
                let short = values.clone().map_while(|answer| match answer {
                    Answer::Value { value } if value.len() < UNCOPIED_BYTES_MIN => Some(value),
                    _ => None,
                });
                let mut block =
                    Vec::with_capacity(short.clone().map(|it| framed_bytes(it.len())).sum());
                short.zip(&mut values).for_each(|(value, _)| _ = Span::append(&mut block, value));
                attach(block.into());
            }
        }
    }
}

#[inline]
fn put_answer(head: &mut BytesMut, answer: &Answer) {
    let mut put_value = |value_bytes: usize| {
        let mut entry = [VALUE; 5];
        entry[1..].copy_from_slice(&(value_bytes as u32).to_le_bytes());
        head.extend_from_slice(&entry);
    };
    match answer {
        Answer::Value { value } => put_value(value.len()),
        Answer::Framed { span } => put_value(span.value_bytes()),
        Answer::Present => head.put_u8(PRESENT),
        Answer::NotAString => head.put_u8(NOT_A_STRING),
        Answer::Told { exists, told } => {
            if let (true, [Told::Reply(reply)]) = (exists, &told[..]) {
                head.put_u8(TOLD_ONCE);
                head.put_u32_le(reply.len() as u32);
                return head.extend_from_slice(reply);
            }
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

fn take_other_answer(head: &mut Cursor) -> Result<Answer, Malformed> {
    match head.byte()? {
        PRESENT => Ok(Answer::Present),
        NOT_A_STRING => Ok(Answer::NotAString),
        TOLD => head.postcard().map(|(exists, told)| Answer::Told { exists, told }),
        ABSENT => Ok(Answer::Absent),
        REDIRECT => head.postcard().map(Answer::Redirect),
        UNCHANGED => Ok(Answer::Unchanged),
        AGAIN => Ok(Answer::Again),
        ASK_LEADER => Ok(Answer::AskLeader),
        IN_DOUBT => Ok(Answer::InDoubt),
        _ => Err(Malformed),
    }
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
