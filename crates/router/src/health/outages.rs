//! Which cells have let an operation run out of time, and have answered nothing since: a circuit breaker.
//!
//! Such a cell is *dead* if that operation waited for at least half a deadline, which no election takes.
//! Operations then *fail fast*, or they would fill their clients' pools of connections. Each still asks
//! whichever of the cell's servers might answer, so the first after the cell's return succeeds. It gives up
//! once all three have refused it or are out of reach, and at the latest after a short *trial*.
//! But what the router knows of them may be seconds old. So an operation that finds the router idle has
//! its whole time, unless its caller says that others have come to wait behind it.
//!
//! A caller whose pipeline has already waited out one deadline makes its later operations *hasty*. They
//! give up their keys without asking. So do wide ones, while others wait for their memory.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;

/// A cell is to blame for a missed deadline if it was silent for one part in this many of it. Guessed.
const SILENCE_DIVISOR: u32 = 2;
/// A cell that may be down gets one part in this many of a deadline to show that it isn't.
/// Derived: by default, enough for two hedges.
const TRIAL_DIVISOR: u32 = 10;
/// While others wait for memory, a cell counts as down once it has owed a read, and answered none, for one part in this
/// many of a deadline. Derived: they wait for half of one.
const PRESSED_SILENCE_DIVISOR: u32 = 3;
/// A cell counts as dead until no operation has failed for it for one part in this many of a deadline.
/// Derived: callers that need it less often keep no more than so many connections waiting.
const DEAD_DIVISOR: u32 = 3;

/// What is asked of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Service {
    Reads,
    /// Writes and pages of scans, which need a leader.
    Writes,
}

#[derive(Clone, Copy, Default)]
struct Record {
    answered_at: Time,
    /// When the first query began that has been found waiting since then.
    awaited_since: Option<Time>,
    /// For hasty operations, and for all.
    down_until: Time,
    dead_until: Time,
}

pub(crate) struct Outages {
    deadline: Duration,
    /// By cell, and then by service.
    records: Vec<[Record; 2]>,
    any_dead_until: Time,
    /// When the router last woke from a pause, in which it could hear no cell.
    woke_at: Time,
    swept_at: Time,
}

impl Outages {
    pub fn new(deadline: Duration) -> Self {
        let (records, any_dead_until, woke_at, swept_at) = Default::default();
        Self { deadline, records, any_dead_until, woke_at, swept_at }
    }

    /// A reply has come that isn't a refusal.
    pub fn note_answer(&mut self, now: Time, cell: CellId, service: Service) {
        *self.record_mut(cell, service) = Record { answered_at: now, ..Record::default() };
    }

    /// An operation that began at `began_at` has run out of time while it waited for `cell`.
    pub fn note_miss(&mut self, now: Time, began_at: Time, cell: CellId, service: Service) {
        if self.is_silent(now, cell, service) {
            self.record_mut(cell, service).down_until = now + self.deadline;
            if now - began_at.max(self.woke_at) >= self.deadline / SILENCE_DIVISOR {
                self.note_dead(now, cell, service);
            }
        }
    }

    /// A router that has operations sweeps many times a second, unless it is paused.
    pub fn note_sweep(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.swept_at, now) >= self.deadline / DEAD_DIVISOR {
            self.woke_at = now;
        }
    }

    /// An operation has failed for want of `cell`.
    pub fn note_dead(&mut self, now: Time, cell: CellId, service: Service) {
        self.any_dead_until = now + self.deadline / DEAD_DIVISOR;
        self.record_mut(cell, service).dead_until = self.any_dead_until;
    }

    pub fn may_any_be_dead(&self, now: Time) -> bool {
        now < self.any_dead_until
    }

    pub fn is_dead(&self, now: Time, cell: CellId, service: Service) -> bool {
        let is_dead = |service| now < self.record(cell, service).dead_until;
        is_dead(service) || is_dead(Service::Reads) && self.is_silent(now, cell, service)
    }

    pub fn is_trial_over(&self, now: Time, began_at: Time) -> bool {
        now - began_at >= self.deadline / TRIAL_DIVISOR
    }

    /// A query that began at `began_at` still waits for `cell`, while others wait for its memory.
    pub fn note_holdup(&mut self, now: Time, began_at: Time, cell: CellId) {
        if self.is_trial_over(now, began_at) && !self.may_be_slow(now, began_at, cell, Time::ZERO) {
            self.record_mut(cell, Service::Reads).down_until = now + self.deadline;
        }
    }

    /// Whether it is too soon to give `cell` up for that. It last sent a part of a reply at `progressed_at`.
    pub fn may_be_slow(
        &mut self,
        now: Time,
        began_at: Time,
        cell: CellId,
        progressed_at: Time,
    ) -> bool {
        let record = self.record_mut(cell, Service::Reads);
        let awaited_since = *record.awaited_since.get_or_insert(began_at);
        let silent_since = awaited_since.max(record.answered_at).max(progressed_at);
        now >= record.down_until && now - silent_since < self.deadline / PRESSED_SILENCE_DIVISOR
    }

    pub fn silence(&self, now: Time, cell: CellId, service: Service) -> Duration {
        now - self.record(cell, service).answered_at
    }

    /// Whether a hasty operation that began at `began_at` should stop waiting for `cell`.
    pub fn gives_up(&mut self, now: Time, began_at: Time, cell: CellId, service: Service) -> bool {
        let is_down = |service| now < self.record(cell, service).down_until;
        match service {
            _ if is_down(service) => true,
            _ if !self.is_silent(now, cell, service) => false,
            Service::Writes => is_down(Service::Reads),
            Service::Reads => {
                let has_failed_trial =
                    is_down(Service::Writes) && self.is_trial_over(now, began_at);
                if has_failed_trial {
                    self.note_miss(now, now, cell, service);
                }
                has_failed_trial
            }
        }
    }

    fn is_silent(&self, now: Time, cell: CellId, service: Service) -> bool {
        self.silence(now, cell, service) >= self.deadline / SILENCE_DIVISOR
    }

    fn record(&self, cell: CellId, service: Service) -> Record {
        self.records.get(usize::from(cell.0)).map_or(Record::default(), |it| it[service as usize])
    }

    fn record_mut(&mut self, cell: CellId, service: Service) -> &mut Record {
        let cells = self.records.len().max(usize::from(cell.0) + 1);
        self.records.resize(cells, Default::default());
        &mut self.records[usize::from(cell.0)][service as usize]
    }
}
