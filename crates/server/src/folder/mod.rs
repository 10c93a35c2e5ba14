//! A server's data folder.
//!
//! ```text
//! identity       its format, its server, and its cluster's name, id and generation
//! map            the last cluster map, which a power loss may take back or damage
//! synced-map     the last one that changed this server's groups, the coordinator, the settings or the losses
//! folder-id      a random number, by which a process knows the earlier ones of this folder
//! clock-leap     how far its time of day has leapt, while its cell is in doubt over that
//! new-seats      the seats that it gained during an upgrade, until it has caught up
//! reached        how far the logs of some other cells have got
//! last-reached   the same without a sync, so that a slow one doesn't hold it up
//! recovery       what `huddle recover` has done to this server: a lock, or the charter that it took
//! cell-N/        a replica's disk, as the store lays it out
//! coordinator/   likewise
//! cell-N.before-G/   a disk that generation G did without; only an operator deletes it
//! ```
//!
//! The map and each disk carry the cluster's id too, since a folder may be restored piece by piece.

mod files;
mod found;
mod identity;
mod maps;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use huddle_node::Group;
use huddle_wire::CellId;
use huddle_wire::control::survey::Enrolment;
use huddle_wire::founding::Affiliation;
use huddle_wire::generation::Generation;
use huddle_wire::replica::Position;
use huddle_wire::version::{FormatVersion, Supported, decode_stored, encode_stored};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use self::files::{SyncedFile, or_missing, write_and_sync};
pub use self::found::{Found, Locked};
use self::identity::Identity;

const IDENTITY_FILE: &str = "identity";
const RECOVERY_FILE: &str = "recovery";
const MAP_FILE: &str = "map";
const SYNCED_MAP_FILE: &str = "synced-map";
/// Folders of format 7 may have it. Nothing reads it.
const MILESTONES_FILE: &str = "milestones";
const ID_FILE: &str = "folder-id";
const CLOCK_LEAP_FILE: &str = "clock-leap";
const REACHED_FILE: &str = "reached";
const LAST_REACHED_FILE: &str = "last-reached";
const NEW_SEATS_FILE: &str = "new-seats";
/// A folder that this process has locked, and found to be its own.
pub struct Folder {
    path: PathBuf,
    lock: File,
    identity: Identity,
    synced_map: Arc<SyncedFile>,
    reached: Arc<SyncedFile>,
    last_reached: Arc<SyncedFile>,
}

impl Folder {
    #[cfg(test)]
    pub fn claim(
        path: &std::path::Path,
        cluster: &str,
        server: huddle_wire::ServerId,
    ) -> anyhow::Result<Self> {
        Found::lock(path, cluster, server)?.claim()
    }

    /// The cluster that the folder belongs to.
    pub fn affiliation(&self) -> Affiliation {
        self.identity.affiliation
    }

    /// The generation that its disks and its map belong to.
    pub fn generation(&self) -> Generation {
        self.identity.generation
    }

    /// Saves that, with a sync.
    pub fn save_generation(&mut self, generation: Generation) -> io::Result<()> {
        self.identity.generation = generation;
        self.save_identity()
    }

    /// What recoveries have done to the server.
    pub fn load_enrolment(&self) -> Enrolment {
        self.load(RECOVERY_FILE).unwrap_or_default()
    }

    /// Saves that, with a sync.
    pub fn sync_enrolment(&self, enrolment: &Enrolment) -> io::Result<()> {
        write_and_sync(&self.path, RECOVERY_FILE, &self.encode(enrolment))
    }

    /// Renames a cell's disk so that nothing uses or deletes it, and returns its new path.
    pub fn set_aside(&self, cell: CellId, by: Generation) -> io::Result<PathBuf> {
        let path = self.disk_path(Group::Cell(cell));
        let mut aside = self.aside_path(cell, by);
        if let Some(map) = self.load_map() {
            files::write_and_sync(&path, MAP_FILE, &self.encode(&map))?;
        }
        // A disk from before that generation may have been put back, and be set aside again.
        while aside.try_exists()? {
            aside.as_mut_os_string().push("+");
        }
        fs::rename(&path, &aside)?;
        self.lock.sync_all().map(|()| aside)
    }

    /// Where the generation `by` sets a disk of `cell` aside.
    pub fn aside_path(&self, cell: CellId, by: Generation) -> PathBuf {
        self.disk_path(Group::Cell(cell)).with_extension(format!("before-{}", by.count))
    }

    /// Undoes [`set_aside`](Self::set_aside) by the folder's own generation.
    pub fn bring_back(&self, cell: CellId) -> io::Result<()> {
        let path = self.disk_path(Group::Cell(cell));
        fs::rename(self.aside_path(cell, self.generation()), &path)?;
        self.lock.sync_all()?;
        fs::remove_file(path.join(MAP_FILE))
    }

    /// Saves that, with a sync. Maps from before the folder lost its identity are then removed.
    pub fn save_affiliation(&mut self, affiliation: Affiliation) -> io::Result<()> {
        if self.affiliation() == Affiliation::Empty {
            for name in [MAP_FILE, SYNCED_MAP_FILE] {
                or_missing(fs::remove_file(self.path.join(name)))?;
            }
        }
        self.identity.affiliation = affiliation;
        self.save_identity()
    }

    /// The newest format that anything in the folder may have.
    pub fn format_version(&self) -> Option<FormatVersion> {
        self.identity.format_version
    }

    /// Saves that, with a sync.
    pub fn save_format_version(&mut self, version: FormatVersion) -> io::Result<()> {
        self.identity.format_version = Some(version);
        self.save_identity()
    }

