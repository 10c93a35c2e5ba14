//! The gateway's parser of Redis commands.
//!
//! It must find the same commands however the stream is cut, and agree with `redis-protocol`.

use bytes::{Bytes, BytesMut};
use huddle_gateway::resp::{Limits, Parser, ProtocolError};
use redis_protocol::resp2::decode::decode;
use redis_protocol::resp2::types::OwnedFrame;

use crate::with_little_memory;

const LIMITS: Limits = Limits { arguments_max: 1 << 17, bytes_max: 32 << 20 };

/// The input is what a client sends.
pub fn check(stream: &[u8]) -> bool {
    let whole = with_little_memory(|| parse(stream, usize::MAX));
    for piece_bytes in [1, 2 + stream.len() % 13] {
        assert_eq!(whole, parse(stream, piece_bytes));
    }
    let (commands, error) = whole;
    if let (Some(b'*'), Some(first)) = (stream.first(), commands.first()) {
        let ours = first.iter().map(|word| OwnedFrame::BulkString(word.to_vec())).collect();
        let theirs = decode(stream).map(|frame| frame.map(|(frame, _)| frame));
        assert_eq!(theirs, Ok(Some(OwnedFrame::Array(ours))));
    }
    error.is_none()
}

fn parse(stream: &[u8], piece_bytes: usize) -> (Vec<Vec<Bytes>>, Option<ProtocolError>) {
    let (mut parser, mut input, mut commands) = (Parser::default(), BytesMut::new(), Vec::new());
    for piece in stream.chunks(piece_bytes) {
        input.extend_from_slice(piece);
        while let Some(parsed) = parser.next(&mut input, LIMITS).transpose() {
            match parsed {
                Ok(command) => commands.push(command.into_words()),
                Err(error) => return (commands, Some(error)),
            }
        }
    }
    (commands, None)
}

#[test]
fn the_target_accepts_commands_and_refuses_junk() {
    assert!(check(b"*2\r\n$3\r\nGET\r\n$1\r\na\r\nPING\r\n"));
    assert!(!check(b"*1\r\n:"));
}
