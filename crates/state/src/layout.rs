//! How a cell's state is laid out in its table. This is a disk format.
//!
//! A table key is a section byte and then a name. An item's name is its key's hash, big-endian,
//! and then the key: so a slot's items lie together, and an item can be found by its hash alone.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use huddle_base::UnixMillis;
use huddle_commands::trees::{has_pages, has_short_pages, whole_bytes};
use huddle_commands::{
    HEAD_BYTES_MAX, HEAD_BYTES_MIN, Stored, is_placeholder, is_sought_placeholder,
};
use huddle_store::{Fetch, HEADS_ONLY, Head, Lookup, Table};
use huddle_wire::KeyHash;
use huddle_wire::limits::{QUALIFIED_KEY_BYTES_MAX, RECORD_OVERHEAD_BYTES};
use huddle_wire::moves::Pointer;
use huddle_wire::policy::PlacementTag;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first byte of a table key. Zero belongs to the replica.
#[derive(Clone, Copy, Debug)]
pub enum Section {
    Totals = 1,
    Slots = 2,
    Outgoing = 3,
    Incoming = 4,
    Decided = 5,
    /// An index of the owned items whose home is another cell.
    Displaced = 7,
    /// An index of the owned items that should go home: tombstones, and items of slots given away.
    Homing = 8,
    /// Items and pointers.
    Records = 9,
    /// An index of the owned items that have an expiry, by that time and then by name.
    Expiries = 10,
    /// The pages of large collections, by name and then by number.
    Pages = 11,
    /// The last entry that made a change which has left no record.
    LastUnrecorded = 12,
    /// During a recovery, what other cells have said that they own.
    Announced = 16,
    /// In a cell that was ever salvaged.
    Reconciling = 17,
    /// The parts of directories that this cell has released, and its borders in the
    /// directories that it is given and gives.
    OutgoingParts = 18,
    Arriving = 19,
    Leaving = 20,
    /// Its borders in the directories that it sweeps, and in the one that it rebuilds.
    Sweeps = 21,
    Rebuilding = 22,
    /// The keys that it is home to, of slots that are changing hands.
    Sides = 23,
    /// The items of the Releases that it doubts, and the latest moves of which it has adopted something.
    Doubted = 24,
    Adopted = 25,
    /// The latest outcome in each lane of commits, and the entry up to which some are forgotten.
    Outcomes = 32,
    Forgotten = 33,
    /// Prepared shares, and the keys that settled ones have written while others held them.
    Shares = 34,
    Overwrites = 35,
    /// The backup that is being made, and the records that have been replaced since its cut.
    Backup = 36,
    Kept = 37,
    /// What each prepared share has yielded.
    Yields = 38,
    /// Whether the backup keeps pages apart, and what has become of each that has changed.
    KeepsPages = 40,
    KeptPages = 41,
    /// The shards of the latest backup whose files are saved.
    SavedShards = 42,
    /// The cell's time of day, and the latest that scripts have seen with each group of keys.
    Time = 44,
    ScriptTimes = 45,
    /// The sessions that may hold copies, and the counters of those that have ended.
    Roster = 48,
    Fences = 49,
    /// The permits that copies have taken.
    PaidForCopies = 50,
    /// The peers that the servers on the roster have named.
    Namings = 55,
    /// The flushes that are under way, and the latest that have ended.
    Flushes = 56,
    /// The cells that decide the former, and the latest that were given up.
    FlushDecisions = 57,
    /// The flushes that this cell has decided, and of which other cells may not have heard.
    UntoldFlushes = 58,
    /// The rules for eviction and events.
    Rules = 64,
    /// What each prepared share of a pool adds or frees.
    Pools = 65,
    /// The verdicts that it would pass on, were their deciding cell lost.
    HeardVerdicts = 66,
    /// Where commits of transactions that publish have taken effect.
    Landings = 67,
    /// The routers that are enrolled; and their generation, the floor and the bans.
    Routers = 72,
    Bans = 73,
    /// The format of its entries, and the hash of their changes.
    Format = 80,
    /// What the made-up next release keeps.
    MadeUp = 81,
}

