//! Cuts a stream of bytes into commands, each a list of arguments.
//!
//! Invariants: a declared length reserves nothing, so memory follows the bytes really received; no
//! byte is examined twice, however slowly it comes, but for the few of one length; and arguments
//! are views of the input, not copies.

use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};
use smallvec::SmallVec;

use super::split_words;

/// The longest line that gives a length, with its marker and line ending.
const LENGTH_LINE_BYTES_MAX: usize = 16;
/// The longest inline command, as in Redis.
const INLINE_BYTES_MAX: usize = 64 << 10;
/// The parser keeps room for this many arguments between commands. Guessed.
const KEPT_ARGUMENTS_MAX: usize = 256;

/// A command's arguments. One alone takes no allocation, which matters in a pipeline of `GET`s.
pub type Words = SmallVec<[Bytes; 1]>;

/// One command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    /// None for a blank line or an empty array.
    pub name: Option<Bytes>,
    /// The words after the name.
    pub arguments: Words,
}

impl Command {
    /// The name and the arguments.
    pub fn into_words(self) -> Vec<Bytes> {
        self.name.into_iter().chain(self.arguments).collect()
    }
}

/// How large a command may be.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Arguments, the command's name included.
    pub arguments_max: usize,
    /// Bytes on the wire.
    pub bytes_max: usize,
}

/// Why a stream can't be read any further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    /// A length isn't a number.
    #[error("invalid length")]
    InvalidLength,
    /// An array holds something else.
    #[error("expected a bulk string")]
    ExpectedBulk,
    /// A bulk string is longer than it said.
    #[error("expected a line ending after a bulk string")]
    ExpectedLineEnding,
    /// An inline command's quotes don't pair up.
    #[error("unbalanced quotes in request")]
    UnbalancedQuotes,
    /// See [`Limits::arguments_max`].
    #[error("a command may have at most {0} arguments")]
    TooManyArguments(usize),
    /// See [`Limits::bytes_max`].
    #[error("a command may take at most {0} bytes")]
    TooLong(usize),
    /// Only the parser's caller finds this.
    #[error("the gateway has no room for so long a command just now, and did nothing")]
    NoRoom,
}

/// Remembers how far it got in the command at the front of the input.
#[derive(Debug, Default)]
pub struct Parser {
    /// Bytes of the input already understood.
    position: usize,
    /// The number of arguments declared, once that has been read.
    declared: Option<usize>,
    /// Where the arguments so far lie in the input.
    arguments: Vec<Range<u32>>,
}

impl Parser {
    /// Takes the next whole command off the front of `input`.
    ///
    /// Between calls the caller may only append to `input`. After an error it must stop.
    pub fn next(
        &mut self,
        input: &mut BytesMut,
        limits: Limits,
    ) -> Result<Option<Command>, ProtocolError> {
        match input.first() {
            None => Ok(None),
            Some(b'*') => self.next_array(input, limits),
            Some(_) => self.next_inline(input, limits),
        }
    }

    /// The memory that an unfinished command takes, beside the input.
    pub fn held_bytes(&self) -> usize {
        self.arguments.capacity() * size_of::<Range<u32>>()
    }

    /// Where in `input` the argument that is still arriving will lie, once its length has come.
    pub fn awaited_argument(&self, input: &[u8]) -> Option<Range<usize>> {
        self.declared.filter(|&declared| self.arguments.len() < declared)?;
        let (length, line_bytes) = read_length(input.get(self.position..)?).ok()??;
        let start = self.position + line_bytes;
        Some(start..start.saturating_add(length))
    }

    /// The length and the words of the next command, if it is a whole array. It stays in the input.
    pub fn peek<'a>(
        &'a mut self,
        input: &'a [u8],
        limits: Limits,
    ) -> Option<(usize, impl ExactSizeIterator<Item = &'a [u8]> + Clone + use<'a>)> {
        let is_whole = input.first() == Some(&b'*') && self.scan_array(input, limits) == Ok(true);
        let word = |range: &Range<u32>| &input[range.start as usize..range.end as usize];
        is_whole.then(|| (self.position, self.arguments.iter().map(word)))
    }

    /// Drops the command that [`Self::peek`] has just shown.
    pub fn skip(&mut self, input: &mut BytesMut) {
        input.advance(std::mem::take(&mut self.position));
        self.arguments.clear();
        self.arguments.shrink_to(KEPT_ARGUMENTS_MAX);
        self.declared = None;
    }

    /// Finds the arguments of the array at the front of `input`, and says whether all have come.
    #[inline]
    fn scan_array(&mut self, input: &[u8], limits: Limits) -> Result<bool, ProtocolError> {
        let declared = match self.declared {
            Some(declared) => declared,
            None => {
                let Some((declared, line_bytes)) = read_length(input)? else { return Ok(false) };
                if declared > limits.arguments_max {
                    return Err(ProtocolError::TooManyArguments(limits.arguments_max));
                }
                self.position = line_bytes;
                *self.declared.insert(declared)
            }
        };
        while self.arguments.len() < declared {
            let Some(argument) = read_bulk(input, self.position, limits)? else { return Ok(false) };
            self.position = argument.end + 2;
            self.arguments.push(argument.start as u32..argument.end as u32);
        }
        Ok(true)
    }

    fn next_array(
        &mut self,
        input: &mut BytesMut,
        limits: Limits,
    ) -> Result<Option<Command>, ProtocolError> {
        if !self.scan_array(input, limits)? {
            return Ok(None);
        }
        let mut command = input.split_to(std::mem::take(&mut self.position)).freeze();
        let view = |range: Range<u32>| command.slice(range.start as usize..range.end as usize);
        let mut ranges = self.arguments.drain(..);
        let (name, arguments) = (ranges.next(), ranges.map(view).collect());
        // The name reuses the command's reference to the input buffer, which saves updating a
        // reference count.
        let name = name.map(|range| {
            command.truncate(range.end as usize);
            command.advance(range.start as usize);
            command
        });
        self.arguments.shrink_to(KEPT_ARGUMENTS_MAX);
        self.declared = None;
        Ok(Some(Command { name, arguments }))
    }

    fn next_inline(
        &mut self,
        input: &mut BytesMut,
        limits: Limits,
    ) -> Result<Option<Command>, ProtocolError> {
        let bytes_max = limits.bytes_max.min(INLINE_BYTES_MAX);
        let unseen = &input[self.position..input.len().min(bytes_max)];
        let Some(offset) = unseen.iter().position(|&byte| byte == b'\n') else {
            self.position += unseen.len();
            let has_room = self.position < bytes_max;
            return if has_room { Ok(None) } else { Err(ProtocolError::TooLong(bytes_max)) };
        };
        let line = input.split_to(std::mem::take(&mut self.position) + offset + 1);
        let words = split_words(&line).ok_or(ProtocolError::UnbalancedQuotes)?;
        if words.len() > limits.arguments_max {
            return Err(ProtocolError::TooManyArguments(limits.arguments_max));
        }
        let mut words = words.into_iter();
        Ok(Some(Command { name: words.next(), arguments: words.collect() }))
    }
}

