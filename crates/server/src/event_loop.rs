//! The thread that runs the node: it hands the node its inputs, and sends its outputs.
//!
//! Each connection has a task that hands the node its frames. One more task ([`drive`]) runs after
//! all that were ready, and advances the node once for the whole batch, if that needs it. All share one thread, so
//! nothing is locked. With more threads, the data port's connections go to `readers` instead.
//!
//! The clock is read *after* a frame has left the socket, and the node's state can't change during
//! a call. So the read is judged by a time at which it was waiting, however long we then stall.
//!
//! Invariant: the node's state is published to the readers before any of its output is queued.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_net::{Alarm, Caller, Connection, Error, FrameReader, FrameWriter, Hello, clock};
use huddle_node::{Node, Turn};
use huddle_store::Fetch;
use huddle_wire::codec::{Encoded, Message};
use huddle_wire::data::{Reply, Request, RequestBody};
use huddle_wire::founding::{Sender, Stranger};
use huddle_wire::generation::Generation;
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::rolling::Stop;
use huddle_wire::{ConnectionId, ServerId};
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::cpu::CpuMeter;
use crate::data_port::RequestHandler;
use crate::inbound::Inbound;
use crate::outbound::{Deliver, Outbound};
use crate::ports::AcceptConfig;
use crate::readers::{Readers, ToNode};
use crate::status_log::StatusLog;
use crate::waits::WaitMeter;

/// The most frames taken from one connection before the others get a turn. Guessed.
pub const TURN_FRAMES_MAX: usize = 64;
/// Requests from the reading threads get the node for this long at a time. Guessed.
const READERS_TURN: Duration = Duration::from_millis(1);
/// An outbound connection is closed after one to two of these without a message. Guessed.
const LINK_IDLE: Duration = Duration::from_secs(30);

/// How often the status is checked for changes to log. Guessed.
const STATUS_LOG_INTERVAL: Duration = Duration::from_millis(50);

/// The server, as its tasks share it.
pub type Shared = Rc<RefCell<Server>>;

/// A node and its sockets.
pub struct Server {
    /// The protocol's state machine.
    pub node: Node,
    /// Connections to us.
    pub inbound: Inbound,
    /// Connections to other servers.
    pub outbound: Outbound,
    /// Asks for the node to be advanced.
    pub wake: Arc<Notify>,
    /// Told when a roll wants the server to stop cleanly.
    pub stop: Rc<Notify>,
    /// Asks for a brief turn only.
    nudge: Arc<Notify>,
    /// The threads that answer reads, unless this one does.
    pub readers: Option<Rc<Readers>>,
    /// How long the latest request from those threads had waited for this one.
    waited: Duration,
    /// Frames taken from routers on the peer port, ever.
    pub controls: u64,
    /// The last map sent to a server, by version. A new one goes to all, and they share its bytes.
    map_frame: (u64, Encoded),
}

impl Server {
    /// A server without connections. A cell's disk must notify `nudge`, and the coordinator's `wake`.
    pub fn new(node: Node, config: &AcceptConfig, [wake, nudge]: [Arc<Notify>; 2]) -> Shared {
        Rc::new_cyclic(|server: &Weak<RefCell<Self>>| {
            let server = server.clone();
            let deliver: Deliver = Rc::new(move |sender, frame| {
                server.upgrade().ok_or(Error::Closed)?.borrow_mut().handle_peer(sender, frame)
            });
            config.totals.admitted.follow(node.as_sender());
            let (cluster, security) = (config.cluster.clone(), config.security.clone());
            let outbound = Outbound::new(cluster, node.as_sender(), security, deliver);
            let (inbound, map_frame) = (Inbound::new(0, config.totals.clone()), Default::default());
            RefCell::new(Self {
                node,
                inbound,
                outbound,
                wake,
                stop: Rc::default(),
                nudge,
                readers: None,
                waited: Duration::ZERO,
                controls: 0,
                map_frame,
            })
        })
    }

