//! A server's part in [stamps](huddle_wire::stamps), beyond its cell's.
//!
//! One `counter` serves all leaders, and a request costs it two messages. So once it is crowded, each leader's `route` goes
//! by a `collector`, which merges the requests of about a dozen cells.

pub(crate) mod collector;
pub(crate) mod counter;
pub(crate) mod route;

/// When a counter counts as crowded.
#[derive(Clone, Copy, Debug)]
pub struct Crowding {
    /// With more requests than this. All collectors together send it no more.
    pub requests_per_second: u32,
    /// Fewer leaders aren't worth collecting, since each has one request at a time.
    pub cells_min: usize,
}

impl Default for Crowding {
    /// Derived: half of a core, where a message costs 60 µs.
    fn default() -> Self {
        Self { requests_per_second: 4000, cells_min: 25 }
    }
}
