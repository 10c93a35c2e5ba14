//! Deleting the disks of seats that the server no longer has. The coordinator's word isn't enough:
//! it can't see that a group went on from two old disks, and that this one is the last sound copy.

use std::time::Duration;

use huddle_base::{Time, probe};
use huddle_wire::{Group, Map};

use super::Replicas;
use crate::membership::Membership;

/// A disk that isn't released in this time is named in the status. Guessed: it takes one round trip.
const RELEASE_WAIT: Duration = Duration::from_secs(10);

impl Replicas {
    /// Deletes a disk that the coordinator calls unneeded, once its group's holders have released it.
    pub fn discard_if_released(&mut self, now: Time, group: Group, map: &Map) {
        if self.uses_disk(group) || !self.disks.contains(&group) || self.storage.is_foreign(group) {
            return self.discard(group);
        }
        let Some(seats) = map.seats(group) else { return self.discard_removed(now, group, map) };
        match group {
            Group::Coordinator if self.former_host.is_none() => {
                self.former_host = Some(self.open(now, group, seats));
            }
            Group::Cell(cell) if self.former_seat.is_none() => {
                self.former_seat = Some((cell, self.open(now, group, seats)));
            }
            _ => {}
        }
        if self.former_replica(group).is_some_and(|it| it.is_released()) {
            return self.discard(group);
        }
        self.kept_since.entry(group).or_insert(now);
    }

    /// A removed cell has no holders to ask. If this disk missed its drain, that may have been made
    /// from two old ones.
    fn discard_removed(&mut self, now: Time, group: Group, map: &Map) {
        let Group::Cell(cell) = group else { return };
        let Some(entry) = map.cell(cell).filter(|_| !self.kept_for_good.contains(&cell)) else {
            return;
        };
        self.former_seat.take_if(|(id, _)| *id == cell);
        if self.sealed != Some(cell) && self.open(now, group, entry.seats).was_readmitted() {
            self.kept_since.entry(group).or_insert(now);
            self.kept_for_good.insert(cell);
        } else {
            self.discard(group);
        }
    }

    /// Such a disk may be a backup, which must catch up, or have writes of its own. So a cell's is kept,
    /// and the replica begins again on an empty one.
    pub fn replace_disks_too_old_to_tell(&mut self, now: Time, membership: &Membership) {
        if let Some(id) =
            self.seat.take_if(|it| it.cell.replica().is_too_old_to_tell()).map(|it| it.id)
        {
            self.disks.remove(&Group::Cell(id));
            self.storage.set_aside(id, self.storage.generation());
            self.follow_map(now, membership);
        }
        if self.coordinator.take_if(|it| it.replica().is_too_old_to_tell()).is_some() {
            self.discard(Group::Coordinator);
            self.follow_map(now, membership);
        }
    }

    /// The disks that have long waited to be released.
    pub fn unreleased(&self, now: Time) -> impl Iterator<Item = Group> {
        let overdue = self.kept_since.iter().filter(move |&(_, &at)| now - at >= RELEASE_WAIT);
        overdue.map(|(&group, _)| group).filter(|&group| self.each().all(|it| it.0 != group))
    }

    /// The unreleased disks that it may refuse to overwrite if it gets a seat in their groups again.
    pub(super) fn guarded_disks(&self) -> impl Iterator<Item = Group> {
        let host = self.former_host.iter().map(|it| (Group::Coordinator, it));
        let former = host.chain(self.former_seat.iter().map(|(id, it)| (Group::Cell(*id), it)));
        former
            .filter(|(group, it)| self.kept_since.contains_key(group) && it.was_readmitted())
            .map(|(group, _)| group)
    }

    fn uses_disk(&self, group: Group) -> bool {
        self.is_copying(group) || self.each().any(|(running, _)| running == group)
    }

    /// Deletes a disk, unless the server has a seat in its group, or is about to.
    pub(super) fn discard(&mut self, group: Group) {
        self.kept_since.remove(&group);
        if !self.uses_disk(group) && self.disks.remove(&group) {
            probe::hit("node: discarded a disk");
            self.former_host.take_if(|_| group == Group::Coordinator);
            self.former_seat.take_if(|(id, _)| group == Group::Cell(*id));
            self.storage.discard(group);
        }
    }
}
