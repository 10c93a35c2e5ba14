//! The one line that says what a folder holds: `huddle-store FORMAT TABLE OWNER CHECKSUM`.
//!
//! Every format must keep the first two words and the last, so that a newer format is told from a
//! damaged one, and is refused instead of discarded.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

use crate::DiskError;
use crate::context::sync_folder;
use crate::error::damaged;

const FORMAT: u32 = 2;
const FILE: &str = "manifest";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Manifest {
    /// Counts the tables that this disk has begun. Only this one is whole.
    pub table_generation: u64,
    /// The [`Options::owner`](crate::Options::owner) that made the disk.
    pub owner: u64,
}

impl Manifest {
    pub fn read(folder: &Path) -> Result<Self, DiskError> {
        let bytes = fs::read(folder.join(FILE))?;
        Self::parse(&bytes).unwrap_or_else(|| Err(damaged("the manifest is corrupt")))
    }

    fn parse(bytes: &[u8]) -> Option<Result<Self, DiskError>> {
        let line = str::from_utf8(bytes).ok()?;
        let (body, _checksum) = line.rsplit_once(' ').filter(|(body, _)| seal(body) == line)?;
        let mut words = body.strip_prefix("huddle-store ")?.split(' ');
        match words.next()?.parse().ok()? {
            FORMAT => Some(Ok(Self {
                table_generation: words.next()?.parse().ok()?,
                owner: words.next()?.parse().ok()?,
            })),
            other => Some(Err(DiskError::UnknownFormat(other))),
        }
    }

    /// Replaces the manifest atomically, after making durable the names of the files it speaks of.
    pub fn write(self, folder: &Path) -> Result<(), DiskError> {
        let draft = folder.join("manifest-draft");
        let mut file = File::create(&draft)?;
        file.write_all(
            seal(&format!("huddle-store {FORMAT} {} {}", self.table_generation, self.owner))
                .as_bytes(),
        )?;
        file.sync_all()?;
        sync_folder(folder)?;
        fs::rename(draft, folder.join(FILE))?;
        Ok(sync_folder(folder)?)
    }

    pub fn table_path(self, folder: &Path) -> PathBuf {
        folder.join(format!("table-{}", self.table_generation))
    }
}

fn seal(body: &str) -> String {
    format!("{body} {:016x}\n", xxh3_64(body.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_format_is_refused_but_a_changed_digit_is_damage() {
        let newer = seal("huddle-store 3 more words");
        assert_eq!(Manifest::parse(newer.as_bytes()), Some(Err(DiskError::UnknownFormat(3))));
        let changed = seal("huddle-store 2 7 9").replace("store 2", "store 3");
        assert_eq!(Manifest::parse(changed.as_bytes()), None);
    }

    #[test]
    fn fuzz_manifests() {
        huddle_fuzz::fuzz(
            "store manifests",
            &["huddle-store 2 7 9", &seal("huddle-store 2 7 9")],
            |bytes| {
                // Sealing a mutant takes it past the checksum.
                let sealed = seal(&String::from_utf8_lossy(bytes));
                Manifest::parse(bytes).is_some() | Manifest::parse(sealed.as_bytes()).is_some()
            },
        );
    }
}
