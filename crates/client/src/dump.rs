//! Whole items of every database, out of a cluster a page at a time, and into one in batches.
//!
//! Pages are listed as for a scan, so a key that exists throughout is in exactly one, however items
//! move. A page may end among keys that share a cursor, and then marks the last of them. Ranges of
//! cursors that don't overlap can be read side by side. None of this is evidence for placement.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use huddle_commands::Reply;
use huddle_commands::dump::{item_of, record_call, restore_step};
use huddle_router::{QueryRequest, Want};
use huddle_wire::KeyHash;
use huddle_wire::dump::{ABSENT, Digest, Entry, IfExists, Loaded};
use huddle_wire::guard::Version;
use huddle_wire::keyspace::{Cursor, Database, List, is_within_limit, unqualified};
use huddle_wire::step::{Action, Step};

use crate::keyspace::{CALL_KEYS_MAX, list_from};
use crate::questions::{reply_of, request_for};
use crate::{
    Client, Commit, CommitError, Committed, Error, Item, Pending, Rejected, Uncommitted, complete,
};

/// A page whose items are too large is read again with this many times fewer keys. Guessed.
const SHRINK_FACTOR: usize = 8;

/// One page of a dump.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DumpPage {
    /// Each item as it was at some instant during the call. There may be none.
    pub entries: Vec<Entry>,
    /// Where the next page starts: at most at the range's end.
    pub next: Cursor,
    /// If this page has some of the keys at `next`, a mark of the last, to be given back unchanged.
    /// If not, `next` is beyond where this page started.
    pub after: Option<Bytes>,
}

impl Client {
    /// The first items of `range`: those of about `count` keys, or of fewer if their values would
    /// take much more than `value_bytes_max`. `after` is the previous page's. It fails unless every
    /// one of them was reached.
    pub async fn dump(
        &self,
        range: Range<Cursor>,
        after: Option<&Bytes>,
        count: usize,
        value_bytes_max: usize,
    ) -> Result<DumpPage, Error> {
        let after = after.map(|mark| marked_key(range.start, mark)).transpose()?;
        let page = self.list(&List { after, ..list_from(range.start, None, count) }).await?;
        let placed = page.keys.into_iter().map(|key| (Cursor::of(KeyHash::of(&key)), key));
        let listed: Vec<_> = placed.filter(|(cursor, _)| range.contains(cursor)).collect();
        let (taken, entries) = self.first_entries(&listed, value_bytes_max).await?;
        let (next, last) = match listed.get(taken) {
            Some(&(next, _)) => {
                let last = listed[..taken].last().filter(|(cursor, _)| *cursor == next);
                (next, last.map(|(_, key)| key))
            }
            None => (page.next.min(range.end), page.after.as_ref()),
        };
        Ok(DumpPage { entries, next, after: last.map(|key| mark(key)) })
    }

    /// How many of the first keys fit in a page, and the entries of those that exist.
    async fn first_entries(
        &self,
        listed: &[(Cursor, Bytes)],
        value_bytes_max: usize,
    ) -> Result<(usize, Vec<Entry>), Error> {
        let mut count = listed.len().min(CALL_KEYS_MAX);
        let answered = loop {
            if count == 0 {
                return Ok((0, Vec::new()));
            }
            let read = |(_, key): &(Cursor, Bytes)| Step {
                key: key.clone(),
                action: Action::Call(record_call()),
            };
            // A query for presence is no evidence for placement.
            let request = request_for(listed[..count].iter().map(read).collect(), Want::Presence)?;
            match self.ask(QueryRequest { value_bytes_max, ..request }).await? {
                answered if answered.too_large && count > 1 => {
                    count = count.div_ceil(SHRINK_FACTOR)
                }
                answered => break complete(answered)?,
            }
        };
        let keys = answered.keys.to_vec();
        let found = keys.iter().zip(answered.found).filter(|(_, it)| !it.is_absent());
        let entries = found.map(|(key, found)| {
            let Some(Reply::Bulk(stored)) = reply_of(found) else {
                return Err(Error::Refused(format!("can't read {}", key.escape_ascii())));
            };
            Ok(Entry { database: Database::of(key), key: unqualified(key), item: item_of(&stored) })
        });
        Ok((count, entries.collect::<Result<_, _>>()?))
    }

    /// Stores entries, each in its own database and at one instant, and says what became of each. The
    /// writes whose outcome is unknown are returned too.
    ///
    /// One that has a version, from [`Self::prepare_load`], is stored only if its key still has that.
    /// So however late it arrives, it undoes no other write.
    pub async fn load(
        &self,
        entries: Vec<(Entry, Option<Version>)>,
        if_exists: IfExists,
    ) -> Result<(Vec<Loaded>, Vec<Pending>), Error> {
        let parts = entries.into_iter().map(|(entry, version)| {
            let (key, item) = loadable(entry)?;
            Ok(guarded(restore_step(key, &item, if_exists), version))
        });
        let (ended, unknown) = self.commit_entries(parts.collect()).await?;
        let loaded = |ended: Result<Committed, Loaded>| match ended
            .map(|it| Reply::decode(it.replies[0].clone()))
        {
            Ok(Reply::Integer(1)) => Loaded::Written,
            Ok(Reply::Integer(0)) => Loaded::Kept,
            Ok(Reply::Null) => Loaded::Expired,
            Ok(_) => Loaded::TooLarge,
            Err(unloaded) => unloaded,
        };
        Ok((ended.into_iter().map(loaded).collect(), unknown))
    }

