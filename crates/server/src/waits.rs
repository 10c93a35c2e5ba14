//! Measures for how long the node's thread had work, and was kept from running.
//!
//! Linux counts the waits for a core. It doesn't see a process or a virtual machine that is stopped
//! again and again, so the time by which turns are overdue counts too, unless it was spent working.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::usage::ThreadTime;

/// A turn that is less late is on time. Guessed: well above what timers are rounded to.
const OVERDUE_MIN: Duration = Duration::from_millis(10);

/// It must be made and used on the node's thread.
pub struct WaitMeter {
    /// None on systems other than Linux.
    kernels_counts: Option<File>,
    /// The kernel's count at the last reading.
    queued: Duration,
    due: Time,
    /// Since the last reading.
    overdue: Duration,
    total: ThreadTime,
}

impl WaitMeter {
    pub fn new() -> Self {
        Self {
            kernels_counts: File::open("/proc/thread-self/schedstat").ok(),
            queued: Duration::ZERO,
            due: Time::NEVER,
            overdue: Duration::ZERO,
            total: ThreadTime::default(),
        }
    }

    /// When the next turn should begin.
    pub fn note_due(&mut self, due: Time) {
        self.due = due;
    }

    /// It has begun.
    pub fn note_turn(&mut self, now: Time) {
        if now - self.due >= OVERDUE_MIN {
            self.overdue += now - self.due;
        }
    }

    /// The totals, given for how long the thread has run.
    pub fn read(&mut self, ran: Duration) -> ThreadTime {
        let queued = self.read_queued().unwrap_or(self.queued);
        let in_queue = queued.saturating_sub(std::mem::replace(&mut self.queued, queued));
        let worked = ran.saturating_sub(self.total.ran);
        let held_up = std::mem::take(&mut self.overdue).saturating_sub(worked);
        self.total = ThreadTime { ran, waited: self.total.waited + in_queue.max(held_up) };
        self.total
    }

    fn read_queued(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let length = self.kernels_counts.as_ref()?.read_at(&mut line, 0).ok()?;
        let nanos = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?;
        nanos.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overdue_turn_is_a_wait_unless_the_thread_worked_meanwhile() {
        let mut meter = WaitMeter { kernels_counts: None, ..WaitMeter::new() };
        let second = Duration::from_secs(1);
        for (ran, waited) in [(second, Duration::ZERO), (second, second)] {
            meter.note_due(Time::ZERO);
            meter.note_turn(Time::ZERO + second);
            assert_eq!(meter.read(ran).waited, waited);
        }
    }
}
