//! The node's storage, on real disks, and what the process does when one goes wrong.
//!
//! A damaged disk is set aside (*given up*), and its replica comes back empty and catches up from
//! its peers. Until it has, the damaged disk is kept, and `--trust-own-disk` goes back to it. A
//! disk that is full or failing stops the server, because its files may be the only good ones.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::Arc;

use huddle_node::{Config, Group, Storage};
use huddle_store::{Disk, DiskError, Options};
use huddle_wire::founding::Affiliation;
use huddle_wire::recovery::OverrideStart;
use huddle_wire::version::FormatVersion;
use huddle_wire::{Map, ServerId};
use tokio::sync::Notify;

use crate::folder::Folder;
use crate::own_limits::{Conflict, OwnLimits};
use crate::readers::Published;

/// The disks in one data folder.
pub struct Disks {
    folder: Folder,
    /// The capacity in force, as far as is known.
    capacity_bytes: u64,
    /// None once they have been compared with a map.
    own_limits: Option<OwnLimits>,
    trust_own_disk: bool,
    /// The groups whose disk was deleted by this process. Their next must start empty, whatever is
    /// kept.
    deleted: BTreeSet<Group>,
    /// The groups whose open disk replaces a kept one, and has not caught up.
    catching_up: BTreeSet<Group>,
    /// Told whenever a disk makes progress.
    wake: Arc<Notify>,
    /// The state that reading threads answer from. It may keep a closed disk's files in use, so it
    /// is withdrawn before they are touched again.
    published: Published,
}

impl Disks {
    pub fn new(
        folder: Folder,
        config: &Config,
        own_limits: OwnLimits,
        wake: Arc<Notify>,
        published: Published,
    ) -> Self {
        Self {
            folder,
            capacity_bytes: config.settings.capacity_bytes,
            own_limits: Some(own_limits),
            trust_own_disk: config.trust_own_disk,
            deleted: BTreeSet::new(),
            catching_up: BTreeSet::new(),
            wake,
            published,
        }
    }

    /// Stops the server before it uses a map that would take it past a limit of its own.
    fn check_own_limits(&mut self, map: &Map, is_first: bool) {
        for conflict in self.own_limits.take().iter().flat_map(|it| it.conflicts(map, is_first)) {
            match conflict {
                Conflict::Overruled(warning) => tracing::warn!("{warning}"),
                Conflict::Refused(reason) => {
                    tracing::error!("stopping: {reason}");
                    std::process::exit(1)
                }
            }
        }
    }

    fn open_or_replace(&mut self, group: Group, options: &Options) -> Result<Disk, DiskError> {
        let mut disk = match huddle_store::open(options.clone()) {
            Err(error @ DiskError::Damaged(_)) => {
                tracing::warn!(?group, %error, "giving a disk up, to come back empty");
                huddle_store::give_up(&options.folder)?;
                huddle_store::open(options.clone())?
            }
            opened => opened?,
        };
        if huddle_store::has_kept_disk(&options.folder)? {
            self.catching_up.insert(group);
            if self.trust_own_disk && !self.deleted.contains(&group) {
                drop(disk);
                salvage(group, options)?;
                disk = huddle_store::open(options.clone())?;
            } else {
                tracing::warn!(?group, "a disk that was given up is kept, for --trust-own-disk");
            }
        }
        Ok(disk)
    }
}

/// A server whose kept disk is beyond use carries on: the override needs a second server running.
fn salvage(group: Group, options: &Options) -> Result<(), DiskError> {
    match huddle_store::salvage(options.clone(), huddle_node::last_applied) {
        Ok(()) => tracing::warn!(?group, "--trust-own-disk: using the disk that was given up"),
        Err(error @ (DiskError::Damaged(_) | DiskError::UnknownFormat(_))) => {
            tracing::error!(?group, %error, "--trust-own-disk can't use the disk that was given up");
        }
        Err(error) => return Err(error),
    }
    Ok(())
}

impl Storage for Disks {
    fn affiliation(&self) -> Affiliation {
        self.folder.affiliation()
    }

    fn save_affiliation(&mut self, affiliation: Affiliation) {
        self.folder.save_affiliation(affiliation).unwrap_or_else(|error| stop(error));
    }

