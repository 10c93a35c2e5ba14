//! The I/O of one attempt: its reads, its runs and its commits, within a deadline and a bound on memory.
//!
//! A command of a few bytes can read or make items and replies of many mebibytes. That is known before
//! anything is written, so it can still wait its turn. Invariant: the large records and results that attempts
//! keep take no more than the room, whatever the number of connections, but one attempt alone always fits.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures_util::FutureExt;
use huddle_base::UnixMillis;
use huddle_client::{Client, CommitError, Error as ClientError, Uncommitted, Want};
use huddle_commands::{Error, Reply};
use huddle_wire::ask::Ask;
use huddle_wire::commit::{COMMIT_BYTES_MAX, Commit, Lock, Seen};
use huddle_wire::step::Step;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::attempt::{Attempt, Circumstances, Lateness, Next, UsualLead};
use crate::cache::Cache;
use crate::habits::Habits;
use crate::lock;
use crate::performing::perform_if_light;
use crate::runners::{Caller, Runners};
use crate::slow_runs::{guard, patience_with};
use crate::slowest_clock::SlowestClock;
use crate::visits::Visits;
use crate::work::{Ending, Lacks, Ran, Stop, Task, Work, too_much};

/// The most that the records of one attempt may take. Derived: it may write them all back.
const RECORD_BYTES_MAX: usize = COMMIT_BYTES_MAX;
/// So much is never refused. Guessed: about what an idle connection holds.
const FREE_BYTES_MAX: usize = 8 << 10;
/// Keys that were guessed at are waited for during one part in this many of the time that is left. Guessed.
const GUESS_DIVISOR: u32 = 3;
/// So many runs may scout at once. Guessed: a cell that is down then leaves most runners free.
const SCOUTS_MAX: usize = 4;
const NO_ROOM: &str = "the gateway has no room for the script's items or reply just now";
const LATE_TOGETHER: &str =
    "scripts that shared a commit missed an expiry that one of them had set";
const LATE: &str = "the script missed an expiry that it had set";

/// An attempt's result, and whether another writer got in its way.
pub(crate) type Driven = (Result<Vec<Reply>, Unrun>, bool);

/// Who is told what an attempt lacks, and who which items its tasks use.
type Observers<'a> = (&'a (dyn Fn(Lacks) + Sync), &'a Visits);

/// Why some parts have no replies.
#[derive(Clone, Debug)]
pub enum Unrun {
    /// Nothing was done, because one of them passed a limit of scripts.
    Stopped {
        /// Its place.
        part: usize,
        /// Its reply.
        error: Error,
    },
    /// Nothing was done, because these parts keep the others waiting for keys that they didn't declare. Only a call
    /// that was given a patience ends so.
    Stalled(Lacks),
    /// As for any commit. A step is named by the place of its part.
    Commit(CommitError),
}

/// Something that a gateway counts.
#[derive(Clone, Debug)]
pub enum Note {
    /// A key had changed, so its scripts ran again.
    Conflict,
    /// A script asked for something that Huddle lacks or refuses. Libraries swallow such errors.
    Lack {
        /// What it was.
        name: String,
        /// The script's.
        digest: String,
    },
}

/// Some tasks that take effect together.
#[derive(Clone)]
pub(crate) struct Call {
    pub client: Client,
    pub tasks: Arc<[Task]>,
    pub given: Circumstances,
    /// No run begins after this, since its outcome would most likely be unknown.
    pub last_start: Instant,
    pub deadline: Instant,
    /// If others wait behind its caller, how long a fetch of undeclared keys may take.
    pub patience: Option<Duration>,
    /// Whether it heads a queue. It then ends if it [is late](is_late), and doesn't begin again by itself.
    pub is_queued: bool,
}

