//! Calls that declare the same keys take turns within a gateway, and those that have queued up form a
//! *group*: they run one after the other on one read, and share one commit.
//!
//! Without this, a busy key would take one script for each entry of its log.
//!
//! Invariants: a group is fixed before its records are read. No call fails for what another of its group
//! did: it runs again alone. A group has the deadline of its oldest call, so each is answered by its own. A call that waits
//! for an undeclared key does so outside the queue, as `seeking` explains. One that keeps missing its own expiry goes to the back.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_client::{CommitError, Contacts, Error as ClientError, Uncommitted, narrowed};
use huddle_commands::Reply;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::driving::{Call, Driver, Unrun, failed, is_late, unreachable};
use crate::lock;
use crate::seeking::{FIRST_PATIENCE, Seeking, await_key, drive_alone, first_lack, is_unreachable};
use crate::work::Lacks;

/// The most tasks in a group of several calls. Guessed: running so many takes about as long as a slow sync.
const GROUP_TASKS_MAX: usize = 64;
/// The most that the replies of such a group may take. Guessed.
const GROUP_REPLY_BYTES_MAX: usize = 8 << 20;
/// A group may be larger than the one before only if that took no longer than this. Guessed: a few slow syncs.
const QUICK_GROUP_TIME_MAX: Duration = Duration::from_millis(100);
/// A group may be this many times as large as a quick one before it. Guessed.
const GROWTH_FACTOR: usize = 4;
/// That of a call which has come back. Derived: a call that waits out two of these still has time to run.
const SECOND_PATIENCE: Duration = Duration::from_millis(800);

/// Some keys have a queue exactly while a task is draining it. Each connection adds at most one call.
#[derive(Default)]
pub(crate) struct Queues(Mutex<SeededMap<Vec<Bytes>, VecDeque<Job>>>);

struct Job {
    call: Call,
    answer: oneshot::Sender<Result<Vec<Reply>, Unrun>>,
    /// Whether it must have a group to itself.
    is_alone: bool,
    /// How long its group may wait for undeclared keys.
    patience: Duration,
    /// Whether it has been in a group that stalled. Newer calls could make its next one stall too.
    has_stalled: bool,
}

impl Queues {
    /// `keys` are sorted. The call must have no watches.
    pub async fn join(
        self: &Arc<Self>,
        driver: &Arc<Driver>,
        keys: Vec<Bytes>,
        call: Call,
    ) -> Result<Vec<Reply>, Unrun> {
        let (answer, answered) = oneshot::channel();
        let patience = call.patience.unwrap_or(FIRST_PATIENCE);
        self.enter(
            driver,
            keys,
            Job { call, answer, is_alone: false, patience, has_stalled: false },
        );
        answered.await.unwrap_or_else(|_| Err(failed(ClientError::Stopped)))
    }

    /// One that comes back goes first.
    fn enter(self: &Arc<Self>, driver: &Arc<Driver>, keys: Vec<Bytes>, job: Job) {
        match lock(&self.0).entry(keys) {
            Entry::Occupied(mut queue) if job.patience > FIRST_PATIENCE => {
                queue.get_mut().push_front(job);
            }
            Entry::Occupied(mut queue) => queue.get_mut().push_back(job),
            Entry::Vacant(place) => {
                tokio::spawn(self.clone().drain(driver.clone(), place.key().clone()));
                place.insert([job].into());
            }
        }
    }

    async fn drain(self: Arc<Self>, driver: Arc<Driver>, keys: Vec<Bytes>) {
        let (mut tasks_max, mut is_contended) = (GROWTH_FACTOR, false);
        while let Some(mut group) = self.take_group(&keys, tasks_max) {
            let (mut call, began, contacts) = (joined(&group), Instant::now(), Contacts::default());
            (call.given.is_contended, call.is_queued) = (is_contended, true);
            if group.len() > 1 {
                call.client = call.client.noting(&contacts);
            }
            let patience = group[0].patience;
            let (tasks, mut seeking) = (call.tasks.len(), Seeking::begin(&driver, call));
            let (result, has_conflicted) = match &group[..] {
                [job] if job.call.patience.is_none() => {
                    let Some(driven) = seeking.unless_stalled(patience).await else {
                        // It holds up nobody else, so it needn't begin again.
                        tokio::spawn(async move { answer(group, seeking.driving.await.0) });
                        tasks_max = GROUP_TASKS_MAX.min(tasks_max * GROWTH_FACTOR);
                        continue;
                    };
                    driven
                }
                _ => seeking.within(patience).await,
            };
            let (contacts, mut start) = (contacts.take(), 0);
            for Job { call, .. } in &group {
                call.client.note_contacts(narrowed(&contacts, start..start + call.tasks.len()));
                start += call.tasks.len();
            }
            is_contended |= has_conflicted;
            let is_stalled = matches!(result, Err(Unrun::Stalled(_)));
            tasks_max = match is_stalled || began.elapsed() <= QUICK_GROUP_TIME_MAX {
                true => tasks_max.max(tasks * GROWTH_FACTOR).min(GROUP_TASKS_MAX),
                false => tasks.div_ceil(2),
            };
            let late = is_late(&result).then(|| Job { is_alone: true, ..group.remove(0) });
            let again = match result {
                _ if late.is_some() => group,
                Err(Unrun::Stalled(lacks)) => self.send_out(&driver, &keys, group, &lacks),
                result if group.len() > 1 && is_unreachable(&result) => {
                    disperse(&driver, group);
                    continue;
                }
                result => answer(group, result),
            };
            let mut queues = lock(&self.0);
            let queue = queues.get_mut(&keys).expect("only this task removes its queue");
            again.into_iter().rev().for_each(|job| queue.push_front(job));
            queue.extend(late);
        }
    }

