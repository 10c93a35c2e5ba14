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

/// The era that follows `latest`, among the seats of `generation`.
pub(crate) fn next_era(latest: Era, generation: u64, random: &mut SmallRng) -> Era {
    let mut names = latest.names;
    names.rotate_right(1);
    names[0] = random.random();
    Era { count: latest.count.saturating_add(1), names, generation }
}

/// Whether `era` is `latest`, led up to it, or is too long ago to tell.
pub(crate) fn leads_up_to(era: Era, latest: Era) -> bool {
    let Some(age) = latest.count.checked_sub(era.count) else { return false };
    era.count == 0 || age >= ERAS_KEPT as u64 || latest.names[age as usize] == era.names[0]
}

/// Whether `era`, of a replica that knows `behind`, went on among seats that `ahead` had left.
pub(crate) fn is_left_behind(era: Era, behind: &Lineage, ahead: &Lineage) -> bool {
    behind.taken_up.max(era.generation) < ahead.taken_up && !leads_up_to(era, ahead.era)
}

/// The later of each part. An era that one side has left behind is dropped: nobody joined in it.
pub(crate) fn merge(own: &Lineage, other: &Lineage) -> Lineage {
    let era = if is_left_behind(own.era, own, other) { other.era } else { own.era.max(other.era) };
    Lineage {
        lives: [0, 1, 2].map(|seat| own.lives[seat].max(other.lives[seat])),
        taken_up: own.taken_up.max(other.taken_up),
        era,
    }
}
