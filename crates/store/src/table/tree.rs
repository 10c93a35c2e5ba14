//! Searches and scans LMDB's B-tree in the memory map. LMDB alone writes it.
//!
//! LMDB's own cursors don't say which page they will touch next, so they can't be kept from waiting
//! for the disk. They also trust their pages, and each belongs to one thread. This one checks every
//! bound, so a bad page is reported as damage. It compares no checksums: `view` does.
//!
//! Like `lmdb_format`, it knows version 1 of LMDB's format, without duplicates or named trees.

use std::cmp::Ordering;

use super::format::{NODE_HEADER_BYTES, NodeHeader, Space};
use super::lmdb_format::{BRANCH_PAGE, DEPTH_MAX, LEAF_PAGE, PAGE_HEADER_BYTES};
use super::pages::{Pages, Span};
use crate::DiskError;
use crate::error::{damaged, require};

/// A leaf's node has this flag if it stores only the number of the first page of its value.
const ON_OWN_PAGES: u16 = 1;

/// A branch or a leaf: a header, and then the offsets of its nodes, in the order of their names.
#[derive(Clone, Copy)]
struct Page<'a> {
    bytes: &'a [u8],
    start: u64,
    offsets: &'a [[u8; 2]],
}

/// One node of a leaf.
#[derive(Clone, Copy)]
pub(super) struct Node<'a> {
    pub name: &'a [u8],
    /// Where the node begins.
    pub start: u64,
    /// Where its body and trailer are.
    pub stored: Span,
    /// Whether they have pages of their own. Those stay put, while a leaf moves at each change.
    pub is_on_own_pages: bool,
}

/// A place in a leaf, which may be just after its last node.
#[derive(Clone)]
pub(super) struct Cursor<'a> {
    pages: &'a Pages,
    leaf: Page<'a>,
    /// Each page from the root to the leaf, and the place taken in it.
    path: [(u32, u16); DEPTH_MAX],
}

/// A name to search for.
struct Sought<'a> {
    space: u8,
    key: &'a [u8],
    /// Its first eight bytes, which decide most comparisons.
    prefix: Option<u64>,
}

impl<'a> Sought<'a> {
    fn new(space: Space, key: &'a [u8]) -> Self {
        let prefix =
            key.first_chunk().map(|it| u64::from(space as u8) << 56 | u64::from_be_bytes(*it) >> 8);
        Self { space: space as u8, key, prefix }
    }

    /// How `name` compares with the name sought.
    #[inline]
    fn order_of(&self, name: &[u8]) -> Ordering {
        match (name.first_chunk().map(|it| u64::from_be_bytes(*it)), self.prefix) {
            (Some(theirs), Some(ours)) if theirs != ours => theirs.cmp(&ours),
            _ => name.split_first().cmp(&Some((&self.space, self.key))),
        }
    }
}

impl<'a> Page<'a> {
    fn span(pages: &Pages, number: u64) -> Span {
        Span::at(number.saturating_mul(pages.meta.page_bytes as u64), pages.meta.page_bytes)
    }

    fn read(pages: &'a Pages, number: u64, kind: u16) -> Result<Self, DiskError> {
        let span = Self::span(pages, number);
        let (bytes, start) = (pages.read(span)?, span.start);
        let field = |at: usize| u16::from_ne_bytes([bytes[at], bytes[at + 1]]);
        let offsets = bytes.get(PAGE_HEADER_BYTES..field(12).into()).unwrap_or(&[]).as_chunks().0;
        let is_sound = bytes[..8] == number.to_ne_bytes() && field(10) == kind;
        require(is_sound && !offsets.is_empty(), "a page has a bad header")?;
        Ok(Self { bytes, start, offsets })
    }

    /// A node's header, its name, and the rest of the page.
    #[inline]
    fn parts(&self, place: usize) -> Result<(NodeHeader, &'a [u8], &'a [u8]), DiskError> {
        let parts = self.offsets.get(place).and_then(|offset| {
            let node = self.bytes.get(usize::from(u16::from_ne_bytes(*offset))..)?;
            let (header, rest) = NodeHeader::parse(node)?;
            let (name, rest) = rest.split_at_checked(header.name_bytes)?;
            Some((header, name, rest))
        });
        parts.ok_or_else(|| damaged("a node runs off its page"))
    }

