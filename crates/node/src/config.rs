//! What a server is told when it starts, and what it needs from its disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use huddle_cell::BundleConfig;
use huddle_replica::Timing;
use huddle_store::Disk;
use huddle_wire::control::survey::{Enrolment, Source};
use huddle_wire::founding::{Affiliation, ClusterId, Host};
use huddle_wire::generation::Generation;
use huddle_wire::own_limits::OwnLimits;
use huddle_wire::replica::Position;
use huddle_wire::version::FormatVersion;
use huddle_wire::{CellId, Group, Map, ServerEntry, Settings};

use crate::Crowding;

/// How one server starts. The same configuration serves for every restart.
#[derive(Clone, Debug)]
pub struct Config {
    /// This server.
    pub server: ServerEntry,
    /// The servers that hosted the coordinator when the cluster was founded, in the same order on
    /// every server. A server without a map asks them for one.
    pub coordinators: [Host; 3],
    /// `init` founds the cluster once this many servers have started. At least three.
    pub founders: usize,
    /// The settings of the first map. Later changes are orders.
    pub settings: Settings,
    /// Whether keys with one `{tag}` are to start in one cell. It can't change after the founding.
    pub places_by_tag: bool,
    /// A server that stays silent this long loses its seats to spares; none never replaces one.
    pub replace_after: Option<Duration>,
    // Gains notice of a server whose data port can't be reached; no speed was measured. Off because
    // only a shell with sockets can make the calls. `huddle server` always turns it on. See
    // journal/bugs/72-a-cell-that-no-gateway-can-reach.md.
    /// Whether its shell calls the data ports that the coordinator asks it to.
    pub calls_data_ports: bool,
    /// The timers of its replicas; the same on every server.
    pub timing: Timing,
    /// A leader that revokes copies more often than this does so in batches.
    pub revocation_interval: Duration,
    /// When items count as hot.
    pub heat: huddle_cell::HeatConfig,
    /// How it keeps copies of other cells' items.
    pub bundles: BundleConfig,
    /// The memory for recent changes, from which it answers as of a stamp.
    pub history_bytes: usize,
    /// When leaders ask for stamps by way of collectors; the same on every server.
    pub crowding: Crowding,
    /// How many bytes of log one replica keeps.
    pub log_bytes_max: usize,
    /// Random, and different in every incarnation of every server: nonces are drawn from it.
    pub seed: u64,
}

impl Config {
    /// The default for [`Config::replace_after`].
    pub const REPLACE_AFTER_DEFAULT: Duration = Duration::from_secs(5 * 60);

    /// A configuration with the default for everything else.
    pub fn new(server: ServerEntry, coordinators: [Host; 3], founders: usize, seed: u64) -> Self {
        Self {
            server,
            coordinators,
            founders,
            settings: Settings::default(),
            places_by_tag: true,
            replace_after: Some(Self::REPLACE_AFTER_DEFAULT),
            calls_data_ports: false,
            timing: Timing::default(),
            heat: Default::default(),
            revocation_interval: huddle_cell::REVOCATION_INTERVAL_DEFAULT,
            history_bytes: huddle_cell::HISTORY_BYTES_DEFAULT,
            bundles: BundleConfig::default(),
            crowding: Crowding::default(),
            log_bytes_max: 16 << 20,
            seed,
        }
    }
}

