//! The handshake: the first frame in each direction. Each opens with a magic word and the range of
//! format versions that its sender supports, so that any two builds can tell each other apart. The
//! rest is read before a version is agreed, so a later release may only add fields at its end.

use std::future::poll_fn;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use huddle_wire::codec::{Malformed, Message, put_postcard};
use huddle_wire::founding::ClusterId;
use huddle_wire::generation::Generation;
use huddle_wire::limits::FRAME_BYTES_MAX;
use huddle_wire::version::{FormatVersion, Supported, Versions};
use huddle_wire::{Port, ServerId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::{timeout, timeout_at};

use crate::membership::Membership;
use crate::sockets::tune;
use crate::{Call, Connection, Error, FrameReader, Security, Stream, names};

/// How long the other machine may take to answer. Short, because TCP's own retries grow further and
/// further apart. Guessed.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1800);
/// How long either end then waits for TLS and the greetings. Long, because a process that is too
/// busy to greet would only be made busier by another call. Guessed; `journal/handshakes.md`
/// measures what a short limit cost.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) const OTHER_NAME: &str = "this server belongs to the cluster";
const NOT_FINALIZED: &str = "this server's last upgrade isn't finalized";
const MAGIC: &[u8] = b"huddle";
/// The longest first frame, which bounds what an unknown caller can make us read. Guessed.
const GREETING_BYTES_MAX: usize = 1024;

/// What the caller says first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The cluster that it means to reach. A router that doesn't know the name yet gives none,
    /// and from then on gives the one in the [`Welcome`].
    pub cluster: Option<String>,
    /// That cluster's id. A server with an empty folder has none, nor has a router that is
    /// starting. From then on a router gives the one in the [`Welcome`].
    pub cluster_id: Option<ClusterId>,
    /// Who calls.
    pub caller: Caller,
    /// The port that it means to reach.
    pub port: Port,
    /// The server that it means to reach, if it knows.
    pub server: Option<ServerId>,
    /// The caller's formats.
    pub versions: Versions,
    /// A hash of a calling server's peer address. A router gives zero.
    pub address_hash: u64,
    /// The caller's generation. A router that is starting has none, nor has an operator's tool.
    pub generation: Option<Generation>,
    /// What shows that the caller has the cluster's password. [`connect`] fills it in.
    pub proof: Option<[u8; 32]>,
}

impl Hello {
    /// From a router that takes whichever cluster and server it finds.
    pub fn from_router(port: Port) -> Self {
        Self {
            cluster: None,
            cluster_id: None,
            caller: Caller::Router,
            port,
            server: None,
            versions: Versions::of_this_build(),
            address_hash: 0,
            generation: None,
            proof: None,
        }
    }
}

/// Who opens a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller {
    /// A router or an operator. It sends `Request`s to a data port, or `Control`s to a peer port.
    Router,
    /// A server. It sends `PeerMessage`s to a peer port. It may get back a `Sender`, and
    /// then `PeerMessage`s.
    Server(ServerId),
}

/// Who answered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// Its cluster's name.
    pub cluster: String,
    /// Its cluster's id; none while its folder is empty.
    pub cluster_id: Option<ClusterId>,
    /// Its id.
    pub server: ServerId,
    /// Its formats.
    pub versions: Versions,
    /// Its folder's generation.
    pub generation: Generation,
}

/// Calls `HOST:PORT`, and waits a bounded time to be welcomed.
pub async fn connect(
    address: &str,
    security: &Security,
    hello: &Hello,
) -> Result<(Connection, Welcome), Error> {
    let call = async { TcpStream::connect(&*names::resolve(address).await?).await };
    let socket = timeout(CONNECT_TIMEOUT, call).await.map_err(io::Error::from)??;
    let handshake = async {
        let descriptor = socket.as_raw_fd();
        let mut connection = security.connect(socket).await?;
        connection.writer.socket = Some(descriptor);
        connection
            .writer
            .send(&Greeting(Hello { proof: security.proof(), ..hello.clone() }))
            .await?;
        let answer: Result<Welcome, String> = receive_greeting(&mut connection.reader).await?;
        let refusal = |reason: String| match reason.starts_with(NOT_FINALIZED) {
            // To a program that is two releases ahead, it acts as one that is too old to talk to.
            true => {
                let version = FormatVersion(hello.versions.supported.oldest.0.saturating_sub(1));
                Error::EarlierRelease(Supported { oldest: version, newest: version })
            }
            false => Error::Refused(reason),
        };
        Ok((connection, answer.map_err(refusal)?))
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| Error::TimedOut)?
}