    fn save_identity(&self) -> io::Result<()> {
        write_and_sync(&self.path, IDENTITY_FILE, &serde_json::to_vec(&self.identity)?)
    }

    /// Where a group's disk is.
    pub fn disk_path(&self, group: Group) -> PathBuf {
        self.path.join(disk_name(group))
    }

    /// What marks a group's disk as that group's, in this cluster.
    pub fn disk_owner(&self, group: Group) -> u64 {
        let mark = self.recall().map_or(self.cluster_mark(), |(id, _)| id.0.to_le_bytes());
        xxh3_64(&[&mark[..], disk_name(group).as_bytes()].concat())
    }

    fn cluster_mark(&self) -> [u8; 8] {
        self.affiliation().cluster_id().map_or(0, |id| id.0).to_le_bytes()
    }

    /// The groups that have a disk here.
    pub fn groups(&self) -> io::Result<Vec<Group>> {
        let mut groups = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            let name = name.to_string_lossy();
            let cell = name.strip_prefix("cell-").and_then(|number| number.parse().ok());
            let group = cell.map_or(Group::Coordinator, |cell| Group::Cell(CellId(cell)));
            groups.extend((disk_name(group) == name).then_some(group));
        }
        groups.sort_unstable();
        Ok(groups)
    }

    /// The seats that it gained during an upgrade, each with its generation.
    pub fn load_new_seats(&self) -> BTreeMap<Group, u64> {
        self.load(NEW_SEATS_FILE).unwrap_or_default()
    }

    /// Saves those, with a sync.
    pub fn sync_new_seats(&self, seats: &BTreeMap<Group, u64>) -> io::Result<()> {
        write_and_sync(&self.path, NEW_SEATS_FILE, &self.encode(seats))
    }

    /// Its random id. If it has none, it saves `fresh` with a sync.
    pub fn id(&self, fresh: u64) -> io::Result<u64> {
        let save = || write_and_sync(&self.path, ID_FILE, &self.encode(&fresh)).map(|()| fresh);
        self.load(ID_FILE).map_or_else(save, Ok)
    }

    /// How many microseconds its time of day has leapt ahead, while its cell is in doubt over that.
    pub fn load_disputed_lead(&self) -> Option<i64> {
        self.load(CLOCK_LEAP_FILE).flatten()
    }

    /// Saves that, with a sync.
    pub fn sync_disputed_lead(&self, lead_micros: Option<i64>) -> io::Result<()> {
        write_and_sync(&self.path, CLOCK_LEAP_FILE, &self.encode(&lead_micros))
    }

    /// How far cells were last known to have got, in the folder's generation.
    pub fn load_reached(&self) -> BTreeMap<CellId, Position> {
        let load = |name| self.load::<(Generation, BTreeMap<CellId, Position>)>(name);
        let saved = [REACHED_FILE, LAST_REACHED_FILE].into_iter().filter_map(load);
        let mut all =
            Vec::from_iter(saved.filter(|it| it.0 == self.generation()).flat_map(|it| it.1));
        all.sort_by_key(|(_, entry)| entry.index);
        let mut highest = BTreeMap::new();
        highest.extend(all);
        highest
    }

    /// Saves that, with a sync on another thread. It needs a runtime.
    pub fn sync_reached_soon(
        &self,
        reached: &BTreeMap<CellId, Position>,
        on_failure: fn(io::Error) -> !,
    ) {
        let encoded = self.encode(&(self.generation(), reached));
        let both = [(&self.last_reached, LAST_REACHED_FILE), (&self.reached, REACHED_FILE)];
        let unclaimed = both.into_iter().filter(|(file, _)| file.want(encoded.clone()));
        let unclaimed = Vec::from_iter(unclaimed.map(|(file, name)| (Arc::clone(file), name)));
        if !unclaimed.is_empty() {
            let path = self.path.clone();
            let write = move |(file, name): (Arc<SyncedFile>, _)| {
                file.write(&path, name, |it| on_failure(it))
            };
            // A thread of its own each second would cost as much as the writes.
            tokio::task::spawn_blocking(move || unclaimed.into_iter().for_each(write));
        }
    }

    /// None if the file is missing, damaged, another cluster's or of another version.
    fn load<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        decode_stored(&self.read_marked(name)?).ok()
    }

    fn read_marked(&self, name: &str) -> Option<Vec<u8>> {
        Some(files::read(&self.path, name).ok()??.strip_suffix(&self.cluster_mark())?.to_vec())
    }

    fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let format = self.format_version().unwrap_or(Supported::by_this_build().oldest);
        [&encode_stored(format, value)[..], &self.cluster_mark()].concat()
    }
}

fn disk_name(group: Group) -> String {
    match group {
        Group::Coordinator => "coordinator".to_owned(),
        Group::Cell(cell) => format!("cell-{cell}"),
    }
}

/// Whether a server may have made this entry of its folder, or a draft or an earlier form of it.
fn is_own_name(name: &str) -> bool {
    let stem = name.split('.').next().unwrap_or(name);
    [IDENTITY_FILE, ID_FILE, MAP_FILE, SYNCED_MAP_FILE, REACHED_FILE, "coordinator"].contains(&stem)
        || [CLOCK_LEAP_FILE, LAST_REACHED_FILE, MILESTONES_FILE, NEW_SEATS_FILE, RECOVERY_FILE]
            .contains(&stem)
        || stem.strip_prefix("cell-").is_some_and(|number| number.parse::<u16>().is_ok())
}