/// A key with its hash.
#[derive(Clone, Copy, Debug)]
pub struct ItemKey<'a> {
    pub hash: KeyHash,
    pub bytes: &'a [u8],
}

impl<'a> ItemKey<'a> {
    /// Whether it comes after `other` in every section.
    pub fn follows(self, other: &[u8]) -> bool {
        (self.hash, self.bytes) > (KeyHash::of(other), other)
    }

    pub fn new(bytes: &'a [u8]) -> Self {
        Self { hash: KeyHash::of(bytes), bytes }
    }

    /// Calls `then` with this item's table key in `section`.
    pub fn within<T>(self, section: Section, then: impl FnOnce(&[u8]) -> T) -> T {
        joined(&[&[section as u8], &self.hash.0.to_be_bytes(), self.bytes], then)
    }
}

/// Joins parts on the stack, to spare each look-up an allocation.
#[inline]
fn joined<T>(parts: &[&[u8]], then: impl FnOnce(&[u8]) -> T) -> T {
    let mut buffer = [0; QUALIFIED_KEY_BYTES_MAX + 11];
    let mut length = 0;
    for part in parts {
        buffer[length..length + part.len()].copy_from_slice(part);
        length += part.len();
    }
    then(&buffer[..length])
}

/// What a cell holds under a key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Record<'a> {
    Owned(Item<'a>),
    Pointer(Pointer),
}

/// An owned or staged item.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Item<'a> {
    pub epoch: u64,
    /// The index of the entry that last wrote or adopted it.
    pub version: u64,
    pub tag: PlacementTag,
    /// Its type, expiry and contents, as `item::Stored` encodes them. None for a tombstone.
    pub value: Option<&'a [u8]>,
}

const TAG_VALUE: u8 = 0;
const TAG_TOMBSTONE: u8 = 1;
const TAG_POINTER: u8 = 2;
const ITEM_HEADER_BYTES: usize = 21;

impl<'a> Record<'a> {
    /// The table checks what it returns, so a record that doesn't parse is our own bug.
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Self {
        if bytes[0] == TAG_POINTER {
            return Self::Pointer(postcard::from_bytes(&bytes[1..]).expect("a stored pointer"));
        }
        let (header, value) = bytes.split_at(ITEM_HEADER_BYTES);
        let whole = "the header holds each field whole";
        Self::Owned(Item {
            epoch: u64::from_le_bytes(header[1..9].try_into().expect(whole)),
            version: u64::from_le_bytes(header[9..17].try_into().expect(whole)),
            tag: PlacementTag(u32::from_le_bytes(header[17..].try_into().expect(whole))),
            value: (header[0] == TAG_VALUE).then_some(value),
        })
    }

    /// That of a stored item, or of its head. A pointer has none.
    #[inline]
    pub fn version(stored: &[u8]) -> Option<u64> {
        (stored[0] != TAG_POINTER)
            .then(|| Record::decode(stored).owned())
            .flatten()
            .map(|it| it.version)
    }

    /// Cuts a stored item down to its value, which a tombstone lacks. A pointer is the error.
    #[inline]
    pub fn into_value(mut stored: Bytes) -> Result<Option<Bytes>, Pointer> {
        if stored[0] == TAG_VALUE {
            stored.advance(ITEM_HEADER_BYTES);
            return Ok(Some(stored));
        }
        match Record::decode(&stored) {
            Record::Owned(_) => Ok(None),
            Record::Pointer(pointer) => Err(pointer),
        }
    }

    pub fn encode(self) -> Vec<u8> {
        match self {
            Self::Pointer(pointer) => {
                postcard::to_stdvec(&(TAG_POINTER, pointer)).expect("encoding can't fail")
            }
            Self::Owned(item) => [
                &[if item.value.is_some() { TAG_VALUE } else { TAG_TOMBSTONE }][..],
                &item.epoch.to_le_bytes(),
                &item.version.to_le_bytes(),
                &item.tag.0.to_le_bytes(),
                item.value.unwrap_or_default(),
            ]
            .concat(),
        }
    }

