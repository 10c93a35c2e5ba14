//! A server's data folder.
//!
//! ```text
//! identity       its format, its server, and its cluster's name, id and generation
//! map            the last cluster map, which a power loss may take back or damage
//! synced-map     the last one that changed this server's groups, the coordinator, the settings or the losses
//! new-seats      the seats that it gained during an upgrade, until it has caught up
//! recovery       what `huddle recover` has done to this server: a lock, or the charter that it took
//! cell-N/        a replica's disk, as the store lays it out
//! coordinator/   likewise
//! cell-N.before-G/   a disk that generation G did without; only an operator deletes it
//! ```
//!
//! The map and each disk carry the cluster's id too, since a folder may be restored piece by piece.
//!
//! The folder is locked while a server uses it. One that is refused is left exactly as it was.
//! Any other is made private, and synced.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, bail, ensure};
use huddle_node::Group;
use huddle_wire::control::survey::Enrolment;
use huddle_wire::founding::{Affiliation, ClusterId};
use huddle_wire::generation::Generation;
use huddle_wire::version::{
    FormatVersion, OLDEST_STORED_VERSION, Supported, WIRE_VERSION, decode_reshaped, decode_stored,
    encode_stored,
};
use huddle_wire::{CellId, EarlierMap, Map, ServerId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Tells this layout from those of 0.1 and 0.2. Later changes raise the [`FormatVersion`] instead.
const FORMAT: u32 = 3;
const IDENTITY_FILE: &str = "identity";
const RECOVERY_FILE: &str = "recovery";
const MAP_FILE: &str = "map";
const SYNCED_MAP_FILE: &str = "synced-map";
/// Folders of format 7 may have it. Nothing reads it.
const MILESTONES_FILE: &str = "milestones";
const NEW_SEATS_FILE: &str = "new-seats";
/// A file ends with a line of sixteen hexadecimal digits, between two newlines.
const CHECKSUM_BYTES: usize = 18;

/// Another process has the folder.
#[derive(Debug)]
pub struct Locked;

impl std::fmt::Display for Locked {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("it is locked: another server is using it")
    }
}

impl std::error::Error for Locked {}

#[derive(Serialize, Deserialize)]
struct Identity {
    format: u32,
    cluster: String,
    server: ServerId,
    affiliation: Affiliation,
    format_version: Option<FormatVersion>,
    #[serde(default)]
    generation: Generation,
}

/// A folder that this process has locked, and found to be its own.
pub struct Folder {
    path: PathBuf,
    lock: File,
    identity: Identity,
    synced_map: Arc<SyncedFile>,
}

/// A file that other threads write too.
#[derive(Default)]
struct SyncedFile {
    /// The latest contents that are to be written.
    wanted: Mutex<Option<Vec<u8>>>,
    /// Held throughout a write, so that none replaces a later one.
    writing: Mutex<()>,
}

impl SyncedFile {
    /// Says whether no other contents were waiting.
    fn want(&self, encoded: Vec<u8>) -> bool {
        self.wanted.lock().expect("nothing panics with it").replace(encoded).is_none()
    }

    /// Returns once what was last wanted is synced, by this thread or another. A failure is acted on
    /// before any other writer may take the file for synced.
    fn write(&self, folder: &Path, name: &str, on_failure: impl FnOnce(io::Error)) {
        let _writing = self.writing.lock().expect("nothing panics with it");
        let wanted = self.wanted.lock().expect("nothing panics with it").take();
        if let Some(encoded) = wanted {
            write_and_sync(folder, name, &encoded).unwrap_or_else(on_failure);
        }
    }
}

/// A folder that is locked and is this server's, and in which nothing has been written yet.
pub struct Found(Folder);

