//! The lines of `--trace` that say what each server takes part in.

use crate::checks::entries::replicas;
use crate::world::World;

impl World {
    /// Traces a server's replicas whenever their seats, terms or exclusions change.
    pub fn trace_replicas(&mut self, server: usize) {
        let Some(node) = self.servers[server].node.as_ref().filter(|_| self.trace) else { return };
        let mut state = format!("map {:?}", node.map().map(|map| (map.version, map.formats)));
        let mut logs = Vec::new();
        for (group, it) in replicas(node) {
            let (generation, holders) = (it.seats().generation, it.seats().servers.map(|id| id.0));
            let role = if it.leads() {
                "leads"
            } else if it.joined() {
                "joined"
            } else {
                "out"
            };
            let (term, exclusions) = (it.term(), Vec::from_iter(it.exclusions()));
            state +=
                &format!("; {group:?} {generation}:{holders:?} {role}, term {term} {exclusions:?}");
            state.extend(it.wait().map(|wait| format!(" waits for {wait:?}")));
            logs.push((it.last().term, it.last().index));
        }
        if state != self.servers[server].traced {
            self.note(format_args!("server {server} has {state}; logs end at {logs:?}"));
            self.servers[server].traced = state;
        }
    }
}
