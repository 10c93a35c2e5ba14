//! How long a holder must be silent before it is fenced.
//!
//! A fence costs every owner two log entries, and the holder all its copies. That work makes other holders late, so
//! fences for short silences would breed more. Only a few are therefore given so soon. Once many holders are silent,
//! either the listener or the cluster is slow, and they will answer, or many have died, and a second tells.
//! A holder that has hung up, or whose port is closed or has a new process, isn't merely slow, and gets no longer.
//!
//! An owner applies this to the sessions that it reports, and a herald to all owners' reports together.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::copies::{Fence, Silence};

use super::link::Link;

/// Derived: a commit across cells may wait twice, and must still take under half a second.
const SHORT_TICKS: u32 = 8;
/// Derived: with an election before it, a dead zone must stop writes for under 2 s.
const LONG_TICKS: u32 = 36;
/// The same for a list, for which nobody waits. Guessed: a router finds a new leader sooner.
const LIST_TICKS: u32 = 120;
/// A short silence is enough until there have been so many fences lately. Guessed: the processes of one machine.
const HASTY_FENCES_MAX: usize = 16;
/// Guessed: far longer than a cluster needs to get over those.
const MEMORY: Duration = Duration::from_secs(10);

/// The latest fences that a leader has asked for or heard of, oldest first.
#[derive(Debug, Default)]
pub(super) struct Patience(VecDeque<(Time, Fence)>);

impl Patience {
    /// Whether the silence is enough for the fence, which is then counted.
    pub fn admit(&mut self, now: Time, fence: Fence, silence: Silence) -> bool {
        while self.0.pop_front_if(|(at, _)| now - *at >= MEMORY).is_some() {}
        if silence == Silence::Short && self.0.len() >= HASTY_FENCES_MAX && !self.has(fence) {
            probe::hit("cell: a holder was given longer, after many fences");
            return false;
        }
        self.count(now, fence);
        true
    }

    pub fn count(&mut self, now: Time, fence: Fence) {
        if !self.has(fence) {
            self.0.push_back((now, fence));
        }
        if self.0.len() > HASTY_FENCES_MAX {
            self.0.pop_front();
        }
    }

    fn has(&self, fence: Fence) -> bool {
        self.0.iter().any(|it| it.1 == fence)
    }
}

impl Link {
    /// None while the holder answers in time.
    pub fn silence(&self) -> Option<Silence> {
        let list_ticks = self.listing.map_or(0, |it| it.question.ticks);
        match self.revocations.front().map_or(0, |it| it.0.ticks) {
            _ if list_ticks >= LIST_TICKS => Some(Silence::Long),
            ..SHORT_TICKS => None,
            _ if self.seems_dead => Some(Silence::Long),
            ticks if ticks.max(list_ticks) < LONG_TICKS => Some(Silence::Short),
            _ => Some(Silence::Long),
        }
    }
}