/// What a gateway's threads share.
pub(crate) struct Driver {
    pub cache: Mutex<Cache>,
    pub runners: Runners,
    habits: Habits,
    lead: UsualLead,
    /// One permit is one byte.
    room: Semaphore,
    room_bytes: usize,
    scouts: Semaphore,
    /// Counts tasks, so that scripts seldom share a `TIME`. Gateways begin at different counts.
    tasks: AtomicU64,
    observe: Box<dyn Fn(Note) + Send + Sync>,
}

impl Driver {
    pub fn new(room_bytes: usize, observe: Box<dyn Fn(Note) + Send + Sync>) -> Self {
        let (room_bytes, (cache, runners)) =
            (room_bytes.clamp(1, u32::MAX as usize), Default::default());
        let tasks = AtomicU64::new(RandomState::new().hash_one(0) >> 1);
        Self {
            cache,
            runners,
            habits: Habits::default(),
            lead: UsualLead::default(),
            room: Semaphore::new(room_bytes),
            room_bytes,
            scouts: Semaphore::new(SCOUTS_MAX),
            tasks,
            observe,
        }
    }

    /// `seeks` is told what is lacking when a fetch of undeclared keys begins, and that nothing is when it has ended.
    pub async fn drive(&self, call: &Call, seeks: &(dyn Fn(Lacks) + Sync)) -> Driven {
        let (visits, client) = Visits::trace(&call.client, &call.tasks, &call.given.passed);
        let (call, observers) = (&Call { client, ..call.clone() }, (seeks, &visits));
        let mut driven = self.make_attempt(call, call.given.is_contended, observers).await;
        // The next has a new rank, and so waits for all who have waited for this one.
        while is_late(&driven.0) && !call.is_queued {
            driven = (self.make_attempt(call, true, observers).await.0, true);
        }
        driven
    }

    async fn make_attempt(
        &self,
        call: &Call,
        is_contended: bool,
        observers: Observers<'_>,
    ) -> Driven {
        let count = call.tasks.len().min(999) as u64;
        let micros = (self.tasks.fetch_add(count, Relaxed) % (1001 - count)) as u16;
        let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let (time, seed) =
            (UnixMillis(since_1970.as_millis() as i64), RandomState::new().hash_one(0));
        let will_only_read = self.habits.will_only_read(&call.tasks);
        let given = Circumstances {
            time,
            lead: self.lead.get(),
            micros,
            seed,
            will_only_read,
            is_contended,
            ..call.given.clone()
        };
        let ((mut attempt, next), mut last_run) = (Attempt::begin(call.tasks.clone(), given), None);
        let result = self.go_on(call, &mut attempt, next, &mut last_run, observers).await;
        last_run.into_iter().for_each(|ran| self.take_note(&call.tasks, ran));
        attempt.suits_query().into_iter().for_each(|it| self.habits.note(&call.tasks, it));
        let has_conflicted = attempt.has_conflicted();
        if let Some(unlock) = attempt.into_unlock() {
            let client = call.client.clone();
            tokio::spawn(async move { _ = client.lock(unlock).await });
        }
        (result, has_conflicted)
    }