    fn format_version(&self) -> Option<FormatVersion> {
        self.folder.format_version()
    }

    fn save_format_version(&mut self, version: FormatVersion) {
        tracing::info!(%version, "the data folder has a new format version");
        self.folder.save_format_version(version).unwrap_or_else(|error| stop(error));
    }

    fn groups(&self) -> Vec<Group> {
        self.folder.groups().unwrap_or_else(|error| stop(error))
    }

    fn open(&mut self, group: Group) -> Disk {
        self.published.store(None);
        let (wake, path) = (self.wake.clone(), self.folder.disk_path(group));
        let options = Options {
            folder: path.clone(),
            owner: self.folder.disk_owner(group),
            table_bytes_max: if group == Group::Coordinator { 0 } else { self.capacity_bytes },
            on_progress: Arc::new(move || wake.notify_one()),
            on_failure: Arc::new(move |error| match error {
                DiskError::Damaged(_) => restart(error),
                _ => stop(format!("{}: {error}", path.display())),
            }),
        };
        let opened = self.open_or_replace(group, &options);
        opened.unwrap_or_else(|error| stop(format!("{}: {error}", options.folder.display())))
    }

    fn has_kept_disk(&self, group: Group) -> bool {
        self.catching_up.contains(&group)
    }

    fn note_caught_up(&mut self, group: Group) {
        if self.catching_up.remove(&group) {
            let path = self.folder.disk_path(group);
            huddle_store::note_caught_up(&path).unwrap_or_else(|error| stop(error));
            tracing::info!(?group, "caught up: the disk that was given up may now be deleted");
        }
    }

    fn is_foreign(&self, group: Group) -> bool {
        huddle_store::is_foreign(&self.folder.disk_path(group), self.folder.disk_owner(group))
    }

    fn discard(&mut self, group: Group) {
        self.published.store(None);
        let path = self.folder.disk_path(group);
        match huddle_store::delete(&path, self.folder.disk_owner(group)) {
            Ok(()) => {
                tracing::info!(?group, "deleted a disk that holds nothing that its group needs");
                self.deleted.insert(group);
            }
            // The coordinator knows only that this cluster has no need of it.
            Err(DiskError::Foreign) => {
                tracing::warn!(?group, "keeping a disk of another cluster or cell: move it away");
            }
            Err(error) => stop(format!("{}: {error}", path.display())),
        }
    }

    fn load_new_seats(&self) -> BTreeMap<Group, u64> {
        self.folder.load_new_seats()
    }

    fn sync_new_seats(&mut self, seats: &BTreeMap<Group, u64>) {
        self.folder.sync_new_seats(seats).unwrap_or_else(|error| stop(error));
    }

    fn load_override_starts(&self) -> BTreeMap<ServerId, OverrideStart> {
        self.folder.load_override_starts()
    }

    fn sync_override_starts(&mut self, starts: &BTreeMap<ServerId, OverrideStart>) {
        // A full disk must not stop a witness. Forgetting a start costs no answer.
        if let Err(error) = self.folder.sync_override_starts(starts) {
            tracing::warn!(%error, "can't save the starts with --trust-own-disk");
        }
    }

    fn load_map(&mut self) -> Option<Map> {
        let map = self.folder.load_map()?;
        self.check_own_limits(&map, false);
        self.capacity_bytes = map.promised.capacity_bytes;
        Some(map)
    }

    fn save_map(&mut self, map: &Arc<Map>) {
        self.capacity_bytes = map.promised.capacity_bytes;
        if let Err(error) = self.folder.save_map(map) {
            tracing::warn!(%error, "can't save the map");
        }
    }

    fn sync_map(&mut self, map: &Arc<Map>) {
        self.check_own_limits(map, true);
        self.folder.sync_map(map, stop);
    }

    fn sync_map_soon(&mut self, map: &Arc<Map>) {
        self.folder.sync_map_soon(map, stop);
    }

    fn is_syncing_map(&self) -> bool {
        self.folder.is_syncing_map()
    }
}

fn stop(error: impl Display) -> ! {
    tracing::error!(%error, "stopping, because the disk can't be used");
    std::process::exit(1)
}

/// The store has recorded the damage.
fn restart(error: DiskError) -> ! {
    tracing::error!(%error, "starting again");
    stop(crate::restart::start_again())
}
