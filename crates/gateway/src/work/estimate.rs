//! What a step takes while it runs, beside its arguments and the values that it reads.

use huddle_client::{Operation, Projection};
use huddle_wire::limits::{KEY_BYTES_MAX, REPLY_BYTES_MAX};

use crate::step::{Access, Step, Task};
use crate::task::SCAN_KEYS_MAX;

/// Measured: the plan, the search, the request and the result of one key.
const READ_KEY_BYTES: usize = 320;
const WRITTEN_KEY_BYTES: usize = 560;
/// Derived: a key is copied once for its database. An error may write each byte as four, and is copied too.
const KEY_COPIES: usize = 9;
/// Derived: a field's or a member's handle is in the plan, the router and the request.
const STRING_BYTES: usize = 3 * size_of::<bytes::Bytes>();
/// Derived: a listed key is in its page, in a query and in the reply.
const LISTED_KEY_BYTES: usize = 2 * KEY_BYTES_MAX + READ_KEY_BYTES;
/// Derived: the keys of a page.
const WALK_BYTES: usize = 1024 * LISTED_KEY_BYTES;
/// How many times its encoding an item may take. Derived: a set of short members.
const DECODED_FACTOR: usize = 10;

pub fn work_bytes(step: &Step) -> usize {
    match step {
        Step::Reply(_) | Step::Refused(_) | Step::Last => 0,
        Step::Access(_, access) => of_access(access),
        Step::Transaction(_, all) | Step::Task(_, Task::Watched(_, all)) => {
            all.accesses().map(of_access).sum()
        }
        Step::Task(_, task) if task.is_walk() => WALK_BYTES,
        Step::Task(_, Task::Scan { options, .. }) => {
            options.count.min(SCAN_KEYS_MAX) * LISTED_KEY_BYTES
        }
        Step::Task(_, Task::Move(_, keys)) => {
            keys.iter().map(|key| WRITTEN_KEY_BYTES + KEY_COPIES * key.len()).sum()
        }
        // The page is there as it came, decoded and encoded.
        Step::Task(_, Task::Dump(..)) => 3 * REPLY_BYTES_MAX,
        Step::Task(_, Task::Load(entries, ..) | Task::PrepareLoad(entries)) => {
            DECODED_FACTOR * entries.len()
        }
        Step::Task(_, Task::Digests(entries)) => {
            DECODED_FACTOR * entries.len() + 3 * REPLY_BYTES_MAX
        }
        Step::Task(..) => 0,
    }
}

fn of_access(access: &Access) -> usize {
    let bytes = match access {
        Access::Read { keys, projection, .. } => {
            keys.len() * (READ_KEY_BYTES + STRING_BYTES * strings_read(projection))
        }
        Access::Write { operations, .. } => {
            let strings: usize = operations.iter().map(|(_, it)| strings_of(it)).sum();
            operations.len() * WRITTEN_KEY_BYTES + STRING_BYTES * strings
        }
    };
    bytes + KEY_COPIES * access.keys().map(|key| key.len()).sum::<usize>()
}

/// How many fields, values and members an operation lists.
pub fn strings_of(operation: &Operation) -> usize {
    match operation {
        Operation::SetFields(pairs) => 2 * pairs.len(),
        Operation::DeleteFields(names)
        | Operation::AddMembers(names)
        | Operation::RemoveMembers(names) => names.len(),
        Operation::Read(projection) => strings_read(projection),
        _ => 0,
    }
}

fn strings_read(projection: &Projection) -> usize {
    match projection {
        Projection::Fields(names) | Projection::AreMembers(names) => names.len(),
        _ => 0,
    }
}
