//! How a backup comes to be of one instant: what is asked of each cell's leader, and what it says.
//!
//! 1. *Still.* Each cell takes no more items in, and lets the moves to it end. Writes go on.
//! 2. *Cut.* Once all are still, each holds commits back, has its prepared shares settled, and logs
//!    the *cut*. From that entry on it keeps the old value of whatever it changes or gives away.
//! 3. *Resume.* Once all have cut, each lets commits go on, and says whether any came since its cut. It refuses
//!    while it has a flush. No cell deletes for one between its cut and this, so none has missed another's deletes.
//!
//! If none did anywhere, and none has given slots to a cell that wasn't asked, there was an instant at which every cell stood as at its cut, with no
//! transaction and no move half done. Keys expire meanwhile, so all cells go by the time of day of the last cut. Each cell's items are then read by themselves, in any order.
//! Timers only decide when a cell gives the backup up. Every request may be repeated, or come late.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Time, UnixMillis};
use serde::{Deserialize, Serialize};

use crate::keyspace::Cursor;
use crate::{CellId, KeyHash};

/// The longest that a cell holds commits back for a cut. Derived: with its own entry, a write then
/// waits less than a second.
pub const PAUSE_MAX: Duration = Duration::from_millis(750);
/// A cell gives a backup up when it has heard nothing of it for this long. Guessed: longer than a
/// gateway takes to restart.
pub const SILENCE_MAX: Duration = Duration::from_secs(12);
/// The longest silence that a backup may ask to outlast. Guessed.
pub const GRACE_MAX: Duration = Duration::from_secs(3600);
/// A page ends with the item that takes it to this. Derived: a frame above 512 KiB is copied once more, and a gateway
/// maps new memory for each one of 1 MiB. Measured in journal/backups.md.
pub const PAGE_BYTES: usize = 448 << 10;

/// Names one attempt at a backup. It is random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupId(pub u64);

/// A shard's number, and how many its backup has.
pub type ShardNumber = (u16, u16);

/// What is asked of a leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum BackupRequest {
    /// Is answered at once, with `Done` if the cell is still.
    Still,
    /// Is answered once the cut is made. Commits wait at most `until` then, by the clock of the
    /// leader's [`Standing`], so that no commit waits out one cell's pause after another's.
    Cut { until: Time },
    /// Confirms the cut that the entry at `index` made. `time` is the latest of all cuts', and no item that had expired
    /// by then is saved. A cell whose clock is too far behind to wait for that goes by its own.
    Resume { index: u64, time: UnixMillis },
    /// The first items whose cursors are from `from` and below `to`, leaving out the qualified keys
    /// up to `after`.
    Page { from: Cursor, to: Cursor, after: Option<Bytes> },
    /// The backup is still wanted.
    Keep,
    /// It isn't.
    End,
    /// As `Keep`, but it outlasts a silence of this long, unless another backup or a drain waits.
    KeepFor { seconds: u32 },
    /// Asks for the cell's [`Standing`]. It needs no backup.
    Standing,
    /// Asks where some keys were before the entries that gave them these versions. It needs none either.
    Origins(Vec<(KeyHash, u64)>),
    /// A tool's write with this id may add so much to the cluster. With zero, it has ended.
    Announce { bytes: u64 },
    /// Logs that this shard's file is saved, or with none asks which are.
    Saved(Option<ShardNumber>),
    /// As `Origins`, but any replica answers. It may know what a leader has forgotten in a restart.
    OriginsHere(Vec<(KeyHash, u64)>),
}

/// A leader's answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum BackupReply {
    /// It is as asked.
    Done,
    /// Ask again.
    NotYet,
    /// The entry at `index` made the cut. The cell had deleted no item that lived until `time`.
    Cut { index: u64, time: UnixMillis },
    /// The cut is confirmed. Only founding cells and the `targets` of some cell's moves can hold items.
    /// A cell that has cut still hands slots over, so an earlier list would be too short.
    Resumed { targets: Vec<CellId> },
    /// Qualified keys with their stored values, and the key to go on after unless the range has ended.
    Page {
        #[serde(deserialize_with = "crate::codec::sharing::pairs")]
        items: Vec<(Bytes, Bytes)>,
        last: Option<Bytes>,
    },
    /// The cell doesn't have this backup.
    Refused(Lapse),
    /// What was asked for.
    Standing(Standing),
    /// Each key's earlier cell and its version there, if that entry is known only to have moved it.
    Origins(Vec<Option<(CellId, u64)>>),
    /// What the writes that were announced earlier may add.
    Ahead { bytes: u64 },
    /// The shards whose files are saved.
    Saved(BTreeSet<ShardNumber>),
}

/// What a tool must know of a cell, to tell whether the items that it copies will stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Its leader's monotonic clock.
    pub now: Time,
    /// The time by which its keys expire.
    pub wall_time: UnixMillis,
    /// It evicts nothing for its capacity's sake while it grows by no more than this.
    pub room_bytes: i64,
    /// What it counts toward `maxmemory`.
    pub key_bytes: u64,
    /// Whether it has a key that the policy lets go.
    pub may_evict: bool,
    /// The last log index that it has applied.
    pub applied: u64,
    /// That of the latest eviction that this server has seen since it started, or zero.
    pub last_eviction: u64,
}

/// Why a cell doesn't have a backup. A cell stores this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Lapse {
    /// It was ended, or its cut wasn't confirmed in time, or it was never begun.
    #[error("it has given this backup up")]
    Ended,
    /// The old values took more room than the cell has to spare.
    #[error(
        "it has no room for the old values of all that was written meanwhile: raise the capacity"
    )]
    Full,
    /// A cell has one at a time.
    #[error("it has another backup")]
    Busy,
    /// Items may be missing, or in two cells.
    #[error("a recovery is under way")]
    Recovering,
    /// To copy them would have stopped the cell's writes.
    #[error("one write replaced too many large values to keep them all")]
    Heavy,
    /// The backup would have only some keys of the transactions that it deletes.
    #[error("a flush is under way")]
    Flushing,
}
