//! Processor time used so far, where `/proc` tells.

use std::fs::read_to_string;

/// Seconds that all of this machine's cores have been busy, whatever for.
pub fn machine_seconds() -> Option<f64> {
    // After the label: user, nice, system, idle, waiting for disks, interrupts, soft interrupts.
    sum_ticks(read_to_string("/proc/stat").ok()?.lines().next()?, &[1, 2, 3, 6, 7])
}

/// Seconds that this process has used.
pub fn process_seconds() -> Option<f64> {
    // The name, in brackets, may hold spaces. User and system time are 11 and 12 words on.
    sum_ticks(read_to_string("/proc/self/stat").ok()?.rsplit_once(')')?.1, &[11, 12])
}

fn sum_ticks(line: &str, columns: &[usize]) -> Option<f64> {
    let words: Vec<_> = line.split_ascii_whitespace().collect();
    let ticks = columns.iter().map(|&column| words.get(column)?.parse::<f64>().ok());
    Some(ticks.sum::<Option<f64>>()? / rustix::param::clock_ticks_per_second() as f64)
}
