//! A client's stream, with what has come from it and what waits to go.
//!
//! Invariant: nothing here waits for the client while a batch runs. It reads and writes what it can meanwhile.

use std::future::poll_fn;
use std::io;
use std::os::fd::BorrowedFd;
use std::pin::{Pin, pin};
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Buf;
use huddle_net::clock;
use huddle_redis::resp::{Limits, Outbox};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, Interval, Sleep, interval_at, sleep};

use super::input::{INPUT_BYTES_USUAL, Input, READ_BYTES_MAX};
use super::presence::{Presence, Probing, takes_replies};
use crate::budget::Holding;
use crate::gateway::Worker;
use crate::spool::Spool;

/// What TLS keeps of replies that the socket doesn't take. Derived: the library's limit.
pub const TLS_UNSENT_BYTES_MAX: usize = 64 << 10;
/// A batch that has run for this long is *slow*. Guessed: far longer than a sync, and with a
/// deadline added, still well within the 5 s that redis-py waits.
pub const SLOW: Duration = Duration::from_millis(250);
/// Slow pipelines are read ahead until one part in this many of the budget is held. Derived: less than makes
/// other connections read less.
const SLOW_PIPELINES_DIVISOR: usize = 3;
/// A spool is filled this much at a time, unless memory is scarce. Guessed.
const SPOOL_CHUNK_BYTES: usize = 1 << 20;
/// Derived: well within the 5 s that redis-py waits.
const NOTICE_INTERVAL: Duration = Duration::from_secs(2);

/// Gives the socket under a stream, if it has one.
pub type SocketOf<S> = fn(&S) -> Option<BorrowedFd<'_>>;

pub(super) struct Socket<'a, S> {
    pub stream: S,
    pub socket_of: SocketOf<S>,
    worker: &'a Worker,
    pub input: Input,
    pub outbox: Outbox,
    /// How large its client's next command may be.
    pub limits: Limits,
    /// Whether all that has left the outbox has also left TLS's buffer.
    pub is_flushed: bool,
    /// Whether something waits for the socket to take it.
    is_blocked: bool,
    was_link_full: bool,
    /// When the socket last took a part of a reply.
    pub written_at: Instant,
    /// Whether the client has filled the input buffer, and has read nothing for a while.
    pub reads_only_after_sending: bool,
    /// Whether it must see the input's end, and so reads ahead for as long as memory isn't tight.
    pub watches_for_end: bool,
    /// Whether its client must never be kept from sending, nor left without a word.
    pub client_resends: bool,
    /// When some of such a client's present pipeline was first left in the socket.
    pub held_back_since: Option<Instant>,
    /// What has come after `input`. While there is one, only it reads the stream.
    pub spool: Option<Box<Spool<'a>>>,
    /// While a command without a deadline runs, when to tell the client that it still does.
    pub notices: Option<Interval>,
    /// What went wrong while a batch ran.
    pub failure: Option<io::Error>,
}

impl<'a, S> Socket<'a, S> {
    pub fn new(stream: S, worker: &'a Worker, connection_id: u64, limits: Limits) -> Self {
        Self {
            stream,
            socket_of: |_| None,
            worker,
            input: Input::new(connection_id),
            outbox: Outbox::default(),
            limits,
            is_flushed: true,
            is_blocked: false,
            was_link_full: false,
            written_at: Instant::now(),
            reads_only_after_sending: false,
            watches_for_end: false,
            client_resends: false,
            held_back_since: None,
            spool: None,
            notices: None,
            failure: None,
        }
    }

    pub fn is_written(&self) -> bool {
        self.is_flushed && !self.outbox.has_remaining()
    }

    /// Whether the socket has refused a write since the last call.
    pub fn was_link_full(&mut self) -> bool {
        std::mem::take(&mut self.was_link_full)
    }

    pub fn held_bytes(&self) -> usize {
        let has_tls = self.worker.gateway.args.tls_certificate.is_some();
        let tls_bytes = if has_tls && !self.is_flushed { TLS_UNSENT_BYTES_MAX } else { 0 };
        let spool_bytes = self.spool.as_ref().map_or(0, |it| it.held_bytes());
        self.input.held_bytes() + spool_bytes + tls_bytes + self.outbox.held_bytes()
    }

    pub fn has_spooled_input(&self) -> bool {
        self.spool.as_ref().is_some_and(|it| !it.is_drained())
    }

    pub fn spool_failure(&self) -> Option<&io::Error> {
        self.spool.as_ref()?.failure()
    }

    pub fn begin_notices(&mut self) {
        let every = || interval_at(Instant::now() + NOTICE_INTERVAL, NOTICE_INTERVAL);
        self.notices = self.client_resends.then(every);
    }

    pub fn has_room_for_input(&self) -> bool {
        self.input.bytes.len() < self.input_bytes_max()
    }

    fn input_bytes_max(&self) -> usize {
        let budget = &self.worker.gateway.budget;
        let is_free = self.watches_for_end && budget.has_room(self.input.growth_bytes(), 2);
        self.input
            .bytes_max(if is_free { usize::MAX } else { budget.read_ahead_bytes() }, self.limits)
    }

    pub fn presence(&self) -> Presence {
        match (self.socket_of)(&self.stream).map_or(Presence::Present, Presence::of) {
            _ if self.failure.is_some() => Presence::Gone,
            // TLS can end the input without the socket showing it.
            Presence::Present | Presence::Hidden if self.input.has_ended => Presence::Finished,
            presence => presence,
        }
    }

