//! Taking a folder into use. It is locked for as long as a server uses it. One that is refused is left
//! exactly as it was, and any other is made private, and synced.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use huddle_wire::founding::Affiliation;
use huddle_wire::version::Supported;
use huddle_wire::{Map, ServerId};

use super::identity::{Identity, check_identity};
use super::{Folder, IDENTITY_FILE, files, is_own_name};

/// Another process has the folder.
#[derive(Debug)]
pub struct Locked;

impl std::fmt::Display for Locked {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("it is locked: another server is using it")
    }
}

impl std::error::Error for Locked {}

/// A folder that is locked and is this server's, and in which nothing has been written yet.
pub struct Found(Folder);

impl Found {
    /// Opens or creates the folder of `server` in `cluster`.
    pub fn lock(path: &Path, cluster: &str, server: ServerId) -> anyhow::Result<Self> {
        let lock = || {
            fs::create_dir_all(path)?;
            let identity = Identity::new(cluster, server);
            let mut folder = Folder {
                path: path.to_owned(),
                lock: File::open(path)?,
                identity,
                synced_map: Arc::default(),
                reached: Arc::default(),
                last_reached: Arc::new(super::files::SyncedFile::hasty()),
            };
            match folder.lock.try_lock() {
                Ok(()) => {}
                Err(TryLockError::WouldBlock) => bail!(Locked),
                Err(TryLockError::Error(error)) => bail!(error),
            }
            if let Some(found) = files::read(&folder.path, IDENTITY_FILE)? {
                folder.identity = check_identity(&found, &folder.identity)?;
            }
            Ok(Self(folder))
        };
        lock().with_context(|| unusable(path))
    }

    /// Whether its format is one that this build only reads.
    pub fn is_from_earlier_release(&self) -> bool {
        self.0.format_version().is_some_and(|it| it < Supported::by_this_build().oldest)
    }

    /// Its saved map.
    pub fn map(&self) -> Option<Map> {
        self.0.load_map()
    }

    /// Makes it ready for use. An earlier release refuses it from the first write on.
    pub fn claim(self) -> anyhow::Result<Folder> {
        let (is_earlier, Self(mut folder)) = (self.is_from_earlier_release(), self);
        let path = folder.path.clone();
        let claim = || {
            if is_earlier {
                folder.save_format_version(Supported::by_this_build().oldest)?;
            }
            crate::privacy::make_private(&path, is_own_name)?;
            crate::found_files::sync(&path, is_own_name)?;
            // The folder may be new, or the previous process may have crashed before it synced its
            // identity.
            huddle_store::sync_names(&path)?;
            if folder.affiliation() == Affiliation::Empty {
                folder.adopt()?;
            }
            anyhow::Ok(folder)
        };
        claim().with_context(|| unusable(&path))
    }
}

fn unusable(path: &Path) -> String {
    format!("can't use the data folder {}", path.display())
}

impl Folder {
    /// Makes a folder of no known cluster ours. Disks in it could be anybody's, so none is used.
    /// Nor are its maps, which have a cluster's id, and are left for [`Self::recall`].
    fn adopt(&mut self) -> anyhow::Result<()> {
        for group in self.groups()? {
            tracing::warn!(?group, "the identity is lost: setting a disk aside");
            huddle_store::give_up(&self.disk_path(group))?;
        }
        Ok(self.save_identity()?)
    }
}
