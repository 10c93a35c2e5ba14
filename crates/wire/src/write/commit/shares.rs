//! How a commit is carried out: what a router asks of cells, and what cells ask of each other.
//!
//! A router cuts a commit into *shares*, each for one cell and small enough for one log entry. All but
//! the last are *prepared*: run, and stored under a lock. The last one's cell then *decides*: it runs
//! its share, and records the outcome. That is the instant at which the commit takes effect. The other
//! shares are then *settled*, and the commit is confirmed once each of its cells has logged that. Most commits have one share, and so take one entry.
//!
//! Each share reserves the room for what it adds. If one of several finds none, the next attempt is *pooled*: all its
//! keys are prepared without room, and then each cell reserves what they add there, less what they free.
//!
//! Every request may be repeated, and may come late.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::{TimeSpan, UnixMillis};
use serde::{Deserialize, Serialize};

pub use super::verdict::Verdict;
use super::{Commit, Committed, Rank, Seen, Times};
use crate::channels::Era;
pub use crate::commit_id::{CommitId, Lane, Writer};
use crate::policy::Summary;
use crate::stamps::Effect;
use crate::step::Limit;
use crate::{CellId, MoveId, Redirect};

/// A router puts no more keys in one share. Derived: applying so many takes a few milliseconds.
pub const SHARE_KEYS_MAX: usize = 1024;
/// Nor more bytes, unless they are all for one key. Guessed.
pub const SHARE_BYTES_MAX: usize = 1 << 20;
/// An outcome up to this size always has room in its cell's record. A router has a larger one
/// replaced as soon as it has heard it. Derived: that of a full share of short replies.
pub const SMALL_OUTCOME_BYTES_MAX: usize = 8 << 10;
/// How long a router counts on what it has heard for [`CommitId::since`]. Derived: half of the time for
/// which a cell keeps an outcome.
pub const MARK_LIFETIME: Duration = Duration::from_secs(60);
/// A router holds no key in a cell that has had no request from it for this long. Derived: an election
/// takes less, and whoever waits for a router that has stalled keeps half of a deadline.
pub const SILENCE_MAX: Duration = Duration::from_millis(1500);

/// Names a share that is prepared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShareId {
    /// Its attempt.
    pub commit: CommitId,
    /// Its place among that one's shares.
    pub number: u32,
}

/// Where a share was prepared. A decision holds for that entry alone, so a late copy of the request
/// can't take effect a second time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepared {
    /// As in its [`ShareId`].
    pub number: u32,
    /// Its cell.
    pub cell: CellId,
    /// The entry of that cell's log.
    pub index: u64,
}

/// All that a commit does to some of its keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// That part of it. It has a rank.
    pub commit: Commit,
    /// From redirects: these moves released the keys at these positions to the cell now asked.
    pub proofs: Vec<(u32, MoveId)>,
    /// Those of the shares that are prepared. It decides at one of them.
    pub times: Option<Times>,
}

/// What a share's leader must know of the whole commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manner {
    /// Whether what it writes to one key may rest on another key. It then relies on no item that a cell
    /// [may have deleted](crate::snapshot::UNHEARD_LEAD_MILLIS) unheard.
    pub spans_keys: bool,
    /// [As in the commit](Commit::keeps_places).
    pub keeps_places: bool,
    /// [The same](Commit::era).
    pub era: Option<Era>,
}

/// What a router asks of a cell's leader. A `summary` is of the keys that the whole commit reads, as a query's would be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum CommitRequest {
    /// Only wants the numbers in a [`CommitReply`].
    Mark,
    /// Runs a share, and keeps its changes under a lock. If it isn't settled within `patience`, the
    /// cell asks the deciding cell. One that is prepared is run again only if its [`Times`] have passed.
    Prepare {
        id: ShareId,
        share: Share,
        patience: Duration,
        is_pooled: bool,
        manner: Manner,
        summary: Option<Box<Summary>>,
    },
    /// Runs the last share, and records the outcome. The others are `prepared`, and have seen no expiry after
    /// `expiry_seen`.
    Decide {
        id: CommitId,
        share: Share,
        prepared: Vec<Prepared>,
        expiry_seen: UnixMillis,
        manner: Manner,
        summary: Option<Box<Summary>>,
    },
    /// Ends a prepared share. If its commit has taken effect, the `others` may not have heard so yet.
    Settle { id: ShareId, verdict: Verdict, others: Vec<Prepared>, effect: Option<Effect> },
    /// Yields the attempt's outcome. If it has none, that becomes [`Outcome::Cancelled`].
    Cancel(CommitId),
    /// One cell's part of a [`Lock`](super::Lock). Each key has its proof, if a redirect gave one. A query's lock
    /// `is_shared` with those of other queries.
    Lock {
        keys: Vec<(Bytes, Option<MoveId>)>,
        rank: Rank,
        hold: Duration,
        is_bare: bool,
        is_shared: bool,
    },
    /// Asks for the room of a pooled attempt.
    Reserve(Reservation),
}

/// What a pooled attempt asks of each cell, before it is decided.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reservation {
    /// The attempt.
    pub id: CommitId,
    /// All its shares in this cell, in order.
    pub shares: Vec<Prepared>,
    /// Whether all its cells can make the room, so that this one is to.
    pub is_firm: bool,
}

