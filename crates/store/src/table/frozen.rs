//! States of the table that no later change affects: for other threads to read.
//!
//! A frozen table is a view of the file plus the changes that were not yet in it. It keeps that
//! commit's pages from being reused, so it should be replaced soon. It offers no scans: `snapshot`
//! does.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use huddle_base::Seeded;
use xxhash_rust::xxh3::xxh3_64;

use super::layer::Layer;
use super::lending::{Changed, Lender, Shared};
use super::view::View;
use crate::{Fetch, Head, LazyKeys, Lookup, Taker};

/// Guessed: 32 KB, which stays in the cache, and is a tenth full after 27,000 changes.
const FILTER_WORDS: usize = 4096;

type Trie<Key> = rpds::HashTrieMap<Key, Option<Bytes>, archery::ArcK, Seeded>;

/// The changes of the open layer. A clone costs nothing, and stays as it is.
#[derive(Clone)]
pub(super) struct OpenChanges {
    map: Trie<Bytes>,
    /// A one-hash Bloom filter of the keys, which spares most reads a search of the map.
    ///
    /// Invariant: it has every key of the map. Bits are only ever set, and before the clone that
    /// needs them is made, so clones may share it. Whatever hands a clone to another thread makes
    /// those bits visible there, as it does the map.
    filter: Arc<[AtomicU64]>,
}

impl OpenChanges {
    pub fn new() -> Self {
        let map = Trie::new_with_hasher_and_ptr_kind(Default::default());
        Self { map, filter: (0..FILTER_WORDS).map(|_| AtomicU64::new(0)).collect() }
    }

    pub fn insert(&mut self, key: Bytes, value: Option<Bytes>) {
        let (word, bit) = self.filter_bit(xxh3_64(&key));
        word.fetch_or(bit, Ordering::Relaxed);
        self.map.insert_mut(key, value);
    }

    #[inline]
    fn get(&self, key: &[u8], key_hash: u64) -> Changed<'_> {
        let (word, bit) = self.filter_bit(key_hash);
        if self.map.is_empty() || word.load(Ordering::Relaxed) & bit == 0 {
            return None;
        }
        self.map.get(key).map(Option::as_ref)
    }

    #[inline]
    fn filter_bit(&self, key_hash: u64) -> (&AtomicU64, u64) {
        (&self.filter[(key_hash / 64) as usize % FILTER_WORDS], 1 << (key_hash % 64))
    }
}

pub(super) struct Frozen {
    pub shared: Arc<Shared>,
    pub view: View,
    /// Newest first.
    pub sealed: Vec<Arc<Layer>>,
    pub open: OpenChanges,
}

impl Frozen {
    fn lender<'a>(&'a self) -> Lender<'a, impl Fn(&[u8], u64) -> Changed<'a>> {
        let changes = |key: &[u8], key_hash| {
            let sealed = || self.sealed.iter().find_map(|layer| layer.get(key, key_hash));
            self.open.get(key, key_hash).or_else(sealed)
        };
        Lender { shared: &self.shared, view: &self.view, changes }
    }
}

impl Lookup for Frozen {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.lender().get(key)
    }

    fn head(&self, key: &[u8]) -> Option<Head> {
        self.lender().head(key)
    }

    fn show(&self, keys: &[&[u8]], bytes_max: usize, take: Taker<'_>) {
        self.lender().show(keys, bytes_max, take);
    }

    fn missing(&self, keys: LazyKeys<'_>, bytes_max: usize) -> Option<Fetch> {
        self.lender().missing(keys, bytes_max)
    }
}

#[cfg(test)]
mod tests {
    use std::hash::{Hash, Hasher};

    use super::*;

    static COMPARISONS: AtomicU64 = AtomicU64::new(0);

    struct Counted(Bytes);

    impl Hash for Counted {
        fn hash<H: Hasher>(&self, hasher: &mut H) {
            self.0.hash(hasher);
        }
    }

    impl PartialEq for Counted {
        fn eq(&self, other: &Self) -> bool {
            COMPARISONS.fetch_add(1, Ordering::Relaxed);
            self.0 == other.0
        }
    }

    impl Eq for Counted {}

    #[test]
    fn chosen_keys_are_not_compared_with_each_other() {
        // This word makes rustc-hash multiply by zero, and so forget what came before.
        const WIPE: u64 = 0xa409_3822_299f_31d0;
        let mut trie = Trie::new_with_hasher_and_ptr_kind(Default::default());
        for number in 0..2000 {
            let key = [number, WIPE, 0, WIPE, 0, 0].map(u64::to_le_bytes).concat();
            trie.insert_mut(Counted(key.into()), None);
        }
        let comparisons = COMPARISONS.load(Ordering::Relaxed);
        assert!(comparisons < 20_000, "{comparisons} comparisons");
    }
}
