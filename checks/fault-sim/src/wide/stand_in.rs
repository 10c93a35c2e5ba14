//! A second machine takes the id of a server that still runs, as when an orchestrator gives up on
//! a frozen one. It has an address of its own, or the same.
//!
//! A machine's number is its server's id, except for the last machine, which is kept for this. At
//! the plot's end an operator stops one of the two.

use std::collections::BTreeSet;

use huddle_base::probe;
use huddle_wire::ServerEntry;
use rand::Rng;

use crate::folder::Backup;
use crate::network::Process;
use crate::servers::entry;
use crate::world::{Event, MILLISECOND, World};

pub(super) struct StandIn {
    /// The machine whose id it has.
    first: usize,
    has_own_address: bool,
    /// Who still reaches the first machine at a shared address, as through an open connection.
    reach_first: BTreeSet<Process>,
}

impl World {
    /// The machine that stands in, if one does.
    pub(super) fn stand_in(&self) -> Option<usize> {
        self.wide.as_ref()?.stand_in.as_ref().map(|_| self.scenario.servers())
    }

    /// Whether this machine and another have one id.
    pub(super) fn shares_id(&self, machine: usize) -> bool {
        let stand_in = self.wide().stand_in.as_ref();
        stand_in.is_some_and(|it| it.first == self.id_of(machine))
    }

    /// The id with which a machine runs, or ran last.
    pub fn id_of(&self, machine: usize) -> usize {
        self.servers[machine].entry.id.0 as usize
    }

    /// The machine that a process reaches when it calls a server at the address that it knows.
    pub fn machine_reached(&self, caller: Process, id: usize) -> usize {
        let stand_in = self.wide.as_ref().and_then(|it| it.stand_in.as_ref());
        let Some(stand_in) = stand_in.filter(|it| it.first == id) else { return id };
        let second = self.scenario.servers();
        if stand_in.has_own_address {
            let ServerEntry { id: server, peer_address, .. } = &self.servers[second].entry;
            let known = match caller {
                Process::Server(it) => {
                    self.servers[it].node.as_ref().and_then(|it| it.peer_address(*server))
                }
                Process::Router(it) => (self.routers[it].router.as_ref())
                    .and_then(|it| Some(it.map().server(*server)?.peer_address.as_str())),
            };
            return if known == Some(peer_address) { second } else { id };
        }
        let answers = |&machine: &usize| {
            let is_cut =
                matches!(caller, Process::Server(it) if self.loses_everything(it, machine));
            self.servers[machine].node.is_some() && !is_cut
        };
        let in_turn =
            if stand_in.reach_first.contains(&caller) { [id, second] } else { [second, id] };
        in_turn.into_iter().find(answers).unwrap_or(id)
    }

    /// Its disk is empty or old, so the server's groups can have no other bad one meanwhile.
    pub(super) fn start_stand_in(&mut self, first: usize) {
        let is_old = self.random.random_bool(0.2);
        let backup = if is_old { self.servers[first].backup.clone() } else { Backup::default() };
        if self.stand_in().is_some() || !self.claim_bad_disk(first, &backup) {
            return;
        }
        let (second, has_own_address) = (self.scenario.servers(), self.random.random());
        probe::hit(match has_own_address {
            true => "sim: a stand-in at another address",
            false => "sim: a stand-in at the same address",
        });
        let place = if has_own_address { second } else { first };
        let id = entry(first).id;
        let host = &mut self.servers[second];
        host.entry = ServerEntry { id, ..entry(place) };
        (host.is_kept_down, host.backup) = (false, backup.clone());
        host.folder.replace(backup.restore());
        self.checks.durability.hand_over(first, second);
        self.wide_mut().stand_in =
            Some(StandIn { first, has_own_address, reach_first: BTreeSet::new() });
        self.schedule_within(20 * MILLISECOND, Event::Start(Process::Server(second)));
    }

    pub(super) fn redraw_routes(&mut self) {
        if self.stand_in().is_some() {
            let callers = self.processes().into_iter().filter(|_| self.random.random()).collect();
            self.wide_mut()
                .stand_in
                .iter_mut()
                .for_each(|it| it.reach_first = BTreeSet::clone(&callers));
        }
    }

    /// Either the first machine goes on without a restart, or the stand-in's folder takes its place.
    pub(super) fn stop_one_of_two_machines(&mut self) {
        let second = self.scenario.servers();
        let first = self.id_of(second);
        self.crash_server(second, MILLISECOND);
        self.servers[second].is_kept_down = true;
        let folder = self.servers[second].folder.take();
        if self.random.random() {
            self.crash_server(first, 20 * MILLISECOND);
            self.servers[first].folder.replace(folder);
            self.wide_mut().bad_disks.lose_claims(first, first);
            self.wide_mut().bad_disks.move_claims(second, first);
        }
        self.wide_mut().bad_disks.lose_claims(second, first);
        self.wide_mut().stand_in = None;
        self.note_superseded(first);
    }
}
