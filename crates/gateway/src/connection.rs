//! One client's connection: it reads commands, runs them a round at a time, and writes replies.
//!
//! Many clients send a whole pipeline before they read, so reading goes on while replies wait.
//! Invariants: both buffers are bounded, and charged to the gateway's budget; a client that stops
//! half-way through a command or a reply is closed after a while; an idle one never is.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout, timeout_at};

use crate::command::Step;
use crate::gateway::Worker;
use crate::memory::Holding;
use crate::resp::{Outbox, Parser, Reply};
use crate::round::{Past, Round};
use crate::session::Session;

/// How long a client has to log in.
pub const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a client may leave a command unfinished, or a reply unread, without any progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a closing connection waits for its last reply to be read.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// The input buffer's size for ordinary commands.
const INPUT_BYTES_USUAL: usize = 8 << 10;
/// The most read at once, which is about the most in a round of small commands.
const READ_BYTES_MAX: usize = 2 << 20;
/// The most pieces handed to one write. A reply of 127 values fits.
const WRITE_PIECES_MAX: usize = 256;

const OVERLOADED: &str = "ERR the gateway is short of memory, and closes its greediest connections";

/// Serves a client until it leaves, or is closed.
pub async fn serve(stream: impl AsyncRead + AsyncWrite + Unpin, id: u64, worker: &Worker) {
    let mut connection = Connection {
        stream,
        worker,
        session: Session::new(id, &worker.gateway.passwords),
        parser: Parser::default(),
        input: BytesMut::new(),
        input_bytes_allocated: 0,
        input_ended: false,
        waiting_step: None,
        outbox: Outbox::default(),
        is_flushed: true,
        past: Past::default(),
        holding: worker.gateway.memory.join(),
        login_deadline: Instant::now() + LOGIN_TIMEOUT,
    };
    if let Err(error) = connection.run().await {
        tracing::debug!(id, %error, "closed a client's connection");
    }
}

struct Connection<'a, S> {
    stream: S,
    worker: &'a Worker,
    session: Session<'a>,
    parser: Parser,
    input: BytesMut,
    /// The size of the allocation that `input` is the end of.
    input_bytes_allocated: usize,
    input_ended: bool,
    /// The step that didn't fit in the last round.
    waiting_step: Option<Step>,
    outbox: Outbox,
    /// Whether all that has left the outbox has also left TLS's buffer.
    is_flushed: bool,
    past: Past,
    holding: Holding<'a>,
    login_deadline: Instant,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<'_, S> {
    async fn run(&mut self) -> io::Result<()> {
        loop {
            let is_drained = self.run_rounds().await?;
            let is_done = is_drained && (self.input_ended || self.session.has_ended());
            if is_done && self.is_written() {
                return self.close().await;
            }
            self.shrink_input();
            if !self.holding.set(self.held_bytes()) {
                return self.close_for_memory().await;
            }
            let deadline = self.deadline();
            let transfer = poll_fn(|context| self.poll_transfer(context));
            match deadline {
                None => transfer.await?,
                Some(deadline) if deadline <= Instant::now() => Err(io::ErrorKind::TimedOut)?,
                Some(deadline) => timeout_at(deadline, transfer).await??,
            }
        }
    }

    /// Runs commands until there are none, which it says, or until too many replies are unread.
    async fn run_rounds(&mut self) -> io::Result<bool> {
        while self.outbox.remaining() < self.session.limits().bytes_max / 4 {
            let round = self.plan_round();
            if round.is_empty() {
                return Ok(true);
            }
            let Some(_running) = self.worker.gateway.begin_round() else {
                self.session.end();
                self.waiting_step = None;
                return Ok(true);
            };
            round.run(self.worker, &mut self.past, &mut self.outbox).await;
            let _whatever_the_socket_takes =
                poll_fn(|context| Poll::Ready(self.poll_write(context))).await?;
            // Commands that need no server would otherwise never let other connections run.
            tokio::task::coop::consume_budget().await;
        }
        Ok(false)
    }

    fn plan_round(&mut self) -> Round {
        let mut round = Round::default();
        while let Some(step) = self.waiting_step.take().or_else(|| self.next_step()) {
            self.waiting_step = round.push(step, &self.past);
            if self.waiting_step.is_some() {
                break;
            }
        }
        round
    }

    fn next_step(&mut self) -> Option<Step> {
        while !self.session.has_ended() {
            match self.parser.next(&mut self.input, self.session.limits()) {
                Ok(None) => break,
                Ok(Some(blank)) if blank.is_empty() => {}
                Ok(Some(mut arguments)) => {
                    let name = arguments.remove(0);
                    return Some(self.session.interpret(&name, arguments));
                }
                Err(error) => {
                    self.worker.gateway.metrics.protocol_errors.inc();
                    self.session.end();
                    return Some(Step::Reply(Reply::Error(format!("ERR Protocol error: {error}"))));
                }
            }
        }
        None
    }

    fn is_written(&self) -> bool {
        self.is_flushed && !self.outbox.has_remaining()
    }

    fn held_bytes(&self) -> usize {
        self.input_bytes_allocated + self.parser.held_bytes() + self.outbox.remaining()
    }

    fn deadline(&self) -> Option<Instant> {
        if self.session.is_stranger() {
            return Some(self.login_deadline);
        }
        let is_idle = self.input.is_empty() && self.is_written();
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
            let mut pieces = [IoSlice::new(&[]); WRITE_PIECES_MAX];
            let count = self.outbox.chunks_vectored(&mut pieces);
            let stream = Pin::new(&mut self.stream);
            match ready!(stream.poll_write_vectored(context, &pieces[..count]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.outbox.advance(written),
            }
            self.is_flushed = false;
        }
        if !self.is_flushed {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }

    /// Reads all that has come, within bounds, so that a pipeline makes a large round.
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
        (self.input, self.parser) = Default::default();
        self.holding.set(0);
        let linger = async {
            poll_fn(|context| self.poll_write(context)).await?;
            self.stream.shutdown().await?;
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await.map(drop)
        };
        timeout(LINGER_TIMEOUT, linger).await?
    }
}
