//! A seeded mutation fuzzer. Each parser's fuzz test lies beside it, and is named `fuzz_*`.
//!
//! Inputs come in numbered batches, and a batch's number is its seed, so a failure replays exactly.
//! `HUDDLE_FUZZ_INPUTS` sets how many inputs each test gets; by default they take a moment.
//! `HUDDLE_FUZZ_SKIP` passes over that many first, so that a long run can be made in parts.
//!
//! It leaves out coverage feedback, so that it runs in `cargo test` on a stable compiler. Instead it
//! starts from valid inputs, breeds from the mutants that a parser accepts, and insists that a test
//! sees both acceptances and refusals.

mod allocations;
mod mutate;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use allocations::{Metered, largest_allocation};
pub use mutate::mutate;

/// The inputs in one batch.
pub const BATCH_INPUTS: u64 = 5_000;
const USUAL_INPUTS: u64 = 20_000;
const THREADS_MAX: usize = 8;
const BRED_MAX: usize = 64;

/// Gives `accepts` mutants of `examples`. It says whether the parser took one, or panics.
pub fn fuzz(
    name: &str,
    examples: &[impl AsRef<[u8]> + Sync],
    accepts: impl Fn(&[u8]) -> bool + Sync,
) {
    fuzz_batches(name, |random| mutants(random, examples, &accepts));
}

/// One batch of [`fuzz`], for a test that has something to set up first.
pub fn mutants(
    random: &mut SmallRng,
    examples: &[impl AsRef<[u8]>],
    mut accepts: impl FnMut(&[u8]) -> bool,
) -> u64 {
    let mut pool: Vec<_> = examples.iter().map(|example| example.as_ref().to_vec()).collect();
    let mut accepted = 0;
    for _ in 0..BATCH_INPUTS {
        let choices = if random.random() { examples.len() } else { pool.len() };
        let [parent, other] = [choices, pool.len()].map(|count| random.random_range(0..count));
        let input = mutate(random, &pool[parent], &pool[other]);
        let outcome = catch_unwind(AssertUnwindSafe(|| accepts(&input))).unwrap_or_else(|panic| {
            eprintln!("the input was b\"{}\"", input.escape_ascii());
            resume_unwind(panic)
        });
        if outcome {
            accepted += 1;
            if pool.len() == examples.len() + BRED_MAX {
                pool.swap_remove(random.random_range(examples.len()..pool.len()));
            }
            pool.push(input);
        }
    }
    accepted
}

/// Runs `batch` once for each seed. It tries [`BATCH_INPUTS`] inputs, and counts those accepted.
pub fn fuzz_batches(name: &str, batch: impl Fn(&mut SmallRng) -> u64 + Sync) {
    let batches = batches_in("HUDDLE_FUZZ_INPUTS", USUAL_INPUTS);
    let first_seed = batches_in("HUDDLE_FUZZ_SKIP", 0);
    let [next_seed, accepted, failed] = [first_seed, 0, 0].map(AtomicU64::new);
    let work = || {
        while let Some(seed) =
            Some(next_seed.fetch_add(1, Relaxed)).filter(|&seed| seed < first_seed + batches)
        {
            match catch_unwind(AssertUnwindSafe(|| batch(&mut SmallRng::seed_from_u64(seed)))) {
                Ok(count) => accepted.fetch_add(count, Relaxed),
                Err(_) => {
                    eprintln!("fuzz {name}: batch {seed} failed");
                    failed.fetch_add(1, Relaxed)
                }
            };
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    let (tried, accepted) = (batches * BATCH_INPUTS, accepted.into_inner());
    assert_eq!(failed.into_inner(), 0, "batches of {name} failed");
    println!("fuzz {name}: {tried} inputs, {accepted} accepted");
    assert!(0 < accepted && accepted < tried, "the mutants of {name} tell nothing");
}

/// How many batches hold the number of inputs that this environment variable gives.
fn batches_in(variable: &str, usual_inputs: u64) -> u64 {
    let inputs = std::env::var(variable).map_or(Ok(usual_inputs), |inputs| inputs.parse());
    inputs.unwrap_or_else(|_| panic!("{variable} must be a number")).div_ceil(BATCH_INPUTS)
}
