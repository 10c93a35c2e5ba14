//! Searches and scans LMDB's B-tree in the memory map. LMDB alone writes it.
//!
//! LMDB's own cursors don't say which page they will touch next, so they can't be kept from waiting
//! for the disk. They also trust their pages, and each belongs to one thread. This one checks every
//! bound, so a bad page is reported as damage. It takes the branches from `page_checksums`, copies each
//! leaf, and compares the copy with its checksum there. `view` compares those of values.
//!
//! Like `lmdb_format`, it knows version 1 of LMDB's format, without duplicates or named trees.

use std::cmp::Ordering;

use bytes::Bytes;

use super::format::{Entry, NODE_HEADER_BYTES, NodeHeader, Space};
use super::lmdb_format::{BRANCH_PAGE, DEPTH_MAX, LEAF_PAGE, PAGE_HEADER_BYTES};
use super::page_checksums::ExpectedPage;
use super::pages::{Pages, Span};
use crate::DiskError;
use crate::error::{damaged, require};

/// The most leaves that a scan asks the disk for at once. Guessed: they fill its queue.
const LEAVES_AHEAD_MAX: usize = 64;
/// A leaf's node has this flag if it stores only the number of the first page of its value.
const ON_OWN_PAGES: u16 = 1;

/// A copy of a branch or a leaf: a header, and then the offsets of its nodes, in the order of their
/// names.
#[derive(Clone)]
pub(super) struct Page {
    pub bytes: Bytes,
    start: u64,
    node_count: usize,
}

/// One node of a leaf.
pub(super) struct Node {
    pub name: Bytes,
    /// Where the node begins.
    pub start: u64,
    /// Where its body and trailer are.
    pub stored: Span,
    /// Their copy, unless they have pages of their own. Those stay put, while a leaf moves at each
    /// change.
    pub in_leaf: Option<Bytes>,
}

/// A place in a leaf, which may be just after its last node.
#[derive(Clone)]
pub(super) struct Cursor<'a> {
    pages: &'a Pages,
    leaf: Page,
    root: &'a ExpectedPage,
    /// The place taken in each page from the root to the leaf.
    path: [u16; DEPTH_MAX],
    /// How many leaves it has left behind.
    leaves_passed: usize,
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

impl Page {
    fn span(pages: &Pages, number: u32) -> Span {
        Span::at(u64::from(number) * pages.meta.page_bytes as u64, pages.meta.page_bytes)
    }

    pub fn copy(pages: &Pages, number: u32, is_leaf: bool) -> Result<Self, DiskError> {
        Self::parse(pages.copy(Self::span(pages, number))?, number, is_leaf)
    }

    pub fn parse(bytes: Bytes, number: u32, is_leaf: bool) -> Result<Self, DiskError> {
        let kind = if is_leaf { LEAF_PAGE } else { BRANCH_PAGE };
        let start = u64::from(number) * bytes.len() as u64;
        let field = |at: usize| u16::from_ne_bytes([bytes[at], bytes[at + 1]]);
        let node_count = bytes.get(PAGE_HEADER_BYTES..field(12).into()).unwrap_or(&[]).len() / 2;
        let is_sound = bytes[..8] == u64::from(number).to_ne_bytes() && field(10) == kind;
        require(is_sound && node_count > 0, "a page has a bad header")?;
        Ok(Self { bytes, start, node_count })
    }

