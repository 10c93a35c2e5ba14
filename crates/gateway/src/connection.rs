//! One client's connection: it reads commands, runs them a chunk at a time, and writes replies.
//!
//! Many clients send a whole pipeline before they read, so reading goes on while replies wait.
//! Invariants: both buffers are bounded, and charged to the gateway's budget; a client that stops
//! half-way through a command or a reply is closed after a while; an idle one never is.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use huddle_client::Shedding;
use huddle_net::clock;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout, timeout_at};

use crate::backlog::Arrivals;
use crate::chunk::{Chunk, ChunkHistory};
use crate::gateway::Worker;
use crate::memory::Reservation;
use crate::observe::{Activity, Record};
use crate::pacing::Pacing;
use crate::queue::{Entry, Queue};
use crate::resp::{Command, Outbox, Parser, Reply};
use crate::session::Session;
use crate::slow_log::Finished;
use crate::step::Step;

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
/// The input buffer's size for ordinary commands. Guessed.
const INPUT_BYTES_USUAL: usize = 8 << 10;
/// The most read at once, which is about the most in a chunk of small commands. Guessed.
const READ_BYTES_MAX: usize = 2 << 20;
/// The connections that are busy on one thread share this much memory for parsed commands. Guessed.
const QUEUE_BYTES_ALL: usize = 4 << 20;
/// Each may still have this much. Guessed: a pipeline of a thousand `GET`s.
const QUEUE_BYTES_USUAL: usize = 256 << 10;
/// And this much when memory is scarce. Guessed: one of a hundred.
const QUEUE_BYTES_MIN: usize = 32 << 10;
/// A client that hasn't logged in gets this much. Guessed: the commands of a handshake.
const STRANGER_QUEUE_BYTES: usize = 1 << 10;

const OVERLOADED: &str = "ERR the gateway is short of memory, and closes its greediest connections";

