//! The library's typed writes, as the steps of a commit, and their replies as typed values.

use bytes::Bytes;
use huddle_wire::commit::{Commit, Committed, Uncommitted};
use huddle_wire::data::Condition;
use huddle_wire::item::{Expiry, ItemError, Operation, Value};
use huddle_wire::step::Limit;

use crate::operations::{step, step_count, steps_of, value_of};
use crate::reply::Reply;

/// One key's part in a write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The key.
    pub key: Bytes,
    /// What to do to it.
    pub edit: Edit,
}

/// What a change does to its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Edit {
    /// Makes it a string without an expiry, or deletes it, whatever it held.
    Replace {
        /// The new value; none deletes.
        value: Option<Bytes>,
        /// What must hold for this change to be made.
        condition: Condition,
    },
    /// Runs these in order. One that fails doesn't stop the rest, as in Redis's `MULTI`.
    Run(Vec<Operation>),
}

/// What became of one change.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "a change may not have been applied"]
pub enum Written {
    /// It was made by [`Change::set`] or [`Change::delete`], and is saved.
    Applied {
        /// Whether the key existed before.
        existed: bool,
    },
    /// It was made by [`Change::run`], and each operation yielded a value. It is saved, unless every
    /// value says that a limit was passed.
    Ran(Vec<Value>),
    /// Its condition didn't hold, and it changed nothing.
    ConditionFailed,
    /// There is no room, and nothing changed.
    Full,
    /// A cell couldn't be reached, or another change of the write was refused. It was certainly not
    /// applied, and never will be.
    NotApplied,
    /// It may have been applied, may be applied later, or may never be.
    Unknown,
}

impl Change {
    /// Makes `key` a string without an expiry, whatever it holds.
    pub fn set(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        Self::set_if(key, value, Condition::Always)
    }

    /// The same, if `condition` holds.
    pub fn set_if(key: impl Into<Bytes>, value: impl Into<Bytes>, condition: Condition) -> Self {
        Self { key: key.into(), edit: Edit::Replace { value: Some(value.into()), condition } }
    }

    /// Deletes `key`, whatever it holds.
    pub fn delete(key: impl Into<Bytes>) -> Self {
        Self::delete_if(key, Condition::Always)
    }

    /// The same, if `condition` holds.
    pub fn delete_if(key: impl Into<Bytes>, condition: Condition) -> Self {
        Self { key: key.into(), edit: Edit::Replace { value: None, condition } }
    }

    /// Runs operations on `key`, in order.
    pub fn run(key: impl Into<Bytes>, operations: Vec<Operation>) -> Self {
        Self { key: key.into(), edit: Edit::Run(operations) }
    }

    fn step_count(&self) -> usize {
        match &self.edit {
            Edit::Replace { .. } => 2,
            Edit::Run(operations) => operations.iter().map(step_count).sum(),
        }
    }

    fn written(&self, replies: &mut impl Iterator<Item = Reply>) -> Written {
        let Edit::Run(operations) = &self.edit else {
            return match (replies.next(), replies.next()) {
                (Some(existed), Some(Reply::Status(_) | Reply::Integer(_))) => {
                    Written::Applied { existed: existed == Reply::flag(true) }
                }
                _ => Written::ConditionFailed,
            };
        };
        Written::Ran(operations.iter().map(|operation| value_of(operation, replies)).collect())
    }
}

/// The commit that makes all the changes at one instant. Their keys must be qualified.
pub fn commit_of(changes: &[Change]) -> Commit {
    let mut steps = Vec::new();
    for Change { key, edit } in changes {
        let (value, condition) = match edit.clone() {
            Edit::Replace { value, condition } => (value, condition),
            Edit::Run(operations) => {
                steps.extend(operations.iter().flat_map(|operation| steps_of(key, operation)));
                continue;
            }
        };
        steps.push(step(key, "exists", Vec::new()));
        // A string that has expired already is a delete, and takes any condition.
        let expiry = if value.is_some() { Expiry::Never } else { crate::operations::EXPIRED };
        let set =
            Operation::Set { value: value.unwrap_or_default(), condition, expiry, get: false };
        steps.extend(steps_of(key, &set));
    }
    Commit::of(steps)
}

/// What became of each change, given how [`commit_of`] them has ended.
pub fn written(changes: &[Change], ended: Result<Committed, Uncommitted>) -> Vec<Written> {
    let refusal = match ended {
        Ok(committed) => {
            let mut replies = committed.replies.into_iter().map(Reply::decode);
            return changes.iter().map(|change| change.written(&mut replies)).collect();
        }
        Err(refusal) => refusal,
    };
    let mut first = 0;
    let refused = |change: &Change| {
        let steps = first..first + change.step_count();
        first = steps.end;
        match refusal {
            Uncommitted::Unknown { .. } => Written::Unknown,
            Uncommitted::Full { step: Some(step) } if steps.contains(&step) => Written::Full,
            Uncommitted::Limit { limit: Limit::ClocksSetBack, .. } => Written::NotApplied,
            Uncommitted::Limit { step, limit } if steps.contains(&step) => {
                let is_item = matches!(limit, Limit::String | Limit::Collection);
                let error =
                    if is_item { ItemError::ItemTooLarge } else { ItemError::ResultsTooLarge };
                let count =
                    if let Edit::Run(operations) = &change.edit { operations.len() } else { 1 };
                Written::Ran(vec![Value::Error(error); count])
            }
            _ => Written::NotApplied,
        }
    };
    changes.iter().map(refused).collect()
}
