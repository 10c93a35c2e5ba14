//! Reads that wait at a mirror for the new value of an item that is being written.
//!
//! A key that is written a hundred times a second is revoked for much of the time, and its owner
//! couldn't bear those reads. The refill was asked for because of the write, so nothing is sent for
//! the query. The router sees that the value is new, and has the other answers confirmed.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_wire::mirror::{MirrorAnswer, MirrorReply};
use huddle_wire::{CellId, ConnectionId, KeyHash, RequestId};

use crate::{Held, Lock};

/// After this long, a read goes to the owner for what it still lacks. Measured: at 10 ms, one slow
/// write sent a hot key's readers to its leader, which made the next write slow (`journal/mirrors.md`).
/// A router that tires of waiting sooner goes there by itself.
const WAIT_MAX: Duration = Duration::from_millis(50);
/// Further reads don't wait. Guessed.
const READS_MAX: usize = 512;

/// Whom to answer.
pub type Asker = (ConnectionId, RequestId);

/// A read, with the answers that it has so far.
#[derive(Debug)]
pub(super) struct OpenRead {
    pub asker: Asker,
    pub reply: MirrorReply,
    /// The positions and keys whose refill is awaited. Their answer is "missing" until then.
    pub awaited: Vec<(usize, Bytes)>,
}

#[derive(Debug, Default)]
pub(super) struct Waiting {
    /// Oldest first, each with the end of its wait.
    reads: VecDeque<(Time, OpenRead)>,
    ended: VecDeque<OpenRead>,
}

impl Waiting {
    pub fn add(&mut self, now: Time, read: OpenRead) {
        if read.awaited.is_empty() || self.reads.len() >= READS_MAX {
            return self.ended.push_back(read);
        }
        probe::hit("mirror: a read waited for a refill");
        self.reads.push_back((now + WAIT_MAX, read));
    }

    /// A refill of `key` has come, or was refused. Says how many reads it answered.
    pub fn refilled(&mut self, held: &Lock<Held>, hash: KeyHash, key: &Bytes) -> usize {
        let mut hits = 0;
        for (until, mut read) in std::mem::take(&mut self.reads) {
            for (position, _) in read.awaited.extract_if(.., |(_, awaited)| awaited == key) {
                hits += usize::from(answer(&mut read.reply, position, held, hash, key).is_some());
            }
            match read.awaited.is_empty() {
                true => self.ended.push_back(read),
                false => self.reads.push_back((until, read)),
            }
        }
        hits
    }

    /// The next read that waits no longer.
    pub fn poll(&mut self, now: Time) -> Option<OpenRead> {
        let has_timed_out = |(until, _): &mut (Time, OpenRead)| *until <= now;
        self.ended.pop_front().or_else(|| Some(self.reads.pop_front_if(has_timed_out)?.1))
    }

    pub fn poll_timeout(&self) -> Time {
        self.reads.front().map_or(Time::NEVER, |&(until, _)| until)
    }
}

/// Puts the key's copy in the reply, if its session has one. Returns the owner, and the value's length.
pub(super) fn answer(
    reply: &mut MirrorReply,
    position: usize,
    held: &Lock<Held>,
    hash: KeyHash,
    key: &[u8],
) -> Option<(CellId, usize)> {
    let held = held.read();
    let copy = held.get(hash, key).filter(|_| held.session() == reply.session)?;
    reply.answers[position] = MirrorAnswer::Value(copy.value.clone(), copy.origin);
    reply.expires_at = reply.expires_at.min(copy.expires_at);
    Some((copy.origin.cell, copy.value.len()))
}
