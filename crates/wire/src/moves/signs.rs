//! *Signs*: the few keys by which routers find a whole set. No answer depends on any of it.
//!
//! A server numbers what it announces. So a router can tell what it has missed, whichever way the news came,
//! and asks for that.

use serde::{Deserialize, Serialize};

use crate::{ConnectionId, KeyHash, ServerId};

/// Fewer keys than this aren't worth signs, nor a search for their cell. Guessed.
pub const SET_KEYS_MIN: usize = 6;

/// What a server says of one key. It replaces whatever that server said of it before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sign {
    /// The key.
    pub hash: KeyHash,
    /// What is said.
    pub kind: SignKind,
}

/// What a sign says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SignKind {
    /// The server has a bundle with this key, and may be asked for the whole query.
    Set,
    /// It has a copy of this item, which many sets share.
    Item,
    /// Its cell owns a set with this key.
    Owned,
    /// The sign is withdrawn.
    Gone,
    /// The item is [hot](crate::looks) for the next seconds. This replaces no other sign, and is in no page.
    Hot,
}

/// The announcements of one server whose numbers are `after + 1 ..= through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct SignSpan {
    pub server: ServerId,
    pub after: u64,
    pub through: u64,
}

/// Announcements, oldest first. Those that have since been replaced may be left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct SignNews {
    pub span: SignSpan,
    pub signs: Vec<Sign>,
}

/// What a router asks about one server's signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SignRequest {
    /// Those that still stand. The answer may cover only the end of the span.
    Page(SignSpan),
    /// What it now says of these keys. The answer's span is empty.
    Keys(ServerId, Vec<KeyHash>),
}

impl SignRequest {
    /// The server.
    pub fn server(&self) -> ServerId {
        let (Self::Page(SignSpan { server, .. }) | Self::Keys(server, _)) = self;
        *server
    }
}

/// Between the servers of a cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SignMessage {
    /// The sender's latest.
    News(SignNews),
    /// The router on this connection of the sender's has asked for some of the receiver's.
    Ask(ConnectionId, SignRequest),
    /// The answer.
    Page(ConnectionId, SignNews),
}
