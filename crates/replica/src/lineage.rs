//! What a group remembers of its own past, so that it can tell who has been left behind by it.
//!
//! **Lives.** Before a replica joins, it claims a life above all that its seat has had, and the peers
//! whose answers it uses save that. A process that learns of a later life of its own seat has been
//! superseded, and its disk is old.
//!
//! **Eras.** Disks that are all old can't tell so, and may go on as a group that has long moved on.
//! That takes a start without a leader, so each such start begins an era with a random name. A replica
//! whose era is unknown to a peer that is provably further has *forked*: it has taken part in another
//! history. One whose era is known is merely old. `journal/rejoining.md` has the argument.
//!
//! A restored disk that has missed a change of seats and all the [`ERAS_KEPT`] latest eras is *too old to tell*. It
//! stops as a fork does, and its server keeps it, and catches up on an empty one.

use std::collections::BTreeSet;

use huddle_wire::ServerId;
use huddle_wire::replica::{
    DEPARTURES_KEPT, Departure, ERAS_KEPT, Era, Exclusion, ExclusionStage, Lineage, Standing,
};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::Seat;

/// The low bits of a life are random, so that two processes which claim at once get different ones.
const LIFE_RANDOM_BITS: u32 = 24;

/// The name of an era that proves nothing, and that everybody knows.
const NO_NAME: u32 = 0;

/// A life above `latest`.
pub(crate) fn next_life(latest: u64, random: &mut SmallRng) -> u64 {
    let low_bits = (1 << LIFE_RANDOM_BITS) - 1;
    (latest | low_bits).saturating_add(1 + random.random_range(0..=low_bits))
}

/// Adds an era above all that are known, among the seats of `generation`.
pub(crate) fn begin_era(known: &mut Lineage, generation: u64, name: u32) {
    let count = known.eras[0].count.saturating_add(1);
    known.eras.rotate_right(1);
    known.eras[0] = Era { count, name, generation };
}

/// Whether `era` is among those that are known, or too long ago to tell.
pub(crate) fn knows(known: &Lineage, era: Era) -> bool {
    era.name == NO_NAME || era <= known.eras[ERAS_KEPT - 1] || lists(known, era)
}

/// Disks that format 6 has left agree on an era's name, but not on its count.
fn lists(known: &Lineage, era: Era) -> bool {
    known.eras.iter().any(|it| (it.name, it.generation) == (era.name, era.generation))
}

/// Whether a disk that knows `behind` took entries in `era`, after a start without `seat` of which
/// `ahead` shows no trace. This decides once `era` is too long ago to tell.
fn doubts_pair_start(era: Era, seat: Seat, behind: &Lineage, ahead: &Lineage) -> bool {
    let (own, theirs) = (behind.pair_starts[seat], ahead.pair_starts[seat]);
    // A coordinator that was rebuilt in format 7 has this mark.
    let has_started_anew = theirs.is_some_and(|it| it.era == Era::default());
    own.is_some_and(|it| it.era.count > 0 && it.era <= era && !ahead.eras.contains(&it.era))
        && own != theirs
        && !has_started_anew
        && !ahead.eras.contains(&era)
}

/// Whether the disk of a former holder shows that the group went on from two old ones.
pub(crate) fn is_disproved(known: &Lineage, server: ServerId, standing: Standing) -> bool {
    known.departures.iter().flatten().any(|it| {
        (it.server, it.seat) == (server, standing.seat)
            && it.generation > standing.generation
            && it.readmissions < standing.readmissions
    })
}

/// Whether two old disks may have given this disk's seat away before departures were recorded.
pub(crate) fn may_hide_departure(known: &Lineage, standing: Standing) -> bool {
    standing.readmissions > 0 && known.lives_since.is_none_or(|it| standing.generation < it)
}

