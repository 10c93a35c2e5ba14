//! A proxy before each port of each server, through which traffic can be cut or delayed with no
//! privileges.
//!
//! A proxy always reads at once, so the observer sees whatever a router has sent, even to a server
//! that is dead or cut off. As on a real network, a cut holds traffic back; when it heals, the old
//! traffic arrives late, or else its connection breaks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use huddle_net::{Caller, Hello, Port};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use crate::observer::Observer;

const LENGTH_BYTES: usize = 4;
/// Beyond this many reads held back, a connection's sender is made to wait.
const HELD_READS_MAX: usize = 1 << 16;

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum End {
    Server(u32),
    Router { from_port: u16, to: Port },
}

/// Some ends.
#[derive(Clone, Debug)]
pub enum Side {
    Everyone,
    Servers,
    Server(u32),
    /// What routers hear beside their queries: maps, feeds, leases and revocations. Connections
    /// from these ports are left out.
    RoutersPeerLinksExcept(BTreeSet<u16>),
    /// The routers' connections from any other ports than these.
    RoutersExcept(BTreeSet<u16>),
}

/// What befalls the traffic from one side to another.
#[derive(Clone, Debug)]
pub struct Rule {
    pub from: Side,
    pub to: Side,
    /// None cuts it.
    pub delay: Option<Duration>,
}

#[derive(Default)]
struct Conditions {
    rules: Vec<Rule>,
    breaks_held_connections: bool,
}

pub struct Network {
    pub runtime: Runtime,
    pub observer: Arc<Observer>,
    conditions: watch::Sender<Conditions>,
}

#[derive(Clone)]
struct Proxy {
    server: u32,
    port: Port,
    target: String,
    observer: Arc<Observer>,
    conditions: watch::Receiver<Conditions>,
}

type Held = mpsc::Receiver<(Instant, Bytes)>;

impl Network {
    pub fn new() -> std::io::Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
        Ok(Self { runtime, observer: Arc::default(), conditions: watch::Sender::default() })
    }

    /// Passes what arrives at `address` on to a server's port at `target`.
    pub fn proxy(
        &self,
        address: &str,
        server: u32,
        port: Port,
        target: &str,
    ) -> std::io::Result<()> {
        let listener = self.runtime.block_on(TcpListener::bind(address))?;
        let (observer, conditions) = (self.observer.clone(), self.conditions.subscribe());
        let proxy = Proxy { server, port, target: target.to_owned(), observer, conditions };
        self.runtime.spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((socket, _)) => drop(tokio::spawn(proxy.clone().serve(socket))),
                    Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        });
        Ok(())
    }

    pub fn impose(&self, rule: Rule) {
        self.conditions.send_modify(|conditions| conditions.rules.push(rule));
    }

    pub fn impose_both_ways(&self, one: Side, other: Side, delay: Option<Duration>) {
        self.impose(Rule { from: one.clone(), to: other.clone(), delay });
        self.impose(Rule { from: other, to: one, delay });
    }

    pub fn heal(&self, breaks_held_connections: bool) {
        self.conditions.send_replace(Conditions { rules: Vec::new(), breaks_held_connections });
    }
}

impl Side {
    fn has(&self, end: End) -> bool {
        match (self, end) {
            (Side::Everyone, _) | (Side::Servers, End::Server(_)) => true,
            (Side::Server(id), End::Server(other)) => *id == other,
            (Side::RoutersPeerLinksExcept(ports), End::Router { from_port, to }) => {
                to == Port::Peer && !ports.contains(&from_port)
            }
            (Side::RoutersExcept(ports), End::Router { from_port, .. }) => {
                !ports.contains(&from_port)
            }
            _ => false,
        }
    }
}

impl Conditions {
    /// None while the way is cut.
    fn delay(&self, from: End, to: End) -> Option<Duration> {
        self.rules
            .iter()
            .filter(|rule| rule.from.has(from) && rule.to.has(to))
            .map(|rule| rule.delay)
            .sum()
    }
}

