//! The writes that routers have given up, and that this leader must no longer propose.
//!
//! A write names the last term in which it may be proposed. So only the leader of that term need
//! remember a fence, and only in memory. The router's side is `router/src/doubts.rs`.

use std::collections::BTreeMap;

use huddle_wire::RequestId;
use huddle_wire::data::Writer;

/// A leader with more hands over, which ends them all. Guessed: about 3 MB.
const WRITERS_MAX: usize = 1 << 16;

/// The last fenced request of each writer.
#[derive(Default)]
pub(crate) struct Fences(BTreeMap<Writer, RequestId>);

impl Fences {
    /// Says whether there was room.
    pub fn add(&mut self, writer: Writer, through: RequestId) -> bool {
        let has_room = self.0.len() < WRITERS_MAX || self.0.contains_key(&writer);
        if has_room {
            let last = self.0.entry(writer).or_insert(through);
            *last = through.max(*last);
        }
        has_room
    }

    pub fn stops(&self, writer: Writer, id: RequestId) -> bool {
        self.0.get(&writer).is_some_and(|&through| id <= through)
    }
}
