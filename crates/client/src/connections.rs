//! The router's connections, all driven by one task.
//!
//! Each has a waker of its own that only queues its server and port, so a wake-up costs the same
//! with five connections as with five hundred. A request is written at once or reported as unsent:
//! only the rest of one that has been begun is ever left waiting for the socket. Nor is one
//! written that TCP would hold back from a silent server: it would count in fan-out, and might never leave.
//!
//! It never retries or reconnects: it reports each failure, and the router decides.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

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
/// A connection that has owed a reply for less than this isn't asked whether it is stuck, which spares
/// most requests a system call. Guessed: above a usual round trip.
const SILENCE_MIN: Duration = Duration::from_millis(2);
/// One that has owed a reply for this long is asked, this often, whether it loses packets. Derived: as
/// often as the router reports a silence.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_millis(100);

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
    /// The requests that have been written and not answered.
    awaited: usize,
    /// Since when some have been, without any reply.
    silent_since: Time,
}

impl Link {
    fn new(state: State, waker: Waker) -> Self {
        Self {
            state,
            waker,
            queued: Vec::new(),
            blocked: false,
            awaited: 0,
            silent_since: Time::ZERO,
        }
    }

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
                Port::Data => reader.poll_receive(context)?.map(|reply| {
                    (self.awaited, self.silent_since) = (self.awaited.saturating_sub(1), now);
                    router.handle_reply(now, server, reply);
                }),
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
    fn flush(&mut self, now: Time, unsent: &mut Vec<RequestId>) -> bool {
        let State::Open(Connection { writer, .. }) = &mut self.state else { return true };
        if self.awaited == 0 {
            self.silent_since = now;
        } else if now - self.silent_since >= SILENCE_MIN && writer.is_stuck() {
            writer.retract(self.queued.iter().map(|&(_, bytes)| bytes).sum());
            unsent.extend(self.queued.drain(..).map(|(id, _)| id));
            return true;
        }
        let flushed = writer.poll_flush(&mut Context::from_waker(&self.waker));
        self.blocked = flushed.is_pending();
        let is_control = self.queued.is_empty();
        while let Some((id, bytes)) = self.queued.pop_if(|last| last.1 <= writer.queued_bytes()) {
            writer.retract(bytes);
            unsent.push(id);
        }
        self.awaited += self.queued.len();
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
    losses_checked_at: Time,
}

impl Connections {
    pub fn new(dialer: Dialer) -> Self {
        let (connections, woken, waiting, unflushed, unsent) = Default::default();
        Self {
            dialer,
            connections,
            woken,
            waiting,
            unflushed,
            unsent,
            losses_checked_at: Time::ZERO,
        }
    }

    pub fn open(&mut self, endpoint: Endpoint, router: &Router) {
        let server = router.map().server(endpoint.0).cloned();
        let dialer = self.dialer.clone();
        let opening =
            async move { dialer.dial(server.ok_or(huddle_net::Error::Closed)?, endpoint.1).await };
        let waker = Waker::from(Arc::new(LinkWaker { endpoint, woken: Arc::clone(&self.woken) }));
        waker.wake_by_ref();
        self.connections.insert(endpoint, Link::new(State::Opening(Box::pin(opening)), waker));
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
                .is_some_and(|link| !link.flush(now, &mut self.unsent));
            broken && self.connections.remove(endpoint).is_some()
        });
        let failed = !self.unsent.is_empty() || !self.unflushed.is_empty();
        self.unsent.drain(..).for_each(|id| router.handle_unsent(now, id));
        self.unflushed.drain(..).for_each(|(server, port)| router.handle_closed(now, server, port));
        failed
    }

    /// Tells the router which of the silent servers its packets don't reach.
    pub fn check_losses(&mut self, now: Time, router: &mut Router) {
        if now - self.losses_checked_at < LOSS_CHECK_INTERVAL {
            return;
        }
        self.losses_checked_at = now;
        for (&(server, _), link) in &self.connections {
            if let State::Open(Connection { writer, .. }) = &link.state
                && link.awaited > 0
                && now - link.silent_since >= LOSS_CHECK_INTERVAL
                && writer.is_losing_packets()
            {
                router.handle_lost_packets(now, server);
            }
        }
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use huddle_net::{Call, HANDSHAKE_TIMEOUT, Hello, Security, Stream, Welcome, clock};
    use huddle_wire::CellId;
    use huddle_wire::data::{RequestBody, Write};
    use huddle_wire::version::Versions;
    use tokio::net::TcpSocket;

    use super::*;
    use crate::Change;

    /// A connection, and its other end, which has little room and reads nothing.
    async fn to_a_silent_server() -> (Link, Connection) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, listener) =
            (socket.local_addr().unwrap().to_string(), socket.listen(1).unwrap());
        let (server, versions) = (ServerId(0), Versions::of_this_build());
        let welcome = Welcome { cluster: "test".into(), cluster_id: None, server, versions };
        let accept = async {
            let (socket, _) = listener.accept().await.unwrap();
            let call = Call {
                stream: Stream::Plain(socket.into_std().unwrap()),
                deadline: tokio::time::Instant::now() + HANDSHAKE_TIMEOUT,
                stranger: None,
            };
            huddle_net::accept(call, &welcome, Port::Data, |_| Ok(())).await.unwrap().0
        };
        let hello = Hello::from_router(Port::Data);
        let (near, far) =
            tokio::join!(huddle_net::connect(&address, &Security::Plain, &hello), accept);
        (Link::new(State::Open(near.unwrap().0), Waker::noop().clone()), far)
    }

    fn queue(link: &mut Link, value_bytes: usize) {
        let State::Open(Connection { writer, .. }) = &mut link.state else { unreachable!() };
        let Change { key, edit } = Change::set("key", vec![0; value_bytes]);
        let body = RequestBody::Write(vec![Write { key, proof: None, edit }]);
        let before = writer.queued_bytes();
        writer.push(&Request { id: RequestId(1), cell: CellId(0), body });
        link.queued.push((RequestId(1), writer.queued_bytes() - before));
    }

    fn is_written(link: &mut Link, value_bytes: usize) -> bool {
        queue(link, value_bytes);
        let mut unsent = Vec::new();
        assert!(
            link.flush(clock::now(), &mut unsent) && !link.blocked,
            "set-up: the socket has room"
        );
        unsent.is_empty()
    }

    #[tokio::test]
    async fn a_request_that_tcp_would_hold_back_is_not_written() {
        let (mut link, _far) = to_a_silent_server().await;
        assert!(is_written(&mut link, 12_000));
        // TCP probes now and then, and a request just after that is written.
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(30)).await;
            if !is_written(&mut link, 1) {
                return;
            }
        }
        panic!("requests were written, and so counted, that could not leave");
    }

    // Expected to fail: bug 23.
    #[tokio::test]
    #[should_panic(expected = "a request was written behind more than TCP could send")]
    async fn nor_is_one_at_the_end_of_a_burst_that_fills_the_window() {
        let (mut link, _far) = to_a_silent_server().await;
        queue(&mut link, 12_000);
        assert!(!is_written(&mut link, 1), "a request was written behind more than TCP could send");
    }
}
