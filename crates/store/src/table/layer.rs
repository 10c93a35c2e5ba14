//! A set of changes that the table's file doesn't hold yet, and scans that merge such layers with
//! the file.

use std::collections::BTreeMap;
use std::mem::take;

use bytes::Bytes;
use huddle_base::SeededMap;
use xxhash_rust::xxh3::xxh3_64;

use super::format::{Entry, prefix};
use super::freeing::{Freeing, MANY_CHANGES};
use super::view::View;
use crate::{CopyVisitor, DiskError, ForCopy, Head, Visitor};

/// A key and its new value; none if it was deleted.
pub(super) type Change<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Default)]
pub(super) struct Layer {
    /// Each key follows its prefix, so that a search seldom has to fetch one.
    changes: BTreeMap<(u64, Bytes), Option<Bytes>>,
    /// The last change under each key's hash. It spares reads the tree, unless two keys collide.
    by_hash: SeededMap<u64, (Bytes, Option<Bytes>)>,
    bytes: usize,
    pub freeing: Freeing,
}

impl Drop for Layer {
    fn drop(&mut self) {
        if self.changes.len() >= MANY_CHANGES {
            self.freeing.free((take(&mut self.changes), take(&mut self.by_hash)));
        }
    }
}

impl Layer {
    /// Leaves an empty layer of the same table.
    pub fn take(&mut self) -> Self {
        let taken = take(self);
        self.freeing = taken.freeing.clone();
        taken
    }

    pub fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        let (key_bytes, key_hash) = (key.len(), xxh3_64(&key));
        let size = |value: &Option<Bytes>| key_bytes + value.as_ref().map_or(0, Bytes::len);
        self.bytes += size(&value);
        self.by_hash.insert(key_hash, (key.clone(), value.clone()));
        self.bytes -= self.changes.insert((prefix(&key), key), value).as_ref().map_or(0, size);
    }

    /// What this layer did to the key, if anything.
    pub fn get(&self, key: &[u8], key_hash: u64) -> Option<Option<&Bytes>> {
        match self.by_hash.get(&key_hash)? {
            (last_key, value) if last_key == key => Some(value.as_ref()),
            _ => self.changes.get(&sorted(key)).map(Option::as_ref),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn changes(&self) -> impl Iterator<Item = (&Bytes, &Option<Bytes>)> {
        self.changes.iter().map(|((_, key), value)| (key, value))
    }

    pub fn changes_from(&self, from: &[u8]) -> impl Iterator<Item = Change<'_>> + use<'_> {
        self.changes.range(sorted(from)..).map(|((_, key), value)| (&**key, value.as_deref()))
    }
}

fn sorted(key: &[u8]) -> (u64, Bytes) {
    (prefix(key), Bytes::copy_from_slice(key))
}

/// Visits the pairs from `from` upward, as the layers, newest first, leave those of the view.
pub(super) fn scan<'a>(
    layers: impl Iterator<Item = &'a Layer>,
    view: &'a View,
    from: &[u8],
    visit: Visitor<'_>,
) -> Result<(), DiskError> {
    merge(layers, view, from, |key, found| match found {
        Found::Changed(value) => Ok(visit(key, value)),
        Found::Stored(entry) => Ok(visit(key, &view.value(key, entry)?)),
    })
}

/// The same, but it only locates the values that are in the packs through `last_pack`.
pub(super) fn scan_for_copy<'a>(
    layers: impl Iterator<Item = &'a Layer>,
    view: &'a View,
    (from, last_pack): (&[u8], u64),
    visit: CopyVisitor<'_>,
) -> Result<(), DiskError> {
    merge(layers, view, from, |key, found| match found {
        Found::Changed(value) => Ok(visit(key, ForCopy::Value(value))),
        Found::Stored(Entry::Locator(locator)) if locator.pack <= last_pack => {
            Ok(visit(key, ForCopy::Locator(locator.encode())))
        }
        Found::Stored(entry) => Ok(visit(key, ForCopy::Value(&view.value(key, entry)?))),
    })
}

/// The same, reading only leaves of the tree.
pub(super) fn scan_heads<'a>(
    layers: impl Iterator<Item = &'a Layer>,
    view: &'a View,
    from: &[u8],
    visit: &mut dyn FnMut(&[u8], Head) -> bool,
) -> Result<(), DiskError> {
    merge(layers, view, from, |key, found| match found {
        Found::Changed(value) => Ok(visit(key, Head::of(value))),
        Found::Stored(entry) => Ok(visit(key, entry.head())),
    })
}

#[derive(Clone, Copy)]
enum Found<'a> {
    Changed(&'a [u8]),
    Stored(&'a Entry<Bytes>),
}

fn merge<'a>(
    layers: impl Iterator<Item = &'a Layer>,
    view: &'a View,
    from: &[u8],
    mut visit: impl FnMut(&[u8], Found<'_>) -> Result<bool, DiskError>,
) -> Result<(), DiskError> {
    let mut layers: Vec<_> = layers.map(|layer| layer.changes_from(from).peekable()).collect();
    let mut stored = view.entries_from(from)?;
    let mut next_stored = stored.next_entry()?;
    loop {
        let changed = layers.iter_mut().filter_map(|changes| changes.peek().copied());
        // Of equal keys this takes the first, which is the newest.
        let lowest = (changed.map(|(key, value)| (key, value.map(Found::Changed))))
            .chain(next_stored.as_ref().map(|(key, entry)| (&key[..], Some(Found::Stored(entry)))))
            .min_by_key(|(key, _)| *key);
        let Some((key, found)) = lowest else { return Ok(()) };
        if !found.map_or(Ok(true), |found| visit(key, found))? {
            return Ok(());
        }
        for changes in &mut layers {
            changes.next_if(|(other, _)| *other == key);
        }
        if next_stored.as_ref().is_some_and(|(other, _)| other == key) {
            next_stored = stored.next_entry()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread::{ThreadId, current};

    use super::*;

    struct Reporter(mpsc::Sender<ThreadId>);

    impl AsRef<[u8]> for Reporter {
        fn as_ref(&self) -> &[u8] {
            &[]
        }
    }

    impl Drop for Reporter {
        fn drop(&mut self) {
            self.0.send(current().id()).unwrap();
        }
    }

    #[test]
    fn a_large_layer_is_never_freed_at_once_by_the_thread_that_drops_it() {
        let (mut layer, (sender, freed_by)) = (Layer::default(), mpsc::channel());
        (0..MANY_CHANGES).for_each(|key| layer.set(key.to_string().into(), None));
        layer.set("last".into(), Some(Bytes::from_owner(Reporter(sender))));
        drop(layer);
        assert_ne!(freed_by.recv().unwrap(), current().id());
    }
}
