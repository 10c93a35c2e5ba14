//! Promise 3: each item has exactly one owner, and each key at most one home. And replicas that
//! have applied the same entries hold the same things.
//!
//! An item belongs to the cell that holds it, or to the cell that has it staged once its source
//! has applied the Release.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use bytes::Bytes;
use huddle_cell::{Cell, Inspection, MoveStep, OpenMove};
use huddle_wire::control::CellStatus;
use huddle_wire::{CellId, MoveId};
use rustc_hash::FxBuildHasher;

use super::{Checked, Promise, ensure};

/// A step of a move that some cell has just applied.
#[derive(Clone, Copy, Debug)]
pub(crate) enum MoveEvent {
    Begin,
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
            Self::Begin => "sim: a crash at Begin",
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
pub(super) struct Ownership {
    last_seen: BTreeMap<usize, (CellId, u64)>,
    digests: BTreeMap<(CellId, u64), u64>,
    latest: BTreeMap<CellId, View>,
}

#[derive(Default)]
struct View {
    applied: u64,
    keys: Vec<Inspection>,
    open: Vec<OpenMove>,
    staged: Vec<MoveId>,
}

impl Ownership {
    /// Whether the server has applied anything since it was last looked at.
    pub fn is_news(&mut self, server: usize, status: &CellStatus) -> bool {
        let position = (status.id, status.applied);
        self.last_seen.insert(server, position) != Some(position)
    }

    pub fn note(
        &mut self,
        cell: &Cell,
        status: &CellStatus,
        keys: &[Bytes],
    ) -> Checked<Option<MoveEvent>> {
        let view = View {
            applied: status.applied,
            keys: keys.iter().map(|key| cell.inspect(key)).collect(),
            open: cell.open_moves().collect(),
            staged: cell.staged_moves().collect(),
        };
        let digest = FxBuildHasher.hash_one((&view.keys, &view.staged, status.bytes, status.moved));
        let agreed = *self.digests.entry((status.id, status.applied)).or_insert(digest) == digest;
        ensure(agreed, Promise::ComingBack, || format!("replicas differ at {status:?}"))?;
        let latest = self.latest.entry(status.id).or_default();
        if view.applied <= latest.applied && !latest.keys.is_empty() {
            return Ok(None);
        }
        let event = view.step_since(latest);
        *latest = view;
        keys.iter().enumerate().try_for_each(|(position, key)| self.check(position, key))?;
        Ok(event)
    }

    fn check(&self, position: usize, key: &Bytes) -> Checked {
        let views = || self.latest.iter().map(|(&cell, view)| (cell, &view.keys[position]));
        let was_released_to =
            |cell, id| views().any(|(_, at)| at.released_by.contains(&(id, cell)));
        let owners: usize = views()
            .map(|(cell, at)| {
                let released = at.staged_by.iter().filter(|&&id| was_released_to(cell, id));
                usize::from(at.owned.is_some()) + released.count()
            })
            .sum();
        let homes = views().filter(|(_, at)| at.is_home).count();
        let is_expected = views().any(|(_, at)| at.is_home && at.pointer.is_some());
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
        let changed = self.open.iter().find(|open| !before.open.contains(open));
        let is_repointed = |(new, old): (&Inspection, &Inspection)| {
            new.is_home
                && old.pointer.is_some()
                && new.pointer.is_some()
                && new.pointer != old.pointer
        };
        match changed.map(|open| open.step) {
            Some(MoveStep::Begun) => Some(MoveEvent::Begin),
            Some(MoveStep::Released) => Some(MoveEvent::Release),
            Some(MoveStep::Cancelled) => Some(MoveEvent::Cancel),
            None if self.staged.len() > before.staged.len() => Some(MoveEvent::Stage),
            None if self.staged.len() < before.staged.len() => Some(MoveEvent::Settle),
            None if self.open.len() < before.open.len() => Some(MoveEvent::Close),
            None => {
                self.keys.iter().zip(&before.keys).any(is_repointed).then_some(MoveEvent::Repoint)
            }
        }
    }
}
