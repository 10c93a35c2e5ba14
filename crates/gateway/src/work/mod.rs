//! The memory that commands take while they run, which is asked for before they begin.
//!
//! A key takes far more in the plan, the router and the results than in its command. This *work* is charged in
//! the first of these ways that has room:
//!
//! 1. A little is free, so a few keys never wait.
//! 2. All that a connection has parsed goes into the *pool*, if nobody waits for that.
//! 3. A smaller part goes into the connection's share of the [budget](crate::memory_budget). So commands of
//!    very many keys, or ones that wait for a dead cell, keep no ordinary client out.
//! 4. The first command waits for the pool, in the order of arrival, and is refused after half its deadline.
//!    Meanwhile, those in the pool are asked to wait for no cell that is down.
//!
//! Walks over a whole database take long, so they have a pool of their own.
//! Invariants: a connection holds no part of a pool while it waits for one, or for its client; and any one
//! command fits in an empty pool.

mod estimate;
#[cfg(test)]
mod tests;

use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::failure::{Failure, name_keys};
use crate::memory_budget::Reservation;
use crate::observe::ThreadCounters;
use crate::queue::Queue;
use crate::resp::Outbox;
use crate::step::{Access, Member, Step, Task};
pub use estimate::{strings_of, work_bytes};

/// Guessed: about what an idle connection holds.
const FREE_BYTES_MAX: usize = 4 << 10;
/// This much may go into the budget beyond a connection's share, if there is room. Guessed: some hundreds of keys.
const SMALL_BYTES_MAX: usize = 256 << 10;
/// A command waits for one part in this many of its deadline. Guessed: the rest is for the cluster.
const WAIT_DIVISOR: u32 = 2;
/// How often those in the pool are asked to make way, while some command waits. Guessed.
const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// A refusal names no keys that take more than this, since its own size would be the trouble. Guessed.
pub const NAMED_BYTES_MAX: usize = 1 << 20;

const NO_ROOM: &str = "the gateway has no room for this command just now, and did nothing";

/// What a gateway's threads share.
pub struct Work {
    commands: Pool,
    walks: Pool,
    deadline: Duration,
    ask_at: Mutex<Instant>,
}

/// One permit is one byte.
struct Pool {
    free: Arc<Semaphore>,
    bytes: u32,
}

/// What becomes of the front of a queue.
pub enum Verdict {
    Run(Admission),
    /// Its first step is to be [refused](refuse).
    Refuse,
    /// Its connection holds too much already.
    Close,
}

/// Room for one chunk.
pub struct Admission {
    /// The chunk may take this many steps.
    pub steps_max: usize,
    /// What the connection is charged meanwhile, beside values.
    pub held_bytes: usize,
    pub has_waited: bool,
    pooled: Option<(OwnedSemaphorePermit, Duration)>,
}

impl Work {
    /// Both pools together take `bytes`.
    pub fn new(bytes: usize, deadline: Duration) -> Self {
        let (commands, walks) = (Pool::new(bytes / 4 * 3), Pool::new(bytes / 4));
        Self { commands, walks, deadline, ask_at: Instant::now().into() }
    }