/// Answers a call to `port` of the server `me`. A caller that is refused is told why.
/// `screen` sees every caller first, and may refuse it too.
pub async fn accept(
    call: Call,
    me: &Welcome,
    port: Port,
    screen: impl FnOnce(&Hello) -> Result<(), String>,
) -> Result<(Connection, Hello), Error> {
    let Call { stream, deadline, stranger } = call;
    // Under TLS it has shown a member's certificate.
    drop(stranger);
    tune(&stream)?;
    let descriptor = stream.as_fd().as_raw_fd();
    let mut connection = match stream {
        Stream::Plain(socket) => Connection::plain(TcpStream::from_std(socket)?),
        Stream::Tls(stream) => {
            let (socket, handshake) = stream.get_ref();
            Membership::new(handshake, socket.acceptor.clone()).guard(stream)
        }
    };
    (connection.reader.socket, connection.writer.socket) = (Some(descriptor), Some(descriptor));
    let handshake = async {
        let verdict = match receive_greeting(&mut connection.reader).await {
            Ok(hello) => screen(&hello).and_then(|()| admit(&hello, me, port)).map(|()| hello),
            Err(Error::Refused(reason)) => Err(reason),
            Err(error @ Error::NotHuddle) => Err(error.to_string()),
            Err(error @ Error::EarlierRelease(_)) => {
                // It reads no further than our range, and names both.
                connection.writer.send(&Greeting(())).await?;
                return Err(error);
            }
            Err(error) => return Err(error),
        };
        connection.writer.send(&Greeting(verdict.clone().map(|_| me.clone()))).await?;
        Ok((connection, verdict.map_err(Error::Refused)?))
    };
    timeout_at(deadline, handshake).await.map_err(|_| Error::TimedOut)?
}

pub(crate) fn admit(hello: &Hello, me: &Welcome, port: Port) -> Result<(), String> {
    let Welcome { cluster, cluster_id, server, versions, .. } = me;
    if let Some(wanted) = hello.cluster.as_ref().filter(|&wanted| wanted != cluster) {
        return Err(format!("{OTHER_NAME} {cluster:?}, not {wanted:?}"));
    }
    match (*cluster_id, hello.cluster_id) {
        (Some(mine), Some(theirs)) if mine != theirs && hello.caller == Caller::Router => {
            return Err(format!("this server's cluster has the id {mine}, not {theirs}"));
        }
        (Some(mine), Some(theirs)) if mine != theirs => {
            return Err(format!(
                "this server's data folder belongs to another cluster of the same name: its id is \
                 {mine}, and the caller's is {theirs}"
            ));
        }
        // It may yet join another cluster, and the connection would outlast that.
        (None, Some(_)) if hello.caller == Caller::Router => {
            return Err("this server's data folder is empty: it has joined no cluster yet".into());
        }
        _ => {}
    }
    if let Some(wanted) = hello.server.filter(|wanted| wanted != server) {
        return Err(format!("this is server {server}, not server {wanted}"));
    }
    if versions.minimum.is_some_and(|it| it < hello.versions.supported.oldest) {
        return Err(format!("{NOT_FINALIZED}: it {versions}, and the caller {}", hello.versions));
    }
    if !versions.suit(hello.versions) {
        return Err(format!("this server {versions}, and the caller {}", hello.versions));
    }
    match (port, hello.port, hello.caller) {
        (Port::Data, Port::Peer, _) => Err("this is a data port, not a peer port".into()),
        (Port::Peer, Port::Data, _) => Err("this is a peer port, not a data port".into()),
        (Port::Data, _, Caller::Server(_)) => Err("a data port takes only routers".into()),
        (_, _, Caller::Server(_)) if hello.cluster.is_none() => {
            Err("a server must name its cluster".into())
        }
        _ => Ok(()),
    }
}

pub(crate) async fn receive_greeting<T: DeserializeOwned>(
    reader: &mut FrameReader,
) -> Result<T, Error> {
    reader.limit_frames(GREETING_BYTES_MAX);
    let frame = match poll_fn(|context| reader.poll_frame(context)).await {
        Err(Error::TooLong(_)) => return Err(Error::NotHuddle),
        frame => frame?,
    };
    reader.limit_frames(FRAME_BYTES_MAX);
    let ((theirs, body), ours) =
        (split_range(&frame).ok_or(Error::NotHuddle)?, Supported::by_this_build());
    if theirs.newest < ours.oldest {
        return Err(Error::EarlierRelease(theirs));
    }
    if !ours.overlaps(theirs) {
        return Err(Error::Refused(format!("one end supports {theirs}, and the other {ours}")));
    }
    Ok(read_known_fields(body)?)
}

fn split_range(frame: &[u8]) -> Option<(Supported, &[u8])> {
    let (oldest, rest) = split_version(frame.strip_prefix(MAGIC)?)?;
    let (newest, body) = split_version(rest)?;
    Some((Supported { oldest, newest }, body))
}

fn split_version(bytes: &[u8]) -> Option<(FormatVersion, &[u8])> {
    let (version, rest) = bytes.split_first_chunk()?;
    Some((FormatVersion(u16::from_le_bytes(*version)), rest))
}

/// Ignores whatever a later release has added at the end.
fn read_known_fields<T: DeserializeOwned>(body: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(body).map_err(|_| Malformed)
}

pub(crate) struct Greeting<T>(pub T);

impl<T: Serialize + DeserializeOwned> Message for Greeting<T> {
    fn encode_head(&self, head: &mut BytesMut) {
        let range = Supported::by_this_build();
        head.put_slice(MAGIC);
        head.put_u16_le(range.oldest.0);
        head.put_u16_le(range.newest.0);
        put_postcard(head, &self.0);
    }

    fn decode(frame: Bytes) -> Result<Self, Malformed> {
        read_known_fields(split_range(&frame).ok_or(Malformed)?.1).map(Self)
    }
}
