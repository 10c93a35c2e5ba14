//! Data folders of an earlier cluster that had the same name and servers.
//!
//! They come from another simulated run, with many elections and writes, so their terms and logs
//! would beat those of a young cluster. That run is the same for every seed, and is made once.
//!
//! Only one server has such a folder at a time: two would take each other for their cluster.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use huddle_base::{planted, probe};
use huddle_wire::Map;
use rand::Rng;

use crate::Options;
use crate::faults::Fault;
use crate::folder::{Backup, Folder};
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

/// The earlier clusters' seeds begin here, far from those that are run.
const FIRST_SEED: u64 = 1 << 62;

/// A server that runs on a foreign folder.
pub(crate) struct ForeignServer {
    pub server: usize,
    own_folder: Folder,
}

/// What the earlier cluster left.
#[derive(Default)]
pub(crate) struct Folders {
    pub of_servers: Vec<Backup>,
    /// Every map that it had, by version.
    pub maps: BTreeMap<u64, Arc<Map>>,
}

thread_local! {
    static FOLDERS: RefCell<BTreeMap<usize, Rc<Folders>>> = RefCell::default();
}

/// The folders of a cluster with this many founders. Call it before planting a bug or counting
/// probes.
pub(crate) fn folders(founders: usize) -> Rc<Folders> {
    FOLDERS.with_borrow_mut(|made| made.entry(founders).or_insert_with(|| make(founders)).clone())
}

fn make(founders: usize) -> Rc<Folders> {
    planted::plant(None);
    let mut worlds = (FIRST_SEED..).map(|seed| World::new(seed, Options::default()));
    let mut world = worlds.find(|it| it.scenario.founders == founders).expect("seeds are many");
    let scenario = &mut world.scenario;
    (scenario.faults, scenario.fault_gap) = (vec![Fault::Restart], 300 * MILLISECOND);
    (scenario.operation_gap, scenario.write_odds) = (10 * MILLISECOND, 0.7);
    (scenario.fault_phase, scenario.has_founding_faults) = (15 * SECOND, false);
    if let Err(violation) = world.run_fault_phase() {
        panic!("the earlier cluster broke a promise: {violation}");
    }
    let backups =
        world.servers[..founders].iter().map(|server| Backup::of(&server.folder.borrow()));
    Rc::new(Folders { of_servers: backups.collect(), maps: world.checks.identity.maps().clone() })
}

impl World {
    pub fn is_foreign(&self, server: usize) -> bool {
        self.foreign_server.as_ref().is_some_and(|foreign_server| foreign_server.server == server)
    }

    /// Starts a server on its folder from the earlier cluster. An operator corrects that later.
    pub fn install_foreign_folder(&mut self, server: usize, span: Micros) {
        let foreign =
            self.foreign_folders.of_servers.get(server).filter(|_| self.foreign_server.is_none());
        let Some(foreign) = foreign.cloned() else { return };
        if let Some(own_folder) = self.replace_disk(server, foreign, 20 * MILLISECOND) {
            probe::hit("sim: a foreign disk");
            self.foreign_server = Some(ForeignServer { server, own_folder });
            self.schedule(self.now + span, Event::RemoveForeignFolder);
        }
    }

    /// The operator gives the server its own folder back, or an empty one.
    pub fn remove_foreign_folder(&mut self) {
        let server = self.foreign_server.as_ref().expect("only that schedules this").server;
        self.crash_server(server, 20 * MILLISECOND);
        let own_folder = self.foreign_server.take().map(|foreign_server| foreign_server.own_folder);
        let folder = own_folder.filter(|_| self.random.random()).unwrap_or_default();
        self.servers[server].folder.replace(folder);
    }
}
