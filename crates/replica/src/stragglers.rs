//! How long a leader's followers take to sync its entries, and whether one of them is late.
//!
//! While both are prompt, their two disks commit each entry. The leader's own is needed only when one is late, so
//! only then does it sync at once. It also asks a late follower what it holds in memory, which makes room for more
//! entries on their way to that one. Nothing here bears on safety.

use std::collections::VecDeque;
use std::time::Duration;

use huddle_base::{RunningMedian, Time};

/// A follower is late after this many times the median wait for the quicker follower, and the
/// allowance more. Guessed, as for a router's slow servers.
const LATE_MULTIPLE: u32 = 3;
/// Derived: a server's timers are no finer.
const ALLOWANCE: Duration = Duration::from_millis(1);
/// It is late after this long, however slow the other is. Guessed: half a ping's interval.
const PATIENCE_MAX: Duration = Duration::from_millis(50);
/// After this many late batches in a row, the next counts as late at once. Guessed.
const LATE_BATCHES_FOR_NO_PATIENCE: u32 = 3;
/// Each batch moves the median by one part in this many. Guessed: it doubles within 12 batches.
const MEDIAN_STEPS: u32 = 16;
/// How long the longest wait is remembered. Guessed: several syncs of a slow disk.
const LONGEST_WAIT_MEMORY: Duration = Duration::from_secs(2);
/// Beyond this many, new entries count as part of the newest batch. Guessed.
const BATCHES_MAX: usize = 1024;

/// One term's waits for the followers' disks.
#[derive(Default)]
pub(crate) struct Stragglers {
    /// The batches that a follower's disk still lacks, oldest first.
    batches: VecDeque<Batch>,
    /// The last entry that has been sent, and the last that either follower has synced.
    sent_index: u64,
    quicker_index: u64,
    median_wait: RunningMedian<MEDIAN_STEPS>,
    late_in_a_row: u32,
    /// The longest recent wait for both, and when it ended.
    longest_wait: (Duration, Time),
}

/// Entries that were sent together.
struct Batch {
    last_index: u64,
    sent_at: Time,
    /// It is fixed when they are sent, so that the quicker follower's answer moves no deadline.
    patience: Duration,
}

impl Stragglers {
    /// The leader's log ends at `last_index`, and the followers' disks at `synced_indexes`.
    pub fn note_progress(&mut self, now: Time, last_index: u64, synced_indexes: [u64; 2]) {
        if std::mem::replace(&mut self.sent_index, last_index) < last_index {
            let (is_full, patience) = (self.batches.len() >= BATCHES_MAX, self.patience());
            match self.batches.back_mut() {
                Some(newest) if is_full => newest.last_index = last_index,
                _ => self.batches.push_back(Batch { last_index, sent_at: now, patience }),
            }
        }
        let [first, second] = synced_indexes;
        self.note_quicker_follower(now, first.max(second));
        while let Some(batch) = self.batches.pop_front_if(|it| it.last_index <= first.min(second)) {
            let wait = now - batch.sent_at;
            let was_late = wait >= self.patience();
            self.late_in_a_row = if was_late { self.late_in_a_row.saturating_add(1) } else { 0 };
            if wait >= self.remembered_wait(now) {
                self.longest_wait = (wait, now);
            }
        }
    }

    /// When a follower is late, or was, unless both have synced everything by then.
    pub fn late_at(&self) -> Time {
        let is_expected = self.late_in_a_row >= LATE_BATCHES_FOR_NO_PATIENCE;
        let patience = |it: &Batch| if is_expected { Duration::ZERO } else { it.patience };
        self.batches.front().map_or(Time::NEVER, |oldest| oldest.sent_at + patience(oldest))
    }

    /// When a follower will become late.
    pub fn timeout(&self, now: Time) -> Time {
        if now < self.late_at() { self.late_at() } else { Time::NEVER }
    }

    /// The longest that an entry has lately waited for both followers' disks, or still does.
    pub fn longest_wait(&self, now: Time) -> Duration {
        let present = self.batches.front().map_or(Duration::ZERO, |oldest| now - oldest.sent_at);
        present.max(self.remembered_wait(now))
    }

    fn patience(&self) -> Duration {
        (self.median_wait.get() * LATE_MULTIPLE + ALLOWANCE).min(PATIENCE_MAX)
    }

    fn remembered_wait(&self, now: Time) -> Duration {
        let (wait, ended_at) = self.longest_wait;
        if now - ended_at < LONGEST_WAIT_MEMORY { wait } else { Duration::ZERO }
    }

    fn note_quicker_follower(&mut self, now: Time, synced_index: u64) {
        let next = self.batches.partition_point(|batch| batch.last_index <= self.quicker_index);
        let Some(batch) = self.batches.get(next).filter(|it| it.last_index <= synced_index) else {
            return;
        };
        self.quicker_index = synced_index;
        self.median_wait.add((now - batch.sent_at).min(PATIENCE_MAX));
    }
}
