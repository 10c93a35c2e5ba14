//! Whether a script's snapshot has been overtaken, which the item's bytes can't show.
//!
//! A script that has used the time would not do the same again later. Its key may have changed and
//! changed back, or come and expired, or been shown to a script at a later time. An item's version
//! shows a change, but nothing in the table shows the rest. So the leader remembers which entries of its
//! own log dealt with which keys, and puts its verdict in the swap's entry.
//!
//! A swap of 0.4 doesn't say whether it has used the time, so each is judged as if it had.
//!
//! Invariant: what it doesn't know counts as overtaken. That costs a script one more try.

use std::collections::VecDeque;

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, probe};
use huddle_wire::data::{Edit, Write};
use huddle_wire::guard::{Basis, Place};
use huddle_wire::item::{Operation, Projection};
use huddle_wire::{CellId, KeyHash};

use crate::context::Context;
use crate::given_snapshots::GivenSnapshots;
use crate::proposal::Requester;
use crate::state::{Command, Header, ItemKey, State, Touched};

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
    pub given: GivenSnapshots,
}

/// Indexes of the log.
#[derive(Clone, Copy, Debug, Default)]
struct Marks {
    /// The last entry that may have written the key, or given it away.
    changed: u64,
    /// The last of a script that read the time and changed nothing.
    shown: u64,
}

/// On the snapshot behind a swap of 0.4.
#[derive(PartialEq)]
enum Verdict {
    Current,
    Overtaken,
    /// It depends on entries that haven't been applied.
    Open,
}

impl Overtaking {
    /// For a leader whose log ends at `last_index`.
    pub fn new(cell: CellId, last_index: u64) -> Self {
        let (followed, in_order, given) = Default::default();
        let buckets = vec![Marks::default(); BUCKETS];
        Self { cell, floor: last_index, buckets, followed, in_order, given }
    }

    /// Takes note of the log's next entry.
    pub fn note(&mut self, index: u64, command: &Command) {
        let Command::Write { writes, .. } = command else {
            match command.touched() {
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
    pub fn judge(&mut self, context: &Context, requester: Requester, write: &mut Write) {
        match write.edit {
            Edit::Swap(_) => self.judge_unplaced(context, requester, write),
            _ => self.judge_placed(write),
        }
    }

    fn judge_placed(&mut self, write: &mut Write) {
        let Edit::PlacedSwap(placed) = &mut write.edit else { return };
        let Basis::Time { place: Place { cell, index }, existed } = placed.basis else { return };
        let item = KeyHash::of(&write.key);
        let marks = self.marks(item);
        // Scripts that change nothing can be in any order among themselves.
        let shown = if placed.swap.is_some() { marks.shown } else { 0 };
        // An item's version is judged when the swap is applied, and ignores writes that did nothing.
        let changed = if existed { 0 } else { marks.changed };
        let is_overtaken = cell != self.cell || index < self.floor.max(changed).max(shown);
        if is_overtaken && !planted::is_on(Bug::SwapOvertakenItem) {
            probe::hit("cell: a script's snapshot had been overtaken");
            (placed.basis, placed.swap) = (Basis::Overtaken, None);
            self.follow(item, marks);
        }
    }

    fn judge_unplaced(&mut self, context: &Context, requester: Requester, write: &mut Write) {
        let key = ItemKey::new(&write.key);
        if self.verdict(context, requester, key) != Verdict::Current {
            probe::hit("cell: a snapshot of 0.4 may have been overtaken");
            self.given.note(requester.connection, key.hash, context.replica.last_index());
            self.follow(key.hash, self.marks(key.hash));
            // It yields just what a failed swap does, and a replica of 0.4 can apply it.
            write.edit = Edit::Run(vec![Operation::Read(Projection::Snapshot)]);
        }
    }

    /// Whether it is a swap of 0.4 that would fail now, but may pass once its key's entries are applied.
    pub fn is_open(&mut self, context: &Context, requester: Requester, writes: &[Write]) -> bool {
        let [Write { key, edit: Edit::Swap(_), .. }] = writes else { return false };
        let key = ItemKey::new(key);
        let is_open = self.verdict(context, requester, key) == Verdict::Open;
        if is_open {
            self.follow(key.hash, self.marks(key.hash));
        }
        is_open
    }

    fn verdict(&self, context: &Context, requester: Requester, key: ItemKey) -> Verdict {
        let marks = self.marks(key.hash);
        let given = self.given.index_for(requester, key.hash);
        let Some(index) = given.filter(|&index| index >= self.floor.max(marks.shown)) else {
            return Verdict::Overtaken;
        };
        if index >= marks.changed {
            return Verdict::Current;
        }
        // Once they are applied, an item's version shows whether the writes did anything.
        let item = State::header(context.replica.table(), key).and_then(Header::owned);
        if !item.is_some_and(|item| item.exists && item.version <= index) {
            Verdict::Overtaken
        } else if marks.changed <= context.replica.applied() {
            Verdict::Current
        } else {
            Verdict::Open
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
