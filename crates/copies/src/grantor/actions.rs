//! What a grantor asks of its cell, and what it has logged.

use std::collections::VecDeque;

use huddle_wire::copies::{Fence, FenceMessage, GrantorSays, Place, Session, ToHolder};
use huddle_wire::{CellId, ConnectionId, ServerId};
use serde::{Deserialize, Serialize};

/// Where a holder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Address {
    /// A router, which must call each new leader.
    Router(ConnectionId),
    /// A server, which any leader can call.
    Server(ServerId),
}

/// A session on a roster. This is a disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The session.
    pub session: Session,
    /// None for a router.
    pub server: Option<ServerId>,
    /// That of the map under which it joined. No cell of a later one answers its readers.
    pub history: u32,
}

/// A log entry. This is a disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterChange {
    /// Takes the place of any other session of that holder.
    Join(Member),
    /// The session holds nothing.
    Leave(Session),
    /// Fences the session, and takes it off the roster. All its panels have the fence.
    Expel(Session),
    /// Saves a fence for another cell.
    Fence(Fence),
}

impl RosterChange {
    /// The fence that it sets.
    pub fn fence(self) -> Option<Fence> {
        match self {
            Self::Join(_) | Self::Leave(_) => None,
            Self::Expel(session) => Some(session.fence()),
            Self::Fence(fence) => Some(fence),
        }
    }
}

/// Something for the cell to send.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// To a holder.
    Tell(Address, ToHolder),
    /// To another cell's leader.
    Send {
        /// The cell.
        to: CellId,
        /// How often it has been sent in vain.
        misses: u32,
        /// The message.
        message: FenceMessage,
    },
}

/// Numbers a leader's messages, and queues them.
#[derive(Debug)]
pub(super) struct Outbox {
    pub cell: CellId,
    pub last: Place,
    pub actions: VecDeque<Action>,
    /// A cell may be the owner, the herald and a panel's member at once.
    pub to_itself: Vec<FenceMessage>,
}

impl Outbox {
    pub fn next_place(&mut self) -> Place {
        self.last.position += 1;
        self.last
    }

    pub fn send(&mut self, to: CellId, misses: u32, message: FenceMessage) {
        match to == self.cell {
            true => self.to_itself.push(message),
            false => self.actions.push_back(Action::Send { to, misses, message }),
        }
    }

    pub fn tell(&mut self, to: Option<Address>, session: Session, place: Place, body: GrantorSays) {
        let message = ToHolder { cell: self.cell, session, place, body };
        self.actions.extend(to.map(|to| Action::Tell(to, message)));
    }
}
