//! Whom a mirror takes to lead each cell that it holds copies from.
//!
//! It learns from the answers to its requests for a lease. A follower names its leader, and after
//! silence the next replica is tried.

use std::collections::BTreeMap;

use huddle_wire::{CellId, Map, ServerId};

#[derive(Debug, Default)]
struct Search {
    leader: Option<ServerId>,
    /// Which replica to try while no leader is known.
    seat: usize,
    /// Whether the last renewal has had no answer so far.
    is_unanswered: bool,
}

#[derive(Debug, Default)]
pub(super) struct Leaders(BTreeMap<CellId, Search>);

impl Leaders {
    /// A renewal is about to be sent. If the last had no answer, it goes to another replica.
    pub fn note_renewal(&mut self, cell: CellId) {
        let search = self.0.entry(cell).or_default();
        if std::mem::replace(&mut search.is_unanswered, true) {
            (search.leader, search.seat) = (None, (search.seat + 1) % 3);
        }
    }

    /// A replica has named its leader. Says whether that was the first answer to the last renewal.
    pub fn heard_from(&mut self, cell: CellId, leader: Option<ServerId>) -> bool {
        let Some(search) = self.0.get_mut(&cell).filter(|_| leader.is_some()) else { return false };
        search.leader = leader;
        std::mem::take(&mut search.is_unanswered)
    }

    pub fn of(&self, map: &Map, cell: CellId) -> Option<ServerId> {
        let (search, seats) = (self.0.get(&cell)?, map.cell(cell)?.seats.servers);
        Some(search.leader.unwrap_or(seats[search.seat]))
    }
}
