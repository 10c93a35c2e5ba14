//! What a server's data port carries: routers' reads and writes, and the replies to them.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use serde::{Deserialize, Serialize};

pub use crate::Redirect;
use crate::ask::{AskLists, Told};
use crate::bundles::{Borrow, Lent};
use crate::commit::shares::{CommitReply, CommitRequest};
use crate::cutoff::{Cutoffs, Rank};
use crate::enrolment::Floor;
use crate::framed::Span;
pub use crate::item::Condition;
use crate::keys::Keys;
use crate::keyspace::{List, Page};
use crate::policy::Summary;
use crate::snapshot::{Dates, Repeat};
use crate::stamps::{AsOf, ReplyStamps};
use crate::word::Word;
use crate::{CellId, MoveId, RequestId, ServerId};

/// A router's request to one server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// Echoed in the reply. A server ignores a commit's request whose id is no higher than an earlier one's
    /// on that connection.
    pub id: RequestId,
    /// The cell that the router takes this server to be in.
    pub cell: CellId,
    /// That of the router's map: see [`Map::history_and`](crate::Map::history_and). A server refuses one that is out of date.
    pub history: u64,
    /// When it was written to its connection, so that the server can tell how long it has waited.
    pub sent: Stamp,
    /// A server refuses it if this is over its cutoff. Only reads have any but the first.
    pub rank: Rank,
    /// What is asked.
    pub body: RequestBody,
}

/// What a server reads of a request before it decides to decode the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are as in the request")]
pub struct Heading {
    pub id: RequestId,
    pub sent: Stamp,
    pub rank: Rank,
}

impl Heading {
    /// The reply if it is over the cutoff. That says nothing of the server's cell.
    pub fn refusal(self) -> Reply {
        let body = ReplyBody::Refused(Refusal::OverCutoff);
        Reply {
            id: self.id,
            term: 0,
            leader: None,
            load: 0,
            waited_millis: 0,
            cutoffs: None,
            floor: Floor::default(),
            body,
        }
    }
}

/// The last bits of the milliseconds on one process's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(u16);

impl Stamp {
    /// Stamps repeat after this long.
    pub const SPAN: Duration = Duration::from_millis(1 << u16::BITS);

    /// That of this time.
    pub fn of(time: Time) -> Self {
        Self((time.micros / 1000) as u16)
    }

    /// The time since an earlier one, less any whole spans.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.wrapping_sub(earlier.0).into())
    }
}

/// The kinds of request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RequestBody {
    /// One cell's share of a query.
    Read(Read),
    /// A page of a scan. Only the leader makes one.
    List(List),
    /// A step in carrying out a commit. Only the leader takes it.
    Commit(Box<CommitRequest>),
}

/// One cell's share of a query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// What lets the server answer.
    pub mode: ReadMode,
    /// Whether this is an application's read, whose items count toward the server's load. If not, a
    /// key without asks gets only [`Answer::Present`].
    pub wants_values: bool,
    /// The keys.
    pub keys: Keys,
    /// From redirects: for the keys at some positions, in order, the moves that released them to the cell now asked.
    pub proofs: Vec<(u32, MoveId)>,
    /// What is asked of each key.
    pub asks: AskLists,
    /// Once the answers take this much, the remaining keys get [`Answer::Again`]. The first key is
    /// always answered, and [`crate::limits::REPLY_BYTES_MAX`] holds too.
    pub reply_bytes_max: u32,
    /// Evidence for the ledger. Hedges and repeats leave it out, so that a query counts once.
    pub summary: Option<Summary>,
    /// None in a query's first round.
    pub repeat: Option<Box<Repeat>>,
    /// Whether the server's copies may answer.
    pub borrow: Option<Box<Borrow>>,
    /// Whether earlier versions are wanted.
    pub as_of: Option<Box<AsOf>>,
}

impl Read {
    /// The proof that came with the key at `position`.
    pub fn proof(&self, position: usize) -> Option<MoveId> {
        let place = self.proofs.binary_search_by_key(&position, |it| it.0 as usize).ok()?;
        Some(self.proofs[place].1)
    }

    /// Asks only whether the server can be heard.
    pub fn sign_of_life() -> Self {
        let (keys, proofs, asks, summary) = Default::default();
        Self {
            mode: ReadMode::SignOfLife,
            wants_values: false,
            keys,
            proofs,
            asks,
            reply_bytes_max: u32::MAX,
            summary,
            repeat: None,
            borrow: None,
            as_of: None,
        }
    }
}

/// What lets a server answer a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadMode {
    /// That a peer has vouched for it since the read came.
    Checked,
    /// Nothing: it looks up no key, and replies at once.
    SignOfLife,
    /// That the router will hear a [witness](crate::word). A server that can't answer at once makes a check.
    Witnessed,
}

