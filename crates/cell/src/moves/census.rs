//! A cell's side of the census (`huddle_wire::census`): what it has held at least, and what it is to evict.

use std::time::Duration;

use huddle_base::Time;
use huddle_state::State;
use huddle_wire::census::{Call, Tally};

/// What isn't evicted in this time is left to the next round. Derived: well within the coordinator's patience.
const EVICTING_MAX: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Census {
    call: Option<Call>,
    /// What is yet to be evicted for that call, and until when.
    owed_bytes: u64,
    owed_until: Time,
    /// The least that its keys have taken since it answered the last call, and since it answered this one.
    least_bytes: [Option<u64>; 2],
}

impl Census {
    pub fn hear(&mut self, now: Time, call: Call) {
        if self.call.is_some_and(|last| last.round >= call.round) {
            return;
        }
        // Deletes may have made the room already. A new leader owes nothing, since the last may have paid.
        let freed_bytes = call.counted_bytes.saturating_sub(self.least_bytes[0].unwrap_or(0));
        *self = Self {
            call: Some(call),
            owed_bytes: call.excess_bytes.saturating_sub(freed_bytes),
            owed_until: now + EVICTING_MAX,
            least_bytes: [self.least_bytes[1], None],
        };
    }

    /// Follows the applied state, and says whether the answer has just become ready.
    pub fn follow(&mut self, now: Time, state: &State) -> bool {
        let Some(call) = self.call else { return false };
        let key_bytes = state.totals.fill.key_bytes().saturating_sub(state.shares.freeing_bytes());
        self.least_bytes.iter_mut().flatten().for_each(|least| *least = key_bytes.min(*least));
        if now >= self.owed_until || call.memory_bytes != state.logged.rules.memory_bytes {
            self.owed_bytes = 0;
        }
        let kept_bytes = call.counted_bytes.saturating_sub(call.excess_bytes);
        self.owed_bytes = self.owed_bytes.min(key_bytes.saturating_sub(kept_bytes));
        let is_ready = self.owed_bytes == 0 && self.least_bytes[1].is_none();
        if is_ready {
            self.least_bytes[1] = Some(key_bytes);
        }
        is_ready
    }

    pub fn owed_bytes(&self) -> u64 {
        self.owed_bytes
    }

    pub fn rounds_up(&self) -> bool {
        self.call.is_some_and(|call| call.rounds_up)
    }

    /// The next key is larger than what it still owes.
    pub fn leave_the_rest(&mut self) {
        self.owed_bytes = 0;
    }

    pub fn note_evicted(&mut self, bytes: u64) {
        self.owed_bytes = self.owed_bytes.saturating_sub(bytes);
    }

    pub fn tally(&self, state: &State) -> Option<Tally> {
        let (call, _) = self.call.zip(self.least_bytes[1])?;
        Some(Tally {
            round: call.round,
            key_bytes: self.least_bytes[0].unwrap_or(0),
            evictable_bytes: state.totals.fill.evictable_bytes(&state.logged.rules),
        })
    }
}
