//! An upgrade in no particular order: each time that a server starts, it may be on either of two
//! builds.
//!
//! The next build is [`rehearsal`]'s. A server goes back to the present one whenever its folder
//! allows, even if the cluster has moved on. That counts as being down, until the recovery phase.
//!
//! A wide run may begin on an earlier release instead. That is the present code, saying that it
//! supports no later version: it shows what waits for the upgrade, but not what old programs do.

use huddle_base::probe;
use huddle_wire::version::{WIRE_VERSION, rehearsal};
use rand::Rng;

use crate::checks::{Checked, Promise, ensure};
use crate::servers::Server;
use crate::world::{MILLISECOND, World};

/// High, so that all servers are often upgraded while faults go on.
const NEXT_BUILD_ODDS: f64 = 0.85;

impl Server {
    /// Makes this thread support the versions that the server's build does.
    pub fn act_as_its_build(&self) {
        rehearsal::switch(self.runs_next_build);
        rehearsal::support_at_most(self.older_build);
    }
}

impl World {
    /// Picks the build for a server that is about to start.
    pub fn install_build(&mut self, server: usize) {
        let host = &mut self.servers[server];
        let must = !self.is_fault_phase || host.folder.borrow().format_version > Some(WIRE_VERSION);
        let was_next = host.runs_next_build;
        host.runs_next_build =
            self.scenario.upgrades && (must || self.random.random_bool(NEXT_BUILD_ODDS));
        if was_next && !host.runs_next_build {
            probe::hit("sim: a server went back to the older build");
        }
        if !self.is_fault_phase {
            host.older_build = None;
        }
        host.act_as_its_build();
    }

    /// Restarts one server that isn't on the run's last build.
    pub fn upgrade_one(&mut self) -> bool {
        let is_due = |host: &Server| {
            let is_behind =
                host.older_build.is_some() || (self.scenario.upgrades && !host.runs_next_build);
            host.node.is_some() && is_behind
        };
        let due = self.servers.iter().position(is_due);
        due.inspect(|&server| self.crash_server(server, 100 * MILLISECOND)).is_some()
    }

    /// A folder's version covers all that the server holds, and its build supports that version.
    pub fn check_versions(&self, server: usize) -> Checked {
        let host = &self.servers[server];
        let Some(node) = &host.node else { return Ok(()) };
        let maps = node.map().into_iter().chain(node.coordinator().and_then(|it| it.map()));
        let held = maps.map(|map| map.format_version).max();
        let saved = host.folder.borrow().format_version;
        let is_readable = host.runs_next_build || saved <= Some(WIRE_VERSION);
        ensure(held <= saved && is_readable, Promise::Upgrade, || {
            format!("server {server} holds version {held:?} in a folder of version {saved:?}")
        })
    }

    /// Why the upgrade isn't finished, if it isn't.
    pub fn unfinished_upgrade(&self) -> Option<String> {
        let expected = if self.scenario.upgrades { rehearsal::NEXT_VERSION } else { WIRE_VERSION };
        let version = self.newest_map()?.format_version;
        (version != expected).then(|| format!("the format version is {version}, not {expected}"))
    }
}
