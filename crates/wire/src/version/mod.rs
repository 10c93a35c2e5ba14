//! Format versions.
//!
//! One number covers everything that is sent or stored. A build *speaks* its own format and the one before, and
//! reads what was stored in any since [`OLDEST_STORED_VERSION`]. Until an operator *finalizes* an upgrade, a new
//! program sends, stores and promises what the earlier one does, so that one can come back. Finalizing raises the
//! map's [`Formats`] in two steps, as CockroachDB raises its cluster version.
//!
//! | what is gated | by which format |
//! |---|---|
//! | sending, also in a gateway | the active one of the sender's map; receivers always decode both |
//! | proposing and applying a cell's entry | the one in that cell's replicated state |
//! | a file | its folder's |
//!
//! Invariants:
//! - Two programs exchange nothing but the handshake, unless each speaks the other's minimum.
//! - A folder's version covers everything in it. It rises only with the cluster's minimum, or after a full stop.
//! - No format is active until every seated server has it as its folder's.
//!
//! CONTRIBUTING.md says how to change a format.

mod features;
pub mod made_up;

use std::fmt;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::features::Feature;
use crate::codec::{Malformed, from_postcard};

/// The newest version that this release speaks.
pub const WIRE_VERSION: FormatVersion = FormatVersion(11);
/// No release speaks an earlier one beside its own.
const FIRST_ROLLING_VERSION: FormatVersion = FormatVersion(11);
/// The oldest version of stored data that it reads.
pub const OLDEST_STORED_VERSION: FormatVersion = FormatVersion(5);

/// A version of every format: of messages, log entries, records and files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatVersion(pub u16);

impl FormatVersion {
    /// Whether this build reads what was stored in this version.
    pub fn is_readable(self) -> bool {
        (OLDEST_STORED_VERSION..=Supported::by_this_build().newest).contains(&self)
    }

    /// Whether `feature` may be used in this format.
    #[inline]
    pub fn allows(self, feature: Feature) -> bool {
        self >= feature.format()
    }
}

/// A cluster's formats. They differ only between the two steps of finalizing, and never fall.
///
/// They are stored as one number, because formats 5 to 10 had only the active one there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub struct Formats {
    /// What is sent.
    pub active: FormatVersion,
    /// What every program must speak.
    pub minimum: FormatVersion,
}

impl Formats {
    /// Those of a cluster that isn't being finalized.
    pub const fn at(version: FormatVersion) -> Self {
        Self { active: version, minimum: version }
    }

    /// The same after a full stop, in which a release may have been skipped. No program that speaks less than
    /// this one can take part then, so none is waited for.
    #[must_use]
    pub fn spoken(self) -> Self {
        let oldest = Supported::by_this_build().oldest;
        Self { active: self.active.max(oldest), minimum: self.minimum.max(oldest) }
    }
}

impl From<u32> for Formats {
    fn from(stored: u32) -> Self {
        let (active, lead) = (stored as u16, (stored >> 16) as u16);
        Self { active: FormatVersion(active), minimum: FormatVersion(active.saturating_add(lead)) }
    }
}

impl From<Formats> for u32 {
    fn from(Formats { active, minimum }: Formats) -> Self {
        u32::from(minimum.0.saturating_sub(active.0)) << 16 | u32::from(active.0)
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
        let newest = if made_up::is_acted() { Feature::MadeUp.format() } else { WIRE_VERSION };
        Self { oldest: FormatVersion(newest.0 - 1).max(FIRST_ROLLING_VERSION), newest }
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
    pub minimum: Option<FormatVersion>,
}

impl Versions {
    /// This build's, with no minimum.
    pub fn of_this_build() -> Self {
        Self { supported: Supported::by_this_build(), minimum: None }
    }

    /// Whether two programs can read all that each may send to the other.
    pub fn suit(self, other: Self) -> bool {
        let reads =
            |one: Self, other: Self| other.minimum.is_none_or(|it| one.supported.contains(it));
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
        self.minimum.map_or(Ok(()), |minimum| write!(formatter, " and uses {minimum}"))
    }
}

/// Encodes something to be stored in `format`, behind that number.
pub fn encode_stored(format: FormatVersion, value: &impl Serialize) -> Vec<u8> {
    let bytes = [&format.0.to_le_bytes(), made_up::file_header(format)].concat();
    postcard::to_extend(value, bytes).expect("plain data always encodes")
}

/// The format of what [`encode_stored`] wrote, and its body.
pub fn split_stored(bytes: &[u8]) -> Result<(FormatVersion, &[u8]), Malformed> {
    let (format, rest) = bytes.split_first_chunk().ok_or(Malformed)?;
    let format = FormatVersion(u16::from_le_bytes(*format));
    Ok((format, rest.strip_prefix(made_up::file_header(format)).ok_or(Malformed)?))
}

/// Reads what [`encode_stored`] wrote, in any version that this build reads.
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match split_stored(bytes)? {
        (format, body) if format.is_readable() => from_postcard(body),
        _ => Err(Malformed),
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
