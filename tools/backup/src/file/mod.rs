//! The format of a backup: a magic word, a version, and then frames. `docs/backup.md` describes it.
//!
//! Each frame's checksum is seeded with the one before, and the last frame says that it is the last.
//! So a reader notices a frame that is damaged, missing, repeated, out of order or from another
//! backup, and a file that is cut anywhere. The checksums don't stop a deliberate change.

mod replace;
mod sample;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind, Read, Write};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use replace::Draft;

const MAGIC: &[u8; 12] = b"HUDDLEBACKUP";
/// Raise it with any change to this format or to that of entries, and keep reading the older ones.
const VERSION: u32 = 1;
/// Guessed: four times the largest page, with a reply in flight from each of a few cells.
const PAYLOAD_BYTES_MAX: usize = 64 << 20;

const ORIGIN_FRAME: u8 = b'O';
const ENTRIES_FRAME: u8 = b'E';
const LAST_FRAME: u8 = b'Z';

/// Where and when a backup was made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub cluster_id: String,
    /// The cells that had been given up as lost.
    pub lost_cells: Vec<u16>,
    /// The cluster's generation, which every recovery changes. Files of format 7 and below don't say.
    #[serde(default)]
    pub generation: Option<String>,
    pub started_unix_millis: i64,
}

pub struct Writer<W> {
    output: W,
    checksum: u64,
    items: u64,
}

impl<W: Write> Writer<W> {
    pub fn new(mut output: W, origin: &Origin) -> io::Result<Self> {
        let preamble = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
        output.write_all(&preamble)?;
        let mut this = Self { output, checksum: xxh3_64(&preamble), items: 0 };
        this.write_frame(ORIGIN_FRAME, &serde_json::to_vec(origin)?)?;
        Ok(this)
    }

    /// Adds `count` encoded entries.
    pub fn add(&mut self, entries: &[u8], count: usize) -> io::Result<()> {
        self.items += count as u64;
        self.write_frame(ENTRIES_FRAME, entries)
    }

    /// Marks the backup as complete, and says how many items it has.
    pub fn finish(mut self) -> io::Result<u64> {
        self.write_frame(LAST_FRAME, &self.items.to_le_bytes())?;
        self.output.flush().map(|()| self.items)
    }

    fn write_frame(&mut self, kind: u8, payload: &[u8]) -> io::Result<()> {
        if payload.len() > PAYLOAD_BYTES_MAX {
            return Err(io::Error::other("a page is too large for a frame"));
        }
        let [a, b, c, d] = (payload.len() as u32).to_le_bytes();
        let head = [kind, a, b, c, d];
        self.checksum = checksum(self.checksum, &head, payload);
        self.output.write_all(&head)?;
        self.output.write_all(payload)?;
        self.output.write_all(&self.checksum.to_le_bytes())
    }
}

fn checksum(previous: u64, head: &[u8; 5], payload: &[u8]) -> u64 {
    xxh3_64_with_seed(payload, xxh3_64_with_seed(head, previous))
}

pub struct Reader<R> {
    input: R,
    checksum: u64,
    offset_bytes: u64,
}

impl<R: Read> Reader<R> {
    /// Reads as far as the first entries.
    pub fn new(mut input: R) -> anyhow::Result<(Self, Origin)> {
        let mut preamble = Vec::new();
        input.by_ref().take(MAGIC.len() as u64 + 4).read_to_end(&mut preamble)?;
        let version = preamble.strip_prefix(MAGIC).and_then(|rest| rest.try_into().ok());
        let version = u32::from_le_bytes(version.context("it is not a Huddle backup")?);
        ensure!(version == VERSION, "it is damaged, or from a later release: format {version}");

        let (checksum, offset_bytes) = (xxh3_64(&preamble), preamble.len() as u64);
        let mut this = Self { input, checksum, offset_bytes };
        let (kind, payload) = this.read_frame()?;
        let origin = serde_json::from_slice(&payload).ok().filter(|_| kind == ORIGIN_FRAME);
        let origin = origin.ok_or_else(|| this.damaged())?;
        Ok((this, origin))
    }

    /// Gives `visit` each entry whose frame is sound, and says how many there were. Only success
    /// shows that they were all.
    pub fn for_each(
        mut self,
        mut visit: impl FnMut(huddle_wire::dump::Entry) -> anyhow::Result<()>,
    ) -> anyhow::Result<u64> {
        let mut items = 0u64;
        loop {
            match self.read_frame()? {
                (ENTRIES_FRAME, payload) => {
                    for entry in huddle_wire::dump::entries(payload) {
                        let entry = entry.ok().filter(|entry| entry.is_within_limits());
                        visit(entry.ok_or_else(|| self.damaged())?)?;
                        items += 1;
                    }
                }
                (LAST_FRAME, payload) if payload[..] == items.to_le_bytes() => break,
                _ => return Err(self.damaged()),
            }
        }
        ensure!(self.input.read(&mut [0])? == 0, "it is damaged: it goes on after its end");
        Ok(items)
    }

    fn read_frame(&mut self) -> anyhow::Result<(u8, Bytes)> {
        let (mut head, mut stated) = ([0; 5], [0; 8]);
        self.fill(&mut head)?;
        let [kind, length @ ..] = head;
        let length = u32::from_le_bytes(length) as usize;
        if length > PAYLOAD_BYTES_MAX {
            return Err(self.damaged());
        }
        let mut payload = vec![0; length];
        self.fill(&mut payload)?;
        self.fill(&mut stated)?;
        self.checksum = checksum(self.checksum, &head, &payload);
        if self.checksum != u64::from_le_bytes(stated) {
            return Err(self.damaged());
        }
        self.offset_bytes += (head.len() + length + stated.len()) as u64;
        Ok((kind, payload.into()))
    }

    fn fill(&mut self, buffer: &mut [u8]) -> anyhow::Result<()> {
        match self.input.read_exact(buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                bail!("it is cut short, or damaged, after byte {}", self.offset_bytes)
            }
            result => Ok(result?),
        }
    }

    fn damaged(&self) -> anyhow::Error {
        anyhow!("it is damaged, in the frame at byte {}", self.offset_bytes)
    }
}
