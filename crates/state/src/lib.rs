//! A cell's replicated state, and what each log entry does to it.
//!
//! Ownership, versions, conditions, permits and capacity are all checked here, when an entry is
//! *applied*, because other entries may have landed since it was proposed. Every command
//! may be applied twice, or late, without harm.
//!
//! Invariants: `bytes` has never exceeded the capacity; a key of a slot that this cell is home to
//! has a record here if it exists anywhere; permits spent and returned never exceed those granted.
//!
//! All of it lives in the table. [`State`] only caches the small parts. Nothing here knows about
//! clocks, leadership or other servers.

#![allow(missing_docs, reason = "only `huddle-cell` uses this crate")]

mod arrivals;
mod backup;
mod bad_values;
mod changes;
mod command;
mod commits;
#[cfg(test)]
mod damage_tests;
mod doubts;
mod fill;
mod flushes;
mod format;
mod home;
mod items;
mod key_counts;
mod lacks;
mod layout;
#[cfg(test)]
mod model;
mod old_writes;
mod pages;
mod parts;
mod reconciling;
mod recovery;
mod removals;
mod roster;
mod routers;
mod sides;
mod slots;
mod source;
mod sweeps;
mod target;
mod time;
mod watches;
mod written;

use std::collections::BTreeMap;
use std::sync::Arc;

use huddle_store::Table;
use huddle_wire::backup::Lapse;
use huddle_wire::channels::Landings;
use huddle_wire::commit::Version;
use huddle_wire::keyspace::{DATABASES, KeyCount};
use huddle_wire::policy::PlacementTag;
use huddle_wire::version::Feature;
use huddle_wire::{CellId, KeyHash, MoveId, SlotRange};
use serde::{Deserialize, Serialize};

pub use backup::{Backup, BackupCommand, BackupStage, Cut, PagePlan};
pub use bad_values::{drop_bad_values, void_reliant_entries};
pub use changes::Changes;
pub use command::{Applied, Capacity, Command, NO_VERSION, Step, Touched};
pub use commits::{
    CommitCommand, HeardVerdict, Locks, NOTICE_MILLIS, Notice, Pool, SOUGHT_MILLIS, Setting,
    Sharing, distinct_keys, expiry_behind,
};
use commits::{HeardVerdicts, Outcomes, Shares};
pub use flushes::FlushCommand;
pub use home::{CrowdedSlot, NoHandover, plan_handover};
pub use items::Location;
use key_counts::ExpiryPlace;
pub use layout::{
    Header, Item, ItemHeader, ItemKey, Record, Section, charge_bytes, lend_all, missing_records,
    scan_keys, scan_keys_after, with_names,
};
pub use pages::PageReader;
use parts::Border;
pub use parts::{PART_KEYS_MAX, SHORT_PART_KEYS_MAX};
pub use reconciling::{ReconcileCommand, Reconciling};
pub use recovery::{Announcement, Recovery, RecoveryCommand, plan_rebuild};
use removals::LoggedRules;
use roster::Roster;
pub use routers::{Enrolled, Routers, RoutersCommand};
pub use slots::{SlotRole, Slots};
use source::Decided;
pub use source::{Outgoing, settled_pointer};
use target::Incoming;
pub use target::{Staged, offered_bytes};
pub use time::{CellTime, TimeCommand};
pub use watches::Absences;

