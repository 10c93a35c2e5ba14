//! Checks an LMDB file before LMDB sees it, with ordinary reads that no content can crash.
//!
//! LMDB trusts its pages: a bad one can crash it, hide a key, or make it overwrite live data later.
//! So this walks both of its trees, the pairs and the list of free pages, and checks that every
//! page is well formed, that keys lie where a search will look, that no page is used twice, and
//! that every value matches its checksum. Pages are read in file order, a level at a time, and the
//! leaves on several threads.
//!
//! It may leave the packs unread, which are most of a large file. `opening_pass` says why that is safe.
//!
//! `lmdb_format` parses each page.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::commit::{Contents, pack_disk_bytes};
use super::format::{Entry, Frame, Space, TRAILER_BYTES};
use super::key_filter::KeyFilter;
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
/// The leaves that a thread asks the disk for at once. Guessed: they fill its queue, and stay in any cache.
const LEAVES_PER_READ: usize = 256;
/// Guessed: some can wait for the disk while others use a server's four cores.
const THREADS_MAX: u64 = 8;
/// A file gets a thread for so many bytes. Guessed: a twentieth of a second's work at most.
const BYTES_PER_THREAD: u64 = 16 << 20;

/// Whether to read the packs that have pages of their own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LongPacks {
    Check,
    Skip,
    /// Nor are the short ones checked. The caller deals with any that is damaged.
    Distrust,
}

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
    /// The packs and runs on pages of their own: the first of those, their bytes, and their names.
    long: Vec<(u32, u32, Space, u64)>,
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
}

/// Checks a table file's structure and checksums, as opening a store does first. For the fuzzer.
pub fn check_table_file(path: &Path) -> Result<(), DiskError> {
    inspect(path, LongPacks::Check).map(drop)
}

/// Runs work on a file, whose parallel iterators get as many threads as its size is worth.
pub(super) fn with_threads<T: Send>(
    file: &File,
    work: impl FnOnce() -> Result<T, DiskError> + Send,
) -> Result<T, DiskError> {
    let count = (file.metadata()?.len() / BYTES_PER_THREAD).clamp(1, THREADS_MAX);
    let threads = rayon::ThreadPoolBuilder::new().num_threads(count as usize).build();
    threads.map_err(std::io::Error::other)?.install(work)
}

/// Checks only the headers and the list of free pages, which no checksum covers.
pub(super) fn inspect_free_pages(file: &File) -> Result<(), DiskError> {
    claim_free_pages(file).map(drop)
}

/// The numbers of the pages that hold pairs. It checks all but those.
pub(super) fn find_leaf_pages(file: &File) -> Result<(Meta, Vec<u64>), DiskError> {
    let (mut pages, meta) = claim_free_pages(file)?;
    let leaves = pages.find_leaves(meta.pairs)?;
    Ok((meta, leaves.iter().map(|it| it.page).collect()))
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
    };
    pages.claim(0, 2)?;
    check_free_list(&mut pages, &meta)?;
    Ok((pages, meta))
}

pub(super) fn inspect(path: &Path, long_packs: LongPacks) -> Result<Found, DiskError> {
    let file = File::open(path)?;
    let (mut pages, meta) = claim_free_pages(&file)?;
    let leaves = pages.find_leaves(meta.pairs)?;
    // Nothing has checked the header's count, and a wrong one only makes the filter less useful.
    let keys =
        KeyFilter::expecting((meta.entries as usize).min(leaves.len() * meta.page_bytes / 16));
    let mut found = with_threads(&file, || {
        let reads = leaves.par_chunks(LEAVES_PER_READ);
        let reads_min = reads.len().div_ceil(rayon::current_num_threads() * 2);
        let counted =
            reads.with_min_len(reads_min).try_fold(Found::default, |mut found, leaves| {
                pages.read_ahead(leaves);
                leaves.iter().try_for_each(|leaf| {
                    found.count_leaf(&pages, meta.pairs, leaf, &keys, long_packs)
                })?;
                Ok(found)
            });
        counted.try_reduce_with(|left, right| Ok(left.and(right))).transpose()
    })?
    .unwrap_or_default();
    (found.transaction, found.contents.keys) = (meta.transaction, keys);

    let mut long = std::mem::take(&mut found.long);
    long.sort_unstable_by_key(|(page, ..)| *page);
    for &(page, bytes, ..) in long.iter().filter(|it| it.2 == Space::Runs) {
        pages.read_bytes_ahead(page.into(), PAGE_HEADER_BYTES as u64 + u64::from(bytes));
    }
    for (page, bytes, space, number) in long {
        if space == Space::Packs && long_packs != LongPacks::Check {
            pages.claim_unread(page, bytes)?;
            found.count_unread_pack(number, bytes as usize);
        } else {
            let stored = &pages.overflow(page, bytes)?[PAGE_HEADER_BYTES..];
            found.count(space, &number.to_be_bytes(), stored)?;
        }
    }
    Ok(found)
}

