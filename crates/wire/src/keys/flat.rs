//! A read's keys, laid out flat, so that none has an allocation or a reference count of its own.

use std::ops::Index;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A list of keys that lie end to end. One short key takes no allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Bytes>", into = "Vec<Bytes>")]
pub struct Keys {
    bytes: SmallVec<[u8; 32]>,
    ends: SmallVec<[u32; 4]>,
}

impl Keys {
    /// With room for `count` keys, of so many bytes in all.
    pub fn with_capacity(count: usize, bytes: usize) -> Self {
        Self { bytes: SmallVec::with_capacity(bytes), ends: SmallVec::with_capacity(count) }
    }

    /// None unless the ends are in order, and the last is that of the bytes.
    pub(crate) fn from_parts(bytes: &[u8], ends: impl Iterator<Item = u32>) -> Option<Self> {
        let ends = SmallVec::<[u32; 4]>::from_iter(ends);
        let is_whole =
            ends.is_sorted() && ends.last().map_or(0, |&end| end as usize) == bytes.len();
        is_whole.then(|| Self { bytes: SmallVec::from_slice(bytes), ends })
    }

    /// Adds a key.
    #[inline]
    pub fn push(&mut self, key: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.ends.push(u32::try_from(self.bytes.len()).expect("no list of keys comes near 4 GiB"));
    }

    pub(crate) fn push_with_prefix(&mut self, prefix: &[u8], rest: &[u8]) {
        self.bytes.extend_from_slice(prefix);
        self.push(rest);
    }

    /// Those at `positions`.
    pub fn select(&self, positions: &[u32]) -> Self {
        if positions.iter().copied().eq(0..self.len() as u32) {
            return self.clone();
        }
        let chosen = positions.iter().map(|&position| &self[position as usize]);
        let mut keys = Self::with_capacity(positions.len(), chosen.clone().map(<[u8]>::len).sum());
        chosen.for_each(|key| keys.push(key));
        keys
    }

    /// How many there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// All the keys' bytes.
    pub fn joined(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn ends(&self) -> &[u32] {
        &self.ends
    }

    /// The keys, in order.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        let (bytes, ends) = (&self.bytes[..], &self.ends[..]);
        (0..ends.len()).map(|position| key_at(bytes, ends, position))
    }

    /// Gives each key memory of its own.
    pub fn to_vec(&self) -> Vec<Bytes> {
        self.iter().map(Bytes::copy_from_slice).collect()
    }
}

impl Index<usize> for Keys {
    type Output = [u8];

    #[inline]
    fn index(&self, position: usize) -> &[u8] {
        key_at(&self.bytes, &self.ends, position)
    }
}

#[inline]
fn key_at<'a>(bytes: &'a [u8], ends: &[u32], position: usize) -> &'a [u8] {
    let start = position.checked_sub(1).map_or(0, |before| ends[before]);
    &bytes[start as usize..ends[position] as usize]
}

impl<Key: AsRef<[u8]>> FromIterator<Key> for Keys {
    fn from_iter<All: IntoIterator<Item = Key>>(all: All) -> Self {
        let mut keys = Self::default();
        all.into_iter().for_each(|key| keys.push(key.as_ref()));
        keys
    }
}

impl From<Vec<Bytes>> for Keys {
    fn from(all: Vec<Bytes>) -> Self {
        let mut keys = Self::with_capacity(all.len(), all.iter().map(Bytes::len).sum());
        all.iter().for_each(|key| keys.push(key));
        keys
    }
}

impl From<Keys> for Vec<Bytes> {
    fn from(keys: Keys) -> Self {
        keys.to_vec()
    }
}
