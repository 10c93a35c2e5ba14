//! One client's connection: it reads commands, runs them a batch at a time, and writes replies.
//!
//! Many clients send a whole pipeline before they read, so reading goes on while replies wait. If
//! the input fills up first, replies pile up for as long as the gateway has room to spare.
//! Invariants: both buffers are bounded, and charged to the gateway's budget; a client that stops
//! half-way through a command or a reply is closed after a while; an idle one never is.

mod activity;
mod flush;
mod input;
mod parsing;
mod presence;
mod publishing;
mod querying;
mod running;
mod socket;
mod starting;
mod stopping;
mod subscribing;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Buf;
use huddle_net::Stranger;
use huddle_redis::pacing::Pacing;
use huddle_redis::table::Spec;
use huddle_redis::{Connection, INCREMENT_BYTES_MAX};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::budget::Holding;
use crate::gateway::Worker;
use crate::records::{Monitor, Record};
use activity::Activity;
use presence::Presence;
pub use presence::Probing;
use running::Doubts;
use socket::{SLOW, Socket, SocketOf};
use starting::Start;
pub use stopping::LAST_REPLIES_TIMEOUT;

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
/// The wait for a reset is one part in this many of the time that a slow reply took. Guessed.
const RESET_WAIT_DIVISOR: u32 = 20;

/// How often the user of a `MONITOR` is looked up. Derived: as often as the gateway learns of changes.
const MONITOR_REVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// A client with a larger transaction open counts as half-way through a command. Guessed.
const IDLE_TRANSACTION_BYTES_MAX: usize = 64 << 10;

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
    // It is listed before its session begins, so that no change of users passes between the two.
    let serving = async {
        let mut shell = Shell::new(stream, &record, login, worker);
        shell.socket.socket_of = socket_of;
        shell.run().await
    };
    if let Some(Err(error)) = worker.gateway.connections.list_while(&record, serving).await {
        tracing::debug!(record.id, %error, "closed a client's connection");
    }
}

/// A connection's state machine, with all that it needs of the world.
struct Shell<'a, S> {
    worker: &'a Worker,
    record: &'a Arc<Record>,
    socket: Socket<'a, S>,
    connection: Connection,
    holding: Holding<'a>,
    /// Whether that is part of the strangers' budget.
    is_stranger: bool,
    login: Login,
    start: Start,
    activity: Activity<'a>,
    pacing: Pacing,
    /// The row of the last command, which the next most likely has too.
    last_spec: Option<&'static Spec>,
    /// The keys of the reads that have been parsed for this turn, and whether the last command is one of those.
    read_keys: usize,
    ends_with_read: bool,
    /// Whether the last batch found no room beside the replies still unsent.
    lacks_room: bool,
    doubts: Doubts,
    /// After `MONITOR`, what takes the connection over.
    monitor: Option<Monitor<'a>>,
    subscriber: Option<Box<subscribing::Subscriber<'a>>>,
    /// That of a transaction which publishes. Others may wait for it.
    turn: Option<crate::channels::Place>,
}

impl<'a, S: AsyncRead + AsyncWrite + Unpin> Shell<'a, S> {
    fn new(stream: S, record: &'a Arc<Record>, mut login: Login, worker: &'a Worker) -> Self {
        let connection = worker.gateway.open_connection(record);
        let is_stranger = connection.session().is_unauthenticated();
        login.stranger.take_if(|_| !is_stranger);
        Self {
            worker,
            record,
            socket: Socket::new(stream, worker, record.id, connection.session().limits()),
            connection,
            holding: worker.gateway.join_budget(is_stranger),
            is_stranger,
            login,
            start: Start::default(),
            activity: Activity::new(worker, record),
            pacing: Pacing::default(),
            last_spec: None,
            read_keys: 0,
            ends_with_read: false,
            lacks_room: false,
            doubts: Doubts::default(),
            monitor: None,
            subscriber: None,
            turn: None,
        }
    }

    async fn run(&mut self) -> io::Result<()> {
        loop {
            let is_drained = self.take_turns().await?;
            self.take_messages_or_close().await?;
            if self.worker.gateway.is_stopping() {
                return Box::pin(self.send_last_replies()).await;
            }
            if is_drained && let Some(failure) = self.socket.spool_failure() {
                let reason = format!("send less at once, as the gateway can't store it: {failure}");
                return Box::pin(self.fail_call(&reason)).await;
            }
            if is_drained && !self.takes_input() && self.socket.is_written() {
                if let Some(monitor) = self.monitor.take() {
                    self.record.unless_woken(Box::pin(self.serve_monitor(monitor))).await?;
                }
                return self.close().await;
            }
            self.shrink();
            if !self.holding.set(self.held_bytes()) {
                return self.close_for_memory().await;
            }
            if is_drained
                && self.socket.is_written()
                && let Some(bytes) = self.socket.input.take_long_word(self.socket.limits)
            {
                Box::pin(self.await_room_for_input(bytes)).await;
                continue;
            }
            if self.socket.input.is_dropping() {
                // A fast sender would otherwise keep the thread to itself.
                tokio::task::yield_now().await;
            }
            self.record.unless_woken(self.transfer()).await?;
        }
    }