impl Found {
    /// Opens or creates the folder of `server` in `cluster`.
    pub fn lock(path: &Path, cluster: &str, server: ServerId) -> anyhow::Result<Self> {
        let lock = || {
            fs::create_dir_all(path)?;
            let (cluster, affiliation) = (cluster.to_owned(), Affiliation::Empty);
            let identity = Identity {
                format: FORMAT,
                cluster,
                server,
                affiliation,
                format_version: None,
                generation: Generation::FIRST,
            };
            let mut folder = Folder {
                path: path.to_owned(),
                lock: File::open(path)?,
                identity,
                synced_map: Arc::default(),
            };
            match folder.lock.try_lock() {
                Ok(()) => {}
                Err(TryLockError::WouldBlock) => bail!(Locked),
                Err(TryLockError::Error(error)) => bail!(error),
            }
            if let Some(found) = folder.read(IDENTITY_FILE)? {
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
    #[cfg(test)]
    pub fn claim(path: &Path, cluster: &str, server: ServerId) -> anyhow::Result<Self> {
        Found::lock(path, cluster, server)?.claim()
    }

    /// The cluster that the folder belongs to.
    pub fn affiliation(&self) -> Affiliation {
        self.identity.affiliation
    }

    /// If the identity is lost and disks are left: the cluster and the map that the folder had.
    pub fn recall(&self) -> Option<(ClusterId, Map)> {
        if self.affiliation() != Affiliation::Empty || self.groups().ok()?.is_empty() {
            return None;
        }
        let load = |name| {
            let contents = self.read(name).ok()??;
            let (map, mark) = contents.split_last_chunk()?;
            Some((
                ClusterId(u64::from_le_bytes(*mark)),
                decode_reshaped::<EarlierMap, Map>(map).ok()?,
            ))
        };
        let found = Vec::from_iter([SYNCED_MAP_FILE, MAP_FILE].into_iter().filter_map(load));
        let do_maps_agree = found.iter().all(|it| it.0 == found[0].0);
        found.into_iter().max_by_key(|(_, map)| map.version).filter(|_| do_maps_agree)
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
        let mut aside = path.with_extension(format!("before-{}", by.count));
        // A disk from before that generation may have been put back, and be set aside again.
        while aside.try_exists()? {
            aside.as_mut_os_string().push("+");
        }
        fs::rename(&path, &aside)?;
        self.lock.sync_all().map(|()| aside)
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

    /// The later of the two saved maps, but not one that is missing, damaged, another cluster's or
    /// of another version or generation.
    pub fn load_map(&self) -> Option<Map> {
        let load = |name| decode_reshaped::<EarlierMap, Map>(&self.read_marked(name)?).ok();
        [SYNCED_MAP_FILE, MAP_FILE]
            .into_iter()
            .filter_map(load)
            .filter(|map| map.generation() == self.generation())
            .max_by_key(|map| map.version)
    }

    /// Saves the map, without waiting for a sync.
    pub fn save_map(&self, map: &Map) -> anyhow::Result<()> {
        Ok(self.write(MAP_FILE, &self.encode(map))?)
    }

    /// Saves it with a sync, in a file that no unsynced map replaces.
    pub fn sync_map(&self, map: &Map, on_failure: fn(io::Error) -> !) {
        self.synced_map.want(self.encode(map));
        self.synced_map.write(&self.path, SYNCED_MAP_FILE, |it| on_failure(it));
    }

    /// The same, on another thread. At most one writes and one waits, however slow the disk is.
    pub fn sync_map_soon(&self, map: &Map, on_failure: fn(io::Error) -> !) {
        if self.synced_map.want(self.encode(map)) {
            let (synced_map, path) = (self.synced_map.clone(), self.path.clone());
            let write = move || synced_map.write(&path, SYNCED_MAP_FILE, |it| on_failure(it));
            let thread = std::thread::Builder::new().name("sync-map".into());
            thread.spawn(write).unwrap_or_else(|error| on_failure(error));
        }
    }

    /// Whether a map has yet to be synced.
    pub fn is_syncing_map(&self) -> bool {
        let SyncedFile { wanted, writing } = &*self.synced_map;
        // In this order, since a writer holds the second before it empties the first.
        wanted.lock().expect("nothing panics with it").is_some() || writing.try_lock().is_err()
    }

    /// The seats that it gained during an upgrade, each with its generation.
    pub fn load_new_seats(&self) -> BTreeMap<Group, u64> {
        self.load(NEW_SEATS_FILE).unwrap_or_default()
    }

    /// Saves those, with a sync.
    pub fn sync_new_seats(&self, seats: &BTreeMap<Group, u64>) -> io::Result<()> {
        write_and_sync(&self.path, NEW_SEATS_FILE, &self.encode(seats))
    }

    /// None if the file is missing, damaged, another cluster's or of another version.
    fn load<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        decode_stored(&self.read_marked(name)?).ok()
    }

    fn read_marked(&self, name: &str) -> Option<Vec<u8>> {
        Some(self.read(name).ok()??.strip_suffix(&self.cluster_mark())?.to_vec())
    }

    fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        [&encode_stored(value)[..], &self.cluster_mark()].concat()
    }

    /// Makes a folder of no known cluster ours. Disks in it could be anybody's, so none is used.
    /// Nor are its maps, which have a cluster's id, and are left for [`Self::recall`].
    fn adopt(&mut self) -> anyhow::Result<()> {
        for group in self.groups()? {
            tracing::warn!(?group, "the identity is lost: setting a disk aside");
            huddle_store::give_up(&self.disk_path(group))?;
        }
        Ok(self.save_identity()?)
    }

    /// A file's contents; none if it is missing or fails its checksum.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(or_missing(fs::read(self.path.join(name)))?.and_then(unseal))
    }

    fn write(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        fs::rename(draft(&self.path, name, contents)?.1, self.path.join(name))
    }
}

/// A crash leaves either the old file or the new one.
fn write_and_sync(folder: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let (file, draft) = draft(folder, name, contents)?;
    file.sync_all()?;
    fs::rename(draft, folder.join(name))?;
    File::open(folder)?.sync_all()
}

/// Writes what is to replace a file, beside it.
fn draft(folder: &Path, name: &str, contents: &[u8]) -> io::Result<(File, PathBuf)> {
    let draft = folder.join(name).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&[contents, checksum(contents).as_bytes()].concat())?;
    Ok((file, draft))
}

