//! The node's storage, on real disks, and what the process does when one goes wrong.
//!
//! A damaged disk is set aside (*given up*), and its replica comes back empty and catches up from
//! its peers. Until it has, the damaged disk is kept, and `huddle recover` can go back to it. A
//! disk that is full or failing stops the server, because its files may be the only good ones.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use huddle_node::{Config, Group, Storage, TABLE_CONTENTS};
use huddle_store::{Disk, DiskError, Options};
use huddle_wire::control::survey::{Enrolment, Source};
use huddle_wire::founding::{Affiliation, ClusterId};
use huddle_wire::generation::Generation;
use huddle_wire::keyspace::{Database, unqualified};
use huddle_wire::own_limits::{Conflict, OwnLimits};
use huddle_wire::replica::Position;
use huddle_wire::version::FormatVersion;
use huddle_wire::{CellId, Map};
use tokio::sync::Notify;

use crate::folder::Folder;
use crate::readers::Published;

type Opener = fn(Options) -> Result<Disk, DiskError>;

/// The disks in one data folder.
pub struct Disks {
    folder: Folder,
    /// The capacity in force, as far as is known.
    capacity_bytes: u64,
    /// None once they have been compared with a map.
    own_limits: Option<OwnLimits>,
    /// The groups whose open disk replaces a kept one, and has not caught up.
    catching_up: BTreeSet<Group>,
    /// The items that each kept disk has lost to damaged values.
    lost_keys: BTreeMap<CellId, Vec<Bytes>>,
    /// Told whenever a disk makes progress.
    /// What the coordinator's disk notifies, and what a cell's does.
    wakes: [Arc<Notify>; 2],
    /// The state that reading threads answer from. It may keep a closed disk's files in use, so it
    /// is withdrawn before they are touched again.
    published: Published,
}

