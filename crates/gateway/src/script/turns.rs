//! Each key's queue of scripts, and the loop that reads the item, runs them and swaps the result in.
//!
//! Scripts on one key take turns within a gateway, so only other gateways' and plain commands' writes
//! can make them start again. The cell then holds those back, so the second try succeeds. Scripts that
//! have queued up form a *batch*: they run one after the other on one snapshot, and share one swap.
//!
//! Invariants: a batch is fixed before its snapshot is read, so one that changes nothing needs no write,
//! unless it has read the time: no script that saw an earlier time may then write after it.
//! Nobody is answered until the swap is saved. A swap is sent again only with a newer snapshot, which
//! its cell gives only when it has changed nothing. Every script is answered by its own deadline,
//! unless a script is running just then.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use huddle_client::{Edit, Value, Written};
use huddle_item::{Scratch, TimeUse};
use huddle_wire::guard::Snapshot;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::runners::{Ending, Item, Ran, Script};
use super::{NO_ROOM, clock, lock, refuse_key, run};
use crate::chunk::Chunk;
use crate::command::Refusal;
use crate::failure::Failure;
use crate::gateway::Worker;
use crate::one_key::{Key, Patience, Trouble};
use crate::setbacks::Setbacks;

/// Guessed: running so many takes about as long as a slow sync.
pub const BATCH_SCRIPTS_MAX: usize = 64;
/// A batch takes no more scripts once its replies hold this much. Guessed.
const BATCH_REPLY_BYTES_MAX: usize = 8 << 20;
/// Nor once it has run this long, if others write its key or half of a script's time is gone. Derived:
/// well within a cell's turn of 50 ms.
const HURRIED_BATCH_TIME_MAX: Duration = Duration::from_millis(15);
/// No script begins in the last one of this many parts of its time, since its outcome would most likely be
/// unknown. Derived: its pipeline counts as late by then, and may give it another round.
const LAST_START_DIVISOR: u32 = 10;

/// A key has a queue exactly while a task is draining it. Each connection adds a bounded number.
#[derive(Default)]
pub struct Turns(Mutex<HashMap<Key, VecDeque<Job>>>);

/// Why a script has no reply.
#[derive(Debug)]
pub enum Unrun {
    Refused(Refusal),
    /// The first key that it touched was this other one.
    Wants(Bytes),
}

struct Job {
    script: Arc<Script>,
    deadline: Instant,
    answer: oneshot::Sender<Result<Bytes, Unrun>>,
    /// Whether it must have a batch to itself.
    is_alone: bool,
    /// Those of its connection.
    setbacks: Arc<Setbacks>,
}

/// A script that has run, and whose reply holds if its batch is saved.
struct Tentative {
    job: Job,
    reply: Bytes,
    has_written: bool,
}

/// The task that drains one key's queue.
struct Drain {
    worker: Worker,
    key: Key,
    /// Whether a swap has found the item changed, since the queue was last empty.
    is_contended: bool,
}

impl Turns {
    /// Queues a script at once. The future is its encoded reply, or an error.
    pub fn join(
        &Chunk { worker, setbacks, .. }: &Chunk<'_>,
        key: Key,
        script: Arc<Script>,
        deadline: Instant,
    ) -> impl Future<Output = Result<Bytes, Unrun>> + use<> {
        let (answer, answered) = oneshot::channel();
        let job = Job { script, deadline, answer, is_alone: false, setbacks: setbacks.clone() };
        match lock(&worker.gateway.scripts.turns.0).entry(key) {
            Entry::Occupied(mut queue) => queue.get_mut().push_back(job),
            Entry::Vacant(place) => {
                let (worker, key) = (worker.clone(), place.key().clone());
                tokio::spawn(Drain { worker, key, is_contended: false }.run());
                place.insert([job].into());
            }
        }
        let stopping = |_| Err(Unrun::Refused("UNKNOWN (the gateway is stopping)".into()));
        async move { answered.await.unwrap_or_else(stopping) }
    }
}

impl Drain {
    async fn run(mut self) {
        while let Some(batch) = self.take_batch() {
            let batch: Vec<_> =
                batch.into_iter().filter_map(|job| self.unless_in_doubt(job)).collect();
            if !batch.is_empty() {
                self.settle(batch).await;
            }
        }
    }

    /// An earlier command of its pipeline, perhaps in the previous batch, may have ended as unknown.
    fn unless_in_doubt(&self, job: Job) -> Option<Job> {
        let Err(trouble) = self.key.check_doubt(&job.setbacks) else { return Some(job) };
        self.fail(job, &trouble);
        None
    }

    fn take_batch(&self) -> Option<Vec<Job>> {
        let mut queues = lock(&self.worker.gateway.scripts.turns.0);
        let queue = queues.get_mut(&self.key)?;
        if queue.is_empty() {
            queues.remove(&self.key);
            return None;
        }
        let together = queue.iter().take(BATCH_SCRIPTS_MAX).take_while(|job| !job.is_alone).count();
        Some(queue.drain(..together.max(1)).collect())
    }

