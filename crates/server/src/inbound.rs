//! Inbound connections: those that routers and other servers (here, *clients*) have opened to this
//! server. It queues what is sent on them, and bounds the memory that they hold. Reading them is
//! left to `data_port` and `event_loop`.
//!
//! A client that doesn't read its replies is first no longer read from (backpressure), and then
//! disconnected. When all clients together hold too much, each thread with more than its share
//! disconnects the one that holds most. Routers treat a closed connection as the loss of whatever
//! was in flight, so that never causes a wrong answer.
//!
//! The values of one read share a buffer. Those that a socket doesn't take at once are copied, so
//! that no client keeps more memory than it is charged for.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use huddle_base::Time;
use huddle_net::{FrameWriter, LossProbe, clock};
use huddle_node::CutoffControl;
use huddle_wire::ConnectionId;
use huddle_wire::codec::Message;
use huddle_wire::cutoff::{Cutoffs, Rank};
use huddle_wire::data::{Refusal, Reply, ReplyBody};
use huddle_wire::peer::Precedence;
use rustc_hash::FxHashMap;

use crate::admitted::Admitted;
use crate::unsent::Unsent;

/// A client with this much unsent isn't read from. Guessed.
const BACKLOG_BYTES: usize = 2 << 20;
/// A client with this much unsent has its reads refused, if they were taken earlier. Guessed.
const REFUSING_BYTES: usize = 3 * BACKLOG_BYTES;
/// A client with this much unsent is cut off. Guessed.
const QUEUED_BYTES_MAX: usize = 64 << 20;
/// What all clients together may hold, in unsent frames and in frames partly received. Guessed.
const TOTAL_BYTES_MAX: usize = 256 << 20;
/// The bits of a connection's id above this many hold the number of its thread.
const THREAD_SHIFT: u32 = 48;

struct InboundConnection {
    writer: FrameWriter,
    /// Wakes the task that reads this connection. It also finishes writes that would block.
    task: Waker,
    receiving_bytes: usize,
    is_unflushed: bool,
    /// How long its latest request had waited.
    waited: Duration,
}

impl InboundConnection {
    fn held_bytes(&self) -> usize {
        self.receiving_bytes + self.writer.queued_bytes()
    }

    /// One long reply isn't a backlog, since short ones overtake it.
    fn backlog_bytes(&self) -> usize {
        self.writer.queued_bytes() - self.writer.outbox.first_bulk_bytes()
    }
}

/// What the connections of all threads add up to.
#[derive(Default)]
pub struct Totals {
    /// Connections that are open.
    pub connections: AtomicUsize,
    /// The memory that they hold.
    pub held_bytes: AtomicUsize,
    /// Clients disconnected for holding too much memory, since the start.
    pub cut_off: AtomicU64,
    /// Requests taken on the data port, ever.
    pub requests: AtomicU64,
    /// Those of them that had waited long, or found no room to wait.
    pub requests_old: AtomicU64,
    /// Those that were refused for being over a cutoff.
    pub requests_over_cutoff: AtomicU64,
    /// How often a read was parked until the disk had answered.
    pub fetches: AtomicU64,
    /// What each has yet to be sent.
    pub unsent: Unsent,
    /// Who may stay connected.
    pub admitted: Admitted,
    /// The cutoffs that each thread sends, and since when.
    cutoffs: Mutex<FxHashMap<usize, (Cutoffs, Time)>>,
    /// The threads that have had clients.
    threads: AtomicUsize,
    /// One for each connection to the data port.
    loss_probes: Mutex<FxHashMap<ConnectionId, LossProbe>>,
}

impl Totals {
    /// How long the narrowest read and commit must wait in their routers, at the fullest thread.
    pub fn longest_delays(&self) -> [Duration; 2] {
        let all = self.cutoffs.lock().unwrap_or_else(PoisonError::into_inner);
        let delays = all.values().map(|&(it, since)| {
            [it.reads, it.commits].map(|it| Rank::ONE.wait_for(it.risen(clock::now() - since)))
        });
        delays.fold([Duration::ZERO; 2], |most, it| [most[0].max(it[0]), most[1].max(it[1])])
    }

