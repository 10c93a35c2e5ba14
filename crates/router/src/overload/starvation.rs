//! What one of many routers does while most of a large cluster is too slow for it.
//!
//! The limit never goes below two queries, and ignores those that can send nothing. But two queries
//! from each of hundreds of routers, with their retries and searches for leaders, can keep servers
//! from ever electing leaders again. So queries say which of their cells were slow. If most were, in two
//! *samples* in a row, the cluster is *starved*. Each query is then followed by a pause for each cell
//! that it needs, in which others are refused. Each such sample doubles the pause, and others shorten it.
//!
//! Meanwhile the router also reconnects and searches more slowly, keeps no copies, and blames no leader.

use std::collections::BTreeSet;
use std::time::Duration;

use huddle_base::Time;
use huddle_wire::CellId;

/// With no more routers than this, their limits are enough. Measured: 24 recovered, and 240 didn't.
pub(crate) const MANY_ROUTERS: u32 = 32;
/// A cluster is large if it has so many cells. Guessed: a few faults are then far from most of them.
pub(crate) const MANY_CELLS: usize = 12;
/// A sample is as large as the cluster, up to this many cells. Guessed: a third of all cells then hardly
/// ever pass for most of them, twice in a row.
const SAMPLE_CELLS_MAX: usize = 24;
/// A cell is slow if it hasn't answered a query after this long. Derived: servers that are twice as
/// late lose their leases.
pub(crate) const SLOW_AFTER: Duration = Duration::from_millis(250);
/// The first pause for each cell, and the longest. Measured: `journal/bugs/75-starved-gateways.md`.
const PAUSE_FIRST: Duration = Duration::from_millis(32);
const PAUSE_MAX: Duration = Duration::from_millis(160);
/// The cluster counts as starved for this many pauses. Derived: two of the widest queries and a deadline.
const SPELL_PAUSES: u32 = 160;
/// And for no less than this. Guessed: time for a few samples of narrow queries.
const SPELL_MIN: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Starvation {
    pause: Duration,
    paused_until: Time,
    spell_ends_at: Time,
    /// The sample so far. One dead cell counts once, however many queries need it.
    slow_cells: BTreeSet<CellId>,
    prompt_cells: usize,
    was_last_slow: bool,
    /// Queries that began before the last slow sample ended say nothing new.
    noticed_at: Time,
}

impl Starvation {
    pub fn is_starved(&self, now: Time) -> bool {
        now < self.spell_ends_at
    }

    /// Whether a query for so many cells may begin. `chance`, from 0 to 1, keeps routers out of step.
    pub fn admits(&mut self, now: Time, cells: usize, chance: f64) -> bool {
        let admits = !self.is_starved(now) || self.paused_until <= now;
        if admits {
            self.paused_until = now + self.pause.mul_f64(cells as f64 * (0.5 + chance));
        }
        admits
    }

    /// A query for so many cells has been answered in time, by all but the `slow` ones.
    pub fn observe(
        &mut self,
        now: Time,
        began_at: Time,
        cells: usize,
        slow: BTreeSet<CellId>,
        all_cells: usize,
    ) {
        if began_at < self.noticed_at {
            return;
        }
        self.prompt_cells += cells.saturating_sub(slow.len());
        self.slow_cells.extend(slow);
        if self.slow_cells.len() + self.prompt_cells >= SAMPLE_CELLS_MAX.min(all_cells) {
            self.end_sample(now);
        }
    }

    fn end_sample(&mut self, now: Time) {
        let slow = std::mem::take(&mut self.slow_cells).len();
        let is_slow = slow > std::mem::take(&mut self.prompt_cells);
        let was_last_slow = std::mem::replace(&mut self.was_last_slow, is_slow);
        if !self.is_starved(now) {
            self.pause = Duration::ZERO;
        }
        if !is_slow {
            return self.pause -= self.pause / if slow == 0 { 2 } else { 8 };
        }
        self.noticed_at = now;
        if was_last_slow || self.is_starved(now) {
            self.pause = (2 * self.pause).clamp(PAUSE_FIRST, PAUSE_MAX);
            self.paused_until = self.paused_until.max(now + self.pause * slow as u32 / 2);
            self.spell_ends_at = now + SPELL_MIN.max(SPELL_PAUSES * self.pause);
        }
    }
}
