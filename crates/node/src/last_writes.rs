//! Takes each write at most once, should a connection ever repeat a frame.
//!
//! A repeated write could undo a later one. That holds for a write that was refused too, since its
//! router then sends it anew. So every write passes here before anything may refuse it.

use std::collections::BTreeMap;

use huddle_wire::commit::shares::CommitRequest;
use huddle_wire::{ConnectionId, RequestId};

/// The last short write seen on each open connection, and the last long one.
#[derive(Default)]
pub(crate) struct LastWrites(BTreeMap<ConnectionId, [Option<RequestId>; 2]>);

impl LastWrites {
    /// Notes a write, and says whether it is seen for the first time.
    pub fn is_new(
        &mut self,
        connection: ConnectionId,
        id: RequestId,
        write: &CommitRequest,
    ) -> bool {
        let last = &mut self.0.entry(connection).or_default()[usize::from(write.is_long())];
        std::mem::replace(last, Some(id).max(*last)) < Some(id)
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }
}
