//! The search for one key: which cell to ask next, why that one, and when.
//!
//! Redirects and failures are retried at once the first few times, and then with backoff. Only the
//! operation's deadline ends the search. When a cell answers, the hints are corrected.

use std::time::Duration;

use huddle_base::{Time, backoff, probe};
use huddle_wire::data::Redirect;
use huddle_wire::{CellId, KeyHash, MoveId, RequestId};

use crate::shared::{Shared, Sighting};

/// Derived: an old hint, the home and the owner, and then a move during the query. More is a loop.
const REDIRECTS_WITHOUT_PAUSE: u8 = 5;
/// Derived: each of three replicas may be tried once without a pause.
const FAILURES_WITHOUT_PAUSE: u8 = 2;
/// The first pause before a retry. Guessed.
const PAUSE_MIN: Duration = Duration::from_millis(5);
/// The longest pause. Guessed: short, so that it adds little to the wait for an election.
const PAUSE_MAX: Duration = Duration::from_millis(20);
/// The same two in a crowd of routers, whose retries add up. Guessed.
const CROWD_PAUSE_MIN: Duration = Duration::from_millis(20);
const CROWD_PAUSE_MAX: Duration = Duration::from_millis(320);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// It has no hint, and waits for sampling to suggest a cell.
    Unlocated,
    /// It is to be sent, but not before this time.
    Ready(Time),
    Sent(RequestId),
    /// It waits for a holder, and is ready for its cell if that doesn't have it.
    AtHolder,
    /// The same key comes earlier, at this position.
    DuplicateOf(u32),
    Done,
}

impl Stage {
    pub const NOW: Self = Self::Ready(Time::ZERO);
}

/// Why a cell is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    Home,
    Hint,
    /// It is the home, and its answer will guide the unlocated keys.
    Sample,
    /// Other keys of the query are there.
    Guess,
    Redirect,
    /// It is the home, asked because the hinted cell can't be reached.
    Fallback,
    /// No cell was asked: a holder had a copy.
    Copy,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct KeySearch {
    pub hash: KeyHash,
    pub cell: CellId,
    pub reason: Reason,
    pub stage: Stage,
    pub proof: Option<MoveId>,
    /// Whether a follower has said that only the leader can answer.
    pub needs_leader: bool,
    /// Whether a holder has said that it awaits the new value.
    pub is_being_written: bool,
    pub is_in_crowd: bool,
    /// Whether it was found locked for a commit whose deciding cell is silent.
    pub is_in_doubt: bool,
    redirects: u8,
    failures: u8,
    /// Whether the hinted cell knew nothing of the key.
    hint_was_wrong: bool,
}

impl KeySearch {
    pub fn new(hash: KeyHash, home: CellId) -> Self {
        Self {
            hash,
            cell: home,
            reason: Reason::Home,
            stage: Stage::NOW,
            proof: None,
            needs_leader: false,
            is_being_written: false,
            is_in_crowd: false,
            is_in_doubt: false,
            redirects: 0,
            failures: 0,
            hint_was_wrong: false,
        }
    }

    pub fn is_ready(&self, now: Time) -> bool {
        matches!(self.stage, Stage::Ready(at) if at <= now)
    }

    /// Whether the key is waiting for a cell's answer, or for its turn to ask for one.
    pub fn is_under_way(&self) -> bool {
        matches!(self.stage, Stage::Ready(_) | Stage::Sent(_))
    }

    /// Whether it has had more redirects than any one move causes.
    pub fn is_looping(&self) -> bool {
        self.redirects > REDIRECTS_WITHOUT_PAUSE
    }

    /// Whether a redirect has sent it to its cell, and nothing has failed.
    pub fn is_newly_redirected(&self) -> bool {
        self.reason == Reason::Redirect && self.failures == 0 && !self.needs_leader
    }

    pub fn direct_to(&mut self, cell: CellId, reason: Reason) {
        (self.cell, self.reason, self.proof, self.stage) = (cell, reason, None, Stage::NOW);
    }

    /// Tries the key where others are. If it is there, any hint of another cell is wrong.
    pub fn guess(&mut self, cell: CellId) {
        self.hint_was_wrong |= self.reason == Reason::Hint && self.cell != cell;
        self.direct_to(cell, Reason::Guess);
    }

