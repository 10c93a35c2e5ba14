//! Threads that answer reads beside the node's own, when `--threads` is more than one.
//!
//! Each connection to the data port belongs to one of them. It answers from the [`Reader`] that the
//! node's thread published last, so neither ever waits for the other. `Reader` says why that is
//! safe, and which two rules this module and `event_loop` must keep. Writes, and the few reads that
//! change something, go to the node's thread through a queue, and their replies come back.
//!
//! A read waits on its thread while the node makes a check, which all threads share. What it served waits until the node's thread looks, or until many
//! have gathered. A thread starts with its first connection.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use arc_swap::ArcSwapOption;
use huddle_base::Time;
use huddle_net::{Port, Welcome, clock};
use huddle_node::{Arrival, Attempt, Reader, Served};
use huddle_store::Fetch;
use huddle_wire::ConnectionId;
use huddle_wire::data::{Read, Refusal, Reply, ReplyBody, Request, RequestBody};
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc, oneshot, watch};

use crate::data_port::{DataPort, QueueLimit, RequestHandler};
use crate::inbound::{Inbound, Totals};
use crate::ports::{AcceptConfig, Handshakes};
use crate::unsent::result_bytes;

/// So many reads wake the node's thread. Guessed: a wake-up is then a small part of their cost.
const SERVED_BATCH: usize = 32;
/// The most reads that wait to be shown to the ledger. Any more are only counted. Guessed: the
/// ledger takes these in within a few milliseconds.
const SERVED_MAX: usize = 512;
/// Sockets on their way to one thread. Guessed.
const SOCKETS_WAITING_MAX: usize = 16;

/// The most reads that wait for a check on one thread, and the most bytes of them. Guessed, as the cell's limits are.
const UNCHECKED_MAX: usize = 1024;
const UNCHECKED_BYTES_MAX: usize = 16 << 20;

/// What reads are answered from.
pub type Published = Arc<ArcSwapOption<Reader>>;

/// What a reading thread hands to the node.
#[expect(clippy::large_enum_variant, reason = "nearly all are requests")]
pub enum ToNode {
    /// It holds a place in the bounded queue, since that time.
    Request(ConnectionId, Request, OwnedSemaphorePermit, Time),
    /// It follows the connection's last request.
    Closed(ConnectionId),
}

#[allow(clippy::large_enum_variant, reason = "nearly all are replies")]
enum ToThread {
    /// There is one at most for each request that the node was handed.
    Reply(ConnectionId, Reply),
    AskIfFlushed(oneshot::Sender<bool>),
}

type Call = (huddle_net::Call, Welcome, Arc<()>);

/// What all the threads share.
struct Shared {
    published: Published,
    /// The last [`Arrival`].
    arrivals: AtomicU64,
    /// What the published reader has [decided](Reader::decided).
    decided: watch::Sender<Option<Arrival>>,
    served: Mutex<Vec<Served>>,
    wake_node: Arc<Notify>,
    to_node: mpsc::UnboundedSender<ToNode>,
    totals: Arc<Totals>,
    accept_config: AcceptConfig,
}

/// The reading threads, as the node's thread sees them.
pub struct Readers {
    shared: Arc<Shared>,
    count: usize,
    started: RefCell<Vec<Handle>>,
}

struct Handle {
    calls: mpsc::Sender<Call>,
    inbox: mpsc::UnboundedSender<ToThread>,
    /// Each of the thread's connections holds a clone.
    load: Arc<()>,
}

/// One reading thread's state.
struct ReadingThread {
    shared: Arc<Shared>,
    inbound: Inbound,
    to_node: QueueLimit,
    /// Oldest first.
    unchecked: VecDeque<(Arrival, Received)>,
    unchecked_bytes: usize,
    has_unchecked: Rc<Notify>,
}

struct Received {
    connection: ConnectionId,
    request: Request,
    frame_bytes: usize,
}

impl Readers {
    /// Also returns the queue that the node's thread must drain.
    pub fn new(
        count: usize,
        accept_config: AcceptConfig,
        wake_node: Arc<Notify>,
        published: Published,
    ) -> (Self, mpsc::UnboundedReceiver<ToNode>) {
        let (to_node, from_threads) = mpsc::unbounded_channel();
        let (served, totals) = (Mutex::default(), accept_config.totals.clone());
        let (arrivals, decided) = Default::default();
        let shared = Arc::new(Shared {
            published,
            arrivals,
            decided,
            served,
            wake_node,
            to_node,
            totals,
            accept_config,
        });
        (Self { shared, count, started: RefCell::default() }, from_threads)
    }

    /// Replaces what reads are answered from. With none, they all go to the node.
    pub fn publish(&self, reader: Option<Reader>) {
        let decided = reader.as_ref().map(Reader::decided);
        self.shared.published.store(reader.map(Arc::new));
        self.shared.decided.send_if_modified(|it| std::mem::replace(it, decided) != decided);
    }

