//! How an item's type, expiry and contents are laid out as bytes. This is a disk format.
//!
//! ```text
//! flags: u8, [expiry: i64, little-endian], payload
//! ```
//!
//! A *placeholder* has only flags and an expiry, and means that the key doesn't exist (see the
//! cell's `expiry`). A string's payload is the string. A small hash's is in `fields`, and a set's is that
//! of a hash with empty values. Any other is in `trees`.
//!
//! The bytes may have come from another cell, so parsing gives some meaning to any bytes, and never
//! panics.

use huddle_base::UnixMillis;
use huddle_wire::item::Kind;

const IS_HASH: u8 = 1;
const HAS_EXPIRY: u8 = 2;
const IS_PLACEHOLDER: u8 = 4;
const IS_SET: u8 = 8;
/// Only of a placeholder.
const IS_WATCHED: u8 = 16;
/// Only of a placeholder.
const IS_SOUGHT: u8 = 32;
/// The top two bits are the [`Layout`]. Unless that is plain, a list has neither a hash's flag nor a set's, and a
/// sorted set has both.
const LAYOUT_SHIFT: u32 = 6;

/// What precedes the payload of an item without an expiry.
pub const HEAD_BYTES_MIN: usize = 1;
/// What precedes the payload of an item with one.
pub const HEAD_BYTES_MAX: usize = HEAD_BYTES_MIN + size_of::<UnixMillis>();

/// The bytes of a placeholder that stays until `expires_at`. No item that has an expiry is smaller.
pub fn placeholder(expires_at: UnixMillis) -> Vec<u8> {
    [&[IS_PLACEHOLDER | HAS_EXPIRY][..], &expires_at.0.to_le_bytes()].concat()
}

/// A placeholder that no expiry or read has left. It keeps a locked key in its cell, or is that of a restore's watch.
pub fn watched_placeholder(expires_at: UnixMillis) -> Vec<u8> {
    let mut bytes = placeholder(expires_at);
    bytes[0] |= IS_WATCHED;
    bytes
}

/// A placeholder for a key that keeps being read.
pub fn sought_placeholder(expires_at: UnixMillis) -> Vec<u8> {
    let mut bytes = placeholder(expires_at);
    bytes[0] |= IS_SOUGHT;
    bytes
}

/// Whether `bytes` are a placeholder for a key that keeps being read.
pub fn is_sought_placeholder(bytes: &[u8]) -> bool {
    is_placeholder(bytes) && bytes[0] & IS_SOUGHT != 0
}

/// Whether `bytes` are such a [placeholder](watched_placeholder).
pub fn is_watched_placeholder(bytes: &[u8]) -> bool {
    is_placeholder(bytes) && bytes[0] & IS_WATCHED != 0
}

/// Whether `bytes` are a placeholder.
#[inline]
pub fn is_placeholder(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|flags| flags & IS_PLACEHOLDER != 0)
}

/// The form of a payload.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    /// A string, or a list of fields.
    Plain,
    /// Trees, with all their nodes.
    Whole,
    /// The roots of trees whose other nodes are in pages.
    Head,
    /// A head, and the pages that have changed.
    Patch,
}

impl Layout {
    #[inline]
    pub(crate) fn of(stored: &[u8]) -> Self {
        let number = stored.first().map_or(0, |flags| flags >> LAYOUT_SHIFT);
        [Self::Plain, Self::Whole, Self::Head, Self::Patch][usize::from(number)]
    }
}

/// An item that exists. Of a placeholder, only the expiry means anything.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stored<'a> {
    /// Its type.
    pub kind: Kind,
    /// It is deleted once the time of day is past this.
    pub expires_at: Option<UnixMillis>,
    /// The form of its payload.
    pub layout: Layout,
    /// Its contents.
    pub payload: &'a [u8],
}

impl<'a> Stored<'a> {
    /// A string without an expiry.
    pub fn string(payload: &'a [u8]) -> Self {
        Self { kind: Kind::String, expires_at: None, layout: Layout::Plain, payload }
    }

    /// Reads what [`Self::encode`] made.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Self {
        let (&flags, rest) = bytes.split_first().unwrap_or((&0, &[]));
        let layout = Layout::of(bytes);
        let kind = match (flags & (IS_HASH | IS_SET), layout) {
            (0, Layout::Plain) => Kind::String,
            (0, _) => Kind::List,
            (IS_SET, _) => Kind::Set,
            (IS_HASH, _) | (_, Layout::Plain) => Kind::Hash,
            _ => Kind::SortedSet,
        };
        if flags & HAS_EXPIRY != 0
            && let Some((expiry, payload)) = rest.split_first_chunk()
        {
            let expires_at = Some(UnixMillis(i64::from_le_bytes(*expiry)));
            return Self { kind, expires_at, layout, payload };
        }
        Self { kind, expires_at: None, layout, payload: rest }
    }

    /// The bytes to store.
    pub fn encode(self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(HEAD_BYTES_MAX + self.payload.len());
        let kind = match self.kind {
            Kind::String | Kind::List => 0,
            Kind::Hash => IS_HASH,
            Kind::Set => IS_SET,
            Kind::SortedSet => IS_HASH | IS_SET,
        };
        let layout = (self.layout as u8) << LAYOUT_SHIFT;
        bytes.push(layout + kind + u8::from(self.expires_at.is_some()) * HAS_EXPIRY);
        bytes.extend(self.expires_at.iter().flat_map(|at| at.0.to_le_bytes()));
        bytes.extend_from_slice(self.payload);
        bytes
    }

    /// Whether its expiry has passed, so that it must be deleted before anybody is told of it.
    #[inline]
    pub fn is_due(self, wall_time: UnixMillis) -> bool {
        self.expires_at.is_some_and(|at| at < wall_time)
    }
}
