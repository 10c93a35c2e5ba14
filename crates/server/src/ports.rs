//! Accepts connections to the data port and the peer port, and runs their handshakes.
//!
//! Invariants: unfinished handshakes are bounded, and the oldest is dropped for the newest, so a
//! flood of silent connections can't keep members out. An eighth of the connections is reserved for
//! servers, so routers can't use them all. TLS is done before a call gets here, on threads that do
//! nothing else (see [`Listener`]).

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use huddle_net::{
    Call, Caller, Connection, HANDSHAKE_TIMEOUT, Hello, Listener, Port, Security, StrangerLimits,
    Welcome,
};
use huddle_wire::founding::Sender;
use tokio::net::TcpListener;
use tokio::task::{JoinHandle, spawn_local};

use crate::data_port::DataPort;
use crate::event_loop::{self, Shared};
use crate::inbound::Totals;

/// The most inbound connections, if the limit on open files allows. Guessed.
const CONNECTIONS_MAX: usize = 32_768;
/// The most unfinished handshakes on one port. Guessed.
const HANDSHAKES_MAX: usize = 1024;
/// The memory of unfinished TLS handshakes on one port. Derived: that many honest ones fit.
const HANDSHAKES_BYTES_MAX: usize = 16 << 20;

/// What any thread needs in order to admit a client.
#[derive(Clone)]
pub struct AcceptConfig {
    /// The cluster's name.
    pub cluster: String,
    /// How clients are authenticated.
    pub security: Security,
    /// How many files this process may have open.
    pub open_files_max: usize,
    /// How many threads share the data port.
    pub threads: usize,
    /// What all threads' clients add up to.
    pub totals: Arc<Totals>,
}

impl AcceptConfig {
    /// Takes members' calls on `port`.
    pub fn listener(&self, port: TcpListener) -> std::io::Result<Listener> {
        let limits = StrangerLimits {
            count_max: self.handshakes_max(),
            bytes_max: HANDSHAKES_BYTES_MAX,
            timeout: HANDSHAKE_TIMEOUT,
        };
        Listener::new(port, self.security.acceptor(), limits)
    }

    fn handshakes_max(&self) -> usize {
        HANDSHAKES_MAX.min(self.open_files_max / 8)
    }

    /// Half of the open files are for inbound connections, and the rest for handshakes, links and
    /// disks.
    fn has_room_for(&self, caller: Caller) -> bool {
        let most = CONNECTIONS_MAX.min(self.open_files_max / 2);
        let most = if caller == Caller::Router { most - most / 8 } else { most };
        self.totals.connections.load(Ordering::Relaxed) < most
    }

    fn welcome(&self, server: &Shared) -> Welcome {
        let Sender { server, cluster_id, versions, generation, .. } =
            server.borrow().node.as_sender();
        Welcome { cluster: self.cluster.clone(), cluster_id, server, versions, generation }
    }
}

/// The handshakes that one thread is running on one port.
pub struct Handshakes {
    accept_config: Rc<AcceptConfig>,
    port: Port,
    running: VecDeque<JoinHandle<()>>,
}

impl Handshakes {
    /// There are none yet.
    pub fn new(accept_config: AcceptConfig, port: Port) -> Self {
        Self { accept_config: Rc::new(accept_config), port, running: VecDeque::new() }
    }

    /// Runs a connection's handshake, and then has `serve` take over in a task of its own. `screen` sees every
    /// caller's hello first, or none if that is of an earlier release.
    pub fn begin(
        &mut self,
        call: Call,
        me: Welcome,
        screen: impl Fn(Option<&Hello>) -> Result<(), String> + 'static,
        serve: impl AsyncFnOnce(Connection, Hello) + 'static,
    ) {
        let (accept_config, port) = (self.accept_config.clone(), self.port);
        let threads = if port == Port::Data { accept_config.threads } else { 1 };
        self.running.retain(|handshake| !handshake.is_finished());
        if self.running.len() >= (accept_config.handshakes_max() / threads).max(1) {
            self.running.pop_front().inspect(|oldest| oldest.abort());
        }
        self.running.push_back(spawn_local(async move {
            let admit = |hello: &Hello| {
                accept_config.security.admit(hello.proof).and_then(|()| screen(Some(hello)))
            };
            match huddle_net::accept(call, &me, port, admit).await {
                Ok((connection, hello)) if accept_config.has_room_for(hello.caller) => {
                    spawn_local(serve(connection, hello));
                }
                Ok(_) => tracing::debug!(?port, "too many connections"),
                Err(huddle_net::Error::EarlierRelease(_)) => _ = screen(None),
                // The client is told why, and logs it. Logging here would let strangers fill the
                // disk.
                Err(error) => tracing::debug!(?port, %error, "a call was refused"),
            }
        }));
    }
}

/// Accepts connections to the peer port for ever.
pub async fn serve_peers(accept_config: AcceptConfig, server: Shared, mut listener: Listener) {
    let mut handshakes = Handshakes::new(accept_config.clone(), Port::Peer);
    loop {
        let (call, server) = (listener.accept().await, server.clone());
        let me = accept_config.welcome(&server);
        let (screener, cluster) = (server.clone(), me.cluster.clone());
        let screen = move |hello: Option<&Hello>| {
            screener.borrow_mut().note_call(hello, &cluster);
            Ok(())
        };
        let generation = me.generation;
        handshakes.begin(call, me, screen, async move |connection, hello| {
            event_loop::serve_peer(server, connection, hello, generation).await;
        });
    }
}

/// Accepts connections to the data port for ever. They go to the reading threads, if there are any.
pub async fn serve_data(accept_config: AcceptConfig, server: Shared, mut listener: Listener) {
    let mut handshakes = Handshakes::new(accept_config.clone(), Port::Data);
    let (readers, port) = (server.borrow().readers.clone(), DataPort::start(server.clone()));
    loop {
        let (call, port) = (listener.accept().await, port.clone());
        let me = accept_config.welcome(&server);
        let generation = me.generation;
        match &readers {
            Some(readers) => readers.assign(call, me).await,
            None => handshakes.begin(
                call,
                me,
                |_| Ok(()),
                async move |it, hello| port.serve(it, hello, generation).await,
            ),
        }
    }
}
