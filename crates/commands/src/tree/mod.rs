//! A sequence of strings, its *entries*, as a B-tree with a count beside each child.
//!
//! An entry is found by its *rank*, or by its bytes if the caller keeps them sorted. A command decodes only the nodes
//! on its path. A node lies inside its parent, or else in a *page* that is read when it is needed.
//!
//! Invariant: a change copies at most a few small leaves, however long the entries beside it are.

mod node;
mod splicing;
#[cfg(test)]
mod tests;

use std::ops::Range;

use bytes::{Buf, Bytes};

use node::{CHILDREN_MAX, LEAF_ENTRIES_MAX, Node, entries, start_of};
pub(crate) use node::{LEAF_BYTES_MAX, put_string, take_string, varint_bytes};

/// Gives a page of one item, by its number.
pub type Pages<'a> = &'a dyn Fn(u64) -> Option<Bytes>;
/// For an item that is whole.
pub const NO_PAGES: Pages<'static> = &|_| None;

/// Derived: it would take 16 to this power of changes to grow so high.
const HEIGHT_MAX: u8 = 16;

#[derive(Clone, Debug)]
pub(crate) struct Tree {
    root: Node,
    /// Zero if the root is a leaf.
    height: u8,
    /// The pages of the nodes that it has lost.
    pub freed_pages: Vec<u64>,
}

/// A tree with its pages.
pub(crate) struct Entries<'a> {
    pub tree: &'a mut Tree,
    pub pages: Pages<'a>,
}

impl Default for Tree {
    fn default() -> Self {
        Self { root: Node::stored(0, 0, Bytes::new()), height: 0, freed_pages: Vec::new() }
    }
}

impl<T: AsRef<[u8]>> FromIterator<T> for Tree {
    fn from_iter<I: IntoIterator<Item = T>>(all: I) -> Self {
        let (mut nodes, mut leaf, mut count) = (Vec::new(), Vec::new(), 0);
        for entry in all {
            let entry = entry.as_ref();
            let bytes = leaf.len() + varint_bytes(entry.len()) + entry.len();
            if count == LEAF_ENTRIES_MAX || count > 0 && bytes > LEAF_BYTES_MAX {
                nodes.push(Node::new_leaf(count, std::mem::take(&mut leaf).into()));
                count = 0;
            }
            put_string(&mut leaf, entry);
            count += 1;
        }
        nodes.push(Node::new_leaf(count, leaf.into()));
        let mut height = 0;
        while nodes.len() > 1 {
            let (branches, mut rest) = (nodes.len().div_ceil(CHILDREN_MAX), nodes.into_iter());
            let branch = |_| Node::new_branch(rest.by_ref().take(CHILDREN_MAX).collect());
            (nodes, height) = ((0..branches).map(branch).collect(), height + 1);
        }
        Self { root: nodes.remove(0), height, freed_pages: Vec::new() }
    }
}

impl Tree {
    /// Takes what [`Self::put_whole`] or [`Self::put_paged`] wrote: its height, count and bytes, and its root.
    pub fn take(input: &mut Bytes, is_paged: bool) -> Self {
        let Ok(((height @ ..=HEIGHT_MAX, count, bytes), rest)) =
            postcard::take_from_bytes::<(u8, u32, u32)>(input)
        else {
            return Self::default();
        };
        input.advance(input.len() - rest.len());
        let has_pages = is_paged && height > 0;
        let own_bytes = if has_pages { Node::branch_bytes(input) } else { bytes as usize };
        let encoded = input.split_to(own_bytes.min(input.len()));
        let bytes = if has_pages { bytes as usize } else { encoded.len() };
        Self { root: Node::stored(count as usize, bytes, encoded), height, freed_pages: Vec::new() }
    }

    /// All of it must have been read.
    pub fn put_whole(&self, output: &mut Vec<u8>) {
        self.put_description(output);
        self.root.put_whole(output);
    }

    /// Writes its root, and gives `save` each other node that is new or has changed, with its page or zero.
    /// `save` says which page that node has now.
    pub fn put_paged(&mut self, output: &mut Vec<u8>, save: &mut dyn FnMut(u64, Vec<u8>) -> u64) {
        self.put_description(output);
        self.root.put_paged(self.height, output, save);
    }

    fn put_description(&self, output: &mut Vec<u8>) {
        let description = (self.height, self.root.count as u32, self.root.bytes as u32);
        postcard::to_io(&description, output).expect("memory takes it");
    }

    pub fn count(&self) -> usize {
        self.root.count
    }

    /// What [`Self::put_whole`] writes.
    pub fn whole_bytes(&self) -> usize {
        1 + varint_bytes(self.root.count) + varint_bytes(self.root.bytes) + self.root.bytes
    }

    /// About how much of that could lie in pages.
    pub fn pageable_bytes(&self) -> usize {
        if self.height > 0 { self.root.bytes } else { 0 }
    }

    /// Whether it names no page, and each node is as its parent describes it.
    pub fn is_sound(&mut self) -> bool {
        is_sound(&mut self.root, self.height)
    }
}

