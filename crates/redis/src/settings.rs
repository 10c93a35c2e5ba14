//! What a client can change about its own connection.

use std::sync::Arc;

use bytes::Bytes;
use huddle_commands::Access;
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

/// The user of a client that names none.
pub const DEFAULT: &str = "default";

/// The user whom a client has logged in as.
#[derive(Debug, PartialEq, Eq)]
pub struct Login {
    /// Its name.
    pub name: String,
    pub(crate) serial: u64,
    /// What it may do, unless that is everything.
    pub access: Option<Arc<Access>>,
}

impl Default for Login {
    fn default() -> Self {
        Self { name: DEFAULT.into(), serial: 0, access: None }
    }
}

/// A connection's settings.
#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// What it may run.
    pub right: Right,
    /// None for an operator whom no rules bind, and before logging in.
    pub login: Option<Arc<Login>>,
    /// That of the users from which `login` is.
    pub(crate) users_version: u64,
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

impl Library {
    pub(crate) fn is_glide(&self) -> bool {
        self.name.as_ref().is_some_and(|name| name.starts_with(b"Glide"))
    }

    /// Whether it is that, or its fork for Valkey.
    pub(crate) fn is_redis_py(&self) -> bool {
        let name = self.name.as_deref().unwrap_or_default();
        name.starts_with(b"redis-py") || name.starts_with(b"valkey-py")
    }
}

impl Settings {
    /// Those of a new connection.
    pub fn new(right: Right) -> Self {
        let (protocol, database) = (Protocol::Resp2, Some(Database::default()));
        Self {
            right,
            login: None,
            users_version: 0,
            protocol,
            database,
            name: None,
            library: Library::default(),
        }
    }

    /// The name of its user.
    pub fn user(&self) -> &str {
        self.login.as_ref().map_or(DEFAULT, |login| &login.name)
    }

    #[inline]
    pub(crate) fn access(&self) -> Option<&Arc<Access>> {
        self.login.as_ref()?.access.as_ref()
    }

    /// Whether the client could be phpredis, which speaks RESP2 and names no library.
    pub(crate) fn may_be_phpredis(&self) -> bool {
        self.protocol == Protocol::Resp2 && self.library.name.is_none()
    }
}
