//! The writes of one connection that ended as unknown, and may yet take effect.
//!
//! Invariant: no later command of that connection touches one of their keys until they are resolved. A command
//! that could touch any key, such as a script or a scan, waits for all of them.

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_wire::KeyHash;

use crate::batch::DoubtId;
use crate::request::Request;

/// Beyond this many keys, all are in doubt. Derived: those of the largest command.
const KEYS_MAX: usize = huddle_wire::limits::COMMAND_KEYS_MAX;

#[derive(Default)]
pub(super) struct Doubts {
    /// By the key's hash. A collision only holds one command too many back.
    keys: SeededMap<u64, DoubtId>,
    /// Each, and whether it concerns every key.
    all: Vec<(DoubtId, bool)>,
}

impl Doubts {
    pub fn add<'a>(&mut self, id: DoubtId, keys: impl Iterator<Item = &'a Bytes>) {
        let (mut keys, mut is_wide) = (keys.map(|key| KeyHash::of(key).0), false);
        while let Some(hash) = keys.next().filter(|_| !is_wide) {
            is_wide = *self.keys.entry(hash).or_insert(id) != id || self.keys.len() > KEYS_MAX;
        }
        self.all.push((id, is_wide));
    }

    pub fn add_for_all_keys(&mut self, id: DoubtId) {
        self.all.push((id, true));
    }

    pub fn resolve(&mut self, id: DoubtId) {
        self.all.retain(|doubt| doubt.0 != id);
        self.keys.retain(|_, own| *own != id);
        self.keys.shrink_to_fit();
    }

    #[inline]
    pub fn hold_back(&self, request: &Request) -> bool {
        let is_doubted = |key: &Bytes| {
            self.keys.contains_key(&KeyHash::of(key).0) || self.all.iter().any(|doubt| doubt.1)
        };
        !self.all.is_empty()
            && (request.may_touch_any_key() || request.touched_keys().any(is_doubted))
    }

    pub fn held_bytes(&self) -> usize {
        self.keys.capacity() * size_of::<(u64, DoubtId)>()
    }
}
