//! Makes some keys of the cluster what they are in Redis now.
//!
//! Invariants: every write names the version of its key, so one that arrives late does nothing. And
//! unless the user allows more, it changes only a key that holds what this run last left there.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use huddle_wire::commit::shares::SHARE_BYTES_MAX;
use huddle_wire::dump::{ABSENT, Digest, Entry, Loaded};
use huddle_wire::guard::Version;
use huddle_wire::keyspace::{DATABASES, Database};
use huddle_wire::redis_cluster::redis_slot;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::reading::{Node, Task};
use super::survey::Survey;
use super::trace::Trace;
use crate::clock::Clock;
use crate::items::{encoded, store, stub, try_digests, undo_moves, watch};
use crate::link::Link;
use crate::named::Named;
use crate::redis_side::{Found, Skip, Source, Upheaval};

/// Marks an error that another look at Redis won't mend.
#[derive(Debug, thiserror::Error)]
#[error("the import is incomplete")]
pub struct Fatal;

/// What all connections share.
#[derive(Default)]
pub struct Copier {
    pub may_replace: bool,
    pub may_prune: bool,
    pub prune_up_to: Option<u64>,
    pub seed: u64,
    pub record: Mutex<Record>,
}

#[derive(Default)]
pub struct Record {
    /// What this run last left under each key that exists, by a hash of the key.
    pub copied: [HashMap<[u8; 12], Trace>; DATABASES],
    /// Those in which any key has been looked at.
    pub databases: BTreeSet<usize>,
    pub skipped: HashMap<(usize, Bytes), Skip>,
    /// Keys that only the cluster has, as of the latest pass.
    pub extra: Named,
    pub written: u64,
    pub deleted: u64,
    /// By Redis, perhaps to make room for this import's own connections.
    pub evicted: u64,
    /// The keys that each process of Redis had ever evicted, at the last count.
    pub evicted_ever: HashMap<String, u64>,
    /// Its calls of `DEBUG` when the last session began.
    pub debugs: HashMap<String, u64>,
    /// Whether a pass has come to all of the cluster's keys.
    pub has_compared_all: bool,
    /// The worst that may have happened to Redis since the last survey.
    pub upheaval: Option<Upheaval>,
    /// Each slot's node before that.
    pub former_owners: Vec<usize>,
    pub survey: Survey,
}

/// What a key is to hold.
struct Change {
    database: Database,
    key: Bytes,
    stub: Vec<u8>,
    /// None for a delete.
    entry: Option<Vec<u8>>,
    digest: Digest,
    trace: Trace,
    /// The version with which it was sent, if the outcome is unknown.
    in_doubt_at: Option<Version>,
}

impl Change {
    fn delete(database: Database, key: Bytes) -> Self {
        let stub = stub(database, &key);
        Self {
            database,
            key,
            stub,
            entry: None,
            digest: ABSENT,
            trace: Trace::NONE,
            in_doubt_at: None,
        }
    }

    fn put(entry: Entry) -> Self {
        let bare = Self::delete(entry.database, entry.key.clone());
        let (encoded, (trace, digest)) = (encoded(&entry), Trace::of(entry));
        Self { entry: Some(encoded), digest, trace, ..bare }
    }
}

