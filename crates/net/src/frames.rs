//! The two halves of a connection. Every operation here may be cancelled and tried again.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use huddle_wire::codec::{LENGTH_BYTES, Malformed, Message};
use huddle_wire::limits::FRAME_BYTES_MAX;
use huddle_wire::peer::Precedence;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;

use crate::assembly::Assembly;
use crate::outbox::{LAST_PIECE, Outbox, PIECE, PROMPT_BYTES_MAX};
use crate::spare_buffers::ReadBuffer;
use crate::{Error, LossProbe, tcp_state};

/// The least room offered to one read. Guessed.
const READ_BYTES_MIN: usize = 4 << 10;
/// The most memory reserved for a frame's bytes before they arrive, whatever length it declares.
/// Guessed.
const READ_AHEAD_BYTES_MAX: usize = 512 << 10;

/// The most pieces handed to one write. Derived: the limit of Linux and macOS.
const WRITE_PIECES_MAX: usize = 1024;
/// Guessed: a few runs of values. Clearing room for the most would take a third of the fastest cache.
const WRITE_PIECES_USUAL: usize = 64;

/// TLS adds less than one part in this many to long writes. Derived: 29 bytes for each 16 KiB.
const TLS_OVERHEAD_DIVISOR: usize = 256;

/// An open connection. Its halves may go to different tasks; it closes when both are dropped.
pub struct Connection {
    /// What the other end sends.
    pub reader: FrameReader,
    /// What this end sends.
    pub writer: FrameWriter,
}

impl Connection {
    /// Frames any pair of byte streams.
    pub fn new(
        reader: impl AsyncRead + Send + Unpin + 'static,
        writer: impl AsyncWrite + Send + Unpin + 'static,
    ) -> Self {
        let reader = FrameReader {
            stream: Box::new(reader),
            buffer: ReadBuffer::default(),
            pieces: Assembly::default(),
            usual_bytes: 0,
            frame_bytes_max: FRAME_BYTES_MAX,
            socket: None,
        };
        let (stream, outbox) = (Box::new(writer), Outbox::default());
        let (fails_cleanly, socket) = (false, None);
        Self { reader, writer: FrameWriter { stream, outbox, fails_cleanly, socket } }
    }

    /// Frames a bare socket.
    pub(crate) fn plain(socket: TcpStream) -> Self {
        let (reader, writer) = socket.into_split();
        let mut connection = Self::new(reader, writer);
        connection.writer.fails_cleanly = true;
        connection
    }
}

/// Reads frames. Its memory grows with the bytes that arrive, not with the length declared, and
/// it holds none while the connection is idle.
pub struct FrameReader {
    stream: Box<dyn AsyncRead + Send + Unpin>,
    buffer: ReadBuffer,
    /// What has come of a frame that is sent in pieces.
    pieces: Assembly,
    /// A decaying maximum of recent reads, so that the next frame usually takes one system call.
    usual_bytes: usize,
    frame_bytes_max: usize,
    /// The socket under `stream`, if the connection was accepted.
    pub(crate) socket: Option<RawFd>,
}

impl FrameReader {
    /// Waits for the next message.
    pub async fn receive<M: Message>(&mut self) -> Result<M, Error> {
        poll_fn(|context| self.poll_receive(context)).await
    }

    /// Polls for the next message.
    pub fn poll_receive<M: Message>(&mut self, context: &mut Context) -> Poll<Result<M, Error>> {
        let frame = ready!(self.poll_frame(context))?;
        Poll::Ready(Ok(M::decode(frame)?))
    }

    /// Bytes of memory set aside for frames that haven't been handed over.
    pub fn held_bytes(&self) -> usize {
        self.buffer.bytes.capacity() + self.pieces.len()
    }

    /// Bytes that have come, and haven't been handed over.
    pub fn arrived_bytes(&self) -> usize {
        self.buffer.bytes.len() + self.pieces.len()
    }

    /// How much has come of a frame that is sent in pieces.
    pub fn piece_bytes(&self) -> usize {
        self.pieces.len()
    }

