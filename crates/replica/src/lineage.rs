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
//! It leaves out a fork that the real group has outrun by [`ERAS_KEPT`] eras.

use std::collections::BTreeSet;

use huddle_wire::replica::{ERAS_KEPT, Era, Lineage};
use rand::Rng;
use rand::rngs::SmallRng;

/// The low bits of a life are random, so that two processes which claim at once get different ones.
const LIFE_RANDOM_BITS: u32 = 24;

/// A life above `latest`.
pub(crate) fn next_life(latest: u64, random: &mut SmallRng) -> u64 {
    let low_bits = (1 << LIFE_RANDOM_BITS) - 1;
    (latest | low_bits).saturating_add(1 + random.random_range(0..=low_bits))
}

/// Adds an era above all that are known, among the seats of `generation`.
pub(crate) fn begin_era(known: &mut Lineage, generation: u64, random: &mut SmallRng) {
    let count = known.eras[0].count.saturating_add(1);
    known.eras.rotate_right(1);
    known.eras[0] = Era { count, name: random.random(), generation };
}

/// The lineage of a group that starts anew, for which every era below `count` is too long ago to tell.
pub(crate) fn starting_above(count: u64, generation: u64) -> Lineage {
    let era = |age: usize| Era { count, name: (ERAS_KEPT - age) as u32, generation };
    Lineage { taken_up: generation, eras: std::array::from_fn(era), ..Lineage::default() }
}

/// Whether `era` is among those that are known, or too long ago to tell.
pub(crate) fn knows(known: &Lineage, era: Era) -> bool {
    era <= known.eras[ERAS_KEPT - 1] || known.eras.contains(&era)
}

/// Whether `era`, of a replica that knows `behind`, went on among seats that `ahead` had left.
pub(crate) fn is_left_behind(era: Era, behind: &Lineage, ahead: &Lineage) -> bool {
    behind.taken_up.max(era.generation) < ahead.taken_up && !knows(ahead, era)
}

/// The later of each part, and the latest eras of both. Two replicas may begin one each at once.
pub(crate) fn merge(own: &Lineage, other: &Lineage) -> Lineage {
    let all = BTreeSet::from_iter(own.eras.into_iter().chain(other.eras));
    let mut latest = all.into_iter().rev();
    Lineage {
        lives: [0, 1, 2].map(|seat| own.lives[seat].max(other.lives[seat])),
        taken_up: own.taken_up.max(other.taken_up),
        eras: std::array::from_fn(|_| latest.next().unwrap_or_default()),
    }
}
