//! Views of a replica's applied state, for operators and for checkers.

use huddle_wire::control::CellStatus;
use huddle_wire::moves::Verdict;
use huddle_wire::{CellId, KeyHash, MoveId, Time, UnixMillis};

use crate::Cell;
use crate::item::Stored;
use crate::purpose::Purpose;
use crate::state::{Header, ItemKey, Life, Record, Section, State, charge_bytes, scan_keys};

/// What a replica holds for one key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Inspection {
    /// Whether the cell is the key's home.
    pub is_home: bool,
    /// The epoch and stored bytes of the item, if the cell owns it. A tombstone has no bytes.
    pub owned: Option<(u64, Option<Vec<u8>>)>,
    /// The expiry of the item, if the cell owns it and it has one.
    pub expires_at: Option<UnixMillis>,
    /// The cell and epoch that its pointer names, if it has one.
    pub pointer: Option<(CellId, u64)>,
    /// The moves that have it staged here.
    pub staged_by: Vec<MoveId>,
    /// The open moves that have released it from here, with their targets.
    pub released_by: Vec<(MoveId, CellId)>,
}

/// A move from this cell that hasn't closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenMove {
    /// The move.
    pub id: MoveId,
    /// Where it goes.
    pub target: CellId,
    /// How far the source's log has got.
    pub step: MoveStep,
}

/// How far a move has got at its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveStep {
    /// It has no verdict.
    Begun,
    /// Something was released.
    Released,
    /// Nothing was.
    Cancelled,
}

impl Cell {
    /// What the server says of its cell.
    pub fn status(&self, now: Time) -> CellStatus {
        let (replica, totals) = (&self.base.replica, &self.base.state.totals);
        CellStatus {
            id: self.base.state.id,
            ready: totals.life != Life::Unfounded && replica.may_read(now),
            leads: replica.leads(),
            term: replica.term(),
            applied: replica.applied(),
            bytes: totals.bytes,
            staged_bytes: totals.staged_bytes,
            capacity_bytes: totals.capacity_bytes,
            capacity_serial: totals.capacity_serial,
            items: totals.items,
            moved: totals.permits.moved_total,
            open_moves: self.base.state.outgoing.len() as u32,
            items_served: self.evidence.items_served,
        }
    }

    /// Whether a client's write is still waiting for its answer.
    pub fn owes_answers(&self) -> bool {
        let is_write = |(_, purpose): &_| matches!(purpose, Purpose::Write(_));
        self.base.proposals.iter().any(is_write)
    }

    /// What this replica holds for `key`.
    pub fn inspect(&self, key: &[u8]) -> Inspection {
        let (state, table, item_key) =
            (&self.base.state, self.base.replica.table(), ItemKey::new(key));
        let (owned, pointer) = match State::record(table, item_key) {
            Some(Record::Owned(item)) => (Some(item), None),
            Some(Record::Pointer(pointer)) => (None, Some((pointer.cell, pointer.epoch))),
            None => (None, None),
        };
        let staged =
            state.incoming.keys().filter(|id| State::staged(table, **id, item_key).is_some());
        let released = (state.outgoing.iter())
            .filter(|(_, outgoing)| outgoing.released().any(|(released, _)| released == key))
            .map(|(&index, outgoing)| (MoveId { source: state.id, index }, outgoing.target));
        Inspection {
            is_home: state.slots.is_home(item_key.hash.slot()),
            owned: owned.map(|item| (item.epoch, item.value.map(<[u8]>::to_vec))),
            expires_at: owned.and_then(|item| Stored::parse(item.value?).expires_at),
            pointer,
            staged_by: staged.copied().collect(),
            released_by: released.collect(),
        }
    }

    /// The moves from this cell that haven't closed.
    pub fn open_moves(&self) -> impl Iterator<Item = OpenMove> {
        self.base.state.outgoing.iter().map(|(&index, outgoing)| OpenMove {
            id: MoveId { source: self.base.state.id, index },
            target: outgoing.target,
            step: match &outgoing.verdict {
                None => MoveStep::Begun,
                Some(Verdict::Items(positions)) if positions.is_empty() => MoveStep::Cancelled,
                Some(_) => MoveStep::Released,
            },
        })
    }

    /// The moves that are staged in this cell.
    pub fn staged_moves(&self) -> impl Iterator<Item = MoveId> {
        self.base.state.incoming.keys().copied()
    }

    /// Whether the counts of keys and the index of expiries match the items. It reads every record.
    pub fn census_is_true(&self) -> bool {
        self.base.state.census_is_true(self.base.replica.table())
    }

    /// Adds up what the table really holds, without the running totals. It visits every record,
    /// so only tests and the simulation may call it.
    pub fn count_bytes(&self) -> u64 {
        let (state, table) = (&self.base.state, self.base.replica.table());
        let mut bytes = 0;
        scan_keys(table, Section::Records, KeyHash(0), |key, head| {
            bytes += Header::decode(head).charge_bytes(key.bytes);
            true
        });
        for (&id, incoming) in &state.incoming {
            bytes += incoming.reserve_bytes;
            for (_, key) in &incoming.items {
                let staged = State::staged(table, id, ItemKey::new(key));
                bytes += staged.map_or(0, |item| charge_bytes(key, item.value));
            }
        }
        bytes
    }
}
