//! The bytes that a client has sent and that haven't been parsed, and how many of them may wait.

use std::io;
use std::pin::pin;
use std::task::{Context, Poll};

use bytes::BytesMut;
use huddle_net::clock;
use huddle_redis::resp::{Command, Limits, Oversized, Parser, ProtocolError};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::task::coop::has_budget_remaining;

use crate::backlog::Backlog;

/// The buffer's size for ordinary commands. Guessed.
pub const INPUT_BYTES_USUAL: usize = 8 << 10;
/// The most read at once, which is about the most in a batch of small commands. Guessed.
pub const READ_BYTES_MAX: usize = 2 << 20;
/// TCP may have held more back behind a read of this much. Derived: its first window is of ten packets.
const LONG_READ_BYTES: usize = 14_000;
/// A longer word gets its room all at once, when this much of its command has come. Guessed: merely declaring it gets
/// a client nothing, and hundreds that wait take little.
const EARNEST_BYTES: usize = 64 << 10;

/// What comes next in the input.
pub enum Parsed {
    Command(Command),
    /// All of it has been dropped.
    Oversized(Oversized),
}

#[derive(Default)]
pub struct Input {
    pub bytes: BytesMut,
    pub parser: Parser,
    pub backlog: Backlog,
    pub has_ended: bool,
    /// Whether more may have arrived than the last read took: it was cut short, or it was long.
    pub may_have_more: bool,
    /// All that the connection has ever read.
    pub received_bytes: u64,
    /// The size of the allocation that `bytes` is the end of.
    allocated_bytes: usize,
    /// How much had come of the next command, if the parser found that it wasn't whole.
    unfinished_bytes: usize,
    /// Where the buffer is to end, if room has been sought for a long word of that command.
    long_end: usize,
    /// The command that is being dropped. `bytes` begins somewhere inside it.
    oversized: Option<Oversized>,
}

impl Input {
    pub fn new(connection_id: u64) -> Self {
        Self { backlog: Backlog::new(connection_id), ..Self::default() }
    }

    /// How long it may grow: by `read_ahead_bytes`, or as the next command needs. There is room to
    /// read past the longest command, so that a longer one is seen to be so.
    pub fn bytes_max(&self, read_ahead_bytes: usize, limits: Limits) -> usize {
        let wanted_bytes = read_ahead_bytes.max(2 * self.unfinished_bytes);
        wanted_bytes.clamp(INPUT_BYTES_USUAL, limits.bytes_max + INPUT_BYTES_USUAL)
    }

    /// Reads all that has come, within bounds, so that a pipeline makes a large batch. Gives the
    /// number of bytes, which is zero at the end.
    pub fn poll_read(
        &mut self,
        context: &mut Context,
        stream: &mut (impl AsyncRead + Unpin),
        bytes_max: usize,
    ) -> Poll<io::Result<usize>> {
        let (bytes_before, had_ended) = (self.bytes.len(), self.has_ended);
        let mut bytes_max = bytes_max.min(bytes_before + READ_BYTES_MAX);
        if bytes_before < self.long_end {
            bytes_max = bytes_max.min(self.long_end);
        }
        while !self.has_ended && self.bytes.len() < bytes_max {
            // While commands still share the buffer, what is left of it will do.
            if self.bytes.is_empty() {
                _ = self.bytes.try_reclaim(INPUT_BYTES_USUAL / 2);
            }
            if self.bytes.len() == self.bytes.capacity() {
                self.bytes.reserve(self.bytes.len().max(INPUT_BYTES_USUAL / 2));
                self.allocated_bytes = self.allocated_bytes.max(self.bytes.capacity());
            }
            let Poll::Ready(count) = pin!(stream.read_buf(&mut self.bytes)).poll(context)? else {
                break;
            };
            self.has_ended = count == 0;
        }
        let count = self.bytes.len() - bytes_before;
        let was_cut_short = self.bytes.len() >= bytes_max || !has_budget_remaining();
        self.may_have_more = !self.has_ended && (was_cut_short || count >= LONG_READ_BYTES);
        self.received_bytes += count as u64;
        if count > 0 {
            self.backlog.forget_parsed(bytes_before);
            self.backlog.note_read(clock::now(), count);
            self.backlog.note_ending(&self.bytes, was_cut_short);
        } else {
            self.backlog.note_silence(clock::now);
        }
        self.backlog.set_held_back(self.bytes.len() >= bytes_max.min(READ_BYTES_MAX));
        if count > 0 || self.has_ended != had_ended {
            Poll::Ready(Ok(count))
        } else {
            Poll::Pending
        }
    }

