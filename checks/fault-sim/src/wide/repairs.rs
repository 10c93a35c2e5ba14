//! An operator repairs a group that has lost two disks, or a coordinator that has lost all three.
//!
//! It does so only where the guide promises that nothing is lost: the overridden disk has every
//! command that was applied. So every check stays in force.

use std::sync::Arc;

use huddle_base::probe;
use huddle_wire::control::Control;
use huddle_wire::{Group, Map, RequestId, ServerId};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::checks::Checked;
use crate::checks::entries::replicas;
use crate::checks::survival::{groups, holders};
use crate::folder::Backup;
use crate::operator::CONNECTION;
use crate::world::{MILLISECOND, SECOND, World};

/// A second apart. A host refuses for 10 s after its start.
const REBUILD_TRIES: u32 = 20;

impl World {
    /// Stops a group, empties some of its servers, and gives the override to one that keeps its disk.
    /// A third that keeps its folder counts as old until it has caught up.
    pub(super) fn override_beside_lost_disks(&mut self, kept: usize, emptied: &[usize]) {
        let Some(all) = self.holders_of(self.cast().group) else { return };
        let lost = Vec::from_iter(all.into_iter().filter(|&it| it != kept));
        let overridden = self.groups_affected(kept, &Backup::default());
        // The override acts on all of a server's disks, and each missing peer must have been stopped.
        let is_lost_with_it = |group: &Group| {
            let mut peers = self.holders_of(*group).into_iter().flatten();
            peers.all(|it| all.contains(&it))
        };
        let has_lost_two = |(group, seats)| {
            lost.iter().all(|it| holders(seats).contains(it)) && !overridden.contains(&group)
        };
        if !self.may_spoil_two(&lost)
            || !overridden.iter().all(is_lost_with_it)
            || self.newest_map().is_none_or(|map| groups(&map).any(has_lost_two))
        {
            return;
        }
        all.into_iter().for_each(|server| self.crash_server(server, 20 * MILLISECOND));
        if !overridden.iter().all(|&group| self.has_everything(kept, group)) {
            return;
        }
        probe::hit("sim: a disk with every write was overridden");
        for server in lost {
            let own = Backup::of(&self.servers[server].folder.borrow());
            self.replace_anyway(
                server,
                if emptied.contains(&server) { Backup::default() } else { own },
            );
        }
        self.servers[kept].trusts_own_disk = true;
        if overridden.contains(&Group::Coordinator) {
            self.note_coordinators_repair();
        }
        self.wide_mut().overridden.extend(overridden.into_iter().map(|group| (group, kept)));
    }

    /// The operator gives the override again where no peer has come to use it.
    pub fn override_again(&mut self) -> bool {
        let Some(wide) = &self.wide else { return false };
        let is_unused = |&(&group, &kept): &(&Group, &usize)| {
            let is_as_left = |it| self.went_bad(it, group) != (it == kept);
            !self.has_led(group)
                && self.holders_of(group).is_some_and(|it| it.into_iter().all(is_as_left))
        };
        let Some((_, &kept)) = wide.overridden.iter().find(is_unused) else { return false };
        probe::hit("sim: the override was given again");
        self.crash_server(kept, MILLISECOND);
        self.servers[kept].trusts_own_disk = true;
        true
    }

    /// The operator gives the override at each start, until a peer has joined. After that the disk
    /// could fall behind.
    pub fn note_override_used(&mut self, server: usize) {
        let Some(node) = self.servers[server].node.as_ref().filter(|_| self.wide.is_some()) else {
            return;
        };
        let joined =
            replicas(node).filter(|&(group, it)| it.joined() && self.went_bad(server, group));
        let peers = joined.flat_map(|(_, it)| holders(it.seats())).filter(|&it| it != server);
        for peer in Vec::from_iter(peers) {
            if std::mem::take(&mut self.servers[peer].trusts_own_disk) {
                probe::hit("sim: a peer joined an overridden disk");
            }
        }
    }

    /// After the faults, the operator goes on with a rebuild that was refused or left half done.
    pub fn finish_rebuild(&mut self) -> Checked {
        let is_owed = self.wide.as_ref().is_some_and(|wide| wide.owes_rebuild);
        if is_owed { self.rebuild_coordinator() } else { Ok(()) }
    }

