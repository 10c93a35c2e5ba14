//! The entries of a cell's log, and what applying one tells the leader that proposed it.

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_copies::RosterChange;
use huddle_wire::backup::BackupId;
use huddle_wire::codec::{from_postcard, sharing};
use huddle_wire::commit::shares::Outcome;
use huddle_wire::moves::{Decision, Handover, OfferId, Payload, Pointer, Request, keys_bytes};
use huddle_wire::version::made_up::MadeUp;
use huddle_wire::version::{Feature, FormatVersion};
use huddle_wire::{CellId, KeyHash, MoveId, SlotRange};
use serde::{Deserialize, Serialize};

use super::flushes::FlushCommand;
use super::old_writes::OldWrite;
use super::parts::{PART_KEYS_MAX, SHORT_PART_KEYS_MAX};
use super::{
    BackupCommand, CommitCommand, LoggedRules, ReconcileCommand, RecoveryCommand, TimeCommand,
};

/// One log entry. `room_bytes` is the fill up to which placement admits the entry's bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most entries are commits")]
pub enum Command {
    /// Takes up the first slots, once the coordinator knows that the cell is no longer new.
    Found { slots: Option<SlotRange>, capacity: Capacity },
    /// Takes up a later capacity, unless the cell has ever held more.
    SetCapacity(Capacity),
    /// Only logs of formats 5 to 7 hold this.
    OldWrite { writes: Vec<OldWrite>, room_bytes: u64, wall_time: UnixMillis },
    /// Steps of any number of moves.
    Round(Vec<Step>),
    /// Stops being home to some slots. It has an entry of its own because it touches every key.
    ReleaseSlots { request: Request, handover: Handover },
    /// Gives back every free permit but `kept`, which open offers hold.
    ReturnPermits { granted_total: u64, kept: u64 },
    /// Closes an empty cell permanently: it takes nothing in afterwards.
    Seal,
    /// A step in the recovery from the loss of another cell.
    Recover(RecoveryCommand),
    /// A step of a commit.
    Commit(CommitCommand),
    /// A step of a backup.
    Backup(BackupId, BackupCommand),
    /// A session joins the roster or leaves it, or is fenced.
    Roster(RosterChange),
    /// Counts permits as spent on copies, until they come to `paid_total`.
    PayForCopies { granted_total: u64, paid_total: u64 },
    /// Takes up later rules for eviction and events.
    SetRules(LoggedRules),
    /// A change to the cell's time of day.
    Time(super::TimeCommand),
    /// Frees those beyond `paid_total` again. The leader that paid them has neither used nor reported them.
    RefundCopies { paid_total: u64 },
    /// A step of a flush.
    Flush(FlushCommand),
    /// Routers enrol or are forgotten, or holders are banned.
    Routers(super::RoutersCommand),
    /// [`Self::ReleaseSlots`] for a crowded slot, whose directory follows in parts whatever its bytes.
    ReleaseCrowdedSlot { request: Request, handover: Handover },
    /// Later entries are applied by this format, unless the cell has a higher one.
    SetFormat(FormatVersion),
    /// A commit, as the made-up next release logs it.
    MadeUp(MadeUp<CommitCommand>),
}

/// One step of a move.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// At the target: holds as much of an offer as fits, and numbers the move.
    Stage { source: CellId, offer: OfferId, payload: Payload, room_bytes: u64 },
    /// At the source: gives up those of the items that still have these versions. With none, it
    /// cancels any move.
    Release { request: Request, items: Vec<(Bytes, u64)>, granted_total: u64 },
    /// At the target: adopts what the source released, and drops the rest.
    Settle { number: u64, decision: Decision },
    /// At a home: brings its pointers up to date.
    Repoint { source: CellId, pointers: Vec<(Bytes, Pointer)> },
    /// At the source: forgets moves that the target and the homes have confirmed.
    Close(Vec<MoveId>),
    /// Only logs of formats 7 and 8 hold this. It leaves the part's keys without a home.
    OldKeepPart { number: u64, part: u32, pointers: Vec<(Bytes, Pointer)> },
    /// Likewise, and so it leaves those of later parts.
    OldReleasePart { id: MoveId, part: u32 },
    /// At the target: adopts these items ahead of their moves' Settles, on a reader's proof.
    Adopt(Vec<(MoveId, Bytes)>),
    /// At the target: installs the next part of a directory.
    KeepPart { number: u64, part: u32, pointers: Vec<(Bytes, Pointer)>, epoch_floor: u64 },
    /// Only logs of format 9 hold this. Its part has [`PART_KEYS_MAX`].
    ReleasePart { id: MoveId, part: u32 },
    /// At the target: takes over the times that the source of the next Stage has used.
    Time(TimeCommand),
    /// At the source: gives up the next part of a directory, of [`SHORT_PART_KEYS_MAX`].
    ReleaseShortPart { id: MoveId, part: u32 },
}

