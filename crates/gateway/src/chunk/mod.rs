//! A *chunk*: consecutive commands of one connection's pipeline, which are carried out together.
//!
//! `plan` takes steps from the front of a connection's queue, and turns their reads into one query and
//! their writes into one batch. `read` and `write` send those, and `replies` gives each command its
//! share of the results. Invariants: replies are in the order of the commands, and the commands on one
//! key take effect in that order. Commands on different keys may take effect in any order.
//! Nothing is sent for a key that is [in doubt](crate::setbacks).
//!
//! Each phase and each batch may take a deadline. So before the next one, a slow chunk answers the steps that
//! are finished, reads on, and stops if its client has left.
//!
//! The size of values is unknown until they arrive. A chunk reads as many keys as should bring
//! [`VALUE_BYTES_USUAL`], judging by the previous chunk. If far more comes and the chunk has
//! written nothing, it is dropped and tried again with fewer keys.

mod plan;
mod read;
mod replies;
#[cfg(test)]
pub mod tests;
mod unwritten;
mod write;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Buf;
use futures_util::future::{join, join_all};
use huddle_client::{Client, Database, Error, ServerId};
use tokio::time::Instant;

use crate::gateway::Worker;
use crate::memory_budget::Reservation;
use crate::outlet::{EARLY_BYTES_MAX, Link, Outlet};
use crate::queue::Queue;
use crate::resp::Outbox;
use crate::setbacks::Setbacks;
use crate::silence::Silence;
use crate::slow_log::Cost;
use crate::step::Step;
use crate::task;
pub use plan::KEYS_MAX as CHUNK_KEYS_MAX;
use plan::{Phase, Plan};
use read::{Answers, Overflow};
use replies::Results;

/// The values that a chunk aims to read. Guessed: a hundred values of 64 KiB are still one query.
const VALUE_BYTES_USUAL: usize = 8 << 20;
/// The same, while the gateway is short of memory. Guessed.
const VALUE_BYTES_WHEN_SHORT: usize = 256 << 10;
/// This many keys fit in a chunk whatever they hold. Derived: a value is at most 1 MiB.
const SAFE_READ_KEYS: usize = VALUE_BYTES_USUAL >> 20;
/// Replies that repeat this many fields or members wait for a turn. Guessed: fewer cost about as much as their read.
const MANY_REPEATS: u64 = 16;

/// What a connection's chunks pass on to each other.
#[derive(Debug, Default)]
pub struct ChunkHistory {
    /// The most keys for the next chunk to read. None until some have been read.
    read_keys_max: Option<usize>,
    /// Numbers the queries as the client sees them: one may have had to be sent in parts.
    query_number: u64,
    /// Whether commands have been sent while a chunk was running, since the client last caught up.
    is_backlog: bool,
    /// Whether it has sent a write since then.
    has_written: bool,
    /// Follows `is_backlog`, but only once `dropped_steps` is zero, so that those keep their numbers.
    splits_multi_gets: bool,
    /// How many of the oldest steps have been sent in a chunk that was dropped.
    dropped_steps: usize,
    /// The last query that was answered, and the distinct servers that it contacted.
    answered_number: u64,
    servers: Vec<ServerId>,
    /// The servers of chunks that were dropped, by query number. They count toward fan-out too.
    dropped: BTreeSet<(u64, ServerId)>,
    /// What the running chunk's queries have cost. Its connection takes this when it ends.
    pub cost: Cost,
}

/// What a chunk works with.
pub struct Chunk<'a> {
    pub worker: &'a Worker,
    pub reservation: &'a Reservation<'a>,
    /// What the connection holds, beside this chunk's values.
    pub other_bytes: usize,
    pub setbacks: &'a Arc<Setbacks>,
    /// The most steps that it has room for, and how long it has waited for that.
    pub steps_max: usize,
    pub waited: Duration,
}

impl ChunkHistory {
    /// The client has had every reply, so whatever it sends next is another query.
    pub fn end_query(&mut self) {
        self.query_number += 1;
        (self.is_backlog, self.has_written) = (false, false);
    }

    /// The client has sent more without waiting for the replies of the chunk that has just run.
    pub fn note_backlog(&mut self) {
        self.is_backlog = true;
    }

    /// The oldest step has been refused, and contacted no server.
    pub fn note_refused(&mut self) {
        self.servers.clear();
        self.dropped_steps = self.dropped_steps.saturating_sub(1);
    }

    pub fn is_backlog(&self) -> bool {
        self.is_backlog
    }

    fn note_answered(&mut self, answers: &Answers) {
        self.cost.add_query(answers.servers.len(), answers.waits);
        if std::mem::replace(&mut self.answered_number, answers.number) != answers.number {
            self.servers.clear();
        }
        self.servers.extend(&answers.servers);
        let dropped = self.dropped.range((answers.number, ServerId(0))..);
        self.servers.extend(dropped.take_while(|it| it.0 == answers.number).map(|it| it.1));
        self.servers.sort_unstable();
        self.servers.dedup();
    }