    /// Whether replies to some router are being lost. It takes a system call for each connection.
    pub fn loses_replies(&self) -> bool {
        self.loss_probes().values().any(LossProbe::is_losing_packets)
    }

    fn loss_probes(&self) -> MutexGuard<'_, FxHashMap<ConnectionId, LossProbe>> {
        self.loss_probes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The open connections of one thread.
pub struct Inbound {
    open: FxHashMap<ConnectionId, InboundConnection>,
    /// Those that have been queued something since the last flush of all.
    unflushed: Vec<ConnectionId>,
    last_id: u64,
    held_bytes: usize,
    pub cutoff: CutoffControl,
    sent_cutoffs: Option<Cutoffs>,
    /// Shared with the other threads.
    pub totals: Arc<Totals>,
}

impl Inbound {
    /// For the thread with this number. The node's own is zero.
    pub fn new(thread: usize, totals: Arc<Totals>) -> Self {
        totals.threads.fetch_add(1, Relaxed);
        let (open, unflushed) = Default::default();
        let cutoff = CutoffControl::default();
        Self {
            open,
            unflushed,
            cutoff,
            sent_cutoffs: None,
            last_id: (thread as u64) << THREAD_SHIFT,
            held_bytes: 0,
            totals,
        }
    }

    /// The number of the thread that has a connection.
    pub fn thread_of(id: ConnectionId) -> usize {
        (id.0 >> THREAD_SHIFT) as usize
    }

    /// Adds a connection that `task` reads.
    pub fn add(&mut self, writer: FrameWriter, task: Waker) -> ConnectionId {
        self.last_id += 1;
        let id = ConnectionId(self.last_id);
        self.open.insert(
            id,
            InboundConnection {
                writer,
                task,
                receiving_bytes: 0,
                is_unflushed: false,
                waited: Duration::ZERO,
            },
        );
        self.totals.connections.fetch_add(1, Relaxed);
        id
    }

    /// The same for a connection to the data port.
    pub fn add_data(&mut self, writer: FrameWriter, task: Waker) -> ConnectionId {
        let probe = writer.loss_probe();
        let id = self.add(writer, task);
        self.totals.loss_probes().extend(probe.map(|probe| (id, probe)));
        id
    }

    /// Drops a connection's queue, and wakes its task so that it ends.
    pub fn remove(&mut self, id: ConnectionId) {
        if let Some(connection) = self.open.remove(&id) {
            self.totals.loss_probes().remove(&id);
            self.totals.unsent.note(id, connection.writer.queued_bytes(), 0);
            self.totals.connections.fetch_sub(1, Relaxed);
            self.note_held(connection.held_bytes(), 0);
            connection.task.wake();
        }
    }

    /// Whether everything queued has been written.
    pub fn is_flushed(&self) -> bool {
        self.open.values().all(|connection| connection.writer.queued_bytes() == 0)
    }

    /// Whether more may be read from a connection; none if it has been closed.
    pub fn has_room(&self, id: ConnectionId) -> Option<bool> {
        self.open.get(&id).map(|connection| connection.backlog_bytes() < BACKLOG_BYTES)
    }

    /// Notes the memory that a connection holds for a frame still arriving, and for parked reads.
    pub fn set_receiving(&mut self, id: ConnectionId, bytes: usize) {
        let Some(connection) = self.open.get_mut(&id) else { return };
        let before = std::mem::replace(&mut connection.receiving_bytes, bytes);
        self.note_held(before, bytes);
        self.shed();
    }

    /// The connection's replies report this wait from now on.
    pub fn set_waited(&mut self, id: ConnectionId, waited: Duration) {
        self.open.entry(id).and_modify(|connection| connection.waited = waited);
    }

