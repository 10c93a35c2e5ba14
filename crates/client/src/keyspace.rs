//! The calls that concern a whole database: scanning and flushing it.
//!
//! Scans are built from pages, which homes list in the order of the keys' hashes. So a key that
//! exists from the start of a scan to its end is returned exactly once, however items and slots
//! move. Each page is bounded work for a cell, and none of this is evidence for placement.

use bytes::Bytes;
use huddle_wire::CellId;
use huddle_wire::item::{Kind, Projection, Value};
use huddle_wire::keyspace::{Cursor, Database, List, Page, unqualified};

use crate::crowded::Position;
use crate::driver::Call;
use crate::{Client, Error, Flush, Glob};

/// The keys asked for in each page, when the caller wants them all. Derived: all that a cell gives.
pub(crate) const PAGE_KEYS: usize = 1024;
/// The most keys that are read or deleted at once. Only keys that were made to share a hash make a
/// page larger. Guessed.
pub(crate) const CALL_KEYS_MAX: usize = 2 * PAGE_KEYS;
/// One step of a scan ends after this many pages, even if they were empty. Guessed.
const STEP_PAGES_MAX: usize = 64;

/// Which keys a scan returns, and how many at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanOptions {
    /// Only keys that match this, as in [`glob_matches`](crate::glob_matches).
    pub pattern: Option<Bytes>,
    /// About how many keys to look at, before the pattern and the kind filter them.
    pub count: usize,
    /// Only items of this type.
    pub kind: Option<Kind>,
}

impl Default for ScanOptions {
    fn default() -> Self {
        Self { pattern: None, count: PAGE_KEYS, kind: None }
    }
}

/// One step of a scan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    /// Where to go on from, with any client of the cluster. Zero if the scan is complete.
    pub cursor: u64,
    /// Keys that existed at some instant during the call. There may be none, even before the end.
    pub keys: Vec<Bytes>,
}

/// A scan whose place the caller keeps. That is quicker than a cursor among keys that collide.
pub struct WholeScan<'a> {
    client: &'a Client,
    options: &'a ScanOptions,
    next: List,
}

impl WholeScan<'_> {
    /// The next keys, of which there may be none. After an error it may be called again.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Bytes>>, Error> {
        if self.next.from >= Cursor::END {
            return Ok(None);
        }
        let page = self.client.list(&self.next).await?;
        let keys = self.client.existing(self.options.matching(&page), self.options).await?;
        self.next = self.next.following(&page);
        Ok(Some(keys))
    }
}

impl ScanOptions {
    /// Those of a page's keys that match the pattern, as their user wrote them.
    pub(crate) fn matching(&self, page: &Page) -> Vec<Bytes> {
        let glob = self.pattern.as_deref().map(Glob::new);
        let matches = |key: &Bytes| glob.as_ref().is_none_or(|glob| glob.matches(key));
        page.keys.iter().map(unqualified).filter(matches).collect()
    }
}

/// Asks for about `count` keys.
pub(crate) fn list_from(from: Cursor, database: Option<Database>, count: usize) -> List {
    List { from, after: None, database, count: count.clamp(1, PAGE_KEYS) as u32 }
}

impl Client {
    /// Like [`Self::flush_database`], for every database.
    pub async fn flush_all(&self) -> Result<(), Error> {
        self.prepare_flush_all().await?.run().await
    }

    /// Like [`Self::prepare_flush`], for every database.
    pub async fn prepare_flush_all(&self) -> Result<Flush, Error> {
        Flush::prepare(self, None).await
    }

    /// One step of a scan of this database. Start with a cursor of zero.
    pub async fn scan(&self, cursor: u64, options: &ScanOptions) -> Result<ScanPage, Error> {
        self.scan_within(cursor, options, |_| true).await
    }

