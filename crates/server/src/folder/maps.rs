//! A folder's two copies of the cluster map: the latest, and the last that had to be synced.

use std::io;

use huddle_wire::founding::{Affiliation, ClusterId};
use huddle_wire::version::decode_reshaped;
use huddle_wire::{CellId, EarlierMap, Map};

use super::{Folder, MAP_FILE, SYNCED_MAP_FILE, files};

impl Folder {
    /// If the identity is lost and disks are left: the cluster and the map that the folder had.
    pub fn recall(&self) -> Option<(ClusterId, Map)> {
        if self.affiliation() != Affiliation::Empty || self.groups().ok()?.is_empty() {
            return None;
        }
        let load = |name| {
            let contents = files::read(&self.path, name).ok()??;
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

    /// The map that was saved with a disk of `cell`, as the folder's generation set that aside.
    pub fn map_before(&self, cell: CellId) -> Option<Map> {
        let contents = files::read(&self.aside_path(cell, self.generation()), MAP_FILE).ok()??;
        decode_reshaped::<EarlierMap, Map>(contents.strip_suffix(&self.cluster_mark())?).ok()
    }

    /// Saves the map, without waiting for a sync.
    pub fn save_map(&self, map: &Map) -> anyhow::Result<()> {
        Ok(files::write(&self.path, MAP_FILE, &self.encode(map))?)
    }

    /// Saves it with a sync, in a file that no unsynced map replaces.
    pub fn sync_map(&self, map: &Map, on_failure: fn(io::Error) -> !) {
        self.synced_map.want(self.encode(map));
        self.synced_map.write(&self.path, SYNCED_MAP_FILE, |it| on_failure(it));
    }

    /// The same, on another thread.
    pub fn sync_map_soon(&self, map: &Map, on_failure: fn(io::Error) -> !) {
        self.synced_map.write_soon(&self.path, SYNCED_MAP_FILE, self.encode(map), on_failure);
    }

    /// Whether a map has yet to be synced.
    pub fn is_syncing_map(&self) -> bool {
        self.synced_map.is_unsynced()
    }
}