    /// Whether a whole frame or piece has been read from the stream, and waits to be handed over.
    pub fn has_frame(&self) -> bool {
        self.declared_bytes().is_some_and(|length| self.buffer.bytes.len() >= LENGTH_BYTES + length)
    }

    /// How long ago the last bytes that it has read reached this machine, if the kernel can tell. It takes system calls.
    pub fn quiet_for(&self) -> Option<Duration> {
        self.socket.and_then(tcp_state::quiet_for)
    }

    /// Refuses frames longer than this from now on.
    pub fn limit_frames(&mut self, frame_bytes_max: usize) {
        self.frame_bytes_max = frame_bytes_max;
    }

    /// Polls for the next frame, undecoded and without its length.
    pub fn poll_frame(&mut self, context: &mut Context) -> Poll<Result<Bytes, Error>> {
        loop {
            if let Some(frame) = self.take_frame()? {
                return Poll::Ready(Ok(frame));
            }
            self.make_room();
            let read = pin!(self.stream.read_buf(&mut self.buffer.bytes)).poll(context)?;
            match read {
                Poll::Ready(0) => return Poll::Ready(Err(Error::Closed)),
                Poll::Ready(_) => {
                    self.usual_bytes = self.buffer.bytes.len().max(self.usual_bytes / 16 * 15);
                }
                Poll::Pending => {
                    if self.buffer.bytes.is_empty() {
                        std::mem::take(&mut self.buffer).release();
                    }
                    return Poll::Pending;
                }
            }
        }
    }

    fn header(&self) -> Option<u32> {
        self.buffer.bytes.first_chunk().copied().map(u32::from_le_bytes)
    }

    fn declared_bytes(&self) -> Option<usize> {
        let length = |it: u32| if it & PIECE == 0 { it } else { it & !(PIECE | LAST_PIECE) };
        self.header().map(|header| length(header) as usize)
    }

    fn take_frame(&mut self) -> Result<Option<Bytes>, Error> {
        while let Some((header, length)) = self.header().zip(self.declared_bytes()) {
            let is_piece = header & PIECE != 0;
            let frame_bytes = length + if is_piece { self.pieces.len() } else { 0 };
            if frame_bytes > self.frame_bytes_max {
                return Err(Error::TooLong(frame_bytes));
            }
            if self.buffer.bytes.len() < LENGTH_BYTES + length {
                break;
            }
            self.buffer.bytes.advance(LENGTH_BYTES);
            if !is_piece {
                return Ok(Some(self.buffer.bytes.split_to(length).freeze()));
            }
            let piece = self.buffer.bytes.split_to(length);
            if header & LAST_PIECE != 0 {
                return Ok(Some(std::mem::take(&mut self.pieces).finish(&piece)));
            }
            self.pieces.push(&piece);
            if length == 0 {
                // A stream of those would never end this turn.
                return Err(Malformed.into());
            }
        }
        Ok(None)
    }

    fn make_room(&mut self) {
        let held = self.buffer.bytes.len();
        let room = self.buffer.bytes.capacity() - held;
        let missing = self.declared_bytes().map(|length| LENGTH_BYTES + length - held);
        if room >= missing.unwrap_or(usize::MAX).min(READ_BYTES_MIN) {
            return;
        }
        let wanted = missing.unwrap_or(self.usual_bytes + self.usual_bytes / 2);
        let wanted = wanted.min(READ_AHEAD_BYTES_MAX.max(held)) + READ_BYTES_MIN;
        self.buffer.make_room(wanted);
    }
}