impl Step {
    /// A Stage names the keys for its Settle, which names none.
    fn keys(&self) -> Vec<&[u8]> {
        match self {
            Self::Stage { payload: Payload::Items(offered_items), .. } => {
                offered_items.iter().map(|offered| &offered.key[..]).collect()
            }
            Self::Release { items, .. } => items.iter().map(|(key, _)| &key[..]).collect(),
            Self::Repoint { pointers, .. } => pointers.iter().map(|(key, _)| &key[..]).collect(),
            _ => Vec::new(),
        }
    }

    /// How many items it deals with, which says how long applying it takes.
    pub fn items(&self) -> usize {
        match self {
            Self::Stage { payload: Payload::Items(offered_items), .. } => offered_items.len(),
            Self::Stage { payload: Payload::Slots(_), .. } | Self::Time(_) => 1,
            Self::Release { items, .. } => items.len().max(1),
            Self::Settle { decision: Decision::Items(positions), .. } => positions.len().max(1),
            Self::Settle { decision: Decision::Slots(directory), .. } => directory.pointers.len(),
            Self::Settle { decision: Decision::SlotsInParts { .. }, .. } => 1,
            Self::ReleasePart { .. } | Self::OldReleasePart { .. } => PART_KEYS_MAX,
            Self::ReleaseShortPart { .. } => SHORT_PART_KEYS_MAX,
            Self::Repoint { pointers, .. }
            | Self::KeepPart { pointers, .. }
            | Self::OldKeepPart { pointers, .. } => pointers.len(),
            Self::Close(ids) => ids.len(),
            Self::Adopt(items) => items.len(),
        }
    }

    /// About how many bytes of keys and values it holds.
    pub fn rough_bytes(&self) -> usize {
        match self {
            Self::Stage { payload, .. } => payload.rough_bytes(),
            Self::Release { items, .. } => keys_bytes(items),
            Self::Repoint { pointers, .. }
            | Self::KeepPart { pointers, .. }
            | Self::OldKeepPart { pointers, .. } => keys_bytes(pointers),
            Self::Settle { decision: Decision::Slots(directory), .. } => {
                keys_bytes(&directory.pointers)
            }
            Self::Adopt(items) => items.iter().map(|(_, key)| key.len()).sum(),
            Self::Settle { .. }
            | Self::Close(_)
            | Self::Time(_)
            | Self::ReleasePart { .. }
            | Self::ReleaseShortPart { .. }
            | Self::OldReleasePart { .. } => 0,
        }
    }
}

/// The capacity that a map asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capacity {
    pub serial: u64,
    pub bytes: u64,
}

/// The answers to reads that applying an entry may change.
pub enum Touched {
    Items(Vec<KeyHash>),
    /// Any answer of "absent".
    Slots,
}

