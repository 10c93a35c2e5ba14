//! A *commit*: steps on any keys, which take effect whole, once, and at one instant.
//!
//! This module has what a caller gives and gets. [`shares`] has what a router and the cells say to
//! each other in order to carry it out. Neither knows any command: a step and its reply are bytes.

pub mod shares;
mod times;
mod verdict;

use std::time::Duration;

use bytes::Bytes;
use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

pub use self::times::{Times, UsedTimes};
use crate::channels::Era;
pub use crate::guard::Version;
use crate::limits::{FRAME_BYTES_MAX, VALUE_BYTES_MAX};
use crate::step::{Limit, Step};

/// The most distinct keys in one commit.
pub const COMMIT_KEYS_MAX: usize = 1 << 16;
/// The most that one commit may take, by [`Commit::size_bytes`].
pub const COMMIT_BYTES_MAX: usize = 64 << 20;
/// The most that may be for one key, which is never split. Derived: the longest string, with room for
/// other steps. It must fit in one frame.
pub const ONE_KEY_BYTES_MAX: usize = VALUE_BYTES_MAX + (2 << 20);
const _: () = assert!(ONE_KEY_BYTES_MAX + (1 << 20) <= FRAME_BYTES_MAX);
/// The most that the records which one commit writes may take together. They wait in their cells'
/// memory until it is decided. Guessed: twice the largest commit.
pub const CHANGED_BYTES_MAX: u64 = 2 * COMMIT_BYTES_MAX as u64;
/// The longest that a [`Lock`] keeps others waiting, unless it is renewed. Derived: its router may have stalled.
pub const HOLD_MAX: Duration = shares::SILENCE_MAX;
/// What an expected version or a watch counts for, beside its key. Derived: more than it encodes to.
pub const VERSION_BYTES: usize = 16;

/// A request to change any keys. All its keys are qualified by their database.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// They are run in order. A command's own error is only its reply, and stops nothing.
    pub steps: Vec<Step>,
    /// Nothing is done unless each of these keys has this version.
    pub expected: Vec<(Bytes, Version)>,
    /// The keys whose versions are wanted, as they are before the steps. Nothing is stored for an absent
    /// one. It may get another version each time, and each holds until the key changes, or its cell can't tell.
    pub watched: Vec<Bytes>,
    /// Nothing is done if the replies would take more than this together.
    pub reply_bytes_max: usize,
    /// That of the [`Lock`] which came before, if one did.
    pub rank: Option<Rank>,
    /// If it only joins commands for the sake of speed: a number for each position, below their count. Those with one
    /// number are a *unit*. After [`Uncommitted::Unknown`], each unit takes effect whole or not at all, and the commit
    /// needn't. Cells know nothing of this.
    #[serde(skip)]
    pub units: Box<[u32]>,
    /// It conflicts unless it has locked all its keys before this time of day. Only its Decide's times show that to a cell.
    #[serde(skip)]
    pub due_before: Option<UnixMillis>,
    /// It takes effect at just this time of day, which is still to come: it locks all its keys before then, and is decided
    /// afterwards. Otherwise it is [`Uncommitted::Late`].
    #[serde(skip)]
    pub instant: Option<UnixMillis>,
    /// If it only watches: whether each absent key gets a placeholder for a minute, whose version can be traced
    /// through moves. That takes room, so it is for callers that have made sure of some. Requests carry it apart.
    #[serde(skip)]
    pub keeps_places: bool,
    /// That of its turn, if it is for a transaction that publishes. Requests carry this apart too.
    #[serde(skip)]
    pub era: Option<Era>,
}

impl Default for Commit {
    fn default() -> Self {
        Self::of(Vec::new())
    }
}

impl Commit {
    /// Steps without a condition. Their replies may take as much as a commit may.
    pub fn of(steps: Vec<Step>) -> Self {
        let (expected, watched, rank, units, due_before, keeps_places, era) = Default::default();
        let reply_bytes_max = COMMIT_BYTES_MAX;
        Self {
            steps,
            expected,
            watched,
            reply_bytes_max,
            rank,
            units,
            due_before,
            instant: None,
            keeps_places,
            era,
        }
    }

    /// How many *positions* it has: those of its steps, then of its expected versions, then of its
    /// watches.
    pub fn len(&self) -> usize {
        self.steps.len() + self.expected.len() + self.watched.len()
    }

    /// Whether it names no key.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The key at a position.
    pub fn key(&self, position: usize) -> &Bytes {
        let Some(rest) = position.checked_sub(self.steps.len()) else {
            return &self.steps[position].key;
        };
        match rest.checked_sub(self.expected.len()) {
            None => &self.expected[rest].0,
            Some(rest) => &self.watched[rest],
        }
    }