    async fn go_on(
        &self,
        call @ Call { client, tasks, last_start, deadline, .. }: &Call,
        attempt: &mut Attempt,
        mut next: Next,
        last_run: &mut Option<Ran>,
        (seeks, visits): Observers<'_>,
    ) -> Result<Vec<Reply>, Unrun> {
        let (mut clock, mut room) = (SlowestClock::default(), None);
        let mut is_after_guesses = false;
        loop {
            match attempt.take_awaited_time().and_then(|time| clock.reaches(time)) {
                Some(at) if at <= Instant::now() => {}
                Some(at) if *last_start < at => return Err(unreachable(attempt.keys())),
                Some(at) => sleep_until(at).await,
                None => {}
            }
            let has_guessed = std::mem::take(&mut is_after_guesses);
            if !matches!(next, Next::Read(_) | Next::Lock(_)) {
                seeks(Lacks::new());
            }
            next = match next {
                Next::Read(keys) if has_guessed && attempt.is_query() => {
                    let seen = read_guesses(client, (&keys, Ask::Item), tasks.len() - 1, *deadline);
                    match seen.await?.into_iter().collect() {
                        Some(seen) => attempt.seen(seen, None),
                        None => {
                            seeks(Lacks::new());
                            attempt.turn_to_leaders()
                        }
                    }
                }
                Next::Read(keys) if attempt.is_query() => {
                    attempt.seen(read(client, (keys, Ask::Item), tasks.len() - 1).await?, None)
                }
                Next::Read(keys) if has_guessed && keys.len() > 1 => {
                    let mut seen =
                        read_guesses(client, (&keys, Ask::Record), tasks.len() - 1, *deadline)
                            .await?;
                    if seen[0].is_none() {
                        seen.fill(None);
                    }
                    let unread = keys.iter().zip(&seen).skip(1).filter(|(_, it)| it.is_none());
                    attempt.forgo(&unread.map(|(key, _)| key).collect());
                    match Vec::from_iter(seen.into_iter().flatten()) {
                        seen if seen.is_empty() => Next::Read(keys[..1].to_vec()),
                        seen => {
                            clock.note(Instant::now(), &seen, attempt.reads_all_keys());
                            attempt.seen(seen, None)
                        }
                    }
                }
                Next::Read(keys) => {
                    let seen = read(client, (keys, Ask::Record), tasks.len() - 1).await?;
                    clock.note(Instant::now(), &seen, attempt.reads_all_keys());
                    attempt.seen(seen, None)
                }
                Next::Lock(lock) if has_guessed && lock.keys.len() > 1 => {
                    match for_guesses(client, *deadline).lock(lock.clone()).await {
                        Ok(locked) => {
                            clock.note(Instant::now(), &locked.seen, attempt.reads_all_keys());
                            attempt.seen(locked.seen, Some(locked.rank))
                        }
                        Err(_) => {
                            attempt.forgo(&lock.keys[1..].iter().collect());
                            Next::Lock(Lock { keys: lock.keys[..1].to_vec(), ..lock })
                        }
                    }
                }
                Next::Lock(lock) => {
                    let locked = client.lock(lock).await.map_err(|error| match error {
                        ClientError::Unreachable { .. } => unreachable(attempt.keys()),
                        other => failed(other),
                    })?;
                    clock.note(Instant::now(), &locked.seen, attempt.reads_all_keys());
                    attempt.seen(locked.seen, Some(locked.rank))
                }
                Next::Run(_) if *last_start < Instant::now() => {
                    return Err(unreachable(attempt.keys()));
                }
                Next::Run(_) if attempt.record_bytes() > RECORD_BYTES_MAX => {
                    return Err(too_large(tasks.len() - 1));
                }
                Next::Run(mut work) => {
                    let (mut bytes, mut ran) = (attempt.record_bytes(), None);
                    if self.extend_room(&mut room, bytes) {
                        let began = Instant::now();
                        let Some(mut ended) = self.run(call, attempt, &mut work).await? else {
                            (self.observe)(Note::Conflict);
                            attempt.note_cut_run(began.elapsed());
                            next = attempt.conflicted();
                            continue;
                        };
                        visits.note_uses(std::mem::take(&mut ended.uses));
                        bytes += bytes_of(&ran.insert(ended).ending);
                        attempt.note_run_time(began.elapsed());
                    }
                    drop(work);
                    if let Some(ran) = ran.filter(|_| self.extend_room(&mut room, bytes)) {
                        let (was_query, ending) =
                            (attempt.is_query(), &last_run.insert(ran).ending);
                        let next = attempt.ran(ending.clone());
                        // One that has turned to the leaders is back at its declared keys.
                        if let Ending::Wants { lacks, .. } = ending
                            && attempt.is_query() == was_query
                        {
                            is_after_guesses = true;
                            seeks(lacks.clone());
                        }
                        next
                    } else {
                        // It keeps nothing while it waits, so it waits for nobody who waits for it.
                        (room, *last_run) = (None, None);
                        let reading_again = attempt.start_again();
                        room.replace(self.await_room(bytes, *last_start).await?);
                        reading_again
                    }
                }
                Next::Commit { commit } => self.commit(client, attempt, commit).await?,
                Next::End(result) => return result.map_err(stopped),
                Next::Changed => return Err(uncommitted(Uncommitted::Conflict)),
            };
        }
    }

