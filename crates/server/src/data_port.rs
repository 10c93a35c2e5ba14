//! Serves routers' connections, on the node's thread or on a reading thread.
//!
//! A read that would wait for the disk is *parked*: a pool of threads fetches what it lacks, and it
//! is then tried again as if it had only just come. Meanwhile the connection's later requests go
//! on, so replies may overtake each other. Writes are never parked, and stay in order.
//!
//! A read is refused for its rank, before it is decoded. So is one that is old, or that finds too many parked. Every
//! reply has the cutoffs, and says how long requests wait here.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use huddle_base::Time;
use huddle_net::{Connection, Error, FrameReader, Hello, clock};
use huddle_node::{CutoffControl, Transit};
use huddle_store::Fetch;
use huddle_wire::ConnectionId;
use huddle_wire::codec::Message;
use huddle_wire::data::{Heading, Request};
use huddle_wire::generation::Generation;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinSet, spawn_local};

use crate::arrivals::Arrivals;
use crate::fairness::Fairness;
use crate::inbound::Inbound;

/// The most requests taken from one connection before the others get a turn. Guessed.
const TURN_REQUESTS_MAX: usize = 64;
/// A turn ends after this long, so that one client's burst delays no other's reads. Guessed.
const TURN: Duration = Duration::from_micros(100);
/// A read that has waited this long is refused. Guessed: this is sooner than a router asks a second
/// server under load, so little work is done twice.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(100);
/// After this many fetches a read is answered even if it must wait, so that it always ends.
/// Guessed.
const FETCHES_MAX: u8 = 3;
/// The threads that may wait for the disk for one serving thread. They start when needed. Guessed:
/// each asks for several pieces at once, which fills a fast disk's queue.
pub const FETCHING_THREADS_MAX: usize = 32;

/// What answers the requests that one thread receives.
pub trait RequestHandler: 'static {
    /// That thread's connections.
    fn inbound(&mut self) -> &mut Inbound;
    /// What to fetch first, if answering would wait for the disk.
    fn missing(&self, request: &Request) -> Option<Fetch>;
    /// Answers a request, or passes it to whatever will. It must read the clock itself, after it
    /// has chosen the state to read.
    fn answer(&mut self, connection: ConnectionId, request: Request, frame_bytes: usize);
    /// The same for a request that has waited long: a read is refused.
    fn answer_old(&mut self, connection: ConnectionId, request: Request, frame_bytes: usize);
    /// Forgets a connection that has ended.
    fn handle_closed(&mut self, connection: ConnectionId);
}

/// Bounds the requests that wait in one queue, by number and by size.
pub struct QueueLimit(Arc<Semaphore>);

impl QueueLimit {
    /// Guessed: 256 requests, or fewer with up to 32 MB, which is twice the longest frame.
    const PLACES: usize = 256;
    const PLACE_BYTES: usize = 128 << 10;

    /// All its places are free.
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(Self::PLACES)))
    }

    /// A place for a request, until the result is dropped.
    pub fn take(&self, frame_bytes: usize) -> Option<OwnedSemaphorePermit> {
        let places = frame_bytes.div_ceil(Self::PLACE_BYTES).max(1) as u32;
        self.0.clone().try_acquire_many_owned(places).ok()
    }
}

/// One thread's share of the data port.
pub struct DataPort<A> {
    handler: Rc<RefCell<A>>,
    fairness: Rc<Fairness>,
    parking: QueueLimit,
}

/// One connection, as its task knows it.
struct Source {
    id: ConnectionId,
    reader: FrameReader,
    /// Since when requests have been waiting on it without a break.
    behind_since: Option<Time>,
    arrivals: Arrivals,
    transit: Transit,
    /// Whether it has been left unread, since its router takes no replies.
    is_backed_up: bool,
    parked: JoinSet<Arrival>,
    /// The frames of those reads, which count as memory that the connection holds.
    parked_bytes: usize,
}

/// A request that is ready to be tried.
struct Arrival {
    request: Request,
    frame_bytes: usize,
    waited: Duration,
    /// The part of that for which its latest fetch waited to begin.
    waited_parked: Duration,
    is_old: bool,
    fetches: u8,
}

/// What a connection has next.
#[expect(clippy::large_enum_variant, reason = "nearly all are requests")]
enum Next {
    Request(Arrival),
    OverCutoff(Heading),
}

impl<A: RequestHandler> DataPort<A> {
    /// Needs a runtime.
    pub fn start(handler: Rc<RefCell<A>>) -> Rc<Self> {
        let fairness = Rc::new(Fairness::default());
        let port = Self { handler, fairness: fairness.clone(), parking: QueueLimit::new() };
        spawn_local(async move { fairness.run().await });
        Rc::new(port)
    }

