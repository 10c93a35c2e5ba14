//! The cluster map: which servers there are, which cells they form, and each slot's home.
//!
//! The coordinator writes the map, and everybody else holds a version that may be old. An old map
//! costs time but never an answer, because only a cell's own log says which slots it is home to, and
//! what it may evict.

pub mod counting;
pub(crate) mod earlier_map;
pub mod generation;
pub(crate) mod move_budget;
pub(crate) mod move_price;
pub mod ordered;
pub mod own_limits;
pub(crate) mod read_limit;
pub mod recovery;
pub mod seating;
pub mod service;
mod setting_text;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::generation::{Ancestry, Generation};
use crate::recovery::Losses;
use crate::replica::Position;
use crate::seating::Seating;
use crate::service::Service;
use crate::version::Formats;
use crate::{CellId, KeyHash, ServerId, Slot, SlotRange};
use crate::{MoveBudget, MovePrice, ReadLimit};

/// The whole map. A higher version replaces a lower one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Map {
    /// Rises with every change.
    pub version: u64,
    /// See [`crate::version`].
    pub formats: Formats,
    /// Every server, spares included, sorted by id.
    pub servers: Vec<ServerEntry>,
    /// Every cell that there has ever been, indexed by id.
    pub cells: Vec<CellEntry>,
    /// The servers that host the coordinator.
    pub coordinator: Seats,
    /// Each slot's home.
    pub homes: Homes,
    /// What operators may change while the cluster runs.
    pub settings: Settings,
    /// Rises each time that the capacity in `settings` changes, so that no cell goes back to an
    /// earlier one. It also rises with the other settings that cells log: those of eviction and events.
    pub capacity_serial: u64,
    /// The limits that hold now. They are above those in `settings` while one is being lowered.
    pub promised: Promised,
    /// The cells that were lost for good.
    pub losses: Losses,
    /// Whether an order has set the move budget. Formats 5 to 7 don't say.
    pub is_budget_ordered: bool,
    /// Its generation, and those before it.
    pub ancestry: Ancestry,
    /// The seats that are about to change hands.
    pub seating: Seating,
    /// Whether a key's `{tag}` chooses its slot: see [`crate::keyspace`]. It is fixed at the founding.
    pub places_by_tag: bool,
    /// What orders and the coordinator have set, beside `settings`.
    pub ordered: crate::ordered::Ordered,
    /// Eviction, events and users.
    pub service: Arc<Service>,
}

impl Map {
    /// The generation that it describes. Versions are compared only within one.
    pub fn generation(&self) -> Generation {
        self.ancestry.generation
    }

    /// Looks a server up.
    pub fn server(&self, id: ServerId) -> Option<&ServerEntry> {
        let position = self.servers.binary_search_by_key(&id, |server| server.id).ok()?;
        Some(&self.servers[position])
    }

    /// Looks a cell up.
    pub fn cell(&self, id: CellId) -> Option<&CellEntry> {
        self.cells.get(usize::from(id.0))
    }

    /// The cells that haven't been removed.
    pub fn live_cells(&self) -> impl Iterator<Item = (CellId, &CellEntry)> {
        let numbered = (0..).map(CellId).zip(&self.cells);
        numbered.filter(|(_, cell)| cell.stage != CellStage::Removed)
    }

    /// Those of them that may hold keys. A founding cell takes writes before the map shows that it has started.
    pub fn stocked_cells(&self) -> impl Iterator<Item = CellId> {
        let may_hold_keys = |it: &CellEntry| !it.is_being_added() || self.may_have_started(it);
        self.live_cells().filter(move |(_, entry)| may_hold_keys(entry)).map(|(cell, _)| cell)
    }

    /// Those of them of which a router needs half. One that is being added can't answer yet.
    pub fn counted_cells(&self) -> impl Iterator<Item = CellId> {
        self.live_cells().filter(|(_, entry)| !entry.is_being_added()).map(|(cell, _)| cell)
    }

    /// The move budget that grants obey. The one that is promised may still be higher.
    pub fn asked_move_budget(&self) -> u64 {
        self.settings.move_budget.items(self.live_cells().count())
    }

    /// The cell in which `server` has a seat; none for a spare.
    pub fn cell_of(&self, server: ServerId) -> Option<CellId> {
        self.live_cells().find(|(_, cell)| cell.seats.servers.contains(&server)).map(|(id, _)| id)
    }

