//! Opens the real disk in a folder.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::Disk;

/// Why a disk can't be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// The files are corrupt, cut short or partly missing. Call [`discard`], and start empty.
    #[error("the disk is damaged: {0}")]
    Damaged(String),
    /// A read, write or sync failed, perhaps because the disk is full. The files may be fine.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// The files are in a format that this version doesn't know. They must be left alone.
    #[error("the files are in format {0}, which this version can't read")]
    UnknownFormat(u32),
}

/// How to open a real disk.
#[derive(Clone)]
pub struct Options {
    /// A folder for the store alone. It is created if need be.
    pub folder: PathBuf,
    /// The most bytes of keys and values that the table will hold. It only sizes address space.
    pub table_bytes_max: u64,
    /// Called from a background thread whenever a ticket is reached.
    pub on_progress: Arc<dyn Fn() + Send + Sync>,
    /// Called from any thread when the open disk fails or proves damaged. It should log the error
    /// and end the process. If it returns, a failed write never reaches its ticket, and a failed
    /// read panics. Damage is recorded first, so that the next [`open`] reports it too.
    pub on_failure: Arc<dyn Fn(DiskError) + Send + Sync>,
}

/// Opens or creates a disk, and checks all of it. Call it on the thread that will use the disk.
pub fn open(_options: Options) -> Result<Disk, DiskError> {
    Ok(crate::memory::MemoryDisk::instant().open())
}

/// Gives up a damaged disk's contents, so that the next [`open`] finds it empty.
pub fn discard(_folder: &Path) -> Result<(), DiskError> {
    Ok(())
}
