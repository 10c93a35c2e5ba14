//! Lets `--trust-own-disk` act at one start only.
//!
//! The operator vouches for the disk as it is at that moment. A supervisor, or the server itself,
//! may later run the same command on a disk that nobody vouched for. So the folder notes that the
//! option was given, until the server is started without it. Earlier releases note nothing, so the
//! option may be left over from one of them.

use crate::folder::Folder;
use crate::restart;

/// Whether the override acts in this process. If it does, that is on disk first.
pub fn acts(folder: &Folder, is_given: bool) -> anyhow::Result<bool> {
    if !is_given {
        folder.forget_override()?;
        return take_over(folder).map(|_| false);
    }
    // In this order, so that a crash between the two leaves one of the signs.
    let is_new = folder.note_override()?;
    let is_inherited = take_over(folder)?;
    let obstacle = if restart::has_restarted_itself() {
        "the server has started itself again"
    } else if !is_new {
        "it was already given at the last start. To use it again, first start once without it"
    } else if is_inherited {
        "an earlier release ran here last, perhaps with it. To use it, first start once without it"
    } else if folder.groups()?.is_empty() {
        "this folder has no disk"
    } else {
        tracing::warn!("--trust-own-disk can lose saved writes: remove it once the cell serves");
        return Ok(true);
    };
    tracing::warn!("--trust-own-disk is ignored: {obstacle}");
    Ok(false)
}

/// Says whether an earlier release was the last to use any disk of the folder.
fn take_over(folder: &Folder) -> anyhow::Result<bool> {
    let mut is_inherited = false;
    for group in folder.groups()? {
        is_inherited |= huddle_store::take_over(&folder.disk_path(group))?;
    }
    Ok(is_inherited)
}
