//! What a client can change about its own connection.

use bytes::Bytes;
use huddle_wire::keyspace::Database;

use crate::resp::Protocol;

/// What a client must have shown to run a command. Each right includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    /// It may only log in.
    Unauthenticated,
    /// It may read and write.
    Client,
    /// It may also steer the cluster, and watch other clients.
    Operator,
}

/// A connection's settings.
#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// What it may run.
    pub right: Right,
    /// How its replies are written.
    pub protocol: Protocol,
    /// None after a refused `SELECT`. Some clients log the error and carry on, and must not reach a
    /// database that they didn't choose.
    pub database: Option<Database>,
    /// From `CLIENT SETNAME`.
    pub name: Option<Bytes>,
    /// From `CLIENT SETINFO`.
    pub library: Library,
}

/// What a client said of itself.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Library {
    /// Such as `redis-py`.
    pub name: Option<Bytes>,
    /// Its release.
    pub version: Option<Bytes>,
}

impl Settings {
    /// Those of a new connection.
    pub fn new(right: Right) -> Self {
        let (protocol, database) = (Protocol::Resp2, Some(Database::default()));
        Self { right, protocol, database, name: None, library: Library::default() }
    }

    /// Whether the client could be phpredis, which speaks RESP2 and names no library.
    pub(crate) fn may_be_phpredis(&self) -> bool {
        self.protocol == Protocol::Resp2 && self.library.name.is_none()
    }
}
