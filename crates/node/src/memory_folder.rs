//! A data folder in memory, for tests and the fault simulation. Only its disks tell synced writes
//! from others: everything else is durable at once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use huddle_store::Disk;
use huddle_store::memory_disk::MemoryDisk;
use huddle_wire::founding::Affiliation;
use huddle_wire::recovery::OverrideStart;
use huddle_wire::version::FormatVersion;
use huddle_wire::{Group, Map, ServerId};

use crate::Storage;

/// A server's data folder. It outlives the process.
#[derive(Default)]
pub struct Folder {
    /// The cluster that it belongs to.
    pub affiliation: Affiliation,
    /// The newest format that anything in it may have.
    pub format_version: Option<FormatVersion>,
    /// The disk of each replica.
    pub disks: BTreeMap<Group, MemoryDisk>,
    /// The seats that it has gained during an upgrade.
    pub new_seats: BTreeMap<Group, u64>,
    /// Each server's last start with the override.
    pub override_starts: BTreeMap<ServerId, OverrideStart>,
    /// The last map that was saved.
    pub map: Option<Arc<Map>>,
    /// The last one that was synced.
    pub synced_map: Option<Arc<Map>>,
    /// How often the server has waited for a map to be synced.
    pub map_syncs_awaited: u64,
}

impl Folder {
    /// Forgets the maps that weren't synced, as a power loss may.
    pub fn lose_unsynced_map(&mut self) {
        self.map = self.synced_map.clone();
    }
}

/// A node's access to a folder that its test can see and change too.
pub struct SharedFolder {
    /// The folder.
    pub folder: Rc<RefCell<Folder>>,
    /// Makes the disk of a group that has none.
    pub new_disk: fn() -> MemoryDisk,
}

impl Storage for SharedFolder {
    fn affiliation(&self) -> Affiliation {
        self.folder.borrow().affiliation
    }

    fn save_affiliation(&mut self, affiliation: Affiliation) {
        self.folder.borrow_mut().affiliation = affiliation;
    }

    fn format_version(&self) -> Option<FormatVersion> {
        self.folder.borrow().format_version
    }

    fn save_format_version(&mut self, version: FormatVersion) {
        self.folder.borrow_mut().format_version = Some(version);
    }

    fn groups(&self) -> Vec<Group> {
        self.folder.borrow().disks.keys().copied().collect()
    }

    fn open(&mut self, group: Group) -> Disk {
        self.folder.borrow_mut().disks.entry(group).or_insert_with(self.new_disk).open()
    }

    fn discard(&mut self, group: Group) {
        self.folder.borrow_mut().disks.remove(&group);
    }

    fn load_new_seats(&self) -> BTreeMap<Group, u64> {
        self.folder.borrow().new_seats.clone()
    }

    fn sync_new_seats(&mut self, seats: &BTreeMap<Group, u64>) {
        self.folder.borrow_mut().new_seats = seats.clone();
    }

    fn load_override_starts(&self) -> BTreeMap<ServerId, OverrideStart> {
        self.folder.borrow().override_starts.clone()
    }

    fn sync_override_starts(&mut self, starts: &BTreeMap<ServerId, OverrideStart>) {
        self.folder.borrow_mut().override_starts = starts.clone();
    }

    fn load_map(&mut self) -> Option<Map> {
        self.folder.borrow().map.as_deref().cloned()
    }

    fn save_map(&mut self, map: &Arc<Map>) {
        self.folder.borrow_mut().map = Some(map.clone());
    }

    fn sync_map(&mut self, map: &Arc<Map>) {
        self.folder.borrow_mut().map_syncs_awaited += 1;
        self.sync_map_soon(map);
    }

    fn sync_map_soon(&mut self, map: &Arc<Map>) {
        self.save_map(map);
        self.folder.borrow_mut().synced_map = Some(map.clone());
    }
}