    /// None if it was given up, since a key had changed.
    async fn run(
        &self,
        call: &Call,
        attempt: &mut Attempt,
        work: &mut Work,
    ) -> Result<Option<Ran>, Unrun> {
        if let Some(ran) = perform_if_light(work) {
            return Ok(Some(ran));
        }
        let scout = work.may_scout.then(|| self.scouts.try_acquire().ok()).flatten();
        work.may_scout = scout.is_some();
        let reader = scout.as_ref().map(|_| for_guesses(&call.client, call.deadline));
        let caller = Caller { client: reader.as_ref(), ..Caller::default() };
        let run = (self.runners.run(work, &caller, call.deadline), &caller.begun);
        let lock = |lock| call.client.lock(lock).map(Result::ok);
        let patience = patience_with(work).filter(|_| !attempt.is_query());
        let ran = guard(run, (patience, call.last_start), attempt, lock).await;
        ran.transpose().map_err(|why| failed(ClientError::Unavailable(why)))
    }

    async fn commit(
        &self,
        client: &Client,
        attempt: &mut Attempt,
        commit: Commit,
    ) -> Result<Next, Unrun> {
        let has_instant = commit.instant.is_some();
        let why = match client.commit(commit).await {
            Ok(committed) => {
                has_instant.then(|| self.lead.note_hit());
                return Ok(attempt.committed(committed));
            }
            Err(CommitError::Uncommitted(why)) => why,
            Err(CommitError::Unknown { keys, .. }) if !attempt.is_writing() => {
                return Err(unreachable(keys));
            }
            Err(other) => return Err(Unrun::Commit(other)),
        };
        Err(uncommitted(match why {
            Uncommitted::Conflict => {
                (self.observe)(Note::Conflict);
                let next = attempt.conflicted();
                let why = match attempt.lateness() {
                    // Whoever has joined the calls parts them after a refusal.
                    Some(Lateness::Shared) => LATE_TOGETHER,
                    Some(Lateness::Own) => LATE,
                    None => return Ok(next),
                };
                return Err(failed(ClientError::Unavailable(why.into())));
            }
            Uncommitted::Late { by } => {
                let next = attempt.missed_instant(by);
                self.lead.note_miss(attempt.lead());
                return Ok(next);
            }
            Uncommitted::Limit { step, limit } => {
                Uncommitted::Limit { step: attempt.task_of(Some(step)), limit }
            }
            Uncommitted::Full { step } => Uncommitted::Full { step: Some(attempt.task_of(step)) },
            other => other,
        }))
    }

    /// Raises what an attempt holds to `bytes`, if that takes no waiting.
    fn extend_room<'a>(&'a self, room: &mut Option<SemaphorePermit<'a>>, bytes: usize) -> bool {
        let held = room.as_ref().map_or(0, SemaphorePermit::num_permits);
        let lacking = bytes.min(self.room_bytes).saturating_sub(held);
        if bytes > FREE_BYTES_MAX && lacking > 0 {
            let Ok(mut all) = self.room.try_acquire_many(lacking as u32) else { return false };
            room.take().into_iter().for_each(|held| all.merge(held));
            *room = Some(all);
        }
        true
    }

    /// Waits in line. It takes a little more, since no room can be added while others wait.
    async fn await_room(&self, bytes: usize, until: Instant) -> Result<SemaphorePermit<'_>, Unrun> {
        let waiting = self.room.acquire_many((bytes + FREE_BYTES_MAX).min(self.room_bytes) as u32);
        let room = timeout_at(until, waiting).await.ok().and_then(Result::ok);
        room.ok_or_else(|| failed(ClientError::Unavailable(NO_ROOM.into())))
    }

    /// Counts what the scripts lack, and forgets those that don't compile.
    fn take_note(&self, tasks: &[Task], Ran { ending, mut lacks, invalid, .. }: Ran) {
        let script = |place: usize| match tasks.get(place) {
            Some(Task::Script(script)) => Some(script),
            _ => None,
        };
        if let Ending::Stopped(Stop { task, error: Error::Other(_) }) = ending
            && !lacks.iter().any(|(place, _)| *place == task)
        {
            lacks.insert((task, "eval|limit".into()));
        }
        for (place, name) in lacks {
            if let Some(script) = script(place).filter(|it| lock(&it.counted).insert(name.clone()))
            {
                (self.observe)(Note::Lack { name, digest: script.digest.clone() });
            }
        }
        invalid.into_iter().filter_map(script).for_each(|it| lock(&self.cache).remove(&it.digest));
    }
}

