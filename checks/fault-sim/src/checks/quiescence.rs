//! Once faults stop, the cluster becomes quiescent: every server is ready, every move has ended,
//! nothing is staged, expired items are gone unread, and the coordinator has every permit back or
//! counted as spent.

use crate::commands::Commands;
use crate::world::World;

impl World {
    /// Why the cluster isn't quiescent, if it isn't.
    pub fn why_not_quiescent(&self) -> Option<String> {
        let processes_awake = self.processes().iter().all(|&it| self.paused_until(it) <= self.now);
        let routers_up = self.routers.iter().all(|host| host.router.is_some());
        let is_idle =
            self.clients.is_idle() && self.commands.as_ref().is_none_or(Commands::is_idle);
        if !(processes_awake && routers_up && is_idle) {
            return Some("a router is down, or an operation has no answer".into());
        }
        if let Some(server) = self.server_with_overdue_item() {
            return Some(format!("server {server} still holds an item that has expired"));
        }
        if !self.checks.identity.init_has_succeeded() || self.foreign_server.is_some() {
            return Some("init hasn't succeeded, or a server has a foreign folder".into());
        }
        if let Some(why) = self.unfinished_upgrade() {
            return Some(why);
        }
        let map = self.newest_map();
        if map.as_ref().is_some_and(|it| it.settings.capacity_bytes != it.promised.capacity_bytes) {
            return Some("a lower capacity is neither promised nor given up".into());
        }
        let version = map.map(|map| map.version);
        let mut overview = None;
        for (server, host) in self.servers.iter().enumerate() {
            let now = host.clock.read(self.now);
            let Some(node) = host.node.as_ref().filter(|_| !host.is_stopping) else {
                return Some(format!("server {server} is down, or still stopping"));
            };
            let status = node.status(now);
            let is_moving = node.cell().is_some_and(|cell| {
                cell.status(now).open_moves > 0 || cell.staged_moves().next().is_some()
            });
            let is_holding = status.cell.as_ref().is_some_and(|cell| cell.staged_bytes > 0);
            if !node.is_ready(now) || Some(status.map_version) != version || is_moving || is_holding
            {
                return Some(format!("a server isn't ready, or has a move open: {status:?}"));
            }
            overview = overview.or(node.coordinator().and_then(|it| it.overview(now)));
        }
        match overview {
            Some(it) if it.permits_outstanding == 0 && it.moved_total == self.tally.moves => None,
            other => {
                Some(format!("{} items moved, but the coordinator has {other:?}", self.tally.moves))
            }
        }
    }
}
