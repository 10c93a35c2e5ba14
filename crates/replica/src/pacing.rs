//! Slows a leader's proposals while a peer that it is rebuilding loses ground.
//!
//! The peer needs every entry made since its snapshot, and only so many are kept. If they come
//! faster than it can take the snapshot, it starts again, for ever. So the log that waits for it
//! may grow only as it makes progress, and must shrink once it has the snapshot.
//!
//! A trickle always passes, so a slow or dead peer never stops its group. One that is too slow even
//! for the trickle still starts again.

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
    /// Where its transfer would be dropped.
    pinned_bytes_max: usize,
    table_bytes: u64,
}

impl Allowance {
    /// A quarter of the room is given at once, half is earned, and the rest is for the trickle.
    pub fn new(pinned_bytes_max: usize, table_bytes: u64) -> Self {
        let table_bytes = table_bytes.max(pinned_bytes_max as u64);
        Self { bytes: pinned_bytes_max / 4, pinned_bytes_max, table_bytes }
    }

    pub fn note_page_taken(&mut self, page_bytes: usize) {
        let to_earn = self.pinned_bytes_max / 2;
        let earned = page_bytes as u128 * to_earn as u128 / u128::from(self.table_bytes);
        self.bytes = (self.bytes + earned as usize).min(self.pinned_bytes_max / 4 + to_earn);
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

#[cfg(test)]
mod tests {
    use huddle_wire::{Seats, ServerId};

    use super::*;
    use crate::Config;

    /// The figures are those of `docs/sizing.md`, with the slowest rebuild that it expects.
    #[test]
    fn a_rebuild_at_tallows_size_and_load_slows_no_write() {
        let (table_bytes, log_bytes_per_second, seconds) = (31_000_000_000, 1_300_000, 16 * 60);
        let seats = Seats { generation: 0, servers: [0, 1, 2].map(ServerId) };
        let config = Config { log_bytes_max: 16 << 20, ..Config::new(ServerId(0), seats, 1) };

        let mut allowance = Allowance::new(config.pinned_log_bytes_max(table_bytes), table_bytes);
        for second in 1..=seconds {
            allowance.note_page_taken(table_bytes as usize / seconds);
            assert!(second * log_bytes_per_second <= allowance.bytes, "slowed after {second} s");
        }
    }
}
