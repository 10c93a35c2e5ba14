//! Telling the hub of the keys that have expired or been evicted, in such a way that it notices any gap.
//!
//! Invariant: an event is announced at most once, by the server that led in its entry's term.

use huddle_base::Time;
use huddle_state::State;
use huddle_wire::channels::{Announcement, EventPlace, LastEvent};
use huddle_wire::limits::REQUEST_KEYS_MAX;

#[derive(Debug, Default)]
pub(crate) struct Announcing {
    /// The last in which this replica led.
    pub term: Option<u64>,
    /// As of the last turn.
    pub last: LastEvent,
    last_at: Time,
    /// The node takes these after each turn.
    pub ready: Vec<Announcement>,
}

impl Announcing {
    pub fn advance(&mut self, now: Time, state: &mut State, term: Option<u64>) {
        self.term = term.or(self.term);
        for some in std::mem::take(&mut state.removals.unsent).chunks(REQUEST_KEYS_MAX) {
            let events = some.iter().map(|(_, place, event)| (*place, event.clone())).collect();
            self.date(now, some[0].0);
            self.ready.push(Announcement { cell: state.id, after: self.last, events });
        }
        self.date(now, state.removals.last.unwrap_or_default());
    }

    fn date(&mut self, now: Time, place: EventPlace) {
        if place != self.last.place {
            self.last_at = now;
        }
        self.last = LastEvent { place, age: now - self.last_at };
    }
}
