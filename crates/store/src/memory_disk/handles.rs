//! The log and the table that one incarnation has open on a simulated disk.
//!
//! They hold what a process would keep in memory, and queue their writes at the hardware.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;

use super::{Link, Pairs, TableWrite};
use crate::changed_keys::ChangedKeys;
use crate::{
    FrozenTable, Head, Log, LogContents, LogWrite, Lookup, Snapshot, SnapshotRead, Table, Ticket,
    Visitor,
};

pub(super) struct MemoryLog {
    link: Link,
    recovered: LogContents,
    issued: Ticket,
    /// Writes that wait for another to be synced with. A crash loses them, as a power cut may.
    without_sync: Vec<LogWrite>,
}

impl MemoryLog {
    pub fn new(link: Link, recovered: LogContents) -> Self {
        Self { link, recovered, issued: Ticket(0), without_sync: Vec::new() }
    }
}

impl Log for MemoryLog {
    fn recover(&mut self) -> LogContents {
        std::mem::take(&mut self.recovered)
    }

    fn write(&mut self, write: LogWrite) -> Ticket {
        let ticket = self.write_without_sync(write);
        if let Some(mut hardware) = self.link.hardware() {
            hardware.log_queue.extend(self.without_sync.drain(..));
            hardware.sync_if_instant();
        }
        ticket
    }

    fn write_without_sync(&mut self, write: LogWrite) -> Ticket {
        self.without_sync.push(write);
        self.issued.0 += 1;
        self.issued
    }

    fn synced(&self) -> Ticket {
        self.link.hardware().map_or(Ticket(0), |hardware| hardware.log_synced)
    }
}

pub(super) struct MemoryTable {
    changes_hash: u64,
    link: Link,
    pairs: Pairs,
    changes: Vec<(Bytes, Option<Bytes>)>,
    changed_bytes: usize,
    changed_keys: ChangedKeys,
    issued: Ticket,
    synced: Ticket,
    /// The size of each checkpoint that is not known to be durable.
    unsynced: VecDeque<(Ticket, usize)>,
    replacement: Pairs,
    swap_at: Option<(Ticket, Pairs)>,
}

impl MemoryTable {
    pub fn new(link: Link, pairs: Pairs) -> Self {
        Self {
            changes_hash: 0,
            link,
            pairs,
            changes: Vec::new(),
            changed_bytes: 0,
            changed_keys: ChangedKeys::default(),
            issued: Ticket(0),
            synced: Ticket(0),
            unsynced: VecDeque::new(),
            replacement: Pairs::default(),
            swap_at: None,
        }
    }

    fn queue(&mut self, write: TableWrite) -> Ticket {
        if let Some(mut hardware) = self.link.hardware() {
            hardware.table_queue.push_back(write);
            hardware.sync_if_instant();
        }
        self.issued.0 += 1;
        self.unsynced.push_back((self.issued, std::mem::take(&mut self.changed_bytes)));
        self.issued
    }

    fn count_read<'a>(&self, value: &'a [u8]) -> &'a [u8] {
        self.link.disk.0.borrow_mut().value_bytes_read += value.len() as u64;
        value
    }

    fn note_change(&mut self, key: Bytes, value: Option<Bytes>) {
        self.changed_keys.note(&key, value.as_ref().map_or(0, Bytes::len));
        assert!(self.swap_at.is_none(), "the table changed while it was being replaced");
        assert!(
            (1..=crate::KEY_BYTES_MAX).contains(&key.len()),
            "a table key of {} bytes",
            key.len()
        );
        self.changed_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        self.changes.push((key, value));
    }
}

struct FrozenPairs(Pairs);

impl Lookup for FrozenPairs {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        Snapshot::get(&self.0, key)
    }
}

impl Lookup for MemoryTable {
    fn missing(&self, keys: crate::LazyKeys<'_>, _: usize) -> Option<crate::Fetch> {
        (self.link.disk.0.borrow().needs_fetches && keys.len() > 0)
            .then(|| crate::Fetch::new(|| {}))
    }