/// The parts of the table that are kept in memory as well.
#[derive(Debug)]
pub struct State {
    pub id: CellId,
    pub format: format::Format,
    pub totals: Totals,
    pub slots: Slots,
    pub reconciling: Reconciling,
    /// Moves that have released something from this cell, and haven't closed.
    pub outgoing: BTreeMap<MoveId, Outgoing>,
    /// Moves to this cell that are staged and haven't settled, by number.
    pub incoming: BTreeMap<u64, Incoming>,
    decided: BTreeMap<CellId, Decided>,
    pub doubts: doubts::Doubts,
    pub outcomes: Outcomes,
    pub heard_verdicts: HeardVerdicts,
    pub shares: Shares,
    pub roster: Roster,
    pub routers: Routers,
    pub logged: LoggedRules,
    pub landings: Landings,
    pub time: Option<CellTime>,
    /// The part of [`Permits::moved_total`] that was spent on copies, and moved nothing.
    pub paid_for_copies: u64,
    pub backup: Option<Backup>,
    pub flushes: flushes::Flushes,
    /// Those of the outgoing and incoming moves that are among the parts of a directory.
    leaving: BTreeMap<MoveId, Border>,
    arriving: BTreeMap<u64, Border>,
    sweeps: Vec<Border>,
    /// How far a recovery has got with slots that are too many keys for one entry.
    rebuilding: Option<Border>,
    /// The index of expiries has nothing before this. It isn't stored, and replicas may differ.
    pub expiry_floor: ExpiryPlace,
    /// Bytes that writes have read or made since this was last reset. It isn't stored.
    pub work_bytes: usize,
    pub removals: removals::Removals,
    pub arrivals: arrivals::Arrivals,
    pub changes: Arc<Changes>,
    /// What entries have done to their keys, if somebody takes that from here.
    pub written: Option<Vec<(bytes::Bytes, huddle_wire::stamps::Change)>>,
}

/// The cell's running totals.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub phase: Phase,
    pub capacity_bytes: u64,
    /// The serial of the last capacity that was taken up, or found too low.
    pub capacity_serial: u64,
    /// Everything that counts toward capacity.
    pub bytes: u64,
    /// The most that `bytes` has ever been.
    pub peak_bytes: u64,
    /// The part of `bytes` that is staged, or kept for prepared shares.
    pub staged_bytes: u64,
    /// Items owned, tombstones included.
    pub items: u64,
    /// Items owned that exist, by database.
    pub key_counts: [KeyCount; DATABASES],
    /// Items that are waiting to go home.
    pub homing: u64,
    /// No key dropped from this cell's slots had a higher epoch, so a new key starts above it.
    pub epoch_floor: u64,
    pub permits: Permits,
    pub recovery: Recovery,
    /// The number of the last move that was staged here.
    pub moves_staged: u64,
    /// Moves from this cell whose decision released nothing.
    pub moves_cancelled: u64,
    #[serde(skip)]
    pub fill: fill::Fill,
}

/// A cell's phase, as its own log records it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// It has no slots and no capacity yet.
    #[default]
    Unfounded,
    Founded,
    /// It was drained, and takes nothing in ever again.
    Sealed,
}

/// What became of the permits that the coordinator has granted to this cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Permits {
    pub granted_total: u64,
    pub moved_total: u64,
    pub returned_total: u64,
}

impl Permits {
    /// How many are free, if the coordinator has granted at least `granted_total`.
    pub fn free(&self, granted_total: u64) -> u64 {
        self.granted_total.max(granted_total) - self.moved_total - self.returned_total
    }
}

impl State {
    /// Reads the state from a table, which may be empty.
    pub fn load(id: CellId, table: &dyn Table) -> Self {
        Self {
            id,
            format: format::Format::load(table),
            totals: Totals::load(table),
            slots: Slots::load(table),
            reconciling: layout::load(table, Section::Reconciling, ()).unwrap_or_default(),
            outgoing: layout::load_all(table, Section::Outgoing),
            incoming: layout::load_all(table, Section::Incoming),
            decided: layout::load_all(table, Section::Decided),
            doubts: doubts::Doubts::load(table),
            outcomes: Outcomes::load(table),
            heard_verdicts: HeardVerdicts::load(table),
            shares: Shares::load(table),
            roster: Roster::load(table),
            routers: Routers::load(table),
            logged: layout::load(table, Section::Rules, ()).unwrap_or_default(),
            landings: layout::load(table, Section::Landings, ()).unwrap_or_default(),
            time: layout::load(table, Section::Time, ()),
            paid_for_copies: layout::load(table, Section::PaidForCopies, ()).unwrap_or(0),
            backup: layout::load(table, Section::Backup, ()),
            flushes: flushes::Flushes::load(table),
            leaving: layout::load_all(table, Section::Leaving),
            arriving: layout::load_all(table, Section::Arriving),
            sweeps: layout::load(table, Section::Sweeps, ()).unwrap_or_default(),
            rebuilding: layout::load(table, Section::Rebuilding, ()),
            expiry_floor: ExpiryPlace::FIRST,
            work_bytes: 0,
            written: None,
            removals: Default::default(),
            arrivals: Default::default(),
            changes: Arc::new(Changes::after(
                layout::load(table, Section::Time, ()).unwrap_or_default(),
                layout::load(table, Section::LastUnrecorded, ()),
            )),
        }
    }

