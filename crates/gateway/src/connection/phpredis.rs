//! Knows the commands whose errors phpredis misreads.
//!
//! It takes a scan that fails for one that is complete. It reads only the start of a long error, and
//! its release 5 only one byte of a scan's, so that each later command gets an earlier one's reply.
//! It doesn't say who it is, and only the order of a scan's options is its own.
//! Invariant: a connection is ended only for a command that was sent alone, and a write gets its reply
//! first. So no write is sent again.

use bytes::{Buf, Bytes};

use crate::resp::Outbox;

/// It reads no more of an error. Derived: its buffer.
const LINE_BYTES_MAX: usize = 4094;

/// What a client has sent since it could have had every reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sent {
    Nothing,
    /// One scan with `COUNT` before `MATCH`. Other libraries have them in the manual's order.
    OwnScan,
    /// One scan that phpredis and other clients spell alike.
    CommonScan,
    /// One command whose error may name many keys. Not `MSET`, which loaders retry on one connection.
    ManyKeys,
    Other,
}

/// How a connection ends.
#[derive(Debug, PartialEq, Eq)]
pub enum Ending {
    /// The call raises, as it would for a fault of Redis.
    WithoutReply,
    /// Others get their error, and phpredis can't get out of step.
    AfterReply,
}

/// After a scan, these leave it out of step with Redis too, where the connection stays open.
const ERRORS_OF_REDIS: [&str; 5] = [
    "-WRONGTYPE ",
    "-ERR invalid cursor",
    "-ERR syntax error",
    "-ERR value is not an integer",
    "-ERR wrong number of arguments",
];

impl Sent {
    /// For a command that is sent alone, by a client that may be phpredis.
    pub fn of(name: &[u8], arguments: &[Bytes]) -> Self {
        let options = match name {
            b"SCAN" => arguments.get(1..),
            b"HSCAN" | b"SSCAN" | b"ZSCAN" => arguments.get(2..),
            b"MGET" | b"EXISTS" | b"TOUCH" | b"DEL" | b"UNLINK" => return Self::ManyKeys,
            _ => None,
        };
        let Some(mut options) = options else { return Self::Other };
        let [has_count, has_pattern, _] = ["COUNT", "MATCH", "TYPE"].map(|word| {
            options.first().is_some_and(|it| it == word) && options.split_off(..2).is_some()
        });
        match (options.is_empty(), has_count && has_pattern) {
            (true, true) => Self::OwnScan,
            (true, false) => Self::CommonScan,
            (false, _) => Self::Other,
        }
    }

    /// None if the connection may go on after the reply in `outbox`.
    pub fn ending(self, outbox: &Outbox) -> Option<Ending> {
        let starts_with = |text: &str| outbox.chunk().starts_with(text.as_bytes());
        match self {
            Self::Nothing | Self::Other => None,
            _ if !starts_with("-") || ERRORS_OF_REDIS.into_iter().any(starts_with) => None,
            Self::ManyKeys if outbox.remaining() <= LINE_BYTES_MAX => None,
            Self::OwnScan if starts_with("-UNAVAILABLE") => Some(Ending::WithoutReply),
            _ => Some(Ending::AfterReply),
        }
    }
}
