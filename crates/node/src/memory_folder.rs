//! A data folder in memory, for tests and the fault simulation. Only its disks tell synced writes
//! from others: everything else is durable at once.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use huddle_store::Disk;
use huddle_store::memory_disk::MemoryDisk;
use huddle_wire::control::survey::{Enrolment, Source};
use huddle_wire::founding::Affiliation;
use huddle_wire::generation::Generation;
use huddle_wire::replica::Position;
use huddle_wire::version::FormatVersion;
use huddle_wire::{CellId, Group, Map};

use crate::Storage;

/// A server's data folder. It outlives the process.
#[derive(Default)]
pub struct Folder {
    /// The cluster that it belongs to.
    pub affiliation: Affiliation,
    /// The generation that it belongs to.
    pub generation: Generation,
    /// What recoveries have done to it.
    pub enrolment: Enrolment,
    /// The disks that recoveries have set aside.
    pub set_aside: Vec<SetAside>,
    /// The newest format that anything in it may have.
    pub format_version: Option<FormatVersion>,
    /// The disk of each replica.
    pub disks: BTreeMap<Group, MemoryDisk>,
    /// The seats that it has gained during an upgrade.
    pub new_seats: BTreeMap<Group, u64>,
    /// Its random id, once it has had a seat.
    pub id: Option<u64>,
    /// How far its time of day has leapt, while that is disputed.
    pub disputed_lead_micros: Option<i64>,
    /// How far cells had got, and in which generation.
    pub reached: (Generation, BTreeMap<CellId, Position>),
    /// The last map that was saved.
    pub map: Option<Arc<Map>>,
    /// The last one that was synced.
    pub synced_map: Option<Arc<Map>>,
    /// How often the server has waited for a map to be synced.
    pub map_syncs_awaited: u64,
    /// After so many more changes of its files, the next one unwinds the server instead, as a crash would.
    pub writes_until_crash: Option<u32>,
}

/// A disk that a recovery has done without.
pub struct SetAside {
    cell: CellId,
    by: Generation,
    disk: MemoryDisk,
    map_before: Option<Map>,
}

impl Folder {
    /// Where the disk of `cell` is that the folder's generation has set aside.
    fn place_aside(&self, cell: CellId) -> Option<usize> {
        self.set_aside.iter().position(|it| (it.cell, it.by) == (cell, self.generation))
    }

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

impl SharedFolder {
    /// A folder that holds nothing, and whose disks sync at once.
    pub fn empty() -> Self {
        Self { folder: Rc::default(), new_disk: MemoryDisk::instant }
    }

    fn change(&self) -> RefMut<'_, Folder> {
        let mut folder = self.folder.borrow_mut();
        match folder.writes_until_crash.take() {
            Some(0) => std::panic::resume_unwind(Box::new("a crash between two files")),
            left => folder.writes_until_crash = left.map(|it| it - 1),
        }
        folder
    }
}

impl Storage for SharedFolder {
    fn generation(&self) -> Generation {
        self.folder.borrow().generation
    }

    fn save_generation(&mut self, generation: Generation) {
        self.change().generation = generation;
    }

    fn load_enrolment(&self) -> Enrolment {
        self.folder.borrow().enrolment.clone()
    }

    fn sync_enrolment(&mut self, enrolment: &Enrolment) {
        self.change().enrolment = enrolment.clone();
    }

    fn inspect(&mut self, cell: CellId, source: Source, look: &mut dyn FnMut(&mut Disk)) {
        if source == Source::Current && self.groups().contains(&Group::Cell(cell)) {
            look(&mut self.open(Group::Cell(cell)));
        } else if source == Source::SetAside {
            let folder = self.folder.borrow();
            folder
                .place_aside(cell)
                .into_iter()
                .for_each(|it| look(&mut folder.set_aside[it].disk.open()));
        }
    }

    fn set_aside(&mut self, cell: CellId, by: Generation) {
        let map_before = self.load_map();
        let folder = &mut *self.change();
        let disk = folder.disks.remove(&Group::Cell(cell));
        folder.set_aside.extend(disk.map(|disk| SetAside { cell, by, disk, map_before }));
    }

    fn map_before(&self, cell: CellId) -> Option<Map> {
        let folder = self.folder.borrow();
        folder.set_aside[folder.place_aside(cell)?].map_before.clone()
    }

    fn bring_back(&mut self, cell: CellId) {
        let folder = &mut *self.change();
        let aside = folder.set_aside.remove(folder.place_aside(cell).expect("it has one"));
        folder.disks.insert(Group::Cell(cell), aside.disk);
    }

    fn affiliation(&self) -> Affiliation {
        self.folder.borrow().affiliation
    }

    fn save_affiliation(&mut self, affiliation: Affiliation) {
        self.change().affiliation = affiliation;
    }

    fn format_version(&self) -> Option<FormatVersion> {
        self.folder.borrow().format_version
    }

    fn save_format_version(&mut self, version: FormatVersion) {
        self.change().format_version = Some(version);
    }

    fn groups(&self) -> Vec<Group> {
        self.folder.borrow().disks.keys().copied().collect()
    }

    fn open(&mut self, group: Group) -> Disk {
        self.folder.borrow_mut().disks.entry(group).or_insert_with(self.new_disk).open()
    }

    fn discard(&mut self, group: Group) {
        self.change().disks.remove(&group);
    }

    fn give_up(&mut self, group: Group) {
        self.discard(group);
    }

    fn load_new_seats(&self) -> BTreeMap<Group, u64> {
        self.folder.borrow().new_seats.clone()
    }

    fn sync_new_seats(&mut self, seats: &BTreeMap<Group, u64>) {
        self.change().new_seats = seats.clone();
    }

    fn folder_id(&mut self, fresh: u64) -> u64 {
        *self.folder.borrow_mut().id.get_or_insert(fresh)
    }

    fn load_disputed_lead(&self) -> Option<i64> {
        self.folder.borrow().disputed_lead_micros
    }

    fn sync_disputed_lead(&mut self, lead_micros: Option<i64>) {
        self.folder.borrow_mut().disputed_lead_micros = lead_micros;
    }

    fn load_reached(&self) -> BTreeMap<CellId, Position> {
        let (generation, reached) = self.folder.borrow().reached.clone();
        if generation == self.generation() { reached } else { BTreeMap::new() }
    }

    fn sync_reached_soon(&mut self, reached: &BTreeMap<CellId, Position>) {
        self.folder.borrow_mut().reached = (self.generation(), reached.clone());
    }

    fn load_map(&mut self) -> Option<Map> {
        self.folder
            .borrow()
            .map
            .as_deref()
            .filter(|it| it.generation() == self.generation())
            .cloned()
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
        self.change().synced_map = Some(map.clone());
    }
}