    /// Applies the entry at `index`, and adds the items that it adopts to `arrived`.
    pub fn apply(
        &mut self,
        table: &mut dyn Table,
        index: u64,
        command: Command,
        arrived: &mut Vec<(KeyHash, PlacementTag)>,
    ) -> Applied {
        let before = self.totals.clone();
        let is_commit = matches!(command, Command::Commit(_));
        self.changes.begin_entry(index);
        table.take_changes_hash();
        let mut applier = Applier { state: self, table, index, arrived };
        let applied = applier.run(command);
        applier.bound_old_values();
        self.totals.peak_bytes = self.totals.peak_bytes.max(self.totals.bytes);
        self.totals.excuse(&before, is_commit, &self.logged.rules);
        if self.totals != before {
            self.totals.save(table);
        }
        if self.changes.has_unrecorded_at(index) {
            layout::save(table, Section::LastUnrecorded, (), &index);
        }
        if is_commit && self.format.allows(Feature::MadeUp) {
            layout::save(table, Section::MadeUp, (), &index);
        }
        self.format.end_entry(table, index);
        assert!(self.totals.staged_bytes <= self.totals.bytes, "staged bytes are counted");
        applied
    }

    /// Whether the cell has nothing left to answer for.
    pub fn is_empty(&self) -> bool {
        self.totals.bytes == 0
            && self.slots.held().next().is_none()
            && self.backup.is_none()
            && self.outgoing.is_empty()
            && self.incoming.is_empty()
            && self.shares.prepared().is_empty()
            && self.outcomes.unsettled(u64::MAX).next().is_none()
            && self.flushes.untold().is_empty()
    }

    pub fn items_moved(&self) -> u64 {
        self.totals.permits.moved_total.saturating_sub(self.paid_for_copies)
    }

    pub fn versions(&self) -> Versions {
        Versions { cell: self.id, recovery: self.totals.recovery.serial.into() }
    }
}

/// Gives a cell's records their versions.
#[derive(Clone, Copy)]
pub struct Versions {
    cell: CellId,
    /// The last that the cell has begun. One that is salvaged uses its indexes again, so no version
    /// outlasts a recovery.
    recovery: u64,
}

impl Versions {
    /// That of a record which the entry at `index` wrote.
    pub fn of(self, index: u64, exists: bool) -> Version {
        Version { cell: self.cell, index: index | self.recovery << Version::ENTRY_BITS, exists }
    }
}

/// Applies one entry.
struct Applier<'a> {
    state: &'a mut State,
    table: &'a mut dyn Table,
    index: u64,
    arrived: &'a mut Vec<(KeyHash, PlacementTag)>,
}

