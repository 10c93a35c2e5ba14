//! Founding, and what can go wrong with it.
//!
//! Every run is founded by the production `init` logic, whose orders may be late or lost. In some
//! runs, two operators run it at once while servers crash at its steps, and a disk may be emptied.
//! Later, `init` may be run again by mistake. Some runs end with all three first hosts emptied at
//! once, which may cost any number of answers, but no wrong one.

use std::time::Duration;

use huddle_base::probe;
use huddle_node::init::{LISTEN_TIME, Obstacle, Step, next_step};
use huddle_wire::Group;
use huddle_wire::control::Control;
use huddle_wire::founding::{Affiliation, ClusterId};
use rand::Rng;

use crate::checks::Checked;
use crate::folder::{Backup, Folder};
use crate::network::Process;
use crate::operator::CONNECTION;
use crate::scenario::pick;
use crate::world::{Event, MILLISECOND, Micros, SECOND, World};

/// How long faults are aimed at a founding. Without them it takes about half a second.
const FOUNDING_FAULTS_SPAN: Micros = 3 * SECOND;
/// How long the emptied hosts are watched: longer than `init` listens, and a founding takes.
const EMPTIED_HOSTS_WATCH: Micros = 8 * SECOND;

impl World {
    /// Starts `init`. A founding with faults also runs to its end here, before the fault phase.
    pub fn begin_founding(&mut self) -> Checked {
        // The first run needn't listen for an earlier cluster, since there is none.
        self.schedule_within(100 * MILLISECOND, Event::Init(Duration::ZERO));
        if !self.scenario.has_founding_faults {
            return Ok(());
        }
        self.schedule_within(100 * MILLISECOND, Event::Init(Duration::ZERO));
        self.is_injecting_founding_faults = true;
        while self.now < FOUNDING_FAULTS_SPAN && !self.checks.identity.init_has_succeeded() {
            let gap = self.random.random_range(0..600 * MILLISECOND);
            self.run_for(gap)?;
            self.inject_founding_fault()?;
        }
        self.is_injecting_founding_faults = false;
        Ok(())
    }

    /// Takes one step of a run of `init`, and schedules the next unless it has succeeded.
    pub fn step_init(&mut self, listen_time: Duration) -> Checked {
        let seeds = self.scenario.hosts.iter().map(|&host| &self.servers[host]);
        let statuses: Vec<_> = seeds
            .filter(|seed| seed.paused_until <= self.now)
            .filter_map(|seed| Some(seed.node.as_ref()?.founding_status(seed.clock.read(self.now))))
            .collect();
        let step = next_step(&statuses, ClusterId(self.random.random()), listen_time);
        self.note(format_args!("init: {step:?}"));
        match step {
            Step::Done(cluster_id) => return self.checks.identity.note_init_succeeded(cluster_id),
            Step::Wait(_) => {}
            Step::Send(orders) => {
                orders
                    .into_iter()
                    .for_each(|(host, order)| self.send_order(host.0 as usize, order));
            }
            Step::Refuse(obstacle) => self.clear_obstacle(obstacle),
        }
        self.schedule_within(100 * MILLISECOND, Event::Init(listen_time));
        Ok(())
    }

    fn send_order(&mut self, host: usize, order: Control) {
        let odds = if self.is_injecting_founding_faults { 0.2 } else { 0.0 };
        if !self.should_inject(odds) {
            let delay_max =
                if self.should_inject(odds) { SECOND } else { self.scenario.latency_max };
            self.schedule_within(delay_max, Event::InitOrder(host, Box::new(order)));
        }
    }

    pub fn deliver_order(&mut self, host: usize, order: Control) -> Checked {
        if self.servers[host].paused_until > self.now {
            return Ok(());
        }
        self.step_server(host, |node, now| node.handle_control(now, CONNECTION, order))
    }

