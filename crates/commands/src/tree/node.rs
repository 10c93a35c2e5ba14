//! One node of a tree, and how it is stored. This is a disk format.
//!
//! ```text
//! leaf:   (length: varint, entry)...
//! branch: children: u8, (count: u32, bytes: u32, page: u64, start: [u8; 24])..., the children whose page is 0
//! ```
//!
//! Parsing gives some meaning to any bytes, and never panics.

use bytes::{Buf, BufMut, Bytes};

use super::Pages;

/// A leaf takes no more, unless it has one entry. Derived: with its key, it fits a page of the table.
pub(crate) const LEAF_BYTES_MAX: usize = 3500;
/// Guessed: a leaf is searched from its start, and this many take as long as opening a branch.
pub(super) const LEAF_ENTRIES_MAX: usize = 128;
/// Guessed: a change among a million entries rewrites three branches of about 1 KB.
pub(super) const CHILDREN_MAX: usize = 32;
/// Guessed: a score and most members differ within it.
const START_BYTES: usize = 24;
const DESCRIPTION_BYTES: usize = 16 + START_BYTES;

/// The first bytes of an entry, padded with zeros. Where two differ, their entries are in the same order.
pub(super) type Start = [u8; START_BYTES];

/// A node, as its parent describes it. Only its height says whether it is a leaf.
#[derive(Clone, Debug, Default)]
pub(super) struct Node {
    /// The entries in it and below it.
    pub count: usize,
    /// What it takes with all that is below it.
    pub bytes: usize,
    /// That of its first entry.
    pub start: Start,
    /// Zero unless it is stored apart from its parent.
    pub page: u64,
    /// Whether it differs from that page.
    pub is_changed: bool,
    /// A leaf, or a branch that hasn't been opened. None if it has yet to be read from its page.
    encoded: Option<Bytes>,
    children: Option<Vec<Node>>,
}

pub(super) fn start_of(entry: &[u8]) -> Start {
    let (mut start, length) = (Start::default(), entry.len().min(START_BYTES));
    start[..length].copy_from_slice(&entry[..length]);
    start
}

/// Takes a string that follows its length.
#[inline]
pub(crate) fn take_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let string;
    (string, *input) = match **input {
        [length @ ..128, ref rest @ ..] => rest.split_at_checked(length.into())?,
        _ => postcard::take_from_bytes(input).ok()?,
    };
    Some(string)
}

pub(crate) fn put_string(output: &mut Vec<u8>, string: &[u8]) {
    postcard::to_io(&string.len(), &mut *output).expect("memory takes it");
    output.extend_from_slice(string);
}

/// A varint holds seven bits in each byte.
pub(crate) fn varint_bytes(number: usize) -> usize {
    (number.max(1).ilog2() / 7 + 1) as usize
}

pub(super) fn entries(mut leaf: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || take_string(&mut leaf))
}

impl Node {
    pub fn stored(count: usize, bytes: usize, encoded: Bytes) -> Self {
        Self { count, bytes, encoded: Some(encoded), ..Self::default() }
    }

    pub fn new_leaf(count: usize, leaf: Bytes) -> Self {
        let start = start_of(entries(&leaf).next().unwrap_or_default());
        Self { start, is_changed: true, ..Self::stored(count, leaf.len(), leaf) }
    }

    pub fn new_branch(children: Vec<Self>) -> Self {
        let mut branch = Self { children: Some(children), ..Self::default() };
        branch.describe_again();
        branch
    }

    /// What the front of `encoded` takes, if it is a branch whose children all have pages.
    pub fn branch_bytes(encoded: &[u8]) -> usize {
        1 + DESCRIPTION_BYTES * encoded.first().map_or(0, |&it| CHILDREN_MAX.min(it.into()))
    }

    /// A branch's children have changed.
    pub fn describe_again(&mut self) {
        let children = self.children.as_deref().unwrap_or_default();
        self.count = children.iter().map(|it| it.count).sum();
        self.bytes = 1 + children.iter().map(|it| DESCRIPTION_BYTES + it.bytes).sum::<usize>();
        self.start = children.first().map(|it| it.start).unwrap_or_default();
        self.is_changed = true;
    }

