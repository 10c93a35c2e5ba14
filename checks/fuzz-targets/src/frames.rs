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
    let (mut context, mut joined) = (Context::from_waker(Waker::noop()), Vec::new());
    loop {
        let Poll::Ready(result) = reader.poll_frame(&mut context) else { panic!("it hangs") };
        let Ok(frame) = result else { break };
        joined.extend((frame.len() as u32).to_le_bytes());
        joined.extend(frame);
    }
    assert!(stream.starts_with(&joined));
    joined == stream
}

#[test]
fn the_target_accepts_messages_and_refuses_junk() {
    assert!(check(&[&[2], &Control::GetMap { known_version: 7 }.to_bytes()[..]].concat()));
    assert!(check(&[6, 1, 0, 0, 0, 9]));
    assert!((0..7).all(|kind| !check(&[kind, 255, 255])));
}
