//! Why a replica proposed an entry, and so what it must do once that entry is applied.
//!
//! These records are in memory only. After a restart nobody is answered, and requesters time out or
//! ask again.

use huddle_wire::data::Writer;
use huddle_wire::{ConnectionId, RequestId};

use crate::leader::RecoveryFollowUp;

/// Somebody who waits for an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Requester {
    pub connection: ConnectionId,
    pub id: RequestId,
    /// Only for a write that can be fenced.
    pub writer: Option<Writer>,
}

impl Requester {
    pub fn new(connection: ConnectionId, id: RequestId) -> Self {
        Self { connection, id, writer: None }
    }
}

/// Why this replica proposed an entry.
#[derive(Debug)]
pub(crate) enum Purpose {
    /// A writer is owed an answer, even if this replica stops leading.
    Write(Requester),
    /// Other cells are owed answers, while this replica leads. They ask the next leader again.
    Moves,
    /// The leader keeps the log in step with the map.
    Maintenance,
    /// The cell is recovering from another cell's loss.
    Recovery(RecoveryFollowUp),
}
