//! The table of a cell in the model: a sorted map, without any of the durability of a real one.

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_store::{Snapshot, Table, Ticket, Visitor};

/// A table that can be compared and hashed, as the model checker needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Pairs(BTreeMap<Bytes, Bytes>);

impl huddle_store::Lookup for Pairs {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key).cloned()
    }
}

impl Table for Pairs {
    fn freeze(&mut self) -> huddle_store::FrozenTable {
        std::sync::Arc::new(self.clone())
    }
    fn scan(&self, from: &[u8], visit: Visitor<'_>) {
        self.0.iter().filter(|(key, _)| &key[..] >= from).all(|(key, value)| visit(key, value));
    }
    fn take_changes_hash(&mut self) -> u64 {
        0
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        self.0.insert(Bytes::copy_from_slice(key), value.into());
    }
    fn delete(&mut self, key: &[u8]) {
        self.0.remove(key);
    }
    fn checkpoint(&mut self) -> Ticket {
        unreachable!("only a replica asks this")
    }
    fn synced(&mut self) -> Ticket {
        unreachable!("only a replica asks this")
    }
    fn unsynced_bytes(&self) -> usize {
        unreachable!("only a replica asks this")
    }
    fn snapshot(&mut self) -> Box<dyn Snapshot> {
        unreachable!("only a replica asks this")
    }
    fn take_changed_keys(&mut self, _: bool) -> Vec<(Bytes, usize)> {
        unreachable!("only a replica asks this")
    }
    fn begin_replacement(&mut self) {
        unreachable!("only a replica asks this")
    }
    fn extend_replacement(&mut self, _: Vec<(Bytes, Option<Bytes>)>) {
        unreachable!("only a replica asks this")
    }
    fn finish_replacement(&mut self) -> Ticket {
        unreachable!("only a replica asks this")
    }
}
