//! Sending one phase's writes, as one batch.
//!
//! Invariants: only a write that is saved yields values, and only one that can never be applied is
//! called unavailable.

use std::time::Instant;

use huddle_client::{Change, Client, Condition, Edit, Error, Expiry, Operation, Value, Written};

use super::plan::Run;
use crate::failure::Failure;
use crate::gateway::Worker;

/// What became of a batch.
#[derive(Default)]
pub struct Outcomes {
    /// For each run, the values that no command has taken yet.
    pub runs: Vec<Result<std::vec::IntoIter<Value>, Failure>>,
    /// Why it failed as a whole.
    pub error: Option<Error>,
}

pub async fn send(worker: &Worker, client: &Result<Client, Error>, runs: Vec<Run>) -> Outcomes {
    if runs.is_empty() {
        return Outcomes::default();
    }
    let changes: Vec<_> = runs.into_iter().map(change).collect();
    let is_delete = |change: &Change| matches!(change.edit, Edit::Replace { value: None, .. });
    let deletes: Vec<_> = changes.iter().map(is_delete).collect();
    let started = Instant::now();
    let written = async { client.as_ref().map_err(Error::clone)?.write_each(changes).await }.await;
    worker.observe_write(started.elapsed());
    match written {
        Ok(written) => {
            Outcomes { runs: written.into_iter().zip(deletes).map(outcome).collect(), error: None }
        }
        Err(error) => {
            let nothing_was_sent = matches!(error, Error::Rejected(_) | Error::Unavailable(_));
            let failure = if nothing_was_sent { Failure::Unavailable } else { Failure::Unknown };
            Outcomes { runs: vec![Err(failure); deletes.len()], error: Some(error) }
        }
    }
}

/// A plain `SET` or `DEL` is sent in the form that a cell applies without running operations.
fn change(Run { key, operations, .. }: Run) -> Change {
    match &operations[..] {
        [Operation::Delete] => Change::delete(key),
        [
            Operation::Set {
                value,
                condition: Condition::Always,
                expiry: Expiry::Never,
                get: false,
            },
        ] => Change::set(key, value.clone()),
        _ => Change::run(key, operations),
    }
}

fn outcome((written, is_delete): (Written, bool)) -> Result<std::vec::IntoIter<Value>, Failure> {
    let values = match written {
        Written::Ran(values) => values,
        Written::Applied { existed } => vec![Value::Integer((existed || !is_delete).into())],
        Written::ConditionFailed => vec![Value::Integer(0)],
        Written::Full => return Err(Failure::Full),
        Written::NotApplied => return Err(Failure::Unavailable),
        Written::Unknown => return Err(Failure::Unknown),
    };
    Ok(values.into_iter())
}
