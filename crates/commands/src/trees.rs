//! A collection that is kept in trees, and how a large one is stored in pages. This is a disk format.
//!
//! A list has its elements in the *ordered* tree. A large hash or set has its fields in the *named* one. A sorted set
//! uses both. A payload has one of three forms:
//!
//! ```text
//! whole: ordered tree, named tree
//! head:  lacking: u16, last page: u64, the two roots, padding
//! patch: the head, then (page, its bytes or none)...
//! ```
//!
//! Only whole items travel between processes. A cell [splits](split) a large one into a head and pages as it stores it.
//! Commands on a head make a patch, which is split likewise. Whatever its form, an item counts as what it takes whole.
//! That must show in the first bytes of a record, which have room only for a count of [`UNIT_BYTES`]. Hence the padding.

use bytes::{Buf, BufMut, Bytes};

use crate::names;
use crate::stored::{Layout, Stored};
use crate::tree::{Entries, Pages, Tree, put_string, take_string};

/// Derived: 15 bits count 16 MiB in these. The little that a collection may take beyond that is padding.
const UNIT_BYTES: usize = 512;
/// The bit above that count. It says that an entry has been as long as [`PAGED_BYTES_MIN`].
const HAS_LONG_PAGE: u16 = 1 << 15;
/// A collection gets pages once they would take this much, and loses them below half of it. Measured: a change
/// then costs the same either way.
const PAGED_BYTES_MIN: usize = 16 << 10;
/// What precedes the roots in a head.
const COUNTS_BYTES: usize = size_of::<u16>() + size_of::<u64>();

/// Pages by their numbers. None deletes one.
type PageChanges = Vec<(u64, Option<Vec<u8>>)>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Trees {
    pub ordered: Tree,
    pub named: Tree,
    /// The highest number that a page has had. Zero if it has no pages.
    last_page: u64,
    has_long_page: bool,
}

/// How an item is to be stored in pages.
#[derive(Debug)]
pub struct Split {
    /// What its record holds.
    pub head: Vec<u8>,
    /// The pages to write, by their numbers. None deletes one.
    pub pages: PageChanges,
    /// Whether the key's other pages stay. If not, they must be deleted first.
    pub keeps_pages: bool,
}

impl Trees {
    pub fn new(ordered: Tree, named: Tree) -> Self {
        Self { ordered, named, ..Self::default() }
    }

    pub fn parse(mut payload: Bytes, layout: Layout) -> Self {
        let has_long_page = layout == Layout::Head && first_word(&payload) & HAS_LONG_PAGE != 0;
        let counts = (layout == Layout::Head)
            .then(|| payload.try_get_u16_le().and(payload.try_get_u64_le()));
        let last_page = counts.and_then(Result::ok).unwrap_or(0);
        let [ordered, named] = [(); 2].map(|()| Tree::take(&mut payload, last_page > 0));
        Self { ordered, named, last_page, has_long_page }
    }

    pub fn count(&self) -> usize {
        self.ordered.count().max(self.named.count())
    }

    pub fn whole_bytes(&self) -> usize {
        self.ordered.whole_bytes() + self.named.whole_bytes()
    }

    /// The lengths of its elements, with a few bytes more for some. A member of a sorted set is in both trees.
    pub fn element_bytes(&mut self, pages: Pages<'_>) -> usize {
        let bytes = |tree, overhead_bytes| {
            let mut entries = Entries { tree, pages };
            entries.bytes().saturating_sub(entries.count() * overhead_bytes)
        };
        bytes(&mut self.ordered, 1) + bytes(&mut self.named, names::OVERHEAD_BYTES_MIN)
    }

    pub fn has_pages(&self) -> bool {
        self.last_page > 0
    }

    pub fn read_all(&mut self, pages: Pages<'_>) {
        if self.has_pages() {
            Entries { tree: &mut self.ordered, pages }.read_all();
            Entries { tree: &mut self.named, pages }.read_all();
        }
    }

    /// Gives up its pages, if it has become too small for them.
    pub fn shed_pages(&mut self, pages: Pages<'_>) {
        if self.pageable_bytes() < PAGED_BYTES_MIN / 2 {
            self.read_all(pages);
            self.last_page = 0;
        }
    }

    /// All of it must have been read.
    pub fn put_whole(&self, output: &mut Vec<u8>) {
        output.reserve(self.whole_bytes());
        self.ordered.put_whole(output);
        self.named.put_whole(output);
    }

    pub fn put_patch(mut self, output: &mut Vec<u8>) {
        let (head, changes) = self.page(self.whole_bytes());
        let page_bytes = changes.iter().map(|it| 16 + it.1.as_ref().map_or(0, Vec::len));
        output.reserve(8 + head.len() + page_bytes.sum::<usize>());
        put_string(output, &head);
        for (page, bytes) in changes {
            output.put_u64_le(page);
            put_string(output, &bytes.unwrap_or_default());
        }
    }

