//! What a connection asks its caller to do, and what the caller reports. All keys are qualified.

use std::sync::Arc;

use bytes::Bytes;
use huddle_base::Time;
use huddle_commands::{Error, Join, Reply};
use huddle_router::{Dating, Uncommitted};
use huddle_script::Part;
use huddle_wire::ServerId;
use huddle_wire::channels::{Audience, Publication};
use huddle_wire::commit::Commit;
use huddle_wire::guard::Version;
use huddle_wire::keys::Keys;
use huddle_wire::step::Step;

use crate::request::Task;
use crate::values::Values;

/// The work for some of a connection's oldest commands.
#[derive(Debug)]
pub struct Batch {
    /// What is to be done.
    pub work: Work,
    /// When it must have ended.
    pub ends_by: Time,
    /// Whether its pipeline has waited in vain already, so that it should wait for no cell that is down.
    pub is_hasty: bool,
    /// How many commands it is for. A transaction counts as one.
    pub commands: usize,
    /// Whether a smaller batch could be tried. Reads that must be one snapshot can't be cut.
    pub can_be_cut: bool,
    /// Whether its query is [a medley](huddle_router::QueryRequest::is_medley).
    pub is_medley: bool,
    /// How many keys its queries should ask for at a time: see [`Waves`](crate::Waves).
    pub keys_at_once: usize,
    /// About the memory that it takes while it runs, beside its commands and their replies.
    pub work_bytes: usize,
    /// The room to reserve for its replies. A write whose replies need more does nothing.
    pub reply_bytes: usize,
    /// What its commit or program must wait for, if that is of a transaction which publishes.
    pub turn: Option<Box<TurnWish>>,
}

/// Asks for [a turn](huddle_wire::channels). The caller keeps that while the connection [is
/// midway](crate::Connection::is_midway), or until the last message.
#[derive(Debug)]
pub struct TurnWish {
    /// Those that the transaction names.
    pub keys: Vec<Bytes>,
    /// Whether it could touch any other.
    pub is_on_all_keys: bool,
    /// Those who are to hear its messages.
    pub audience: Audience,
    /// If the turn comes late, its batch may go on until this.
    pub overtime_ends: Time,
}

/// What is to be done for a batch.
#[derive(Clone, Debug)]
pub enum Work {
    /// These queries, side by side. It ends as [`Outcome::Answered`].
    Queries(Vec<Asked>),
    /// It ends as [`Outcome::Committed`], [`Outcome::Uncommitted`] or [`Outcome::Unknown`].
    Commit(Commit),
    /// To run commands beside the gateway, and commit them together. It ends as a commit does.
    Program {
        /// In order. A limit's step is a place among these.
        parts: Vec<Part>,
        /// For each part, as in a [commit](Commit::units).
        units: Vec<u32>,
        /// The versions that must still hold.
        expected: Vec<(Bytes, Version)>,
    },
    /// It ends as [`Outcome::Replied`].
    Task(Task),
    /// To work out a join of a transaction that has committed. It ends as [`Outcome::Replied`], however long that takes,
    /// and must not be refused.
    OwedJoin(Arc<Join>),
    /// To send some messages of a transaction. It ends as [`Outcome::Published`].
    Publish {
        /// In order.
        messages: Vec<Publication>,
        /// Whether the transaction has no more, so that its turn may end.
        is_last: bool,
    },
    /// To wait until some doubt is resolved, or the time is up. It ends as [`Outcome::Waited`].
    AwaitDoubt,
}

/// What one query asks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Asked {
    /// Each key's string, as `GET` gives it.
    Strings(Keys),
    /// The number of each key's cell.
    Cells(Keys),
    /// The reply of each step. None of them writes.
    Steps(Vec<Step>),
}

/// Names a write whose outcome is unknown, until the caller says that it is resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DoubtId(pub u64);

/// How a batch ended.
#[derive(Debug)]
pub enum Outcome {
    /// One for each query.
    Answered(Vec<Answered>),
    /// It took effect.
    Committed {
        /// One for each step or part.
        replies: Vec<Reply>,
        /// One for each key that was to be watched.
        versions: Vec<Version>,
    },
    /// It did nothing, and never will.
    Uncommitted(Uncommitted),
    /// It did nothing, since the part at this place did what Huddle doesn't allow.
    Stopped(usize, Error),
    /// It took effect whole or not at all, or yet may. The caller resolves the doubt once it no longer can.
    /// These are all its keys, declared or not, or none if they aren't known.
    Unknown(DoubtId, Vec<Bytes>),
    /// A task's reply, and its doubt if one of its writes may yet take effect.
    Replied(Reply, Option<DoubtId>),
    /// Each message's reply.
    Published(Vec<Reply>),
    /// The wait has ended.
    Waited,
    /// Any work but an owed join may end so. It did nothing, and never will.
    Refused(Refusal),
    /// It wasn't begun, and waits for its client to read. That time doesn't count toward its deadline.
    Postponed,
}

/// Why some work did nothing. If it can be cut, a smaller batch is tried.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// For this reason, which may pass.
    Unavailable(String),
    /// It passes this limit, and always will.
    Invalid(String),
    /// A query's values took at least so many bytes, for which there was no room.
    Overflow(usize),
    /// There is no room for a batch of several commands.
    TooMany,
}

/// How one query ended.
#[derive(Debug)]
pub struct Answered {
    /// One for each key or step.
    pub values: Result<Values, Refusal>,
    /// The memory that those take.
    pub value_bytes: usize,
    /// Shows whether they held together with those of other queries, or after them.
    pub dating: Dating,
    /// The distinct servers that it contacted, failed or not.
    pub servers: Vec<ServerId>,
}

impl From<Refusal> for Answered {
    /// For a query that wasn't sent.
    fn from(refusal: Refusal) -> Self {
        let (value_bytes, dating, servers) = Default::default();
        Self { values: Err(refusal), value_bytes, dating, servers }
    }
}

impl Asked {
    /// The keys, in order.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        let (keys, steps) = match self {
            Self::Strings(keys) | Self::Cells(keys) => (Some(keys), &[][..]),
            Self::Steps(steps) => (None, &steps[..]),
        };
        keys.into_iter().flat_map(Keys::iter).chain(steps.iter().map(|step| &step.key[..]))
    }
}
