//! What `huddle recover` says to servers, and what they answer.
//!
//! Each [`RecoverRequest`] is answered with a [`Survey`], whatever state the server is in. The crate
//! `huddle-recover` has the procedure.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::enrolment::Named;
use crate::founding::ClusterId;
use crate::generation::Generation;
use crate::own_limits::OwnLimits;
use crate::seeding::{DiskSurvey, Seed};
use crate::{CellId, Group, Map, RouterId, ServerEntry, ServerId};

/// Far below the highest term and index that a replica accepts. Derived from that limit.
const NUMBER_MAX: u64 = 1 << 60;
/// Guessed: far more runs than are interrupted in a row.
const EARLIER_LOCKS_MAX: usize = 64;

/// Derived: so many of the longest keys take a few megabytes. The server's log names all.
pub const NAMED_KEYS_MAX: usize = 4096;

/// From the tool to a server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum RecoverRequest {
    /// Changes nothing.
    Survey,
    /// Stops the server for the rest of its generation, unless it has restarted since it gave this
    /// `incarnation`, or a later attempt has locked it. The answer waits until its disks are synced.
    Lock { incarnation: u64, cluster_id: ClusterId, attempt: Attempt },
    /// Makes a locked server enter the charter's generation. Unless another server `has_entered`
    /// already, the lock must still be that of the charter's attempt.
    Commit { charter: Arc<Charter>, has_entered: bool },
}

/// One run of the tool. Of two that run at once, only the greater can lock every server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt {
    /// Above that of every lock that its survey found.
    pub round: u64,
    /// Drawn at random. It becomes the new generation's id.
    pub id: u64,
}

/// What a server says of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    /// Who and where it is.
    pub server: ServerEntry,
    /// Drawn at random when it starts, and when it enters a generation.
    pub incarnation: u64,
    /// Its folder's cluster; none if the folder is empty.
    pub cluster_id: Option<ClusterId>,
    /// Its folder's generation.
    pub generation: Generation,
    /// Its map, which is of that generation.
    pub map: Option<Arc<Map>>,
    /// Its own limits, if it has yet to take a map.
    pub own_limits: Option<OwnLimits>,
    /// What recoveries have done to it.
    pub enrolment: Enrolment,
    /// Its disks of cells, whether or not it has a seat in them.
    pub disks: Vec<CellDisk>,
    /// The keys of the items that each of those has lost, up to [`NAMED_KEYS_MAX`].
    pub lost_keys: BTreeMap<CellId, Vec<Bytes>>,
    /// If none of those is sound: one that it set aside as it entered its generation, and its map before that.
    pub set_aside: Option<(CellDisk, Arc<Map>)>,
    /// The cell in which it is ready to answer clients.
    pub serves: Option<CellId>,
    /// The servers of its generation that it has heard from in the last seconds.
    pub heard: Vec<ServerId>,
    /// Servers that have called it, and that its map lacks.
    pub newcomers: Vec<ServerEntry>,
    /// If it leads the coordinator: how many items each cell had when it last reported.
    pub item_counts: Option<BTreeMap<CellId, u64>>,
    /// What it knows of routers.
    pub routers: RouterSurvey,
}

/// What a server knows of the routers of its generation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RouterSurvey {
    /// Who is enrolled on each of its current disks, as of the end of its log.
    pub rosters: BTreeMap<CellId, Named>,
    /// Those that are connected, and have called in the last seconds.
    pub heard: BTreeSet<RouterId>,
    /// Those that have told it, since it was locked, that they have withdrawn.
    pub withdrawn: BTreeSet<RouterId>,
}