impl Entries<'_> {
    pub fn count(&self) -> usize {
        self.tree.count()
    }

    pub fn read_all(&mut self) {
        self.tree.root.read_all(self.tree.height, self.pages);
    }

    /// What they take with their lengths, however they are spread over nodes. It reads every branch.
    pub fn bytes(&mut self) -> usize {
        self.tree.root.leaf_bytes(self.tree.height, self.pages)
    }

    pub fn get(&mut self, rank: usize) -> Option<Bytes> {
        get(&mut self.tree.root, self.tree.height, rank, self.pages)
    }

    /// For a tree that is one leaf.
    pub fn find_in_first_leaf(&mut self, is_it: impl Fn(&[u8]) -> bool) -> Option<Bytes> {
        let (leaf, _) = find_leaf(&mut self.tree.root, self.tree.height, 0, self.pages)?;
        entries(leaf).find(|entry| is_it(entry)).map(|entry| leaf.slice_ref(entry))
    }

    /// The entries with these ranks, from the first or from the last.
    pub fn range(
        &mut self,
        mut ranks: Range<usize>,
        is_reverse: bool,
    ) -> impl Iterator<Item = Bytes> {
        let leaf = move || {
            let rank = if is_reverse { ranks.clone().next_back() } else { ranks.clone().next() }?;
            let (leaf, place) = find_leaf(&mut self.tree.root, self.tree.height, rank, self.pages)?;
            let count = if is_reverse { ranks.len().min(place + 1) } else { ranks.len() };
            let first = if is_reverse { place + 1 - count } else { place };
            let mut taken = Vec::with_capacity(count.min(LEAF_ENTRIES_MAX));
            taken.extend(entries(leaf).skip(first).take(count).map(|it| leaf.slice_ref(it)));
            if is_reverse {
                taken.reverse();
                ranks.end -= taken.len();
            } else {
                ranks.start += taken.len();
            }
            (!taken.is_empty()).then_some(taken)
        };
        std::iter::from_fn(leaf).fuse().flatten()
    }

    /// How many entries are less than `bound`, and the one after those. They must be sorted.
    pub fn seek(&mut self, bound: &[u8]) -> (usize, Option<Bytes>) {
        let (mut node, mut rank, start) = (&mut self.tree.root, 0, start_of(bound));
        for below in (0..self.tree.height).rev() {
            let children = node.children(self.pages);
            let after = partition_point(1..children.len(), |place| {
                let child = &mut children[place];
                match child.start == start {
                    true => get(child, below, 0, self.pages).is_some_and(|first| first < bound),
                    false => child.start < start,
                }
            });
            rank += children.iter().take(after - 1).map(|it| it.count).sum::<usize>();
            let Some(child) = children.get_mut(after - 1) else { return (rank, None) };
            node = child;
        }
        // A leaf of one entry may be very long.
        if self.tree.height > 0 && node.count == 1 && node.start < start {
            return (rank + 1, self.get(rank + 1));
        }
        let (end, leaf) = (rank + node.count, node.leaf(self.pages));
        let found = entries(leaf).enumerate().find(|(_, entry)| !is_less(entry, bound));
        let found = found.map(|(place, entry)| (rank + place, Some(leaf.slice_ref(entry))));
        found.unwrap_or_else(|| (end, self.get(end)))
    }
}

/// The first of `places` at which `is_before` fails. It must hold for none after that.
pub(crate) fn partition_point(
    mut places: Range<usize>,
    mut is_before: impl FnMut(usize) -> bool,
) -> usize {
    while !places.is_empty() {
        let middle = places.start.midpoint(places.end);
        places = if is_before(middle) { middle + 1..places.end } else { places.start..middle };
    }
    places.start
}

/// Sorted entries start with a hash or a score, so their first word mostly decides, without a call.
#[inline]
fn is_less(entry: &[u8], bound: &[u8]) -> bool {
    match entry.first_chunk().zip(bound.first_chunk()) {
        Some((left, right)) if left != right => {
            u64::from_be_bytes(*left) < u64::from_be_bytes(*right)
        }
        _ => entry < bound,
    }
}

fn get(node: &mut Node, height: u8, rank: usize, pages: Pages<'_>) -> Option<Bytes> {
    let (leaf, place) = find_leaf(node, height, rank, pages)?;
    entries(leaf).nth(place).map(|entry| leaf.slice_ref(entry))
}

/// The leaf that has the entry of this rank, and that entry's place in it.
fn find_leaf<'a>(
    mut node: &'a mut Node,
    height: u8,
    mut rank: usize,
    pages: Pages<'_>,
) -> Option<(&'a Bytes, usize)> {
    for _ in 0..height {
        let has_it =
            |child: &&mut Node| rank.checked_sub(child.count).map(|it| rank = it).is_none();
        node = node.children(pages).iter_mut().find(has_it)?;
    }
    Some((node.leaf(pages), rank))
}

fn is_sound(node: &mut Node, height: u8) -> bool {
    let (count, bytes) = (node.count, node.bytes);
    let Some(below) = height.checked_sub(1) else {
        let fits = count <= 1 || count <= LEAF_ENTRIES_MAX && bytes <= LEAF_BYTES_MAX;
        return fits && entries(node.leaf(NO_PAGES)).count() == count;
    };
    let is_inside = |child: &mut Node| child.page == 0 && child.count > 0 && is_sound(child, below);
    let are_sound = node.children(NO_PAGES).iter_mut().all(is_inside);
    node.describe_again();
    are_sound && (count, bytes) == (node.count, node.bytes)
}