/// A server's reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    /// The request's id.
    pub id: RequestId,
    /// The highest Raft term that the server has seen; zero if it has no replica of that cell.
    pub term: u64,
    /// Whom the server takes to lead its cell.
    pub leader: Option<ServerId>,
    /// How busy this server has lately been, in thousandths, with [`COLD_BIT`].
    pub load: u32,
    /// How long the latest request of this connection had been on the server's machine before the server looked at it.
    pub waited_millis: u32,
    /// None if the server has none.
    pub cutoffs: Option<Cutoffs>,
    /// Which enrolments its router may no longer rely on. It is no older than the result.
    pub floor: Floor,
    /// The result.
    pub body: ReplyBody,
}

/// Set in a reply's load while the server's reads need its disk. Derived: the highest that leaves that at two bytes.
pub const COLD_BIT: u32 = 1 << 13;

impl Reply {
    /// The wait that it reports.
    pub fn waited(&self) -> Duration {
        Duration::from_millis(self.waited_millis.into())
    }
}

/// The result of a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReplyBody {
    /// One answer for each key, in order.
    Read {
        /// The answers.
        answers: Vec<Answer>,
        /// The block that the framed ones lie in.
        framed: Bytes,
        /// Where they stand in the log.
        dates: Dates,
        /// What shows, or helps to show, that they are the latest.
        word: Word,
        /// None if no answer is from a copy.
        lent: Option<Box<Lent>>,
        /// None if it has no keys.
        stamps: Option<Box<ReplyStamps>>,
        /// The servers that were sent a [look](crate::looks) for a key, each after its position. They count as read.
        looks: Box<[(u16, ServerId)]>,
    },
    /// Nothing was done, and nothing ever will be: the request may be sent again.
    Refused(Refusal),
    /// The request entered the log, and this server can no longer tell what became of it.
    Unknown,
    /// The page, or where to ask for it.
    List(Result<Page, Redirect>),
    /// The answer to a step of a commit.
    Commit(CommitReply),
}

impl ReplyBody {
    /// The reply to [`Read::sign_of_life`].
    pub fn sign_of_life() -> Self {
        Self::keyless(0, Word::default())
    }

    /// What a read's values take.
    pub fn value_bytes(&self) -> usize {
        let Self::Read { answers, .. } = self else { return 0 };
        let bytes = |answer: &Answer| match answer {
            Answer::Told { told, .. } => told.iter().map(Told::size_bytes).sum(),
            other => other.value_bytes().unwrap_or(0),
        };
        answers.iter().map(bytes).sum()
    }

    /// The reply to a read without keys, from a server that has `applied` so many entries.
    pub fn keyless(applied: u64, word: Word) -> Self {
        let dates = Dates { applied, ..Dates::default() };
        Self::Read {
            answers: Vec::new(),
            framed: Bytes::new(),
            dates,
            word,
            lent: None,
            stamps: None,
            looks: Box::default(),
        }
    }
}

/// Why a request was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Only the leader can do this, or this follower can't just now.
    NotLeader,
    /// The server holds no lease, or is rejoining after a start.
    NotReady,
    /// The server has no seat in that cell, or is of another history: one of their maps is old.
    WrongCell,
    /// The server has more work than it can do: a queue is full, or the request waited too long in one.
    Overloaded,
    /// The request breaks a limit.
    Invalid,
    /// Its sender doesn't know that the cluster has users.
    HasUsers {
        /// That of the server's map.
        map_version: u64,
    },
    /// The server has room, but the request can't wait any longer for something else, such as a lock, a peer or a drain.
    Blocked,
    /// The request's rank is over the server's cutoff.
    OverCutoff,
}

/// A cell's answer for one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// This cell owns the key, and here is its latest value.
    Value {
        /// The value.
        value: Bytes,
    },
    /// The same, for a value in the reply's block. Every value is decoded as this.
    Framed {
        /// Where it lies there.
        span: Span,
    },
    /// This cell owns the key, which exists.
    Present,
    /// This cell owns the key, which was read as a string and isn't one.
    NotAString,
    /// This cell is the key's owner or home, and something was asked of the key.
    Told {
        /// Whether it exists.
        exists: bool,
        /// One for each ask.
        told: Vec<Told>,
    },
    /// This cell is the key's owner or home, and the key doesn't exist.
    Absent,
    /// The answer that the router has, by [`Repeat::since`], still holds.
    Unchanged,
    /// This cell can't say.
    Redirect(Redirect),
    /// The reply is full: ask again for this key.
    Again,
    /// This follower holds a change to the key, which only the leader knows to be in force or not.
    /// Or the item's expiry has passed, and the leader has yet to delete it.
    /// Or this holder awaits the item's new value, and means the owner's leader.
    AskLeader,
    /// The key is locked for a commit whose deciding cell is silent.
    InDoubt,
}

impl Answer {
    /// Its value, if it has one. `framed` is its reply's block.
    #[inline]
    pub fn value(&self, framed: &Bytes) -> Option<Bytes> {
        match self {
            Self::Value { value, .. } => Some(value.clone()),
            Self::Framed { span, .. } => Some(span.value(framed)),
            _ => None,
        }
    }

    /// The length of that.
    #[inline]
    pub fn value_bytes(&self) -> Option<usize> {
        match self {
            Self::Value { value, .. } => Some(value.len()),
            Self::Framed { span, .. } => Some(span.value_bytes()),
            _ => None,
        }
    }
}
