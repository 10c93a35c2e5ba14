//! What can be said of operations from the size of their item alone.
//!
//! Invariant: no bound here is too low, whatever the item holds.

use huddle_wire::item::{ELEMENT_OVERHEAD_BYTES, Operation, Projection};
use huddle_wire::limits::{RESULTS_BYTES_MAX, VALUE_BYTES_MAX};

use super::numbers::FLOAT_BYTES_MAX;
use super::operations::work_bytes_max;

/// Derived: the digits of the least integer, and its sign.
const INTEGER_BYTES_MAX: usize = 20;

/// The most that `operations` can add to any item.
pub fn growth_bytes_max(operations: &[Operation]) -> usize {
    operations.iter().fold(0, |bytes, it| bytes_after(it, bytes).min(VALUE_BYTES_MAX))
}

/// Whether none of `operations` can pass a limit of Huddle's own, on an item of at most `item_bytes`.
pub fn always_fit(operations: &[Operation], item_bytes: usize) -> bool {
    let (mut item_bytes, mut spent_bytes) = (item_bytes.min(VALUE_BYTES_MAX), 0_usize);
    operations.iter().all(|operation| {
        spent_bytes += work_bytes_max(operation) + yielded_bytes(operation, item_bytes);
        item_bytes = bytes_after(operation, item_bytes);
        item_bytes <= VALUE_BYTES_MAX && spent_bytes <= RESULTS_BYTES_MAX
    })
}

fn bytes_after(operation: &Operation, before: usize) -> usize {
    use Operation::*;
    let own = operation.size_bytes();
    match operation {
        Read(_) | Delete | GetDelete | GetExpire(_) | Expire { .. } | Persist => before,
        DeleteFields(_) | RemoveMembers(_) | PopMembers { .. } => before,
        Set { value, .. } => before.max(value.len()),
        Put(_) | PutIfAbsent(_) => before.max(own),
        Increment(_) => before.max(INTEGER_BYTES_MAX),
        IncrementFloat(_) => before.max(FLOAT_BYTES_MAX),
        SetRange { offset, bytes } => {
            before.max(usize::try_from(*offset).unwrap_or(usize::MAX).saturating_add(bytes.len()))
        }
        Append(_) | SetFields(_) | AddField { .. } | AddMembers(_) => before + own,
        IncrementField { .. } => before + own + INTEGER_BYTES_MAX,
        IncrementFieldFloat { .. } => before + own + FLOAT_BYTES_MAX,
    }
}

fn yielded_bytes(operation: &Operation, item_bytes: usize) -> usize {
    use Operation::*;
    // A list counts each of its strings, which may be stored in one byte, and each deleted one.
    let whole = (item_bytes + 1) * (ELEMENT_OVERHEAD_BYTES + 1);
    match operation {
        Read(Projection::Fields(names) | Projection::AreMembers(names)) => {
            names.len() * (item_bytes + 2 * ELEMENT_OVERHEAD_BYTES)
        }
        Read(_) | PopMembers { .. } | Set { get: true, .. } | GetDelete | GetExpire(_) => whole,
        IncrementFloat(_) | IncrementFieldFloat { .. } => FLOAT_BYTES_MAX + ELEMENT_OVERHEAD_BYTES,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use huddle_base::UnixMillis;
    use huddle_wire::item::{Expiry, Value};

    use super::*;
    use crate::{Draft, Stored};

    #[test]
    fn no_operation_grows_or_yields_more_than_its_bound() {
        let names = || (0..200_u8).map(|it| Bytes::from(vec![it]));
        let operations = [
            Operation::set(vec![b'1'; 300], Expiry::Never),
            Operation::SetFields(names().map(|it| (it, Bytes::new())).collect()),
            Operation::AddMembers(names().collect()),
            Operation::Append(vec![0; 300].into()),
            Operation::SetRange { offset: 900, bytes: "x".into() },
            Operation::Increment(i64::MIN),
            Operation::IncrementFloat("-1e4932".into()),
            Operation::IncrementField { field: Bytes::new(), by: i64::MIN },
            Operation::IncrementFieldFloat { field: "f".into(), by: "-1e4932".into() },
            Operation::PopMembers { count: 200, seed: 1 },
            Operation::GetDelete,
            Operation::Read(Projection::AllFields),
            Operation::Read(Projection::Item),
            Operation::Read(Projection::Fields(vec!["f".into(); 9])),
        ];
        let bytes = |draft: &Draft| draft.encode().map_or(0, |it| Stored::parse(&it).payload.len());
        for (first, second) in
            operations.iter().flat_map(|a| operations.iter().map(move |b| (a, b)))
        {
            let mut draft = Draft::new(None, UnixMillis(0));
            for operation in [first, second] {
                let before = bytes(&draft);
                draft.renew_allowance();
                let _: Value = draft.run(operation);
                assert!(bytes(&draft) <= bytes_after(operation, before), "{operation:?}");
                let bound = work_bytes_max(operation) + yielded_bytes(operation, before);
                assert!(draft.spent_bytes() <= bound, "{operation:?}");
            }
        }
    }
}
