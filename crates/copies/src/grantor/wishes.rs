//! Holders' requests for copies, and the ledger's purchases. They wait here, in bounded number, until the cell can answer them.

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_wire::copies::{Session, Wanted};
use huddle_wire::limits::REFILL_KEYS_MAX;
use huddle_wire::policy::Terms;
use huddle_wire::{KeyHash, keyspace};

/// Further requests are dropped while this many wait. Derived: a batch of writes to a whole set of
/// 250 items, which 64 routers hold.
const REQUESTS_MAX: usize = 16_384;

/// An item of which copies are wanted.
#[derive(Debug)]
pub struct Wish {
    /// The key's hash.
    pub item: KeyHash,
    /// The key.
    pub key: Bytes,
    pub(super) askers: Vec<(Session, Occasion)>,
}

impl Wish {
    /// How many of its copies have been bought.
    pub fn pushes(&self) -> usize {
        self.askers.iter().filter(|asker| matches!(asker.1, Occasion::Bought(_))).count()
    }
}

/// Why a session is to get a copy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Occasion {
    /// It has asked, and has this version, or had that one.
    Asked {
        version: Option<u64>,
        revoked: Option<u64>,
    },
    Bought(Terms),
}

#[derive(Debug, Default)]
pub(super) struct Wishes {
    /// In the order of their first requests.
    pub all: Vec<Wish>,
    positions: SeededMap<KeyHash, usize>,
    requests: usize,
}

impl Wishes {
    pub fn has(&self, item: KeyHash) -> bool {
        self.positions.contains_key(&item)
    }

    pub fn has_any_of(&self, session: Session) -> bool {
        self.all.iter().flat_map(|wish| &wish.askers).any(|asker| asker.0 == session)
    }

    pub fn add_wanted(&mut self, session: Session, wanted: &[Wanted]) {
        for Wanted { key, version, revoked } in wanted.iter().take(REFILL_KEYS_MAX) {
            let occasion = Occasion::Asked { version: *version, revoked: *revoked };
            if keyspace::is_within_limit(key) {
                self.add(KeyHash::of(key), key, (session, occasion));
            }
        }
    }

    pub fn add(&mut self, item: KeyHash, key: &[u8], asker: (Session, Occasion)) {
        if self.requests >= REQUESTS_MAX {
            return;
        }
        let position = *self.positions.entry(item).or_insert(self.all.len());
        if position == self.all.len() {
            self.all.push(Wish { item, key: Bytes::copy_from_slice(key), askers: Vec::new() });
        }
        // Another key with the same hash is asked for again later.
        if self.all[position].key == key {
            self.all[position].askers.push(asker);
            self.requests += 1;
        }
    }
}
