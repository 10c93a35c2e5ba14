//! Backups of a simulated data folder.

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use huddle_node::memory_folder::Folder;
use huddle_store::memory_disk::{Image, MemoryDisk};
use huddle_wire::control::survey::Enrolment;
use huddle_wire::founding::Affiliation;
use huddle_wire::generation::Generation;
use huddle_wire::version::FormatVersion;
use huddle_wire::{Group, Map};

/// A backup of a folder.
#[derive(Clone, Default)]
pub(crate) struct Backup {
    pub affiliation: Affiliation,
    pub generation: Generation,
    pub enrolment: Enrolment,
    pub format_version: Option<FormatVersion>,
    pub images: BTreeMap<Group, Image>,
    pub new_seats: BTreeMap<Group, u64>,
    pub map: Option<Arc<Map>>,
}

impl Backup {
    pub fn of(folder: &Folder) -> Self {
        let images = folder.disks.iter().map(|(&group, disk)| (group, disk.image())).collect();
        Self {
            affiliation: folder.affiliation,
            generation: folder.generation,
            enrolment: folder.enrolment.clone(),
            format_version: folder.format_version,
            images,
            new_seats: folder.new_seats.clone(),
            map: folder.map.clone(),
        }
    }

    pub fn restore(self) -> Folder {
        let disks = self.images.into_iter().map(|(group, image)| {
            let disk = MemoryDisk::new();
            disk.restore(image);
            (group, disk)
        });
        Folder {
            affiliation: self.affiliation,
            generation: self.generation,
            enrolment: self.enrolment,
            format_version: self.format_version,
            disks: disks.collect(),
            new_seats: self.new_seats,
            synced_map: self.map.clone(),
            map: self.map,
            ..Folder::default()
        }
    }
}
