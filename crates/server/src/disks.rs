//! The node's storage, on real disks, and what the process does when one goes wrong.
//!
//! A damaged disk is given up, and its replica comes back empty and catches up from its peers. A
//! disk that is full or failing stops the server, because its files may be the only good ones.

use std::fmt::Display;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

use huddle_node::{Group, Storage};
use huddle_store::{Disk, DiskError, Options};
use huddle_wire::Map;
use tokio::sync::Notify;

use crate::folder::{Folder, or_missing};

/// Address space for a table is sized for at least this, since an operator may raise the capacity.
const TABLE_BYTES_MIN: u64 = 256 << 30;

/// The disks in one data folder.
pub struct Disks {
    /// Where they are.
    pub folder: Folder,
    /// The capacity in force, as far as is known.
    pub capacity_bytes: u64,
    /// Told whenever a disk makes progress.
    pub wake: Arc<Notify>,
}

impl Storage for Disks {
    fn groups(&self) -> Vec<Group> {
        self.folder.groups().unwrap_or_else(|error| stop(error))
    }

    fn open(&mut self, group: Group) -> Disk {
        let wake = self.wake.clone();
        let options = Options {
            folder: self.folder.disk_path(group),
            table_bytes_max: self.capacity_bytes.max(TABLE_BYTES_MIN),
            on_progress: Arc::new(move || wake.notify_one()),
            on_failure: Arc::new(|error| match error {
                DiskError::Damaged(_) => start_again(error),
                _ => stop(error),
            }),
        };
        let opened = huddle_store::open(options.clone()).or_else(|error| {
            let DiskError::Damaged(_) = error else { return Err(error) };
            tracing::warn!(?group, %error, "giving a disk up, to come back empty");
            huddle_store::discard(&options.folder)?;
            huddle_store::open(options.clone())
        });
        opened.unwrap_or_else(|error| stop(format!("{}: {error}", options.folder.display())))
    }

    fn discard(&mut self, group: Group) {
        tracing::info!(?group, "deleting the disk of a seat that this server no longer has");
        let path = self.folder.disk_path(group);
        huddle_store::discard(&path).unwrap_or_else(|error| stop(error));
        or_missing(std::fs::remove_dir_all(path)).unwrap_or_else(|error| stop(error));
    }

    fn load_map(&mut self) -> Option<Map> {
        self.folder.load_map().inspect(|map| self.capacity_bytes = map.promised.capacity_bytes)
    }

    fn save_map(&mut self, map: &Arc<Map>) {
        self.capacity_bytes = map.promised.capacity_bytes;
        if let Err(error) = self.folder.save_map(map) {
            tracing::warn!(%error, "can't save the map");
        }
    }
}

fn stop(error: impl Display) -> ! {
    tracing::error!(%error, "stopping, because the disk can't be used");
    std::process::exit(1)
}

/// Replaces this process with a fresh run of the same command, under the same process id. To the
/// rest of the cluster that is a crash and a restart. The store has recorded the damage.
fn start_again(error: DiskError) -> ! {
    tracing::error!(%error, "starting again");
    let program = std::env::current_exe().unwrap_or_else(|error| stop(error));
    stop(Command::new(program).args(std::env::args_os().skip(1)).exec())
}
