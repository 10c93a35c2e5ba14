//! Sending one phase's writes, as one batch.
//!
//! Invariants: only a write that is saved yields values, and only one that can never be applied is
//! called unavailable.

use std::time::Instant;

use huddle_client::{
    Change, Client, Condition, Edit, Error, Expiry, ItemError, Operation, Value, Written,
};
use rustc_hash::FxHashMap;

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
    /// The transactions that were undone: each one's position among the runs, and the limit it passed.
    pub undone: FxHashMap<usize, ItemError>,
}

pub async fn send(worker: &Worker, client: &Result<Client, Error>, runs: Vec<Run>) -> Outcomes {
    if runs.is_empty() {
        return Outcomes::default();
    }
    // Until an upgrade from 0.3 is complete, cells can't undo a transaction.
    let can_undo = match client {
        Ok(client) if runs.iter().any(|run| run.is_transaction) => {
            worker.gateway.upgrade.is_complete(client).await
        }
        _ => false,
    };
    let changes: Vec<_> = runs.into_iter().map(|run| change(run, can_undo)).collect();
    let forms: Vec<_> = changes.iter().map(|change| Form::of(&change.edit)).collect();
    let started = Instant::now();
    let written = async { client.as_ref().map_err(Error::clone)?.write_each(changes).await }.await;
    worker.observe_write(started.elapsed());
    match written {
        Ok(written) => {
            let mut outcomes = Outcomes::default();
            written.into_iter().zip(forms).for_each(|(written, form)| outcomes.push(written, form));
            outcomes
        }
        Err(error) => {
            let nothing_was_sent = matches!(error, Error::Rejected(_) | Error::Unavailable(_));
            let failure = if nothing_was_sent { Failure::Unavailable } else { Failure::Unknown };
            let runs = vec![Err(failure); forms.len()];
            Outcomes { runs, error: Some(error), ..Outcomes::default() }
        }
    }
}

/// A plain `SET` or `DEL` is sent in the form that a cell applies without running operations.
fn change(Run { key, operations, is_transaction, .. }: Run, can_undo: bool) -> Change {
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
        _ if is_transaction && can_undo => Change { key, edit: Edit::Transaction(operations) },
        _ => Change::run(key, operations),
    }
}

/// What must be remembered of an edit, to understand its outcome.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    Delete,
    Transaction,
    Other,
}

impl Form {
    fn of(edit: &Edit) -> Self {
        match edit {
            Edit::Replace { value: None, .. } => Self::Delete,
            Edit::Transaction(_) => Self::Transaction,
            _ => Self::Other,
        }
    }
}

impl Outcomes {
    fn push(&mut self, written: Written, form: Form) {
        if let (Written::Ran(values), Form::Transaction) = (&written, form)
            && let Some(limit) = ItemError::undoing(values)
        {
            self.undone.insert(self.runs.len(), limit);
            return self.runs.push(Err(Failure::Full));
        }
        self.runs.push(outcome(written, form == Form::Delete));
    }
}

fn outcome(written: Written, is_delete: bool) -> Result<std::vec::IntoIter<Value>, Failure> {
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
