//! Whole items of every database, out of a cluster a page at a time, and into one in batches.
//!
//! Pages are listed as for a scan, so a key that exists throughout is in exactly one, however items
//! move. Ranges of cursors that don't overlap can be read side by side. None of this is evidence for
//! placement.

use std::ops::Range;

use huddle_net::clock;
use huddle_wire::KeyHash;
use huddle_wire::dump::{Entry, IfExists, Loaded};
use huddle_wire::keyspace::{Cursor, Database, unqualified};

use crate::driver::Call;
use crate::{Change, Client, Error, Operation, Value, Written, complete, projected};

/// A page whose items are too large is listed again with this many times fewer keys. Guessed.
const SHRINK_FACTOR: usize = 8;

/// One page of a dump.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DumpPage {
    /// Each item as it was at some instant during the call. There may be none.
    pub entries: Vec<Entry>,
    /// Where the next page starts: beyond where this one did, and at most at the range's end.
    pub next: Cursor,
}

impl Client {
    /// The first items of `range`: those of about `count` keys, or of fewer if their values would
    /// take much more than `value_bytes_max`. It fails unless every one of them was reached.
    pub async fn dump(
        &self,
        range: Range<Cursor>,
        mut count: usize,
        value_bytes_max: usize,
    ) -> Result<DumpPage, Error> {
        loop {
            let mut page = self.list(range.start, None, count.max(1)).await?;
            page.keys.retain(|key| range.contains(&Cursor::of(KeyHash::of(key))));
            let (listed, next) = (page.keys.len(), page.next.min(range.end));
            if listed == 0 {
                return Ok(DumpPage { entries: Vec::new(), next });
            }
            let items = |caller| Call::Items(page.keys, value_bytes_max, caller);
            let answered = self.call(items).await?;
            if answered.too_large && count > 1 {
                count = count.min(listed) / SHRINK_FACTOR;
                continue;
            }
            let answered = complete(answered)?;
            let found = answered.keys.iter().zip(answered.found.into_iter().map(projected));
            let entries = found.filter(|(_, value)| *value != Value::Absent).map(|(key, value)| {
                let Value::Item(item) = value else {
                    return Err(Error::Refused(format!("can't read {}", key.escape_ascii())));
                };
                Ok(Entry { database: Database::of(key), key: unqualified(key), item: *item })
            });
            return Ok(DumpPage { entries: entries.collect::<Result<_, _>>()?, next });
        }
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