impl Copier {
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no thread panics")
    }

    /// Only the first pass deletes keys that this run hasn't copied.
    pub fn is_pruning(&self, record: &Record) -> bool {
        self.may_prune && !record.has_compared_all
    }

    /// Counts what copying would do to these keys of the cluster.
    pub fn survey(
        &self,
        (node, source): (&Node, &mut Source),
        link: &mut Link,
        tasks: &[Task],
    ) -> anyhow::Result<()> {
        let (number, clock, mut held) = (tasks[0].database, link.clock().context(Fatal)?, vec![]);
        let absent = node.read(source, tasks, clock, |found| {
            match found {
                Found::Elsewhere(_) => {}
                Found::Skipped(key, _) => held.push((key, None)),
                Found::Entry(entry) => held.push((entry.key.clone(), Some(Trace::of(entry).0))),
            }
            Ok(())
        })?;
        node.confirm()?;
        held.extend(absent.into_iter().map(|it| (it.key.clone(), None)));
        let Record { copied, survey, former_owners, .. } = &mut *self.record();
        for (key, theirs) in held {
            let owner = former_owners.get(usize::from(redis_slot(&key))).unwrap_or(&node.number);
            let tally = survey.0.entry((number, *owner)).or_default();
            let is_absent = theirs.is_none();
            tally.shared += u64::from(!is_absent);
            match copied[number].get(&self.hash(&key)) {
                Some(trace) if trace.expiry.may_have_passed(clock) => {}
                Some(trace) => {
                    tally.copied += 1;
                    tally.missing += u64::from(is_absent);
                    tally.changed += u64::from(theirs.is_some_and(|it| !it.is_like(trace)));
                    tally.rewritten +=
                        u64::from(theirs.is_some_and(|it| it.contents != trace.contents));
                }
                None => {
                    tally.others += 1;
                    tally.extra += u64::from(is_absent);
                }
            }
        }
        Ok(())
    }

    /// The tasks must be of one database, and of different keys. It returns those whose keys are on
    /// their way to another node.
    pub fn copy(
        &self,
        (node, source): (&Node, &mut Source),
        link: &mut Link,
        tasks: &[Task],
    ) -> anyhow::Result<Vec<Task>> {
        let (number, clock) = (tasks[0].database, link.clock().context(Fatal)?);
        let (mut elsewhere, mut skipped) = (HashSet::new(), HashMap::new());
        let (mut changes, mut bytes) = (Vec::new(), 0);
        let mut apply = |changes: Vec<Change>| match changes.is_empty() {
            true => Ok(()),
            false => {
                node.confirm()?;
                node.listener.confirm()?;
                self.apply(link, changes).context(Fatal)
            }
        };
        let mut gone = node.read(source, tasks, clock, |found| {
            match found {
                Found::Elsewhere(key) => _ = elsewhere.insert(key),
                Found::Skipped(key, reason) => _ = skipped.insert(key, reason),
                Found::Entry(entry) => {
                    let change = Change::put(entry);
                    let more = change.entry.as_ref().map_or(0, Vec::len);
                    if bytes + more > SHARE_BYTES_MAX {
                        apply(std::mem::take(&mut changes))?;
                        bytes = 0;
                    }
                    bytes += more;
                    changes.push(change);
                }
            }
            Ok(())
        })?;
        // A key that has outgrown Huddle is deleted too, so that no old value stays.
        gone.extend(tasks.iter().filter(|it| skipped.contains_key(&it.key)));
        let mut record = self.record();
        record.databases.insert(number);
        for Task { key, .. } in tasks.iter().filter(|it| !elsewhere.contains(&it.key)) {
            match skipped.remove(key) {
                Some(reason) => record.skipped.insert((number, key.clone()), reason),
                None => record.skipped.remove(&(number, key.clone())),
            };
        }
        for (Task { key, is_in_huddle, .. }, database) in
            gone.into_iter().filter_map(|task| Some((task, Database::new(number)?)))
        {
            let is_ours = record.copied[number].contains_key(&self.hash(key));
            if is_ours || *is_in_huddle && self.is_pruning(&record) {
                changes.push(Change::delete(database, key.clone()));
            } else if *is_in_huddle {
                record.extra.add(number, key);
            }
        }
        drop(record);
        apply(changes)?;
        Ok(tasks.iter().filter(|it| elsewhere.contains(&it.key)).cloned().collect())
    }

    /// Returns once all are saved.
    fn apply(&self, link: &mut Link, mut changes: Vec<Change>) -> anyhow::Result<()> {
        let mut last_progress = Instant::now();
        let weight =
            |all: &[Change]| all.len() + all.iter().filter(|it| it.entry.is_some()).count();
        while !changes.is_empty() {
            let before = weight(&changes);
            let reason = self.try_once(link, &mut changes)?;
            match weight(&changes) < before {
                true => last_progress = Instant::now(),
                false => link.pause(last_progress, reason)?,
            }
        }
        Ok(())
    }

    /// Leaves the changes that must be tried again, and says why.
    fn try_once(&self, link: &mut Link, left: &mut Vec<Change>) -> anyhow::Result<anyhow::Error> {
        let versions = match watch(link, &Vec::from_iter(left.iter().map(|it| &it.stub[..])))? {
            Ok(versions) => versions,
            Err(reason) => return Ok(reason),
        };
        let existing = left.iter().zip(&versions).filter(|it| it.1.is_ok_and(|it| it.exists));
        let mut held = match try_digests(link, &Vec::from_iter(existing.map(|it| &it.0.stub[..])))?
        {
            Ok(held) => held.into_iter(),
            Err(reason) => return Ok(reason),
        };
        let mut unmoved = versions.clone();
        let doubted = left.iter().zip(&mut unmoved);
        let doubted = doubted
            .filter_map(|(it, now)| Some((&it.stub[..], it.in_doubt_at?, now.as_mut().ok()?)));
        if let Err(reason) = undo_moves(link, doubted.collect())? {
            return Ok(reason);
        }
        let (mut is_full, clock) = (versions.contains(&Err(Loaded::Full)), link.clock()?);
        let (mut record, mut foreign, mut due) = (self.record(), Named::default(), Vec::new());
        for ((change, version), unmoved) in
            std::mem::take(left).into_iter().zip(versions).zip(unmoved)
        {
            let held =
                version.is_ok_and(|it| it.exists).then(|| held.next()).flatten().unwrap_or(ABSENT);
            match version {
                Err(_) => left.push(change),
                Ok(_) if held == change.digest => self.note(&mut record, &change),
                // The write may have been applied, and a client have put the key back as it was.
                // So it is never sent again, and only its own expiry can settle the doubt.
                Ok(_) if change.in_doubt_at.is_some_and(|sent| unmoved != Ok(sent)) => {
                    match (held, change.trace.expiry) {
                        (ABSENT, at) if at.has_passed(clock) => self.note(&mut record, &change),
                        (ABSENT, at) if at.may_have_passed(clock) => left.push(change),
                        _ => foreign.add(change.database.number(), &change.key),
                    }
                }
                Ok(version) if self.may_change(&record, &change, held, clock) => {
                    due.push((change, version))
                }
                Ok(_) => foreign.add(change.database.number(), &change.key),
            }
        }
        drop(record);
        ensure!(
            foreign.count == 0,
            "at least {foreign} were written in Huddle, but not by this run, or expired while a \
             reply was lost. They were left as they are. If nothing but imports has written there, \
             give --replace --prune"
        );
        let (puts, deletes) = due.into_iter().partition::<Vec<_>, _>(|it| it.0.entry.is_some());
        let mut reason = anyhow!("a cell doesn't take writes");
        for (mode, due) in [("delete", deletes), ("replace", puts)] {
            let entries =
                due.iter().map(|(it, at)| (it.entry.as_deref().unwrap_or(&it.stub), Some(*at)));
            let outcomes;
            (outcomes, reason) = store(link, mode, &Vec::from_iter(entries))?;
            is_full |= outcomes.contains(&Loaded::Full);
            let mut record = self.record();
            for ((change, version), outcome) in due.into_iter().zip(outcomes) {
                match outcome {
                    Loaded::Written => {
                        record.written += u64::from(change.entry.is_some());
                        record.deleted += u64::from(change.entry.is_none());
                        self.note(&mut record, &change);
                    }
                    Loaded::Expired => left.push(Change::delete(change.database, change.key)),
                    Loaded::TooLarge => bail!("the cluster refused an item as too large"),
                    Loaded::Unknown => left.push(Change { in_doubt_at: Some(version), ..change }),
                    _ => left.push(change),
                }
            }
        }
        Ok(if is_full {
            anyhow!("a cell is FULL: raise the capacity, or add a cell")
        } else {
            reason
        })
    }

    /// A key that existed when it was watched may have expired before it was read.
    fn may_change(&self, record: &Record, change: &Change, held: Digest, clock: Clock) -> bool {
        match (record.copied[change.database.number()].get(&self.hash(&change.key)), held) {
            // A pass also comes to keys that Redis hasn't changed.
            (Some(trace), _) if self.may_replace && !change.trace.is_like(trace) => true,
            (Some(trace), ABSENT) => trace.expiry.may_have_passed(clock),
            (Some(trace), held) => held.starts_with(&trace.digest),
            (None, held) => held == ABSENT || self.may_replace,
        }
    }

    fn note(&self, record: &mut Record, change: &Change) {
        let copied = &mut record.copied[change.database.number()];
        match change.entry {
            Some(_) => copied.insert(self.hash(&change.key), change.trace),
            None => copied.remove(&self.hash(&change.key)),
        };
    }

    /// So wide that no two of a billion keys share one.
    fn hash(&self, key: &[u8]) -> [u8; 12] {
        let [hash @ .., _, _, _, _] = xxh3_128_with_seed(key, self.seed).to_le_bytes();
        hash
    }
}
