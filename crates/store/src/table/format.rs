//! What the table keeps in LMDB's one tree. This is a disk format.
//!
//! ```text
//! name            body
//! 1, key          a small value, or the locator of a value that is in a pack
//! 2               the summary of the last commit
//! 3, pack number  a pack: the frames of many values, end to end
//! 4, run number   a run: the frames of entries that the tree may lack; one that stores nothing deletes
//! ```
//!
//! Each body is stored with a trailer: a checksum of it and its key, and a byte for its kind. A
//! *frame* is a name and a stored value, laid out like a node of an LMDB leaf, so that one parser
//! reads a value wherever it lies. This is key-value separation, as in WiscKey: the leaves stay
//! small, and a search, a miss or a scan of heads never touches a large value.

use bytes::Bytes;
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{damaged, require};
use crate::{DiskError, HEAD_BYTES, Head};

/// A longer value goes to a pack. Guessed: it bounds what a miss checks, and fits 7 in a leaf.
pub(super) const LEAF_VALUE_BYTES_MAX: usize = 512;
pub(super) const NODE_HEADER_BYTES: usize = 8;
pub(super) const TRAILER_BYTES: usize = 9;

/// The first byte of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Space {
    Pairs = 1,
    /// It follows every pair, so it ends every scan.
    Summary = 2,
    Packs = 3,
    Runs = 4,
}

impl Space {
    pub fn name(self, key: &[u8]) -> Vec<u8> {
        [&[self as u8], key].concat()
    }

    /// The space that a name is in, and its key there.
    pub fn split(name: &[u8]) -> Result<(Self, &[u8]), DiskError> {
        match name {
            [1, key @ ..] => Ok((Self::Pairs, key)),
            [2] => Ok((Self::Summary, &[])),
            [3, key @ ..] => Ok((Self::Packs, key)),
            [4, key @ ..] => Ok((Self::Runs, key)),
            _ => Err(damaged("the table has an unknown key")),
        }
    }
}

/// A lower prefix means a lower key.
#[inline]
pub(super) fn prefix(key: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|place| key.get(place).copied().unwrap_or(0));
    u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}

/// What a body is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Plain = 1,
    Locator = 2,
}

/// A body that has been compared with its checksum.
#[derive(Clone, Copy)]
pub(super) enum Entry<Value> {
    Plain { value: Value, checksum: u64 },
    Locator(Locator),
}

/// Where a packed value is, and what can be said of it without reading it.
#[derive(Clone, Copy)]
pub(super) struct Locator {
    pub pack: u64,
    /// Where the frame starts in the pack.
    pub offset: u16,
    /// The checksum in that frame.
    pub checksum: u64,
    pub head: Head,
}

impl<'a> Entry<&'a [u8]> {
    /// Checks what is stored under the key with this hash. That must be a copy, since bytes in
    /// the file could change afterwards.
    #[inline]
    pub fn check(key_hash: u64, stored: &'a [u8]) -> Result<Self, DiskError> {
        let (kind, body, claimed) = split_trailer(stored)?;
        require(checksum(kind, key_hash, body) == claimed, "a value doesn't match its checksum")?;
        match kind {
            Kind::Plain => Ok(Self::Plain { value: body, checksum: claimed }),
            Kind::Locator => Locator::decode(body).map(Self::Locator),
        }
    }

    /// What [`Entry::value_checksum`] would give, without the cost of checking.
    pub fn claimed_value_checksum(stored: &[u8]) -> Result<u64, DiskError> {
        match split_trailer(stored)? {
            (Kind::Plain, _, claimed) => Ok(claimed),
            (Kind::Locator, body, _) => Ok(Locator::decode(body)?.checksum),
        }
    }

    /// The locator, if that is what is stored, without the cost of checking.
    pub fn claimed_locator(stored: &[u8]) -> Result<Option<Locator>, DiskError> {
        let (kind, body, _) = split_trailer(stored)?;
        (kind == Kind::Locator).then(|| Locator::decode(body)).transpose()
    }

