//! A spare copies the cell in which the map says that it is about to get a seat.
//!
//! It does so only onto a disk that this process has made, and so may delete that whenever the plan changes.
//! Any other disk, even a copy from before a restart, must first go in the usual way (`discarding`).

use huddle_base::{Time, probe};
use huddle_replica::{Replica, Understudy};
use huddle_wire::{CellId, Group, Map, Seats};

use super::Replicas;

impl Replicas {
    /// Deletes a copy for which `map` has no use. Call it before any seat is opened.
    pub(super) fn follow_succession(&mut self, map: &Map) {
        let Some((cell, understudy)) = &self.understudy else { return };
        let (me, copied) = (self.config.server.id, understudy.replica().seats());
        let is_wanted = map.seats(Group::Cell(*cell)).is_some_and(|seats| {
            let has_seat = seats.generation == copied.generation + 1 && seats.servers.contains(&me);
            let planned = map.seating.successions.get(cell).map(|it| (it.leaver, it.successor));
            has_seat || (seats == copied && planned == Some((understudy.leaver, Some(me))))
        });
        if !is_wanted || understudy.is_spoilt() {
            probe::hit("node: a spare gave up its copy of a cell");
            let group = Group::Cell(*cell);
            self.understudy = None;
            self.discard(group);
        }
    }

    /// Begins the copy that `map` calls for, or goes on with it.
    pub fn advance_understudy(&mut self, now: Time, map: &Map) {
        self.follow_succession(map);
        if !self.has_cell_disks()
            && self.had_map
            && self.unsupported_version.is_none()
            && let Some(cell) = map.seating.cell_copied_by(self.config.server.id)
            && let Some(seats) = map.seats(Group::Cell(cell))
        {
            let config = self.prepare_to_open(Group::Cell(cell), seats);
            let disk = self.storage.open(Group::Cell(cell));
            let leaver = map.seating.successions[&cell].leaver;
            self.understudy = Some((cell, Understudy::new(config, disk, leaver, now)));
        }
        self.understudy.iter_mut().for_each(|(_, it)| it.advance(now));
    }

    /// The replica for a seat in `cell`. A copy stays open, since opening a large table takes long.
    pub(super) fn open_seat(&mut self, now: Time, cell: CellId, seats: Seats) -> Replica {
        match self.understudy.take_if(|(copied, _)| *copied == cell) {
            Some((_, understudy)) => understudy.take_seat(now, seats),
            None => self.open(now, Group::Cell(cell), seats),
        }
    }

    pub(super) fn is_copying(&self, group: Group) -> bool {
        self.understudy.as_ref().is_some_and(|&(cell, _)| group == Group::Cell(cell))
    }
}
