//! How a disk fails. Damage is told apart from the rest, because only a damaged disk is given up.

use std::io::{self, ErrorKind};
use std::path::Path;

/// With less room than this a disk counts as full. Guessed: a failed write may give a little back.
pub(crate) const FULL_BELOW_BYTES: u64 = 4 << 20;

/// Why a disk can't be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// The files are corrupt, cut short or partly missing. Call [`give_up`](crate::give_up), and start empty.
    #[error("the disk is damaged: {0}")]
    Damaged(String),
    /// A read, write or sync failed, perhaps because the disk is full. The files may be fine.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// The files are in a format that this version doesn't know. They must be left alone.
    #[error("the files are in format {0}, which this version can't read")]
    UnknownFormat(u32),
    /// The files were made for another owner. They must be left alone.
    #[error(
        "these files belong to another cluster or another cell, and were left as they are: move them away"
    )]
    Foreign,
}

impl DiskError {
    /// Adds that the disk with `folder` is full, if it is. LMDB calls a short write an I/O error,
    /// which would have the operator replace a sound disk.
    pub(crate) fn explained(self, folder: &Path) -> Self {
        let free_bytes =
            rustix::fs::statvfs(folder).map(|it| it.f_bavail.saturating_mul(it.f_frsize));
        match (self, free_bytes) {
            (Self::Failed(reason), Ok(bytes @ ..FULL_BELOW_BYTES)) => {
                Self::Failed(format!("{reason}; it is full, with {bytes} bytes of space left"))
            }
            (error, _) => error,
        }
    }
}

impl From<io::Error> for DiskError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound | ErrorKind::UnexpectedEof => {
                Self::Damaged(format!("part of it is missing: {error}"))
            }
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// Reports damage unless `condition` holds.
pub(crate) fn require(condition: bool, otherwise: &str) -> Result<(), DiskError> {
    if condition { Ok(()) } else { Err(damaged(otherwise)) }
}

pub(crate) fn damaged(reason: &str) -> DiskError {
    DiskError::Damaged(reason.to_owned())
}
