//! What one cell says to another about moves. Whoever waits for an answer repeats its message.
//!
//! A move is a two-phase commit from a *source* cell to a *target*. The opening of `huddle-cell`
//! explains its steps.

pub mod feed;
pub mod policy;
pub mod signs;
pub mod usage;

use bytes::Bytes;
use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::commit::UsedTimes;
use crate::commit::shares::ShareMessage;
use crate::copies::Session;
use crate::policy::{PlacementTag, Reason};
use crate::recovery::RecoveryMessage;
use crate::{CellId, KeyHash, MoveId, SlotRange};

/// One step of a move.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum MoveMessage {
    /// Source to target: may it offer items of this size?
    Ask { offer: OfferId, reason: Reason, size: Size },
    /// Target to source: offer them now.
    Invite { offer: OfferId },
    /// Source to target: please stage this payload. Until it has moved, queries pay
    /// `rent_per_second` visits. Its keys take the source's `used` times along, and the latest expiry that
    /// their writers have `noted`.
    Offer {
        offer: OfferId,
        reason: Reason,
        rent_per_second: f32,
        payload: Payload,
        used: UsedTimes,
        noted: Option<UnixMillis>,
    },
    /// Target to source: nothing is staged.
    Declined { offer: OfferId },
    /// Target to source: `contents` is staged. Please release it, and give the decision.
    Staged { request: Request, contents: StagedContents },
    /// Source to target: the committed decision on the target's move with this number. If it hands over
    /// slots, it has the source's `used` times.
    Settle { number: u64, decision: Decision, used: UsedTimes },
    /// Target to source: the decision is committed here too.
    Settled { number: u64 },
    /// Source to home: these items have new owners.
    Repoint { pointers: Vec<(Bytes, Pointer)> },
    /// Home to source: these keys' homes now point at least this far, given as epochs.
    Repointed { keys: Vec<(Bytes, u64)> },
    /// Former home to source: the slots of these keys have gone to other cells.
    HomesMoved { homes: Vec<(KeyHash, CellId)> },
    /// Not a step of a move: it is part of the recovery from a cell's loss.
    Recovery(RecoveryMessage),
    /// Target to source: it holds the parts of the move's directory before this one.
    WantPart { number: u64, part: u32 },
    /// Source to target: that part.
    Part {
        number: u64,
        part: u32,
        pointers: Vec<(Bytes, Pointer)>,
        epoch_floor: u64,
        used: UsedTimes,
    },
    /// Not a step of a move: it is about a prepared share of a commit.
    Share(ShareMessage),
    /// Nor is this: the sender has given up on a holder's session.
    GivenUp(Session),
    /// Nor this: it is about a flush.
    Flush(crate::flush::FlushId, crate::flush::FlushMessage),
}

impl MoveMessage {
    /// About how long it is when encoded.
    pub fn rough_bytes(&self) -> usize {
        match self {
            Self::Offer { payload, .. } => payload.rough_bytes(),
            Self::Staged { contents: StagedContents::Items(keys), .. }
            | Self::Repointed { keys } => keys_bytes(keys),
            Self::Settle { decision: Decision::Slots(directory), .. } => {
                keys_bytes(&directory.pointers)
            }
            Self::Repoint { pointers } | Self::Part { pointers, .. } => keys_bytes(pointers),
            Self::Recovery(
                RecoveryMessage::Announce { keys, .. }
                | RecoveryMessage::Verify { keys, .. }
                | RecoveryMessage::Verified { outdone: keys, .. },
            ) => keys_bytes(keys),
            Self::Share(ShareMessage::Settle(.., others)) => (1 + others.len()) * FIELDS_BYTES,
            _ => FIELDS_BYTES,
        }
    }
}

/// About what the numbers beside one key encode to.
const FIELDS_BYTES: usize = 16;

/// About how long some keys are when encoded, each with a few numbers.
pub fn keys_bytes<T>(keys: &[(Bytes, T)]) -> usize {
    keys.iter().map(|(key, _)| key.len() + FIELDS_BYTES).sum()
}

impl Payload {
    /// About how long it is when encoded.
    pub fn rough_bytes(&self) -> usize {
        let Self::Items(offered_items) = self else { return FIELDS_BYTES };
        items_bytes(offered_items)
    }
}

fn items_bytes(offered_items: &[OfferedItem]) -> usize {
    let bytes = |it: &OfferedItem| it.key.len() + it.value.as_ref().map_or(0, Bytes::len);
    offered_items.iter().map(|offered| bytes(offered) + FIELDS_BYTES).sum()
}

/// Matches a target's answer to the offer that a source's leader made. Nothing that is promised
/// depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OfferId(pub u64);

/// Names the move whose decision a target wants.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The move.
    pub id: MoveId,
    /// The offer that it was made from.
    pub offer: OfferId,
    /// All of the target's moves from this source with a lower number have settled.
    pub oldest_open: u64,
}

/// What a target has staged, and wants released.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StagedContents {
    /// These keys, if they still have these versions.
    Items(Vec<(Bytes, u64)>),
    /// The role of home for some slots.
    Slots(Handover),
}

/// Slots that change homes. Their directory follows with the decision.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    /// The slots.
    pub slots: SlotRange,
    /// The most that their directory may count toward capacity.
    pub reserve_bytes: u64,
}

/// What the items of a move count toward capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// All of them.
    pub bytes: u64,
    /// The smallest. A target without room for it has none for any.
    pub least_bytes: u64,
}

impl Size {
    /// The size of items that count for so much each.
    pub fn of(items_bytes: impl IntoIterator<Item = u64>) -> Self {
        let items = items_bytes.into_iter().map(|bytes| Self { bytes, least_bytes: bytes });
        let join = |some: Self, more: Self| Self {
            bytes: some.bytes + more.bytes,
            least_bytes: some.least_bytes.min(more.least_bytes),
        };
        items.reduce(join).unwrap_or_default()
    }
}

/// What a move carries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Payload {
    /// Items.
    Items(Vec<OfferedItem>),
    /// The role of home for some slots.
    Slots(Handover),
}

/// One item on its way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OfferedItem {
    /// Its key.
    pub key: Bytes,
    /// Its value; none for a tombstone.
    pub value: Option<Bytes>,
    /// Its version at the source. The Release is conditional on it.
    pub version: u64,
    /// The epoch that it will have at the target.
    pub epoch: u64,
    /// What placement remembers of it.
    pub tag: PlacementTag,
}

/// How a move ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Decision {
    /// The items at these positions of the staged contents now belong to the target.
    Items(Vec<u32>),
    /// The target is now home to these slots.
    Slots(Directory),
    /// The same, for a directory that is too large for one frame.
    SlotsInParts {
        /// It has no pointers.
        directory: Directory,
        /// How many parts they are in, once the source has made the last. The target must fetch all
        /// before it settles.
        parts: Option<u32>,
    },
}

impl Decision {
    /// Nothing was released.
    pub const CANCELLED: Self = Self::Items(Vec::new());
}

/// Everything that a home knows about some slots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    /// The slots.
    pub slots: SlotRange,
    /// How often they will have had a new home, counting this handover.
    pub handover_count: u32,
    /// No dropped key of theirs had a higher epoch.
    pub epoch_floor: u64,
    /// Where each of their keys is.
    pub pointers: Vec<(Bytes, Pointer)>,
}

/// Where an item went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pointer {
    /// The cell that it was released to.
    pub cell: CellId,
    /// Rises with each change of owner, and never repeats for a key.
    pub epoch: u64,
    /// The move that released it, while the target may not have adopted it yet.
    pub proof: Option<MoveId>,
}
