//! The loop that reads records, runs tasks on them, and commits with the versions that it saw.
//!
//! It does no I/O: each of its methods says what is to be done [`Next`]. `ending` has the rules for when
//! a run counts, and `querying` the short way of one that only reads. After a conflict the keys are locked as they are read, for longer than a run takes and always
//! with the first rank, so every attempt gets its turn.

mod ending;
mod guessing;
mod lead;
mod querying;
mod units;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use huddle_base::{Seeded, SeededSet, UnixMillis, backoff, probe};
use huddle_commands::Reply;
use huddle_wire::commit::{
    COMMIT_KEYS_MAX, Commit, Committed, HOLD_MAX, Lock, Rank, Seen, Version,
};
use huddle_wire::step::{Limit, Step};
use indexmap::{IndexMap, IndexSet};

use self::guessing::Guessing;
pub(crate) use self::lead::UsualLead;
use crate::work::{Stop, Task, Work};

/// How long the first lock holds at least. Guessed: a hundred times what a usual script takes.
const FIRST_HOLD: Duration = Duration::from_millis(50);
/// It also holds for this many times the longest run so far. Guessed: the records must travel too, and the
/// machine may get busier. A lock that is too long costs nothing, since the commit ends it.
const HOLD_FACTOR: u32 = 4;
/// So many of its commits may miss an expiry of their own. Derived: any may miss the end of one round.
const MISSES_MAX: u32 = 2;

/// What an attempt is given beside its tasks.
#[derive(Clone, Debug, Default)]
pub struct Circumstances {
    /// Nothing is done unless each of these keys has this version.
    pub watched: Vec<(Bytes, Version)>,
    /// Steps on other keys than the tasks', for the commit that makes a run count. They count as further tasks.
    pub passed: Vec<Step>,
    /// For each task, as in a [commit](Commit::units).
    pub units: Vec<u32>,
    /// The most that all replies may take.
    pub reply_bytes_max: usize,
    /// The gateway's time of day, which a run sees if it has no key.
    pub time: UnixMillis,
    /// How long it is likely to take from a read of keys until a commit has locked them, leaving runs aside.
    pub lead: Duration,
    /// As in [`Work`].
    pub micros: u16,
    /// As in [`Work`].
    pub seed: u64,
    /// Whether to lock at once, since a conflict is likely.
    pub is_contended: bool,
    /// Whether the tasks are likely neither to write nor to depend on the time.
    pub will_only_read: bool,
}

/// What the caller must do, and then tell the attempt.
#[derive(Debug)]
pub enum Next {
    /// Read these keys' records, and call [`Attempt::seen`].
    Read(Vec<Bytes>),
    /// The same by a lock.
    Lock(Lock),
    /// Perform this, and call [`Attempt::ran`].
    Run(Work),
    /// Send this, and call [`Attempt::committed`], [`Attempt::conflicted`] or [`Attempt::missed_instant`]. Any other outcome is the end.
    Commit {
        /// What to send.
        commit: Commit,
    },
    /// The tasks have taken effect, and have these replies. Or one has passed a limit, and none has.
    End(Result<Vec<Reply>, Stop>),
    /// A watched key has changed, and nothing was done.
    Changed,
}

/// Why an attempt must make way: it keeps missing an expiry that it has set, and others wait for its keys meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lateness {
    /// Its units should run apart. One may have found alive what another gave a life shorter than a commit.
    Shared,
    /// The first would be late alone too. It should go to the back of the line.
    Own,
}

/// Some tasks, from their first read to their end.
#[derive(Debug)]
pub struct Attempt {
    tasks: Arc<[Task]>,
    given: Circumstances,
    keys: IndexMap<Bytes, Held, Seeded>,
    /// Whether a run has read the time and then missed a key, which may be named after it.
    is_time_pinned: bool,
    /// Whether runs see a time that is still to come, since one has read `TIME`.
    is_ahead: bool,
    new_times: u32,
    awaited_time: Option<UnixMillis>,
    rank: Option<Rank>,
    /// The keys that its locks may still hold.
    locked: IndexSet<Bytes, Seeded>,
    conflicts: u32,
    /// What a conflict of the commit under way would show, if that is due soon, and how many such have had one.
    lateness: Option<Lateness>,
    misses: u32,
    longest_run: Duration,
    /// Whether a run was given up, and so may take far longer.
    has_cut_run: bool,
    guessing: Guessing,
    is_query: bool,
    suits_query: Option<bool>,
    /// The runs that have wanted more keys.
    wanting_runs: u32,
    sent: Sent,
}

/// What is known of a key.
#[derive(Debug, Default)]
struct Held {
    seen: Option<Seen>,
    /// Whether it was read after the time that runs see.
    is_late: bool,
    /// The version that a watch has given it while it was absent.
    anchor: Option<Version>,
}

