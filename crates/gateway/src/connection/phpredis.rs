//! Knows a scan of phpredis, which takes one that fails for one that is complete.
//!
//! Its release 5 also reads only one byte of the error, so that each later command gets an earlier one's reply.
//! It doesn't say who it is, and only the order of a scan's options is its own.
//! Invariant: a connection is broken only for a scan that was sent alone, so no write's reply is lost.

use bytes::Bytes;

/// What a client has sent since it could have had every reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sent {
    Nothing,
    /// One scan with `COUNT` before `MATCH`. Other libraries have them in the manual's order.
    OwnScan,
    Other,
}

impl Sent {
    /// For a command that is sent alone, by a client that may be phpredis.
    pub fn of(name: &[u8], arguments: &[Bytes]) -> Self {
        let options = match name {
            b"SCAN" => arguments.get(1..),
            b"HSCAN" | b"SSCAN" => arguments.get(2..),
            _ => None,
        };
        let Some(mut options) = options else { return Self::Other };
        let [has_count, has_pattern, _] = ["COUNT", "MATCH", "TYPE"].map(|word| {
            options.first().is_some_and(|it| it == word) && options.split_off(..2).is_some()
        });
        if options.is_empty() && has_count && has_pattern { Self::OwnScan } else { Self::Other }
    }

    /// Whether the connection must break in place of `reply`. The call then raises, as for a fault of Redis.
    pub fn would_misread(self, reply: &[u8]) -> bool {
        self == Self::OwnScan && reply.starts_with(b"-UNAVAILABLE")
    }
}