async fn read(
    client: &Client,
    (keys, ask): (Vec<Bytes>, Ask),
    last_task: usize,
) -> Result<Vec<Seen>, Unrun> {
    let seen = records(client, (&keys, ask), last_task).await?;
    let unread = keys.into_iter().zip(&seen).filter(|(_, seen)| seen.is_none()).map(|(key, _)| key);
    let unread: Vec<_> = unread.collect();
    seen.into_iter().collect::<Option<_>>().ok_or_else(|| unreachable(unread))
}

/// Only the first of the keys that a run wants is sure to be needed, so it does without those that can't be had soon, or
/// are too large.
async fn read_guesses(
    client: &Client,
    (keys, ask): (&[Bytes], Ask),
    last_task: usize,
    deadline: Instant,
) -> Result<Vec<Option<Seen>>, Unrun> {
    match records(&for_guesses(client, deadline), (keys, ask), last_task).await {
        Err(Unrun::Stopped { .. }) => Ok(vec![None; keys.len()]),
        seen => seen,
    }
}

fn for_guesses(client: &Client, deadline: Instant) -> Client {
    client.clone().within(deadline.duration_since(Instant::now()) / GUESS_DIVISOR).hasty(true)
}

async fn records(
    client: &Client,
    (keys, ask): (&[Bytes], Ask),
    last_task: usize,
) -> Result<Vec<Option<Seen>>, Unrun> {
    // One key teaches placement nothing, and only an item may come from a copy.
    let want = if keys.len() > 1 || ask == Ask::Item { Want::Values } else { Want::Presence };
    client.records_by(keys.to_vec(), (ask, want), RECORD_BYTES_MAX).await.map_err(|error| {
        match error {
            ClientError::Refused(_) => too_large(last_task),
            other => failed(other),
        }
    })
}

fn bytes_of(ending: &Ending) -> usize {
    let Ending::Done { replies, steps, .. } = ending else { return 0 };
    replies.iter().map(Bytes::len).chain(steps.iter().map(Step::size_bytes)).sum()
}

fn too_large(part: usize) -> Unrun {
    Unrun::Stopped { part, error: too_much("read") }
}

fn stopped(Stop { task, error }: Stop) -> Unrun {
    match error {
        Error::Limit(limit) => uncommitted(Uncommitted::Limit { step: task, limit }),
        error => Unrun::Stopped { part: task, error },
    }
}

/// Whether its first call has made way for others, having done nothing, and may try again.
pub(crate) fn is_late(result: &Result<Vec<Reply>, Unrun>) -> bool {
    matches!(result, Err(Unrun::Commit(CommitError::Other(ClientError::Unavailable(why)))) if why == LATE)
}

pub(crate) fn unreachable(keys: Vec<Bytes>) -> Unrun {
    uncommitted(Uncommitted::Unreachable { keys })
}

fn uncommitted(why: Uncommitted) -> Unrun {
    Unrun::Commit(CommitError::Uncommitted(why))
}

pub(crate) fn failed(error: ClientError) -> Unrun {
    Unrun::Commit(CommitError::Other(error))
}