    fn put_back(&self, jobs: impl DoubleEndedIterator<Item = Job>) {
        let mut queues = lock(&self.worker.gateway.scripts.turns.0);
        let queue = queues.get_mut(&self.key).expect("only this task removes its queue");
        jobs.rev().for_each(|job| queue.push_front(job));
    }

    /// Answers each script of a batch, or puts it back.
    async fn settle(&mut self, mut batch: Vec<Job>) {
        let deadline = batch.iter().map(|job| job.deadline).max().expect("a batch has a script");
        let is_hasty = batch.iter().all(|job| job.setbacks.is_late());
        let unknown_at = batch.iter().filter_map(|job| job.setbacks.unknown_at()).max();
        let patience = Patience { is_hasty, unknown_at, deadline };
        let read = timeout_at(deadline, self.key.snapshot(&self.worker, patience));
        let unread = |job| self.fail(job, &Trouble(Failure::Unavailable, None));
        let read = answering_the_late(read, &mut batch, |job| job.deadline, unread).await;
        let (mut snapshot, mut place) =
            match read.unwrap_or(Err(Trouble(Failure::Unavailable, None))) {
                Ok(snapshot) => snapshot,
                Err(trouble) => return self.fail_unread(batch, &trouble),
            };
        let mut has_failed = false;
        loop {
            let room = &self.worker.gateway.scripts.room;
            if !snapshot.stored.as_mut().is_none_or(|item| room.admit(item)) {
                return self.fail_unread(batch, &Trouble::unavailable(NO_ROOM));
            }
            let (mut tentative, scratch, time_use) = self.run_all(batch, &snapshot).await;
            let last = tentative.iter().map(|it| it.job.deadline).max();
            let Some((swap, deadline)) = scratch.into_edit(&snapshot, place, time_use).zip(last)
            else {
                tentative.into_iter().for_each(|it| it.job.end(Ok(it.reply)));
                if has_failed {
                    // The cell is holding other writes back for the next try, and can stop.
                    drop(self.key.write(&self.worker, Edit::Run(Vec::new()), patience).await);
                }
                return;
            };
            let write = self.key.write(&self.worker, swap, Patience { deadline, ..patience });
            let mut unfinished = Vec::new();
            let unsaved = |late: Tentative| {
                unfinished.push(late.job.setbacks.note_unfinished_write());
                self.fail_unsaved(vec![late], &Trouble(Failure::Unknown, None));
            };
            let written =
                answering_the_late(write, &mut tentative, |it| it.job.deadline, unsaved).await;
            drop(unfinished);
            (snapshot, place) = match &written {
                Ok(Written::Applied { .. }) => {
                    return tentative.into_iter().for_each(|it| it.job.end(Ok(it.reply)));
                }
                Ok(Written::Ran(values))
                    if let Some(newer) = values.last().and_then(Value::to_snapshot) =>
                {
                    newer
                }
                Ok(_) => return self.fail_unsaved(tentative, &Trouble(Failure::Unknown, None)),
                Err(trouble) => return self.fail_unsaved(tentative, trouble),
            };
            (has_failed, self.is_contended) = (true, true);
            self.worker.gateway.metrics.script_conflicts.inc();
            batch = tentative.into_iter().map(|it| it.job).collect();
        }
    }

    /// A script that is late, or that passes a limit, is answered here and leaves no trace.
    async fn run_all(
        &self,
        batch: Vec<Job>,
        snapshot: &Snapshot,
    ) -> (Vec<Tentative>, Scratch, TimeUse) {
        let (mut tentative, mut scratch) = (Vec::new(), Scratch::of(snapshot));
        let (read_at, mut time_use) = (Instant::now(), TimeUse::None);
        let mut micros = self.worker.gateway.scripts.clock.take_micros(batch.len());
        let (mut jobs, mut reply_bytes) = (batch.into_iter(), 0);
        let span = self.worker.gateway.deadline();
        let must_swap = |first: &Tentative| {
            (self.is_contended || first.job.deadline <= Instant::now() + span / 2)
                && read_at.elapsed() > HURRIED_BATCH_TIME_MAX
        };
        while reply_bytes < BATCH_REPLY_BYTES_MAX
            && !tentative.first().is_some_and(must_swap)
            && let Some((job, micros)) = jobs.next().zip(micros.next())
        {
            if job.deadline <= Instant::now() + span / LAST_START_DIVISOR {
                self.fail(job, &Trouble::unavailable("the script didn't get its turn on this key"));
                continue;
            }
            let item = Item { key: self.key.name.clone(), scratch: scratch.clone(), micros };
            let Ran { ending, notes } =
                run(&self.worker, &job.script, Some(item), job.deadline).await;
            time_use = time_use.max(notes.time_use);
            match ending {
                Ending::Replied { reply, changed } => {
                    reply_bytes += reply.len();
                    tentative.push(Tentative { job, reply, has_written: changed.is_some() });
                    scratch = changed.unwrap_or(scratch);
                }
                Ending::Wants(other) if !notes.has_touched_key => job.end(Err(Unrun::Wants(other))),
                Ending::Wants(other) => {
                    let refusal = refuse_key(&self.worker, &job.script, &other);
                    job.end(Err(Unrun::Refused(refusal)));
                }
                Ending::Invalid(error) | Ending::Stopped(error) => {
                    job.end(Err(Unrun::Refused(error)))
                }
            }
        }
        self.put_back(jobs);
        if time_use == TimeUse::Clock {
            clock::outlast_millisecond(read_at).await;
        }
        (tentative, scratch, time_use)
    }

