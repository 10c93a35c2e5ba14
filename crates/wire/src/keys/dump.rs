//! Whole items with their keys, as `HUDDLE.DUMP` gives them, `HUDDLE.LOAD` takes them, and a backup
//! holds them.
//!
//! Backups outlive releases, so the encoding is written out here, and depends on the layout of no
//! type. It may gain flags, but what it has must never change.
//!
//! Numbers are little-endian, and *bytes* are a `u32` length and then that many.
//!
//! ```text
//! entry = database: u8, flags: u8, key: bytes,
//!         if flags & 2: the expiry in Unix milliseconds: i64,
//!         if flags & 1: count: u32, and that many (field: bytes, value: bytes);
//!         else if flags & 4 (a set) or 8 (a list): count: u32, and that many (element: bytes);
//!         else if flags & 16: count: u32, and that many (member: bytes, score: f64); else value: bytes
//! ```

use bytes::{Buf, BufMut, Bytes};

use crate::CellId;
use crate::guard::Version;
use crate::item::{Contents, Item, Score};
use crate::keyspace::Database;
use crate::limits::{COLLECTION_BYTES_MAX, ELEMENTS_MAX, KEY_BYTES_MAX, VALUE_BYTES_MAX};
use huddle_base::UnixMillis;

/// The most entries in one `HUDDLE.LOAD`. Guessed: enough to share each sync among many.
pub const LOAD_ENTRIES_MAX: usize = 2048;
/// The most bytes of entries in one `HUDDLE.LOAD`, unless it has only one. Guessed.
pub const LOAD_BYTES_MAX: usize = 4 << 20;
/// What a string's entry takes beside its key, its expiry and its value.
pub const STRING_OVERHEAD_BYTES: usize = 10;

const IS_HASH: u8 = 1;
const HAS_EXPIRY: u8 = 2;
const IS_SET: u8 = 4;
const IS_LIST: u8 = 8;
const IS_SORTED_SET: u8 = 16;

/// One item, and where it belongs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The key's database.
    pub database: Database,
    /// The key, as its user wrote it.
    pub key: Bytes,
    /// The item.
    pub item: Item,
}

/// Stands for an item's type, contents and expiry, so that items can be compared without sending them.
pub type Digest = [u8; 16];
/// The digest of a key that doesn't exist.
pub const ABSENT: Digest = [0; 16];

/// Bytes that aren't entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an entry is malformed")]
pub struct Malformed;

/// What loading an entry does to a key that exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfExists {
    /// Its value, type and expiry become the entry's.
    Replace,
    /// Nothing.
    Keep,
}

/// What became of one entry. The reply to `HUDDLE.LOAD` has one of these bytes for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Loaded {
    /// It is saved.
    Written = b'w',
    /// The key exists, and was kept.
    Kept = b'k',
    /// Its expiry has passed, so the key was left alone.
    Expired = b'e',
    /// Its key or its value breaks a limit.
    TooLarge = b'l',
    /// There is no room, and nothing changed.
    Full = b'f',
    /// It was certainly not written.
    Unavailable = b'n',
    /// It may or may not be written, now or later.
    Unknown = b'u',
    /// The key no longer has the version that was given, and nothing changed.
    Changed = b'c',
}

impl IfExists {
    /// Its name in `HUDDLE.LOAD`.
    pub fn word(self) -> &'static str {
        match self {
            Self::Replace => "replace",
            Self::Keep => "keep",
        }
    }
}

impl Loaded {
    /// The outcome that a byte stands for.
    pub fn from_byte(byte: u8) -> Option<Self> {
        use Loaded::*;
        let all = [Written, Kept, Expired, TooLarge, Full, Unavailable, Unknown, Changed];
        all.into_iter().find(|&outcome| outcome as u8 == byte)
    }
}

