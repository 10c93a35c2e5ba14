//! Limits a leader's proposals while a peer that is catching up can't keep up: a token bucket.
//!
//! The peer needs every key that changes during its transfer, and then every entry made since. If
//! they came faster than it can take them, it would start again, for ever. A low rate always passes,
//! so a slow peer never stops its group. One that is too slow even for that rate still starts again.
//!
//! A command counts for its work, since a short one may change a large item, which must then be sent.
//!
//! Heavy writes also starve a transfer, whose every page waits for the leader to finish an entry. So
//! a leader that they keep busy gives the transfer *breaks*, in which large commands are throttled.

use std::time::Duration;

use huddle_base::{Time, TokenBucket};

/// The rate is `log_bytes_max` in this long: 1 MiB a second on a server. Guessed: far below any disk.
const LOG_SPAN: Duration = Duration::from_secs(16);
/// The size of the bucket, and the most that one large command counts for. Derived: well within the
/// 2 s for which a fault may stop writes.
const BURST: Duration = Duration::from_millis(500);
/// Commands this much smaller than the log have a bucket of their own, so that large ones can't
/// crowd them out: 16 KiB on a server. Guessed.
const SMALL_COMMANDS_PER_LOG: usize = 1024;
/// A leader that has been backed up for this long takes a break. Guessed: a mere burst is shorter.
const BUSY_BEFORE_BREAK: Duration = Duration::from_millis(250);
/// The break lasts this long after the leader has worked its entries off. Guessed: most of the time
/// goes to the transfer, and a write that waits for it still meets its deadline.
const BREAK: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(crate) struct Throttle {
    /// For small commands, and for large ones.
    buckets: [TokenBucket; 2],
    backed_up_since: Option<Time>,
    break_until: Time,
}

impl Throttle {
    /// Notes whether heavy entries are queued in the log while a transfer goes on.
    pub fn note_backed_up(&mut self, now: Time, is_backed_up: bool) {
        if self.backed_up_since.is_some_and(|since| now - since >= BUSY_BEFORE_BREAK) {
            self.break_until = now + BREAK;
        }
        self.backed_up_since = is_backed_up.then(|| self.backed_up_since.unwrap_or(now));
    }

    /// Whether large commands are throttled for a break.
    pub fn is_break(&self, now: Time) -> bool {
        now < self.break_until
    }

    /// Whether a command may be proposed now.
    pub fn allows(&self, now: Time, work_bytes: usize, log_bytes_max: usize) -> bool {
        self.buckets[usize::from(is_large(work_bytes, log_bytes_max))].debt(now) <= BURST
    }

    pub fn spend(&mut self, now: Time, work_bytes: usize, log_bytes_max: usize) {
        let cost = LOG_SPAN.mul_f64(work_bytes as f64 / log_bytes_max as f64).min(BURST);
        let bucket = &mut self.buckets[usize::from(is_large(work_bytes, log_bytes_max))];
        bucket.spend(now, cost);
        // What has passed through an opening must not take the low rate away afterwards.
        bucket.limit_debt(now, 2 * BURST);
    }
}

pub(crate) fn is_large(work_bytes: usize, log_bytes_max: usize) -> bool {
    work_bytes > log_bytes_max / SMALL_COMMANDS_PER_LOG
}
