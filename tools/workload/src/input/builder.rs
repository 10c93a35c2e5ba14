//! Builds a trace from named keys, which are numbered in the order of their first appearance.

use huddle_wire::limits::KEY_BYTES_MAX;
use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::LineError;
use crate::{Item, Operation, Trace};

#[derive(Default)]
pub struct Builder {
    trace: Trace,
    keys: IndexSet<Box<[u8]>, FxBuildHasher>,
    seen: FxHashSet<Item>,
}

impl Builder {
    pub fn item(&mut self, key: &[u8]) -> Result<Item, LineError> {
        if key.len() > KEY_BYTES_MAX {
            return Err(LineError::KeyTooLong(key.len()));
        }
        let known = self.keys.get_index_of(key);
        Ok(known.unwrap_or_else(|| self.keys.insert_full(key.into()).0) as Item)
    }

    /// Adds a query, with each item once. An empty one is dropped.
    pub fn query(&mut self, mut items: Vec<Item>) {
        self.seen.clear();
        items.retain(|&item| self.seen.insert(item));
        if !items.is_empty() {
            self.trace.push(Operation::Query(&items));
        }
    }

    pub fn write(&mut self, item: Item) {
        self.trace.push(Operation::Write(item));
    }

    /// Adds all of another trace. Keys with the same name are the same item.
    pub fn append(&mut self, other: &Trace) {
        let intern = |key: &[u8]| self.keys.insert_full(key.into()).0 as Item;
        let items: Vec<_> = other.catalogue().keys().map(intern).collect();
        for operation in other.operations() {
            match operation {
                Operation::Query(own) => {
                    self.query(own.iter().map(|&it| items[it as usize]).collect())
                }
                Operation::Write(own) => self.write(items[own as usize]),
            }
        }
    }

    pub fn finish(mut self) -> Trace {
        self.keys.iter().for_each(|key| self.trace.catalogue.push(key));
        self.trace
    }
}