/// Reads `found`, if it names the same server and cluster as `me`, in a format that can be used.
fn check_identity(found: &[u8], me: &Identity) -> anyhow::Result<Identity> {
    let found: serde_json::Value = serde_json::from_slice(found)?;
    let format = &found["format"];
    ensure!(
        *format == FORMAT,
        "it is in format {format}, and this version reads only format {FORMAT}. The folder was left \
         as it is: run the version that wrote it, or give this server an empty folder"
    );
    if let Some(version) = Option::<FormatVersion>::deserialize(&found["format_version"])? {
        ensure!(
            version.is_readable(),
            "it is in format version {version}, and this program reads format versions \
             {OLDEST_STORED_VERSION} to {WIRE_VERSION}"
        );
    }
    let found: Identity = serde_json::from_value(found)?;
    let Identity { cluster, server, .. } = &found;
    ensure!(
        *cluster == me.cluster,
        "it belongs to another cluster, {cluster:?}, not {:?}",
        me.cluster
    );
    ensure!(*server == me.server, "it belongs to server {server}, not server {}", me.server);
    Ok(found)
}

fn unseal(mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    let found = bytes.split_off(bytes.len().checked_sub(CHECKSUM_BYTES)?);
    (found == checksum(&bytes).as_bytes()).then_some(bytes)
}

fn checksum(contents: &[u8]) -> String {
    format!("\n{:016x}\n", xxh3_64(contents))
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
    [IDENTITY_FILE, MAP_FILE, SYNCED_MAP_FILE, "coordinator"].contains(&stem)
        || [MILESTONES_FILE, NEW_SEATS_FILE, RECOVERY_FILE].contains(&stem)
        || stem.strip_prefix("cell-").is_some_and(|number| number.parse::<u16>().is_ok())
}

