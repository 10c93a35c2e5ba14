//! The search for one key: where to ask next, why there, and when.

use std::time::Duration;

use huddle_wire::data::Redirect;
use huddle_wire::{CellId, KeyHash, MoveId, RequestId, Time, backoff, probe};

use crate::shared::Shared;

/// An old hint, the home and the owner, and then a move during the query: more is a loop.
const PROMPT_REDIRECTS: u8 = 5;
/// Each replica may be tried once without a pause.
const PROMPT_FAILURES: u8 = 2;
const PAUSE_MIN: Duration = Duration::from_millis(5);
/// Short, so that little is added to an election. The deadline bounds the number of tries.
const PAUSE_MAX: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// It has no hint, and waits for pilots to suggest a cell.
    Unplaced,
    /// It is to be sent, but not before this time.
    Ready(Time),
    Sent(RequestId),
    /// The same key comes earlier, at this position.
    Behind(u32),
    Done,
}

impl Stage {
    pub const NOW: Self = Self::Ready(Time::ZERO);
}

/// Why a cell is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Basis {
    Home,
    Hint,
    /// It is the home, and its answer will guide the unplaced keys.
    Pilot,
    /// Other keys of the query are there.
    Guess,
    Redirect,
    /// It is the home, asked because the hinted cell can't be reached.
    Detour,
    /// No cell was asked.
    Copy,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Trail {
    pub hash: KeyHash,
    pub cell: CellId,
    pub basis: Basis,
    pub stage: Stage,
    pub proof: Option<MoveId>,
    /// Whether a follower has said that only the leader can answer.
    pub needs_leader: bool,
    redirects: u8,
    failures: u8,
    /// Whether the hinted cell knew nothing of the key.
    misled: bool,
}

impl Trail {
    pub fn new(hash: KeyHash, home: CellId) -> Self {
        Self {
            hash,
            cell: home,
            basis: Basis::Home,
            stage: Stage::NOW,
            proof: None,
            needs_leader: false,
            redirects: 0,
            failures: 0,
            misled: false,
        }
    }

    pub fn is_ready(&self, now: Time) -> bool {
        matches!(self.stage, Stage::Ready(at) if at <= now)
    }

    /// Whether the key is waiting for a cell's answer, or for its turn to ask for one.
    pub fn is_under_way(&self) -> bool {
        matches!(self.stage, Stage::Ready(_) | Stage::Sent(_))
    }

    pub fn aim(&mut self, cell: CellId, basis: Basis) {
        (self.cell, self.basis, self.proof, self.stage) = (cell, basis, None, Stage::NOW);
    }

    /// The request came to nothing.
    pub fn retry(&mut self, now: Time) {
        self.failures = self.failures.saturating_add(1);
        self.stage = ready_after(now, self.failures.saturating_sub(PROMPT_FAILURES));
    }

    /// A follower can't answer. If that is no news, the leader wasn't to be had, so it is a failure.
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
            Redirect::AskHome if self.basis == Basis::Guess && self.cell != home => {
                self.aim(home, Basis::Home);
                self.stage = Stage::Unplaced;
                return;
            }
            Redirect::AskHome => {
                self.misled |= self.basis == Basis::Hint;
                shared.cluster.map_is_old |= self.cell == home;
                self.aim(home, Basis::Redirect);
            }
            Redirect::Moved { cell, proof } => {
                self.aim(cell, Basis::Redirect);
                self.proof = proof;
            }
            Redirect::HomeMoved(cell) => {
                probe::hit("router: followed a home that had moved");
                shared.cluster.map_is_old = true;
                self.aim(cell, Basis::Redirect);
            }
        }
        shared.counters.redirects += 1;
        self.redirects = self.redirects.saturating_add(1);
        self.stage = ready_after(now, self.redirects.saturating_sub(PROMPT_REDIRECTS));
    }

    /// `cell` has answered for the key. The hints learn whatever they had wrong.
    #[inline]
    pub fn arrive(&mut self, cell: CellId, shared: &mut Shared) {
        if self.misled {
            let displaced = cell != shared.cluster.home(self.hash);
            shared.hints.overrule(self.hash, displaced.then_some(cell));
        } else if !matches!(self.basis, Basis::Home | Basis::Hint) {
            shared.learn_place(self.hash, cell);
        }
        self.cell = cell;
    }

    /// Tries the other of the hinted cell and the home. Either may be down while the item is at,
    /// or is known to, the other.
    pub fn detour(&mut self, shared: &mut Shared) {
        let home = shared.cluster.home(self.hash);
        match (self.basis, shared.hints.get(self.hash)) {
            (Basis::Hint, _) if self.cell != home => self.aim(home, Basis::Detour),
            (Basis::Home | Basis::Detour, Some(hinted)) if hinted != self.cell => {
                self.aim(hinted, Basis::Hint);
            }
            (Basis::Home | Basis::Detour, None) if self.cell != home => self.aim(home, Basis::Home),
            _ => {}
        }
    }
}

fn ready_after(now: Time, setbacks: u8) -> Stage {
    match setbacks {
        0 => Stage::NOW,
        _ => Stage::Ready(now + backoff(PAUSE_MIN, PAUSE_MAX, u32::from(setbacks))),
    }
}