    /// It has had an answer, and needs a later one from the same cell.
    pub fn ask_again(&mut self) {
        *self = Self {
            reason: Reason::Hint,
            proof: self.proof,
            is_in_crowd: self.is_in_crowd,
            ..Self::new(self.hash, self.cell)
        };
    }

    /// The request came to nothing.
    pub fn retry(&mut self, now: Time) {
        self.failures = self.failures.saturating_add(1);
        self.stage = self.ready_after(now, self.failures.saturating_sub(FAILURES_WITHOUT_PAUSE));
    }

    /// A follower has said that only the leader can answer. The second time, that means that the
    /// leader couldn't be reached, so it counts as a failure.
    pub fn ask_leader(&mut self, now: Time) {
        if std::mem::replace(&mut self.needs_leader, true) {
            self.retry(now);
        } else {
            self.stage = Stage::NOW;
        }
    }

    pub fn follow(&mut self, now: Time, redirect: Redirect, shared: &mut Shared) {
        let home = shared.cluster.home(self.hash);
        match redirect {
            Redirect::AskHome if self.reason == Reason::Guess && self.cell != home => {
                let hint = std::mem::take(&mut self.hint_was_wrong)
                    .then(|| shared.common.hints.read().get(self.hash));
                match hint.flatten() {
                    Some(hinted) => self.direct_to(hinted, Reason::Hint),
                    None => self.direct_to(home, Reason::Home),
                }
                self.stage = Stage::Unlocated;
                return;
            }
            Redirect::AskHome => {
                self.hint_was_wrong |= self.reason == Reason::Hint;
                shared.cluster.map_is_old |= self.cell == home;
                self.direct_to(home, Reason::Redirect);
            }
            Redirect::Moved { cell, proof } => {
                self.direct_to(cell, Reason::Redirect);
                self.proof = proof;
            }
            Redirect::HomeMoved(cell) => {
                probe::hit("router: followed a home that had moved");
                shared.cluster.map_is_old = true;
                self.direct_to(cell, Reason::Redirect);
            }
        }
        shared.counters.redirects += 1;
        self.redirects = self.redirects.saturating_add(1);
        self.stage = self.ready_after(now, self.redirects.saturating_sub(REDIRECTS_WITHOUT_PAUSE));
    }

    /// `cell` has answered for the key. The hints learn whatever they had wrong.
    #[inline]
    pub fn note_answer(&mut self, cell: CellId, shared: &mut Shared) {
        let Self { hash, hint_was_wrong, .. } = *self;
        let is_news = match self.reason {
            // The set's signs will lead there again.
            Reason::Home | Reason::Guess => false,
            Reason::Hint => cell != self.cell,
            _ => true,
        };
        if hint_was_wrong || is_news {
            shared.sightings.push(Sighting { hash, cell, hint_was_wrong });
        }
        self.cell = cell;
    }

    /// Tries the other of the hinted cell and the home. Either may be down while the item is at,
    /// or is known to, the other.
    pub fn fall_back(&mut self, shared: &mut Shared) {
        let home = shared.cluster.home(self.hash);
        let hint = shared.common.hints.read().get(self.hash);
        match (self.reason, hint) {
            (Reason::Hint, _) if self.cell != home => self.direct_to(home, Reason::Fallback),
            (Reason::Home | Reason::Fallback, Some(hinted)) if hinted != self.cell => {
                self.direct_to(hinted, Reason::Hint);
            }
            (Reason::Home | Reason::Fallback, None) if self.cell != home => {
                self.direct_to(home, Reason::Home)
            }
            _ => {}
        }
    }

    fn ready_after(&self, now: Time, attempts: u8) -> Stage {
        let (first, most) = match self.is_in_crowd {
            true => (CROWD_PAUSE_MIN, CROWD_PAUSE_MAX),
            false => (PAUSE_MIN, PAUSE_MAX),
        };
        match attempts {
            0 => Stage::NOW,
            _ => Stage::Ready(now + backoff(first, most, u32::from(attempts))),
        }
    }
}
