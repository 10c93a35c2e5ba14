//! The router's connections, all driven by one task.
//!
//! Each has a waker of its own that only queues its server and port, so a wake-up costs the same
//! with five connections as with five hundred. What is written to one, and when, is up to its `link`.
//!
//! It never retries or reconnects: it reports each failure, and the router decides.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};
use std::time::Duration;

use huddle_base::Time;
use huddle_net::Connection;
use huddle_router::{Port, Router};
use huddle_wire::control::Control;
use huddle_wire::data::Request;
use huddle_wire::{RequestId, ServerId};
use rustc_hash::FxHashMap;

use crate::dialer::Dialer;
use crate::link::{Endpoint, Link, State};
use crate::lock;

/// Once a turn has brought this many bytes of values, no other connection is read in it, so that
/// callers use the values while they are still in the core's cache. Measured
/// (`journal/gateway-protocol.md`).
const VALUE_BYTES_PER_TURN: usize = 128 << 10;
/// At this many, even the connection that is being read stops, since limits on memory are applied
/// between turns. Guessed.
const VALUE_BYTES_PER_TURN_MAX: usize = 4 << 20;
/// A connection that has owed a reply for this long is asked, this often, whether it loses packets. Derived: as
/// often as the router reports a silence.
const LOSS_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// How often held requests are tried when nothing else happens: an acknowledgement wakes nobody. Derived:
/// the timer's step.
const HELD_RETRY_INTERVAL: Duration = Duration::from_millis(1);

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

pub(crate) struct Connections {
    dialer: Dialer,
    connections: FxHashMap<Endpoint, Link>,
    woken: Arc<Mutex<Woken>>,
    /// The woken connections that haven't been served yet, oldest first.
    waiting: VecDeque<Endpoint>,
    /// Those that have had something queued, or still hold requests.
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

    pub fn close(&mut self, now: Time, endpoint: Endpoint, router: &mut Router) {
        if let Some(mut link) = self.connections.remove(&endpoint) {
            link.give_up(&mut self.unsent, |id| router.release(now, id));
        }
    }

    /// The connection has failed. What it held was never written, unlike what was in flight.
    fn lose(&mut self, now: Time, endpoint: Endpoint, router: &mut Router) {
        self.close(now, endpoint, router);
        self.unsent.drain(..).for_each(|id| router.handle_unsent(now, id));
        router.handle_closed(now, endpoint.0, endpoint.1);
    }

    pub fn queue_request(&mut self, server: ServerId, request: Request) {
        let endpoint = (server, Port::Data);
        let Some(link) = self.connections.get_mut(&endpoint).filter(|it| it.takes(&request)) else {
            return self.unsent.push(request.id);
        };
        if !link.has_requests() {
            self.unflushed.push(endpoint);
        }
        link.queue(request);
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
        let mut broken = Vec::new();
        self.unflushed.retain(|endpoint| {
            let Some(link) = self.connections.get_mut(endpoint) else { return false };
            if !link.flush(now, &mut self.unsent, |id| router.release(now, id)) {
                broken.push(*endpoint);
            }
            link.hold_rest(|id| router.handle_held(id));
            link.has_requests()
        });
        let failed = !self.unsent.is_empty() || !broken.is_empty();
        self.unsent.drain(..).for_each(|id| router.handle_unsent(now, id));
        broken.into_iter().for_each(|endpoint| self.lose(now, endpoint, router));
        failed
    }

    /// When to flush again.
    pub fn poll_timeout(&self, now: Time) -> Time {
        if self.unflushed.is_empty() { Time::NEVER } else { now + HELD_RETRY_INTERVAL }
    }

    /// Tells the router which of the silent servers its packets don't reach.
    pub fn check_losses(&mut self, now: Time, router: &mut Router) {
        if now - self.losses_checked_at < LOSS_CHECK_INTERVAL {
            return;
        }
        self.losses_checked_at = now;
        for (&(server, _), link) in &self.connections {
            if let State::Open(Connection { writer, .. }) = &link.state
                && link.silence(now) >= LOSS_CHECK_INTERVAL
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
                self.lose(now, endpoint, router);
            }
        }
        if has_more || !self.waiting.is_empty() {
            task.wake_by_ref();
        }
    }
}