impl Found {
    fn count_leaf(
        &mut self,
        pages: &Pages,
        tree: Tree,
        leaf: &Subtree,
        keys: &KeyFilter,
        long_packs: LongPacks,
    ) -> Result<(), DiskError> {
        let page = pages.read(leaf.page, LEAF_PAGE, pages.page_bytes)?;
        let nodes = leaf.nodes(&page, LEAF_PAGE, tree)?;
        let mut key_hashes = Vec::with_capacity(nodes.len());
        for node in &nodes {
            match (Space::split(&node.key)?, &node.value) {
                ((Space::Packs, key), Value::Inline(stored))
                    if long_packs == LongPacks::Distrust =>
                {
                    self.count_unread_pack(number_in(key)?, stored.len());
                }
                ((space, key), Value::Inline(stored)) => {
                    let key_hash = self.count(space, key, stored)?;
                    key_hashes.extend((space == Space::Pairs).then_some(key_hash));
                }
                ((space @ (Space::Packs | Space::Runs), key), &Value::Overflow { page, bytes }) => {
                    self.long.push((page, bytes, space, number_in(key)?));
                }
                _ => return Err(damaged("a pair is outside its leaf")),
            }
        }
        keys.add_expected(&key_hashes);
        let number = leaf.page as u32;
        self.leaves.push(ExpectedPage::leaf(number, Page::parse(page.into(), number, true)?));
        Ok(())
    }

    fn count_unread_pack(&mut self, number: u64, stored_bytes: usize) {
        let frames_bytes = stored_bytes.saturating_sub(TRAILER_BYTES);
        self.contents.packs.note_stored(number, pack_disk_bytes(frames_bytes));
    }

    /// Checks what one node stores, adds it to the totals, and returns the hash of its key.
    fn count(&mut self, space: Space, key: &[u8], stored: &[u8]) -> Result<u64, DiskError> {
        let (key_hash, Contents { digest, packs, .. }) = (xxh3_64(key), &mut self.contents);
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
                *digest = digest.wrapping_add(entry.value_checksum());
                if let Entry::Locator(it) = entry {
                    packs.note_frame_added(it.pack, Frame::bytes(key.len(), it.head.value_bytes));
                }
            }
        }
        Ok(key_hash)
    }

    /// The totals of two parts of the leaves.
    fn and(mut self, mut other: Self) -> Self {
        self.contents.digest = self.contents.digest.wrapping_add(other.contents.digest);
        self.contents.packs.absorb(other.contents.packs);
        self.summary.append(&mut other.summary);
        self.runs.append(&mut other.runs);
        self.leaves.append(&mut other.leaves);
        self.long.append(&mut other.long);
        self
    }
}

fn number_in(key: &[u8]) -> Result<u64, DiskError> {
    key.try_into().map(u64::from_be_bytes).map_err(|_| damaged("a pack or a run has a bad number"))
}

/// Each record lists the pages that one commit freed: a count, then their numbers, descending.
fn check_free_list(pages: &mut Pages, meta: &Meta) -> Result<(), DiskError> {
    for leaf in pages.find_leaves(meta.free)? {
        let page = pages.read(leaf.page, LEAF_PAGE, pages.page_bytes)?;
        for node in leaf.nodes(&page, LEAF_PAGE, meta.free)? {
            let is_past_commit =
                *node.key <= meta.transaction.to_be_bytes()[..] && *node.key != [0; 8];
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
        }
    }
    Ok(())
}

