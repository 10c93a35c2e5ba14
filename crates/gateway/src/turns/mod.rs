//! Commits the transactions that publish, each in [a turn](huddle_wire::channels).
//!
//! Those that share a key wait in one *line*. All that have queued up there form a *group*, which takes one turn, and
//! mostly one commit (`group`). Without this, a busy key would take one transaction for each wait for the disks.
//!
//! Invariants: a transaction commits only in a turn that was asked for all its keys, so no order depends on its line.
//! It is answered by the end of its own overtime. Each connection adds at most one.

mod group;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{SeededMap, Time};
use huddle_client::{CommitError, Contact, Error};
use huddle_commands::Reply;
use huddle_net::clock;
use huddle_redis::Work;
use huddle_script::Unrun;
use huddle_wire::KeyHash;
use huddle_wire::channels::{Audience, Era};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use self::group::Group;
use crate::channels::{Channels, NoTurn, Place};

/// The most keys in a group of several transactions. Guessed: the hub takes about a millisecond for their turn.
const GROUP_KEYS_MAX: usize = 4096;

/// What carries out a commit or a program.
pub trait Writer: Clone + Send + Sync + 'static {
    /// Gives one reply for each step or part.
    fn write(&self, work: Work, terms: Terms) -> impl Future<Output = Written> + Send;
}

/// How a write has ended, and the requests that it sent.
pub type Written = (Result<Vec<Reply>, Unrun>, Vec<Contact>);

/// The first three are as in a [`Batch`](huddle_redis::Batch).
#[derive(Clone, Copy)]
pub struct Terms {
    pub ends_by: Time,
    pub is_hasty: bool,
    pub reply_bytes: usize,
    /// How long scripts may hold their turn while they wait for undeclared keys.
    pub patience: Option<Duration>,
    /// That of its turn, once it has one.
    pub era: Option<Era>,
}

pub struct Transaction<W> {
    pub writer: W,
    /// A commit or a program.
    pub work: Work,
    pub terms: Terms,
    /// When it stops waiting for the hub.
    pub due: Instant,
    /// How much later than by its terms it may end, if its turn comes late.
    pub overtime: Duration,
    /// None if it could touch any.
    pub keys: Option<Vec<Bytes>>,
    pub audience: Audience,
}

struct Job<W> {
    transaction: Transaction<W>,
    answer: oneshot::Sender<(Written, Option<Place>)>,
}

pub struct Turns<W>(Mutex<Lines<W>>);

struct Lines<W> {
    /// A line has the number of its first job, and exists exactly while a task is draining it.
    waiting: BTreeMap<u64, BTreeMap<u64, Job<W>>>,
    /// The keys of each line's present group. Those that could touch any key have a line of their own.
    by_key: SeededMap<Option<KeyHash>, u64>,
    jobs: u64,
}

impl<W> Default for Turns<W> {
    fn default() -> Self {
        Self(Mutex::new(Lines { waiting: BTreeMap::new(), by_key: SeededMap::default(), jobs: 0 }))
    }
}

impl<W: Writer> Turns<W> {
    /// One that may have taken effect gets the place for its messages.
    pub async fn commit(
        self: &Arc<Self>,
        channels: &Arc<Channels>,
        transaction: Transaction<W>,
    ) -> (Written, Option<Place>) {
        let (answer, mut answered) = oneshot::channel();
        let leaves_at = transaction.due + transaction.overtime / 2;
        let (line, number) = self.join(channels, Job { transaction, answer });
        let ended = match timeout_at(leaves_at, &mut answered).await {
            Ok(ended) => ended,
            Err(_) => {
                let waiting = self.lines().waiting.get_mut(&line).and_then(|it| it.remove(&number));
                waiting.into_iter().for_each(|it| it.refuse(channels.reason_for_delay()));
                answered.await
            }
        };
        ended.unwrap_or_else(|_| (failed(Error::Stopped), None))
    }

    /// Gives the numbers of its line and its own.
    fn join(self: &Arc<Self>, channels: &Arc<Channels>, job: Job<W>) -> (u64, u64) {
        let Lines { waiting, by_key, jobs } = &mut *self.lines();
        *jobs += 1;
        let line = job.keys().find_map(|key| by_key.get(&key).copied()).unwrap_or(*jobs);
        let queue = waiting.entry(line).or_default();
        if line == *jobs {
            by_key.extend(job.keys().map(|key| (key, line)));
            tokio::spawn(self.clone().drain(channels.clone(), line, Group::of(job)));
        } else {
            queue.insert(*jobs, job);
        }
        (line, *jobs)
    }

    async fn drain(self: Arc<Self>, channels: Arc<Channels>, line: u64, mut group: Group<W>) {
        let mut keys = Vec::new();
        while let Some(due) = self.fill(line, &mut group, &mut keys) {
            let audience = Audience::of_all(group.jobs.iter().map(|job| &job.transaction.audience));
            match channels.await_turn(keys.iter().copied().collect(), audience, due).await {
                Ok((turn, era)) => group.commit(&turn, era).await,
                Err(why) => group.refuse_through(due.max(Instant::now()), why),
            }
        }
    }

    /// Adds those that wait to the group, and makes `keys` its own. Says when the first is due, or else ends the line.
    fn fill(
        &self,
        line: u64,
        group: &mut Group<W>,
        keys: &mut Vec<Option<KeyHash>>,
    ) -> Option<Instant> {
        let Lines { waiting, by_key, .. } = &mut *self.lines();
        let mut queue = waiting.remove(&line).expect("only its task ends a line");
        for key in keys.drain(..) {
            if by_key.get(&key) == Some(&line) {
                by_key.remove(&key);
            }
        }
        keys.extend(group.jobs.iter().flat_map(Job::keys));
        while let Some(next) = queue.first_entry()
            && (group.jobs.is_empty() || keys.len() + next.get().keys().count() <= GROUP_KEYS_MAX)
        {
            keys.extend(next.get().keys());
            group.jobs.push(next.remove());
        }
        by_key.extend(keys.iter().map(|&key| (key, line)));
        group.jobs.sort_by_key(|job| job.transaction.due);
        let due = group.jobs.first()?.transaction.due;
        waiting.insert(line, queue);
        Some(due)
    }

    fn lines(&self) -> MutexGuard<'_, Lines<W>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl<W> Job<W> {
    fn keys(&self) -> impl Iterator<Item = Option<KeyHash>> {
        let keys = &self.transaction.keys;
        let hashes = keys.iter().flatten().map(|key| Some(KeyHash::of(key)));
        hashes.chain(keys.is_none().then_some(None))
    }

    fn terms(&self) -> Terms {
        let Transaction { terms, overtime, .. } = self.transaction;
        Terms { ends_by: terms.ends_by.max(clock::now().min(terms.ends_by) + overtime), ..terms }
    }

    fn end(self, written: Written, place: Option<Place>) {
        // The gateway may be stopping.
        drop(self.answer.send((written, place)));
    }

    fn refuse(self, why: NoTurn) {
        self.end(failed(Error::Unavailable(why.reason().into())), None);
    }
}

fn failed(error: Error) -> Written {
    (Err(Unrun::Commit(CommitError::Other(error))), Vec::new())
}