    /// Does what can be done for one connection to the peer port. Ready once it is finished.
    fn poll_peer(
        &mut self,
        context: &mut Context,
        (id, sender): (ConnectionId, Option<Sender>),
        reader: &mut FrameReader,
    ) -> Poll<Result<(), Error>> {
        for _ in 0..TURN_FRAMES_MAX {
            if !self.inbound.has_room(id).ok_or(Error::Closed)? {
                return Poll::Pending;
            }
            let frame = ready!(reader.poll_frame(context))?;
            if let Some(sender) = sender {
                self.handle_peer(sender, frame)?;
            } else {
                self.controls += 1;
                self.node.handle_control(clock::now(), id, Message::decode(frame)?);
                self.after_input();
            }
        }
        // This wakes the task only after those whose sockets have become ready meanwhile.
        _ = pin!(tokio::task::yield_now()).poll(context);
        Poll::Pending
    }

    /// Takes a frame from another server, whichever of the two opened the connection.
    pub fn handle_peer(&mut self, sender: Sender, frame: Bytes) -> Result<(), Error> {
        let message = Message::decode(frame)?;
        // The answer tells the time of day, and leaves without a turn.
        let is_check = matches!(&message, PeerMessage::Cell { message, .. } if message.is_check());
        if is_check {
            self.node.set_wall_clock(clock::wall_clock());
        }
        let turn = self.node.receive(clock::now(), sender, message);
        if let Some(id) = self.node.poll_duplicate_id() {
            tracing::warn!(%id, "two machines have one --id: ignoring the later one");
        }
        self.ask_for(turn);
        // Nor does it wait for the entries that have come with the question to be applied.
        if is_check {
            self.outbound.write_now(sender.server);
        }
        Ok(())
    }

    fn ask_for(&mut self, turn: Turn) {
        if turn == Turn::Whole {
            return self.after_input();
        }
        self.queue_outputs();
        if turn == Turn::Brief {
            self.nudge.notify_one();
        }
    }

    /// Takes a caller's hello, before it is admitted, or none from an earlier release. The node hears no more of
    /// one that isn't admitted.
    pub fn note_call(&mut self, hello: Option<&Hello>, cluster: &str) {
        let Some(hello) = hello else {
            return self.node.handle_stranger(clock::now(), Stranger::EarlierRelease);
        };
        if let (Caller::Router, Some(id)) = (hello.caller, hello.cluster_id)
            && hello.cluster.as_ref().is_none_or(|name| name == cluster)
        {
            self.node.handle_stranger(clock::now(), Stranger::Router(id));
        }
        let own = self.node.as_sender().versions;
        if let Some(sender) = sender_of(hello).filter(|it| !own.suit(it.versions)) {
            self.node.handle_refused_peer(sender);
            self.after_input();
        }
    }

    /// Adds a connection to the peer port. Its writing half may become the link to its caller.
    fn add_peer(
        &mut self,
        sender: Option<Sender>,
        writer: FrameWriter,
        task: Waker,
    ) -> ConnectionId {
        let Some(caller) = sender.filter(|&it| self.outbound.wants_way_back(it)) else {
            return self.inbound.add(writer, task);
        };
        let unused = Connection::new(tokio::io::empty(), tokio::io::sink()).writer;
        let id = self.inbound.add(unused, task);
        self.outbound.add_way_back(id, caller, writer);
        id
    }

    /// Whether nothing is waiting to be written.
    pub fn is_flushed(&self) -> bool {
        self.inbound.is_flushed() && self.outbound.is_flushed()
    }

    fn after_input(&mut self) {
        self.inbound.totals.admitted.follow(self.node.as_sender());
        self.queue_outputs();
        self.wake.notify_one();
    }

    fn queue_outputs(&mut self) {
        if let Some(first) = self.node.poll_output() {
            self.publish_and_queue(Some(first));
        }
    }

    fn advance(&mut self, now: Time) {
        if let Some(readers) = &self.readers {
            readers
                .take_served()
                .into_iter()
                .for_each(|served| self.node.handle_served(now, served));
            self.node.handle_arrivals(now, readers.last_arrival());
        }
        self.node.set_wall_clock(clock::wall_clock());
        self.node.set_backed_up_routers(self.inbound.totals.unsent.backed_up());
        self.node.check_replies(now, || self.inbound.totals.loses_replies());
        self.node.check_links(now, |server| self.outbound.take_packets(server));
        while let Some(server) = self.outbound.poll_closed_port() {
            self.node.handle_closed_port(server);
        }
        while let Some(server) = self.outbound.poll_broken_link() {
            self.node.handle_broken_link(server);
        }
        self.node.advance(now);
        if let Some(version) = self.node.unsupported_version() {
            tracing::error!(%version, "stopping: the cluster's format version needs a newer release");
            std::process::exit(1);
        }
        match self.node.asked_stop() {
            Some(Stop::InWave) => self.stop.notify_one(),
            Some(Stop::Odd(cell)) => {
                tracing::error!(%cell, "stopping, to come back empty: its table differs from both peers'");
                std::process::exit(1);
            }
            None => {}
        }
        self.inbound.totals.admitted.follow(self.node.as_sender());
        self.end_turn();
    }

