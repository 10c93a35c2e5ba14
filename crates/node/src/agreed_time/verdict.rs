//! Which times of day are possible, given two or three clocks of a cell.
//!
//! The median of three is right if two are. Of two that disagree, either may be right.
//!
//! Each server also remembers the time that it last believed, and carries that forward on its monotonic
//! clock. A clock that fits no such memory has *leapt*. One that has leapt alone is wrong. Two that have
//! leapt may have been set right or wrong, so they don't overrule a third that hasn't. If the third is
//! silent, their own memory stands in for it.

use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, stretched};
use huddle_wire::snapshot::CLOCK_TOLERANCE_MILLIS;

use super::outsiders::{rival, rival_majority};

pub(super) const TOLERANCE_MICROS: i64 = CLOCK_TOLERANCE_MILLIS * 1000;

/// The offsets from this server's monotonic clock that a time of day may have, in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Span {
    pub least: i64,
    pub most: i64,
}

impl Span {
    pub fn point(offset: i64) -> Self {
        Self { least: offset, most: offset }
    }

    /// For times of day that another server gave at some instant between a question and `now`.
    pub fn read((least, most): (i64, i64), asked_at: Time, now: Time) -> Self {
        Self {
            least: least.saturating_sub_unsigned(now.micros),
            most: most.saturating_sub_unsigned(asked_at.micros),
        }
    }

    pub fn width(self) -> i64 {
        self.most.saturating_sub(self.least)
    }

    /// What is known after so long, since clocks drift.
    pub fn aged(self, age: Duration) -> Self {
        self.widened((stretched(age) - age).as_micros() as i64)
    }

    pub fn shared_with(self, other: Self) -> Option<Self> {
        let shared = Self { least: self.least.max(other.least), most: self.most.min(other.most) };
        (shared.least <= shared.most).then_some(shared)
    }

    /// The least that covers both.
    pub fn or(self, other: Self) -> Self {
        Self { least: self.least.min(other.least), most: self.most.max(other.most) }
    }

    pub fn covers(self, other: Self) -> bool {
        self.or(other) == self
    }

    fn widened(self, micros: i64) -> Self {
        Self { least: self.least.saturating_sub(micros), most: self.most.saturating_add(micros) }
    }

    pub fn agrees_with(self, other: Self) -> bool {
        self.distance(other) <= TOLERANCE_MICROS
    }

    /// Zero if they overlap.
    pub fn distance(self, other: Self) -> i64 {
        self.least.max(other.least).saturating_sub(self.most.min(other.most)).max(0)
    }

    pub fn middle(self) -> i64 {
        self.least.midpoint(self.most)
    }

    /// A point, if it is narrow enough to pass for one.
    fn sharpened(self, own: Self) -> Self {
        match self.width() <= TOLERANCE_MICROS {
            true if self.agrees_with(own) => own,
            true => Self::point(self.middle()),
            false => self,
        }
    }
}

/// What is known of one server's time of day.
#[derive(Clone, Copy)]
pub(super) struct Clock {
    pub shown: Span,
    pub memory: Option<Span>,
    /// The least that a round trip to its server takes. Zero if that isn't known.
    pub round_trip_micros: i64,
}

impl Clock {
    /// Whether it shows that `own` is off by no more than the tolerance and a round trip. No client can see
    /// the latter: a life is dated a round trip after its request, and a delete takes one to commit.
    fn confirms(self, own: Span) -> bool {
        let allowed = own.widened(TOLERANCE_MICROS + self.round_trip_micros);
        self.shown.agrees_with(own) && allowed.covers(self.shown)
    }

    /// Whether it goes on from its own memory.
    pub fn is_steady(self) -> bool {
        self.memory.is_some_and(|it| it.agrees_with(self.shown))
    }

    pub fn has_leapt(self) -> bool {
        self.memory.is_some() && !self.is_steady()
    }
}

