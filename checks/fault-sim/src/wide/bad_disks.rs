//! Which folders may go bad. The rule is the user's, and not what the code can bear: of a group's
//! *own* disks, one may be old or empty at a time.
//!
//! - A successor's empty disk isn't a bad one. Until it has caught up, the seat's disk is the former
//!   holder's, whether that server runs or not.
//! - After that a former member may be emptied at will, or survive without knowing. If it is
//!   restored from when it had the seat, it is the one bad disk until it has heard.

use std::collections::{BTreeMap, BTreeSet};

use huddle_wire::{Group, Map, ServerId, probe};

use crate::checks::survival::groups;
use crate::folder::{Backup, Folder};
use crate::world::{MILLISECOND, Micros, World};

#[derive(Default)]
pub(super) struct BadDisks {
    /// The latest generation of seats in which each server has taken part in each group.
    joined: BTreeMap<(usize, Group), u64>,
    /// Servers that haven't caught up since their folder went bad.
    spoilt: BTreeSet<(usize, Group)>,
    /// A server that had a stand-in is sound only once it has caught up with so many entries.
    lacking: BTreeMap<(usize, Group), u64>,
    /// The folders of two servers that were emptied at once.
    set_aside: Vec<(usize, Folder)>,
}

impl World {
    /// Notes what a machine that has just worked takes part in.
    pub fn note_joins(&mut self, machine: usize) {
        if self.wide.is_none() {
            return;
        }
        let (server, shares_id) = (self.id_of(machine), self.shares_id(machine));
        let (Some(node), Some(wide)) = (&self.servers[machine].node, &mut self.wide) else {
            return;
        };
        let disks = &mut wide.bad_disks;
        for (group, replica) in crate::checks::entries::replicas(node).filter(|it| it.1.joined()) {
            let generation = disks.joined.entry((server, group)).or_default();
            *generation = replica.seats().generation.max(*generation);
            let needed = disks.lacking.get(&(server, group)).copied().unwrap_or(0);
            let is_level = needed == 0 || replica.applied() >= needed;
            if !shares_id && is_level {
                disks.spoilt.remove(&(server, group));
            }
        }
    }

    /// Replaces a server's folder, if no other disk of its groups is bad.
    pub fn spoil(&mut self, server: usize, backup: Backup, down_for: Micros) -> Option<Folder> {
        if server >= self.scenario.servers()
            || self.shares_id(server)
            || !self.claim_bad_disk(server, &backup)
        {
            return None;
        }
        let map = self.newest_map()?;
        let is_empty = backup.images.is_empty();
        if groups(&map).any(|(group, _)| {
            self.seat_in_transit(group).is_some() && self.is_spoilt(server, group)
        }) {
            probe::hit(if is_empty {
                "sim: an empty disk while a seat moves"
            } else {
                "sim: an old disk while a seat moves"
            });
        }
        if map.cell_of(ServerId(server as u32)).is_none() && is_empty {
            probe::hit("sim: a server without a seat was emptied");
        }
        self.note(format_args!(
            "server {server} gets the folder of {:?}",
            backup.map.as_ref().map(|it| it.version)
        ));
        self.crash_server(server, down_for);
        Some(self.servers[server].folder.replace(backup.restore()))
    }

    /// Counts a server's disks as bad from now on, unless one would be its group's second.
    pub(super) fn claim_bad_disk(&mut self, server: usize, backup: &Backup) -> bool {
        let affected = self.groups_affected(server, backup);
        let may = self.newest_map().is_some()
            && affected.iter().all(|&it| self.are_sound_but(it, &[server]));
        if may {
            self.wide_mut().bad_disks.spoilt.extend(affected.into_iter().map(|it| (server, it)));
        }
        may
    }

    /// The server's stand-in has stopped. Whichever disk goes on may lack what the other saved.
    pub(super) fn note_superseded(&mut self, server: usize) {
        for group in self.groups_affected(server, &Backup::default()) {
            let wide = self.wide_mut();
            wide.bad_disks.spoilt.insert((server, group));
            wide.bad_disks.lacking.insert((server, group), wide.entries.last_index(group) + 1);
        }
    }

