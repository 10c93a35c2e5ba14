//! The 16 databases, as parts of one space of keys, and the pages in which that space is listed.
//!
//! Below the client library there are only *qualified* keys. A key of database 0 is its own qualified
//! key, so the usual case costs nothing. Any other gets a prefix of two bytes: 0xFF and the number of
//! its database. So does a key of database 0 that starts with 0xFF, which no UTF-8 text does.
//!
//! Where the map says so, a router also *marks* each key that has a `{tag}`, by a prefix with 16 added to the
//! number. A marked key's slot is that of its tag. The keys that earlier formats stored have no mark.
//!
//! Invariant: two different pairs of database and key never share a qualified key.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::KeyHash;
use crate::keys::Keys;
use crate::limits::KEY_BYTES_MAX;
use crate::redis_cluster::in_braces;

/// How many databases there are, as in Redis.
pub const DATABASES: usize = 16;
/// The length of a qualified key's prefix, if it has one.
pub const PREFIX_BYTES: usize = 2;
const PREFIX_START: u8 = 0xFF;
const TAG_MARK: u8 = DATABASES as u8;

/// One of the separate spaces of keys that `SELECT` chooses between.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Database(u8);

impl Database {
    /// The database with this number, if there is one.
    pub fn new(number: usize) -> Option<Self> {
        (number < DATABASES).then_some(Self(number as u8))
    }

    /// Its number.
    pub fn number(self) -> usize {
        usize::from(self.0)
    }

    /// The database that a qualified key belongs to.
    pub fn of(qualified: &[u8]) -> Self {
        split(qualified).0
    }

    /// Turns a key of this database into its qualified key.
    #[inline]
    pub fn qualify(self, key: &mut Bytes) {
        if self.0 != 0 || key.first() == Some(&PREFIX_START) {
            *key = [&[PREFIX_START, self.0], &key[..]].concat().into();
        }
    }
}

/// The key as its user wrote it.
pub fn unqualified(qualified: &Bytes) -> Bytes {
    qualified.slice(split(qualified).1..)
}

/// Marks a qualified key, if it has a tag.
#[inline]
pub fn mark_tag(qualified: &mut Bytes) {
    if let Some((prefix, key)) = marked(qualified) {
        *qualified = [&prefix, key].concat().into();
    }
}

/// The same for many.
pub fn mark_tags(all: &mut Keys) {
    if all.joined().contains(&b'{') {
        let room = Keys::with_capacity(all.len(), all.joined().len() + all.len() * PREFIX_BYTES);
        for qualified in std::mem::replace(all, room).iter() {
            match marked(qualified) {
                Some((prefix, key)) => all.push_with_prefix(&prefix, key),
                None => all.push(qualified),
            }
        }
    }
}

/// If it has a tag, the prefix that marks it, and what follows that.
#[inline]
fn marked(qualified: &[u8]) -> Option<([u8; PREFIX_BYTES], &[u8])> {
    let (database, prefix_bytes) = in_braces(qualified).map(|_| split(qualified))?;
    Some(([PREFIX_START, database.0 + TAG_MARK], &qualified[prefix_bytes..]))
}

/// The qualified key without any mark.
pub fn unmarked(qualified: &Bytes) -> Bytes {
    let mut key = unqualified(qualified);
    Database::of(qualified).qualify(&mut key);
    key
}

/// The tag of a key that is marked.
#[inline]
pub(crate) fn marked_tag(qualified: &[u8]) -> Option<&[u8]> {
    match qualified {
        [PREFIX_START, number, key @ ..] if number / TAG_MARK == 1 => in_braces(key),
        _ => None,
    }
}

/// Whether a qualified key is within the limit, toward which its prefix doesn't count.
#[inline]
pub fn is_within_limit(qualified: &[u8]) -> bool {
    qualified.len() <= KEY_BYTES_MAX || qualified.len() - split(qualified).1 <= KEY_BYTES_MAX
}