    /// The last read that has been found to need a check.
    pub fn last_arrival(&self) -> Arrival {
        Arrival(self.shared.arrivals.load(Ordering::SeqCst))
    }

    /// What the threads have served since the last call.
    pub fn take_served(&self) -> Vec<Served> {
        std::mem::take(&mut self.shared.served.lock().expect("nothing panics under this lock"))
    }

    /// Passes a reply to the thread that has its connection.
    pub fn reply(&self, connection: ConnectionId, reply: Reply) {
        let started = self.started.borrow();
        if let Some(handle) = started.get(Inbound::thread_of(connection).wrapping_sub(1)) {
            self.shared.totals.unsent.note(connection, 0, result_bytes(&reply));
            _ = handle.inbox.send(ToThread::Reply(connection, reply));
        }
    }

    /// Whether every reply so far has been written.
    pub async fn are_flushed(&self) -> bool {
        let inboxes: Vec<_> = self.started.borrow().iter().map(|it| it.inbox.clone()).collect();
        for inbox in inboxes {
            let (answer, answered) = oneshot::channel();
            _ = inbox.send(ToThread::AskIfFlushed(answer));
            if answered.await == Ok(false) {
                return false;
            }
        }
        true
    }

    /// Gives a new connection to the thread that has fewest.
    pub async fn assign(&self, call: huddle_net::Call, me: Welcome) {
        if let Some((calls, load)) = self.least_loaded() {
            _ = calls.send((call, me, load)).await;
        }
    }

    fn least_loaded(&self) -> Option<(mpsc::Sender<Call>, Arc<()>)> {
        let mut started = self.started.borrow_mut();
        let connections = |handle: &Handle| Arc::strong_count(&handle.load) - 1;
        if started.len() < self.count && started.iter().all(|handle| connections(handle) > 0) {
            match self.start(started.len() + 1) {
                Ok(handle) => started.push(handle),
                Err(error) => tracing::warn!(%error, "can't start a reading thread"),
            }
        }
        let handle = started.iter().min_by_key(|handle| connections(handle))?;
        Some((handle.calls.clone(), handle.load.clone()))
    }

    fn start(&self, number: usize) -> std::io::Result<Handle> {
        let (calls, new_calls) = mpsc::channel(SOCKETS_WAITING_MAX);
        let (inbox, messages) = mpsc::unbounded_channel();
        let (shared, runtime) = (self.shared.clone(), crate::runtime().build()?);
        let work = move || {
            let tasks = tokio::task::LocalSet::new();
            tasks.block_on(&runtime, run(shared, number, new_calls, messages));
        };
        std::thread::Builder::new().name(format!("read-{number}")).spawn(work)?;
        Ok(Handle { calls, inbox, load: Arc::default() })
    }
}

async fn run(
    shared: Arc<Shared>,
    number: usize,
    mut calls: mpsc::Receiver<Call>,
    mut inbox: mpsc::UnboundedReceiver<ToThread>,
) {
    let inbound = Inbound::new(number, shared.totals.clone());
    let mut handshakes = Handshakes::new(shared.accept_config.clone(), Port::Data);
    let thread = Rc::new(RefCell::new(ReadingThread {
        shared,
        inbound,
        to_node: QueueLimit::new(),
        unchecked: VecDeque::new(),
        unchecked_bytes: 0,
        has_unchecked: Rc::default(),
    }));
    tokio::task::spawn_local(answer_checked(thread.clone()));
    let port = DataPort::start(thread.clone());
    tokio::task::spawn_local(async move {
        while let Some((call, me, load)) = calls.recv().await {
            let (port, generation) = (port.clone(), me.generation);
            handshakes.begin(
                call,
                me,
                |_| Ok(()),
                async move |connection, hello| {
                    port.serve(connection, hello, generation).await;
                    drop(load);
                },
            );
        }
    });
    while let Some(first) = inbox.recv().await {
        let inbound = &mut thread.borrow_mut().inbound;
        for message in std::iter::once(first).chain(std::iter::from_fn(|| inbox.try_recv().ok())) {
            match message {
                ToThread::Reply(connection, reply) => {
                    let bytes = result_bytes(&reply);
                    inbound.push_reply(connection, reply);
                    inbound.totals.unsent.note(connection, bytes, 0);
                }
                ToThread::AskIfFlushed(answer) => _ = answer.send(inbound.is_flushed()),
            }
        }
        inbound.flush_all();
    }
}

