//! Why a replica proposed an entry, and so what it must do once that entry is applied.
//!
//! These records are in memory only. After a restart nobody is answered, and requesters time out or
//! ask again.

use std::time::Duration;

use huddle_copies::Claim;
use huddle_state::Sharing;
use huddle_wire::commit::Rank;
use huddle_wire::commit::shares::{CommitId, Manner, Prepared, Share, ShareId};
use huddle_wire::{CellId, ConnectionId, KeyHash, RequestId};

use crate::moves::RecoveryFollowUp;

/// Somebody who waits for an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Requester {
    pub connection: ConnectionId,
    pub id: RequestId,
}

impl Requester {
    /// For work that the cell gives itself. What is sent to its connection is dropped.
    pub const NOBODY: Self = Self { connection: ConnectionId(u64::MAX - 7), id: RequestId(0) };

    pub fn new(connection: ConnectionId, id: RequestId) -> Self {
        Self { connection, id }
    }
}

/// Why this replica proposed an entry.
#[derive(Debug)]
pub(crate) enum Purpose {
    /// A step of a commit.
    Commit(Asker),
    /// Other cells are owed answers, while this replica leads. They ask the next leader again.
    Moves,
    /// The leader keeps the log in step with the map.
    Maintenance,
    /// The cell is recovering from another cell's loss.
    Recovery(RecoveryFollowUp),
}

impl Purpose {
    /// The router that is owed an answer, even if this replica stops leading.
    pub fn requester(&self) -> Option<Requester> {
        if let Self::Commit(asker) = self { asker.requester() } else { None }
    }
}

/// Who wanted a step of a commit.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Asker {
    Router(Requester),
    /// A router, of the share that it prepares with this patience.
    Preparer(Requester, ShareId, Duration),
    /// This cell has the share, and wants its verdict.
    Cell(CellId, ShareId),
    /// This cell has passed on the share's verdict, and wants to know that it is settled.
    Teller(CellId, ShareId),
    Nobody,
}

impl Asker {
    pub fn requester(self) -> Option<Requester> {
        match self {
            Self::Router(requester) | Self::Preparer(requester, ..) => Some(requester),
            _ => None,
        }
    }
}

/// A share on its way into the log.
#[derive(Debug)]
pub(crate) struct ShareWrite {
    pub role: Role,
    pub share: Share,
    /// The work that an earlier entry has found it to be at least.
    pub metered_bytes: usize,
    pub manner: Manner,
    /// It has one from when its items' copies are revoked.
    pub claim: Claim,
}

/// What is to be done with a share.
#[derive(Debug)]
pub(crate) enum Role {
    Prepare { id: ShareId, sharing: Sharing, patience: Duration },
    Decide { id: CommitId, prepared: Vec<Prepared>, expiry_seen: huddle_base::UnixMillis },
}

impl ShareWrite {
    pub fn new(role: Role, share: Share, manner: Manner) -> Self {
        Self { role, share, metered_bytes: 0, manner, claim: Claim::default() }
    }

    pub fn rank(&self) -> Rank {
        self.share.commit.rank.unwrap_or_default()
    }

    /// The item at each position.
    pub fn items(&self) -> Vec<KeyHash> {
        self.share.commit.keys().map(|key| KeyHash::of(key)).collect()
    }
}