    /// Who sits in `group`; none if it has been removed, or this version doesn't know it.
    pub fn seats(&self, group: Group) -> Option<Seats> {
        match group {
            Group::Coordinator => Some(self.coordinator),
            Group::Cell(id) => {
                self.cell(id).filter(|cell| cell.stage != CellStage::Removed).map(|cell| cell.seats)
            }
        }
    }

    /// Turns qualified keys into the names under which this cluster stores them.
    #[inline]
    pub fn mark_tags<'a>(&self, keys: impl IntoIterator<Item = &'a mut Bytes>) {
        if self.places_by_tag {
            keys.into_iter().for_each(crate::keyspace::mark_tag);
        }
    }

    /// The home of a key, as far as this version knows.
    #[inline]
    pub fn home(&self, hash: KeyHash) -> CellId {
        self.homes.of(hash.slot())
    }
}

/// Where a server is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerEntry {
    /// Its id.
    pub id: ServerId,
    /// `HOST:PORT` of its data port.
    pub address: String,
    /// `HOST:PORT` of its peer port.
    pub peer_address: String,
    /// What it may fail together with, such as a rack. A cell's seats avoid sharing one.
    pub domain: String,
}

/// One cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellEntry {
    /// Its three servers.
    pub seats: Seats,
    /// Its stage.
    pub stage: CellStage,
    /// The slots that it is home to from its first log entry. A cell added later starts with none.
    /// In a stored map of format 7 it may have another empty run, such as [`Self::IN_DOUBT`].
    pub founding_slots: Option<SlotRange>,
}

impl CellEntry {
    /// An empty run, with which format 7 marked a cell that was being added and may have started.
    pub const IN_DOUBT: SlotRange = SlotRange { first: crate::Slot(1), last: crate::Slot(0) };

    /// Whether it is new, and not one of the cluster's first cells.
    pub fn is_being_added(&self) -> bool {
        self.stage == CellStage::New && self.founding_slots.is_none_or(|it| it == Self::IN_DOUBT)
    }
}

/// A Raft group of which a server may keep a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Group {
    /// The coordinator.
    Coordinator,
    /// A cell.
    Cell(CellId),
}

/// Who sits in the three seats of a Raft group. The seats never change, only their holders do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    /// Rises each time that a seat gets a new holder.
    pub generation: u64,
    /// The holder of each seat.
    pub servers: [ServerId; 3],
    /// How this generation began. A cell's seats may not say, if an earlier release changed them.
    pub change: Option<SeatChange>,
}

impl Seats {
    /// Seats that come with no record of a change.
    pub const fn new(generation: u64, servers: [ServerId; 3]) -> Self {
        Self { generation, servers, change: None }
    }

    /// The index of the seat that `server` holds.
    pub fn seat_of(&self, server: ServerId) -> Option<usize> {
        self.servers.iter().position(|holder| *holder == server)
    }

    /// The index of the seat that `server` lost when this generation began.
    pub fn seat_left_by(&self, server: ServerId) -> Option<usize> {
        let change = self.change.filter(|change| change.former == server)?;
        self.seat_of(change.successor).filter(|_| self.seat_of(server).is_none())
    }
}

/// A seat has passed from one server to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatChange {
    /// Who held it. It keeps its disk, and lets the successor copy it.
    pub former: ServerId,
    /// Who holds it now.
    pub successor: ServerId,
    /// The committed entry of the group's own log that made the change. Zero in a cell.
    pub entry: Position,
}

/// The stages of a cell, in order. Only a cancelled drain goes back, from draining to active.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CellStage {
    /// It has never held anything, so three empty disks may start it.
    New,
    /// It serves.
    Active,
    /// It serves, takes nothing in, and gives away its slots and items.
    Draining,
    /// It is empty and gone, or lost for good. Its servers are spares.
    Removed,
}

/// Each slot's home, as runs of slots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Homes {
    /// The first slot of each run and its home, sorted. The first run starts at slot zero.
    starts: Vec<(Slot, CellId)>,
}

impl Homes {
    /// Divides the slots evenly among cells `0..cells`.
    pub fn even(cells: u16) -> Self {
        assert!(cells > 0, "slots need a home");
        let start = |cell: u16| Slot(((u32::from(cell) << 16) / u32::from(cells)) as u16);
        Self { starts: (0..cells).map(|cell| (start(cell), CellId(cell))).collect() }
    }

    /// Builds the runs from the home of every slot, in order.
    pub fn from_slots(homes: impl IntoIterator<Item = CellId>) -> Self {
        let mut starts: Vec<_> = (0..=u16::MAX).map(Slot).zip(homes).collect();
        starts.dedup_by_key(|&mut (_, cell)| cell);
        Self { starts }
    }

