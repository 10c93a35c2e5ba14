//! The queue of sources that have asked for permission to send their values here.
//!
//! They are invited one by one at the inbound rate, so the work of a burst of moves is spread
//! evenly between reads. An invitation promises nothing: the offer that follows is judged like any
//! other.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;
use huddle_wire::moves::OfferId;

/// A source, and the offer that it wants to send.
type Ask = (CellId, OfferId);

/// No offer joins a queue in which it would wait longer than this. Guessed.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// The most offers in the queue. Guessed.
const QUEUE_MOVES_MAX: usize = 1024;
/// An invitation that is sent up to this late doesn't delay the next. Derived: timers are no finer.
const LATENESS: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub(super) struct Invitations {
    /// Each with the time that its bytes take at the inbound rate.
    queue: VecDeque<(Ask, Duration)>,
    queue_span: Duration,
    next_at: Time,
}

impl Invitations {
    /// Gives an offer a place in the queue, unless it has one. False if there is none to give.
    pub fn join(&mut self, now: Time, id: Ask, span: Duration) -> bool {
        if self.queue.iter().any(|&(queued, _)| queued == id) {
            return true;
        }
        // An invitation sent after its source has given up would delay the following ones for
        // nothing.
        let wait = (self.next_at - now) + self.queue_span;
        let has_place = wait < WAIT_MAX && self.queue.len() < QUEUE_MOVES_MAX;
        if has_place {
            self.queue.push_back((id, span));
            self.queue_span += span;
        }
        has_place
    }

    /// The offer whose turn has come.
    pub fn take_due(&mut self, now: Time) -> Option<Ask> {
        let (id, span) = self.queue.pop_front_if(|_| self.next_at <= now)?;
        self.queue_span -= span;
        self.next_at = if now - self.next_at > LATENESS { now } else { self.next_at } + span;
        Some(id)
    }

    /// Gives nobody a turn before `at`.
    pub fn postpone(&mut self, at: Time) {
        self.next_at = self.next_at.max(at);
    }

    pub fn poll_timeout(&self) -> Time {
        if self.queue.is_empty() { Time::NEVER } else { self.next_at }
    }
}
