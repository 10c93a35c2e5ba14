//! Makes a query's redirected keys wait for its other replies, so that they share requests.
//!
//! While a set moves, each of its old cells redirects a key or two to the same new cell. Following
//! each redirect as it came would send that cell one request for every reply. The query has to wait
//! for its slowest reply anyway, so holding them back costs it at most one more round trip.

use std::time::Duration;

use huddle_base::Time;

use super::key_search::{KeySearch, Stage};

/// The longest that a redirect waits, since some reply may never come. The router looks at the time
/// only once a sweep. Guessed: longer than a healthy server takes to answer.
const HOLD_MAX: Duration = Duration::from_millis(2);
/// The same while hints are lacking. The slowest reply will then have redirects too, so the wait costs nothing.
/// Guessed: about when a read is hedged.
const UNHINTED_HOLD_MAX: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct Redirects {
    /// The time at which the keys that are held are ready in any case.
    held_until: Option<Time>,
}

impl Redirects {
    /// Holds a key that has just been redirected, unless it has a pause of its own to keep.
    pub fn hold(&mut self, now: Time, key_search: &mut KeySearch, lacks_hints: bool) {
        let span = if lacks_hints { UNHINTED_HOLD_MAX } else { HOLD_MAX };
        if key_search.stage == Stage::NOW {
            key_search.stage = Stage::Ready(*self.held_until.get_or_insert(now + span));
        }
    }

    /// Lets the held keys go once no reply is awaited.
    pub fn advance(&mut self, now: Time, per_key: &mut [KeySearch]) {
        let is_awaited = |key_search: &KeySearch| matches!(key_search.stage, Stage::Sent(_));
        let is_over = |until: &mut Time| *until <= now || !per_key.iter().any(is_awaited);
        if let Some(until) = self.held_until.take_if(is_over) {
            let held =
                per_key.iter_mut().filter(|key_search| key_search.stage == Stage::Ready(until));
            held.for_each(|key_search| key_search.stage = Stage::NOW);
        }
    }
}