    pub fn set_probing(&self, probing: Probing) {
        if let Some(socket) = (self.socket_of)(&self.stream) {
            // It fails only on a socket that has ended, which `presence` shows.
            _ = SockRef::from(&socket).set_tcp_keepalive(&probing.keepalive());
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Socket<'_, S> {
    /// Ready once some input has come, or its end.
    pub fn poll_read(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let bytes_max = self.input_bytes_max();
        self.spool.take_if(|it| it.is_drained());
        let read = match &mut self.spool {
            Some(spool) => self.input.poll_read(context, spool, bytes_max),
            None => self.input.poll_read(context, &mut self.stream, bytes_max),
        };
        self.input.may_have_more |= self.spool.as_ref().is_some_and(|it| it.failure().is_none());
        self.worker.counters().input_bytes.fetch_add(ready!(read)? as u64, Relaxed);
        Poll::Ready(Ok(()))
    }

    /// Fills its spool, and says whether anything came. It begins one if input that `is_overdue` holds up a client
    /// that resends.
    pub fn spool_input(&mut self, context: &mut Context, is_overdue: bool) -> io::Result<bool> {
        if is_overdue
            && self.client_resends
            && self.spool.is_none()
            && self.presence() == Presence::Hidden
        {
            let gateway = &self.worker.gateway;
            let chunk_bytes =
                gateway.budget.read_ahead_bytes().clamp(INPUT_BYTES_USUAL, SPOOL_CHUNK_BYTES);
            self.spool = Some(Box::new(Spool::new(&gateway.spool_room, chunk_bytes)));
        }
        self.spool.as_mut().map_or(Ok(false), |it| it.fill(context, &mut self.stream))
    }

    /// Writes what the socket takes.
    pub fn poll_write(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.is_blocked = true;
        while self.outbox.has_remaining() {
            let stream = Pin::new(&mut self.stream);
            let Poll::Ready(written) = huddle_net::poll_write_pieces(stream, context, &self.outbox)
            else {
                self.was_link_full = true;
                // A gateway that was held up may not have heard yet that its client has read meanwhile.
                match (self.socket_of)(&self.stream).is_some_and(takes_replies) {
                    true => self.input.backlog.note_written(),
                    false => self.input.backlog.note_unread(clock::now()),
                }
                return Poll::Pending;
            };
            match written? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => {
                    self.outbox.advance(written);
                    self.worker.counters().output_bytes.fetch_add(written as u64, Relaxed);
                }
            }
            (self.is_flushed, self.reads_only_after_sending) = (false, false);
            self.written_at = Instant::now();
            self.input.backlog.note_written();
        }
        if !self.is_flushed {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            (self.is_flushed, self.written_at) = (true, Instant::now());
        }
        self.is_blocked = false;
        Poll::Ready(Ok(()))
    }

    /// Writes what the socket takes now.
    pub async fn send(&mut self) -> io::Result<()> {
        let _whatever_it_takes = poll_fn(|context| Poll::Ready(self.poll_write(context))).await?;
        self.outbox.unshare();
        Ok(())
    }

    /// Awaits `work`. Meanwhile it goes on with replies that the socket had refused, and reads ahead: a client that
    /// can't send for long takes its call for failed, and may send it all again. `holding` is charged for that,
    /// on top of `other_bytes`.
    pub async fn attend<T>(
        &mut self,
        work: impl Future<Output = T>,
        holding: &Holding<'_>,
        other_bytes: usize,
    ) -> T {
        let (mut work, mut timer, mut may_grow) = (pin!(work), None::<Pin<Box<Sleep>>>, true);
        poll_fn(|context| {
            let result = work.as_mut().poll(context);
            if self.failure.is_some() {
                return result;
            }
            while self.notices.as_mut().is_some_and(|it| it.poll_tick(context).is_ready()) {
                if self.is_written() {
                    self.outbox.keep_client_waiting();
                    self.is_blocked = true;
                }
            }
            if self.is_blocked && result.is_pending() {
                self.failure = if let Poll::Ready(Err(error)) = self.poll_write(context) {
                    Some(error)
                } else {
                    None
                };
            }
            while may_grow && self.failure.is_none() && self.may_read_ahead() {
                let Poll::Ready(read) = self.poll_read(context) else { break };
                self.failure = read.err();
                may_grow = holding.set(other_bytes + self.held_bytes());
            }
            if self.client_resends && self.failure.is_none() {
                let reads = may_grow && self.may_read_ahead() && self.has_room_for_input();
                // By then a slow pipeline has had what memory there is.
                let is_overdue = !reads
                    && self.held_back_since.get_or_insert_with(Instant::now).elapsed() >= 2 * SLOW;
                self.failure = self.spool_input(context, is_overdue).err();
            }
            if result.is_pending() && !self.input.bytes.is_empty() {
                let timer = timer.get_or_insert_with(|| Box::pin(sleep(SLOW)));
                while timer.as_mut().poll(context).is_ready() {
                    timer.as_mut().reset(Instant::now() + SLOW);
                    let client = self.worker.gateway.clients[self.worker.index].get();
                    client.into_iter().for_each(huddle_client::Client::note_waiting_commands);
                }
            }
            result
        })
        .await
    }

    fn may_read_ahead(&self) -> bool {
        self.input.bytes.len() < READ_BYTES_MAX
            || self.watches_for_end
            || self.spool.is_none()
                && self.input.backlog.keeps_sender_waiting(clock::now)
                && self
                    .worker
                    .gateway
                    .budget
                    .has_room(self.input.growth_bytes(), SLOW_PIPELINES_DIVISOR)
    }
}
