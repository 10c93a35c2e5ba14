//! The bound on TLS callers that haven't yet shown who they are.
//!
//! Invariant: their number and their memory are bounded, and the oldest is turned away to make
//! room. An honest caller is a stranger only for a moment, so those who linger can't keep it out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;
use std::time::Duration;

/// What TLS keeps for a caller that has sent nothing. Guessed: a buffer of 4 KiB, and its state.
const CALLER_BYTES_MIN: usize = 10 << 10;
/// What TLS keeps of replies that the socket won't take. Derived: its default limit.
pub(crate) const UNSENT_BYTES_MAX: usize = 64 << 10;
/// The most that it keeps for one caller. Derived: those two, and an unfinished message of 64 KiB.
const CALLER_BYTES_MAX: usize = CALLER_BYTES_MIN + UNSENT_BYTES_MAX + (64 << 10);

/// What the strangers at one port may take.
#[derive(Clone, Copy, Debug)]
pub struct StrangerLimits {
    /// How many there may be.
    pub count_max: usize,
    /// The memory that TLS may keep for them all. There is always room for one.
    pub bytes_max: usize,
    /// The time that each has, from when its call is accepted.
    pub timeout: Duration,
}

/// The strangers at one port.
pub(crate) struct Strangers {
    limits: StrangerLimits,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    next_number: u64,
    /// Oldest first.
    present: BTreeMap<u64, Entry>,
    /// Those that haven't noticed yet.
    turned_away: BTreeSet<u64>,
    bytes: usize,
}

struct Entry {
    bytes: usize,
    waker: Waker,
}

/// A caller counts as a stranger, and may be cut off, until this is dropped.
pub struct Stranger(Visit);

/// A socket's view of its caller's standing.
#[derive(Clone)]
pub(crate) struct Visit {
    strangers: Arc<Strangers>,
    number: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Stranger,
    TurnedAway,
    Admitted,
}

impl Strangers {
    pub fn new(limits: StrangerLimits) -> Arc<Self> {
        Arc::new(Self { limits, state: Mutex::default() })
    }

    pub fn arrive(self: &Arc<Self>) -> (Stranger, Visit) {
        let mut state = self.state();
        let number = state.next_number;
        state.next_number += 1;
        let entry = Entry { bytes: CALLER_BYTES_MIN, waker: Waker::noop().clone() };
        state.present.insert(number, entry);
        state.bytes += CALLER_BYTES_MIN;
        state.make_room(self.limits);
        let visit = Visit { strangers: self.clone(), number };
        (Stranger(visit.clone()), visit)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

impl State {
    /// Says whether it turned anybody away.
    fn make_room(&mut self, limits: StrangerLimits) -> bool {
        let before = self.present.len();
        while (self.present.len() > limits.count_max || self.bytes > limits.bytes_max)
            && self.present.len() > 1
            && let Some((number, oldest)) = self.present.pop_first()
        {
            self.bytes -= oldest.bytes;
            self.turned_away.insert(number);
            oldest.waker.wake();
        }
        self.present.len() < before
    }
}

impl Visit {
    /// A stranger's `waker` is woken if it is turned away later.
    pub fn standing(&self, waker: &Waker) -> Standing {
        let mut state = self.strangers.state();
        if let Some(entry) = state.present.get_mut(&self.number) {
            entry.waker.clone_from(waker);
            return Standing::Stranger;
        }
        let is_turned_away = state.turned_away.contains(&self.number);
        if is_turned_away { Standing::TurnedAway } else { Standing::Admitted }
    }

    /// Counts bytes that TLS may now keep. Says whether anybody had to make room.
    pub fn charge(&self, bytes: usize) -> bool {
        let mut state = self.strangers.state();
        let Some(entry) = state.present.get_mut(&self.number) else { return false };
        let more = bytes.min(CALLER_BYTES_MAX - entry.bytes);
        entry.bytes += more;
        state.bytes += more;
        state.make_room(self.strangers.limits)
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        let mut state = self.0.strangers.state();
        state.turned_away.remove(&self.0.number);
        if let Some(entry) = state.present.remove(&self.0.number) {
            state.bytes -= entry.bytes;
            // A waker may be the last owner of a task.
            drop(state);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Standing::{Admitted, Stranger, TurnedAway};
    use super::*;

    #[test]
    fn the_oldest_stranger_makes_room_and_an_admitted_caller_never_does() {
        let bytes_max = CALLER_BYTES_MAX + CALLER_BYTES_MIN;
        let strangers =
            Strangers::new(StrangerLimits { count_max: 3, bytes_max, timeout: Duration::MAX });
        let (_, admitted) = strangers.arrive();
        let callers = [(); 4].map(|()| strangers.arrive());
        let standings = || callers.each_ref().map(|(_, visit)| visit.standing(Waker::noop()));
        assert_eq!(standings(), [TurnedAway, Stranger, Stranger, Stranger]);
        assert!(callers[3].1.charge(usize::MAX) && !admitted.charge(usize::MAX));
        assert_eq!(standings(), [TurnedAway, TurnedAway, Stranger, Stranger]);
        assert_eq!(admitted.standing(Waker::noop()), Admitted);
        drop(callers);
        let state = strangers.state();
        assert!(state.bytes == 0 && state.present.is_empty() && state.turned_away.is_empty());
    }
}