/// What recoveries have done to a server. It is saved in the folder.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Enrolment {
    /// It takes part in its generation, which it founded or joined with an empty folder.
    #[default]
    Joined,
    /// It takes no part any more, and waits for a charter.
    Locked(Attempt),
    /// It has taken this charter, and some of its disks may still lack their seeds.
    Entering(Arc<Charter>),
    /// It takes part in the generation of this charter.
    Entered(Arc<Charter>),
    /// This later generation has given it up. It takes no part, and keeps its disks as they are.
    LeftBehind(Arc<Map>),
    /// It is locked by the last of these. Each earlier one may have begun a generation on other servers.
    LockedAgain(Vec<Attempt>),
}

impl Enrolment {
    /// The runs that have locked it in its generation, in order.
    pub fn locks(&self) -> &[Attempt] {
        match self {
            Self::Locked(attempt) => std::slice::from_ref(attempt),
            Self::LockedAgain(attempts) => attempts,
            _ => &[],
        }
    }

    /// What it becomes once `attempt` has locked it.
    pub fn locked_by(&self, attempt: Attempt) -> Self {
        match self.locks() {
            [] => Self::Locked(attempt),
            earlier => {
                let kept = earlier.iter().copied().take(EARLIER_LOCKS_MAX);
                Self::LockedAgain(kept.chain([attempt]).collect())
            }
        }
    }

    /// The charter that it has taken.
    pub fn charter(&self) -> Option<&Arc<Charter>> {
        match self {
            Self::Entering(charter) | Self::Entered(charter) => Some(charter),
            Self::Joined | Self::Locked(_) | Self::LockedAgain(_) | Self::LeftBehind(_) => None,
        }
    }
}

/// One disk of one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellDisk {
    /// The cell.
    pub cell: CellId,
    /// Which of the server's disks of that cell it is.
    pub source: Source,
    /// Its log.
    pub log: DiskSurvey,
    /// Its table.
    pub table: TableSurvey,
}

/// Which of a server's disks of one cell is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    /// The one in use.
    Current,
    /// What can still be read of the one that it gave up as damaged.
    Damaged,
    /// The one that it set aside as it entered its generation.
    SetAside,
}

/// What a cell's table says of the cell, as of the last entry that it has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSurvey {
    /// The items that it owns.
    pub items: u64,
    /// The [serial](crate::recovery::Losses::serial) of the last mend that it began.
    pub mend_serial: u32,
    /// Whether it went on from a disk that may be old, and waits for a mend that only a recovery begins.
    pub is_unmended: bool,
    /// Whether its values are still being checked, since it was opened.
    pub is_unchecked: bool,
    /// The items that it has lost to damaged values. It no longer counts them.
    pub lost_items: u64,
}

/// All that the servers need to begin a generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Charter {
    /// The run of the tool that locked all its members.
    pub attempt: Attempt,
    /// The plan that the operator confirmed.
    pub hash: PlanHash,
    /// The generation's first map.
    pub map: Arc<Map>,
    /// What each group starts from.
    pub seeds: BTreeMap<Group, Seed>,
    /// The servers that enter, each with the disk that it goes on from in its seat. It sets all
    /// others aside.
    pub members: BTreeMap<ServerId, Option<Source>>,
}

impl Charter {
    /// Whether `server`, whose folder is of `generation`, has yet to enter under this charter.
    pub fn takes_in(&self, server: ServerId, generation: Generation) -> bool {
        self.members.contains_key(&server) && self.map.ancestry.descends_from(generation)
    }

    /// Whether every group of its map has a seed with those very seats, and numbers that can still rise.
    pub fn is_sound(&self) -> bool {
        let cells = self.map.live_cells().map(|(cell, _)| Group::Cell(cell));
        let is_seeded = |group| {
            self.seeds.get(&group).is_some_and(|seed| {
                Some(seed.seats) == self.map.seats(group)
                    && seed.term.max(seed.floor.index) < NUMBER_MAX
            })
        };
        self.map.formats.minimum.is_readable() && cells.chain([Group::Coordinator]).all(is_seeded)
    }
}

/// Names a plan, and the very processes that it was made for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanHash(pub u64);

impl fmt::Display for PlanHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for PlanHash {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}
