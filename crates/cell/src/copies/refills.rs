//! The holders' requests for the new values of items whose copies were revoked. They wait here,
//! in bounded number, until `reading::refilling` answers them.

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_wire::limits::REFILL_KEYS_MAX;
use huddle_wire::{KeyHash, RouterId, keyspace};

use super::Copies;

/// Further requests are dropped while this many wait. Derived: a batch of writes to a whole set of
/// 250 items, which 64 routers hold.
const REQUESTS_MAX: usize = 16_384;

#[derive(Debug, Default)]
pub(super) struct Refills {
    /// Each key, with the holders that want it. In the order of their first requests.
    wanted: Vec<(KeyHash, Bytes, Vec<RouterId>)>,
    positions: SeededMap<KeyHash, usize>,
    requests: usize,
}

impl Refills {
    pub fn is_wanted(&self, item: KeyHash) -> bool {
        self.positions.contains_key(&item)
    }

    fn add_holders(&mut self, hash: KeyHash, key: &[u8], holders: &[RouterId]) {
        if self.requests >= REQUESTS_MAX {
            return;
        }
        self.requests += holders.len();
        let position = *self.positions.entry(hash).or_insert(self.wanted.len());
        if position == self.wanted.len() {
            self.wanted.push((hash, Bytes::copy_from_slice(key), Vec::new()));
        }
        self.wanted[position].2.extend(holders);
    }
}

impl Copies {
    /// Notes that a router wants the new values of the keys.
    pub fn request_refills(&mut self, router: RouterId, keys: Vec<Bytes>) {
        for key in keys.iter().take(REFILL_KEYS_MAX).filter(|key| keyspace::is_within_limit(key)) {
            self.refills.add_holders(KeyHash::of(key), key, &[router]);
        }
    }

    /// The items whose new values are wanted.
    pub fn items_to_refill(&self) -> impl Iterator<Item = KeyHash> {
        self.refills.wanted.iter().map(|&(hash, ..)| hash)
    }

    /// Takes every wanted key, with the holders that want it.
    pub fn take_refills(&mut self) -> Vec<(KeyHash, Bytes, Vec<RouterId>)> {
        std::mem::take(&mut self.refills).wanted
    }

    /// Puts back a key that was taken, because its item is still changing.
    pub fn postpone_refill(&mut self, hash: KeyHash, key: &[u8], holders: &[RouterId]) {
        self.refills.add_holders(hash, key, holders);
    }
}
