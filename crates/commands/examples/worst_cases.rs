//! Times the costliest commits on one key that we know, each as large as the limits allow.
//!
//!     cargo run --release -p huddle-commands --example worst_cases

use std::time::Instant;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_commands::{Keys, find};
use huddle_wire::limits::ARGUMENTS_BYTES_MAX;
use huddle_wire::step::{Action, Call, Step};
use num_bigint::BigUint;

/// Of three bytes each, with empty values: as many as fit in 1 MiB.
const FIELDS: u32 = 209_715;

fn main() {
    let add = |by: &'static str| repeated(step("incrbyfloat", [by.into()]));
    let string = |text: String| step("set", [text.into()]);
    time("usual floats", string("0.1".into()), add("0.25"));
    time("long floats, hard to round", string(half_way(16_444, 5100)), add("inf"));
    time("short floats, hard to round", string(half_way(1064, 340)), add("inf"));
    time("huge floats", string("1e4900".into()), add("1"));
    time("large floats", string("9".repeat(350)), add("1"));

    let field = |number: u32| Bytes::copy_from_slice(&number.to_be_bytes()[1..]);
    let widest = || step("hset", (0..FIELDS).flat_map(|it| [field(it), Bytes::new()]));
    let last = field(FIELDS - 1);
    time("the widest hash: all set", widest(), vec![widest()]);
    time("the widest hash: one set", widest(), vec![step("hset", [last.clone(), "".into()])]);
    time("the widest hash: all read", widest(), repeated(step("hgetall", [])));
    time("the widest hash: one read often", widest(), repeated(step("hstrlen", [last])));
    let scan = step("hscan", ["0", "match", "*a*b*c"].map(Bytes::from));
    time("the widest hash: scanned", widest(), repeated(scan));
    time("the widest hash: drawn from", widest(), repeated(step("hrandfield", [])));
    let pad = [step("del", []), step("setrange", ["1000000", "x"].map(Bytes::from))];
    time("padding", string("x".into()), pad.iter().cycle().take(100_000).cloned().collect());
}

fn step(name: &str, words: impl IntoIterator<Item = Bytes>) -> Step {
    let command = find(name.as_bytes()).and_then(|row| row.number()).expect("it runs in a cell");
    Step {
        key: "k".into(),
        action: Action::Call(Call { command, words: words.into_iter().collect() }),
    }
}

fn repeated(step: Step) -> Vec<Step> {
    vec![step.clone(); ARGUMENTS_BYTES_MAX / step.size_bytes()]
}

/// The first digits of a number that lies half-way between two floats, `halvings` below 2^64.
fn half_way(halvings: u32, digits: usize) -> String {
    let all = (BigUint::from(5_u8).pow(halvings) * ((1_u128 << 64) + 1)).to_string();
    format!("{}e{}", &all[..digits], (all.len() - digits) as i64 - i64::from(halvings))
}

/// What the key holds after the steps, unless they pass a limit.
fn run(stored: Option<Vec<u8>>, steps: &[Step]) -> Option<Vec<u8>> {
    let mut keys = Keys::new(UnixMillis(0), 0, usize::MAX);
    keys.load("k".into(), stored.map(Bytes::from));
    steps.iter().try_for_each(|step| keys.run(step).map(drop)).ok()?;
    keys.into_changes().next()?.1
}

fn time(name: &str, first: Step, steps: Vec<Step>) {
    let stored = run(None, &[first]);
    let started = Instant::now();
    drop(std::hint::black_box(run(stored, &steps)));
    println!("{:9.1} ms  {name}", started.elapsed().as_secs_f64() * 1e3);
}