impl Proxy {
    async fn serve(self, caller: TcpStream) -> Option<()> {
        let server = TcpStream::connect(&self.target).await.ok()?;
        caller.set_nodelay(true).and(server.set_nodelay(true)).ok()?;
        let from_port = caller.peer_addr().ok()?.port();
        let ((mut from_caller, to_caller), (from_server, to_server)) =
            (caller.into_split(), server.into_split());

        let mut greeting = BytesMut::new();
        while first_frame(&greeting).is_none() {
            from_caller.read_buf(&mut greeting).await.ok().filter(|&bytes| bytes > 0)?;
        }
        let frame = first_frame(&greeting)?[LENGTH_BYTES..].to_vec();
        let hello = Hello::from_frame(frame.into()).ok()?;
        let near = match hello.caller {
            Caller::Server(id) => End::Server(id.0),
            Caller::Router => End::Router { from_port, to: self.port },
        };
        let far = End::Server(self.server);

        let ((ask, asked), (answer, answered)) =
            (mpsc::channel(HELD_READS_MAX), mpsc::channel(HELD_READS_MAX));
        let requests = async {
            tokio::join!(
                self.take_in(from_caller, greeting, ask, self.port == Port::Data),
                self.pass_on(asked, to_server, near, far)
            )
        };
        let replies = async {
            tokio::join!(
                self.take_in(from_server, BytesMut::new(), answer, false),
                self.pass_on(answered, to_caller, far, near)
            )
        };
        tokio::join!(requests, replies);
        Some(())
    }

    /// Reads whole frames until the sender closes, even once they have nowhere to go.
    async fn take_in(
        &self,
        mut socket: OwnedReadHalf,
        mut buffer: BytesMut,
        onward: mpsc::Sender<(Instant, Bytes)>,
        is_observed: bool,
    ) {
        loop {
            let mut whole_bytes = 0;
            while let Some(frame) = first_frame(&buffer[whole_bytes..]) {
                if is_observed {
                    self.observer.see(self.server, frame);
                }
                whole_bytes += frame.len();
            }
            if whole_bytes > 0 {
                let _ = onward.send((Instant::now(), buffer.split_to(whole_bytes).freeze())).await;
            }
            buffer.reserve(16 << 10);
            if !matches!(socket.read_buf(&mut buffer).await, Ok(1..)) {
                return;
            }
        }
    }

    /// Dropping the socket at the end closes this direction, after which the far end closes the other.
    async fn pass_on(
        &self,
        mut held: Held,
        mut socket: OwnedWriteHalf,
        from: End,
        to: End,
    ) -> Option<()> {
        let mut conditions = self.conditions.clone();
        loop {
            let (arrived, frames) = held.recv().await?;
            let delay = conditions.borrow().delay(from, to);
            match delay {
                Some(Duration::ZERO) => {}
                Some(delay) => sleep_until(arrived + delay).await,
                None => {
                    let healed =
                        conditions.wait_for(|now| now.delay(from, to).is_some()).await.ok()?;
                    (!healed.breaks_held_connections).then_some(())?;
                }
            }
            socket.write_all(&frames).await.ok()?;
        }
    }
}

/// The first frame, with its length, if all of it is there.
fn first_frame(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(..LENGTH_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

/// The local ports of a process's TCP connections. None are found where there is no `/proc`.
pub fn ports_of(process_id: u32) -> BTreeSet<u16> {
    let files = std::fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
    let sockets: BTreeSet<_> =
        files.filter_map(|file| std::fs::read_link(file.path()).ok()).collect();
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap_or_default();
    let port = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let is_ours =
            sockets.contains(std::path::Path::new(&format!("socket:[{}]", fields.get(9)?)));
        u16::from_str_radix(fields[1].rsplit(':').next()?, 16).ok().filter(|_| is_ours)
    };
    table.lines().filter_map(port).collect()
}
