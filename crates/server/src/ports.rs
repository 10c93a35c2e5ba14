//! Takes calls on the data port and the peer port.
//!
//! Calls that haven't said hello are few, and the oldest gives way to the newest, so a flood of
//! silent ones can't keep members out. Routers can't take the last connections from servers.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use huddle_net::{Caller, Connection, Error, Hello, Port, Security, Welcome};
use huddle_wire::founding::Sender;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, spawn_local};

use crate::event_loop::{Shared, Source};
use crate::rounds::Rounds;

const CONNECTIONS_MAX: usize = 32_768;
const HANDSHAKES_MAX: usize = 1024;
/// How long to wait when the system can't give us a socket.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// What a port needs in order to admit a caller.
pub struct Door {
    /// Whom the callers reach.
    pub server: Shared,
    /// When those on the data port may work.
    pub rounds: Rc<Rounds>,
    /// The cluster's name.
    pub cluster: String,
    /// How they prove themselves.
    pub security: Security,
    /// How many files this process may have open.
    pub open_files_max: usize,
}

impl Door {
    /// Half of the open files are for callers, and the rest for handshakes, links and disks.
    fn has_room_for(&self, caller: Caller) -> bool {
        let most = CONNECTIONS_MAX.min(self.open_files_max / 2);
        let most = if caller == Caller::Router { most - most / 8 } else { most };
        self.server.borrow().callers.count() < most
    }
}

/// Takes calls for ever.
pub async fn serve(door: Rc<Door>, listener: TcpListener, port: Port) {
    let mut handshakes = VecDeque::<JoinHandle<()>>::new();
    let handshakes_max = HANDSHAKES_MAX.min(door.open_files_max / 8).max(1);
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        handshakes.retain(|handshake| !handshake.is_finished());
        if handshakes.len() >= handshakes_max {
            handshakes.pop_front().inspect(|oldest| oldest.abort());
        }
        handshakes.push_back(spawn_local(greet(door.clone(), socket, port)));
    }
}

async fn greet(door: Rc<Door>, socket: TcpStream, port: Port) {
    let Sender { server, cluster_id } = door.server.borrow().node.as_sender();
    let me = Welcome { cluster: door.cluster.clone(), cluster_id, server };
    match huddle_net::accept(socket, &door.security, &me, port).await {
        Ok((connection, hello)) if door.has_room_for(hello.caller) => {
            spawn_local(read(door.clone(), connection, hello));
        }
        Ok(_) => tracing::debug!(?port, "too many connections"),
        // The caller is told why, and logs it. Logging here would let strangers fill the disk.
        Err(error) => tracing::debug!(?port, %error, "a call was refused"),
    }
}

async fn read(door: Rc<Door>, connection: Connection, hello: Hello) {
    let Hello { port, caller, cluster_id, .. } = hello;
    let Door { server, rounds, .. } = &*door;
    let Connection { mut reader, writer } = connection;
    let task = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let id = server.borrow_mut().callers.add(writer, task);
    let mut source = Source { id, port, caller, cluster_id, behind_since: None };
    let mut turn =
        |context: &mut Context| server.borrow_mut().poll_input(context, &mut source, &mut reader);
    let ended = poll_fn(|context| match port {
        Port::Data => rounds.poll_turn(context, &mut turn),
        Port::Peer => turn(context),
    });
    if let Err(error @ (Error::Malformed(_) | Error::TooLong(_))) = ended.await {
        tracing::debug!(?port, ?caller, %error, "closing a connection");
    }
    server.borrow_mut().handle_closed(id);
}
