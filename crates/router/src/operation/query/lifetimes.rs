//! The rule for snapshots: answers held together if each lasted until every other was born.
//!
//! An answer holds for one unbroken stretch of time. So if every two stretches meet, all have an instant in common.
//! Each lasted until the query began or later, and was born before it ends, so one such instant is within the query.
//!
//! No clock is involved. The router knows of two kinds of instant: the starts of its own rounds, and the issue of
//! [stamps](huddle_wire::stamps). How a query comes by answers that pass, in `attempts`, bears only on its cost.

use huddle_base::planted::{self, Bug};
use huddle_wire::stamps::Stamp;

use super::rounds::Round;

/// An answer had taken effect by each of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Born {
    /// By its start the router had heard of the answer's entry, or of a stamp as high. It may be yet to begin.
    pub round: Round,
    pub stamp: Option<Stamp>,
}

/// It wasn't replaced before either of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Lasted {
    /// The last in which it was asked for, and it or an earlier version was the latest.
    pub round: Round,
    pub stamp: Option<Stamp>,
}

impl Lasted {
    pub fn until(self, born: Born) -> bool {
        born.round <= self.round
            || match (born.stamp, self.stamp) {
                (Some(born), Some(lasted)) => born.is_at_most(lasted),
                (None, Some(_)) => planted::is_on(Bug::TakeUnstampedForOld),
                _ => false,
            }
    }
}

/// The births of a query's answers, each with the part that has the answer now. A part's answers held together.
pub(super) struct Births(Vec<(u32, Born)>);

impl Births {
    pub fn new(all: impl Iterator<Item = (u32, Born)>) -> Self {
        let mut young = Vec::from_iter(all.filter(|it| it.1.round > 0));
        young.sort_unstable_by_key(|&(part, Born { round, stamp })| {
            (std::cmp::Reverse(round), part, stamp.map(|it| (it.counter, it.count)))
        });
        young.dedup();
        Self(young)
    }

    /// Whether the part's answers go with all others.
    pub fn are_met_by(&self, part: u32, lasted: Lasted) -> bool {
        let mut later = self.0.iter().take_while(|it| it.1.round > lasted.round);
        later.all(|&(other, born)| other == part || lasted.until(born))
    }

    /// The highest stamp of the counter that the youngest answers have.
    pub fn highest_stamp(&self) -> Option<Stamp> {
        Stamp::highest(self.0.iter().filter_map(|it| it.1.stamp))
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use super::*;

    fn stamp(counter: u64, count: u64) -> Option<Stamp> {
        Some(Stamp { counter: NonZeroU64::new(counter)?, count })
    }

    #[test]
    fn an_answer_must_last_until_the_round_or_the_stamp_of_each_other_part() {
        let born = |round, stamp| Born { round, stamp };
        let births = [(0, born(0, None)), (1, born(1, stamp(1, 7))), (2, born(2, stamp(1, 5)))];
        let births = Births::new(births.into_iter());
        let goes = |part, round, stamp| births.are_met_by(part, Lasted { round, stamp });
        assert!(goes(0, 2, None) && goes(0, 0, stamp(1, 7)) && goes(0, 1, stamp(1, 5)));
        assert!(!goes(0, 1, None) && !goes(0, 0, stamp(1, 6)) && !goes(0, 0, stamp(2, 9)));
        assert!(goes(1, 0, stamp(1, 5)) && goes(2, 1, None));
        assert_eq!(births.highest_stamp(), stamp(1, 7));
    }
}
