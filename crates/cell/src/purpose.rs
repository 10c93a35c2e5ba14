//! Why a replica proposed an entry, and so what it must do once that entry is applied.

use huddle_wire::moves::Size;
use huddle_wire::policy::Reason;
use huddle_wire::{CellId, ConnectionId, KeyHash, MoveId, RequestId};

use crate::leader::RecoveryErrand;

/// Somebody who waits for an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Asker {
    pub connection: ConnectionId,
    pub id: RequestId,
}

/// Why this replica proposed an entry.
#[derive(Debug)]
pub(crate) enum Purpose {
    /// A writer is owed an answer, even if this replica stops leading.
    Write(Asker),
    /// It matters only while this replica leads: the next leader starts from the state.
    Leader(Errand),
    /// The same for each step of a round.
    Round(Vec<Errand>),
}

/// What the leader must do once an entry of its own is applied.
#[derive(Debug)]
pub(crate) enum Errand {
    Begin(Departure),
    BeginHandover,
    Decide,
    Close,
    Stage(MoveId),
    Settle(MoveId),
    Repoint(CellId),
    Upkeep,
    Recovery(RecoveryErrand),
}

/// Items that set out together.
#[derive(Debug)]
pub(crate) struct Departure {
    pub target: CellId,
    pub reason: Reason,
    pub items: Vec<KeyHash>,
    pub size: Size,
    /// The operator who waits for them.
    pub order: Option<Asker>,
}
