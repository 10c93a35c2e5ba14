//! Writes and moves store or send an item under a new checksum. So damage that reaches a real table's
//! file just after the item was read must not reach them.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use huddle_commands::Stored;
use huddle_store::{Disk, FrozenTable, Head, Lookup, Options, Snapshot, Table, Ticket, Visitor};
use huddle_wire::{CellId, Slot, SlotRange};

use super::model::appending;
use super::{Capacity, Command, ItemKey, Record, State};

const KEY: Bytes = Bytes::from_static(b"key");
const MARK: &[u8] = b"spoil me";

/// A table whose file goes bad as soon as a value has been read from it.
struct Decaying {
    disk: Disk,
    file: File,
    places: Vec<usize>,
}

impl Decaying {
    fn holding(folder: &Path, value: &[u8]) -> (Self, State) {
        let options = Options {
            folder: folder.into(),
            owner: 0,
            table_bytes_max: 0,
            on_progress: Arc::new(|| {}),
            on_failure: Arc::new(|error| panic!("{error}")),
        };
        let mut disk = huddle_store::open(options).unwrap();
        let (mut state, table) = (State::load(CellId(0), &*disk.table), &mut *disk.table);
        let slots = Some(SlotRange { first: Slot(0), last: Slot(u16::MAX) });
        let capacity = Capacity { serial: 1, bytes: u64::MAX };
        state.apply(table, 1, Command::Found { slots, capacity }, &mut Vec::new());
        state.apply(table, 2, append(value), &mut Vec::new());
        let ticket = table.checkpoint();
        while table.synced() < ticket {
            std::thread::yield_now();
        }
        let path = folder.join("current/table-1");
        let bytes = fs::read(&path).unwrap();
        let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(MARK)));
        assert!(!places.is_empty());
        (Self { disk, file: File::options().write(true).open(path).unwrap(), places }, state)
    }

    fn set_first_byte(&self, byte: u8) {
        self.places.iter().for_each(|&at| self.file.write_all_at(&[byte], at as u64).unwrap());
    }
}

impl Lookup for Decaying {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.set_first_byte(MARK[0]);
        self.disk.table.get(key).inspect(|_| self.set_first_byte(0))
    }
    fn head(&self, key: &[u8]) -> Option<Head> {
        self.set_first_byte(MARK[0]);
        self.disk.table.head(key)
    }
}

impl Table for Decaying {
    fn take_changes_hash(&mut self) -> u64 {
        0
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        self.disk.table.put(key, value);
    }
    fn delete(&mut self, key: &[u8]) {
        self.disk.table.delete(key);
    }
    fn freeze(&mut self) -> FrozenTable {
        unreachable!("no write or offer asks this")
    }
    fn scan(&self, _: &[u8], _: Visitor<'_>) {
        unreachable!("no write or offer asks this")
    }
    fn checkpoint(&mut self) -> Ticket {
        unreachable!("no write or offer asks this")
    }
    fn synced(&mut self) -> Ticket {
        unreachable!("no write or offer asks this")
    }
    fn unsynced_bytes(&self) -> usize {
        unreachable!("no write or offer asks this")
    }
    fn snapshot(&mut self) -> Box<dyn Snapshot> {
        unreachable!("no write or offer asks this")
    }
    fn take_changed_keys(&mut self, _: bool) -> Vec<(Bytes, usize)> {
        unreachable!("no write or offer asks this")
    }
    fn begin_replacement(&mut self) {
        unreachable!("no write or offer asks this")
    }
    fn extend_replacement(&mut self, _: Vec<(Bytes, Option<Bytes>)>) {
        unreachable!("no write or offer asks this")
    }
    fn finish_replacement(&mut self) -> Ticket {
        unreachable!("no write or offer asks this")
    }
}

fn append(bytes: &[u8]) -> Command {
    appending([KEY], bytes)
}

/// In a leaf, in a pack, and on pages of its own.
fn values() -> [Vec<u8>; 3] {
    [20, 5000, 500_000].map(|bytes| [MARK, &vec![7; bytes]].concat())
}

#[test]
fn damage_after_its_check_does_not_reach_an_item_that_is_changed() {
    for value in values() {
        let folder = tempfile::tempdir().unwrap();
        let (mut table, mut state) = Decaying::holding(folder.path(), &value);
        state.apply(&mut table, 3, append(b"!"), &mut Vec::new());
        let record = State::copy_of_record(&table, ItemKey::new(&KEY)).unwrap();
        let stored = Stored::parse(Record::decode(&record).value().unwrap());
        assert!(stored.payload == [&value[..], b"!"].concat(), "a damaged value was stored");
    }
}

#[test]
fn damage_after_its_check_does_not_reach_an_item_that_is_moved() {
    for value in values() {
        let folder = tempfile::tempdir().unwrap();
        let (table, state) = Decaying::holding(folder.path(), &value);
        let offered = state.offered(&table, &KEY, Default::default()).unwrap().value.unwrap();
        assert!(Stored::parse(&offered).payload == value, "a damaged value was offered");
    }
}
