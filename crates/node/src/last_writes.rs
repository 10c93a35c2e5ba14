//! Takes each write at most once, should a connection ever repeat a frame.
//!
//! A repeated write could undo a later one. That holds for a write that was refused too, since its
//! router then sends it anew. So every write passes here before anything may refuse it.

use std::collections::BTreeMap;

use huddle_wire::{ConnectionId, RequestId};

/// The last write seen on each open connection.
#[derive(Default)]
pub(crate) struct LastWrites(BTreeMap<ConnectionId, RequestId>);

impl LastWrites {
    /// Notes a write, and says whether it is seen for the first time.
    pub fn is_new(&mut self, connection: ConnectionId, id: RequestId) -> bool {
        let is_new = self.0.get(&connection).is_none_or(|&last| last < id);
        if is_new {
            self.0.insert(connection, id);
        }
        is_new
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }
}
