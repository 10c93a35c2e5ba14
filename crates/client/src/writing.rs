//! The library's typed writes, each made by commits.

use huddle_commands::changes::{commit_of, written};
use huddle_wire::limits::VALUE_BYTES_MAX;

use crate::{
    Change, Client, CommitError, Committed, Edit, Error, Rejected, Uncommitted, Written, unsaved,
};

impl Client {
    /// Makes changes to any keys, in order and at one instant. If any is refused, none is made. That, an
    /// operation's own failure and an unknown outcome are [`Error::Unsaved`]. So each result is
    /// [`Written::Applied`], [`Written::Ran`] or [`Written::ConditionFailed`].
    ///
    /// A condition that doesn't hold, or an operation that fails, stops no other change.
    pub async fn write(&self, changes: Vec<Change>) -> Result<Vec<Written>, Error> {
        let keys = changes.iter().map(|change| change.key.clone()).collect();
        let changes = self.checked(changes)?;
        let ended = self.commit_however_heavy(|| commit_of(&changes), false).await;
        unsaved::check(keys, written(&changes, ending(ended)?))
    }

    /// Like [`Self::write`], but each change succeeds or fails alone, and there may be any number. `Ok`
    /// doesn't mean that any was saved, so look at every result. The changes go a few thousand at a time, and each lot has
    /// its own deadline. Once a change is unknown or not applied, no later one of its key is sent.
    pub async fn write_each(&self, changes: Vec<Change>) -> Result<Vec<Written>, Error> {
        let changes = self.checked(changes)?;
        let ended = self.commit_apart(changes.chunks(1).map(commit_of).collect()).await;
        let result = |(change, ended)| match ending(ended) {
            Ok(ended) => Ok(written(change, ended).remove(0)),
            Err(Error::Stopped) => Err(Error::Stopped),
            Err(_) => Ok(Written::NotApplied),
        };
        changes.chunks(1).zip(ended).map(result).collect()
    }

    /// Qualifies their keys, unless one breaks a limit.
    fn checked(&self, mut changes: Vec<Change>) -> Result<Vec<Change>, Rejected> {
        for Change { key, edit } in &mut changes {
            self.database.qualify(key);
            if !huddle_wire::keyspace::is_within_limit(key) {
                return Err(Rejected::KeyTooLong);
            }
            if matches!(edit, Edit::Replace { value: Some(value), .. } if value.len() > VALUE_BYTES_MAX)
            {
                return Err(Rejected::ValueTooLong);
            }
        }
        Ok(changes)
    }
}

/// How a commit has ended, if it was begun.
fn ending(result: Result<Committed, CommitError>) -> Result<Result<Committed, Uncommitted>, Error> {
    match result {
        Ok(committed) => Ok(Ok(committed)),
        Err(CommitError::Uncommitted(Uncommitted::TooLarge)) => {
            Err(Rejected::CommitTooLarge.into())
        }
        Err(CommitError::Uncommitted(refusal)) => Ok(Err(refusal)),
        Err(CommitError::Unknown { keys, .. }) => Ok(Err(Uncommitted::Unknown { keys })),
        Err(CommitError::Other(error)) => Err(error),
    }
}
