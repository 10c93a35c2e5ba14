//! One client's connection: it reads commands, runs them a chunk at a time, and writes replies.
//!
//! Many clients send a whole pipeline before they read, so reading goes on while replies wait. If
//! the input fills up first, replies pile up for as long as the gateway has room to spare.
//! Invariants: both buffers are bounded, and charged to the gateway's budget; a client that stops
//! half-way through a command or a reply is closed after a while; an idle one never is.

mod backlog;
mod django_redis;
mod horizon;
mod input;
mod output;
mod parsing;
mod phpredis;
mod running;
mod stopping;
mod turnstile;

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Buf;
use huddle_net::Stranger;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout, timeout_at};

use crate::chunk::ChunkHistory;
use crate::gateway::Worker;
use crate::memory_budget::Reservation;
use crate::observe::{Activity, Record};
use crate::outlet::{Link, Outlet};
use crate::pacing::Pacing;
use crate::queue::{Queue, held_bytes_of};
use crate::resp::{Command, Outbox};
use crate::session::Session;
use crate::setbacks::Setbacks;
use crate::step::Step;
pub use backlog::Overload;
use input::{INPUT_BYTES_USUAL, Input, READ_BYTES_MAX};
use output::{Output, SocketOf};
use phpredis::Sent;
use running::Greedy;
pub use stopping::LAST_REPLIES_TIMEOUT;
pub use turnstile::Turnstile;

/// How long a client has to log in. Guessed.
pub const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a client may leave a command unfinished, or a reply unread, without any progress.
/// Guessed.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The same, for a client that holds memory for which others are waiting. Guessed.
const SHORTAGE_STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The same, for a client that can send no more until it reads, and for whose replies there is no
/// more room. It would wait for ever. Guessed: longer than a client's pause to collect garbage.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a closing connection waits for its last reply to be read. Guessed.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// A client with a larger transaction open counts as half-way through a command. Guessed.
const IDLE_TRANSACTION_BYTES_MAX: usize = 64 << 10;
/// What TLS keeps of replies that the socket doesn't take. Derived: the library's limit.
const TLS_UNSENT_BYTES_MAX: usize = 64 << 10;

const OVERLOADED: &str = "ERR the gateway is short of memory, and closes its greediest connections";

/// What a connection has until it logs in.
pub struct Login {
    pub deadline: Instant,
    /// Its place among the callers that TLS keeps memory for.
    pub stranger: Option<Stranger>,
}

impl Login {
    /// The whole time, and no place among the strangers.
    pub fn from_now() -> Self {
        Self { deadline: Instant::now() + LOGIN_TIMEOUT, stranger: None }
    }
}

/// Serves a client until it leaves, or is closed.
pub async fn serve<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    socket_of: SocketOf<S>,
    record: Arc<Record>,
    login: Login,
    worker: &Worker,
) {
    let mut connection = Connection::new(stream, &record, login, worker);
    connection.socket_of = socket_of;
    if let Some(Err(error)) = worker.gateway.connections.list_while(&record, connection.run()).await
    {
        tracing::debug!(record.id, %error, "closed a client's connection");
    }
}

fn join_budget<'a>(worker: &'a Worker, session: &Session) -> Reservation<'a> {
    let gateway = &worker.gateway;
    if session.is_unauthenticated() { &gateway.strangers_memory } else { &gateway.memory }.join()
}

struct Connection<'a, S> {
    stream: S,
    socket_of: SocketOf<S>,
    worker: &'a Worker,
    session: Session<'a>,
    activity: Activity<'a>,
    input: Input,
    /// The next command, if it has been parsed and waits for the turnstile.
    deferred: Option<Command>,
    queue: Queue,
    pacing: Pacing,
    /// Whether the last chunk found no room for its values beside the replies still unsent.
    lacks_room: bool,
    /// Whether the client has filled the input buffer, and has read nothing for a while.
    reads_only_after_sending: bool,
    /// Whether the only command that awaits its reply is django-redis's `incr`.
    awaits_django_increment: bool,
    sent: Sent,
    outbox: Outbox,
    /// Whether all that has left the outbox has also left TLS's buffer.
    is_flushed: bool,
    /// When the socket last took a part of a reply.
    written_at: Instant,
    history: ChunkHistory,
    setbacks: Arc<Setbacks>,
    /// Since when a doubt has been left open, because the network was holding the input back.
    held_back_since: Option<Instant>,
    reservation: Reservation<'a>,
    login: Login,
}

