//! Takes calls on a port.
//!
//! Anybody can make us run a TLS handshake, at no cost to them. So a port with TLS has a thread of
//! its own, which accepts its calls and runs their handshakes. Invariant: no other thread does any
//! work for a caller that hasn't finished one.

use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_rustls::server::TlsStream;

use crate::Acceptor;
use crate::strangers::{Standing, Stranger, StrangerLimits, Strangers, UNSENT_BYTES_MAX, Visit};

/// How long to wait when the system can't give us a socket. Guessed.
const ACCEPT_PAUSE: Duration = Duration::from_millis(200);
/// Finished handshakes on their way to the listener. Any more wait as strangers. Guessed.
const CALLS_WAITING_MAX: usize = 64;

/// A port, with or without TLS.
pub struct Listener {
    source: Source,
    timeout: Duration,
}

enum Source {
    Plain(TcpListener),
    Tls(mpsc::Receiver<Call>),
}

/// A connection that has been accepted. It belongs to no thread yet.
pub struct Call {
    /// Its bytes.
    pub stream: Stream,
    /// When its time to show who it is runs out. A handshake has used some of that.
    pub deadline: Instant,
    /// Under TLS, its place among the strangers. Drop it once the caller is known.
    pub stranger: Option<Stranger>,
}

/// The bytes of a [`Call`].
pub enum Stream {
    /// A socket that doesn't block.
    Plain(std::net::TcpStream),
    /// The handshake is done.
    Tls(Box<TlsStream<Socket>>),
}

impl Listener {
    /// Without `tls`, only the timeout of `limits` counts.
    pub fn new(
        port: TcpListener,
        tls: Option<Acceptor>,
        limits: StrangerLimits,
    ) -> io::Result<Self> {
        let timeout = limits.timeout;
        let Some(tls) = tls else { return Ok(Self { source: Source::Plain(port), timeout }) };
        let (port, (sender, calls)) = (port.into_std()?, mpsc::channel(CALLS_WAITING_MAX));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let inside = runtime.enter();
        runtime.spawn(run_handshakes(TcpListener::from_std(port)?, tls, limits, sender.clone()));
        drop(inside);
        let thread = std::thread::Builder::new().name("handshakes".into());
        thread.spawn(move || runtime.block_on(sender.closed()))?;
        Ok(Self { source: Source::Tls(calls), timeout })
    }

    /// Waits for the next call.
    pub async fn accept(&mut self) -> Call {
        match &mut self.source {
            Source::Tls(calls) => calls.recv().await.expect("its thread outlives a listener"),
            Source::Plain(port) => loop {
                if let Ok(socket) = accept(port).await.into_std() {
                    let deadline = Instant::now() + self.timeout;
                    return Call { stream: Stream::Plain(socket), deadline, stranger: None };
                }
            },
        }
    }
}

async fn accept(port: &TcpListener) -> TcpStream {
    loop {
        match port.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) => {
                tracing::warn!(%error, "can't accept a connection");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn run_handshakes(
    port: TcpListener,
    tls: Acceptor,
    limits: StrangerLimits,
    calls: mpsc::Sender<Call>,
) {
    let strangers = Strangers::new(limits);
    loop {
        let (socket, tls, calls) = (accept(&port).await, tls.clone(), calls.clone());
        let ((stranger, visit), deadline) = (strangers.arrive(), Instant::now() + limits.timeout);
        tokio::spawn(timeout_at(deadline, async move {
            match shake_hands(socket, &tls, visit).await {
                Ok(stream) => {
                    _ = calls.send(Call { stream, deadline, stranger: Some(stranger) }).await;
                }
                // At any higher level, strangers could fill the disk.
                Err(error) => tracing::debug!(%error, "a TLS handshake failed"),
            }
        }));
        // Handshakes that have begun go first, so that a flood can't displace them unserved.
        tokio::task::yield_now().await;
    }
}

async fn shake_hands(socket: TcpStream, tls: &Acceptor, visit: Visit) -> io::Result<Stream> {
    socket.set_nodelay(true)?;
    let socket = Socket {
        watched: Some(socket),
        loose: None,
        visit: Some(visit),
        must_yield: false,
        acceptor: tls.clone(),
    };
    let mut stream = Box::new(tls.get().tls.accept(socket).await?);
    let socket = stream.get_mut().0;
    socket.loose = socket.watched.take().map(TcpStream::into_std).transpose()?;
    Ok(Stream::Tls(stream))
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Plain(socket) => socket.as_fd(),
            Self::Tls(stream) => {
                stream.get_ref().0.loose.as_ref().expect("no thread has used it yet").as_fd()
            }
        }
    }
}

/// The socket under TLS. It can change threads, and fails once its caller has been turned away.
pub struct Socket {
    watched: Option<TcpStream>,
    /// The same socket between two threads. The next to use it watches it from then on.
    loose: Option<std::net::TcpStream>,
    visit: Option<Visit>,
    /// Others were turned away for its last read. They free their memory before it takes more.
    must_yield: bool,
    /// What took its call.
    pub(crate) acceptor: Acceptor,
}

impl Socket {
    /// None until a thread has used it.
    pub fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.watched.as_ref().map(AsFd::as_fd)
    }

    fn watched(&mut self, context: &Context) -> io::Result<Pin<&mut TcpStream>> {
        match self.visit.as_ref().map(|visit| visit.standing(context.waker())) {
            Some(Standing::TurnedAway) => return Err(io::Error::other("too many strangers")),
            Some(Standing::Admitted) => self.visit = None,
            Some(Standing::Stranger) | None => {}
        }
        if let Some(socket) = self.loose.take() {
            self.watched = Some(TcpStream::from_std(socket)?);
        }
        self.watched.as_mut().map(Pin::new).ok_or_else(|| ErrorKind::NotConnected.into())
    }

    fn charge_if_blocked<T>(&self, written: Poll<T>) -> Poll<T> {
        if let (Some(visit), Poll::Pending) = (&self.visit, &written) {
            visit.charge(UNSENT_BYTES_MAX);
        }
        written
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.must_yield) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(self.watched(context)?.poll_read(context, buffer))?;
        let bytes = buffer.filled().len() - before;
        self.must_yield = self.visit.as_ref().is_some_and(|visit| visit.charge(bytes));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = self.watched(context)?.poll_write(context, bytes);
        self.charge_if_blocked(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = self.watched(context)?.poll_write_vectored(context, pieces);
        self.charge_if_blocked(written)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.watched(context)?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.watched(context)?.poll_shutdown(context)
    }
}
