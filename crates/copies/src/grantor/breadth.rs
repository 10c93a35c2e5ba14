//! Limits the servers that hold an item which is often written.
//!
//! Each holder keeps a copy while its own reads pay for the writes, and so every server comes to hold a best-seller.
//! But one leader does the work for all of them. Once its revocations pass a set rate, the items with the most holders
//! get fewer. The other readers then visit one of those, or the owner.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::KeyHash;

use super::counts::Counts;

/// Measured: about half of what filled a leader in `journal/runs/0.6-scale.md`.
const REVOCATIONS_PER_SECOND: usize = 4000;
/// They are counted for so many seconds. Guessed: one burst of writes should cost no copies.
const WINDOW_SECONDS: usize = 2;
/// So many servers may hold any item. Guessed: enough for the loudest set.
const HOLDERS_MIN: usize = 16;

/// One leader's recent revocations, and the limit that follows from them.
#[derive(Debug, Default)]
pub struct Breadth {
    /// Those of the window, oldest first. Batches bound their rate.
    rounds: VecDeque<Round>,
    /// Their items.
    written: Counts,
    holders_max: Option<usize>,
    unreported: u32,
}

/// Revocations that went to many servers at once.
#[derive(Debug)]
struct Round {
    at: Time,
    servers: usize,
    items: Vec<KeyHash>,
}

impl Breadth {
    /// Whether it needs ticks.
    pub fn is_busy(&self) -> bool {
        !self.rounds.is_empty()
    }

    /// The items have been revoked at that many servers.
    pub fn count(&mut self, now: Time, items: &[KeyHash], servers: usize) {
        self.unreported = self.unreported.saturating_add(servers as u32);
        if servers >= HOLDERS_MIN {
            self.written.add(items);
            self.rounds.push_back(Round { at: now, servers, items: items.to_vec() });
        }
    }

    /// The revocations since the last call.
    pub fn take_count(&mut self) -> u32 {
        std::mem::take(&mut self.unreported)
    }

    /// Shares the allowance out evenly among the rounds. What a narrow one leaves goes to the wider.
    pub fn tick(&mut self, now: Time) {
        let window = Duration::from_secs(WINDOW_SECONDS as u64);
        while let Some(round) = self.rounds.pop_front_if(|it| now - it.at >= window) {
            self.written.remove(&round.items);
        }
        let mut widths = Vec::from_iter(self.rounds.iter().map(|it| it.servers));
        widths.sort_unstable();
        let mut left = REVOCATIONS_PER_SECOND * WINDOW_SECONDS;
        self.holders_max = None;
        for (done, &width) in widths.iter().enumerate() {
            let share = left / (widths.len() - done);
            self.holders_max = Some(share.max(HOLDERS_MIN));
            left -= width.min(share);
        }
    }

    /// The most servers that may hold the item, if they are limited.
    pub fn holders_max(&self, item: KeyHash) -> Option<usize> {
        self.holders_max.filter(|_| self.written.has_any(&[item]))
    }
}
