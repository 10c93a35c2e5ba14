//! How large a connection's batches should be, and how much room their replies need.
//!
//! The size of a reply is unknown until it arrives, so each batch is sized by the ones before it. A wrong guess
//! costs a round trip and no more, since a batch that doesn't fit does nothing. No guess cuts a run of reads.

use std::time::Duration;

use super::cutting::KEYS_MAX;
use super::{Kind, Running};

/// The replies that a batch of several commands aims for. Guessed: a hundred values of 64 KiB are still one query.
pub(super) const REPLY_BYTES_USUAL: usize = 8 << 20;
/// Any commit's replies have this much room. Guessed: most values that a write gives back.
const WRITE_REPLY_BYTES_MIN: usize = 8 << 10;
/// And this much more for each key. Derived: an error of Redis.
const STEP_REPLY_BYTES: usize = 80;
/// A connection's first commit has at most so many commands. Guessed: they end in time even if each rewrites a large item.
const FIRST_WRITES_MAX: usize = 64;
/// So many scripts may share a commit. Guessed.
const PROGRAMS_MAX: usize = 32;
/// A commit is quick if it takes less than one part in this many of a deadline, and slow at four times that.
/// Guessed: twice a quick one is far from a deadline.
const QUICK_DIVISOR: u32 = 16;
/// So many keys answered in order let one more be read ahead. Derived: a fifth at most is then read in vain.
const KEYS_PER_KEY_AHEAD: usize = 4;

pub(super) struct Sizes {
    /// The most keys of a batch of reads that have room, and that are likely to be answered in order.
    read_keys_max: usize,
    ordered_keys_max: usize,
    /// The most commands in a commit, and in one that is made beside the gateway.
    pub writes_max: usize,
    pub programs_max: usize,
    bytes_per_read_key: usize,
    /// A fading maximum of what a commit's replies took.
    write_reply_bytes: usize,
    /// What the oldest command is known to need.
    needed_bytes: usize,
}

impl Default for Sizes {
    fn default() -> Self {
        Self {
            read_keys_max: KEYS_MAX,
            ordered_keys_max: KEYS_MAX,
            writes_max: FIRST_WRITES_MAX,
            programs_max: 1,
            bytes_per_read_key: 0,
            write_reply_bytes: 0,
            needed_bytes: 0,
        }
    }
}

impl Sizes {
    pub fn reply_bytes(&self, kind: Kind, keys: usize) -> usize {
        let guess = match kind {
            Kind::Queries => keys.saturating_mul(self.bytes_per_read_key),
            _ => WRITE_REPLY_BYTES_MIN + keys * STEP_REPLY_BYTES + 2 * self.write_reply_bytes,
        };
        guess.min(REPLY_BYTES_USUAL).max(self.needed_bytes)
    }

    /// Until the oldest command is answered, every batch has at least this much room.
    pub fn need(&mut self, bytes: usize) {
        self.needed_bytes = bytes;
    }

    pub fn keys_with_room(&self) -> usize {
        self.read_keys_max
    }

    pub fn read_keys_max(&self) -> usize {
        self.read_keys_max.min(self.ordered_keys_max)
    }

    /// What followed the first `keys` keys of a batch must go again, since those may have seen a later write.
    pub fn note_disorder(&mut self, keys: usize) {
        self.ordered_keys_max = keys;
    }

    pub fn note_read(&mut self, keys: usize, value_bytes: usize) {
        self.ordered_keys_max =
            KEYS_MAX.min(self.ordered_keys_max + keys.div_ceil(KEYS_PER_KEY_AHEAD));
        self.bytes_per_read_key = value_bytes.div_ceil(keys.max(1));
        self.read_keys_max =
            (REPLY_BYTES_USUAL / self.bytes_per_read_key.max(1)).clamp(1, KEYS_MAX);
    }

    /// Values that found no room tell of sizes too. Otherwise each read of a pipeline that is being refused would be
    /// fetched first, and only then wait for its room.
    pub fn note_overflow(&mut self, keys: usize, value_bytes: usize) {
        self.bytes_per_read_key = self.bytes_per_read_key.max(value_bytes / keys.max(1));
    }

    pub fn note_ended(
        &mut self,
        running: Running,
        reply_bytes: usize,
        took: Duration,
        deadline: Duration,
    ) {
        self.write_reply_bytes = reply_bytes.max(self.write_reply_bytes / 2);
        let (window, most) = self.window(running.kind);
        if took < deadline / QUICK_DIVISOR {
            let fitting = running.commands * (REPLY_BYTES_USUAL / 2) / reply_bytes.max(1);
            *window = most.min((*window).max(2 * running.commands)).min(fitting.max(1));
        } else if took > deadline / QUICK_DIVISOR * 4 && running.commands > 1 {
            *window = running.commands / 2;
        }
    }

    /// The next commit has at most so many commands.
    pub fn cut_at(&mut self, kind: Kind, commands: usize) {
        *self.window(kind).0 = commands.max(1);
    }

    /// A batch of `keys` keys was too much.
    pub fn shrink(&mut self, running: Running, keys: usize) {
        match running.kind {
            Kind::Queries => self.read_keys_max = (keys / 4).max(1),
            Kind::Program => self.cut_at(running.kind, 1),
            kind => self.cut_at(kind, running.commands / 4),
        }
    }

    fn window(&mut self, kind: Kind) -> (&mut usize, usize) {
        match kind {
            Kind::Program => (&mut self.programs_max, PROGRAMS_MAX),
            _ => (&mut self.writes_max, KEYS_MAX),
        }
    }
}
