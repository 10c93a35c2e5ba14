//! Limits a leader's proposals while a peer that it rebuilds can't keep up: a token bucket.
//!
//! The peer needs every key that changes during its transfer, and then every entry made since. If
//! they came faster than it can take them, it would start again, for ever. A low rate always passes,
//! so a slow peer never stops its group. One that is too slow even for that rate still starts again.

use std::time::Duration;

use huddle_wire::{Time, TokenBucket};

/// The rate is `log_bytes_max` in this long: 1 MiB a second on a server. Guessed: far below any disk.
const LOG_SPAN: Duration = Duration::from_secs(16);
/// The size of the bucket, and the most that one large command counts for. Derived: well within the
/// 2 s for which a fault may stop writes.
const BURST: Duration = Duration::from_millis(500);
/// Commands this much smaller than the log have a bucket of their own, so that large ones can't
/// crowd them out: 16 KiB on a server. Guessed.
const SMALL_COMMANDS_PER_LOG: usize = 1024;

#[derive(Default)]
pub(crate) struct Throttle {
    small: TokenBucket,
    large: TokenBucket,
}

impl Throttle {
    /// Whether a command may be proposed now. If so, it is counted.
    pub fn admit(&mut self, now: Time, command_bytes: usize, log_bytes_max: usize) -> bool {
        let is_small = command_bytes <= log_bytes_max / SMALL_COMMANDS_PER_LOG;
        let bucket = if is_small { &mut self.small } else { &mut self.large };
        if bucket.debt(now) > BURST {
            return false;
        }
        bucket.spend(now, LOG_SPAN.mul_f64(command_bytes as f64 / log_bytes_max as f64).min(BURST));
        true
    }
}