    /// Finds room for some of `queue`. Its connection holds `held_bytes`, the queue included.
    /// `make_way` asks the commands that are running to do so.
    pub async fn admit(
        &self,
        queue: &Queue,
        reservation: &Reservation<'_>,
        held_bytes: usize,
        make_way: impl Fn(),
    ) -> Verdict {
        let (parsed_bytes, first_bytes) = (queue.parsed_bytes(), queue.first_work_bytes());
        let run = |steps_max, held_bytes, pooled: Option<_>, has_waited| {
            let pooled = pooled.map(|permit| (permit, self.deadline));
            Verdict::Run(Admission { steps_max, held_bytes, has_waited, pooled })
        };
        let unparsed_bytes = held_bytes - parsed_bytes;
        if !reservation.set(unparsed_bytes) {
            return Verdict::Close;
        }
        let (is_task, is_walk) = match queue.iter().next() {
            Some(Step::Task(_, task)) => (true, task.is_walk()),
            _ => (false, false),
        };
        let (all_steps, work_bytes) = if is_task { (1, first_bytes) } else { queue.front_chunk() };
        let all_bytes = parsed_bytes + work_bytes;
        if all_bytes <= FREE_BYTES_MAX {
            return run(all_steps, unparsed_bytes, None, false);
        }
        let pool = if is_walk { &self.walks } else { &self.commands };
        // Scripts have a room of their own, and may take many deadlines.
        if !(is_task && first_bytes == 0)
            && let Some(permit) = pool.try_take(all_bytes)
        {
            return run(all_steps, unparsed_bytes, Some(permit), false);
        }
        let some = if is_task { (1, first_bytes) } else { queue.front_within(SMALL_BYTES_MAX) };
        for (steps_max, work_bytes) in [some, (1, first_bytes)] {
            let bytes = held_bytes + work_bytes;
            let fits = match work_bytes {
                _ if is_walk => false,
                0 => reservation.set(bytes),
                1..=SMALL_BYTES_MAX => {
                    reservation.try_raise_to(bytes) || reservation.try_share(bytes)
                }
                _ => reservation.is_modest(bytes) && reservation.try_raise_to(bytes),
            };
            if fits {
                return run(steps_max, bytes, None, false);
            } else if work_bytes == 0 {
                return Verdict::Close;
            }
        }
        // A command of a few keys holds little more than it did unparsed, so the same rule is enough.
        let is_narrow = !is_walk && first_bytes <= SMALL_BYTES_MAX;
        if !(reservation.try_raise_to(held_bytes) || is_narrow && reservation.set(held_bytes)) {
            return Verdict::Refuse;
        }
        let wait = async {
            let mut permit = pin!(pool.take(first_bytes));
            loop {
                if !is_walk && self.is_time_to_ask() {
                    make_way();
                }
                if let Ok(permit) = timeout(ASK_INTERVAL, &mut permit).await {
                    return permit;
                }
            }
        };
        match Box::pin(timeout(self.deadline / WAIT_DIVISOR, wait)).await {
            Ok(permit) => run(1, held_bytes, Some(permit), true),
            Err(_) => Verdict::Refuse,
        }
    }

    fn is_time_to_ask(&self) -> bool {
        let mut ask_at = self.ask_at.lock().unwrap_or_else(PoisonError::into_inner);
        let is_time = *ask_at <= Instant::now();
        if is_time {
            *ask_at = Instant::now() + ASK_INTERVAL;
        }
        is_time
    }
}

impl Pool {
    fn new(bytes: usize) -> Self {
        let bytes = bytes.clamp(1, Semaphore::MAX_PERMITS).try_into().unwrap_or(u32::MAX);
        Self { free: Arc::new(Semaphore::new(bytes as usize)), bytes }
    }

    fn try_take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.free.clone().try_acquire_many_owned(self.permits(bytes)).ok()
    }

    async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let taken = self.free.clone().acquire_many_owned(self.permits(bytes)).await;
        taken.expect("a pool is never closed")
    }

    fn permits(&self, bytes: usize) -> u32 {
        bytes.min(self.bytes as usize) as u32
    }
}

impl Admission {
    /// Its chunk has been answered.
    pub fn end(mut self) {
        self.pooled = None;
    }
}

impl Drop for Admission {
    /// The router goes on with the chunk of a connection that was closed, for up to a deadline.
    fn drop(&mut self) {
        if let Some((permit, deadline)) = self.pooled.take() {
            tokio::spawn(async move {
                sleep(deadline).await;
                drop(permit);
            });
        }
    }
}

/// Answers a step for which there is no room.
pub fn refuse(step: &Step, outbox: &mut Outbox, counters: &ThreadCounters) {
    counters.count_failure(Failure::Unavailable);
    match step {
        Step::Access(_, access) => refuse_keys(access.keys(), outbox),
        Step::Transaction(_, part) if !part.is_whole => {
            part.members.iter().for_each(|member| match member {
                Member::Reply(reply) => reply.write(outbox),
                Member::Access(access) => refuse_keys(access.keys(), outbox),
            });
        }
        Step::Transaction(_, whole) | Step::Task(_, Task::Watched(_, whole)) => {
            refuse_keys(whole.accesses().flat_map(Access::keys).chain(&whole.refused_keys), outbox);
        }
        _ => refuse_keys([].iter(), outbox),
    }
}

fn refuse_keys<'a>(keys: impl Iterator<Item = &'a Bytes> + Clone, outbox: &mut Outbox) {
    if keys.clone().map(Bytes::len).sum::<usize>() > NAMED_BYTES_MAX {
        return outbox.error(&format!("ERR {NO_ROOM}"));
    }
    let named = name_keys(keys.map(|key| (Failure::Unavailable, key)));
    outbox.error(&format!("{} ({NO_ROOM})", named.as_deref().unwrap_or("UNAVAILABLE")));
}