    /// The key at each position. A key may come several times.
    pub fn keys(&self) -> impl ExactSizeIterator<Item = &Bytes> {
        (0..self.len()).map(|position| self.key(position))
    }

    /// The keys that it expects to have stayed absent since a watch, each with that one's version.
    pub fn watched_absences(&self) -> impl Iterator<Item = &(Bytes, Version)> {
        self.expected.iter().filter(|(_, it)| !it.exists && *it != Version::ABSENT)
    }

    /// The key at each position, to be changed.
    pub fn keys_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        let steps = self.steps.iter_mut().map(|step| &mut step.key);
        steps.chain(self.expected.iter_mut().map(|(key, _)| key)).chain(&mut self.watched)
    }

    /// No less than what is at a position encodes to.
    pub fn bytes_at(&self, position: usize) -> usize {
        let step_bytes = self.steps.get(position).map(Step::size_bytes);
        step_bytes.unwrap_or_else(|| self.key(position).len() + VERSION_BYTES)
    }

    /// The same for all positions.
    pub fn size_bytes(&self) -> usize {
        (0..self.len()).map(|position| self.bytes_at(position)).sum()
    }
}

/// What a commit yields once it has taken effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// One for each step, as `huddle-commands` encodes it.
    pub replies: Vec<Bytes>,
    /// One for each watched key.
    pub versions: Vec<Version>,
}

impl Committed {
    /// What its replies take.
    pub fn reply_bytes(&self) -> usize {
        self.replies.iter().map(Bytes::len).sum()
    }
}

/// Why a commit is not known to have taken effect. Unless it is `Unknown`, it has had no effect, and
/// never will.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Uncommitted {
    /// An expected version didn't hold, or it was [too late](Commit::due_before).
    Conflict,
    /// It couldn't lock its keys before its [instant](Commit::instant), which had then passed by so much.
    Late { by: Duration },
    /// The step at this position passed a limit. An earlier one in another cell may pass one too.
    Limit { step: usize, limit: Limit },
    /// The records that it would write take more than [`CHANGED_BYTES_MAX`].
    TooLarge,
    /// There is no room for what the step at this position writes, or else for a watch.
    Full { step: Option<usize> },
    /// Until the deadline, the cells of these keys didn't answer, or were too busy, or kept them locked.
    Unreachable { keys: Vec<Bytes> },
    /// Its deciding cell didn't answer. It has taken effect whole, or may do so later, or never will.
    /// These are all its keys. The router tells how it has ended, once that cell answers.
    Unknown { keys: Vec<Bytes> },
}

/// Who goes first when two want one key: the lower, which is the *older*. It is a Lamport clock, so
/// whoever keeps a rank over several tries comes to be the oldest, whatever any clock says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    /// Above every clock that its router had heard of.
    pub clock: u64,
    /// Differs from one router to another.
    pub tie: u64,
}

impl Rank {
    const YIELDS: u64 = 1 << 63;

    /// That of a query which began when this was the highest clock heard of. Queries don't exclude each other, so
    /// they may share one.
    pub fn of_query(clock: u64) -> Self {
        Self { clock, tie: u64::MAX }
    }

    /// The same, but behind all that don't yield.
    #[must_use]
    pub fn yielding(self) -> Self {
        Self { clock: self.clock | Self::YIELDS, ..self }
    }

    /// The clock that later ranks must pass.
    pub fn own_clock(self) -> u64 {
        self.clock & !Self::YIELDS
    }
}

/// A request for whole records, which also keeps other writers off their keys for a moment.
///
/// It only helps a commit to succeed. It may be lost or taken away, and its answers may be old, so
/// whoever acts on them must end with a commit that expects their versions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lock {
    /// The keys, qualified by their database.
    pub keys: Vec<Bytes>,
    /// That of the caller's first lock, on any later one.
    pub rank: Option<Rank>,
    /// It ends after this long, at most [`HOLD_MAX`], or when a commit with its rank comes. With zero
    /// it only reads, and ends the earlier locks of its rank in the cells of its keys.
    pub hold: Duration,
    /// Whether it wants only the versions, and no records.
    pub is_bare: bool,
}

/// What a [`Lock`] yields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Locked {
    /// For the caller's later locks, and its commit.
    pub rank: Rank,
    /// One for each key.
    pub seen: Vec<Seen>,
}

/// A key at one instant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// The record as its cell stores it. None if the key is absent.
    pub stored: Option<Bytes>,
    /// [`Version::ABSENT`] if it is absent.
    pub version: Version,
    /// The time of day on the leader that read it.
    pub wall_time: UnixMillis,
    /// How much later it may have been. This is zero unless that cell's clocks disagree, or were set back.
    pub doubt_millis: i64,
}
