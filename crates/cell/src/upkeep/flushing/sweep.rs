//! A leader's pass over its cell's records, which deletes the items that flushes have doomed.
//!
//! Invariants: a turn's work is bounded; an item's delete enters the log only once its copies are gone; and the flushes
//! end only once every doomed item that the pass has met is seen to be gone.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::Time;
use huddle_state::{Command, FlushCommand, Header, ItemKey, Section, State, scan_keys_after};
use huddle_wire::KeyHash;
use huddle_wire::keyspace::{DATABASES, Database};

use crate::copies::Copies;
use crate::log::context::Context;

/// A turn looks at this many records, and an entry deletes at most as many. Guessed: as long as a few large queries.
const RECORDS_AT_ONCE: usize = 1024;
/// An entry ends with the item that takes it to this. Guessed: one large collection.
const ENTRY_BYTES: u64 = 8 << 20;
/// The pass waits while so many items are still to be deleted. Guessed.
const FOUND_MAX: usize = 4 * RECORDS_AT_ONCE;
/// A delete yields to the queries that hold its item for this long. Guessed: about as long as a commit does.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Sweep {
    /// It is for the flushes that were marked by this entry.
    through: u64,
    /// The last key that it has looked at.
    last: Option<Bytes>,
    has_passed_all: bool,
    found: VecDeque<Doomed>,
    /// Its last entry, and the items of that. It proposes one at a time.
    proposed: (u64, Vec<Doomed>),
}

struct Doomed {
    key: Bytes,
    bytes: u64,
    found_at: Time,
}

impl Sweep {
    pub fn begin(state: &State) -> Option<Self> {
        let through = state.flushes.open.values().filter_map(|it| it.marked_at).max()?;
        let (last, has_passed_all, found, proposed) = Default::default();
        Some(Self { through, last, has_passed_all, found, proposed })
    }

    pub fn has_ended(&self, state: &State) -> bool {
        self.databases(state).next().is_none()
    }

    /// Once it has seen all their items gone, the mark of the last of its flushes.
    pub fn swept_through(&self, state: &State) -> Option<u64> {
        let are_gone = self.has_passed_all && self.found.is_empty() && self.proposed.1.is_empty();
        (are_gone && !state.shares.has_any_through(self.through)).then_some(self.through)
    }

    /// Those that its flushes cover.
    fn databases(&self, state: &State) -> impl Iterator<Item = Database> {
        let flushes = state.flushes.open.values();
        let own = flushes.filter(|it| it.marked_at.is_some_and(|at| at <= self.through));
        let is_covered = move |database: &Database| own.clone().any(|it| it.covers(*database));
        (0..DATABASES).filter_map(Database::new).filter(is_covered)
    }

    /// Says whether it has more to do at once.
    pub fn advance(&mut self, now: Time, context: &mut Context, copies: &mut Copies) -> bool {
        let state = &context.state;
        let is_empty = |it: Database| state.totals.key_counts[it.number()].keys == 0;
        let are_empty = self.databases(state).all(is_empty);
        self.has_passed_all |= are_empty;
        if self.may_look() {
            self.look(now, context);
        }
        if self.proposed.0 <= context.replica.applied() {
            let is_left = |Doomed { key, .. }: &Doomed| {
                let header = State::header(context.replica.table(), ItemKey::new(key));
                header.and_then(Header::owned).is_some_and(|item| state.flushes.doom(key, item))
            };
            self.found.extend(self.proposed.1.drain(..).filter(is_left));
            if let Some(command) = self.next_entry(now, context, copies)
                && let Ok(entry) = context.propose_untracked(&Command::Flush(command))
            {
                self.proposed.0 = entry.index;
            }
        }
        self.may_look()
    }

    fn may_look(&self) -> bool {
        !self.has_passed_all && self.found.len() < FOUND_MAX
    }

    fn look(&mut self, now: Time, context: &Context) {
        let (table, after, mut records) = (context.replica.table(), self.last.take(), 0);
        scan_keys_after(table, Section::Records, KeyHash(0), after.as_deref(), |key, head| {
            let (header, name) = (Header::decode(head), || Bytes::copy_from_slice(key.bytes));
            if header.owned().is_some_and(|item| context.state.flushes.doom(key.bytes, item)) {
                let bytes = header.charge_bytes(key.bytes);
                self.found.push_back(Doomed { key: name(), bytes, found_at: now });
            }
            records += 1;
            self.last = (records == RECORDS_AT_ONCE).then(name);
            self.last.is_none()
        });
        self.has_passed_all = self.last.is_none();
    }

    fn next_entry(
        &mut self,
        now: Time,
        context: &mut Context,
        copies: &mut Copies,
    ) -> Option<FlushCommand> {
        if self.found.is_empty() {
            return Some(FlushCommand::Swept { through: self.swept_through(&context.state)? });
        }
        let (chosen, mut bytes) = (&mut self.proposed.1, 0);
        for _ in 0..self.found.len().min(RECORDS_AT_ONCE) {
            let Some(item) = self.found.pop_front_if(|_| bytes < ENTRY_BYTES) else { break };
            if context.state.shares.locks().has(&item.key)
                || context.keeps_still(&item.key) && now - item.found_at < PATIENCE
                || !copies.clear_for_delete(now, context, &item.key)
            {
                self.found.push_back(item);
            } else {
                bytes += item.bytes;
                chosen.push(item);
            }
        }
        let keys = Vec::from_iter(chosen.iter().map(|item| item.key.clone()));
        (!keys.is_empty()).then_some(FlushCommand::Delete(keys))
    }
}
