//! A pipelined connection whose replies come in the order of its requests.
//!
//! It is built so that a rival is never held back by its client. A request goes to the socket at
//! once, from the sender's own stack. Replies are checked where they were read, in one buffer that
//! all of a thread's links share and that so stays in the cache. No value is copied or allocated.
//!
//! When the connection breaks, everything that waits on it fails, and it is opened again.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Notify;
use tokio::task::{spawn_blocking, spawn_local};

use crate::Endpoint;

const READ_BYTES: usize = 256 << 10;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A request that waits for its reply.
pub trait Reply: 'static {
    /// Takes what it can from the front of `input`, and says whether the reply is complete.
    fn consume(&mut self, input: &mut &[u8]) -> io::Result<bool>;
}

pub struct Link<R>(Rc<Shared<R>>);

/// The senders bound both queues, by bounding their work in flight.
struct Shared<R> {
    writer: RefCell<Option<Rc<OwnedWriteHalf>>>,
    unsent: RefCell<Vec<u8>>,
    has_unsent: Notify,
    awaited: RefCell<VecDeque<R>>,
}

impl<R: Reply> Link<R> {
    pub fn open(endpoint: &Endpoint) -> anyhow::Result<Self> {
        let shared = Rc::new(Shared {
            writer: RefCell::new(None),
            unsent: RefCell::default(),
            has_unsent: Notify::new(),
            awaited: RefCell::default(),
        });
        let reader = shared.attach(endpoint.open()?)?;
        spawn_local(Rc::clone(&shared).run(reader, endpoint.clone()));
        Ok(Self(shared))
    }

    /// While the link is down, `reply` is dropped, which fails it.
    pub fn send(&self, encode: impl FnOnce(&mut Vec<u8>) -> R) {
        let mut unsent = self.0.unsent.borrow_mut();
        let was_empty = unsent.is_empty();
        let reply = encode(&mut unsent);
        let Some(writer) = &*self.0.writer.borrow() else {
            return unsent.clear();
        };
        self.0.awaited.borrow_mut().push_back(reply);
        if was_empty {
            let sent = writer.try_write(&unsent).unwrap_or(0);
            unsent.drain(..sent);
            if !unsent.is_empty() {
                self.0.has_unsent.notify_one();
            }
        }
    }
}

impl<R: Reply> Shared<R> {
    fn attach(&self, stream: std::net::TcpStream) -> io::Result<OwnedReadHalf> {
        stream.set_nonblocking(true)?;
        let (reader, writer) = TcpStream::from_std(stream)?.into_split();
        self.writer.replace(Some(Rc::new(writer)));
        Ok(reader)
    }

    async fn run(self: Rc<Self>, mut reader: OwnedReadHalf, endpoint: Endpoint) {
        loop {
            let flusher = spawn_local(Rc::clone(&self).flush());
            let mut partial = Vec::new();
            let error =
                poll_fn(|context| self.poll_replies(context, &mut reader, &mut partial)).await;
            eprintln!("lost the connection to {}: {error}", endpoint.address);
            flusher.abort();
            self.writer.take();
            self.unsent.take();
            self.awaited.take();
            reader = self.reconnect(&endpoint).await;
        }
    }

    /// Tries until the run ends.
    async fn reconnect(&self, endpoint: &Endpoint) -> OwnedReadHalf {
        loop {
            tokio::time::sleep(RECONNECT_INTERVAL).await;
            let endpoint = endpoint.clone();
            if let Ok(Ok(stream)) = spawn_blocking(move || endpoint.open()).await
                && let Ok(reader) = self.attach(stream)
            {
                return reader;
            }
        }
    }

    /// Sends what the socket had no room for. The reader notices if the connection breaks.
    async fn flush(self: Rc<Self>) -> io::Result<()> {
        let writer = self.writer.borrow().clone().ok_or(ErrorKind::NotConnected)?;
        loop {
            while self.unsent.borrow().is_empty() {
                self.has_unsent.notified().await;
            }
            writer.writable().await?;
            let mut unsent = self.unsent.borrow_mut();
            match writer.try_write(&unsent) {
                Ok(sent) => _ = unsent.drain(..sent),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads until the connection fails. `partial` keeps a token that is cut short.
    fn poll_replies(
        &self,
        context: &mut Context<'_>,
        reader: &mut OwnedReadHalf,
        partial: &mut Vec<u8>,
    ) -> Poll<io::Error> {
        SCRATCH.with_borrow_mut(|scratch| {
            loop {
                let kept = partial.len();
                scratch.resize(scratch.len().max(kept + READ_BYTES), 0);
                let mut room = ReadBuf::new(&mut scratch[kept..]);
                if let Err(error) = ready!(Pin::new(&mut *reader).poll_read(context, &mut room)) {
                    return Poll::Ready(error);
                }
                let count = room.filled().len();
                if count == 0 {
                    return Poll::Ready(ErrorKind::UnexpectedEof.into());
                }
                scratch[..kept].copy_from_slice(partial);
                match self.consume(&scratch[..kept + count]) {
                    Ok(rest) => rest.clone_into(partial),
                    Err(error) => return Poll::Ready(error),
                }
            }
        })
    }

    fn consume<'a>(&self, mut input: &'a [u8]) -> io::Result<&'a [u8]> {
        let mut awaited = self.awaited.borrow_mut();
        while !input.is_empty() {
            let reply = awaited.front_mut().ok_or_else(|| io::Error::other("an unasked reply"))?;
            if !reply.consume(&mut input)? {
                break;
            }
            awaited.pop_front();
        }
        Ok(input)
    }
}
