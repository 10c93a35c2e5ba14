//! Which keys a transaction's error must name.
//!
//! That error takes the place of every command's reply, and tells the client that the keys which it
//! doesn't name were written. So it also names those whose writes all came to nothing, for one of Redis's
//! own errors or for a condition such as `NX`. A key with one such write beside one that changed it is
//! neither written nor unchanged, and is called unknown. This module does no I/O.

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_client::{Condition, ItemError, Operation, Value};

use super::replies::Taken;
use crate::failure::{Failure, name_key};
use crate::step::{Access, Transaction};

/// What became of one write.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    /// Its key is named already.
    Named,
    Done,
    /// There was nothing to remove, so its key is as it asked.
    Moot,
    /// It set no expiry. Beside a write that was done, that is usual: `INCR`, then `EXPIRE` with `NX`.
    Skipped,
    Refused,
}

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
    let unwritten = gravest.max(Failure::Unavailable);
    let mut fates = SeededMap::<_, Vec<_>>::default();
    for (key, operation, taken) in writes(transaction, taken) {
        fates.entry(key).or_default().push(fate(operation, taken));
    }
    for key in &transaction.refused_keys {
        fates.entry(key).or_default().push(Fate::Refused);
    }
    let failures: SeededMap<_, _> = fates
        .into_iter()
        .filter_map(|(key, fates)| Some((key, failure(&fates, unwritten)?)))
        .collect();
    for (key, _, taken) in writes(transaction, taken) {
        if let Ok(Value::Error(error)) = *taken {
            reason.get_or_insert_with(|| blame(key, error));
        }
        if let Some(&failure) = failures.get(key) {
            *taken = Err(failure);
        }
    }
    let outcome = |key| failures.get(key).map_or(Ok(Value::Absent), |&failure| Err(failure));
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

/// The word to add for a key whose writes have ended so, if any.
fn failure(fates: &[Fate], unwritten: Failure) -> Option<Failure> {
    let has = |fate| fates.contains(&fate);
    if has(Fate::Named) {
        None
    } else if has(Fate::Done) {
        has(Fate::Refused).then_some(Failure::Unknown)
    } else {
        (has(Fate::Refused) || has(Fate::Skipped)).then_some(unwritten)
    }
}

fn fate(operation: &Operation, taken: &Taken) -> Fate {
    use Operation::{
        AddField, Delete, DeleteFields, Expire, GetDelete, GetExpire, Persist, PopMembers,
        RemoveMembers, Set,
    };
    let Ok(value) = taken else { return Fate::Named };
    match (operation, value) {
        (_, Value::Error(_)) => Fate::Refused,
        (Set { get: true, condition, .. }, old) if !held(condition, old) => Fate::Refused,
        (Set { get: false, .. } | AddField { .. }, Value::Integer(0)) => Fate::Refused,
        (Expire { .. }, Value::Integer(0)) | (GetExpire(_), Value::Absent) => Fate::Skipped,
        (Delete | Persist | DeleteFields(_) | RemoveMembers(_), Value::Integer(0))
        | (GetDelete | PopMembers { .. }, Value::Absent) => Fate::Moot,
        _ => Fate::Done,
    }
}

/// Whether `condition` was true of a key that had the value `old`.
fn held(condition: &Condition, old: &Value) -> bool {
    match condition {
        Condition::Always => true,
        Condition::Absent => *old == Value::Absent,
        Condition::Present => *old != Value::Absent,
        Condition::Equals(expected) => matches!(old, Value::Bytes(old) if old == expected),
    }
}

fn blame(key: &[u8], error: ItemError) -> String {
    format!(" ({}: {error})", name_key(key))
}
