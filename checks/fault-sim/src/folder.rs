//! A simulated data folder, and backups of it. Only its disks distinguish synced writes from others.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use huddle_node::Storage;
use huddle_store::Disk;
use huddle_store::memory::{Image, MemoryDisk};
use huddle_wire::founding::Affiliation;
use huddle_wire::version::FormatVersion;
use huddle_wire::{Group, Map};

/// A server's data folder. It outlives the process.
#[derive(Default)]
pub(crate) struct Folder {
    pub affiliation: Affiliation,
    pub format_version: Option<FormatVersion>,
    pub disks: BTreeMap<Group, MemoryDisk>,
    pub map: Option<Arc<Map>>,
}

/// A backup of a folder.
#[derive(Clone, Default)]
pub(crate) struct Backup {
    pub affiliation: Affiliation,
    pub format_version: Option<FormatVersion>,
    pub images: BTreeMap<Group, Image>,
    pub map: Option<Arc<Map>>,
}

impl Folder {
    pub fn backup(&self) -> Backup {
        let images = self.disks.iter().map(|(&group, disk)| (group, disk.image())).collect();
        Backup {
            affiliation: self.affiliation,
            format_version: self.format_version,
            images,
            map: self.map.clone(),
        }
    }
}

impl Backup {
    pub fn restore(self) -> Folder {
        let disks = self.images.into_iter().map(|(group, image)| {
            let disk = MemoryDisk::new();
            disk.restore(image);
            (group, disk)
        });
        Folder {
            affiliation: self.affiliation,
            format_version: self.format_version,
            disks: disks.collect(),
            map: self.map,
        }
    }
}

pub(crate) struct SharedFolder(pub Rc<RefCell<Folder>>);

impl Storage for SharedFolder {
    fn affiliation(&self) -> Affiliation {
        self.0.borrow().affiliation
    }

    fn save_affiliation(&mut self, affiliation: Affiliation) {
        self.0.borrow_mut().affiliation = affiliation;
    }

    fn format_version(&self) -> Option<FormatVersion> {
        self.0.borrow().format_version
    }

    fn save_format_version(&mut self, version: FormatVersion) {
        self.0.borrow_mut().format_version = Some(version);
    }

    fn groups(&self) -> Vec<Group> {
        self.0.borrow().disks.keys().copied().collect()
    }

    fn open(&mut self, group: Group) -> Disk {
        self.0.borrow_mut().disks.entry(group).or_default().open()
    }

    fn discard(&mut self, group: Group) {
        self.0.borrow_mut().disks.remove(&group);
    }

    fn load_map(&mut self) -> Option<Map> {
        self.0.borrow().map.as_deref().cloned()
    }

    fn save_map(&mut self, map: &Arc<Map>) {
        self.0.borrow_mut().map = Some(map.clone());
    }
}