/// All that a server knows of the time.
pub(super) struct Clocks {
    pub own: Clock,
    pub peer: Clock,
    /// With whether it was read along with the peer's. If it was read earlier, it can only cast doubt.
    pub third: Option<(Clock, bool)>,
    pub outside: Vec<Clock>,
    /// What most of the cluster's clocks show, by each teller.
    pub majorities: Vec<Span>,
}

/// The time to go on from.
#[derive(Clone, Copy)]
pub(super) enum Belief {
    None,
    Firm(i64),
    /// Most of the cell's clocks have left it.
    Disputed(i64),
}

/// The possible times, and the one to remember.
pub(super) fn verdict(clocks: Clocks) -> (Span, Belief) {
    let Clocks { own, peer, third, outside, majorities } = clocks;
    let current_third = third.and_then(|(clock, is_current)| is_current.then_some(clock));
    let memories = [own.memory, peer.memory, current_third.and_then(|it| it.memory)];
    let goes_on = |span: Span| memories.iter().flatten().any(|it| it.agrees_with(span));
    // A memory loses time in a freeze, so only its own shows that a clock has leapt ahead.
    let overrules = |right: Clock, wrong: Clock| {
        goes_on(right.shown)
            && !goes_on(wrong.shown)
            && (wrong.memory.is_some() || wrong.shown.most < right.shown.least)
    };
    let sharpest = current_third.filter(|it| it.shown.width() < peer.shown.width()).unwrap_or(peer);
    let voted = match current_third {
        _ if sharpest.confirms(own.shown) => own.shown,
        Some(third) if planted::is_on(Bug::SharpenLateAnswer) => median(
            &[own, peer, third]
                .map(|it| Span::point(own.shown.least.clamp(it.shown.least, it.shown.most))),
        ),
        Some(third) => median(&[own, peer, third].map(|it| it.shown)),
        None if overrules(own, peer) => own.shown,
        None if overrules(peer, own) => peer.shown,
        None if planted::is_on(Bug::TakeEarlierClock) && own.memory.or(peer.memory).is_none() => {
            Span::point(own.shown.or(peer.shown).least)
        }
        None if planted::is_on(Bug::TakeLaterClock) && own.memory.is_some() => {
            Span::point(own.shown.or(peer.shown).most)
        }
        None => own.shown.or(peer.shown),
    }
    .sharpened(own.shown);
    let inside = Vec::from_iter([own, peer].into_iter().chain(third.map(|it| it.0)));
    // Two that were frozen have leapt too, and then outsiders bear them out.
    let is_outdated = |memory: Span| {
        outside
            .iter()
            .any(|it| it.is_steady() && it.shown.distance(voted) < it.shown.distance(memory))
    };
    let stand_in =
        own.memory.or(peer.memory).filter(|&it| current_third.is_none() && !is_outdated(it));
    let current = [own, peer].into_iter().chain(current_third);
    let mut steady = current.map(|it| it.shown).filter(|&it| goes_on(it)).chain(stand_in);
    let dissent = steady.find(|it| !goes_on(voted) && !it.agrees_with(voted));
    let nearby = || rival(voted, &inside, &outside).map(|it| it.shown);
    let of_most = rival_majority(voted, &majorities);
    // A nearer rival may be as wrong as the cell.
    let doubt = |other: Span| voted.or(other).or(of_most.unwrap_or(other));
    match dissent.or_else(nearby).or(of_most) {
        Some(other) if dissent.is_some() || goes_on(other) && !goes_on(voted) => {
            (doubt(other), Belief::Disputed(other.middle()))
        }
        Some(other) => (doubt(other), Belief::None),
        None if voted.width() == 0 && (goes_on(voted) || current_third.is_some()) => {
            (voted, Belief::Firm(voted.least))
        }
        None => (voted, Belief::None),
    }
}

/// There must be at least one.
pub(super) fn median(spans: &[Span]) -> Span {
    let of = |end: fn(&Span) -> i64| {
        *Vec::from_iter(spans.iter().map(end)).select_nth_unstable(spans.len() / 2).1
    };
    Span { least: of(|it| it.least), most: of(|it| it.most) }
}
