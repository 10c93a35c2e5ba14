//! How long a holder must be silent before it is fenced.
//!
//! A fence costs every owner two log entries, and a server all its copies. That work makes other servers late, so
//! fences for short silences would breed more. So a server that is late is first left to its peers, which fence it only
//! if they hear nothing from it either. That tells the dead from the busy, however many there are. If no peer
//! answers the owner at all, the whole cell is taken for dead, unless the owner hears others late too.
//!
//! But the holder may be cut off from the owner alone. So the owner insists on a few fences soon, and on any after a
//! second. It counts the fences that peers report to all cells, so the few are the whole cluster's.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::ServerId;

use super::TICK;
use super::link::Link;

/// Derived: with the peers' own wait, a write takes about 0.25 s.
const DOUBT_TICKS: u32 = 4;
/// Derived: a commit across cells may wait twice, and must still take under half a second.
const SHORT_TICKS: u32 = 8;
/// Derived: with an election before it, a cut must stop writes for under 2 s.
const LONG_TICKS: u32 = 36;
/// The same for a list, for which nobody waits. Guessed: a new leader has read all lists by the first.
const LIST_DOUBT_TICKS: u32 = 12;
const LIST_LONG_TICKS: u32 = 120;
/// A short silence is enough until there have been so many fences lately. Guessed: the processes of one machine.
const HASTY_FENCES_MAX: usize = 16;
/// Guessed: far longer than a cluster needs to get over those.
const MEMORY: Duration = Duration::from_secs(10);

/// How long a holder has owed an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Silence {
    /// Its peers are asked whether they hear it.
    Doubtful,
    /// It may only be slow.
    Short,
    /// It is most likely gone.
    Long,
}

#[derive(Debug, Default)]
pub(super) struct Patience {
    /// The holders of the latest fences that a leader has asked for or heard of, oldest first.
    fences: VecDeque<(Time, ServerId)>,
    /// Until then, more late answers may be on their way.
    hears_late_until: Time,
}

impl Patience {
    /// Whether the silence is enough to insist on a fence, which is then counted.
    fn admit(&mut self, now: Time, holder: ServerId, silence: Silence) -> bool {
        while self.fences.pop_front_if(|(at, _)| now - *at >= MEMORY).is_some() {}
        match silence {
            Silence::Doubtful => return false,
            Silence::Short if self.fences.len() >= HASTY_FENCES_MAX => {
                probe::hit("cell: a holder was given longer, after many fences");
                return false;
            }
            Silence::Short | Silence::Long => self.count(now, holder),
        }
        true
    }

    /// The same, but only one in a tick is hasty, so that other owners' fences are heard of in between.
    pub fn admit_in_turn(&mut self, now: Time, holder: ServerId, silence: Silence) -> bool {
        let has_had_turn = self.fences.back().is_some_and(|it| it.0 == now);
        (silence == Silence::Long || !has_had_turn) && self.admit(now, holder, silence)
    }

    /// A holder has confirmed a revocation after so many ticks.
    pub fn note_answer(&mut self, now: Time, ticks: u32) {
        if ticks >= DOUBT_TICKS {
            self.hears_late_until = now + TICK * SHORT_TICKS;
        }
    }

    pub fn has_late_answers(&self, now: Time) -> bool {
        now < self.hears_late_until
    }

    pub fn count(&mut self, now: Time, holder: ServerId) {
        if !self.fences.iter().any(|it| it.1 == holder) {
            self.fences.push_back((now, holder));
        }
        if self.fences.len() > HASTY_FENCES_MAX {
            self.fences.pop_front();
        }
    }
}

impl Link {
    /// None while the holder answers in time.
    pub fn silence(&self) -> Option<Silence> {
        let list_ticks = self.listing.map_or(0, |it| it.question.ticks);
        match self.revocations.front().map_or(0, |it| it.0.ticks) {
            _ if list_ticks >= LIST_LONG_TICKS => Some(Silence::Long),
            ..DOUBT_TICKS if list_ticks < LIST_DOUBT_TICKS => None,
            ..SHORT_TICKS => Some(Silence::Doubtful),
            _ if self.seems_dead => Some(Silence::Long),
            ticks if ticks.max(list_ticks) < LONG_TICKS => Some(Silence::Short),
            _ => Some(Silence::Long),
        }
    }
}
