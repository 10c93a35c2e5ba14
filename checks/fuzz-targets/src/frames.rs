//! Frames, and every kind of message that travels in one after the handshake.
//!
//! Whatever is decoded must encode to a frame that decodes to the same again.

use std::io::Cursor;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use huddle_net::Connection;
use huddle_wire::codec::{Message, from_postcard};
use huddle_wire::control::{Control, Notice};
use huddle_wire::data::{Reply, Request};
use huddle_wire::peer::PeerMessage;

use crate::with_little_memory;

/// The input's first byte chooses what the rest is: one kind of message, or a stream of frames.
pub fn check(input: &[u8]) -> bool {
    let Some((kind, rest)) = input.split_first() else { return false };
    with_little_memory(|| match kind % 7 {
        0 => decodes::<Request>(rest),
        1 => decodes::<Reply>(rest),
        2 => decodes::<Control>(rest),
        3 => decodes::<Notice>(rest),
        4 => decodes::<PeerMessage>(rest),
        // Without its checksum, which the fuzzer would rarely get right.
        5 => from_postcard::<PeerMessage>(rest).map(survives_a_round_trip).is_ok(),
        _ => is_cut_into_frames(rest),
    })
}

fn decodes<M: Message>(frame: &[u8]) -> bool {
    M::decode(Bytes::copy_from_slice(frame)).map(survives_a_round_trip).is_ok()
}

/// Compares encodings, since a message may hold a NaN, which doesn't equal itself.
fn survives_a_round_trip<M: Message>(message: M) {
    let frame = message.to_bytes();
    assert_eq!(M::decode(frame.clone()).expect("it was just encoded").to_bytes(), frame);
}

/// The frames that a connection yields must be the stream's, in order.
fn is_cut_into_frames(stream: &[u8]) -> bool {
    let mut reader = Connection::new(Cursor::new(stream.to_vec()), tokio::io::sink()).reader;
    let (mut context, mut frames) = (Context::from_waker(Waker::noop()), Vec::new());
    loop {
        let Poll::Ready(result) = reader.poll_frame(&mut context) else { panic!("it hangs") };
        let Ok(frame) = result else { break };
        frames.push(frame.to_vec());
    }
    let (expected, is_whole) = frames_of(stream);
    assert_eq!(frames, expected);
    is_whole
}

/// Also says whether nothing is left over. Whole frames may come between the pieces of a long one.
fn frames_of(mut stream: &[u8]) -> (Vec<Vec<u8>>, bool) {
    const PIECE: u32 = 1 << 31;
    const LAST_PIECE: u32 = 1 << 30;
    let (mut frames, mut pieces) = (Vec::new(), Vec::new());
    while let Some((&header, rest)) = stream.split_first_chunk() {
        let header = u32::from_le_bytes(header);
        let flags = if header & PIECE == 0 { 0 } else { header & (PIECE | LAST_PIECE) };
        let Some((body, rest)) = rest.split_at_checked((header ^ flags) as usize) else { break };
        match flags {
            0 => frames.push(body.to_vec()),
            PIECE if body.is_empty() => break,
            PIECE => pieces.extend(body),
            _ => frames.push([&std::mem::take(&mut pieces), body].concat()),
        }
        stream = rest;
    }
    (frames, stream.is_empty() && pieces.is_empty())
}

#[test]
fn the_target_accepts_messages_and_refuses_junk() {
    assert!(check(&[&[2], &Control::GetMap { known_version: 7 }.to_bytes()[..]].concat()));
    assert!(check(&[6, 1, 0, 0, 0, 9]));
    assert!(check(&[6, 1, 0, 0, 128, 7, 1, 0, 0, 0, 9, 1, 0, 0, 192, 8]));
    assert!((0..7).all(|kind| !check(&[kind, 255, 255])));
}