/// What the commit under way is for.
#[derive(Debug)]
enum Sent {
    Nothing,
    Anchors(Vec<Bytes>),
    Ending {
        result: Result<Vec<Bytes>, Stop>,
        /// The last task to touch each key that it writes.
        writers: Vec<usize>,
        /// The keys whose locks it ends.
        touched: Vec<Bytes>,
    },
    /// Only the caller's watches, to tell whose conflict it was.
    Watches,
}

impl Attempt {
    /// Begins with the keys that the tasks declare.
    pub fn begin(tasks: Arc<[Task]>, given: Circumstances) -> (Self, Next) {
        let keys =
            tasks.iter().flat_map(Task::keys).map(|key| (key.clone(), Held::default())).collect();
        let (is_time_pinned, new_times, rank, locked, conflicts) = Default::default();
        let is_query = given.will_only_read
            && !given.is_contended
            && given.watched.is_empty()
            && given.passed.is_empty();
        let mut attempt = Self {
            tasks,
            given,
            keys,
            is_time_pinned,
            is_ahead: false,
            new_times,
            awaited_time: None,
            rank,
            locked,
            conflicts,
            lateness: None,
            misses: 0,
            longest_run: Duration::ZERO,
            has_cut_run: false,
            guessing: Guessing::default(),
            is_query,
            suits_query: None,
            wanting_runs: 0,
            sent: Sent::Nothing,
        };
        let next = attempt.fetch();
        (attempt, next)
    }

    /// Whether another writer has made it begin again.
    pub fn has_conflicted(&self) -> bool {
        self.conflicts > 0
    }

    /// Whether it must end, after a conflict.
    pub fn lateness(&self) -> Option<Lateness> {
        self.lateness.filter(|_| self.misses >= MISSES_MAX)
    }

    /// The time of day that the clocks of all its keys' cells must have reached before the next step.
    pub fn take_awaited_time(&mut self) -> Option<UnixMillis> {
        self.awaited_time.take()
    }

    /// Whether it has no record from an earlier read.
    pub fn reads_all_keys(&self) -> bool {
        self.keys.values().all(|held| held.seen.is_none())
    }

    /// The keys that it is about just now.
    pub fn keys(&self) -> Vec<Bytes> {
        self.keys.keys().cloned().collect()
    }

    /// What the records that it holds take.
    pub fn record_bytes(&self) -> usize {
        let stored = self.keys.values().filter_map(|held| held.seen.as_ref()?.stored.as_ref());
        stored.map(Bytes::len).sum()
    }

    /// Whether the commit under way changes anything that a client could read.
    pub fn is_writing(&self) -> bool {
        matches!(&self.sent, Sent::Ending { writers, .. } if !writers.is_empty())
    }

    /// The task to blame if the commit under way is refused for this step.
    pub fn task_of(&self, step: Option<usize>) -> usize {
        let Sent::Ending { writers, .. } = &self.sent else { return 0 };
        step.and_then(|step| writers.get(step)).copied().unwrap_or(0)
    }

    /// Takes one record for each key that was asked for, and the lock's rank if there was one.
    pub fn seen(&mut self, all: Vec<Seen>, rank: Option<Rank>) -> Next {
        self.rank = self.rank.or(rank);
        let missing = self.keys.values_mut().filter(|held| held.seen.is_none());
        for (held, seen) in missing.zip(all) {
            (held.seen, held.is_late) = (Some(seen), self.is_time_pinned);
        }
        if !self.is_time_pinned && !self.is_query {
            let times = self
                .keys
                .values()
                .flat_map(|held| &held.seen)
                .map(|it| it.wall_time.plus(it.doubt_millis));
            let latest =
                times.max().map(|it| if self.is_ahead { self.ahead_of(it, 1) } else { it });
            self.given.time = latest.unwrap_or(self.given.time);
        }
        self.fetch()
    }

    /// A run has taken this long, so any later lock must outlast one.
    pub fn note_run_time(&mut self, took: Duration) {
        self.longest_run = self.longest_run.max(took);
    }

    /// A run was given up after so long, so any later lock is as long as it can be.
    pub fn note_cut_run(&mut self, took: Duration) {
        self.has_cut_run = true;
        self.note_run_time(took);
    }

    /// What keeps other writers off its keys while a slow run goes on. `rank` counts only if it has none yet.
    pub(crate) fn bare_lock(&mut self, rank: Rank, hold: Duration) -> Lock {
        self.locked.extend(self.keys.keys().cloned());
        Lock { keys: self.keys(), rank: Some(*self.rank.get_or_insert(rank)), hold, is_bare: true }
    }

    /// Whether that lock has found other versions than the run was given.
    pub(crate) fn is_outdated(&self, all: &[Seen]) -> bool {
        let given = self.keys.values().flat_map(|held| &held.seen);
        given.zip(all).any(|(given, seen)| given.version != seen.version)
    }