    /// The home of `slot`.
    #[inline]
    pub fn of(&self, slot: Slot) -> CellId {
        let after = self.starts.partition_point(|&(first, _)| first <= slot);
        self.starts.get(after.wrapping_sub(1)).map_or(CellId(0), |&(_, cell)| cell)
    }

    /// Every run with its home, in order.
    pub fn runs(&self) -> impl Iterator<Item = (SlotRange, CellId)> {
        self.runs_within(SlotRange { first: Slot(0), last: Slot(u16::MAX) })
    }

    /// The parts of the runs that lie within `slots`, in order.
    pub fn runs_within(&self, slots: SlotRange) -> impl Iterator<Item = (SlotRange, CellId)> {
        let after = self.starts.partition_point(|&(first, _)| first <= slots.first);
        (after.saturating_sub(1)..self.starts.len()).map_while(move |position| {
            let (first, cell) = self.starts[position];
            let next = self.starts.get(position + 1);
            let last = Slot(next.map_or(u16::MAX, |(next, _)| next.0.saturating_sub(1)));
            let part = SlotRange { first: first.max(slots.first), last: last.min(slots.last) };
            (part.first <= part.last).then_some((part, cell))
        })
    }

    /// Makes `cell` the home of `slots`.
    pub fn assign(&mut self, slots: SlotRange, cell: CellId) {
        let after = slots.last.0.checked_add(1).map(|slot| (Slot(slot), self.of(Slot(slot))));
        self.starts.retain(|&(first, _)| !slots.contains(first));
        self.starts.push((slots.first, cell));
        self.starts.extend(after);
        self.starts.sort_unstable();
        self.starts.dedup_by_key(|&mut (_, cell)| cell);
    }
}

/// What operators may change while the cluster runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Whether the ledgers decide anything.
    pub placement: Placement,
    /// Bytes of keys, values and pointers that one server may hold, staged items included.
    pub capacity_bytes: u64,
    /// Items that the whole cluster may move in any 60 seconds.
    pub move_budget: MoveBudget,
    /// What moving one item is taken to cost.
    pub move_price: MovePrice,
    /// How much load placement may steer onto one server.
    pub read_limit: ReadLimit,
    /// The most memory for co-access evidence in one cell.
    pub evidence_bytes: u64,
    /// Bytes a second that one cell takes in by moves.
    pub inbound_bytes_per_second: u64,
    // Gains a cluster whose items stay put; what that saves wasn't measured. Off because moves are
    // what lowers the fan-out. Turn it on to rule moves out while you look for a fault. It has no
    // journal entry; journal/move-price.md has what moves cost.
    /// While set, no move begins.
    pub moves_paused: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            placement: Placement::Adaptive,
            capacity_bytes: 4 << 30,
            move_budget: MoveBudget::Auto,
            move_price: MovePrice::Auto,
            read_limit: ReadLimit::Auto,
            evidence_bytes: 64 << 20,
            inbound_bytes_per_second: 16 << 20,
            moves_paused: false,
        }
    }
}

/// The two limits that are never passed, and that operators are shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promised {
    /// No server holds more, nor has any ever.
    pub capacity_bytes: u64,
    /// No 60 seconds that end from now on see more moves.
    pub move_budget: u64,
}

impl Promised {
    /// The limits of a cluster that is founded with these settings and that many cells.
    pub fn at_founding(settings: &Settings, cells: usize) -> Self {
        let move_budget = settings.move_budget.items(cells);
        Self { capacity_bytes: settings.capacity_bytes, move_budget }
    }
}

/// How items find their cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Placement {
    /// Items that are read together move together.
    Adaptive,
    /// Items stay at home unless an operator moves them.
    Hash,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assigning_slots_changes_exactly_those() {
        let mut homes = Homes::even(7);
        let mut expected: Vec<_> = (0..=u16::MAX).map(|slot| homes.of(Slot(slot))).collect();
        for (first, last, cell) in
            [(0, 0, 9), (100, 20_000, 8), (9362, 9362, 0), (60_000, 65_535, 1)]
        {
            homes.assign(SlotRange { first: Slot(first), last: Slot(last) }, CellId(cell));
            expected[usize::from(first)..=usize::from(last)].fill(CellId(cell));
            assert!((0..=u16::MAX).all(|slot| homes.of(Slot(slot)) == expected[usize::from(slot)]));
        }
    }
}
