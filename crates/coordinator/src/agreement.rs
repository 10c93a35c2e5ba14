//! Whether a cell's replicas have got the same results from their log, by the marks in their heartbeats.

use huddle_base::Time;
use huddle_wire::coordination::Heartbeat;
use huddle_wire::rolling::Mismatch;
use huddle_wire::{CellId, Group, Map};

use crate::liveness::Liveness;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Agreement {
    /// One isn't caught up, or they share no mark.
    Unknown,
    Equal,
    Differs(Mismatch),
}

impl Liveness {
    /// The heartbeats of a cell's three servers, if all are caught up. They then follow one leader, and have one log.
    pub fn caught_up_trio(&self, now: Time, map: &Map, cell: CellId) -> Option<[&Heartbeat; 3]> {
        let (group, seats) = (Group::Cell(cell), map.seats(Group::Cell(cell))?);
        let [first, second, third] = seats
            .servers
            .map(|it| self.alive(now, it).filter(|_| self.is_ready(now, it, group, seats)));
        Some([first?, second?, third?])
    }

    /// As of the last entry at which all three have a mark.
    pub fn agreement(&self, now: Time, map: &Map, cell: CellId) -> Agreement {
        let Some(trio) = self.caught_up_trio(now, map, cell) else { return Agreement::Unknown };
        let hashes_at = |index| {
            let [first, second, third] =
                trio.map(|it| it.marks.iter().find(|it| it.index == index).map(|it| it.hash));
            Some((index, [first?, second?, third?]))
        };
        let Some((index, hashes)) = trio[0].marks.iter().rev().find_map(|it| hashes_at(it.index))
        else {
            return Agreement::Unknown;
        };
        if hashes == [hashes[0]; 3] {
            return Agreement::Equal;
        }
        let odd = (0..3).find(|seat| hashes[(seat + 1) % 3] == hashes[(seat + 2) % 3]);
        Agreement::Differs(Mismatch { cell, index, odd: odd.map(|seat| trio[seat].server.id) })
    }
}