    /// The scripts behind the batch whose time has gone meanwhile fail with it, or a long queue would
    /// wait for one deadline after another.
    fn fail_unread(&self, mut batch: Vec<Job>, trouble: &Trouble) {
        if let Some(queue) = lock(&self.worker.gateway.scripts.turns.0).get_mut(&self.key) {
            let now = Instant::now();
            batch.extend(std::iter::from_fn(|| queue.pop_front_if(|job| job.deadline <= now)));
        }
        batch.into_iter().for_each(|job| self.fail(job, trouble));
    }

    fn fail_unsaved(&self, tentative: Vec<Tentative>, trouble: &Trouble) {
        // One script's growth must not fail another that would fit, such as a lock's release.
        if trouble.0 == Failure::Full && tentative.len() > 1 {
            return self.put_back(tentative.into_iter().map(|it| Job { is_alone: true, ..it.job }));
        }
        for Tentative { job, has_written, .. } in tentative {
            let is_known = trouble.0 == Failure::Unknown && !has_written;
            let failure = if is_known { Failure::Unavailable } else { trouble.0 };
            self.fail(job, &Trouble(failure, trouble.1.clone()));
        }
    }

    fn fail(&self, job: Job, trouble: &Trouble) {
        self.key.note_trouble(&job.setbacks, trouble);
        job.end(Err(Unrun::Refused(self.key.report(&self.worker, trouble))));
    }
}

/// Waits for `call`, which ends by the last deadline of those `waiting`. Each with an earlier one is
/// taken out when that comes, and given to `answer`.
async fn answering_the_late<T, Waiting>(
    call: impl Future<Output = T>,
    waiting: &mut Vec<Waiting>,
    deadline_of: impl Fn(&Waiting) -> Instant,
    mut answer: impl FnMut(Waiting),
) -> T {
    let (mut call, last) = (pin!(call), waiting.iter().map(&deadline_of).max());
    while let Some(next) = waiting.iter().map(&deadline_of).min().filter(|&it| Some(it) < last) {
        match timeout_at(next, &mut call).await {
            Ok(result) => return result,
            Err(_) => waiting.extract_if(.., |it| deadline_of(it) <= next).for_each(&mut answer),
        }
    }
    call.await
}

impl Job {
    fn end(self, reply: Result<Bytes, Unrun>) {
        // Its connection may have closed.
        drop(self.answer.send(reply));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::Gateway;
    use crate::resp::Protocol;

    #[tokio::test(start_paused = true)]
    async fn a_script_behind_another_fails_at_its_own_deadline() {
        assert_second_fails_in_time(false).await;
    }

    #[tokio::test(start_paused = true)]
    async fn so_does_one_whose_batch_has_a_later_script() {
        assert_second_fails_in_time(true).await;
    }

    async fn assert_second_fails_in_time(is_followed: bool) {
        let worker = Worker { gateway: Arc::new(Gateway::without_cluster()), index: 0 };
        let (reservation, setbacks) = (&worker.gateway.memory.join(), &Arc::default());
        let chunk = Chunk {
            worker: &worker,
            reservation,
            other_bytes: 0,
            setbacks,
            steps_max: 1,
            waited: Duration::ZERO,
        };
        let join = || {
            let (digest, text, keys, arguments, seed, counted) = Default::default();
            let (may_write, protocol) = (true, Protocol::Resp2);
            let script =
                Script { digest, text, keys, arguments, may_write, protocol, seed, counted };
            let key = Key { database: Default::default(), name: "k".into() };
            let deadline = Instant::now() + worker.gateway.deadline();
            (Turns::join(&chunk, key, script.into(), deadline), deadline)
        };
        let _first = join();
        tokio::time::sleep(Duration::from_millis(300)).await;
        let (second, deadline) = join();
        if is_followed {
            tokio::time::sleep(Duration::from_secs(2)).await;
            drop(join());
        }
        assert!(matches!(second.await, Err(Unrun::Refused(it)) if it.starts_with("UNAVAILABLE k")));
        assert!(deadline.elapsed() < Duration::from_millis(10), "{:?} late", deadline.elapsed());
    }
}
