//! The writes that restores and imports are about to send to a cluster that evicts. One leader lists them all.
//!
//! A tool announces a write, measures the room, writes, and withdraws it. So each earlier write of any tool is either
//! listed ahead of its own, or shows in what it measures. A leader that takes the list over lacks what its
//! predecessor had listed, so it says that everything may be ahead until that has lapsed.

use std::time::Duration;

use huddle_base::Time;
use huddle_wire::backup::BackupId;

/// How long one is listed unless it is repeated or withdrawn. Derived: five default deadlines.
const LIFETIME: Duration = Duration::from_secs(15);
/// Guessed: more connections than any tools have.
const LOADS_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct AnnouncedLoads {
    /// Each with its bytes and its end, the oldest first.
    listed: Vec<(BackupId, u64, Time)>,
    complete_from: Time,
}

impl AnnouncedLoads {
    /// Another server may have listed loads until now.
    pub fn note_other_lister(&mut self, now: Time) {
        self.complete_from = now + LIFETIME;
    }

    /// Says what is ahead of it, unless the list is full. With no bytes, it is withdrawn.
    pub fn announce(&mut self, now: Time, id: BackupId, bytes: u64) -> Option<u64> {
        self.listed.retain(|&(_, bytes, until)| bytes > 0 && now < until);
        let place = self.listed.iter().take_while(|it| it.0 != id).count();
        (place < LOADS_MAX).then(|| {
            self.listed
                .splice(place..self.listed.len().min(place + 1), [(id, bytes, now + LIFETIME)]);
            let unknown_bytes = if now < self.complete_from { u64::MAX } else { 0 };
            self.listed[..place].iter().map(|it| it.1).fold(unknown_bytes, u64::saturating_add)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_counts_for_later_ones_until_it_is_withdrawn_or_old() {
        let mut loads = AnnouncedLoads::default();
        let steps = [
            (0, 1, 10, 0),
            (0, 2, 20, 10),
            (0, 3, 5, 30),
            (0, 1, 0, 0),
            (9, 3, 5, 20),
            (16, 4, 1, 5),
        ];
        for (seconds, id, bytes, ahead) in steps {
            let now = Time::ZERO + Duration::from_secs(seconds);
            assert_eq!(loads.announce(now, BackupId(id), bytes), Some(ahead));
        }
    }
}
