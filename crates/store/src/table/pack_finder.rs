//! From a locator, which names a pack, to a place in the file.

use rustc_hash::FxHashMap;

use super::format::{Frame, Locator, Space};
use super::pages::Span;
use super::tree::Cursor;
use super::view::{Place, View};
use crate::DiskError;
use crate::error::require;

/// What a locator says of a frame.
#[derive(Clone, Copy)]
pub(super) struct PackedValue {
    pack: u64,
    offset: u16,
    frame_bytes: usize,
    checksum: u32,
}

impl PackedValue {
    pub fn new(key: &[u8], &Locator { pack, offset, checksum, head }: &Locator) -> Self {
        let frame_bytes = Frame::bytes(key.len(), head.value_bytes);
        Self { pack, offset, frame_bytes, checksum: checksum as u32 }
    }

    pub fn place_in(self, pack: StoredPack) -> Result<Place, DiskError> {
        let frame =
            Span::at(pack.stored.start.saturating_add(self.offset.into()), self.frame_bytes);
        require(frame.end <= pack.stored.end, "a pack is missing")?;
        Ok(Place { frame, checksum: self.checksum, stays: pack.stays })
    }
}

#[derive(Clone, Copy)]
pub(super) struct StoredPack {
    stored: Span,
    /// A short one lies in a leaf, and moves with it.
    stays: bool,
}

impl StoredPack {
    pub fn find(View { pages, root, .. }: &View, number: u64) -> Result<Self, DiskError> {
        Self::at(Cursor::seek(pages, root, Space::Packs, &number.to_be_bytes())?, number)
    }

    /// The pack with this number, if the search for it ended at `cursor`.
    pub fn at(mut cursor: Cursor, number: u64) -> Result<Self, DiskError> {
        let node = cursor.node()?;
        let is_found = Space::split(&node.name)? == (Space::Packs, &number.to_be_bytes()[..]);
        require(is_found, "a pack is missing")?;
        Ok(Self { stored: node.stored, stays: node.in_leaf.is_none() })
    }
}

/// Finds many packed values, with one search for each pack.
pub(super) struct PackFinder<'a> {
    view: &'a View,
    found: FxHashMap<u64, StoredPack>,
}

impl<'a> PackFinder<'a> {
    pub fn new(view: &'a View) -> Self {
        Self { view, found: FxHashMap::default() }
    }

    pub fn place_of(&mut self, value: PackedValue) -> Result<Place, DiskError> {
        let pack = match self.found.get(&value.pack) {
            Some(&pack) => pack,
            None => StoredPack::find(self.view, value.pack)?,
        };
        self.found.insert(value.pack, pack);
        value.place_in(pack)
    }
}
