//! Times the gateway's protocol code against the `redis-protocol` crate. Run it with `--release`.

use std::hint::black_box;
use std::io::IoSlice;
use std::time::Instant;

use bytes::{Buf, Bytes, BytesMut};
use huddle_gateway::resp::{Limits, Outbox, Parser};
use redis_protocol::resp2::decode::decode_bytes_mut;
use redis_protocol::resp2::encode::extend_encode;
use redis_protocol::resp2::types::BytesFrame;

const LIMITS: Limits = Limits { arguments_max: 1 << 17, bytes_max: 32 << 20 };

/// The best of five means, in microseconds.
fn time(repeats: u32, mut work: impl FnMut()) -> f64 {
    let mean = |_| {
        let started = Instant::now();
        (0..repeats).for_each(|_| work());
        started.elapsed().as_secs_f64() * 1e6 / f64::from(repeats)
    };
    (0..5).map(mean).fold(f64::MAX, f64::min)
}

fn compare_reading(keys: usize, piece_bytes: usize, repeats: u32) {
    let bulks: String = (0..keys).map(|key| format!("$10\r\nkey:{key:06}\r\n")).collect();
    let command = format!("*{}\r\n$4\r\nMGET\r\n{bulks}", keys + 1);
    let read = |parse: &mut dyn FnMut(&mut BytesMut)| {
        let mut input = BytesMut::new();
        time(repeats, || {
            for piece in command.as_bytes().chunks(piece_bytes) {
                input.extend_from_slice(piece);
                parse(&mut input);
            }
        })
    };
    let mut parser = Parser::default();
    let ours = read(&mut |input| drop(black_box(parser.next(input, LIMITS))));
    let theirs = read(&mut |input| drop(black_box(decode_bytes_mut(input))));
    println!("read {keys} keys in pieces of {piece_bytes}: {ours:.1} µs against {theirs:.1} µs");
}

fn compare_writing() {
    let values: Vec<_> = (0..110).map(|_| Bytes::from(vec![b'v'; 2048])).collect();
    let (mut outbox, mut output) = (Outbox::default(), BytesMut::new());
    let ours = time(5000, || {
        outbox.array(values.len());
        values.iter().for_each(|value| outbox.value(Some(value.clone())));
        black_box(outbox.chunks_vectored(&mut [IoSlice::new(&[]); 256]));
        outbox.advance(outbox.remaining());
    });
    let theirs = time(5000, || {
        let frame = BytesFrame::Array(values.iter().cloned().map(BytesFrame::BulkString).collect());
        black_box(extend_encode(&mut output, &frame, false).is_ok());
        output.clear();
    });
    println!("write 110 values of 2 KB: {ours:.1} µs against {theirs:.1} µs");
}

fn main() {
    compare_reading(110, 65_536, 5000);
    compare_reading(10_000, 1460, 3);
    compare_writing();
}