    /// The commit has taken effect.
    pub fn committed(&mut self, committed: Committed) -> Next {
        match std::mem::replace(&mut self.sent, Sent::Nothing) {
            Sent::Ending { mut result, touched, .. } => {
                if let Ok(replies) = &mut result {
                    let own = committed.replies.len().saturating_sub(self.given.passed.len());
                    replies.extend(committed.replies.into_iter().skip(own));
                }
                touched.iter().for_each(|key| _ = self.locked.swap_remove(key));
                return ended(result);
            }
            Sent::Anchors(keys) => {
                for (key, version) in keys.into_iter().zip(committed.versions) {
                    self.keys.entry(key).or_default().anchor = Some(version);
                }
            }
            Sent::Watches | Sent::Nothing => {}
        }
        self.start_again()
    }

    /// A version that the commit expected didn't hold.
    pub fn conflicted(&mut self) -> Next {
        if matches!(std::mem::replace(&mut self.sent, Sent::Nothing), Sent::Watches) {
            return Next::Changed;
        }
        probe::hit("script: a key had changed");
        self.conflicts += 1;
        self.misses += u32::from(self.lateness.is_some());
        self.keys.values_mut().for_each(|held| held.anchor = None);
        if self.given.watched.is_empty() {
            return self.start_again();
        }
        self.send(
            Sent::Watches,
            Commit { expected: self.given.watched.clone(), ..Commit::default() },
        )
    }

    /// What frees the keys that it has left locked, however it has ended. Nobody need wait for that.
    pub fn into_unlock(self) -> Option<Lock> {
        let (keys, rank) = (Vec::from_iter(self.locked), self.rank);
        (rank.is_some() && !keys.is_empty()).then_some(Lock {
            keys,
            rank,
            hold: Duration::ZERO,
            is_bare: false,
        })
    }

    /// Reads the keys that have no record, or else runs.
    fn fetch(&mut self) -> Next {
        if self.keys.len() > COMMIT_KEYS_MAX {
            return Next::End(Err(Stop {
                task: self.tasks.len() - 1,
                error: Limit::KeyCount.into(),
            }));
        }
        let missing = self.keys.iter().filter(|(_, held)| held.seen.is_none());
        let keys: Vec<_> = missing.map(|(key, _)| key.clone()).collect();
        if keys.is_empty() {
            let record = |(key, held): (&Bytes, &Held)| {
                Some((key.clone(), held.seen.as_ref()?.stored.clone()))
            };
            let records = self.keys.iter().filter_map(record).collect();
            let Circumstances { time, micros, seed, reply_bytes_max, .. } = self.given;
            return Next::Run(Work {
                tasks: self.tasks.clone(),
                records,
                time,
                micros,
                seed,
                reply_bytes_max,
                uses_stand_ins: self.guessing.uses_stand_ins,
                may_scout: self.guessing.may_scout(),
                task_bytes_max: None,
            });
        }
        if !self.has_conflicted() && !self.given.is_contended {
            return Next::Read(keys);
        }
        self.locked.extend(keys.iter().cloned());
        Next::Lock(Lock {
            keys,
            rank: self.rank,
            hold: match self.has_cut_run {
                true => HOLD_MAX,
                false => backoff(
                    FIRST_HOLD.max(self.longest_run * HOLD_FACTOR),
                    HOLD_MAX,
                    self.conflicts,
                ),
            },
            is_bare: false,
        })
    }

    /// Does without some keys that it has asked for. A run that needs one will want it again.
    pub(crate) fn forgo(&mut self, keys: &SeededSet<&Bytes>) {
        self.keys.retain(|key, _| !keys.contains(key));
    }

    /// Drops all records, and reads them again.
    pub(crate) fn start_again(&mut self) -> Next {
        self.is_time_pinned = false;
        self.keys.values_mut().for_each(|held| held.seen = None);
        self.fetch()
    }

    /// A run has touched these keys, and lacked some of them.
    fn want(&mut self, keys: Vec<Bytes>) {
        probe::hit("script: a run wanted more keys");
        self.keep_only(keys);
        let used = self.keys.values().filter(|it| it.seen.is_some()).count();
        self.guessing.note_run(used, self.keys.len() - used);
    }

    /// Drops the keys that were only guessed at.
    fn keep_only(&mut self, keys: Vec<Bytes>) {
        let mut old = std::mem::take(&mut self.keys);
        for key in self.tasks.iter().flat_map(Task::keys).cloned().chain(keys) {
            let held = old.swap_remove(&key).unwrap_or_default();
            self.keys.entry(key).or_insert(held);
        }
    }

    fn send(&mut self, sent: Sent, commit: Commit) -> Next {
        (self.sent, self.lateness) = (sent, None);
        Next::Commit { commit: Commit { rank: self.rank, ..commit } }
    }
}

impl Held {
    /// What a commit expects of it. If it has come since it was watched, its own version shows more.
    fn version(&self) -> Version {
        let existing = self.seen.as_ref().filter(|seen| seen.stored.is_some());
        existing.map(|seen| seen.version).or(self.anchor).unwrap_or(Version::ABSENT)
    }
}

fn ended(result: Result<Vec<Bytes>, Stop>) -> Next {
    Next::End(result.map(|replies| replies.into_iter().map(Reply::decode).collect()))
}

#[cfg(test)]
mod tests;