    /// Takes the next whole command. One that passes `limits` is an error, unless it `may_drop` it.
    pub fn parse(
        &mut self,
        limits: Limits,
        may_drop: bool,
    ) -> Result<Option<Parsed>, ProtocolError> {
        let mut oversized = match self.oversized.take() {
            Some(oversized) => oversized,
            None => {
                let parsed = self.parser.next(&mut self.bytes, limits);
                self.unfinished_bytes = if parsed == Ok(None) { self.bytes.len() } else { 0 };
                self.long_end = if parsed == Ok(None) { self.long_end } else { 0 };
                match parsed {
                    Err(error) if may_drop => {
                        self.parser = Parser::default();
                        Oversized::begin(error, &mut self.bytes).ok_or(error)?
                    }
                    parsed => return parsed.map(|command| command.map(Parsed::Command)),
                }
            }
        };
        if oversized.drop_from(&mut self.bytes)? {
            Ok(Some(Parsed::Oversized(oversized)))
        } else if self.has_ended {
            Err(oversized.limit)
        } else {
            self.oversized = Some(oversized);
            Ok(None)
        }
    }

    /// Whether the next command has a word that needs room of its own.
    pub fn awaits_long_word(&self) -> bool {
        self.parser.awaited_argument(&self.bytes).is_some_and(|word| word.len() > READ_BYTES_MAX)
    }

    /// Once for each long word that has begun to arrive: the buffer that it needs.
    pub fn take_long_word(&mut self, limits: Limits) -> Option<usize> {
        let word = self
            .parser
            .awaited_argument(&self.bytes)
            .filter(|_| self.bytes.len() >= EARNEST_BYTES)?;
        if word.len() <= READ_BYTES_MAX || word.end <= self.long_end || word.end > limits.bytes_max
        {
            return None;
        }
        self.long_end = word.end + INPUT_BYTES_USUAL;
        Some(self.long_end)
    }

    /// Gives it a buffer of exactly this size.
    pub fn grow_to(&mut self, buffer_bytes: usize) {
        let mut bytes = BytesMut::with_capacity(buffer_bytes);
        bytes.extend_from_slice(&self.bytes);
        (self.bytes, self.allocated_bytes) = (bytes, buffer_bytes);
    }

    /// Drops the command that has that word.
    pub fn drop_long_command(&mut self) {
        (self.parser, self.unfinished_bytes, self.long_end) = Default::default();
        self.oversized = Oversized::begin(ProtocolError::NoRoom, &mut self.bytes);
    }

    /// Whether it stands inside an oversized command.
    pub fn is_dropping(&self) -> bool {
        self.oversized.is_some()
    }

    /// Whether nothing has come of a next command.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty() && !self.is_dropping()
    }

    /// How much of the buffer that [`Self::held_bytes`] counts has been parsed.
    pub fn parsed_bytes(&self) -> usize {
        self.allocated_bytes.saturating_sub(self.bytes.capacity())
    }

    pub fn held_bytes(&self) -> usize {
        self.allocated_bytes + self.parser.held_bytes()
    }

    /// About how much the next read may add to that, since a full buffer is doubled.
    pub fn growth_bytes(&self) -> usize {
        let length = self.bytes.len() + READ_BYTES_MAX;
        let fits = length <= self.bytes.capacity();
        if fits { 0 } else { (2 * length).saturating_sub(self.allocated_bytes) }
    }

    /// Lets go of a large buffer once little of it is in use.
    pub fn shrink(&mut self) {
        if self.allocated_bytes > (self.bytes.len() * 4).max(self.long_end).max(INPUT_BYTES_USUAL) {
            self.bytes = BytesMut::from(&self.bytes[..]);
            self.allocated_bytes = self.bytes.capacity();
        }
    }
}
