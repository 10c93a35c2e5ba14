//! Counts this replica's work, and pairs the counts with readings of the server's CPU time.
//!
//! Replies tell routers how busy the server is, and they prefer the least busy replica. So a leader
//! serves fewer reads than its followers, to make up for its ledger, its writes and its moves.

use huddle_base::{DecayingAverage, Time};
use huddle_state::Command;
use huddle_wire::data::COLD_BIT;
use huddle_wire::usage::{CpuTime, Usage, Work};

use crate::Cell;

/// The load in replies is averaged over about this long. Guessed: much less, and routers would
/// oscillate from one replica to another.
const LOAD_SECONDS: f32 = 1.0;

#[derive(Debug, Default)]
pub(crate) struct Meter {
    pub work: Work,
    latest: Option<Usage>,
    /// From 0 to 1.
    utilization: DecayingAverage,
}

impl Meter {
    pub fn count_reads(&mut self, visits: u64, items: u64, value_bytes: u64, leads: bool) {
        self.work.visits += visits;
        self.work.items_served += items;
        self.work.bytes_served += value_bytes;
        self.work.items_observed += if leads { items } else { 0 };
    }

    /// Says how busy the server has been since the last reading.
    fn note_cpu_time(&mut self, now: Time, cpu: CpuTime, leads: bool) -> f32 {
        self.latest.replace(Usage { at: now, cpu, work: self.work, leads }).map_or(0.0, |earlier| {
            let seconds = (now - earlier.at).as_secs_f32().max(1e-6);
            let busy_seconds = cpu.busy_micros.saturating_sub(earlier.cpu.busy_micros) as f32 / 1e6;
            self.utilization.add_for(busy_seconds / seconds, seconds, LOAD_SECONDS);
            busy_seconds / seconds
        })
    }

    pub fn count_entry(&mut self, command: &Command) {
        if let Command::Commit(command) = command {
            self.work.write_entries += 1;
            self.work.writes += command.keys().len() as u64;
        } else if let Command::Round(_) = command {
            self.work.move_entries += 1;
            self.work.move_steps += command.items_moved() as u64;
        }
    }
}

impl Cell {
    /// Takes a reading of the server's CPU clocks.
    pub fn handle_cpu_time(&mut self, now: Time, cpu: CpuTime) {
        let share = self.traffic.meter.note_cpu_time(now, cpu, self.leader.is_some());
        self.hot.heat.note_load(now, share);
        let load = ((self.traffic.meter.utilization.get() * 1000.0) as u32).min(COLD_BIT - 1);
        self.context.load =
            load | if self.context.replica.table().is_cold() { COLD_BIT } else { 0 };
    }

    /// The latest such reading, with the work done until then.
    pub fn usage(&self) -> Option<Usage> {
        self.traffic.meter.latest
    }
}
