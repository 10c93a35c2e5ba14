//! The frames of reads at a mirror. As in `reads`, keys and values are slices of the frame.
//!
//! ```text
//! request  2, postcard(id, cell, history, width, fence), count: u32,
//!          then for each key: postcard(its owner), length: u32, the key's bytes
//! reply    2, postcard(id, term, leader, load, width_max, session, expires_at), count: u32,
//!          then for each answer: a value's length or one of two larger numbers: u32,
//!          then for each value: postcard(its origin),
//!          then all the values, end to end
//! ```

use bytes::{BufMut, Bytes, BytesMut};

use super::reads::Cursor;
use super::{Malformed, put_postcard};
use crate::data::{Reply, ReplyBody, Request, RequestBody};
use crate::mirror::{MirrorAnswer, MirrorRead, MirrorReply};

/// The first byte of these frames.
pub(super) const MIRROR_READ: u8 = 2;

const MISSING: usize = u32::MAX as usize;
const DECLINED: usize = MISSING - 1;

pub(super) fn put_request(head: &mut BytesMut, request: &Request, read: &MirrorRead) {
    head.reserve(32 + read.keys.iter().map(|(_, key)| 7 + key.len()).sum::<usize>());
    head.put_u8(MIRROR_READ);
    put_postcard(head, &(request.id, request.cell, request.history, read.width, read.fence));
    head.put_u32_le(read.keys.len() as u32);
    for (owner, key) in &read.keys {
        put_postcard(head, owner);
        head.put_u32_le(key.len() as u32);
        head.extend_from_slice(key);
    }
}

/// The frame's first byte must be [`MIRROR_READ`].
pub(super) fn take_request(frame: &Bytes) -> Result<Request, Malformed> {
    let mut cursor = Cursor(&frame[1..]);
    let (id, cell, history, width, fence) = cursor.postcard()?;
    let count = cursor.count()?;
    let mut keys = Vec::with_capacity(count);
    for _ in 0..count {
        let (owner, length) = (cursor.postcard()?, cursor.length()?);
        keys.push((owner, frame.slice_ref(cursor.take(length)?)));
    }
    cursor.finish()?;
    Ok(Request { id, cell, history, body: RequestBody::Mirror(MirrorRead { width, fence, keys }) })
}

pub(super) fn put_reply(head: &mut BytesMut, reply: &Reply, body: &MirrorReply) {
    let &Reply { id, term, leader, load, .. } = reply;
    head.reserve(64 + 4 * body.answers.len());
    head.put_u8(MIRROR_READ);
    put_postcard(head, &(id, term, leader, load, body.width_max, body.session, body.expires_at));
    head.put_u32_le(body.answers.len() as u32);
    for answer in &body.answers {
        head.put_u32_le(match answer {
            MirrorAnswer::Value(value, _) => value.len(),
            MirrorAnswer::Missing => MISSING,
            MirrorAnswer::Declined => DECLINED,
        } as u32);
    }
    for answer in &body.answers {
        if let MirrorAnswer::Value(_, origin) = answer {
            put_postcard(head, origin);
        }
    }
}

/// The values that follow a reply's head; none if it is another kind of reply.
pub(super) fn values(body: &ReplyBody) -> impl Iterator<Item = &Bytes> {
    let answers = if let ReplyBody::Mirror(reply) = body { &reply.answers[..] } else { &[] };
    answers.iter().filter_map(|answer| match answer {
        MirrorAnswer::Value(value, _) => Some(value),
        MirrorAnswer::Missing | MirrorAnswer::Declined => None,
    })
}

/// The frame's first byte must be [`MIRROR_READ`].
pub(super) fn take_reply(frame: &Bytes) -> Result<Reply, Malformed> {
    let mut cursor = Cursor(&frame[1..]);
    let (id, term, leader, load, width_max, session, expires_at) = cursor.postcard()?;
    let count = cursor.count()?;
    let lengths = cursor.take(4 * count)?.as_chunks().0;
    let lengths = lengths.iter().map(|&length| u32::from_le_bytes(length) as usize);
    let mut answers = Vec::with_capacity(count);
    for length in lengths.clone() {
        answers.push(match length {
            MISSING => MirrorAnswer::Missing,
            DECLINED => MirrorAnswer::Declined,
            _ => MirrorAnswer::Value(Bytes::new(), cursor.postcard()?),
        });
    }
    for (answer, length) in answers.iter_mut().zip(lengths) {
        if let MirrorAnswer::Value(value, _) = answer {
            *value = frame.slice_ref(cursor.take(length)?);
        }
    }
    cursor.finish()?;
    let body = ReplyBody::Mirror(MirrorReply { width_max, session, expires_at, answers });
    Ok(Reply { id, term, leader, load, body })
}