    /// Says whether that was enough.
    fn advance_briefly(&mut self, now: Time) -> bool {
        self.node.set_wall_clock(clock::wall_clock());
        let is_enough = !self.outbound.has_news() && self.node.advance_briefly(now);
        if is_enough {
            self.end_turn();
        }
        is_enough
    }

    fn end_turn(&mut self) {
        let first = self.node.poll_output();
        self.publish_and_queue(first);
        self.node.note_backed_up_links(|server| self.outbound.is_backed_up(server));
        self.inbound.flush_all();
        while let Some(fetch) = self.node.poll_fetch() {
            let wake = self.wake.clone();
            tokio::task::spawn_blocking(move || {
                fetch.run();
                wake.notify_one();
            });
        }
    }

    /// Every output passes through here.
    fn publish_and_queue(&mut self, mut next: Option<Output>) {
        if let Some(readers) = &self.readers {
            readers.publish(self.node.reader());
        }
        while let Some(output) = next {
            match (output, &self.readers) {
                (Output::Reply(to, reply), Some(readers)) => readers
                    .reply(to, Reply { waited_millis: self.waited.as_millis() as u32, ..reply }),
                (Output::Reply(to, reply), None) => self.inbound.push_reply(to, reply),
                (Output::Notice(to, notice), _) => self.inbound.push(to, &notice),
                (Output::Peer(to, message @ PeerMessage::Reached(..)), _) => {
                    // The replies that follow it are written at once, or by other threads.
                    self.send(to, &message);
                    self.outbound.write_now(to);
                }
                (Output::Peer(to, message), _) => self.send(to, &message),
            }
            next = self.node.poll_output();
        }
    }

    fn send(&mut self, to: ServerId, message: &PeerMessage) {
        let me = self.node.as_sender();
        self.outbound.set_identity(me);
        let Some(address) = self.node.peer_address(to) else { return };
        let PeerMessage::Map(map) = message else {
            return self.outbound.push(to, address, message, message.precedence());
        };
        if self.map_frame.0 != map.version {
            self.map_frame = (map.version, Encoded(message.to_bytes()));
        }
        self.outbound.push(to, address, &self.map_frame.1, message.precedence());
    }
}

impl RequestHandler for Server {
    fn inbound(&mut self) -> &mut Inbound {
        &mut self.inbound
    }

    fn missing(&self, request: &Request) -> Option<Fetch> {
        let RequestBody::Read(read) = &request.body else { return None };
        self.node.cell()?.missing(read)
    }

    fn answer(&mut self, connection: ConnectionId, request: Request, _: usize) {
        self.node.set_wall_clock(clock::wall_clock());
        let turn = self.node.receive_request(clock::now(), connection, request);
        self.ask_for(turn);
    }

    fn answer_old(&mut self, connection: ConnectionId, request: Request, _: usize) {
        self.node.set_wall_clock(clock::wall_clock());
        self.node.handle_old_request(clock::now(), connection, request);
        self.after_input();
    }

    fn handle_closed(&mut self, connection: ConnectionId) {
        self.inbound.remove(connection);
        self.node.handle_closed(connection);
        self.wake.notify_one();
    }
}

fn sender_of(hello: &Hello) -> Option<Sender> {
    let &Hello { caller, cluster_id, versions, address_hash, generation, .. } = hello;
    match caller {
        Caller::Server(server) => Some(Sender {
            server,
            cluster_id,
            versions,
            address_hash,
            generation: generation.unwrap_or_default(),
        }),
        Caller::Router => None,
    }
}

