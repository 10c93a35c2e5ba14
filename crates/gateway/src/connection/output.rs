//! The writing half of a connection, which a running chunk borrows.

use std::io;
use std::os::fd::BorrowedFd;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::Buf;
use tokio::io::AsyncWrite;
use tokio::time::Instant;

use super::TLS_UNSENT_BYTES_MAX;
use super::backlog::Backlog;
use crate::gateway::Worker;
use crate::outlet::{Link, Presence};
use crate::resp::Outbox;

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
    pub backlog: &'a mut Backlog,
}

/// What TLS may be keeping of a connection's replies.
pub(super) fn tls_bytes(worker: &Worker, is_flushed: bool) -> usize {
    let has_tls = worker.gateway.args.tls_certificate.is_some();
    if has_tls && !is_flushed { TLS_UNSENT_BYTES_MAX } else { 0 }
}

impl<S: AsyncWrite + Unpin> Link for Output<'_, S> {
    fn poll_write(&mut self, context: &mut Context, outbox: &mut Outbox) -> Poll<io::Result<()>> {
        while outbox.has_remaining() {
            let stream = Pin::new(&mut *self.stream);
            let Poll::Ready(written) = huddle_net::poll_write_pieces(stream, context, &*outbox)
            else {
                self.backlog.note_unread(huddle_net::clock::now());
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
            self.backlog.note_written();
        }
        if !*self.is_flushed {
            ready!(Pin::new(&mut *self.stream).poll_flush(context))?;
            (*self.is_flushed, *self.written_at) = (true, Instant::now());
        }
        Poll::Ready(Ok(()))
    }

    fn held_bytes(&self) -> usize {
        tls_bytes(self.worker, *self.is_flushed)
    }

    fn presence(&self) -> Presence {
        (self.socket_of)(self.stream).map_or(Presence::Present, Presence::of)
    }
}
