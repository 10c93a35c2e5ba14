//! Guesses what a request will cost to apply, in bytes handled, before it enters the log.
//!
//! An edit that depends on its item's value costs what that item takes: what is stored, and all that
//! unapplied entries may add to it. A wrong guess costs time, and never an answer.

use std::cell::OnceCell;

use huddle_base::SeededMap;
use huddle_commands::{growth_bytes_max, needs_value, only_reads};
use huddle_store::{HEADS_ONLY, Table};
use huddle_wire::KeyHash;
use huddle_wire::commit::shares::Share;
use huddle_wire::data::Edit;
use huddle_wire::item::{Operation, Projection};
use huddle_wire::limits::{
    REPLY_BYTES_MAX, RESULTS_BYTES_MAX, VALUE_BYTES_MAX, WRITE_OVERHEAD_BYTES,
};
use huddle_wire::step::{Action, Step};

use crate::context::Context;
use crate::proposal::{ShareWrite, Writes};
use crate::state::{Header, ItemKey, State, missing_records, reads_value};

/// Derived: any operation may pass over its item, but all of them together only over this many of
/// the largest.
const PASSES_MAX: usize = RESULTS_BYTES_MAX / VALUE_BYTES_MAX;
/// What a request's items count for if only the disk knows their sizes. Guessed: it keeps 32 reads
/// of the disk under way, and so at most that many entries of unknown cost.
const UNKNOWN_ITEMS_BYTES: usize = 256 << 10;
/// A value this short that replaces another isn't worth remembering. Guessed.
const TRIVIAL_VALUE_BYTES: usize = 1 << 10;

pub(super) struct Work {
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

/// What a request does to one key, or a part of that.
struct Use<'a> {
    key: &'a [u8],
    own_bytes: usize,
    /// The most that it adds to the item.
    added_bytes: usize,
    /// How often it may pass over the item. Zero if it doesn't read it.
    passes: usize,
    has_proof: bool,
}

fn uses(writes: &Writes) -> Vec<Use<'_>> {
    match writes {
        Writes::Edits(writes) => Vec::from_iter(writes.iter().map(|write| {
            let operations = write.edit.operations();
            let passes = operations.len().clamp(1, PASSES_MAX).max(copies_yielded(operations));
            Use {
                key: &write.key,
                own_bytes: write.key.len() + write.edit.size_bytes(),
                added_bytes: added_bytes(&write.edit),
                passes: if reads_value(&write.edit) { passes } else { 0 },
                has_proof: write.proof.is_some(),
            }
        })),
        Writes::Share(ShareWrite { share: Share { commit, proofs }, .. }) => {
            Vec::from_iter(commit.keys().enumerate().map(|(position, key)| {
                let (own_bytes, step) = (commit.bytes_at(position), commit.steps.get(position));
                Use {
                    key,
                    own_bytes,
                    added_bytes: step.map_or(own_bytes, growth_bytes_max),
                    passes: step.map_or(0, passes),
                    has_proof: !proofs.is_empty(),
                }
            }))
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
    pub fn of(context: &Context, earlier: &Growth, writes: &Writes, items: &[KeyHash]) -> Self {
        let (table, shares) = (context.replica.table(), &context.state.shares);
        let prepared_bytes = OnceCell::new();
        let uses = uses(writes);
        let is_known = are_sizes_in_memory(table, &uses);
        let mut item_bytes = if is_known { 0 } else { UNKNOWN_ITEMS_BYTES };
        let (mut own_bytes, mut heaviest, mut growth) = (0, (0, KeyHash(0)), Vec::new());
        for (used, &item) in uses.iter().zip(items) {
            let (added, reads) = (used.added_bytes, used.passes > 0);
            let mut bytes = 0;
            if reads {
                let stored = if is_known { stored_bytes(table, used, item) } else { 0 };
                let prepared = || *prepared_bytes.get_or_init(|| shares.item_bytes_max());
                let stored =
                    if shares.locks().has(used.key) { stored.max(prepared()) } else { stored };
                let size = stored + earlier.0.get(&item).unwrap_or(&0) + added;
                bytes =
                    size.min(VALUE_BYTES_MAX).saturating_mul(used.passes).min(RESULTS_BYTES_MAX);
            }
            if added > if reads { 0 } else { TRIVIAL_VALUE_BYTES } {
                growth.push((item, added));
            }
            own_bytes += WRITE_OVERHEAD_BYTES + used.own_bytes;
            item_bytes += bytes;
            heaviest = heaviest.max((bytes.max(added), item));
        }
        // An entry that has done so much leaves its other writes undone.
        let bytes = own_bytes + item_bytes.min(RESULTS_BYTES_MAX);
        Self { bytes, own_bytes, heaviest_item: heaviest.1, growth }
    }
}

/// Whether the sizes that matter can be looked up without waiting for the disk.
fn are_sizes_in_memory(table: &dyn Table, uses: &[Use<'_>]) -> bool {
    let keys: Vec<&[u8]> = uses.iter().filter(|it| it.passes > 0).map(|it| it.key).collect();
    let is_cached = |bytes_max| missing_records(table, keys.iter().copied(), bytes_max).is_none();
    // The table checks only a sample of such questions, so the first must notice cold values too.
    keys.is_empty() || is_cached(REPLY_BYTES_MAX) || is_cached(HEADS_ONLY)
}

fn stored_bytes(table: &dyn Table, used: &Use<'_>, hash: KeyHash) -> usize {
    match State::header(table, ItemKey { hash, bytes: used.key }).and_then(Header::owned) {
        Some(item) => item.value_bytes.unwrap_or(0),
        // The item is on its way here.
        None if used.has_proof => UNKNOWN_ITEMS_BYTES,
        None => 0,
    }
}

/// How many times over their results may hold the item. So the replies that the log still owes are bounded too.
fn copies_yielded(operations: &[Operation]) -> usize {
    use Projection::*;
    let (mut whole, mut by_field) = (0, SeededMap::<&[u8], usize>::default());
    for operation in operations {
        match operation {
            Operation::Read(Fields(names)) => {
                names.iter().for_each(|name| *by_field.entry(name).or_default() += 1);
            }
            Operation::Read(Kind | KindBefore0_4 | TimeToLive | ExpiryTime | Length) => {}
            Operation::Read(FieldLength(_) | FieldCount | MemberCount | AreMembers(_)) => {}
            Operation::Read(_) | Operation::GetExpire(_) | Operation::Set { get: true, .. } => {
                whole += 1;
            }
            // Any other yields little, or what it has removed.
            _ => {}
        }
    }
    whole + by_field.into_values().max().unwrap_or(0)
}

fn added_bytes(edit: &Edit) -> usize {
    let padding = edit.operations().iter().map(|operation| match *operation {
        Operation::SetRange { offset, .. } => offset.min(VALUE_BYTES_MAX as u64) as usize,
        _ => 0,
    });
    edit.size_bytes() + padding.max().unwrap_or(0)
}