/// Writes as much of `pending` as one system call can. Each further call for one reply would wake
/// its reader again.
pub fn poll_write_pieces(
    stream: Pin<&mut impl AsyncWrite>,
    context: &mut Context,
    pending: &impl Buf,
) -> Poll<io::Result<usize>> {
    if pending.chunk().len() == pending.remaining() {
        return stream.poll_write(context, pending.chunk());
    }
    let mut pieces = [IoSlice::new(&[]); WRITE_PIECES_USUAL];
    let count = pending.chunks_vectored(&mut pieces);
    if count < WRITE_PIECES_USUAL {
        return stream.poll_write_vectored(context, &pieces[..count]);
    }
    let mut pieces = vec![IoSlice::new(&[]); WRITE_PIECES_MAX];
    let count = pending.chunks_vectored(&mut pieces);
    stream.poll_write_vectored(context, &pieces[..count])
}

/// Queues frames, and writes many with one system call. The caller bounds the queue.
pub struct FrameWriter {
    stream: Box<dyn AsyncWrite + Send + Unpin>,
    /// What it has yet to write.
    pub outbox: Outbox,
    /// Whether a write that fails has sent nothing. TLS may fail after it has sent some records.
    fails_cleanly: bool,
    /// The socket under `stream`, which keeps it open.
    pub(crate) socket: Option<RawFd>,
}

impl FrameWriter {
    /// Queues a message. Nothing is written until the next flush.
    pub fn push(&mut self, message: &impl Message) {
        self.outbox.push(message, Precedence::Urgent);
    }

    /// Bytes queued, of which none has been sent, even if the connection has failed.
    pub fn queued_bytes(&self) -> usize {
        self.outbox.len()
    }

    /// Whether TCP would hold a new frame back, since the other end has fallen silent. It takes a
    /// system call.
    pub fn is_stuck(&self) -> bool {
        self.socket.is_some_and(tcp_state::is_stuck)
    }

    /// How many more bytes TCP would send without another word from the other end. Where that can't be
    /// told, there is no limit.
    pub fn room_bytes(&self) -> usize {
        let room = self.socket.and_then(tcp_state::room_bytes);
        room.map_or(usize::MAX, |bytes| bytes - bytes / TLS_OVERHEAD_DIVISOR)
    }

    /// Whether the network, and not the other process, is why nothing arrives.
    pub fn is_losing_packets(&self) -> bool {
        self.socket.is_some_and(tcp_state::is_losing_packets)
    }

    /// The same question, for whoever doesn't have the connection.
    pub fn loss_probe(&self) -> Option<LossProbe> {
        self.socket.map(LossProbe)
    }

    /// Takes back the last `count` bytes queued, which must be whole frames.
    pub fn retract(&mut self, count: usize) {
        self.outbox.retract(count);
    }

    /// Queues a message and flushes.
    pub async fn send(&mut self, message: &impl Message) -> Result<(), Error> {
        self.push(message);
        self.flush().await
    }

    /// Writes everything queued.
    pub async fn flush(&mut self) -> Result<(), Error> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    /// Writes as much as the socket takes. Ready once nothing is queued.
    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<Result<(), Error>> {
        if self.outbox.first_bulk_bytes() > 0 {
            // Nothing overtakes what the kernel has taken.
            self.socket.inspect(|&socket| tcp_state::limit_unsent(socket, PROMPT_BYTES_MAX));
        }
        while !self.outbox.is_empty() {
            let stream = Pin::new(&mut self.stream);
            let written = ready!(poll_write_pieces(stream, context, self.outbox.next_bytes()));
            if written.is_err() && !self.fails_cleanly {
                self.outbox = Outbox::default();
            }
            let written = written?;
            if written == 0 {
                return Poll::Ready(Err(io::Error::from(io::ErrorKind::WriteZero).into()));
            }
            self.outbox.advance(written);
        }
        Pin::new(&mut self.stream).poll_flush(context).map_err(Error::from)
    }

    /// The same, and then for frames that the caller keeps. What is left of those is of no use to
    /// another connection.
    pub fn poll_flush_from(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
    ) -> Poll<Result<(), Error>> {
        ready!(self.poll_flush(context))?;
        std::mem::swap(&mut self.outbox, outbox);
        let flushed = self.poll_flush(context);
        std::mem::swap(&mut self.outbox, outbox);
        flushed
    }
}
