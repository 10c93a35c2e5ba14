//! What a grantor asks of its cell, and what it has logged.

use std::collections::VecDeque;

use huddle_wire::copies::{Fence, GrantorSays, Place, Session, ToHolder};
use huddle_wire::vouching::{FenceMessage, Naming};
use huddle_wire::{CellId, ServerId};
use serde::{Deserialize, Serialize};

/// A session on a roster. This is a disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The session.
    #[serde(with = "stored")]
    pub session: Session,
    /// None for a router, which only formats up to 9 let hold copies.
    pub server: Option<ServerId>,
    /// That of the map under which it joined. No cell of a later one answers its readers.
    pub history: u32,
}

/// A log entry. This is a disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterChange {
    /// Takes the place of any other session of that holder. Only logs of formats up to 9 hold this.
    Join(Member),
    /// The session holds nothing.
    Leave(#[serde(with = "stored")] Session),
    /// Fences the session, and takes it off the roster.
    Expel(#[serde(with = "stored")] Session),
    /// Only logs of formats 8 and 9 hold this. It saves a fence for another cell.
    Fence(Fence),
    /// A server's session joins, or has a later naming.
    Name(Member, Naming),
}

/// A stored session has a third number, which only formats 8 and 9 used.
mod stored {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Session;

    pub fn serialize<S: Serializer>(session: &Session, to: S) -> Result<S::Ok, S::Error> {
        (session, 0_u16).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Session, D::Error> {
        <(Session, u16)>::deserialize(from).map(|it| it.0)
    }
}

impl RosterChange {
    /// The fence that it sets.
    pub fn fence(self) -> Option<Fence> {
        match self {
            Self::Join(_) | Self::Name(..) | Self::Leave(_) => None,
            Self::Expel(session) => Some(session.fence()),
            Self::Fence(fence) => Some(fence),
        }
    }
}

/// Something for the cell to send.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// To a holder.
    Tell(ServerId, ToHolder),
    /// To a holder's server, or to one of its peers.
    Ask(ServerId, FenceMessage),
    /// Other cells are to hear that this one has given up on a session, of which no peer will tell them.
    TellAllCells(Session),
}

/// Numbers a leader's messages, and queues them.
#[derive(Debug)]
pub(super) struct Outbox {
    pub cell: CellId,
    pub last: Place,
    pub actions: VecDeque<Action>,
}

impl Outbox {
    pub fn next_place(&mut self) -> Place {
        self.last.position += 1;
        self.last
    }

    pub fn tell(
        &mut self,
        to: Option<ServerId>,
        session: Session,
        place: Place,
        body: GrantorSays,
    ) {
        let message = ToHolder { cell: self.cell, session, place, body };
        self.actions.extend(to.map(|to| Action::Tell(to, message)));
    }
}
