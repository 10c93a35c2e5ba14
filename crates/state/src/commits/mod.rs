//! What commits leave in a cell's replicated state, and the entries that change it.
//!
//! | module | what it does |
//! |---|---|
//! | `running` | runs one share on the table, and makes its changes |
//! | `outcomes` | decides commits, and keeps each lane's latest outcome |
//! | `shares` | prepares and settles the shares that another entry decides |
//! | `heard_verdicts` | keeps the verdicts that other cells' shares may still need |
//! | `timing` | says at which times of day a run may take effect |
//! | `script_times` | keeps the times that scripts see in order |
//! | `seen_expiries` | makes what a commit writes show the expiries that it has seen |
//! | `notices` | warns followers of commits that come shortly before an expiry |
//! | `locks` | the keys of those shares |
//! | `claims` | the room of those that hold keys together |
//! | `pools` | the room of those that didn't find their own |

mod claims;
mod heard_verdicts;
mod locks;
mod notices;
mod outcomes;
mod pools;
mod running;
mod script_times;
mod seen_expiries;
mod shares;
mod timing;

use bytes::Bytes;
use huddle_base::UnixMillis;
use huddle_wire::channels::Era;
use huddle_wire::commit::shares::{CommitId, Outcome, Prepared, Share, ShareId, Verdict};
use huddle_wire::{CellId, MoveId};
use serde::{Deserialize, Serialize};

pub use self::heard_verdicts::{HeardVerdict, HeardVerdicts};
pub use self::locks::{Locks, Sharing};
pub use self::notices::{NOTICE_MILLIS, Notice};
pub use self::outcomes::Outcomes;
pub use self::pools::Pool;
pub use self::running::{SOUGHT_MILLIS, distinct_keys, expiry_behind};
pub use self::shares::Shares;
use super::{Absences, Applied, Applier};

/// One log entry on behalf of commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CommitCommand {
    /// Only logs of format 8 hold this and the next.
    OldDecide {
        id: CommitId,
        share: Share,
        prepared: Vec<Prepared>,
        setting: (u64, UnixMillis),
    },
    OldPrepare {
        id: ShareId,
        share: Share,
        sharing: Sharing,
        setting: (u64, UnixMillis),
    },
    Settle {
        id: ShareId,
        verdict: Verdict,
    },
    Cancel(CommitId),
    /// These shares' cells have settled them, so their verdicts may be forgotten.
    Confirm(Vec<ShareId>),
    /// Forgets some of the outcomes of entries up to this one.
    Forget {
        through: u64,
    },
    /// Deletes those of these items whose expiry has passed. Each has its proof, if a reader gave one.
    Expire {
        keys: Vec<(Bytes, Option<MoveId>)>,
        wall_time: UnixMillis,
    },
    /// Deletes those of these items that still have these versions.
    Evict(Vec<(Bytes, u64)>),
    /// Gives placeholders to those of these keys that don't exist.
    KeepPlaces {
        keys: Vec<Bytes>,
        room_bytes: u64,
        wall_time: UnixMillis,
    },
    /// Only logs of format 9 hold this and the next.
    DecideOfFormat9 {
        id: CommitId,
        share: Share,
        prepared: Vec<Prepared>,
        setting: SettingOfFormat9,
    },
    PrepareOfFormat9 {
        id: ShareId,
        share: Share,
        sharing: Sharing,
        setting: SettingOfFormat9,
    },
    /// Reserves what these shares of a pool add together, if that fits.
    Reserve {
        id: CommitId,
        shares: Vec<Prepared>,
        room_bytes: u64,
    },
    /// A Settle that keeps its verdict for these other shares.
    SettleFirst {
        id: ShareId,
        verdict: Verdict,
        others: Vec<Prepared>,
    },
    /// All shares of what that cell had decided by its entry `through` are settled.
    ForgetHeard {
        decider: CellId,
        through: u64,
    },
    Decide {
        id: CommitId,
        share: Share,
        prepared: Vec<Prepared>,
        setting: Setting,
    },
    Prepare {
        id: ShareId,
        share: Share,
        sharing: Sharing,
        setting: Setting,
    },
}

/// The fields of a [`Setting`] that format 9 has, in their order.
type SettingOfFormat9 = (u64, UnixMillis, Option<usize>, UnixMillis, i64, Notice);

/// What the leader knew as it proposed a share, so that every replica runs it alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Setting {
    /// The fill up to which its bytes are admitted.
    pub room_bytes: u64,
    /// The entry's date, as of which the share runs.
    pub wall_time: UnixMillis,
    /// The most work that the log has room for. None only in an entry of format 8.
    pub allowance_bytes: Option<usize>,
    /// The latest expiry that the commit's prepared shares have seen.
    pub expiry_seen: UnixMillis,
    /// How far ahead of the date another server may have taken keys for expired.
    pub lead_millis: i64,
    /// Whether followers had notice of each key that it may write.
    pub notice: Notice,
    pub absences: Absences,
    /// That of the commit's turn, if it has one.
    pub era: Option<Era>,
}