impl Entry {
    /// Appends its encoding.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let Item { contents, expires_at } = &self.item;
        let kind = match contents {
            Contents::String(_) => 0,
            Contents::Hash(_) => IS_HASH,
            Contents::Set(_) => IS_SET,
            Contents::List(_) => IS_LIST,
            Contents::SortedSet(_) => IS_SORTED_SET,
        };
        output.put_u8(self.database.number() as u8);
        output.put_u8(kind | expires_at.map_or(0, |_| HAS_EXPIRY));
        put_bytes(output, &self.key);
        if let Some(time) = expires_at {
            output.put_i64_le(time.0);
        }
        match contents {
            Contents::String(value) => put_bytes(output, value),
            Contents::Hash(pairs) => {
                output.put_u32_le(pairs.len() as u32);
                for (field, value) in pairs {
                    put_bytes(output, field);
                    put_bytes(output, value);
                }
            }
            Contents::SortedSet(members) => {
                output.put_u32_le(members.len() as u32);
                for (member, score) in members {
                    put_bytes(output, member);
                    output.put_f64_le(score.get());
                }
            }
            Contents::Set(members) | Contents::List(members) => {
                output.put_u32_le(members.len() as u32);
                members.iter().for_each(|member| put_bytes(output, member));
            }
        }
    }

    /// Takes one entry from the front of `input`, whose memory it shares.
    pub fn decode(input: &mut Bytes) -> Result<Self, Malformed> {
        let database = Database::new(input.try_get_u8()?.into()).ok_or(Malformed)?;
        let flags = input.try_get_u8()?;
        let key = take_bytes(input)?;
        let expires_at = (flags & HAS_EXPIRY != 0).then(|| input.try_get_i64_le().map(UnixMillis));
        let expires_at = expires_at.transpose()?;
        let contents = match flags & !HAS_EXPIRY {
            0 => Contents::String(take_bytes(input)?),
            IS_HASH => {
                Contents::Hash(take_list(input, |it| Ok((take_bytes(it)?, take_bytes(it)?)))?)
            }
            IS_SET => Contents::Set(take_list(input, take_bytes)?),
            IS_LIST => Contents::List(take_list(input, take_bytes)?),
            IS_SORTED_SET => Contents::SortedSet(take_list(input, |it| {
                Ok((take_bytes(it)?, Score::new(it.try_get_f64_le()?).ok_or(Malformed)?))
            })?),
            _ => return Err(Malformed),
        };
        Ok(Self { database, key, item: Item { contents, expires_at } })
    }

    /// The same for any order of its fields or members.
    pub fn into_digest(mut self) -> Digest {
        match &mut self.item.contents {
            Contents::String(_) | Contents::List(_) => {}
            Contents::SortedSet(members) => members.sort_unstable_by(|a, b| a.0.cmp(&b.0)),
            Contents::Hash(pairs) => pairs.sort_unstable(),
            Contents::Set(members) => members.sort_unstable(),
        }
        let mut encoded = Vec::new();
        self.encode(&mut encoded);
        xxhash_rust::xxh3::xxh3_128(&encoded).to_le_bytes()
    }

    /// Whether a cluster may be able to hold it. A collection takes a little more as it is stored, which only its cell judges.
    pub fn is_within_limits(&self) -> bool {
        let (count, bytes): (_, usize) = match &self.item.contents {
            Contents::String(value) => {
                return self.key.len() <= KEY_BYTES_MAX && value.len() <= VALUE_BYTES_MAX;
            }
            Contents::Hash(pairs) => {
                (pairs.len(), pairs.iter().map(|it| it.0.len() + it.1.len()).sum())
            }
            Contents::Set(all) | Contents::List(all) => {
                (all.len(), all.iter().map(Bytes::len).sum())
            }
            Contents::SortedSet(all) => {
                (all.len(), all.iter().map(|it| it.0.len() + size_of::<Score>()).sum())
            }
        };
        self.key.len() <= KEY_BYTES_MAX
            && count <= ELEMENTS_MAX
            && count + bytes <= COLLECTION_BYTES_MAX
    }
}

/// Whether `input` is exactly one entry, and that is a string. Unlike a collection, it takes no memory to decode.
pub fn is_one_string(input: &Bytes) -> bool {
    count_strings(input) == Some(1)
}

/// How many entries `input` has, if all are strings, and they fit in one `HUDDLE.LOAD`.
pub fn count_strings(input: &Bytes) -> Option<usize> {
    let (mut rest, mut count) = (input.clone(), 0);
    while rest.get(1).is_some_and(|flags| flags & !HAS_EXPIRY == 0) && count < LOAD_ENTRIES_MAX {
        Entry::decode(&mut rest).ok()?;
        count += 1;
    }
    rest.is_empty().then_some(count)
}

/// The entries that lie end to end in `input`. Nothing follows an error.
pub fn entries(mut input: Bytes) -> impl Iterator<Item = Result<Entry, Malformed>> {
    std::iter::from_fn(move || {
        (!input.is_empty()).then(|| Entry::decode(&mut input).inspect_err(|_| input.clear()))
    })
}

/// The versions of some entries' keys, as `HUDDLE.LOAD` gives and takes them.
pub fn encode_versions(versions: impl IntoIterator<Item = Option<Version>>) -> Vec<u8> {
    let mut output = Vec::new();
    for version in versions {
        output.put_u8(version.map_or(0, |it| 1 + u8::from(it.exists)));
        if let Some(Version { cell, index, .. }) = version {
            output.put_u16_le(cell.0);
            output.put_u64_le(index);
        }
    }
    output
}

/// The reverse of [`encode_versions`]. There must be exactly `count`.
pub fn decode_versions(mut input: &[u8], count: usize) -> Result<Vec<Option<Version>>, Malformed> {
    let take = |_| match input.try_get_u8()? {
        0 => Ok(None),
        kind @ (1 | 2) => {
            let (cell, index) = (CellId(input.try_get_u16_le()?), input.try_get_u64_le()?);
            Ok(Some(Version { cell, index, exists: kind == 2 }))
        }
        _ => Err(Malformed),
    };
    let versions = (0..count).map(take).collect();
    if input.is_empty() { versions } else { Err(Malformed) }
}

impl From<bytes::TryGetError> for Malformed {
    fn from(_: bytes::TryGetError) -> Self {
        Self
    }
}

fn put_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    output.put_u32_le(bytes.len() as u32);
    output.put_slice(bytes);
}

fn take_bytes(input: &mut Bytes) -> Result<Bytes, Malformed> {
    let length = input.try_get_u32_le()? as usize;
    if length <= input.len() { Ok(input.split_to(length)) } else { Err(Malformed) }
}

fn take_list<T>(
    input: &mut Bytes,
    take: fn(&mut Bytes) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    match input.try_get_u32_le()? as usize {
        count @ 1..=ELEMENTS_MAX => (0..count).map(|_| take(input)).collect(),
        _ => Err(Malformed),
    }
}
