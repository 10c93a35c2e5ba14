//! Which cells have let an operation run out of time, and have answered nothing since.
//!
//! A caller whose pipeline has already waited out one deadline makes its later operations *hasty*. They
//! give up their keys in such a cell at once, or each would wait out another. Other operations are
//! not cut short, so the router notices when the cell is back. Only wide ones are, while others wait for their memory.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;

/// A cell is to blame for a missed deadline if it was silent for one part in this many of it. Guessed.
const SILENCE_DIVISOR: u32 = 2;
/// A cell that takes no writes may still answer reads. It gets one part in this many of a deadline to
/// show that. Derived: by default, enough for two hedges.
const TRIAL_DIVISOR: u32 = 10;
/// While others wait for memory, a cell counts as down once it has answered no read for one part in this
/// many of a deadline. Derived: they wait for half of one.
const PRESSED_SILENCE_DIVISOR: u32 = 3;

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
    down_until: Time,
}

pub(crate) struct Outages {
    deadline: Duration,
    /// By cell, and then by service.
    records: Vec<[Record; 2]>,
}

impl Outages {
    pub fn new(deadline: Duration) -> Self {
        Self { deadline, records: Vec::new() }
    }

    /// A reply has come that isn't a refusal.
    pub fn note_answer(&mut self, now: Time, cell: CellId, service: Service) {
        *self.record_mut(cell, service) = Record { answered_at: now, down_until: Time::ZERO };
    }

    /// An operation has run out of time while it waited for `cell`.
    pub fn note_miss(&mut self, now: Time, cell: CellId, service: Service) {
        if self.is_silent(now, cell, service) {
            self.record_mut(cell, service).down_until = now + self.deadline;
        }
    }

    /// A query that began at `began_at` still waits for `cell`, while others wait for its memory.
    pub fn note_holdup(&mut self, now: Time, began_at: Time, cell: CellId) {
        if now - began_at >= self.deadline / TRIAL_DIVISOR
            && self.silence(now, cell, Service::Reads) >= self.deadline / PRESSED_SILENCE_DIVISOR
        {
            self.record_mut(cell, Service::Reads).down_until = now + self.deadline;
        }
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
                    is_down(Service::Writes) && now - began_at >= self.deadline / TRIAL_DIVISOR;
                if has_failed_trial {
                    self.note_miss(now, cell, service);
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