    pub fn owned(self) -> Option<Item<'a>> {
        match self {
            Self::Owned(item) => Some(item),
            Self::Pointer(_) => None,
        }
    }

    pub fn value(self) -> Option<&'a [u8]> {
        self.owned()?.value
    }
}

/// A record without its value. Whatever looks at many records uses this, because values may be
/// large and on the disk, and the node's thread would wait for each.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Header {
    Owned(ItemHeader),
    Pointer(Pointer),
}

/// An [`Item`] without its value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ItemHeader {
    pub epoch: u64,
    pub version: u64,
    pub tag: PlacementTag,
    /// What it takes whole. None for a tombstone.
    pub value_bytes: Option<usize>,
    pub has_pages: bool,
    pub has_short_pages: bool,
    /// Whether the key exists: this is neither a tombstone nor a placeholder.
    pub exists: bool,
    /// Whether it is the placeholder of a key that keeps being read.
    pub is_sought: bool,
    pub expires_at: Option<UnixMillis>,
}

const _: () = assert!(ITEM_HEADER_BYTES + HEAD_BYTES_MAX <= huddle_store::HEAD_BYTES);

impl From<Record<'_>> for Header {
    fn from(record: Record<'_>) -> Self {
        match record {
            Record::Pointer(pointer) => Self::Pointer(pointer),
            Record::Owned(Item { epoch, version, tag, value }) => {
                let value_bytes = value.map(whole_bytes);
                let has_pages = value.is_some_and(has_pages);
                let exists = value.is_some_and(|value| !is_placeholder(value));
                let expires_at = value.and_then(|value| Stored::parse(value).expires_at);
                Self::Owned(ItemHeader {
                    epoch,
                    version,
                    tag,
                    value_bytes,
                    has_pages,
                    has_short_pages: value.is_some_and(has_short_pages),
                    exists,
                    is_sought: value.is_some_and(is_sought_placeholder),
                    expires_at,
                })
            }
        }
    }
}

impl Header {
    pub fn decode(head: Head) -> Self {
        let mut header = Self::from(Record::decode(head.bytes()));
        if let Self::Owned(ItemHeader { value_bytes: Some(value_bytes), .. }) = &mut header {
            *value_bytes += head.value_bytes - head.bytes().len();
        }
        header
    }

    pub fn owned(self) -> Option<ItemHeader> {
        match self {
            Self::Owned(item) => Some(item),
            Self::Pointer(_) => None,
        }
    }

    pub fn pointer(self) -> Option<Pointer> {
        match self {
            Self::Owned(_) => None,
            Self::Pointer(pointer) => Some(pointer),
        }
    }

    pub fn value_bytes(self) -> usize {
        self.owned().and_then(|item| item.value_bytes).unwrap_or(0)
    }

    /// The same as [`charge_bytes`] gives for the whole record.
    pub fn charge_bytes(self, key: &[u8]) -> u64 {
        charge_bytes(key, None) + self.value_bytes().saturating_sub(HEAD_BYTES_MIN) as u64
    }
}

/// What a record counts toward capacity. A pointer or a tombstone never counts more than the item
/// that it replaces, so a Release or a delete always fits.
pub fn charge_bytes(key: &[u8], value: Option<&[u8]>) -> u64 {
    (key.len() + value.map_or(0, whole_bytes).saturating_sub(HEAD_BYTES_MIN)) as u64
        + RECORD_OVERHEAD_BYTES
}

