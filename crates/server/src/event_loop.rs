//! The one thread of logic: it feeds the node its inputs, and sends what the node says.
//!
//! Each connection has a task that hands the node its frames ([`Server::poll_input`]). One more
//! task ([`drive`]) runs after all that were ready, and advances the node once for the whole batch.
//! All share one thread, so nothing is locked and no message crosses a channel.
//!
//! The clock is read *after* a frame has left the socket, and the node's state can't change during
//! a call. So a lease that holds at that reading covers the read, however long we then stall.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use huddle_net::{Caller, Error, FrameReader, Port, clock};
use huddle_node::Node;
use huddle_wire::codec::{Encoded, Message};
use huddle_wire::founding::{ClusterId, Sender};
use huddle_wire::peer::{Output, PeerMessage};
use huddle_wire::{ConnectionId, ServerId, Time};
use tokio::sync::Notify;
use tokio::time::sleep_until;

use crate::callers::Callers;
use crate::diary::Diary;
use crate::links::Links;

/// The most frames taken from one connection before the others get a turn.
const TURN_FRAMES_MAX: usize = 64;
/// A turn on the data port ends after this long, so that one caller's burst delays no other's reads.
const TURN: Duration = Duration::from_micros(100);
/// A connection that has been behind for this long has its reads refused until it is empty. This is
/// sooner than a router asks a second server under load, so little work is done twice.
const BEHIND_MAX: Duration = Duration::from_millis(100);
/// A link is closed after one to two of these without a message.
const LINK_IDLE: Duration = Duration::from_secs(30);

const DIARY_INTERVAL: Duration = Duration::from_millis(50);

/// The server, as its tasks share it.
pub type Shared = Rc<RefCell<Server>>;

/// A node and its sockets.
pub struct Server {
    /// The logic.
    pub node: Node,
    /// Connections to us.
    pub callers: Callers,
    /// Connections to other servers.
    pub links: Links,
    /// Asks for the node to be advanced.
    pub wake: Arc<Notify>,
    /// Frames taken on the data port, ever.
    pub requests: u64,
    /// Those of them that found their connection far behind.
    pub requests_old: u64,
    /// Frames taken from routers on the peer port, ever.
    pub controls: u64,
    /// The last map sent to a server, by version. A new one goes to all, and they share its bytes.
    map_frame: (u64, Encoded),
}

/// One connection, as its reading task knows it.
pub struct Source {
    /// Its number.
    pub id: ConnectionId,
    /// The port that it reached.
    pub port: Port,
    /// Who opened it.
    pub caller: Caller,
    /// The cluster that it said it belongs to.
    pub cluster_id: Option<ClusterId>,
    /// Since when requests have been waiting on it without a break.
    pub behind_since: Option<Time>,
}

impl Server {
    /// A server without connections. The node's disks must notify `wake`.
    pub fn new(node: Node, links: Links, wake: Arc<Notify>) -> Self {
        Self {
            node,
            callers: Callers::default(),
            links,
            wake,
            requests: 0,
            requests_old: 0,
            controls: 0,
            map_frame: Default::default(),
        }
    }

    /// Does what can be done for one connection. Ready once the connection is finished.
    pub fn poll_input(
        &mut self,
        context: &mut Context,
        source: &mut Source,
        reader: &mut FrameReader,
    ) -> Poll<Result<(), Error>> {
        self.callers.flush(source.id);
        let result = self.take_frames(context, source, reader);
        self.callers.set_receiving(source.id, reader.held_bytes());
        self.callers.flush_all();
        result
    }

    fn take_frames(
        &mut self,
        context: &mut Context,
        &mut Source { id, port, caller, cluster_id, ref mut behind_since }: &mut Source,
        reader: &mut FrameReader,
    ) -> Poll<Result<(), Error>> {
        let ends = clock::now() + TURN;
        for _ in 0..TURN_FRAMES_MAX {
            if !self.callers.has_room(id).ok_or(Error::Closed)? {
                return Poll::Pending;
            }
            let Poll::Ready(frame) = reader.poll_frame(context)? else {
                *behind_since = None;
                return Poll::Pending;
            };
            let now = clock::now();
            match (port, caller) {
                (Port::Data, _) => {
                    self.requests += 1;
                    if now - *behind_since.get_or_insert(now) > BEHIND_MAX {
                        self.requests_old += 1;
                        self.node.handle_old_request(now, id, Message::decode(frame)?);
                    } else {
                        self.node.handle_request(now, id, Message::decode(frame)?);
                    }
                }
                (_, Caller::Router) => {
                    self.controls += 1;
                    self.node.handle_control(now, id, Message::decode(frame)?);
                }
                (_, Caller::Server(server)) => {
                    let sender = Sender { server, cluster_id };
                    self.node.handle_peer(now, sender, Message::decode(frame)?);
                }
            }
            self.queue_outputs();
            self.wake.notify_one();
            if port == Port::Data && reader.has_frame() && clock::now() >= ends {
                break;
            }
        }
        // This wakes the task only after those whose sockets have become ready meanwhile.
        _ = pin!(tokio::task::yield_now()).poll(context);
        Poll::Pending
    }

    /// Forgets a connection that has ended.
    pub fn handle_closed(&mut self, id: ConnectionId) {
        self.callers.remove(id);
        self.node.handle_closed(id);
        self.wake.notify_one();
    }

    /// Whether nothing is waiting to be written.
    pub fn is_flushed(&self) -> bool {
        self.callers.is_flushed() && self.links.is_flushed()
    }

    fn advance(&mut self, now: Time) {
        self.node.set_wall_clock(clock::wall_clock());
        self.node.advance(now);
        self.queue_outputs();
        self.callers.flush_all();
    }

    fn queue_outputs(&mut self) {
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Reply(to, reply) => self.callers.push(to, &reply),
                Output::Notice(to, notice) => self.callers.push(to, &notice),
                Output::Peer(to, message) => self.send(to, &message),
            }
        }
    }

    fn send(&mut self, to: ServerId, message: &PeerMessage) {
        self.links.call_as(self.node.as_sender());
        let Some(address) = self.node.peer_address(to) else { return };
        let PeerMessage::Map(map) = message else { return self.links.push(to, address, message) };
        if self.map_frame.0 != map.version {
            self.map_frame = (map.version, Encoded(message.to_bytes()));
        }
        self.links.push(to, address, &self.map_frame.1);
    }
}

/// Advances the node after every batch of inputs, when a disk has made progress, and when its
/// timeout is due. It never returns.
pub async fn drive(server: Shared) {
    let wake = server.borrow().wake.clone();
    let mut sweep_at = clock::now() + LINK_IDLE;
    let (mut diary, mut diary_at) = (Diary::default(), Time::ZERO);
    let mut timer_at = Time::NEVER;
    let mut timer = pin!(sleep_until(clock::instant(timer_at)));
    loop {
        let now = clock::now();
        let due = {
            let mut server = server.borrow_mut();
            server.advance(now);
            if now >= diary_at {
                diary.update(&server.node, now);
                diary_at = now + DIARY_INTERVAL;
            }
            if now >= sweep_at {
                server.links.close_idle();
                sweep_at = now + LINK_IDLE;
            }
            server.node.poll_timeout().min(sweep_at)
        };
        if due <= now {
            tokio::task::yield_now().await;
            continue;
        }
        if due != timer_at {
            timer.as_mut().reset(clock::instant(due));
            timer_at = due;
        }
        tokio::select! {
            biased;
            () = wake.notified() => {}
            () = &mut timer => timer_at = Time::NEVER,
        }
    }
}
