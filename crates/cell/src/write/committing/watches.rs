//! Judges whether the keys that a share has watched have stayed absent (`huddle_state::Absences`).
//!
//! The state shows only the entries that are applied. So a share waits for any other that may change such a key, and
//! has a turn meanwhile, lest it wait for one after another.
//!
//! Invariant: no entry between the state that was judged and the share's own may create one of those keys.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::planted::{self, Bug};
use huddle_base::{SeededMap, SeededSet, Time, probe};
use huddle_state::Absences;
use huddle_wire::KeyHash;
use huddle_wire::commit::Commit;
use huddle_wire::data::Refusal;

use super::Committing;
use crate::log::context::Context;
use crate::log::pending::Pending;
use crate::log::proposal::{Requester, Role, ShareWrite};

/// The longest that such a turn lasts. Guessed: a slow sync.
const TURN: Duration = Duration::from_millis(500);
/// The most memory that waiting shares take. Guessed: the windows of four routers.
const WAITING_BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Watches {
    waiting: Vec<Waiting>,
    waiting_bytes: usize,
    /// For each of these keys, an entry that has looked at it. No unapplied one up to there changes it. So
    /// transactions that all watch one key, and leave it alone, needn't wait for each other.
    looks: SeededMap<KeyHash, u64>,
    looks_in_order: VecDeque<(u64, KeyHash)>,
}

struct Waiting {
    requester: Requester,
    write: ShareWrite,
    /// The entry that must be applied first.
    index: u64,
    bytes: usize,
}

impl Watches {
    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.waiting.into_iter().map(|it| it.requester)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// No earlier than the last unapplied entry that may change the item.
    fn last_change(&self, pending: &Pending, item: KeyHash) -> Option<u64> {
        pending.index_for(item).filter(|index| self.looks.get(&item) != Some(index))
    }

    /// The commit is the entry at `index`, which isn't yet among the `pending`.
    pub fn note_proposed(&mut self, pending: &Pending, index: u64, commit: &Commit) {
        let mut looked_at =
            commit.watched_absences().map(|it| &it.0).chain(&commit.watched).peekable();
        if looked_at.peek().is_none() {
            return;
        }
        let used = SeededSet::from_iter(commit.steps.iter().map(|it| KeyHash::of(&it.key)));
        for item in looked_at.map(|key| KeyHash::of(key)).filter(|it| !used.contains(it)) {
            if self.last_change(pending, item).is_none() {
                self.looks.insert(item, index);
                self.looks_in_order.push_back((index, item));
            }
        }
    }

    /// Takes the shares whose wait is over.
    pub fn take_ready(&mut self, applied: u64) -> Vec<(Requester, ShareWrite)> {
        while let Some((index, item)) = self.looks_in_order.pop_front_if(|it| it.0 <= applied) {
            if self.looks.get(&item) == Some(&index) {
                self.looks.remove(&item);
            }
        }
        let ready = self.waiting.extract_if(.., |it| it.index <= applied);
        ready
            .inspect(|it| self.waiting_bytes -= it.bytes)
            .map(|it| (it.requester, it.write))
            .collect()
    }
}

impl Committing {
    /// Takes a share that has passed the gate. Returns it if it may be proposed now. Otherwise it waits, or is refused.
    pub fn judge_absences(
        &mut self,
        now: Time,
        context: &mut Context,
        pending: &Pending,
        (requester, write): (Requester, ShareWrite),
    ) -> Option<(ShareWrite, Absences)> {
        let (state, replica) = (&context.state, &context.replica);
        let absences = || write.share.commit.watched_absences();
        if write.manner.keeps_places && write.share.commit.len() == write.share.commit.watched.len()
        {
            return Some((write, Absences::Placeholders));
        } else if absences().next().is_none() {
            return Some((write, Absences::Unbroken));
        }
        // These pass the gate whoever holds their keys.
        let (has_ended, holds_keys) = match write.role {
            Role::Prepare { id, .. } => (self.holders.is_aborted(id), self.holders.has(id)),
            Role::Decide { id, .. } => (state.outcomes.has_ended(id), false),
        };
        if has_ended
            || !absences().all(|(key, since)| state.is_absent_since(replica.table(), key, *since))
        {
            return Some((write, Absences::Broken));
        }
        // A Settle names no keys.
        let last_change = |key: &[u8]| match state.shares.locks().has(key) {
            true => Some(replica.last_index()),
            false => self.watches.last_change(pending, KeyHash::of(key)),
        };
        let last_change = absences().filter_map(|it| last_change(&it.0)).max();
        let waits = !holds_keys && !planted::is_on(Bug::JudgeWatchEarly);
        let Some(index) = last_change.filter(|&it| waits && it > replica.applied()) else {
            return Some((write, Absences::Unbroken));
        };
        if self.watches.waiting_bytes >= WAITING_BYTES_MAX {
            context.refuse(requester, Refusal::Blocked);
            return None;
        }
        probe::hit("cell: a watch waited for an entry on its key");
        self.holders.begin_turn(
            now,
            write.rank(),
            absences().map(|it| &it.0),
            (requester.connection, TURN),
        );
        let bytes = size_of::<Waiting>() + write.share.commit.size_bytes();
        self.watches.waiting_bytes += bytes;
        self.watches.waiting.push(Waiting { requester, write, index, bytes });
        None
    }
}
