//! Checks a whole LMDB file before LMDB sees it, with ordinary reads that no content can crash.
//!
//! LMDB trusts its pages: a bad one can crash it, hide a key, or make it overwrite live data later.
//! So this walks both of its trees, the pairs and the list of free pages, and checks that every
//! page is well formed, that keys lie where a search will look, that no page is used twice, and
//! that every value matches its checksum. Pages are read in file order, a level at a time.
//!
//! `lmdb_format` parses each page.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use super::commit::{Contents, pack_disk_bytes};
use super::format::{Entry, Frame, Space};
use super::lmdb_format::{
    BRANCH_PAGE, DEPTH_MAX, LEAF_PAGE, Meta, Node, OVERFLOW_PAGE, PAGE_HEADER_BYTES, Tree, Value,
    newest_meta, nodes, number,
};
use super::page_checksums::ExpectedPage;
use super::tree::Page;
use crate::DiskError;
use crate::error::{damaged, require};

/// Free pages at the end of a file may never have been written. This bounds them. Guessed.
const UNWRITTEN_PAGES_MAX: u64 = 1 << 20;

/// What a sound file holds.
#[derive(Default)]
pub(super) struct Found {
    /// LMDB's number for the last commit.
    pub transaction: u64,
    pub contents: Contents,
    pub summary: Vec<u8>,
    /// By their numbers, each with its checksum.
    pub runs: BTreeMap<u64, (Vec<u8>, u64)>,
    pub leaves: Vec<ExpectedPage>,
}

/// A page of a tree, and the keys that may be in it.
struct Subtree {
    page: u64,
    lowest: Vec<u8>,
    below: Option<Vec<u8>>,
}

struct Pages<'f> {
    file: &'f File,
    page_bytes: usize,
    file_bytes: u64,
    claimed: Vec<bool>,
    /// The branches and leaves that have been read.
    walked: Vec<u64>,
}

/// Checks a table file's structure and checksums, as opening a store does first. For the fuzzer.
pub fn check_table_file(path: &Path) -> Result<(), DiskError> {
    inspect(path).map(drop)
}

/// Checks only the headers and the list of free pages, which no checksum covers.
pub(super) fn inspect_free_pages(file: &File) -> Result<(), DiskError> {
    claim_free_pages(file).map(drop)
}

fn claim_free_pages(file: &File) -> Result<(Pages<'_>, Meta), DiskError> {
    let meta = newest_meta(file)?;
    let file_bytes = file.metadata()?.len();
    require(
        meta.last_page < file_bytes / meta.page_bytes as u64 + UNWRITTEN_PAGES_MAX,
        "the table is cut short",
    )?;
    let mut pages = Pages {
        file,
        page_bytes: meta.page_bytes,
        file_bytes,
        claimed: vec![false; meta.last_page as usize + 1],
        walked: Vec::new(),
    };
    pages.claim(0, 2)?;
    check_free_list(&mut pages, &meta)?;
    Ok((pages, meta))
}

pub(super) fn inspect(path: &Path) -> Result<Found, DiskError> {
    let file = File::open(path)?;
    let (mut pages, meta) = claim_free_pages(&file)?;
    let mut found = Found { transaction: meta.transaction, ..Found::default() };
    let mut large = Vec::new();
    found.leaves =
        pages.walk(meta.pairs, |_, node| match (Space::split(&node.key)?, &node.value) {
            ((space, key), Value::Inline(stored)) => found.count(space, key, stored),
            ((space @ (Space::Packs | Space::Runs), key), &Value::Overflow { page, bytes }) => {
                large.push((page, bytes, space, number_in(key)?));
                Ok(())
            }
            _ => Err(damaged("a pair is outside its leaf")),
        })?;
    large.sort_unstable_by_key(|(page, ..)| *page);
    for (page, bytes, space, number) in large {
        let stored = &pages.overflow(page, bytes)?[PAGE_HEADER_BYTES..];
        found.count(space, &number.to_be_bytes(), stored)?;
    }
    // The values of a large table have pushed its tree out of the cache. A query can ask for all its
    // values at once, but would wait for each of its leaves in turn.
    pages.walked.iter().for_each(|page| pages.read_ahead(*page));
    Ok(found)
}

