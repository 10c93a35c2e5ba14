//! Format versions, which let a cluster be upgraded one server at a time.
//!
//! One number covers everything that is sent or stored. A build supports a range of versions, and a
//! cluster has one *active* version, in its map. The coordinator raises it once all servers support
//! a higher one. (CockroachDB's cluster version and Kafka's metadata version work in the same way.)
//!
//! Invariants:
//! - Nothing is sent to a server, logged or stored in a format above the active version. A
//!   milestone is sent to one that has just shown that it can read it.
//! - A server syncs a higher active version to its folder before it takes any message from a peer
//!   that has it. So a folder's version covers everything in the folder.
//! - A build that doesn't support a server's active version can't talk to it, nor open its folder.
//!
//! Routers take no part in this. A server accepts any whose range overlaps its own, and answers in
//! the format of the question. CONTRIBUTING.md says how to change a format.

pub mod rehearsal;

use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::{Malformed, from_postcard};

/// The newest version that this build supports.
pub const WIRE_VERSION: FormatVersion = FormatVersion(7);
/// The oldest. It is at most the previous release's newest, from 0.3 on.
const OLDEST_VERSION: FormatVersion = FormatVersion(5);

/// A version of every format: of messages, log entries, records and files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatVersion(pub u16);

impl FormatVersion {
    /// Whether the messages and log entries that release 0.4 added may be used.
    pub fn is_at_least_0_4(self) -> bool {
        self >= Self(6)
    }

    /// Whether the messages and log entries that release 0.5 added may be used.
    pub fn is_at_least_0_5(self) -> bool {
        self >= Self(7)
    }
}

/// The versions that a build supports, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supported {
    /// The oldest.
    pub oldest: FormatVersion,
    /// The newest.
    pub newest: FormatVersion,
}

impl Supported {
    /// What this build supports.
    pub fn by_this_build() -> Self {
        Self { oldest: OLDEST_VERSION, newest: rehearsal::newest_version() }
    }

    /// Whether `version` is in the range.
    pub fn contains(self, version: FormatVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Whether some version is in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

/// What a handshake says of one end's formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// What its build supports.
    pub supported: Supported,
    /// The version of its folder. None for a router, and for a server that has yet to learn one.
    pub active: Option<FormatVersion>,
}

impl Versions {
    /// This build's, with no active version.
    pub fn of_this_build() -> Self {
        Self { supported: Supported::by_this_build(), active: None }
    }

    /// Whether two servers can read all that each may send to the other.
    pub fn suit_server(self, other: Self) -> bool {
        let reads =
            |one: Self, other: Self| other.active.is_none_or(|it| one.supported.contains(it));
        self.supported.overlaps(other.supported) && reads(self, other) && reads(other, self)
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for Supported {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(formatter, "format version {}", self.oldest),
            false => write!(formatter, "format versions {} to {}", self.oldest, self.newest),
        }
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "supports {}", self.supported)?;
        self.active.map_or(Ok(()), |active| write!(formatter, " and uses {active}"))
    }
}

/// Encodes something to be stored, behind the number of its format.
pub fn encode_stored(version: FormatVersion, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = version.0.to_le_bytes().to_vec();
    if rehearsal::uses_next_format(version) {
        bytes.extend(rehearsal::encode(value));
        return bytes;
    }
    postcard::to_extend(value, bytes).expect("plain data always encodes")
}

/// Reads what [`encode_stored`] wrote, in any version that this build supports.
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    let (version, body) = bytes.split_first_chunk().ok_or(Malformed)?;
    match FormatVersion(u16::from_le_bytes(*version)) {
        version if !Supported::by_this_build().contains(version) => Err(Malformed),
        version if rehearsal::uses_next_format(version) => rehearsal::decode(body),
        _ => from_postcard(body),
    }
}
