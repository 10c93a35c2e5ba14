//! What the map says after an operator has accepted the loss of a cell, or of the coordinator.
//!
//! `journal/recovery.md` explains both procedures.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{CellEntry, CellId, CellStage, Group, Map, Seats, ServerId, SlotRange};

/// A router serves only while half of the cells have answered what it sent within this long. Guessed:
/// several elections.
pub const GUARD_SPAN: Duration = Duration::from_secs(8);
/// For how long a server may answer routers after other cells have vouched for its own. Guessed:
/// several elections, and less than a write-off takes anyway.
pub const PASS_SPAN: Duration = Duration::from_secs(8);
/// A pass that was given has surely ended after this, and so have the leases of replicas and of
/// copies. Derived from those.
pub const PASS_WAIT: Duration = PASS_SPAN.saturating_add(Duration::from_millis(1500));

/// An override raises the term by this much. The missing peer may hold entries of terms that the
/// other two never saw, and these must not outrank or pass for later ones if it returns. Derived: a
/// group that held an election every second would need twelve days for so many.
pub const OVERRIDE_TERM_GAP: u64 = 1 << 20;

/// How many other cells must keep vouching for one of `cell_count`, if it is to go on serving. So
/// this many can be written off together while they run, and are sure to stop.
pub fn vouchers_needed(cell_count: usize) -> usize {
    cell_count.saturating_sub(1) / 2
}

/// How many of `cell_count` cells must answer a router before it believes any. So fewer than that can
/// be given up while they run, and serve nobody. Guessed: half of up to eight.
pub fn guard_cells(cell_count: usize) -> usize {
    cell_count.div_ceil(2).min(4)
}

/// The most cells that countersign an answer. Guessed: half of up to eight. If half of a large
/// cluster signed, it would stop when short of CPU (`journal/frozen-clocks.md`).
const SIGNERS_MAX: usize = 3;

/// An entry of the losses that names a history has so many bits of the name, and the next bit set.
const NAME_BITS_PER_ENTRY: u32 = 14;

/// The cells that were lost for good, and how far the others have got in doing without them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// Every cell that was ever written off, in order. The map calls them removed. From 0.5
    /// it also has [`Losses::OVERRIDE`] for each recovery that followed an override, and
    /// [`Losses::history_of`] a cell for each history of it that an override has left behind. Three more
    /// entries then name the history that took its place.
    pub cells: Vec<CellId>,
    /// The step that every cell is to take now; none once all have taken the last.
    pub step: Option<RecoveryStep>,
    /// The handover count that every slot gets, once its directory is rebuilt.
    pub handover_count: u32,
}

impl Losses {
    /// Stands for what an overridden cell may have forgotten. No cell has this number.
    pub const OVERRIDE: CellId = CellId(u16::MAX);
    /// No cell has this number or a higher one.
    pub const CELLS_MAX: u16 = 1 << NAME_BITS_PER_ENTRY;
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

    /// Whether the present history of `cell` began with the override that has this mark. Two
    /// overrides that know nothing of each other have one count, and only one may have it here.
    pub fn names(&self, cell: CellId, mark: u64) -> bool {
        self.present_name(cell) == Some(Self::name_of(mark))
    }

    fn present_name(&self, cell: CellId) -> Option<[CellId; 3]> {
        let last = self.cells.iter().rposition(|&it| it == Self::history_of(cell))?;
        self.cells[last + 1..].first_chunk().copied()
    }

    fn name_of(mark: u64) -> [CellId; 3] {
        let mixed = mark.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        [1, 2, 3].map(|it| {
            CellId(
                ((mixed >> (64 - it * NAME_BITS_PER_ENTRY)) as u16 % Self::CELLS_MAX)
                    | Self::CELLS_MAX,
            )
        })
    }

    /// How many overrides the present history of `cell` has had. One with fewer was left behind.
    pub fn override_count(&self, cell: CellId) -> u64 {
        self.cells.iter().filter(|&&it| it == Self::history_of(cell)).count() as u64
    }

    /// Whether `term` is of a history of `cell` that an override has left behind.
    pub fn has_left_behind(&self, cell: CellId, term: u64) -> bool {
        term / OVERRIDE_TERM_GAP < self.override_count(cell)
    }