/// The answer to a [`Reservation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Room {
    /// It is the attempt's until that is settled.
    Reserved,
    /// It can be had by asking again.
    Possible,
    /// This attempt won't get it, but another may.
    Lost,
    /// No eviction would make it. Most is added at this position, of the share with this number.
    Never { number: u32, position: u32 },
}

impl CommitRequest {
    /// Derived: at 1 Gbit/s, it would keep later requests waiting for 8 ms.
    const LONG_BYTES_MIN: usize = 1 << 20;

    /// Whether short requests may overtake it on its connection. Each kind keeps its own order.
    pub fn is_long(&self) -> bool {
        matches!(self, Self::Decide { share, .. } | Self::Prepare { share, .. }
            if share.commit.size_bytes() >= Self::LONG_BYTES_MIN)
    }
}

/// A leader's answer to a [`CommitRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitReply {
    /// The last entry that it has applied.
    pub applied: u64,
    /// The highest clock that it has seen in a [`Rank`].
    pub clock: u64,
    /// The times of day that it may be.
    pub time: TimeSpan,
    /// Its cell's time, which is after every expiry for which an item was deleted.
    pub time_reached: UnixMillis,
    /// The latest time of a commit in which its cell had a share.
    pub time_committed: UnixMillis,
    /// The time by which another server takes keys for expired, if that is ahead of its own.
    pub foremost: Option<UnixMillis>,
    /// No item that the prepared share relies on expires before this. Its times end sooner if it tells a life.
    pub first_expiry: UnixMillis,
    /// The latest expiry for which a key of the prepared share may have gone before clocks were set back.
    pub expired_early: Option<UnixMillis>,
    /// The latest expiry that the share has seen, if that was recent, or else zero.
    pub expiry_seen: UnixMillis,
    /// Whether this very request's entry has been applied. A second server has then been heard since it came.
    pub is_logged: bool,
    /// Whether its cell may make room for a pool that doesn't fit, by eviction or by moves.
    pub may_make_room: bool,
    /// For a decision that has a stamp. The other shares are to be settled with it.
    pub effect: Option<Effect>,
    /// The result.
    pub outcome: Outcome,
}

/// What became of a request. Of a share, nothing was done unless it is `Done`. Positions are the
/// share's own. A cell stores these, so this is a disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Outcome {
    /// The share was run by the entry at `index`, and writes records of `changed_bytes`. If it has
    /// decided, the first of `times` is the commit's.
    Done { yielded: Committed, index: u64, changed_bytes: u64, times: Times },
    /// An expected version didn't hold.
    Conflict,
    /// The step at this position passed a limit.
    Limit { position: u32, limit: Limit },
    /// What is done at this position found no room.
    Full { position: u32 },
    /// The cell doesn't own the keys at these positions.
    Elsewhere(Vec<(u32, Redirect)>),
    /// It is too much work for one entry. Its first `keys` would not be.
    Heavy { keys: u32 },
    /// The cell holds too many prepared shares or large outcomes just now.
    Busy,
    /// The attempt was given up before it was decided.
    Cancelled,
    /// The attempt can take no effect from now on. If it has had one, that is forgotten.
    TooOld,
    /// The answer to a `Mark` or a `Settle`.
    Noted,
    /// The answer to a `Lock`, for as many of its first keys as fit in a reply.
    Seen(Vec<Result<Seen, Redirect>>),
    /// The last share has no time in common with the others.
    Late,
    /// The keys at these positions are locked for a commit whose deciding cell is silent. Like a refusal,
    /// this says nothing of other copies of the request.
    InDoubt(Vec<u32>),
    /// It is at least so much work, which is more than its entry allowed. This is neither recorded nor sent: the
    /// leader weighs the share again. It also does so, with zero, once its followers have had notice of the share.
    Underweighed { work_bytes: u64 },
    /// The answer to a `Reserve`.
    Room(Room),
}

impl Outcome {
    /// About what it encodes to.
    pub fn size_bytes(&self) -> usize {
        const ELEMENT_BYTES: usize = 16;
        match self {
            Self::Done { yielded, .. } => {
                yielded.reply_bytes()
                    + yielded.replies.len()
                    + yielded.versions.len() * ELEMENT_BYTES
            }
            Self::Elsewhere(redirects) => redirects.len() * ELEMENT_BYTES,
            Self::Seen(all) => {
                let stored = all.iter().flatten().flat_map(|seen| &seen.stored);
                stored.map(Bytes::len).sum::<usize>() + all.len() * ELEMENT_BYTES
            }
            _ => 0,
        }
    }
}

/// What cells' leaders say to each other of a share whose router is silent, or that is in the way of
/// an older commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShareMessage {
    /// To the deciding cell: what becomes of it? If that is still open, the commit is cancelled.
    Ask(ShareId),
    /// As in a [`CommitRequest`]. It is from the deciding cell, or in a mend from one that has heard the verdict.
    Settle(ShareId, Verdict, Option<Effect>, Vec<Prepared>),
    /// The answer. Its receiver may now forget that verdict.
    Settled(ShareId),
    /// To a deciding cell, from one that keeps verdicts of it.
    AskSettled,
    /// The answer: all shares of what it had decided by this entry are settled.
    SettledThrough(u64),
}