    /// The same. Among keys that share a hash, a step may take up to 128 MiB. It asks `has_room`
    /// for the bytes that it takes in all, and if they are refused, it returns fewer keys or fails.
    pub async fn scan_within(
        &self,
        cursor: u64,
        options: &ScanOptions,
        has_room: impl Fn(usize) -> bool,
    ) -> Result<ScanPage, Error> {
        let Some(start) = Position::decode(cursor) else { return Ok(ScanPage::default()) };
        if start.is_within_cursor() {
            return self.scan_crowded(start, options, has_room).await;
        }
        let (mut from, mut wanted, mut keys) = (start.cursor, options.count.max(1), Vec::new());
        for _ in 0..STEP_PAGES_MAX {
            if from >= Cursor::END || wanted == 0 {
                break;
            }
            let page = self.list(&list_from(from, Some(self.database), wanted)).await?;
            match page.after {
                Some(_) if from == start.cursor => {
                    return self.scan_crowded(start, options, has_room).await;
                }
                Some(_) => break,
                None => (from, wanted) = (page.next, wanted.saturating_sub(page.keys.len())),
            }
            keys.extend(self.existing(options.matching(&page), options).await?);
        }
        Ok(ScanPage { cursor: Position::at(from).encode(), keys })
    }

    /// Begins a scan of this database.
    pub fn whole_scan<'a>(&'a self, options: &'a ScanOptions) -> WholeScan<'a> {
        let next = list_from(Cursor(0), Some(self.database), options.count);
        WholeScan { client: self, options, next }
    }

    /// Every key of this database that matches `pattern`, by a whole scan.
    pub async fn keys(&self, pattern: Bytes) -> Result<Vec<Bytes>, Error> {
        let options = ScanOptions { pattern: Some(pattern), ..ScanOptions::default() };
        let (mut scan, mut all) = (self.whole_scan(&options), Vec::new());
        while let Some(keys) = scan.next_page().await? {
            all.extend(keys);
        }
        Ok(all)
    }

    /// Deletes every key of this database, each at some instant during the call. A key that is
    /// written meanwhile may stay. After [`Error::Unknown`] some keys may be left, and a delete may
    /// yet be applied; after any other error nothing was deleted.
    pub async fn flush_database(&self) -> Result<(), Error> {
        self.prepare_flush().await?.run().await
    }

    /// The same, step by step.
    pub async fn prepare_flush(&self) -> Result<Flush, Error> {
        Flush::prepare(self, Some(self.database)).await
    }

    /// The cells that may hold keys.
    pub(crate) fn stocked_cells(&self) -> Vec<CellId> {
        self.map().stocked_cells().collect()
    }

    /// Waits until enough cells have answered to show that no recovery had given any of this map's up. The
    /// page at the end of a scan needs no request, and is always guarded.
    pub(crate) async fn pass_guard(&self) -> Result<(), Error> {
        let page = self.call(|caller| Call::List(list_from(Cursor::END, None, 1), caller)).await?;
        page.map(drop).ok_or_else(|| Error::Unavailable("too few cells answer".into()))
    }

    pub(crate) async fn list(&self, list: &List) -> Result<Page, Error> {
        self.call(|caller| Call::List(list.clone(), caller)).await?.ok_or_else(|| {
            let home = self.map().home(list.from.first_hash().unwrap_or_default());
            Error::Unavailable(format!("cell {home} didn't list its keys"))
        })
    }

    /// Those of `listed` that their owners say exist, and are of the wanted type.
    pub(crate) async fn existing(
        &self,
        listed: Vec<Bytes>,
        options: &ScanOptions,
    ) -> Result<Vec<Bytes>, Error> {
        let passes = |value: &Value| match value {
            Value::Kind(kind) => options.kind.is_none_or(|wanted| wanted == *kind),
            _ => false,
        };
        let mut existing = Vec::new();
        for keys in listed.chunks(CALL_KEYS_MAX) {
            let kinds = self.peek(keys.iter().map(|key| (key.clone(), Projection::Kind)).collect());
            let found = keys.iter().zip(kinds.await?.values);
            existing.extend(found.filter(|(_, it)| passes(it)).map(|(key, _)| key.clone()));
        }
        Ok(existing)
    }
}
