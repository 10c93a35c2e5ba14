//! What the map says after a recovery: which cells were lost, and how far the *mend* has got, in which
//! the other cells rebuild their directories.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::planted::{self, Bug};
use serde::{Deserialize, Serialize};

use crate::seeding::SEED_TERM_GAP;
use crate::{CellEntry, CellId, CellStage, Map};

/// A router serves only while half of the cells have answered what it sent within this long. Guessed:
/// several elections.
pub const GUARD_SPAN: Duration = Duration::from_secs(8);

/// An override raises the term by this much. The missing peer may hold entries of terms that the
/// other two never saw, and these must not outrank or pass for later ones if it returns. Derived: a
/// group that held an election every second would need twelve days for so many.
pub const OVERRIDE_TERM_GAP: u64 = 1 << 20;

/// A router that counts fewer cells has no guard. Derived: of two, each must serve while the other is down.
pub const GUARDED_CELLS_MIN: usize = 3;
/// A roll call does without one cell in this many. Derived: if 2% of 399 machines stay down after a power cut, one cell
/// in 850 lacks two.
const CELLS_PER_SPARED: usize = 10;

/// The cells that were lost for good, and how far the others have got in doing without them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// Every cell that was ever lost, in order, and [`Losses::SALVAGE`] for each mend. The map calls
    /// those cells removed. One of format 7 may also have [`Losses::history_of`] a cell for each history
    /// of it that was given up, and three more entries that named the next.
    pub cells: Vec<CellId>,
    /// The step that every cell is to take now; none once all have taken the last.
    pub step: Option<RecoveryStep>,
    /// The handover count that every slot gets, once its directory is rebuilt.
    pub handover_count: u32,
}

impl Losses {
    /// Stands for what a salvaged cell may have forgotten. No cell has this number.
    pub const SALVAGE: CellId = CellId(u16::MAX);
    /// No cell has this number or a higher one.
    pub const CELLS_MAX: u16 = 1 << 14;
    /// Derived: each recovery raises epochs, which have a limit.
    pub const SERIAL_MAX: u32 = u16::MAX as u32;

    /// Whether a recovery is under way that will make a written-off cell's keys absent.
    pub fn is_writing_off(&self) -> bool {
        self.step.is_some() && self.cells.last().is_some_and(|it| it.0 < Self::CELLS_MAX)
    }

    /// Stands for a history of `cell` that an override has left behind.
    pub fn history_of(cell: CellId) -> CellId {
        CellId(cell.0 | (2 * Self::CELLS_MAX))
    }

    /// How many overrides the present history of `cell` has had. One with fewer was left behind.
    pub fn override_count(&self, cell: CellId) -> u64 {
        self.cells.iter().filter(|&&it| it == Self::history_of(cell)).count() as u64
    }

    /// Whether `term` is of a history of `cell` that an override has left behind.
    pub fn has_left_behind(&self, cell: CellId, term: u64) -> bool {
        term / SEED_TERM_GAP < self.override_count(cell)
    }

    /// Begins a mend without the cells that are `lost`, in place of any that is under way. Its serial
    /// is above this map's, and above `begun`.
    pub fn begin_mend(&mut self, begun: u32, lost: impl Iterator<Item = CellId>) {
        let serial = self.serial().max(begun.min(Self::SERIAL_MAX));
        self.cells.resize(serial as usize + 1, Self::SALVAGE);
        self.cells.extend(lost);
        self.step = Some(RecoveryStep::Stop);
    }

    /// The cells that were written off, in order.
    pub fn written_off(&self) -> impl Iterator<Item = CellId> {
        self.cells.iter().copied().filter(|cell| cell.0 < Self::CELLS_MAX)
    }

    /// Names the latest recovery. Each loss starts a new one, in place of any that is under way.
    pub fn serial(&self) -> u32 {
        self.cells.len() as u32
    }
}

/// The steps of a recovery, in order. No cell takes one until all have taken the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RecoveryStep {
    /// Release nothing more, and drop what the lost cells had staged here.
    Stop,
    /// Adopt what other cells have released. After this no item changes owner, and no slot changes
    /// home.
    Settle,
    /// Tell the home of each displaced item that this cell owns it.
    Announce,
    /// Replace the directory with what was announced.
    Rebuild,
}

/// How far a cell has got in a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// The recovery's [`Losses::serial`].
    pub serial: u32,
    /// The last step that it has finished.
    pub finished: RecoveryStep,
}

