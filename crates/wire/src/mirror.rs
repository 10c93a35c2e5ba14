//! What routers ask of mirrors, and what mirrors and cells' leaders say to each other.
//!
//! A *mirror* is a server that holds leased copies of much-read items, as a router does, and answers
//! for them in one visit. It speaks to a leader exactly as a router would, but inside messages
//! between servers, which may be lost, repeated or reordered.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::control::{Control, Notice};
use crate::snapshot::Origin;
use crate::{CellId, RouterId, ServerId};

/// The keys of one query that a router hopes to find at a mirror.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirrorRead {
    /// Over how many mirrors the router spreads such reads.
    pub width: u16,
    /// Whether a copy may answer on its lease alone.
    pub trusts_clocks: bool,
    /// Each key, after the cell that the router takes to own it.
    pub keys: Vec<(CellId, Bytes)>,
}

/// A mirror's reply to a [`MirrorRead`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirrorReply {
    /// With more mirrors than this, keeping their copies fresh would cost too much.
    pub width_max: u16,
    /// One for each key, in order.
    pub answers: Vec<MirrorAnswer>,
}

/// A mirror's answer for one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MirrorAnswer {
    /// The latest value, and how new it is.
    Value(Bytes, Origin),
    /// It has no copy now, and is getting one.
    Missing,
    /// It has no copy, and one wouldn't pay or wouldn't fit.
    Declined,
}

/// Who has been granted a copy of one item, under a lease that still runs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CopyHolders {
    /// How many routers.
    pub routers: u32,
    /// Which mirrors.
    pub mirrors: Vec<ServerId>,
}

/// Between a mirror and a replica of `cell`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirrorMessage {
    /// Names one incarnation of the mirror, so that it can ignore what was meant for another.
    pub holder: RouterId,
    /// The cell that owns the items.
    pub cell: CellId,
    /// What is said.
    pub body: MirrorBody,
}

/// What a router and a leader would say about copies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MirrorBody {
    /// To the cell.
    Control(Control),
    /// To the mirror.
    Notice(Notice),
}