impl<'a, S: AsyncRead + AsyncWrite + Unpin> Connection<'a, S> {
    fn new(stream: S, record: &Arc<Record>, mut login: Login, worker: &'a Worker) -> Self {
        let session = Session::new(record.clone(), &worker.gateway);
        login.stranger.take_if(|_| !session.is_unauthenticated());
        Self {
            stream,
            socket_of: |_| None,
            worker,
            reservation: join_budget(worker, &session),
            session,
            activity: Activity::new(worker),
            input: Input::new(record.id),
            deferred: None,
            queue: Queue::default(),
            pacing: Pacing::default(),
            lacks_room: false,
            reads_only_after_sending: false,
            awaits_django_increment: false,
            sent: Sent::Nothing,
            outbox: Outbox::default(),
            is_flushed: true,
            written_at: Instant::now(),
            history: ChunkHistory::default(),
            login,
            setbacks: Arc::default(),
            held_back_since: None,
        }
    }

    async fn run(&mut self) -> io::Result<()> {
        let record = self.session.record().clone();
        loop {
            let is_drained = self.run_chunks().await?;
            if self.must_stop() {
                return Box::pin(self.send_last_replies()).await;
            }
            let is_done = is_drained && (self.input.has_ended || self.session.has_ended());
            if is_done && self.is_written() {
                if let Some(monitor) = self.session.take_monitor() {
                    let serving =
                        Box::pin(monitor.serve(&mut self.stream, self.input.bytes.split()));
                    record.unless_woken(serving).await?;
                }
                return self.close().await;
            }
            self.shrink();
            if !self.reservation.set(self.held_bytes()) {
                return self.close_for_memory().await;
            }
            if self.input.is_dropping() {
                // A fast sender would otherwise keep the thread to itself.
                tokio::task::yield_now().await;
            }
            record.unless_woken(self.transfer()).await?;
        }
    }

