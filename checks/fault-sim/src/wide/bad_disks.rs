//! Which folders may go bad. The rule is the user's, and not what the code can bear: of a group's
//! *own* disks, one may be old or empty at a time.
//!
//! - A successor's empty disk isn't a bad one. Until it has caught up, the seat's disk is the former
//!   holder's, whether that server runs or not.
//! - After that a former member may be emptied at will, or survive without knowing. If it is
//!   restored from when it had the seat, it is the one bad disk until it has heard.

use std::collections::{BTreeMap, BTreeSet};

use huddle_base::probe;
use huddle_wire::replica::ReplicaStatus;
use huddle_wire::{CellStage, Group, Map, Seats, ServerId};

use crate::checks::entries::replicas;
use crate::checks::survival::{groups, holders};
use crate::folder::{Backup, Folder};
use crate::world::{Micros, World};

#[derive(Default)]
pub(super) struct BadDisks {
    /// The latest generation of seats in which each server has taken part in each group.
    joined: BTreeMap<(usize, Group), u64>,
    /// Servers that haven't caught up since their folder went bad.
    pub spoilt: BTreeSet<(usize, Group)>,
    /// A server that had a stand-in is sound only once it has caught up with so many entries.
    lacking: BTreeMap<(usize, Group), u64>,
    /// Former members that were emptied when their group no longer relied on them.
    emptied_without_seat: BTreeSet<(usize, Group)>,
    /// For two servers that were restored at once, their group's third, until they have joined.
    pub thirds: BTreeMap<(usize, Group), usize>,
    /// Whether each server's last answer to a hello said that its disk had ever caught up.
    said_trusted: BTreeMap<(usize, Group), bool>,
    /// The generation of seats in which each machine's present disk has claimed a life.
    claims: BTreeMap<(usize, Group), u64>,
    /// The same for each server's disks that have since been lost.
    pub lost_claims: BTreeSet<(usize, Group, u64)>,
    /// The folders of two servers that were emptied at once.
    pub set_aside: Vec<(usize, Folder)>,
}

impl BadDisks {
    /// Nothing that is known of earlier disks holds, and all that are `seated` have yet to join.
    pub fn begin_generation(&mut self, seated: impl Iterator<Item = (usize, Group)>) {
        *self = Self { spoilt: seated.collect(), ..Self::default() };
    }

    /// The folder of a machine that ran as `server` is gone.
    pub fn lose_claims(&mut self, machine: usize, server: usize) {
        let lost = self.claims.extract_if(.., |key, _| key.0 == machine);
        self.lost_claims.extend(lost.map(|((_, group), generation)| (server, group, generation)));
    }

    /// One machine's folder goes to another.
    pub fn move_claims(&mut self, from: usize, to: usize) {
        let moved = Vec::from_iter(self.claims.extract_if(.., |key, _| key.0 == from));
        self.claims.extend(moved.into_iter().map(|((_, group), it)| ((to, group), it)));
    }
}

impl World {
    /// Notes what a machine that has just worked takes part in.
    pub fn note_joins(&mut self, machine: usize) {
        if self.wide.is_none() || self.has_revival() || !self.is_current(machine) {
            return;
        }
        let (server, shares_id) = (self.id_of(machine), self.shares_id(machine));
        let (Some(node), Some(wide)) = (&self.servers[machine].node, &mut self.wide) else {
            return;
        };
        let disks = &mut wide.bad_disks;
        let claims = replicas(node).filter(|it| it.1.life().is_some());
        disks.claims.extend(claims.map(|(group, it)| ((machine, group), it.seats().generation)));
        for (group, replica) in replicas(node).filter(|it| it.1.joined()) {
            let generation = disks.joined.entry((server, group)).or_default();
            *generation = replica.seats().generation.max(*generation);
            let needed = disks.lacking.get(&(server, group)).copied().unwrap_or(0);
            let is_level = needed == 0 || replica.applied() >= needed;
            if shares_id {
                // The group may have been formed after the stand-in began.
                disks.spoilt.insert((server, group));
            } else if is_level {
                disks.spoilt.remove(&(server, group));
                disks.emptied_without_seat.remove(&(server, group));
                disks.thirds.remove(&(server, group));
            }
        }
    }

    pub(super) fn note_answer(&mut self, server: usize, group: Group, status: ReplicaStatus) {
        self.wide_mut().bad_disks.said_trusted.insert((server, group), status.trusted);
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
        let joined = self.wide().bad_disks.joined.keys();
        let left = joined.filter(|it| it.0 == server && !self.went_bad(server, it.1) && is_empty);
        for left in Vec::from_iter(left.copied()) {
            probe::hit("sim: a former member was emptied");
            self.wide_mut().bad_disks.emptied_without_seat.insert(left);
        }
        self.note(format_args!(
            "server {server} gets the folder of {:?}",
            backup.map.as_ref().map(|it| it.version)
        ));
        self.wide_mut().bad_disks.lose_claims(server, server);
        self.crash_server(server, down_for);
        Some(self.servers[server].folder.replace(backup.restore()))
    }

