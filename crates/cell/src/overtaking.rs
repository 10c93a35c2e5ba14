//! Whether a script's snapshot has been overtaken, which the item's bytes can't show.
//!
//! A script that has used the time would not do the same again later. Its key may have changed and
//! changed back, or come and expired, or been shown to a script at a later time. An item's version
//! shows a change, but nothing in the table shows the rest. So the leader remembers which entries of its
//! own log dealt with which keys, and puts its verdict in the swap's entry.
//!
//! Invariant: what it doesn't know counts as overtaken. That costs a script one more try.

use std::collections::VecDeque;

use huddle_base::{SeededMap, probe};
use huddle_wire::data::{Edit, Write};
use huddle_wire::guard::{Basis, Place};
use huddle_wire::item::Operation;
use huddle_wire::{CellId, KeyHash};

use crate::state::{Command, Touched};

/// Guessed: at 50,000 writes a second, another key fails one in a hundred first tries of 3 ms.
const BUCKETS: usize = 16_384;
/// Guessed: as many as can have a turn.
const FOLLOWED_KEYS_MAX: usize = 4096;

#[derive(Debug)]
pub(crate) struct Overtaking {
    cell: CellId,
    /// Any key may have changed up to this entry.
    floor: u64,
    /// Keys share these.
    buckets: Vec<Marks>,
    /// A key whose script has failed gets marks of its own, so that no other key fails it again.
    followed: SeededMap<KeyHash, Marks>,
    /// The same keys, oldest first.
    in_order: VecDeque<KeyHash>,
}

/// Indexes of the log.
#[derive(Clone, Copy, Debug, Default)]
struct Marks {
    /// The last entry that may have written the key, or given it away.
    changed: u64,
    /// The last of a script that read the time and changed nothing.
    shown: u64,
}

impl Overtaking {
    /// For a leader whose log ends at `last_index`.
    pub fn new(cell: CellId, last_index: u64) -> Self {
        let (followed, in_order) = Default::default();
        let buckets = vec![Marks::default(); BUCKETS];
        Self { cell, floor: last_index, buckets, followed, in_order }
    }

    /// Takes note of the log's next entry.
    pub fn note(&mut self, index: u64, command: &Command) {
        let Command::Write { writes, .. } = command else {
            match command.touched() {
                _ if matches!(
                    command,
                    Command::Commit(crate::state::CommitCommand::Expire { .. })
                ) => {}
                Some(Touched::Items(items)) => {
                    items.into_iter().for_each(|item| self.mark(item, |it| it.changed = index));
                }
                Some(Touched::Slots) => self.floor = index,
                None => {}
            }
            return;
        };
        for Write { key, edit, .. } in writes {
            match edit {
                Edit::PlacedSwap(placed) if placed.basis == Basis::Overtaken => {}
                Edit::PlacedSwap(placed) if placed.swap.is_none() => {
                    self.mark(KeyHash::of(key), |it| it.shown = index);
                }
                Edit::Watch => {}
                // An expiry alone shows in the bytes, and so does a delete.
                Edit::Replace { value: None, .. } => {}
                Edit::Run(all) if all.iter().all(Operation::only_reads) => {}
                _ => self.mark(KeyHash::of(key), |it| it.changed = index),
            }
        }
    }

    /// Fails a swap that has been overtaken. It is to be the log's next entry.
    pub fn judge(&mut self, write: &mut Write) {
        let Edit::PlacedSwap(placed) = &mut write.edit else { return };
        let Basis::Time { place: Place { cell, index }, existed } = placed.basis else { return };
        let item = KeyHash::of(&write.key);
        let marks = self.marks(item);
        // Scripts that change nothing can be in any order among themselves.
        let shown = if placed.swap.is_some() { marks.shown } else { 0 };
        // An item's version is judged when the swap is applied, and ignores writes that did nothing.
        let changed = if existed { 0 } else { marks.changed };
        let is_overtaken = cell != self.cell || index < self.floor.max(changed).max(shown);
        if is_overtaken {
            probe::hit("cell: a script's snapshot had been overtaken");
            (placed.basis, placed.swap) = (Basis::Overtaken, None);
            self.follow(item, marks);
        }
    }

    fn marks(&self, item: KeyHash) -> Marks {
        self.followed.get(&item).copied().unwrap_or(self.buckets[bucket_of(item)])
    }

    fn mark(&mut self, item: KeyHash, change: impl Fn(&mut Marks)) {
        change(&mut self.buckets[bucket_of(item)]);
        self.followed.get_mut(&item).map(change);
    }

    fn follow(&mut self, item: KeyHash, marks: Marks) {
        if self.followed.insert(item, marks).is_none() {
            self.in_order.push_back(item);
        }
        if self.in_order.len() > FOLLOWED_KEYS_MAX
            && let Some(oldest) = self.in_order.pop_front()
        {
            self.followed.remove(&oldest);
        }
    }
}

fn bucket_of(item: KeyHash) -> usize {
    item.0 as usize % BUCKETS
}
