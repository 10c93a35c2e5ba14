//! Machines that are paused with their clocks, as a virtual machine may be: one alone, or several
//! servers and routers together. They wake with leases and copies that seem to hold.

use huddle_base::probe;
use huddle_router::Reads;
use rand::Rng;

use crate::network::Process;
use crate::scenario::{Scenario, pick};
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

/// Makes sure that two routers may read at any replica, and so from bundles.
pub(crate) fn plan(scenario: &mut Scenario) {
    scenario.routers.iter_mut().take(2).for_each(|router| router.reads = Reads::AnyReplica);
}

impl World {
    pub fn freeze_some(&mut self) {
        let frozen = self.choose_frozen();
        let until = self.now + self.random.random_range(300 * MILLISECOND..3 * SECOND);
        self.note(format_args!("{frozen:?} freeze until {until}"));
        self.tally.faults += 1;
        self.freeze_together(&frozen, until);
    }

    pub fn freeze_together(&mut self, frozen: &[Process], until: Micros) {
        frozen.iter().for_each(|&process| self.freeze(process, until));
        // What would tell them that time has passed may be slow to come.
        let deaf_until = until + pick(&mut self.random, &[0, 100, 400]) * MILLISECOND;
        for other in (0..self.servers.len()).map(Process::Server) {
            let deaf = frozen.iter().filter(|_| !frozen.contains(&other));
            self.network.cuts.extend(deaf.map(|&it| ((other, it), deaf_until)));
        }
        for key in 0..self.clients.keys.len() {
            let at = until + self.random.random_range(0..100 * MILLISECOND);
            self.schedule(at, Event::FollowUpRead(key));
        }
    }

    fn choose_frozen(&mut self) -> Vec<Process> {
        let server = Process::Server(self.victim());
        let router = Process::Router(self.random.random_range(0..self.routers.len()));
        let (name, frozen) = match self.random.random_range(0..5) {
            0 => ("sim: a server froze", vec![server]),
            1 => ("sim: a router froze", vec![router]),
            2 => ("sim: a server and a router froze", vec![server, router]),
            3 => ("sim: a server and the first router froze", vec![server, Process::Router(0)]),
            _ => {
                let mut some = self.processes();
                some.retain(|_| self.random.random_bool(0.4));
                ("sim: many froze together", some)
            }
        };
        probe::hit(name);
        frozen
    }

    pub fn freeze(&mut self, process: Process, until: Micros) {
        let Process::Router(router) = process else { return self.stop_clock(process, until) };
        self.family(router).into_iter().for_each(|it| self.stop_clock(Process::Router(it), until));
    }

    fn stop_clock(&mut self, process: Process, until: Micros) {
        let (clock, paused_until) = match process {
            Process::Server(server) => {
                let host = &mut self.servers[server];
                let cell =
                    host.node.as_ref().and_then(|node| node.status(host.clock.read(self.now)).cell);
                if cell.is_some_and(|it| it.bundles.copies > 0) {
                    probe::hit("sim: a holder froze with copies");
                }
                (&mut host.clock, &mut host.paused_until)
            }
            Process::Router(router) => {
                let host = &mut self.routers[router];
                (&mut host.clock, &mut host.paused_until)
            }
        };
        (*clock, *paused_until) = (clock.stopped(self.now, until), until.max(*paused_until));
    }
}