    /// Counts a server's disks as bad from now on, unless one would be its group's second.
    pub(super) fn claim_bad_disk(&mut self, server: usize, backup: &Backup) -> bool {
        let affected = self.groups_affected(server, backup);
        let may = self.newest_map().is_some()
            && !self.has_revival()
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

    /// Whether the server's disk went bad, and it hasn't caught up since.
    pub(super) fn went_bad(&self, server: usize, group: Group) -> bool {
        self.wide().bad_disks.spoilt.contains(&(server, group))
    }

    /// Whether its disk went bad, and was then one that had never taken part in the group.
    pub(super) fn is_still_empty(&self, server: usize, group: Group) -> bool {
        let said_trusted = self.wide().bad_disks.said_trusted.get(&(server, group));
        let has_no_log = self.replica(server, group).is_some_and(|it| it.last_index() == 0);
        self.went_bad(server, group) && (has_no_log || said_trusted == Some(&false))
    }

    /// Whether the server was emptied after its successor had caught up.
    pub(super) fn was_emptied_without_seat(&self, server: usize, group: Group) -> bool {
        self.wide().bad_disks.emptied_without_seat.contains(&(server, group))
    }

    /// Whether one of these seats has gone to a successor that has caught up.
    pub(super) fn is_outlived(&self, group: Group, seats: Seats) -> bool {
        self.wide().bad_disks.joined.iter().any(|(&(server, it), &generation)| {
            it == group && generation > seats.generation && !holders(seats).contains(&server)
        })
    }

    /// The groups that rely on the server's folder, or that the backup would take it back to.
    pub(super) fn groups_affected(&self, server: usize, backup: &Backup) -> BTreeSet<Group> {
        let Some(map) = self.newest_map() else { return BTreeSet::new() };
        let relies = |&group: &Group| {
            is_seated(&map, server, group)
                || self.seat_in_transit(group).is_some_and(|it| it.0 == server)
        };
        let present = groups(&map).map(|(group, _)| group).filter(relies);
        let past = backup.map.iter().flat_map(|map| {
            groups(map).map(|(group, _)| group).filter(|&group| is_seated(map, server, group))
        });
        let from_founding = backup.images.keys().copied().filter(|_| backup.map.is_none());
        present.chain(past).chain(from_founding).collect()
    }

    /// Whether the group has started, and no disk but those of `excepted` is bad.
    pub(super) fn are_sound_but(&self, group: Group, excepted: &[usize]) -> bool {
        let disks = &self.wide().bad_disks;
        let in_transit = self.seat_in_transit(group);
        let has_taken_part = |server| disks.joined.contains_key(&(server, group));
        let has_disk = |holder: usize| match in_transit.filter(|it| it.1 == holder) {
            Some((former, _)) => self.took_part_in_last_seats(former, group),
            None => has_taken_part(holder),
        };
        let mut others = (0..self.scenario.servers()).filter(|it| !excepted.contains(it));
        // A cell that the map calls new holds nothing, so its seats move regardless.
        let is_new = |cell| {
            self.newest_map()
                .is_some_and(|map| map.cell(cell).is_some_and(|it| it.stage == CellStage::New))
        };
        disks.set_aside.is_empty()
            && !matches!(group, Group::Cell(cell) if is_new(cell))
            && self.holders_of(group).into_iter().flatten().all(has_disk)
            && !others.any(|it| self.is_spoilt(it, group))
    }

    pub(super) fn took_part_in_last_seats(&self, former: usize, group: Group) -> bool {
        let joined = self.wide().bad_disks.joined.get(&(former, group));
        joined.is_some_and(|&it| it >= self.seated_since(former, group).map_or(0, |it| it.0))
    }

    fn is_spoilt(&self, server: usize, group: Group) -> bool {
        let folder = self.servers[server].folder.borrow();
        let saved_map = folder.synced_map.clone();
        // A backup from the founding has the coordinator's disk, and no map.
        let is_from_founding = saved_map.is_none() && folder.disks.contains_key(&group);
        let matters = self.groups_affected(server, &Backup { map: saved_map, ..Backup::default() });
        self.wide().bad_disks.spoilt.contains(&(server, group))
            && (matters.contains(&group) || is_from_founding || self.shares_id(server))
    }

    /// The former holder and the successor of a seat, until the successor has caught up.
    pub(super) fn seat_in_transit(&self, group: Group) -> Option<(usize, usize)> {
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
