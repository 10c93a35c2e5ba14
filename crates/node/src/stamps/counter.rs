//! The counter that issues [stamps](huddle_wire::stamps). Every server has one, and the map says whose to ask.
//!
//! It needs neither a disk nor a quorum: a restarted process counts under a new name.

use std::num::NonZeroU64;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::KeyHash;
use huddle_wire::stamps::{AskStamps, Issued, Stamp};

use super::Crowding;

/// It counts requests for this long at a time. Guessed.
const WINDOW: Duration = Duration::from_millis(250);

pub(crate) struct Counter {
    next: Stamp,
    /// The leaders' requests in one window, above which it is crowded.
    requests_max: u32,
    /// When the window ends, and the leaders' requests in it.
    window: (Time, u32),
    is_crowded: bool,
}

impl Counter {
    /// `seed` must be different in each process.
    pub fn new(seed: u64, crowding: Crowding) -> Self {
        let counter = NonZeroU64::MIN | KeyHash::of(&seed.to_le_bytes()).0;
        let requests_max = (f64::from(crowding.requests_per_second) * WINDOW.as_secs_f64()) as u32;
        Self {
            next: Stamp { counter, count: 1 },
            requests_max,
            window: (Time::ZERO, 0),
            is_crowded: false,
        }
    }

    /// It refuses while its server `is_stopping`, so that no write is waiting for it when that exits.
    pub fn issue(&mut self, now: Time, request: AskStamps, is_stopping: bool) -> Issued {
        let AskStamps { number, count, leaders } = request;
        let (ends, requests) = &mut self.window;
        if now >= *ends {
            // Leaders ask less often by way of collectors.
            self.is_crowded &= *requests > self.requests_max / 2 && now < *ends + WINDOW;
            (*ends, *requests) = (now + WINDOW, 0);
        }
        *requests = requests.saturating_add(leaders.into());
        self.is_crowded |= *requests > self.requests_max;
        let first = self.next;
        self.next = first.plus(count.into());
        Issued { number, first: (!is_stopping).then_some(first), is_crowded: self.is_crowded }
    }
}