impl Pages<'_> {
    /// Checks the branches of a tree, and claims all its pages. Returns the leaves, in the file's order.
    fn find_leaves(&mut self, tree: Tree) -> Result<Vec<Subtree>, DiskError> {
        require(
            tree.depth <= DEPTH_MAX as u64 && (tree.depth == 0) == (tree.root == u64::MAX),
            "a tree has a bad root",
        )?;
        let root = Subtree { page: tree.root, lowest: Vec::new(), below: None };
        let mut level = Vec::from_iter((tree.depth > 0).then_some(root));
        for height in (0..tree.depth).rev() {
            level.sort_unstable_by_key(|subtree| subtree.page);
            level.iter().try_for_each(|subtree| self.claim(subtree.page, 1))?;
            if height > 0 {
                self.read_ahead(&level);
                for branch in std::mem::take(&mut level) {
                    let page = self.read(branch.page, BRANCH_PAGE, self.page_bytes)?;
                    level.extend(branch.children(&branch.nodes(&page, BRANCH_PAGE, tree)?));
                }
            }
        }
        Ok(level)
    }

    fn claim(&mut self, first: u64, count: u64) -> Result<(), DiskError> {
        let pages = self.claimed.get_mut(first as usize..first.saturating_add(count) as usize);
        let pages = pages.ok_or_else(|| damaged("the table points past its end"))?;
        require(!pages.contains(&true), "the table uses a page twice")?;
        pages.fill(true);
        Ok(())
    }

    /// They are in the file's order.
    fn read_ahead(&self, subtrees: &[Subtree]) {
        for run in subtrees.chunk_by(|left, right| left.page + 1 == right.page) {
            self.read_bytes_ahead(run[0].page, (run.len() * self.page_bytes) as u64);
        }
    }

    #[cfg(target_os = "linux")]
    fn read_bytes_ahead(&self, page: u64, bytes: u64) {
        let (offset, bytes) = (page.saturating_mul(self.page_bytes as u64), bytes.try_into().ok());
        _ = rustix::fs::fadvise(self.file, offset, bytes, rustix::fs::Advice::WillNeed);
    }

    #[cfg(not(target_os = "linux"))]
    fn read_bytes_ahead(&self, _: u64, _: u64) {}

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

    /// Claims the pages that a value of this length needs.
    fn claim_unread(&mut self, page: u32, bytes: u32) -> Result<(), DiskError> {
        let (bytes, page_bytes) =
            (PAGE_HEADER_BYTES as u64 + u64::from(bytes), self.page_bytes as u64);
        require(u64::from(page) * page_bytes + bytes <= self.file_bytes, "the table is cut short")?;
        self.claim(page.into(), bytes.div_ceil(page_bytes))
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
    /// Those of its own page, if they are where a search will look.
    fn nodes<'p>(&self, page: &'p [u8], kind: u16, tree: Tree) -> Result<Vec<Node<'p>>, DiskError> {
        let nodes = nodes(page, kind, tree)?;
        // A search never looks at the first key of a branch.
        let are_admitted = self.admits(&nodes[usize::from(kind == BRANCH_PAGE)..]);
        require(are_admitted, "the table's keys are out of order").map(|()| nodes)
    }

    fn admits(&self, nodes: &[Node]) -> bool {
        nodes.is_sorted_by(|left, right| left.key < right.key)
            && nodes.first().is_none_or(|first| *first.key >= *self.lowest)
            && nodes.last().zip(self.below.as_ref()).is_none_or(|(last, below)| *last.key < **below)
    }

    fn children(&self, nodes: &[Node]) -> impl Iterator<Item = Subtree> {
        nodes.iter().enumerate().map(|(place, node)| Subtree {
            page: node.child,
            lowest: if place == 0 { self.lowest.clone() } else { node.key.to_vec() },
            below: nodes
                .get(place + 1)
                .map(|next| next.key.to_vec())
                .or_else(|| self.below.clone()),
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
        let (sound, bytes) =
            (inspect(&original, LongPacks::Check).unwrap(), std::fs::read(&original).unwrap());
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
                let found = inspect(&path, LongPacks::Check);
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
