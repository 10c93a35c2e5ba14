//! How a cell starts, and why it never starts twice.
//!
//! While the map calls a cell new, its seats may move freely, and its replicas are halted. Each server
//! only seeds its disk, and says so in its heartbeats. The coordinator makes the cell active once all
//! three holders have, and only then do the replicas run. So no disk has an entry or a vote from a
//! start that was abandoned.
//!
//! A seeded disk is trusted, and an old map may call a cell new that has long held data. So a disk is
//! seeded only under a map that the coordinator's leader has confirmed to this process.

use huddle_base::{Time, probe};
use huddle_wire::seeding::Seed;
use huddle_wire::{CellId, Group, Map};

use super::Replicas;
use crate::membership::Membership;

impl Replicas {
    /// Halts the replica of a cell that hasn't started, or lets it run. Call it before the cell gets `map`.
    pub(super) fn follow_start(&mut self, now: Time, map: &Map) {
        let Some(seat) = &mut self.seat else { return };
        let is_unstarted = map.cell(seat.id).is_some_and(|entry| map.lets_start_empty(entry));
        match (std::mem::replace(&mut seat.is_unstarted, is_unstarted), is_unstarted) {
            (false, true) => seat.cell.replica_mut().halt(now),
            (true, false) => seat.cell.replica_mut().resume(now),
            _ => {}
        }
    }

    /// Seeds its disk of a cell that hasn't started, if the map may be relied on.
    pub fn seed_new_cell(&mut self, now: Time, membership: &Membership) {
        let seat = self.seat.as_mut().filter(|it| membership.is_surely_new(it.id));
        let Some((seat, map)) = seat.zip(membership.map()) else { return };
        let group = Group::Cell(seat.id);
        let (replica, Some(seats)) = (seat.cell.replica_mut(), map.seats(group)) else { return };
        if replica.term() == 0 {
            replica.seed(now, &Seed::of_new_group(seats));
        } else if replica.is_blank() {
            // Before format 8 a new cell held elections, perhaps among other servers.
            probe::hit("node: emptied a new cell's disk that had no command");
            self.seat = None;
            self.discard(group);
            self.follow_map(now, membership);
        }
    }

    /// The cell whose seed it has synced, with the generation of the seats, until that cell starts.
    pub(super) fn seeded_cell(&self) -> Option<(CellId, u64)> {
        let seat = self.seat.as_ref().filter(|it| it.is_unstarted)?;
        let replica = seat.cell.replica();
        let is_seeded = Seed::of_new_group(replica.seats()).is_on(&replica.survey());
        (is_seeded && replica.term() == 0 && replica.is_at_rest())
            .then_some((seat.id, replica.seats().generation))
    }
}