impl Setting {
    /// Whether another server may already have shown the twin of an item with this expiry as expired.
    fn has_passed_elsewhere(self, expiry: UnixMillis) -> bool {
        self.lead_millis > 0 && expiry < self.foremost()
    }

    fn foremost(self) -> UnixMillis {
        self.wall_time.plus(self.lead_millis)
    }
}

impl CommitCommand {
    /// What an entry of any format means.
    pub fn upgraded(self) -> Self {
        let old = |(room_bytes, wall_time)| Setting { room_bytes, wall_time, ..Setting::default() };
        let of_format_9 =
            |(room_bytes, wall_time, allowance_bytes, expiry_seen, lead_millis, notice)| {
                let absences = Absences::Placeholders;
                Setting {
                    room_bytes,
                    wall_time,
                    allowance_bytes,
                    expiry_seen,
                    lead_millis,
                    notice,
                    absences,
                    era: None,
                }
            };
        match self {
            Self::DecideOfFormat9 { id, share, prepared, setting } => {
                Self::Decide { id, share, prepared, setting: of_format_9(setting) }
            }
            Self::PrepareOfFormat9 { id, share, sharing, setting } => {
                Self::Prepare { id, share, sharing, setting: of_format_9(setting) }
            }
            Self::OldDecide { id, share, prepared, setting } => {
                Self::Decide { id, share, prepared, setting: old(setting) }
            }
            Self::OldPrepare { id, share, sharing, setting } => {
                Self::Prepare { id, share, sharing, setting: old(setting) }
            }
            current => current,
        }
    }

    pub fn share(&self) -> Option<&Share> {
        match self {
            Self::Decide { share, .. } | Self::Prepare { share, .. } => Some(share),
            _ => None,
        }
    }

    fn date(&self) -> Option<UnixMillis> {
        match self {
            Self::Decide { setting, .. } | Self::Prepare { setting, .. } => Some(setting.wall_time),
            Self::Expire { wall_time, .. } => Some(*wall_time),
            _ => None,
        }
    }

    /// The keys whose answers it may change. A Settle's are locked until it has been applied.
    pub fn keys(&self) -> Vec<&[u8]> {
        match self {
            Self::Expire { keys, .. } => keys.iter().map(|(key, _)| &key[..]).collect(),
            Self::Evict(items) => items.iter().map(|(key, _)| &key[..]).collect(),
            Self::KeepPlaces { keys, .. } => keys.iter().map(|key| &key[..]).collect(),
            _ => self.share().iter().flat_map(|it| it.commit.keys()).map(|key| &key[..]).collect(),
        }
    }
}

impl Applier<'_> {
    pub(super) fn commit(&mut self, command: CommitCommand) -> Applied {
        command.date().into_iter().for_each(|date| self.reach(date));
        let outcome = match command {
            CommitCommand::Decide { id, ref share, ref prepared, setting } => {
                return applied(self.decide_commit(id, share, prepared.clone(), setting), command);
            }
            CommitCommand::Cancel(id) => self.cancel_commit(id),
            CommitCommand::Prepare { id, ref share, sharing, setting } => {
                return applied(Some(self.prepare(id, share, sharing, setting)), command);
            }
            CommitCommand::Settle { id, verdict } => {
                self.settle_with_pool(id, verdict);
                Some(Outcome::Noted)
            }
            CommitCommand::SettleFirst { id, verdict, others } => {
                self.keep_verdict(id.commit, verdict, others);
                self.settle_with_pool(id, verdict);
                Some(Outcome::Noted)
            }
            CommitCommand::ForgetHeard { decider, through } => {
                self.forget_heard_verdicts(decider, through);
                None
            }
            CommitCommand::Reserve { id, shares, room_bytes } => {
                Some(Outcome::Room(self.reserve_pool(id, &shares, room_bytes)))
            }
            CommitCommand::Confirm(ids) => {
                for id in ids {
                    self.confirm_share(id);
                    self.confirm_heard_verdict(id);
                }
                None
            }
            CommitCommand::Forget { through } => {
                self.forget_outcomes(through);
                None
            }
            CommitCommand::Evict(items) => {
                self.evict(&items);
                None
            }
            CommitCommand::KeepPlaces { keys, room_bytes, wall_time } => {
                self.keep_places(&keys, room_bytes, wall_time);
                None
            }
            CommitCommand::OldDecide { .. }
            | CommitCommand::OldPrepare { .. }
            | CommitCommand::DecideOfFormat9 { .. }
            | CommitCommand::PrepareOfFormat9 { .. } => {
                unreachable!("decoding has upgraded it")
            }
            CommitCommand::Expire { keys, wall_time } => {
                self.expire_keys(&keys, wall_time);
                None
            }
        };
        Applied::Commit(outcome)
    }
}

/// What an entry with a share did.
fn applied(outcome: Option<Outcome>, command: CommitCommand) -> Applied {
    match outcome {
        Some(Outcome::Underweighed { work_bytes }) => {
            Applied::Underweighed(command.into(), work_bytes as usize)
        }
        outcome => Applied::Commit(outcome),
    }
}
