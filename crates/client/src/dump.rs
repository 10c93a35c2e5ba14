//! Whole items of every database, out of a cluster a page at a time, and into one in batches.
//!
//! Pages are listed as for a scan, so a key that exists throughout is in exactly one, however items
//! move. A page may end among keys that share a cursor, and then names the last of them. Ranges of
//! cursors that don't overlap can be read side by side. None of this is evidence for placement.

use std::ops::Range;

use bytes::Bytes;
use huddle_net::clock;
use huddle_router::Want;
use huddle_wire::KeyHash;
use huddle_wire::dump::{Entry, IfExists, Loaded};
use huddle_wire::keyspace::{Cursor, Database, unqualified};

use crate::driver::Call;
use crate::keyspace::CALL_KEYS_MAX;
use crate::{Change, Client, Error, Operation, Projection, Value, Written, complete, projected};

/// A page whose items are too large is read again with this many times fewer keys. Guessed.
const SHRINK_FACTOR: usize = 8;

/// One page of a dump.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DumpPage {
    /// Each item as it was at some instant during the call. There may be none.
    pub entries: Vec<Entry>,
    /// Where the next page starts: at most at the range's end.
    pub next: Cursor,
    /// If this page has some of the keys at `next`, the last of those, to be given back unchanged.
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
        let page = self.list(range.start, None, count.max(1)).await?;
        let is_wanted = |(cursor, key): &(Cursor, Bytes)| {
            range.contains(cursor) && (*cursor > range.start || Some(key) > after)
        };
        let placed = page.keys.into_iter().map(|key| (Cursor::of(KeyHash::of(&key)), key));
        let mut listed: Vec<_> = placed.filter(is_wanted).collect();
        listed.sort_unstable();
        let (taken, entries) = self.first_entries(&listed, value_bytes_max).await?;
        let next = listed.get(taken).map_or(page.next.min(range.end), |&(cursor, _)| cursor);
        let last = listed[..taken].last().filter(|(cursor, _)| *cursor == next);
        Ok(DumpPage { entries, next, after: last.map(|(_, key)| key.clone()) })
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
            let asked = listed[..count].iter().map(|(_, key)| (key.clone(), Projection::Item));
            // A query for presence is no evidence for placement.
            let call = |it| Call::Project(asked.collect(), Want::Presence, value_bytes_max, it);
            match self.call(call).await? {
                answered if answered.too_large && count > 1 => {
                    count = count.div_ceil(SHRINK_FACTOR)
                }
                answered => break complete(answered)?,
            }
        };
        let found = answered.keys.iter().zip(answered.found.into_iter().map(projected));
        let entries = found.filter(|(_, value)| *value != Value::Absent).map(|(key, value)| {
            let Value::Item(item) = value else {
                return Err(Error::Refused(format!("can't read {}", key.escape_ascii())));
            };
            Ok(Entry { database: Database::of(key), key: unqualified(key), item: *item })
        });
        Ok((count, entries.collect::<Result<_, _>>()?))
    }

    /// Stores entries, each in its own database and at one instant, and says what became of each.
    /// After an error other than [`Error::Stopped`], nothing was changed.
    pub async fn load(
        &self,
        entries: Vec<Entry>,
        if_exists: IfExists,
    ) -> Result<Vec<Loaded>, Error> {
        let now = clock::wall_clock().at(clock::now());
        let (mut unsent, mut changes) = (Vec::new(), Vec::new());
        for entry in entries {
            let outcome = match entry.item.expires_at {
                _ if !entry.is_within_limits() => Some(Loaded::TooLarge),
                // Writing it would delete whatever the key holds now.
                Some(time) if time <= now => Some(Loaded::Expired),
                _ => None,
            };
            changes.extend(outcome.is_none().then(|| change(entry, if_exists)));
            unsent.push(outcome);
        }
        let written = match changes.is_empty() {
            true => Vec::new(),
            false => self.call(|caller| Call::Write(changes, caller)).await?,
        };
        let mut sent = written.into_iter().map(loaded);
        Ok(unsent.into_iter().filter_map(|outcome| outcome.or_else(|| sent.next())).collect())
    }
}

fn change(Entry { database, mut key, item }: Entry, if_exists: IfExists) -> Change {
    database.qualify(&mut key);
    let operation = match if_exists {
        IfExists::Replace => Operation::Put(item.into()),
        IfExists::Keep => Operation::PutIfAbsent(item.into()),
    };
    Change::run(key, vec![operation])
}

fn loaded(written: Written) -> Loaded {
    match written {
        Written::Ran(values) => match values[..] {
            [Value::Integer(1)] => Loaded::Written,
            [Value::Integer(0)] => Loaded::Kept,
            [Value::Error(_)] => Loaded::TooLarge,
            _ => Loaded::Unknown,
        },
        Written::Full => Loaded::Full,
        Written::NotApplied => Loaded::Unavailable,
        Written::Unknown | Written::Applied { .. } | Written::ConditionFailed => Loaded::Unknown,
    }
}
