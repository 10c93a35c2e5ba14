//! Deleting all keys of a database, a page at a time.
//!
//! A flush lists each page afresh, so it also finds keys that were written long after it began. `flush_ages` tells those.

use bytes::Bytes;
use huddle_wire::commit::Commit;
use huddle_wire::keyspace::{Cursor, Database, List};
use huddle_wire::step::{Action, Step};

use crate::flush_ages::{Age, Ages};
use crate::keyspace::{CALL_KEYS_MAX, PAGE_KEYS, list_from};
use crate::{Client, CommitError, Error, Pending, Uncommitted};

/// A flush that its caller can give up between steps. Its errors are those of [`Client::flush_database`].
pub struct Flush<'a> {
    client: &'a Client,
    next: List,
    /// Qualified keys that have been listed, and not yet deleted.
    keys: Vec<Bytes>,
    /// The most for one commit. It falls while others' writes get in the way.
    keys_max: usize,
    ages: Option<Ages>,
    /// Those that it has left, though they may hold old data.
    spared_keys: usize,
    has_begun: bool,
    unknown: Option<Pending>,
}

impl<'a> Flush<'a> {
    pub(crate) fn new(client: &'a Client, database: Option<Database>) -> Self {
        let next = list_from(Cursor(0), database, PAGE_KEYS);
        let (keys, ages, spared_keys, has_begun, unknown) = Default::default();
        Self { client, next, keys, keys_max: CALL_KEYS_MAX, ages, spared_keys, has_begun, unknown }
    }

    /// Has it undo no write that is made over two deadlines from now, however long it takes. If it
    /// has had to leave old data for that, it ends with [`Error::Unknown`], after deleting all the others.
    pub fn sparing_later_writes(self) -> Self {
        Self { ages: Some(Ages::begin(self.client)), ..self }
    }

    /// Looks for keys to delete, unless it has some. False once the flush is complete.
    pub async fn find_keys(&mut self) -> Result<bool, Error> {
        while self.keys.is_empty() && self.next.from < Cursor::END {
            let page = self.client.list(&self.next).await.map_err(|error| self.explain(error))?;
            self.next = self.next.following(&page);
            self.keys = page.keys;
        }
        if self.keys.is_empty() && self.spared_keys > 0 {
            return Err(Error::Unknown(format!(
                "some keys may be left: {} changed while this slow flush ran, so flush again",
                self.spared_keys
            )));
        }
        Ok(!self.keys.is_empty())
    }

    /// Deletes some of the keys that were found, in one commit.
    pub async fn delete_some(&mut self) -> Result<(), Error> {
        let count = self.keys.len().min(self.keys_max);
        let (commit, spared_keys) = self.plan(count).await.map_err(|error| self.explain(error))?;
        if !commit.steps.is_empty() {
            match self.client.commit(commit).await {
                Ok(_) => self.has_begun = true,
                Err(CommitError::Uncommitted(Uncommitted::Conflict)) => {
                    // A key that was written is now beyond its horizon, so it causes no second conflict.
                    self.keys_max = count.div_ceil(2);
                    return Ok(());
                }
                Err(error) => return Err(self.give_up(error)),
            }
        }
        self.keys.drain(..count);
        self.keys_max = CALL_KEYS_MAX.min(2 * self.keys_max);
        self.spared_keys += spared_keys;
        Ok(())
    }

    /// After an error, the deletes that may yet take effect.
    pub fn take_unknown(&mut self) -> Option<Pending> {
        self.unknown.take()
    }

    pub(crate) async fn finish(mut self) -> Result<(), Error> {
        while self.find_keys().await? {
            self.delete_some().await?;
        }
        Ok(())
    }

    /// The commit for the first `count` keys, and how many of them it leaves.
    async fn plan(&mut self, count: usize) -> Result<(Commit, usize), Error> {
        let keys = &self.keys[..count];
        let Some(ages) = self.ages.as_mut().filter(|it| it.apply()) else {
            return Ok((deleting(keys.iter()), 0));
        };
        let versions = keys.iter().cloned().zip(self.client.versions(keys.to_vec()).await?);
        let existing = Vec::from_iter(versions.filter(|(_, it)| it.exists));
        let ages = ages.of(self.client, &existing).await;
        let ages = ages.map_err(|error| Error::Unavailable(error.to_string()))?;
        let old = existing.into_iter().zip(&ages).filter(|(_, age)| **age == Age::Old);
        let expected = Vec::from_iter(old.map(|(key, _)| key));
        let commit = deleting(expected.iter().map(|(key, _)| key));
        Ok((Commit { expected, ..commit }, ages.iter().filter(|age| **age == Age::Mixed).count()))
    }

    fn give_up(&mut self, error: CommitError) -> Error {
        self.has_begun |=
            matches!(error, CommitError::Unknown { .. } | CommitError::Other(Error::Stopped));
        self.unknown =
            if let CommitError::Unknown { outcome, .. } = error { Some(outcome) } else { None };
        self.explain(Error::Unavailable("a cell didn't confirm its deletes".into()))
    }

    fn explain(&self, error: Error) -> Error {
        if self.has_begun {
            Error::Unknown(format!("some keys may be left: {error}"))
        } else {
            error
        }
    }
}

fn deleting<'a>(keys: impl Iterator<Item = &'a Bytes>) -> Commit {
    let steps = keys.map(|key| Step { key: key.clone(), action: Action::Delete }).collect();
    Commit { steps, reply_bytes_max: usize::MAX, ..Commit::default() }
}