    /// Begins a recovery with a serial above `serial`, in place of any that is under way. Each of
    /// the `overridden` cells comes with its override's count and mark.
    pub fn begin_after_override(&mut self, serial: u32, overridden: &[(CellId, u64, u64)]) {
        let lost = if self.is_writing_off() { self.cells.pop() } else { None };
        self.cells.resize(serial as usize + usize::from(lost.is_none()), Self::OVERRIDE);
        for &(cell, count, mark) in overridden {
            let given_up = self.override_count(cell)..count;
            let name = (!given_up.is_empty()).then(|| Self::name_of(mark));
            self.cells.extend(given_up.map(|_| Self::history_of(cell)));
            self.cells.extend(name.into_iter().flatten());
        }
        self.cells.extend(lost);
        self.step = Some(RecoveryStep::Stop);
    }

    /// Takes over the overrides that `stray` has acted on, and begins a recovery if there are any. Their
    /// cells would refuse a map without them, and may hold what the others hold too.
    pub fn keep_overrides_of(&mut self, stray: &Self, cells: impl Iterator<Item = CellId>) {
        if stray.step == Some(RecoveryStep::Stop) && stray.handover_count <= self.handover_count {
            return;
        }
        let mut entries = Vec::new();
        for cell in cells {
            let Some(name) = stray.present_name(cell) else { continue };
            let (own, theirs) = (self.override_count(cell), stray.override_count(cell));
            // Two histories with one count are both left behind, and the operator overrides one again.
            let is_rival = own == theirs && self.present_name(cell) != Some(name);
            let lacking = own..theirs + u64::from(is_rival);
            if !lacking.is_empty() {
                entries.extend(lacking.map(|_| Self::history_of(cell)));
                entries.extend(name);
            }
        }
        if !entries.is_empty() {
            self.begin_after_override(self.serial().max(stray.serial()), &[]);
            let end = self.cells.len() - usize::from(self.is_writing_off());
            self.cells.splice(end..end, entries);
        }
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

/// Between an owner and a home, from the step [`RecoveryStep::Announce`] on.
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
}

/// One start of a server with `--trust-own-disk`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverrideStart {
    /// One more than that of the last that its folder knew.
    pub count: u64,
    /// Drawn at random.
    pub name: u64,
}

/// What a cell that was overridden tells the coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Override {
    /// What the cell calls it.
    pub mark: u64,
    /// How many overrides its history has had, with this one.
    pub count: u64,
    /// The permits that the trusted disk knows to have been spent.
    pub moved_total: u64,
    /// The slots that it holds, each with its handover count.
    pub slots: Vec<(SlotRange, u32)>,
}

/// The coordinator's answer to a cell that was overridden.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// A rebuilt coordinator's numbers start at a multiple of 2 to this power. Derived: at ten log
/// entries a second, a coordinator needs thousands of years to count so far.
const REBUILD_BITS: u32 = 40;
/// They are then raised by a random multiple of 2 to this power, so that two operators who rebuild
/// at once don't give two different maps one version.
const TIE_BREAK_BITS: u32 = 20;
/// Set in the first version of a rebuild that inherits its settings. No earlier release sets it.
const INHERITS_FLAG: u64 = 1 << (TIE_BREAK_BITS + u16::BITS);

/// Whether two entries can't be of one cell: they have different names, or else share no server, which
/// takes three changes of seats.
fn are_twins(one: &CellEntry, other: &CellEntry) -> bool {
    if let Some((name, other_name)) = one.name().zip(other.name()) {
        return name != other_name;
    }
    one.seats.generation.saturating_add(other.seats.generation) < 3
        && one.seats.servers.iter().all(|it| !other.seats.servers.contains(it))
}

impl Map {
    /// Differs between maps of two generations, and between two that have given up different cells. It is
    /// zero until the first recovery.
    pub fn history(&self) -> u32 {
        let generation = self.generation();
        (generation.id as u32 ^ generation.count.reverse_bits()) ^ self.losses.serial()
    }

    /// The first map of a new coordinator on `hosts`. Its version is above any that the lost one
    /// can have reached. It is also the generation of the seats, and the term and index of the new log.
    /// Below format 7 it is the capacity's serial too, since a cell may have logged a later one than
    /// this map has. From then on that waits: see [`Map::has_inherited_settings`].
    pub fn with_new_coordinator(&self, hosts: [ServerId; 3], random: u16) -> Self {
        let rebuilds = (self.version >> REBUILD_BITS).saturating_add(1);
        let version = (rebuilds << REBUILD_BITS) + (u64::from(random) << TIE_BREAK_BITS);
        let (version, capacity_serial) = (version | INHERITS_FLAG, self.capacity_serial);
        let coordinator = Seats::new(version, hosts);
        let mut map = Self { version, coordinator, capacity_serial, ..self.clone() };
        map.doubt_added_cells();
        map
    }

