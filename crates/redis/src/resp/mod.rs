//! The Redis protocol, as far as a server needs it: commands in, replies out.
//!
//! Nothing here does I/O or knows what a command means. `journal/gateway-protocol.md` says why this
//! isn't a library.

mod inline;
mod outbox;
mod oversized;
mod parser;
mod reply;
mod resending;

use bytes::{Bytes, BytesMut};

pub use inline::{push_word, split_words};
pub use outbox::{ERROR_BYTES_MAX, Outbox, Protocol};
pub use oversized::Oversized;
pub use parser::{Command, Limits, Parser, ProtocolError, Words};
pub use reply::{encoded_bytes, map, reply_bytes, text};

/// The commands in `stream` when it comes `piece_bytes` at a time, and the error after them. It is
/// for fuzzers, which check that the result doesn't depend on the size of the pieces.
pub fn parse_in_pieces(
    stream: &[u8],
    piece_bytes: usize,
) -> (Vec<Vec<Bytes>>, Option<ProtocolError>) {
    let limits = Limits { arguments_max: 1 << 17, bytes_max: 32 << 20 };
    let (mut parser, mut input, mut commands) = (Parser::default(), BytesMut::new(), Vec::new());
    for piece in stream.chunks(piece_bytes) {
        input.extend_from_slice(piece);
        while let Some(parsed) = parser.next(&mut input, limits).transpose() {
            match parsed {
                Ok(command) => commands.push(command.into_words()),
                Err(error) => return (commands, Some(error)),
            }
        }
    }
    (commands, None)
}
