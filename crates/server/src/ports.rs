//! Takes calls on the data port and the peer port.
//!
//! Calls that haven't said hello are few, and the oldest gives way to the newest, so a flood of
//! silent ones can't keep members out. Routers can't take the last connections from servers.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use huddle_net::{Caller, Connection, Hello, Port, Security, Welcome};
use huddle_wire::founding::Sender;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, spawn_local};

use crate::callers::Totals;
use crate::data_port::DataPort;
use crate::event_loop::{self, Shared};

const CONNECTIONS_MAX: usize = 32_768;
const HANDSHAKES_MAX: usize = 1024;
/// How long to wait when the system can't give us a socket.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// What any thread needs in order to admit a caller.
#[derive(Clone)]
pub struct Door {
    /// The cluster's name.
    pub cluster: String,
    /// How callers prove themselves.
    pub security: Security,
    /// How many files this process may have open.
    pub open_files_max: usize,
    /// How many threads share the data port.
    pub threads: usize,
    /// What all threads' callers add up to.
    pub totals: Arc<Totals>,
}

impl Door {
    /// Half of the open files are for callers, and the rest for handshakes, links and disks.
    fn has_room_for(&self, caller: Caller) -> bool {
        let most = CONNECTIONS_MAX.min(self.open_files_max / 2);
        let most = if caller == Caller::Router { most - most / 8 } else { most };
        self.totals.connections.load(Ordering::Relaxed) < most
    }

    fn welcome(&self, server: &Shared) -> Welcome {
        let Sender { server, cluster_id, versions, .. } = server.borrow().node.as_sender();
        Welcome { cluster: self.cluster.clone(), cluster_id, server, versions }
    }
}

/// The calls to one port that one thread has yet to hear a hello from.
pub struct Handshakes {
    door: Rc<Door>,
    port: Port,
    running: VecDeque<JoinHandle<()>>,
}

impl Handshakes {
    /// There are none yet.
    pub fn new(door: Door, port: Port) -> Self {
        Self { door: Rc::new(door), port, running: VecDeque::new() }
    }

    /// Greets a caller, and then has `serve` take over in a task of its own.
    pub fn begin(
        &mut self,
        socket: TcpStream,
        me: Welcome,
        serve: impl AsyncFnOnce(Connection, Hello) + 'static,
    ) {
        let (door, port) = (self.door.clone(), self.port);
        let threads = if port == Port::Data { door.threads } else { 1 };
        self.running.retain(|handshake| !handshake.is_finished());
        if self.running.len() >= (HANDSHAKES_MAX.min(door.open_files_max / 8) / threads).max(1) {
            self.running.pop_front().inspect(|oldest| oldest.abort());
        }
        self.running.push_back(spawn_local(async move {
            match huddle_net::accept(socket, &door.security, &me, port).await {
                Ok((connection, hello)) if door.has_room_for(hello.caller) => {
                    spawn_local(serve(connection, hello));
                }
                Ok(_) => tracing::debug!(?port, "too many connections"),
                // The caller is told why, and logs it. Logging here would let strangers fill the disk.
                Err(error) => tracing::debug!(?port, %error, "a call was refused"),
            }
        }));
    }
}

/// Takes calls on the peer port for ever.
pub async fn serve_peers(door: Door, server: Shared, listener: TcpListener) {
    let mut handshakes = Handshakes::new(door.clone(), Port::Peer);
    loop {
        let (socket, server) = (accept(&listener).await, server.clone());
        handshakes.begin(socket, door.welcome(&server), async move |connection, hello| {
            event_loop::serve_peer(server, connection, hello).await;
        });
    }
}

/// Takes calls on the data port for ever. They go to the reading threads, if there are any.
pub async fn serve_data(door: Door, server: Shared, listener: TcpListener) {
    let mut handshakes = Handshakes::new(door.clone(), Port::Data);
    let (readers, port) = (server.borrow().readers.clone(), DataPort::start(server.clone()));
    loop {
        let (socket, port) = (accept(&listener).await, port.clone());
        let me = door.welcome(&server);
        match &readers {
            Some(readers) => readers.assign(socket, me).await,
            None => handshakes.begin(socket, me, async move |it, _| port.serve(it).await),
        }
    }
}

async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(_) => tokio::time::sleep(ACCEPT_RETRY).await,
        }
    }
}