    fn note_dropped(&mut self, plan: &Plan, results: &Results) {
        for answers in results.answers() {
            self.dropped.extend(answers.servers.iter().map(|&server| (answers.number, server)));
        }
        self.dropped_steps = self.dropped_steps.max(plan.step_count);
    }

    fn note_replied(&mut self, plan: &Plan) {
        self.query_number = plan.query_number;
        self.dropped_steps = self.dropped_steps.saturating_sub(plan.step_count);
        self.dropped.retain(|&(number, _)| number >= plan.query_number);
    }
}

impl Chunk<'_> {
    /// Carries out and answers some of the queue's oldest steps, and says how many. It answers none
    /// if there is no room for their values until the replies in `outbox` have been sent.
    pub async fn run(
        &self,
        queue: &Queue,
        history: &mut ChunkHistory,
        outlet: &mut Outlet<'_, impl Link>,
    ) -> usize {
        if let Some(Step::Task(database, task)) = queue.iter().next() {
            let silence = Silence::from_now(history.has_written, self.worker.gateway.deadline());
            history.has_written |= task.may_write_keys();
            return Box::pin(task::run(self, *database, task, queue, silence, outlet)).await;
        }
        if history.dropped_steps == 0 {
            history.splits_multi_gets = history.is_backlog;
        }
        let (mut has_waited, mut began) = (false, Instant::now() - self.waited);
        loop {
            let mut plan = Plan::new(queue.iter().take(self.steps_max), history);
            history.has_written |= plan.has_writes;
            let value_bytes = AtomicUsize::new(0);
            let results = self.send(queue, &mut plan, &value_bytes, began, history, outlet).await;
            if outlet.has_ended {
                return results.answered_steps;
            }
            let outbox = &mut *outlet.outbox;
            let Some(overflow) = results.overflow().filter(|_| !plan.has_writes) else {
                self.size_next_chunk(history, plan.read_keys, value_bytes.load(Relaxed));
                // Values that were dropped were not counted, so what was learned is wrong.
                history.read_keys_max.take_if(|_| results.overflow().is_some());
                return self.reply(queue, &plan, results, history, outbox).await;
            };
            history.note_dropped(&plan, &results);
            if plan.can_be_cut() {
                history.read_keys_max = Some((plan.read_keys / 4).clamp(1, SAFE_READ_KEYS));
                self.reservation.set(self.other_bytes);
                began = Instant::now();
            } else if outbox.has_remaining() && matches!(overflow, Overflow::Gateway { .. }) {
                return 0;
            } else if std::mem::replace(&mut has_waited, true)
                || !self.wait_for_room(overflow, began).await
            {
                return self.reply(queue, &plan, results, history, outbox).await;
            }
        }
    }

    /// `value_bytes` adds up the values of all the chunk's queries. Its first deadline counts from `began`.
    async fn send(
        &self,
        queue: &Queue,
        plan: &mut Plan,
        value_bytes: &AtomicUsize,
        began: Instant,
        history: &mut ChunkHistory,
        outlet: &mut Outlet<'_, impl Link>,
    ) -> Results {
        let bytes_max = if plan.can_be_cut() { 2 * VALUE_BYTES_USUAL } else { usize::MAX };
        let mut results = Results::default();
        if plan.read_keys == 0 && !plan.has_writes {
            return results;
        }
        let mut client = client_of(self.worker, plan.database).await;
        let database = plan.database.unwrap_or_default();
        let parts = |phase: &Phase| phase.queries.len() + usize::from(!phase.runs.is_empty());
        let has_parts = plan.phases.iter().map(parts).sum::<usize>() > 1;
        let has_several_reads = plan.has_several_reads();
        let mut phases = std::mem::take(&mut plan.phases).into_iter();
        let mut silent_since = began;
        while let Some(Phase { queries, runs }) = phases.next() {
            let mut spent = began.elapsed();
            if !results.phases.is_empty() {
                self.setbacks.note_time(std::mem::take(&mut spent), self.worker.gateway.deadline());
            }
            client = client.map(|client| self.setbacks.apply_to(client));
            let reader = self.after_spending(spent, &client);
            let read = async |query| {
                let mut answers =
                    read::send(self, &reader, database, query, bytes_max, value_bytes).await;
                if has_several_reads && answers.overflow.is_some() {
                    answers.withhold_crowded_out();
                }
                if has_parts {
                    answers.unshare();
                }
                answers
            };
            let reads = join_all(queries.into_iter().map(read));
            let write = async {
                let (mut writes, mut outcomes) =
                    write::prepare(self.setbacks, database, runs, plan.write_steps > 1);
                writes.send(self, &client, &mut outcomes, spent, value_bytes).await;
                (writes, outcomes)
            };
            let (answers, (mut writes, outcomes)) = join(reads, write).await;
            results.phases.push((answers, outcomes));
            loop {
                let oldest_run = writes.oldest();
                let is_slow = outlet.is_slow();
                if (oldest_run.is_some() || phases.len() > 0) && is_slow {
                    let held_bytes = outlet.held_bytes();
                    let reply = self.reply_early(
                        queue,
                        plan,
                        &mut results,
                        oldest_run,
                        history,
                        outlet.outbox,
                    );
                    Box::pin(reply).await;
                    if outlet.outbox.has_remaining() {
                        silent_since = Instant::now();
                    }
                    outlet.send();
                    outlet.read_on(self.reservation);
                    if let bytes @ 1.. = outlet.held_bytes().saturating_sub(held_bytes) {
                        self.charge(bytes, value_bytes);
                    }
                    outlet.await_reset().await;
                    if outlet.has_ended {
                        return results;
                    }
                }
                let Some((_, outcomes)) = oldest_run.and(results.phases.last_mut()) else { break };
                let deadline = self.worker.gateway.deadline();
                if is_slow && self.setbacks.note_time(silent_since.elapsed(), deadline) {
                    writes.give_up_for(results.answered_steps, self.setbacks, outcomes);
                } else {
                    writes.send(self, &client, outcomes, Duration::ZERO, value_bytes).await;
                }
            }
        }
        results
    }

    /// Answers the oldest steps that are finished. An `UNKNOWN` among them comes before its doubt's horizon
    /// is known, which only makes that doubt last longer.
    async fn reply_early(
        &self,
        queue: &Queue,
        plan: &Plan,
        results: &mut Results,
        oldest_run: Option<usize>,
        history: &mut ChunkHistory,
        outbox: &mut Outbox,
    ) {
        for step in queue.iter().take(plan.step_count).skip(results.answered_steps) {
            if outbox.remaining() >= EARLY_BYTES_MAX
                || !results.has_all_for(step, &plan.sources, oldest_run)
            {
                break;
            }
            // Unlike `await_turn`, this leaves an overdraft to be noticed: the chunk isn't ending.
            if step.repeats() >= MANY_REPEATS {
                self.worker.turnstile().pass().await;
            }
            results.reply(
                [step].into_iter(),
                &plan.sources,
                history,
                outbox,
                self.worker.counters(),
            );
        }
    }

    /// Adds to the chunk's values some that can't be refused.
    fn charge(&self, bytes: usize, value_bytes: &AtomicUsize) {
        let all_bytes = value_bytes.fetch_add(bytes, Relaxed) + bytes;
        self.reservation.force(self.other_bytes + all_bytes);
    }

    /// A handle that has only the rest of a deadline.
    fn after_spending(
        &self,
        spent: Duration,
        client: &Result<Client, Error>,
    ) -> Result<Client, Error> {
        Ok(client.clone()?.within(self.worker.gateway.deadline().saturating_sub(spent)))
    }

    async fn wait_for_room(&self, overflow: Overflow, began: Instant) -> bool {
        let Overflow::Gateway { value_bytes } = overflow else { return false };
        let deadline = began + self.worker.gateway.deadline();
        self.reservation.raise_to(self.other_bytes + value_bytes, deadline).await
    }

    fn size_next_chunk(&self, history: &mut ChunkHistory, read_keys: usize, value_bytes: usize) {
        let is_tight = self.worker.gateway.memory.is_tight();
        let aim_bytes = if is_tight { VALUE_BYTES_WHEN_SHORT } else { VALUE_BYTES_USUAL };
        if let Some(fitting) = read_keys.saturating_mul(aim_bytes).checked_div(value_bytes) {
            history.read_keys_max = Some(fitting.max(1));
        }
    }

    /// Waits at the turnstile, if replies with this many `repeats` would take long to make. It does so only
    /// once their items have come, since those of many connections come together.
    pub async fn await_turn(&self, repeats: u64) {
        // Results that don't fit may not wait.
        if repeats >= MANY_REPEATS && !self.reservation.take_overdrawn() {
            Box::pin(self.worker.turnstile().pass()).await;
        }
    }

    async fn reply(
        &self,
        queue: &Queue,
        plan: &Plan,
        mut results: Results,
        history: &mut ChunkHistory,
        outbox: &mut Outbox,
    ) -> usize {
        let answered = results.answered_steps;
        let steps = || queue.iter().take(plan.step_count).skip(answered);
        self.await_turn(steps().map(Step::repeats).fold(0, u64::saturating_add)).await;
        results.reply(steps(), &plan.sources, history, outbox, self.worker.counters());
        history.note_replied(plan);
        plan.step_count
    }
}

async fn client_of(worker: &Worker, database: Option<Database>) -> Result<Client, Error> {
    Ok(worker.client().await?.database(database.unwrap_or_default()))
}