/// Serves one connection to the peer port until it ends.
pub async fn serve_peer(
    server: Shared,
    connection: Connection,
    hello: Hello,
    generation: Generation,
) {
    let Connection { mut reader, writer } = connection;
    let task = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let (caller, sender) = (hello.caller, sender_of(&hello));
    let id = server.borrow_mut().add_peer(sender, writer, task);
    let ended = poll_fn(|context| {
        let mut server = server.borrow_mut();
        server.inbound.flush(id);
        let result = server.poll_peer(context, (id, sender), &mut reader);
        server.inbound.set_receiving(id, reader.held_bytes());
        server.inbound.flush_all();
        result
    });
    let generation_ends = server.borrow().inbound.totals.admitted.end_of(generation, &hello);
    let ended = tokio::select! {
        biased;
        () = generation_ends => Ok(()),
        ended = ended => ended,
    };
    if let Err(error @ (Error::Malformed(_) | Error::TooLong(_))) = ended {
        tracing::debug!(?caller, %error, "closing a connection to the peer port");
    }
    sender.inspect(|it| server.borrow_mut().outbound.remove_way_back(id, it.server));
    server.borrow_mut().handle_closed(id);
}

/// Hands the node what the reading threads can't answer themselves. It never returns.
pub async fn serve_readers(server: Shared, mut from_threads: UnboundedReceiver<ToNode>) {
    let mut turn_ends = Time::ZERO;
    while let Some(message) = from_threads.recv().await {
        match message {
            ToNode::Request(connection, request, _place, queued_at) => {
                let mut server = server.borrow_mut();
                server.waited = clock::now() - queued_at;
                server.answer(connection, request, 0)
            }
            ToNode::Closed(connection) => server.borrow_mut().handle_closed(connection),
        }
        // A backlog must not keep the node from its peers.
        if !from_threads.is_empty() && clock::now() >= turn_ends {
            tokio::task::yield_now().await;
            turn_ends = clock::now() + READERS_TURN;
        }
    }
}

/// Makes the calls with which the coordinator tries servers' data addresses.
fn try_data_ports(shared: &Shared) {
    let mut server = shared.borrow_mut();
    while let Some(called) = server.node.poll_data_port_call() {
        let (call, shared) = (server.outbound.try_data_port(&called), shared.clone());
        tokio::task::spawn_local(async move {
            let result = call.await;
            let mut server = shared.borrow_mut();
            if server.node.handle_data_port_call(clock::now(), &called, result.clone())
                && let Err(error) = result
            {
                let (id, address) = (called.id.0, called.address);
                tracing::warn!(id, address, error, "a server doesn't answer at its data address");
            }
            server.wake.notify_one();
        });
    }
}

/// Advances the node after every batch of inputs, when a disk has made progress, and when its
/// timeout is due. It never returns.
pub async fn drive(server: Shared, mut cpu_meter: CpuMeter, mut alarm: Alarm) {
    let (wake, nudge) = (server.borrow().wake.clone(), server.borrow().nudge.clone());
    let mut sweep_at = clock::now() + LINK_IDLE;
    let (mut status_log, mut status_log_at) = (StatusLog::default(), Time::ZERO);
    let mut wait_meter = WaitMeter::new();
    loop {
        let now = clock::now();
        wait_meter.note_turn(now);
        let mut due = {
            let mut server = server.borrow_mut();
            if let Some(cpu) = cpu_meter.read(now) {
                server.node.handle_cpu_time(now, cpu);
                if !server.inbound.totals.longest_delays()[0].is_zero() {
                    server.node.note_full(now);
                }
                server.node.handle_thread_time(now, wait_meter.read(cpu_meter.thread_time()));
            }
            server.advance(now);
            if now >= status_log_at {
                let oldest = server.inbound.totals.admitted.oldest_router();
                server.node.set_oldest_caller(oldest);
                status_log.update(&server.node, now);
                status_log_at = now + STATUS_LOG_INTERVAL;
            }
            if now >= sweep_at {
                server.outbound.close_idle();
                sweep_at = now + LINK_IDLE;
            }
            server.node.poll_timeout().min(sweep_at)
        };
        wait_meter.note_due(due.max(now));
        try_data_ports(&server);
        if due <= now {
            tokio::task::yield_now().await;
            continue;
        }
        alarm.set(now, due);
        let mut woken = pin!(wake.notified());
        loop {
            tokio::select! {
                biased;
                () = &mut woken => break,
                () = alarm.rings() => break,
                () = nudge.notified() => {}
            }
            let (now, mut server) = (clock::now(), server.borrow_mut());
            if due <= now || !server.advance_briefly(now) {
                break;
            }
            due = server.node.poll_timeout().min(sweep_at);
            if due <= now {
                break;
            }
            wait_meter.note_due(due);
            alarm.set(now, due);
        }
    }
}