impl Applier<'_> {
    fn run(&mut self, command: Command) -> Applied {
        match command {
            Command::OldWrite { writes, room_bytes, wall_time } => {
                self.write_as_before(&writes, room_bytes, wall_time)
            }
            Command::Commit(command) => return self.commit(command),
            Command::Round(steps) => {
                return Applied::Steps(steps.into_iter().map(|step| self.step(step)).collect());
            }
            Command::ReleaseSlots { request, handover } => {
                return Applied::Steps(vec![self.release_slots(request, handover, false)]);
            }
            Command::ReleaseCrowdedSlot { request, handover } => {
                return Applied::Steps(vec![self.release_slots(request, handover, true)]);
            }
            Command::ReturnPermits { granted_total, kept } => {
                self.return_permits(granted_total, kept)
            }
            Command::PayForCopies { granted_total, paid_total } => {
                self.pay_for_copies(granted_total, paid_total)
            }
            Command::Time(command) => self.change_time(command),
            Command::RefundCopies { paid_total } => self.refund_copies(paid_total),
            Command::Found { slots, capacity } => self.found(slots, capacity),
            Command::SetCapacity(capacity) => self.set_capacity(capacity),
            Command::SetRules(rules) => self.set_rules(rules),
            Command::Recover(command) => {
                self.end_backup(Lapse::Recovering);
                self.give_up_sides();
                self.recover(command);
            }
            Command::Backup(id, command) => self.back_up(id, command),
            Command::Roster(change) => self.state.roster.apply(self.table, self.index, change),
            Command::Flush(command) => self.flush(command),
            Command::Routers(command) => self.state.routers.apply(self.table, self.index, command),
            Command::Seal => self.seal(),
            Command::SetFormat(version) => self.state.format.raise(self.table, version),
            Command::MadeUp(_) => unreachable!("decoding has unwrapped it"),
        }
        Applied::Done
    }

    fn step(&mut self, step: Step) -> Applied {
        match step {
            Step::Stage { source, offer, payload, room_bytes } => {
                self.stage(source, offer, payload, room_bytes)
            }
            Step::Release { request, items, granted_total } => {
                self.release(request, items, granted_total)
            }
            Step::Settle { number, decision } => self.settle(number, decision),
            Step::Repoint { source, pointers } => self.repoint(source, pointers),
            Step::OldKeepPart { number, part, pointers } => {
                self.keep_part(number, part, &pointers, None)
            }
            Step::OldReleasePart { id, part } => self.release_part(id, part, false, PART_KEYS_MAX),
            Step::KeepPart { number, part, pointers, epoch_floor } => {
                self.keep_part(number, part, &pointers, Some(epoch_floor))
            }
            Step::ReleasePart { id, part } => self.release_part(id, part, true, PART_KEYS_MAX),
            Step::ReleaseShortPart { id, part } => {
                self.release_part(id, part, true, SHORT_PART_KEYS_MAX)
            }
            Step::Adopt(items) => self.adopt_for_readers(&items),
            Step::Time(command) => {
                self.change_time(command);
                Applied::Done
            }
            Step::Close(ids) => {
                ids.into_iter().for_each(|id| self.close(id));
                Applied::Done
            }
        }
    }

    fn found(&mut self, slots: Option<SlotRange>, capacity: Capacity) {
        if self.state.totals.phase != Phase::Unfounded {
            return;
        }
        self.state.changes.note_all(self.index);
        let totals = &mut self.state.totals;
        totals.phase = Phase::Founded;
        (totals.capacity_serial, totals.capacity_bytes) = (capacity.serial, capacity.bytes);
        if let Some(slots) = slots {
            self.set_role(slots, SlotRole::Home { handover_count: 0 });
        }
    }

    /// If the capacity is too low, the next report shows it, and the coordinator never promises it.
    fn set_capacity(&mut self, capacity: Capacity) {
        let totals = &mut self.state.totals;
        if capacity.serial > totals.capacity_serial {
            totals.capacity_serial = capacity.serial;
            if totals.peak_bytes <= capacity.bytes {
                totals.capacity_bytes = capacity.bytes;
            }
        }
    }

    fn return_permits(&mut self, granted_total: u64, kept: u64) {
        let permits = &mut self.state.totals.permits;
        permits.granted_total = permits.granted_total.max(granted_total);
        permits.returned_total += permits.free(granted_total).saturating_sub(kept);
    }

    fn pay_for_copies(&mut self, granted_total: u64, paid_total: u64) {
        let State { totals: Totals { permits, .. }, paid_for_copies, .. } = self.state;
        permits.granted_total = permits.granted_total.max(granted_total);
        let count = paid_total.saturating_sub(*paid_for_copies).min(permits.free(0));
        permits.moved_total += count;
        *paid_for_copies += count;
        layout::save(self.table, Section::PaidForCopies, (), paid_for_copies);
    }

    fn refund_copies(&mut self, paid_total: u64) {
        let State { totals: Totals { permits, .. }, paid_for_copies, .. } = self.state;
        let count = paid_for_copies.saturating_sub(paid_total).min(permits.moved_total);
        permits.moved_total -= count;
        *paid_for_copies -= count;
        layout::save(self.table, Section::PaidForCopies, (), paid_for_copies);
    }

    fn seal(&mut self) {
        if self.state.is_empty() {
            self.state.totals.phase = Phase::Sealed;
        }
    }

    /// Whether `extra_bytes` more would stay within `room_bytes`, and within the capacity.
    fn fits(&self, extra_bytes: u64, room_bytes: u64) -> bool {
        let totals = &self.state.totals;
        totals.bytes.saturating_add(extra_bytes) <= room_bytes.min(totals.capacity_bytes)
    }
}
