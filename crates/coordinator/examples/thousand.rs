//! What the coordinator's logic costs at a thousand servers, on all three of its replicas:
//!
//! ```text
//! cargo run --release -p huddle-coordinator --example thousand
//! ```
//!
//! It leaves out sockets and disks. `journal/permits.md` has the figures.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/scenarios/world.rs"]
mod world;

use crate::world::{World, seconds};

fn main() {
    let mut world = World::founded(1000, 1000, 3_000_000);
    for wants in [0, 30] {
        (0..333).for_each(|cell| world.cell(cell).wants = wants);
        let (busy, length, moved) = (world.busy, world.log_length(), world.moved());
        world.run(seconds(120));
        println!(
            "each cell wants {wants}: {:.2}% of a core, {:.1} entries and {} moves a second",
            (world.busy - busy).as_secs_f64() / 1.2,
            (world.log_length() - length) as f64 / 120.0,
            (world.moved() - moved) / 120,
        );
    }
}
