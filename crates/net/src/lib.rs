//! What every Huddle process needs from the operating system: a clock, and framed connections.
//!
//! A connection opens with a [`Hello`] that carries format versions and the cluster's name and
//! id, and then carries frames of [`huddle_wire::codec`]. It is plain TCP or mutual TLS, as [`Security`]
//! says. This crate doesn't retry or reconnect, and leaves the bound on queued frames to its caller.
//!
//! ```no_run
//! # async fn example() -> Result<(), huddle_net::Error> {
//! use huddle_net::{Hello, Port, Security, connect};
//! use huddle_wire::control::{Control, Notice};
//!
//! let hello = Hello::from_router(Port::Peer);
//! let (mut connection, welcome) = connect("127.0.0.1:7001", &Security::Plain, &hello).await?;
//! connection.writer.send(&Control::GetMap { known_version: 0 }).await?;
//! let notice: Notice = connection.reader.receive().await?;
//! # Ok(()) }
//! ```

mod alarm;
pub mod allocator;
mod assembly;
pub mod clock;
mod frames;
#[cfg(test)]
mod fuzz;
mod hello;
#[cfg(feature = "http")]
pub mod http;
mod listener;
mod machine;
mod membership;
mod names;
mod outbox;
mod password;
pub mod pem;
mod reloading;
mod security;
mod sockets;
mod spare_buffers;
mod strangers;
mod tcp_state;

pub use alarm::Alarm;
pub use frames::{Connection, FrameReader, FrameWriter, poll_write_pieces};
pub use hello::{Caller, HANDSHAKE_TIMEOUT, Hello, Welcome, accept, connect};
pub use huddle_wire::Port;
pub use listener::{Call, Listener, Socket, Stream};
pub use machine::machine_memory_bytes;
pub use membership::{Accepting, Acceptor};
pub use outbox::Outbox;
pub use password::{Password, read_password};
pub use reloading::{Reloadable, reload_on_hangup};
pub use security::{
    AUTHORITY_FILE, CERTIFICATE_FILE, GATEWAY_CERTIFICATE_FILE, GATEWAY_KEY_FILE, KEY_FILE,
    MEMBER_NAME, Security, public_acceptor, tls_provider,
};
pub use sockets::{is_loopback, listen, raise_open_file_limit};
pub use strangers::{Stranger, StrangerLimits};
pub use tcp_state::{LossMeter, LossProbe, has_undelivered_bytes};

/// Why a connection can't be made or used any more.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The operating system or TLS failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The other end closed the connection.
    #[error("the connection was closed")]
    Closed,
    /// The other end didn't finish the handshake in time.
    #[error("the handshake timed out")]
    TimedOut,
    /// The other end declared a frame over the limit.
    #[error("a frame of {0} bytes is over the limit")]
    TooLong(usize),
    /// The other end sent something that isn't a message.
    #[error(transparent)]
    Malformed(#[from] huddle_wire::codec::Malformed),
    /// The two ends don't belong together, for the reason given.
    #[error("refused: {0}")]
    Refused(String),
    /// The other end speaks only these versions, which are all older than this build's.
    #[error(
        "it runs an earlier release ({0}), which this one can't talk to: stop all gateways and \
         servers, and then start them all on this release"
    )]
    EarlierRelease(huddle_wire::version::Supported),
    /// What the other end sent first is no handshake.
    #[error("the other end isn't a Huddle process, or only one end uses TLS (--certs)")]
    NotHuddle,
}

impl Error {
    /// Whether the other end answered, and calling it again won't help.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Refused(_) | Self::EarlierRelease(_) | Self::NotHuddle)
    }

    /// Whether the other end runs and may be a member, but has other certificates or another password.
    pub fn may_hide_a_member(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == std::io::ErrorKind::InvalidData,
            Self::Refused(reason) => !reason.starts_with(hello::OTHER_NAME),
            _ => self.is_refusal(),
        }
    }
}