    /// Marks the cells that are being added, since a rebuild or an override may have missed their start.
    pub fn doubt_added_cells(&mut self) {
        for entry in self.cells.iter_mut().filter(|it| it.is_being_added()) {
            entry.founding_slots = Some(CellEntry::IN_DOUBT);
        }
    }

    /// Of a new coordinator's first map: whether release 0.5 or a later one made it.
    pub fn was_rebuilt_by_0_5(&self) -> bool {
        self.capacity_serial == self.version || self.version & INHERITS_FLAG != 0
    }

    /// Whether two maps agree on all that a rebuilt coordinator must not forget.
    pub fn has_same_essentials(&self, other: &Self) -> bool {
        self.cells.len() == other.cells.len()
            && self.settings == other.settings
            && self.promised == other.promised
            && self.capacity_serial == other.capacity_serial
            && self.losses.cells == other.losses.cells
    }

    /// The cells that had new seats or had been drained in `earlier`, which a rebuild has forgotten
    /// because no server that answered had heard of it. The entries are those of `earlier`.
    pub fn forgotten_cells<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (CellId, &'a CellEntry)> {
        let cells = self.live_cells().filter(|_| self.is_rebuilt());
        // From 0.5 a cell is active only once every rebuild would know it, or during a recovery.
        let is_number_sure = earlier.losses.step.is_none();
        cells.filter_map(move |(cell, entry)| {
            let known = earlier.cell(cell)?;
            // Otherwise the old coordinator may have given the same number to another cell.
            let is_same = is_number_sure
                || known.seats.servers.iter().any(|it| entry.seats.servers.contains(it));
            let is_later = match known.stage {
                CellStage::New => false,
                CellStage::Active | CellStage::Draining => {
                    known.seats.generation > entry.seats.generation
                }
                CellStage::Removed => {
                    (entry.stage == CellStage::Draining || is_number_sure)
                        && !earlier.losses.cells.contains(&cell)
                }
            };
            (is_same && is_later).then_some((cell, known))
        })
    }

    /// Whether this map was rebuilt without a write-off or an override that every cell of `earlier`
    /// had taken up, or without a cell that was added after one, and still has one of those cells. It
    /// was then rebuilt by servers that the others had given up, and can have done nothing that needs
    /// every cell. A map that stems from an overridden disk has also strayed if it lacks any cell that
    /// may hold data.
    pub fn has_strayed_from(&self, earlier: &Self) -> bool {
        self.has_strayed(earlier, self.twins_in(earlier).next().is_some())
    }

    /// Whether it lacks a cell of `earlier` that may hold data, or has given its number to another.
    pub fn lacks_a_cell_of(&self, earlier: &Self) -> bool {
        self.lacks_a_cell(earlier) || self.twins_in(earlier).next().is_some()
    }

    /// Whether `server` must keep the map that it has `held`, since this one has strayed. Two cells of
    /// one number concern only their own servers: the others must follow the operator's choice.
    pub fn has_strayed_for(&self, server: ServerId, held: &Self) -> bool {
        self.has_strayed(held, self.twins_in(held).any(|it| held.cell_of(server) == Some(it)))
    }

    fn has_strayed(&self, earlier: &Self, has_twin: bool) -> bool {
        if self.version <= earlier.version {
            return false;
        }
        let is_shared =
            |(cell, entry): (CellId, &CellEntry)| !entry.is_being_added() && self.has(cell, entry);
        // The two maps may have given all of its seats to different servers.
        let is_in_both = |(cell, entry): (CellId, &CellEntry)| {
            let is_same = |own: &CellEntry| {
                own.stage != CellStage::Removed && !own.is_being_added() && !are_twins(own, entry)
            };
            is_shared((cell, entry))
                || (!entry.is_being_added() && self.cell(cell).is_some_and(is_same))
        };
        let lacks_a_loss = || self.lacks_a_loss(earlier) || self.lacks_a_later_loss(earlier);
        ((has_twin || self.lacks_a_cell(earlier)) && earlier.live_cells().any(is_in_both))
            || (self.is_rebuilt() && lacks_a_loss() && earlier.live_cells().any(is_shared))
    }

    /// The numbers under which this map and `earlier` have different cells, which may both hold data.
    pub fn twins_in<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = CellId> {
        let is_twin = |&(cell, entry): &(CellId, &CellEntry)| {
            earlier.cell(cell).is_some_and(|known| are_twins(entry, known))
                && earlier.may_hold_data(cell)
                && !entry.is_being_added()
        };
        self.live_cells().filter(is_twin).map(|(cell, _)| cell)
    }