    /// Each call that lacks a key awaits that by itself, and then comes back once. Gives the others.
    fn send_out(
        self: &Arc<Self>,
        driver: &Arc<Driver>,
        keys: &[Bytes],
        group: Vec<Job>,
        lacks: &Lacks,
    ) -> Vec<Job> {
        let (mut others, mut start) = (Vec::new(), 0);
        for mut job in group {
            let own = start..start + job.call.tasks.len();
            (start, job.has_stalled) = (own.end, true);
            match first_lack(lacks, own.clone()) {
                None => others.push(job),
                Some(_) if job.call.patience.is_some() => {
                    let lacks = lacks.iter().filter(|(place, _)| own.contains(place));
                    let lacks = lacks.map(|(place, key)| (place - own.start, key.clone()));
                    job.end(Err(Unrun::Stalled(lacks.collect())));
                }
                // It may lack a further key, which only running it shows.
                Some(_) if job.patience > FIRST_PATIENCE => disperse(driver, vec![job]),
                Some(key) => {
                    let (queues, driver, keys) = (self.clone(), driver.clone(), keys.to_vec());
                    job.patience = SECOND_PATIENCE;
                    tokio::spawn(async move {
                        match await_key(&job.call.client, key).await {
                            Ok(()) => queues.enter(&driver, keys, job),
                            Err(unrun) => job.end(Err(unrun)),
                        }
                    });
                }
            }
        }
        others
    }

    fn take_group(&self, keys: &[Bytes], tasks_max: usize) -> Option<Vec<Job>> {
        let (mut queues, now) = (lock(&self.0), Instant::now());
        let queue = queues.get_mut(keys)?;
        while let Some(late) = queue.pop_front_if(|job| job.call.last_start < now) {
            late.end(Err(unreachable(keys.to_vec())));
        }
        if queue.is_empty() {
            queues.remove(keys);
            return None;
        }
        let kind = |job: &Job| (job.has_stalled, job.patience);
        let mut tasks = 0;
        let together = queue.iter().take_while(|job| {
            tasks += job.call.tasks.len();
            !job.is_alone && kind(job) == kind(&queue[0]) && tasks <= tasks_max
        });
        let count = together.count().max(1);
        Some(queue.drain(..count).collect())
    }
}

/// Runs each call by itself, outside the queue.
fn disperse(driver: &Arc<Driver>, group: Vec<Job>) {
    for job in group {
        let driver = driver.clone();
        tokio::spawn(async move {
            let result = drive_alone(&driver, job.call.clone()).await;
            job.end(result);
        });
    }
}

/// One call for all of a group.
fn joined(group: &[Job]) -> Call {
    let calls = || group.iter().map(|job| &job.call);
    let mut call = calls().min_by_key(|call| call.deadline).expect("a group has a call").clone();
    if group.len() > 1 {
        call.client = call.client.in_era(calls().filter_map(|call| call.client.era()).min());
        call.tasks = calls().flat_map(|call| call.tasks.iter().cloned()).collect();
        call.given.units = calls()
            .scan(0, |start, call| {
                let first = std::mem::replace(start, *start + call.tasks.len() as u32);
                Some(
                    (0..call.tasks.len())
                        .map(move |at| first + call.given.units.get(at).unwrap_or(&0)),
                )
            })
            .flatten()
            .collect();
        let reply_bytes =
            calls().map(|call| call.given.reply_bytes_max).fold(GROUP_REPLY_BYTES_MAX, usize::min);
        call.given.reply_bytes_max = reply_bytes;
    }
    call
}

/// Answers the calls of a group, but for those that must run again.
fn answer(mut group: Vec<Job>, result: Result<Vec<Reply>, Unrun>) -> Vec<Job> {
    let mut unrun = match result {
        Ok(replies) => {
            let mut replies = replies.into_iter();
            for job in group {
                let own = replies.by_ref().take(job.call.tasks.len()).collect();
                job.end(Ok(own));
            }
            return Vec::new();
        }
        Err(unrun) => unrun,
    };
    let blamed = match &unrun {
        _ if group.len() == 1 => None,
        Unrun::Stopped { part, .. }
        | Unrun::Commit(CommitError::Uncommitted(Uncommitted::Limit { step: part, .. })) => {
            Some(*part..*part + 1)
        }
        Unrun::Commit(CommitError::Unknown { .. } | CommitError::Other(ClientError::Stopped)) => {
            None
        }
        // It may be any of them that grew its item, or touched a key that is out of reach.
        Unrun::Commit(_) | Unrun::Stalled(_) => Some(0..usize::MAX),
    };
    let Some(blamed) = blamed else {
        // No caller may learn the names of another's keys.
        if let (Unrun::Commit(CommitError::Unknown { keys, .. }), 2..) = (&mut unrun, group.len()) {
            keys.clear();
        }
        group.into_iter().for_each(|job| job.end(Err(unrun.clone())));
        return Vec::new();
    };
    let mut start = 0;
    for job in &mut group {
        let end = start + job.call.tasks.len();
        (job.is_alone, start) = (start < blamed.end && blamed.start < end, end);
    }
    group
}

impl Job {
    fn end(self, result: Result<Vec<Reply>, Unrun>) {
        // Its connection may have closed.
        drop(self.answer.send(result));
    }
}
