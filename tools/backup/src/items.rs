//! Single calls of `HUDDLE.DUMP` and `HUDDLE.LOAD`. Entries are given encoded. An inner error may pass.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use huddle_wire::dump::{ABSENT, Digest, Entry, Loaded, decode_versions, encode_versions, entries};
use huddle_wire::guard::Version;
use huddle_wire::item::{Contents, Item};
use huddle_wire::keyspace::Database;
use huddle_wire::limits::KEY_BYTES_MAX;
use redis::cmd;

use crate::announcing::{Announced, NoRoom};
use crate::link::{Link, Tried};

/// Large writes that share a narrow link, or a gateway's memory, all miss its deadline. So after one has,
/// they go one at a time for this long. Guessed: most of the time then goes to writes that succeed.
const SINGLE_FILE_FOR: Duration = Duration::from_secs(20);
/// A key is traced back through so many moves. Guessed.
const MOVES_MAX: usize = 16;
/// The keys whose digests are asked for at once. Guessed.
const HELD_KEYS: usize = 1000;

pub fn encoded(entry: &Entry) -> Vec<u8> {
    let mut encoded = Vec::new();
    entry.encode(&mut encoded);
    encoded
}

/// An entry that only names a key.
pub fn stub(database: Database, key: &Bytes) -> Vec<u8> {
    let item = Item { contents: Contents::String("".into()), expires_at: None };
    encoded(&Entry { database, key: key.clone(), item })
}

/// Each key's version, or else what keeps it from being written.
pub fn watch(
    link: &mut Link,
    stubs: &[&[u8]],
) -> anyhow::Result<anyhow::Result<Vec<Result<Version, Loaded>>>> {
    // Each absent key gets a placeholder, which takes room.
    let announced = match Announced::await_room(link, &stubs.concat()) {
        Err(error) if error.is::<NoRoom>() && !digests(link, stubs)?.contains(&ABSENT) => None,
        announced => Some(announced?),
    };
    let tried =
        link.try_once::<(_, Vec<u8>)>(cmd("HUDDLE.LOAD").arg("watch").arg(stubs.concat()))?;
    if let (Some(announced), Tried::Done(_)) = (announced, &tried) {
        announced.withdraw(link);
    }
    match tried {
        Tried::Done((outcomes, versions)) => {
            let versions = decode_versions(&versions, stubs.len())?.into_iter();
            let found = versions.zip(decode_outcomes(outcomes, stubs.len())?);
            Ok(Ok(found.map(|(version, outcome)| version.ok_or(outcome)).collect()))
        }
        Tried::Unavailable(error) | Tried::Unknown(error) => Ok(Err(error)),
    }
}

/// Takes each key's version back through its moves, until it is the one that was sent. Each has a stub,
/// that version, and the present one.
pub fn undo_moves(
    link: &mut Link,
    mut keys: Vec<(&[u8], Version, &mut Version)>,
) -> anyhow::Result<anyhow::Result<()>> {
    for _ in 0..MOVES_MAX {
        keys.retain(|(_, sent, now)| sent != *now);
        if keys.is_empty() {
            break;
        }
        let mut earlier = match origins(link, &Vec::from_iter(keys.iter().map(|it| (it.0, *it.2))))?
        {
            Ok(earlier) => earlier.into_iter(),
            Err(error) => return Ok(Err(error)),
        };
        keys.retain_mut(|(.., now)| earlier.next().flatten().map(|it| **now = it).is_some());
    }
    Ok(Ok(()))
}

/// What each stub's version was before, if it is known only to have moved since.
fn origins(
    link: &mut Link,
    keys: &[(&[u8], Version)],
) -> anyhow::Result<anyhow::Result<Vec<Option<Version>>>> {
    let stubs = Vec::from_iter(keys.iter().map(|it| it.0)).concat();
    let versions = encode_versions(keys.iter().map(|it| Some(it.1)));
    match link.try_once::<Vec<u8>>(cmd("HUDDLE.LOAD").arg("origin").arg(stubs).arg(versions))? {
        Tried::Done(earlier) => Ok(Ok(decode_versions(&earlier, keys.len())?)),
        Tried::Unavailable(error) | Tried::Unknown(error) => Ok(Err(error)),
    }
}

