//! The format of a backup: a magic word, a version, and then frames.
//!
//! Each frame's checksum is seeded with the one before, and the last frame says that it is the last.
//! So a reader notices a frame that is damaged, missing, repeated, out of order or from another
//! backup, and a file that is cut anywhere. The checksums don't stop a deliberate change.
//!
//! Numbers are little-endian, and *bytes* are a `u32` length and then that many. [`huddle_wire::dump`] has
//! the format of an entry.
//!
//! ```text
//! file  = "HUDDLEBACKUP", version: u32, frame 'O', any number of frames 'C', frame 'Z'
//! frame = kind: u8, payload: bytes, checksum: u64
//! ```
//!
//! | kind | payload, of at most 64 MiB |
//! |---|---|
//! | `O` | JSON: `cluster_id`, `lost_cells`, `started_unix_millis`, `generation`, `snapshot` and `shard`. Version 1 lacks the last three |
//! | `C` | the entries' size: `u32`; the entries, end to end, compressed by Zstandard: *bytes*; their count: `u32`; and a bookmark for `--resume` |
//! | `E` | in version 1, in place of `C`: plain entries |
//! | `Z` | the number of entries in the file, as a `u64`. Nothing follows it |
//!
//! A checksum is `XXH3_64(payload, seed = XXH3_64(kind and length, seed = previous))`, where `previous` is the
//! checksum before it, or for the first frame the `XXH3_64` of the file's first 16 bytes.

pub mod delivery;
mod page;
mod replace;
mod sample;
pub mod stream;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Mutex;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use huddle_wire::dump::Entry;
use rayon::iter::{ParallelBridge, ParallelIterator};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::shard::Shard;
use crate::snapshot::Snapshot;
pub use page::Page;
pub use replace::Draft;

const MAGIC: &[u8; 12] = b"HUDDLEBACKUP";
/// Raise it with any change to this format or to that of entries, and keep reading the older ones.
const VERSION: u32 = 2;
/// Guessed: over three times the largest page.
const PAYLOAD_BYTES_MAX: usize = 64 << 20;

const ORIGIN_FRAME: u8 = b'O';
/// Version 1 has these in place of compressed ones.
const PLAIN_FRAME: u8 = b'E';
const COMPRESSED_FRAME: u8 = b'C';
const LAST_FRAME: u8 = b'Z';

/// Where and when a backup was made.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub cluster_id: String,
    /// The cells that had been given up as lost.
    pub lost_cells: Vec<u16>,
    /// The cluster's generation, which every recovery changes. Files of version 1 don't say.
    pub generation: Option<String>,
    pub started_unix_millis: i64,
    pub snapshot: Option<Snapshot>,
    /// None if the file has the whole backup.
    pub shard: Option<Shard>,
}

impl Origin {
    /// Whether both are of one cluster, with no recovery between them.
    pub fn is_of_same_history(&self, other: &Self) -> bool {
        self.cluster_id == other.cluster_id && self.generation == other.generation
    }
}

/// The state after some whole frames.
#[derive(Clone, Copy)]
pub struct Position {
    pub bytes: u64,
    pub items: u64,
    checksum: u64,
}

impl Position {
    fn after_preamble(preamble: &[u8]) -> Self {
        Self { bytes: preamble.len() as u64, items: 0, checksum: xxh3_64(preamble) }
    }

    fn after_frame(self, head: &[u8; 5], payload: &[u8]) -> Self {
        let checksum = xxh3_64_with_seed(payload, xxh3_64_with_seed(head, self.checksum));
        let bytes = self.bytes + (head.len() + payload.len() + size_of_val(&checksum)) as u64;
        Self { bytes, checksum, ..self }
    }
}

/// The bytes with which this release's backups begin.
fn preamble() -> Vec<u8> {
    [&MAGIC[..], &VERSION.to_le_bytes()].concat()
}

pub struct Writer<W> {
    output: W,
    position: Position,
}

impl<W: Write> Writer<W> {
    pub fn new(mut output: W, origin: &Origin) -> io::Result<Self> {
        let preamble = preamble();
        output.write_all(&preamble)?;
        let mut this = Self::resume(output, Position::after_preamble(&preamble));
        this.write_frame(ORIGIN_FRAME, &serde_json::to_vec(origin)?)?;
        Ok(this)
    }

    /// `output` must be at `position`, which a reader gave.
    pub fn resume(output: W, position: Position) -> Self {
        Self { output, position }
    }

    pub fn items(&self) -> u64 {
        self.position.items
    }

    /// With the last frame, which `finish` adds.
    pub fn final_bytes(&self) -> u64 {
        self.position.after_frame(&[0; 5], &self.position.items.to_le_bytes()).bytes
    }

    pub fn add(&mut self, page: &Page) -> io::Result<()> {
        self.position.items += page.count as u64;
        self.write_frame(page.kind, &page.payload)
    }

