//! Times the costliest writes and reads of one key that we know, each as large as the limits allow.
//!
//!     cargo run --release -p huddle-item --example worst_cases

use std::time::Instant;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_item::{Draft, Stored};
use huddle_wire::item::{Expiry, Operation, Projection};
use huddle_wire::limits::ARGUMENTS_BYTES_MAX;
use num_bigint::BigUint;

/// Of three bytes each, with empty values: as many as fit in 1 MiB.
const FIELDS: u32 = 209_715;

fn main() {
    let add = |by: &'static str| repeated(Operation::IncrementFloat(by.into()));
    let string = |text: String| Operation::set(text, Expiry::Never);
    time("usual floats", string("0.1".into()), add("0.25"));
    time("long floats, hard to round", string(half_way(16_444, 5100)), add("inf"));
    time("short floats, hard to round", string(half_way(1064, 340)), add("inf"));
    time("huge floats", string("1e4900".into()), add("1"));
    time("large floats", string("9".repeat(350)), add("1"));

    let field = |number: u32| Bytes::copy_from_slice(&number.to_be_bytes()[1..]);
    let widest = || Operation::SetFields((0..FIELDS).map(|it| (field(it), Bytes::new())).collect());
    let read = |projection| repeated(Operation::Read(projection));
    let last = field(FIELDS - 1);
    time("the widest hash: all set", widest(), vec![widest()]);
    time(
        "the widest hash: one set",
        widest(),
        vec![Operation::SetFields(vec![(last.clone(), "".into())])],
    );
    time("the widest hash: all read", widest(), read(Projection::AllFields));
    time("the widest hash: one read often", widest(), read(Projection::FieldLength(last)));
    let pad = [Operation::Delete, Operation::SetRange { offset: 1_000_000, bytes: "x".into() }];
    time("padding", string("x".into()), pad.iter().cycle().take(100_000).cloned().collect());
}

fn repeated(operation: Operation) -> Vec<Operation> {
    vec![operation.clone(); ARGUMENTS_BYTES_MAX / operation.size_bytes()]
}

/// The first digits of a number that lies half-way between two floats, `halvings` below 2^64.
fn half_way(halvings: u32, digits: usize) -> String {
    let all = (BigUint::from(5_u8).pow(halvings) * ((1_u128 << 64) + 1)).to_string();
    format!("{}e{}", &all[..digits], (all.len() - digits) as i64 - i64::from(halvings))
}

fn time(name: &str, first: Operation, operations: Vec<Operation>) {
    let mut draft = Draft::new(None, UnixMillis(0));
    draft.run(&first);
    let (stored, started) = (draft.encode(), Instant::now());
    let mut draft = Draft::new(stored.as_deref().map(Stored::parse), UnixMillis(0));
    let results: Vec<_> = operations.iter().map(|operation| draft.run(operation)).collect();
    drop(std::hint::black_box((results, draft.encode())));
    println!("{:9.1} ms  {name}", started.elapsed().as_secs_f64() * 1e3);
}