    /// The operator does what `init` says, or else runs it again later.
    fn clear_obstacle(&mut self, obstacle: Obstacle) {
        probe::hit("sim: init refused");
        if matches!(obstacle, Obstacle::IdsDiffer(..)) && self.checks.identity.founded().is_none() {
            probe::hit("sim: two runs of init left two ids");
            self.scenario
                .hosts
                .into_iter()
                .for_each(|host| self.empty_folder(host, 100 * MILLISECOND));
        }
    }

    /// Runs `init` on a cluster that exists. That is safe while any first host has its folder.
    pub fn run_init_by_mistake(&mut self) {
        let is_member = |&host: &usize| {
            let affiliation = self.servers[host].folder.borrow().affiliation;
            self.checks.identity.founded().map(Affiliation::Member) == Some(affiliation)
        };
        if self.scenario.hosts.iter().any(is_member) {
            probe::hit("sim: init was run again");
            self.schedule_within(MILLISECOND, Event::Init(LISTEN_TIME));
        }
    }

    fn inject_founding_fault(&mut self) -> Checked {
        let host = pick(&mut self.random, &self.scenario.hosts);
        if self.random.random_bool(0.7) {
            return self.inject_fault();
        }
        // Of a coordinator that has started, only one disk may be bad.
        let is_sound =
            |&peer: &usize| self.checks.current_disks.contains(&(peer, Group::Coordinator));
        let current_peers =
            self.scenario.hosts.into_iter().filter(|&peer| peer != host).filter(is_sound).count();
        if current_peers != 1 && self.checks.identity.founded().is_none() {
            probe::hit("sim: a host was emptied during the founding");
            self.tally.faults += 1;
            self.empty_folder(host, 300 * MILLISECOND);
        }
        Ok(())
    }

    /// May crash a server whose folder has just changed its affiliation, and says whether it did.
    pub fn crash_at_founding_step(&mut self, server: usize) -> bool {
        if !(self.is_injecting_founding_faults && self.should_inject(0.3)) {
            return false;
        }
        let folder = self.servers[server].folder.clone();
        probe::hit(match folder.borrow().affiliation {
            Affiliation::Member(_) => "sim: a crash on becoming a member",
            _ => "sim: a crash on taking init's id",
        });
        self.tally.faults += 1;
        // The map is saved after the identity.
        folder.borrow_mut().map = None;
        folder.borrow_mut().synced_map = None;
        self.crash_server(server, 300 * MILLISECOND);
        true
    }

    /// Empties the three first hosts, and perhaps a whole cell. `init` may then be run too.
    pub fn empty_first_hosts(&mut self) -> Checked {
        probe::hit("sim: the first hosts were emptied");
        let rest_of_a_cell = self.random.random_bool(0.5).then_some(4);
        for server in self.scenario.hosts.into_iter().chain(rest_of_a_cell) {
            self.empty_folder(server, 500 * MILLISECOND);
        }
        // For a moment they hear only each other.
        let until = self.now + self.random.random_range(0..1500 * MILLISECOND);
        for member in (0..self.servers.len()).filter(|server| !self.scenario.hosts.contains(server))
        {
            let cuts = self
                .scenario
                .hosts
                .map(|host| ((Process::Server(member), Process::Server(host)), until));
            self.network.cuts.extend(cuts);
        }
        if self.random.random() {
            self.schedule_within(500 * MILLISECOND, Event::Init(LISTEN_TIME));
        }
        self.run_for(EMPTIED_HOSTS_WATCH)?;
        self.crash_router(0);
        self.run_for(SECOND)?;
        self.try_reading_everything()
    }

    fn empty_folder(&mut self, server: usize, down_for: Micros) {
        self.checks.current_disks.retain(|&(at, _)| at != server);
        self.crash_server(server, down_for);
        self.servers[server].folder.replace(Folder::default());
        // Its backup may have an id that no cluster ever gets, and would then be a foreign folder.
        self.servers[server].backup = Backup::default();
    }
}
