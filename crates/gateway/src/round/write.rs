//! A round's writes, sent as one batch, and each command's reply.
//!
//! Invariants: only a write that is saved is acknowledged, and only one that can never be applied
//! is called unavailable. A key that an error doesn't name was written.

use std::time::Instant;

use huddle_client::{Change, Error, Written};

use crate::command::WriteForm;
use crate::failure::{Failure, name_all, name_keys};
use crate::gateway::Worker;
use crate::resp::Outbox;

/// What became of a batch, and how much of that has been replied to.
pub struct Batch {
    outcomes: Result<Vec<Written>, Error>,
    replied: usize,
}

pub async fn apply(worker: &Worker, changes: Vec<Change>) -> Batch {
    if changes.is_empty() {
        return Batch { outcomes: Ok(Vec::new()), replied: 0 };
    }
    let started = Instant::now();
    let outcomes = async { worker.client().await?.write(changes).await }.await;
    worker.gateway.metrics.observe_write(started.elapsed());
    Batch { outcomes, replied: 0 }
}

impl Batch {
    /// Replies to the command that made the batch's next `changes`.
    pub fn reply(&mut self, form: WriteForm, changes: &[Change], outbox: &mut Outbox) {
        let outcomes = match &self.outcomes {
            Ok(outcomes) => &outcomes[self.replied..][..changes.len()],
            Err(error) => return outbox.error(&describe(error, changes)),
        };
        self.replied += changes.len();
        let failed = outcomes.iter().zip(changes);
        let failed = failed.filter_map(|(outcome, change)| Some((failure(outcome)?, &change.key)));
        if let Some(error) = name_keys(failed) {
            outbox.error(&error);
        } else if form == WriteForm::Delete {
            let deleted = Written::Applied { existed: true };
            outbox.integer(outcomes.iter().filter(|&outcome| *outcome == deleted).count());
        } else if outcomes == [Written::ConditionFailed] {
            outbox.null();
        } else {
            outbox.simple("OK");
        }
    }
}

fn failure(outcome: &Written) -> Option<Failure> {
    match outcome {
        Written::Applied { .. } | Written::Ran(_) | Written::ConditionFailed => None,
        Written::Full => Some(Failure::Full),
        Written::NotApplied => Some(Failure::Unavailable),
        Written::Unknown => Some(Failure::Unknown),
    }
}

fn describe(error: &Error, changes: &[Change]) -> String {
    let nothing_was_sent = matches!(error, Error::Rejected(_) | Error::Unavailable(_));
    let failure = if nothing_was_sent { Failure::Unavailable } else { Failure::Unknown };
    let keys: Vec<_> = changes.iter().map(|change| change.key.clone()).collect();
    name_all(failure, &keys, &error.to_string())
}
