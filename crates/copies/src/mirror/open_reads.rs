//! Reads that wait at a mirror for the new value of an item that is being written.
//!
//! A key that is written a hundred times a second is revoked for much of the time, and its owner
//! couldn't bear those reads. The refill was asked for because of the write, so nothing is sent for
//! the query. The router sees that the value is new, and has the other answers confirmed.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, probe};
use huddle_wire::mirror::MirrorAnswer;
use huddle_wire::snapshot::Origin;
use huddle_wire::{ConnectionId, RequestId};

use crate::holder::Mark;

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
    /// Copies count only if they are confirmed after this. None if its router trusts clocks.
    pub mark: Option<Mark>,
    pub answers: Vec<MirrorAnswer>,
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

    /// A refill of `key` has come, or was refused. `look_up` is asked once for each read of it.
    pub fn refilled(
        &mut self,
        key: &Bytes,
        mut look_up: impl FnMut(Option<Mark>) -> Option<(Bytes, Origin)>,
    ) {
        for (until, mut read) in std::mem::take(&mut self.reads) {
            for (position, _) in read.awaited.extract_if(.., |(_, awaited)| awaited == key) {
                read.answers[position] = look_up(read.mark)
                    .map_or(MirrorAnswer::Missing, |(value, origin)| {
                        MirrorAnswer::Value(value, origin)
                    });
            }
            match read.awaited.is_empty() {
                true => self.ended.push_back(read),
                false => self.reads.push_back((until, read)),
            }
        }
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
