//! Guesses what a request will cost to apply, in bytes handled, before it enters the log.
//!
//! A step that depends on its item's value costs what that item takes: what is stored, and all that
//! unapplied entries may add to it.
//!
//! Invariant: a wrong guess holds up nobody else. The entry says how much work it may do, and a share that would do
//! more stops there and does nothing. It is then weighed by what was metered, and waits for its turn again.

use std::cell::OnceCell;

use huddle_base::SeededMap;
use huddle_commands::{growth_bytes_max, needs_value, only_reads, page_bytes_max};
use huddle_state::{Header, ItemKey, State, missing_records};
use huddle_store::{HEADS_ONLY, Table};
use huddle_wire::KeyHash;
use huddle_wire::limits::{
    REPLY_BYTES_MAX, RESULTS_BYTES_MAX, VALUE_BYTES_MAX, WRITE_OVERHEAD_BYTES,
};
use huddle_wire::step::{Action, Step};

use crate::log::context::Context;
use crate::log::proposal::ShareWrite;

/// What a request's items count for if only the disk knows their sizes. Guessed: it keeps 32 reads
/// of the disk under way, and so at most that many entries of unknown cost.
const UNKNOWN_ITEMS_BYTES: usize = 256 << 10;
/// A value this short that replaces another isn't worth remembering. Guessed.
const TRIVIAL_VALUE_BYTES: usize = 1 << 10;
/// An entry may do this many times the work that it was weighed at. Guessed: few writes then need a second entry, and
/// a log full of wrong guesses is applied within a second.
const ALLOWANCE_FACTOR: usize = 8;
/// A share that was stopped is weighed at this many times what it had come to. Guessed: more may follow.
const METERED_FACTOR: usize = 2;

pub(crate) struct Work {
    /// All of it.
    pub bytes: usize,
    /// The part that is the request itself.
    pub own_bytes: usize,
    pub heaviest_item: KeyHash,
    /// The most that it adds to each item.
    growth: Vec<(KeyHash, usize)>,
}

/// The most that unapplied entries add to each item.
#[derive(Default)]
pub(super) struct Growth(SeededMap<KeyHash, usize>);

impl Growth {
    pub fn add(&mut self, work: &Work) {
        work.growth.iter().for_each(|&(item, bytes)| *self.0.entry(item).or_default() += bytes);
    }

    pub fn remove(&mut self, work: &Work) {
        for (item, bytes) in &work.growth {
            let Some(total) = self.0.get_mut(item) else { continue };
            *total -= bytes;
            if *total == 0 {
                self.0.remove(item);
            }
        }
    }
}

/// A read may yield its item once for each word, so the replies that the log still owes are bounded too.
fn passes(step: &Step) -> usize {
    match &step.action {
        _ if !needs_value(step) => 0,
        Action::Call(call) if only_reads(step) => call.words.len().max(1),
        _ => 1,
    }
}

impl Work {
    pub(super) fn of(
        context: &Context,
        earlier: &Growth,
        ShareWrite { share, metered_bytes, .. }: &ShareWrite,
        items: &[KeyHash],
    ) -> Self {
        let (table, shares, commit) =
            (context.replica.table(), &context.state.shares, &share.commit);
        let (is_known, prepared_bytes) =
            (are_sizes_in_memory(table, &commit.steps), OnceCell::new());
        let stored_bytes = |step: &Step, key: ItemKey<'_>| {
            let prepared = shares
                .locks()
                .has(key.bytes)
                .then(|| *prepared_bytes.get_or_init(|| shares.item_bytes_max()));
            let stored = match State::header(table, key).and_then(Header::owned) {
                Some(item) if item.has_short_pages => {
                    item.value_bytes.unwrap_or(0).min(page_bytes_max(step))
                }
                Some(item) => item.value_bytes.unwrap_or(0),
                // The item may be on its way here.
                None if !share.proofs.is_empty() => UNKNOWN_ITEMS_BYTES,
                None => 0,
            };
            stored.max(prepared.unwrap_or(0))
        };
        let mut item_bytes = if is_known { 0 } else { UNKNOWN_ITEMS_BYTES };
        let (mut heaviest, mut growth) =
            ((0, items.first().copied().unwrap_or(KeyHash(0))), Vec::new());
        for (step, &item) in commit.steps.iter().zip(items) {
            let (added, passes) = (growth_bytes_max(step), passes(step));
            let mut bytes = 0;
            if passes > 0 {
                let stored = if is_known {
                    stored_bytes(step, ItemKey { hash: item, bytes: &step.key })
                } else {
                    0
                };
                let size = stored + earlier.0.get(&item).unwrap_or(&0) + added;
                bytes = size.min(VALUE_BYTES_MAX).saturating_mul(passes).min(RESULTS_BYTES_MAX);
            }
            if added > if passes > 0 { 0 } else { TRIVIAL_VALUE_BYTES } {
                growth.push((item, added));
            }
            item_bytes += bytes;
            heaviest = heaviest.max((bytes.max(added), item));
        }
        let own_bytes = commit.size_bytes() + commit.len() * WRITE_OVERHEAD_BYTES;
        // An entry that has done so much stops there.
        let bytes =
            own_bytes + item_bytes.max(METERED_FACTOR * metered_bytes).min(RESULTS_BYTES_MAX);
        Self { bytes, own_bytes, heaviest_item: heaviest.1, growth }
    }

    /// The most work that its entry may do. One that fills the log by itself has only a commit's limits.
    pub fn allowance_bytes(&self) -> usize {
        if self.bytes < RESULTS_BYTES_MAX { ALLOWANCE_FACTOR * self.bytes } else { usize::MAX }
    }
}

/// Whether the sizes that matter can be looked up without waiting for the disk.
fn are_sizes_in_memory(table: &dyn Table, steps: &[Step]) -> bool {
    let keys: Vec<&[u8]> =
        steps.iter().filter(|it| needs_value(it)).map(|it| &it.key[..]).collect();
    let is_cached = |bytes_max| missing_records(table, keys.iter().copied(), bytes_max).is_none();
    // The table checks only a sample of such questions, so the first must notice cold values too.
    keys.is_empty() || is_cached(REPLY_BYTES_MAX) || is_cached(HEADS_ONLY)
}
