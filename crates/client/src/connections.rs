//! The router's connections, all driven by one task.
//!
//! Each has a waker of its own that only queues its server and port, so a wake-up costs the same
//! with five connections as with five hundred. A request is written at once or reported as unsent:
//! only the rest of one that has been begun is ever left waiting for the socket.
//!
//! It never retries or reconnects: it reports each failure, and the router decides.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};

use huddle_net::Connection;
use huddle_router::{Port, Router};
use huddle_wire::control::Control;
use huddle_wire::data::Request;
use huddle_wire::{RequestId, ServerId, Time};
use rustc_hash::FxHashMap;

use crate::dialer::Dialer;
use crate::lock;

/// The most messages taken from one connection before the others have a turn. Guessed.
const MESSAGES_PER_TURN_MAX: usize = 64;
/// Once a turn has brought this many bytes of values, no other connection is read in it, so that
/// callers use the values while they are still in the core's cache. Measured
/// (`journal/gateway-protocol.md`).
const VALUE_BYTES_PER_TURN: usize = 128 << 10;
/// At this many, even the connection that is being read stops, since limits on memory are applied
/// between turns. Guessed.
const VALUE_BYTES_PER_TURN_MAX: usize = 4 << 20;
/// A peer connection with this much unwritten is closed. Guessed.
const CONTROL_BYTES_MAX: usize = 1 << 20;

type Endpoint = (ServerId, Port);
type Opening = Pin<Box<dyn Future<Output = Result<Connection, huddle_net::Error>> + Send>>;

/// The connections that have something to do, and the task that will do it.
#[derive(Default)]
struct Woken {
    endpoints: Vec<Endpoint>,
    task: Option<Waker>,
}

struct LinkWaker {
    endpoint: Endpoint,
    woken: Arc<Mutex<Woken>>,
}

impl Wake for LinkWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut woken = lock(&self.woken);
        woken.endpoints.push(self.endpoint);
        if let Some(task) = woken.task.take() {
            task.wake();
        }
    }
}

enum State {
    Opening(Opening),
    Open(Connection),
}

struct Link {
    state: State,
    waker: Waker,
    /// The requests queued since the last flush, and each one's length.
    queued: Vec<(RequestId, usize)>,
    /// Whether the last flush left something behind.
    blocked: bool,
}

impl Link {
    /// Reads and writes what it can, and tells the router.
    fn poll(
        &mut self,
        now: Time,
        endpoint: Endpoint,
        router: &mut Router,
        value_bytes_max: usize,
    ) -> Result<(), huddle_net::Error> {
        let (server, port) = endpoint;
        let context = &mut Context::from_waker(&self.waker);
        if let State::Opening(opening) = &mut self.state
            && let Poll::Ready(connection) = opening.as_mut().poll(context)?
        {
            self.state = State::Open(connection);
            router.handle_connected(now, server, port);
        }
        let State::Open(Connection { reader, writer }) = &mut self.state else { return Ok(()) };
        for _ in 0..MESSAGES_PER_TURN_MAX {
            let received = match port {
                Port::Data => reader
                    .poll_receive(context)?
                    .map(|reply| router.handle_reply(now, server, reply)),
                Port::Peer => (reader.poll_receive(context)?)
                    .map(|notice| router.handle_notice(now, server, notice)),
            };
            if received.is_pending() {
                self.blocked = self.blocked && writer.poll_flush(context)?.is_pending();
                return Ok(());
            }
            if router.value_bytes() > value_bytes_max {
                break;
            }
        }
        self.waker.wake_by_ref();
        Ok(())
    }

    /// Writes what is queued, and takes back the requests of which nothing was written. Says
    /// whether the connection is still of use.
    fn flush(&mut self, unsent: &mut Vec<RequestId>) -> bool {
        let State::Open(Connection { writer, .. }) = &mut self.state else { return true };
        let flushed = writer.poll_flush(&mut Context::from_waker(&self.waker));
        self.blocked = flushed.is_pending();
        let is_control = self.queued.is_empty();
        while let Some((id, bytes)) = self.queued.pop_if(|last| last.1 <= writer.queued_bytes()) {
            writer.retract(bytes);
            unsent.push(id);
        }
        self.queued.clear();
        let is_backed_up = is_control && writer.queued_bytes() > CONTROL_BYTES_MAX;
        !is_backed_up && !matches!(flushed, Poll::Ready(Err(_)))
    }
}