/// Serves a client until it leaves, or is closed.
pub async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    record: Arc<Record>,
    worker: &Worker,
) {
    let session = Session::new(record.clone(), &worker.gateway);
    let mut connection = Connection {
        stream,
        id: record.id,
        worker,
        reservation: join_budget(worker, &session),
        session,
        activity: Activity::new(worker),
        parser: Parser::default(),
        input: BytesMut::new(),
        input_bytes_allocated: 0,
        unfinished_bytes: 0,
        input_ended: false,
        arrivals: Arrivals::default(),
        queue: Queue::default(),
        pacing: Pacing::default(),
        lacks_room: false,
        reads_only_after_sending: false,
        outbox: Outbox::default(),
        is_flushed: true,
        history: ChunkHistory::default(),
        login_deadline: Instant::now() + LOGIN_TIMEOUT,
    };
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
    id: u64,
    worker: &'a Worker,
    session: Session<'a>,
    activity: Activity<'a>,
    parser: Parser,
    input: BytesMut,
    /// The size of the allocation that `input` is the end of.
    input_bytes_allocated: usize,
    /// How much had come of the next command, if the parser found that it wasn't whole.
    unfinished_bytes: usize,
    input_ended: bool,
    arrivals: Arrivals,
    queue: Queue,
    pacing: Pacing,
    /// Whether the last chunk found no room for its values beside the replies still unsent.
    lacks_room: bool,
    /// Whether the client has filled the input buffer, and has read nothing for a while.
    reads_only_after_sending: bool,
    outbox: Outbox,
    /// Whether all that has left the outbox has also left TLS's buffer.
    is_flushed: bool,
    history: ChunkHistory,
    reservation: Reservation<'a>,
    login_deadline: Instant,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<'_, S> {
    async fn run(&mut self) -> io::Result<()> {
        loop {
            let is_drained = self.run_chunks().await?;
            let is_done = is_drained && (self.input_ended || self.session.has_ended());
            if is_done && self.is_written() {
                if let Some(monitor) = self.session.take_monitor() {
                    Box::pin(monitor.serve(&mut self.stream, self.input.split())).await?;
                }
                return self.close().await;
            }
            self.shrink_input();
            if !self.reservation.set(self.held_bytes()) {
                return self.close_for_memory().await;
            }
            self.transfer().await?;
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
                self.worker.gateway.metrics.connections_refused.inc();
                return Err(io::ErrorKind::OutOfMemory.into());
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    /// Runs commands until there are none left, or too many replies are unread. Returns true in the
    /// first case.
    async fn run_chunks(&mut self) -> io::Result<bool> {
        while self.may_run_chunk() {
            self.parse_ahead();
            if self.queue.is_empty() {
                self.note_caught_up();
                return Ok(true);
            }
            self.await_rest_of_pipeline().await?;
            let Some(_running) = self.worker.gateway.begin_chunk() else {
                self.session.end();
                self.queue = Queue::default();
                return Ok(true);
            };
            self.shed_old_reads();
            self.run_chunk().await;
            // Input that arrives before these replies are written was sent without waiting for
            // them. Reading it now lets `pacing` and `backlog` see that.
            if self.input.len() < READ_BYTES_MAX
                && !self.session.is_unauthenticated()
                && poll_fn(|context| Poll::Ready(self.poll_read(context))).await?.is_ready()
            {
                self.history.note_backlog();
            }
            let _whatever_the_socket_takes =
                poll_fn(|context| Poll::Ready(self.poll_write(context))).await?;
            self.outbox.unshare();
            self.session.unshare();
            self.shrink_input();
            if !self.reservation.set(self.held_bytes()) {
                self.worker.gateway.metrics.connections_refused.inc();
                return Err(io::ErrorKind::OutOfMemory.into());
            }
            // Commands that need no server would otherwise never let other connections run.
            tokio::task::coop::consume_budget().await;
        }
        Ok(false)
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

    fn shed_old_reads(&mut self) {
        let Self { queue, arrivals, worker, .. } = self;
        let lag = queue.oldest_read_at().map_or(Duration::ZERO, |at| arrivals.lag(at));
        if !lag.is_zero() && worker.gateway.overload.should_shed(clock::now(), self.id, lag) {
            let count = queue.refuse_reads(|at| Shedding::is_too_old(arrivals.lag(at)));
            worker.counters().reads_shed.fetch_add(count, Relaxed);
        }
    }

    /// How much memory its parsed commands may take.
    fn queue_bytes_max(&self) -> usize {
        if self.session.is_unauthenticated() {
            return STRANGER_QUEUE_BYTES;
        }
        let gateway = &self.worker.gateway;
        let part = gateway.part_for_one_chunk(QUEUE_BYTES_ALL).max(QUEUE_BYTES_USUAL);
        part.min(gateway.memory.read_ahead_bytes().max(QUEUE_BYTES_MIN))
    }

    /// How long the input may grow. There is room to read past the longest command, so that a
    /// longer one is seen to be so.
    fn input_bytes_max(&self) -> usize {
        let longest_bytes = self.session.limits().bytes_max + INPUT_BYTES_USUAL;
        let wanted_bytes = self.worker.gateway.memory.read_ahead_bytes();
        wanted_bytes.max(2 * self.unfinished_bytes).clamp(INPUT_BYTES_USUAL, longest_bytes)
    }

    fn has_room_for_input(&self) -> bool {
        self.input.len() < self.input_bytes_max()
    }

    async fn run_chunk(&mut self) {
        let chunk = Chunk {
            worker: self.worker,
            reservation: &self.reservation,
            other_bytes: self.held_bytes(),
        };
        let started = Instant::now();
        let answered = chunk.run(&self.queue, &mut self.history, &mut self.outbox).await;
        self.worker.gateway.slow_log.observe(&Finished {
            took: started.elapsed(),
            queue: &self.queue,
            step_count: answered,
            cost: std::mem::take(&mut self.history.cost),
            client_address: self.session.record().remote,
            client_name: self.session.name(),
        });
        self.queue.remove(answered);
        self.lacks_room = answered == 0;
        self.activity.note_answered(&self.session, &mut self.outbox, self.queue.is_empty());
    }

    async fn await_rest_of_pipeline(&mut self) -> io::Result<()> {
        while self.queue.iter().next_back().is_some_and(Step::is_pipelined_read)
            && !(self.input_ended || self.session.has_ended())
            && !self.queue.is_full(self.queue_bytes_max())
            && self.input.len() < INPUT_BYTES_USUAL
            && let Some(until) = self.pacing.wait_until(!self.input.is_empty())
            && let Ok(read) = timeout_at(until, poll_fn(|context| self.poll_read(context))).await
        {
            read?;
            self.parse_ahead();
        }
        Ok(())
    }

    /// Unless a command is still arriving, the client could now have every reply before it sends more.
    fn note_caught_up(&mut self) {
        if self.input.is_empty() {
            self.pacing.end_burst();
            self.history.end_query();
            self.arrivals.note_caught_up();
        }
    }

    /// Turns the whole commands in the input into steps, for as long as the queue has room.
    fn parse_ahead(&mut self) {
        let was_logged_in = !self.session.is_unauthenticated();
        let (mut commands, mut reads) = (0, 0);
        let queue_bytes_max = self.queue_bytes_max();
        while !self.session.has_ended() && !self.queue.is_full(queue_bytes_max) {
            let parsed = self.parser.next(&mut self.input, self.session.limits());
            let arrived_at = self.arrivals.time_of_parsed(self.input.len());
            self.unfinished_bytes = if parsed == Ok(None) { self.input.len() } else { 0 };
            match parsed {
                Ok(None) => break,
                Ok(Some(Command { name: None, .. })) => {}
                Ok(Some(Command { name: Some(name), arguments })) => {
                    commands += 1;
                    self.activity.note_command(&self.session, &name, &arguments);
                    self.session.interpret(&name, arguments, |step, held_bytes| {
                        reads += usize::from(step.is_pipelined_read());
                        self.queue.push(Entry { step, name: name.clone(), held_bytes, arrived_at });
                    });
                }
                Err(error) => {
                    self.worker.gateway.metrics.protocol_errors.inc();
                    self.session.end();
                    let step = Step::Reply(Reply::Error(format!("ERR Protocol error: {error}")));
                    self.queue.push(Entry { step, name: Bytes::new(), held_bytes: 0, arrived_at });
                }
            }
        }
        // After `RESET`, it has as long to log in as a new connection.
        if was_logged_in == self.session.is_unauthenticated() {
            self.reservation = join_budget(self.worker, &self.session);
            self.login_deadline = Instant::now() + LOGIN_TIMEOUT;
        }
        self.worker.counters().commands.fetch_add(commands, Relaxed);
        if reads > 0 {
            self.pacing.note_reads(Instant::now(), reads);
        }
    }

    fn is_written(&self) -> bool {
        self.is_flushed && !self.outbox.has_remaining()
    }

    fn held_bytes(&self) -> usize {
        let commands_bytes =
            self.parser.held_bytes() + self.session.held_bytes() + self.queue.held_bytes();
        self.input_bytes_allocated + commands_bytes + self.outbox.held_bytes()
    }

    fn deadline(&self) -> Option<Instant> {
        if self.session.is_unauthenticated() {
            return Some(self.login_deadline);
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
        while self.outbox.has_remaining() {
            let stream = Pin::new(&mut self.stream);
            match ready!(huddle_net::poll_write_pieces(stream, context, &self.outbox))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => {
                    self.outbox.advance(written);
                    self.worker.counters().output_bytes.fetch_add(written as u64, Relaxed);
                }
            }
            (self.is_flushed, self.reads_only_after_sending) = (false, false);
        }
        if !self.is_flushed {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }

    /// Reads all that has come, within bounds, so that a pipeline makes a large chunk.
    fn poll_read(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let bytes_before = self.input.len();
        let bytes_max = self.input_bytes_max().min(bytes_before + READ_BYTES_MAX);
        let mut progress = Poll::Pending;
        while !self.input_ended && !self.session.has_ended() && self.input.len() < bytes_max {
            if self.input.len() == self.input.capacity() || self.input.is_empty() {
                self.input.reserve(self.input.len().max(INPUT_BYTES_USUAL / 2));
                self.input_bytes_allocated = self.input_bytes_allocated.max(self.input.capacity());
            }
            let Poll::Ready(count) = pin!(self.stream.read_buf(&mut self.input)).poll(context)?
            else {
                break;
            };
            self.input_ended = count == 0;
            self.worker.counters().input_bytes.fetch_add(count as u64, Relaxed);
            progress = Poll::Ready(Ok(()));
        }
        if let bytes @ 1.. = self.input.len() - bytes_before {
            let is_held_back = self.input.len() >= bytes_max.min(READ_BYTES_MAX);
            self.arrivals.note_read(clock::now(), bytes, is_held_back);
        }
        progress
    }

    /// Lets go of a large buffer once little of it is in use.
    fn shrink_input(&mut self) {
        if self.input_bytes_allocated > (self.input.len() * 4).max(INPUT_BYTES_USUAL) {
            self.input = BytesMut::from(&self.input[..]);
            self.input_bytes_allocated = self.input.capacity();
        }
    }

    async fn close_for_memory(&mut self) -> io::Result<()> {
        self.worker.gateway.metrics.connections_refused.inc();
        if !self.is_written() {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.outbox.error(OVERLOADED);
        self.close().await
    }

    /// Closing with input unread would reset the connection, and could lose the last reply.
    async fn close(&mut self) -> io::Result<()> {
        (self.input, self.parser, self.queue) = Default::default();
        self.reservation.set(0);
        let linger = async {
            poll_fn(|context| self.poll_write(context)).await?;
            self.stream.shutdown().await?;
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.map(drop)
        };
        timeout(LINGER_TIMEOUT, linger).await?
    }
}
