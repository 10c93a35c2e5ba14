//! The pages of large collections, which lie in the table beside their records. `huddle_commands::trees` has their format.
//!
//! Invariant: a key has pages exactly while its record is a head, and just those that the head leads to. Nothing but
//! running a command sees a head. Whatever is offered or given to a script is whole.
//!
//! A backup keeps a collection's old head, and a note in `KeptPages` for each page that has changed since. So a write
//! copies no more than it writes. A page that is deleted meanwhile stays where it is, until its note is dropped.

use std::cell::Cell;

use bytes::Bytes;
use huddle_base::probe;
use huddle_commands::trees::{Split, has_pages, split, whole};
use huddle_store::{Lookup, Table};
use huddle_wire::limits::VALUE_BYTES_MAX;

use super::Applier;
use super::layout::{Header, Item, ItemHeader, ItemKey, Record, Section};

/// The first byte of a note: the old page follows, or there was none, or it is still in its place.
const REPLACED: u8 = 0;
const ADDED: u8 = 1;
const DELETED: u8 = 2;

/// Dropping pages costs one part in this many of handling their bytes. Measured: `journal/metered-entries.md`.
const DROP_DIVISOR: usize = 4;
/// An entry that has dropped pages for so much work goes on to no further item. Derived: one of the largest items.
pub const DROP_WORK_BYTES_MAX: usize = VALUE_BYTES_MAX / DROP_DIVISOR;

impl ItemHeader {
    /// The work of deleting it, or of replacing it whole.
    pub fn drop_work_bytes(self) -> usize {
        self.value_bytes.filter(|_| self.has_pages).map_or(0, drop_work_bytes)
    }
}

pub fn drop_work_bytes(item_bytes: usize) -> usize {
    item_bytes / DROP_DIVISOR
}

/// Reads one item's pages.
pub struct PageReader<'a> {
    table: &'a dyn Lookup,
    key: ItemKey<'a>,
    read_bytes: Cell<usize>,
    is_at_cut: bool,
}

impl<'a> PageReader<'a> {
    pub fn new(table: &'a dyn Lookup, key: ItemKey<'a>) -> Self {
        Self { table, key, read_bytes: Cell::new(0), is_at_cut: false }
    }

    /// Reads them as they were at the backup's cut.
    pub fn at_cut(table: &'a dyn Lookup, key: ItemKey<'a>) -> Self {
        Self { is_at_cut: true, ..Self::new(table, key) }
    }

    pub fn get(&self, page: u64) -> Option<Bytes> {
        let name = table_key(self.key, &page.to_be_bytes());
        let bytes = match self.is_at_cut.then(|| self.table.get(&note_key(&name))).flatten() {
            Some(note) if note[0] == REPLACED => Some(note.slice(1..)),
            _ => self.table.get(&name),
        };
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
        if !had_pages && split.is_none() {
            return None;
        }
        let is_kept = self.state.keeps_old_values().filter(|_| {
            let kept = key.within(Section::Kept, |name| self.table.head(name));
            kept.and_then(|it| Header::decode(it).owned()).is_some_and(|it| it.has_pages)
        });
        if had_pages && !split.as_ref().is_some_and(|split| split.keeps_pages) {
            self.state.work_bytes += old.map_or(0, Header::value_bytes);
            let names = names_after(self.table, &table_key(key, &[]), usize::MAX);
            names.iter().for_each(|name| self.set_page(name, None, is_kept));
        }
        let Split { head, pages, .. } = split?;
        probe::hit("cell: an item was stored in pages");
        for (page, bytes) in pages {
            self.set_page(&table_key(key, &page.to_be_bytes()), bytes, is_kept);
        }
        Some(head)
    }

    /// `is_kept` says whether a backup still wants the item's old pages. It is none if they can have no notes.
    fn set_page(&mut self, name: &[u8], bytes: Option<Vec<u8>>, is_kept: Option<bool>) {
        if let Some(is_kept) = is_kept {
            let note = &note_key(name);
            match (self.table.get(note).map(|it| it[0]), &bytes) {
                _ if !is_kept => self.table.delete(note),
                (Some(ADDED), None) => self.table.delete(note),
                (None | Some(DELETED), None) => return self.table.put(note, vec![DELETED]),
                (None | Some(DELETED), Some(_)) => {
                    let old = self.table.get(name).map(|old| [&[REPLACED], &old[..]].concat());
                    self.table.put(note, old.unwrap_or(vec![ADDED]));
                }
                _ => {}
            }
        }
        match bytes {
            Some(bytes) => self.table.put(name, bytes),
            None => self.table.delete(name),
        }
    }

    /// Drops up to so many notes of a backup that has ended, and says how many.
    pub(super) fn drop_kept_pages(&mut self, count_max: usize) -> usize {
        let notes = names_after(self.table, &[Section::KeptPages as u8], count_max);
        for note in &notes {
            deleted_page(self.table, note).iter().for_each(|name| self.table.delete(name));
            self.table.delete(note);
        }
        notes.len()
    }
}

/// Checks this module's invariant, by reading every page.
pub fn pages_are_correct(table: &dyn Table) -> bool {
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
    let all = |section: Section| names_after(table, &[section as u8], usize::MAX);
    let deleted = all(Section::KeptPages).into_iter().filter_map(|it| deleted_page(table, &it));
    let left = deleted.filter(|name| table.get(name).is_some()).count();
    paged.iter().all(has_its_size) && reached.get() + left == all(Section::Pages).len()
}

fn note_key(page: &[u8]) -> Vec<u8> {
    [&[Section::KeptPages as u8], &page[1..]].concat()
}

/// The table key of a note's page, if that has stayed only for the backup.
fn deleted_page(table: &dyn Table, note: &[u8]) -> Option<Vec<u8>> {
    (table.get(note)?[0] == DELETED).then(|| [&[Section::Pages as u8], &note[1..]].concat())
}

/// The first table keys that begin with `prefix`.
fn names_after(table: &dyn Table, prefix: &[u8], count_max: usize) -> Vec<Vec<u8>> {
    let mut names = Vec::new();
    table.scan_heads(prefix, &mut |name, _| {
        name.starts_with(prefix).then(|| names.push(name.to_vec())).is_some()
            && names.len() < count_max
    });
    names
}

/// The key of the item whose page has this table key.
pub(super) fn key_of_page(name: &[u8]) -> &[u8] {
    let (length, rest) = name[1 + size_of::<u64>()..].split_first_chunk().expect("a page's name");
    &rest[..u16::from_be_bytes(*length).into()]
}

/// The key's length keeps its pages apart from those of a longer key with the same hash.
fn table_key(key: ItemKey<'_>, page: &[u8]) -> Vec<u8> {
    let (hash, length) = (key.hash.0.to_be_bytes(), (key.bytes.len() as u16).to_be_bytes());
    [&[Section::Pages as u8][..], &hash, &length, key.bytes, page].concat()
}