    /// The coordinator's three disks are lost, and its hosts keep those of their cells.
    pub(super) fn lose_coordinator(&mut self) {
        let hosts = self.holders_of(Group::Coordinator);
        let Some(hosts) = hosts.filter(|it| self.may_spoil_two(&it[..2])) else { return };
        probe::hit("sim: the coordinator's disks were lost");
        self.wide_mut().owes_rebuild = true;
        for host in hosts {
            self.crash_server(host, 20 * MILLISECOND);
            self.servers[host].folder.borrow_mut().disks.remove(&Group::Coordinator);
            self.wide_mut().bad_disks.spoilt.insert((host, Group::Coordinator));
        }
    }

    /// As `huddle admin rebuild-coordinator`, which is tried until it isn't refused.
    pub(super) fn rebuild_coordinator(&mut self) -> Checked {
        for _ in 0..REBUILD_TRIES {
            if self.has_rebuilt_leader() {
                self.wide_mut().owes_rebuild = false;
                break;
            }
            let Some(map) = self.rebuilt_map() else {
                self.run_for(SECOND)?;
                continue;
            };
            for host in holders(map.coordinator) {
                let (id, map) = (RequestId(self.tally.steps), map.clone());
                let (version, order) = (map.version, Control::RebuildCoordinator { id, map });
                self.step_server(host, |node, now| node.handle_control(now, CONNECTION, order))?;
                if self.running_map(host).is_none_or(|it| it.version < version) {
                    break;
                }
                self.wide_mut().owes_rebuild = true;
                self.note_coordinators_repair();
                probe::hit("sim: a host began a rebuilt coordinator");
                self.note(format_args!("server {host} begins a rebuilt coordinator"));
                self.run_for(2 * self.scenario.latency_max)?;
            }
            self.run_for(SECOND)?;
        }
        Ok(())
    }

    fn note_coordinators_repair(&mut self) {
        let (cells, wide) = (self.newest_map().map_or(0, |it| it.cells.len()), self.wide_mut());
        wide.cells_at_repair = wide.cells_at_repair.max(cells);
    }

    fn has_rebuilt_leader(&self) -> bool {
        let Some(map) = self.newest_map().filter(|it| it.is_rebuilt()) else { return false };
        let mut hosts = self.nodes().filter_map(|(it, _)| self.replica(it, Group::Coordinator));
        hosts.any(|it| it.leads() && it.seats() == map.coordinator)
    }

    /// The first map of a new coordinator, unless the client would refuse or the guide forbids it.
    fn rebuilt_map(&mut self) -> Option<Arc<Map>> {
        let maps = (0..self.scenario.servers()).filter_map(|it| self.running_map(it));
        let map = Map::newest_of(&Vec::from_iter(maps.cloned()))?;
        let listed = map.servers.iter().map(|it| it.id.0 as usize);
        let mut running = Vec::from_iter(listed.filter(|&it| self.running_map(it).is_some()));
        let is_led = |(group, seats)| {
            let up = Vec::from_iter(holders(seats).into_iter().filter(|it| running.contains(it)));
            up.len() >= 2
                && up.iter().any(|&it| self.replica(it, group).is_some_and(|it| it.leads()))
        };
        let is_out_of_reach = |server| {
            !self.went_bad(server, Group::Coordinator)
                && self.replica(server, Group::Coordinator).is_some_and(|it| it.joined())
        };
        let stopped =
            holders(map.coordinator).into_iter().filter(|&it| self.servers[it].is_kept_down);
        if (stopped.count() < 2 && !self.wide().owes_rebuild)
            || self.stand_in().is_some()
            || self.has_revival()
            || (0..self.scenario.servers()).filter(|&it| is_out_of_reach(it)).count() >= 2
            || !groups(&map).filter(|it| it.0 != Group::Coordinator).any(is_led)
        {
            return None;
        }
        running.shuffle(&mut self.random);
        running.sort_by_key(|it| holders(map.coordinator).contains(it));
        let hosts = running.first_chunk::<3>()?.map(|it| ServerId(it as u32));
        Some(Arc::new(map.with_new_coordinator(hosts, self.random.random())))
    }

    fn running_map(&self, server: usize) -> Option<&Arc<Map>> {
        let host = &self.servers[server];
        host.node.as_ref().filter(|_| host.paused_until <= self.now)?.map()
    }
}
