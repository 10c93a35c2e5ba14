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

use crate::context::Context;
use crate::proposal::Requester;
use crate::state::{Command, ItemKey, Location, Step};

/// Guessed. Any more are told to ask again, by which time their items have been adopted.
const HELD_READS_MAX: usize = 256;

/// What a leader is adopting.
#[derive(Debug, Default)]
pub(crate) struct Adopting {
    /// The unapplied entry that adopts each item.
    entries: BTreeMap<(MoveId, Bytes), Position>,
    /// The reads that wait, each for an entry.
    held: VecDeque<(Position, Requester, Read)>,
}

impl Adopting {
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

impl Context {
    /// Has those of the items adopted that are staged here and proven to be released. Returns the last entry
    /// that does so, if there is one. Only a leader may call it.
    pub fn adopt_released<'a>(
        &mut self,
        keys: impl Iterator<Item = (&'a [u8], Option<MoveId>)>,
    ) -> Option<Position> {
        let (mut last, mut new) = (None, Vec::new());
        for (key, proof) in keys.take_while(|_| !self.state.incoming.is_empty()) {
            let location = self.state.find_unowned(self.replica.table(), ItemKey::new(key), proof);
            let Location::Released(id, _) = location else { continue };
            let item = (id, Bytes::copy_from_slice(key));
            match self.adopting.entries.get(&item) {
                Some(&entry) => last = last.max(Some(entry)),
                None => new.push(item),
            }
        }
        if new.is_empty() {
            return last;
        }
        let entry = self.propose_untracked(&Command::Round(vec![Step::Adopt(new.clone())])).ok()?;
        self.adopting.entries.extend(new.into_iter().map(|item| (item, entry)));
        Some(entry)
    }
}