/// Between two cells, during a mend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum RecoveryMessage {
    /// Owner to home: it owns these keys, at these epochs.
    Announce { serial: u32, keys: Vec<(Bytes, u64)> },
    /// Home to owner: the announcement that ended with this key is committed.
    Noted { serial: u32, last_key: Bytes },
    /// Owner to home, after the `Rebuild`: does its directory point here for these keys?
    Verify { serial: u32, keys: Vec<(Bytes, u64)> },
    /// Home to owner: it does for all but those that are `outdone`.
    Verified { serial: u32, last_key: Bytes, outdone: Vec<(Bytes, u64)> },
    /// Salvaged source to target, in place of `Settle`: was the Release of this move ever committed?
    Recall { serial: u32, number: u64 },
    /// Target to source: whether it has adopted anything of that move, which only a committed Release allows.
    Recalled { number: u64, has_adopted: bool },
}

/// What a log entry of format 7 tells a cell that went on from an old disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reconciliation {
    /// What the cell called the override.
    pub mark: u64,
    /// The recovery that was begun for it.
    pub serial: u32,
    /// Permits granted to the cell, ever.
    pub granted_total: u64,
    /// Permits that it has given back, ever.
    pub returned_total: u64,
}

/// A new generation's numbers start at a multiple of 2 to this power. Derived: at ten log
/// entries a second, a coordinator needs thousands of years to count so far.
const REBUILD_BITS: u32 = 40;

/// The serial is a multiple of this until an order sets the capacity.
const FOUNDING_STEP: u64 = 1 << 10;
/// After a recovery it has this bit instead, which no number of such steps reaches.
const FOUNDING_MARK: u64 = 1 << (REBUILD_BITS - 1);

/// The version of a new generation's first map. It is above any that a map of `version` can reach.
pub fn first_version_above(version: u64) -> u64 {
    (version >> REBUILD_BITS).saturating_add(1) << REBUILD_BITS
}

impl Map {
    /// Whether it is of the same generation as `earlier`, and has forgotten no cell, seat or loss of it.
    /// Only a coordinator that went on from old disks makes a later map that doesn't.
    pub fn continues(&self, earlier: &Self) -> bool {
        let follows = |(own, known): (&CellEntry, &CellEntry)| {
            let has_seats = own.seats.generation > known.seats.generation
                || (own.seats.generation, own.seats.servers)
                    == (known.seats.generation, known.seats.servers);
            has_seats && (known.stage != CellStage::Removed || own.stage == CellStage::Removed)
        };
        let counts_histories =
            |(cell, _)| self.losses.override_count(cell) >= earlier.losses.override_count(cell);
        self.generation() == earlier.generation()
            && self.cells.len() >= earlier.cells.len()
            && self.cells.iter().zip(&earlier.cells).all(follows)
            && earlier.live_cells().all(counts_histories)
    }

    /// What a router's requests say of its map. The low half stands for the generation and the losses. The high
    /// half is the number of the last added cell that has started, or zero.
    pub fn history(&self) -> u64 {
        let last = self.cells.iter().rposition(|it| !it.is_being_added());
        let added = last.filter(|&it| self.cells[it].founding_slots.is_none());
        (added.unwrap_or(0) as u64) << u32::BITS | u64::from(self.mark_of_losses())
    }

    /// The bit that a request adds to that, if its sender knows that the cluster has users.
    pub const KNOWS_OF_USERS: u64 = 1 << 48;

    /// The two together.
    pub fn history_and(&self, knows_of_users: bool) -> u64 {
        self.history() | if knows_of_users { Self::KNOWS_OF_USERS } else { 0 }
    }

    /// Whether a map with that [history](Self::history) differs from this one only by added cells.
    pub fn has_losses_of(&self, history: u64) -> bool {
        history as u32 == self.mark_of_losses()
    }

    /// Differs between maps of two generations, and between two that have given up different cells. It is
    /// zero until the first recovery.
    pub fn mark_of_losses(&self) -> u32 {
        let generation = self.generation();
        match generation.count {
            // Only folders of format 7 have losses in the first generation.
            0 => self.losses.serial(),
            count => generation.id as u32 ^ count.reverse_bits(),
        }
    }

    /// How many cells a roll call does without, so that one which lacks two servers after a power cut doesn't stop all.
    /// Each drained cell is one of them, since a recovery that has missed its removal counts on its silence.
    pub fn cells_spared_by_roll_call(&self) -> usize {
        let active = self.cells.iter().filter(|it| it.stage == CellStage::Active).count();
        let drained =
            self.drained_cells().filter(|_| !planted::is_on(Bug::SpareBesideDrainedCells));
        (active / CELLS_PER_SPARED).saturating_sub(drained.count())
    }