/// A qualified key's database, and the length of its prefix.
fn split(qualified: &[u8]) -> (Database, usize) {
    match *qualified {
        [PREFIX_START, number, ..] if number < 2 * TAG_MARK => {
            (Database(number % TAG_MARK), PREFIX_BYTES)
        }
        _ => (Database(0), 0),
    }
}

/// How many keys one database has, in one cell or in all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCount {
    /// All of them.
    pub keys: u64,
    /// Those with an expiry.
    pub expiring: u64,
}

/// Said by a cell whose count is of just the keys that it would say exist, and to which no item is on its way. If it
/// says the same again, it has taken in no item since, and given none away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calm {
    /// How many moves to it have ever begun.
    pub staged: u64,
    /// How many items it has ever given away.
    pub released: u64,
    /// The cells that it may have given any to.
    pub targets: Vec<crate::CellId>,
}

/// A place in the order of keys' hashes: the top 48 bits of one. It is the same on every gateway,
/// and is exact even in a client that holds numbers as doubles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor(pub u64);

impl Cursor {
    /// After every key.
    pub const END: Self = Self(1 << 48);

    /// The place of the keys with this hash.
    pub fn of(hash: KeyHash) -> Self {
        Self(hash.0 >> 16)
    }

    /// The lowest hash at this place; none at the end.
    pub fn first_hash(self) -> Option<KeyHash> {
        (self < Self::END).then_some(KeyHash(self.0 << 16))
    }
}

/// What keys are listed in the order of.
fn listing_order(qualified: &[u8]) -> (KeyHash, &[u8]) {
    (KeyHash::of(qualified), qualified)
}

/// Asks the home of a cursor's slot for the keys from there on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    /// Where to start.
    pub from: Cursor,
    /// Leaves out the keys up to this one, whose cursor is `from`.
    pub after: Option<Bytes>,
    /// Whose keys to list; none for every database's.
    pub database: Option<Database>,
    /// About how many are wanted. A page may have fewer, or none.
    pub count: u32,
}

/// Every key from where a [`List`] starts up to `next` and `after` that existed when the page was
/// made, wherever its item was. A home doesn't know of deletes elsewhere, so some may not exist.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The qualified keys.
    pub keys: Vec<Bytes>,
    /// Where the next page starts.
    pub next: Cursor,
    /// The last key that was looked at, if the cursor is *crowded*: its keys don't fit in one page.
    /// Then `next` is where this page started, and otherwise beyond that.
    pub after: Option<Bytes>,
}

impl List {
    /// The same question, from where `page` ends.
    #[must_use]
    pub fn following(&self, page: &Page) -> Self {
        Self { from: page.next, after: page.after.clone(), ..*self }
    }

    /// Whether `page` ends beyond where this starts.
    pub fn is_advanced_by(&self, page: &Page) -> bool {
        match page.after.as_deref() {
            Some(last) => page.next == self.from && self.takes(last),
            None => page.next > self.from,
        }
    }

    fn takes(&self, key: &[u8]) -> bool {
        self.after.as_deref().is_none_or(|after| listing_order(key) > listing_order(after))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_two_keys_share_a_qualified_key() {
        let keys: [&[u8]; 9] = [
            b"",
            b"{t}",
            b"\xff\x10{t}",
            b"a",
            b"\xff",
            b"\xff\x00",
            b"\xff\x00a",
            b"\xff\x01a",
            b"\xff\x10a",
        ];
        let mut seen = BTreeSet::new();
        for database in (0..DATABASES).filter_map(Database::new) {
            for key in keys {
                let mut qualified = Bytes::from_static(key);
                database.qualify(&mut qualified);
                let plain = qualified.clone();
                (0..2).for_each(|_| mark_tag(&mut qualified));
                assert_eq!(unmarked(&qualified), plain);
                assert_eq!(Database::of(&qualified), database);
                assert_eq!(unqualified(&qualified), key);
                assert!(seen.insert(qualified));
            }
        }
    }
}
