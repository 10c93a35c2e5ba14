//! Using a copy without trusting any clock.
//!
//! A holder that was paused with its clock can't tell that its lease is over, and the cell has told
//! nobody else. So a read takes a [`Mark`] when it begins, and uses a copy only once a renewal that
//! was asked for after that mark has *confirmed* the cell's copies. One renewal serves all the reads
//! that wait, and names no key.
//!
//! That is safe, because a leader answers a renewal only after making sure that it still leads. The
//! answer's stamp counts every revocation so far, and is that of a new lease if the old one has run
//! out. So a copy that is still held afterwards had not been overwritten when the read began. Nor had
//! one that is granted later under that lease. Timers only decide when to ask the owner instead.

use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_wire::{CellId, KeyHash};

use super::Copies;

/// A read waits for this many times as long as confirmations have lately taken. Once one is that
/// late, no others wait for that cell. Derived: the one under way, its own, and one to spare.
const WAITED_CONFIRMATIONS: u32 = 3;
/// The least and the most that it waits. Guessed: as long as a leader waits for its peers, and half a lease.
const WAIT_MIN: Duration = Duration::from_millis(50);
const WAIT_MAX: Duration = Duration::from_millis(300);
/// Each quick confirmation takes this part off the wait. Guessed.
const WAIT_FALL_DIVISOR: u32 = 8;

/// A place in the order of a holder's renewals. Each carries its own as its time, and the leader
/// echoes that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(Time);

/// One cell's renewals.
#[derive(Default)]
pub(super) struct Confirmation {
    /// The last that has been answered, under the present lease.
    answered: Mark,
    /// When the first was sent that has had no answer.
    unanswered_since: Option<Time>,
    /// How long to wait for one. On a full or a distant network, asking the owner as well would only add to the load.
    wait: Duration,
    /// A read waits for one that is later than this.
    wanted_after: Option<Mark>,
}

impl Confirmation {
    pub fn note_asked(&mut self, now: Time) {
        self.unanswered_since.get_or_insert(now);
    }

    /// Says whether a read still waits, for the next.
    pub fn note_answer(&mut self, now: Time, asked_at: Time) -> bool {
        let needed = (now - asked_at).saturating_mul(WAITED_CONFIRMATIONS);
        self.wait = needed.max(self.wait - self.wait / WAIT_FALL_DIVISOR).clamp(WAIT_MIN, WAIT_MAX);
        (self.answered, self.unanswered_since) = (self.answered.max(Mark(asked_at)), None);
        self.wanted_after.take_if(|mark| *mark < self.answered);
        self.wanted_after.is_some()
    }

    /// The lease has ended.
    pub fn forget(&mut self) {
        (self.answered, self.wanted_after) = (Mark::default(), None);
    }
}

impl Copies {
    /// Every renewal that is asked for from now on is later than this.
    pub fn mark(&self) -> Mark {
        Mark(self.renewed_at)
    }

    /// The time to put in the renewals that are about to be sent. It is `now`, or a microsecond
    /// later than the last if the clock hasn't moved.
    pub fn next_renewal_time(&mut self, now: Time) -> Time {
        self.renewed_at = now.max(self.renewed_at + Duration::from_micros(1));
        self.renewed_at
    }

    /// Has the cell's copies confirmed after the present [`Self::mark`]. Says until when that is worth
    /// waiting for, if at all.
    pub fn ask_to_confirm(&mut self, now: Time, cell: CellId) -> Option<Time> {
        let mark = self.mark();
        let lease = self.leases.get_mut(&cell)?;
        let (ask_at, wait) = (lease.ask_at.as_mut()?, lease.confirmation.wait);
        match lease.confirmation.unanswered_since {
            Some(since) if now - since >= wait => return None,
            Some(_) => {}
            None => (*ask_at, self.due) = (Time::ZERO, Time::ZERO),
        }
        lease.confirmation.wanted_after = Some(mark);
        Some(now + wait)
    }

    /// Whether a read waits for this cell's next renewal.
    pub fn is_confirmation_wanted(&self, cell: CellId) -> bool {
        self.leases.get(&cell).is_some_and(|lease| lease.confirmation.wanted_after.is_some())
    }

    /// Whether the cell's copies have been confirmed since `mark`.
    pub fn is_confirmed(&self, cell: CellId, mark: Mark) -> bool {
        self.leases.get(&cell).is_some_and(|lease| mark < lease.confirmation.answered)
    }

    /// The cell whose lease a copy of the item is held under.
    pub fn source_of(&self, now: Time, hash: KeyHash, key: &Bytes) -> Option<CellId> {
        self.held.read().get(now, hash, key).map(|copy| copy.cell)
    }
}
