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
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout, timeout_at};

use crate::chunk::{Chunk, ChunkHistory};
use crate::gateway::Worker;
use crate::memory::Reservation;
use crate::observe::{Activity, Record};
use crate::pacing::Pacing;
use crate::queue::Queue;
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
/// How long a closing connection waits for its last reply to be read. Guessed.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// A client with a larger transaction open counts as half-way through a command. Guessed.
const IDLE_TRANSACTION_BYTES_MAX: usize = 64 << 10;
/// The input buffer's size for ordinary commands. Guessed.
const INPUT_BYTES_USUAL: usize = 8 << 10;
/// The most read at once, which is about the most in a chunk of small commands. Guessed.
const READ_BYTES_MAX: usize = 2 << 20;

const OVERLOADED: &str = "ERR the gateway is short of memory, and closes its greediest connections";

/// Serves a client until it leaves, or is closed.
pub async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    record: Arc<Record>,
    worker: &Worker,
) {
    let mut connection = Connection {
        stream,
        worker,
        session: Session::new(record.clone(), &worker.gateway),
        activity: Activity::new(worker),
        parser: Parser::default(),
        input: BytesMut::new(),
        input_bytes_allocated: 0,
        input_ended: false,
        queue: Queue::default(),
        pacing: Pacing::default(),
        lacks_room: false,
        outbox: Outbox::default(),
        is_flushed: true,
        history: ChunkHistory::default(),
        reservation: worker.gateway.memory.join(),
        login_deadline: Instant::now() + LOGIN_TIMEOUT,
    };
    if let Some(Err(error)) = worker.gateway.connections.list_while(&record, connection.run()).await
    {
        tracing::debug!(record.id, %error, "closed a client's connection");
    }
}

struct Connection<'a, S> {
    stream: S,
    worker: &'a Worker,
    session: Session<'a>,
    activity: Activity<'a>,
    parser: Parser,
    input: BytesMut,
    /// The size of the allocation that `input` is the end of.
    input_bytes_allocated: usize,
    input_ended: bool,
    queue: Queue,
    pacing: Pacing,
    /// Whether the last chunk found no room for its values beside the replies still unsent.
    lacks_room: bool,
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
        while Instant::now() < deadline {
            let next_look = deadline.min(Instant::now() + SHORTAGE_STALL_TIMEOUT);
            if let Ok(result) = timeout_at(next_look, poll_fn(|it| self.poll_transfer(it))).await {
                return result;
            }
            if self.reservation.keeps_others_waiting() {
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
            self.run_chunk().await;
            // Input that arrives before these replies are written was sent without waiting for
            // them. Reading it now lets `pacing` see that.
            if self.input.len() < READ_BYTES_MAX && !self.session.is_unauthenticated() {
                let _whatever_has_come =
                    poll_fn(|context| Poll::Ready(self.poll_read(context))).await?;
            }
            let _whatever_the_socket_takes =
                poll_fn(|context| Poll::Ready(self.poll_write(context))).await?;
            self.outbox.unshare();
            self.session.unshare();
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
        let is_short = self.lacks_room || self.worker.gateway.memory.is_short();
        self.outbox.remaining() <= if is_short { 0 } else { self.session.limits().bytes_max / 4 }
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
            && !(self.queue.is_full() || self.input_ended || self.session.has_ended())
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
        }
    }

    /// Turns the whole commands in the input into steps, for as long as the queue has room.
    fn parse_ahead(&mut self) {
        let was_logged_in = !self.session.is_unauthenticated();
        let (mut commands, mut reads) = (0, 0);
        while !self.session.has_ended() && !self.queue.is_full() {
            match self.parser.next(&mut self.input, self.session.limits()) {
                Ok(None) => break,
                Ok(Some(Command { name: None, .. })) => {}
                Ok(Some(Command { name: Some(name), arguments })) => {
                    commands += 1;
                    self.activity.note_command(&self.session, &name, &arguments);
                    self.session.interpret(&name, arguments, |step, held_bytes| {
                        reads += usize::from(step.is_pipelined_read());
                        self.queue.push(step, name.clone(), held_bytes);
                    });
                }
                Err(error) => {
                    self.worker.gateway.metrics.protocol_errors.inc();
                    self.session.end();
                    self.queue.push(
                        Step::Reply(Reply::Error(format!("ERR Protocol error: {error}"))),
                        Bytes::new(),
                        0,
                    );
                }
            }
        }
        // After `RESET`, it has as long to log in as a new connection.
        if was_logged_in && self.session.is_unauthenticated() {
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
            self.is_flushed = false;
        }
        if !self.is_flushed {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }

    /// Reads all that has come, within bounds, so that a pipeline makes a large chunk.
    fn poll_read(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        // There is room to read past the longest command, so that a longer one is seen to be so.
        let input_bytes_max = self.session.limits().bytes_max + INPUT_BYTES_USUAL;
        let bytes_max = input_bytes_max.min(self.input.len() + READ_BYTES_MAX);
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