    /// The started cells that `earlier` has no place for: it has none of that number, or another, even
    /// a removed one. A fork may also have added a cell on the very servers of a drained one.
    pub fn cells_unknown_to<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = CellId> {
        let is_unknown = move |&(cell, entry): &(CellId, &CellEntry)| {
            let is_other = |known: &CellEntry| {
                let is_drained =
                    known.stage == CellStage::Removed && !earlier.losses.cells.contains(&cell);
                are_twins(entry, known) || (is_drained && self.lacks_a_cell(earlier))
            };
            !entry.is_being_added() && earlier.cell(cell).is_none_or(is_other)
        };
        self.live_cells().filter(is_unknown).map(|(cell, _)| cell)
    }

    fn lacks_a_loss(&self, earlier: &Self) -> bool {
        let (own, known) = (&self.losses, &earlier.losses);
        // At the first step, the lost cell may have come back and served ever since.
        let was_taken_up =
            known.step != Some(RecoveryStep::Stop) || known.handover_count > own.handover_count;
        let lacks_one = || {
            known.written_off().any(|cell| self.seats(Group::Cell(cell)).is_some())
                || self
                    .live_cells()
                    .any(|(cell, _)| known.override_count(cell) > own.override_count(cell))
        };
        !own.cells.starts_with(&known.cells) && was_taken_up && lacks_one()
    }

    /// An overridden disk may not know an active cell, nor may a rebuild if an earlier release added it.
    fn lacks_a_cell(&self, earlier: &Self) -> bool {
        let is_missing = |(cell, entry): (CellId, &CellEntry)| {
            earlier.may_hold_data(cell)
                && self.cell(cell).is_none_or(CellEntry::is_being_added)
                && !self.has(cell, entry)
        };
        earlier.live_cells().any(is_missing)
    }

    /// A cell that a write-off has just made an heir gets no slots before the second step.
    fn may_hold_data(&self, cell: CellId) -> bool {
        self.cell(cell).is_some_and(|it| it.stage != CellStage::Removed && !it.is_being_added())
            && (self.losses.step != Some(RecoveryStep::Stop)
                || self.homes.runs().any(|(_, home)| home == cell))
    }

    /// A stray rebuild may have begun again from one server's map, while the others went on.
    fn lacks_a_later_loss(&self, earlier: &Self) -> bool {
        let (own, known) = (&self.losses, &earlier.losses);
        known.step != Some(RecoveryStep::Stop)
            && !own.cells.is_empty()
            && known.cells.starts_with(&own.cells)
            && known.written_off().any(|cell| self.cell(cell).is_none())
    }

    /// Whether it has `cell`, on one of the servers that `entry` gives it.
    fn has(&self, cell: CellId, entry: &CellEntry) -> bool {
        let seats = self.seats(Group::Cell(cell));
        seats.is_some_and(|it| it.servers.iter().any(|id| entry.seats.servers.contains(id)))
    }

    /// How many other cells must countersign a cell's answers. So this many can be frozen and
    /// written off together, and are sure to answer nothing.
    pub fn signers_needed(&self) -> usize {
        let started = self.live_cells().filter(|(_, it)| !it.is_being_added()).count();
        vouchers_needed(started).min(SIGNERS_MAX)
    }

    /// The first version of the latest rebuild, or zero.
    pub fn rebuilt_at(&self) -> u64 {
        self.coordinator.generation >> TIE_BREAK_BITS << TIE_BREAK_BITS
    }

    /// Whether a cell that is called new may hold data: the map that a rebuild began from may have
    /// missed its start, and so may a coordinator's disk that an override has revived.
    pub fn may_have_started(&self, entry: &CellEntry) -> bool {
        let is_doubted = match entry.founding_slots {
            Some(slots) => slots == CellEntry::IN_DOUBT || self.is_rebuilt(),
            None => self.is_rebuilt() && self.format_version.0 < 7,
        };
        entry.stage == CellStage::New && is_doubted
    }

    /// Whether a cell may start from three empty disks, once the coordinator has confirmed this map.
    pub fn lets_start_empty(&self, entry: &CellEntry) -> bool {
        entry.stage == CellStage::New && !self.may_have_started(entry)
    }

    /// Whether the coordinator has ever been rebuilt.
    pub fn is_rebuilt(&self) -> bool {
        self.version >> REBUILD_BITS > 0
    }
}
