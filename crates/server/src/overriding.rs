//! Lets `--trust-own-disk` act at one start only.
//!
//! The operator vouches for the disk as it is at that moment. A supervisor, or the server itself,
//! may later run the same command on a disk that nobody vouched for. So the folder notes that the
//! option was given, until the server is started without it.

use std::io;

use crate::folder::Folder;
use crate::restart;

/// Whether the override acts in this process. If it does, that is on disk first.
pub fn acts(folder: &Folder, is_given: bool) -> io::Result<bool> {
    if !is_given {
        return folder.forget_override().map(|()| false);
    }
    let is_new = folder.note_override()?;
    let obstacle = if restart::has_restarted_itself() {
        "the server has started itself again"
    } else if !is_new {
        "it was already given at the last start. To use it again, first start once without it"
    } else if folder.groups()?.is_empty() {
        "this folder has no disk"
    } else {
        tracing::warn!("--trust-own-disk can lose saved writes: remove it once the cell serves");
        return Ok(true);
    };
    tracing::warn!("--trust-own-disk is ignored: {obstacle}");
    Ok(false)
}