    /// The first place from `low` whose name doesn't have an order for which `is_before` holds.
    #[inline]
    fn search(
        &self,
        mut low: usize,
        sought: &Sought,
        is_before: fn(Ordering) -> bool,
    ) -> Result<usize, DiskError> {
        let mut high = self.offsets.len();
        while low < high {
            let middle = low.midpoint(high);
            if is_before(sought.order_of(self.parts(middle)?.1)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        Ok(low)
    }

    /// A branch's first name is empty, and stands for everything below its second.
    fn child_place(&self, sought: &Sought) -> Result<usize, DiskError> {
        Ok(self.search(1, sought, Ordering::is_le)? - 1)
    }

    fn child(&self, place: usize) -> Result<u64, DiskError> {
        let (header, ..) = self.parts(place)?;
        Ok(u64::from(header.size) | u64::from(header.flags) << 32)
    }
}

/// Whether `is_cached` holds for each page that a search would read, and for the leaf beside the
/// last if the search ends at its edge. No page is touched before `is_cached` has accepted it.
pub(super) fn is_search_cached(
    pages: &Pages,
    space: Space,
    key: &[u8],
    is_cached: &mut impl FnMut(Span) -> bool,
) -> Result<bool, DiskError> {
    let sought = Sought::new(space, key);
    let (mut number, mut parent) = (pages.meta.pairs.root, None);
    for _ in 1..pages.meta.pairs.depth.min(DEPTH_MAX as u64) {
        if !is_cached(Page::span(pages, number)) {
            return Ok(false);
        }
        let branch = Page::read(pages, number, BRANCH_PAGE)?;
        let place = branch.child_place(&sought)?;
        (number, parent) = (branch.child(place)?, Some((branch, place)));
    }
    if !is_cached(Page::span(pages, number)) {
        return Ok(false);
    }
    let (leaf, Some((branch, place))) = (Page::read(pages, number, LEAF_PAGE)?, parent) else {
        return Ok(true);
    };
    let beside = match leaf.search(0, &sought, Ordering::is_lt)? {
        0 if sought.order_of(leaf.parts(0)?.1).is_ne() => place.checked_sub(1),
        end if end == leaf.offsets.len() => Some(place + 1).filter(|&it| it < branch.offsets.len()),
        _ => None,
    };
    beside.map_or(Ok(true), |place| Ok(is_cached(Page::span(pages, branch.child(place)?))))
}

impl<'a> Cursor<'a> {
    /// The place where a name is, or would be put.
    pub fn seek(pages: &'a Pages, space: Space, key: &[u8]) -> Result<Self, DiskError> {
        let sought = Sought::new(space, key);
        let (mut path, mut number) = ([(0, 0); DEPTH_MAX], pages.meta.pairs.root);
        let depth = pages.meta.pairs.depth as usize;
        require((1..=DEPTH_MAX).contains(&depth), "a tree has a bad root")?;
        for step in &mut path[..depth - 1] {
            let branch = Page::read(pages, number, BRANCH_PAGE)?;
            let place = branch.child_place(&sought)?;
            *step = (number as u32, place as u16);
            number = branch.child(place)?;
        }
        let leaf = Page::read(pages, number, LEAF_PAGE)?;
        path[depth - 1] = (number as u32, leaf.search(0, &sought, Ordering::is_lt)? as u16);
        Ok(Self { pages, leaf, path })
    }

    /// The node at this place, after moving on to the next leaf if this one has ended.
    pub fn node(&mut self) -> Result<Node<'a>, DiskError> {
        if self.place() >= self.leaf.offsets.len() {
            require(self.change_leaf(Ordering::Greater)?, "the table ends early")?;
        }
        let (header, name, rest) = self.leaf.parts(self.place())?;
        let name_end = self.leaf.start + (self.leaf.bytes.len() - rest.len()) as u64;
        let stored_start = match (header.flags, rest.first_chunk()) {
            (0, _) if rest.len() >= header.size as usize => name_end,
            (ON_OWN_PAGES, Some(page)) => u64::from_ne_bytes(*page)
                .saturating_mul(self.pages.meta.page_bytes as u64)
                .saturating_add(PAGE_HEADER_BYTES as u64),
            _ => return Err(damaged("a node is corrupt")),
        };
        Ok(Node {
            name,
            start: name_end - (NODE_HEADER_BYTES + name.len()) as u64,
            stored: Span::at(stored_start, header.size as usize),
            is_on_own_pages: header.flags == ON_OWN_PAGES,
        })
    }

    /// Moves past the node that [`Cursor::node`] returned.
    pub fn step_forward(&mut self) {
        self.path[self.leaf_level()].1 += 1;
    }

    /// Moves to the node before, and says whether there is one.
    pub fn step_back(&mut self) -> Result<bool, DiskError> {
        if self.place() == 0 {
            return self.change_leaf(Ordering::Less);
        }
        self.path[self.leaf_level()].1 -= 1;
        Ok(true)
    }

    fn leaf_level(&self) -> usize {
        self.pages.meta.pairs.depth as usize - 1
    }

    fn place(&self) -> usize {
        self.path[self.leaf_level()].1.into()
    }

    fn page_at(&self, level: usize) -> Result<Page<'a>, DiskError> {
        let kind = if level == self.leaf_level() { LEAF_PAGE } else { BRANCH_PAGE };
        Page::read(self.pages, self.path[level].0.into(), kind)
    }

    /// Moves to the nearest node of the next leaf in a direction, and says whether there is one.
    fn change_leaf(&mut self, direction: Ordering) -> Result<bool, DiskError> {
        for turn in (0..self.leaf_level()).rev() {
            let mut page = self.page_at(turn)?;
            let place = self.path[turn].1.checked_add_signed(direction as i16);
            let Some(place) = place.filter(|&it| usize::from(it) < page.offsets.len()) else {
                continue;
            };
            self.path[turn].1 = place;
            for level in turn + 1..=self.leaf_level() {
                self.path[level].0 = page.child(self.path[level - 1].1.into())? as u32;
                page = self.page_at(level)?;
                let last = page.offsets.len() as u16 - 1;
                self.path[level].1 = if direction.is_lt() { last } else { 0 };
            }
            self.leaf = page;
            return Ok(true);
        }
        Ok(false)
    }
}
