//! Which keys a transaction's error must name.
//!
//! That error takes the place of every command's reply, and tells the client that the keys which it
//! doesn't name were written. So it also names those whose writes all came to nothing, for one of Redis's
//! own errors or for a condition such as `NX`. This module does no I/O.

use bytes::Bytes;
use huddle_client::{Condition, ItemError, Operation, Value};
use rustc_hash::FxHashSet;

use super::replies::Taken;
use crate::failure::{Failure, name_key};
use crate::step::{Access, Transaction};

/// Turns into failures those of `taken`, one for each key of each access, that the reply must name.
/// If there are any, it adds one outcome for each of the transaction's refused keys.
/// Returns what the first write that failed in its cell would have replied, as a reason.
pub fn mark(transaction: &Transaction, taken: &mut Vec<Taken>) -> Option<String> {
    let mut reason = None;
    // A key's only command is sent as a plain write, so its cell takes a limit for an ordinary error.
    for (_, _, taken) in writes(transaction, taken) {
        if let Ok(Value::Error(limit)) = *taken
            && limit.is_own_limit()
        {
            reason.get_or_insert_with(|| format!(" ({limit})"));
            *taken = Err(Failure::Full);
        }
    }
    let gravest = taken.iter().filter_map(|taken| taken.as_ref().err().copied()).min()?;
    // Both of the words that this can give say that nothing was changed.
    let unwritten = Err(gravest.max(Failure::Unavailable));
    let written_or_named: FxHashSet<_> = writes(transaction, taken)
        .filter(|(_, operation, taken)| {
            taken.as_ref().map_or(true, |it| took_effect(operation, it))
        })
        .map(|(key, ..)| key)
        .collect();
    for (key, _, taken) in writes(transaction, taken) {
        if let Ok(Value::Error(error)) = *taken {
            reason.get_or_insert_with(|| blame(key, error));
        }
        if !written_or_named.contains(key) {
            *taken = unwritten.clone();
        }
    }
    let outcome =
        |key| if written_or_named.contains(key) { Ok(Value::Absent) } else { unwritten.clone() };
    taken.extend(transaction.refused_keys.iter().map(outcome));
    reason
}

fn writes<'a, 'b>(
    transaction: &'a Transaction,
    taken: &'b mut [Taken],
) -> impl Iterator<Item = (&'a Bytes, &'a Operation, &'b mut Taken)> {
    let each_key = |access: &'a Access| {
        (0..access.key_count()).map(move |index| match access {
            Access::Write { operations, .. } => Some(&operations[index]),
            Access::Read { .. } => None,
        })
    };
    let all = transaction.accesses().flat_map(each_key).zip(taken);
    all.filter_map(|(write, taken)| write.map(|(key, operation)| (key, operation, taken)))
}

/// Whether its key is now as it asked. That holds for a delete which found nothing.
fn took_effect(operation: &Operation, value: &Value) -> bool {
    use Operation::{AddField, Expire, GetExpire, Set};
    match (operation, value) {
        (_, Value::Error(_)) => false,
        (Set { get: true, condition, .. }, old) => match condition {
            Condition::Always => true,
            Condition::Absent => *old == Value::Absent,
            Condition::Present => *old != Value::Absent,
            Condition::Equals(expected) => matches!(old, Value::Bytes(old) if old == expected),
        },
        (Set { .. } | AddField { .. } | Expire { .. }, done) => *done == Value::Integer(1),
        (GetExpire(_), old) => *old != Value::Absent,
        _ => true,
    }
}

fn blame(key: &[u8], error: ItemError) -> String {
    format!(" ({}: {error})", name_key(key))
}
