//! Slows a leader's proposals while a peer that it is rebuilding loses ground.
//!
//! The peer needs every key that changes during its transfer, and then every entry made since. If
//! they come faster than it can take them, it starts again, for ever. So what waits for it is
//! bounded, and must shrink once it has the table.
//!
//! A trickle always passes, so a slow peer never stops its group, and one that makes no progress
//! slows nothing. One that is too slow even for the trickle still starts again.

use std::time::Duration;

use crate::Replica;

/// The trickle is a log's worth in this long: 1 MiB a second on a server.
const TRICKLE_LOG_SPAN: Duration = Duration::from_secs(16);
/// How far ahead of the trickle a burst may run, and the most that one large command counts for.
const TRICKLE_BURST: Duration = Duration::from_millis(500);
/// Commands this much smaller than the log have a trickle of their own, so that large ones can't
/// crowd them out: 16 KiB on a server. Guessed.
const SMALL_COMMANDS_PER_LOG: usize = 1024;

/// How many bytes of log may wait for one peer before proposals are slowed.
pub(crate) struct Allowance {
    pub bytes: usize,
}

impl Allowance {
    /// Half of the room. The rest is for the trickle.
    pub fn new(pinned_bytes_max: usize) -> Self {
        Self { bytes: pinned_bytes_max / 2 }
    }

    /// For every two bytes that it takes, one more may be proposed.
    pub fn note_entries_taken(&mut self, entry_bytes: usize) {
        self.bytes = self.bytes.saturating_sub(entry_bytes / 2);
    }
}

impl Replica {
    /// Whether a command may be proposed now. If so, it is counted.
    pub(crate) fn pace(&mut self, command_bytes: usize) -> bool {
        if !self.is_outrunning_a_transfer() {
            return true;
        }
        let is_small = command_bytes <= self.config.log_bytes_max / SMALL_COMMANDS_PER_LOG;
        let trickled_until = &mut self.trickled_until[usize::from(is_small)];
        let from = (*trickled_until).max(self.now);
        if from > self.now + TRICKLE_BURST {
            return false;
        }
        let logs = command_bytes as f64 / self.config.log_bytes_max as f64;
        *trickled_until = from + TRICKLE_LOG_SPAN.mul_f64(logs).min(TRICKLE_BURST);
        true
    }
}
