//! What routers ask of mirrors.
//!
//! A *mirror* is a server that holds copies of much-read items, as a router does, and answers for
//! them in one visit.

use bytes::Bytes;
use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::CellId;
use crate::copies::{Fence, Session};
use crate::snapshot::Origin;

/// The keys of one query that a router hopes to find at a mirror.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirrorRead {
    /// Over how many mirrors the router spreads such reads.
    pub width: u16,
    /// Ends the session in which it last answered this router. It may not have heard so.
    pub fence: Option<Fence>,
    /// Each key, after the cell that the router takes to own it.
    pub keys: Vec<(CellId, Bytes)>,
}

/// A mirror's reply to a [`MirrorRead`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirrorReply {
    /// With more mirrors than this, keeping their copies fresh would cost too much.
    pub width_max: u16,
    /// The values count only if this session had no fence when the query began.
    pub session: Session,
    /// The soonest expiry among them.
    pub expires_at: UnixMillis,
    /// One for each key, in order.
    pub answers: Vec<MirrorAnswer>,
}

/// A mirror's answer for one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MirrorAnswer {
    /// A copy's value, and how new it is.
    Value(Bytes, Origin),
    /// It has no copy now, and is getting one.
    Missing,
    /// It has no copy, and one wouldn't pay or wouldn't fit.
    Declined,
}
