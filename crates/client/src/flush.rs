//! Deleting all keys of a database, a page at a time.
//!
//! A flush lists each page afresh, so it also finds keys that were written long after it began. One that is sent on
//! behalf of another program must not delete those, since that program may have given up long ago. So it notes how far
//! each cell's log has come, its *horizon*, and from then on deletes only keys whose versions are within that.

use std::collections::BTreeMap;

use bytes::Bytes;
use huddle_wire::CellId;
use huddle_wire::commit::{Commit, Version};
use huddle_wire::keyspace::{Cursor, Database, List};
use huddle_wire::step::{Action, Step};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::keyspace::{CALL_KEYS_MAX, PAGE_KEYS, list_from};
use crate::{Client, CommitError, Error, Pending, Uncommitted};

/// The horizons are asked for after one part in this many of a deadline, and apply from the last such part on. Derived:
/// by default, the last delete that ignores them then has its own deadline within the 5 s that redis-py waits.
const HORIZON_DIVISOR: u32 = 3;

/// A flush that its caller can give up between steps. Its errors are those of [`Client::flush_database`].
pub struct Flush<'a> {
    client: &'a Client,
    next: List,
    /// Qualified keys that have been listed, and not yet deleted.
    keys: Vec<Bytes>,
    /// The most for one commit. It falls while others' writes get in the way.
    keys_max: usize,
    horizons: Option<Horizons>,
    spared_keys: usize,
    has_begun: bool,
    unknown: Option<Pending>,
}

/// An entry of each cell's log that was applied within a deadline of the flush's start.
struct Horizons {
    apply_from: Instant,
    asking: JoinSet<Option<(CellId, u64)>>,
    known: BTreeMap<CellId, u64>,
}

impl Horizons {
    fn begin(client: &Client) -> Self {
        let (now, part) = (Instant::now(), client.inner.deadline / HORIZON_DIVISOR);
        let end = now + client.inner.deadline;
        let ask = |cell| {
            let counting = client.clone().key_counts_of(cell);
            async move {
                sleep_until(now + part).await;
                let (_, applied) = timeout_at(end, counting).await.ok()?.ok()?;
                // This process may have been paused.
                (Instant::now() <= end).then_some((cell, applied))
            }
        };
        let asking = client.stocked_cells().into_iter().map(ask).collect();
        Self { apply_from: end - part, asking, known: BTreeMap::new() }
    }

    async fn wait_for_all(&mut self) {
        while let Some(answer) = self.asking.join_next().await {
            self.known.extend(answer.ok().flatten());
        }
    }

    fn include(&self, version: &Version) -> bool {
        self.known.get(&version.cell).is_some_and(|&index| version.index <= index)
    }
}

impl<'a> Flush<'a> {
    pub(crate) fn new(client: &'a Client, database: Option<Database>) -> Self {
        let next = list_from(Cursor(0), database, PAGE_KEYS);
        let (keys, horizons, spared_keys, has_begun, unknown) = Default::default();
        Self {
            client,
            next,
            keys,
            keys_max: CALL_KEYS_MAX,
            horizons,
            spared_keys,
            has_begun,
            unknown,
        }
    }

    /// Has it undo no write that is made over two deadlines from now, however long it takes. If it
    /// has had to leave a key for that, it ends with [`Error::Unknown`], after deleting all the others.
    pub fn sparing_later_writes(self) -> Self {
        Self { horizons: Some(Horizons::begin(self.client)), ..self }
    }

    /// Looks for keys to delete, unless it has some. False once the flush is complete.
    pub async fn find_keys(&mut self) -> Result<bool, Error> {
        while self.keys.is_empty() && self.next.from < Cursor::END {
            let page = self.client.list(&self.next).await.map_err(|error| self.explain(error))?;
            self.next = self.next.following(&page);
            self.keys = page.keys;
        }
        // A version doesn't show whether a key is new, or has only been changed or moved and still holds old data.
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
                    // The key that changed is now beyond its horizon, so it causes no second conflict.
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
        let Some(horizons) = self.horizons.as_mut().filter(|it| it.apply_from <= Instant::now())
        else {
            return Ok((deleting(keys.iter()), 0));
        };
        horizons.wait_for_all().await;
        let versions = keys.iter().cloned().zip(self.client.versions(keys.to_vec()).await?);
        let (expected, spared): (Vec<_>, Vec<_>) =
            versions.filter(|(_, it)| it.exists).partition(|(_, it)| horizons.include(it));
        let commit = deleting(expected.iter().map(|(key, _)| key));
        Ok((Commit { expected, ..commit }, spared.len()))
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