    /// Serves one connection until it ends.
    pub async fn serve(
        self: Rc<Self>,
        Connection { reader, writer }: Connection,
        hello: Hello,
        generation: Generation,
    ) {
        let hang_up =
            self.handler.borrow_mut().inbound().totals.admitted.end_of(generation, &hello);
        let task = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let id = self.handler.borrow_mut().inbound().add_data(writer, task);
        let mut source = Source {
            id,
            reader,
            behind_since: None,
            arrivals: Arrivals::default(),
            transit: Transit::default(),
            is_backed_up: false,
            parked: JoinSet::new(),
            parked_bytes: 0,
        };
        let mut turn = |context: &mut Context| self.poll_turn(context, &mut source);
        let ended = poll_fn(|context| self.fairness.poll_turn(context, &mut turn));
        let ended = tokio::select! {
            biased;
            () = hang_up => Ok(()),
            ended = ended => ended,
        };
        if let Err(error @ (Error::Malformed(_) | Error::TooLong(_))) = ended {
            tracing::debug!(%error, "closing a connection to the data port");
        }
        self.handler.borrow_mut().handle_closed(id);
    }

    /// Does what can be done for one connection. Ready once the connection is finished.
    fn poll_turn(&self, context: &mut Context, source: &mut Source) -> Poll<Result<(), Error>> {
        let handler = &mut *self.handler.borrow_mut();
        handler.inbound().flush(source.id);
        let result = self.take_requests(context, handler, source);
        handler
            .inbound()
            .set_receiving(source.id, source.reader.held_bytes() + source.parked_bytes);
        handler.inbound().flush_all();
        result
    }

    fn take_requests(
        &self,
        context: &mut Context,
        handler: &mut A,
        source: &mut Source,
    ) -> Poll<Result<(), Error>> {
        let began = clock::now();
        for _ in 0..TURN_REQUESTS_MAX {
            if !handler.inbound().has_room(source.id).ok_or(Error::Closed)? {
                source.is_backed_up = true;
                return Poll::Pending;
            }
            if std::mem::take(&mut source.is_backed_up) {
                source.arrivals.note_no_wait(began);
            }
            let Poll::Ready(next) = source.poll_next(context, &mut handler.inbound().cutoff)?
            else {
                source.arrivals.note_no_wait(began);
                return Poll::Pending;
            };
            let inbound = handler.inbound();
            match next {
                Next::Request(arrival) => {
                    inbound.set_waited(source.id, arrival.waited);
                    inbound
                        .totals
                        .requests
                        .fetch_add(u64::from(arrival.fetches == 0), Ordering::Relaxed);
                    self.try_request(handler, source, arrival);
                }
                Next::OverCutoff(heading) => {
                    inbound.totals.requests.fetch_add(1, Ordering::Relaxed);
                    inbound.totals.requests_over_cutoff.fetch_add(1, Ordering::Relaxed);
                    inbound.push_reply(source.id, heading.refusal());
                }
            }
            let has_more = source.reader.has_frame() || !source.parked.is_empty();
            if has_more && clock::now() >= began + TURN {
                break;
            }
        }
        // This wakes the task only after those whose sockets have become ready meanwhile.
        _ = pin!(tokio::task::yield_now()).poll(context);
        Poll::Pending
    }

    fn try_request(&self, handler: &mut A, source: &mut Source, arrival: Arrival) {
        if !arrival.is_old {
            let may_park = arrival.fetches < FETCHES_MAX;
            let Some(fetch) = may_park.then(|| handler.missing(&arrival.request)).flatten() else {
                return handler.answer(source.id, arrival.request, arrival.frame_bytes);
            };
            if let Some(place) = self.parking.take(arrival.frame_bytes) {
                handler.inbound().totals.fetches.fetch_add(1, Ordering::Relaxed);
                return source.park(arrival, fetch, place);
            }
        }
        handler.inbound().totals.requests_old.fetch_add(1, Ordering::Relaxed);
        handler.answer_old(source.id, arrival.request, arrival.frame_bytes);
    }
}

