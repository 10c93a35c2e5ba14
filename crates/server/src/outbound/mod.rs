//! The connections (*links*) on which this server sends to others.
//!
//! A link is opened by the first message for a server, and closed once it has been idle for a
//! while. Protocol logic repeats whatever matters, so a link drops messages freely: when its queue
//! is full, when it can't connect, and when it breaks. Urgent messages, such as pings, overtake a long
//! queue, so that bulk on a slow link doesn't pass for a dead server.
//!
//! Two servers *share* one connection when they can: the one with the higher id sends on the
//! connection that the other has opened, first saying who it is. TCP's acknowledgements then ride
//! on the answers. On a connection that goes one way, each message costs a second packet.

mod link;

use std::cell::RefCell;
use std::rc::Rc;

use huddle_net::{Caller, FrameWriter, Hello, Port, Security};
use huddle_wire::codec::Message;
use huddle_wire::founding::Sender;
use huddle_wire::peer::Precedence;
use huddle_wire::usage::Packets;
use huddle_wire::{ConnectionId, KeyHash, ServerEntry, ServerId};
use rustc_hash::FxHashMap;
use tokio::task::{JoinHandle, spawn_local};

pub use self::link::Deliver;
use self::link::{Call, Queue, Servers};

/// Messages for a server that has this much unsent are dropped. Derived: short ones still follow the longest.
const QUEUED_BYTES_MAX: usize = huddle_wire::limits::FRAME_BYTES_MAX;

struct Link {
    to: ServerId,
    address: String,
    queue: Rc<RefCell<Queue>>,
    task: JoinHandle<()>,
    /// The inbound connection that it writes on, unless it has its own.
    shares: Option<ConnectionId>,
    broken_links: Servers,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
        self.broken_links.borrow_mut().insert(self.to);
    }
}

/// The unused half of a connection that another server has opened.
struct WayBack {
    connection: ConnectionId,
    caller: Sender,
    writer: FrameWriter,
}

/// This server's links.
pub struct Outbound {
    /// The cluster's name.
    cluster: String,
    me: Sender,
    security: Security,
    deliver: Deliver,
    open: FxHashMap<ServerId, Link>,
    ways_back: FxHashMap<ServerId, WayBack>,
    closed_ports: Servers,
    broken_links: Servers,
    /// Messages handed over, ever.
    pub sent: u64,
    /// Those of them that found a full queue.
    pub dropped: u64,
}

impl Outbound {
    /// No links yet, for the server `me` of the cluster called `cluster`.
    pub fn new(cluster: String, me: Sender, security: Security, deliver: Deliver) -> Self {
        let (open, ways_back, closed_ports, broken_links) = Default::default();
        Self {
            cluster,
            me,
            security,
            deliver,
            open,
            ways_back,
            closed_ports,
            broken_links,
            sent: 0,
            dropped: 0,
        }
    }

    /// Closes every link if the handshakes that opened them no longer describe this server.
    pub fn set_identity(&mut self, me: Sender) {
        let mut before = std::mem::replace(&mut self.me, me);
        // Peers get a higher minimum from the map, so finalizing an upgrade breaks no connection.
        before.versions.minimum = before.versions.minimum.and(me.versions.minimum);
        if before != me {
            self.open.clear();
        }
    }

    /// Whether to send to this caller on the connection that it has opened.
    /// Of two machines with one id, the first keeps its place.
    pub fn wants_way_back(&self, caller: Sender) -> bool {
        let known = self.ways_back.get(&caller.server);
        caller.server < self.me.server
            && caller.versions.minimum.is_some()
            && known.is_none_or(|it| it.caller.address_hash == caller.address_hash)
    }

    /// Takes the writing half of such a connection. It must be told when that has ended.
    pub fn add_way_back(&mut self, connection: ConnectionId, caller: Sender, writer: FrameWriter) {
        self.ways_back.insert(caller.server, WayBack { connection, caller, writer });
    }

    /// A connection that `caller` opened has ended.
    pub fn remove_way_back(&mut self, connection: ConnectionId, caller: ServerId) {
        if self.ways_back.get(&caller).is_some_and(|it| it.connection == connection) {
            self.ways_back.remove(&caller);
        }
        if self.open.get(&caller).is_some_and(|link| link.shares == Some(connection)) {
            self.open.remove(&caller);
        }
    }

    /// Queues a message. It is written once the caller yields, with any others queued by then.
    pub fn push(
        &mut self,
        to: ServerId,
        address: &str,
        message: &impl Message,
        precedence: Precedence,
    ) {
        if let Some(way_back) = self.take_way_back(to, address) {
            self.open.insert(to, self.share(way_back, address));
        } else if self.open.get(&to).is_none_or(|link| link.address != address) {
            self.open.insert(to, self.call(to, address));
        }
        self.sent += 1;
        let mut queue = self.open[&to].queue.borrow_mut();
        queue.is_used = true;
        let is_urgent = precedence == Precedence::Urgent;
        let bytes = if is_urgent { queue.frames.prompt_bytes() } else { queue.frames.len() };
        if bytes > QUEUED_BYTES_MAX {
            self.dropped += 1;
            return;
        }
        queue.frames.push(message, precedence);
        if let Some(task) = queue.task.take() {
            task.wake();
        }
    }

