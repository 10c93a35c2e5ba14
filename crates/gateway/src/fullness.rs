//! Whether one thread of the gateway has lately had no room for more work.
//!
//! A connection also falls behind while it waits for an election, a lock or a distant server. Refusing its reads would
//! make room for nobody. So reads are shed only while something is measured to be full: the thread's time, the memory,
//! the router's limit, many of the servers, or the client's link. Where processes share cores none of those may be,
//! so a short queue counts too, as [`Load`](huddle_client::Load) says.

use std::sync::Mutex;
use std::time::Duration;

use huddle_base::Time;

/// What was full counts as full for this long. Guessed: a few turns of an overloaded thread.
const REMEMBERED_FOR: Duration = Duration::from_millis(200);
/// A thread is full if it has worked for this share of an interval. Guessed.
const BUSY_SHARE_MIN: f32 = 0.9;
const INTERVAL_MIN: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub struct Fullness(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    full_until: Time,
    /// When the interval began, and for how long the thread had worked by then.
    interval: (Time, Duration),
}

impl Fullness {
    /// `worked` is the thread's total. `others_are_full` says whether anything but its time is used up now.
    pub fn is_full(&self, now: Time, worked: Duration, others_are_full: bool) -> bool {
        let state = &mut *self.0.lock().expect("no holder of the lock panics");
        let (span, worked_before) = (now - state.interval.0, state.interval.1);
        let has_ended = span >= INTERVAL_MIN;
        if has_ended {
            state.interval = (now, worked);
        }
        if others_are_full || has_ended && worked >= worked_before + span.mul_f32(BUSY_SHARE_MIN) {
            state.full_until = now + REMEMBERED_FOR;
        }
        now < state.full_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_full_while_it_hardly_rests_and_just_afterwards() {
        let fullness = Fullness::default();
        let is_full = |(now, worked)| {
            let [now, worked] = [now, worked].map(Duration::from_millis);
            fullness.is_full(Time::ZERO + now, worked, false)
        };
        let readings = [(100, 70), (110, 80), (200, 168), (300, 200), (400, 250)];
        assert_eq!(readings.map(is_full), [false, false, true, true, false]);
    }
}
