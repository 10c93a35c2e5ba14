//! The number and the checksum of each page of one commit's tree, kept in memory.
//!
//! LMDB has no checksums of pages, and those of our values can't show that a pair is missing or old.
//! So searches take page numbers from here, and compare a copy of each page with its checksum: what
//! they find in a leaf is then what this commit holds. A branch that was damaged before its checksum
//! was taken can only lead to the wrong leaf, which `view` notices.
//!
//! The checksums are taken at open, and after each commit for the pages that it wrote. Damage must
//! not get in that way. So the pages that a commit replaced must still match their checksums, and
//! the pairs in its new leaves must differ from those in the old ones as the table's digest does.
//!
//! The branches, and the leaves that say where packs lie, are kept whole, so a search copies only one
//! page. They are about a fiftieth of the tree. Commits share the subtrees that they have in common.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use twox_hash::XxHash3_64;

use super::format::Space;
use super::lmdb_format::DEPTH_MAX;
use super::pages::Pages;
use super::tree::Page;
use crate::DiskError;
use crate::error::require;

/// A leaf with fewer packs isn't kept, since it has the values of small ones. Guessed.
const KEPT_PACKS_MIN: usize = 16;

/// What a page of the tree must hold.
#[derive(Clone)]
pub(super) struct ExpectedPage {
    pub number: u32,
    checksum: u32,
    kept: Option<Arc<KeptPage>>,
}

/// The copy from which a page's checksum was taken.
struct KeptPage {
    page: Page,
    children: Box<[ExpectedPage]>,
}

impl ExpectedPage {
    fn new(number: u32, page: Page, children: Box<[Self]>) -> Self {
        let checksum = checksum(&page.bytes);
        let is_kept = !children.is_empty()
            || page.node_count() >= KEPT_PACKS_MIN && page.starts_in(Space::Packs);
        Self { number, checksum, kept: is_kept.then(|| Arc::new(KeptPage { page, children })) }
    }

    pub fn leaf(number: u32, page: Page) -> Self {
        Self::new(number, page, Box::default())
    }

    /// Empty for a leaf.
    pub fn children(&self) -> &[Self] {
        self.kept.as_ref().map_or(&[], |kept| &kept.children)
    }

    pub fn is_leaf(&self) -> bool {
        self.children().is_empty()
    }

    /// None for a leaf.
    pub fn branch(&self) -> Option<&Page> {
        self.kept.as_ref().filter(|kept| !kept.children.is_empty()).map(|kept| &kept.page)
    }

    pub fn is_kept(&self) -> bool {
        self.kept.is_some()
    }

    /// A copy of the page, which has its checksum.
    pub fn read_checked(&self, pages: &Pages) -> Result<Page, DiskError> {
        self.kept.as_ref().map_or_else(|| self.check_file(pages), |kept| Ok(kept.page.clone()))
    }

    fn check_file(&self, pages: &Pages) -> Result<Page, DiskError> {
        let page = Page::copy(pages, self.number, self.is_leaf())?;
        require(checksum(&page.bytes) == self.checksum, "a page doesn't match its checksum")?;
        Ok(page)
    }
}

/// What is known of the tree before a commit.
pub(super) struct Earlier<'a> {
    /// The root of the last commit; or, at open, every leaf.
    pub subtrees: Vec<ExpectedPage>,
    /// How many levels of branches each of those has.
    pub height: usize,
    /// The commit that they are of. It keeps LMDB from reusing them.
    pub pages: &'a Pages,
    pub digest: u64,
    /// Those of its pages that the new tree has been found to lack.
    pub replaced_pages: FxHashSet<u32>,
}

/// The root of a commit whose pairs have this digest.
pub(super) fn after_commit(
    pages: &Pages,
    digest: u64,
    earlier: &mut Earlier,
) -> Result<ExpectedPage, DiskError> {
    let (depth, root) = (pages.meta.pairs.depth as usize, pages.meta.pairs.root);
    require((1..=DEPTH_MAX).contains(&depth) && root >> 32 == 0, "a tree has a bad root")?;
    while earlier.height >= depth {
        earlier.descend()?;
    }
    let root = earlier.match_level(pages, depth - 1, &[root as u32])?.remove(0);
    require(earlier.digest == digest, "a commit's pages don't match its digest").map(|()| root)
}

impl Earlier<'_> {
    /// Describes these pages, which are all at one height of the new tree. Those that the earlier
    /// tree lacks are read. Afterwards `self.digest` is that of the new tree.
    fn match_level(
        &mut self,
        pages: &Pages,
        height: usize,
        numbers: &[u32],
    ) -> Result<Vec<ExpectedPage>, DiskError> {
        let mut kept = vec![None; numbers.len()];
        if self.height == height {
            let mut by_number: FxHashMap<_, _> =
                self.subtrees.drain(..).map(|page| (page.number, page)).collect();
            kept = numbers.iter().map(|number| by_number.remove(number)).collect();
            self.subtrees = by_number.into_values().collect();
            self.descend()?;
        }
        let (mut written, mut branches, mut child_numbers) = (Vec::new(), Vec::new(), Vec::new());
        for (&number, _) in numbers.iter().zip(&kept).filter(|(_, kept)| kept.is_none()) {
            let page = Page::copy(pages, number, height == 0)?;
            if height == 0 {
                self.digest = self.digest.wrapping_add(page.digest()?);
                written.push(ExpectedPage::leaf(number, page));
            } else {
                page.append_children(&mut child_numbers)?;
                branches.push((number, page));
            }
        }
        if height > 0 {
            let mut below = self.match_level(pages, height - 1, &child_numbers)?.into_iter();
            for (number, page) in branches {
                let children = below.by_ref().take(page.node_count()).collect();
                written.push(ExpectedPage::new(number, page, children));
            }
        }
        let mut written = written.into_iter();
        Ok(kept.into_iter().filter_map(|kept| kept.or_else(|| written.next())).collect())
    }

    /// Replaces the subtrees, whose roots the new tree lacks, with their children.
    fn descend(&mut self) -> Result<(), DiskError> {
        for replaced in std::mem::take(&mut self.subtrees) {
            let page = replaced.check_file(self.pages)?;
            self.replaced_pages.insert(replaced.number);
            if replaced.is_leaf() {
                self.digest = self.digest.wrapping_sub(page.digest()?);
            }
            self.subtrees.extend_from_slice(replaced.children());
        }
        self.height = self.height.saturating_sub(1);
        Ok(())
    }
}

fn checksum(page: &[u8]) -> u32 {
    XxHash3_64::oneshot(page) as u32
}
