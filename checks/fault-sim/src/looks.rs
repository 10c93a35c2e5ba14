//! Runs in which keys are hot, so that reads go by looks. Forwarders die, freeze and restart as they work, and whatever
//! is said about looks may be overtaken.

use huddle_base::probe;
use huddle_node::HeatConfig;
use huddle_wire::Placement;
use huddle_wire::looks::{LookBody, LookMessage};
use huddle_wire::peer::{Output, PeerMessage};
use rand::Rng;

use crate::network::Process;
use crate::scenario::{Scenario, pick};
use crate::world::{MILLISECOND, Micros, SECOND, World};

#[derive(Default)]
pub(crate) struct Looks {
    next_ambush_at: Micros,
}

impl Looks {
    pub fn plan(scenario: &mut Scenario) -> Self {
        scenario.settings.placement = Placement::Adaptive;
        scenario.fault_phase = scenario.fault_phase.min(12 * SECOND);
        Self::default()
    }
}

impl World {
    /// One or two revocations make a key hot, and a few reads keep it so. So keys go back and forth.
    pub fn heat_config(&self, server: usize) -> HeatConfig {
        let (reads_min, revocations_min) = [(2.0, 0.5), (20.0, 0.5), (1000.0, 1.5)][server % 3];
        match self.looks {
            Some(_) => HeatConfig { reads_min, revocations_min, busy_share: 0.0 },
            None => HeatConfig::default(),
        }
    }

    /// Call it before a server's output leaves.
    pub fn ambush_forwarder(&mut self, output: &Output) {
        let Output::Peer(to, PeerMessage::Look(LookMessage { body: LookBody::Forward(_), .. })) =
            output
        else {
            return;
        };
        let forwarder = to.0 as usize;
        if self.looks.as_ref().is_none_or(|it| self.now < it.next_ambush_at)
            || self.servers.get(forwarder).is_none_or(|it| it.node.is_none())
            || !self.should_inject(0.01)
        {
            return;
        }
        let span = pick(&mut self.random, &[10, 100, 1000]) * MILLISECOND;
        if self.has_freezes && self.random.random() {
            probe::hit("sim: a forwarder froze");
            self.freeze(Process::Server(forwarder), self.now + span);
        } else {
            probe::hit("sim: a forwarder crashed");
            self.crash_server(forwarder, span);
        }
        self.note(format_args!("an ambush of the forwarder {to}, for {span}"));
        self.tally.faults += 1;
        self.looks = Some(Looks { next_ambush_at: self.now + span + 2 * SECOND });
    }

    /// How much longer a message between servers takes.
    pub fn delay_of_looks(&mut self, message: &PeerMessage) -> Micros {
        match matches!(message, PeerMessage::Look(_)) && self.should_inject(0.2) {
            true => self.random.random_range(0..60 * MILLISECOND),
            false => 0,
        }
    }
}
