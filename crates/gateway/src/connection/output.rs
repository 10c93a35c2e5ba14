//! What a running chunk borrows of its connection, to write replies and to watch its client.

use std::io;
use std::os::fd::BorrowedFd;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::Buf;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;

use super::TLS_UNSENT_BYTES_MAX;
use super::input::{Input, READ_BYTES_MAX};
use crate::gateway::Worker;
use crate::memory_budget::Reservation;
use crate::outlet::{Link, Presence, Probing};
use crate::resp::{Limits, Outbox};

/// Gives the socket under a stream, if it has one.
pub type SocketOf<S> = fn(&S) -> Option<BorrowedFd<'_>>;

/// The fields are its connection's.
pub(super) struct Output<'a, S> {
    pub stream: &'a mut S,
    pub socket_of: SocketOf<S>,
    pub worker: &'a Worker,
    pub is_flushed: &'a mut bool,
    pub reads_only_after_sending: &'a mut bool,
    pub written_at: &'a mut Instant,
    pub input: &'a mut Input,
    pub limits: Limits,
}

/// What TLS may be keeping of a connection's replies.
pub(super) fn tls_bytes(worker: &Worker, is_flushed: bool) -> usize {
    let has_tls = worker.gateway.args.tls_certificate.is_some();
    if has_tls && !is_flushed { TLS_UNSENT_BYTES_MAX } else { 0 }
}

fn takes_replies(socket: BorrowedFd) -> bool {
    let mut polled = [PollFd::new(&socket, PollFlags::OUT)];
    // A look that fails shows nothing.
    _ = poll(&mut polled, Some(&Timespec::default()));
    polled[0].revents().contains(PollFlags::OUT)
}

impl<S: AsyncRead + Unpin> Output<'_, S> {
    /// Reads until the input has `bytes_max`.
    pub fn poll_read_to(
        &mut self,
        context: &mut Context,
        bytes_max: usize,
    ) -> Poll<io::Result<()>> {
        let count = ready!(self.input.poll_read(context, self.stream, bytes_max))?;
        self.worker.counters().input_bytes.fetch_add(count as u64, Relaxed);
        Poll::Ready(Ok(()))
    }

    /// A flush stops if it can't read on, so it may when others no longer do.
    fn input_bytes_max(&self) -> usize {
        let memory = &self.worker.gateway.memory;
        let has_room = !memory.would_be_tight(self.input.growth_bytes());
        self.input
            .bytes_max(if has_room { usize::MAX } else { memory.read_ahead_bytes() }, self.limits)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Link for Output<'_, S> {
    fn poll_write(&mut self, context: &mut Context, outbox: &mut Outbox) -> Poll<io::Result<()>> {
        while outbox.has_remaining() {
            let stream = Pin::new(&mut *self.stream);
            let Poll::Ready(written) = huddle_net::poll_write_pieces(stream, context, &*outbox)
            else {
                // A gateway that was held up may not have heard yet that its client has read meanwhile.
                match (self.socket_of)(self.stream).is_some_and(takes_replies) {
                    true => self.input.backlog.note_written(),
                    false => self.input.backlog.note_unread(huddle_net::clock::now()),
                }
                return Poll::Pending;
            };
            match written? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => {
                    outbox.advance(written);
                    self.worker.counters().output_bytes.fetch_add(written as u64, Relaxed);
                }
            }
            (*self.is_flushed, *self.reads_only_after_sending) = (false, false);
            *self.written_at = Instant::now();
            self.input.backlog.note_written();
        }
        if !*self.is_flushed {
            ready!(Pin::new(&mut *self.stream).poll_flush(context))?;
            (*self.is_flushed, *self.written_at) = (true, Instant::now());
        }
        Poll::Ready(Ok(()))
    }

    fn poll_read(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        ready!(self.poll_read_to(context, self.input_bytes_max()))?;
        Poll::Ready(Ok(self.input.held_bytes()))
    }

    fn read_on(&mut self, context: &mut Context, reservation: &Reservation) -> io::Result<()> {
        let memory = &self.worker.gateway.memory;
        while (self.input.bytes.len() < READ_BYTES_MAX
            || self.input.backlog.keeps_sender_waiting(huddle_net::clock::now))
            && !memory.is_tight()
            && reservation.try_borrow(self.input.excess_bytes(self.input.growth_bytes()))
        {
            let bytes_max = self.input.bytes_max(memory.read_ahead_bytes(), self.limits);
            let read = self.poll_read_to(context, bytes_max);
            reservation.repay_down_to(self.input.excess_bytes(0));
            if read?.is_pending() {
                break;
            }
        }
        Ok(())
    }

    fn written_at(&self) -> Instant {
        *self.written_at
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes() + tls_bytes(self.worker, *self.is_flushed)
    }

    fn presence(&self) -> Presence {
        match (self.socket_of)(self.stream).map_or(Presence::Present, Presence::of) {
            // TLS can end the input without the socket showing it.
            Presence::Present | Presence::Hidden if self.input.has_ended => Presence::Finished,
            presence => presence,
        }
    }

    fn is_input_full(&self) -> bool {
        self.input.bytes.len() >= self.input_bytes_max()
    }

    fn set_probing(&self, probing: Probing) {
        if let Some(socket) = (self.socket_of)(self.stream) {
            // It fails only on a socket that has ended, which `presence` shows.
            _ = SockRef::from(&socket).set_tcp_keepalive(&probing.keepalive());
        }
    }
}