    /// The same, but it deletes the entries' keys.
    pub async fn unload(
        &self,
        entries: Vec<(Entry, Option<Version>)>,
    ) -> Result<(Vec<Loaded>, Vec<Pending>), Error> {
        let parts = entries.into_iter().map(|(entry, version)| {
            Ok(guarded(Step { key: loadable(entry)?.0, action: Action::Delete }, version))
        });
        let (ended, unknown) = self.commit_entries(parts.collect()).await?;
        Ok((ended.into_iter().map(|it| it.err().unwrap_or(Loaded::Written)).collect(), unknown))
    }

    /// The version of each entry's key, or else what keeps it from being loaded. Nothing that can be
    /// read is changed.
    pub async fn prepare_load(
        &self,
        entries: Vec<Entry>,
    ) -> Result<Vec<Result<Version, Loaded>>, Error> {
        let watch =
            |(key, _)| Commit { watched: vec![key], keeps_places: true, ..Commit::default() };
        let parts = entries.into_iter().map(|entry| loadable(entry).map(watch)).collect();
        let version = |ended: Result<Committed, Loaded>| match ended {
            Err(Loaded::Unknown) => Err(Loaded::Unavailable),
            ended => ended.map(|committed| committed.versions[0]),
        };
        Ok(self.commit_entries(parts).await?.0.into_iter().map(version).collect())
    }

    /// The version that each entry's key had before this one, if it is known only to have moved since.
    pub async fn versions_before_moves(
        &self,
        entries: Vec<(Entry, Version)>,
    ) -> Result<Vec<Option<Version>>, Error> {
        let named = |(entry, version)| Some((loadable(entry).ok()?.0, version));
        let keys = entries.into_iter().map(named).collect::<Option<Vec<_>>>();
        let mut keys = keys.ok_or_else(|| Error::Refused("an entry is too large".into()))?;
        self.map().mark_tags(keys.iter_mut().map(|it| &mut it.0));
        self.versions_before(keys).await.map_err(|error| Error::Unavailable(error.to_string()))
    }

    /// The digests of what the first entries' keys hold now: at least one, and no more than of about
    /// `value_bytes_max`.
    pub async fn digests(
        &self,
        entries: &[Entry],
        value_bytes_max: usize,
    ) -> Result<Vec<Digest>, Error> {
        let place = |entry: &Entry| {
            let mut key = entry.key.clone();
            entry.database.qualify(&mut key);
            (Cursor::of(KeyHash::of(&key)), key)
        };
        let listed: Vec<_> = entries.iter().map(place).collect();
        let (taken, found) = self.first_entries(&listed, value_bytes_max).await?;
        let found: BTreeMap<_, _> =
            found.into_iter().map(|it| (place(&it).1, it.into_digest())).collect();
        Ok(listed[..taken].iter().map(|(_, key)| *found.get(key).unwrap_or(&ABSENT)).collect())
    }

    /// Commits the parts, and passes the others' outcomes on.
    async fn commit_entries(
        &self,
        parts: Vec<Result<Commit, Loaded>>,
    ) -> Result<(Vec<Result<Committed, Loaded>>, Vec<Pending>), Error> {
        let unsent: Vec<_> = parts.iter().map(|it| it.as_ref().err().copied()).collect();
        let mut unknown: Vec<Pending> = Vec::new();
        let mut unloaded = |error| match error {
            CommitError::Unknown { outcome, .. } => {
                unknown.extend((!unknown.contains(&outcome)).then_some(outcome));
                Loaded::Unknown
            }
            CommitError::Uncommitted(Uncommitted::Conflict) => Loaded::Changed,
            CommitError::Uncommitted(Uncommitted::Full { .. }) => Loaded::Full,
            CommitError::Uncommitted(Uncommitted::Limit {
                limit: huddle_wire::step::Limit::ClocksSetBack,
                ..
            }) => Loaded::Unavailable,
            CommitError::Uncommitted(Uncommitted::Limit { .. })
            | CommitError::Other(Error::Rejected(Rejected::ValueTooLong)) => Loaded::TooLarge,
            _ => Loaded::Unavailable,
        };
        let sent = self.commit_apart(parts.into_iter().flatten().collect()).await;
        if sent.iter().any(|it| matches!(it, Err(CommitError::Other(Error::Stopped)))) {
            return Err(Error::Stopped);
        }
        let mut sent = sent.into_iter().map(|ended| ended.map_err(&mut unloaded));
        let all = unsent.into_iter().filter_map(|it| it.map(Err).or_else(|| sent.next())).collect();
        Ok((all, unknown))
    }
}

fn guarded(step: Step, version: Option<Version>) -> Commit {
    let expected = Vec::from_iter(version.map(|version| (step.key.clone(), version)));
    Commit { expected, ..Commit::of(vec![step]) }
}

/// Marks sort as their keys are listed, so that a caller can see that it advances.
fn mark(key: &[u8]) -> Bytes {
    [&KeyHash::of(key).0.to_be_bytes(), key].concat().into()
}

fn marked_key(cursor: Cursor, marked: &Bytes) -> Result<Bytes, Error> {
    let key = marked.slice(marked.len().min(size_of::<KeyHash>())..);
    if mark(&key) == marked && is_within_limit(&key) && Cursor::of(KeyHash::of(&key)) == cursor {
        return Ok(key);
    }
    Err(Error::Refused("no page of this release ended there: begin the dump again".into()))
}

/// The entry's qualified key and its item, or else why it isn't sent.
fn loadable(entry: Entry) -> Result<(Bytes, Item), Loaded> {
    if !entry.is_within_limits() {
        return Err(Loaded::TooLarge);
    }
    let Entry { database, mut key, item } = entry;
    database.qualify(&mut key);
    Ok((key, item))
}
