//! The gateway's parser of Redis commands.
//!
//! It must find the same commands however the stream is cut, and agree with `redis-protocol`.

use huddle_redis::resp::parse_in_pieces;
use redis_protocol::resp2::decode::decode;
use redis_protocol::resp2::types::OwnedFrame;

use crate::with_little_memory;

/// The input is what a client sends.
pub fn check(stream: &[u8]) -> bool {
    let whole = with_little_memory(|| parse_in_pieces(stream, usize::MAX));
    for piece_bytes in [1, 2 + stream.len() % 13] {
        assert_eq!(whole, parse_in_pieces(stream, piece_bytes));
    }
    let (commands, error) = whole;
    if let (Some(b'*'), Some(first)) = (stream.first(), commands.first()) {
        let ours = first.iter().map(|word| OwnedFrame::BulkString(word.to_vec())).collect();
        let theirs = decode(stream).map(|frame| frame.map(|(frame, _)| frame));
        assert_eq!(theirs, Ok(Some(OwnedFrame::Array(ours))));
    }
    error.is_none()
}

#[test]
fn the_target_accepts_commands_and_refuses_junk() {
    assert!(check(b"*2\r\n$3\r\nGET\r\n$1\r\na\r\nPING\r\n"));
    assert!(!check(b"*1\r\n:"));
}
