//! What `cargo xtask fuzz` checks of each input that libFuzzer makes.
//!
//! Each `check` takes any bytes, panics if a rule is broken, and says whether
//! the input was accepted. They are ordinary functions, so `cargo test` keeps them working.
//! The fuzzer in `checks/fuzz` has no coverage feedback, but covers more parsers and live traffic.

pub mod frames;
pub mod resp;
pub mod table;

use huddle_fuzz::{Metered, largest_allocation};

#[global_allocator]
static ALLOCATOR: Metered = Metered;

/// The same bound as in the parsers' own tests. An input has a few kilobytes.
const ALLOCATION_BYTES_MAX: usize = 4 << 20;

/// Runs a parser, which must not reserve memory on the word of a length in its input.
fn with_little_memory<T>(parse: impl FnOnce() -> T) -> T {
    let (result, allocated) = largest_allocation(parse);
    assert!(allocated <= ALLOCATION_BYTES_MAX, "{allocated} bytes were reserved");
    result
}
