//! Counts this replica's work, and pairs the counts with readings of the server's CPU time.

use huddle_wire::Time;
use huddle_wire::data::Answer;
use huddle_wire::usage::{CpuTime, Usage, Work};

use crate::Cell;
use crate::state::Command;

#[derive(Debug, Default)]
pub(crate) struct Meter {
    pub work: Work,
    latest: Option<Usage>,
}

impl Meter {
    pub fn count_reads(&mut self, visits: u64, items: u64, value_bytes: u64, leads: bool) {
        self.work.visits += visits;
        self.work.items_served += items;
        self.work.bytes_served += value_bytes;
        self.work.items_observed += if leads { items } else { 0 };
    }

    pub fn count_entry(&mut self, command: &Command) {
        if let Command::Write { writes, .. } = command {
            self.work.write_entries += 1;
            self.work.writes += writes.len() as u64;
        } else if let Command::Round(_) = command {
            self.work.move_entries += 1;
            self.work.move_steps += command.items_moved() as u64;
        }
    }
}

/// The bytes of the whole values among some answers.
pub(crate) fn value_bytes(answers: &[Answer]) -> u64 {
    let bytes = |answer: &Answer| match answer {
        Answer::Value { value, .. } => value.len() as u64,
        _ => 0,
    };
    answers.iter().map(bytes).sum()
}

impl Cell {
    /// Takes a reading of the server's CPU clocks.
    pub fn handle_cpu_time(&mut self, now: Time, cpu: CpuTime) {
        let (work, leads) = (self.meter.work, self.leader.is_some());
        self.meter.latest = Some(Usage { at: now, cpu, work, leads });
    }

    /// The latest such reading, with the work done until then.
    pub fn usage(&self) -> Option<Usage> {
        self.meter.latest
    }
}