impl Found {
    /// Checks what one node stores, and adds it to the totals.
    fn count(&mut self, space: Space, key: &[u8], stored: &[u8]) -> Result<(), DiskError> {
        let (key_hash, Contents { digest, keys, packs, .. }) = (xxh3_64(key), &mut self.contents);
        let entry = Entry::check(key_hash, stored)?;
        match space {
            Space::Summary => self.summary = entry.plain()?.0.to_vec(),
            Space::Packs => {
                packs.note_stored(number_in(key)?, pack_disk_bytes(entry.plain()?.0.len()));
            }
            Space::Runs => {
                let (frames, checksum) = entry.plain()?;
                self.runs.insert(number_in(key)?, (frames.to_vec(), checksum));
            }
            Space::Pairs => {
                keys.add(key_hash);
                *digest = digest.wrapping_add(entry.value_checksum());
                if let Entry::Locator(it) = entry {
                    packs.note_frame_added(it.pack, Frame::bytes(key.len(), it.head.value_bytes));
                }
            }
        }
        Ok(())
    }
}

fn number_in(key: &[u8]) -> Result<u64, DiskError> {
    key.try_into().map(u64::from_be_bytes).map_err(|_| damaged("a pack or a run has a bad number"))
}

/// Each record lists the pages that one commit freed: a count, then their numbers, descending.
fn check_free_list(pages: &mut Pages, meta: &Meta) -> Result<(), DiskError> {
    pages.walk(meta.free, |pages, node| {
        let is_past_commit =
            node.key[..] <= meta.transaction.to_be_bytes()[..] && node.key != [0; 8];
        require(is_past_commit, "the table's free list names an unknown commit")?;
        let list = match node.value {
            Value::Inline(list) => list.to_vec(),
            Value::Overflow { page, bytes } => {
                pages.overflow(page, bytes)?.split_off(PAGE_HEADER_BYTES)
            }
        };
        let mut previous = u64::MAX;
        for place in 0..number(&list, 0, 8)? as usize {
            let page = number(&list, 8 + place * 8, 8)?;
            require(
                std::mem::replace(&mut previous, page) > page,
                "the table's free list is out of order",
            )?;
            pages.claim(page, 1)?;
        }
        Ok(())
    })?;
    Ok(())
}

impl Pages<'_> {
    /// Checks the shape of a tree, and visits the nodes of its leaves. Returns the leaves.
    fn walk(
        &mut self,
        tree: Tree,
        mut visit: impl FnMut(&mut Self, &Node) -> Result<(), DiskError>,
    ) -> Result<Vec<ExpectedPage>, DiskError> {
        require(
            tree.depth <= DEPTH_MAX as u64 && (tree.depth == 0) == (tree.root == u64::MAX),
            "a tree has a bad root",
        )?;
        let mut leaves = Vec::new();
        let mut level = vec![Subtree { page: tree.root, lowest: Vec::new(), below: None }];
        for height in (0..tree.depth).rev() {
            level.sort_unstable_by_key(|subtree| subtree.page);
            level.iter().for_each(|subtree| self.read_ahead(subtree.page));
            for subtree in std::mem::take(&mut level) {
                self.claim(subtree.page, 1)?;
                self.walked.push(subtree.page);
                let kind = if height == 0 { LEAF_PAGE } else { BRANCH_PAGE };
                let page = self.read(subtree.page, kind, self.page_bytes)?;
                let nodes = nodes(&page, kind, tree)?;
                // A search never looks at the first key of a branch.
                require(
                    subtree.admits(&nodes[usize::from(height > 0)..]),
                    "the table's keys are out of order",
                )?;
                if height == 0 {
                    nodes.iter().try_for_each(|node| visit(self, node))?;
                    let number = subtree.page as u32;
                    leaves
                        .push(ExpectedPage::leaf(number, Page::parse(page.into(), number, true)?));
                } else {
                    level.extend(subtree.children(&nodes));
                }
            }
        }
        Ok(leaves)
    }

    fn claim(&mut self, first: u64, count: u64) -> Result<(), DiskError> {
        let pages = self.claimed.get_mut(first as usize..first.saturating_add(count) as usize);
        let pages = pages.ok_or_else(|| damaged("the table points past its end"))?;
        require(!pages.contains(&true), "the table uses a page twice")?;
        pages.fill(true);
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn read_ahead(&self, page: u64) {
        let page_bytes = self.page_bytes as u64;
        let (offset, bytes) = (page.saturating_mul(page_bytes), page_bytes.try_into().ok());
        _ = rustix::fs::fadvise(self.file, offset, bytes, rustix::fs::Advice::WillNeed);
    }

    #[cfg(not(target_os = "linux"))]
    fn read_ahead(&self, _: u64) {}

    fn read(&self, page: u64, kind: u16, bytes: usize) -> Result<Vec<u8>, DiskError> {
        let offset = page * self.page_bytes as u64;
        require(offset + bytes as u64 <= self.file_bytes, "the table is cut short")?;
        let mut contents = vec![0; bytes];
        self.file.read_exact_at(&mut contents, offset)?;
        require(
            number(&contents, 0, 8)? == page && number(&contents, 10, 2)? == u64::from(kind),
            "a page has a bad header",
        )?;
        Ok(contents)
    }

    /// A value on pages of its own, after the header of the first.
    fn overflow(&mut self, page: u32, bytes: u32) -> Result<Vec<u8>, DiskError> {
        let contents = self.read(page.into(), OVERFLOW_PAGE, PAGE_HEADER_BYTES + bytes as usize)?;
        let count = number(&contents, 12, 4)?;
        require(
            count * self.page_bytes as u64 >= contents.len() as u64,
            "a value overruns its pages",
        )?;
        self.claim(page.into(), count).map(|()| contents)
    }
}

