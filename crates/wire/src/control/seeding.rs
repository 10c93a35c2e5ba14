//! What a disk tells a survey, and the seed from which a group starts.
//!
//! A group starts from a seed when it is new, and after a recovery. Every seat gets the same one,
//! whether it keeps a log or starts empty, and the ordinary rejoin does the rest.

use huddle_base::UnixMillis;
use serde::{Deserialize, Serialize};

use crate::replica::{Era, Exclusion, Lineage, Position};
use crate::{Seats, ServerId};

/// A seed's term is a multiple of this, and so above those of disks that no survey has seen.
/// Guessed: more elections than a group has in years.
pub const SEED_TERM_GAP: u64 = 1 << 20;

/// One disk of one group. The default is that of a server that has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSurvey {
    /// Who sits where, as far as it knows; none if it has saved nothing.
    pub seats: Option<Seats>,
    /// The highest term that it has seen.
    pub term: u64,
    /// The end of its log.
    pub last: Position,
    /// Its seed's [floor](Seed::floor), until it has first joined.
    pub floor: Position,
    /// How far it can be relied on.
    pub condition: Condition,
    /// Whether its replica has rejoined since it started, or had when it was halted.
    pub has_joined: bool,
    /// It has every write that its group confirmed before this time of day, by its own clock.
    pub complete_at: Option<UnixMillis>,
    /// Which seats count toward its quorums.
    pub exclusions: [Exclusion; 3],
    /// What it knows of its group's past.
    pub lineage: Lineage,
    /// The latest era in which it took entries.
    pub written_era: Era,
}

/// How far a disk can be relied on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// It holds nothing, and has never caught up.
    #[default]
    Empty,
    /// It has entries, but hasn't caught up in the seat that its server has now.
    Partial,
    /// It has caught up before, or was seeded. It may still be old.
    Sound,
    /// It went on from an old state, and has met the proof.
    Stopped,
    /// It says that its peers' disks may have gone on from an old state.
    Disputed,
}

/// What all replicas of a group start from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed {
    /// The group's seats from now on.
    pub seats: Seats,
    /// Above every term of the disks that are seeded.
    pub term: u64,
    /// The end of the log that was chosen. Nobody joins with an earlier one.
    pub floor: Position,
    /// A holder that doesn't run. Its seat starts as excluded.
    pub absent: Option<ServerId>,
}

impl Seed {
    /// For a group that goes on from a log that ends at `floor`. Its term, and the generation of its
    /// seats, are above those of `seats` and of all `disks`.
    pub fn new<'a>(
        seats: Seats,
        absent: Option<ServerId>,
        floor: Position,
        disks: impl IntoIterator<Item = &'a DiskSurvey>,
    ) -> Self {
        let (mut term, mut generation) = (floor.term, seats.generation);
        for disk in disks {
            term = term.max(disk.term);
            generation = generation.max(disk.seats.map_or(0, |it| it.generation));
        }
        Self {
            seats: Seats::new(generation.saturating_add(1), seats.servers),
            term: (term / SEED_TERM_GAP + 1).saturating_mul(SEED_TERM_GAP),
            floor,
            absent,
        }
    }

    /// For a group that has never run.
    pub fn of_new_group(seats: Seats) -> Self {
        Self { seats, term: 0, floor: Position::default(), absent: None }
    }

    /// Whether `disk` has been given this seed, or has come from one that was.
    pub fn is_on(&self, disk: &DiskSurvey) -> bool {
        let has_seats = disk.seats.is_some_and(|it| it.generation >= self.seats.generation);
        let is_seeded = has_seats && disk.condition == Condition::Sound;
        disk.term > self.term || (disk.term == self.term && is_seeded)
    }
}
