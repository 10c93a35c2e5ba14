//! When the cells of a script's keys will all have reached the time of day that it has seen.

use huddle_base::{UnixMillis, stretched};
use huddle_wire::commit::Seen;
use tokio::time::Instant;

/// For each read of records, the least that one of their cells' clocks showed, and when that was heard.
#[derive(Default)]
pub(crate) struct SlowestClock(Vec<(UnixMillis, Instant)>);

impl SlowestClock {
    /// `replaces_all` says that no earlier record counts any more.
    pub fn note(&mut self, now: Instant, records: &[Seen], replaces_all: bool) {
        if replaces_all {
            self.0.clear();
        }
        self.0.extend(records.iter().map(|it| it.wall_time).min().zip(Some(now)));
    }

    /// None if no cell need be waited for.
    pub fn reaches(&self, time: UnixMillis) -> Option<Instant> {
        let behind = self.0.iter().filter(|&&(shown, _)| shown < time);
        behind.map(|&(shown, heard_at)| heard_at + stretched(time.since(shown))).max()
    }
}
