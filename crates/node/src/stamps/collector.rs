//! Merges leaders' requests for stamps into one, and splits the answer.
//!
//! Invariant: a leader's stamps were asked of the counter after its own request had come. So they were issued while it
//! waited, just as if it had asked by itself. A collector repeats nothing, since leaders do.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{Time, probe};
use huddle_wire::ServerId;
use huddle_wire::stamps::{AskStamps, Issued};

/// Any more wait for nothing. Derived: each leader has one request at a time, and a cluster has fewer.
const WAITING_MAX: usize = 2048;
/// The oldest unanswered request is forgotten beyond this many. Derived: leaders have given it up by then.
const SENT_MAX: usize = 256;

#[derive(Clone, Copy)]
struct Wish {
    counter: ServerId,
    leader: ServerId,
    request: AskStamps,
}

pub(crate) struct Collector {
    waiting: Vec<Wish>,
    /// By their numbers, oldest first.
    sent: VecDeque<(u64, Vec<Wish>)>,
    last_number: u64,
    send_at: Time,
}

impl Collector {
    /// `seed` must be different in each process.
    pub fn new(seed: u64) -> Self {
        Self {
            waiting: Vec::new(),
            sent: VecDeque::new(),
            last_number: seed / 2,
            send_at: Time::ZERO,
        }
    }

    pub fn add(&mut self, leader: ServerId, counter: ServerId, request: AskStamps) {
        let wish = Wish { counter, leader, request };
        match self.sent.back_mut() {
            Some((_, sent)) if planted::is_on(Bug::CollectForSentRequest) => sent.insert(0, wish),
            _ => self.waiting.extend((self.waiting.len() < WAITING_MAX).then_some(wish)),
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then_some(self.send_at)
    }

    /// What to ask of a counter now. The next request follows after `interval`.
    pub fn take_due(&mut self, now: Time, interval: Duration) -> Option<(ServerId, AskStamps)> {
        let counter = self.waiting.first().filter(|_| self.send_at <= now)?.counter;
        let mut count = 0_u32;
        let mut fits = |more| count.checked_add(more).inspect(|&sum| count = sum).is_some();
        let merged =
            self.waiting.extract_if(.., |it| it.counter == counter && fits(it.request.count));
        let merged = Vec::from_iter(merged);
        if merged.len() > 1 {
            probe::hit("stamps: a collector merged requests");
        }
        (self.last_number, self.send_at) = (self.last_number + 1, now + interval);
        let request = AskStamps { number: self.last_number, count, leaders: merged.len() as u16 };
        self.sent.drain(..self.sent.len().saturating_sub(SENT_MAX - 1));
        self.sent.push_back((request.number, merged));
        Some((counter, request))
    }

    /// Each leader's part. None if the answer isn't to a request of this collector.
    pub fn split(&mut self, from: ServerId, issued: Issued) -> Option<Vec<(ServerId, Issued)>> {
        let at =
            self.sent.iter().position(|it| it.0 == issued.number && it.1[0].counter == from)?;
        let mut next = issued.first;
        let part = |Wish { leader, request, .. }| {
            let first = next;
            next = first.map(|it| it.plus(request.count.into()));
            (leader, Issued { number: request.number, first, ..issued })
        };
        Some(self.sent.remove(at)?.1.into_iter().map(part).collect())
    }
}