/// Finds the contents of the bulk string at `position`, if all of it has come.
#[inline]
fn read_bulk(
    input: &[u8],
    position: usize,
    limits: Limits,
) -> Result<Option<Range<usize>>, ProtocolError> {
    match input.get(position) {
        None => return Ok(None),
        Some(b'$') => {}
        Some(_) => return Err(ProtocolError::ExpectedBulk),
    }
    let Some((length, line_bytes)) = read_length(&input[position..])? else { return Ok(None) };
    let start = position + line_bytes;
    let end = start.saturating_add(length);
    if end > limits.bytes_max - 2 {
        return Err(ProtocolError::TooLong(limits.bytes_max));
    }
    match input.get(end..end + 2) {
        None => Ok(None),
        Some(b"\r\n") => Ok(Some(start..end)),
        Some(_) => Err(ProtocolError::ExpectedLineEnding),
    }
}

/// Reads a marker, a number and a line ending. Returns the number and the bytes read.
#[inline]
pub(super) fn read_length(input: &[u8]) -> Result<Option<(usize, usize)>, ProtocolError> {
    let mut length: usize = 0;
    for (offset, &byte) in input.iter().enumerate().skip(1) {
        match byte {
            b'0'..=b'9' if offset < LENGTH_LINE_BYTES_MAX - 2 => {
                length = length.saturating_mul(10).saturating_add(usize::from(byte - b'0'));
            }
            b'\r' if offset > 1 => {
                return match input.get(offset + 1) {
                    None => Ok(None),
                    Some(b'\n') => Ok(Some((length, offset + 2))),
                    Some(_) => Err(ProtocolError::InvalidLength),
                };
            }
            _ => return Err(ProtocolError::InvalidLength),
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits { arguments_max: 4, bytes_max: 64 };

    /// Feeds `stream` in pieces of `step` bytes.
    fn parse(stream: &[u8], step: usize) -> Result<Vec<Vec<Bytes>>, ProtocolError> {
        let (mut parser, mut input, mut commands) = (Parser::default(), BytesMut::new(), vec![]);
        for piece in stream.chunks(step) {
            input.extend_from_slice(piece);
            while let Some(command) = parser.next(&mut input, LIMITS)? {
                commands.push(command.into_words());
            }
        }
        Ok(commands)
    }

    #[test]
    fn commands_are_the_same_however_the_stream_is_cut() {
        let stream = b"*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\nPING\r\n\r\n*0\r\nset 'a b' \"\"\n";
        let expected =
            [vec!["GET", "a\r\nb"], vec!["PING"], vec![], vec![], vec!["set", "a b", ""]];
        for step in 1..=stream.len() {
            assert_eq!(parse(stream, step).unwrap(), expected);
        }
    }

    #[test]
    fn bad_streams_are_refused_before_the_rest_comes() {
        let cases: [(&[u8], _); 9] = [
            (b"*5\r\n", ProtocolError::TooManyArguments(4)),
            (b"*1\r\n$9999999999999\r\n", ProtocolError::TooLong(64)),
            (b"*99999999999999999999", ProtocolError::InvalidLength),
            (b"*1\r\n$-1\r\n", ProtocolError::InvalidLength),
            (b"*\r\n", ProtocolError::InvalidLength),
            (b"*1\r\n*1\r\n", ProtocolError::ExpectedBulk),
            (b"*1\r\n$1\r\nabc", ProtocolError::ExpectedLineEnding),
            (b"GET \"a\r\n", ProtocolError::UnbalancedQuotes),
            (&[b'x'; 64], ProtocolError::TooLong(64)),
        ];
        for (stream, error) in cases {
            assert_eq!(parse(stream, 1), Err(error));
            assert_eq!(parse(stream, 100), Err(error));
        }
    }
}