    pub fn copied(self) -> Entry<Bytes> {
        match self {
            Self::Plain { value, checksum } => {
                Entry::Plain { value: Bytes::copy_from_slice(value), checksum }
            }
            Self::Locator(locator) => Entry::Locator(locator),
        }
    }

    /// The value and its checksum, where a locator can't be.
    #[inline]
    pub fn plain(self) -> Result<(&'a [u8], u64), DiskError> {
        match self {
            Self::Plain { value, checksum } => Ok((value, checksum)),
            Self::Locator(_) => Err(damaged("a locator is in the place of a value")),
        }
    }
}

impl Entry<Bytes> {
    /// [`Entry::check`], for an entry that keeps the copy.
    pub fn check_owned(key_hash: u64, stored: &Bytes) -> Result<Self, DiskError> {
        Ok(match Entry::check(key_hash, stored)? {
            Entry::Plain { value, checksum } => {
                Self::Plain { value: stored.slice_ref(value), checksum }
            }
            Entry::Locator(locator) => Self::Locator(locator),
        })
    }
}

impl<Value: AsRef<[u8]>> Entry<Value> {
    /// The checksum of the key and its value, which doesn't depend on where the value lies.
    pub fn value_checksum(&self) -> u64 {
        match *self {
            Self::Plain { checksum, .. } | Self::Locator(Locator { checksum, .. }) => checksum,
        }
    }

    pub fn locator(&self) -> Option<Locator> {
        if let Self::Locator(locator) = self { Some(*locator) } else { None }
    }

    pub fn head(&self) -> Head {
        match self {
            Self::Plain { value, .. } => Head::of(value.as_ref()),
            Self::Locator(locator) => locator.head,
        }
    }
}

impl Locator {
    pub fn encode(&self) -> Vec<u8> {
        let value_bytes = u32::try_from(self.head.value_bytes).expect("no value comes near 4 GiB");
        let (pack, offset) = (self.pack.to_le_bytes(), self.offset.to_le_bytes());
        let (checksum, value_bytes) = (self.checksum.to_le_bytes(), value_bytes.to_le_bytes());
        [&pack[..], &offset, &checksum, &value_bytes, self.head.bytes()].concat()
    }

    pub fn decode(body: &[u8]) -> Result<Self, DiskError> {
        Self::parse(body).ok_or_else(|| damaged("a bad locator"))
    }

    fn parse(body: &[u8]) -> Option<Self> {
        let (pack, rest) = body.split_first_chunk()?;
        let (offset, rest) = rest.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (value_bytes, bytes) = rest.split_first_chunk()?;
        let value_bytes = u32::from_le_bytes(*value_bytes) as usize;
        (bytes.len() == value_bytes.min(HEAD_BYTES)).then(|| Self {
            pack: u64::from_le_bytes(*pack),
            offset: u16::from_le_bytes(*offset),
            checksum: u64::from_le_bytes(*checksum),
            head: Head { value_bytes, ..Head::of(bytes) },
        })
    }

    /// The value, from the bytes at the place that this locator names.
    pub fn check_frame<'f>(&self, key: &[u8], bytes: &'f [u8]) -> Result<&'f [u8], DiskError> {
        let frame = Frame::parse(bytes)?;
        let (value, checksum) = Entry::check(xxh3_64(key), frame.stored)?.plain()?;
        require(frame.is_of(key) && checksum == self.checksum, "a pack has the wrong value")?;
        Ok(value)
    }
}

/// A name and what is stored under it, not yet checked.
#[derive(Clone, Copy)]
pub(super) struct Frame<'a> {
    pub name: &'a [u8],
    pub stored: &'a [u8],
}

impl<'a> Frame<'a> {
    /// The length of the frame of a pair.
    pub fn bytes(key_bytes: usize, value_bytes: usize) -> usize {
        NODE_HEADER_BYTES + 1 + key_bytes + value_bytes + TRAILER_BYTES
    }

