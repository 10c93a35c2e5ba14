//! Drops a command that is too large as it streams by, so that its connection can go on.
//!
//! Invariants: it keeps nothing but a short name, and finds the end where the parser would have.

use bytes::{Buf, Bytes, BytesMut};

use super::ProtocolError;
use super::parser::read_length;

/// A longer command is taken for junk. Derived: Redis closes the connection for one too.
const DROPPED_BYTES_MAX: usize = 1 << 30;
/// Derived: an empty bulk string.
const ARGUMENT_BYTES_MIN: usize = 6;
/// Derived: longer than any command's name.
const NAME_BYTES_MAX: usize = 32;

/// An array that has passed a limit, and how much of it is still to come.
#[derive(Debug)]
pub struct Oversized {
    /// The first that it passed.
    pub limit: ProtocolError,
    /// None until it has come. Empty if it is too long to be one.
    pub name: Option<Bytes>,
    /// Those that haven't begun.
    arguments_left: usize,
    /// Of the argument that has begun, without its line ending.
    bytes_left: Option<usize>,
    /// How much more it may declare.
    room_bytes: usize,
}

impl Oversized {
    /// Begins to drop the command at the front of `input`, if `error` says only that it is a large array.
    pub fn begin(error: ProtocolError, input: &mut BytesMut) -> Option<Self> {
        use ProtocolError::{NoRoom, TooLong, TooManyArguments};
        if !matches!(error, TooLong(_) | TooManyArguments(_) | NoRoom)
            || input.first() != Some(&b'*')
        {
            return None;
        }
        let (arguments_left, line_bytes) = read_length(input).ok()??;
        let room_bytes =
            DROPPED_BYTES_MAX.checked_sub(arguments_left.saturating_mul(ARGUMENT_BYTES_MIN))?;
        input.advance(line_bytes);
        Some(Self { limit: error, name: None, arguments_left, bytes_left: None, room_bytes })
    }

    /// Drops what has come of it, and says whether that was all. After an error the caller must stop.
    pub fn drop_from(&mut self, input: &mut BytesMut) -> Result<bool, ProtocolError> {
        loop {
            if let Some(bytes_left) = &mut self.bytes_left {
                if self.name.is_none() {
                    let name_bytes = if *bytes_left > NAME_BYTES_MAX { 0 } else { *bytes_left };
                    let Some(name) = input.get(..name_bytes) else { return Ok(false) };
                    self.name = Some(Bytes::copy_from_slice(name));
                }
                let count = input.len().min(*bytes_left);
                input.advance(count);
                *bytes_left -= count;
                match input.get(..2) {
                    None => return Ok(false),
                    Some(b"\r\n") => input.advance(2),
                    Some(_) => return Err(ProtocolError::ExpectedLineEnding),
                }
                self.bytes_left = None;
            }
            if self.arguments_left == 0 {
                return Ok(true);
            }
            if input.first().is_some_and(|&marker| marker != b'$') {
                return Err(ProtocolError::ExpectedBulk);
            }
            let Some((length, line_bytes)) = read_length(input)? else { return Ok(false) };
            self.room_bytes = self.room_bytes.checked_sub(length).ok_or(self.limit)?;
            input.advance(line_bytes);
            (self.arguments_left, self.bytes_left) = (self.arguments_left - 1, Some(length));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: ProtocolError = ProtocolError::TooLong(1);

    /// The name, and what follows the command, when all but its first line comes in pieces.
    fn drop_in_pieces(rest: &[u8], piece_bytes: usize) -> Result<[Bytes; 2], ProtocolError> {
        let (mut input, mut pieces) = (BytesMut::from("*3\r\n"), rest.chunks(piece_bytes));
        let mut oversized = Oversized::begin(LIMIT, &mut input).unwrap();
        while !oversized.drop_from(&mut input)? {
            assert!(input.len() <= NAME_BYTES_MAX);
            input.extend(pieces.next().unwrap());
        }
        input.extend(pieces.flatten());
        Ok([oversized.name.unwrap(), input.freeze()])
    }

    #[test]
    fn it_ends_at_the_same_place_however_it_is_cut() {
        let rest = format!("$3\r\nSET\r\n$0\r\n\r\n$70\r\n{}\r\nPING\r\n", "DEL a\r\n".repeat(10));
        for piece_bytes in 1..=rest.len() {
            assert_eq!(drop_in_pieces(rest.as_bytes(), piece_bytes).unwrap(), ["SET", "PING\r\n"]);
        }
    }

    #[test]
    fn junk_inside_it_is_still_an_error() {
        for (rest, error) in [
            ("$1\r\nabc", ProtocolError::ExpectedLineEnding),
            ("$1\r\na\r\nPING\r\n", ProtocolError::ExpectedBulk),
            ("$-1\r\n", ProtocolError::InvalidLength),
            ("$1073741824\r\n", LIMIT),
        ] {
            assert_eq!(drop_in_pieces(rest.as_bytes(), 1), Err(error));
        }
    }
}
