//! Keeps other writers off the keys of a run that may be too slow to be repeated within its deadline.
//!
//! Such a run locks its keys as soon as it shows to be slow, and renews that lock. It is given up at once if one has changed.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::maybe_done;
use huddle_wire::commit::{HOLD_MAX, Lock, Locked};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::attempt::Attempt;
use crate::runner::CPU_TIME_MAX;
use crate::work::{Task, Work};

/// A run is slow after this long. Guessed: far more than a usual one takes, and little of a deadline.
const QUICK_TIME_MAX: Duration = Duration::from_millis(150);
/// Derived: two renewals may be late.
const RENEWAL_INTERVAL: Duration = HOLD_MAX.checked_div(3).unwrap();

/// When the keys of this work are to be locked, if ever.
pub(crate) fn patience_with(work: &Work) -> Option<Duration> {
    let needs_commit = work.records.len() > usize::from(!work.tasks.iter().any(Task::may_write));
    // A lone script has time for two runs, and one that never ends should hold up no writer.
    let is_lone_script = matches!(*work.tasks, [Task::Script(_)]);
    needs_commit.then_some(QUICK_TIME_MAX + CPU_TIME_MAX * u32::from(is_lone_script))
}

/// Awaits `run`, whose time counts from when it has `begun`. None if a key has changed. No lock outlasts `end`.
pub(crate) async fn guard<T, L: Future<Output = Option<Locked>>>(
    (run, begun): (impl Future<Output = T>, &Notify),
    (patience, end): (Option<Duration>, Instant),
    attempt: &mut Attempt,
    lock: impl Fn(Lock) -> L,
) -> Option<T> {
    let Some(mut pause) = patience else { return Some(run.await) };
    let mut run = pin!(maybe_done(run));
    tokio::select! { () = &mut run => {}, () = begun.notified() => {} }
    loop {
        tokio::select! {
            biased;
            () = &mut run => return run.take_output(),
            () = sleep(pause), if Instant::now() + pause < end => pause = RENEWAL_INTERVAL,
        }
        // A lock that fails gives no rank, though it may hold some keys. And one that is dropped could follow the commit.
        let mut locking = pin!(async {
            let rank = lock(Lock::default()).await?.rank;
            let locked = lock(attempt.bare_lock(rank, end - Instant::now())).await?;
            Some(attempt.is_outdated(&locked.seen))
        });
        let is_outdated =
            tokio::select! { () = &mut run => locking.await, it = &mut locking => it };
        if is_outdated == Some(true) {
            return None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use huddle_base::UnixMillis;
    use huddle_commands::dump::stamp_step;
    use huddle_wire::commit::{Rank, Seen, Version};

    use super::*;
    use crate::{Circumstances, Next};

    const RUN_TIME: Duration = Duration::from_millis(2200);

    /// Says whether the run counts, when it ended, and until when its key is locked.
    async fn slow_run(has_changed: bool) -> (bool, Duration, Duration) {
        let seen = |index| {
            let version = Version { index, ..Version::ABSENT };
            vec![Seen { stored: None, version, wall_time: UnixMillis(0), doubt_millis: 0 }]
        };
        let tasks = [Task::Step(stamp_step("a".into()))].into();
        let (mut attempt, _) = Attempt::begin(tasks, Circumstances::default());
        let Next::Run(work) = attempt.seen(seen(0), None) else { unreachable!() };
        let (start, begun, locked_until) =
            (Instant::now(), Notify::new(), Cell::new(Duration::MAX));
        begun.notify_one();
        let lock = |lock: Lock| {
            assert!(start.elapsed() < locked_until.get(), "the lock has run out");
            if !lock.keys.is_empty() {
                locked_until.set(start.elapsed() + lock.hold.min(HOLD_MAX));
            }
            std::future::ready(Some(Locked {
                rank: Rank::default(),
                seen: seen(has_changed.into()),
            }))
        };
        let times = (patience_with(&work), start + Duration::from_millis(2700));
        let ran = guard((sleep(RUN_TIME), &begun), times, &mut attempt, lock).await;
        (ran.is_some(), start.elapsed(), locked_until.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_run_whose_key_has_changed_ends_in_time_for_another() {
        let (counts, took, _) = slow_run(true).await;
        assert_eq!((counts, took), (false, QUICK_TIME_MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn any_other_keeps_its_keys_locked_to_its_end() {
        let (counts, took, locked_until) = slow_run(false).await;
        assert_eq!((counts, took, locked_until), (true, RUN_TIME, Duration::from_millis(2700)));
    }
}
