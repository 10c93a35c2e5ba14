//! Runs in which most queries are overtaken: keys are written every few milliseconds, and requests are slow.

use rand::Rng;

use crate::scenario::Scenario;
use crate::world::{MILLISECOND, Micros, SECOND, World};

/// One router's open queries share no key, so only more routers make more queries overlap.
const ROUTERS: usize = 6;
/// Requests and stamps are often up to this late.
pub(crate) const DELAY_MAX: Micros = 20 * MILLISECOND;

/// The run is short, since it has so many operations.
pub(crate) fn plan(scenario: &mut Scenario) {
    scenario.routers = scenario.routers.iter().cycle().take(ROUTERS).cloned().collect();
    (scenario.operation_gap, scenario.write_odds) = (MILLISECOND, 0.4);
    scenario.fault_phase = 3 * SECOND;
    scenario.latency_max = scenario.latency_max.min(2000);
    scenario.sync_max = scenario.sync_max.min(5000);
    scenario.settings.capacity_bytes = 1 << 20;
}

impl World {
    /// Every third server remembers only its last change or two, so that it often meets a gap.
    pub fn history_bytes(&self, server: usize) -> usize {
        let is_forgetful = self.has_hot_keys && server % 3 == server / 3 % 3;
        if is_forgetful { 800 } else { huddle_cell::HISTORY_BYTES_DEFAULT }
    }

    pub fn delay_of_request(&mut self) -> Micros {
        match self.has_hot_keys && self.should_inject(0.3) {
            true => self.random.random_range(0..DELAY_MAX),
            false => 0,
        }
    }
}
