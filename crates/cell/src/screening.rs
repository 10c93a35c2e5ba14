//! Keeps a transaction whole while the log has only 0.3's entries, of which none can be undone.
//!
//! The leader logs it as a plain run, but only if it is sure that the run will pass no limit: because
//! the item is too small for that, with all that unapplied entries may add, or because no such entry
//! touches the item, and the run has been tried on it. Any other is *withheld* from its entry.
//!
//! Invariant: a withheld write changes nothing, and its outcome says so.

use std::collections::VecDeque;

use huddle_base::{SeededMap, UnixMillis, probe};
use huddle_item::{Draft, Stored, always_fit, growth_bytes_max};
use huddle_wire::KeyHash;
use huddle_wire::data::{Edit, Outcome, Write};
use huddle_wire::item::{Operation, Value};
use huddle_wire::limits::REPLY_BYTES_MAX;

use crate::context::Context;
use crate::pending::Pending;
use crate::state::{Header, ItemKey, Location, Record, State, limit_passed};

/// Once the trials for one request have handled this much, the rest is sent again. Derived: as for an entry.
const TRIAL_BYTES_MAX: usize = REPLY_BYTES_MAX;

/// The outcomes of a request's writes that aren't in its entry, with their positions, in order.
#[derive(Debug, Default)]
pub(crate) struct Withheld(Vec<(usize, Outcome)>);

impl Withheld {
    /// Puts them among the entry's.
    pub fn restore(self, outcomes: &mut Vec<Outcome>) {
        self.0.into_iter().for_each(|(position, outcome)| outcomes.insert(position, outcome));
    }
}

/// The most that one leader's unapplied entries add to each item. The log's length bounds it.
#[derive(Default)]
pub(crate) struct Screening {
    growth_bytes: SeededMap<KeyHash, usize>,
    by_index: VecDeque<(u64, KeyHash, usize)>,
}

impl Screening {
    /// Makes `writes` fit for the log's next entry, which will have this `wall_time`.
    pub fn screen(
        &mut self,
        context: &Context,
        pending: &Pending,
        writes: &mut Vec<Write>,
        wall_time: UnixMillis,
    ) -> Withheld {
        self.forget_through(context.replica.applied());
        let (mut withheld, mut trial_bytes) = (Withheld::default(), 0);
        if context.map.format_version.is_at_least_0_4() {
            return withheld;
        }
        let index = context.replica.last_index() + 1;
        for (position, mut write) in std::mem::take(writes).into_iter().enumerate() {
            if let Edit::Transaction(operations) = &mut write.edit {
                write.edit = Edit::Run(std::mem::take(operations));
                let verdict = self.judge(context, pending, &write, wall_time, &mut trial_bytes);
                if let Some(outcome) = verdict {
                    probe::hit("cell: a transaction was withheld from a log of 0.3");
                    withheld.0.push((position, outcome));
                    continue;
                }
            }
            let bytes = match &write.edit {
                Edit::Replace { value, .. } => value.as_ref().map_or(0, |it| it.len()),
                edit => growth_bytes_max(edit.operations()),
            };
            // At least one, so that the item counts as touched.
            let (item, bytes) = (KeyHash::of(&write.key), bytes.max(1));
            *self.growth_bytes.entry(item).or_default() += bytes;
            self.by_index.push_back((index, item, bytes));
            writes.push(write);
        }
        withheld
    }

    /// Forgets the entry that was screened last, since it never entered the log.
    pub fn forget_unproposed(&mut self, last_index: u64) {
        while let Some((_, item, bytes)) = self.by_index.pop_back_if(|it| it.0 > last_index) {
            self.forget(item, bytes);
        }
    }

    fn forget_through(&mut self, applied: u64) {
        while let Some((_, item, bytes)) = self.by_index.pop_front_if(|it| it.0 <= applied) {
            self.forget(item, bytes);
        }
    }

    fn forget(&mut self, item: KeyHash, bytes: usize) {
        let left = self.growth_bytes.remove(&item).unwrap_or(bytes) - bytes;
        self.growth_bytes.extend((left > 0).then_some((item, left)));
    }

    /// The outcome of a run that must be withheld.
    fn judge(
        &self,
        context: &Context,
        pending: &Pending,
        write: &Write,
        wall_time: UnixMillis,
        trial_bytes: &mut usize,
    ) -> Option<Outcome> {
        let (table, key) = (context.replica.table(), ItemKey::new(&write.key));
        let owned = State::header(table, key).and_then(Header::owned);
        let staged =
            match owned.is_none().then(|| context.state.find_unowned(table, key, write.proof)) {
                // An unapplied entry may bring the item here, at any size.
                Some(Location::Elsewhere(redirect)) => return Some(Outcome::Redirect(redirect)),
                Some(Location::Released(_, item)) => item.value,
                Some(Location::Absent) | None => None,
            };
        let item_bytes =
            owned.and_then(|it| it.value_bytes).or(staged.map(<[u8]>::len)).unwrap_or(0);
        let (operations, growth) = (write.edit.operations(), self.growth_bytes.get(&key.hash));
        if always_fit(operations, item_bytes + growth.unwrap_or(&0)) {
            return None;
        }
        // The reply follows the entries that are in the way, so the next try may find none.
        if growth.is_some()
            || pending.index_for(key.hash).is_some()
            || *trial_bytes >= TRIAL_BYTES_MAX
        {
            return Some(Outcome::Again);
        }
        let record = owned.and_then(|_| State::copy_of_record(table, key));
        let value = record.as_deref().map(Record::decode).and_then(Record::value).or(staged);
        *trial_bytes += item_bytes;
        try_run(operations, value, wall_time, trial_bytes)
    }
}

/// The outcome of a transaction on the stored `value`, if it passes a limit.
fn try_run(
    operations: &[Operation],
    value: Option<&[u8]>,
    wall_time: UnixMillis,
    trial_bytes: &mut usize,
) -> Option<Outcome> {
    let stored = value.filter(|it| !huddle_item::is_placeholder(it)).map(Stored::parse);
    let mut draft = Draft::new(stored.filter(|it| !it.is_due(wall_time)), wall_time);
    let results: Vec<_> = operations.iter().map(|it| draft.run(it)).collect();
    *trial_bytes += draft.spent_bytes();
    let limit = limit_passed(operations, &results)?;
    Some(Outcome::Ran(vec![Value::Error(limit); results.len()]))
}