    pub fn append(pack: &mut Vec<u8>, key: &[u8], value: &[u8], checksum: u64) {
        NodeHeader::append(pack, 1 + key.len(), value.len() + TRAILER_BYTES);
        pack.push(Space::Pairs as u8);
        pack.extend_from_slice(key);
        pack.extend_from_slice(value);
        pack.extend_from_slice(&trailer(Kind::Plain, checksum));
    }

    pub fn append_to(&self, frames: &mut Vec<u8>) {
        NodeHeader::append(frames, self.name.len(), self.stored.len());
        frames.extend_from_slice(self.name);
        frames.extend_from_slice(self.stored);
    }

    /// The frame with which `bytes` start.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DiskError> {
        let parts = NodeHeader::parse(bytes).and_then(|(header, rest)| {
            let (name, rest) = rest.split_at_checked(header.name_bytes)?;
            Some(Self { name, stored: rest.get(..header.size as usize)? })
        });
        parts.ok_or_else(|| damaged("a value runs off its page"))
    }

    /// The frames that lie end to end in `bytes`.
    #[inline]
    pub fn parse_all(mut bytes: &'a [u8]) -> impl Iterator<Item = Result<Self, DiskError>> {
        std::iter::from_fn(move || {
            let frame = (!bytes.is_empty()).then(|| Self::parse(bytes))?;
            bytes = frame.as_ref().map_or(&[], |frame| &bytes[frame.length()..]);
            Some(frame)
        })
    }

    /// The name, without its space.
    #[inline]
    pub fn key(&self) -> &'a [u8] {
        self.name.get(1..).unwrap_or_default()
    }

    #[inline]
    pub fn is_of(&self, key: &[u8]) -> bool {
        self.name.split_first() == Some((&(Space::Pairs as u8), key))
    }

    pub fn length(&self) -> usize {
        NODE_HEADER_BYTES + self.name.len() + self.stored.len()
    }
}

/// The start of a frame, and of each of LMDB's nodes.
#[derive(Clone, Copy)]
pub(super) struct NodeHeader {
    /// The bytes stored; in a branch, the low half of the child's page number.
    pub size: u32,
    pub flags: u16,
    pub name_bytes: usize,
}

impl NodeHeader {
    fn append(frames: &mut Vec<u8>, name_bytes: usize, stored_bytes: usize) {
        frames.extend_from_slice(&(stored_bytes as u32).to_ne_bytes());
        frames.extend_from_slice(&[0; 2]);
        frames.extend_from_slice(&(name_bytes as u16).to_ne_bytes());
    }

    #[inline]
    pub fn parse(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (size, rest) = bytes.split_first_chunk()?;
        let (flags, rest) = rest.split_first_chunk()?;
        let (name_bytes, rest) = rest.split_first_chunk()?;
        let (size, flags) = (u32::from_ne_bytes(*size), u16::from_ne_bytes(*flags));
        Some((Self { size, flags, name_bytes: u16::from_ne_bytes(*name_bytes).into() }, rest))
    }
}

/// The kind, the body, and the checksum that the trailer claims for it.
#[inline]
fn split_trailer(stored: &[u8]) -> Result<(Kind, &[u8], u64), DiskError> {
    let (body, &[claimed @ .., kind]) = (stored.split_last_chunk::<TRAILER_BYTES>())
        .ok_or_else(|| damaged("a value has no checksum"))?;
    let kind = match kind {
        1 => Kind::Plain,
        2 => Kind::Locator,
        _ => return Err(damaged("a value is of an unknown kind")),
    };
    Ok((kind, body, u64::from_le_bytes(claimed)))
}

pub(super) fn trailer(kind: Kind, checksum: u64) -> [u8; TRAILER_BYTES] {
    let mut trailer = [kind as u8; TRAILER_BYTES];
    trailer[..8].copy_from_slice(&checksum.to_le_bytes());
    trailer
}

/// XXH3, from a library that picks its vector instructions at run time. The key's hash is mixed in
/// afterwards, because a seed would cost each long value a derived secret.
#[inline]
pub(super) fn checksum(kind: Kind, key_hash: u64, body: &[u8]) -> u64 {
    XxHash3_64::oneshot(body) ^ key_hash.rotate_left(kind as u32)
}
