//! The pages of large collections, which lie in the table beside their records. `huddle_commands::trees` has their format.
//!
//! Invariant: a key has pages exactly while its record is a head, and just those that the head leads to. Nothing but
//! running a command sees a head. Whatever is offered, kept for a backup or given to a script is whole.

use std::cell::Cell;

use bytes::Bytes;
use huddle_base::probe;
use huddle_commands::trees::{Split, has_pages, split, whole};
use huddle_store::{Lookup, Table};

use super::Applier;
use super::layout::{Header, Item, ItemKey, Record, Section};

/// Reads one item's pages.
pub(crate) struct PageReader<'a> {
    table: &'a dyn Lookup,
    key: ItemKey<'a>,
    read_bytes: Cell<usize>,
}

impl<'a> PageReader<'a> {
    pub fn new(table: &'a dyn Lookup, key: ItemKey<'a>) -> Self {
        Self { table, key, read_bytes: Cell::new(0) }
    }

    pub fn get(&self, page: u64) -> Option<Bytes> {
        let bytes = self.table.get(&table_key(self.key, &page.to_be_bytes()));
        debug_assert!(bytes.is_some(), "a head leads only to pages that exist");
        bytes.inspect(|bytes| self.read_bytes.update(|sum| sum + bytes.len()))
    }

    pub fn read_bytes(&self) -> usize {
        self.read_bytes.get()
    }

    /// The key's encoded record, with its whole item.
    pub fn whole_record(&self, record: Bytes) -> Bytes {
        match Record::decode(&record) {
            Record::Owned(item @ Item { value: Some(head), .. }) if has_pages(head) => {
                probe::hit("cell: an item was put together from its pages");
                let value = whole(record.slice_ref(head), &|page| self.get(page));
                Record::Owned(Item { value: Some(&value), ..item }).encode().into()
            }
            _ => record,
        }
    }
}

impl Applier<'_> {
    /// Brings a key's pages into line with its new value. Returns the head that its record is to hold instead, if any.
    #[inline]
    pub(super) fn replace_pages(
        &mut self,
        key: ItemKey<'_>,
        old: Option<Header>,
        value: Option<&[u8]>,
    ) -> Option<Vec<u8>> {
        let split = value.and_then(split);
        let had_pages = old.and_then(Header::owned).is_some_and(|item| item.has_pages);
        if had_pages && !split.as_ref().is_some_and(|split| split.keeps_pages) {
            self.state.work_bytes += old.map_or(0, Header::value_bytes);
            let names = names_after(self.table, &table_key(key, &[]));
            names.iter().for_each(|name| self.table.delete(name));
        }
        let Split { head, pages, .. } = split?;
        probe::hit("cell: an item was stored in pages");
        for (page, bytes) in pages {
            let name = table_key(key, &page.to_be_bytes());
            match bytes {
                Some(bytes) => self.table.put(&name, bytes),
                None => self.table.delete(&name),
            }
        }
        Some(head)
    }
}

/// Checks this module's invariant, by reading every page.
pub(crate) fn pages_are_correct(table: &dyn Table) -> bool {
    let (mut paged, reached) = (Vec::new(), Cell::new(0));
    super::scan_keys(table, Section::Records, huddle_wire::KeyHash(0), |key, head| {
        let is_paged = Header::decode(head).owned().is_some_and(|item| item.has_pages);
        paged.extend(is_paged.then(|| (key.bytes.to_vec(), Header::decode(head).value_bytes())));
        true
    });
    let has_its_size = |(key, value_bytes): &(Vec<u8>, usize)| {
        let reader = PageReader::new(table, ItemKey::new(key));
        let record = reader.key.within(Section::Records, |name| table.get(name));
        let head = record.and_then(|record| Record::into_value(record).ok()?).unwrap_or_default();
        let page = |page| reader.get(page).inspect(|_| reached.update(|count| count + 1));
        whole(head, &page).len() == *value_bytes
    };
    paged.iter().all(has_its_size)
        && reached.get() == names_after(table, &[Section::Pages as u8]).len()
}

/// The table keys that begin with `prefix`.
fn names_after(table: &dyn Table, prefix: &[u8]) -> Vec<Vec<u8>> {
    let mut names = Vec::new();
    table.scan_heads(prefix, &mut |name, _| {
        name.starts_with(prefix).then(|| names.push(name.to_vec())).is_some()
    });
    names
}

/// The key's length keeps its pages apart from those of a longer key with the same hash.
fn table_key(key: ItemKey<'_>, page: &[u8]) -> Vec<u8> {
    let (hash, length) = (key.hash.0.to_be_bytes(), (key.bytes.len() as u16).to_be_bytes());
    [&[Section::Pages as u8][..], &hash, &length, key.bytes, page].concat()
}