    /// Waits until any byte has gone either way, or the input has ended.
    async fn transfer(&mut self) -> io::Result<()> {
        let Some(deadline) = self.deadline() else {
            return poll_fn(|context| self.poll_transfer(context)).await;
        };
        let began = Instant::now();
        while Instant::now() < deadline {
            let next_look = deadline.min(Instant::now() + SHORTAGE_STALL_TIMEOUT);
            if let Ok(result) = timeout_at(next_look, poll_fn(|it| self.poll_transfer(it))).await {
                return result;
            }
            let is_deadlocked = !self.has_room_for_input() && !self.session.is_unauthenticated();
            if is_deadlocked && self.worker.gateway.memory.has_spare_room() && !self.lacks_room {
                self.reads_only_after_sending = true;
                return Ok(());
            }
            if self.reservation.keeps_others_waiting()
                || is_deadlocked && began.elapsed() >= DEADLOCK_TIMEOUT
            {
                return Err(self.cut_off());
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// Runs commands until there are none left, or too many replies are unread. Returns true in the
    /// first case.
    async fn run_chunks(&mut self) -> io::Result<bool> {
        while self.may_run_chunk() {
            let has_turn = self.queue.is_empty()
                && (self.deferred.is_some()
                    || self.worker.turnstile().applies_to(self.input.bytes.len()));
            if has_turn {
                if !self.reservation.set(self.held_bytes()) {
                    Box::pin(self.close_for_memory()).await?;
                    return Err(io::ErrorKind::OutOfMemory.into());
                }
                Box::pin(self.worker.turnstile().pass()).await;
            }
            self.parse_ahead(has_turn);
            self.pass_setbacks();
            if self.queue.is_empty() {
                if self.deferred.is_some() && !self.session.has_ended() {
                    continue;
                }
                self.note_caught_up();
                return Ok(true);
            }
            self.await_rest_of_pipeline().await?;
            if self.must_stop() {
                break;
            }
            self.drop_later_commands_if_stopping();
            let _running = self.worker.gateway.begin_chunk();
            let started = Instant::now();
            match self.run_chunk(started).await {
                Ok(())
                    if self.awaits_django_increment
                        && django_redis::would_misread(self.outbox.chunk()) =>
                {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                Ok(()) => {}
                Err(Greedy::BeforeRunning) => {
                    Box::pin(self.close_for_memory()).await?;
                    return Err(io::ErrorKind::OutOfMemory.into());
                }
                Err(Greedy::WhileRunning) => return Err(self.cut_off()),
            }
            // Input that arrives before these replies are written was sent without waiting for
            // them. Reading it now lets `pacing` and `backlog` see that.
            if self.input.bytes.len() < READ_BYTES_MAX
                && !self.session.is_unauthenticated()
                && poll_fn(|context| Poll::Ready(self.poll_read(context))).await?.is_ready()
            {
                self.history.note_backlog();
            }
            if self.sent.would_misread(self.outbox.chunk()) && self.input.is_empty() {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            if self.setbacks.has_open() {
                // Its replies wait meanwhile, and errors that name many keys are large.
                if !self.reservation.set(self.held_bytes()) {
                    return Err(self.cut_off());
                }
                Box::pin(self.find_horizon()).await?;
            }
            let _whatever_the_socket_takes =
                poll_fn(|context| Poll::Ready(self.poll_write(context))).await?;
            self.outbox.unshare();
            self.session.unshare();
            self.shrink();
            if !self.reservation.set(self.held_bytes()) {
                return Err(self.cut_off());
            }
            self.read_on_if_slow().await?;
            self.stop_if_abandoned(started).await;
            // Commands that need no server would otherwise never let other connections run.
            tokio::task::coop::consume_budget().await;
        }
        Ok(false)
    }

    /// A client that can't send for long takes its call for failed, and may send it all again.
    async fn read_on_if_slow(&mut self) -> io::Result<()> {
        while self.input.backlog.keeps_sender_waiting(huddle_net::clock::now)
            && !self.session.is_unauthenticated()
            && self.reservation.try_borrow(self.input.excess_bytes(self.input.growth_bytes()))
        {
            let read = poll_fn(|context| Poll::Ready(self.poll_read(context))).await?;
            self.reservation.repay_down_to(self.input.excess_bytes(0));
            if read.is_pending() {
                break;
            }
            if !self.reservation.set(self.held_bytes()) {
                return Err(self.cut_off());
            }
        }
        Ok(())
    }

    /// The replies of a slow chunk show whether its client has given up meanwhile. If it has, the rest of
    /// its pipeline could undo what it has done since.
    async fn stop_if_abandoned(&mut self, chunk_started: Instant) {
        let has_more =
            !(self.queue.is_empty() && self.deferred.is_none() && self.input.bytes.is_empty());
        let (output, outbox) = self.output();
        let mut outlet = Outlet::new(output, outbox, chunk_started);
        if has_more && outlet.is_slow() {
            outlet.await_reset().await;
        }
        if outlet.has_ended {
            self.session.end();
            self.queue = Queue::default();
        }
    }

    fn may_run_chunk(&self) -> bool {
        let memory = &self.worker.gateway.memory;
        let is_tight = self.lacks_room || memory.is_tight();
        self.outbox.remaining() <= if is_tight { 0 } else { self.session.limits().bytes_max / 4 }
            || self.reads_only_after_sending
                && !self.has_room_for_input()
                && !self.lacks_room
                && memory.has_spare_room()
    }

    async fn await_rest_of_pipeline(&mut self) -> io::Result<()> {
        while self.queue.iter().next_back().is_some_and(Step::is_pipelined_read)
            && !(self.input.has_ended || self.session.has_ended())
            && self.deferred.is_none()
            && !self.queue.is_full(self.queue_room())
            && self.input.bytes.len() < INPUT_BYTES_USUAL
            && let Some(until) = self.pacing.wait_until(!self.input.bytes.is_empty())
            && let until = huddle_net::clock::instant(until)
            && let Ok(read) = timeout_at(until, poll_fn(|context| self.poll_read(context))).await
        {
            read?;
            self.parse_ahead(false);
        }
        Ok(())
    }

    /// Unless a command is still arriving, the client could now have every reply before it sends more.
    fn note_caught_up(&mut self) {
        if self.input.is_empty() {
            self.sent = Sent::Nothing;
            self.pacing.end_burst();
            self.history.end_query();
            self.input.backlog.note_caught_up();
        }
    }

    fn is_written(&self) -> bool {
        self.is_flushed && !self.outbox.has_remaining()
    }

    /// Lets go of the buffers that it doesn't need.
    fn shrink(&mut self) {
        // Steps are views of the input's buffer, and keep all of it.
        if self.queue.is_empty() && self.deferred.is_none() {
            self.input.shrink();
            self.reservation.repay_down_to(self.input.excess_bytes(0));
            if self.input.bytes.is_empty() && self.worker.gateway.memory.is_crowded() {
                self.queue.shrink();
                self.outbox.shrink();
            }
        }
    }

    fn held_bytes(&self) -> usize {
        let tls_bytes = output::tls_bytes(self.worker, self.is_flushed);
        let deferred_bytes = self.deferred.as_ref().map_or(0, |it| held_bytes_of(&it.arguments));
        let commands_bytes = self.session.held_bytes() + deferred_bytes + self.queue.held_bytes();
        self.input.held_bytes()
            + commands_bytes
            + tls_bytes
            + self.outbox.held_bytes()
            + self.setbacks.held_bytes()
    }

    fn deadline(&self) -> Option<Instant> {
        if self.session.is_unauthenticated() {
            return Some(self.login.deadline);
        }
        let is_idle = self.input.is_empty()
            && self.is_written()
            && self.session.held_bytes() <= IDLE_TRANSACTION_BYTES_MAX;
        (!is_idle).then(|| Instant::now() + STALL_TIMEOUT)
    }

    /// Ready once any byte has gone either way, or the input has ended.
    fn poll_transfer(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let state = |this: &Self| (this.outbox.remaining(), this.is_flushed);
        let before = state(self);
        let _ = self.poll_write(context)?;
        let has_read = self.poll_read(context)?.is_ready();
        if has_read || state(self) != before { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn poll_write(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let (mut output, outbox) = self.output();
        output.poll_write(context, outbox)
    }

    fn output(&mut self) -> (Output<'_, S>, &mut Outbox) {
        let output = Output {
            stream: &mut self.stream,
            socket_of: self.socket_of,
            worker: self.worker,
            is_flushed: &mut self.is_flushed,
            reads_only_after_sending: &mut self.reads_only_after_sending,
            written_at: &mut self.written_at,
            input: &mut self.input,
            limits: self.session.limits(),
        };
        (output, &mut self.outbox)
    }

    fn input_bytes_max(&self) -> usize {
        self.input.bytes_max(self.worker.gateway.memory.read_ahead_bytes(), self.session.limits())
    }

    fn has_room_for_input(&self) -> bool {
        self.input.bytes.len() < self.input_bytes_max()
    }

    fn poll_read(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if self.session.has_ended() {
            return Poll::Pending;
        }
        let bytes_max = self.input_bytes_max();
        self.output().0.poll_read_to(context, bytes_max)
    }

    /// Counts it as closed for want of memory.
    fn cut_off(&self) -> io::Error {
        self.worker.gateway.metrics.connections_refused.inc();
        io::ErrorKind::OutOfMemory.into()
    }

    async fn close_for_memory(&mut self) -> io::Result<()> {
        let error = self.cut_off();
        if !self.is_written() {
            return Err(error);
        }
        // With less, it might answer django-redis's `incr`, or the handshake before one.
        if self.input.bytes.len() > django_redis::INCREMENT_BYTES_MAX {
            self.outbox.error(OVERLOADED);
        }
        self.close().await
    }

    /// Closing with input unread would reset the connection, and could lose the last reply.
    async fn close(&mut self) -> io::Result<()> {
        (self.input, self.deferred, self.queue) = Default::default();
        self.session.forget_transaction();
        self.reservation.set(0);
        self.reservation.repay_down_to(0);
        let linger = async {
            poll_fn(|context| self.poll_write(context)).await?;
            self.stream.shutdown().await?;
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.map(drop)
        };
        timeout(LINGER_TIMEOUT, linger).await?
    }
}

#[cfg(test)]
mod tests;