/// A server's data folder. An implementation that can't do as asked stops the process.
pub trait Storage {
    /// The cluster that the folder belongs to. One that belongs to none has no map, and only
    /// disks that have been set aside.
    fn affiliation(&self) -> Affiliation;
    /// Saves that, and returns once it is synced.
    fn save_affiliation(&mut self, affiliation: Affiliation);
    /// The generation that its disks and its map belong to.
    fn generation(&self) -> Generation;
    /// Saves that, and returns once it is synced.
    fn save_generation(&mut self, generation: Generation);
    /// What recoveries have done to the server.
    fn load_enrolment(&self) -> Enrolment;
    /// Saves that, and returns once it is synced.
    fn sync_enrolment(&mut self, enrolment: &Enrolment);
    /// The server's own limits, until they have been compared with a map.
    fn unchecked_limits(&self) -> Option<OwnLimits> {
        None
    }
    /// If the folder has lost its identity, and still has disks: the cluster and the map that it had.
    fn recall(&self) -> Option<(ClusterId, Map)> {
        None
    }
    /// The newest format that anything in the folder may have; none before the first is saved.
    fn format_version(&self) -> Option<FormatVersion>;
    /// Saves that, and returns once it is synced.
    fn save_format_version(&mut self, version: FormatVersion);
    /// The groups that have a disk here.
    fn groups(&self) -> Vec<Group>;
    /// Opens a group's disk, or makes an empty one. Any earlier [`Disk`] of it has been dropped.
    fn open(&mut self, group: Group) -> Disk;
    /// Whether the group's open disk stands in for one that was given up, and has not caught up.
    fn has_kept_disk(&self, _group: Group) -> bool {
        false
    }
    /// Notes that a group's replica has caught up. Called at every advance from then on.
    fn note_caught_up(&mut self, _group: Group) {}
    /// Whether a group's disk is marked as another cluster's or cell's, so that it can't be opened.
    fn is_foreign(&self, _group: Group) -> bool {
        false
    }
    /// Shows `look` a cell's disk that no replica has open, if it exists and passes every check.
    fn inspect(&mut self, cell: CellId, source: Source, look: &mut dyn FnMut(&mut Disk));
    /// The keys of the items that a cell's damaged disk was found to lack, when it was last inspected.
    fn lost_keys(&self, _cell: CellId) -> &[bytes::Bytes] {
        &[]
    }
    /// Makes what can be read of a cell's damaged disk the one that is opened next.
    fn salvage(&mut self, _cell: CellId) {}
    /// Keeps a cell's disk, which is closed, where nothing uses or deletes it. `by` is the generation
    /// that does without it.
    fn set_aside(&mut self, cell: CellId, by: Generation);
    /// If the folder's generation has set a disk of `cell` aside: the map that the folder had until then.
    fn map_before(&self, cell: CellId) -> Option<Map>;
    /// Makes that disk the one that is opened next. The cell has no other.
    fn bring_back(&mut self, cell: CellId);
    /// Deletes a group's disk, whose [`Disk`] has been dropped.
    fn discard(&mut self, group: Group);
    /// Treats such a disk as damaged: the next that is opened is empty, and this one is kept until that has caught up.
    fn give_up(&mut self, group: Group);
    /// The seats that were last saved as new, each with its generation.
    fn load_new_seats(&self) -> BTreeMap<Group, u64>;
    /// Saves those, and returns once they are synced.
    fn sync_new_seats(&mut self, seats: &BTreeMap<Group, u64>);
    /// The folder's random id. One that has none takes `fresh`, and returns once that is synced.
    fn folder_id(&mut self, fresh: u64) -> u64;
    /// How many microseconds its time of day has leapt ahead, while its cell is in doubt over that.
    fn load_disputed_lead(&self) -> Option<i64>;
    /// Saves that, and returns once it is synced.
    fn sync_disputed_lead(&mut self, lead_micros: Option<i64>);
    /// How far cells were last known to have got, in the folder's generation.
    fn load_reached(&self) -> BTreeMap<CellId, Position>;
    /// Saves that. It returns at once, and the sync follows.
    fn sync_reached_soon(&mut self, reached: &BTreeMap<CellId, Position>);
    /// A map from the last one synced to the last one saved; none if it is missing, damaged or of
    /// another generation.
    fn load_map(&mut self) -> Option<Map>;
    /// Saves the map, without waiting for a sync.
    fn save_map(&mut self, map: &Arc<Map>);
    /// Saves it so that no power loss brings back an older one, and returns once it is synced.
    fn sync_map(&mut self, map: &Arc<Map>);
    /// The same, but it returns at once, and the sync follows.
    fn sync_map_soon(&mut self, map: &Arc<Map>);
    /// Whether such a sync has yet to end.
    fn is_syncing_map(&self) -> bool {
        false
    }
}
