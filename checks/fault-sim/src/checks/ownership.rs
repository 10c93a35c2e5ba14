//! Promise 3: each item has exactly one owner, and each key at most one home. And replicas that
//! have applied the same entries hold the same things.
//!
//! An item belongs to the cell that holds it, or to the cell that has it staged once its source
//! has applied the Release.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use bytes::Bytes;
use huddle_cell::{Cell, Inspection};
use huddle_wire::control::CellStatus;
use huddle_wire::{CellId, MoveId};
use rustc_hash::FxBuildHasher;

use super::{Checked, Promise, ensure};

/// A step of a move that some cell has just applied.
#[derive(Clone, Copy, Debug)]
pub(crate) enum MoveEvent {
    /// No log hears of this one: the server has just sent it.
    Offer,
    Stage,
    Release,
    Cancel,
    Settle,
    Repoint,
    Close,
}

impl MoveEvent {
    pub fn probe(self) -> &'static str {
        match self {
            Self::Offer => "sim: a crash at Offer",
            Self::Stage => "sim: a crash at Stage",
            Self::Release => "sim: a crash at Release",
            Self::Cancel => "sim: a crash at Cancel",
            Self::Settle => "sim: a crash at Settle",
            Self::Repoint => "sim: a crash at Repoint",
            Self::Close => "sim: a crash at Close",
        }
    }
}

#[derive(Default)]
pub(crate) struct Ownership {
    /// Whether a cell was lost or salvaged. A pointer may then lead nowhere.
    has_lost_cell: bool,
    last_seen: BTreeMap<usize, (CellId, u64)>,
    digests: BTreeMap<(CellId, u64), u64>,
    latest: BTreeMap<CellId, View>,
}

#[derive(Default)]
struct View {
    applied: u64,
    keys: Vec<Inspection>,
    released: Vec<MoveId>,
    cancelled: u64,
    staged: Vec<MoveId>,
}

impl Ownership {
    /// Whether the server has applied anything since it was last looked at.
    pub fn has_new_entries(&mut self, server: usize, status: &CellStatus) -> bool {
        let position = (status.id, status.applied);
        self.last_seen.insert(server, position) != Some(position)
    }

    pub fn cells(&self) -> impl Iterator<Item = CellId> {
        self.latest.keys().copied()
    }

    /// What a cell's latest state says of each key.
    pub fn keys_of(&self, cell: CellId) -> &[Inspection] {
        self.latest.get(&cell).map_or(&[], |view| &view.keys)
    }

    /// The cell is lost, or goes on from an earlier state.
    pub fn forget(&mut self, cell: CellId) {
        self.has_lost_cell = true;
        self.latest.remove(&cell);
        self.digests.retain(|key, _| key.0 != cell);
        self.last_seen.retain(|_, it| it.0 != cell);
    }

    /// While a mend is under way, a salvaged cell may hold items that another owns.
    pub fn note(
        &mut self,
        cell: &Cell,
        status: &CellStatus,
        keys: &[Bytes],
        is_mending: bool,
    ) -> Checked<Option<MoveEvent>> {
        let view = View {
            applied: status.applied,
            keys: keys.iter().map(|key| cell.inspect(key)).collect(),
            released: cell.released_moves().collect(),
            cancelled: cell.cancelled_moves(),
            staged: cell.staged_moves().collect(),
        };
        let digest = FxBuildHasher.hash_one((&view.keys, &view.staged, status.bytes, status.moved));
        let known = self.digests.entry((status.id, status.applied)).or_insert(digest);
        ensure(*known == digest, Promise::ComingBack, || format!("replicas differ at {status:?}"))?;
        let latest = self.latest.entry(status.id).or_default();
        if view.applied <= latest.applied && !latest.keys.is_empty() {
            return Ok(None);
        }
        let event = view.step_since(latest);
        *latest = view;
        let mut checked = keys.iter().enumerate().filter(|_| !is_mending);
        checked.try_for_each(|(position, key)| self.check(position, key))?;
        Ok(event)
    }

    fn check(&self, position: usize, key: &Bytes) -> Checked {
        let views = || self.latest.iter().map(|(&cell, view)| (cell, &view.keys[position]));
        let was_released = |id| views().any(|(_, at)| at.released_by.contains(&id));
        let owners: usize = views()
            .map(|(_, at)| {
                let released = at.staged_by.iter().filter(|&&id| was_released(id));
                usize::from(at.owned.is_some()) + released.count()
            })
            .sum();
        let homes = views().filter(|(_, at)| at.is_home).count();
        let is_expected =
            !self.has_lost_cell && views().any(|(_, at)| at.is_home && at.pointer.is_some());
        ensure(
            homes <= 1 && owners <= 1 && (owners == 1 || !is_expected),
            Promise::OneOwner,
            || {
                format!(
                    "{key:?} has {owners} owners and {homes} homes: {:?}",
                    Vec::from_iter(views())
                )
            },
        )
    }
}

impl View {
    fn step_since(&self, before: &Self) -> Option<MoveEvent> {
        let is_repointed = |(new, old): (&Inspection, &Inspection)| {
            new.is_home
                && old.pointer.is_some()
                && new.pointer.is_some()
                && new.pointer != old.pointer
        };
        let has_new = |new: &[MoveId], old: &[MoveId]| new.iter().any(|id| !old.contains(id));
        let steps = [
            (MoveEvent::Release, has_new(&self.released, &before.released)),
            (MoveEvent::Cancel, self.cancelled > before.cancelled),
            (MoveEvent::Stage, has_new(&self.staged, &before.staged)),
            (MoveEvent::Settle, has_new(&before.staged, &self.staged)),
            (MoveEvent::Close, has_new(&before.released, &self.released)),
            (MoveEvent::Repoint, self.keys.iter().zip(&before.keys).any(is_repointed)),
        ];
        steps.into_iter().find_map(|(step, was_applied)| was_applied.then_some(step))
    }
}