impl Disks {
    pub fn new(
        folder: Folder,
        config: &Config,
        own_limits: OwnLimits,
        wakes: [Arc<Notify>; 2],
        published: Published,
    ) -> Self {
        Self {
            folder,
            capacity_bytes: config.settings.capacity_bytes,
            own_limits: Some(own_limits),
            catching_up: BTreeSet::new(),
            lost_keys: BTreeMap::new(),
            wakes,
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

    fn options(&self, group: Group) -> Options {
        let (wake, path) = (
            self.wakes[usize::from(group != Group::Coordinator)].clone(),
            self.folder.disk_path(group),
        );
        Options {
            folder: path.clone(),
            owner: self.folder.disk_owner(group),
            table_bytes_max: if group == Group::Coordinator { 0 } else { self.capacity_bytes },
            on_progress: Arc::new(move || wake.notify_one()),
            on_failure: Arc::new(move |error| match error {
                DiskError::Damaged(_) => restart(error),
                _ => stop(format!("{}: {error}", path.display())),
            }),
        }
    }

    /// The damaged disk stays as it is, since only a copy of it is opened.
    fn inspect_damaged(
        &mut self,
        cell: CellId,
        look: &mut dyn FnMut(&mut Disk),
    ) -> Result<(), DiskError> {
        self.lost_keys.remove(&cell);
        let group = Group::Cell(cell);
        let folder = self.folder.disk_path(group);
        if !huddle_store::has_kept_disk(&folder)? {
            return Ok(());
        }
        let copy = folder.with_extension("copy");
        let options = Options { folder: copy.clone(), ..self.options(group) };
        let opened = huddle_store::open_salvaged_copy(&folder, options, TABLE_CONTENTS);
        let looked = opened.map(|(mut disk, lost)| {
            for key in &lost {
                let (database, key) = (Database::of(key).number(), unqualified(key));
                let key = key.escape_ascii();
                tracing::warn!(%cell, database, %key, "the disk that was given up has lost this key's value, or its last writes");
            }
            self.lost_keys.insert(cell, lost);
            look(&mut disk)
        });
        looked.and(std::fs::remove_dir_all(copy).map_err(DiskError::from))
    }

    fn open_by(&mut self, group: Group, open: Opener) -> Disk {
        self.published.store(None);
        let options = self.options(group);
        let opened = self.open_or_replace(group, &options, open);
        opened.unwrap_or_else(|error| stop(format!("{}: {error}", options.folder.display())))
    }

    fn open_or_replace(
        &mut self,
        group: Group,
        options: &Options,
        open: Opener,
    ) -> Result<Disk, DiskError> {
        let disk = match open(options.clone()) {
            Err(error @ DiskError::Damaged(_)) => {
                tracing::warn!(?group, %error, "giving a disk up, to come back empty");
                huddle_store::give_up(&options.folder)?;
                huddle_store::open(options.clone())?
            }
            opened => opened?,
        };
        if huddle_store::has_kept_disk(&options.folder)? {
            self.catching_up.insert(group);
            tracing::warn!(?group, "a disk that was given up is kept, for `huddle recover`");
        }
        Ok(disk)
    }
}

impl Storage for Disks {
    fn generation(&self) -> Generation {
        self.folder.generation()
    }

    fn save_generation(&mut self, generation: Generation) {
        tracing::info!(%generation, "the data folder has a new generation");
        self.folder.save_generation(generation).unwrap_or_else(|error| stop(error));
    }

    fn load_enrolment(&self) -> Enrolment {
        self.folder.load_enrolment()
    }

    fn sync_enrolment(&mut self, enrolment: &Enrolment) {
        self.folder.sync_enrolment(enrolment).unwrap_or_else(|error| stop(error));
    }

    fn unchecked_limits(&self) -> Option<OwnLimits> {
        self.own_limits
    }

    fn recall(&self) -> Option<(ClusterId, Map)> {
        self.folder.recall()
    }

    fn inspect(&mut self, cell: CellId, source: Source, look: &mut dyn FnMut(&mut Disk)) {
        let group = Group::Cell(cell);
        match source {
            // A folder without an identity has given all its disks up.
            Source::Current
                if self.affiliation() == Affiliation::Empty || self.is_foreign(group) => {}
            Source::Current => look(&mut self.open_by(group, huddle_store::open_checked)),
            Source::Damaged => self.inspect_damaged(cell, look).unwrap_or_else(|error| {
                tracing::warn!(?group, %error, "a recovery can't use the disk that was given up");
            }),
            Source::SetAside => {
                let folder = self.folder.aside_path(cell, self.generation());
                match huddle_store::open_checked(Options { folder, ..self.options(group) }) {
                    Ok(mut disk) => look(&mut disk),
                    Err(error) => {
                        tracing::warn!(?group, %error, "a recovery can't use the disk that was set aside");
                    }
                }
            }
        }
    }

    fn lost_keys(&self, cell: CellId) -> &[Bytes] {
        self.lost_keys.get(&cell).map_or(&[], Vec::as_slice)
    }

    fn map_before(&self, cell: CellId) -> Option<Map> {
        self.folder.map_before(cell)
    }

    fn bring_back(&mut self, cell: CellId) {
        tracing::warn!(%cell, "going on from the disk that was set aside");
        self.folder.bring_back(cell).unwrap_or_else(|error| stop(error));
    }

    fn salvage(&mut self, cell: CellId) {
        self.published.store(None);
        let options = self.options(Group::Cell(cell));
        tracing::warn!(%cell, "going on from the disk that was given up");
        huddle_store::salvage(options, TABLE_CONTENTS).unwrap_or_else(|error| stop(error));
    }

    fn set_aside(&mut self, cell: CellId, by: Generation) {
        self.published.store(None);
        self.catching_up.remove(&Group::Cell(cell));
        let path = self.folder.set_aside(cell, by).unwrap_or_else(|error| stop(error));
        tracing::warn!(path = %path.display(), "set a disk aside: delete it once the cluster is sound");
    }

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
        self.open_by(group, huddle_store::open)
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
            }
            // The coordinator knows only that this cluster has no need of it.
            Err(DiskError::Foreign) => {
                tracing::warn!(?group, "keeping a disk of another cluster or cell: move it away");
            }
            Err(error) => stop(format!("{}: {error}", path.display())),
        }
    }

    fn give_up(&mut self, group: Group) {
        self.published.store(None);
        huddle_store::give_up(&self.folder.disk_path(group)).unwrap_or_else(|error| stop(error));
    }

    fn load_new_seats(&self) -> BTreeMap<Group, u64> {
        self.folder.load_new_seats()
    }

    fn sync_new_seats(&mut self, seats: &BTreeMap<Group, u64>) {
        self.folder.sync_new_seats(seats).unwrap_or_else(|error| stop(error));
    }

    fn folder_id(&mut self, fresh: u64) -> u64 {
        self.folder.id(fresh).unwrap_or_else(|error| stop(error))
    }

    fn load_disputed_lead(&self) -> Option<i64> {
        self.folder.load_disputed_lead()
    }

    fn sync_disputed_lead(&mut self, lead_micros: Option<i64>) {
        self.folder.sync_disputed_lead(lead_micros).unwrap_or_else(|error| stop(error));
    }

    fn load_reached(&self) -> BTreeMap<CellId, Position> {
        self.folder.load_reached()
    }

    fn sync_reached_soon(&mut self, reached: &BTreeMap<CellId, Position>) {
        self.folder.sync_reached_soon(reached, stop);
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