/// Turns "no such file" into none.
fn or_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use huddle_wire::{CellEntry, CellStage, Homes, Seats, ServerEntry, Settings};

    use super::*;

    fn refusal(path: &Path, cluster: &str, server: u32) -> String {
        let before = fs::read(path.join(IDENTITY_FILE)).unwrap();
        let error = Folder::claim(path, cluster, ServerId(server)).err().expect("a refusal");
        assert_eq!(fs::read(path.join(IDENTITY_FILE)).unwrap(), before);
        format!("{error:#}")
    }

    #[test]
    fn a_folder_is_refused_to_everyone_but_its_owner() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path();
        let folder = Folder::claim(path, "shop", ServerId(1)).unwrap();
        assert!(refusal(path, "shop", 1).contains("locked"));
        drop(folder);
        assert!(refusal(path, "bank", 1).contains("another cluster"));
        assert!(refusal(path, "shop", 2).contains("belongs to server 1"));

        let folder = Folder::claim(path, "shop", ServerId(1)).unwrap();
        folder.write(IDENTITY_FILE, br#"{"format": 1, "owner": "who knows"}"#).unwrap();
        drop(folder);
        assert!(refusal(path, "shop", 1).contains("format 1"));
    }

    #[test]
    fn new_seats_outlive_the_process() {
        let scratch = tempfile::tempdir().unwrap();
        let claim = || Folder::claim(scratch.path(), "shop", ServerId(1)).unwrap();
        let seats = BTreeMap::from([(Group::Cell(CellId(2)), 3)]);
        let folder = claim();
        folder.sync_new_seats(&seats).unwrap();
        drop(folder);
        let folder = claim();
        assert_eq!(folder.load_new_seats(), seats);
    }

    #[test]
    fn disks_beside_a_damaged_identity_are_set_aside() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path();
        drop(Folder::claim(path, "shop", ServerId(1)).unwrap());
        fs::create_dir_all(path.join("cell-7/current")).unwrap();
        let identity = fs::read_to_string(path.join(IDENTITY_FILE)).unwrap();
        fs::write(path.join(IDENTITY_FILE), identity.replace("shop", "shoq")).unwrap();

        Folder::claim(path, "shop", ServerId(1)).unwrap();
        assert!(path.join("cell-7/kept").exists() && !path.join("cell-7/current").exists());
    }

    /// Each mutant is read as it is, and then with a checksum that lets it reach the parsers.
    #[test]
    fn fuzz_identities_and_maps() {
        let affiliation = Affiliation::Member(ClusterId(u64::MAX));
        let me = Identity {
            format: FORMAT,
            cluster: "shop".into(),
            server: ServerId(1),
            affiliation,
            format_version: Some(WIRE_VERSION),
            generation: Generation::FIRST,
        };
        let seats = Seats::new(1, [0, 1, 2].map(ServerId));
        let entry = |id| ServerEntry {
            id,
            address: "a:1".into(),
            peer_address: "a:2".into(),
            domain: "".into(),
        };
        let map = Map {
            version: 1,
            format_version: WIRE_VERSION,
            servers: seats.servers.map(entry).into(),
            cells: vec![CellEntry { seats, stage: CellStage::Active, founding_slots: None }],
            coordinator: seats,
            homes: Homes::even(1),
            settings: Settings::default(),
            capacity_serial: 0,
            losses: Default::default(),
            ancestry: Default::default(),
            seating: Default::default(),
            places_by_tag: false,
            uses_panels: true,
            promised: huddle_wire::Promised::at_founding(&Settings::default(), 0),
        };
        let map = encode_stored(&map);
        let examples = [serde_json::to_vec(&me).unwrap(), map];
        huddle_fuzz::fuzz("identity and map files", &examples, |bytes| {
            assert_eq!(unseal(bytes.to_vec()), None);
            let contents = unseal([bytes, checksum(bytes).as_bytes()].concat()).unwrap();
            check_identity(&contents, &me).is_ok()
                || decode_reshaped::<EarlierMap, Map>(&contents).is_ok()
        });
    }
}
