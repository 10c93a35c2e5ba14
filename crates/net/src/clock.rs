//! The clock that leases are counted on, and the time of day, which only expiries use.
//!
//! The first must keep running while the machine is suspended, or a process could use a lease that
//! has expired for everyone else. Linux's `CLOCK_BOOTTIME` does, and so does `CLOCK_MONOTONIC` on
//! macOS.

use std::time::Duration;

use huddle_base::{Time, WallClock};
use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// No timer is set further ahead than this, so that [`Time::NEVER`] is a valid deadline. Any large
/// value would do.
pub(crate) const WAIT_MAX: Duration = Duration::from_secs(3600);
/// Readings of the two clocks count as simultaneous within this. Derived: a tenth of an expiry's unit.
const READING_SPAN_MAX: Duration = Duration::from_micros(100);
/// Guessed: a thread isn't stalled so often in a row.
const READINGS_MAX: usize = 4;

/// Reads the clock.
#[inline]
pub fn now() -> Time {
    Time { micros: micros_of(CLOCK) }
}

/// The CPU time that this process has used, and that this thread has. It takes two system calls.
pub fn cpu_micros() -> (u64, u64) {
    (micros_of(ClockId::ProcessCPUTime), micros_of(ClockId::ThreadCPUTime))
}

#[inline]
fn micros_of(clock: ClockId) -> u64 {
    let reading = clock_gettime(clock);
    reading.tv_sec as u64 * 1_000_000 + reading.tv_nsec as u64 / 1_000
}

/// The offset of the time of day from [`now`].
pub fn wall_clock() -> WallClock {
    offset_between(now, || {
        let reading = clock_gettime(ClockId::Realtime);
        reading.tv_sec * 1_000_000 + reading.tv_nsec / 1_000
    })
}

/// A stall between the two readings would make the time of day seem earlier than it is, and cut short
/// every time to live that is set by it. So they are then read again.
fn offset_between(now: impl Fn() -> Time, unix_micros: impl Fn() -> i64) -> WallClock {
    let mut offset_micros = i64::MIN;
    for _ in 0..READINGS_MAX {
        let (before, unix_micros, after) = (now(), unix_micros(), now());
        offset_micros = offset_micros.max(unix_micros.saturating_sub_unsigned(after.micros));
        if after - before <= READING_SPAN_MAX {
            break;
        }
    }
    WallClock { offset_micros }
}

/// A deadline as tokio's timers want it, at most an hour ahead.
pub fn instant(deadline: Time) -> tokio::time::Instant {
    let wait = (deadline - now()).min(WAIT_MAX);
    tokio::time::Instant::now() + wait
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_pause_between_two_readings_doesnt_set_the_time_of_day_back() {
        const OFFSET_MICROS: i64 = 1 << 50;
        let (micros, pause_micros) = (Cell::new(0), Cell::new(300_000));
        let read_and_pause =
            || OFFSET_MICROS + micros.replace(micros.get() + pause_micros.take()) as i64;
        let clock = offset_between(|| Time { micros: micros.get() }, read_and_pause);
        assert_eq!(clock.offset_micros, OFFSET_MICROS);
    }
}
