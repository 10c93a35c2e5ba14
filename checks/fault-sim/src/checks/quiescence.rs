//! Once faults stop, the cluster becomes quiescent: every server is ready, every move has ended,
//! nothing is staged, expired items are gone unread, and the coordinator has every permit back or
//! counted as spent.

use huddle_wire::CellStage;

use crate::commands::Commands;
use crate::transactions::Transactions;
use crate::world::World;

impl World {
    /// The part of quiescence that needs no coordinator.
    fn why_cells_are_not_quiescent(&self) -> Option<String> {
        let processes_awake = self.processes().iter().all(|&it| self.paused_until(it) <= self.now);
        let routers_up = self.routers.iter().all(|host| host.router.is_some());
        let is_idle = self.clients.is_idle()
            && self.transactions.as_ref().is_none_or(Transactions::is_idle)
            && self.flushes.as_ref().is_none_or(crate::flushes::Flushes::is_idle)
            && self.races.as_ref().is_none_or(crate::races::Races::is_idle)
            && self.commands.as_ref().is_none_or(Commands::is_idle);
        if !(processes_awake && routers_up && is_idle) {
            return Some("a router is down, or an operation has no answer".into());
        }
        if self.clients.has_unresolved() {
            return Some("a commit's outcome is still unknown".into());
        }
        if let Some(server) = self.server_with_overdue_item() {
            return Some(format!("server {server} still holds an item that has expired"));
        }
        if !self.checks.identity.init_has_succeeded() || self.foreign_server.is_some() {
            return Some("init hasn't succeeded, or a server has a foreign folder".into());
        }
        self.servers.iter().take(self.scenario.servers()).enumerate().find_map(|(server, host)| {
            let now = host.clock.read(self.now);
            let Some(node) = host.node.as_ref().filter(|_| !host.is_stopping) else {
                return Some(format!("server {server} is down, or still stopping"));
            };
            let cell = node.cell()?;
            let status = cell.status(now);
            let is_moving = status.open_moves > 0
                || cell.staged_moves().next().is_some()
                || cell.commit_counts().0 > 0;
            // A new cell begins to serve only on the coordinator's word.
            let entry = node.map().and_then(|map| map.cell(status.id));
            let is_new = entry.is_some_and(|entry| entry.stage == CellStage::New);
            (!(status.ready || is_new) || is_moving || status.staged_bytes > 0).then(|| {
                format!(
                    "server {server}'s cell isn't ready, or has a move or a share open: {status:?}"
                )
            })
        })
    }

    /// Why the cluster isn't quiescent, if it isn't.
    pub fn why_not_quiescent(&self) -> Option<String> {
        if let Some(why) = self.why_cells_are_not_quiescent() {
            return Some(why);
        }
        let map = self.newest_map();
        if map.as_ref().is_some_and(|it| it.settings.capacity_bytes != it.promised.capacity_bytes) {
            return Some("a lower capacity is neither promised nor given up".into());
        }
        if map.as_ref().is_some_and(|it| it.losses.step.is_some()) {
            return Some("a mend is under way".into());
        }
        let mut successions = map.iter().flat_map(|it| it.seating.successions.values());
        if let Some(succession) = successions.find(|it| it.successor.is_some()) {
            return Some(format!("a seat has yet to move: {succession:?}"));
        }
        let version = map.map(|map| map.version);
        let mut overview = None;
        for (server, node) in self.nodes() {
            let now = self.servers[server].clock.read(self.now);
            let status = node.status(now);
            if !node.is_ready(now) || Some(status.map_version) != version {
                return Some(format!("a server isn't ready, or has an old map: {status:?}"));
            }
            overview = overview.or(node.coordinator().and_then(|it| it.overview(now)));
        }
        // A new coordinator can't count the moves of cells that are gone, or have forgotten some.
        let is_counted = |moves| moves == self.tally.moves || self.checks.losses.has_recovered();
        match overview {
            Some(it) if it.permits_outstanding == 0 && is_counted(it.moved_total) => None,
            other => {
                Some(format!("{} items moved, but the coordinator has {other:?}", self.tally.moves))
            }
        }
    }
}
