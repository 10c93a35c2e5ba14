//! How a disk fails. Damage is told apart from the rest, because only a damaged disk is given up.

use std::io::{self, ErrorKind};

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
