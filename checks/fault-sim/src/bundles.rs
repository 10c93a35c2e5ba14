//! Runs in which servers hold bundles. Ledgers would buy few in so short a time, so an operator orders them.

use huddle_node::{BundleConfig, BundleMemory, Node};
use huddle_wire::control::Control;
use huddle_wire::{MoveBudget, RequestId};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::checks::Checked;
use crate::operator::CONNECTION;
use crate::scenario::{Scenario, pick};
use crate::world::{MILLISECOND, Micros, World};

/// The mean time between two orders.
pub(crate) const ORDER_GAP: Micros = 120 * MILLISECOND;
const HOLDERS: usize = 3;

/// Pages are so short that a few keys make several. Every other server has even a lone reader wait for a new value.
pub(crate) fn config(server: usize) -> BundleConfig {
    let misses_max = [0, BundleConfig::default().misses_max][server % 2];
    BundleConfig { memory: BundleMemory::Bytes(1 << 20), list_page_copies: 2, misses_max }
}

/// In three seeds of four, the budget doesn't soon put an end to copies. One in three has zones, and all its
/// routers but the first know theirs.
pub(crate) fn plan(scenario: &mut Scenario, seed: u64) {
    if !seed.is_multiple_of(4) {
        scenario.settings.move_budget = MoveBudget::Items(60_000);
    }
    scenario.has_zones = seed.is_multiple_of(3) && !scenario.replaces;
    for router in (1..scenario.routers.len()).filter(|_| scenario.has_zones) {
        scenario.routers[router].domain = Some(scenario.domain(router).into());
    }
}

impl World {
    /// Asks every leader to copy some keys to one server.
    pub fn order_bundle(&mut self) -> Checked {
        let Some(map) = self.newest_map() else { return Ok(()) };
        let seated = map.live_cells().flat_map(|(_, cell)| cell.seats.servers);
        // Only a few are holders, so that routers come back to each.
        let seated = seated.step_by(2).take(HOLDERS);
        let Some(holder) = seated.choose(&mut self.random) else { return Ok(()) };
        let odds = pick(&mut self.random, &[0.5, 1.0]);
        let keys = self.clients.keys.iter().filter(|_| self.random.random_bool(odds));
        let (id, keys) = (RequestId(self.tally.steps), keys.cloned().collect());
        self.tell_leaders(&Control::Copy { id, holder, keys })
    }

    pub fn tell_leaders(&mut self, order: &Control) -> Checked {
        self.note(format_args!("operator -> leaders: {order:?}"));
        let leads = |node: &Node| node.cell().is_some_and(|cell| cell.replica().leads());
        let awake = self.nodes().filter(|&(at, _)| self.servers[at].paused_until <= self.now);
        for server in Vec::from_iter(awake.filter(|(_, node)| leads(node)).map(|(at, _)| at)) {
            self.step_server(server, |node, now| {
                node.handle_control(now, CONNECTION, order.clone())
            })?;
        }
        Ok(())
    }
}
