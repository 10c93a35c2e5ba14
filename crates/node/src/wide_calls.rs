//! When a server of a large cluster asks other cells to vouch for its own, and how many.
//!
//! Half of all cells must, so the calls grow with the square of the cluster's size. If every server
//! repeated them while answers were slow, they alone would keep the answers slow for good. So only
//! leaders ask at first, and few more cells than they need. Each further try waits longer, and longer still
//! in a larger cluster or at a follower. None of this decides what counts as a pass.
//!
//! In a very large cluster this holds only during an upgrade (`collector_calls`).

use std::time::Duration;

use huddle_base::{Time, backoff};

/// The time between rounds, in a small cluster. Guessed: shorter than an election.
pub(crate) const INTERVAL_MIN: Duration = Duration::from_millis(100);
/// In a large one it is this much for each cell, up to the next. Guessed: a pass still has time for four tries.
const INTERVAL_PER_CELL: Duration = Duration::from_millis(4);
const INTERVAL_MAX: Duration = Duration::from_millis(500);
/// The wait between a leader's tries doubles up to this many intervals. Guessed: less than a pass lasts.
const WAIT_INTERVALS_MAX: u32 = 10;
/// A follower waits for its leader's pass for this long, and two intervals. Guessed: longer than an election.
const FOLLOWERS_PATIENCE: Duration = Duration::from_millis(1500);
/// Its waits are then this many times a leader's. Guessed.
const FOLLOWERS_FACTOR: u32 = 4;
/// While no cell is known to serve, it asks all the same after this many probes for each cell, in case
/// the first cell can't reach them all. Guessed.
const PROBES_PER_CELL: u32 = 4;

/// The time between the rounds of a roll call, among so many cells.
pub(crate) fn interval(cells: usize) -> Duration {
    INTERVAL_PER_CELL.saturating_mul(cells as u32).clamp(INTERVAL_MIN, INTERVAL_MAX)
}

/// Whom to ask, of the cells that haven't vouched lately.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reach {
    /// A few cells, to learn whether any serves.
    Probe,
    /// The last known leaders of a few more cells than are needed.
    EnoughLeaders,
    AllLeaders,
    AllServers,
}

/// The tries since a server last had a fresh pass.
#[derive(Default)]
pub(crate) struct WideCalls {
    since: Option<Time>,
    tries: u32,
    tried_at: Option<Time>,
    probes: u32,
    probed_at: Option<Time>,
}

impl WideCalls {
    /// The try that is due, if any. `has_hope` says whether enough answers could give it a pass.
    pub fn take_due(
        &mut self,
        now: Time,
        cells: usize,
        leads: bool,
        has_hope: bool,
    ) -> Option<Reach> {
        let interval = interval(cells);
        let is_patient = now - *self.since.get_or_insert(now) < FOLLOWERS_PATIENCE + 2 * interval;
        let first = if leads { interval } else { interval * FOLLOWERS_FACTOR };
        // The third try is the first that asks all servers, and it is three times as large.
        let doublings = if self.tries < 3 { self.tries } else { self.tries.saturating_add(1) };
        let (last, wait) = match has_hope {
            true => (&mut self.tried_at, backoff(first, first * WAIT_INTERVALS_MAX, doublings)),
            false => (&mut self.probed_at, first),
        };
        if (is_patient && !leads) || last.is_some_and(|at| now - at < wait) {
            return None;
        }
        *last = Some(now);
        if !has_hope {
            self.probes = (self.probes + 1) % (PROBES_PER_CELL * cells as u32);
            return Some(if self.probes == 0 { Reach::AllServers } else { Reach::Probe });
        }
        self.tries = self.tries.saturating_add(1);
        Some(match self.tries {
            1 => Reach::EnoughLeaders,
            2 => Reach::AllLeaders,
            _ => Reach::AllServers,
        })
    }
}

#[cfg(test)]
mod tests {
    use huddle_wire::version::FormatVersion;
    use huddle_wire::*;

    use super::*;
    use crate::roll_call::{Answer, RollCall};

    const CELLS: u16 = 100;
    const OWN: u32 = 50;

    fn large_map() -> Map {
        let entry = |cell: u16| CellEntry {
            seats: Seats::new(0, [0, 1, 2].map(|seat| ServerId(u32::from(cell) * 3 + seat))),
            stage: CellStage::Active,
            founding_slots: None,
        };
        Map {
            format_version: FormatVersion(6),
            version: 1,
            servers: Vec::new(),
            cells: (0..CELLS).map(entry).collect(),
            coordinator: entry(0).seats,
            homes: Homes::even(CELLS),
            settings: Settings::default(),
            capacity_serial: 0,
            losses: Default::default(),
            ancestry: Default::default(),
            promised: Promised::at_founding(&Settings::default(), 0),
        }
    }

    /// How many calls a second a server makes to other cells, while only the leaders of the first so
    /// many answer, and whether it ends with a pass.
    fn run(leads: bool, answering_cells: u32) -> (usize, bool) {
        let (map, mut roll_call, mut calls) = (large_map(), RollCall::default(), 0);
        let (mut now, seconds) = (Time::ZERO, 120);
        roll_call.set_cell(CellId(OWN as u16));
        while now < Time::ZERO + Duration::from_secs(seconds) {
            for server in roll_call.advance(now, &map, leads).servers {
                let (cell, is_leaders) = (server.0 / 3, server.0 % 3 == 1);
                calls += usize::from(cell != OWN);
                if cell == OWN {
                    roll_call.handle_peers_answer(now);
                } else if is_leaders && cell < answering_cells {
                    let answer = Answer { asked_at: now, is_serving: true, is_leaders };
                    roll_call.handle_answer(server, answer);
                }
            }
            now = roll_call.poll_timeout();
        }
        (calls / seconds as usize, roll_call.has_pass(now))
    }

    #[test]
    fn a_server_of_a_large_cluster_makes_few_calls_however_few_are_answered() {
        for (leads, cells, most) in [
            (true, 100, 35),
            (true, 60, 60),
            (true, 10, 80),
            (true, 0, 55),
            (false, 10, 30),
            (false, 0, 15),
        ] {
            let (calls, has_pass) = run(leads, cells);
            assert!(calls <= most, "{calls} calls a second, if {cells} cells answer");
            assert_eq!(has_pass, cells > 50);
        }
    }
}