/// Sends entries once. It gives their outcomes, and the reason to report if some can never be written.
pub fn store(
    link: &mut Link,
    mode: &str,
    entries: &[(&[u8], Option<Version>)],
) -> anyhow::Result<(Vec<Loaded>, anyhow::Error)> {
    let (mut command, count) = (cmd("HUDDLE.LOAD"), entries.len());
    let reason = anyhow!("a cell doesn't take writes");
    if count == 0 {
        return Ok((Vec::new(), reason));
    }
    let encoded = Vec::from_iter(entries.iter().map(|it| it.0)).concat();
    let growth = if mode == "delete" { &[][..] } else { &encoded };
    let announced = Announced::await_room(link, growth)?;
    command.arg(mode).arg(encoded);
    if announced.words().is_some() || entries.iter().any(|(_, version)| version.is_some()) {
        command.arg(encode_versions(entries.iter().map(|it| it.1))).arg(announced.words());
    }
    let jammed_at = || link.cluster.jammed_at.lock().expect("no thread panics");
    let turn = Some(jammed_at()).filter(|it| it.is_some_and(|at| at.elapsed() < SINGLE_FILE_FOR));
    let (outcomes, reason) = match link.try_once(&command)? {
        Tried::Done(bytes) => (decode_outcomes(bytes, count)?, reason),
        Tried::Unavailable(error) => (vec![Loaded::Unavailable; count], error),
        Tried::Unknown(error) => (vec![Loaded::Unknown; count], error),
    };
    if outcomes.iter().any(|it| matches!(it, Loaded::Unknown | Loaded::Unavailable)) {
        *turn.unwrap_or_else(jammed_at) = Some(Instant::now());
    }
    if !outcomes.contains(&Loaded::Unknown) {
        announced.withdraw(link);
    }
    Ok((outcomes, reason))
}

/// Reads what these keys hold.
pub fn try_digests(
    link: &mut Link,
    stubs: &[&[u8]],
) -> anyhow::Result<anyhow::Result<Vec<Digest>>> {
    let (mut digests, mut count) = (Vec::new(), stubs.len());
    while digests.len() < stubs.len() {
        let asked = &stubs[digests.len()..stubs.len().min(digests.len() + count)];
        match link.try_once::<Vec<u8>>(cmd("HUDDLE.LOAD").arg("digest").arg(asked.concat()))? {
            Tried::Done(bytes) => {
                let (page, _) = bytes.as_chunks();
                ensure!(
                    (1..=asked.len()).contains(&page.len()),
                    "the gateway answered for other entries"
                );
                digests.extend_from_slice(page);
                // It answers for fewer if their items are large, and wastes a read to find that out.
                count = 2 * page.len();
            }
            Tried::Unavailable(error) | Tried::Unknown(error) => return Ok(Err(error)),
        }
    }
    Ok(Ok(digests))
}

/// The same, trying as long as `--retry-for` allows.
pub fn digests(link: &mut Link, stubs: &[&[u8]]) -> anyhow::Result<Vec<Digest>> {
    let started = Instant::now();
    loop {
        match try_digests(link, stubs)? {
            Ok(held) => return Ok(held),
            Err(error) => link.pause(started, error)?,
        }
    }
}

/// What the cluster has under each key. It has none that it can't hold.
pub fn held(link: &mut Link, database: usize, keys: &[Bytes]) -> anyhow::Result<Vec<Digest>> {
    let stub_of = |key: &Bytes| {
        Some(stub(Database::new(database)?, key)).filter(|_| key.len() <= KEY_BYTES_MAX)
    };
    let (stubs, mut held) = (Vec::from_iter(keys.iter().map(stub_of)), Vec::new());
    for asked in Vec::from_iter(stubs.iter().flatten().map(Vec::as_slice)).chunks(HELD_KEYS) {
        held.extend(digests(link, asked)?);
    }
    let mut held = held.into_iter();
    Ok(stubs.iter().map(|it| it.as_ref().and_then(|_| held.next()).unwrap_or(ABSENT)).collect())
}

fn decode_outcomes(bytes: Vec<u8>, count: usize) -> anyhow::Result<Vec<Loaded>> {
    ensure!(bytes.len() == count, "the gateway answered for other entries");
    bytes.into_iter().map(Loaded::from_byte).collect::<Option<_>>().context("an unknown outcome")
}

/// The items in a range of cursors, a page at a time. Unlike a snapshot it makes nothing wait, and is
/// of no one instant.
pub struct Dump {
    pub left: Range<u64>,
    after: Option<Vec<u8>>,
}

impl Dump {
    /// The keys asked for at once. Guessed.
    const PAGE_KEYS: usize = 1000;

    pub fn new(left: Range<u64>) -> Self {
        Self { left, after: None }
    }

    /// If `only` names a database, the others' items are left out.
    pub fn next(
        &mut self,
        link: &mut Link,
        only: Option<usize>,
    ) -> anyhow::Result<Option<Vec<Entry>>> {
        if self.left.is_empty() {
            return Ok(None);
        }
        let mut command = cmd("HUDDLE.DUMP");
        command.arg(self.left.start).arg(self.left.end).arg(Self::PAGE_KEYS).arg(&self.after);
        let mut parts: Vec<redis::Value> = link.read(&command)?;
        parts.resize(3, redis::Value::Nil);
        let page: Vec<u8>;
        (self.left.start, page, self.after) = huddle_launch::convert(redis::Value::Array(parts))?;
        let mut page = entries(page.into()).collect::<Result<Vec<_>, _>>()?;
        page.retain(|entry| only.is_none_or(|it| it == entry.database.number()));
        Ok(Some(page))
    }
}
