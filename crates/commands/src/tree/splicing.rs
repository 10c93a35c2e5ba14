//! Changing a tree.
//!
//! A leaf that overflows is cut at the new entry, and neighbours that fit together are joined. So leaves are at least
//! half full on average, and those of a list are full. Branches are split, and dropped when empty, but never joined.

use std::ops::Range;

use bytes::Bytes;

use super::node::{CHILDREN_MAX, LEAF_BYTES_MAX, LEAF_ENTRIES_MAX, Node};
use super::{Entries, Pages, Tree, put_string, take_string, varint_bytes};

struct Splice<'a> {
    /// Until it has found its leaf.
    entry: Option<&'a [u8]>,
    pages: Pages<'a>,
    freed_pages: &'a mut Vec<u64>,
}

impl Entries<'_> {
    pub fn insert(&mut self, rank: usize, entry: &[u8]) {
        self.splice(rank..rank, Some(entry));
    }

    pub fn remove(&mut self, ranks: Range<usize>) {
        if !ranks.is_empty() {
            self.splice(ranks, None);
        }
    }

    /// Removes the entries with these ranks, and puts `entry` in their place.
    pub fn splice(&mut self, ranks: Range<usize>, entry: Option<&[u8]>) {
        let Tree { root, height, freed_pages } = self.tree;
        let mut splice = Splice { entry, pages: self.pages, freed_pages };
        let mut siblings = splice.apply(root, *height, ranks);
        if !siblings.is_empty() {
            siblings.insert(0, std::mem::take(root));
            if *height == 0 {
                splice.join_leaves(&mut siblings, 0..3);
            }
            (*root, *height) = (Node::new_branch(siblings), *height + 1);
        }
        while *height > 0 && root.children(self.pages).len() <= 1 {
            (*root, *height) = match root.children(self.pages).pop() {
                Some(only) => (only, *height - 1),
                None => (Tree::default().root, 0),
            };
            if *height == 0 {
                _ = root.leaf(self.pages)
            } else {
                _ = root.children(self.pages)
            }
            freed_pages.extend(Some(std::mem::take(&mut root.page)).filter(|&page| page != 0));
        }
    }
}

impl Splice<'_> {
    /// Returns the nodes that are to follow this one, if it has been split.
    fn apply(&mut self, node: &mut Node, height: u8, ranks: Range<usize>) -> Vec<Node> {
        let Some(below) = height.checked_sub(1) else { return self.apply_to_leaf(node, ranks) };
        let children = node.children(self.pages);
        let (mut place, mut start, mut left) = (0, ranks.start, ranks.len());
        while place + 1 < children.len() && start >= children[place].count {
            (start, place) = (start - children[place].count, place + 1);
        }
        let first = place;
        while place < children.len() && (left > 0 || self.entry.is_some()) {
            let child = &mut children[place];
            let taken = left.min(child.count.saturating_sub(start));
            if taken == child.count && self.entry.is_none() {
                children.remove(place).list_pages(below, self.pages, self.freed_pages);
            } else {
                let siblings = self.apply(child, below, start..start + taken);
                place += 1;
                for sibling in siblings {
                    children.insert(place, sibling);
                    place += 1;
                }
            }
            (start, left) = (0, left - taken);
        }
        if below == 0 {
            self.join_leaves(children, first.saturating_sub(1)..place + 1);
        }
        let count = children.len();
        let sibling = (count > CHILDREN_MAX).then(|| children.split_off(count / 2));
        node.describe_again();
        Vec::from_iter(sibling.map(Node::new_branch))
    }

    fn apply_to_leaf(&mut self, node: &mut Node, ranks: Range<usize>) -> Vec<Node> {
        let (page, count_after) = (node.page, node.count.saturating_sub(ranks.end));
        let (leaf, entry) = (node.leaf(self.pages), self.entry.take());
        let mut rest = &leaf[..];
        let [start, end] = [ranks.start, ranks.len()].map(|count| {
            (0..count).map_while(|_| take_string(&mut rest)).for_each(drop);
            leaf.len() - rest.len()
        });
        let count = ranks.start + usize::from(entry.is_some()) + count_after;
        let entry_bytes = entry.map_or(0, |it| varint_bytes(it.len()) + it.len());
        let joined = |before: &[u8], after: &[u8]| {
            let mut joined = Vec::with_capacity(before.len() + entry_bytes + after.len());
            joined.extend_from_slice(before);
            entry.into_iter().for_each(|entry| put_string(&mut joined, entry));
            joined.extend_from_slice(after);
            Bytes::from(joined)
        };
        if entry.is_none() || fits(count, leaf.len() - (end - start) + entry_bytes) {
            *node = Node::new_leaf(count, joined(&leaf[..start], &leaf[end..]));
            node.page = page;
            return Vec::new();
        }
        let parts = [
            (ranks.start, leaf.slice(..start)),
            (1, joined(&[], &[])),
            (count_after, leaf.slice(end..)),
        ];
        let mut leaves =
            parts.into_iter().filter(|it| it.0 > 0).map(|it| Node::new_leaf(it.0, it.1));
        *node = leaves.next().expect("one has the entry");
        node.page = page;
        leaves.collect()
    }

    /// Joins the neighbours among these places that fit in one leaf.
    fn join_leaves(&mut self, leaves: &mut Vec<Node>, places: Range<usize>) {
        let mut place = places.start;
        for _ in 1..places.len() {
            let Some([left, right]) = leaves.get_mut(place..place + 2) else { return };
            let (count, page) = (left.count + right.count, left.page);
            if !fits(count, left.bytes + right.bytes) {
                place += 1;
                continue;
            }
            let joined = [&left.leaf(self.pages)[..], right.leaf(self.pages)].concat();
            *left = Node::new_leaf(count, joined.into());
            left.page = page;
            leaves.remove(place + 1).list_pages(0, self.pages, self.freed_pages);
        }
    }
}

fn fits(count: usize, bytes: usize) -> bool {
    count <= LEAF_ENTRIES_MAX && bytes <= LEAF_BYTES_MAX
}