    /// Writes what was just pushed for `to`, as far as that takes no wait.
    pub fn write_now(&self, to: ServerId) {
        self.open.get(&to).inspect(|link| link.queue.borrow_mut().write_now());
    }

    /// Whether bulk waits for `to`, which urgent messages overtake.
    pub fn is_backed_up(&self, to: ServerId) -> bool {
        self.open.get(&to).is_some_and(|link| link.queue.borrow().frames.first_bulk_bytes() > 0)
    }

    /// What has been sent to `to` since the last call.
    pub fn take_packets(&self, to: ServerId) -> Packets {
        let take = |link: &Link| Some(link.queue.borrow_mut().losses.as_mut()?.take());
        self.open.get(&to).and_then(take).unwrap_or_default()
    }

    /// Whether either of the next two has anything.
    pub fn has_news(&self) -> bool {
        !self.closed_ports.borrow().is_empty() || !self.broken_links.borrow().is_empty()
    }

    /// The next server at whose address a call has found nobody listening.
    pub fn poll_closed_port(&self) -> Option<ServerId> {
        self.closed_ports.borrow_mut().pop_first()
    }

    /// The next server to which a connection has ended or failed, with whatever was on its way.
    pub fn poll_broken_link(&self) -> Option<ServerId> {
        self.broken_links.borrow_mut().pop_first()
    }

    /// Calls `server`'s data port as a router would, only to see that it answers there.
    pub fn try_data_port(
        &self,
        server: &ServerEntry,
    ) -> impl Future<Output = Result<(), String>> + use<> {
        // It names no cluster's id, or a server with an empty folder would refuse.
        let (cluster, id) = (Some(self.cluster.clone()), Some(server.id));
        let hello = Hello { cluster, server: id, ..Hello::from_router(Port::Data) };
        let (address, security, ours) =
            (server.address.clone(), self.security.clone(), self.me.cluster_id);
        let is_me = server.id == self.me.server;
        async move {
            // A machine may be unable to reach its own address, and if it can, that shows nothing.
            if is_me {
                return Ok(());
            }
            let called = huddle_net::connect(&address, &security, &hello).await;
            match called.map_err(|error| error.to_string())?.1.cluster_id.zip(ours) {
                Some((theirs, ours)) if theirs != ours => {
                    Err("another cluster's server is there".into())
                }
                _ => Ok(()),
            }
        }
    }

    /// Closes the links that have had no message since the last call. A shared one is its caller's
    /// to close.
    pub fn close_idle(&mut self) {
        let was_used = |link: &Link| std::mem::take(&mut link.queue.borrow_mut().is_used);
        self.open.retain(|_, link| link.shares.is_some() || was_used(link));
    }

    /// How many connections it has opened, or is opening.
    pub fn count(&self) -> usize {
        self.open.values().filter(|link| link.shares.is_none()).count()
    }

    /// Whether everything queued has been written or dropped.
    pub fn is_flushed(&self) -> bool {
        self.open.values().all(|link| link.queue.borrow().frames.is_empty())
    }

    /// The caller must be the very machine that would be called. A link of this server's own is
    /// given up only once it has nothing left to send.
    fn take_way_back(&mut self, to: ServerId, address: &str) -> Option<WayBack> {
        let caller = self.ways_back.get(&to)?.caller;
        let is_busy = |link: &Link| link.shares.is_none() && !link.queue.borrow().frames.is_empty();
        let is_fit = caller.address_hash == KeyHash::of(address.as_bytes()).0
            && caller.cluster_id == self.me.cluster_id
            && !self.open.get(&to).is_some_and(is_busy);
        is_fit.then(|| self.ways_back.remove(&to))?
    }

    fn share(&self, way_back: WayBack, address: &str) -> Link {
        let queue = Rc::<RefCell<Queue>>::default();
        let task = spawn_local(link::write_back(way_back.writer, self.me, queue.clone()));
        let (to, broken_links) = (way_back.caller.server, self.broken_links.clone());
        let shares = Some(way_back.connection);
        Link { to, address: address.to_owned(), queue, task, shares, broken_links }
    }

    fn call(&self, to: ServerId, address: &str) -> Link {
        let hello = Hello {
            cluster: Some(self.cluster.clone()),
            cluster_id: self.me.cluster_id,
            caller: Caller::Server(self.me.server),
            port: Port::Peer,
            server: Some(to),
            versions: self.me.versions,
            address_hash: self.me.address_hash,
            generation: Some(self.me.generation),
            proof: None,
        };
        let (security, deliver) = (self.security.clone(), self.deliver.clone());
        let (closed_ports, broken_links) = (self.closed_ports.clone(), self.broken_links.clone());
        let call = Call {
            address: address.to_owned(),
            security,
            hello,
            deliver,
            closed_ports,
            broken_links,
        };
        let queue = Rc::<RefCell<Queue>>::default();
        let task = spawn_local(link::run(call, queue.clone()));
        let broken_links = self.broken_links.clone();
        Link { to, address: address.to_owned(), queue, task, shares: None, broken_links }
    }
}
