//! Adopting a staged item as soon as a reader has proof of its Release.
//!
//! Only the source's log says that the item was released. If that cell is lost, the target must drop all that
//! it has staged, since it can't tell which of those values the source had overwritten instead.
//!
//! Invariant: no client is shown an item by its target until the target's own log has it. So a recovery never
//! drops an item that a whole cell has served.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use huddle_replica::Position;
use huddle_wire::MoveId;
use huddle_wire::data::Read;

/// Guessed. Any more are told to ask again, by which time their items have been adopted.
const HELD_READS_MAX: usize = 256;

/// What a leader is adopting.
#[derive(Debug)]
pub(crate) struct Adopting<Requester> {
    /// The unapplied entry that adopts each item.
    pub entries: BTreeMap<(MoveId, Bytes), Position>,
    /// The reads that wait, each for an entry.
    held: VecDeque<(Position, Requester, Read)>,
}

impl<Requester> Adopting<Requester> {
    pub fn new() -> Self {
        Self { entries: BTreeMap::new(), held: VecDeque::new() }
    }

    /// Takes a read until `entry` has been applied, unless too many are held.
    pub fn hold(&mut self, entry: Position, requester: Requester, read: &Read) -> bool {
        let has_room = self.held.len() < HELD_READS_MAX;
        self.held.extend(has_room.then(|| (entry, requester, read.clone())));
        has_room
    }

    /// Takes the reads whose entry has been applied, or never will be. `term` is the one in which this
    /// replica leads, if it does.
    pub fn release(&mut self, applied: u64, term: Option<u64>) -> Vec<(Position, Requester, Read)> {
        let is_over = |entry: Position| entry.index <= applied || Some(entry.term) != term;
        self.entries.retain(|_, entry| !is_over(*entry));
        std::iter::from_fn(|| self.held.pop_front_if(|held| is_over(held.0))).collect()
    }
}
