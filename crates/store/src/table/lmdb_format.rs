//! Parses LMDB's meta pages, branches and leaves, with ordinary reads of the file.
//!
//! Invariant: no content makes it panic, because every offset is checked against its page. It checks
//! one page at a time; `inspect` checks how the pages fit together.
//!
//! It knows version 1 of LMDB's format on a 64-bit machine, without duplicates or named trees. The
//! constants here are LMDB's own, so review them whenever `heed` is upgraded.

use std::borrow::Cow;
use std::fs::File;
use std::os::unix::fs::FileExt;

use super::format::{NODE_HEADER_BYTES, Space};
use crate::DiskError;
use crate::error::{damaged, require};

pub(super) const PAGE_HEADER_BYTES: usize = 16;
pub(super) const META_BYTES: usize = 152;
const MAGIC_AND_VERSION: [u64; 2] = [0xBEEF_C0DE, 1];
pub(super) const BRANCH_PAGE: u16 = 1;
pub(super) const LEAF_PAGE: u16 = 2;
pub(super) const OVERFLOW_PAGE: u16 = 4;
const META_PAGE: u64 = 8;
/// The free tree has integer keys, and carries the flag for a file without a folder of its own.
const FREE_TREE_FLAGS: u64 = 0x4008;
pub(super) const DEPTH_MAX: usize = 32;

/// One of the two pages that each describe a commit.
pub(super) struct Meta {
    pub page_bytes: usize,
    pub free: Tree,
    pub pairs: Tree,
    /// How many branches and leaves the pairs take, and how many other pages.
    pub tree_pages: u64,
    pub overflow_pages: u64,
    /// How many names they have: keys, but for the deferred ones, and packs.
    pub entries: u64,
    pub last_page: u64,
    pub transaction: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Tree {
    pub is_free_list: bool,
    pub depth: u64,
    pub root: u64,
}

pub(super) enum Value<'a> {
    Inline(&'a [u8]),
    Overflow { page: u32, bytes: u32 },
}

pub(super) struct Node<'a> {
    /// In a form that sorts as bytes.
    pub key: Cow<'a, [u8]>,
    /// The page below, in a branch.
    pub child: u64,
    pub value: Value<'a>,
}

pub(super) fn newest_meta(file: &File) -> Result<Meta, DiskError> {
    let even = read_meta(file, 0)?;
    let odd = read_meta(file, even.page_bytes as u64)?;
    let agree =
        even.page_bytes == odd.page_bytes && even.transaction.abs_diff(odd.transaction) == 1;
    require(agree && even.transaction % 2 == 0, "the table's two headers disagree")?;
    Ok(if even.transaction > odd.transaction { even } else { odd })
}

/// Where in the file the summary's body is.
pub(super) fn summary_offset(file: &File, meta: &Meta) -> Result<u64, DiskError> {
    let (name, mut number) = (Space::Summary.name(&[]), meta.pairs.root);
    let mut page = vec![0; meta.page_bytes];
    for height in (0..meta.pairs.depth.min(DEPTH_MAX as u64)).rev() {
        let start = number.saturating_mul(meta.page_bytes as u64);
        file.read_exact_at(&mut page, start)?;
        let nodes = nodes(&page, if height == 0 { LEAF_PAGE } else { BRANCH_PAGE }, meta.pairs)?;
        let node = &nodes[nodes[1..].partition_point(|node| *node.key <= *name)];
        if let (0, Value::Inline(stored)) = (height, &node.value)
            && *node.key == *name
        {
            return Ok(start + (stored.as_ptr().addr() - page.as_ptr().addr()) as u64);
        }
        number = node.child;
    }
    Err(damaged("the table has no summary"))
}