/// Whether the group knows the era of a former holder's disk, and has forgotten no departure since.
pub(crate) fn remembers(known: &Lineage, standing: Standing) -> bool {
    let oldest = known.departures[DEPARTURES_KEPT - 1];
    knows(known, standing.era) && oldest.is_none_or(|it| it.generation <= standing.generation + 1)
}

pub(crate) fn add_departure(known: &mut Lineage, departure: Departure) {
    if known.departures.iter().flatten().all(|it| it.generation != departure.generation) {
        known.departures = latest(known.departures.into_iter().chain([Some(departure)]));
    }
}

/// The greatest of `all`, each once.
fn latest<T: Ord + Default, const N: usize>(all: impl Iterator<Item = T>) -> [T; N] {
    let mut all = BTreeSet::from_iter(all).into_iter().rev();
    std::array::from_fn(|_| all.next().unwrap_or_default())
}

/// Whether `era`, of a replica that knows `behind`, went on among seats that `ahead` had left.
pub(crate) fn is_left_behind(
    seat: Option<Seat>,
    era: Era,
    behind: &Lineage,
    ahead: &Lineage,
) -> bool {
    behind.taken_up.max(era.generation) < ahead.taken_up
        && (!knows(ahead, era) || seat.is_some_and(|it| is_too_old_to_tell(it, era, behind, ahead)))
}

/// Whether `ahead` would have forgotten `era`, and every other that `behind` has heard of. A disk whose
/// `seat` has the life that `ahead` knows has not started since, and so is merely behind.
fn is_too_old_to_tell(seat: Seat, era: Era, behind: &Lineage, ahead: &Lineage) -> bool {
    era.name != NO_NAME
        && behind.lives[seat] != ahead.lives[seat]
        && behind.eras[0] < ahead.eras[ERAS_KEPT - 1]
        && !lists(ahead, era)
}

/// The later of each part, and the latest eras of both. Two replicas may begin one each at once.
pub(crate) fn merge(own: &Lineage, other: &Lineage) -> Lineage {
    Lineage {
        lives: [0, 1, 2].map(|seat| own.lives[seat].max(other.lives[seat])),
        taken_up: own.taken_up.max(other.taken_up),
        eras: latest(own.eras.into_iter().chain(other.eras)),
        pair_starts: [0, 1, 2].map(|seat| own.pair_starts[seat].max(other.pair_starts[seat])),
        departures: latest(own.departures.into_iter().chain(other.departures)),
        lives_since: own.lives_since.max(other.lives_since),
    }
}

/// What one disk knows of its group's past.
#[derive(Clone, Copy)]
pub(crate) struct Past<'a> {
    /// None if it knows that it has lost its seat.
    pub seat: Option<Seat>,
    pub lineage: &'a Lineage,
    /// The latest era in which it took entries.
    pub era: Era,
    pub records: [Exclusion; 3],
}

impl Past<'_> {
    /// Whether it takes `seat` for excluded, where `theirs` show that exclusion to have ended. A
    /// readmission is on both partners' disks before it counts, so this disk is then old.
    pub fn has_missed_return(self, seat: Seat, theirs: [Exclusion; 3]) -> bool {
        let own = self.records[seat];
        own.stage == ExclusionStage::Excluded && own.readmissions < theirs[seat].readmissions
    }

    /// Whether it took entries in another history than that of a disk which knows `theirs`. `missed` is
    /// a seat whose readmission it has missed.
    pub fn has_forked(self, missed: Option<Seat>, theirs: &Lineage) -> bool {
        let went_on_without = |seat: Seat| {
            let readmissions = self.records[seat].readmissions;
            let is_its_own =
                self.lineage.pair_starts[seat].is_some_and(|it| it.readmissions == readmissions);
            !knows(theirs, self.era)
                || (is_its_own && doubts_pair_start(self.era, seat, self.lineage, theirs))
        };
        missed.is_some_and(went_on_without)
            || is_left_behind(self.seat, self.era, self.lineage, theirs)
    }
}