    /// A node's header, its name, and the rest of the page.
    #[inline]
    fn parts(&self, place: usize) -> Result<(NodeHeader, &[u8], &[u8]), DiskError> {
        let offsets = &self.bytes[PAGE_HEADER_BYTES..].as_chunks().0[..self.node_count];
        let parts = offsets.get(place).and_then(|offset| {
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
        let mut high = self.node_count;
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

    pub fn node_count(&self) -> usize {
        self.node_count
    }

    pub fn starts_in(&self, space: Space) -> bool {
        self.parts(0).is_ok_and(|(_, name, _)| name.first() == Some(&(space as u8)))
    }

    /// Adds the page numbers in a branch to `numbers`.
    pub fn append_children(&self, numbers: &mut Vec<u32>) -> Result<(), DiskError> {
        for place in 0..self.node_count() {
            let (header, ..) = self.parts(place)?;
            require(header.flags == 0, "the table points past its end")?;
            numbers.push(header.size);
        }
        Ok(())
    }

    /// The sum of the checksums that a leaf's pairs claim to have.
    pub fn digest(&self) -> Result<u64, DiskError> {
        (0..self.node_count()).try_fold(0, |sum: u64, place| {
            let (header, name, rest) = self.parts(place)?;
            if Space::split(name)?.0 != Space::Pairs {
                return Ok(sum);
            }
            let stored = rest.get(..header.size as usize).filter(|_| header.flags == 0);
            let stored = stored.ok_or_else(|| damaged("a node is corrupt"))?;
            Ok(sum.wrapping_add(Entry::claimed_value_checksum(stored)?))
        })
    }
}

/// Which child of a branch a search goes to. A branch's first name is empty, and stands for
/// everything below its second.
fn child_place(branch: &Page, sought: &Sought) -> Result<usize, DiskError> {
    Ok(branch.search(1, sought, Ordering::is_le)? - 1)
}

/// The leaf in which a search ends, and the place taken in each branch on the way.
fn descend<'a>(
    root: &'a ExpectedPage,
    sought: &Sought,
) -> Result<(&'a ExpectedPage, [u16; DEPTH_MAX]), DiskError> {
    let (mut path, mut page, mut level) = ([0; DEPTH_MAX], root, 0);
    while let Some(branch) = page.branch() {
        let place = child_place(branch, sought)?;
        (path[level], page, level) = (place as u16, &page.children()[place], level + 1);
    }
    Ok((page, path))
}

/// Where the leaf is in which a pair's search ends.
pub(super) fn leaf_of(pages: &Pages, root: &ExpectedPage, key: &[u8]) -> Result<Span, DiskError> {
    Ok(Page::span(pages, descend(root, &Sought::new(Space::Pairs, key))?.0.number))
}

impl<'a> Cursor<'a> {
    /// The place where a name is, or would be put.
    pub fn seek(
        pages: &'a Pages,
        root: &'a ExpectedPage,
        space: Space,
        key: &[u8],
    ) -> Result<Self, DiskError> {
        let sought = Sought::new(space, key);
        let (leaf, path) = descend(root, &sought)?;
        Self { pages, leaf: leaf.read_checked(pages)?, root, path, leaves_passed: 0 }
            .search_leaf(&sought)
    }

    /// The same, if `is_cached` holds for the leaf, and for the one beside it if the name is absent from its
    /// edge. No page is touched before `is_cached` has accepted it.
    pub fn seek_if_cached(
        pages: &'a Pages,
        root: &'a ExpectedPage,
        space: Space,
        key: &[u8],
        is_cached: &mut impl FnMut(Span) -> bool,
    ) -> Result<Option<Self>, DiskError> {
        let sought = Sought::new(space, key);
        let mut is_cached =
            |page: &ExpectedPage| page.is_kept() || is_cached(Page::span(pages, page.number));
        let (leaf, path) = descend(root, &sought)?;
        if !is_cached(leaf) {
            return Ok(None);
        }
        let found = Self { pages, leaf: leaf.read_checked(pages)?, root, path, leaves_passed: 0 }
            .search_leaf(&sought)?;
        let step = match found.place() {
            0 if sought.order_of(found.leaf.parts(0)?.1).is_ne() => -1,
            end if end == found.leaf.node_count() => 1,
            _ => return Ok(Some(found)),
        };
        let beside = found.leaf_level().checked_sub(1).and_then(|level| {
            found.page_at(level).children().get(usize::from(path[level]).checked_add_signed(step)?)
        });
        Ok(beside.is_none_or(is_cached).then_some(found))
    }

    fn search_leaf(mut self, sought: &Sought) -> Result<Self, DiskError> {
        self.path[self.leaf_level()] = self.leaf.search(0, sought, Ordering::is_lt)? as u16;
        Ok(self)
    }

    pub fn is_past_leaf(&self) -> bool {
        self.place() >= self.leaf.node_count
    }

    /// The node at this place, after moving on to the next leaf if this one has ended.
    pub fn node(&mut self) -> Result<Node, DiskError> {
        require(self.has_node()?, "the table ends early")?;
        let (header, name, rest) = self.leaf.parts(self.place())?;
        let name_end = self.leaf.start + (self.leaf.bytes.len() - rest.len()) as u64;
        let (stored_start, in_leaf) = match (header.flags, rest.first_chunk()) {
            (0, _) if rest.len() >= header.size as usize => {
                (name_end, Some(self.leaf.bytes.slice_ref(&rest[..header.size as usize])))
            }
            (ON_OWN_PAGES, Some(page)) => {
                let page_bytes = self.pages.meta.page_bytes as u64;
                let start = u64::from_ne_bytes(*page).saturating_mul(page_bytes);
                (start.saturating_add(PAGE_HEADER_BYTES as u64), None)
            }
            _ => return Err(damaged("a node is corrupt")),
        };
        Ok(Node {
            name: self.leaf.bytes.slice_ref(name),
            start: name_end - (NODE_HEADER_BYTES + name.len()) as u64,
            stored: Span::at(stored_start, header.size as usize),
            in_leaf,
        })
    }

    /// Whether any node is at this place or beyond it.
    pub fn has_node(&mut self) -> Result<bool, DiskError> {
        Ok(!self.is_past_leaf() || self.change_leaf(Ordering::Greater)?)
    }

    /// Moves past the node that [`Cursor::node`] returned.
    pub fn step_forward(&mut self) {
        self.path[self.leaf_level()] += 1;
    }

    /// Moves to the node before, and says whether there is one.
    pub fn step_back(&mut self) -> Result<bool, DiskError> {
        if self.place() == 0 {
            return self.change_leaf(Ordering::Less);
        }
        self.path[self.leaf_level()] -= 1;
        Ok(true)
    }

    fn leaf_level(&self) -> usize {
        self.pages.meta.pairs.depth as usize - 1
    }

    fn place(&self) -> usize {
        self.path[self.leaf_level()].into()
    }

    fn page_at(&self, level: usize) -> &'a ExpectedPage {
        self.path[..level].iter().fold(self.root, |page, &it| &page.children()[usize::from(it)])
    }

    /// Leaves lie all over the file, so a scan would wait for the disk once for each. The longer it has gone on, the
    /// more it asks for when its next leaf isn't cached. A look at a neighbour asks for none.
    fn read_ahead(&mut self) {
        let count = LEAVES_AHEAD_MAX.min(4 * self.leaves_passed);
        self.leaves_passed += 1;
        let parent = self.leaf_level() - 1;
        let leaves = &self.page_at(parent).children()[self.path[parent].into()..];
        let spans = leaves.iter().take(count).map(|leaf| Page::span(self.pages, leaf.number));
        if spans.clone().next().is_some_and(|next| self.pages.cached_pages(next).contains(&false)) {
            spans.for_each(|span| self.pages.read_ahead(span));
        }
    }

    /// Moves to the nearest node of the next leaf in a direction, and says whether there is one.
    fn change_leaf(&mut self, direction: Ordering) -> Result<bool, DiskError> {
        let nearest = |count: usize| if direction.is_lt() { count as u16 - 1 } else { 0 };
        for turn in (0..self.leaf_level()).rev() {
            let count = self.page_at(turn).children().len();
            let place = self.path[turn].checked_add_signed(direction as i16);
            let Some(place) = place.filter(|&it| usize::from(it) < count) else { continue };
            self.path[turn] = place;
            for level in turn + 1..self.leaf_level() {
                self.path[level] = nearest(self.page_at(level).children().len());
            }
            if direction.is_gt() {
                self.read_ahead();
            }
            self.leaf = self.page_at(self.leaf_level()).read_checked(self.pages)?;
            self.path[self.leaf_level()] = nearest(self.leaf.node_count());
            return Ok(true);
        }
        Ok(false)
    }
}