    /// Two empty disks can be noticed, so the group must wait, and answer nothing wrongly.
    pub(super) fn empty_both(&mut self, servers: &[usize]) {
        let affected = |&server: &usize| self.groups_affected(server, &Backup::default());
        let affected = BTreeSet::from_iter(servers.iter().flat_map(affected));
        let is_settled =
            |&it: &Group| self.are_sound_but(it, &[]) && self.seat_in_transit(it).is_none();
        if servers.len() != 2 || self.stand_in().is_some() || !affected.iter().all(is_settled) {
            return;
        }
        probe::hit("sim: two disks were emptied at once");
        self.tally.faults += 1;
        for &server in servers {
            self.crash_server(server, 20 * MILLISECOND);
            let folder = self.servers[server].folder.take();
            self.wide_mut().bad_disks.set_aside.push((server, folder));
        }
    }

    /// The operator finds the two folders again. One that a server has done without is left.
    pub(super) fn bring_folders_back(&mut self) {
        for (server, folder) in std::mem::take(&mut self.wide_mut().bad_disks.set_aside) {
            self.crash_server(server, 20 * MILLISECOND);
            self.servers[server].folder.replace(folder);
        }
    }

    /// The groups that rely on the server's folder, or that the backup would take it back to.
    fn groups_affected(&self, server: usize, backup: &Backup) -> BTreeSet<Group> {
        let Some(map) = self.newest_map() else { return BTreeSet::new() };
        let relies = |&group: &Group| {
            is_seated(&map, server, group)
                || self.seat_in_transit(group).is_some_and(|it| it.0 == server)
        };
        let present = groups(&map).map(|(group, _)| group).filter(relies);
        let past = backup.map.iter().flat_map(|map| {
            groups(map).map(|(group, _)| group).filter(|&group| is_seated(map, server, group))
        });
        present.chain(past).collect()
    }

    /// Whether the group has started, and no disk but those of `excepted` is bad.
    fn are_sound_but(&self, group: Group, excepted: &[usize]) -> bool {
        let disks = &self.wide().bad_disks;
        let in_transit = self.seat_in_transit(group);
        let has_taken_part = |server| disks.joined.contains_key(&(server, group));
        let has_disk = |holder: usize| match in_transit.filter(|it| it.1 == holder) {
            Some((former, _)) => self.took_part_in_last_seats(former, group),
            None => has_taken_part(holder),
        };
        let mut others = (0..self.scenario.servers()).filter(|it| !excepted.contains(it));
        disks.set_aside.is_empty()
            && self.holders_of(group).into_iter().flatten().all(has_disk)
            && !others.any(|it| self.is_spoilt(it, group))
    }

    fn took_part_in_last_seats(&self, former: usize, group: Group) -> bool {
        let joined = self.wide().bad_disks.joined.get(&(former, group));
        joined.is_some_and(|&it| it >= self.seated_since(former, group).map_or(0, |it| it.0))
    }

    fn is_spoilt(&self, server: usize, group: Group) -> bool {
        let saved_map = self.servers[server].folder.borrow().synced_map.clone();
        let matters = self.groups_affected(server, &Backup { map: saved_map, ..Backup::default() });
        self.wide().bad_disks.spoilt.contains(&(server, group))
            && (matters.contains(&group) || self.shares_id(server))
    }

    /// The former holder and the successor of a seat, until the successor has caught up.
    fn seat_in_transit(&self, group: Group) -> Option<(usize, usize)> {
        self.holders_of(group)?.into_iter().find_map(|holder| {
            let (_, former) = self.seated_since(holder, group)?;
            (!self.took_part_in_last_seats(holder, group)).then_some((former, holder))
        })
    }

    /// The generation in which a server last got a seat, and from whom. None for a founder's.
    fn seated_since(&self, server: usize, group: Group) -> Option<(u64, usize)> {
        let id = ServerId(server as u32);
        let history = self.checks.identity.maps().values().rev().filter_map(|map| map.seats(group));
        let mut history = history.skip_while(|seats| seats.seat_of(id).is_none());
        let mut since = history.next()?;
        let seat = since.seat_of(id)?;
        for seats in history {
            if seats.servers[seat] != id {
                return Some((since.generation, seats.servers[seat].0 as usize));
            }
            since = seats;
        }
        None
    }
}

fn is_seated(map: &Map, server: usize, group: Group) -> bool {
    map.seats(group).is_some_and(|seats| seats.servers.contains(&ServerId(server as u32)))
}
