//! How a new backup takes the place of an earlier one.
//!
//! Invariant: at every instant, and after any crash, the path has the earlier backup or the whole new
//! one. The new one is written to `PATH.partial`, synced, and renamed. A lock keeps a second run out
//! of that file, and ends with its process, so the file of a killed run is just used again.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};

use super::{Origin, Reader};

/// Only its owner may read a backup: it has everything that the cluster's password guards.
const FILE_MODE: u32 = 0o600;

/// A backup that is being written. Unless it is committed, dropping it deletes it.
pub struct Draft {
    pub file: File,
    destination: PathBuf,
    path: PathBuf,
}

impl Draft {
    pub fn create(destination: &Path) -> anyhow::Result<Self> {
        // A symbolic link is followed, not replaced.
        let destination =
            destination.canonicalize().or_else(|_| std::path::absolute(destination))?;
        ensure!(destination.is_file() || !destination.exists(), "it is not an ordinary file");
        let path = with_suffix(&destination, ".partial");
        let mut options = File::options();
        let file = options.write(true).create(true).truncate(false).mode(FILE_MODE).open(&path)?;
        let is_locked = match file.try_lock() {
            Err(TryLockError::Error(error)) => return Err(error).context("can't lock it"),
            result => result.is_ok(),
        };
        // Another run may have renamed the file between our opening and locking it.
        if !is_locked || !is_at(&file, &path) {
            bail!("another backup to it is running");
        }
        file.set_len(0)?;
        Ok(Self { file, destination, path })
    }

    /// Puts the backup in place, durably. If the earlier one was kept, this says where.
    pub fn commit(self, origin: &Origin) -> anyhow::Result<Option<PathBuf>> {
        self.file.sync_all()?;
        let kept = self.keep_if_irreplaceable(origin).context("can't keep the earlier backup")?;
        fs::rename(&self.path, &self.destination)?;
        self.sync_folder()?;
        Ok(kept)
    }

    /// A backup of another cluster, or from before a cell was written off, may be the only copy of
    /// some items. A nightly job must not replace it with what is left, so it gets a second name.
    fn keep_if_irreplaceable(&self, new: &Origin) -> anyhow::Result<Option<PathBuf>> {
        let earlier = match File::open(&self.destination) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let Ok((_, old)) = Reader::new(&earlier) else { return Ok(None) };
        if old.cluster_id == new.cluster_id && old.lost_cells == new.lost_cells {
            return Ok(None);
        }
        let kept = with_suffix(&self.destination, &format!(".kept-{}", old.started_unix_millis));
        if !is_at(&earlier, &kept) && fs::hard_link(&self.destination, &kept).is_err() {
            // Some file systems have no hard links.
            fs::copy(&self.destination, &kept)?;
            File::open(&kept)?.sync_all()?;
        }
        self.sync_folder()?;
        Ok(Some(kept))
    }

    fn sync_folder(&self) -> anyhow::Result<()> {
        Ok(File::open(self.destination.parent().context("it has no folder")?)?.sync_all()?)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if is_at(&self.file, &self.path) {
            _ = fs::remove_file(&self.path);
        }
    }
}

fn is_at(file: &File, path: &Path) -> bool {
    let identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    let (opened, named) = (file.metadata().map(identity), fs::symlink_metadata(path).map(identity));
    opened.is_ok_and(|opened| named.is_ok_and(|named| opened == named))
}

fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