impl Source {
    /// Reads whose fetch has ended come before new requests.
    fn poll_next(
        &mut self,
        context: &mut Context,
        cutoff: &mut CutoffControl,
    ) -> Poll<Result<Next, Error>> {
        if let Poll::Ready(Some(fetched)) = self.parked.poll_join_next(context) {
            let arrival = fetched.map_err(|_| Error::Closed)?;
            self.parked_bytes -= arrival.frame_bytes;
            cutoff.add_wait(arrival.waited_parked);
            return Poll::Ready(Ok(Next::Request(arrival)));
        }
        let needs_read = !self.reader.has_frame();
        let Poll::Ready(frame) = self.reader.poll_frame(context)? else {
            self.behind_since = None;
            return Poll::Pending;
        };
        let (now, frame_bytes) = (clock::now(), frame.len());
        let heading = Heading::of(&frame)?;
        if needs_read {
            self.arrivals.note_read(now, heading.sent, || self.reader.quiet_for());
        }
        let waited = self.arrivals.wait_of(now, heading.sent, self.reader.arrived_bytes() == 0);
        // A connection may never catch up, though its queue is short. And one pause makes no queue.
        let is_old = waited.min(now - *self.behind_since.get_or_insert(now)) > QUEUE_DELAY_MAX;
        let arrived_at = Time::ZERO + (now - Time::ZERO).saturating_sub(waited);
        let waited =
            waited + cutoff.wait_in_network((self.id, &mut self.transit), heading.sent, arrived_at);
        if !cutoff.admits(now, heading.rank, waited) {
            return Poll::Ready(Ok(Next::OverCutoff(heading)));
        }
        let request = Request::decode(frame)?;
        Poll::Ready(Ok(Next::Request(Arrival {
            request,
            frame_bytes,
            waited,
            waited_parked: Duration::ZERO,
            is_old,
            fetches: 0,
        })))
    }

    fn park(&mut self, mut arrival: Arrival, fetch: Fetch, place: OwnedSemaphorePermit) {
        let parked_at = clock::now();
        self.parked_bytes += arrival.frame_bytes;
        self.parked.spawn_blocking(move || {
            arrival.fetches += 1;
            let waited = clock::now() - parked_at;
            (arrival.waited, arrival.is_old) = (arrival.waited + waited, waited > QUEUE_DELAY_MAX);
            arrival.waited_parked = waited;
            if !arrival.is_old {
                fetch.run();
            }
            // The place is freed here, not when the read is answered: a router that stops reading
            // its replies would otherwise keep it for ever.
            drop(place);
            arrival
        });
    }
}

#[cfg(test)]
mod tests {
    use huddle_wire::codec::Encoded;
    use huddle_wire::data::RequestBody;
    use huddle_wire::{CellId, RequestId};
    use tokio::io::{duplex, split};

    use super::*;

    /// Every request needs a fetch, and has an answer that fills its caller's backlog.
    struct ColdTable {
        inbound: Inbound,
    }

    impl RequestHandler for ColdTable {
        fn inbound(&mut self) -> &mut Inbound {
            &mut self.inbound
        }

        fn missing(&self, _: &Request) -> Option<Fetch> {
            Some(Fetch::new(|| std::thread::sleep(Duration::from_millis(10))))
        }

        fn answer(&mut self, connection: ConnectionId, _: Request, _: usize) {
            self.inbound.push(connection, &Encoded(vec![0; 4 << 20].into()));
        }

        fn answer_old(&mut self, connection: ConnectionId, request: Request, frame_bytes: usize) {
            self.answer(connection, request, frame_bytes);
        }

        fn handle_closed(&mut self, connection: ConnectionId) {
            self.inbound.remove(connection);
        }
    }

    #[tokio::test]
    async fn a_router_that_stops_reading_keeps_no_other_routers_reads_from_being_parked() {
        let test = async {
            let table =
                Rc::new(RefCell::new(ColdTable { inbound: Inbound::new(0, Arc::default()) }));
            let port = DataPort::start(table.clone());
            let (ours, theirs) = duplex(1 << 16);
            let [mut router, served] = [ours, theirs].map(|stream| {
                let (reader, writer) = split(stream);
                Connection::new(reader, writer)
            });
            let (id, body) = (
                RequestId(1),
                RequestBody::Commit(huddle_wire::commit::shares::CommitRequest::Mark.into()),
            );
            let request = Request {
                id,
                cell: CellId(0),
                history: 0,
                sent: Default::default(),
                rank: Default::default(),
                body,
            };
            (0..QueueLimit::PLACES).for_each(|_| router.writer.push(&request));
            poll_fn(|context| router.writer.poll_flush(context)).await.unwrap();
            spawn_local(port.clone().serve(
                served,
                Hello::from_router(huddle_net::Port::Data),
                Generation::FIRST,
            ));

            let is_backlogged = || table.borrow().inbound.has_room(ConnectionId(1)) == Some(false);
            while !is_backlogged() || port.parking.0.available_permits() < QueueLimit::PLACES {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let test = tokio::time::timeout(Duration::from_secs(20), test);
        let ended = tokio::task::LocalSet::new().run_until(test).await;
        assert!(ended.is_ok(), "reads whose fetch has ended still hold places");
    }
}