    fn head(&self, key: &[u8]) -> Option<Head> {
        self.pairs.as_ref().get(key).map(|value| Head::of(value))
    }

    fn get(&self, key: &[u8]) -> Option<Bytes> {
        Snapshot::get(&self.pairs, key).inspect(|value| _ = self.count_read(value))
    }
}

impl Table for MemoryTable {
    fn freeze(&mut self) -> FrozenTable {
        Arc::new(FrozenPairs(self.pairs.clone()))
    }

    fn scan(&self, from: &[u8], visit: Visitor<'_>) {
        Snapshot::scan(&self.pairs, from, &mut |key, value| visit(key, self.count_read(value)));
    }

    fn scan_heads(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], Head) -> bool) {
        Snapshot::scan(&self.pairs, from, &mut |key, value| visit(key, Head::of(value)));
    }

    fn take_changes_hash(&mut self) -> u64 {
        std::mem::take(&mut self.changes_hash)
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        crate::hash_change(&mut self.changes_hash, key, Some(&value));
        let (key, value) = (Bytes::copy_from_slice(key), Bytes::from(value));
        self.note_change(key.clone(), Some(value.clone()));
        Arc::make_mut(&mut self.pairs).insert(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        crate::hash_change(&mut self.changes_hash, key, None);
        self.note_change(Bytes::copy_from_slice(key), None);
        Arc::make_mut(&mut self.pairs).remove(key);
    }

    fn strides(&self) -> u64 {
        self.link.disk.0.borrow().strides
    }

    fn is_cold(&self) -> bool {
        self.link.disk.0.borrow().has_missed_cache
    }

    fn is_short_of_space(&self) -> bool {
        self.link.disk.0.borrow().is_short_of_space
    }

    fn checkpoint(&mut self) -> Ticket {
        let changes = std::mem::take(&mut self.changes);
        self.queue(TableWrite::Changes(changes))
    }

    fn synced(&mut self) -> Ticket {
        if let Some(hardware) = self.link.hardware() {
            self.synced = hardware.table_synced;
        }
        while self.unsynced.pop_front_if(|(ticket, _)| *ticket <= self.synced).is_some() {}
        if let Some((_, pairs)) = self.swap_at.take_if(|(ticket, _)| *ticket <= self.synced) {
            self.pairs = pairs;
        }
        self.synced
    }

    fn unsynced_bytes(&self) -> usize {
        self.changed_bytes + self.unsynced.iter().map(|(_, bytes)| bytes).sum::<usize>()
    }

    fn snapshot(&mut self) -> Box<dyn Snapshot> {
        Box::new(self.pairs.clone())
    }

    fn take_changed_keys(&mut self, keep_tracking: bool) -> Vec<(Bytes, usize)> {
        self.changed_keys.take(keep_tracking)
    }

    fn begin_replacement(&mut self) {
        self.replacement = Pairs::default();
    }

    fn extend_replacement(&mut self, changes: Vec<(Bytes, Option<Bytes>)>) {
        let replacement = Arc::make_mut(&mut self.replacement);
        for (key, value) in changes {
            match value {
                Some(value) => replacement.insert(key, value),
                None => replacement.remove(&key),
            };
        }
    }

    fn finish_replacement(&mut self) -> Ticket {
        let replacement = std::mem::take(&mut self.replacement);
        self.changes.clear();
        let ticket = self.queue(TableWrite::Replacement(replacement.clone()));
        self.swap_at = Some((ticket, replacement));
        ticket
    }
}

impl Snapshot for Pairs {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        BTreeMap::get(self, key).cloned()
    }

    fn read_in_background(&mut self, read: SnapshotRead) {
        read(self);
    }

    fn scan(&self, from: &[u8], visit: Visitor<'_>) {
        self.range::<[u8], _>((Bound::Included(from), Bound::Unbounded))
            .all(|(key, value)| visit(key, value));
    }
}