pub(crate) struct Connections {
    dialer: Dialer,
    connections: FxHashMap<Endpoint, Link>,
    woken: Arc<Mutex<Woken>>,
    /// The woken connections that haven't been served yet, oldest first.
    waiting: VecDeque<Endpoint>,
    unflushed: Vec<Endpoint>,
    unsent: Vec<RequestId>,
}

impl Connections {
    pub fn new(dialer: Dialer) -> Self {
        let (connections, woken, waiting, unflushed, unsent) = Default::default();
        Self { dialer, connections, woken, waiting, unflushed, unsent }
    }

    pub fn open(&mut self, endpoint: Endpoint, router: &Router) {
        let server = router.map().server(endpoint.0).cloned();
        let dialer = self.dialer.clone();
        let opening =
            async move { dialer.dial(server.ok_or(huddle_net::Error::Closed)?, endpoint.1).await };
        let waker = Waker::from(Arc::new(LinkWaker { endpoint, woken: Arc::clone(&self.woken) }));
        waker.wake_by_ref();
        let state = State::Opening(Box::pin(opening));
        self.connections
            .insert(endpoint, Link { state, waker, queued: Vec::new(), blocked: false });
    }

    pub fn close(&mut self, endpoint: Endpoint) {
        if let Some(link) = self.connections.remove(&endpoint) {
            self.unsent.extend(link.queued.iter().map(|&(id, _)| id));
        }
    }

    pub fn queue_request(&mut self, server: ServerId, request: &Request) {
        let endpoint = (server, Port::Data);
        let Some(Link { state: State::Open(connection), queued, blocked: false, .. }) =
            self.connections.get_mut(&endpoint)
        else {
            return self.unsent.push(request.id);
        };
        if queued.is_empty() {
            self.unflushed.push(endpoint);
        }
        let before = connection.writer.queued_bytes();
        connection.writer.push(request);
        queued.push((request.id, connection.writer.queued_bytes() - before));
    }

    pub fn queue_control(&mut self, server: ServerId, control: &Control) {
        let endpoint = (server, Port::Peer);
        if let Some(Link { state: State::Open(connection), .. }) =
            self.connections.get_mut(&endpoint)
        {
            connection.writer.push(control);
            self.unflushed.push(endpoint);
        }
    }

    /// Writes everything queued, with one system call for each connection. Says whether it had
    /// any failure to tell the router of.
    pub fn flush(&mut self, now: Time, router: &mut Router) -> bool {
        self.unflushed.dedup();
        self.unflushed.retain(|endpoint| {
            let broken = self
                .connections
                .get_mut(endpoint)
                .is_some_and(|link| !link.flush(&mut self.unsent));
            broken && self.connections.remove(endpoint).is_some()
        });
        let failed = !self.unsent.is_empty() || !self.unflushed.is_empty();
        self.unsent.drain(..).for_each(|id| router.handle_unsent(now, id));
        self.unflushed.drain(..).for_each(|(server, port)| router.handle_closed(now, server, port));
        failed
    }

    /// Serves woken connections, for one turn. `task` is woken for the next.
    pub fn poll(&mut self, now: Time, task: &Waker, router: &mut Router) {
        let mut woken = lock(&self.woken);
        // Newly woken connections wait for the next pass, so the list can't grow without end.
        if self.waiting.is_empty() {
            self.waiting.extend(woken.endpoints.drain(..));
        }
        woken.task.get_or_insert_with(|| task.clone());
        let has_more = !woken.endpoints.is_empty();
        drop(woken);
        let value_bytes_usual = router.value_bytes() + VALUE_BYTES_PER_TURN;
        let value_bytes_max = router.value_bytes() + VALUE_BYTES_PER_TURN_MAX;
        while router.value_bytes() < value_bytes_usual
            && let Some(endpoint @ (server, port)) = self.waiting.pop_front()
        {
            let Some(link) = self.connections.get_mut(&endpoint) else { continue };
            if let Err(error) = link.poll(now, endpoint, router, value_bytes_max) {
                tracing::debug!(%server, ?port, %error, "lost a connection");
                self.connections.remove(&endpoint);
                router.handle_closed(now, server, port);
            }
        }
        if has_more || !self.waiting.is_empty() {
            task.wake_by_ref();
        }
    }
}
