//! The clock that leases are counted on, and the time of day, which only expiries use.
//!
//! The first must keep running while the machine is suspended, or a process could use a lease that
//! has expired for everyone else. Linux's `CLOCK_BOOTTIME` does, and so does `CLOCK_MONOTONIC` on
//! macOS.

use std::time::Duration;

use huddle_wire::{Time, WallClock};
use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// No timer is set further ahead than this, so that [`Time::NEVER`] is a valid deadline. Any large
/// value would do.
const WAIT_MAX: Duration = Duration::from_secs(3600);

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

/// The offset of the time of day from [`now`]. A stall during this call can make it seem earlier
/// than it is, never later: so nothing expires early.
pub fn wall_clock() -> WallClock {
    let reading = clock_gettime(ClockId::Realtime);
    let unix_micros = reading.tv_sec * 1_000_000 + reading.tv_nsec / 1_000;
    WallClock { offset_micros: unix_micros.saturating_sub_unsigned(now().micros) }
}

/// A deadline as tokio's timers want it, at most an hour ahead.
pub fn instant(deadline: Time) -> tokio::time::Instant {
    let wait = (deadline - now()).min(WAIT_MAX);
    tokio::time::Instant::now() + wait
}