    /// The removed cells that weren't written off. Their servers may have missed that.
    fn drained_cells(&self) -> impl Iterator<Item = CellId> {
        let removed =
            (0..).map(CellId).zip(&self.cells).filter(|it| it.1.stage == CellStage::Removed);
        removed.map(|(cell, _)| cell).filter(|cell| !self.losses.cells.contains(cell))
    }

    /// The most that it does without by *any* map of this generation, since a server may have missed a drain.
    pub fn cells_ever_spared_by_roll_call(&self) -> usize {
        self.cells.len() / CELLS_PER_SPARED
    }

    /// Whether the live cells in `strays`, running on by themselves, could be half of the cells for a router that
    /// has *any* map of this generation. The router counts by its own, which may be older or newer.
    ///
    /// Every such map counts the founding cells that aren't leaving. The worst one counts, beside those,
    /// only cells that would answer: the strays, and drained cells, which may have missed their removal.
    pub fn could_fool_a_router(&self, mut strays: BTreeSet<CellId>) -> bool {
        if strays.is_empty() {
            return false;
        }
        // One that was written off answers only routers of an earlier history.
        strays.extend(self.drained_cells());
        let is_always_counted = |(_, entry): &(_, &CellEntry)| {
            entry.stage != CellStage::Draining
                && entry.founding_slots.is_some_and(|it| it.first <= it.last)
        };
        let always_counted =
            BTreeSet::from_iter(self.live_cells().filter(is_always_counted).map(|(cell, _)| cell));
        always_counted.len() < GUARDED_CELLS_MIN
            || 2 * strays.len() >= always_counted.union(&strays).count()
    }

    /// Whether two maps differ only in hints, which a server may forget since it learns them again.
    /// Every server syncs any other change. The pattern names every field, so that none is a hint by oversight.
    pub fn has_same_essentials(&self, other: &Self) -> bool {
        fn essentials(map: &Map) -> impl PartialEq {
            let Map {
                formats,
                cells,
                settings,
                capacity_serial,
                promised,
                losses,
                is_budget_ordered,
                ancestry,
                places_by_tag,
                ordered,
                service,
                // The cells' own logs have the homes, and each server syncs the seats that concern it.
                version: _,
                servers: _,
                coordinator: _,
                homes: _,
                seating: _,
            } = map;
            let limits = (settings, capacity_serial, promised, is_budget_ordered);
            let history = (formats, cells.len(), &losses.cells, ancestry);
            (limits, history, places_by_tag, ordered, service)
        }
        essentials(self) == essentials(other)
    }

    /// Whether the capacity is the one that the cluster was founded with, and no order's.
    pub fn has_founding_capacity(&self) -> bool {
        match self.is_rebuilt() {
            true => self.capacity_serial & FOUNDING_MARK > 0,
            false => self.capacity_serial.is_multiple_of(FOUNDING_STEP),
        }
    }

    /// The serial of this capacity in a generation whose first map has `version`. It is above any that a cell
    /// can have logged, and still shows whether an order has set the capacity.
    pub fn capacity_serial_at(&self, version: u64) -> u64 {
        version - FOUNDING_MARK * u64::from(self.has_founding_capacity())
    }

    /// Raises the serial for a new capacity, above any that a cell can have logged.
    pub fn count_new_capacity(&mut self) {
        self.capacity_serial = self.capacity_serial.max(self.version) + 1;
        self.capacity_serial += u64::from(self.has_founding_capacity());
    }

    /// Changes eviction, events and users. The serial rises if cells must log the change.
    pub fn set_service(&mut self, service: crate::service::Service) {
        if service.removal_rules() != self.service.removal_rules() {
            self.capacity_serial += FOUNDING_STEP;
        }
        self.service = service.into();
    }

    /// Whether a cell that is called new may hold data: the map that a rebuild began from may have
    /// missed its start, and so may a coordinator's disk that an override has revived.
    pub fn may_have_started(&self, entry: &CellEntry) -> bool {
        let is_doubted = match entry.founding_slots {
            Some(slots) => slots == CellEntry::IN_DOUBT || self.is_rebuilt(),
            None => self.is_rebuilt() && self.formats.active.0 < 7,
        };
        entry.stage == CellStage::New && is_doubted
    }

    /// Whether a cell may start from three empty disks, once the coordinator has confirmed this map.
    pub fn lets_start_empty(&self, entry: &CellEntry) -> bool {
        entry.stage == CellStage::New && !self.may_have_started(entry)
    }

    /// Whether the coordinator has ever started anew from a map.
    pub fn is_rebuilt(&self) -> bool {
        self.version >> REBUILD_BITS > 0
    }
}