fn read_meta(file: &File, offset: u64) -> Result<Meta, DiskError> {
    let mut page = [0; META_BYTES];
    file.read_exact_at(&mut page, offset)?;
    let field = |at, bytes| number(&page, at, bytes);
    let tree = |at: usize, is_free_list| {
        Ok::<_, DiskError>(Tree {
            is_free_list,
            depth: field(at + 6, 2)?,
            root: field(at + 40, 8)?,
        })
    };
    let meta = Meta {
        page_bytes: field(40, 4)? as usize,
        free: tree(40, true)?,
        pairs: tree(88, false)?,
        tree_pages: field(96, 8)?.saturating_add(field(104, 8)?),
        overflow_pages: field(112, 8)?,
        entries: field(120, 8)?,
        last_page: field(136, 8)?,
        transaction: field(144, 8)?,
    };
    let known = field(10, 2)? == META_PAGE
        && [field(16, 4)?, field(20, 4)?] == MAGIC_AND_VERSION
        && [field(44, 2)?, field(92, 2)?] == [FREE_TREE_FLAGS, 0]
        && [4096, 8192, 16384, 32768].contains(&meta.page_bytes);
    require(known, "the table's header is corrupt").map(|()| meta)
}

/// A page holds its header, the offsets of its nodes, free space, and then the nodes.
pub(super) fn nodes(page: &[u8], kind: u16, tree: Tree) -> Result<Vec<Node<'_>>, DiskError> {
    let (free_start, free_end) = (number(page, 12, 2)? as usize, number(page, 14, 2)? as usize);
    let fewest = if kind == BRANCH_PAGE && !tree.is_free_list { 2 } else { 1 };
    let in_order = PAGE_HEADER_BYTES + 2 * fewest <= free_start && free_start <= free_end;
    require(in_order && (free_start | free_end) % 2 == 0, "a page has bad bounds")?;

    let count = (free_start - PAGE_HEADER_BYTES) / 2;
    let (mut nodes, mut spans) = (Vec::with_capacity(count), Vec::with_capacity(count + 1));
    spans.push((0, free_end));
    for at in (PAGE_HEADER_BYTES..free_start).step_by(2) {
        let start = number(page, at, 2)? as usize;
        let (node, end) = node(page, start, kind, tree)?;
        nodes.push(node);
        spans.push((start, end));
    }
    spans.sort_unstable();
    require(spans.is_sorted_by(|left, right| left.1 <= right.0), "a page's nodes overlap")?;
    Ok(nodes)
}

/// The node at `start`, and where it ends.
fn node(page: &[u8], start: usize, kind: u16, tree: Tree) -> Result<(Node<'_>, usize), DiskError> {
    let (size, flags) = (number(page, start, 4)?, number(page, start + 4, 2)?);
    let mut key =
        Cow::from(slice(page, start + NODE_HEADER_BYTES, number(page, start + 6, 2)? as usize)?);
    let key_end = start + NODE_HEADER_BYTES + key.len();
    if tree.is_free_list && !key.is_empty() {
        require(key.len() == 8, "the table's free list has a bad key")?;
        key = number(&key, 0, 8)?.to_be_bytes().to_vec().into();
    }
    let (value, end) = match (kind, flags) {
        (BRANCH_PAGE, _) => (Value::Inline(&[]), key_end),
        (_, 0) => (Value::Inline(slice(page, key_end, size as usize)?), key_end + size as usize),
        (_, 1) => {
            let first = number(page, key_end, 8)?
                .try_into()
                .map_err(|_| damaged("the table points past its end"))?;
            (Value::Overflow { page: first, bytes: size as u32 }, key_end + 8)
        }
        _ => return Err(damaged("a node has unknown flags")),
    };
    Ok((Node { key, child: size | flags << 32, value }, end))
}

fn slice(page: &[u8], at: usize, bytes: usize) -> Result<&[u8], DiskError> {
    page.get(at..at + bytes).ok_or_else(|| damaged("a field runs off its page"))
}

/// An unsigned number of up to eight bytes, in this machine's order.
#[inline]
pub(super) fn number(page: &[u8], at: usize, bytes: usize) -> Result<u64, DiskError> {
    let mut whole = [0; 8];
    let start = if cfg!(target_endian = "big") { 8 - bytes } else { 0 };
    whole[start..start + bytes].copy_from_slice(slice(page, at, bytes)?);
    Ok(u64::from_ne_bytes(whole))
}