/// Answers the reads whose check has ended. It never returns.
async fn answer_checked(thread: Rc<RefCell<ReadingThread>>) {
    let mut decided = thread.borrow().shared.decided.subscribe();
    let has_unchecked = thread.borrow().has_unchecked.clone();
    loop {
        let oldest = thread.borrow().unchecked.front().map(|it| it.0);
        let Some(oldest) = oldest else {
            has_unchecked.notified().await;
            continue;
        };
        let last = decided.wait_for(|it| it.is_none_or(|last| oldest <= last)).await;
        let last = *last.expect("the thread holds the sender");
        thread.borrow_mut().answer_through(last);
    }
}

impl ReadingThread {
    /// With none, there is no reader, and all go to the node.
    fn answer_through(&mut self, last: Option<Arrival>) {
        let count = self.unchecked.partition_point(|it| last.is_none_or(|last| it.0 <= last));
        for _ in 0..count {
            let (arrival, received) = self.unchecked.pop_front().expect("it was counted");
            self.unchecked_bytes -= received.frame_bytes;
            // The node must hear of no request after its connection's end.
            if self.inbound.has_room(received.connection).is_some() {
                self.attempt(received, Some(arrival));
            }
        }
        self.inbound.flush_all();
    }

    fn attempt(&mut self, received: Received, arrival: Option<Arrival>) {
        let Received { connection, ref request, frame_bytes } = received;
        // The request has been received, so first comes the reader, and then the clock.
        let published = self.shared.published.load();
        let attempt = read_for(published.as_deref(), request)
            .map_or(Attempt::ForCell, |(reader, read)| {
                reader.answer(clock::now(), request.id, read, arrival)
            });
        let has_room =
            self.unchecked.len() < UNCHECKED_MAX && self.unchecked_bytes < UNCHECKED_BYTES_MAX;
        match attempt {
            Attempt::Answered(reply, served) => {
                self.inbound.push_reply(connection, reply);
                self.note_served(served);
            }
            Attempt::Unchecked if has_room => {
                let arrival = Arrival(self.shared.arrivals.fetch_add(1, Ordering::SeqCst) + 1);
                self.shared.wake_node.notify_one();
                self.unchecked_bytes += frame_bytes;
                self.unchecked.push_back((arrival, received));
                self.has_unchecked.notify_one();
            }
            Attempt::ForCell if let Some(place) = self.to_node.take(frame_bytes) => {
                let queued = ToNode::Request(connection, received.request, place, clock::now());
                _ = self.shared.to_node.send(queued);
            }
            Attempt::Unchecked | Attempt::ForCell => {
                self.shared.totals.requests_old.fetch_add(1, Ordering::Relaxed);
                self.refuse(connection, request);
            }
        }
    }

    fn refuse(&mut self, connection: ConnectionId, request: &Request) {
        let (id, refusal) = (request.id, Refusal::Overloaded);
        let body = ReplyBody::Refused(refusal);
        let bare = Reply {
            id,
            term: 0,
            leader: None,
            load: 0,
            waited_millis: 0,
            cutoffs: None,
            floor: Default::default(),
            body,
        };
        let reply =
            self.shared.published.load().as_ref().map_or(bare, |it| it.refusal(id, refusal));
        self.inbound.push_reply(connection, reply);
    }

    fn note_served(&self, served: Served) {
        let mut all = self.shared.served.lock().expect("nothing panics under this lock");
        match all.get_mut(SERVED_MAX - 1) {
            Some(last) => last.count_also(&served),
            None => all.push(served),
        }
        if all.len() == SERVED_BATCH {
            drop(all);
            self.shared.wake_node.notify_one();
        }
    }
}

impl RequestHandler for ReadingThread {
    fn inbound(&mut self) -> &mut Inbound {
        &mut self.inbound
    }

    fn missing(&self, request: &Request) -> Option<Fetch> {
        let published = self.shared.published.load();
        let (reader, read) = read_for(published.as_deref(), request)?;
        reader.missing(read)
    }

    fn answer(&mut self, connection: ConnectionId, request: Request, frame_bytes: usize) {
        self.attempt(Received { connection, request, frame_bytes }, None);
    }

    fn answer_old(&mut self, connection: ConnectionId, request: Request, frame_bytes: usize) {
        match request.body {
            RequestBody::Read(_) => self.refuse(connection, &request),
            _ => self.answer(connection, request, frame_bytes),
        }
    }

    fn handle_closed(&mut self, connection: ConnectionId) {
        self.inbound.remove(connection);
        _ = self.shared.to_node.send(ToNode::Closed(connection));
    }
}

/// The request's read, if it is one, and the reader, if it is of that cell.
fn read_for<'a>(
    reader: Option<&'a Reader>,
    request: &'a Request,
) -> Option<(&'a Reader, &'a Read)> {
    let RequestBody::Read(read) = &request.body else { return None };
    Some((reader.filter(|reader| reader.is_for(request, clock::wall_clock()))?, read))
}