impl Command {
    pub fn encode(&self) -> Bytes {
        // A buffer that grew would be copied several times, and keep its slack for as long as the log.
        let bytes = postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default());
        let encoded = bytes.and_then(|bytes| postcard::to_io(self, Vec::with_capacity(bytes)));
        encoded.expect("encoding to memory can't fail").into()
    }

    /// As a cell in `format` logs it.
    pub fn encode_in(&self, format: FormatVersion) -> Bytes {
        match self {
            Self::Commit(command) if format.allows(Feature::MadeUp) => {
                Self::MadeUp(MadeUp(command.clone().into())).encode()
            }
            _ => self.encode(),
        }
    }

    /// None for a leader's empty first entry.
    pub fn decode(bytes: &Bytes) -> Option<Self> {
        // Skipping an entry that other replicas understand, or its last field, would make this one's state
        // diverge from theirs.
        let decode = |bytes: &[u8]| from_postcard(bytes).expect("a log entry is a command");
        (!bytes.is_empty()).then(|| match sharing(bytes, decode) {
            Self::Commit(command) => Self::Commit(command.upgraded()),
            Self::MadeUp(MadeUp(command)) => Self::Commit(*command),
            other => other,
        })
    }

    /// The keys whose records applying it will read, as far as the entry itself names them.
    pub fn keys(&self) -> Vec<&[u8]> {
        match self {
            Self::OldWrite { writes, .. } => writes.iter().map(|write| &write.key[..]).collect(),
            Self::Round(steps) => steps.iter().flat_map(Step::keys).collect(),
            Self::Commit(command) => command.keys(),
            Self::Flush(FlushCommand::Delete(keys)) => keys.iter().map(|key| &key[..]).collect(),
            _ => Vec::new(),
        }
    }

    /// How many items its steps of moves deal with, which says how long applying it takes.
    pub fn items_moved(&self) -> usize {
        match self {
            Self::Round(steps) => steps.iter().map(Step::items).sum(),
            Self::Recover(RecoveryCommand::Note { keys, .. }) => keys.len(),
            _ => 0,
        }
    }

    /// The other commands make an answer out of date only by turning a redirect into a better
    /// redirect, or into a value. That costs time, so nobody waits for them.
    pub fn touched(&self) -> Option<Touched> {
        match self {
            Self::OldWrite { writes, .. } => {
                Some(Touched::Items(writes.iter().map(|write| KeyHash::of(&write.key)).collect()))
            }
            Self::Commit(command) => {
                let items = Vec::from_iter(command.keys().into_iter().map(KeyHash::of));
                (!items.is_empty()).then_some(Touched::Items(items))
            }
            Self::Flush(FlushCommand::Delete(keys)) => {
                Some(Touched::Items(keys.iter().map(|key| KeyHash::of(key)).collect()))
            }
            Self::Round(steps)
                if steps.iter().any(|it| {
                    matches!(it, Step::ReleasePart { .. } | Step::ReleaseShortPart { .. })
                }) =>
            {
                Some(Touched::Slots)
            }
            Self::Round(steps) => {
                let released = steps.iter().flat_map(|step| match step {
                    Step::Release { items, .. } => &items[..],
                    _ => &[],
                });
                Some(Touched::Items(
                    released
                        .filter(|(_, version)| *version != NO_VERSION)
                        .map(|(key, _)| KeyHash::of(key))
                        .collect(),
                ))
            }
            Self::ReleaseSlots { .. }
            | Self::ReleaseCrowdedSlot { .. }
            | Self::Recover(RecoveryCommand::Reconcile(ReconcileCommand::Disown { .. })) => {
                Some(Touched::Slots)
            }
            Self::Recover(RecoveryCommand::Reconcile(ReconcileCommand::Drop { keys })) => {
                Some(Touched::Items(keys.iter().map(|(key, _)| KeyHash::of(key)).collect()))
            }
            _ => None,
        }
    }
}

/// No item has this version. A decision names items by their positions, so a Release lists one that
/// is to stay under it.
pub const NO_VERSION: u64 = u64::MAX;

/// What an entry did.
#[derive(Debug, PartialEq)]
pub enum Applied {
    Done,
    /// What its router is to be told, if anything.
    Commit(Option<Outcome>),
    /// Its share has done nothing, since it is at least so much work.
    Underweighed(Box<CommitCommand>, usize),
    /// What each step of moves in the entry did.
    Steps(Vec<Applied>),
    /// The offer is staged as the move with this number, or else nothing of it fitted.
    Staged {
        source: CellId,
        offer: OfferId,
        number: Option<u64>,
    },
    /// This move has its decision.
    Decided(MoveId),
    /// The move to this cell with this number has ended.
    Settled(u64),
    /// The move to this cell with this number has installed a part, unless it had it or had no room.
    PartKept {
        number: u64,
        is_kept: bool,
    },
    /// The move from this cell has given up this part, or found that no key was left for it.
    PartReleased(MoveId, u32),
    /// `keys` are those that this cell is home to, each with an epoch that its record has now
    /// reached or passed. `homes` has the new homes of those whose slots it has given away.
    Repointed {
        source: CellId,
        keys: Vec<(Bytes, u64)>,
        homes: Vec<(KeyHash, CellId)>,
    },
}
