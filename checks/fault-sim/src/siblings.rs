//! Routers that are threads of one process. They share what servers have told any of them, and a
//! clock. They crash and freeze together, but each may be paused or cut off alone.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Wake;

use huddle_base::probe;
use rand::Rng;

use crate::scenario::Scenario;
use crate::world::{MILLISECOND, Micros, World};

/// A thread that a sibling wakes runs within this.
const WAKE_DELAY_MAX: Micros = 300;

/// Whether a sibling has woken a router that has yet to run.
#[derive(Default)]
pub(crate) struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

/// Routers 2 and 3 are siblings of router 0. Their operations must overlap, to share anything.
pub(crate) fn plan(scenario: &mut Scenario) {
    scenario.routers.truncate(2);
    scenario.routers.resize(4, scenario.routers[0].clone());
    scenario.operation_gap = (scenario.operation_gap / 4).max(5 * MILLISECOND);
}

impl World {
    /// The routers of one process, beginning with its first.
    pub fn family(&self, router: usize) -> Vec<usize> {
        if self.has_siblings && router != 1 { vec![0, 2, 3] } else { vec![router] }
    }

    pub fn wake_siblings(&mut self, router: usize) {
        for sibling in self.family(router) {
            if self.routers[sibling].woken.0.swap(false, Relaxed) {
                probe::hit("sim: a router was woken by a sibling");
                let at = self.now + self.random.random_range(0..WAKE_DELAY_MAX);
                self.wake_router_at(sibling, at);
            }
        }
    }
}
