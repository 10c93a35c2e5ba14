//! Calls that declare the same keys take turns within a gateway, and those that have queued up form a
//! *group*: they run one after the other on one read, and share one commit.
//!
//! Without this, a busy key would take one script for each entry of its log.
//!
//! Invariants: a group is fixed before its records are read. No call fails for what another of its group
//! did: it runs again alone. A group has the deadline of its oldest call, so each is answered by its own. One that waits for
//! an undeclared key leaves the queue, since those behind it may not need that key's cell.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use huddle_base::SeededMap;
use huddle_client::{CommitError, Contacts, Error as ClientError, Uncommitted};
use huddle_commands::Reply;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout};

use crate::driving::{Call, Driver, Unrun, failed, unreachable};
use crate::lock;

/// The most tasks in a group of several calls. Guessed: running so many takes about as long as a slow sync.
const GROUP_TASKS_MAX: usize = 64;
/// The most that the replies of such a group may take. Guessed.
const GROUP_REPLY_BYTES_MAX: usize = 8 << 20;
/// A group may be larger than the one before only if that took no longer than this. Guessed: a few slow syncs.
const QUICK_GROUP_TIME_MAX: Duration = Duration::from_millis(100);
/// A group may be this many times as large as a quick one before it. Guessed.
const GROWTH_FACTOR: usize = 4;
/// A group leaves its queue once it has waited this long for undeclared keys. Derived: longer than a usual
/// election, while two such waits still fit in a deadline.
const SEEK_TIME_MAX: Duration = Duration::from_millis(1200);

/// Some keys have a queue exactly while a task is draining it. Each connection adds at most one call.
#[derive(Default)]
pub(crate) struct Queues(Mutex<SeededMap<Vec<Bytes>, VecDeque<Job>>>);

struct Job {
    call: Call,
    answer: oneshot::Sender<Result<Vec<Reply>, Unrun>>,
    /// Whether it must have a group to itself.
    is_alone: bool,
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
        let job = Job { call, answer, is_alone: false };
        match lock(&self.0).entry(keys) {
            Entry::Occupied(mut queue) => queue.get_mut().push_back(job),
            Entry::Vacant(place) => {
                tokio::spawn(self.clone().drain(driver.clone(), place.key().clone()));
                place.insert([job].into());
            }
        }
        answered.await.unwrap_or_else(|_| Err(failed(ClientError::Stopped)))
    }

    async fn drain(self: Arc<Self>, driver: Arc<Driver>, keys: Vec<Bytes>) {
        let (mut tasks_max, mut is_contended) = (GROWTH_FACTOR, false);
        while let Some(group) = self.take_group(&keys, tasks_max) {
            let (mut call, began) = (joined(&group), Instant::now());
            call.given.is_contended = is_contended;
            let (tasks, (seeking, seeks)) = (call.tasks.len(), watch::channel(false));
            let (contacts, own_driver) = (Contacts::default(), driver.clone());
            if group.len() > 1 {
                call.client = call.client.noting(&contacts);
            }
            let mut driving = Box::pin(async move {
                own_driver.drive(&call, &|seeks| _ = seeking.send_replace(seeks)).await
            });
            let ended = tokio::select! { biased; ended = &mut driving => Some(ended), () = stall(seeks) => None };
            let contacts = contacts.take();
            group.iter().for_each(|job| job.call.client.note_contacts(contacts.clone()));
            let Some((result, has_conflicted)) =
                ended.filter(|it| group.len() == 1 || !is_unreachable(&it.0))
            else {
                match group.len() == 1 {
                    true => _ = tokio::spawn(async move { answer(group, driving.await.0) }),
                    false => disperse(&driver, group),
                }
                tasks_max = GROUP_TASKS_MAX.min(tasks_max * GROWTH_FACTOR);
                continue;
            };
            is_contended |= has_conflicted;
            tasks_max = match began.elapsed() <= QUICK_GROUP_TIME_MAX {
                true => tasks_max.max(tasks * GROWTH_FACTOR).min(GROUP_TASKS_MAX),
                false => tasks.div_ceil(2),
            };
            let again = answer(group, result);
            let mut queues = lock(&self.0);
            let queue = queues.get_mut(&keys).expect("only this task removes its queue");
            again.into_iter().rev().for_each(|job| queue.push_front(job));
        }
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
        let mut tasks = 0;
        let together = queue.iter().take_while(|job| {
            tasks += job.call.tasks.len();
            !job.is_alone && tasks <= tasks_max
        });
        let count = together.count().max(1);
        Some(queue.drain(..count).collect())
    }
}

/// Ends once a fetch of undeclared keys has taken too long. No commit is under way then.
async fn stall(mut seeks: watch::Receiver<bool>) {
    while seeks.wait_for(|it| *it).await.is_ok() {
        if timeout(SEEK_TIME_MAX, seeks.changed()).await.is_err() {
            return;
        }
    }
    std::future::pending().await
}

fn is_unreachable(result: &Result<Vec<Reply>, Unrun>) -> bool {
    matches!(result, Err(Unrun::Commit(CommitError::Uncommitted(Uncommitted::Unreachable { .. }))))
}

/// Runs each call by itself, outside the queue.
fn disperse(driver: &Arc<Driver>, group: Vec<Job>) {
    for job in group {
        let driver = driver.clone();
        tokio::spawn(async move {
            let (result, _) = driver.drive(&job.call, &drop).await;
            job.end(result);
        });
    }
}

/// One call for all of a group.
fn joined(group: &[Job]) -> Call {
    let calls = || group.iter().map(|job| &job.call);
    let mut call = calls().min_by_key(|call| call.deadline).expect("a group has a call").clone();
    if group.len() > 1 {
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
        Unrun::Commit(_) => Some(0..usize::MAX),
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
