//! Format versions.
//!
//! One number covers everything that is sent or stored. A build *speaks* a range of versions, and
//! reads what was stored in those or in earlier ones. A cluster has one *active* version, in its map,
//! which the coordinator raises once all servers speak a higher one. (CockroachDB's cluster version
//! and Kafka's metadata version work in the same way.) This build speaks only one.
//!
//! Invariants:
//! - Two programs whose ranges don't overlap exchange nothing but the handshake.
//! - A server syncs a higher version to its folder before it stores anything in that version, or
//!   takes any message from a peer that has it. So a folder's version covers everything in it.
//! - A map that was stored by an earlier build names that build's version until the coordinator has a
//!   leader. So nothing that is sent may depend on a map's version.
//!
//! CONTRIBUTING.md says how to change a format.

use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::{Malformed, from_postcard};

/// The version that this build speaks and writes.
pub const WIRE_VERSION: FormatVersion = FormatVersion(10);
/// The oldest version of stored data that it reads.
pub const OLDEST_STORED_VERSION: FormatVersion = FormatVersion(5);

/// A version of every format: of messages, log entries, records and files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatVersion(pub u16);

impl FormatVersion {
    /// Whether this build reads what was stored in this version.
    pub fn is_readable(self) -> bool {
        (OLDEST_STORED_VERSION..=WIRE_VERSION).contains(&self)
    }
}

/// The versions that a build speaks, both ends included.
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
        Self { oldest: WIRE_VERSION, newest: WIRE_VERSION }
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

/// Encodes something to be stored, behind the number of this build's format.
pub fn encode_stored(value: &impl Serialize) -> Vec<u8> {
    let bytes = WIRE_VERSION.0.to_le_bytes().to_vec();
    postcard::to_extend(value, bytes).expect("plain data always encodes")
}

/// Reads what [`encode_stored`] wrote, in any version that this build reads.
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    let (version, body) = bytes.split_first_chunk().ok_or(Malformed)?;
    if FormatVersion(u16::from_le_bytes(*version)).is_readable() {
        from_postcard(body)
    } else {
        Err(Malformed)
    }
}

/// The same for a type that had the shape of `Earlier` before format 8.
pub fn decode_reshaped<Earlier, T>(bytes: &[u8]) -> Result<T, Malformed>
where
    Earlier: DeserializeOwned + Into<T>,
    T: DeserializeOwned,
{
    match bytes.first_chunk().is_some_and(|&version| u16::from_le_bytes(version) < 8) {
        true => decode_stored::<Earlier>(bytes).map(Into::into),
        false => decode_stored(bytes),
    }
}