    /// Shows others' commands until the client leaves, or its user may no longer see them.
    async fn serve_monitor(&mut self, monitor: Monitor<'a>) -> io::Result<()> {
        let (Socket { stream, input, .. }, connection) = (&mut self.socket, &mut self.connection);
        let known = &self.worker.gateway.passwords.known;
        let end_of_right = async move {
            let is_ruled = connection.session().settings().login.is_some();
            while connection.session().may_still(|it| it.check_command("monitor"))
                && (!is_ruled || known.are_users_current())
            {
                sleep(MONITOR_REVIEW_INTERVAL).await;
            }
        };
        tokio::select! {
            ended = monitor.serve(stream, input.bytes.split()) => ended,
            () = end_of_right => Ok(()),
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
            let is_deadlocked = !self.socket.has_room_for_input() && !self.is_stranger;
            if is_deadlocked && self.worker.gateway.budget.has_spare_room() && !self.lacks_room {
                self.socket.reads_only_after_sending = true;
                return Ok(());
            }
            if self.holding.keeps_others_waiting()
                || is_deadlocked && began.elapsed() >= DEADLOCK_TIMEOUT
            {
                return Err(self.cut_off());
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// Runs commands until there are none left, or too many replies are unread. Returns true in the
    /// first case.
    async fn take_turns(&mut self) -> io::Result<bool> {
        let mut silent_since = None;
        while self.may_take_turn() {
            if self.socket.spool_failure().is_some() {
                self.connection.end();
            }
            self.shed_waiting();
            let room = self.room();
            let is_heavy = self.parse_ahead(room);
            if self.connection.queued().commands == 0 {
                if std::mem::take(&mut self.start.must_wait) {
                    silent_since.get_or_insert_with(Instant::now);
                    Box::pin(self.await_cluster()).await;
                    continue;
                }
                self.note_caught_up();
                return Ok(true);
            }
            let began = *silent_since.get_or_insert_with(Instant::now);
            if !self.parse_rest_of_pipeline(room).await? {
                self.holding.end_batch(self.held_bytes());
                continue;
            }
            if self.are_rules_in_doubt() && !self.start.has_waited {
                Box::pin(self.await_current_users()).await;
            }
            if self.worker.gateway.is_stopping() || self.is_given_up() {
                self.connection.end();
            }
            self.run_batch(self.socket.input.received_bytes).await?;
            self.take_messages_or_close().await?;
            let has_reply = self.socket.outbox.has_remaining();
            self.socket.send().await?;
            self.shrink();
            if !self.holding.end_batch(self.held_bytes()) {
                return Err(self.cut_off());
            }
            self.stop_if_abandoned(began.elapsed(), has_reply).await;
            silent_since.take_if(|_| has_reply);
            // Commands that need no server would otherwise never let other connections run.
            match is_heavy {
                true => tokio::task::yield_now().await,
                false => tokio::task::coop::consume_budget().await,
            }
        }
        Ok(false)
    }

    /// Whether its client has timed out, as it does while a gateway is paused, and sends its commands again. That
    /// client never closes only its sending half.
    fn is_given_up(&self) -> bool {
        self.socket.client_resends
            && matches!(self.socket.presence(), Presence::Finished | Presence::Gone)
    }

    /// A client that has hung up looks like one that has only finished sending, until it is sent a byte: its machine
    /// then resets the connection. The rest of its pipeline could undo what it has done since. `took` is how long it
    /// has gone without a reply, in however many batches.
    async fn stop_if_abandoned(&mut self, took: Duration, has_replied: bool) {
        if took < SLOW
            || self.connection.queued().commands == 0 && self.socket.input.bytes.is_empty()
        {
            return;
        }
        if has_replied && matches!(self.socket.presence(), Presence::Hidden | Presence::Finished) {
            Box::pin(sleep(SLOW.min(took / RESET_WAIT_DIVISOR))).await;
        }
        if self.socket.presence() == Presence::Gone {
            self.connection.end();
        }
    }

    fn may_take_turn(&self) -> bool {
        let (gateway, socket) = (&self.worker.gateway, &self.socket);
        let is_tight = self.lacks_room || gateway.budget.is_tight();
        socket.outbox.remaining() <= if is_tight { 0 } else { socket.limits.bytes_max / 4 }
            || gateway.is_stopping() && self.connection.queued().commands > 0
            || socket.reads_only_after_sending
                && !socket.has_room_for_input()
                && !self.lacks_room
                && gateway.budget.has_spare_room()
    }

    /// Unless a command is still arriving, the client could now have every reply before it sends more.
    fn note_caught_up(&mut self) {
        if self.socket.input.is_empty() && !self.socket.has_spooled_input() {
            self.socket.held_back_since = None;
            self.pacing.end_burst();
            self.start.has_waited = false;
            self.connection.note_caught_up();
            self.socket.input.backlog.note_caught_up();
        }
    }

    fn takes_input(&self) -> bool {
        !self.socket.input.has_ended && !self.connection.session().has_ended()
    }

    /// Lets go of the buffers that it doesn't need.
    fn shrink(&mut self) {
        // Commands are views of the input's buffer, and keep all of it.
        if self.connection.queued().commands == 0 {
            self.socket.input.shrink();
            if self.socket.input.bytes.is_empty() && self.worker.gateway.budget.is_crowded() {
                self.connection.shrink();
                self.socket.outbox.shrink();
            }
        }
    }

    fn held_bytes(&self) -> usize {
        self.socket.held_bytes() + self.command_bytes()
    }

    /// What its state machine keeps beside the input's buffer.
    fn command_bytes(&self) -> usize {
        let queued_bytes = self.connection.queued().held_bytes;
        self.connection.other_bytes()
            + queued_bytes.saturating_sub(self.socket.input.parsed_bytes())
    }

    fn deadline(&self) -> Option<Instant> {
        if self.is_stranger {
            return Some(self.login.deadline);
        }
        let session = self.connection.session();
        let is_idle = self.socket.input.is_empty()
            && self.socket.is_written()
            && (!session.is_queueing() || session.held_bytes() <= IDLE_TRANSACTION_BYTES_MAX);
        (!is_idle).then(|| Instant::now() + STALL_TIMEOUT)
    }

    /// Ready once any byte has gone either way, or the input has ended.
    fn poll_transfer(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let state =
            |it: &Socket<S>| (it.outbox.remaining(), it.is_flushed, it.spool_failure().is_some());
        let before = state(&self.socket);
        let _ = self.socket.poll_write(context)?;
        let mut has_read = self.takes_input() && self.socket.poll_read(context)?.is_ready();
        has_read |= self.socket.spool_input(context, !self.socket.has_room_for_input())?;
        if has_read || state(&self.socket) != before { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Counts it as closed for want of memory.
    fn cut_off(&self) -> io::Error {
        self.worker.gateway.metrics.connections_refused.inc();
        io::ErrorKind::OutOfMemory.into()
    }

    /// None of its unanswered commands has begun.
    async fn close_for_memory(&mut self) -> io::Result<()> {
        let error = self.cut_off();
        if self.socket.is_written() && self.socket.client_resends {
            Box::pin(self.fail_call("the gateway is short of memory")).await?;
        } else if self.socket.is_written() {
            // With less, it might answer django-redis's `incr`, or the handshake before one.
            if self.socket.input.bytes.len() > INCREMENT_BYTES_MAX {
                self.socket.outbox.error(OVERLOADED);
            }
            Box::pin(self.close()).await?;
        }
        Err(error)
    }

    /// Ends the call of a client that would answer a closed connection by sending everything again.
    async fn fail_call(&mut self, reason: &str) -> io::Result<()> {
        self.connection.end();
        (self.socket.input, self.socket.spool) = Default::default();
        self.socket.outbox.fail_call(reason);
        self.holding.end_batch(self.held_bytes());
        let Socket { stream, outbox, .. } = &mut self.socket;
        let ((mut reader, mut writer), mut sink) = (tokio::io::split(stream), tokio::io::sink());
        let write = async {
            writer.write_all_buf(outbox).await?;
            writer.flush().await
        };
        let both = async { tokio::try_join!(write, tokio::io::copy(&mut reader, &mut sink)) };
        timeout(STALL_TIMEOUT, both).await?.map(drop)
    }

    /// Closing with input unread would reset the connection, and could lose the last reply.
    async fn close(&mut self) -> io::Result<()> {
        self.connection.end();
        self.socket.input = Default::default();
        self.holding.end_batch(0);
        let socket = &mut self.socket;
        let linger = async {
            poll_fn(|context| socket.poll_write(context)).await?;
            socket.stream.shutdown().await?;
            tokio::io::copy(&mut socket.stream, &mut tokio::io::sink()).await.map(drop)
        };
        timeout(LINGER_TIMEOUT, linger).await?
    }
}
