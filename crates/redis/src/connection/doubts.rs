//! The writes of one connection that ended as unknown, and may yet take effect.
//!
//! Invariant: no later command of that connection touches one of their keys until they are resolved. A command
//! that could touch any key, such as a script or a scan, waits for all of them. So does every write that may
//! have been sent before the client heard of the doubt.

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_wire::KeyHash;
use huddle_wire::keyspace::Database;

use crate::batch::DoubtId;
use crate::request::Request;

/// Beyond this many keys, all are in doubt. Derived: those of the largest command.
const KEYS_MAX: usize = huddle_wire::limits::COMMAND_KEYS_MAX;

/// The keys that a doubt concerns.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reach {
    Named,
    Database(Database),
    All,
}

#[derive(Default)]
pub(super) struct Doubts {
    /// By the key's hash. A collision only holds one command too many back.
    keys: SeededMap<u64, DoubtId>,
    all: Vec<(DoubtId, Reach)>,
    /// Those that the client may not have heard of.
    unheard: Vec<DoubtId>,
    /// Whether a command has waited for them in vain. No other then does, or all behind it would fall ever further back.
    pub are_overdue: bool,
}

impl Doubts {
    pub fn add<'a>(&mut self, id: DoubtId, keys: impl Iterator<Item = &'a Bytes>) {
        let (mut keys, mut is_wide) = (keys.map(|key| KeyHash::of(key).0), false);
        while let Some(hash) = keys.next().filter(|_| !is_wide) {
            is_wide = *self.keys.entry(hash).or_insert(id) != id || self.keys.len() > KEYS_MAX;
        }
        self.add_wide(id, if is_wide { Reach::All } else { Reach::Named });
    }

    pub fn add_wide(&mut self, id: DoubtId, reach: Reach) {
        self.all.push((id, reach));
        self.unheard.push(id);
        self.are_overdue = false;
    }

    /// The client could now have every reply before it sends more.
    pub fn note_heard(&mut self) {
        self.unheard.clear();
    }

    pub fn resolve(&mut self, id: DoubtId) {
        self.unheard.retain(|unheard| *unheard != id);
        self.all.retain(|doubt| doubt.0 != id);
        self.keys.retain(|_, own| *own != id);
        self.keys.shrink_to_fit();
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    #[inline]
    pub fn hold_back(&self, request: &Request) -> bool {
        let is_doubted = |key: &Bytes| {
            let wide = [Reach::All, Reach::Database(Database::of(key))];
            self.keys.contains_key(&KeyHash::of(key).0)
                || self.all.iter().any(|doubt| wide.contains(&doubt.1))
        };
        !self.is_empty()
            && (request.may_touch_any_key()
                || !self.unheard.is_empty() && request.writes()
                || request.touched_keys().any(is_doubted))
    }

    pub fn held_bytes(&self) -> usize {
        self.keys.capacity() * size_of::<(u64, DoubtId)>()
    }
}
