//! What a router has heard of servers' [cutoffs](huddle_wire::cutoff), and the ranks that it gives its work.
//!
//! What one server reports limits only the requests to that server.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::ServerId;
use huddle_wire::cutoff::{Cutoffs, Rank};
use rand::Rng;
use rustc_hash::FxHashMap;

/// A cutoff is believed for this long, and then the server is tried again. Modelled (`journal/cutoffs.md`).
const BELIEVED_FOR: Duration = Duration::from_millis(500);
/// Work that is over a cutoff is ranked again this often. Guessed: two of a server's steps.
pub(crate) const DRAW_INTERVAL: Duration = Duration::from_millis(20);
/// A later step is no detour if it is at most this many times as wide as the query was ranked. Guessed: a probe
/// leaves keys for a few servers.
const STEP_FACTOR: usize = 4;
/// Such a step has this part of the query's rank, and again for each wait, so that what has begun is finished. Guessed.
const HEAD_START: f32 = 0.25;

#[derive(Debug, Default)]
pub(crate) struct HeardCutoffs {
    /// Each with the time at which it was heard.
    by_server: FxHashMap<ServerId, (Cutoffs, Time)>,
    are_in_use: bool,
    all_open_at: Time,
}

impl HeardCutoffs {
    pub fn hear(&mut self, now: Time, server: ServerId, cutoffs: Cutoffs) {
        self.are_in_use = true;
        if cutoffs == Cutoffs::OPEN {
            self.by_server.remove(&server);
        } else {
            self.all_open_at = now + BELIEVED_FOR;
            self.by_server.insert(server, (cutoffs, now));
        }
    }

    /// Whether any server has ever reported one. The older control is then off.
    pub fn are_in_use(&self) -> bool {
        self.are_in_use
    }

    pub fn are_all_open(&self, now: Time) -> bool {
        now >= self.all_open_at
    }

    /// They are taken to have risen since, or a router that sends nothing would leave the server idle.
    pub fn of(&self, now: Time, server: ServerId) -> Cutoffs {
        let heard = self.by_server.get(&server).filter(|it| now - it.1 < BELIEVED_FOR);
        heard.map_or(Cutoffs::OPEN, |&(cutoffs, at)| cutoffs.risen(now - at))
    }
}

/// The rank of one query, through all its steps.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ranking {
    /// That of its present step.
    rank: Rank,
    /// What it was last ranked for as new work. Zero if it is to be ranked so now.
    width: usize,
    /// Whether that rank has been admitted, and whether a server has answered since.
    was_admitted: bool,
    has_begun: bool,
    draws_at: Time,
}

impl Ranking {
    /// For work that has just drawn this rank.
    pub fn drawn(now: Time, rank: Rank, width: usize) -> Self {
        Self { rank, width, draws_at: now + DRAW_INTERVAL, ..Self::default() }
    }

    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// Its next step begins another attempt.
    pub fn forget(&mut self) {
        self.width = 0;
    }

    /// A server has answered one of its requests. Work that has only been refused gets no head start.
    pub fn note_answer(&mut self) {
        if self.was_admitted && !std::mem::replace(&mut self.has_begun, true) {
            self.rank = self.rank.times(HEAD_START);
        }
    }

    /// Whether a step may be sent now, which asks `width` servers whose lowest cutoff is this.
    pub fn admits(&mut self, now: Time, width: usize, cutoff: Rank, random: &mut impl Rng) -> bool {
        let mut draw = || Rank::new(random.random(), width);
        if width > self.width * STEP_FACTOR {
            *self = Self::drawn(now, draw(), width);
        } else if self.rank > cutoff && now >= self.draws_at {
            self.rank = if self.has_begun { self.rank.times(HEAD_START) } else { draw() };
            self.draws_at = now + DRAW_INTERVAL;
        }
        self.was_admitted |= self.rank <= cutoff;
        self.rank <= cutoff
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    /// Of a thousand narrow queries that were admitted, how many get a step of `width` under a low cutoff in 80 ms.
    fn passed(width: usize, before: impl Fn(&mut Ranking)) -> usize {
        let random = &mut SmallRng::seed_from_u64(1);
        let passes = |_: &u32| {
            let mut ranking = Ranking::default();
            assert!(ranking.admits(Time::ZERO, 1, Rank::LAST, random));
            before(&mut ranking);
            let cutoff = Rank::ONE.times(0.01);
            (1..=4).any(|it| ranking.admits(Time::ZERO + it * DRAW_INTERVAL, width, cutoff, random))
        };
        (0..1000).filter(passes).count()
    }

    #[test]
    fn what_has_begun_goes_first_unless_it_is_a_detour_or_another_attempt() {
        assert_eq!(passed(3, Ranking::note_answer), 1000);
        assert!(passed(1, |_| {}) < 100, "a refused query had a head start");
        assert!(passed(16, Ranking::note_answer) < 10, "a detour kept its rank");
        assert!(
            passed(1, |it| (it.note_answer(), it.forget()).0) < 100,
            "an attempt kept its rank"
        );
    }
}
