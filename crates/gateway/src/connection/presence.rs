//! What a socket shows of its client, without being read.

use std::os::fd::BorrowedFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::TcpKeepalive;

/// With this much unread, TCP may be holding back the input's end. Derived: half of the least that a
/// socket's buffer holds by default.
const UNREAD_BYTES_MIN: u64 = 32 << 10;

/// Shows the end of the input, even behind bytes that are unread. Elsewhere, any input may hide its end.
#[cfg(target_os = "linux")]
const INPUT_SIGN: (PollFlags, Presence) = (PollFlags::RDHUP, Presence::Finished);
#[cfg(not(target_os = "linux"))]
const INPUT_SIGN: (PollFlags, Presence) = (PollFlags::IN, Presence::Hidden);

/// What a socket shows of its client.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Presence {
    Present,
    /// The end of its input wouldn't show.
    Hidden,
    /// It will send no more, and may have hung up.
    Finished,
    Gone,
}

/// How soon TCP finds that a silent client's machine has gone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Probing {
    /// Guessed: it begins after two minutes, and goes on as Linux does by default.
    Usual,
    /// Guessed: within 4 s, before most clients would give up, and in spite of two lost packets.
    Quick,
}

impl Presence {
    /// Neither reads nor waits.
    pub fn of(socket: BorrowedFd) -> Self {
        let (sign, meaning) = INPUT_SIGN;
        match events(socket, sign) {
            events if events.intersects(PollFlags::HUP | PollFlags::ERR) => Self::Gone,
            events if events.intersects(sign) => meaning,
            _ if rustix::io::ioctl_fionread(socket).unwrap_or(0) >= UNREAD_BYTES_MIN => {
                Self::Hidden
            }
            _ => Self::Present,
        }
    }
}

impl Probing {
    pub fn keepalive(self) -> TcpKeepalive {
        let (idle_seconds, interval_seconds, probes) = match self {
            Self::Usual => (120, 75, 9),
            Self::Quick => (1, 1, 3),
        };
        TcpKeepalive::new()
            .with_time(Duration::from_secs(idle_seconds))
            .with_interval(Duration::from_secs(interval_seconds))
            .with_retries(probes)
    }
}

pub fn takes_replies(socket: BorrowedFd) -> bool {
    events(socket, PollFlags::OUT).contains(PollFlags::OUT)
}

fn events(socket: BorrowedFd, wanted: PollFlags) -> PollFlags {
    let mut polled = [PollFd::new(&socket, wanted)];
    // A look that fails shows nothing.
    _ = poll(&mut polled, Some(&Timespec::default()));
    polled[0].revents()
}
