//! A write that is too much work for its cell runs here instead, on records that have been read.
//!
//! Invariant: what it changed is committed only if each of its keys still has the version that was read.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use huddle_base::{SeededSet, Time};
use huddle_commands::{Keys, TimeUse};
use huddle_net::clock;
use huddle_wire::commit::{COMMIT_BYTES_MAX, Commit, Seen, Version};
use huddle_wire::step::{Limit, Step};

use crate::{Client, CommitError, Committed, Error, Uncommitted};

impl Client {
    /// Like [`Self::send_commit`], for steps without a condition, which `steps` gives anew each time.
    pub(crate) async fn commit_however_heavy(
        &self,
        steps: impl Fn() -> Commit,
        keeps_to_one_cell: bool,
    ) -> Result<Committed, CommitError> {
        let began_at = clock::now();
        let mut ended = self.send_commit(steps(), keeps_to_one_cell).await;
        let Err(CommitError::Uncommitted(refusal @ Uncommitted::Limit { limit: Limit::Work, .. })) =
            ended
        else {
            return ended;
        };
        let ends_by = self.patience.ends_by.unwrap_or(Time::NEVER);
        let client = self.clone().ending_by(ends_by.min(began_at + self.inner.deadline));
        loop {
            ended = Box::pin(client.commit_from_here(steps().steps, refusal.clone())).await;
            if !matches!(ended, Err(CommitError::Uncommitted(Uncommitted::Conflict))) {
                return ended;
            }
        }
    }

    async fn commit_from_here(
        &self,
        steps: Vec<Step>,
        refusal: Uncommitted,
    ) -> Result<Committed, CommitError> {
        let named = Vec::from_iter(steps.iter().map(|step| step.key.clone()));
        let keys = Vec::from_iter(SeededSet::from_iter(named.iter().cloned()));
        let seen = match self.records(keys.clone(), COMMIT_BYTES_MAX).await {
            Err(Error::Refused(_)) => return Err(CommitError::Uncommitted(refusal)),
            seen => seen?.into_iter().collect::<Option<Vec<_>>>(),
        };
        let Some(seen) = seen else {
            return Err(CommitError::Uncommitted(Uncommitted::Unreachable { keys }));
        };
        let records = keys.into_iter().zip(seen).collect();
        let ran = tokio::task::spawn_blocking(|| run(steps, records, refusal)).await;
        let (commit, replies) =
            ran.map_err(|_| Error::Stopped)?.map_err(CommitError::Uncommitted)?;
        let written = Vec::from_iter(commit.steps.iter().map(|step| step.key.clone()));
        let mut ended = self.commit(commit).await;
        if let Err(CommitError::Uncommitted(
            Uncommitted::Limit { step, .. } | Uncommitted::Full { step: Some(step) },
        )) = &mut ended
        {
            *step = named.iter().position(|key| Some(key) == written.get(*step)).unwrap_or(0);
        }
        ended.map(|_| Committed { replies, versions: Vec::new() })
    }
}

/// Gives the commit that makes the steps count, and their replies.
fn run(
    steps: Vec<Step>,
    records: Vec<(Bytes, Seen)>,
    refusal: Uncommitted,
) -> Result<(Commit, Vec<Bytes>), Uncommitted> {
    let time = records.iter().map(|(_, seen)| seen.wall_time).max().unwrap_or_default();
    let mut keys = Keys::new(time, RandomState::new().hash_one(0), COMMIT_BYTES_MAX);
    keys.allow_any_work();
    let load = |(key, Seen { stored, version, .. }): (Bytes, Seen)| {
        let version = if stored.is_some() { version } else { Version::ABSENT };
        keys.load(key.clone(), stored);
        (key, version)
    };
    let expected = records.into_iter().map(load).collect();
    let run = |(step, it)| keys.run(it).map_err(|limit| Uncommitted::Limit { step, limit });
    let replies = steps.iter().enumerate().map(run).collect::<Result<_, _>>()?;
    // Only a cell may judge by the time of day.
    match keys.time_use() {
        TimeUse::None => Ok((Commit { expected, ..Commit::of(keys.into_steps()) }, replies)),
        _ => Err(refusal),
    }
}