    /// Marks the backup as complete, and says how many items it has.
    pub fn finish(mut self) -> io::Result<u64> {
        self.write_frame(LAST_FRAME, &self.position.items.to_le_bytes())?;
        self.output.flush().map(|()| self.position.items)
    }

    fn write_frame(&mut self, kind: u8, payload: &[u8]) -> io::Result<()> {
        if payload.len() > PAYLOAD_BYTES_MAX {
            return Err(io::Error::other("a page is too large for a frame"));
        }
        let [a, b, c, d] = (payload.len() as u32).to_le_bytes();
        let head = [kind, a, b, c, d];
        self.position = self.position.after_frame(&head, payload);
        self.output.write_all(&head)?;
        self.output.write_all(payload)?;
        self.output.write_all(&self.position.checksum.to_le_bytes())
    }
}

/// Several threads may take pages from one reader, and unpack them side by side.
pub struct Reader<R>(Mutex<Frames<R>>);

struct Frames<R> {
    input: R,
    position: Position,
    pages: u64,
    /// How the reading has ended. Every later call hears the same.
    end: Option<Result<(), String>>,
}

impl<R: Read + Send> Reader<R> {
    /// Reads as far as the first page.
    pub fn new(mut input: R) -> anyhow::Result<(Self, Origin)> {
        let mut preamble = Vec::new();
        input.by_ref().take(MAGIC.len() as u64 + 4).read_to_end(&mut preamble)?;
        let version = preamble.strip_prefix(MAGIC).and_then(|rest| rest.try_into().ok());
        let version = u32::from_le_bytes(version.context("it is not a Huddle backup")?);
        let is_known = (1..=VERSION).contains(&version);
        ensure!(is_known, "it is damaged, or from a later release: format {version}");

        let position = Position::after_preamble(&preamble);
        let mut frames = Frames { input, position, pages: 0, end: None };
        let (kind, payload, after) = frames.read_frame()?;
        let origin = serde_json::from_slice(&payload).ok().filter(|_| kind == ORIGIN_FRAME);
        frames.position = after;
        Ok((Self(Mutex::new(frames)), origin.ok_or_else(|| damaged(position))?))
    }

    /// The next page and its number. Only none shows that they were all.
    pub fn next_page(&self) -> anyhow::Result<Option<(u64, Page)>> {
        let mut frames = self.0.lock().expect("no thread panics");
        let end = match frames.end.take() {
            Some(end) => end,
            None => match frames.read_page() {
                Ok(Some(page)) => return Ok(Some((frames.pages, page))),
                ended => ended.map(drop).map_err(|error| format!("{error:#}")),
            },
        };
        frames.end.insert(end).clone().map(|()| None).map_err(anyhow::Error::msg)
    }

    /// Where the last sound page has ended.
    pub fn position(&self) -> Position {
        self.0.lock().expect("no thread panics").position
    }

    /// Gives `visit` each sound page's entries, on all cores, and says how many there were. Only
    /// success shows that they were all.
    pub fn for_each(&self, visit: impl Fn(Vec<Entry>) + Sync) -> anyhow::Result<u64> {
        let pages = std::iter::from_fn(|| self.next_page().transpose());
        pages.par_bridge().try_for_each(|page| page?.1.entries().map(&visit))?;
        Ok(self.position().items)
    }
}

impl<R: Read> Frames<R> {
    fn read_page(&mut self) -> anyhow::Result<Option<Page>> {
        let (kind, payload, after) = self.read_frame()?;
        if kind == LAST_FRAME && payload[..] == after.items.to_le_bytes() {
            let is_end = self.input.read(&mut [0])? == 0;
            ensure!(is_end, "it is damaged: it goes on after its end at byte {}", after.bytes);
            return Ok(None);
        }
        let page = Page::parse(kind, payload).ok_or_else(|| damaged(self.position))?;
        self.position = Position { items: after.items + page.count as u64, ..after };
        self.pages += 1;
        Ok(Some(page))
    }

    fn read_frame(&mut self) -> anyhow::Result<(u8, Bytes, Position)> {
        let (mut head, mut stated) = ([0; 5], [0; 8]);
        self.fill(&mut head)?;
        let [kind, length @ ..] = head;
        let length = u32::from_le_bytes(length) as usize;
        ensure!(length <= PAYLOAD_BYTES_MAX, damaged(self.position));
        let mut payload = vec![0; length];
        self.fill(&mut payload)?;
        self.fill(&mut stated)?;
        let after = self.position.after_frame(&head, &payload);
        ensure!(after.checksum == u64::from_le_bytes(stated), damaged(self.position));
        Ok((kind, payload.into(), after))
    }

    fn fill(&mut self, buffer: &mut [u8]) -> anyhow::Result<()> {
        match self.input.read_exact(buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                bail!("it is cut short, or damaged, after byte {}", self.position.bytes)
            }
            result => Ok(result?),
        }
    }
}

fn damaged(position: Position) -> anyhow::Error {
    anyhow!("it is damaged, in the frame at byte {}", position.bytes)
}
