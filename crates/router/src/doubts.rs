//! Writes that ended as unknown, until they can no longer be applied.
//!
//! Such a write may still be on its way. So the router that sent it asks that cell's leader for a
//! *fence* (`router/fencing.rs`), after which the write has been applied or never will be. Until
//! then its keys are *in doubt*, and an operation that must follow it holds them back.
//!
//! Invariant: a writer has at most two doubts in a cell: one that is being fenced, and the next.

use huddle_base::{SeededSet, Time};
use huddle_wire::data::Writer;
use huddle_wire::{CellId, KeyHash, RequestId};

/// A doubt about more keys is about all, also those of healthy cells. Guessed: four times what a
/// router usually lets be in flight.
const KEYS_MAX: usize = 1 << 20;

/// Those of a router and its siblings.
#[derive(Default)]
pub(crate) struct Doubts {
    all: Vec<Doubt>,
}

struct Doubt {
    writer: Writer,
    cell: CellId,
    /// When the first of its writes ended.
    since: Time,
    through: RequestId,
    /// None stands for all.
    keys: Option<SeededSet<KeyHash>>,
    is_being_fenced: bool,
}

impl Doubts {
    /// The request `id`, which writes `key`, will never be answered.
    pub fn add(&mut self, now: Time, writer: Writer, cell: CellId, id: RequestId, key: KeyHash) {
        let is_open = |it: &Doubt| (it.writer, it.cell) == (writer, cell) && !it.is_being_fenced;
        let at = self.all.iter().position(is_open).unwrap_or_else(|| {
            let (since, through, keys) = (now, id, Some(SeededSet::default()));
            self.all.push(Doubt { writer, cell, since, through, keys, is_being_fenced: false });
            self.all.len() - 1
        });
        let doubt = &mut self.all[at];
        doubt.through = doubt.through.max(id);
        doubt.keys.take_if(|keys| keys.insert(key) && keys.len() > KEYS_MAX);
    }

    /// How far the next fence must reach, if one is needed.
    pub fn begin_fence(&mut self, writer: Writer, cell: CellId) -> Option<RequestId> {
        let oldest = self.all.iter_mut().find(|it| (it.writer, it.cell) == (writer, cell))?;
        oldest.is_being_fenced = true;
        Some(oldest.through)
    }

    /// That fence holds.
    pub fn end_fence(&mut self, writer: Writer, cell: CellId) {
        self.all.retain(|it| (it.writer, it.cell) != (writer, cell) || !it.is_being_fenced);
    }

    /// Whether a write that had ended by `ended_by` may yet change `key`, or any key if none is given.
    pub fn concern(&self, ended_by: Time, key: Option<KeyHash>) -> bool {
        self.unfenced_cell(ended_by, key).is_some()
    }

    /// The cell of such a write.
    pub fn unfenced_cell(&self, ended_by: Time, key: Option<KeyHash>) -> Option<CellId> {
        let has_key =
            |it: &Doubt| it.keys.as_ref().zip(key).is_none_or(|(all, it)| all.contains(&it));
        self.all.iter().find(|it| it.since <= ended_by && has_key(it)).map(|it| it.cell)
    }
}