    fn pageable_bytes(&self) -> usize {
        self.ordered.pageable_bytes() + self.named.pageable_bytes()
    }

    /// Its head's payload, and the pages that differ from those it was read from.
    fn page(&mut self, whole_bytes: usize) -> (Vec<u8>, PageChanges) {
        let (mut head, mut changes) = (vec![0; COUNTS_BYTES], PageChanges::new());
        for tree in [&mut self.ordered, &mut self.named] {
            changes.extend(tree.freed_pages.iter().map(|&page| (page, None)));
            tree.put_paged(&mut head, &mut |mut page, bytes| {
                if page == 0 {
                    self.last_page = self.last_page.wrapping_add(1);
                    page = self.last_page;
                }
                self.has_long_page |= bytes.len() >= PAGED_BYTES_MIN;
                changes.push((page, Some(bytes)));
                page
            });
        }
        let lacking_bytes = whole_bytes.saturating_sub(head.len());
        let units = (lacking_bytes / UNIT_BYTES).min((!HAS_LONG_PAGE).into());
        let mut counts = &mut head[..COUNTS_BYTES];
        counts.put_u16_le(units as u16 | if self.has_long_page { HAS_LONG_PAGE } else { 0 });
        counts.put_u64_le(self.last_page);
        head.put_bytes(0, lacking_bytes - units * UNIT_BYTES);
        (head, changes)
    }
}

/// How a stored item is to be kept in pages, unless it is to be kept as it is.
#[inline]
pub fn split(stored: &[u8]) -> Option<Split> {
    let item = Stored::parse(stored);
    let head_of = |payload| Stored { layout: Layout::Head, payload, ..item }.encode();
    match item.layout {
        Layout::Plain => None,
        Layout::Whole if item.payload.len() < PAGED_BYTES_MIN => None,
        Layout::Whole => {
            let mut trees = Trees::parse(Bytes::copy_from_slice(item.payload), Layout::Whole);
            let is_large = trees.pageable_bytes() >= PAGED_BYTES_MIN;
            let (head, pages) = is_large.then(|| trees.page(item.payload.len()))?;
            Some(Split { head: head_of(&head), pages, keeps_pages: false })
        }
        Layout::Head => Some(Split { head: stored.to_vec(), pages: Vec::new(), keeps_pages: true }),
        Layout::Patch => {
            let mut rest = item.payload;
            let head = head_of(take_string(&mut rest).unwrap_or_default());
            let page = || {
                let (page, bytes) = (rest.try_get_u64_le().ok()?, take_string(&mut rest)?);
                Some((page, (!bytes.is_empty()).then(|| bytes.to_vec())))
            };
            Some(Split { head, pages: std::iter::from_fn(page).collect(), keeps_pages: true })
        }
    }
}

/// A stored item in the form that travels.
#[inline]
pub fn whole(stored: Bytes, pages: Pages<'_>) -> Bytes {
    if !has_pages(&stored) {
        return stored;
    }
    let item = Stored::parse(&stored);
    let mut trees = Trees::parse(stored.slice_ref(item.payload), item.layout);
    let mut output = Stored { layout: Layout::Whole, payload: &[], ..item }.encode();
    trees.read_all(pages);
    trees.put_whole(&mut output);
    output.into()
}

/// Whether a stored item is a head or a patch.
#[inline]
pub fn has_pages(stored: &[u8]) -> bool {
    matches!(Layout::of(stored), Layout::Head | Layout::Patch)
}

/// What a stored item takes when it is whole. Of one that is cut short, it leaves out just the bytes that were cut.
#[inline]
pub fn whole_bytes(stored: &[u8]) -> usize {
    if !has_pages(stored) {
        return stored.len();
    }
    let Stored { layout, payload, .. } = Stored::parse(stored);
    let head = match layout {
        Layout::Patch => take_string(&mut &*payload).unwrap_or_default(),
        _ => payload,
    };
    let lacking = first_word(head) & !HAS_LONG_PAGE;
    stored.len() - payload.len() + head.len() + usize::from(lacking) * UNIT_BYTES
}

/// Whether a stored item is a head whose pages are all short, so that reading a few of them is little work.
#[inline]
pub fn has_short_pages(stored: &[u8]) -> bool {
    Layout::of(stored) == Layout::Head
        && first_word(Stored::parse(stored).payload) & HAS_LONG_PAGE == 0
}

fn first_word(head: &[u8]) -> u16 {
    head.first_chunk().map_or(0, |word| u16::from_le_bytes(*word))
}
