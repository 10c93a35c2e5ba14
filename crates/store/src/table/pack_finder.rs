//! Finds packs in the file: that of a locator, or all in turn.

use std::ops::RangeInclusive;

use huddle_wire::replica::Packed;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::format::{Entry, Frame, Locator, Space};
use super::pages::Span;
use super::tree::{Cursor, Node};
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
/// The highest number of a pack, or zero.
pub(super) fn last_pack(View { pages, root, .. }: &View) -> Result<u64, DiskError> {
    let mut cursor = Cursor::seek(pages, root, Space::Runs, &[])?;
    // The summary comes before any pack.
    cursor.step_back()?;
    Ok(number_of_pack(&cursor.node()?).unwrap_or(0))
}

/// Reads and checks the first of these packs, until they reach `bytes_min`. Also returns the number of the next.
pub(super) fn read_packs(
    view: &View,
    numbers: RangeInclusive<u64>,
    bytes_min: usize,
) -> Result<(Vec<Packed>, Option<u64>), DiskError> {
    let (found, next) = ask_for_packs(view, numbers, bytes_min)?;
    let read = |(number, node): NumberedPack| {
        let stored = node.in_leaf.map_or_else(|| view.pages.read_once(node.stored), Ok)?;
        let (frames, _) = Entry::check(xxh3_64(&number.to_be_bytes()), &stored)?.plain()?;
        Ok(Packed::Pack { number, frames: stored.slice_ref(frames) })
    };
    Ok((found.into_iter().map(read).collect::<Result<_, DiskError>>()?, next))
}

type NumberedPack = (u64, Node);

/// Finds the same packs, and only has the disk begin to read them.
pub(super) fn ask_for_packs(
    View { pages, root, .. }: &View,
    numbers: RangeInclusive<u64>,
    bytes_min: usize,
) -> Result<(Vec<NumberedPack>, Option<u64>), DiskError> {
    let mut cursor = Cursor::seek(pages, root, Space::Packs, &numbers.start().to_be_bytes())?;
    let (mut found, mut bytes, mut next) = (Vec::new(), 0, None);
    while cursor.has_node()?
        && let node = cursor.node()?
        && let Some(number) = number_of_pack(&node).filter(|it| it <= numbers.end())
    {
        if bytes >= bytes_min.max(1) {
            next = Some(number);
            break;
        }
        bytes += node.stored.bytes();
        pages.read_ahead(node.stored);
        found.push((number, node));
        cursor.step_forward();
    }
    Ok((found, next))
}

fn number_of_pack(node: &Node) -> Option<u64> {
    node.name.strip_prefix(&[Space::Packs as u8])?.try_into().ok().map(u64::from_be_bytes)
}