    /// Queues a message, unless the connection has been closed.
    pub fn push(&mut self, id: ConnectionId, message: &impl Message) {
        self.push_with(id, message, Precedence::Urgent);
    }

    fn push_with(&mut self, id: ConnectionId, message: &impl Message, precedence: Precedence) {
        let Some(connection) = self.open.get_mut(&id) else { return };
        let before = connection.writer.queued_bytes();
        if before > QUEUED_BYTES_MAX {
            return self.cut_off(id);
        }
        if !std::mem::replace(&mut connection.is_unflushed, true) {
            self.unflushed.push(id);
        }
        connection.writer.outbox.push(message, precedence);
        let after = connection.writer.queued_bytes();
        self.totals.unsent.note(id, before, after);
        self.note_held(before, after);
        self.shed();
    }

    /// Queues a reply of the node's. Reads that have waited together are answered together, too late
    /// for backpressure. Refusing some spares their router the loss of its connection.
    pub fn push_reply(&mut self, id: ConnectionId, mut reply: Reply) {
        let is_full = |inbound: &Self| {
            inbound.open.get(&id).is_some_and(|it| it.backlog_bytes() >= REFUSING_BYTES)
        };
        if is_full(self) && matches!(reply.body, ReplyBody::Read { .. }) {
            self.flush(id);
            if is_full(self) {
                reply.body = ReplyBody::Refused(Refusal::Overloaded);
            }
        }
        self.cutoff.add_wait(reply.waited());
        reply.waited_millis += self.open.get(&id).map_or(0, |it| it.waited.as_millis() as u32);
        reply.cutoffs = self.cutoff.cutoffs();
        if std::mem::replace(&mut self.sent_cutoffs, reply.cutoffs) != reply.cutoffs {
            let mut all = self.totals.cutoffs.lock().unwrap_or_else(PoisonError::into_inner);
            all.insert(Self::thread_of(id), (reply.cutoffs.unwrap_or(Cutoffs::OPEN), clock::now()));
        }
        self.push_with(id, &reply, Precedence::Unordered);
    }

    /// Writes what each socket will take of the messages queued since the last call.
    pub fn flush_all(&mut self) {
        while let Some(id) = self.unflushed.pop() {
            self.flush(id);
        }
    }

    /// Writes what one socket will take. Its task is woken when it will take more.
    pub fn flush(&mut self, id: ConnectionId) {
        let Some(connection) = self.open.get_mut(&id) else { return };
        let (before, backlog_bytes) =
            (connection.writer.queued_bytes(), connection.backlog_bytes());
        let flushed = connection.writer.poll_flush(&mut Context::from_waker(&connection.task));
        connection.writer.outbox.unshare();
        connection.is_unflushed = false;
        let after = connection.writer.queued_bytes();
        if backlog_bytes >= BACKLOG_BYTES && connection.backlog_bytes() < BACKLOG_BYTES {
            connection.task.wake_by_ref();
        }
        self.totals.unsent.note(id, before, after);
        self.note_held(before, after);
        if let Poll::Ready(Err(_)) = flushed {
            self.remove(id);
        }
    }

    fn note_held(&mut self, before: usize, after: usize) {
        if after != before {
            self.held_bytes = self.held_bytes - before + after;
            self.totals.held_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }

    fn shed(&mut self) {
        while self.totals.held_bytes.load(Relaxed) > TOTAL_BYTES_MAX
            && self.held_bytes > TOTAL_BYTES_MAX / self.totals.threads.load(Relaxed)
        {
            let largest = self.open.iter().max_by_key(|(_, connection)| connection.held_bytes());
            let (&id, _) = largest.expect("somebody holds those bytes");
            self.cut_off(id);
        }
    }

    fn cut_off(&mut self, id: ConnectionId) {
        let so_far = self.totals.cut_off.fetch_add(1, Relaxed) + 1;
        if so_far.is_power_of_two() {
            tracing::warn!(so_far, "cut off a caller that held too much memory");
        }
        self.remove(id);
    }
}