/// What an item section holds under each of the keys, as far as [`Lookup::lend`] goes. With
/// [`HEADS_ONLY`] it is the start of each record: a whole pointer, or up to an item's type and
/// expiry. If `is_evidence`, the table learns that these items are read together.
pub fn lend_all(
    table: &dyn Lookup,
    section: Section,
    keys: &[ItemKey<'_>],
    bytes_max: usize,
    is_evidence: bool,
) -> Vec<Option<Bytes>> {
    if bytes_max == HEADS_ONLY {
        let head = |key: &ItemKey<'_>| key.within(section, |name| table.head(name));
        return keys.iter().map(|key| Some(Bytes::copy_from_slice(head(key)?.bytes()))).collect();
    }
    let get = if is_evidence { Lookup::lend } else { Lookup::copy_out };
    with_names(section, keys, |names| get(table, names, bytes_max))
}

/// Calls `then` with the items' table keys in `section`.
pub fn with_names<T>(
    section: Section,
    keys: &[ItemKey<'_>],
    then: impl FnOnce(&[&[u8]]) -> T,
) -> T {
    let name_bytes = |key: &ItemKey<'_>| 1 + size_of::<KeyHash>() + key.bytes.len();
    let mut all = Vec::with_capacity(keys.iter().map(name_bytes).sum());
    for key in keys {
        all.push(section as u8);
        all.extend_from_slice(&key.hash.0.to_be_bytes());
        all.extend_from_slice(key.bytes);
    }
    let mut rest = &all[..];
    let names = keys.iter().map(|key| rest.split_off(..name_bytes(key)).expect("joined above"));
    then(&Vec::from_iter(names))
}

/// What to fetch first, if reading the records of these keys would wait for the disk.
pub fn missing_records<'k>(
    table: &dyn Lookup,
    keys: impl ExactSizeIterator<Item = &'k [u8]>,
    bytes_max: usize,
) -> Option<Fetch> {
    let mut names = keys.map(|key| ItemKey::new(key).within(Section::Records, <[u8]>::to_vec));
    table.missing(&mut names, bytes_max)
}

/// Visits the keys of an item section, from the hash `from` upward, until `visit` returns false.
/// It reads no value. The caller bounds how many keys it visits.
pub fn scan_keys(
    table: &dyn Table,
    section: Section,
    from: KeyHash,
    visit: impl FnMut(ItemKey<'_>, Head) -> bool,
) {
    scan_keys_after(table, section, from, None, visit);
}

/// The same, but beyond the key `after` if there is one. Any number of keys may share a hash, so a
/// pass that takes several turns must go on from a key.
pub fn scan_keys_after(
    table: &dyn Table,
    section: Section,
    from: KeyHash,
    after: Option<&[u8]>,
    mut visit: impl FnMut(ItemKey<'_>, Head) -> bool,
) {
    after.map_or(ItemKey { hash: from, bytes: &[] }, ItemKey::new).within(section, |start| {
        table.scan_heads(start, &mut |name, head| {
            if name[0] != section as u8 {
                return false;
            }
            if after.is_some() && name == start {
                return true;
            }
            let (hash, bytes) = name[1..].split_first_chunk().expect("a name starts with a hash");
            visit(ItemKey { hash: KeyHash(u64::from_be_bytes(*hash)), bytes }, head)
        });
    });
}

pub(super) fn table_key(section: Section, name: impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(section as u8, name)).expect("encoding can't fail")
}

/// Stores one of the small parts of the state.
pub(super) fn save(
    table: &mut dyn Table,
    section: Section,
    name: impl Serialize,
    value: &impl Serialize,
) {
    table.put(&table_key(section, name), postcard::to_stdvec(value).expect("encoding can't fail"));
}

pub(super) fn remove(table: &mut dyn Table, section: Section, name: impl Serialize) {
    table.delete(&table_key(section, name));
}

pub(super) fn load<V: DeserializeOwned>(
    table: &dyn Table,
    section: Section,
    name: impl Serialize,
) -> Option<V> {
    let stored = table.get(&table_key(section, name))?;
    Some(postcard::from_bytes(&stored).expect("what `save` stored"))
}

pub(super) fn load_all<N: DeserializeOwned + Ord, V: DeserializeOwned>(
    table: &dyn Table,
    section: Section,
) -> BTreeMap<N, V> {
    let mut all = BTreeMap::new();
    table.scan(&[section as u8], &mut |name, stored| {
        let inside = name[0] == section as u8;
        if inside {
            let name = postcard::from_bytes(&name[1..]).expect("what `save` named");
            all.insert(name, postcard::from_bytes(stored).expect("what `save` stored"));
        }
        inside
    });
    all
}
