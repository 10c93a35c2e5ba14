//! Opens the throttle now and then, so that however slow a peer is, it starves no writer.
//!
//! Once a command has waited for a second, an *opening* lets all through that are waiting. So each writer gets about
//! one write a second, and a peer that can take so many stays in step. One that can't is left behind, as a dead one is.
//!
//! Openings take at most a third of the time, counted until the other two replicas have applied what passed. So a peer
//! that is as fast as they are still gains on them, under any load.

use std::time::Duration;

use huddle_base::Time;

/// Derived: with the longest opening, this is the time for which a cell lets a write wait.
const WAIT: Duration = Duration::from_millis(1000);
const OPEN_MAX: Duration = Duration::from_millis(500);
/// The throttle then stays shut for this many times as long as the opening took.
const SHUT_FACTOR: u32 = 2;
/// Nobody is waiting if nobody has asked for this long. Guessed.
const ASKING_GAP_MAX: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Openings {
    /// Since when the oldest command has waited, as of `asked_at`.
    waiting_since: Time,
    asked_at: Time,
    /// Whether the last command that was offered hasn't been taken.
    has_offer: bool,
    opening: Option<Opening>,
    shut_until: Time,
}

#[derive(Clone, Copy)]
struct Opening {
    began_at: Time,
    /// The last entry that has passed through it.
    last_index: u64,
}

impl Openings {
    /// The caller has a queue, whose oldest command came at `since`.
    pub fn note_queue(&mut self, now: Time, since: Time, is_throttled: bool) {
        (self.waiting_since, self.asked_at) = (since, now);
        let is_due = is_throttled && now - since >= WAIT && now >= self.shut_until;
        if is_due && self.opening.is_none() {
            self.opening = Some(Opening { began_at: now, last_index: 0 });
        }
    }

    /// A command is offered. It has queued for the throttle if the one before it was refused, or has only just passed.
    pub fn note_offer(&mut self, now: Time, is_throttled: bool) {
        let was_refused = std::mem::replace(&mut self.has_offer, true);
        let is_queued = is_throttled && (was_refused || now - self.asked_at <= ASKING_GAP_MAX);
        self.note_queue(now, if is_queued { self.waiting_since } else { now }, is_throttled);
    }

    pub fn is_open(&self, now: Time) -> bool {
        self.opening
            .is_some_and(|it| self.waiting_since <= it.began_at && now - it.began_at < OPEN_MAX)
    }

    pub fn note_proposed(&mut self, now: Time, index: u64) {
        self.has_offer = false;
        if self.is_open(now) {
            self.opening.iter_mut().for_each(|opening| opening.last_index = index);
        }
    }

    pub fn advance(&mut self, now: Time, applied_index: u64) {
        let is_open = self.is_open(now) && now - self.asked_at <= ASKING_GAP_MAX;
        if let Some(ended) = self.opening.take_if(|it| !is_open && it.last_index <= applied_index) {
            self.shut_until = now + (now - ended.began_at) * SHUT_FACTOR;
        }
    }
}
