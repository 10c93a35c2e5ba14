//! How a sorted set is kept. This is a disk format.
//!
//! An entry of its ordered tree is a score, in eight bytes that sort as scores do, and then a member. Once those
//! outgrow one leaf, its named tree has each member's score too.

use std::ops::Range;

use bytes::{Buf, Bytes};
use huddle_wire::item::Kind;

use crate::draft::Draft;
use crate::error::Error;
use crate::names::{Names, tree_of};
use crate::tree::{Entries, NO_PAGES, Pages, Tree};
use crate::trees::Trees;

const SIGN: u64 = 1 << 63;

/// A sorted set, with its pages.
pub(crate) struct Ranking<'a> {
    pub trees: &'a mut Trees,
    pub pages: Pages<'a>,
}

impl<'a> Ranking<'a> {
    /// None if the key doesn't exist.
    pub fn of(item: &'a mut Draft, pages: Pages<'a>) -> Result<Option<Self>, Error> {
        Ok(item.trees(Kind::SortedSet)?.map(|trees| Self { trees, pages }))
    }

    pub fn count(&self) -> usize {
        self.trees.ordered.count()
    }

    pub fn entries(&mut self) -> Entries<'_> {
        Entries { tree: &mut self.trees.ordered, pages: self.pages }
    }

    /// None while it is small.
    pub fn names(&mut self) -> Option<Names<'_>> {
        let tree = &mut self.trees.named;
        (tree.count() > 0).then_some(Names(Entries { tree, pages: self.pages }))
    }

    pub fn score(&mut self, member: &[u8]) -> Option<f64> {
        let entry = match self.names() {
            Some(mut names) => names.get(member),
            None => {
                self.entries().find_in_first_leaf(|it| it.get(size_of::<f64>()..) == Some(member))
            }
        };
        entry.map(|entry| scored(entry).1)
    }

    /// How many members come before this one, if it has this score.
    pub fn rank(&mut self, member: &[u8], score: f64) -> usize {
        self.entries().seek(&entry_of(member, score)).0
    }

    /// How many members have a lower score, or else no higher one.
    pub fn count_below(&mut self, score: f64, counts_equal: bool) -> usize {
        self.entries().seek(&(sortable(score) + u64::from(counts_equal)).to_be_bytes()).0
    }

    /// `old` is the score that the member has.
    pub fn set(&mut self, member: &[u8], old: Option<f64>, score: f64) {
        if let Some(old) = old {
            let rank = self.rank(member, old);
            self.entries().remove(rank..rank + 1);
        }
        let (entry, mut entries) = (entry_of(member, score), self.entries());
        let (rank, _) = entries.seek(&entry);
        entries.insert(rank, &entry);
        match self.names() {
            Some(mut names) => _ = names.set(member, &entry[..size_of::<f64>()]),
            None => self.name_all_if_large(),
        }
    }

    /// Removes the members with these ranks, which are `members`.
    pub fn remove<'m>(&mut self, ranks: Range<usize>, members: impl Iterator<Item = &'m Bytes>) {
        if let Some(mut names) = self.names() {
            members.for_each(|member| _ = names.delete(member));
        }
        self.entries().remove(ranks);
    }

    /// The same for most of its members. It takes time in proportion to the others.
    pub fn remove_most(&mut self, ranks: Range<usize>) {
        if let Some(Names(mut entries)) = self.names() {
            entries.remove(0..entries.count());
        }
        self.entries().remove(ranks);
        self.name_all_if_large();
    }

    fn name_all_if_large(&mut self) {
        if self.trees.ordered.pageable_bytes() > 0 {
            let (all, mut entries) = (0..self.count(), self.entries());
            let pairs = entries.range(all, false).map(scored);
            let named = tree_of(pairs.map(|(member, it)| (member, sortable(it).to_be_bytes())));
            self.trees.named.freed_pages =
                std::mem::replace(&mut self.trees.named, named).freed_pages;
        }
    }
}

/// Puts members in the order of a sorted set.
pub(crate) fn sort(members: &mut [(Bytes, f64)]) {
    members.sort_unstable_by(|a, b| (sortable(a.1), &a.0).cmp(&(sortable(b.1), &b.0)));
}

/// The sorted set of these members, which must be distinct.
pub(crate) fn trees_of(mut members: Vec<(Bytes, f64)>) -> Trees {
    sort(&mut members);
    let ordered = members.iter().map(|(member, score)| entry_of(member, *score)).collect();
    let mut trees = Trees::new(ordered, Tree::default());
    Ranking { trees: &mut trees, pages: NO_PAGES }.name_all_if_large();
    trees
}

/// An entry's member and score.
pub(crate) fn scored(mut entry: Bytes) -> (Bytes, f64) {
    let sortable = entry.try_get_u64().unwrap_or(SIGN);
    let score = f64::from_bits(if sortable & SIGN == 0 { !sortable } else { sortable ^ SIGN });
    (entry, if score.is_nan() { 0.0 } else { score })
}

fn entry_of(member: &[u8], score: f64) -> Vec<u8> {
    [&sortable(score).to_be_bytes(), member].concat()
}

/// Both zeros are stored as the positive one.
fn sortable(score: f64) -> u64 {
    if score < 0.0 { !score.to_bits() } else { score.to_bits() | SIGN }
}
