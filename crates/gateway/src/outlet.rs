//! A running chunk's way to its client: it sends replies early, and finds out whether the client has left.
//!
//! A client that hears nothing for long takes its call for failed. It hangs up, and may send it all again.
//! One that has hung up looks just like one that has only finished sending, until it is sent a byte: its
//! machine then resets the connection.
//!
//! Invariants: nothing here waits for the client to read. A client that still listens is never taken to have left.

use std::future::poll_fn;
use std::io;
use std::os::fd::BorrowedFd;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::TcpKeepalive;
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, sleep};

use crate::memory_budget::Reservation;
use crate::resp::Outbox;

/// A chunk that has run for this long is *slow*. Guessed: far longer than a sync, and with a
/// deadline added, still well within the 5 s that redis-py waits.
const SLOW: Duration = Duration::from_millis(250);
/// No more replies are made early while this much is unsent. Guessed: their client has enough to read.
pub const EARLY_BYTES_MAX: usize = 64 << 10;
/// The wait for a reset is one part in this many of the time worked since the last. Guessed.
const RESET_WAIT_DIVISOR: u32 = 20;
/// And at most this. Guessed: a long round trip.
const RESET_WAIT_MAX: Duration = Duration::from_millis(250);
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

/// The client's end of a connection, as a chunk sees it.
pub trait Link {
    /// Writes what the socket takes.
    fn poll_write(&mut self, context: &mut Context, outbox: &mut Outbox) -> Poll<io::Result<()>>;
    /// Reads ahead, as far as there is room. Gives the memory that its input then holds.
    fn poll_read(&mut self, context: &mut Context) -> Poll<io::Result<usize>>;
    /// Reads what has come of a slow pipeline, as far as `reservation` can borrow for it.
    fn read_on(&mut self, context: &mut Context, reservation: &Reservation) -> io::Result<()>;
    /// When the socket last took a byte.
    fn written_at(&self) -> Instant;
    /// Its input, and what it keeps of replies that have left the outbox.
    fn held_bytes(&self) -> usize;
    fn presence(&self) -> Presence;
    /// Whether it reads no further ahead.
    fn is_input_full(&self) -> bool;
    fn set_probing(&self, probing: Probing);
}

pub struct Outlet<'a, L> {
    pub outbox: &'a mut Outbox,
    /// Whether nothing more may be run or answered on this connection.
    pub has_ended: bool,
    link: L,
    chunk_started: Instant,
    /// When the last wait for a reset ended, or else the chunk began.
    working_since: Instant,
}

impl Presence {
    /// Neither reads nor waits.
    pub fn of(socket: BorrowedFd) -> Self {
        let (sign, meaning) = INPUT_SIGN;
        let mut polled = [PollFd::new(&socket, sign)];
        // A look that fails shows nothing.
        _ = poll(&mut polled, Some(&Timespec::default()));
        match polled[0].revents() {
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

impl<'a, L: Link> Outlet<'a, L> {
    pub fn new(link: L, outbox: &'a mut Outbox, chunk_started: Instant) -> Self {
        Self { outbox, has_ended: false, link, chunk_started, working_since: chunk_started }
    }

    pub fn is_slow(&self) -> bool {
        self.chunk_started.elapsed() >= SLOW
    }

    pub fn presence(&self) -> Presence {
        self.link.presence()
    }

    /// Whether a hang-up would wait behind input for which there is no room.
    pub fn is_blind(&self) -> bool {
        self.link.is_input_full() && self.presence() == Presence::Hidden
    }

    pub fn set_probing(&self, probing: Probing) {
        self.link.set_probing(probing);
    }

    pub fn held_bytes(&self) -> usize {
        self.outbox.held_bytes() + self.link.held_bytes()
    }

    /// Writes what the socket takes of the outbox.
    pub fn send(&mut self) {
        let write = poll_fn(|context| self.link.poll_write(context, self.outbox));
        self.has_ended |= matches!(unconstrained(write).now_or_never(), Some(Err(_)));
        self.outbox.unshare();
    }

    /// A client that can't send for long may send it all again. The caller charges what is then held.
    pub fn read_on(&mut self, reservation: &Reservation) {
        let read = poll_fn(|context| Poll::Ready(self.link.read_on(context, reservation)));
        self.has_ended |= matches!(unconstrained(read).now_or_never(), Some(Err(_)));
    }

    /// Like [`Link::poll_read`]. A failure ends the connection, and is never ready.
    pub fn poll_read(&mut self, context: &mut Context) -> Poll<usize> {
        let read = ready!(self.link.poll_read(context));
        self.has_ended |= read.is_err();
        read.map_or(Poll::Pending, Poll::Ready)
    }

    /// Ends the connection if what has just been sent shows that the client has left.
    pub async fn await_reset(&mut self) {
        if self.link.written_at() > self.working_since
            && matches!(self.presence(), Presence::Hidden | Presence::Finished)
        {
            let wait = self.working_since.elapsed() / RESET_WAIT_DIVISOR;
            Box::pin(sleep(wait.min(RESET_WAIT_MAX))).await;
            self.working_since = Instant::now();
        }
        self.has_ended |= self.presence() == Presence::Gone;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A client that has finished sending, and when it last took a byte.
    struct Listener(Instant);

    impl Link for Listener {
        fn poll_write(&mut self, _: &mut Context, _: &mut Outbox) -> Poll<io::Result<()>> {
            self.0 = Instant::now();
            Poll::Ready(Ok(()))
        }

        fn poll_read(&mut self, _: &mut Context) -> Poll<io::Result<usize>> {
            Poll::Pending
        }

        fn read_on(&mut self, _: &mut Context, _: &Reservation) -> io::Result<()> {
            Ok(())
        }

        fn written_at(&self) -> Instant {
            self.0
        }

        fn held_bytes(&self) -> usize {
            0
        }

        fn presence(&self) -> Presence {
            Presence::Finished
        }

        fn is_input_full(&self) -> bool {
            false
        }

        fn set_probing(&self, _: Probing) {}
    }

    /// How long a chunk waits in all, if it has 200 batches of 20 ms.
    async fn waited(sends: bool) -> Duration {
        let (began, mut outbox) = (Instant::now(), Outbox::default());
        let mut outlet = Outlet::new(Listener(began), &mut outbox, began);
        for _ in 0..200 {
            sleep(Duration::from_millis(20)).await;
            if sends {
                outlet.send();
            }
            outlet.await_reset().await;
        }
        began.elapsed() - Duration::from_secs(4)
    }

    #[tokio::test(start_paused = true)]
    async fn the_waits_for_a_reset_come_to_a_small_part_of_the_work() {
        assert_eq!(waited(true).await, Duration::from_millis(200));
    }

    #[tokio::test(start_paused = true)]
    async fn no_reset_is_awaited_unless_something_was_sent() {
        assert_eq!(waited(false).await, Duration::ZERO);
    }
}
