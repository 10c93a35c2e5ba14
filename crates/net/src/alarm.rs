//! One timer, which wakes its thread only when it is due.
//!
//! Tokio's timers lie in a wheel, and wake the thread once more for each level that they descend. Every sleep of that
//! thread then also starts a timer in the kernel, and cancels it. Linux has a timer that needs neither.

use std::io;
use std::time::Duration;

use huddle_base::Time;
#[cfg(target_os = "linux")]
use tokio::io::{Interest, unix::AsyncFd};

use crate::clock;

/// Deadlines are rounded up to this, so that close ones share a wake-up. Derived: tokio's are too.
const GRAIN_MICROS: u64 = 1000;
/// An alarm that is at least this far off isn't put back, since something will likely come first. Derived: over two
/// intervals of a leader's pings.
const FAR: Duration = Duration::from_millis(250);

/// It needs a runtime.
pub struct Alarm {
    timer: Timer,
    at: Time,
}

impl Alarm {
    /// It isn't set.
    pub fn new() -> io::Result<Self> {
        Ok(Self { timer: Timer::new()?, at: Time::NEVER })
    }

    /// Has it ring at `due`, or earlier.
    pub fn set(&mut self, now: Time, due: Time) {
        let due = Time {
            micros: due.micros.saturating_add(GRAIN_MICROS - 1) / GRAIN_MICROS * GRAIN_MICROS,
        };
        if due < self.at || due > self.at && self.at - now < FAR {
            self.timer.set(due);
            self.at = due;
        }
    }

    /// Waits until it rings. It may be cancelled.
    pub async fn rings(&mut self) {
        self.timer.rings().await;
        self.at = Time::NEVER;
    }
}

#[cfg(target_os = "linux")]
struct Timer(AsyncFd<std::os::fd::OwnedFd>);

#[cfg(target_os = "linux")]
impl Timer {
    fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the descriptor is owned, so it stays open and the same for as long as it is registered.
        #[allow(unsafe_code, reason = "tokio has no safe way to wait for a descriptor")]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) };
        Ok(Self(timer?))
    }

    fn set(&mut self, due: Time) {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        // A wait of zero would switch it off.
        let wait = (due - clock::now()).clamp(Duration::from_micros(1), clock::WAIT_MAX);
        let it_value = Timespec::try_from(wait).expect("it is at most an hour");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)
            .expect("the setting is valid");
    }

    /// Nothing need be read, since each ring is a new event.
    async fn rings(&mut self) {
        self.0.readable().await.expect("the runtime is running").clear_ready();
    }
}

#[cfg(not(target_os = "linux"))]
struct Timer(Time);

#[cfg(not(target_os = "linux"))]
impl Timer {
    fn new() -> io::Result<Self> {
        Ok(Self(Time::NEVER))
    }

    fn set(&mut self, due: Time) {
        self.0 = due;
    }

    async fn rings(&mut self) {
        tokio::time::sleep_until(clock::instant(self.0)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_rings_each_time_at_the_earliest_deadline_even_one_that_is_past() {
        let mut alarm = Alarm::new().unwrap();
        for wait in [20, 0, 5].map(Duration::from_millis) {
            let now = clock::now();
            alarm.set(now, now + Duration::from_secs(1000));
            alarm.set(now, now + wait);
            tokio::time::timeout(Duration::from_secs(60), alarm.rings()).await.unwrap();
            assert!(clock::now() - now >= wait);
        }
    }
}