impl Subtree {
    fn admits(&self, nodes: &[Node]) -> bool {
        nodes.is_sorted_by(|left, right| left.key < right.key)
            && nodes.first().is_none_or(|first| first.key >= self.lowest)
            && nodes.last().zip(self.below.as_ref()).is_none_or(|(last, below)| last.key < *below)
    }

    fn children(&self, nodes: &[Node]) -> impl Iterator<Item = Subtree> {
        nodes.iter().enumerate().map(|(place, node)| Subtree {
            page: node.child,
            lowest: if place == 0 { self.lowest.clone() } else { node.key.clone() },
            below: nodes.get(place + 1).map(|next| next.key.clone()).or_else(|| self.below.clone()),
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::*;
    use crate::table::lmdb_format::META_BYTES;

    const WINDOW_BYTES: usize = 16;

    /// Changes a few bytes of a real table at a time, mostly in the headers of its pages.
    #[test]
    fn fuzz_tables() {
        let scratch = || tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let folder = scratch();
        let original = write_table(folder.path());
        let (sound, bytes) = (inspect(&original).unwrap(), std::fs::read(&original).unwrap());
        huddle_fuzz::fuzz_batches("table files", |random| {
            let folder = scratch();
            let path = folder.path().join("table");
            std::fs::write(&path, &bytes).unwrap();
            let file = File::options().write(true).open(&path).unwrap();
            let is_accepted = |_: &u64| {
                let page = random.random_range(0..bytes.len() / 4096) * 4096;
                let within = [32, META_BYTES, 4096 - WINDOW_BYTES][random.random_range(0..3)];
                let start = page + random.random_range(0..=within);
                let window = &bytes[start..start + WINDOW_BYTES];
                let mut mutant =
                    huddle_fuzz::mutate(random, window, &bytes[page..][..WINDOW_BYTES]);
                mutant.truncate(WINDOW_BYTES);
                file.write_all_at(&mutant, start as u64).unwrap();
                let found = inspect(&path);
                file.write_all_at(window, start as u64).unwrap();
                // The caller compares the digest with the summary's, and the summary with the log.
                found.is_ok_and(|found| found.contents.digest == sound.contents.digest)
            };
            (0..huddle_fuzz::BATCH_INPUTS).filter(is_accepted).count() as u64
        });
    }

    /// A small table with a branch, large values and free pages.
    fn write_table(folder: &Path) -> std::path::PathBuf {
        let mut disk = crate::open(crate::Options {
            folder: folder.into(),
            owner: 0,
            table_bytes_max: 1 << 20,
            on_progress: std::sync::Arc::new(|| {}),
            on_failure: std::sync::Arc::new(|error| panic!("{error}")),
        })
        .unwrap();
        for round in 0..4_u8 {
            (0..12).for_each(|key| disk.table.put(&[1, key, round / 2], vec![round; 300]));
            disk.table.put(&[2, round / 2], vec![round; 5000]);
            let ticket = disk.table.checkpoint();
            while disk.table.synced() < ticket {
                std::thread::yield_now();
            }
        }
        folder.join("current/table-1")
    }
}
