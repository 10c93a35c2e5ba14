//! Sleeps to the microsecond. Tokio's timer rounds up to a millisecond, which would be charged to
//! every open-loop query and would send them in bursts. Other systems than Linux get that one.

#![allow(unsafe_code, reason = "it registers a file descriptor with tokio")]

pub use imp::Timer;

#[cfg(target_os = "linux")]
mod imp {
    use std::io;
    use std::os::fd::OwnedFd;
    use std::time::Instant;

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::io::Interest;
    use tokio::io::unix::AsyncFd;

    pub struct Timer(AsyncFd<OwnedFd>);

    impl Timer {
        pub fn new() -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
            // SAFETY: an `OwnedFd` stays open and the same for as long as the `AsyncFd` owns it.
            Ok(Self(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
        }

        pub async fn sleep_until(&self, deadline: Instant) {
            let left = || Some(deadline.saturating_duration_since(Instant::now()));
            while let Some(left) = left().filter(|left| !left.is_zero()) {
                let it_value = Timespec::try_from(left).expect("a run is shorter than an age");
                let once = Itimerspec { it_interval: Timespec::default(), it_value };
                // Setting the timer also clears it, so it is never read.
                timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).expect("a valid time");
                self.0.readable().await.expect("the runtime is alive").clear_ready();
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod imp {
    pub struct Timer;

    impl Timer {
        pub fn new() -> std::io::Result<Self> {
            Ok(Self)
        }

        pub async fn sleep_until(&self, deadline: std::time::Instant) {
            tokio::time::sleep_until(deadline.into()).await;
        }
    }
}