    pub fn leaf(&mut self, pages: Pages<'_>) -> &Bytes {
        self.encoded.get_or_insert_with(|| pages(self.page).unwrap_or_default())
    }

    pub fn children(&mut self, pages: Pages<'_>) -> &mut Vec<Self> {
        self.children.get_or_insert_with(|| {
            parse_branch(self.encoded.take().or_else(|| pages(self.page)).unwrap_or_default())
        })
    }

    /// Reads every page below it.
    pub fn read_all(&mut self, height: u8, pages: Pages<'_>) {
        match height.checked_sub(1) {
            None => _ = self.leaf(pages),
            Some(below) => self.children(pages).iter_mut().for_each(|it| it.read_all(below, pages)),
        }
    }

    /// What the leaves below it take. It reads none of them.
    pub fn leaf_bytes(&mut self, height: u8, pages: Pages<'_>) -> usize {
        let (bytes, Some(below)) = (self.bytes, height.checked_sub(1)) else { return self.bytes };
        let children = self.children(pages);
        match below {
            0 => bytes.saturating_sub(1 + DESCRIPTION_BYTES * children.len()),
            _ => children.iter_mut().map(|it| it.leaf_bytes(below, pages)).sum(),
        }
    }

    /// Lists its page, and those below it. It reads no leaf.
    pub fn list_pages(&mut self, height: u8, pages: Pages<'_>, list: &mut Vec<u64>) {
        if height > 0 && (self.page != 0 || self.children.is_some()) {
            self.children(pages).iter_mut().for_each(|it| it.list_pages(height - 1, pages, list));
        }
        list.extend((self.page != 0).then_some(self.page));
    }

    /// Writes it with all that is below it, which must have been read.
    pub fn put_whole(&self, output: &mut Vec<u8>) {
        self.put_alone(output, |_| 0);
        self.children.iter().flatten().for_each(|child| child.put_whole(output));
    }

    /// Writes it alone, and gives `save` each node below it that is new or has changed, with its page if it has
    /// one. `save` says which page it has now.
    pub fn put_paged(
        &mut self,
        height: u8,
        output: &mut Vec<u8>,
        save: &mut dyn FnMut(u64, Vec<u8>) -> u64,
    ) {
        if let Some(below) = height.checked_sub(1) {
            let children = self.children(super::NO_PAGES).iter_mut();
            for child in children.filter(|child| child.is_changed || child.page == 0) {
                let mut page = Vec::new();
                child.put_paged(below, &mut page, save);
                child.page = save(child.page, page);
            }
        }
        self.put_alone(output, |child| child.page);
    }

    fn put_alone(&self, output: &mut Vec<u8>, page: fn(&Self) -> u64) {
        let Some(children) = &self.children else {
            return output.extend_from_slice(self.encoded.as_deref().unwrap_or_default());
        };
        output.reserve(1 + DESCRIPTION_BYTES * children.len());
        output.put_u8(children.len() as u8);
        for child in children {
            output.put_u32_le(child.count as u32);
            output.put_u32_le(child.bytes as u32);
            output.put_u64_le(page(child));
            output.put_slice(&child.start);
        }
    }
}

fn parse_branch(mut encoded: Bytes) -> Vec<Node> {
    let own = encoded.split_to(Node::branch_bytes(&encoded).min(encoded.len()));
    let parse = |mut description: &[u8]| {
        let (count, bytes) = (description.get_u32_le() as usize, description.get_u32_le() as usize);
        let page = description.get_u64_le();
        let encoded = (page == 0).then(|| encoded.split_to(bytes.min(encoded.len())));
        let bytes = encoded.as_ref().map_or(bytes, Bytes::len);
        Node { count, bytes, start: start_of(description), page, encoded, ..Node::default() }
    };
    own.get(1..).unwrap_or_default().chunks_exact(DESCRIPTION_BYTES).map(parse).collect()
}
